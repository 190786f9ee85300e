//! Refuses a policy that would silently guard less than its author means.

use std::collections::{BTreeMap, HashMap, HashSet};

use trunkline_model::{FileEntry, Mode, RepoPath, Seq};
use trunkline_policy::{POLICY_BYTES_MAX, Policy, is_misnamed_policy, simplified_name};
use trunkline_protocol::{Error, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{Tables, disk_error, last_write};

use crate::contents::read_blobs;
use crate::named_paths::file_count;
use crate::{Host, refuse_patterns};

/// How many files with a name like `POLICY` are read for one stack.
const LOOKALIKES_MAX: usize = 64;

/// The files of a stack that have a name like `POLICY.txt`. Imported history stays as it is.
pub(crate) fn lookalikes(stack: &[NewChangeset]) -> impl Iterator<Item = (&RepoPath, FileEntry)> {
    let own = stack.iter().filter(|changeset| !changeset.is_imported());
    own.flat_map(|changeset| changeset.changes.iter())
        .filter(|change| is_misnamed_policy(&change.path))
        .filter_map(|change| Some((&change.path, change.file?)))
        .filter(|(_, file)| {
            matches!(file.mode, Mode::File | Mode::Exec) && file.size <= POLICY_BYTES_MAX
        })
        .take(LOOKALIKES_MAX)
}

/// Refuses a file that has nearly the name of a policy, and the contents of one.
pub(crate) async fn refuse_misnamed_files(
    host: &dyn Host,
    context: &RequestContext,
    stack: &[NewChangeset],
    inline: &[PackedObject],
) -> Result<()> {
    for (path, file) in lookalikes(stack) {
        let _memory = context.budget.reserve(8 * file.size as usize).await?;
        let texts = read_blobs(host, context, &[file], inline).await?;
        let is_policy = move |_: &dyn Host, _: &dyn Tables| {
            let text = texts.get(&file.content).and_then(|bytes| str::from_utf8(bytes).ok());
            let policy = text.and_then(|text| Policy::parse(text, true).ok());
            Ok(policy.is_some_and(|policy| policy != Policy::default()))
        };
        if host.compute(&context.budget, is_policy).await? {
            return Err(Error::invalid(format!(
                "{:?} is written as a policy, but only a file named exactly POLICY guards a folder; \
                 rename it to POLICY, or to an unlike name if it should guard nothing",
                path.to_string()
            )));
        }
    }
    Ok(())
}

/// Refuses the policy of `folder` if one of its `inputs` is a pattern or a list.
pub(crate) async fn refuse_patterns_as_inputs(
    host: &dyn Host,
    context: &RequestContext,
    base: Seq,
    stack: &[NewChangeset],
    folder: &RepoPath,
    inputs: &[RepoPath],
) -> Result<()> {
    let is_written = |input: &RepoPath| {
        stack.iter().any(|NewChangeset { changes, .. }| {
            let next = changes.get(changes.partition_point(|change| change.path < *input));
            next.is_some_and(|change| input.covers(&change.path))
        })
    };
    let others = Vec::from_iter(inputs.iter().filter(|input| !is_written(input)).cloned());
    let separator = if folder.is_root() { "" } else { "/" };
    let problem = format!("one of the `inputs` of {folder}{separator}POLICY would guard nothing");
    refuse_patterns(host, &context.budget, base, &others, &problem).await
}

/// Refuses a stack if one of these inputs, each with its policy's folder, names nothing once the stack has landed.
pub(crate) async fn refuse_absent_inputs(
    host: &dyn Host,
    context: &RequestContext,
    stack: &[NewChangeset],
    inputs: Vec<(RepoPath, RepoPath)>,
) -> Result<()> {
    if inputs.is_empty() {
        return Ok(());
    }
    // The input may have landed a moment ago, through another replica.
    host.confirm().await?;
    let changes = stack.iter().flat_map(|changeset| changeset.changes.iter());
    let is_written = BTreeMap::from_iter(changes.map(|it| (it.path.clone(), it.file.is_some())));
    let check = move |_: &dyn Host, live: &dyn Tables| {
        let mut seen = HashSet::new();
        for (folder, input) in inputs.iter().filter(|(_, input)| seen.insert(input)) {
            if !input.is_root() && !will_exist(live, &is_written, input)? {
                let separator = if folder.is_root() { "" } else { "/" };
                return Err(Error::invalid(format!(
                    "the policy {folder}{separator}POLICY has the input {input:?}, but no file or \
                     folder has that path; correct or remove the input, or land its files first"
                )));
            }
        }
        Ok(())
    };
    host.compute(&context.budget, check).await
}

/// `is_written` has each path that a stack changes, and whether a file is there in the end.
fn will_exist(
    live: &dyn Tables,
    is_written: &BTreeMap<RepoPath, bool>,
    path: &RepoPath,
) -> Result<bool> {
    let mut deleted = 0;
    for (changed, is_written) in is_written.range(path..).take_while(|(it, _)| path.covers(it)) {
        if *is_written {
            return Ok(true);
        }
        deleted += u64::from(last_write(live, changed).map_err(disk_error)?.is_some());
    }
    Ok(file_count(live, path)? > deleted)
}

/// Refuses a policy that names no token `Pat`, while there is a token `pat`.
pub(crate) fn refuse_misspelt_names<'a>(
    host: &dyn Host,
    live: &dyn Tables,
    policies: impl Iterator<Item = (&'a RepoPath, &'a Policy)>,
) -> Result<()> {
    let names =
        policies.flat_map(|(folder, policy)| policy.token_names().map(move |name| (folder, name)));
    let names = Vec::from_iter(names);
    if names.is_empty() {
        return Ok(());
    }
    let known = host.token_names(live)?;
    let similar =
        HashMap::<_, _>::from_iter(known.iter().map(|name| (simplified_name(name), name)));
    for (folder, name) in names.into_iter().filter(|(_, name)| !known.contains(*name)) {
        if let Some(token) = similar.get(&simplified_name(name)) {
            let separator = if folder.is_root() { "" } else { "/" };
            return Err(Error::invalid(format!(
                "the policy {folder}{separator}POLICY names {name:?}, but the token's name is \
                 {token:?}; spell it as the token does"
            )));
        }
    }
    Ok(())
}

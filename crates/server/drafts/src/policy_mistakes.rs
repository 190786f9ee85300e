//! Refuses a policy that would silently guard less than its author means.

use std::collections::HashMap;

use trunkline_model::{FileEntry, Mode, RepoPath, Seq};
use trunkline_policy::{POLICY_BYTES_MAX, Policy, is_misnamed_policy, simplified_name};
use trunkline_protocol::{Error, NewChangeset, PackedObject, Result};
use trunkline_repo::RequestContext;
use trunkline_state::Tables;

use crate::contents::read_blobs;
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

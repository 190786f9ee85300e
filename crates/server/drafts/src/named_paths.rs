//! Looks up the paths that guard, limit or filter, so that one which names nothing does no harm.

use std::iter::successors;

use trunkline_admission::Budget;
use trunkline_model::{CheckResult, Guard, RepoPath, Selection, Seq, TreeSource};
use trunkline_protocol::{Error, Result};
use trunkline_state::{Tables, disk_error, files_beneath, last_write};

use crate::base_tree::find_all;
use crate::records::read_changes;
use crate::{Host, LayerParts};

/// Refuses a path that is [not literal](RepoPath::check_literal), unless a file or folder has that very
/// name at the number `at`. `consequence` begins the message.
pub async fn refuse_patterns(
    host: &dyn Host,
    budget: &Budget,
    at: Seq,
    paths: &[RepoPath],
    consequence: &str,
) -> Result<()> {
    let doubtful = Vec::from_iter(paths.iter().filter(|it| it.check_literal().is_err()).cloned());
    if doubtful.is_empty() {
        return Ok(());
    }
    let tree = host.trunk_view(budget, at).await?;
    let check = |trees: &dyn TreeSource, path: &RepoPath| {
        // Plain names at the end need not exist.
        let is_odd = |part: &RepoPath| {
            let name = part.elements().last().and_then(|name| RepoPath::new(name).ok());
            name.is_some_and(|name| name.check_literal().is_err())
        };
        let odd = successors(Some(path.clone()), RepoPath::parent).find(is_odd);
        let exists = tree.find(trees, odd.as_ref().unwrap_or(path))?.is_some();
        Ok(if exists { Ok(()) } else { path.check_literal() })
    };
    let checked = find_all(host, budget, &doubtful, check).await?.into_iter().try_for_each(|it| it);
    checked.map_err(|cause| Error::invalid(format!("{consequence}: {cause}")))
}

async fn absent_paths(
    host: &dyn Host,
    budget: &Budget,
    at: Seq,
    paths: Vec<RepoPath>,
) -> Result<Vec<RepoPath>> {
    if paths.is_empty() {
        return Ok(paths);
    }
    let tree = host.trunk_view(budget, at).await?;
    let if_absent = |trees: &dyn TreeSource, path: &RepoPath| {
        Ok(tree.find(trees, path)?.is_none().then(|| path.clone()))
    };
    Ok(find_all(host, budget, &paths, if_absent).await?.into_iter().flatten().collect())
}

/// How many files the head has at or beneath a path other than the root.
pub(crate) fn file_count(live: &dyn Tables, path: &RepoPath) -> Result<u64> {
    let is_file = last_write(live, path).map_err(disk_error)?.is_some();
    Ok(files_beneath(live, path).map_err(disk_error)? + u64::from(is_file))
}

/// The nearest folder above an [unchecked input](trunkline_policy::Check::unchecked_inputs), if that input
/// names nothing at the head or among the `written` paths. It may be misspelt, so any name in that folder
/// may be the one that is meant.
pub(crate) fn folder_for_absent_input(
    live: &dyn Tables,
    input: &RepoPath,
    written: &Selection,
) -> Result<Option<RepoPath>> {
    if input.is_root() || written.overlaps(input) || file_count(live, input)? > 0 {
        return Ok(None);
    }
    let mut nearest = RepoPath::root();
    for folder in input.folders_above() {
        let folder = RepoPath::new(folder)?;
        if file_count(live, &folder)? == 0 {
            break;
        }
        nearest = folder;
    }
    Ok(Some(nearest))
}

/// Adds the check's default guard to that of a passed result, if one of its paths names nothing in the
/// tested tree. That path may be mistyped, and a mistake must not make the guard weaker than none.
pub(crate) async fn widen_doubtful_guard(
    host: &dyn Host,
    budget: &Budget,
    result: &mut CheckResult,
) -> Result<()> {
    let (true, Some(guard), Some(layer)) = (result.passed, &result.guard, result.at.layer()) else {
        return Ok(());
    };
    // The guard also holds what any other path means, and that reading is looked up in its place.
    let is_as_meant = |path: &&RepoPath| {
        path.as_str().is_none_or(|text| Guard::as_meant(text).as_ref() == Ok(path))
    };
    let paths = guard.paths().iter().filter(is_as_meant).cloned().collect();
    let over = result.at.stated_seq();
    let parts = host.compute(budget, move |_, live| LayerParts::read(live, layer, over)).await?;
    let base = over.unwrap_or(parts.base);
    let mut absent = absent_paths(host, budget, base, paths).await?;
    if absent.is_empty() {
        return Ok(());
    }
    let (name, own_budget) = (result.name.clone(), budget.clone());
    let paths_to_add = move |host: &dyn Host, live: &dyn Tables| {
        for tested in &parts.versions {
            let changes = read_changes(live, &own_budget, tested)?;
            let written = Selection::from_iter(changes.into_iter().map(|edit| edit.change.path));
            absent.retain(|path| !written.overlaps(path));
        }
        if absent.is_empty() {
            return Ok((absent, Vec::new()));
        }
        let (_, policies) = host.policies();
        // A policy may come to define a check that none defines yet.
        let Ok(Some(check)) = policies.find_check(&name) else {
            return Ok((absent, vec![RepoPath::root()]));
        };
        let mut added = Vec::from_iter(check.default_guard().cloned());
        for input in check.unchecked_inputs() {
            added.extend(folder_for_absent_input(live, input, &Selection::from(Vec::new()))?);
        }
        Ok((absent, added))
    };
    let (absent, added) = host.compute(budget, paths_to_add).await?;
    refuse_patterns(host, budget, base, &absent, "the guard would cover nothing").await?;
    result.guard = Some(guard.paths().iter().cloned().chain(added).collect());
    Ok(())
}

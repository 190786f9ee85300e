//! Follows files across the renames that lands and local commits have recorded.

use std::collections::{BTreeMap, HashMap};

use trunkline_model::{Change, RepoPath, Seq};
use trunkline_protocol::NewChangeset;

use crate::error::Result;
use crate::host::WorkingCopyHost;

/// How many lands of a file's history are asked for at a time.
const HISTORY_PAGE_LANDS: u32 = 100;

/// The names that the files at `paths` in the land `from` have in the land `to`, where those differ.
/// `to` may be the older land.
pub(crate) fn names_on_trunk<'p>(
    host: &dyn WorkingCopyHost,
    paths: impl Iterator<Item = &'p RepoPath>,
    (from, to): (Seq, Seq),
) -> Result<BTreeMap<RepoPath, RepoPath>> {
    let (mut lands, mut names) = (HashMap::new(), BTreeMap::new());
    for path in paths {
        let name = match to < from {
            true => earlier_name(host, path, (from, to))?,
            false => landed_name(host, &mut lands, path, (from, to))?,
        };
        names.extend(name.map(|name| (path.clone(), name)));
    }
    Ok(names)
}

/// For each file that a land deleted, the name that the land gave it, if any.
type Deletions = HashMap<RepoPath, Option<RepoPath>>;

/// The names that the files at `paths` in the land `since` have now, where the lands up to `at` or the
/// local commits of `stack` have renamed them.
pub(crate) fn later_names<'p>(
    host: &dyn WorkingCopyHost,
    paths: impl Iterator<Item = &'p RepoPath>,
    (since, at): (Seq, Seq),
    stack: &[NewChangeset],
) -> Result<BTreeMap<RepoPath, RepoPath>> {
    let local = Vec::from_iter(stack.iter().map(|commit| deletions(&commit.changes)));
    let (mut lands, mut names) = (HashMap::new(), BTreeMap::new());
    for path in paths {
        let landed = landed_name(host, &mut lands, path, (since, at))?.unwrap_or(path.clone());
        let follow = |name, commit: &Deletions| commit.get(&name).cloned().unwrap_or(Some(name));
        let name = local.iter().try_fold(landed, follow).filter(|name| name != path);
        names.extend(name.map(|name| (path.clone(), name)));
    }
    Ok(names)
}

/// Those of `paths` whose file one of the lands in `range` has deleted, under whatever name.
pub(crate) fn deleted_by_lands<'p>(
    host: &dyn WorkingCopyHost,
    paths: impl Iterator<Item = &'p RepoPath>,
    range: (Seq, Seq),
) -> Result<Vec<RepoPath>> {
    let (mut lands, mut deleted) = (HashMap::new(), Vec::new());
    for path in paths {
        if surviving_name(host, &mut lands, path, range)?.is_none() {
            deleted.push(path.clone());
        }
    }
    Ok(deleted)
}

/// Where the lands in `range` have moved the file at `path`, if it still exists.
fn landed_name(
    host: &dyn WorkingCopyHost,
    lands: &mut HashMap<Seq, Deletions>,
    path: &RepoPath,
    range: (Seq, Seq),
) -> Result<Option<RepoPath>> {
    Ok(surviving_name(host, lands, path, range)?.filter(|name| name != path))
}

/// The name of the file at `path` after the lands from `since` up to `at`, unless they delete it.
fn surviving_name(
    host: &dyn WorkingCopyHost,
    lands: &mut HashMap<Seq, Deletions>,
    path: &RepoPath,
    (mut since, at): (Seq, Seq),
) -> Result<Option<RepoPath>> {
    let mut name = path.clone();
    loop {
        // One land often deletes a whole folder, whose files then need no request each.
        let known = lands.iter().filter(|(seq, it)| **seq > since && it.contains_key(&name));
        let seq = match known.map(|(seq, _)| *seq).min() {
            Some(seq) => seq,
            None => match first_deletion(host, &name, since, at)? {
                Some(seq) => lands.insert(seq, deletions(&host.changes(seq)?)).map_or(seq, |_| seq),
                None => return Ok(Some(name)),
            },
        };
        let Some(Some(next)) = lands[&seq].get(&name) else { return Ok(None) };
        (name, since) = (next.clone(), seq);
    }
}

/// The name that the file at `path` in `old_base` had at the older number `at`, if that was another.
fn earlier_name(
    host: &dyn WorkingCopyHost,
    path: &RepoPath,
    (old_base, at): (Seq, Seq),
) -> Result<Option<RepoPath>> {
    let (mut name, mut from) = (path.clone(), old_base);
    while from > at {
        let page = host.history(&name, from, HISTORY_PAGE_LANDS)?;
        from = page.last().map_or(at, |oldest| Seq(oldest.summary.seq.0 - 1));
        for revision in page.into_iter().filter(|it| it.summary.seq > at) {
            if revision.file.is_none() {
                return Ok(None);
            }
            name = revision.source.unwrap_or(name);
        }
    }
    // History also follows a copy, whose source is a file of its own.
    Ok((name != *path && !host.is_file(old_base, &name)?).then_some(name))
}

fn deletions(changes: &[Change]) -> Deletions {
    let deleted = changes.iter().filter(|it| it.file.is_none()).map(|it| (it.path.clone(), None));
    let renamed = changes.iter().rev().filter_map(|change| {
        Some((rename_source(changes, change)?.path.clone(), Some(change.path.clone())))
    });
    deleted.chain(renamed).collect()
}

/// The first land after `since`, up to `at`, that left no file at `path`.
fn first_deletion(
    host: &dyn WorkingCopyHost,
    path: &RepoPath,
    since: Seq,
    mut at: Seq,
) -> Result<Option<Seq>> {
    let mut first = None;
    while at > since {
        let limit = (at.0 - since.0).min(HISTORY_PAGE_LANDS.into()) as u32;
        let page = host.history(path, at, limit)?;
        let Some(oldest) = page.last() else { break };
        at = Seq(oldest.summary.seq.0 - 1);
        let deletion = page.iter().rfind(|it| it.summary.seq > since && it.file.is_none());
        first = deletion.map(|it| it.summary.seq).or(first);
    }
    Ok(first)
}

fn change_at<'c>(changes: &'c [Change], path: &RepoPath) -> Option<&'c Change> {
    changes.binary_search_by(|change| change.path.cmp(path)).ok().map(|at| &changes[at])
}

/// The deletion among `changes` that, together with `change`, makes a rename.
fn rename_source<'c>(changes: &'c [Change], change: &Change) -> Option<&'c Change> {
    change_at(changes, change.copied_from.as_ref()?).filter(|source| source.file.is_none())
}

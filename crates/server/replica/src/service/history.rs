//! Answers history queries: the log of the trunk, of a path or of some authors, and the files that
//! one land changed.

use std::collections::HashSet;
use std::io;

use trunkline_admission::Budget;
use trunkline_derived::{DerivedData, Gap};
use trunkline_model::{Change, FolderSources, Page, RepoPath, Seq};
use trunkline_protocol::{LandsByRequest, LogRequest, PathRevision, Result, Summary};

use super::views::still_deriving;
use super::{READ_WAIT_MAX, Replica, disk_error};
use crate::state::{LiveState, summary};

const LOG_ENTRIES_MAX: usize = 1024;
/// The most lands that a query reads one by one. It must read the lands since the newest checkpoint
/// that way, because they are not in the path history yet.
const UNINDEXED_LANDS_MAX: u64 = 16_384;

pub(super) async fn log(
    replica: &Replica,
    budget: &Budget,
    request: LogRequest,
) -> Result<Vec<Summary>> {
    if !request.from.is_on_branch() {
        return trunk_log(replica, budget, request).await;
    }
    let branch = super::branches::reach(replica, budget, request.from).await?;
    let LogRequest { from, path, limit } = request.clone();
    let (limit, own_budget) = (LOG_ENTRIES_MAX.min(limit as usize), budget.clone());
    // A branch has no path history, and is short enough to be read land by land.
    let read = move |_: &Replica, live: &LiveState| {
        let mut found = Vec::new();
        for seq in (branch.number.at(1).0..=from.0).rev().map(Seq) {
            own_budget.check_cancelled()?;
            if found.len() == limit {
                break;
            } else if path.is_root() || touches(live, seq, &path).map_err(disk_error)? {
                found.push(seq);
            }
        }
        summaries(live, found).map_err(disk_error)
    };
    let mut lands = replica.compute(budget, read).await?;
    let mut bytes: usize = lands.iter().map(|land| land.header.variable_bytes()).sum();
    if lands.len() < limit && bytes < LogRequest::PAGE_BYTES {
        let rest = LogRequest { from: branch.base, limit: (limit - lands.len()) as u32, ..request };
        lands.extend(trunk_log(replica, budget, rest).await?.into_iter().take_while(|land| {
            let had_room = bytes < LogRequest::PAGE_BYTES;
            bytes += land.header.variable_bytes();
            had_room
        }));
    }
    Ok(lands)
}

async fn trunk_log(
    replica: &Replica,
    budget: &Budget,
    request: LogRequest,
) -> Result<Vec<Summary>> {
    let LogRequest { from, path, limit } = request;
    let limit = LOG_ENTRIES_MAX.min(limit as usize);
    replica.reach(from).await?;
    if path.is_root() {
        let numbers = (1..=from.0).rev().take(limit).map(Seq).collect();
        let read =
            move |_: &Replica, live: &LiveState| summaries(live, numbers).map_err(disk_error);
        return replica.compute(budget, read).await;
    }
    let near =
        |derived: &DerivedData| derived.path_history().newest().0 + UNINDEXED_LANDS_MAX >= from.0;
    let derived = replica.derived.wait_until(READ_WAIT_MAX, near).await;
    let derived = derived.ok_or_else(|| still_deriving(replica))?;
    let read = move |replica: &Replica, live: &LiveState| {
        let numbers = touching(live, &derived, &path, from, limit).map_err(disk_error)?;
        summaries(live, numbers.ok_or_else(|| still_deriving(replica))?).map_err(disk_error)
    };
    replica.compute(budget, read).await
}

pub(super) async fn authors(
    replica: &Replica,
    budget: &Budget,
    at: Seq,
) -> Result<Option<Vec<String>>> {
    replica.reach(at).await?;
    let derived = replica.derived.current();
    let Some(indexed) = authors_indexed_through(&derived, at) else { return Ok(None) };
    let read = move |live: &LiveState| -> io::Result<_> {
        let unindexed = (indexed.0 + 1..=at.0).map(|seq| Ok(live.record(Seq(seq))?.header.author));
        let (mut authors, mut bytes) = (HashSet::new(), 0);
        for author in derived.all_authors()?.chain(unindexed) {
            let author = author?;
            bytes += size_of::<String>() + author.len();
            if bytes > LogRequest::PAGE_BYTES {
                return Ok(None);
            }
            authors.insert(author);
        }
        Ok(Some(Vec::from_iter(authors)))
    };
    replica.compute(budget, move |_, live| read(live).map_err(disk_error)).await
}

pub(super) async fn lands_by(
    replica: &Replica,
    budget: &Budget,
    request: LandsByRequest,
) -> Result<Option<Vec<Summary>>> {
    let LandsByRequest { from, authors, limit } = request;
    let limit = LOG_ENTRIES_MAX.min(limit as usize);
    replica.reach(from).await?;
    let derived = replica.derived.current();
    let Some(indexed) = authors_indexed_through(&derived, from) else { return Ok(None) };
    let read = move |live: &LiveState| {
        let mut found = Vec::new();
        for seq in (indexed.0 + 1..=from.0).rev().map(Seq) {
            if found.len() < limit && authors.contains(&live.record(seq)?.header.author) {
                found.push(seq);
            }
        }
        found.extend(derived.lands_by(&authors, indexed, limit - found.len())?);
        summaries(live, found).map(Some)
    };
    replica.compute(budget, move |_, live| read(live).map_err(disk_error)).await
}

/// The number up to which the index of authors is whole, if that is at or shortly before `at`.
fn authors_indexed_through(derived: &DerivedData, at: Seq) -> Option<Seq> {
    let progress = derived.authors();
    let indexed = progress.gap().map_or(progress.newest(), |gap| gap.filled_through()).min(at);
    (!derived.is_corrupt() && at.0 - indexed.0 <= UNINDEXED_LANDS_MAX).then_some(indexed)
}

/// Lists the revisions of a path. Only the revision that created a file keeps its copy source. A
/// client may also record a source for a file that already existed, but following that source would
/// hide the file's own earlier history.
pub(super) async fn revisions(
    replica: &Replica,
    budget: &Budget,
    request: LogRequest,
) -> Result<Vec<PathRevision>> {
    let path = request.path.clone();
    let mut revisions = recorded_revisions(replica, budget, request).await?;
    let mut was_file = false;
    if let Some(PathRevision { summary, file: Some(_), source: Some(_) }) = revisions.last() {
        let before = LogRequest { from: Seq(summary.seq.0 - 1), path, limit: 1 };
        was_file =
            recorded_revisions(replica, budget, before).await?.iter().any(|it| it.file.is_some());
    }
    for revision in revisions.iter_mut().rev() {
        if was_file {
            revision.source = None;
        }
        was_file = revision.file.is_some();
    }
    Ok(revisions)
}

/// The revisions of a path, with the copy sources exactly as the clients recorded them.
async fn recorded_revisions(
    replica: &Replica,
    budget: &Budget,
    request: LogRequest,
) -> Result<Vec<PathRevision>> {
    let path = request.path.clone();
    let summaries = log(replica, budget, request).await?;
    let own_budget = budget.clone();
    let read = move |_: &Replica, live: &LiveState| {
        let (mut revisions, mut exists) = (Vec::new(), false);
        for summary in summaries.into_iter().rev() {
            own_budget.check_cancelled()?;
            revisions.push(revision(live, summary, &path, &mut exists).map_err(disk_error)?);
        }
        revisions.reverse();
        Ok(revisions)
    };
    replica.compute(budget, read).await
}

/// `folder_exists` says whether `path` is known to be a folder before the land, and is then set for the
/// next one. Such a folder was not renamed, so only the land's first page is read.
fn revision(
    live: &LiveState,
    summary: Summary,
    path: &RepoPath,
    folder_exists: &mut bool,
) -> io::Result<PathRevision> {
    if path.is_root() {
        return Ok(PathRevision { summary, file: None, source: None });
    }
    let (existed, mut sources) = (std::mem::take(folder_exists), FolderSources::default());
    for page in live.record(summary.seq)?.pages_under(live, path) {
        let changes = page?;
        if let Some(own) = changes.first().filter(|own| own.path == *path && own.file.is_some()) {
            return Ok(PathRevision { summary, file: own.file, source: own.copied_from.clone() });
        }
        *folder_exists |= changes.iter().any(|change| change.file.is_some());
        if existed {
            break;
        }
        sources.count(&changes, path);
    }
    Ok(PathRevision { summary, file: None, source: sources.majority() })
}

/// The newest lands at or before `from` that touched `path` or anything beneath it. Returns `None`
/// if some of them may be among the lands whose path history has not been derived yet.
fn touching(
    live: &LiveState,
    derived: &DerivedData,
    path: &RepoPath,
    from: Seq,
    limit: usize,
) -> io::Result<Option<Vec<Seq>>> {
    let (indexed, mut found) = (derived.path_history().newest().min(from), Vec::new());
    for seq in (indexed.0 + 1..=from.0).rev().map(Seq) {
        if found.len() < limit && touches(live, seq, path)? {
            found.push(seq);
        }
    }
    found.extend(derived.lands_touching(path, indexed, limit - found.len())?);
    let is_clear_of = |gap: Gap| {
        from <= gap.filled_through()
            || found.len() == limit && found.last().is_none_or(|oldest| *oldest > gap.end())
    };
    Ok(derived.path_history().gap().is_none_or(is_clear_of).then_some(found))
}

fn touches(live: &LiveState, seq: Seq, path: &RepoPath) -> io::Result<bool> {
    let any = |changes: &[Change]| changes.iter().any(|change| path.covers(&change.path));
    if let Some(changes) = &live.land(seq)?.changes {
        return Ok(any(changes));
    }
    for page in live.record(seq)?.pages(live) {
        if any(&page?) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn summaries(live: &LiveState, numbers: Vec<Seq>) -> io::Result<Vec<Summary>> {
    let (mut summaries, mut bytes) = (Vec::new(), 0);
    for seq in numbers {
        let summary = summary(live.record(seq)?);
        bytes += summary.header.variable_bytes();
        summaries.push(summary);
        if bytes >= LogRequest::PAGE_BYTES {
            break;
        }
    }
    Ok(summaries)
}

pub(super) async fn changes(
    replica: &Replica,
    budget: &Budget,
    seq: Seq,
    after: RepoPath,
) -> Result<Page<Change, RepoPath>> {
    replica.reach(seq).await?;
    let read = move |live: &LiveState| match trunkline_state::land_at(live, seq)? {
        Seq::ZERO => Ok(Page { items: Vec::new(), next: None }),
        land => live.record(land)?.changes_after(live, &after),
    };
    replica.compute(budget, move |_, live| read(live).map_err(disk_error)).await
}

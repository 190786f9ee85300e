//! Decides which approvals and check results still hold for a version.
//!
//! An approval binds each file's old content, new content and mode. A result binds the files that
//! were tested. Nothing here asks what an edit means, or whether a save or a rebase has made it.
//! The one exception is a file that the server has merged under a policy's `merge`.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};

use trunkline_admission::Budget;
use trunkline_model::{DraftChange, DraftVersion, RepoPath, VersionNumber, Vote};
use trunkline_policy::TouchedFile;
use trunkline_protocol::Result;
use trunkline_state::{DraftRecord, Tables, disk_error, version_changes};

use crate::lineage::Lineage;
use crate::records::{read_changes, read_existing_version};
use crate::reviewed::touched_file;

/// A version is compared with this many approved versions, and as many tested ones. Evidence for
/// older versions lapses, which bounds the time that judging a draft takes.
const COMPARED_VERSIONS_MAX: usize = 16;

/// Notes in each of a new version's `changes` since which version it has been the same.
///
/// The old content counts too. Otherwise the same bytes on a newer base would silently undo the
/// lands in between.
pub(crate) fn carry_approvals(
    previous: &[DraftChange],
    previous_version: VersionNumber,
    changes: &mut [DraftChange],
) {
    // An approval stands for the files together, so a part of them must not land on it.
    let Some(places) =
        previous.iter().map(|old| place_of(changes, &old.change.path)).collect::<Option<Vec<_>>>()
    else {
        return;
    };
    for (old, at) in previous.iter().zip(places) {
        if changes[at].is_same_edit(old) {
            changes[at].unchanged_since = old.unchanged_since.or(Some(previous_version));
            changes[at].merged_from = old.merged_from;
        }
    }
}

/// A version's files, each with the oldest version whose approval covers it.
///
/// Release 0.1.0 let `unchanged_since` outlast a merge. So each file is also compared with the
/// versions that were approved.
pub(crate) fn approvable_files(
    tables: &dyn Tables,
    budget: &Budget,
    record: &DraftRecord,
    version: &DraftVersion,
    changes: &[DraftChange],
) -> Result<Vec<TouchedFile>> {
    let mut files = Vec::from_iter(changes.iter().map(|change| TouchedFile {
        approvable_since: change.unchanged_since.unwrap_or(version.number),
        ..touched_file(&change.change)
    }));
    let approvals = record.reviews.iter().filter(|review| review.vote == Vote::Approve);
    let approved = BTreeSet::from_iter(approvals.map(|review| review.version));
    for (age, &number) in approved.range(..version.number).rev().enumerate() {
        if files.iter().all(|file| file.approvable_since > number) {
            break;
        }
        let mut is_same = vec![false; files.len()];
        let older = read_existing_version(tables, number)?;
        let mut next = (age < COMPARED_VERSIONS_MAX).then(RepoPath::root);
        while let Some(after) = next {
            budget.check_cancelled()?;
            let page = version_changes(tables, &older, &after).map_err(disk_error)?;
            for old in &page.items {
                if let Some(at) = place_of(changes, &old.change.path) {
                    is_same[at] = changes[at].is_same_edit(old);
                }
            }
            next = page.next;
        }
        for (file, _) in files.iter_mut().zip(is_same).filter(|(_, is_same)| !is_same) {
            file.approvable_since = file.approvable_since.max(VersionNumber(number.0 + 1));
        }
    }
    Ok(files)
}

/// The edits from which the server has merged a version's files. This also notes in `files` which
/// approved versions had those very edits.
pub(crate) fn merged_edits(
    tables: &dyn Tables,
    budget: &Budget,
    record: &DraftRecord,
    changes: &[DraftChange],
    files: &mut [TouchedFile],
) -> Result<BTreeMap<RepoPath, DraftChange>> {
    let approvals = record.reviews.iter().filter(|review| review.vote == Vote::Approve);
    let approved = BTreeSet::from_iter(approvals.map(|review| review.version));
    let (mut lists, mut edits) = (BTreeMap::new(), BTreeMap::new());
    let mut edit_in = |number: VersionNumber, path: &RepoPath| -> Result<_> {
        let list = match lists.entry(number) {
            Entry::Occupied(known) => known.into_mut(),
            Entry::Vacant(unread) => unread.insert(read_changes(
                tables,
                budget,
                &read_existing_version(tables, number)?,
            )?),
        };
        Ok(place_of(list, path).map(|at| list[at].clone()))
    };
    for (change, file) in changes.iter().zip(files) {
        let Some(source) = change.merged_from else { continue };
        let Some(edit) = edit_in(source, &file.path)? else { continue };
        let (oldest, mut same) = (edit.unchanged_since.unwrap_or(source), Vec::new());
        for &number in approved.range(oldest..).rev().take(COMPARED_VERSIONS_MAX) {
            if edit_in(number, &file.path)?.is_some_and(|other| other.is_same_edit(&edit)) {
                same.push(number);
            }
        }
        file.merged_from = same.into();
        edits.insert(file.path.clone(), edit);
    }
    Ok(edits)
}

/// Keeps only the check results that hold for `version`.
pub(crate) fn drop_lapsed_results(
    tables: &dyn Tables,
    record: &mut DraftRecord,
    version: &DraftVersion,
) -> Result<()> {
    let tested = BTreeSet::from_iter(record.checks.iter().map(|report| report.version));
    let rebased = tested.into_iter().rev().filter(|number| version.is_rebase_of(*number));
    let mut holding = Vec::new();
    for number in rebased.take(COMPARED_VERSIONS_MAX) {
        if number == version.number || has_same_files(tables, version, number)? {
            holding.push(number);
        }
    }
    record.checks.retain(|report| holding.contains(&report.version));
    Ok(())
}

/// Whether the rebases since `earlier` have changed no file of the draft or of those beneath it.
fn has_same_files(
    tables: &dyn Tables,
    version: &DraftVersion,
    earlier: VersionNumber,
) -> Result<bool> {
    let earlier = read_existing_version(tables, earlier)?;
    if earlier.digest != version.digest {
        return Ok(false);
    }
    let lineage = Lineage::between(tables, &earlier, version)?;
    Ok(lineage.has_same_saves() && lineage.has_same_files())
}

fn place_of(changes: &[DraftChange], path: &RepoPath) -> Option<usize> {
    changes.binary_search_by(|other| other.change.path.cmp(path)).ok()
}

#[cfg(test)]
mod tests {
    use bytes::Bytes;
    use trunkline_model::{
        Actor, Change, ChangeId, Changes, CheckResult, Mode, RetryId, Revision, Seq, Timestamp,
        pack_content,
    };
    use trunkline_state::{
        Command, DraftCommand, DraftOperation, ENTRY_BYTES, FEATURE_LEVEL, MemoryTables, NewVersion,
    };

    use super::*;
    use crate::stack::LoadedVersion;

    const FIRST: VersionNumber = VersionNumber(1);

    fn actor(name: &str) -> Actor {
        Actor { name: name.into(), acts_for: None }
    }

    fn id() -> ChangeId {
        ChangeId::new("work").unwrap()
    }

    fn entry(name: &str, operation: DraftOperation) -> Bytes {
        let (time, retry_id) = (Timestamp(0), RetryId::of(format!("{operation:?}")));
        let command = DraftCommand {
            is_by_administrator: None,
            token: None,
            actor: actor(name),
            time,
            id: id(),
            retry_id,
            operation,
        };
        command.into_entries(ENTRY_BYTES).verdict
    }

    /// A save, or else a rebase of the first version which claims that no file has changed.
    fn save(rebase_of: Option<VersionNumber>, edits: [[&str; 3]; 2]) -> Bytes {
        let file = |text: &str| pack_content(text.as_bytes(), Mode::File).0;
        let changes = edits.map(|[path, before, after]| DraftChange {
            change: Change::write(path.parse().unwrap(), file(after)),
            before: Some(file(before)),
            unchanged_since: rebase_of,
            merged_from: None,
        });
        let plain = Changes::new(changes.iter().map(|edit| edit.change.clone()).collect());
        let version = DraftVersion {
            number: VersionNumber::default(),
            draft: id(),
            base: Seq::ZERO,
            parent: None,
            message: String::new(),
            actor: actor("ada"),
            time: Timestamp(0),
            change_count: 2,
            rebase_of,
            digest: plain.unwrap().digest(),
            week: 0,
            merged_authors: None,
            omits_landed_parents: None,
            marks_git_commit: None,
            pushed_commit: None,
        };
        let new = NewVersion::new(rebase_of, version, &changes, Vec::new());
        entry("ada", DraftOperation::Save(Box::new(new)))
    }

    #[test]
    fn evidence_that_an_older_release_carried_over_a_merge_does_not_hold() {
        let approval = DraftOperation::Review {
            version: FIRST,
            vote: Some(Vote::Approve),
            comments: Vec::new(),
            resolutions: Vec::new(),
            is_owner: true,
        };
        let at = Revision::Draft(FIRST);
        let result = CheckResult { name: "test".into(), at, passed: true, link: None, guard: None };
        let check =
            DraftOperation::Check { version: FIRST, result, is_required: true, full_name: None };
        let mut tables = MemoryTables::default();
        let entries = [
            Command::RaiseFeatureLevel(FEATURE_LEVEL).encode(),
            save(None, [["kept", "old", "new"], ["merged", "old", "new"]]),
            entry("olga", approval),
            entry("ci", check),
            save(Some(FIRST), [["kept", "old", "new"], ["merged", "theirs", "both"]]),
        ];
        assert!(tables.apply(&entries).unwrap().iter().all(|reply| reply.is_ok()));
        let draft = LoadedVersion::newest(&tables, &Budget::unlimited(), &id()).unwrap().reviewed;
        let is_covered = draft.files.iter().map(|file| file.approvable_since <= FIRST);
        assert_eq!(Vec::from_iter(is_covered), [true, false]);
        assert_eq!(draft.record.checks, []);
    }
}

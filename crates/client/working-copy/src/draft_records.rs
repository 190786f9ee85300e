//! Keeping a draft's record together with the commit that it describes.
//!
//! The state has one record for each draft, and the commit in the stack counts as an amendment of the
//! version in that record. A commit that returns from a shelf or from the operation log may never have
//! held that version, and would then seem to undo it. So such a commit brings its own record back. If
//! that record is not known, the commit gets an empty one, and a pull asks the log (see `ancestry`).

use crate::ancestry::CommitLog;
use crate::error::Result;
use crate::state::{Command, DraftRecords, Head, SavedDraft, View};
use crate::trees::Trees;
use crate::work::Work;

/// The records of the drafts of these commits, if there are any.
pub(crate) fn of(head: &Head, work: &Work) -> Option<DraftRecords> {
    let ids = work.stack.iter().map(|commit| &commit.change_id);
    unless_empty(ids.filter_map(|id| Some((id.clone(), head.drafts.get(id)?.clone()))).collect())
}

/// The records that must come back with a shelf's `work`, because this working copy may have taken or
/// saved their drafts since. A stored shelf may have no `shelved` records.
pub(crate) fn outdated(
    trees: Trees<'_>,
    work: &Work,
    mut shelved: DraftRecords,
) -> Result<DraftRecords> {
    for (commit, local) in work.changesets()?.iter().zip(&work.stack) {
        let id = &commit.change_id;
        if !shelved.contains_key(id)
            && trees.state.head.drafts.get(id).is_some_and(|record| !record.has_files_of(commit))
            && !CommitLog::read(trees, id, 0)?.is_untouched_since_shelved(local)
        {
            shelved.insert(id.clone(), SavedDraft::default());
        }
    }
    shelved.retain(|id, record| {
        record.own_number() != trees.state.head.drafts.get(id).and_then(SavedDraft::own_number)
    });
    Ok(shelved)
}

/// The records that must come back along with the `view` that the operation `number` began with.
pub(crate) fn before(trees: Trees<'_>, number: u64, view: &View) -> Result<DraftRecords> {
    let (head, mut records) = (&trees.state.head, DraftRecords::new());
    for entry in head.log.iter().rev().take_while(|entry| entry.number >= number) {
        let operation = head.read(&trees.disk.state_folder(), entry.number)?;
        for (id, earlier) in operation.replaced_drafts.unwrap_or_default() {
            let later = records.get(&id).or(trees.state.head.drafts.get(&id));
            // A pull keeps the commit, so a version that was saved afterwards is still its own.
            let is_saved_since = entry.command == Command::Pull
                && later.and_then(SavedDraft::own_number) != earlier.own_number();
            if !is_saved_since {
                // A save without an answer may have arrived, whatever is undone.
                let unanswered = later.filter(|_| entry.command == Command::Pull);
                let unanswered = unanswered.unwrap_or(&earlier).unanswered.clone();
                records.entry(id).insert_entry(earlier).get_mut().unanswered = unanswered;
            }
        }
    }
    // A commit that a land has taken off the stack is no amendment of the version that has landed.
    for commit in view.work.changesets()? {
        let id = commit.change_id.clone();
        let Some(record) = records.get(&id).or(trees.state.head.drafts.get(&id)) else { continue };
        let successors = CommitLog::read(trees, &id, number)?.successors_until_land();
        let has_left = view.origin.base < head.origin.base
            && trees.state.stack.iter().all(|present| present.change_id != id);
        if has_left || successors.is_some() {
            let newest = record.newest_digest().filter(|it| *it != commit.changes.digest());
            let is_saved_later =
                newest.is_some() && successors.iter().flatten().any(|it| it.digest() == newest);
            let earlier = record.as_of(commit, view.origin.base);
            let earlier = earlier.or(is_saved_later.then(SavedDraft::default));
            records.extend(earlier.map(|earlier| (id, earlier)));
        }
    }
    Ok(records)
}

/// Puts these records into the state in memory, and gives the different ones that they replace.
pub(crate) fn replace(head: &mut Head, records: DraftRecords) -> Option<DraftRecords> {
    let mut replaced = DraftRecords::new();
    for (id, record) in records {
        let earlier = head.drafts.insert(id.clone(), record.clone());
        replaced.extend(earlier.filter(|it| *it != record).map(|it| (id, it)));
    }
    unless_empty(replaced)
}

/// An absent field keeps the state readable for programs that do not know the field.
fn unless_empty(records: DraftRecords) -> Option<DraftRecords> {
    Some(records).filter(|records| !records.is_empty())
}

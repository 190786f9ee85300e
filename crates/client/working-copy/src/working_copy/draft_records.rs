//! Keeping a draft's record together with the commit that it describes.
//!
//! The state has one record for each draft, and the commit in the stack counts as an amendment of the
//! version in that record. A commit that returns from a shelf or from the operation log may never have
//! held that version, and would then seem to undo it. So such a commit brings its own record back.

use super::WorkingCopy;
use crate::error::Result;
use crate::state::{Command, DraftRecords, SavedDraft, View};
use crate::work::Work;

impl WorkingCopy<'_> {
    /// The records of the drafts of these commits, if there are any.
    pub(super) fn draft_records_of(&self, work: &Work) -> Option<DraftRecords> {
        let ids = work.stack.iter().map(|commit| &commit.change_id);
        unless_empty(
            ids.filter_map(|id| Some((id.clone(), self.draft_record(id)?.clone()))).collect(),
        )
    }

    /// Those of a shelf's records whose drafts this working copy has taken or saved since.
    pub(super) fn outdated_draft_records(&self, mut shelved: DraftRecords) -> DraftRecords {
        shelved.retain(|id, record| {
            record.own_number() != self.draft_record(id).and_then(SavedDraft::own_number)
        });
        shelved
    }

    /// The records that must come back along with the `view` that the operation `number` began with.
    pub(super) fn draft_records_before(&self, number: u64, view: &View) -> Result<DraftRecords> {
        let (head, mut records) = (&self.state.head, DraftRecords::new());
        for entry in head.log.iter().rev().take_while(|entry| entry.number >= number) {
            let operation = head.read(&self.disk.state_folder(), entry.number)?;
            for (id, earlier) in operation.replaced_drafts.unwrap_or_default() {
                let later = records.get(&id).or(self.draft_record(&id));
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
        if view.origin.base < self.origin().base {
            for commit in view.work.changesets()? {
                let id = commit.change_id.clone();
                let has_left = self.state.stack.iter().all(|present| present.change_id != id);
                let record = records.get(&id).or(self.draft_record(&id)).filter(|_| has_left);
                let earlier = record.and_then(|record| record.as_of(commit, view.origin.base));
                records.extend(earlier.map(|earlier| (id, earlier)));
            }
        }
        Ok(records)
    }

    /// Puts these records into the state in memory, and gives the different ones that they replace.
    pub(super) fn replace_draft_records(&mut self, records: DraftRecords) -> Option<DraftRecords> {
        let mut replaced = DraftRecords::new();
        for (id, record) in records {
            let earlier = self.state.head.drafts.insert(id.clone(), record.clone());
            replaced.extend(earlier.filter(|it| *it != record).map(|it| (id, it)));
        }
        unless_empty(replaced)
    }
}

/// An absent field keeps the state readable for programs that do not know the field.
fn unless_empty(records: DraftRecords) -> Option<DraftRecords> {
    Some(records).filter(|records| !records.is_empty())
}

//! Keeping work from landing once the user has taken it back.
//!
//! Two requests can land a commit after their command has ended: a land that got no answer, and a
//! submit that waits. Every operation passes through here, and ends those requests if it changes or
//! removes their commits. The submit is cancelled before the operation takes effect. The land is never
//! sent again, and the next command that needs the trunk withdraws it there (see `land`).

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{ChangeId, VersionNumber};
use trunkline_protocol::NewChangeset;

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::disk::{sync_path, write_durably};
use crate::error::{Error, Result, WithPath};
use crate::host::Notice;
use crate::state::file::{encode, read_cache};
use crate::state::{Command, LandStatus, SavedDraft};

/// Lists the submits that this working copy has left waiting. Commits without one need no network.
const SUBMITS_FILE: &str = "waiting-submits";

/// The submitted version of each draft.
type Submits = BTreeMap<ChangeId, VersionNumber>;

impl WorkingCopy<'_> {
    /// Notes that a submit of this version of a draft may wait from now on, or with `None` that none does.
    pub fn note_waiting_submit(&self, id: &ChangeId, version: Option<VersionNumber>) -> Result<()> {
        let noted = self.waiting_submits();
        let mut submits = noted.clone();
        submits.remove(id);
        submits.extend(version.map(|version| (id.clone(), version)));
        submits.retain(|id, _| self.draft_record(id).is_some());
        if submits == noted {
            return Ok(());
        }
        let folder = self.disk.state_folder();
        let (path, next) = (folder.join(SUBMITS_FILE), folder.join(format!("{SUBMITS_FILE}.new")));
        write_durably(&next, &encode(&submits))?;
        std::fs::rename(next, &path).at(&path)?;
        sync_path(&folder)
    }

    fn waiting_submits(&self) -> Submits {
        read_cache(&self.disk.state_folder().join(SUBMITS_FILE)).unwrap_or_default()
    }

    /// Keeps an unanswered land of the newest commit from being sent again.
    pub fn withdraw_land_of_newest_commit(&mut self) -> Result<()> {
        let newest = self.state.stack.last();
        match &mut self.state.head.sent {
            Some(sent) if sent.stack.last() == newest => sent.is_withdrawn = Some(true),
            _ => return Ok(()),
        }
        self.save()
    }

    /// Ends the requests that would land what the transaction takes back. Gives what the user must be
    /// told once the transaction has taken effect.
    pub(super) fn withdraw_what_leaves(
        &mut self,
        command: Command,
        transaction: &Transaction,
    ) -> Result<Vec<Notice>> {
        use Command::{Amend, Drop, Landed, Pull, Restore, Shelve, Undo, Unshelve};
        match command {
            Amend | Drop | Shelve | Undo(_) | Restore(_) => {}
            Pull | Landed(_) | Unshelve => return remainders(transaction),
            _ => return Ok(Vec::new()),
        }
        let mut staying = transaction.after.work.changesets()?;
        let has_left = |id: &ChangeId| staying.iter().all(|commit| commit.change_id != *id);
        let ids = self.state.stack.iter().map(|commit| &commit.change_id);
        let left = ids.filter(|id| has_left(id)).filter_map(|id| self.draft_record(id));
        let left = Vec::from_iter(left.filter_map(SavedDraft::own_number));
        staying.retain(|commit| !commit.changes.is_empty());

        let has_cancelled = self.cancel_submits(&staying, transaction)?;
        let unmentioned = left.into_iter().filter(|_| !has_cancelled);
        let mut notices = Vec::from_iter(unmentioned.map(Notice::DraftStays));
        let before = Vec::from_iter(self.state.commits_to_land().cloned());
        if let Some(sent) = &mut self.state.head.sent
            && !staying.starts_with(&sent.stack)
            && staying != before
        {
            sent.is_withdrawn = Some(true);
            let is_acknowledged = self.state.head.land_status != LandStatus::Unanswered;
            notices.push(Notice::ChangedAfterLand { is_acknowledged });
        }
        Ok(notices)
    }

    /// Cancels each waiting submit that would land a commit which is not `staying` as it is. Says whether
    /// the user has been told what became of one.
    fn cancel_submits(&self, staying: &[NewChangeset], transaction: &Transaction) -> Result<bool> {
        // Going back before a pull brings back the same version on another base.
        let is_same_version = |commit: &NewChangeset| {
            let records =
                transaction.drafts.get(&commit.change_id).zip(self.draft_record(&commit.change_id));
            records.is_some_and(|(restored, present)| {
                restored.own_number() == present.own_number() && restored.has_files_of(commit)
            })
        };
        let stays = |(old, new): &(&NewChangeset, &NewChangeset)| {
            old == new || old.change_id == new.change_id && is_same_version(new)
        };
        let unchanged_count = self.state.commits_to_land().zip(staying).take_while(stays).count();
        let (submits, mut has_told) = (self.waiting_submits(), false);
        for NewChangeset { change_id: id, .. } in self.state.commits_to_land().skip(unchanged_count)
        {
            let Some(version) = submits.get(id).copied() else { continue };
            let cancelled = self.cancel_submit(id, version).map_err(|error| match error {
                Error::Trunk(cause) => Error::SubmitMayWait(version, cause),
                other => other,
            });
            if let Some(notice) = cancelled? {
                self.host.tell(notice);
                has_told = true;
            }
            self.note_waiting_submit(id, None)?;
        }
        Ok(has_told)
    }

    fn cancel_submit(&self, id: &ChangeId, version: VersionNumber) -> Result<Option<Notice>> {
        let Some(mut draft) = self.host.draft(id)? else { return Ok(None) };
        // A submit of a later save is not this working copy's.
        let is_waiting = draft.waiting.is_some() && draft.newest().saved_as() <= version;
        if is_waiting {
            let cancelled = self.host.cancel_submit(id);
            draft = self.host.draft(id)?.unwrap_or(draft);
            if draft.seq.is_none() {
                return cancelled.map(|()| Some(Notice::SubmitCancelled(draft.newest().number)));
            }
        }
        Ok(draft.seq.map(|_| Notice::SubmitHasLanded(version)))
    }
}

/// A commit that a replay makes is what is left of one that has landed.
fn remainders(Transaction { before, after, .. }: &Transaction) -> Result<Vec<Notice>> {
    let known = before.all_work().flat_map(|work| &work.stack).map(|commit| &commit.change_id);
    let known = BTreeSet::from_iter(known);
    let new = after.work.stack.iter().filter(|commit| !known.contains(&commit.change_id));
    new.map(|commit| {
        Ok(Notice::Remainder(commit.to_changeset()?.into(), commit.edits.keys().cloned().collect()))
    })
    .collect()
}

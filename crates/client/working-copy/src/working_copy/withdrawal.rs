//! Keeping work from landing once the user has taken it back.
//!
//! Two requests can land a commit after their command has ended: a land that got no answer, and a
//! submit that waits. Every operation passes through here, and ends those requests if it changes or
//! removes their commits. The operation takes effect only once the cluster has confirmed that both are
//! ended, so no clock matters.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{ChangeId, VersionNumber};
use trunkline_protocol::{Draft, NewChangeset};

use super::WorkingCopy;
use super::transaction::Transaction;
use crate::disk::{sync_path, write_durably};
use crate::error::{Error, Result, WithPath};
use crate::host::Notice;
use crate::state::file::{encode, read_cache};
use crate::state::{Command, SavedDraft};

/// Lists the submits that this working copy has left waiting. Other commits can be taken back offline.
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

    /// Withdraws the land that an earlier command has left unfinished, if it holds this commit.
    pub fn withdraw_land_of(&mut self, id: &ChangeId) -> Result<()> {
        if self.state.head.sent.iter().flat_map(|sent| &sent.stack).any(|it| it.change_id == *id) {
            let notice = self.withdraw_land()?;
            self.save()?;
            self.host.tell(notice);
        }
        Ok(())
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
        let mut unmentioned = BTreeSet::from_iter(left.filter_map(SavedDraft::own_number));
        staying.retain(|commit| !commit.changes.is_empty());

        let mut has_cancelled = false;
        let mut is_online = true;
        let (submits, as_saved_count) = (self.waiting_submits(), self.as_saved_count(&staying));
        for id in self.changed_commits(&staying, transaction) {
            let is_saved = staying[..as_saved_count].iter().any(|commit| commit.change_id == *id);
            let saved =
                self.draft_record(id).and_then(SavedDraft::own_number).filter(|_| !is_saved);
            if let Some(&version) = submits.get(id) {
                has_cancelled |= self.cancel_submit(self.host.draft(id), version)?;
                self.note_waiting_submit(id, None)?;
            } else if let Some(version) = saved {
                // The draft may have been submitted from elsewhere. A reviewer's copy takes nothing back.
                match is_online.then(|| self.host.draft_soon(id)) {
                    Some(Ok(Some(draft))) if draft.waiting.is_some() => {
                        if self.host.is_own_draft(&draft) {
                            has_cancelled |= self.cancel_submit(Ok(Some(draft)), version)?;
                        }
                        unmentioned.insert(version);
                    }
                    Some(Ok(_)) => {}
                    _ => {
                        is_online = false;
                        unmentioned.insert(version);
                    }
                }
            }
        }
        let unmentioned = unmentioned.into_iter().filter(|_| !has_cancelled);
        let mut notices = Vec::from_iter(unmentioned.map(Notice::DraftStays));
        let present = Vec::from_iter(self.state.commits_to_land().cloned());
        let sent = self.state.head.sent.as_ref().map(|sent| &sent.stack);
        if sent.is_some_and(|sent| present.starts_with(sent) && !staying.starts_with(sent)) {
            notices.push(self.withdraw_land()?);
        }
        Ok(notices)
    }

    /// How many of the lowest commits have the files of their drafts.
    fn as_saved_count(&self, stack: &[NewChangeset]) -> usize {
        let is_saved = |commit: &&NewChangeset| {
            self.draft_record(&commit.change_id).is_some_and(|record| record.has_files_of(commit))
        };
        stack.iter().take_while(is_saved).count()
    }

    /// The commits that are not `staying` as they are, and those above them.
    fn changed_commits(
        &self,
        staying: &[NewChangeset],
        transaction: &Transaction,
    ) -> Vec<&ChangeId> {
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
        self.state.commits_to_land().skip(unchanged_count).map(|it| &it.change_id).collect()
    }

    /// Cancels the draft's waiting submit of `version`. Says whether the user has been told what became of it.
    fn cancel_submit(&self, draft: Result<Option<Draft>>, version: VersionNumber) -> Result<bool> {
        let cancel = || {
            let Some(mut draft) = draft? else { return Ok(None) };
            // A submit of a later save does not land this working copy's commit.
            if draft.waiting.is_some() && draft.newest().saved_as() <= version {
                let cancelled = self.host.cancel_submit(&draft.id);
                draft = self.host.draft(&draft.id)?.unwrap_or(draft);
                if draft.seq.is_none() {
                    return cancelled
                        .map(|()| Some(Notice::SubmitCancelled(draft.newest().number)));
                }
            }
            Ok(draft.seq.map(|_| Notice::SubmitHasLanded(version)))
        };
        let notice = cancel().map_err(|error| match error {
            Error::Trunk(cause) => Error::SubmitMayWait(version, cause),
            other => other,
        })?;
        Ok(notice.map(|notice| self.host.tell(notice)).is_some())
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

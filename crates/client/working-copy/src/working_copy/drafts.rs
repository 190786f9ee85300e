//! Saving the stack as drafts, taking a stack of drafts, and dropping commits that landed as drafts.
//!
//! A draft has its commit's change id. For each commit that it has sent, the state keeps the version
//! that the commit became, and the commit as it was then. That serves two purposes. A save does not
//! replace a version that someone else has saved since. And when the draft has landed, a pull can tell
//! what the commit has gained since the save, and keeps exactly that.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{
    Change, ChangeId, DraftVersion, FileChange, Revision, Selection, Seq, VersionNumber,
    net_changes,
};
use trunkline_protocol::{Draft, NewChangeset, SaveRequest, new_retry_id};

use super::WorkingCopy;
use super::commit::new_change_id;
use crate::error::{Error, Result};
use crate::state::{LandStatus, Plan, SavedDraft, SavedVersion};

/// How to save the stack as drafts.
#[derive(Debug, Clone, Copy, Default)]
pub struct SaveOptions<'a> {
    /// The message of a new commit for the uncommitted edits.
    pub message: Option<&'a str>,
    /// Leaves the uncommitted edits out.
    pub is_committed_only: bool,
    /// Also replaces versions that were saved from other working copies.
    pub is_forced: bool,
}

/// The outcome of saving the stack as drafts.
#[derive(Debug, Clone)]
pub struct SaveOutcome {
    /// Each commit with the version that holds it, oldest first.
    pub drafts: Vec<(NewChangeset, VersionNumber)>,
    /// How many edited files were added to the newest commit.
    pub amended_count: usize,
    /// How many edited files are in no draft.
    pub left_out_count: usize,
}

/// How a local commit relates to its draft.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DraftStatus {
    /// The version that this working copy last saved or took.
    pub version: VersionNumber,
    /// Whether the commit still has that version's message and files, or is a clean rebase of it.
    pub is_saved: bool,
}

/// The oldest commits of the stack, which have landed as drafts.
pub(super) struct LandedDrafts {
    pub(super) count: usize,
    /// What those commits did to the base when they were last saved.
    pub(super) changes: Vec<FileChange>,
    /// The commits that lead from there to the tip.
    pub(super) remaining: Vec<NewChangeset>,
    /// The first of those, if it holds what the landed commits have gained since their last save.
    pub(super) unsaved_id: Option<ChangeId>,
}

impl WorkingCopy<'_> {
    /// In a working copy of a draft's version, the draft's changes belong to no commit. A land would
    /// leave them out where the user has not edited, and bring them along where the user has.
    pub(super) fn refuse_if_showing_draft(&self) -> Result<()> {
        self.state.origin.draft.map_or(Ok(()), |version| Err(Error::ShowsDraft(version)))
    }

    /// How a commit relates to its draft, if the commit has been saved as one.
    pub fn draft_status(&self, commit: &NewChangeset) -> Option<DraftStatus> {
        let saved = self.saved_version(&commit.change_id)?;
        Some(DraftStatus { version: saved.number, is_saved: saved.commit == *commit })
    }

    fn saved_version(&self, id: &ChangeId) -> Option<&SavedVersion> {
        self.state.drafts.as_ref()?.get(id)?.saved.as_ref()
    }

    fn was_sent(&self, commit: &NewChangeset) -> bool {
        self.state.drafts.as_ref().is_some_and(|drafts| drafts.contains_key(&commit.change_id))
    }

    /// Saves each commit as a version of the draft with its change id.
    ///
    /// The uncommitted edits go into the newest commit if that is a draft already, unless the
    /// options give another message. With a message they otherwise become a new commit.
    pub fn save_drafts(&mut self, options: SaveOptions<'_>) -> Result<SaveOutcome> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        // This comes before the edits are committed, so that a refusal changes nothing.
        let replaces = self.versions_to_replace(options.is_forced)?;
        let (amended_count, left_out_count) = self.commit_for_save(options)?;
        self.select_committed_paths()?;
        let stack = Vec::from_iter(self.state.commits_to_land().cloned());
        if stack.is_empty() {
            return Err(match (self.state.stack.is_empty(), options.message) {
                (false, _) => Error::OnlyEmptyCommits,
                (true, Some(_)) => Error::NothingChanged,
                (true, None) => Error::NoCommit,
            });
        }
        let objects =
            self.with_objects(&self.local_objects()?, |objects| self.host.stage_drafts(objects))?;

        // If the answer is lost, the next command must be able to recognise these versions as its own.
        for commit in &stack {
            self.draft_entry(&commit.change_id).unanswered = Some(commit.changes.clone());
        }
        self.save()?;
        let (base, base_id) = (self.state.origin.base, Some(self.state.origin.base_id));
        let versions = self.host.save_drafts(SaveRequest {
            retry_id: new_retry_id(),
            base,
            base_id,
            parent: None,
            stack: stack.clone(),
            replaces,
            objects,
        })?;
        let drafts = Vec::from_iter(stack.into_iter().zip(versions));
        self.record_versions(&drafts);
        self.save()?;
        Ok(SaveOutcome { drafts, amended_count, left_out_count })
    }

    /// Commits or amends the edits, and counts those that were amended and those that were left out.
    fn commit_for_save(&mut self, options: SaveOptions<'_>) -> Result<(usize, usize)> {
        let everything = Selection::everything();
        let amends = self.state.stack.last().is_some_and(|newest| {
            self.was_sent(newest) && options.message.is_none_or(|it| it == newest.message)
        });
        if options.is_committed_only || !amends && options.message.is_none() {
            return Ok((0, self.edits(&everything)?.len()));
        }
        let edits = self.committable_edits(&everything)?;
        match options.message {
            Some(message) if !amends => self.commit_edits(message, edits).map(|_| (0, 0)),
            _ if edits.is_empty() => Ok((0, 0)),
            _ => self.amend(None, &everything).map(|_| (edits.len(), 0)),
        }
    }

    fn draft_entry(&mut self, id: &ChangeId) -> &mut SavedDraft {
        self.state.drafts.get_or_insert_default().entry(id.clone()).or_default()
    }

    fn record_versions(&mut self, drafts: &[(NewChangeset, VersionNumber)]) {
        for (commit, number) in drafts.iter().cloned() {
            let entry = self.draft_entry(&commit.change_id);
            *entry = SavedDraft { saved: Some(SavedVersion { number, commit }), unanswered: None };
        }
    }

    /// Fails if one of the stack's drafts has been saved from another working copy since.
    pub fn refuse_if_saved_elsewhere(&mut self) -> Result<()> {
        self.versions_to_replace(false).map(drop)
    }

    /// The newest version of each of the stack's drafts. Unless `is_forced`, each must be this working
    /// copy's own version, or the server's rebase of it.
    fn versions_to_replace(&mut self, is_forced: bool) -> Result<Vec<VersionNumber>> {
        let mut replaces = Vec::new();
        for commit in Vec::from_iter(self.state.commits_to_land().cloned()) {
            let Some(draft) = self.refresh_draft(&commit)? else { continue };
            let newest = draft.newest();
            // The server refuses to save a landed draft, and says so.
            if !self.has_saved_newest(&draft) && !is_forced && draft.seq.is_none() {
                return Err(Error::SavedElsewhere(Box::new(newest.clone())));
            }
            replaces.push(newest.number);
        }
        Ok(replaces)
    }

    /// Whether a draft's newest version is this working copy's own, or the server's rebase of it.
    fn has_saved_newest(&self, draft: &Draft) -> bool {
        let (newest, own) = (draft.newest(), self.saved_version(&draft.id));
        own.is_some_and(|own| newest.rebase_of.unwrap_or(newest.number) <= own.number)
    }

    /// The saved changes that the draft's land as `seq` stands for.
    ///
    /// Anyone may save another version and land it. A file that such a version left out has not
    /// landed, so the working copy must keep its change.
    fn landed_part(&self, draft: &Draft, seq: Seq) -> Result<Vec<Change>> {
        let saved = self.saved_version(&draft.id).into_iter();
        let mut changes = Vec::from_iter(saved.flat_map(|it| it.commit.changes.iter()).cloned());
        if !self.has_saved_newest(draft) {
            let paths = changes.iter().map(|change| change.path.clone()).collect();
            let landed = self.host.manifest(seq, Seq(seq.0.saturating_sub(1)), &paths)?.items;
            changes
                .retain(|change| landed.binary_search_by(|it| it.path.cmp(&change.path)).is_ok());
        }
        Ok(changes)
    }

    /// Reads the draft of a commit that has been sent, and finds out whether an unanswered save arrived.
    fn refresh_draft(&mut self, commit: &NewChangeset) -> Result<Option<Draft>> {
        if !self.was_sent(commit) {
            return Ok(None);
        }
        let Some(draft) = self.host.draft(&commit.change_id)? else { return Ok(None) };
        let SavedDraft { saved, unanswered } = self.draft_entry(&commit.change_id).clone();
        if let Some(changes) = unanswered {
            let (known, digest) = (saved.map(|saved| saved.number), changes.digest());
            let is_it = |it: &&DraftVersion| Some(it.number) > known && it.digest == digest;
            if let Some(DraftVersion { number, message, .. }) = draft.versions.iter().find(is_it) {
                let sent = NewChangeset { changes, message: message.clone(), ..commit.clone() };
                self.record_versions(&[(sent, *number)]);
            }
        }
        Ok(Some(draft))
    }

    /// Finds the commits that have landed as drafts, up to the number `head`.
    pub(super) fn find_landed_drafts(&mut self, head: Seq) -> Result<Option<LandedDrafts>> {
        let (stack, mut landed_changes) = (self.state.stack.clone(), BTreeMap::new());
        for commit in &stack {
            if let Some(draft) = self.refresh_draft(commit)?
                && let Some(seq) = draft.seq.filter(|seq| *seq <= head)
            {
                landed_changes.insert(&commit.change_id, self.landed_part(&draft, seq)?);
            }
        }
        if landed_changes.is_empty() {
            return Ok(None);
        }
        let has_landed = |commit: &NewChangeset| landed_changes.contains_key(&commit.change_id);
        let oldest = stack.iter().take_while(|it| has_landed(it) || it.changes.is_empty());
        let (landed, later) = stack.split_at(oldest.count());
        let saved = landed.iter().filter_map(|commit| landed_changes.get(&commit.change_id));
        let changes = net_changes(saved.flatten());

        // What these commits have gained since they were saved has not landed, and becomes a commit.
        let local = net_changes(landed.iter().flat_map(|commit| commit.changes.iter()));
        let paths = BTreeSet::from_iter(changes.iter().chain(&local).map(|it| it.path.clone()));
        let base = self.base_at(&paths)?;
        let (as_saved, as_now) = (base.clone().with(changes.clone()), base.with(local));
        let outcomes = paths.into_iter().map(|path| FileChange { file: as_now.get(&path), path });
        let mut unsaved = as_saved.edits_by(outcomes);
        unsaved.retain(|edit| edit.old != edit.new);
        let mut remaining = Vec::new();
        if let Some(newest) = landed.last().filter(|_| !unsaved.is_empty()) {
            let changes = self.changes_of(unsaved)?;
            remaining.push(NewChangeset { change_id: new_change_id(), changes, ..newest.clone() });
        }
        let unsaved_id = remaining.first().map(|commit| commit.change_id.clone());
        // Another working copy may have landed a later draft without those beneath it. That commit
        // is replayed like any other, but its change id is used up.
        remaining.extend(later.iter().map(|commit| match has_landed(commit) {
            true => NewChangeset { change_id: new_change_id(), ..commit.clone() },
            false => commit.clone(),
        }));
        let count = landed.iter().filter(|it| has_landed(it)).count();
        Ok(Some(LandedDrafts { count, changes, remaining, unsaved_id }))
    }

    /// Keeps the commits that were saved, and that a pull has `replayed` without conflict, counting as
    /// saved. Call this before the replayed commits replace the stack.
    pub(super) fn follow_replay_of_saved_commits(&mut self, replayed: &[NewChangeset]) {
        // A commit above an unsaved one may hold that commit's edits in a file that both touch.
        let is_saved =
            |commit: &&NewChangeset| self.draft_status(commit).is_some_and(|it| it.is_saved);
        let saved = self.state.commits_to_land().take_while(is_saved);
        let saved_ids = BTreeSet::from_iter(saved.map(|commit| commit.change_id.clone()));
        for commit in replayed.iter().filter(|commit| saved_ids.contains(&commit.change_id)) {
            if let Some(saved) = &mut self.draft_entry(&commit.change_id).saved {
                saved.commit = commit.clone();
            }
        }
    }

    /// Makes a stack of drafts the working copy's stack, and moves to its `base`. Commits that are
    /// saved as drafts make way for it. Each of the three steps leaves a valid working copy.
    pub fn take_drafts(
        &mut self,
        base: Seq,
        drafts: &[(NewChangeset, VersionNumber)],
    ) -> Result<()> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        self.refuse_unsaved_work()?;
        if !self.state.stack.is_empty() {
            self.replace_stack(&[])?;
        }
        if base != self.state.origin.base {
            self.move_base(base)?;
        }
        let changes = || drafts.iter().flat_map(|(commit, _)| commit.changes.iter());
        self.select(&changes().map(|change| change.path.clone()).collect())?;
        self.finish_resolving()?;
        self.contents.copy_from_cluster(&self.disk, changes().filter_map(|change| change.file))?;
        self.replace_stack(drafts)?;
        self.finish_resolving().map(drop)
    }

    fn refuse_unsaved_work(&self) -> Result<()> {
        let statuses = self.state.commits_to_land().map(|commit| self.draft_status(commit));
        let saved: Option<Vec<_>> = statuses.map(|it| it.filter(|it| it.is_saved)).collect();
        let Some(saved) = saved else { return Err(Error::UnsavedWork) };
        if !self.differences(&Selection::everything())?.is_empty() {
            return Err(Error::UnsavedWork);
        }
        // If the saved version has expired, the local commits may be the only copy.
        let Some(newest) = saved.last() else { return Ok(()) };
        let nothing = Selection::from(Vec::new());
        match self.host.manifest_between(Revision::Draft(newest.version), Revision::EMPTY, &nothing)
        {
            Err(Error::Trunk(error)) if !error.is_retryable() => Err(Error::UnsavedWork),
            other => other.map(drop),
        }
    }

    /// Replaces the stack on the same base, and changes the files from the old tip to the new one.
    fn replace_stack(&mut self, drafts: &[(NewChangeset, VersionNumber)]) -> Result<()> {
        let old = self.state.stack_changes();
        self.state.stack = drafts.iter().map(|(commit, _)| commit.clone()).collect();
        let new = self.state.stack_changes();
        let paths = BTreeSet::from_iter(old.iter().chain(&new).map(|change| change.path.clone()));
        let base = self.base_at(&paths)?;
        let mut wanted =
            BTreeMap::from_iter(paths.into_iter().map(|path| (path.clone(), base.get(&path))));
        wanted.extend(new.into_iter().map(|change| (change.path, change.file)));
        let steps = base
            .with(old)
            .edits_by(wanted.into_iter().map(|(path, file)| FileChange { path, file }));
        (self.state.drafts, self.state.land_status) = (None, LandStatus::Idle);
        self.record_versions(drafts);
        let label = drafts.last().map_or("the base".to_owned(), |(_, version)| version.to_string());
        self.apply(Plan::new(steps, label))
    }
}

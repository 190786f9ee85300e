//! Saving the stack as drafts, and taking a stack of drafts.
//!
//! A draft has its commit's change id. For each commit that it has sent, the state keeps the version
//! that the commit became, and the commit as it was then. That serves two purposes. A save does not
//! replace a version that someone else has saved since. And when the draft has landed, a pull can tell
//! what the commit has gained since the save, and keeps exactly that (see `landed`).

use std::collections::BTreeSet;

use trunkline_model::{
    ChangeId, DraftState, FileChange, Revision, Selection, Seq, VersionNumber, net_changes,
};
use trunkline_protocol::{Draft, NewChangeset, Resends, SaveRequest, new_retry_id};

use super::WorkingCopy;
use crate::disk::folders_above;
use crate::error::{Error, Result};
use crate::files::FileList;
use crate::host::Notice;
use crate::lineage::Lineage;
use crate::renames::stored_renames;
use crate::state::{Command, DraftRecords, SavedDraft, View};
use crate::work::{Commit, Edit, Renames, TrunkMoves, Work, renames_among};

/// How to save the stack as drafts.
#[derive(Debug, Clone, Copy, Default)]
pub struct SaveOptions<'a> {
    /// The message of a new commit for the uncommitted edits.
    pub message: Option<&'a str>,
    /// Leaves the uncommitted edits out.
    pub is_committed_only: bool,
    /// Also replaces versions that were saved from other working copies.
    pub is_forced: bool,
    /// Also reopens abandoned drafts that lie beneath another commit.
    pub reopens_all: bool,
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

impl WorkingCopy<'_> {
    /// In a working copy of a draft's version, the draft's changes belong to no commit. A land would
    /// leave them out where the user has not edited, and bring them along where the user has.
    pub(super) fn refuse_if_showing_draft(&self) -> Result<()> {
        self.state.head.origin.draft.map_or(Ok(()), |version| Err(Error::ShowsDraft(version)))
    }

    /// How a commit relates to its draft, if the commit has been saved as one.
    pub fn draft_status(&self, commit: &NewChangeset) -> Option<DraftStatus> {
        let record = self.draft_record(&commit.change_id)?;
        let has_message =
            record.saved.as_ref().is_some_and(|it| it.commit.message == commit.message);
        let is_saved = has_message && record.has_files_of(commit);
        Some(DraftStatus { version: record.own_number()?, is_saved })
    }

    pub(super) fn draft_record(&self, id: &ChangeId) -> Option<&SavedDraft> {
        self.state.head.drafts.get(id)
    }

    fn was_sent(&self, commit: &NewChangeset) -> bool {
        self.draft_record(&commit.change_id).is_some()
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
        let abandoned = self.abandoned_commits()?;
        if let Some((lowest, version)) = abandoned.first().filter(|_| !options.reopens_all) {
            let adds_commit = options.message.is_some()
                && !self.amends_for_save(options)
                && !self.edits(&Selection::everything())?.is_empty();
            if adds_commit || Some(lowest) != self.state.commits_to_land().last() {
                return Err(Error::Abandoned(*version));
            }
        }
        self.attribute_rules().prefetch_attributes();
        let (amended_count, left_out_count) = self.commit_for_save(options)?;
        self.select_committed_paths()?;
        self.record_missed_renames()?;
        let stack = Vec::from_iter(self.state.commits_to_land().cloned());
        if stack.is_empty() {
            return Err(match (self.state.stack.is_empty(), options.message) {
                (false, _) => Error::OnlyEmptyCommits,
                (true, Some(_)) => Error::NothingChanged,
                (true, None) => Error::NoCommit,
            });
        }
        self.attribute_rules().refuse_unconverted_commits()?;
        let versions = self.upload_and_save(&stack, &replaces)?;
        let drafts = Vec::from_iter(stack.into_iter().zip(versions));
        self.record_versions(&drafts);
        self.save()?;
        abandoned.iter().for_each(|(_, version)| self.host.tell(Notice::Reopened(*version)));
        Ok(SaveOutcome { drafts, amended_count, left_out_count })
    }

    /// The commits whose drafts have been abandoned, oldest first, each with its draft's newest version.
    pub(super) fn abandoned_commits(&self) -> Result<Vec<(NewChangeset, VersionNumber)>> {
        let mut abandoned = Vec::new();
        for commit in self.state.commits_to_land().filter(|commit| self.was_sent(commit)) {
            let draft = self.host.draft(&commit.change_id)?;
            let draft = draft.filter(|draft| draft.state == DraftState::Abandoned);
            abandoned.extend(draft.map(|draft| (commit.clone(), draft.newest().number)));
        }
        Ok(abandoned)
    }

    fn amends_for_save(&self, options: SaveOptions<'_>) -> bool {
        self.state.stack.last().is_some_and(|newest| {
            self.was_sent(newest) && options.message.is_none_or(|it| it == newest.message)
        })
    }

    fn upload_and_save(
        &mut self,
        stack: &[NewChangeset],
        replaces: &[VersionNumber],
    ) -> Result<Vec<VersionNumber>> {
        self.check_contents(stack)?;
        let (ids, mut resends) = (self.local_objects(stack)?, Resends::default());
        loop {
            let objects = self.with_objects(&ids, |objects| self.host.stage_drafts(objects))?;
            let has_uploaded = objects.len() < ids.len();

            // If the answer is lost, the next command must be able to recognise these versions as its own.
            for commit in stack {
                self.draft_entry(&commit.change_id).unanswered = Some(commit.changes.clone());
            }
            self.save()?;
            let saved = self.host.save_drafts(SaveRequest {
                retry_id: new_retry_id(),
                base: self.origin().base,
                base_id: Some(self.origin().base_id),
                parent: None,
                stack: stack.to_vec(),
                replaces: replaces.to_vec(),
                objects,
                spares_other_saves: false,
                keeps_mode: Vec::new(),
            });
            match saved {
                Err(Error::Trunk(refusal)) if has_uploaded && resends.should_follow(&refusal) => {}
                saved => return saved,
            }
        }
    }

    /// Saves the stack if a commit has other files than its draft, because the trunk accepts only a
    /// draft's newest files under its change id.
    pub(super) fn save_amended_drafts(&mut self) -> Result<()> {
        let mut is_amended = false;
        for commit in Vec::from_iter(self.state.commits_to_land().cloned()) {
            match self.refresh_draft(&commit)? {
                // No save can help then, and the land's own answer tells what to do.
                Some(draft) if draft.seq.is_some() => return Ok(()),
                Some(draft) => is_amended |= draft.newest().digest != commit.changes.digest(),
                None => {}
            }
        }
        if is_amended {
            self.save_drafts(SaveOptions { is_committed_only: true, ..SaveOptions::default() })?;
        }
        Ok(())
    }

    /// Commits or amends the edits, and counts those that were amended and those that were left out.
    fn commit_for_save(&mut self, options: SaveOptions<'_>) -> Result<(usize, usize)> {
        let everything = Selection::everything();
        let amends = self.amends_for_save(options);
        if options.is_committed_only || !amends && options.message.is_none() {
            return Ok((0, self.edits(&everything)?.len()));
        }
        match (options.message, self.edits(&everything)?.len()) {
            (Some(message), _) if !amends => {
                self.commit_edits(message, &everything).map(|_| (0, 0))
            }
            (_, 0) => Ok((0, 0)),
            (_, count) => self.amend(None, &everything).map(|_| (count, 0)),
        }
    }

    fn draft_entry(&mut self, id: &ChangeId) -> &mut SavedDraft {
        self.state.head.drafts.entry(id.clone()).or_default()
    }

    fn record_versions(&mut self, drafts: &[(NewChangeset, VersionNumber)]) {
        let base = self.state.head.origin.base;
        for (commit, number) in drafts {
            self.draft_entry(&commit.change_id).record(*number, commit.clone(), base);
        }
    }

    /// Asks the cluster what has become of the stack's drafts. [`Self::draft_status`] then knows of the
    /// versions that were lost, and of those that a killed save has made.
    pub fn refresh_drafts(&mut self) -> Result<()> {
        self.state.stack.clone().iter().try_for_each(|commit| self.refresh_draft(commit).map(drop))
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
            if !self.draft_entry(&draft.id).owns_newest(&draft) && !is_forced && draft.seq.is_none()
            {
                let highest =
                    self.state.commits_to_land().filter(|sent| self.was_sent(sent)).last();
                let above = highest.map(|top| top.change_id.clone()).filter(|id| *id != draft.id);
                return Err(Error::SavedElsewhere { newest: Box::new(newest.clone()), above });
            }
            replaces.push(newest.number);
        }
        Ok(replaces)
    }

    /// Reads the draft of a commit that has been sent, and brings the commit's record up to date.
    pub(super) fn refresh_draft(&mut self, commit: &NewChangeset) -> Result<Option<Draft>> {
        if !self.was_sent(commit) {
            return Ok(None);
        }
        let (draft, base) = (self.host.draft(&commit.change_id)?, self.state.head.origin.base);
        let record = self.draft_entry(&commit.change_id);
        let before = record.clone();
        record.forget_lost_versions(draft.as_ref(), base);
        if let Some(draft) = &draft {
            record.adopt_unanswered(commit, draft);
        }
        if *record != before {
            self.save()?;
        }
        Ok(draft)
    }

    /// The records by which the saved commits that a pull has `replayed` without conflict still count as saved.
    pub(super) fn follow_replay_of_saved_commits(&self, replayed: &View) -> Result<DraftRecords> {
        // A commit above an unsaved one may hold that commit's edits in a file that both touch.
        let is_saved = |commit: &&NewChangeset| {
            self.draft_record(&commit.change_id).is_some_and(|it| it.has_files_of(commit))
        };
        let saved = self.state.commits_to_land().take_while(is_saved);
        let saved_ids = BTreeSet::from_iter(saved.map(|commit| commit.change_id.clone()));
        let is_clean = |commit: &&Commit| commit.edits.values().all(Edit::is_plain);
        let clean = replayed.work.stack.iter().take_while(is_clean);
        let mut records = DraftRecords::new();
        for commit in clean.filter(|commit| saved_ids.contains(&commit.change_id)) {
            let mut record = self.state.head.drafts[&commit.change_id].clone();
            if let Some(saved) = &mut record.saved {
                saved.commit.changes = commit.to_changeset()?.changes;
                saved.base = Some(replayed.origin.base);
            }
            records.insert(commit.change_id.clone(), record);
        }
        Ok(records)
    }

    /// Makes a stack of drafts the working copy's stack, and moves to its `base`, in one operation.
    /// Commits that are saved as drafts make way for it. The drafts `to_restack` are only checked, so that
    /// a refusal comes before anything has changed.
    pub fn take_drafts(
        &mut self,
        base: Seq,
        drafts: &[(NewChangeset, VersionNumber)],
        to_restack: &[(NewChangeset, VersionNumber)],
    ) -> Result<()> {
        self.refuse_if_showing_draft()?;
        self.settle_land()?;
        self.finish_resolving()?;
        self.refuse_unsaved_work()?;
        let changes = drafts.iter().flat_map(|(commit, _)| commit.changes.iter());
        let files = changes.filter_map(|change| change.file);
        self.contents.copy_from_cluster(&self.disk, files.clone())?;
        self.attribute_rules().note_taken_from_cluster(files)?;

        let mut transaction =
            if base == self.origin().base { self.begin()? } else { self.begin_moving_to(base)? };
        let later = net_changes(to_restack.iter().flat_map(|(commit, _)| commit.changes.iter()));
        let later = later.into_iter().filter_map(|it| Some((it.path, it.file?.mode)));
        self.refuse_ignored_files_in_the_way_of(later, &transaction.ignored.clone().into())?;
        let mut taken = work_of(drafts);
        self.include_paths(&mut transaction, taken.paths().iter())?;
        taken.anchor(&self.bases(&transaction, &taken.paths())?.new);
        transaction.after.work.stack = taken.stack;
        // The user may have saved a file since the check for unsaved work.
        if !transaction.after.work.edits.is_empty() {
            return Err(Error::UnsavedWork);
        }
        transaction.drafts = records_of(drafts, base);
        self.finish(Command::Take, transaction)?;
        self.finish_resolving().map(drop)
    }

    /// Replays `drafts` on the stack, as a pull replays commits. They were written on the version
    /// `parent`, whose base is `parent_base`. Fails afterwards if a commit has conflicts.
    pub fn restack_drafts(
        &mut self,
        (parent, parent_base): (VersionNumber, Seq),
        drafts: &[(NewChangeset, VersionNumber)],
    ) -> Result<()> {
        let changes = || drafts.iter().flat_map(|(commit, _)| commit.changes.iter());
        let paths = changes().map(|change| change.path.clone()).collect();
        self.select(&paths)?;
        self.finish_resolving()?;
        let old_files =
            self.host.manifest_between(Revision::Draft(parent), Revision::EMPTY, &paths)?;
        let old_files = FileList::of_manifest(old_files.items);
        // A waiting edit is merged later, when the old version may have expired.
        let ancestors = changes().filter_map(|change| old_files.get(&change.path));
        let files = || changes().filter_map(|change| change.file);
        self.contents.copy_from_cluster(&self.disk, files().chain(ancestors))?;
        self.attribute_rules().note_taken_from_cluster(files())?;

        let mut moving = work_of(drafts);
        moving.anchor(&old_files);
        let renames = self.follow_changes_beneath(&paths, (parent, parent_base), &old_files)?;
        let mut transaction = self.begin()?;
        moving.rename(&renames, &self.work_merger(&transaction))?;
        // Another file may have taken a name. The replay of a lower draft has settled that for its paths.
        let (tip, settled) = (self.trees().tip(&paths)?, transaction.after.work.paths());
        let mut contested = moving.changed_base_paths();
        let in_base =
            FileList::of_manifest(self.host.manifest(parent_base, Seq::ZERO, &paths)?.items);
        contested.retain(|path| {
            // A file that is as a lower draft wrote it has come with that draft's land.
            let is_from_draft = |(new, old)| new == old && in_base.get(path) != Some(old);
            let versions = tip.get(path).zip(old_files.get(path));
            !settled.contains(path) && !versions.is_none_or(is_from_draft)
        });
        let range = (parent_base, self.origin().base);
        let departures = Lineage::new(&self.contents).later_names(contested.iter(), range, &[])?;
        let layers_in_place = transaction.after.work.stack.len();
        transaction.after.work.stack.extend(moving.stack);
        let moves = TrunkMoves { departures, layers_in_place, ..TrunkMoves::default() };
        self.replay_with(&mut transaction, &moves, |merger| merger)?;
        transaction.drafts = records_of(drafts, parent_base);
        self.finish(Command::Take, transaction)?;
        self.finish_resolving().map(drop)
    }

    /// The names that the tip has for those `old_files` of the version `parent` that it lacks. A checkout
    /// grows to include those names, and the tip's files that are in the way of the `own` paths.
    fn follow_changes_beneath(
        &mut self,
        own: &Selection,
        (parent, parent_base): (VersionNumber, Seq),
        old_files: &FileList,
    ) -> Result<Renames> {
        let (tip, base) = (self.trees().tip(own)?, self.origin().base);
        let absent = || own.paths().iter().filter(|path| tip.get(path).is_none());
        let gone = || absent().filter(|path| old_files.get(path).is_some());
        let names = Lineage::new(&self.contents).later_names(
            gone(),
            (parent_base, base),
            &self.state.view.work.stack,
        );
        let mut names = renames_among(&names?);
        // No record leads from one version of a lower draft to the next, so their contents decide.
        let unnamed = gone().filter(|path| !names.contains_key(path));
        let mut edits =
            old_files.edits_by(unnamed.map(|path| FileChange { path: path.clone(), file: None }));
        let written = self.state.stack_changes().into_iter().filter(|change| change.file.is_some());
        edits.extend(FileList::default().edits_by(written));
        edits.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        names.extend(stored_renames(&edits, &self.contents));

        let mut others = Vec::from_iter(names.values().cloned());
        for folder in folders_above(absent()).into_iter().filter(|folder| !tip.has_folder(folder)) {
            others
                .extend((!folder.is_root() && self.host.is_file(base, &folder)?).then_some(folder));
        }
        let others = Selection::from(others);
        self.select(&others)?;
        self.finish_resolving()?;
        let older =
            self.host.manifest_between(Revision::Draft(parent), Revision::EMPTY, &others)?;
        let (older, tip) = (FileList::of_manifest(older.items), self.trees().tip(&others)?);
        names.retain(|_, to| older.get(to).is_none() && tip.get(to).is_some());
        Ok(names)
    }

    fn refuse_unsaved_work(&mut self) -> Result<()> {
        self.refresh_drafts()?;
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
}

fn work_of(drafts: &[(NewChangeset, VersionNumber)]) -> Work {
    Work {
        stack: drafts.iter().map(|(commit, _)| Commit::of_changeset(commit)).collect(),
        ..Work::default()
    }
}

fn records_of(drafts: &[(NewChangeset, VersionNumber)], base: Seq) -> DraftRecords {
    let mut records = DraftRecords::new();
    for (commit, number) in drafts {
        records.entry(commit.change_id.clone()).or_default().record(*number, commit.clone(), base);
    }
    records
}

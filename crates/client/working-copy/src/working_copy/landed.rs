//! Finding out, for a pull, how much of the stack has landed.
//!
//! A commit's change id lands when this working copy lands it, when its draft is submitted, or when a
//! copy of the working copy lands it. The id says nothing about the files: the commit may have been
//! amended since, and anyone may have saved another version. So only the commit's difference from the
//! version that was last sent stays in the stack, under a new change id. A draft's record has that
//! version. For any other commit, the operation log may have it.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{Change, ChangeId, Changes, Mode, RepoPath, Seq};

use super::WorkingCopy;
use super::commit::new_change_id;
use super::transaction::Transaction;
use crate::ancestry::{Ancestor, CommitLog, LoggedVersion};
use crate::error::Result;
use crate::files::FileList;
use crate::host::edits_between;
use crate::merge::{Labels, Merged, Versions};
use crate::state::{DraftRecords, SavedVersion};
use crate::work::{Commit, Outcomes, Work, short_id};

/// The land of a commit's change id.
#[derive(Default)]
pub(super) struct Land {
    /// The number of that land, or of the last commit that landed together with it.
    pub(super) seq: Seq,
    pub(super) landed: Outcomes,
    /// The files that this working copy last sent under that id, as far as they fit its base.
    pub(super) saved: Outcomes,
    /// The landed files that may hold something which the user has taken out of the commit, if
    /// `saved` cannot tell.
    pub(super) maybe_withdrawn: BTreeSet<RepoPath>,
    /// Whether this working copy has saved or taken the commit's draft.
    pub(super) is_draft: bool,
}

impl Land {
    /// The paths that an amendment may have taken out of the commit.
    pub(super) fn former_paths(&self) -> impl Iterator<Item = &RepoPath> {
        self.saved.keys().chain(&self.maybe_withdrawn)
    }
}

impl WorkingCopy<'_> {
    /// Finds the commits of `work`, which lies on `base`, whose change ids have landed up to `to`.
    pub(super) fn find_lands(
        &mut self,
        work: &Work,
        base: Seq,
        to: Seq,
    ) -> Result<BTreeMap<ChangeId, Land>> {
        self.find_lands_with(work, &mut DraftRecords::new(), base, to)
    }

    /// Like [`Self::find_lands`], for work that has its `own_records` of some drafts.
    pub(super) fn find_lands_with(
        &mut self,
        work: &Work,
        own_records: &mut DraftRecords,
        base: Seq,
        to: Seq,
    ) -> Result<BTreeMap<ChangeId, Land>> {
        let (mut lands, paths) = (BTreeMap::new(), work.paths());
        for (commit, local) in work.changesets()?.into_iter().zip(&work.stack) {
            let draft = self.refresh_draft(&commit)?;
            let seq = match &draft {
                Some(draft) => draft.seq,
                None => self.host.find_change(&commit.change_id)?,
            };
            let Some(seq) = seq.filter(|seq| *seq <= to) else { continue };
            // A commit whose id landed at or before the base has been merged with that land
            // already, so it only gets a new id.
            let landed =
                Changes::new(if seq > base { self.host.changes(seq)? } else { Vec::new() })?;
            if let Some(own) = own_records.get_mut(&commit.change_id) {
                own.forget_lost_versions(draft.as_ref(), base);
            }
            let record =
                own_records.get(&commit.change_id).or(self.draft_record(&commit.change_id));
            let is_own_land = record.zip(draft.as_ref()).is_some_and(|(record, draft)| {
                record.owns_newest(draft) && draft.newest().digest == landed.digest()
            });
            let mut maybe_withdrawn = BTreeSet::new();
            let mut saved = match record.and_then(|record| record.saved.as_ref()) {
                // A restored trunk may end before the base of the saved version.
                Some(SavedVersion { commit, base: Some(written_on), .. }) if *written_on <= to => {
                    self.saved_on(base, outcomes_of(&commit.changes), *written_on)?
                }
                _ if is_own_land => self.landed_on(base, outcomes_of(&landed), seq)?,
                _ if landed.is_empty() => Outcomes::new(),
                _ => {
                    let (log, files) = (
                        CommitLog::read(self.trees(), &commit.change_id, 0)?,
                        outcomes_of(&landed),
                    );
                    let ancestors = log.ancestors_of(LoggedVersion { base, commit: local.clone() });
                    let was_sent = |version: &LoggedVersion| {
                        let (digest, mut saves) =
                            (version.digest(), draft.iter().flat_map(|draft| &draft.versions));
                        written_by(version) == files || saves.any(|it| Some(it.digest) == digest)
                    };
                    // What was sent has replaced all of the version that it was made of.
                    let is_settled = |Ancestor { version, successors }: &&Ancestor| {
                        version.base < seq && successors.iter().chain([version]).any(was_sent)
                    };
                    match ancestors.iter().find(is_settled) {
                        Some(Ancestor { version, .. }) => {
                            self.saved_on(base, written_by(version), version.base)?
                        }
                        None => {
                            maybe_withdrawn = self.maybe_withdrawn(&log, local, files)?;
                            Outcomes::new()
                        }
                    }
                }
            };
            let is_known = |path: &_| self.origin().selection.covers(path) || paths.contains(path);
            saved.retain(|path, _| is_known(path));
            maybe_withdrawn.retain(is_known);
            let land = Land {
                seq,
                landed: outcomes_of(&landed),
                saved,
                maybe_withdrawn,
                is_draft: draft.is_some(),
            };
            lands.insert(commit.change_id, land);
        }
        Ok(lands)
    }

    /// Like [`Self::find_lands`], for work whose base is lost. Without that base, what was sent cannot be
    /// compared with what has landed.
    pub(super) fn find_lands_without_base(
        &self,
        work: &Work,
        to: Seq,
    ) -> Result<BTreeMap<ChangeId, Land>> {
        let mut lands = BTreeMap::new();
        for commit in &work.stack {
            let id = &commit.change_id;
            let Some(seq) = self.host.find_change(id)?.filter(|seq| *seq <= to) else { continue };
            let landed = outcomes_of(&self.host.changes(seq)?);
            let mut maybe_withdrawn = self.maybe_withdrawn(
                &CommitLog::read(self.trees(), id, 0)?,
                commit,
                landed.clone(),
            )?;
            maybe_withdrawn.retain(|path| self.origin().selection.covers(path));
            lands.insert(id.clone(), Land { seq, landed, maybe_withdrawn, ..Land::default() });
        }
        Ok(lands)
    }

    /// The `landed` files that hold a change which an earlier version of the commit had, and which the
    /// `present` version lacks.
    fn maybe_withdrawn(
        &self,
        log: &CommitLog,
        present: &Commit,
        landed: Outcomes,
    ) -> Result<BTreeSet<RepoPath>> {
        if log.lacks_oldest() {
            return Ok(landed.into_keys().collect());
        }
        let mut paths = BTreeSet::new();
        let ancestors =
            log.ancestors_of(LoggedVersion { base: self.origin().base, commit: present.clone() });
        for (path, earlier) in ancestors.iter().flat_map(|it| &it.version.commit.edits) {
            let Some(landed) = landed.get(path).filter(|_| earlier.is_plain()) else { continue };
            let is_within = |outer| -> Result<bool> {
                let versions = Versions { ancestor: earlier.old, ours: earlier.new, theirs: outer };
                Ok(self.trees().merger().merge_preferring_ours(versions)? == outer)
            };
            let now = present.edits.get(path).map_or(earlier.old, |edit| edit.new);
            paths.extend((!is_within(now)? && is_within(*landed)?).then(|| path.clone()));
        }
        Ok(paths)
    }

    /// Takes what has landed out of the transaction's commits, and gives the ids of their remainders.
    /// `base` has the files beneath the commits at the saved paths.
    pub(super) fn subtract_lands(
        &mut self,
        transaction: &mut Transaction,
        base: &FileList,
        lands: &BTreeMap<ChangeId, Land>,
    ) -> Result<BTreeSet<ChangeId>> {
        let (mut remainders, mut replaced) = (BTreeSet::new(), Vec::new());
        let new_base = self.bases(transaction, [])?.new;
        let mut work = std::mem::take(&mut transaction.after.work);
        for commit in work.stack.iter().filter(|commit| lands.contains_key(&commit.change_id)) {
            transaction.taken_out.extend(commit.edits.iter().map(|it| (it.0.clone(), it.1.new)));
        }
        let merger =
            self.work_merger(transaction).for_work_written_on(transaction.after.origin.base);
        for index in (0..work.stack.len()).rev() {
            let Some(Land { landed, saved, maybe_withdrawn, .. }) =
                lands.get(&work.stack[index].change_id)
            else {
                continue;
            };
            let folder = format!("{}-replaced", short_id(&work.stack[index].to_changeset()?));
            for (path, file) in work.subtract_land(
                (base, index),
                &new_base,
                landed,
                saved,
                maybe_withdrawn,
                &merger,
            )? {
                replaced.extend((file.mode != Mode::Gitlink).then(|| (folder.clone(), path, file)));
            }
            let commit = &mut work.stack[index];
            (commit.change_id, commit.git_commit) = (new_change_id(), None);
            remainders.insert(commit.change_id.clone());
        }
        transaction.after.work = work;
        // The log expires, and the user may never have noticed that this work did not land.
        let to = transaction.after.origin.base;
        for (folder, path, file) in replaced {
            self.copy_displaced(to, &folder, &path, file)?;
        }
        Ok(remainders)
    }

    /// Those files of the land `seq` that no other land has changed since `base`. They stand in for a
    /// save that a restore has lost, if an earlier save of this working copy has landed.
    fn landed_on(&self, base: Seq, mut landed: Outcomes, seq: Seq) -> Result<Outcomes> {
        let paths = landed.keys().cloned().collect();
        for edit in edits_between(self.host, base, Seq(seq.0 - 1), &paths)? {
            landed.remove(&edit.path);
        }
        Ok(landed)
    }

    /// The files of a draft's last save, merged with what the trunk has changed between `written_on` and
    /// `base`. Pulls have merged that into the commit too, where it would otherwise pass for the user's
    /// work. A file that does not merge is left out.
    fn saved_on(&self, base: Seq, mut saved: Outcomes, written_on: Seq) -> Result<Outcomes> {
        if written_on != base {
            let paths = saved.keys().cloned().collect();
            for edit in edits_between(self.host, written_on, base, &paths)? {
                let Some(ours) = saved.remove(&edit.path) else { continue };
                let versions = Versions { ancestor: edit.old, ours, theirs: edit.new };
                if let Merged::Clean(file) =
                    self.trees().merger().merge(versions, Labels::default)?
                {
                    saved.insert(edit.path, file);
                }
            }
        }
        Ok(saved)
    }
}

fn written_by(version: &LoggedVersion) -> Outcomes {
    version.commit.edits.iter().map(|(path, edit)| (path.clone(), edit.new)).collect()
}

pub(super) fn outcomes_of(changes: &[Change]) -> Outcomes {
    changes.iter().map(|change| (change.path.clone(), change.file)).collect()
}

//! Finding out, for a pull, how much of the stack has landed.
//!
//! A commit's change id lands when this working copy lands it, when its draft is submitted, or when a
//! copy of the working copy lands it. The id says nothing about the files: the commit may have been
//! amended since, and anyone may have saved another version. So only the commit's difference from the
//! version that was last sent stays in the stack, under a new change id.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{Change, ChangeId, Mode, Seq};

use super::WorkingCopy;
use super::commit::new_change_id;
use super::transaction::Transaction;
use crate::contents::displaced_folder;
use crate::error::Result;
use crate::host::edits_between;
use crate::merge::{Labels, Merged, Versions};
use crate::work::{Outcomes, short_id};

/// The land of a commit's change id.
pub(super) struct Land {
    pub(super) landed: Outcomes,
    /// The files that this working copy last sent under that id, as far as they fit its base.
    pub(super) saved: Outcomes,
    /// Whether this working copy has saved or taken the commit's draft.
    pub(super) is_draft: bool,
}

impl WorkingCopy<'_> {
    /// Finds the commits whose change ids have landed, up to the number `to`.
    pub(super) fn find_landed_commits(&mut self, to: Seq) -> Result<BTreeMap<ChangeId, Land>> {
        let mut lands = BTreeMap::new();
        for commit in self.state.stack.clone() {
            let draft = self.refresh_draft(&commit)?;
            let seq = match &draft {
                Some(draft) => draft.seq,
                None => self.host.find_change(&commit.change_id)?,
            };
            if let Some(seq) = seq.filter(|seq| *seq <= to) {
                // A commit whose id landed at or before the base has been merged with that land
                // already, so it only gets a new id.
                let is_new = seq > self.origin().base;
                let landed = if is_new { self.host.changes(seq)? } else { Vec::new() };
                let landed = outcomes_of(&landed);
                let saved = self.saved_on_the_base(&commit.change_id, to)?;
                lands.insert(commit.change_id, Land { landed, saved, is_draft: draft.is_some() });
            }
        }
        // The comparison needs the base's files at all paths of the commits.
        let selection = &self.origin().selection;
        if !lands.is_empty()
            && !self.state.stack_changes().iter().all(|change| selection.covers(&change.path))
        {
            self.select_committed_paths()?;
        }
        Ok(lands)
    }

    /// Takes what has landed out of the transaction's commits, and gives the ids of their remainders.
    pub(super) fn subtract_lands(
        &mut self,
        transaction: &mut Transaction,
        lands: &BTreeMap<ChangeId, Land>,
    ) -> Result<BTreeSet<ChangeId>> {
        let (mut remainders, mut replaced) = (BTreeSet::new(), Vec::new());
        if lands.is_empty() {
            return Ok(remainders);
        }
        let base = self.bases(transaction, lands.values().flat_map(|land| land.saved.keys()))?.old;
        let mut work = std::mem::take(&mut transaction.after.work);
        let merger =
            self.work_merger(transaction).for_work_written_on(transaction.after.origin.base);
        for index in (0..work.stack.len()).rev() {
            let Some(Land { landed, saved, .. }) = lands.get(&work.stack[index].change_id) else {
                continue;
            };
            let folder = format!("{}-replaced", short_id(&self.state.stack[index]));
            for (path, file) in work.subtract_land((&base, index), landed, saved, &merger)? {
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
            self.contents.copy_displaced(&self.disk, to, &folder, &path, file)?;
            self.just_displaced = Some(displaced_folder(&self.disk, to));
        }
        Ok(remainders)
    }

    /// The files of the draft's last save, merged with what the trunk has changed between that save's
    /// base and the present one. Pulls have merged that into the commit too, where it would otherwise
    /// pass for the user's work. A file that does not merge is left out.
    fn saved_on_the_base(&self, id: &ChangeId, to: Seq) -> Result<Outcomes> {
        let version = self.draft_record(id).and_then(|record| record.saved.as_ref());
        // A restored trunk may end before the base of the saved version.
        let written_on = version.and_then(|version| version.base).filter(|base| *base <= to);
        let Some((version, written_on)) = version.zip(written_on) else {
            return Ok(Outcomes::new());
        };
        let mut saved = outcomes_of(&version.commit.changes);
        saved.retain(|path, _| {
            self.origin().selection.covers(path)
                || self.state.view.work.layers().any(|layer| layer.contains_key(path))
        });
        if written_on != self.origin().base {
            let paths = saved.keys().cloned().collect();
            for edit in edits_between(self.host, written_on, self.origin().base, &paths)? {
                let Some(ours) = saved.remove(&edit.path) else { continue };
                let versions = Versions { ancestor: edit.old, ours, theirs: edit.new };
                if let Merged::Clean(file) = self.merger().merge(versions, Labels::default)? {
                    saved.insert(edit.path, file);
                }
            }
        }
        Ok(saved)
    }
}

pub(super) fn outcomes_of(changes: &[Change]) -> Outcomes {
    changes.iter().map(|change| (change.path.clone(), change.file)).collect()
}

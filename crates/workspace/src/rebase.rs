//! Rewriting the local commits for a base that has changed under them.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{Change, Changes, FileEntry, RepoPath};

use crate::conflict::{Conflict, Sign};
use crate::files::Files;
use crate::merge::Merged;
use crate::{Edit, Result, Workspace};

type Commit = BTreeMap<RepoPath, Change>;

impl Workspace<'_> {
    /// Merges `incoming` into every commit's version of each file. Changes the state in memory only.
    ///
    /// No commit ever holds markers. One whose version does not merge gives up that file for now,
    /// and gets it back from the working file once the user has resolved that.
    pub(crate) fn rebase_stack(&mut self, incoming: &[Edit]) -> Result<()> {
        if self.state.stack.is_empty() {
            return Ok(());
        }
        let by_path =
            |changes: &Changes| changes.iter().map(|it| (it.path.clone(), it.clone())).collect();
        let mut commits: Vec<Commit> =
            self.state.stack.iter().map(|it| by_path(&it.changes)).collect();
        self.contents.prepare(&self.disk)?;

        let written = Files::of_manifest(incoming.iter().map(Edit::outcome).collect());
        let in_the_way: BTreeSet<_> = commits
            .iter()
            .flat_map(Commit::values)
            .filter(|change| change.file.is_some() && written.obstructs(&change.path))
            .map(|change| change.path.clone())
            .collect();
        for path in in_the_way {
            self.make_way(&mut commits, path)?;
        }
        for edit in incoming {
            self.rebase_file(&mut commits, edit)?;
        }
        for (draft, commit) in self.state.stack.iter_mut().zip(commits) {
            draft.changes = Changes::new(commit.into_values().collect())?;
        }
        Ok(())
    }

    /// Where the trunk has put a file in the place of our folder, or the reverse, ours leaves the
    /// stack. If it is still on disk, it is moved aside there, which is the conflict.
    fn make_way(&mut self, commits: &mut [Commit], path: RepoPath) -> Result<()> {
        let mut at_tip = None;
        for (index, commit) in commits.iter_mut().enumerate() {
            let Some(change) = commit.remove(&path) else { continue };
            self.give_up(index, &path, change.file)?;
            at_tip = change.file;
        }
        if at_tip.is_some() && self.disk.file(&path)?.is_none() {
            self.state.note_conflict(&path, Sign::Unchanged(None));
        }
        Ok(())
    }

    /// There is a conflict if the version of the last commit that touches the file does not merge.
    fn rebase_file(&mut self, commits: &mut [Commit], edit: &Edit) -> Result<()> {
        let (mut before, mut waiting) = (edit.new, None);
        for (index, commit) in commits.iter_mut().enumerate() {
            let Some(change) = commit.remove(&edit.path) else { continue };
            let Merged::Clean(file) = self.merge(edit, change.file)? else {
                self.give_up(index, &edit.path, change.file)?;
                waiting = Some(self.state.stack[index].change_id.clone());
                continue;
            };
            waiting = None;
            if file != before {
                let copied_from = change.copied_from.filter(|_| file.is_some());
                commit.insert(edit.path.clone(), Change { file, copied_from, ..change });
                before = file;
            }
        }
        if waiting.is_some() {
            let (path, sign) = (edit.path.clone(), Sign::Unchanged(edit.new));
            self.state.conflicts.push(Conflict { path, commit: waiting, sign });
        }
        Ok(())
    }

    /// Sees to it that a version which leaves a commit is not lost.
    fn give_up(&mut self, index: usize, path: &RepoPath, file: Option<FileEntry>) -> Result<()> {
        let Some(file) = file else { return Ok(()) };
        self.state.adopted.insert(path.clone());
        if self.disk.file(path)? != Some(file) {
            self.copy_displaced(&self.state.stack[index].change_id, path, file)?;
        }
        Ok(())
    }
}

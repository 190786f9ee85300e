//! Rewriting the local commits for a base that has changed under them.

use std::collections::BTreeMap;

use trunkline_model::{Change, Changes, RepoPath};

use crate::conflict::{Conflict, Sign};
use crate::files::Files;
use crate::merge::Merged;
use crate::{Edit, Result, Workspace};

type Commit = BTreeMap<RepoPath, Change>;

impl Workspace<'_> {
    /// Merges `incoming` into every commit's version of each file. Changes the state in memory only.
    ///
    /// No commit ever holds markers. One whose version does not merge loses that file for now, and
    /// gets it back from the working file once the user has resolved that.
    pub(crate) fn rebase_stack(&mut self, incoming: &[Edit]) -> Result<()> {
        if self.state.stack.is_empty() {
            return Ok(());
        }
        let by_path =
            |changes: &Changes| changes.iter().map(|it| (it.path.clone(), it.clone())).collect();
        let mut commits: Vec<Commit> =
            self.state.stack.iter().map(|it| by_path(&it.changes)).collect();

        // Where the trunk has put a file in the place of our folder, or the reverse, ours leaves the
        // stack. It is still on disk, and is moved aside there.
        let written = Files::of_manifest(incoming.iter().map(Edit::outcome).collect());
        let displaced: Vec<_> = commits
            .iter()
            .flat_map(Commit::values)
            .filter(|change| change.file.is_some() && written.obstructs(&change.path))
            .map(|change| change.path.clone())
            .collect();
        for commit in &mut commits {
            displaced.iter().for_each(|path| drop(commit.remove(path)));
        }

        self.contents.prepare(&self.disk)?;
        for edit in incoming {
            if let Some(index) = self.rebase_file(&mut commits, edit)? {
                let commit = Some(self.state.stack[index].change_id.clone());
                let sign = Sign::Unchanged(None);
                self.state.conflicts.push(Conflict { path: edit.path.clone(), commit, sign });
            }
        }
        for (draft, commit) in self.state.stack.iter_mut().zip(commits) {
            draft.changes = Changes::new(commit.into_values().collect())?;
        }
        self.state.drop_empty_commits();
        Ok(())
    }

    /// Gives the last commit that touches the file, if its version does not merge.
    fn rebase_file(&self, commits: &mut [Commit], edit: &Edit) -> Result<Option<usize>> {
        let (mut before, mut conflicted) = (edit.new, None);
        for (index, commit) in commits.iter_mut().enumerate() {
            let Some(change) = commit.remove(&edit.path) else { continue };
            let Merged::Clean(file) = self.merge(edit, change.file)? else {
                conflicted = Some(index);
                continue;
            };
            conflicted = None;
            if file != before {
                commit.insert(edit.path.clone(), Change { file, ..change });
                before = file;
            }
        }
        Ok(conflicted)
    }
}

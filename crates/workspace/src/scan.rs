//! Compares the files on disk with a tree.

use std::collections::{BTreeMap, HashSet};

use trunkline_model::{Mode, RepoPath, Selection};

use crate::disk::{Disk, OnDisk, Stat};
use crate::files::{Edit, Files};
use crate::ignores::Ignores;
use crate::{Result, stat_cache};

pub(crate) struct Scan<'a> {
    disk: &'a Disk,
    tree: &'a Files,
    ignores: Ignores<'a>,
    folders_left: Vec<RepoPath>,
    files: Vec<(RepoPath, Stat)>,
    /// Submodule links whose folders are in place. What is in those is not ours.
    gitlinks: HashSet<RepoPath>,
}

impl<'a> Scan<'a> {
    pub(crate) fn new(disk: &'a Disk, tree: &'a Files, ignores: Ignores<'a>) -> Self {
        Scan {
            disk,
            tree,
            ignores,
            folders_left: Vec::new(),
            files: Vec::new(),
            gitlinks: HashSet::new(),
        }
    }

    /// The edits at or beneath `roots`, in path order.
    pub(crate) fn run(mut self, roots: &Selection) -> Result<Vec<Edit>> {
        for root in roots.paths() {
            self.visit(root.clone(), self.disk.look(root)?)?;
        }
        while let Some(path) = self.folders_left.pop() {
            let Some(folder) = self.disk.folder(&path)? else { continue };
            for name in folder.names()? {
                let inner = path.join(&name)?;
                self.visit(inner, folder.look(&name)?)?;
            }
        }

        let entries = stat_cache::identify(self.disk, &self.files)?;
        let mut now: BTreeMap<_, _> = self
            .files
            .iter()
            .map(|(path, _)| path)
            .zip(entries)
            .filter_map(|(path, entry)| Some((path, entry?)))
            .collect();
        let mut edits = Vec::new();
        for (path, old) in roots.paths().iter().flat_map(|root| self.tree.under(root)) {
            let new = now.remove(path);
            if new != Some(*old) && !self.gitlinks.contains(path) {
                edits.push(Edit { path: path.clone(), old: Some(*old), new });
            }
        }
        let added =
            |(path, new): (&RepoPath, _)| Edit { path: path.clone(), old: None, new: Some(new) };
        edits.extend(now.into_iter().map(added));
        edits.sort_unstable_by(|left, right| left.path.cmp(&right.path));
        Ok(edits)
    }

    fn visit(&mut self, path: RepoPath, found: Option<OnDisk>) -> Result<()> {
        let tracked = self.tree.get(&path);
        match found {
            Some(OnDisk::Folder) if tracked.is_some_and(|file| file.mode == Mode::Gitlink) => {
                self.gitlinks.insert(path);
            }
            Some(OnDisk::Folder)
                if self.tree.has_folder(&path) || !self.ignores.is_ignored(&path, true)? =>
            {
                self.folders_left.push(path);
            }
            Some(OnDisk::File(stat))
                if tracked.is_some() || !self.ignores.is_ignored(&path, false)? =>
            {
                self.files.push((path, stat));
            }
            _ => {}
        }
        Ok(())
    }
}

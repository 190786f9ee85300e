//! What becomes of the deletion or the move of a file that was lost with the work's base.

use std::collections::{BTreeSet, HashSet};

use trunkline_model::{FileEntry, RepoPath, Seq};

use super::WorkingCopy;
use super::transaction::Bases;
use crate::error::{Error, Result, unless_purged};
use crate::files::{FileEdit, FileList};
use crate::lineage::Lineage;
use crate::renames::search_if_readable;
use crate::state::Layout;
use crate::work::{ConflictCause, Edit, Outcomes, Work};

impl WorkingCopy<'_> {
    /// Makes a conflict of each deletion or rename of a file that the new trunk lacks, if that trunk may
    /// have the file under another name. Moving any other such file only adds a file.
    ///
    /// At the `doubtful` paths, an overlay may only seem to have deleted a file.
    pub(super) fn settle_deletions_of_missing_files(
        &self,
        work: &mut Work,
        bases: &Bases,
        head: Seq,
        doubtful: &[RepoPath],
    ) -> Result<()> {
        let mut missing = BTreeSet::from_iter(work.changed_base_paths());
        missing.retain(|path| bases.new.get(path).is_none());
        if work.edits.iter().any(|(path, edit)| edit.new.is_none() && missing.contains(path)) {
            self.record_renames(&mut work.edits);
        }
        let arrived = Vec::from_iter(bases.edits.iter().filter(|edit| edit.old.is_none()).cloned());
        let has_unseen_files = self.origin().layout == Layout::Mount
            || !self.origin().selection.covers(&RepoPath::root());
        let mut lineage = Lineage::new(&self.contents);
        for layer in work.layers_mut() {
            let moved = Outcomes::from_iter(layer.values_mut().filter_map(|edit| {
                Some((edit.copied_from.take_if(|from| missing.contains(from))?, edit.new))
            }));
            for (path, edit) in layer {
                if !missing.remove(path) || edit.new.is_some() || edit.conflict.is_some() {
                    continue;
                }
                let mut versions = [edit.old].into_iter().chain(moved.get(path).copied());
                let may_have_another_name = match self.host.history(path, head, 1)?.pop() {
                    _ if versions.any(|file| self.resembles_any(path, file, &arrived)) => true,
                    Some(deletion) => {
                        lineage.name_at(path, (Seq(deletion.summary.seq.0 - 1), head))?.is_some()
                    }
                    // A lost land may have renamed the file, and a deletion leaves no content to compare.
                    None => {
                        (has_unseen_files || !arrived.is_empty() && !moved.contains_key(path))
                            && !doubtful.contains(path)
                    }
                };
                if may_have_another_name {
                    *edit = edit.clone().disputed(ConflictCause::Unconfirmed);
                }
            }
        }
        Ok(())
    }

    /// Stores the contents that the work has only moved, and that may not be on the new trunk. If such a
    /// content is nowhere, its file leaves the work as a conflict, so that the rest can land.
    pub(super) fn secure_moved_contents(&self, work: &mut Work, base: &FileList) -> Result<()> {
        let on_trunk = HashSet::<_>::from_iter(
            work.paths().iter().filter_map(|path| Some(base.get(path)?.content)),
        );
        let mut emptied = BTreeSet::new();
        for layer in work.layers_mut() {
            for (path, edit) in layer {
                edit.old.take_if(|_| emptied.remove(path));
                let Some(file) = edit
                    .new
                    .filter(|it| !on_trunk.contains(&it.content) && !self.contents.is_local(it))
                else {
                    continue;
                };
                match self.contents.copy_from_cluster(&self.disk, [file].into_iter()) {
                    Err(Error::Trunk(cause)) if cause.is_missing_object() => {
                        *edit = Edit::between(edit.old, None).disputed(ConflictCause::Unconfirmed);
                        emptied.insert(path.clone());
                        self.remove_unreadable_file(path, file)?;
                    }
                    other => drop(unless_purged(other)?),
                }
            }
        }
        Ok(())
    }

    /// A mount has no bytes for a file that it has only moved, and a step reads each file that it removes.
    fn remove_unreadable_file(&self, path: &RepoPath, file: FileEntry) -> Result<()> {
        if self.origin().layout == Layout::Mount
            && self.host.landed_files(vec![path.clone()])? == [Some(file)]
        {
            self.disk.take_away(path, &self.disk.temporary())?;
        }
        Ok(())
    }

    /// Whether one of the `added` files could be the file `old` under another name than `path`.
    fn resembles_any(&self, path: &RepoPath, old: Option<FileEntry>, added: &[FileEdit]) -> bool {
        let edits = [added, &[FileEdit { path: path.clone(), old, new: None }]].concat();
        let read = |_: &RepoPath, file: &FileEntry| self.contents.read(file);
        !search_if_readable(&edits, &self.contents, &read, |_| true).guess().is_empty()
    }
}

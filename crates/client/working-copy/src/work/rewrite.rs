//! What each command does to the layers. All but [`Work::set_edits`] are followed by a replay.

use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{FileChange, FileEntry, RepoPath, Selection};

use super::file_merge::shown_conflict;
use super::{ConflictCause, Edit, FileMerge, Layer, Renames, Tree, Work, rename_sources};
use crate::error::Result;
use crate::files::FileList;
use crate::merge::{Merged, Versions};

/// A file, or its absence, for each path that a changeset touches.
pub(crate) type Outcomes = BTreeMap<RepoPath, Option<FileEntry>>;

impl Work {
    /// Records how the working files differ from [`Self::beneath_edits`]. A change to a conflicted
    /// file belongs to that conflict.
    pub(crate) fn set_edits(&mut self, mut edits: Layer) {
        self.move_into_conflicts(&mut edits);
        self.edits = edits;
    }

    /// Adds edits that were made to other versions of the files than those that this work shows.
    pub(crate) fn add_edits(&mut self, mut edits: Layer) {
        self.move_into_conflicts(&mut edits);
        self.held.push(std::mem::replace(&mut self.edits, edits));
    }

    fn move_into_conflicts(&mut self, edits: &mut Layer) {
        let conflicts = self.layers_mut().flatten().filter(|(_, edit)| edit.is_open_conflict());
        for (path, conflicted) in conflicts {
            if let Some(edit) = edits.get(path).filter(|edit| edit.old == conflicted.new) {
                conflicted.new = edit.new;
                edits.remove(path);
            }
        }
    }

    /// Takes out the selected edits, and the deletion of any file that a selected folder has replaced.
    pub(crate) fn take_edits(&mut self, selection: &Selection) -> Layer {
        let is_selected = |path: &RepoPath, _: &mut Edit| selection.covers(path);
        let mut taken = Layer::from_iter(self.edits.extract_if(.., is_selected));
        let written = taken.iter().filter(|(_, edit)| edit.new.is_some());
        for folder in Vec::from_iter(written.flat_map(|(path, _)| path.parents())) {
            taken.extend(self.edits.remove_entry(&folder));
        }
        taken
    }

    /// Makes edits of the tip part of the commit at `index`.
    ///
    /// An edit of lines that a later commit has written becomes a conflict in the amended commit.
    pub(crate) fn amend(
        &mut self,
        base: &FileList,
        index: usize,
        edits: Layer,
        merger: &dyn FileMerge,
    ) -> Result<()> {
        let (parent, amended) = (self.tree_after(base, index), self.tree_after(base, index + 1));
        let later_renames = Vec::from_iter(
            self.stack[index + 1..].iter().map(|commit| rename_sources(&commit.edits)),
        );
        let mut lowered = Layer::new();
        for (path, edit) in &edits {
            let earlier_name = later_renames
                .iter()
                .rev()
                .fold(path, |name, sources| sources.get(name).unwrap_or(name));
            let is_followed = edit.old.is_some()
                && !edits.contains_key(earlier_name)
                && !lowered.contains_key(earlier_name);
            let path = if is_followed { earlier_name } else { path };
            let versions =
                Versions { ancestor: edit.old, ours: edit.new, theirs: amended.get(path) };
            let edit = match merger.merge(path, versions, "not committed")? {
                Merged::Clean(new) => Edit::between(parent.get(path), new),
                unclean => {
                    let (new, cause) = shown_conflict(unclean, edit.new);
                    Edit::between(parent.get(path), new).disputed(cause)
                }
            };
            lowered.insert(path.clone(), edit);
        }
        self.stack[index].edits.extend(lowered);
        Ok(())
    }

    /// Removes those of these commits that have no edits.
    pub(crate) fn drop_if_empty(&mut self, ids: &BTreeSet<trunkline_model::ChangeId>) {
        self.stack.retain(|commit| !commit.edits.is_empty() || !ids.contains(&commit.change_id));
    }

    /// Turns the newest commit into uncommitted edits.
    pub(crate) fn drop_commit(&mut self) {
        self.held.splice(..0, self.stack.pop().map(|commit| commit.edits));
    }

    /// Takes back the selected uncommitted edits, and resolves the selected conflicts for the other side.
    pub(crate) fn revert(&mut self, selection: &Selection) {
        for (path, edit) in self.stack.iter_mut().flat_map(|commit| &mut commit.edits) {
            if edit.is_open_conflict() && selection.covers(path) {
                edit.new = edit.conflict.take().and_then(|conflict| conflict.theirs);
            }
        }
        // A new file above a selected path is in the way of the restored file.
        let is_reverted = |path: &RepoPath, edit: &Edit| {
            selection.covers(path) || edit.new.is_some() && selection.overlaps(path)
        };
        for layer in self.held.iter_mut().chain([&mut self.edits]) {
            layer.retain(|path, edit| edit.is_waiting || !is_reverted(path, edit));
        }
    }

    /// Accepts the working files as the resolutions of the selected conflicts.
    pub(crate) fn resolve(&mut self, is_selected: impl Fn(&RepoPath) -> bool) {
        for (path, edit) in self.layers_mut().flatten() {
            if edit.is_open_conflict() && is_selected(path) {
                edit.conflict = None;
            }
        }
    }

    /// Takes each conflicted file of a commit that the user has moved into that commit under its new
    /// name. The file must be as it was in `earlier`, and the only such file that is new since then.
    pub(crate) fn follow_moved_conflicts(&mut self, earlier: &Work) {
        for (from, conflicted) in earlier.conflicts() {
            let is_copy = |(path, edit): &(&RepoPath, &Edit)| {
                edit.old.is_none()
                    && edit.new == conflicted.new
                    && earlier.layers().all(|layer| !layer.contains_key(*path))
            };
            let [to] = &Vec::from_iter(
                self.edits.iter().filter(is_copy).map(|(path, _)| path.clone()),
            )[..] else {
                continue;
            };
            let is_gone = |edit: &Edit| edit.is_open_conflict() && edit.new.is_none();
            let Some(index) =
                self.stack.iter().position(|commit| commit.edits.get(from).is_some_and(is_gone))
            else {
                continue;
            };
            let (edits, mut moved) =
                (&mut self.stack[index].edits, self.edits.remove(to).unwrap_or_default());
            let source = edits.remove(from).unwrap_or_default();
            moved.copied_from = source.old.map(|_| from.clone()).or(source.copied_from);
            edits.extend([(from.clone(), Edit::between(source.old, None)), (to.clone(), moved)]);
            self.layers_mut().skip(index + 1).for_each(|layer| rename_in(layer, from, to));
        }
    }

    /// Reduces the commit at `index`, whose change id has landed, to what has not landed. `saved` is the
    /// commit as this working copy last sent it. Subtract higher commits first. Gives our versions of the
    /// files that have landed without the change that was saved.
    ///
    /// What is left of an edit starts from the saved or the landed file, so a later backout of the land
    /// stays in force. Wherever that cannot be done, only the user can tell what is meant to stay. That
    /// is so for a file that is `maybe_withdrawn`, and lacks something that has landed.
    pub(crate) fn subtract_land(
        &mut self,
        (base, index): (&FileList, usize),
        new_base: &FileList,
        landed: &Outcomes,
        saved: &Outcomes,
        maybe_withdrawn: &BTreeSet<RepoPath>,
        merger: &dyn FileMerge,
    ) -> Result<Vec<(RepoPath, FileEntry)>> {
        let (parent, mut replaced) = (self.tree_after(base, index), Vec::new());
        let edits = &mut self.stack[index].edits;
        // An amendment may have taken a file out of the commit, which undoes the saved change.
        for path in saved.keys().filter(|path| landed.contains_key(*path)).chain(maybe_withdrawn) {
            edits
                .entry(path.clone())
                .or_insert_with(|| Edit::between(parent.get(path), parent.get(path)));
        }
        let sent = |path| saved.get(path).copied().or_else(|| Some(edits.get(path)?.new));
        let has_other_files = landed.iter().any(|(path, file)| sent(path) != Some(*file));
        let is_halved = |(to, from): &(RepoPath, RepoPath)| {
            landed.contains_key(to) != landed.contains_key(from)
        };
        let halved = Vec::from_iter(rename_sources(edits).into_iter().filter(is_halved));
        for (path, edit) in std::mem::take(edits) {
            let is_half = halved.iter().any(|(to, from)| [to, from].contains(&&path));
            let Some(theirs) = landed.get(&path).copied().filter(|_| !is_half) else {
                // Somebody has taken the change out of what landed. Or it has landed in one of those
                // other files, and may have been backed out since.
                let is_left_out = !landed.is_empty() && new_base.get(&path) != edit.new;
                let may_have_been_sent = saved.is_empty() || saved.contains_key(&path);
                let is_in_doubt = is_half || may_have_been_sent && (is_left_out || has_other_files);
                edits.insert(
                    path,
                    if is_in_doubt { edit.disputed(ConflictCause::Unconfirmed) } else { edit },
                );
                continue;
            };
            let is_within = |inner, outer| -> Result<bool> {
                let versions = Versions { ancestor: edit.old, ours: inner, theirs: outer };
                Ok(
                    matches!(merger.merge(&path, versions, "")?, Merged::Clean(file) if file == outer),
                )
            };
            let rest = match saved.get(&path).copied() {
                _ if edit.new == theirs => continue,
                Some(saved) => {
                    let is_replaced = !is_within(saved, theirs)?;
                    replaced
                        .extend(edit.new.filter(|_| is_replaced).map(|file| (path.clone(), file)));
                    Edit::between(saved, edit.new)
                }
                None if !maybe_withdrawn.contains(&path) && is_within(edit.new, theirs)? => {
                    continue;
                }
                None if !maybe_withdrawn.contains(&path) && is_within(theirs, edit.new)? => {
                    Edit::between(theirs, edit.new)
                }
                None => Edit::between(theirs, edit.new).disputed(ConflictCause::Unconfirmed),
            };
            edits.insert(path, rest);
        }
        Ok(replaced)
    }

    /// Makes a conflict of each of these files, as the work shows it on `base`.
    pub(crate) fn dispute(&mut self, base: &FileList, paths: &[RepoPath]) {
        let (shown, conflicts) = (self.shown(base), self.conflicts());
        let undisputed = Vec::from_iter(paths.iter().filter(|path| !conflicts.contains_key(path)));
        let mut disputed = Layer::new();
        for path in undisputed {
            let unedited = || Edit::between(shown.get(path), shown.get(path));
            let edit = self.edits.remove(path).unwrap_or_else(unedited);
            disputed.insert(path.clone(), edit.disputed(ConflictCause::Unconfirmed));
        }
        self.held.extend([std::mem::take(&mut self.edits), disputed]);
    }

    /// Makes a conflict of each committed file that equals one of the base's `unseen` files. Otherwise
    /// the user would go on taking that file for their own, and might delete it.
    pub(crate) fn dispute_equal_additions(&mut self, unseen: &[FileChange]) {
        for FileChange { path, file } in unseen {
            let mut edits = self.layers_mut().filter_map(|layer| layer.get_mut(path));
            // A replay makes a conflict of a later deletion.
            if let Some(first) = edits.next().filter(|edit| edit.old.is_none() && edit.new == *file)
                && edits.all(|later| later.new.is_some())
            {
                *first = Edit::between(*file, *file).disputed(ConflictCause::Unconfirmed);
            }
        }
    }

    /// Moves the edits of renamed files to their new names, unless the work uses those names too.
    pub(crate) fn rename(&mut self, renames: &Renames, merger: &dyn FileMerge) -> Result<()> {
        let mut used = self.paths();
        for (from, to) in renames.iter().filter(|(_, to)| used.insert((*to).clone())) {
            for layer in self.layers_mut() {
                let is_renamed = rename_sources(layer).values().any(|source| source == from);
                // We have deleted a file that the other side has renamed, perhaps without changing it.
                if let Some(edit) =
                    layer.get_mut(from).filter(|edit| edit.new.is_none() && !is_renamed)
                {
                    let versions = Versions { ancestor: None, ours: None, theirs: edit.old };
                    let (shown, cause) =
                        shown_conflict(merger.oppose(to, versions, "deleted")?, None);
                    *edit = Edit::between(edit.old, shown).disputed(cause);
                }
                rename_in(layer, from, to);
            }
        }
        Ok(())
    }

    /// Gives each edit that does not wait the file that lies beneath it on `base`, and merges nothing.
    pub(crate) fn anchor(&mut self, base: &FileList) {
        let mut tree = Tree::of(base);
        for (path, edit) in self.layers_mut().flatten().filter(|(_, edit)| !edit.is_waiting) {
            edit.old = tree.get(path);
            if let Some(conflict) = &mut edit.conflict {
                conflict.theirs = edit.old;
            }
            tree.set(path.clone(), edit.new);
        }
    }
}

/// Makes `lower` do what it and `upper` do together. Neither holds a conflict.
pub(crate) fn fold(lower: &mut Layer, upper: Layer) {
    for (path, edit) in upper {
        let old = lower.remove(&path).map_or(edit.old, |earlier| earlier.old);
        if old != edit.new {
            lower.insert(path, Edit::between(old, edit.new));
        }
    }
}

fn rename_in(layer: &mut Layer, from: &RepoPath, to: &RepoPath) {
    let moved = layer.remove(from).map(|edit| (to.clone(), edit));
    layer.extend(moved);
    let sources = layer.values_mut().filter_map(|edit| edit.copied_from.as_mut());
    sources.filter(|source| *source == from).for_each(|source| *source = to.clone());
}

//! Replaying work on a base. This always reaches the last layer, because a conflict is only a value.
//!
//! Each edit is merged with whatever the layers beneath it now hold. An edit that is already in
//! place merges to itself, so every command may change a layer or the base, and then replay it all.

use std::cell::LazyCell;
use std::collections::{BTreeMap, BTreeSet};

use trunkline_model::{FileEntry, Mode, RepoPath};

use super::file_merge::shown_conflict;
use super::taken_back::TakenBack;
use super::{
    Conflict, ConflictCause, Edit, FailedMerge, FileMerge, Layer, Renames, Tree, Work,
    changed_files, rename_sources,
};
use crate::error::Result;
use crate::files::{FileList, aside_name};
use crate::merge::{Merged, Versions};

/// The files that have left their names, each with its new name unless it is gone.
pub(crate) type Departures = BTreeMap<RepoPath, Option<RepoPath>>;

/// What has happened to the names that some work uses, between its old base and its new one.
#[derive(Clone, Default)]
pub(crate) struct TrunkMoves {
    /// Whatever the new base has under one of these names is another file.
    pub(crate) departures: Departures,
    /// The departures that the edits follow.
    pub(crate) followed: Renames,
    /// Each side's new files whose folders the other side has moved away.
    pub(crate) stranded: BTreeSet<RepoPath>,
    /// This many of the lowest layers use the new base's names already.
    pub(crate) layers_in_place: usize,
}

struct Replay<'a> {
    merger: &'a dyn FileMerge,
    /// The base with the layers so far.
    tree: Tree<'a>,
    /// The paths of the conflicts and of the waiting edits so far.
    blocked: BTreeSet<RepoPath>,
    /// The names that no file may be moved aside to.
    taken: BTreeSet<RepoPath>,
    /// What is left of the three parts of [`TrunkMoves`] for the present layer.
    departures: Departures,
    renamed_by_trunk: Renames,
    stranded: BTreeSet<RepoPath>,
    /// The trunk's files that have taken the names of files which the layers so far have edited.
    successors: BTreeMap<RepoPath, FileEntry>,
    moved_aside: Renames,
    taken_back: TakenBack,
    /// Names the present layer in conflict markers.
    label: String,
}

impl Work {
    /// The same work on `base`, in which the trunk has renamed some files.
    pub(crate) fn replayed(
        mut self,
        base: &FileList,
        moves: &TrunkMoves,
        merger: &dyn FileMerge,
    ) -> Result<Work> {
        let mut renamed_by_trunk = moves.followed.clone();
        let mut taken = self.paths();
        // If local work uses the new name too, the two files meet there in an ordinary merge.
        renamed_by_trunk.retain(|_, to| !overlaps(&taken, to) && taken.insert(to.clone()));
        let mut replay = Replay {
            merger,
            tree: Tree::of(base),
            blocked: BTreeSet::new(),
            taken,
            departures: Departures::new(),
            renamed_by_trunk: Renames::new(),
            stranded: BTreeSet::new(),
            successors: BTreeMap::new(),
            moved_aside: Renames::new(),
            taken_back: TakenBack::default(),
            label: String::new(),
        };
        let total = self.stack.len();
        let labels = Vec::from_iter(self.stack.iter().zip(1..).map(|(commit, number)| {
            format!("commit {number} of {total}: {}", super::subject(&commit.message))
        }));
        let mut labels = labels.into_iter();
        for (index, layer) in self.layers_mut().enumerate() {
            if index == moves.layers_in_place {
                (replay.departures, replay.stranded) =
                    (moves.departures.clone(), moves.stranded.clone());
                replay.renamed_by_trunk = std::mem::take(&mut renamed_by_trunk);
            }
            replay.label = labels.next().unwrap_or_else(|| "not committed".to_owned());
            *layer = replay.replay_layer(std::mem::take(layer))?;
        }
        self.gather_uncommitted();
        Ok(self)
    }

    /// Makes one layer of the uncommitted edits if all are plain, and otherwise holds them back.
    fn gather_uncommitted(&mut self) {
        if self.uncommitted().flat_map(Layer::values).all(Edit::is_plain) {
            let newest = std::mem::take(&mut self.edits);
            for layer in std::mem::take(&mut self.held).into_iter().chain([newest]) {
                super::rewrite::fold(&mut self.edits, layer);
            }
        } else if !self.edits.values().all(Edit::is_plain) {
            self.held.push(std::mem::take(&mut self.edits));
        }
        self.held.retain(|layer| !layer.is_empty());
    }
}

impl Replay<'_> {
    fn replay_layer(&mut self, mut layer: Layer) -> Result<Layer> {
        let written = layer.clone();
        let files = LazyCell::new(|| changed_files(&written));
        self.split_renames_of_departed_files(&mut layer)?;
        self.oppose_successors(&mut layer)?;
        let deleted =
            layer.iter().filter(|(_, edit)| edit.new.is_none() && edit.conflict.is_none());
        let opposed = deleted.filter_map(|(path, _)| self.renamed_by_trunk.get(path).cloned());
        let opposed = BTreeSet::from_iter(opposed);
        let names = written.keys().map(|path| (self.name_now(path), path.clone()));
        let written_names = Renames::from_iter(names.filter(|(now, written)| now != written));
        let mut left = self.follow_names(layer);
        let is_blocked = |path: &RepoPath| overlaps(&self.blocked, path);
        self.taken_back.dispute(&mut left, &self.tree, self.merger, is_blocked)?;
        let (mut replayed, mut sources) = (Layer::new(), rename_sources(&left));
        for edit in left.values_mut() {
            let is_lost = |source: &mut RepoPath| {
                self.tree.get(source).is_none() && !overlaps(&self.blocked, source)
            };
            edit.copied_from.take_if(is_lost);
        }

        // Deletions go first, because they may clear the way for the layer's other files.
        let renamed = BTreeSet::from_iter(sources.iter().flat_map(|(to, from)| [to, from]));
        let is_deletion =
            |path: &RepoPath, edit: &mut Edit| edit.is_our_deletion() && !renamed.contains(path);
        let mut deletions = Layer::from_iter(left.extract_if(.., is_deletion));
        self.hold_back(&mut deletions, &sources, &mut replayed);
        let mut aside_names = Renames::new();
        for (path, edit) in deletions {
            let edit = match self.tree.get(&path) {
                Some(theirs) if opposed.contains(&path) => {
                    self.oppose(&path, None, Some(theirs))?
                }
                theirs => self.merge_edit(&path, edit.old, theirs, edit)?,
            };
            self.place(path, edit, &mut aside_names, &mut replayed)?;
        }
        self.hold_back(&mut left, &sources, &mut replayed);
        sources.retain(|to, _| left.contains_key(to));

        // The other side's edit or rename must not reach a file that we have put in the place of theirs.
        let (mut contested, mut mixed_up) = (Vec::new(), BTreeSet::new());
        for (path, edit) in left.iter().filter(|(_, edit)| edit.conflict.is_none()) {
            let name = written_names.get(path).unwrap_or(path);
            let is_contested =
                |theirs| Some(theirs) != edit.old || self.renamed_by_trunk.contains_key(name);
            if self.tree.get(path).is_some_and(is_contested) {
                files.expect([name]);
                contested.push((path, name));
            }
        }
        for (path, name) in contested {
            if self.merger.is_mixed_up(&files, name)? {
                mixed_up.insert(path.clone());
            }
        }
        for (to, _) in sources.extract_if(.., |_, from| mixed_up.contains(from)) {
            left.entry(to).and_modify(|edit| edit.copied_from = None);
        }

        let mut merged = Vec::new();
        for (to, from) in sources {
            let mut take = |path| left.remove(path).expect("a rename has two edits");
            let (source, target) = (take(&from), take(&to));
            let (source, target) = self.merge_rename((&from, source), (&to, target))?;
            self.place(from, source, &mut aside_names, &mut replayed)?;
            merged.push((to, target));
        }
        for (path, edit) in left {
            let theirs = self.tree.get(&path);
            let edit = match mixed_up.contains(&path) && theirs != edit.new {
                true => self.oppose(&path, with_merged_mode(&edit, theirs), theirs)?,
                false => self.merge_edit(&path, edit.old, theirs, edit)?,
            };
            merged.push((path, edit));
        }
        for (path, edit) in merged {
            self.place(path, edit, &mut aside_names, &mut replayed)?;
        }
        Ok(replayed)
    }

    /// Leaves only the new name of each of our renames whose file has left the old name on the trunk too.
    fn split_renames_of_departed_files(&mut self, layer: &mut Layer) -> Result<()> {
        for (to, from) in rename_sources(layer) {
            let Some(their_name) = self.departures.remove(&from) else { continue };
            self.renamed_by_trunk.remove(&from);
            let mut take = |path| layer.remove(path).expect("a rename has two edits");
            let (source, mut target) = (take(&from), Edit { copied_from: None, ..take(&to) });
            let theirs = self.tree.get(&to);
            // A land over the HTTP API moves a file without a record.
            if their_name.map_or(theirs == source.old, |name| name == to) {
                target.old = source.old;
                // The merger may refuse to drop our deletion.
                self.merge_edit(&from, source.old, None, source)?;
            } else if theirs.is_none() && target.new.is_some() {
                // Nothing tells which of two new names is meant, so our rename meets a deleted file.
                target = self.oppose(&to, target.new, None)?;
            }
            layer.insert(to, target);
        }
        Ok(())
    }

    /// Makes a conflict of each edit that cannot follow its file, and finds another under that name.
    fn oppose_successors(&mut self, layer: &mut Layer) -> Result<()> {
        let renamed = BTreeSet::from_iter(rename_sources(layer).into_values());
        for (path, edit) in layer {
            if !self.renamed_by_trunk.contains_key(path)
                && self.departures.remove(path).is_some()
                && edit.old.is_some()
                && let Some(theirs) = self.tree.get(path).filter(|file| Some(*file) != edit.new)
            {
                self.successors.extend(edit.new.map(|_| (path.clone(), theirs)));
                *edit = self.oppose(path, with_merged_mode(edit, Some(theirs)), Some(theirs))?;
            } else if let Some(theirs) = self.successors.remove(path)
                && edit.new != Some(theirs)
                && edit.conflict.is_none()
                && !renamed.contains(path)
            {
                // This edit waits for the first conflict. It conflicts too if the user takes the trunk's
                // file there, and otherwise merges into what the user has made.
                self.successors.extend(edit.new.map(|_| (path.clone(), theirs)));
                let (ancestor, ours) = (edit.old, edit.new);
                *edit = self.oppose(path, with_merged_mode(edit, Some(theirs)), Some(theirs))?;
                if let Some(conflict) = &mut edit.conflict {
                    conflict.failed_merge = Some(FailedMerge { ancestor, ours, shown: edit.new });
                }
            }
        }
        Ok(())
    }

    fn name_now(&self, path: &RepoPath) -> RepoPath {
        let mut name = self.renamed_by_trunk.get(path).unwrap_or(path);
        while let Some(aside) = self.moved_aside.get(name) {
            name = aside;
        }
        name.clone()
    }

    /// Gives each edit the name that its file has now. A file is followed until it is deleted.
    fn follow_names(&mut self, layer: Layer) -> Layer {
        let name_now = |path: &RepoPath| self.name_now(path);
        let (mut followed, mut deleted) = (Layer::new(), Vec::new());
        for (path, mut edit) in layer {
            if edit.new.is_none() && edit.conflict.is_none() {
                deleted.push(path.clone());
                if self.renamed_by_trunk.contains_key(&path) {
                    edit = edit.disputed(ConflictCause::Unconfirmed);
                }
            }
            edit.copied_from = edit.copied_from.as_ref().map(name_now);
            followed.insert(name_now(&path), edit);
        }
        for path in deleted {
            self.renamed_by_trunk.remove(&path);
            self.moved_aside.remove(&path);
        }
        followed
    }

    /// Moves the edits that must wait from `edits` to `replayed`. A rename waits as a whole, so it
    /// may make further edits wait.
    fn hold_back(&mut self, edits: &mut Layer, sources: &Renames, replayed: &mut Layer) {
        loop {
            let must_wait = |path: &RepoPath, edit: &mut Edit| self.must_wait(path, edit);
            let waiting = Vec::from_iter(edits.extract_if(.., must_wait));
            if waiting.is_empty() {
                return;
            }
            for (path, edit) in waiting {
                self.blocked.insert(path.clone());
                replayed.insert(path, Edit { is_waiting: true, ..edit });
            }
            for (to, from) in sources {
                if replayed.contains_key(to) || replayed.contains_key(from) {
                    self.blocked.extend([to.clone(), from.clone()]);
                }
            }
        }
    }

    /// An edit above or beneath a blocked path begins to wait only if a file is still there. Otherwise
    /// a file that the user has put in place of a conflicted one would leave the disk.
    fn must_wait(&self, path: &RepoPath, edit: &Edit) -> bool {
        let beneath = self.blocked.range(path..).take_while(|inner| path.covers(inner));
        let above = path.parents().filter_map(|folder| self.blocked.get(&folder));
        let is_in_the_way =
            |near: &RepoPath| near == path || edit.is_waiting || self.tree.get(near).is_some();
        !self.blocked.is_empty() && beneath.chain(above).any(is_in_the_way)
    }

    /// Merges the two halves of a rename, so that the other side's edits move to our new name.
    fn merge_rename(
        &self,
        (from, source): (&RepoPath, Edit),
        (to, target): (&RepoPath, Edit),
    ) -> Result<(Edit, Edit)> {
        let (at_old_name, at_new_name) = (self.tree.get(from), self.tree.get(to));
        let target = match (at_old_name, at_new_name) {
            (Some(_), None) => self.merge_edit(to, source.old, at_old_name, target)?,
            (None, None) if target.new.is_none() => target,
            (None, None) => self.oppose(to, target.new, None)?,
            // Both sides have moved the file to the same name, or another file has that name.
            (_, Some(_)) => {
                let is_same_move = at_old_name.is_none()
                    && (at_new_name == source.old
                        || self.merger.is_renamed((from, source.old), (to, at_new_name)));
                let (ancestor, target) =
                    (source.old.filter(|_| is_same_move), Edit { copied_from: None, ..target });
                let target = self.merge_edit(to, ancestor, at_new_name, target)?;
                return Ok((self.merge_edit(from, source.old, at_old_name, source)?, target));
            }
        };
        Ok((Edit::default(), target))
    }

    /// The conflict of a file that one side has renamed and the other has deleted.
    fn oppose(
        &self,
        path: &RepoPath,
        ours: Option<FileEntry>,
        theirs: Option<FileEntry>,
    ) -> Result<Edit> {
        let versions = Versions { ancestor: None, ours, theirs };
        let (new, cause) = shown_conflict(self.merger.oppose(path, versions, &self.label)?, ours);
        // Merging our deletion afresh would resolve the conflict unseen.
        let failed_merge = ours.map(|_| FailedMerge { ancestor: None, ours, shown: new });
        let conflict = Some(Box::new(Conflict { cause, theirs, failed_merge }));
        Ok(Edit { conflict, ..Edit::between(theirs, new) })
    }

    /// Merges an edit of `ancestor` with `theirs`.
    fn merge_edit(
        &self,
        path: &RepoPath,
        ancestor: Option<FileEntry>,
        theirs: Option<FileEntry>,
        edit: Edit,
    ) -> Result<Edit> {
        let (ancestor, ours, lasting_cause) = match edit.conflict.as_deref() {
            None => (ancestor, edit.new, None),
            Some(conflict) if conflict.theirs == theirs => return Ok(edit),
            Some(Conflict { failed_merge: Some(merge), .. }) if merge.shown == edit.new => {
                (merge.ancestor, merge.ours, None)
            }
            // The user has begun to resolve the conflict, or no merge can judge it.
            Some(conflict) => (conflict.theirs, edit.new, Some(conflict.cause)),
        };
        let merged = self.merger.merge(path, Versions { ancestor, ours, theirs }, &self.label)?;
        let (new, cause) = match merged {
            Merged::Clean(new) => (new, lasting_cause),
            unclean => {
                let (new, cause) = shown_conflict(unclean, ours);
                (new, Some(cause))
            }
        };
        let failed_merge =
            lasting_cause.is_none().then_some(FailedMerge { ancestor, ours, shown: new });
        let conflict = cause.map(|cause| Box::new(Conflict { cause, theirs, failed_merge }));
        Ok(Edit { new, conflict, ..edit })
    }

    /// Applies a merged edit to the tree. A file that has no room there moves aside, along with the
    /// layer's other files that meet the same obstacle.
    fn place(
        &mut self,
        mut path: RepoPath,
        mut edit: Edit,
        aside_names: &mut Renames,
        replayed: &mut Layer,
    ) -> Result<()> {
        let obstacle = edit.new.and_then(|_| self.tree.obstacle(&path));
        let is_stranded =
            self.stranded.remove(&path) && edit.new.is_some() && edit.conflict.is_none();
        let needs_a_place = is_stranded || obstacle.is_some();
        if let Some(obstacle) = obstacle {
            if !aside_names.contains_key(&obstacle) {
                let is_free = |name: &RepoPath| {
                    let mut taken_beneath = self.taken.range(name..).take(1);
                    Ok(!self.tree.occupies(name) && !taken_beneath.any(|used| name.covers(used)))
                };
                let name = aside_name(&obstacle, is_free)?;
                self.taken.insert(name.clone());
                aside_names.insert(obstacle.clone(), name);
            }
            let aside = path.moved_with(&obstacle, &aside_names[&obstacle])?;
            self.moved_aside.insert(std::mem::replace(&mut path, aside.clone()), aside);
            let merge = edit.conflict.as_ref().and_then(|conflict| conflict.failed_merge);
            let is_plain_copy =
                merge.filter(|merge| merge.shown == edit.new && edit.copied_from.is_none());
            edit.new = is_plain_copy.and_then(|merge| merge.ours).or(edit.new);
        }
        if needs_a_place {
            let moved = edit.copied_from.as_ref().and_then(|source| replayed.get(source)?.old);
            // A file that our move of its folder leaves behind is the other side's, so `revert` keeps it.
            let theirs = self.tree.get(&path).or(moved);
            let conflict =
                Conflict { cause: ConflictCause::MovedAside, theirs, failed_merge: None };
            edit.conflict = Some(Box::new(conflict));
        }
        (edit.old, edit.is_waiting) = (self.tree.get(&path), false);
        edit.copied_from.take_if(|_| edit.new.is_none() && edit.conflict.is_none());
        if edit.conflict.is_some() {
            self.blocked.insert(path.clone());
        } else if edit.old == edit.new {
            return Ok(());
        }
        self.tree.set(path.clone(), edit.new);
        replayed.insert(path, edit);
        Ok(())
    }
}

/// The edit's file, with the mode of `theirs` unless the edit changes the mode. Markers show no mode.
fn with_merged_mode(edit: &Edit, theirs: Option<FileEntry>) -> Option<FileEntry> {
    let is_regular = |file: &FileEntry| matches!(file.mode, Mode::File | Mode::Exec);
    match [edit.old, edit.new, theirs].map(|file| file.filter(is_regular)) {
        [Some(old), Some(new), Some(FileEntry { mode, .. })] if old.mode == new.mode => {
            Some(FileEntry { mode, ..new })
        }
        _ => edit.new,
    }
}

/// The departures that have a new name.
pub(crate) fn renames_among(departures: &Departures) -> Renames {
    departures.iter().filter_map(|(from, to)| Some((from.clone(), to.clone()?))).collect()
}

/// Whether one of `paths` is at, above or beneath `path`.
fn overlaps(paths: &BTreeSet<RepoPath>, path: &RepoPath) -> bool {
    paths.range(path..).next().is_some_and(|next| path.covers(next))
        || !paths.is_empty() && path.parents().any(|folder| paths.contains(&folder))
}

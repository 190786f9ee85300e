//! What a [`Layer`](crate::Layer) does to a tree, and over which trees it can be laid.
//!
//! The test for a conflict compares files, and not history. It therefore gives one answer for good,
//! on any node, and also for a trunk number before the version's base. It accepts a tree that
//! already holds some of the stack's files.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};

use crate::{Change, ChangeId, DraftChange, FileChange, FileEntry, RepoPath, Selection, Seq, View};

/// The net effect of a layer's changes, such as those of a stack of versions.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Overlay {
    /// The trunk number on which the stack was written.
    #[n(0)]
    pub base: Seq,
    /// Sorted by path.
    #[n(1)]
    paths: Vec<OverlaidPath>,
    // The number 2 told only whether there are parents.
    /// The included parents that are left out over the numbers at which they have landed.
    #[n(3)]
    pub parents: Option<Vec<ChangeId>>,
}

#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
struct OverlaidPath {
    /// The last change to the path.
    #[n(0)]
    last: Change,
    /// What the path held at the base, and after each of its earlier changes.
    #[n(1)]
    earlier: Vec<Option<FileEntry>>,
}

impl Overlay {
    /// Combines the changes of a stack's versions, which must come oldest version first.
    pub fn new(base: Seq, changes: impl IntoIterator<Item = DraftChange>) -> Self {
        let mut paths = BTreeMap::<RepoPath, OverlaidPath>::new();
        for DraftChange { change, before, .. } in changes {
            let mut earlier = paths.remove(&change.path).map_or(Vec::new(), |it| it.earlier);
            earlier.push(before);
            let last = Change { copied_from: None, ..change };
            paths.insert(last.path.clone(), OverlaidPath { last, earlier });
        }
        Overlay { base, paths: paths.into_values().collect(), parents: None }
    }

    /// The view with this overlay on top. It keeps the number and the id of `trunk`. Unless `trunk`
    /// is the base, the caller must first have found no conflict.
    pub fn lay_over(&self, trunk: &View) -> View {
        trunk.advanced(trunk.seq(), trunk.id(), self.changes())
    }

    /// The last change to each path, in order.
    pub fn changes(&self) -> impl Iterator<Item = &Change> {
        self.paths.iter().map(|path| &path.last)
    }

    /// The paths that the stack touches, and everything beneath them.
    pub fn selection(&self) -> Selection {
        self.paths.iter().map(|path| path.last.path.clone()).collect()
    }

    /// The folders that the stack's files need, and that the stack does not touch as files.
    ///
    /// Each path is made only when it is asked for, because together they can be far larger than the overlay.
    pub fn folders(&self) -> impl Iterator<Item = RepoPath> {
        let folders = RepoPath::distinct_folders_above(self.written());
        let as_path = |(folder, _)| RepoPath::new(folder).expect("it is the start of a valid path");
        folders.map(as_path).filter(|folder| self.find(folder).is_none())
    }

    /// The stack's paths that keep it from being laid over a tree, in order.
    ///
    /// `files` are that tree's files within [`Self::selection`], in path order. `files_above` are
    /// those of [`Self::folders`] that are files in the tree.
    pub fn conflicts(&self, files: &[FileChange], files_above: Vec<RepoPath>) -> Vec<RepoPath> {
        let files_above = Selection::from(files_above);
        let conflicts = |OverlaidPath { last, earlier }: &&OverlaidPath| {
            let from = &files[files.partition_point(|it| it.path < last.path)..];
            let mut within = from.iter().take_while(|it| last.path.covers(&it.path));
            let own = from.first().filter(|it| it.path == last.path).and_then(|it| it.file);
            let mut is_obstructed =
                || files_above.covers(&last.path) || within.any(|it| self.find(&it.path).is_none());
            own != last.file && !earlier.contains(&own) || last.file.is_some() && is_obstructed()
        };
        self.paths.iter().filter(conflicts).map(|it| it.last.path.clone()).collect()
    }

    /// How many paths the stack touches.
    pub fn path_count(&self) -> usize {
        self.paths.len()
    }

    /// About how much memory it takes.
    pub fn memory_bytes(&self) -> usize {
        let weigh = |path: &OverlaidPath| {
            let earlier_bytes = path.earlier.capacity() * size_of::<Option<FileEntry>>();
            size_of::<OverlaidPath>() + path.last.path.as_bytes().len() + earlier_bytes
        };
        size_of::<Self>() + self.paths.iter().map(weigh).sum::<usize>()
    }

    fn written(&self) -> impl Iterator<Item = &RepoPath> {
        self.paths.iter().filter(|it| it.last.file.is_some()).map(|it| &it.last.path)
    }

    fn find(&self, path: &RepoPath) -> Option<&OverlaidPath> {
        self.paths.binary_search_by(|it| it.last.path.cmp(path)).ok().map(|at| &self.paths[at])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Mode, pack_content};

    fn file(text: &str) -> Option<FileEntry> {
        (!text.is_empty()).then(|| pack_content(text.as_bytes(), Mode::File).0)
    }

    /// Each step is a path with its text before and after. Empty text means no file.
    fn conflicts(steps: &[(&str, &str, &str)], tree: &[(&str, &str)]) -> Vec<String> {
        let change = |(path, before, after): &(&str, &str, &str)| DraftChange {
            change: Change { path: path.parse().unwrap(), file: file(after), copied_from: None },
            before: file(before),
            unchanged_since: None,
            merged_from: None,
        };
        let overlay = Overlay::new(Seq(1), steps.iter().map(change));
        let mut files = Vec::from_iter(
            tree.iter()
                .map(|(path, text)| FileChange { path: path.parse().unwrap(), file: file(text) }),
        );
        let above = overlay.folders().filter(|it| files.iter().any(|file| file.path == *it));
        let above = above.collect();
        files.retain(|it| overlay.selection().covers(&it.path));
        overlay.conflicts(&files, above).iter().map(RepoPath::to_string).collect()
    }

    #[test]
    fn a_path_may_hold_any_of_the_files_that_the_stack_has_had_there() {
        let stack = [("a", "one", "two"), ("a", "two", "three")];
        for text in ["one", "two", "three"] {
            assert_eq!(conflicts(&stack, &[("a", text), ("b", "other")]), [""; 0]);
        }
        assert_eq!(conflicts(&stack, &[("a", "theirs")]), ["a"]);
        assert_eq!(conflicts(&stack, &[]), ["a"]);
        assert_eq!(conflicts(&[("a", "", "new")], &[("a", "theirs")]), ["a"]);
        assert_eq!(conflicts(&[("a", "one", "")], &[("a", "theirs")]), ["a"]);
    }

    #[test]
    fn each_folder_is_named_once_and_only_when_it_is_asked_for() {
        let change = |path: &str| DraftChange {
            change: Change { path: path.parse().unwrap(), file: file("new"), copied_from: None },
            before: None,
            unchanged_since: None,
            merged_from: None,
        };
        let overlay = Overlay::new(Seq(1), ["a/b/c", "a/b/d", "a/bb/e/f", "g"].map(change));
        let mut folders = overlay.folders().map(|folder| folder.to_string());
        assert_eq!(folders.next().unwrap(), "a");
        assert_eq!(Vec::from_iter(folders), ["a/b", "a/bb", "a/bb/e"]);
    }

    #[test]
    fn a_file_and_a_folder_never_get_one_name() {
        assert_eq!(conflicts(&[("a", "", "new")], &[("a/b", "theirs")]), ["a"]);
        assert_eq!(
            conflicts(&[("a/b/c", "", "new"), ("d", "", "new")], &[("a", "theirs")]),
            ["a/b/c"]
        );
        let to_file = [("a", "", "new"), ("a/b", "old", "")];
        assert_eq!(conflicts(&to_file, &[("a/b", "old")]), [""; 0]);
        assert_eq!(conflicts(&to_file, &[("a/b", "old"), ("a/c", "theirs")]), ["a"]);
        let to_folder = [("a", "old", ""), ("a/b", "", "new")];
        assert_eq!(conflicts(&to_folder, &[("a", "old")]), [""; 0]);
        assert_eq!(conflicts(&to_folder, &[("a/b", "new"), ("a/c", "theirs")]), [""; 0]);
    }
}

//! Encodes a checkout's manifest straight from the trees, and reuses the encoded files of whole folders.
//!
//! A *piece* is the part of a manifest that lists one folder and everything beneath it. It is named by
//! the folder's tree id, so it is right for every job, trunk number and draft that has that folder.
//! See journal/149-manifests-from-cached-pieces.md.

use std::sync::Arc;

use bytes::Bytes;
use quick_cache::Weighter;
use quick_cache::sync::Cache;
use trunkline_admission::{Budget, Permit};
use trunkline_model::{FileEntry, FileVisitor, Name, TreeId, View};
use trunkline_protocol::wire::{ManifestPiece, ManifestPosition, ManifestWriter};

/// Only a page of unusually long paths reaches this size before it has the most files.
pub(crate) const MANIFEST_PAGE_BYTES: usize = 128 << 20;
/// A growing page is charged in steps of this size. The first step is free, so that every page makes
/// progress. Each thread builds one page at a time, which bounds the memory of those free steps.
pub(crate) const MANIFEST_STEP_BYTES: usize = 1 << 20;
/// About 1,300 files. A larger folder changes too often to be worth a piece of its own.
const PIECE_BYTES_MAX: usize = 64 << 10;

/// A folder's id, and the length of its path, on which the encoding depends.
type PieceKey = (TreeId, usize);

/// The pieces of recent manifests.
pub type PieceCache = Cache<PieceKey, Arc<ManifestPiece>, PieceWeight>;

/// Weighs a piece by its memory.
#[derive(Clone)]
pub struct PieceWeight;

impl Weighter<PieceKey, Arc<ManifestPiece>> for PieceWeight {
    fn weight(&self, _: &PieceKey, piece: &Arc<ManifestPiece>) -> u64 {
        // The key, its place in the table, and two allocations.
        const OVERHEAD_BYTES: usize = 192;
        (OVERHEAD_BYTES + piece.encoded_len()) as u64
    }
}

/// One attempt to build a page. If the caller's memory runs out, the page ends early.
pub(crate) struct PageBuilder<'a> {
    pub outer_name: Option<Name>,
    writer: ManifestWriter,
    /// Counts paths for the walk, and tells whether the page may go on.
    add_paths: &'a dyn Fn(usize) -> bool,
    pieces: Option<&'a PieceCache>,
    /// The largest finished folders that fit in a piece. Their subfolders get no pieces, so that a
    /// file is copied into the cache only once.
    new_pieces: Vec<(PieceKey, [ManifestPosition; 2])>,
    files_max: usize,
    is_full: bool,
    budget: &'a Budget,
    memory: Vec<Permit>,
}

impl<'a> PageBuilder<'a> {
    pub(crate) fn new(
        files_max: usize,
        add_paths: &'a dyn Fn(usize) -> bool,
        pieces: Option<&'a PieceCache>,
        budget: &'a Budget,
    ) -> Self {
        PageBuilder {
            outer_name: None,
            writer: ManifestWriter::default(),
            add_paths,
            pieces,
            new_pieces: Vec::new(),
            files_max,
            is_full: false,
            budget,
            memory: Vec::new(),
        }
    }

    /// Caches the new pieces, and returns the encoded page.
    pub(crate) fn finish(self, at: &View) -> Bytes {
        if let Some(pieces) = self.pieces {
            for (key @ (_, prefix_len), range) in self.new_pieces {
                pieces.insert(key, Arc::new(self.writer.piece(range, prefix_len)));
            }
        }
        self.writer.finish(at.id(), self.is_full)
    }

    /// Whether the page could go on after it has grown to `end`. Charges the caller for that much.
    fn has_room_after(&mut self, end: ManifestPosition) -> bool {
        // A buffer grows by doubling.
        if 2 * end.encoded_bytes > (self.memory.len() + 1) * MANIFEST_STEP_BYTES {
            let Ok(step) = self.budget.try_reserve(MANIFEST_STEP_BYTES) else { return false };
            self.memory.push(step);
        }
        end.files < self.files_max && end.path_bytes < MANIFEST_PAGE_BYTES / 2
    }
}

impl FileVisitor for PageBuilder<'_> {
    /// With the number of new pieces that precede the folder.
    type FolderStart = (PieceKey, ManifestPosition, usize);

    fn file(&mut self, path: &[u8], file: FileEntry) {
        self.writer.push(path, Some(file));
        self.is_full = !(self.has_room_after(self.writer.position()) && (self.add_paths)(1));
    }

    fn outer_name(&self) -> Option<Name> {
        self.outer_name.clone()
    }

    fn is_full(&self, missing_nodes: usize) -> bool {
        self.is_full || self.writer.position().files + missing_nodes >= self.files_max
    }

    fn enter_folder(&mut self, prefix: &[u8], id: TreeId) -> Option<Self::FolderStart> {
        let (key, start) = ((id, prefix.len()), self.writer.position());
        // A page must not end with a piece, because a piece does not tell its last path.
        if let Some(piece) = self.pieces.and_then(|pieces| pieces.get(&key))
            && self.has_room_after(piece.end_from(start))
        {
            (self.add_paths)(piece.files());
            self.writer.push_piece(prefix, &piece);
            return None;
        }
        Some((key, start, self.new_pieces.len()))
    }

    fn leave_folder(&mut self, (key, start, earlier_pieces): Self::FolderStart) {
        let end = self.writer.position();
        if (1..=PIECE_BYTES_MAX).contains(&(end.encoded_bytes - start.encoded_bytes)) {
            self.new_pieces.truncate(earlier_pieces);
            self.new_pieces.push((key, [start, end]));
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::{BTreeMap, HashMap, HashSet};

    use proptest::prelude::*;
    use trunkline_model::{
        Change, Checkpoint, FileChange, Mode, RepoPath, Selection, Seq, TreeLevel, TreeNode,
        derive, net_changes, pack_content,
    };
    use trunkline_protocol::Manifest;
    use trunkline_protocol::wire::Wire;

    use super::*;

    type Nodes = HashMap<TreeId, Arc<TreeNode>>;

    fn piece_cache() -> PieceCache {
        Cache::with_weighter(1000, 64 << 20, PieceWeight)
    }

    fn file(version: u8) -> FileEntry {
        pack_content(&[version], Mode::File).0
    }

    fn checkpoint(nodes: &mut Nodes, root: Option<TreeId>, changes: &[Change]) -> Checkpoint {
        let derived = derive(&*nodes, root, &net_changes(changes)).unwrap();
        nodes.extend(derived.nodes.into_iter().map(|(object, node)| (TreeId(object.id().0), node)));
        Checkpoint { seq: Seq(1), root: derived.root }
    }

    /// Reads all pages as a cache does that holds no node at first. Also counts the fetched nodes.
    fn list(
        nodes: &Nodes,
        pieces: &PieceCache,
        view: &View,
        selection: &Selection,
        files_max: usize,
    ) -> (Vec<FileChange>, usize) {
        list_with_outer(nodes, pieces, view, selection, files_max, None)
    }

    fn list_with_outer(
        nodes: &Nodes,
        pieces: &PieceCache,
        view: &View,
        selection: &Selection,
        files_max: usize,
        outer_name: Option<Name>,
    ) -> (Vec<FileChange>, usize) {
        let (mut files, mut next, mut held) = (Vec::new(), Some(RepoPath::root()), Nodes::new());
        let budget = Budget::unlimited();
        while let Some(after) = &next {
            let mut page = PageBuilder::new(files_max, &|_| true, Some(pieces), &budget);
            page.outer_name = outer_name.clone();
            if let Err(missing) = view.visit_files(&held, selection, after, &mut page) {
                held.extend(missing.0.into_iter().map(|id| (id, nodes[&id].clone())));
                continue;
            }
            let page = Manifest::decode(page.finish(view)).unwrap();
            assert!(page.items.len() <= files_max);
            files.extend(page.items);
            next = page.next;
        }
        (files, held.len())
    }

    /// How many distinct nodes the levels of a selection have.
    fn count_level_nodes(nodes: &Nodes, view: &View, selection: &Selection) -> usize {
        let (mut level, mut ids) =
            (TreeLevel::top(view.checkpoint().root, selection), HashSet::new());
        while level.ids().len() > 0 {
            ids.extend(level.ids());
            level = level.next(nodes, usize::MAX, |_, _| false);
        }
        ids.len()
    }

    /// Few names, so that equal folders appear at several paths, and files replace folders. `a-` sorts
    /// between `a` and `a/` as bytes, but not as elements.
    fn any_path() -> impl Strategy<Value = RepoPath> {
        let element = prop::sample::select(vec!["a", "a-", "b"]);
        prop::collection::vec(element, 1..5).prop_map(|names| names.join("/").parse().unwrap())
    }

    proptest! {
        #[test]
        fn manifests_that_share_pieces_agree_with_a_plain_map(
            lands in prop::collection::vec((any_path(), prop::option::weighted(0.8, 0..2u8), prop::bool::weighted(0.3)), 1..60),
            selected in prop::collection::vec(any_path(), 0..8),
            files_max in 1..20usize,
        ) {
            let (mut nodes, pieces, mut files) = (Nodes::new(), piece_cache(), BTreeMap::new());
            let (mut base, mut since) = (Checkpoint::default(), Vec::new());
            for (path, version, is_checkpoint) in lands {
                let in_the_way = files.extract_if(.., |other: &RepoPath, _| other.conflicts_with(&path));
                since.extend(in_the_way.map(|(other, _)| Change::delete(other)));
                if let Some(version) = version {
                    files.insert(path.clone(), file(version));
                    since.push(Change::write(path, file(version)));
                }
                if is_checkpoint {
                    base = checkpoint(&mut nodes, base.root, &std::mem::take(&mut since));
                }
                let view = View::new(Seq(2), Default::default(), base, &since);
                for selection in [selected.clone().into(), Selection::everything()] {
                    let expected = files.iter().filter(|(path, _)| selection.covers(path));
                    let expected = expected.map(|(path, file)| FileChange { path: path.clone(), file: Some(*file) });
                    let listed = list(&nodes, &pieces, &view, &selection, files_max).0;
                    prop_assert_eq!(listed, Vec::from_iter(expected));
                    let is_outer = |path: &RepoPath| path.name() == Name::new("a-").ok() && selection.overlaps(&path.parent().unwrap());
                    let expected = files.iter().filter(|(path, _)| selection.covers(path) || is_outer(path));
                    let expected = expected.map(|(path, file)| FileChange { path: path.clone(), file: Some(*file) });
                    let listed = list_with_outer(&nodes, &pieces, &view, &selection, files_max, Name::new("a-").ok()).0;
                    prop_assert_eq!(listed, Vec::from_iter(expected));
                    prop_assert_eq!(count_level_nodes(&nodes, &view, &selection), list(&nodes, &Cache::with_weighter(1, 0, PieceWeight), &view, &selection, usize::MAX).1);
                }
            }
        }
    }

    #[test]
    fn a_page_that_ends_with_an_outer_file_does_not_hide_the_next_one() {
        let paths = ["a/a/rules", "a/rules", "rules"];
        let changes = paths.map(|path| Change::write(path.parse().unwrap(), file(0)));
        let mut nodes = Nodes::new();
        let view =
            View::new(Seq(1), Default::default(), checkpoint(&mut nodes, None, &changes), []);
        let (selection, name) = (vec!["a/a/a".parse().unwrap()].into(), Name::new("rules").ok());
        let (files, _) = list_with_outer(&nodes, &piece_cache(), &view, &selection, 1, name);
        assert_eq!(files, net_changes(&changes));
    }

    #[test]
    fn a_later_manifest_reads_only_the_folders_that_changed_or_are_large() {
        let (mut nodes, pieces, all) = (Nodes::new(), piece_cache(), Selection::everything());
        let write = |number: usize, version| {
            let path = format!("{:03}/deep/{number:04}", number / 20);
            Change::write(path.parse().unwrap(), file(version))
        };
        let mut changes = Vec::from_iter((0..4000).map(|number| write(number, 0)));
        let base = checkpoint(&mut nodes, None, &changes);
        let first = View::new(Seq(1), Default::default(), base, []);
        assert_eq!(list(&nodes, &pieces, &first, &all, 5000).1, nodes.len());

        let some = Selection::from_iter([7, 1999, 3333].map(|number| write(number, 0).path));
        let walked = list(&nodes, &pieces, &first, &some, 5000).1;
        assert_eq!(count_level_nodes(&nodes, &first, &some), walked);

        changes.push(write(1234, 1));
        let later = View::new(Seq(2), Default::default(), base, changes.last());
        let (files, fetched) = list(&nodes, &pieces, &later, &all, 5000);
        assert_eq!(files, net_changes(&changes));
        assert!(fetched < 15, "{fetched} of {} nodes", nodes.len());
        for files_max in [7, 20, 333] {
            assert_eq!(list(&nodes, &pieces, &later, &all, files_max).0, files);
        }
    }
}

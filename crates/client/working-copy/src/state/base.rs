//! The files of a checkout's base, stored so that a pull costs only as much as it changes.
//!
//! The newest changes are in the state file. Once there are many, they are written to a *list*: a
//! file of changes in path order. Older lists are merged into the new one unless they are far longer.
//!
//! A list is cut into blocks and ends with an index of them, so a few paths can be found without
//! reading the rest. The state holds the index's checksum, and the index holds each block's.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use minicbor::bytes::ByteSlice;
use minicbor::{Decode, Encode};
use trunkline_model::{FileChange, FileEntry, RepoPath, codec};
use xxhash_rust::xxh3::xxh3_64;

use super::file;
use crate::disk::write_durably;
use crate::error::{Error, Result, WithPath};
use crate::files::FileList;

/// With more changes than this in the state file, they are moved to a list.
const UNLISTED_CHANGES_MAX: usize = 1000;
/// Each list is at least this many times longer than the next.
const LIST_GROWTH: usize = 4;
const BLOCK_CHANGES: usize = 64;
/// The usual size of a path, a content id, a size and a mode.
const USUAL_CHANGE_BYTES: usize = 96;

#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct BaseFiles {
    /// Oldest first. Each list holds changes to the tree that the lists before it produce.
    #[n(0)]
    lists: Vec<List>,
    /// The changes after all lists, in path order.
    #[n(1)]
    changes: Vec<FileChange>,
    /// The highest generation that any list has had.
    #[n(2)]
    generation: u64,
}

#[derive(Debug, Clone, Encode, Decode)]
struct List {
    /// Part of the file's name, so that a new list takes effect only when the state is saved.
    #[n(0)]
    generation: u64,
    #[n(1)]
    change_count: usize,
    #[n(2)]
    index: Span,
}

#[derive(Debug, Clone, Copy, Encode, Decode)]
struct Span {
    #[n(0)]
    offset: u64,
    #[n(1)]
    length: u32,
    #[n(2)]
    checksum: u64,
}

/// Reads a [`FileChange`] without checking and copying its path.
#[derive(Decode)]
struct BorrowedChange<'b>(#[b(0)] &'b ByteSlice, #[n(1)] Option<FileEntry>);

pub(super) fn list_path(folder: &Path, generation: u64) -> PathBuf {
    folder.join(format!("base-{generation}"))
}

impl BaseFiles {
    /// The base that holds these files, given in path order, and the bytes of its first list.
    pub(super) fn of<'a>(
        files: impl IntoIterator<Item = (&'a RepoPath, &'a FileEntry)>,
    ) -> (Self, Vec<u8>) {
        let files = Vec::from_iter(files.into_iter().map(|(path, file)| (path, Some(file))));
        let (list, bytes) = List::encode(0, &files);
        (BaseFiles { lists: vec![list], changes: Vec::new(), generation: 0 }, bytes)
    }

    /// The base that holds `files` in the state file. Lists up to `generation` may still be on disk.
    pub(super) fn unlisted(files: &FileList, generation: u64) -> Self {
        let files = files.under(&RepoPath::root()).iter();
        let changes =
            files.map(|(path, file)| FileChange { path: path.clone(), file: Some(*file) });
        BaseFiles { lists: Vec::new(), changes: changes.collect(), generation }
    }

    /// The path of the list that the checkout began with, unless that list has been replaced.
    pub(super) fn first_list(&self, folder: &Path) -> Option<PathBuf> {
        self.lists.first().filter(|list| list.generation == 0).map(|_| list_path(folder, 0))
    }

    pub(crate) fn load(&self, folder: &Path) -> Result<FileList> {
        let mut lists = self.lists.iter().map(|list| list.read_all(folder));
        let oldest = FileList::of_manifest(lists.next().transpose()?.unwrap_or_default());
        let mut newer = lists.collect::<Result<Vec<_>>>()?.concat();
        newer.extend_from_slice(&self.changes);
        Ok(if newer.is_empty() { oldest } else { oldest.with(newer) })
    }

    /// The files at `paths`, which are in order. Other files are not read.
    pub(crate) fn find(&self, folder: &Path, paths: &[&RepoPath]) -> Result<FileList> {
        let mut found = Vec::new();
        for list in self.lists.iter().filter(|_| !paths.is_empty()) {
            let path = list_path(folder, list.generation);
            let unreadable = || Error::unreadable(&path, &fs::read(&path).unwrap_or_default());
            found.extend(list.find(&File::open(&path).at(&path)?, paths).ok_or_else(unreadable)?);
        }
        let is_wanted = |change: &&FileChange| paths.binary_search(&&change.path).is_ok();
        found.extend(self.changes.iter().filter(is_wanted).cloned());
        Ok(FileList::default().with(found))
    }

    /// Applies `changes`, and says whether that has written a new list.
    pub(super) fn change(&mut self, folder: &Path, changes: Vec<FileChange>) -> Result<bool> {
        self.changes = combine(std::mem::take(&mut self.changes), changes);
        if self.changes.len() <= UNLISTED_CHANGES_MAX {
            return Ok(false);
        }
        let (mut changes, mut kept) = (self.changes.clone(), self.lists.len());
        while let [.., list] = &self.lists[..kept]
            && list.change_count < LIST_GROWTH * changes.len()
        {
            changes = combine(list.read_all(folder)?, changes);
            kept -= 1;
        }
        // Deletions mean nothing in the oldest list.
        let listed = changes.iter().filter(|it| kept > 0 || it.file.is_some());
        let listed = Vec::from_iter(listed.map(|it| (&it.path, it.file.as_ref())));
        self.generation += 1;
        let (list, bytes) = List::encode(self.generation, &listed);
        write_durably(&list_path(folder, self.generation), &bytes)?;
        self.changes.clear();
        self.lists.splice(kept.., [list]);
        Ok(true)
    }

    /// Call this only after saving the state, because the saved state may still need them.
    pub(super) fn remove_unused_lists(&self, folder: &Path) -> Result<()> {
        for entry in fs::read_dir(folder).at(folder)? {
            let path = entry.at(folder)?.path();
            let is_list =
                path.file_name().is_some_and(|it| it.as_encoded_bytes().starts_with(b"base-"));
            if is_list && self.lists.iter().all(|list| list_path(folder, list.generation) != path) {
                fs::remove_file(&path).at(&path)?;
            }
        }
        Ok(())
    }
}

/// The newest change to each path, in path order.
fn combine(older: Vec<FileChange>, newer: Vec<FileChange>) -> Vec<FileChange> {
    let newest = BTreeMap::from_iter(older.into_iter().chain(newer).map(|it| (it.path, it.file)));
    newest.into_iter().map(|(path, file)| FileChange { path, file }).collect()
}

impl List {
    /// The list of these changes, and the bytes of its file. A pair encodes like a [`FileChange`].
    fn encode(generation: u64, changes: &[(&RepoPath, Option<&FileEntry>)]) -> (Self, Vec<u8>) {
        let mut bytes = Vec::with_capacity(changes.len() * USUAL_CHANGE_BYTES);
        bytes.extend(file::MAGIC);
        let blocks = changes
            .chunks(BLOCK_CHANGES)
            .map(|block| (block[0].0, Span::append(&mut bytes, block)));
        let index = Vec::from_iter(blocks);
        let index = Span::append(&mut bytes, &index);
        (List { generation, change_count: changes.len(), index }, file::with_checksum(bytes))
    }

    fn read_all(&self, folder: &Path) -> Result<Vec<FileChange>> {
        let path = list_path(folder, self.generation);
        let bytes = fs::read(&path).at(&path)?;
        let (mut changes, mut rest) = (Vec::<FileChange>::new(), file::open(&path, &bytes)?.1);
        while changes.len() < self.change_count
            && let Ok((block, after)) = codec::decode_prefix::<Vec<FileChange>>(rest)
        {
            changes.extend(block);
            rest = after;
        }
        let is_sorted = changes.is_sorted_by(|one, next| one.path < next.path);
        let is_valid = is_sorted && changes.len() == self.change_count;
        is_valid.then_some(changes).ok_or_else(|| Error::unreadable(&path, &bytes))
    }

    /// The changes to `paths`, which are in order. Gives `None` if the file is damaged.
    fn find(&self, file: &File, paths: &[&RepoPath]) -> Option<Vec<FileChange>> {
        let index: Vec<(RepoPath, Span)> = codec::decode(&self.index.read(file)?).ok()?;
        let block_of = |path| index.partition_point(|(first, _)| first <= path).checked_sub(1);
        let mut found = Vec::new();
        for wanted in paths.chunk_by(|one, next| block_of(one) == block_of(next)) {
            let Some(block) = block_of(wanted[0]) else { continue };
            let bytes = index[block].1.read(file)?;
            for BorrowedChange(listed, file) in codec::decode::<Vec<_>>(&bytes).ok()? {
                let path = wanted.iter().find(|path| path.as_bytes() == &listed[..]);
                found.extend(path.map(|path| FileChange { path: RepoPath::clone(path), file }));
            }
        }
        Some(found)
    }
}

impl Span {
    /// Appends `items` to `bytes`, and says where they are.
    fn append(bytes: &mut Vec<u8>, items: &[impl Encode<()>]) -> Self {
        let start = bytes.len();
        codec::encode_into(items, bytes);
        let length = u32::try_from(bytes.len() - start).expect("an index is far below 4 GiB");
        Span { offset: start as u64, length, checksum: xxh3_64(&bytes[start..]) }
    }

    fn read(self, file: &File) -> Option<Vec<u8>> {
        let mut bytes = vec![0; self.length as usize];
        file.read_exact_at(&mut bytes, self.offset).ok()?;
        (xxh3_64(&bytes) == self.checksum).then_some(bytes)
    }
}

#[cfg(test)]
mod tests {
    use trunkline_model::{ChangesetId, Mode, Selection, Seq, TrunkId, pack_content};

    use super::*;
    use crate::disk::STATE_FOLDER;
    use crate::files::FileEdit;
    use crate::state::{Command, Layout, Operation, Origin, State, create};

    fn edits(state: &State, folder: &Path, changes: &[FileChange]) -> Result<Vec<FileEdit>> {
        let paths = Vec::from_iter(changes.iter().map(|change| &change.path));
        Ok(state.head.base.find(folder, &paths)?.edits_by(changes.to_vec()))
    }

    fn save_changing_base(state: &mut State, folder: &Path, changes: Vec<FileChange>) {
        let (before, after) = (state.view.clone(), state.view.clone());
        let operation = Operation {
            before,
            after,
            base_edits: None,
            asides: Vec::new(),
            replaced_drafts: None,
            equal_ignored: None,
            retired_dismissals: None,
        };
        state.begin_log(folder).unwrap();
        state.append(folder, Command::Pull, operation, changes).unwrap();
    }

    fn whole_tree() -> Origin {
        let (trunk, selection) = (TrunkId([1; 16]), Selection::everything());
        Origin {
            draft: None,
            branch: None,
            trunk,
            base: Seq(5),
            selection,
            layout: Layout::Checkout,
            base_id: ChangesetId::ROOT,
        }
    }

    /// Found by the fuzzer. With a wrong base, a land would undo the work of others.
    #[test]
    fn no_flipped_bit_gives_another_state_or_another_base() {
        let root = tempfile::tempdir().unwrap();
        let (path, file) = ("a".parse().unwrap(), pack_content(b"text", Mode::File).0);
        create(root.path(), whole_tree(), [(&path, &file)]).unwrap();
        let folder = root.path().join(STATE_FOLDER);
        let load = || State::load(&folder)?.head.base.load(&folder);
        for name in ["state", "base-0"].map(|name| folder.join(name)) {
            let right = fs::read(&name).unwrap();
            for at in 0..right.len() {
                let mut flipped = right.clone();
                flipped[at] ^= 2;
                fs::write(&name, flipped).unwrap();
                assert!(matches!(load(), Err(Error::Damaged(_))), "byte {at} of {name:?}");
            }
            fs::write(&name, right).unwrap();
        }
        assert!(load().is_ok());
    }

    #[test]
    fn the_base_is_the_same_before_and_after_it_is_listed_anew() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join(STATE_FOLDER);
        let path = |number: usize| RepoPath::new(format!("{}/{number}", number % 7)).unwrap();
        let file = |number: usize| pack_content(&number.to_le_bytes(), Mode::File).0;
        let mut model: BTreeMap<_, _> = (0..1500).map(|at| (path(at), file(at))).collect();
        create(root.path(), whole_tree(), &model).unwrap();
        for round in 0..12 {
            let change = |at: usize| FileChange {
                path: path((round * 170 + at * 3) % 2000),
                file: (!(at + round).is_multiple_of(4)).then(|| file(at + round)),
            };
            let mut changes = Vec::from_iter((0..300).map(change));
            changes.sort_by(|one, other| one.path.cmp(&other.path));
            let mut expected = Vec::new();
            for FileChange { path, file: new } in changes.clone() {
                let old = model.remove(&path);
                model.extend(new.map(|new| (path.clone(), new)));
                expected.extend((old != new).then_some(FileEdit { path, old, new }));
            }
            let mut state = State::load(&folder).unwrap();
            assert_eq!(edits(&state, &folder, &changes).unwrap(), expected);
            save_changing_base(&mut state, &folder, changes);
            let base = State::load(&folder).unwrap().head.base.load(&folder).unwrap();
            assert_eq!(base.under(&RepoPath::root()), Vec::from_iter(model.clone()));
        }
        let newest = State::load(&folder).unwrap().head.base.lists.pop().unwrap();
        assert!((1..6).contains(&newest.generation));
    }

    #[test]
    fn a_large_base_gains_small_lists_and_damage_never_gives_another_file() {
        let root = tempfile::tempdir().unwrap();
        let folder = root.path().join(STATE_FOLDER);
        let path = |number: usize| RepoPath::new(format!("{}/{number}", number % 7)).unwrap();
        let first = pack_content(b"first", Mode::File).0;
        let mut model: BTreeMap<_, _> = (0..20_000).map(|at| (path(at), first)).collect();
        create(root.path(), whole_tree(), &model).unwrap();
        let mut list_counts = Vec::new();
        for round in 0..16_usize {
            let file = FileEntry { size: round as u64, ..first };
            let changes = (0..600).map(|at| (path((round * 350 + at) * 37 % 21_000), at % 5 > 0));
            let changes = BTreeMap::from_iter(changes).into_iter();
            let changes = changes.map(|(path, is)| FileChange { path, file: is.then_some(file) });
            let changes = Vec::from_iter(changes);
            let mut state = State::load(&folder).unwrap();
            let expected =
                FileList::from_sorted(Vec::from_iter(model.clone())).edits_by(changes.clone());
            assert_eq!(edits(&state, &folder, &changes).unwrap(), expected);

            let list = list_path(&folder, state.head.base.lists[0].generation);
            let right = fs::read(&list).unwrap();
            let mut damaged = right.clone();
            damaged[file::MAGIC.len()..]
                .iter_mut()
                .step_by(997 + round)
                .for_each(|byte| *byte ^= 2);
            fs::write(&list, damaged).unwrap();
            assert!(matches!(edits(&state, &folder, &changes), Err(Error::Damaged(_))));
            fs::write(&list, right).unwrap();

            for FileEdit { path, new, .. } in expected {
                model.remove(&path);
                model.extend(new.map(|new| (path, new)));
            }
            save_changing_base(&mut state, &folder, changes);
            let base = state.head.base.load(&folder).unwrap();
            assert_eq!(base.under(&RepoPath::root()), Vec::from_iter(model.clone()));
            // The other entries are the state, its `.gitignore`, the guard against Git and the operations.
            assert_eq!(fs::read_dir(&folder).unwrap().count(), 4 + state.head.base.lists.len());
            list_counts.push(state.head.base.lists.len());
        }
        assert!(list_counts.windows(2).any(|it| it == [2, 1]), "{list_counts:?}");
    }
}

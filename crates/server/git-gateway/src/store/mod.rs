//! The gateway's database: commits, trees, and the Git ids of contents.
//!
//! Nothing here is synced, because everything can be derived again. All rows share one table, so a
//! power cut can only undo the most recent writes. After any error, the database is discarded.

mod lifecycle;
mod trunk;

use std::collections::HashSet;
use std::collections::{BTreeSet, HashMap};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use fastcdc::v2020::FastCDC;
use minicbor::bytes::ByteArray;
use minicbor::{Decode, Encode};
use trunkline_database::Durability;
use trunkline_git_format::tree::GitTree;
use trunkline_git_format::{Collision, GitId};
use trunkline_model::{
    BranchNumber, ChangesetId, FileEntry, Layer, Mode, RepoPath, Seq, Timestamp, codec,
};
use trunkline_protocol::Result;

pub(crate) use self::lifecycle::{Store, is_disk_full};
use crate::limits::{FETCHED_HEADS_MAX, TREE_PIECE_BYTES, UNSHARED_COMMIT_BYTES_MAX};
use crate::line::is_on_main;

const TABLE: usize = 0;

/// The first byte of a key, which says what follows and what the row holds.
#[derive(Clone, Copy)]
#[repr(u8)]
enum Row {
    /// A repository and a position give a [`StoredCommit`].
    Commit = b'c',
    /// A commit id and a repository give a position.
    Position = b'i',
    /// A commit id and a repository give its positions on release branches. A commit can be on several.
    BranchPositions = b'j',
    /// A repository and a branch give a [`BranchProgress`].
    BranchProgress = b'g',
    /// The id of a pushed or imported commit and a repository give the position of its replacement.
    Replaced = b'r',
    /// Likewise, the positions of its replacements on release branches.
    ReplacedOnBranches = b'q',
    /// The stand-in for a land's id in the commit of a draft or a candidate gives that [`Layer`].
    Layer = b'l',
    /// A repository gives the position of its newest commit.
    Tip = b'h',
    /// A tree id gives a [`StoredTree`].
    Tree = b't',
    /// A hash gives a piece of a large tree, or the shared text of a long commit.
    Piece = b'p',
    /// A blob id gives a [`FileEntry`].
    Blob = b'b',
    /// The id of the stand-in for a file that was crafted for a SHA-1 collision gives a [`FileEntry`].
    CraftedBlob = b'x',
    /// A content id, and whether it is a submodule link, give an `Option<GitId>`.
    Content = b'n',
    /// A repository and a token's name give the commits that the token fetched last.
    Fetched = b'f',
    /// Gives the [`IndexedTips`](crate::index::IndexedTips) from which this database started.
    IndexedTips = b's',
    /// A position and one of its lands give the fingerprints of the objects that the land brought.
    Fingerprints = b'o',
    /// A height and a position give the land and the tree of an old commit whose tree is stored.
    BaseTree = b'a',
}

impl Row {
    fn key(self, first: &[u8], second: &[u8]) -> Vec<u8> {
        [&[self as u8], first, second].concat()
    }
}

/// Stands for a repository's name in keys.
pub(crate) type RepositoryKey = [u8; 16];

/// One commit of a repository.
#[derive(Debug, Clone, Encode, Decode)]
pub(crate) struct CommitRecord {
    /// The commit's [place](crate::line) in its repository. On `main`, it counts from 1.
    #[n(0)]
    pub(crate) position: u64,
    #[n(1)]
    pub(crate) seq: Seq,
    #[n(2)]
    pub(crate) land: ChangesetId,
    #[n(3)]
    pub(crate) id: GitId,
    #[n(4)]
    pub(crate) tree: GitId,
    #[n(5)]
    pub(crate) time: Timestamp,
    /// The position of the newest commit up to this one that names a parent which the repository
    /// lacks, or 0.
    #[n(6)]
    pub(crate) boundary: u64,
    /// How many trees and files all commits up to this one wrote. They estimate a pack's size.
    #[n(7)]
    pub(crate) trees_written: u64,
    #[n(8)]
    pub(crate) files_written: u64,
    #[cbor(n(9), with = "codec::foreign")]
    pub(crate) bytes: Bytes,
    /// The position of the newest commit up to this one that leaves out a file, or 0.
    #[n(10)]
    pub(crate) newest_incomplete: u64,
    /// The files that this commit's land wrote, and that Git cannot hold.
    #[n(11)]
    pub(crate) left_out: Option<LeftOut>,
    /// Of a commit on a release branch: the position at which that branch leaves `main`.
    #[n(12)]
    pub(crate) fork: Option<u64>,
}

/// How far a release branch has been derived.
#[derive(Clone, Copy, Encode, Decode)]
pub(crate) struct BranchProgress {
    /// Every land up to this number has been considered.
    #[n(0)]
    pub(crate) through: Seq,
    /// The position of the branch's newest commit, which may be on `main`, or 0.
    #[n(1)]
    pub(crate) tip: u64,
}

/// Files that a tree leaves out.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub(crate) struct LeftOut {
    #[n(0)]
    pub(crate) first: RepoPath,
    #[n(1)]
    pub(crate) count: u64,
}

/// A land has a commit in the repository of every folder above its files. Those commits differ only
/// in their `tree` and `parent` lines. If each held the message, a reader could multiply the
/// database's size by asking for nested folders.
#[derive(Encode, Decode)]
struct StoredCommit {
    /// Its bytes lack the shared text.
    #[n(0)]
    record: CommitRecord,
    /// The hash of all that follows the `tree` and `parent` lines, if the commit is long.
    #[n(1)]
    shared_text: Option<ByteArray<20>>,
}

/// A large tree is cut where its content says, so that its versions share most of their pieces.
/// Otherwise each edit in a folder of 100,000 files would store megabytes.
#[derive(Encode, Decode)]
struct StoredTree {
    #[n(0)]
    pieces: Vec<ByteArray<20>>,
    /// The bytes after the pieces. A small tree has no pieces.
    #[cbor(n(1), with = "codec::foreign")]
    tail: Bytes,
}

/// Rows that are written together or not at all.
#[derive(Default)]
pub(crate) struct Batch(HashMap<Vec<u8>, Vec<u8>>);

impl Batch {
    fn put(&mut self, key: Vec<u8>, value: &impl Encode<()>) {
        self.0.insert(key, codec::encode(value));
    }

    /// Records the id that a tree has for this file, or that Git cannot hold the file.
    pub(crate) fn put_content(&mut self, file: FileEntry, id: Option<GitId>) {
        self.put(content_key(file), &id);
        if let Some(id) = id.filter(|_| file.mode != Mode::Gitlink) {
            self.put(Row::Blob.key(&id.0, b""), &FileEntry { mode: Mode::File, ..file });
        }
    }

    /// Records what hashing this file as a blob gave.
    ///
    /// A file that was crafted for a SHA-1 collision has a [stand-in](crate::stand_in) in its tree.
    pub(crate) fn put_blob(&mut self, file: FileEntry, hashed: Result<GitId, Collision>) {
        match hashed {
            Ok(id) => self.put_content(file, Some(id)),
            Err(_) => {
                let id = crate::stand_in::id(file);
                self.put(content_key(file), &Some(id));
                self.put(Row::CraftedBlob.key(&id.0, b""), &file);
            }
        }
    }
}

fn content_key(file: FileEntry) -> Vec<u8> {
    Row::Content.key(&file.content.0, &[u8::from(file.mode == Mode::Gitlink)])
}

impl Store {
    pub(crate) fn write(&self, batch: Batch) -> Result<()> {
        let mut writes = batch.0.iter().map(|(key, value)| (TABLE, &key[..], Some(&value[..])));
        let _committing = self.committing.write();
        self.database()?
            .commit(&mut writes, Durability::Unsynced)
            .map_err(|cause| self.discard(cause))
    }

    fn get_bytes(&self, key: &[u8]) -> Result<Option<Bytes>> {
        let _no_commit = self.committing.read();
        self.database()?.get(TABLE, key).map_err(|cause| self.discard(cause))
    }

    fn get<T: for<'a> Decode<'a, ()>>(&self, key: &[u8]) -> Result<Option<T>> {
        let row = self.get_bytes(key)?.map(|bytes| codec::decode(&bytes));
        row.transpose().map_err(|cause| self.discard(cause))
    }

    /// For a row that another row names.
    pub(crate) fn required<T>(&self, row: Option<T>) -> Result<T> {
        row.ok_or_else(|| self.discard("a row is missing"))
    }

    pub(crate) fn tip(&self, repository: RepositoryKey) -> Result<Option<CommitRecord>> {
        let position = self.get(&Row::Tip.key(&repository, b""))?;
        position.map(|position| self.commit(repository, position)).transpose()
    }

    /// Adds a repository's newest commit.
    pub(crate) fn put_commit(
        &self,
        repository: RepositoryKey,
        commit: &CommitRecord,
        replaced: Option<GitId>,
    ) -> Result<()> {
        let mut batch = Batch::default();
        if is_on_main(commit.position) {
            batch.put(Row::Tip.key(&repository, b""), &commit.position);
        }
        self.write_with_commit(batch, repository, commit, replaced)
    }

    /// Adds a commit from before the newest one.
    pub(crate) fn put_old_commit(
        &self,
        repository: RepositoryKey,
        commit: &CommitRecord,
        replaced: Option<GitId>,
    ) -> Result<()> {
        self.write_with_commit(Batch::default(), repository, commit, replaced)
    }

    fn write_with_commit(
        &self,
        mut batch: Batch,
        repository: RepositoryKey,
        commit: &CommitRecord,
        replaced: Option<GitId>,
    ) -> Result<()> {
        let mut stored = StoredCommit { record: commit.clone(), shared_text: None };
        if commit.bytes.len() > UNSHARED_COMMIT_BYTES_MAX {
            let is_own = |line: &&[u8]| line.starts_with(b"tree ") || line.starts_with(b"parent ");
            let lines = commit.bytes.split_inclusive(|byte| *byte == b'\n');
            let text =
                stored.record.bytes.split_off(lines.take_while(is_own).map(<[u8]>::len).sum());
            stored.shared_text = Some(self.add_piece(&mut batch, &text)?);
        }
        batch.put(Row::Commit.key(&repository, &commit.position.to_be_bytes()), &stored);
        if !is_on_main(commit.position) {
            let _lock = self.list_lock.lock();
            let replaced = replaced.map(|id| (Row::ReplacedOnBranches, id));
            for (row, id) in replaced.into_iter().chain([(Row::BranchPositions, commit.id)]) {
                let key = row.key(&id.0, &repository);
                let mut positions: BTreeSet<u64> = self.get(&key)?.unwrap_or_default();
                positions.insert(commit.position);
                batch.put(key, &positions);
            }
            return self.write(batch);
        }
        batch.put(Row::Position.key(&commit.id.0, &repository), &commit.position);
        if let Some(replaced) = replaced {
            batch.put(Row::Replaced.key(&replaced.0, &repository), &commit.position);
        }
        self.write(batch)
    }

    /// Adds a piece to the batch unless it is stored already, and gives its hash.
    fn add_piece(&self, batch: &mut Batch, piece: &[u8]) -> Result<ByteArray<20>> {
        let hash: [u8; 20] = *blake3::hash(piece).as_bytes().first_chunk().expect("it has 32");
        let key = Row::Piece.key(&hash, b"");
        if self.get_bytes(&key)?.is_none() {
            batch.0.insert(key, piece.to_vec());
        }
        Ok(hash.into())
    }

    fn piece(&self, hash: &ByteArray<20>) -> Result<Bytes> {
        self.required(self.get_bytes(&Row::Piece.key(&**hash, b""))?)
    }

    /// The commit at a position that has been derived.
    pub(crate) fn commit(&self, repository: RepositoryKey, position: u64) -> Result<CommitRecord> {
        self.required(self.find_commit(repository, position)?)
    }

    pub(crate) fn find_commit(
        &self,
        repository: RepositoryKey,
        position: u64,
    ) -> Result<Option<CommitRecord>> {
        let stored = self.get(&Row::Commit.key(&repository, &position.to_be_bytes()))?;
        let Some(StoredCommit { mut record, shared_text }) = stored else { return Ok(None) };
        if let Some(hash) = shared_text {
            record.bytes = [record.bytes, self.piece(&hash)?].concat().into();
        }
        Ok(Some(record))
    }

    pub(crate) fn position(&self, repository: RepositoryKey, id: GitId) -> Result<Option<u64>> {
        self.get(&Row::Position.key(&id.0, &repository))
    }

    pub(crate) fn branch_positions(
        &self,
        repository: RepositoryKey,
        id: GitId,
    ) -> Result<BTreeSet<u64>> {
        Ok(self.get(&Row::BranchPositions.key(&id.0, &repository))?.unwrap_or_default())
    }

    /// The positions at which a pushed or imported commit has landed under another id.
    pub(crate) fn replacements(&self, repository: RepositoryKey, id: GitId) -> Result<Vec<u64>> {
        let on_main = self.get(&Row::Replaced.key(&id.0, &repository))?;
        let on_branches = self.get::<Vec<u64>>(&Row::ReplacedOnBranches.key(&id.0, &repository))?;
        Ok(on_main.into_iter().chain(on_branches.unwrap_or_default()).collect())
    }

    pub(crate) fn put_layer(&self, land: ChangesetId, layer: Layer) -> Result<()> {
        self.put(Row::Layer.key(&land.0, b""), &layer)
    }

    /// The draft or the candidate that a commit stands for.
    pub(crate) fn layer_of(&self, commit: &CommitRecord) -> Result<Option<Layer>> {
        self.get(&Row::Layer.key(&commit.land.0, b""))
    }

    pub(crate) fn branch_progress(
        &self,
        repository: RepositoryKey,
        branch: BranchNumber,
    ) -> Result<Option<BranchProgress>> {
        self.get(&Row::BranchProgress.key(&repository, &branch.0.to_be_bytes()))
    }

    pub(crate) fn put_branch_progress(
        &self,
        repository: RepositoryKey,
        branch: BranchNumber,
        progress: BranchProgress,
    ) -> Result<()> {
        let mut batch = Batch::default();
        batch.put(Row::BranchProgress.key(&repository, &branch.0.to_be_bytes()), &progress);
        self.write(batch)
    }

    /// Some commits of any repository whose ids, or whose original ids, are in this range. Each
    /// comes with that id.
    pub(crate) fn commits_between(
        &self,
        first: GitId,
        last: GitId,
    ) -> Result<Vec<(GitId, CommitRecord)>> {
        /// Enough to tell whether the range is ambiguous.
        const ROWS_MAX: usize = 16;
        let mut commits = Vec::new();
        for kind in [Row::Position, Row::Replaced, Row::BranchPositions, Row::ReplacedOnBranches] {
            let (first, last) = (kind.key(&first.0, b""), kind.key(&last.0, &[0xff; 16]));
            let keys = (Bound::Included(&first[..]), Bound::Included(&last[..]));
            for row in self.database()?.scan(TABLE, keys).take(ROWS_MAX) {
                let (key, position) = row.map_err(|cause| self.discard(cause))?;
                let position = match kind {
                    Row::BranchPositions | Row::ReplacedOnBranches => {
                        codec::decode::<Vec<u64>>(&position)
                            .ok()
                            .and_then(|all| all.first().copied())
                    }
                    _ => codec::decode(&position).ok(),
                };
                let place = key.last_chunk().zip(position);
                let (repository, position) = self.required(place)?;
                let id = self.required(key[1..].first_chunk())?;
                commits.push((GitId(*id), self.commit(*repository, position)?));
            }
        }
        Ok(commits)
    }

    pub(crate) fn find_tree(&self, id: GitId) -> Result<Option<Bytes>> {
        if let Some(tree) = self.trees.get(&(self.number, id)) {
            return Ok(Some(tree));
        }
        let Some(StoredTree { pieces, tail }) = self.get(&Row::Tree.key(&id.0, b""))? else {
            return Ok(None);
        };
        let pieces: Result<Vec<_>> =
            pieces.iter().map(|hash| self.piece(hash)).chain([Ok(tail)]).collect();
        let tree = Bytes::from(pieces?.concat());
        self.trees.insert((self.number, id), tree.clone());
        Ok(Some(tree))
    }

    /// The bytes of a stored tree in small pieces, each of which is read when it is needed.
    pub(crate) fn tree_pieces(
        self: &Arc<Self>,
        id: GitId,
    ) -> impl Iterator<Item = Result<Bytes>> + Send + use<> {
        let [.., piece_bytes_max] = TREE_PIECE_BYTES;
        let stored =
            match self.trees.get(&(self.number, id)).filter(|tree| tree.len() <= piece_bytes_max) {
                Some(tail) => Ok(StoredTree { pieces: Vec::new(), tail }),
                None => self.get(&Row::Tree.key(&id.0, b"")).and_then(|row| self.required(row)),
            };
        let (pieces, last) = match stored {
            Ok(StoredTree { pieces, tail }) => (pieces, Ok(tail)),
            Err(error) => (Vec::new(), Err(error)),
        };
        let store = self.clone();
        pieces.into_iter().map(move |hash| store.piece(&hash)).chain([last])
    }

    /// A tree that a commit or another tree names. `None` gives the empty tree.
    pub(crate) fn tree(&self, id: Option<GitId>) -> Result<GitTree> {
        let Some(id) = id else { return Ok(GitTree::default()) };
        GitTree::parse(self.required(self.find_tree(id)?)?).map_err(|cause| self.discard(cause))
    }

    /// The ids that the tree `new` has, and that `old` does not have at the same path.
    pub(crate) fn objects_added(&self, old: Option<GitId>, new: GitId) -> Result<BTreeSet<GitId>> {
        let (mut ids, mut folders) = (BTreeSet::from([new]), vec![(old, new)]);
        while let Some((old, new)) = folders.pop() {
            let (old, new) = (self.tree(old)?, self.tree(Some(new))?);
            for (old, new) in new.changes_from(&old) {
                let Some(new) = new else { continue };
                ids.insert(new.id);
                folders.extend(new.is_folder().then(|| (old.map(|old| old.id), new.id)));
            }
        }
        Ok(ids)
    }

    /// Stores a tree whose subtrees and blobs are stored already.
    pub(crate) fn put_tree(&self, id: GitId, tree: Bytes) -> Result<()> {
        let [min, mean, max] = TREE_PIECE_BYTES;
        let (mut batch, mut pieces, mut end) = (Batch::default(), Vec::new(), 0);
        for chunk in
            FastCDC::new(&tree, min, mean, max).take_while(|it| tree.len() - it.offset > max)
        {
            end = chunk.offset + chunk.length;
            pieces.push(self.add_piece(&mut batch, &tree[chunk.offset..end])?);
        }
        batch.put(Row::Tree.key(&id.0, b""), &StoredTree { pieces, tail: tree.slice(end..) });
        self.write(batch)?;
        self.trees.insert((self.number, id), tree);
        Ok(())
    }

    /// The content behind a blob id.
    pub(crate) fn find_blob(&self, id: GitId) -> Result<Option<FileEntry>> {
        self.get(&Row::Blob.key(&id.0, b""))
    }

    /// The content behind the stand-in for a file that was crafted for a SHA-1 collision.
    pub(crate) fn find_crafted_blob(&self, id: GitId) -> Result<Option<FileEntry>> {
        self.get(&Row::CraftedBlob.key(&id.0, b""))
    }

    /// The ids of all stand-ins.
    pub(crate) fn crafted_blobs(&self) -> Result<HashSet<GitId>> {
        let prefix = Row::CraftedBlob.key(b"", b"");
        self.values(prefix.clone(), prefix)?.map(|file| file.map(crate::stand_in::id)).collect()
    }

    /// What [`Batch::put_content`] recorded for this file, if anything.
    pub(crate) fn find_content(&self, file: FileEntry) -> Result<Option<Option<GitId>>> {
        self.get(&content_key(file))
    }

    /// The commits that tokens of this name fetched last, oldest first.
    pub(crate) fn fetched(&self, repository: RepositoryKey, name: &str) -> Result<Vec<GitId>> {
        Ok(self.get(&Row::Fetched.key(&repository, name.as_bytes()))?.unwrap_or_default())
    }

    pub(crate) fn record_fetch(
        &self,
        repository: RepositoryKey,
        name: &str,
        id: GitId,
    ) -> Result<()> {
        let _lock = self.list_lock.lock();
        let mut fetched = self.fetched(repository, name)?;
        if fetched.last() == Some(&id) {
            return Ok(());
        }
        fetched.retain(|other| *other != id);
        fetched.push(id);
        let mut batch = Batch::default();
        let newest = &fetched[fetched.len().saturating_sub(FETCHED_HEADS_MAX)..];
        batch.put(Row::Fetched.key(&repository, name.as_bytes()), &newest);
        self.write(batch)
    }
}

#[cfg(test)]
mod tests {
    use std::path::Path;

    use tokio_util::sync::CancellationToken;
    use trunkline_model::TrunkId;

    use super::*;

    fn open(folder: &Path) -> Store {
        let store = Store::new(folder, TrunkId([1; 16]), 1 << 20, CancellationToken::new());
        store.open_database().unwrap();
        store
    }

    #[test]
    fn versions_of_a_large_tree_share_their_pieces() {
        let folder = tempfile::tempdir().unwrap();
        let (store, mut tree) = (open(folder.path()), vec![0; 2 << 20]);
        blake3::Hasher::new().finalize_xof().fill(&mut tree);
        for version in 0..20 {
            tree.insert(usize::from(version) * 90_000, version);
            store.put_tree(GitId([version; 20]), tree.clone().into()).unwrap();
        }
        let rows = store.database().unwrap().scan(TABLE, (Bound::Unbounded, Bound::Unbounded));
        assert!(rows.map(|row| row.unwrap().1.len()).sum::<usize>() < 2 * tree.len());
        drop(store);
        assert_eq!(open(folder.path()).find_tree(GitId([19; 20])).unwrap().unwrap(), tree);
    }

    #[test]
    fn a_reader_that_sees_one_row_of_a_batch_sees_all_of_them() {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        for round in 0..5 {
            let keys =
                Vec::from_iter((0..5000u32).map(|it| Row::Piece.key(&[round], &it.to_be_bytes())));
            let batch = Batch(keys.iter().map(|key| (key.clone(), vec![1])).collect());
            let is_stored = |key: &Vec<u8>| store.get_bytes(key).unwrap().is_some();
            std::thread::scope(|threads| {
                threads.spawn(|| store.write(batch).unwrap());
                while !keys.iter().any(is_stored) {}
                assert!(keys.iter().all(is_stored));
            });
        }
    }

    #[tokio::test]
    async fn a_wait_for_derivation_ends_when_the_database_is_discarded() {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        let mut wait = std::pin::pin!(store.unless_discarded::<()>(std::future::pending()));
        assert!(futures::poll!(&mut wait).is_pending());
        store.discard("it is a test");
        assert!(wait.await.is_err_and(|error| error.is_retryable()));
    }

    #[test]
    fn a_discarded_database_is_not_opened_again() {
        let folder = tempfile::tempdir().unwrap();
        let store = open(folder.path());
        store.put_tree(GitId::ZERO, Bytes::new()).unwrap();
        store.discard("it is a test");
        assert!(store.restart.is_cancelled());
        assert_eq!(open(folder.path()).find_tree(GitId::ZERO).unwrap(), None);
    }
}

//! Where derived data lies: tree nodes, checkpoints, path history and the sizes of landed contents.
//!
//! Nothing here is synced, and every row is a fact that never changes. A checkpoint's own row is
//! written after all that belongs to it, so a crash can only leave an earlier checkpoint newest.

use std::io;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use fjall::{CompressionType, Keyspace, KeyspaceCreateOptions, KvSeparationOptions};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use trunkline_model::{
    ChangesetId, Checkpoint, ContentId, FileEntry, Mode, Object, ObjectId, RepoPath, Seq,
};

use crate::database::{Database, damaged, io_error};

const CACHE_BYTES: u64 = 64 << 20;
const BATCH_ROWS: usize = 16_384;

/// A checkpoint, and what ties it to history.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Milestone {
    pub(crate) checkpoint: Checkpoint,
    pub(crate) changeset: ChangesetId,
    /// How many paths the lands up to it touched, added up.
    pub(crate) change_total: u64,
}

impl Milestone {
    pub(super) const START: Milestone = Milestone {
        checkpoint: Checkpoint { seq: Seq::ZERO, root: None },
        changeset: ChangesetId::ROOT,
        change_total: 0,
    };
}

pub(crate) struct Shelf {
    pub(super) database: Database,
    is_spoiled: AtomicBool,
}

/// Rows on their way to a shelf, in batches of bounded size.
pub(super) struct Stocking<'a> {
    shelf: &'a Shelf,
    rows: Vec<(Vec<u8>, Bytes)>,
}

fn node_key(id: ObjectId) -> Vec<u8> {
    [&b"n"[..], &id.0].concat()
}

fn content_key(id: ContentId) -> Vec<u8> {
    [&b"c"[..], &id.0].concat()
}

fn milestone_key(seq: Seq) -> Vec<u8> {
    [&b"m"[..], &seq.0.to_be_bytes()].concat()
}

/// One row for each path and checkpoint, under the first number that it lists.
fn history_key(path: &[u8], first: Seq) -> Vec<u8> {
    [b"h", path, b"\0", &first.0.to_be_bytes()].concat()
}

impl Shelf {
    pub(super) fn open(parent: &Path, generation: u64) -> io::Result<Arc<Self>> {
        // Tree nodes are never deleted, so they are written once and compaction moves only keys.
        let apart = KvSeparationOptions::default()
            .separation_threshold(256)
            .compression(CompressionType::None);
        let options = KeyspaceCreateOptions::default().with_kv_separation(Some(apart));
        let database = Database::open(parent, generation, CACHE_BYTES, [("rows".into(), options)])?;
        Ok(Arc::new(Shelf { database, is_spoiled: AtomicBool::new(false) }))
    }

    /// Rises each time that derivation starts over.
    pub(crate) fn generation(&self) -> u64 {
        self.database.generation
    }

    fn rows(&self) -> &Keyspace {
        &self.database.keyspaces[0]
    }

    /// Has everything derived anew.
    pub(crate) fn spoil(&self, cause: io::Error) -> io::Error {
        if !self.is_spoiled.swap(true, Ordering::Relaxed) {
            tracing::warn!(%cause, "derived data is lost or damaged, and will be recomputed");
        }
        cause
    }

    pub(super) fn is_spoiled(&self) -> bool {
        self.is_spoiled.load(Ordering::Relaxed)
    }

    fn checked<T>(&self, result: fjall::Result<T>) -> io::Result<T> {
        result.map_err(|cause| self.spoil(io_error(cause)))
    }

    fn decode<T: DeserializeOwned>(&self, value: &[u8]) -> io::Result<T> {
        postcard::from_bytes(value).map_err(|cause| self.spoil(damaged(cause)))
    }

    /// A tree node, verified against its id.
    pub(crate) fn node(&self, id: ObjectId) -> io::Result<Option<Object>> {
        let Some(packed) = self.checked(self.rows().get(node_key(id)))? else { return Ok(None) };
        let verified = Object::verify(id, Bytes::copy_from_slice(&packed));
        verified.map(Some).map_err(|cause| self.spoil(damaged(cause)))
    }

    /// Whether a land has named this content in a way that makes `file` right too.
    pub(crate) fn vouches_for(&self, file: &FileEntry) -> io::Result<bool> {
        let row = self.checked(self.rows().get(content_key(file.content)))?;
        let landed: Option<(u64, Mode)> = row.map(|row| self.decode(&row)).transpose()?;
        Ok(landed.is_some_and(|(size, mode)| {
            size == file.size && (matches!(file.mode, Mode::File | Mode::Exec) || mode == file.mode)
        }))
    }

    /// The newest checkpoint at or before `seq`.
    pub(crate) fn milestone_through(&self, seq: Seq) -> io::Result<Milestone> {
        match self.rows().range(milestone_key(Seq::ZERO)..=milestone_key(seq)).next_back() {
            Some(row) => self.decode(&self.checked(row.value())?),
            None => Ok(Milestone::START),
        }
    }

    /// The newest `limit` lands at or before `from` that touched `path` or anything beneath it.
    pub(crate) fn history(&self, path: &RepoPath, from: Seq, limit: usize) -> io::Result<Vec<Seq>> {
        let keys = history_key(path.as_bytes(), Seq::ZERO)..=history_key(path.as_bytes(), from);
        let (mut rows, mut found) = (self.rows().range(keys).rev(), Vec::new());
        while found.len() < limit
            && let Some(row) = rows.next()
        {
            let lands: Vec<Seq> = self.decode(&self.checked(row.value())?)?;
            found.extend(lands.into_iter().rev().filter(|seq| *seq <= from));
        }
        found.truncate(limit);
        Ok(found)
    }

    pub(super) fn stock(&self) -> Stocking<'_> {
        Stocking { shelf: self, rows: Vec::new() }
    }
}

impl Stocking<'_> {
    pub(super) fn node(&mut self, node: &Object) -> io::Result<()> {
        self.push(node_key(node.id()), node.packed().clone())
    }

    pub(super) fn content(&mut self, file: &FileEntry) -> io::Result<()> {
        self.push(content_key(file.content), encode(&(file.size, file.mode)))
    }

    /// `lands` is not empty, and oldest first.
    pub(super) fn history(&mut self, path: &[u8], lands: &[Seq]) -> io::Result<()> {
        self.push(history_key(path, lands[0]), encode(&lands))
    }

    pub(super) fn finish(mut self, milestone: &Milestone) -> io::Result<()> {
        self.rows.push((milestone_key(milestone.checkpoint.seq), encode(milestone)));
        self.commit()
    }

    fn push(&mut self, key: Vec<u8>, value: Bytes) -> io::Result<()> {
        self.rows.push((key, value));
        if self.rows.len() < BATCH_ROWS { Ok(()) } else { self.commit() }
    }

    pub(super) fn commit(&mut self) -> io::Result<()> {
        // The engine takes sorted rows faster, but a batch may not hold a key twice.
        self.rows.sort_unstable_by(|left, right| left.0.cmp(&right.0));
        self.rows.dedup_by(|later, kept| later.0 == kept.0);
        let mut batch = self.shelf.database.engine.batch();
        for (key, value) in self.rows.drain(..) {
            batch.insert(self.shelf.rows(), key, &value[..]);
        }
        self.shelf.checked(batch.commit())
    }
}

fn encode(value: &impl Serialize) -> Bytes {
    postcard::to_stdvec(value).expect("rows always serialise into memory").into()
}

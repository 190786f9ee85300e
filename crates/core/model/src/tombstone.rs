//! The records of purged contents.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use minicbor::{Decode, Decoder, Encode, Encoder};

use crate::codec::EncodeResult;
use crate::{ContentId, FileEntry, ObjectId, RepoPath};

/// Says that a content has been purged. No node serves, keeps or accepts its objects.
///
/// A *waiver* is a record of the same form that takes some chunks out of an earlier tombstone, because
/// a new file has them too. So it travels and is stored as tombstones are, in any order.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Tombstone {
    /// The content. A waiver has a hash of its own here, which names no object.
    #[n(0)]
    pub content: ContentId,
    /// The path by which the administrator named it.
    #[n(1)]
    pub path: RepoPath,
    /// Its id as a Git blob, unless it was crafted for a SHA-1 collision.
    #[cbor(n(2), with = "minicbor::bytes")]
    pub git_blob: Option<[u8; 20]>,
    /// Of a large file: the chunks that no other file had.
    #[n(3)]
    pub chunks: Vec<ObjectId>,
    /// Of a waiver: the content whose tombstone no longer covers `chunks`.
    #[n(4)]
    pub waives: Option<ContentId>,
    /// Of a large file: the chunks that stayed for other files. A repetition looks at them again.
    /// Release 0.2.0 did not record them.
    #[n(5)]
    pub kept_chunks: Option<Vec<ObjectId>>,
    /// Of a repetition: the content that was purged again. Like a waiver, it has a hash of its own.
    #[n(6)]
    pub repeats: Option<ContentId>,
}

impl Tombstone {
    /// The tombstone of a small file whose Git id is unknown.
    pub fn new(content: ContentId, path: RepoPath) -> Self {
        let (git_blob, chunks, waives, kept_chunks, repeats) = Default::default();
        Tombstone { content, path, git_blob, chunks, waives, kept_chunks, repeats }
    }

    /// The record of purging this content again, after `earlier_count` records. Every node then erases
    /// again, and the record can take chunks that no file needs any longer.
    #[must_use]
    pub fn into_repetition(self, earlier_count: u64) -> Tombstone {
        let content = repetition_id(self.content, earlier_count);
        Tombstone { content, repeats: Some(self.content), ..self }
    }

    /// The content that an administrator has purged with this record.
    pub fn purged_content(&self) -> ContentId {
        self.repeats.unwrap_or(self.content)
    }

    /// The content and the chunks.
    pub fn objects(&self) -> impl Iterator<Item = ObjectId> {
        self.chunks.iter().copied().chain([self.content.into()])
    }

    /// The waiver of some of this tombstone's chunks, which then keep their keys in the blob store.
    pub fn waiver(&self, chunks: Vec<ObjectId>) -> Tombstone {
        self.waiver_of_kind("trunkline waiver", chunks)
    }

    /// Like [`Self::waiver`], but the chunks get new keys, which no earlier deletion can reach.
    pub fn rekeying_waiver(&self, chunks: Vec<ObjectId>) -> Tombstone {
        self.waiver_of_kind(REKEYING, chunks)
    }

    /// Whether this is a [rekeying waiver](Self::rekeying_waiver). Its hash tells, because older
    /// nodes would drop a field when they pass the record on.
    pub fn rekeys(&self) -> bool {
        self.waives.is_some_and(|waived| self.content == waiver_id(REKEYING, waived, &self.chunks))
    }

    fn waiver_of_kind(&self, kind: &str, chunks: Vec<ObjectId>) -> Tombstone {
        let content = waiver_id(kind, self.content, &chunks);
        Tombstone {
            chunks,
            waives: Some(self.content),
            ..Tombstone::new(content, RepoPath::root())
        }
    }
}

const REKEYING: &str = "trunkline rekeying waiver";

fn repetition_id(purged: ContentId, earlier_count: u64) -> ContentId {
    let named = crate::codec::encode(&(purged, earlier_count));
    ContentId(blake3::derive_key("trunkline repeated purge", &named))
}

fn waiver_id(kind: &str, waived: ContentId, chunks: &[ObjectId]) -> ContentId {
    ContentId(blake3::derive_key(kind, &crate::codec::encode(&(waived, chunks))))
}

/// A set of tombstones and waivers, which only ever grows. Cloning is cheap.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tombstones {
    by_content: Arc<BTreeMap<ContentId, Tombstone>>,
    objects: Arc<BTreeSet<ObjectId>>,
    chunks: Arc<BTreeSet<ObjectId>>,
    generations: Arc<BTreeMap<ObjectId, u32>>,
}

impl Tombstones {
    /// How many tombstones and waivers there are.
    pub fn len(&self) -> usize {
        self.by_content.len()
    }

    /// Whether nothing has been purged.
    pub fn is_empty(&self) -> bool {
        self.by_content.is_empty()
    }

    /// The tombstones, in the order of their contents' ids.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &Tombstone> {
        self.by_content.values()
    }

    /// The tombstone of a content.
    pub fn get(&self, content: ContentId) -> Option<&Tombstone> {
        self.by_content.get(&content)
    }

    /// Whether an object has been purged, as a content or as a chunk.
    pub fn covers(&self, id: impl Into<ObjectId>) -> bool {
        self.objects.contains(&id.into())
    }

    /// Whether there is a file, and its content has been purged.
    pub fn covers_file(&self, file: Option<FileEntry>) -> bool {
        file.is_some_and(|file| self.covers(file.content))
    }

    /// All purged objects.
    pub fn objects(&self) -> &BTreeSet<ObjectId> {
        &self.objects
    }

    /// Every chunk that was ever purged, even if it has been waived since.
    pub fn chunks(&self) -> &BTreeSet<ObjectId> {
        &self.chunks
    }

    /// How often an object has got a new key, because it returned after a purge.
    pub fn generation(&self, id: ObjectId) -> u32 {
        self.generations.get(&id).copied().unwrap_or(0)
    }

    /// Whether this set has every content of `other`.
    pub fn includes(&self, other: &Tombstones) -> bool {
        other.by_content.keys().all(|content| self.by_content.contains_key(content))
    }

    /// The same records, with those fields from `other` that release 0.2.0 drops when it passes one on.
    #[must_use]
    pub fn completed_from(&self, other: &Tombstones) -> Tombstones {
        let complete = |mut record: Tombstone| {
            // Another cluster's purge of the same content may have kept other chunks.
            if let Some(same) = other.get(record.content).filter(|it| it.chunks == record.chunks) {
                record.kept_chunks = record.kept_chunks.or_else(|| same.kept_chunks.clone());
                record.repeats = record.repeats.or(same.repeats);
            }
            record
        };
        self.iter().cloned().map(complete).collect()
    }

    /// The same records, with [`Tombstone::repeats`] worked out from the hash wherever it was dropped.
    #[must_use]
    pub fn with_repetitions_recognised(&self) -> Tombstones {
        let recognise = |mut record: Tombstone| {
            // Nearly every first purge has a Git id, so few records cost a search.
            if record.repeats.or(record.waives).is_none() && record.git_blob.is_none() {
                let mut firsts = Vec::from_iter(self.iter());
                firsts.sort_by_key(|first| first.path != record.path);
                record.repeats = firsts.into_iter().map(|first| first.content).find(|first| {
                    (1..self.len() as u64)
                        .any(|count| repetition_id(*first, count) == record.content)
                });
            }
            record
        };
        self.iter().cloned().map(recognise).collect()
    }

    /// The tombstones of both sets.
    #[must_use]
    pub fn union(&self, other: &Tombstones) -> Tombstones {
        match self.includes(other) {
            true => self.clone(),
            false => other.iter().chain(self.iter()).cloned().collect(),
        }
    }
}

impl FromIterator<Tombstone> for Tombstones {
    fn from_iter<I: IntoIterator<Item = Tombstone>>(tombstones: I) -> Self {
        let keyed = tombstones.into_iter().map(|tombstone| (tombstone.content, tombstone));
        let by_content = Arc::new(BTreeMap::from_iter(keyed));
        let mut chunks_of_purges = BTreeSet::new();
        let purges = by_content.values().filter(|record| record.waives.is_none());
        for purge in purges.clone() {
            chunks_of_purges.extend(purge.chunks.iter().map(|chunk| (purge.content, *chunk)));
        }
        let chunks = Arc::new(chunks_of_purges.iter().map(|(_, chunk)| *chunk).collect());
        let mut generations = BTreeMap::new();
        // If both kinds of waiver name a chunk, the rekeying one counts, so that no generation falls.
        let (rekeying, others): (Vec<_>, Vec<_>) = by_content.values().partition(|it| it.rekeys());
        for record in rekeying.into_iter().chain(others) {
            let (Some(content), rekeys) = (record.waives, record.rekeys()) else { continue };
            for &chunk in &record.chunks {
                if chunks_of_purges.remove(&(content, chunk)) && rekeys {
                    *generations.entry(chunk).or_default() += 1;
                }
            }
        }
        let covered_chunks = chunks_of_purges.into_iter().map(|(_, chunk)| chunk);
        let objects =
            Arc::new(covered_chunks.chain(purges.map(|purge| purge.content.into())).collect());
        Tombstones { by_content, objects, chunks, generations: Arc::new(generations) }
    }
}

/// An empty set is left out of a message, like an absent field.
impl<C> Encode<C> for Tombstones {
    fn encode<W: minicbor::encode::Write>(
        &self,
        encoder: &mut Encoder<W>,
        context: &mut C,
    ) -> EncodeResult<W> {
        Vec::from_iter(self.iter()).encode(encoder, context)
    }

    fn is_nil(&self) -> bool {
        self.is_empty()
    }
}

impl<'b, C> Decode<'b, C> for Tombstones {
    fn decode(decoder: &mut Decoder<'b>, context: &mut C) -> Result<Self, minicbor::decode::Error> {
        let listed: Option<Vec<Tombstone>> = decoder.decode_with(context)?;
        Ok(listed.into_iter().flatten().collect())
    }

    fn nil() -> Option<Self> {
        Some(Self::default())
    }
}

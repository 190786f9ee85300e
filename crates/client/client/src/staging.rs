//! Sends the contents of a land or a draft. They are uploaded in batches while the rest are still being packed.
//! Before a batch is sent, the replicas say which of its contents they have already. A
//! land that fits in one batch sends its contents inline instead, which saves a round trip.

use std::collections::{HashMap, HashSet};
use std::fs::File;
use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::TryStreamExt;
use tokio::sync::mpsc;
use tokio::task::{JoinError, JoinSet};
use tokio::time::{Instant, sleep};
use trunkline_model::{
    Chunk, Content, FileEntry, Mode, Object, ObjectId, ObjectKind, Seq, pack_content_from,
};
use trunkline_protocol::{Error, ErrorCode, LandRequest, NewChangeset, PackedObject, Result};

use crate::Client;
use crate::retry::is_long_refusal;
use crate::upload_routes::{UploadRoutes, UploadSlot};

/// Each node on the way receives a whole batch before it passes the batch on, so a batch must take
/// only milliseconds to send.
const BATCH_BYTES: usize = 2 << 20;
/// Replicas refuse uploads while the blob store is far behind, and take them again as it makes room.
const OVERLOAD_PATIENCE: Duration = Duration::from_secs(60);
const OVERLOAD_PAUSE: Duration = Duration::from_millis(500);
const PACKERS_MAX: usize = 8;
/// How many packed objects may wait for the network.
const PACKED_QUEUE: usize = 32;

/// Where a file's bytes are.
#[derive(Debug, Clone)]
pub enum FileSource {
    /// In memory. A symlink's bytes are its target.
    Bytes(Bytes),
    /// In a file of any size, which is read once, a chunk at a time.
    File(PathBuf),
}

/// Collects the contents of one land. It holds about 200 MiB at most, whatever the size of the land.
///
/// After an error some contents may be lost, so start again with a new `Staging`.
pub struct Staging {
    client: Client,
    seen: HashSet<ObjectId>,
    batch: Vec<Object>,
    batch_bytes: usize,
    /// Whether the land's contents are uploaded, as opposed to sent inline.
    is_uploading: bool,
    sends_known_blobs: bool,
    is_for_draft: bool,
    /// `None` until the first upload.
    routes: Option<UploadRoutes>,
    uploads: JoinSet<Result<()>>,
}

/// What a packing thread hands over.
enum Packed {
    Chunk(Object),
    /// The object that a file's entry names, with the file's place in the caller's list.
    File(usize, FileEntry, Object),
}

impl Client {
    /// Starts to gather the contents of a land.
    pub fn stage(&self) -> Staging {
        Staging {
            client: self.clone(),
            seen: HashSet::new(),
            batch: Vec::new(),
            batch_bytes: 0,
            is_uploading: false,
            sends_known_blobs: false,
            is_for_draft: false,
            routes: None,
            uploads: JoinSet::new(),
        }
    }

    /// Starts to gather the contents of a draft, or of a stack of drafts.
    pub fn stage_draft(&self) -> Staging {
        Staging { is_for_draft: true, ..self.stage() }
    }

    /// Fetches these files' contents from the caches, and uploads them. A land that has been answered
    /// with [`Error::needs_contents`] can then name them without the blob store.
    pub async fn upload_from_caches(&self, files: &[FileEntry]) -> Result<()> {
        let mut staging = Staging { is_uploading: true, sends_known_blobs: true, ..self.stage() };
        let mut wanted: HashSet<ObjectId> = files.iter().map(|it| it.content.into()).collect();
        let lists: HashMap<ObjectId, _> =
            files.iter().filter(|it| it.is_chunked()).map(|it| (it.content.into(), it)).collect();
        while !wanted.is_empty() {
            let mut batches = self.landed_objects(wanted.drain().collect());
            while let Some(batch) = batches.try_next().await? {
                for packed in batch {
                    let damaged = |damage| Error::unavailable(format!("{damage}; try again"));
                    let object = packed.verify().map_err(damaged)?;
                    if let Some(file) = lists.get(&object.id())
                        && let Content::Chunked(list) = file.open(object.unpack())?
                    {
                        wanted.extend(list.0.iter().map(|chunk| chunk.blob));
                    }
                    staging.add_object(object).await?;
                }
            }
        }
        staging.finish().await.map(drop)
    }
}

impl Staging {
    /// Also uploads the contents that the replicas believe they have. Their belief is wrong if the
    /// blob store has lost or damaged a content, and landing that content then repairs it.
    pub fn send_known_blobs(&mut self) {
        self.sends_known_blobs = true;
    }

    /// Packs one file, and gives the entry by which a change names it.
    pub async fn add(&mut self, source: FileSource, mode: Mode) -> Result<FileEntry> {
        Ok(self.add_all(vec![(source, mode)]).await?[0])
    }

    /// Packs files on several threads, and gives their entries in the same order.
    pub async fn add_all(&mut self, files: Vec<(FileSource, Mode)>) -> Result<Vec<FileEntry>> {
        let mut entries = vec![None; files.len()];
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let (files, taken) = (Arc::new(files), Arc::new(AtomicUsize::new(0)));
        let (sender, mut packed) = mpsc::channel(PACKED_QUEUE);
        for sender in std::iter::repeat_n(sender, cores.min(PACKERS_MAX).min(files.len())) {
            let (files, taken) = (files.clone(), taken.clone());
            tokio::task::spawn_blocking(move || {
                while let at = taken.fetch_add(1, Ordering::Relaxed)
                    && let Some((source, mode)) = files.get(at)
                    && sender.blocking_send(pack(at, source, *mode, &sender)).is_ok()
                {
                }
            });
        }
        while let Some(item) = packed.recv().await {
            match item? {
                Packed::Chunk(chunk) => self.add_object(chunk).await?,
                Packed::File(at, entry, object) => {
                    entries[at] = Some(entry);
                    self.add_object(object).await?;
                }
            }
        }
        let entries: Option<Vec<_>> = entries.into_iter().collect();
        entries.ok_or_else(|| Error::unavailable("packing was interrupted; try again"))
    }

    /// Adds a file's object or one of its chunks, for callers that pack by themselves.
    pub async fn add_object(&mut self, object: Object) -> Result<()> {
        if !self.seen.insert(object.id()) {
            return Ok(());
        }
        // A caller that cuts a stack into several lands cannot tell which land names a chunk.
        self.is_uploading |= object.kind() == ObjectKind::ChunkList;
        self.batch_bytes += size_of::<ObjectId>() + object.packed().len();
        self.batch.push(object);
        if self.batch_bytes >= BATCH_BYTES {
            self.is_uploading = true;
            self.start_upload().await?;
        }
        Ok(())
    }

    /// Waits for the uploads, and returns the objects to send inline in a [`LandRequest`].
    pub async fn finish(mut self) -> Result<Vec<PackedObject>> {
        if self.is_uploading && !self.batch.is_empty() {
            self.start_upload().await?;
        }
        self.wait_until_fewer_than(1).await?;
        Ok(self.batch.into_iter().map(PackedObject::from).collect())
    }

    /// Lands a stack whose new contents have all been added, and gives its last number.
    pub async fn land(self, base: Seq, stack: Vec<NewChangeset>) -> Result<Seq> {
        let client = self.client.clone();
        client
            .land(LandRequest {
                base,
                base_id: None,
                stack,
                objects: self.finish().await?,
                ..Default::default()
            })
            .await
    }

    async fn start_upload(&mut self) -> Result<()> {
        if self.routes.is_none() {
            self.routes = Some(UploadRoutes::find(&self.client).await);
        }
        let slot = loop {
            match self.routes.as_ref().and_then(UploadRoutes::try_reserve) {
                Some(slot) => break slot,
                None => self.wait_until_fewer_than(self.uploads.len()).await?,
            }
        };
        self.batch_bytes = 0;
        let batch = std::mem::take(&mut self.batch);
        let Staging { sends_known_blobs, is_for_draft, .. } = *self;
        self.uploads.spawn(BatchUpload { slot, batch, sends_known_blobs, is_for_draft }.run());
        Ok(())
    }

    async fn wait_until_fewer_than(&mut self, uploads: usize) -> Result<()> {
        let interrupted =
            |cause: JoinError| Error::unavailable(format!("an upload failed: {cause}"));
        while self.uploads.len() >= uploads
            && let Some(outcome) = self.uploads.join_next().await
        {
            outcome.map_err(interrupted)??;
        }
        Ok(())
    }
}

struct BatchUpload {
    slot: UploadSlot,
    batch: Vec<Object>,
    sends_known_blobs: bool,
    is_for_draft: bool,
}

impl BatchUpload {
    async fn run(self) -> Result<()> {
        let deadline = Instant::now() + OVERLOAD_PATIENCE;
        loop {
            match self.attempt().await {
                Err(error)
                    if error.code == ErrorCode::Overloaded
                        && !is_long_refusal(&error)
                        && Instant::now() < deadline =>
                {
                    sleep(OVERLOAD_PAUSE).await;
                }
                outcome => return outcome,
            }
        }
    }

    async fn attempt(&self) -> Result<()> {
        let (client, mut needed) = (&self.slot.client, self.batch.clone());
        if !self.sends_known_blobs {
            let is_blob = |object: &Object| object.kind() == ObjectKind::Blob;
            let describe = |blob: &Object| Chunk { blob: blob.id(), size: blob.plain_len() as u32 };
            let blobs = needed.iter().filter(|it| is_blob(it)).map(describe).collect();
            let asked_at = Instant::now();
            let missing: HashSet<_> = HashSet::from_iter(match self.is_for_draft {
                true => client.missing_draft_blobs(blobs).await?,
                false => client.missing_blobs(blobs).await?,
            });
            self.slot.record_answer(asked_at.elapsed());
            needed.retain(|object| !is_blob(object) || missing.contains(&object.id()));
        }
        let needed = Vec::from_iter(needed.into_iter().map(PackedObject::from));
        match self.is_for_draft {
            _ if needed.is_empty() => Ok(()),
            true => client.upload_for_draft(needed).await,
            false => client.upload(needed).await,
        }
    }
}

/// Sends a large file's chunks as they are made, and returns what is left.
fn pack(
    at: usize,
    source: &FileSource,
    mode: Mode,
    chunks: &mpsc::Sender<Result<Packed>>,
) -> Result<Packed> {
    let emit = |chunk| {
        let sent = chunks.blocking_send(Ok(Packed::Chunk(chunk)));
        sent.map_err(|_| io::Error::other("the land was given up"))
    };
    let (entry, named) = match source {
        FileSource::Bytes(bytes) => pack_content_from(&bytes[..], mode, emit)
            .map_err(|cause| Error::invalid(format!("cannot pack a file: {cause}"))),
        FileSource::File(path) => File::open(path)
            .and_then(|file| pack_content_from(file, mode, emit))
            .map_err(|cause| Error::invalid(format!("cannot read {}: {cause}", path.display()))),
    }?;
    Ok(Packed::File(at, entry, named))
}

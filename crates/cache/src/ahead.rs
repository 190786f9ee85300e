//! Fetching what nobody has asked for yet: new lands' contents, and copies for a standby.
//!
//! Keys wait here unclaimed, so a reader that needs one fetches it at once rather than behind them.
//! Only a few small batches are under way at a time, and when the queue is full, work is dropped.

use std::sync::Arc;

use metrics::counter;
use tokio::sync::{Semaphore, mpsc};
use tokio::task::JoinSet;
use trunkline_model::{FileEntry, ObjectId};
use trunkline_protocol::Landed;

use crate::objects::{Holder, Objects};

/// A land beyond either bound is an import or an asset, which few will read whole.
const LAND_FILES_MAX: usize = 2048;
const LAND_BYTES_MAX: u64 = 32 << 20;
const QUEUED_IDS_MAX: usize = 1 << 17;
const BATCH_IDS_MAX: usize = 512;
const BATCHES_AT_ONCE: usize = 4;

pub(crate) struct Ahead {
    objects: Arc<Objects>,
    /// Lands have a queue of their own, so that they never wait behind a cold region's copies.
    landed: mpsc::Sender<ObjectId>,
    offered: mpsc::Sender<ObjectId>,
}

impl Ahead {
    pub(crate) fn start(objects: Arc<Objects>, tasks: &mut JoinSet<()>) -> Self {
        let mut queue = |holder| {
            let (sender, ids) = mpsc::channel(QUEUED_IDS_MAX);
            tasks.spawn(work(objects.clone(), ids, holder));
            sender
        };
        Ahead { landed: queue(Holder::Replicas), offered: queue(Holder::BlobStore), objects }
    }

    /// Fetches the contents of a land that are this cache's to own or to stand by for.
    pub(crate) fn landed(&self, land: &Landed) {
        let Some(changes) = &land.changes else { return };
        // A large file is uploaded before it lands, and is streamed when it is read.
        let files = changes.iter().filter_map(|change| change.file);
        let files: Vec<FileEntry> = files.filter(|file| !file.is_chunked()).collect();
        let ids = files.iter().map(|file| file.content.into());
        self.objects.note_fresh(ids.clone());
        let bytes: u64 = files.iter().map(|file| file.size).sum();
        if files.len() <= LAND_FILES_MAX && bytes <= LAND_BYTES_MAX {
            enqueue(&self.landed, ids.filter(|id| self.objects.peers.is_my_share(*id)));
        }
    }

    /// Fetches copies of objects that their owner has just got.
    pub(crate) fn offered(&self, ids: Vec<ObjectId>) {
        enqueue(&self.offered, ids);
    }
}

fn enqueue(queue: &mpsc::Sender<ObjectId>, ids: impl IntoIterator<Item = ObjectId>) {
    let dropped = ids.into_iter().filter(|id| queue.try_send(*id).is_err()).count();
    counter!("trunkline_cache_ahead_dropped_total").increment(dropped as u64);
}

async fn work(objects: Arc<Objects>, mut queue: mpsc::Receiver<ObjectId>, holder: Holder) {
    let slots = Arc::new(Semaphore::new(BATCHES_AT_ONCE));
    loop {
        let slot = slots.clone().acquire_owned().await.expect("it is never closed");
        let mut ids = Vec::new();
        if queue.recv_many(&mut ids, BATCH_IDS_MAX).await == 0 {
            return;
        }
        let objects = objects.clone();
        tokio::spawn(async move {
            if let Err(error) = objects.hold(ids, holder).await {
                tracing::debug!(%error, "could not fetch ahead");
            }
            drop(slot);
        });
    }
}

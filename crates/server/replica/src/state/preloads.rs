//! Keeps the [`Preload`]s of large lands from their announcement in the log until their verdict.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::time::Instant;
use trunkline_state::{EntryHeader, Preload, Tables};

use super::limits::{PRELOAD_LIFETIME, PRELOADS_MAX};

#[derive(Default)]
pub(super) struct Preloads(Mutex<Vec<Arc<AnnouncedLand>>>);

struct AnnouncedLand {
    entry: Bytes,
    announced_at: Instant,
    preload: OnceLock<Mutex<Option<Preload>>>,
}

impl AnnouncedLand {
    /// The verdict's header may name another turn or judgement than the announced entry's.
    fn is_judged_by(&self, entry: &[u8]) -> bool {
        let command = |entry| EntryHeader::split(entry).ok().map(|(_, command)| command);
        command(&self.entry) == command(entry)
    }

    /// The first caller loads, and the others wait for it. After a failure the verdict loads for itself.
    fn load(&self, tables: &dyn Tables) -> &Mutex<Option<Preload>> {
        self.preload.get_or_init(|| Preload::for_entry(tables, &self.entry).ok().flatten().into())
    }
}

impl Preloads {
    pub(super) fn announce(&self, entry: Bytes) {
        let mut lands = self.0.lock();
        lands.retain(|land| !land.is_judged_by(&entry));
        if lands.len() < PRELOADS_MAX {
            let (announced_at, preload) = (Instant::now(), OnceLock::new());
            lands.push(Arc::new(AnnouncedLand { entry, announced_at, preload }));
        }
    }

    /// Blocks until the rows for this entry are loaded, if it was announced.
    pub(super) fn load(&self, tables: &dyn Tables, entry: &[u8]) {
        let land = self.0.lock().iter().find(|land| land.is_judged_by(entry)).cloned();
        if let Some(land) = land {
            land.load(tables);
        }
    }

    /// Takes the preloads for a batch, and drops those whose verdict never came.
    pub(super) fn take(&self, tables: &dyn Tables, entries: &[Bytes]) -> Vec<Preload> {
        let mut lands = self.0.lock();
        let is_due =
            |land: &mut Arc<AnnouncedLand>| entries.iter().any(|entry| land.is_judged_by(entry));
        let due = Vec::from_iter(lands.extract_if(.., is_due));
        lands.retain(|land| land.announced_at.elapsed() < PRELOAD_LIFETIME);
        drop(lands);
        due.iter().filter_map(|land| land.load(tables).lock().take()).collect()
    }
}

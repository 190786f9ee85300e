//! An experiment: uploads that travel beside the log, and are written once to an append-only file.
//!
//! It is on only if `TRUNKLINE_ATTACHMENTS` names a file. It has the whole write path, so that its speed
//! can be measured. It cannot survive a restart, repair a copy, join a snapshot or free any space.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::{Condvar, Mutex};
use trunkline_state::AttachedAt;

pub(crate) static ATTACHMENTS: LazyLock<Option<Attachments>> = LazyLock::new(|| {
    let path = std::env::var_os("TRUNKLINE_ATTACHMENTS")?;
    let file =
        File::options().read(true).write(true).create(true).truncate(true).open(path).ok()?;
    let (end, offsets, arrived) = Default::default();
    Some(Attachments { file, end, offsets, arrived })
});

pub(crate) struct Attachments {
    file: File,
    end: AtomicU64,
    offsets: Mutex<HashMap<[u8; 32], u64>>,
    arrived: Condvar,
}

impl Attachments {
    /// An attachment begins with its hash.
    pub(crate) fn append(&self, bytes: &[u8]) -> io::Result<()> {
        let name = *bytes.first_chunk().ok_or(io::ErrorKind::InvalidInput)?;
        let offset = self.end.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        self.file.write_all_at(bytes, offset)?;
        self.offsets.lock().insert(name, offset);
        self.arrived.notify_all();
        self.file.sync_data()
    }

    pub(crate) fn read(&self, place: AttachedAt) -> io::Result<Bytes> {
        let mut offsets = self.offsets.lock();
        let is_missing = |all: &mut HashMap<_, _>| !all.contains_key(&place.attachment);
        self.arrived.wait_while_for(&mut offsets, is_missing, Duration::from_secs(1));
        let start = *offsets.get(&place.attachment).ok_or(io::ErrorKind::NotFound)?;
        drop(offsets);
        let mut bytes = vec![0; place.length as usize];
        self.file.read_exact_at(&mut bytes, start + u64::from(place.offset))?;
        Ok(bytes.into())
    }
}

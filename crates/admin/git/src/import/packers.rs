//! Reads blobs out of Git and packs them, on several threads.

use std::io;
use std::sync::{Arc, Mutex};

use tokio::sync::mpsc;
use trunkline_model::{Compression, FileEntry, Mode, Object, pack_content_with};

use super::repository::{GitId, ObjectReader, Repository, process_count};

/// How many packed objects may wait for the network.
const QUEUE: usize = 128;

pub(super) enum Packed {
    /// A part of a large file.
    Chunk(Object),
    /// A finished blob, and the object that its entry names.
    File(GitId, FileEntry, Object),
}

type Sender = mpsc::Sender<io::Result<Packed>>;

/// A `git` process for each thread. The processes stay open, so that Git keeps its cache of delta bases.
pub(super) struct Packers(Vec<Arc<Mutex<ObjectReader>>>);

impl Packers {
    pub(super) fn new(repository: &Repository) -> io::Result<Self> {
        let readers = (0..process_count())
            .map(|_| ObjectReader::new(repository).map(Mutex::new).map(Arc::new));
        readers.collect::<io::Result<_>>().map(Packers)
    }

    /// Packs every blob, in any order. Dropping the receiver stops the work.
    pub(super) fn pack(&self, blobs: Vec<GitId>) -> mpsc::Receiver<io::Result<Packed>> {
        let (sender, receiver) = mpsc::channel(QUEUE);
        let blobs = Arc::new(Mutex::new(blobs.into_iter()));
        for reader in &self.0 {
            let (reader, blobs, sender) = (reader.clone(), blobs.clone(), sender.clone());
            tokio::task::spawn_blocking(move || {
                let mut reader = reader.lock().expect("packing does not panic");
                let next = || blobs.lock().expect("packing does not panic").next();
                while let Some(id) = next() {
                    let packed = pack_blob(&mut reader, id, &sender);
                    let failed = packed.is_err();
                    if sender.blocking_send(packed).is_err() || failed {
                        break;
                    }
                }
            });
        }
        receiver
    }
}

fn pack_blob(reader: &mut ObjectReader, id: GitId, chunks: &Sender) -> io::Result<Packed> {
    let emit = |chunk| {
        chunks.blocking_send(Ok(Packed::Chunk(chunk))).map_err(|_| io::ErrorKind::BrokenPipe.into())
    };
    let (entry, named) = reader
        .read_blob(&id, |blob| pack_content_with(Compression::Dense, blob, Mode::File, emit))?;
    Ok(Packed::File(id, entry, named))
}

//! Reads blobs out of Git and packs them, on several threads.

use std::io::{self, Read};
use std::sync::{Arc, Mutex};

use tokio::sync::mpsc;
use trunkline_model::{BLOB_BYTES_MAX, Compression, FileEntry, Mode, Object, pack_content_with};
use trunkline_policy::{ContentScan, Suspect};

use super::repository::{GitId, ObjectReader, Repository, process_count};
use crate::GitError;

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

    /// Fails if the suspect's patterns refuse this blob.
    pub(super) fn search(&self, suspect: &Suspect, id: &GitId) -> Result<(), GitError> {
        let search = |blob: &mut dyn Read| {
            let (mut scan, mut found) = (ContentScan::default(), None);
            let mut read_piece = || {
                let mut piece = Vec::new();
                (&mut *blob).take(BLOB_BYTES_MAX as u64).read_to_end(&mut piece).map(|_| piece)
            };
            let mut piece = Some(read_piece()?);
            while let Some(current) = piece {
                piece = Some(read_piece()?).filter(|next| !next.is_empty());
                found = found.or_else(|| suspect.search(&mut scan, &current, piece.is_none()));
            }
            Ok(found)
        };
        let found = self.0[0].lock().expect("packing does not panic").read_blob(id, search)?;
        found.map_or(Ok(()), |need| Err(Suspect::refusal(need).into()))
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

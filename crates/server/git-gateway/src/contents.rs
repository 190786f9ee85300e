//! Reads many files' contents from the regional caches, in bounded memory.

use std::collections::{HashMap, HashSet};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_admission::Permit;
use trunkline_model::{FileEntry, ObjectId};
use trunkline_protocol::{Error, PackedObject, Result, Stream};

use crate::Payer;
use crate::limits::{CONTENT_BATCH_BYTES, CONTENT_BATCHES_AT_ONCE, LARGE_FILE_MEMORY_BYTES};

/// What a file takes in a batch beside its bytes.
const FILE_OVERHEAD_BYTES: u64 = 256;

/// Small files that were fetched together, and are not verified yet.
pub(crate) struct SmallFiles {
    files: Vec<FileEntry>,
    objects: HashMap<ObjectId, PackedObject>,
}

impl SmallFiles {
    /// Verifies and decompresses each file. This blocks.
    pub(crate) fn unpack(&self) -> impl Iterator<Item = Result<(FileEntry, Bytes)>> {
        self.files.iter().map(|file| {
            let object = self.objects.get(&file.content.into()).and_then(|it| it.unpack().ok());
            let object = object.filter(|object| object.plain.len() as u64 == file.size);
            let damaged = || Error::unavailable("a file arrived damaged; try again");
            Ok((*file, object.ok_or_else(damaged)?.plain))
        })
    }
}

impl Payer {
    /// Charges for reading these files. Hold the permit until the last one has been used.
    pub(crate) async fn reserve_for_reading(&self, files: &[FileEntry]) -> Result<Permit> {
        let total: u64 = files.iter().map(|file| file.size + FILE_OVERHEAD_BYTES).sum();
        // A content is held both compressed and plain.
        Ok(self.budget.reserve((2 * total).min(LARGE_FILE_MEMORY_BYTES) as usize).await?)
    }

    /// Fetches those of the files that are not chunked. Read the others with `Client::read_file`.
    pub(crate) fn small_files(&self, files: &[FileEntry]) -> Stream<SmallFiles> {
        let (mut batches, mut bytes) = (Vec::<Vec<FileEntry>>::new(), CONTENT_BATCH_BYTES);
        for file in files.iter().filter(|file| !file.is_chunked()) {
            if bytes >= CONTENT_BATCH_BYTES {
                batches.push(Vec::new());
                bytes = 0;
            }
            bytes += file.size + FILE_OVERHEAD_BYTES;
            batches.last_mut().expect("a batch was started").push(*file);
        }
        let client = self.client.clone();
        let fetch = move |files: Vec<FileEntry>| {
            let ids: HashSet<ObjectId> = files.iter().map(|file| file.content.into()).collect();
            let objects = client.landed_objects(ids.into_iter().collect()).try_concat();
            async move {
                let objects = objects.await?.into_iter().map(|it| (it.id, it)).collect();
                Ok(SmallFiles { files, objects })
            }
        };
        stream::iter(batches).map(fetch).buffered(CONTENT_BATCHES_AT_ONCE).boxed()
    }
}

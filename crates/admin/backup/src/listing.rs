//! Learns which objects a blob store holds without reading them.

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::ObjectId;
use trunkline_store::{BlobStore, Section};

use crate::BackupError;

const LISTINGS_AT_ONCE: usize = 16;

/// The permanent objects of a blob store, at 16 bytes each. The default has none.
#[derive(Default)]
pub(crate) struct Listing(Vec<[u8; 16]>);

fn start_of(id: &ObjectId) -> [u8; 16] {
    *id.0.first_chunk().expect("an id is longer than its start")
}

impl Listing {
    pub(crate) async fn of(store: &BlobStore) -> Result<Self, BackupError> {
        let list = async |first_byte: u8| {
            let ids = store.list_objects(Section::Permanent(first_byte)).await?;
            Ok(Vec::from_iter(ids.iter().map(start_of)))
        };
        stream::iter(0..=u8::MAX)
            .map(list)
            .buffered(LISTINGS_AT_ONCE)
            .try_concat()
            .await
            .map(Listing)
    }

    pub(crate) fn has(&self, id: &ObjectId) -> bool {
        self.0.binary_search(&start_of(id)).is_ok()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.0.is_empty()
    }
}

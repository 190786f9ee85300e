//! Counts how much of the room for uploads each token holds, so that no token can fill it.
//!
//! As with the [backlog](super::backlog_shares), every replica counts in memory as it applies.

use std::collections::HashMap;

use trunkline_state::{UploadEvent, UploadNumber};

#[derive(Default)]
pub(super) struct UploadShares {
    bytes_by_uploader: HashMap<u64, u64>,
    /// The uploader and the size of each upload that is counted.
    uploads: HashMap<UploadNumber, (u64, u64)>,
}

impl UploadShares {
    pub(super) fn bytes_of(&self, uploader: u64) -> u64 {
        self.bytes_by_uploader.get(&uploader).copied().unwrap_or(0)
    }

    pub(super) fn update(&mut self, events: Vec<UploadEvent>) {
        for event in events {
            match event {
                UploadEvent::Arrived { number, uploader, bytes } => {
                    self.uploads.insert(number, (uploader, bytes));
                    *self.bytes_by_uploader.entry(uploader).or_default() += bytes;
                }
                UploadEvent::Dropped(number) => {
                    let Some((uploader, bytes)) = self.uploads.remove(&number) else { continue };
                    match self.bytes_of(uploader) - bytes {
                        0 => self.bytes_by_uploader.remove(&uploader),
                        left => self.bytes_by_uploader.insert(uploader, left),
                    };
                }
            }
        }
    }
}

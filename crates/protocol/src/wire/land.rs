//! A land request on the wire.

use bytes::Bytes;
use trunkline_model::Changes;

use super::Wire;
use super::reader::{Reader, put, put_objects};
use crate::{Draft, LandRequest, Result};

/// Decoded, a change takes about 150 bytes however short it was, so their number is limited.
const CHANGES_MAX: usize = 8_000_000;
const DRAFTS_MAX: usize = 100_000;

impl Wire for LandRequest {
    fn encode(&self) -> Bytes {
        let mut out = Vec::new();
        put(&mut out, &(self.base, &self.stack));
        put_objects(&mut out, &self.objects);
        out.into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        Reader::all(&bytes, |reader| {
            let base = reader.take()?;
            let mut changes_left = CHANGES_MAX;
            let stack = reader.list("changesets", DRAFTS_MAX, |reader| {
                let (change_id, message, authorship) = reader.take()?;
                let changes = reader.list("changed files", changes_left, Reader::take)?;
                changes_left -= changes.len();
                Ok(Draft { change_id, message, authorship, changes: Changes::new(changes)? })
            })?;
            Ok(LandRequest { base, stack, objects: reader.objects()? })
        })
    }
}

//! A land or a save of drafts on the wire: its numbered fields, then its inline objects.

use bytes::Bytes;
use minicbor::{Decode, Decoder, Encode};
use trunkline_model::{ChangesetId, LandCost, LandTooLarge, RetryId, Seq, VersionNumber, codec};

use super::Wire;
use super::reader::{ListLength, Reader, check_count, put_objects};
use crate::land::{list_bytes, object_bytes};
use crate::{Error, LandRequest, Result, SaveRequest};

/// Decoded, a change takes about 150 bytes however short it was, so their number is limited.
const CHANGES_MAX: usize = 8_000_000;
const CHANGESETS_MAX: usize = 100_000;
/// Leaves room for the ids and authors that the cost of a land does not count.
const FIELD_BYTES_MAX: usize = 2 * LandCost::MAX.list_bytes as usize;

/// A [`LandRequest`] without its objects. `Stack` is borrowed when encoding and owned when decoding.
#[derive(Encode, Decode)]
struct LandFields<Stack, Paths> {
    #[n(0)]
    base: Seq,
    #[n(1)]
    base_id: Option<ChangesetId>,
    #[n(2)]
    stack: Stack,
    #[n(3)]
    unchanged: Option<Paths>,
    #[n(4)]
    override_reason: Option<String>,
    #[n(5)]
    retry_id: Option<RetryId>,
    #[n(6)]
    keeps_mode: Option<Vec<bool>>,
    #[n(7)]
    arrival_window_ms: Option<[u64; 2]>,
}

/// A [`SaveRequest`] without its objects.
#[derive(Encode, Decode)]
struct SaveFields<Stack, Versions> {
    #[n(0)]
    base: Seq,
    #[n(1)]
    base_id: Option<ChangesetId>,
    #[n(2)]
    stack: Stack,
    #[n(3)]
    replaces: Versions,
    #[n(4)]
    parent: Option<VersionNumber>,
    #[n(5)]
    retry_id: RetryId,
    #[n(6)]
    keeps_mode: Option<Vec<bool>>,
    #[n(7)]
    spares_other_saves: Option<bool>,
}

/// The lengths of the lists in a [`LandFields`] or a [`SaveFields`].
#[derive(Decode)]
struct ListCounts {
    #[n(2)]
    stack: StackCounts,
    /// The unchanged paths, or the replaced versions.
    #[n(3)]
    assertions: Option<ListLength>,
}

impl Wire for LandRequest {
    fn encode(&self) -> Bytes {
        let mut out = codec::encode(&LandFields {
            base: self.base,
            base_id: self.base_id,
            stack: &self.stack,
            unchanged: Some(&self.unchanged).filter(|paths| !paths.is_empty()),
            override_reason: self.override_reason.clone(),
            retry_id: self.retry_id,
            keeps_mode: Some(self.keeps_mode.clone()).filter(|flags| !flags.is_empty()),
            arrival_window_ms: self.arrival_window_ms,
        });
        put_objects(&mut out, &self.objects);
        out.into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        // Counting enforces the limits before anything is allocated.
        decoded_bytes(&bytes)?;
        Reader::all(&bytes, |reader| {
            let LandFields {
                base,
                base_id,
                stack,
                unchanged,
                override_reason,
                retry_id,
                keeps_mode,
                arrival_window_ms,
            } = reader.fields()?;
            let (unchanged, objects) = (Option::unwrap_or_default(unchanged), reader.objects()?);
            let keeps_mode = keeps_mode.unwrap_or_default();
            Ok(LandRequest {
                base,
                base_id,
                stack,
                objects,
                unchanged,
                override_reason,
                retry_id,
                keeps_mode,
                arrival_window_ms,
            })
        })
    }

    fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
        decoded_bytes(bytes)
    }
}

impl Wire for SaveRequest {
    fn encode(&self) -> Bytes {
        let &SaveRequest { retry_id, base, base_id, parent, ref stack, ref replaces, .. } = self;
        let mut out = codec::encode(&SaveFields {
            base,
            base_id,
            stack,
            replaces,
            parent,
            retry_id,
            keeps_mode: Some(self.keeps_mode.clone()).filter(|flags| !flags.is_empty()),
            spares_other_saves: self.spares_other_saves.then_some(true),
        });
        put_objects(&mut out, &self.objects);
        out.into()
    }

    fn decode(bytes: Bytes) -> Result<Self> {
        decoded_bytes(&bytes)?;
        Reader::all(&bytes, |reader| {
            let SaveFields {
                base,
                base_id,
                stack,
                replaces,
                parent,
                retry_id,
                keeps_mode,
                spares_other_saves,
            } = reader.fields()?;
            let objects = reader.objects()?;
            Ok(SaveRequest {
                retry_id,
                base,
                base_id,
                parent,
                stack,
                replaces,
                objects,
                spares_other_saves: spares_other_saves == Some(true),
                keeps_mode: keeps_mode.unwrap_or_default(),
            })
        })
    }

    fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
        decoded_bytes(bytes)
    }
}

fn decoded_bytes(bytes: &Bytes) -> Result<usize> {
    Reader::all(bytes, |reader| {
        let ListCounts { stack: StackCounts { changesets, changes }, assertions } =
            reader.fields()?;
        let field_bytes = reader.position();
        if field_bytes > FIELD_BYTES_MAX {
            return Err(Error::too_large(LandTooLarge::ListBytes(field_bytes as u64).to_string()));
        }
        check_count("changesets", changesets, CHANGESETS_MAX)?;
        check_count("changed files", changes, CHANGES_MAX)?;
        let assertions = assertions.map_or(0, |ListLength(length)| length);
        check_count(
            "unchanged paths or replaced versions",
            assertions,
            LandRequest::UNCHANGED_MAX,
        )?;
        // Paths and messages are copied when decoded, and again when the land is passed on.
        Ok(2 * field_bytes
            + list_bytes(changesets + changes)
            + object_bytes(reader.skip_objects()?))
    })
}

/// Reads only the length of the list in a [`NewChangeset`](crate::NewChangeset).
#[derive(Decode)]
struct ChangesetCounts {
    #[n(3)]
    changes: ListLength,
}

/// Reads only the lengths of the lists in a stack.
#[derive(Default)]
struct StackCounts {
    changesets: usize,
    changes: usize,
}

impl<'b, C> Decode<'b, C> for StackCounts {
    fn decode(d: &mut Decoder<'b>, _: &mut C) -> Result<Self, minicbor::decode::Error> {
        let mut counts = StackCounts::default();
        for changeset in d.array_iter::<ChangesetCounts>()? {
            counts.changesets += 1;
            counts.changes += changeset?.changes.0;
        }
        Ok(counts)
    }
}

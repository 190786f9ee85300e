//! A hold that is under way: what is missing has been asked for, and is asked for again if that fails.

use std::sync::Arc;

use futures::future::{BoxFuture, join_all};
use trunkline_model::{FileEntry, ObjectKind};
use trunkline_protocol::{Error, Result};

use crate::fill::{self, Sources};
use crate::inventory::Key;
use crate::segment::{Segment, damaged};
use crate::{Contents, Held, Placement};

/// A try fails without being the caller's fault if a file turns out to be damaged, or if
/// another caller's fetch, which it had joined, fails.
pub(crate) const TRIES_MAX: usize = 4;

/// The answer to [`Contents::start_holding`]. The fetch goes on if this is dropped.
pub struct Holding<'a> {
    contents: &'a Contents,
    /// Each with its likely size.
    wanted: Vec<(Key, u64)>,
    starts: &'a [usize],
    /// What the first keys must turn out to be.
    files: &'a [FileEntry],
    first_try: Try,
}

struct Try {
    /// Not fit for use until its segments have been found sound.
    held: Held,
    fetched_bytes: BoxFuture<'static, Result<u64>>,
}

impl<'a> Holding<'a> {
    pub(crate) fn of_files(
        contents: &'a Contents,
        files: &'a [FileEntry],
        starts: &'a [usize],
    ) -> Self {
        let key_of = |file: &FileEntry| match file.is_chunked() {
            true => Key::Whole(file.content),
            false => Key::Object(file.content.into()),
        };
        let wanted = files.iter().map(|file| (key_of(file), file.size)).collect();
        Holding { files, ..Holding::of_keys(contents, wanted, starts) }
    }

    pub(crate) fn of_keys(
        contents: &'a Contents,
        wanted: Vec<(Key, u64)>,
        starts: &'a [usize],
    ) -> Self {
        let first_try = Try::start(contents, &wanted, starts, Sources::Any);
        Holding { contents, wanted, starts, files: &[], first_try }
    }

    /// Where the files will lie, if the first try succeeds.
    pub fn placement(&self) -> Placement {
        self.first_try.held.placement()
    }

    /// Waits until all is on the disk.
    pub async fn finish(self) -> Result<Held> {
        let Holding { contents, wanted, starts, files, first_try: mut current } = self;
        for tries in 1..=TRIES_MAX {
            let Try { mut held, fetched_bytes } = current;
            held.fetched_bytes += fetched_bytes.await?;
            let checks = held.pinned().map(|segment| is_sound(contents, segment));
            if !join_all(checks).await.contains(&false) {
                return check_sizes(&held, files).map(|()| held);
            }
            if tries == TRIES_MAX {
                break;
            }
            // However bad the folder is, the last tries do not depend on it.
            let sources = if tries < TRIES_MAX / 2 { Sources::Any } else { Sources::Upstream };
            // The next try has its pins before this one's go, so that what did arrive is not evicted.
            current = Try::start(contents, &wanted, starts, sources);
            current.held.fetched_bytes = held.fetched_bytes;
        }
        Err(contents.keeps_failing())
    }
}

impl Try {
    fn start(contents: &Contents, wanted: &[(Key, u64)], starts: &[usize], from: Sources) -> Self {
        let claim = contents.cache.0.inventory.lock().claim(contents.trunk, wanted, starts);
        let planned: usize = claim.plans.iter().map(|plan| plan.keys.len()).sum();
        metrics::counter!("trunkline_cache_hits_total").increment((wanted.len() - planned) as u64);
        Try {
            held: Held::new(contents.cache.clone(), claim.pins, claim.places),
            fetched_bytes: fill::start(contents, claim.plans, from),
        }
    }
}

/// Waits for a segment to be written. If this gives `false`, the inventory has forgotten it.
async fn is_sound(Contents { cache, .. }: &Contents, segment: &Arc<Segment>) -> bool {
    let Some(body) = segment.outcome.wait().await else { return false };
    if let Some(bundle) = body.bundle.as_ref().filter(|bundle| bundle.is_tampered_with()) {
        cache.discard_bundle(bundle);
        cache.discard(segment);
        return false;
    }
    let is_untouched = segment.is_untouched();
    if !is_untouched {
        cache.discard_damaged(segment, &damaged());
    }
    is_untouched
}

fn check_sizes(held: &Held, files: &[FileEntry]) -> Result<()> {
    let fits = |(index, file): &(usize, &FileEntry)| {
        let slots = held.slots(*index);
        slots.iter().all(|slot| slot.kind == ObjectKind::Blob)
            && slots.iter().map(|slot| u64::from(slot.size)).sum::<u64>() == file.size
    };
    match files.iter().enumerate().find(|file| !fits(file)) {
        Some((_, file)) => Err(Error::invalid(format!(
            "content {} is not a file of {} bytes, as the trunk says; run `trunkline verify`",
            file.content, file.size
        ))),
        None => Ok(()),
    }
}

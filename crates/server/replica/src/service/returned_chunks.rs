//! Erases a purged chunk again if the change for which it was [waived](super::waivers) has been given up.
//!
//! Such a chunk may be the one that holds the secret. So each replica searches the history for a file that
//! has it, and the purge is not done until there is one. If there is none when the change's uploads would
//! expire, the leader repeats the purge. The log refuses that if a later file could need the chunk, and a
//! change that was only slow has the chunk waived again. Drafts expire, so the search for a chunk that was
//! found in a draft is repeated each week.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use trunkline_consensus::Role;
use trunkline_model::{Content, FileEntry, ObjectId, Tombstone, Tombstones, codec};
use trunkline_protocol::{HistoryPosition, NewPurge, Result, WrittenFile};
use trunkline_state::{
    Command, StateInfo, Upload, UploadReceipt, UploadStatus, disk_error, written_files,
};
use trunkline_store as store;

use super::Replica;
use super::informed_nodes::own_token;
use super::own_store::confirm_absence;
use super::purges::{RECORDS_BYTES_MAX, SCAN_ROWS};
use super::waivers::StoreKey;
use crate::state::LiveState;

const SEARCH_PAUSE: Duration = Duration::from_millis(250);
const RETRY_PAUSE: Duration = Duration::from_secs(2);

/// The waived chunks that a file is known to have, and whether that file has landed.
#[derive(Default)]
pub(super) struct UsedChunks(Mutex<BTreeMap<StoreKey, bool>>);

impl UsedChunks {
    /// The waived chunks that no file is known to have.
    pub(super) fn others_in(&self, known: &Tombstones) -> BTreeSet<ObjectId> {
        let used = self.0.lock();
        let waived = known.chunks().difference(known.objects()).copied();
        waived.filter(|id| !used.contains_key(&(*id, known.generation(*id)))).collect()
    }
}

/// Runs for as long as it is polled.
pub(super) async fn keep_watching(replica: Replica) {
    let (mut waived_at, mut searched_in) = (BTreeMap::new(), 0);
    loop {
        let week = replica.state.info().week();
        if std::mem::replace(&mut searched_in, week) != week {
            replica.used_chunks.0.lock().retain(|_, has_landed| *has_landed);
        }
        let known = replica.state.tombstones();
        let (unused, count) = (replica.used_chunks.others_in(&known), known.len() as u64);
        let since = |id: &ObjectId| {
            *waived_at.entry((*id, known.generation(*id))).or_insert_with(Instant::now)
        };
        let newest = unused.iter().map(since).max().unwrap_or_else(Instant::now);
        let erase_at =
            newest + Duration::from_secs(replica.limits.upload_keep_s.min(u32::MAX.into()));
        let (checked, has_read_all) = (HistoryPosition::default(), true);
        let mut search = Search { replica: &replica, known, unused, checked, has_read_all };
        let has_more = move |info: &StateInfo| {
            info.tombstone_count().unwrap_or(0) != count || info.week() != week
        };
        while !search.unused.is_empty() && !has_more(&replica.state.info()) {
            if let Err(error) = search.step(erase_at).await {
                tracing::debug!(%error, "cannot settle the waived chunks yet; trying again");
                sleep(RETRY_PAUSE).await;
            }
        }
        replica.state.reach(has_more).await;
        sleep(SEARCH_PAUSE).await;
    }
}

/// A search that holds for as long as no tombstone or waiver is added, and no week ends.
struct Search<'a> {
    replica: &'a Replica,
    known: Tombstones,
    unused: BTreeSet<ObjectId>,
    checked: HistoryPosition,
    /// False once the chunk list of a file was lost. That file may have any chunk.
    has_read_all: bool,
}

impl Search<'_> {
    async fn step(&mut self, erase_at: Instant) -> Result<()> {
        let (state, after, unused) = (&self.replica.state, self.checked, self.unused.clone());
        let info = state.info();
        let read = move |live: &LiveState| {
            let is_wanted = |WrittenFile { file, .. }: &WrittenFile| {
                file.is_chunked() || unused.contains(&file.content.into())
            };
            let page = written_files(live, &info, after, SCAN_ROWS, is_wanted)?;
            Ok((landed_among(live, &unused)?, page))
        };
        let (landed, page) = state.read(read).await.map_err(disk_error)?;
        self.mark_used(landed, true);
        for WrittenFile { file, at, .. } in page.files {
            if !self.unused.is_empty() && !self.known.covers(file.content) {
                let blobs = blobs_of(self.replica, file).await?;
                self.has_read_all &= blobs.is_some();
                self.mark_used(blobs.unwrap_or_default(), at.landed().is_some());
            }
        }
        self.checked = page.next;
        if page.is_complete {
            if self.has_read_all
                && Instant::now() >= erase_at
                && self.replica.log.status().borrow().role == Role::Leader
            {
                self.repeat_purge().await?;
            }
            sleep(SEARCH_PAUSE).await;
        }
        Ok(())
    }

    fn mark_used(&mut self, mut ids: Vec<ObjectId>, has_landed: bool) {
        ids.retain(|id| self.unused.remove(id));
        let keys = ids.into_iter().map(|id| ((id, self.known.generation(id)), has_landed));
        self.replica.used_chunks.0.lock().extend(keys);
    }

    /// Repeats one of the purges that have an unused chunk.
    async fn repeat_purge(&self) -> Result<()> {
        let earlier_count = self.known.len() as u64;
        let repetition = |purge: &Tombstone| {
            let mut chunks = purge.chunks.clone();
            chunks.retain(|id| self.unused.contains(id));
            let whole = Tombstone::new(purge.purged_content(), purge.path.clone());
            (purge.waives.is_none() && !chunks.is_empty())
                .then(|| Tombstone { chunks, ..whole }.into_repetition(earlier_count))
        };
        let room_bytes = RECORDS_BYTES_MAX.saturating_sub(codec::encoded_len(&self.known));
        let fits = |tombstone: &Tombstone| codec::encoded_len(tombstone) <= room_bytes;
        let Some(tombstone) = self.known.iter().find_map(repetition).filter(fits) else {
            return Ok(());
        };
        let reason = "A change had brought chunks back, and was given up".into();
        let purge = Box::new(NewPurge { tombstone, reason, checked: self.checked, earlier_count });
        let (token, time) = (own_token(self.replica), trunkline_auth::now());
        self.replica.propose(Command::Purge { token, time, purge }.encode()).await.map(drop)
    }
}

/// Those that a land has named in an upload. For a landed file, this usually spares the search.
fn landed_among(live: &LiveState, ids: &BTreeSet<ObjectId>) -> io::Result<Vec<ObjectId>> {
    let mut landed = Vec::new();
    for &id in ids {
        let is_named = match UploadReceipt::read(live, id)?.map(|receipt| receipt.upload) {
            Some(Some(number)) => {
                Upload::read(live, number)?.is_some_and(|it| it.status != UploadStatus::Held)
            }
            receipt => receipt.is_some(),
        };
        landed.extend(is_named.then_some(id));
    }
    Ok(landed)
}

/// A file's chunks, or its only blob. The result is `None` if its chunk list is lost.
async fn blobs_of(replica: &Replica, file: FileEntry) -> Result<Option<Vec<ObjectId>>> {
    let id = file.content.into();
    if !file.is_chunked() {
        return Ok(Some(vec![id]));
    }
    let read_held = move |live: &LiveState| Ok(live.unstored(id)?.or(live.staged(id)?.unzip().1));
    let mut list = replica.state.read(read_held).await.map_err(disk_error)?;
    if list.is_none() {
        list = match replica.own_store().await?.get(id).await {
            Err(store::Error::Damaged(_)) => None,
            found => found?,
        };
    }
    if list.is_none() {
        let weeks = replica.state.info().open_weeks();
        list = replica.own_store().await?.find_staged(weeks, vec![id]).await?.pop().unzip().1;
    }
    if list.is_none() {
        confirm_absence(replica).await?;
    }
    Ok(match list.map(|object| file.open(object.unpack())).transpose()? {
        Some(Content::Chunked(list)) => Some(list.0.iter().map(|chunk| chunk.blob).collect()),
        _ => None,
    })
}

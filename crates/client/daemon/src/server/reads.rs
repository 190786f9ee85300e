//! Serves the reads of working-copy commands. They read through the daemon to use its open
//! connections and its cache.

use std::time::Instant;

use futures::TryStreamExt;
use futures::future::try_join_all;
use tokio::time::timeout;
use trunkline_client::Client;
use trunkline_model::{
    BLOB_BYTES_MAX, ChangesetId, FileChange, FileEntry, Name, RepoPath, Revision, Selection, Seq,
    net_changes,
};
use trunkline_protocol::wire::Wire;
use trunkline_protocol::{Error, FeedEvent, Manifest, ManifestRequest, Stream};

use super::cluster::Remote;
use super::local_manifest::manifest_page;
use super::session::Request;
use crate::calls::{
    Done, FileBytes, FilesBytes, GetDraftBase, GetHead, GetManifest, GetTouchedSince, Head,
    ManifestPages, Prefetch, ReadFiles, ReadRange,
};
use crate::limits::shared::{FILES_FETCHED_AT_ONCE, LISTED_FILE_BYTES, READ_BYTES_MAX};
use crate::limits::{REPLAYED_CHANGES_MAX, REPLAYED_LAND_TIMEOUT, REPLAYED_LANDS_MAX};
use crate::{Failure, Result};

/// A read holds its bytes in memory three times: as objects, as a reply, and as the encoded reply.
const COPIES_OF_A_READ: u64 = 3;

/// A whole manifest.
pub(super) struct Listed {
    pub pages: Vec<Manifest>,
    /// What [`ManifestRequest::outer_name`] has added.
    pub outer_items: Vec<FileChange>,
    /// See [`ManifestPages::purged`].
    pub purged: Option<Vec<FileChange>>,
}

impl Listed {
    pub fn items(&self) -> impl Iterator<Item = &FileChange> {
        self.pages.iter().flat_map(|page| &page.items)
    }

    pub fn encode(&self) -> ManifestPages {
        ManifestPages {
            pages: self.pages.iter().map(Wire::encode).collect(),
            purged: self.purged.clone(),
        }
    }
}

impl Request<'_> {
    pub async fn get_head(&mut self, GetHead { base, freshness }: GetHead) -> Result<Head> {
        Ok(Head { seq: self.remote().await?.client.head_above(base, freshness).await? })
    }

    pub async fn get_draft_base(&mut self, GetDraftBase { draft }: GetDraftBase) -> Result<Head> {
        Ok(Head { seq: self.remote().await?.client.layer_base(draft).await? })
    }

    pub async fn get_manifest(&mut self, call: GetManifest) -> Result<ManifestPages> {
        let remote = self.remote().await?;
        Ok(self.list(&remote, call, None).await?.encode())
    }

    pub async fn get_touched_since(&mut self, call: GetTouchedSince) -> Result<ManifestPages> {
        let (GetTouchedSince { at, since }, remote) = (call, self.remote().await?);
        Ok(match self.replay(&remote.client, at, since).await? {
            Some(manifest) => ManifestPages { pages: vec![Wire::encode(&manifest)], purged: None },
            None => {
                let selection = Selection::everything();
                self.list(&remote, GetManifest::of_trunk(at, since, selection), None)
                    .await?
                    .encode()
            }
        })
    }

    pub async fn prefetch(&mut self, Prefetch { files }: Prefetch) -> Result<Done> {
        let remote = self.checked_remote().await?;
        for files in self.charged_batches(&files).await? {
            let bytes = files.iter().map(|file| file.size).fold(0, u64::saturating_add);
            let _held = self.daemon.quotas.held_bytes.take(self.peer, bytes).await?;
            remote.contents.prefetch(files).await?;
        }
        Ok(Done {})
    }

    pub async fn read_range(&mut self, call: ReadRange) -> Result<FileBytes> {
        let (ReadRange { file, offset, length }, remote) = (call, self.checked_remote().await?);
        self.charge_read(length.min(file.size)).await?;
        let bytes = remote.contents.read(&file, offset, length as usize).await?;
        self.reply_if_still_allowed(&remote, FileBytes { bytes }).await
    }

    pub async fn read_files(&mut self, ReadFiles { files }: ReadFiles) -> Result<FilesBytes> {
        let (remote, mut read) = (self.checked_remote().await?, Vec::new());
        self.charge_read(files.iter().map(|file| file.size).fold(0, u64::saturating_add)).await?;
        for files in self.charged_batches(&files).await? {
            let reads = files.iter().map(|file| remote.contents.read(file, 0, usize::MAX));
            read.extend(try_join_all(reads).await?);
        }
        self.reply_if_still_allowed(&remote, FilesBytes { files: read }).await
    }

    /// A read may wait for quota and for fetches, and its token may be revoked during that wait.
    async fn reply_if_still_allowed<T>(&self, remote: &Remote, reply: T) -> Result<T> {
        self.daemon.clusters.check_token(remote).await.map(|()| reply)
    }

    /// Fetches a whole manifest. The caller is charged for the memory of each page as it arrives.
    pub async fn list(
        &mut self,
        remote: &Remote,
        GetManifest { at, since, selection, at_draft, since_draft }: GetManifest,
        outer_name: Option<Name>,
    ) -> Result<Listed> {
        let (mut pages, mut first_ids) = (Vec::new(), None);
        let (at, since) =
            (Revision::with_layer(at, at_draft), Revision::with_layer(since, since_draft));
        let (mut next, mut outer_items, mut purged) =
            (Some(RepoPath::root()), Vec::new(), Vec::new());
        let _listing = self.daemon.quotas.listings.take(self.peer, 1).await?;
        while let Some(after) = next {
            let asked = Instant::now();
            let request = ManifestRequest {
                at,
                since,
                selection: selection.clone(),
                after,
                outer_name: outer_name.clone(),
            };
            let mut page =
                manifest_page(&remote.client, &self.daemon.mounts.trees, request).await?;
            self.daemon.clusters.note_accepted(remote, asked);
            let ids = (page.at_id, page.since_id);
            if *first_ids.get_or_insert(ids) != ids {
                return Err(
                    Error::unavailable("lands were lost while they were read; try again").into()
                );
            }
            self.memory.grow(listed_bytes(page.items.iter().map(|item| &item.path))).await?;
            let left_out = remote.purges.take_purged(&mut page.items, since).await?;
            purged.extend(left_out.into_iter().filter(|item| selection.covers(&item.path)));
            let is_outer = |item: &mut FileChange| {
                item.path.elements().next_back() == outer_name.as_ref().map(Name::as_bytes)
                    && !selection.covers(&item.path)
            };
            outer_items.extend(page.items.extract_if(.., is_outer));
            next = page.next.clone();
            pages.push(page);
        }
        Ok(Listed { pages, outer_items, purged: Some(purged).filter(|files| !files.is_empty()) })
    }

    /// Splits the files into batches, and charges the caller for the largest possible batch. The
    /// sizes that the caller states are not trusted.
    async fn charged_batches<'f>(
        &mut self,
        files: &'f [FileEntry],
    ) -> Result<std::slice::Chunks<'f, FileEntry>> {
        let count = if self.peer.is_trusted() { usize::MAX } else { FILES_FETCHED_AT_ONCE };
        self.memory.grow((count.min(files.len()) * BLOB_BYTES_MAX) as u64).await?;
        Ok(files.chunks(count))
    }

    async fn charge_read(&mut self, bytes: u64) -> Result<()> {
        if bytes > READ_BYTES_MAX && !self.peer.is_trusted() {
            let message = format!("cannot read {bytes} bytes in one call; read less at once");
            return Err(Error::too_large(message).into());
        }
        // A range can begin and end inside a chunk.
        let fetched_bytes = bytes.saturating_add(2 * BLOB_BYTES_MAX as u64);
        Ok(self.memory.grow(fetched_bytes.saturating_mul(COPIES_OF_A_READ)).await?)
    }

    /// Reads the lands after `since` and up to `at` from the feed, and returns their net changes.
    /// Returns `None` if there are too many. The alternative is to compare the two trees, which
    /// reads a dozen tree nodes for each scattered change, and those nodes are often not cached.
    async fn replay(&mut self, client: &Client, at: Seq, since: Seq) -> Result<Option<Manifest>> {
        if !(1..=REPLAYED_LANDS_MAX).contains(&at.0.saturating_sub(since.0)) {
            return Ok(None);
        }
        let _listing = self.daemon.quotas.listings.take(self.peer, 1).await?;
        // The feed starts at `since` itself, for the id of that land.
        let (mut feed, mut changes, mut since_id) =
            (client.feed(since), Vec::new(), ChangesetId::ROOT);
        let next_land = async |feed: &mut Stream<FeedEvent>| loop {
            match feed.try_next().await? {
                Some(FeedEvent::Landed(land)) => return Ok::<_, Failure>(Some(land)),
                Some(_) => {}
                None => return Ok(None),
            }
        };
        while let Ok(land) = timeout(REPLAYED_LAND_TIMEOUT, next_land(&mut feed)).await
            && let Some(land) = land?
        {
            match &land.changes {
                _ if land.summary.seq == since => since_id = land.summary.id,
                Some(listed) if changes.len() < REPLAYED_CHANGES_MAX => {
                    self.memory.grow(listed_bytes(listed.iter().map(|it| &it.path))).await?;
                    changes.extend_from_slice(listed);
                }
                _ => break,
            }
            if land.summary.seq == at {
                let (at_id, items) = (land.summary.id, net_changes(&changes));
                return Ok(Some(Manifest { at_id, since_id, items, next: None }));
            }
        }
        Ok(None)
    }
}

fn listed_bytes<'a>(paths: impl Iterator<Item = &'a RepoPath>) -> u64 {
    paths.map(|path| LISTED_FILE_BYTES + 2 * path.as_bytes().len() as u64).sum()
}

//! The daemon's half of a checkout: listing its files, and then attaching an overlay or sending them.

use std::io::{self, BufWriter, Write};
use std::sync::Arc;
use std::time::SystemTime;

use bytes::Bytes;
use tokio::task::block_in_place;
use tokio_util::task::AbortOnDropHandle;
use trunkline_checkout::{
    Durability, Ids, Listing, LowerLayers, Method, MountPoint, Overlays, PINNED_BYTES_MAX,
    send_contents,
};
use trunkline_git_format::attributes::ATTRIBUTES_FILE;
use trunkline_model::{FileChange, Name, Seq};
use trunkline_node_cache::FileSettings;
use trunkline_protocol::{Error, Freshness};

use super::attributes::{attribute_files, conversions};
use super::cluster::Remote;
use super::quota::Permit;
use super::session::Request;
use crate::calls::{
    AttachOverlay, BeginCheckout, CheckoutListing, ContentsPiece, DetachOverlay, Done, FetchLayers,
    FetchedBytes, GetManifest, OverlayUse, ProbeOverlay, SendContents,
};
use crate::limits::PIECE_BYTES;
use crate::{Failure, Result, wire};

/// What a connection remembers between the calls of one checkout.
pub(super) struct PendingCheckout {
    remote: Remote,
    files: Listing,
    /// With the quota that the overlay takes.
    overlay: Option<(Layers, [Permit; 2])>,
    _memory: Permit,
}

enum Layers {
    Fetching(AbortOnDropHandle<trunkline_checkout::Result<LowerLayers>>),
    Ready(Box<LowerLayers>),
}

impl Request<'_> {
    pub async fn begin_checkout(&mut self, call: BeginCheckout) -> Result<CheckoutListing> {
        let BeginCheckout { at, selection, method, draft, umask, modified, .. } = call;
        let remote = self.remote().await?;
        *self.checkout = None;
        // This runs beside the manifest, so that a cold machine's first fetch finds its connections
        // open. Its few bytes are not counted, since they would arrive in time only by chance.
        let client = remote.client.metered(Arc::default());
        tokio::spawn(async move { client.connect_to_owners().await });
        let base = match at {
            Some(seq) => seq,
            None if self.peer.is_trusted() => remote.client.head(Freshness::Confirmed).await?,
            // Ask the quorum: the highest number that the shared client has seen may be from before a restore.
            None => remote.client.quorum_head().await?,
        };
        let everything = GetManifest::of_trunk(base, Seq::ZERO, selection);
        let everything = GetManifest { at_draft: draft, ..everything };
        let listed = self.list(&remote, everything, Name::new(ATTRIBUTES_FILE).ok()).await?;
        let attribute_files = attribute_files(listed.items().chain(&listed.outer_items));
        let present = |change: &FileChange| Some((change.path.clone(), change.file?));
        let files: Listing = listed.items().filter_map(present).collect();
        super::read_report::report_reads(&remote, &files);

        let (trunk, branch) = (remote.client.trunk(), remote.client.branch_of(base).await?);
        let modified = modified.unwrap_or_else(SystemTime::now);
        let settings = FileSettings::new(umask.unwrap_or(0), modified);
        let is_mount_wanted = LowerLayers::are_wanted(&files, method, &self.peer.owner);

        let quotas = &self.daemon.quotas;
        let take_permits = async || {
            let held = quotas.held_bytes.take(self.peer, total_bytes(&files)).await?;
            Ok::<_, Error>([quotas.overlays.take(self.peer, 1).await?, held])
        };
        let permits = match is_mount_wanted {
            false => None,
            true => match take_permits().await {
                // The method may depend on the job's own size. It must not depend on other jobs, so
                // a quota that they hold is waited for, and then fails the checkout as retryable.
                Err(refusal) if method != Method::Overlay && !refusal.is_retryable() => None,
                permits => Some(permits?),
            },
        };
        // The contents are fetched while the command decodes the listing and writes its state.
        let overlay = permits.map(|permits| {
            let (files, contents) = (files.clone(), remote.contents.clone());
            let fetch = async move { LowerLayers::fetch(files, settings, &contents).await };
            (Layers::Fetching(AbortOnDropHandle::new(tokio::spawn(fetch))), permits)
        });
        let conversions = Some(conversions(&attribute_files, &remote.contents).await?);
        let is_overlay = overlay.is_some();
        let listing = CheckoutListing {
            trunk,
            base,
            manifest: listed.encode(),
            is_overlay,
            fetched_bytes: remote.fetched_bytes(),
            conversions,
            branch,
        };
        let _memory = std::mem::replace(&mut self.memory, quotas.memory_bytes.permit(self.peer));
        *self.checkout = Some(PendingCheckout { remote, files, overlay, _memory });
        Ok(listing)
    }

    pub async fn fetch_layers(&mut self, _: FetchLayers) -> Result<FetchedBytes> {
        let checkout = self.checkout.as_mut().ok_or_else(out_of_order)?;
        let Some((Layers::Fetching(fetch), [overlay, mut held])) = checkout.overlay.take() else {
            return Err(out_of_order());
        };
        let layers = fetch
            .await
            .map_err(|_| Failure::Lost)?
            .map_err(Failure::from)
            .inspect_err(log_no_overlay)?;
        // Other jobs may have cached these files in segments that are too large for this job's quota.
        match held.grow(layers.held_bytes().saturating_sub(total_bytes(&checkout.files))).await {
            Err(refusal) if !refusal.is_retryable() => {
                return Err(Failure::NoOverlay(refusal.message)).inspect_err(log_no_overlay);
            }
            other => other?,
        }
        checkout.overlay = Some((Layers::Ready(layers.into()), [overlay, held]));
        Ok(FetchedBytes { fetched_bytes: checkout.remote.fetched_bytes() })
    }

    pub async fn attach_overlay(&mut self, call: AttachOverlay) -> Result<Done> {
        let root = self.descriptor()?;
        let checkout = self.checkout.as_mut().ok_or_else(out_of_order)?;
        let Some((Layers::Ready(layers), permits)) = checkout.overlay.take() else {
            return Err(out_of_order());
        };
        self.daemon.clusters.check_token(&checkout.remote).await?;
        let durability = if call.is_volatile { Durability::Volatile } else { Durability::Synced };
        let inner_ids = Ids { uid: call.inner_uid, gid: call.inner_gid };
        let (place, owner) = (MountPoint { root, durability, inner_ids }, &self.peer.owner);
        let attached = self.daemon.overlays.attach(*layers, place, owner, Box::new(permits));
        let scaffolding = attached.map_err(Failure::from).inspect_err(log_no_overlay)?;
        *self.checkout = None;
        self.after_reply(move || drop(scaffolding));
        Ok(Done {})
    }

    pub async fn probe_overlay(&mut self, _: ProbeOverlay) -> Result<OverlayUse> {
        self.checkout.as_ref().ok_or_else(out_of_order)?;
        Ok(OverlayUse { is_in_use: Overlays::is_in_use(&self.descriptor()?, &self.peer.owner)? })
    }

    pub async fn send_contents(&mut self, _: SendContents) -> Result<ContentsPiece> {
        let PendingCheckout { remote, files, overlay, _memory } =
            self.checkout.take().ok_or_else(out_of_order)?;
        drop(overlay);
        let largest_bytes = files.iter().map(|(_, file)| file.size).max().unwrap_or(0);
        let held_bytes = total_bytes(&files).min(PINNED_BYTES_MAX).max(largest_bytes);
        let _held = self.daemon.quotas.held_bytes.take(self.peer, held_bytes).await?;

        let mut pieces =
            BufWriter::with_capacity(PIECE_BYTES, Pieces { request: self, remote: &remote });
        let sent = send_contents(&files, &remote.contents, &mut pieces).await;
        // What is still buffered becomes the last reply. After a failure it is dropped.
        let rest = pieces.into_parts().1.unwrap_or_default();
        sent?.map_err(|cause| cause.downcast::<Failure>().unwrap_or_else(Failure::from))?;
        self.daemon.clusters.check_token(&remote).await?;
        let end = Some(FetchedBytes { fetched_bytes: remote.fetched_bytes() });
        Ok(ContentsPiece { bytes: rest.into(), end })
    }

    /// It needs no token, so that a job whose token has expired can still clean up.
    pub async fn detach_overlay(&mut self, _: DetachOverlay) -> Result<Done> {
        let root = self.descriptor()?;
        let detached = self.daemon.overlays.detach(root, &self.peer.owner)?;
        self.keep_until_next_call(detached);
        Ok(Done {})
    }
}

/// Sends what is written to it as replies, for as long as the caller's token is good.
struct Pieces<'a> {
    request: &'a Request<'a>,
    remote: &'a Remote,
}

impl Write for Pieces<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let check = self.request.daemon.clusters.check_token(self.remote);
        let runtime = tokio::runtime::Handle::current();
        block_in_place(|| runtime.block_on(check)).map_err(io::Error::other)?;
        let bytes = Bytes::copy_from_slice(&bytes[..bytes.len().min(PIECE_BYTES)]);
        let count = bytes.len();
        wire::send(
            self.request.stream,
            &wire::encode_reply(&ContentsPiece { bytes, end: None }),
            &[],
        )?;
        Ok(count)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn total_bytes(files: &Listing) -> u64 {
    files.iter().map(|(_, file)| file.size).fold(0, u64::saturating_add)
}

/// The command falls back to plain files without a word, so this is where an operator learns why.
fn log_no_overlay(failure: &Failure) {
    if matches!(failure, Failure::NoOverlay(_)) {
        metrics::counter!("trunkline_cache_overlay_failures_total").increment(1);
        tracing::warn!("{failure}");
    }
}

fn out_of_order() -> Failure {
    Failure::local("the calls of a checkout came out of order", "")
}

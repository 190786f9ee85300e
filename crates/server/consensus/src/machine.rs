//! The replicated state, as the log sees it.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::stream::BoxStream;

/// A summary of the state, equal on replicas that applied the same commands.
pub type Digest = [u8; 32];

/// A state in pieces of at most 4 MiB. The receiver gets the same pieces in the same order.
pub type Chunks = BoxStream<'static, io::Result<Bytes>>;

/// The state at one moment, read lazily while commands go on being applied.
pub struct Snapshot {
    /// The meta blob of that same moment.
    pub meta: Bytes,
    /// Everything else.
    pub chunks: Chunks,
}

/// A deterministic state machine on disk.
///
/// Beside its own state it keeps one opaque *meta* blob, which says how far the log was applied.
/// After a crash it may be at any earlier batch since the last `sync`, with that batch's meta.
///
/// Methods run on the async runtime, so they hand disk work to `spawn_blocking`. `apply` and
/// `install` never overlap; the others may run beside them. An error takes the replica out of the
/// cluster, and it tries again from `meta`. An error of kind `InvalidData` means that the state is
/// damaged, and it is then replaced from a peer.
#[async_trait]
pub trait Machine: Send + Sync + 'static {
    /// The blob last given to `apply` or `install`; `None` on an empty disk.
    async fn meta(&self) -> io::Result<Option<Bytes>>;

    /// Applies `commands` (perhaps none) in order and stores `meta`, all atomically, without an
    /// fsync. Returns one reply a command. The effects are visible to readers on return.
    ///
    /// A proposal may be applied more than once, even after proposals that were made later.
    /// The outcome must not depend on how commands are cut into batches.
    async fn apply(&self, commands: Vec<Bytes>, meta: Bytes) -> io::Result<Vec<Bytes>>;

    /// About how much memory applying `command` takes. A batch ends once its commands add up to a
    /// few MiB, so a short command that writes much must say so here. It must be cheap.
    fn memory_bytes(&self, command: &[u8]) -> usize {
        command.len()
    }

    /// Makes every finished `apply` durable. The log is cut only behind this.
    async fn sync(&self) -> io::Result<()>;

    /// The digest after the last `apply` or `install`. It must be cheap.
    fn digest(&self) -> Digest;

    /// Opens a consistent view of the live state. Called only when a peer needs it.
    async fn snapshot(&self) -> io::Result<Snapshot>;

    /// Writes a peer's snapshot beside the live state, which stays as it is. One at a time.
    /// A transfer that breaks off ends in an error item.
    async fn stage(&self, chunks: Chunks) -> io::Result<Box<dyn StagedState>>;
}

/// A received snapshot. Dropping it discards it.
#[async_trait]
pub trait StagedState: Send + 'static {
    /// Replaces the whole live state with this one and `meta`, atomically and durably.
    async fn install(self: Box<Self>, meta: Bytes) -> io::Result<()>;
}

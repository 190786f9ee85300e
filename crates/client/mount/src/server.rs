//! Runs operations on the tree, and fetches what they lack between attempts.
//!
//! The first attempt runs on the thread that reads the kernel's requests, and nearly always succeeds.
//! An operation that lacks something moves to the async runtime, so a slow fetch delays no other
//! request. The kernel bounds how many requests can be waiting.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock, Weak};

use fuser::{INodeNo, Notifier};
use parking_lot::{Mutex, RwLock};
use rustix::io::Errno;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use tokio::task::block_in_place;
use tokio::time::{sleep, timeout};
use trunkline_model::{FileEntry, Layer, Mode, Seq, TreeFetcher};
use trunkline_protocol::ErrorCode;

use crate::busy_poll::BusyPoll;
use crate::covered::CoveredFolder;
use crate::error::{Attempt, AttemptError, Error, Result};
use crate::keyed_mutex::KeyedMutex;
use crate::limits::{
    COPY_BUFFER_BYTES, EXPIRY_CHECK_INTERVAL, EXPIRY_CHECK_PAUSE_PER_PATH, PREFETCHES_MAX,
    TOKEN_CHECK_INTERVAL,
};
use crate::loopback;
use crate::source::TrunkSource;
use crate::tree::{Fetched, MergedTree};
use crate::upper::{TemporaryFile, UpperLayer};

/// The state of one mount, which the kernel's requests and the commands share.
pub(crate) struct MountServer {
    pub tree: Mutex<MergedTree>,
    pub upper: UpperLayer,
    pub covered: CoveredFolder,
    /// The mount point's real path, which changes when a folder above it is renamed.
    root: RwLock<PathBuf>,
    pub runtime: Handle,
    source: RwLock<Arc<TrunkSource>>,
    /// Whether the cluster refused the source's token when last asked.
    is_token_refused: AtomicBool,
    /// Whether the mount shows a draft's version that is known to have expired.
    has_expired: AtomicBool,
    /// Set once the FUSE device is open.
    pub busy_poll: Mutex<Option<BusyPoll>>,
    /// Set once the FUSE device is open.
    pub notifier: OnceLock<Notifier>,
    /// Set when the mount is about to stop, so that no page can be mapped again.
    pub refuses_reads: AtomicBool,
    /// The files whose held pages a background task is saving.
    pub saving: Mutex<HashSet<INodeNo>>,
    /// How many of the kernel's reads are waiting for the network.
    pub waiting_reads: AtomicUsize,
    /// Held while folders and whiteouts are being synced. Another `fsync` that relies on them waits.
    syncing: Mutex<()>,
    prefetch_permits: Arc<Semaphore>,
    /// Many requests may wait for the same copy-up, and one copy must serve them all. If it fails, the
    /// others fail at once with the cause that is kept here.
    copying: KeyedMutex<FileEntry, Option<Error>>,
}

impl MountServer {
    pub fn new(
        root: PathBuf,
        covered: CoveredFolder,
        tree: MergedTree,
        source: TrunkSource,
    ) -> Self {
        MountServer {
            root: RwLock::new(root),
            upper: tree.upper.clone(),
            covered,
            tree: Mutex::new(tree),
            runtime: Handle::current(),
            source: RwLock::new(Arc::new(source)),
            is_token_refused: AtomicBool::new(false),
            has_expired: AtomicBool::new(false),
            busy_poll: Mutex::new(None),
            notifier: OnceLock::new(),
            refuses_reads: AtomicBool::new(false),
            saving: Mutex::default(),
            waiting_reads: AtomicUsize::new(0),
            syncing: Mutex::new(()),
            prefetch_permits: Arc::new(Semaphore::new(PREFETCHES_MAX)),
            copying: KeyedMutex::default(),
        }
    }

    /// Makes every further operation fail, and then lets another server have the folder.
    pub fn stop(&self) {
        self.tree.lock().is_stopped = true;
        self.covered.give_up();
    }

    /// Call this when the kernel has read a file or a folder to its end.
    pub fn refresh_attributes(&self, number: INodeNo) {
        let path = self.tree.lock().inodes.path(number);
        path.into_iter().for_each(|path| loopback::refresh_attributes(self.root().join(path)));
    }

    pub fn root(&self) -> PathBuf {
        self.root.read().clone()
    }

    pub fn set_root(&self, root: PathBuf) {
        *self.root.write() = root;
    }

    pub fn source(&self) -> Arc<TrunkSource> {
        self.source.read().clone()
    }

    /// Fetches with these settings from now on, as when the token has been renewed.
    pub async fn set_source(&self, source: TrunkSource) {
        *self.source.write() = Arc::new(source);
        if self.check_token().is_err() {
            self.recheck_token().await;
        }
    }

    /// Makes the kernel write back and forget an inode's pages, and its attributes. The kernel waits for
    /// requests that are under way, so this blocks, and no lock may be held.
    pub fn invalidate(&self, number: INodeNo) {
        if let Some(Err(cause)) = self.notifier.get().map(|it| it.inval_inode(number, 0, 0)) {
            tracing::warn!(%cause, "the kernel refused to forget a file or folder of a mount");
        }
    }

    /// Like [`Self::invalidate`], for a name and the listing of its folder.
    pub fn invalidate_name(&self, folder: INodeNo, name: &OsStr) {
        if let Some(Err(cause)) = self.notifier.get().map(|it| it.inval_entry(folder, name)) {
            tracing::warn!(%cause, "the kernel refused to forget a name in a mount");
        }
        self.invalidate(folder);
    }

    pub fn nothing_fetched(&self) -> Fetched {
        Fetched::new(self.source())
    }

    /// Runs an operation for the kernel. `operation` may fill `reply`, and `finish` sends it.
    pub fn serve<R: Send + 'static, T: Send>(
        self: &Arc<Self>,
        mut reply: R,
        mut operation: impl FnMut(&mut MergedTree, &mut Fetched, &mut R) -> Attempt<T> + Send + 'static,
        finish: impl FnOnce(R, Result<T, fuser::Errno>) + Send + 'static,
    ) {
        match self.attempt(&mut self.nothing_fetched(), |tree, fetched| {
            operation(tree, fetched, &mut reply)
        }) {
            Ok(done) => finish(reply, Ok(done)),
            Err(AttemptError::Failed(cause)) => finish(reply, Err(cause.into())),
            Err(AttemptError::NeedsTrees(_) | AttemptError::NeedsCopy(_)) => {
                let server = self.clone();
                self.runtime.spawn(async move {
                    let outcome =
                        server.run(|tree, fetched| operation(tree, fetched, &mut reply)).await;
                    finish(reply, outcome.map_err(Error::errno));
                });
            }
        }
        self.poll_for_next_request();
    }

    pub fn poll_for_next_request(&self) {
        self.busy_poll.lock().as_mut().map(BusyPoll::wait);
    }

    /// Attempts an operation until it lacks nothing.
    pub async fn run<T>(
        &self,
        mut operation: impl FnMut(&mut MergedTree, &mut Fetched) -> Attempt<T>,
    ) -> Result<T> {
        let (source, mut fetched) = (self.source(), self.nothing_fetched());
        let mut copy_lock = None;
        loop {
            match block_in_place(|| self.attempt(&mut fetched, &mut operation)) {
                Ok(done) => return Ok(done),
                Err(AttemptError::Failed(cause)) => return Err(cause.into()),
                Err(AttemptError::NeedsTrees(ids)) => {
                    fetched.trees.extend(source.fetch(ids).await?)
                }
                Err(AttemptError::NeedsCopy(file)) => {
                    match copy_lock.take().filter(|(locked, _)| *locked == file) {
                        // The lock's previous holder may have copied the file up, so another attempt comes first.
                        None => copy_lock = Some((file, self.copying.lock(file).await)),
                        Some((_, mut failure)) => {
                            if let Some(cause) = &*failure {
                                return Err(cause.duplicate());
                            }
                            let copy = self.copy(&source, &file).await;
                            let copy = copy.inspect_err(|it| *failure = Some(it.duplicate()))?;
                            fetched.copies.insert(file, copy);
                            copy_lock = Some((file, failure));
                        }
                    }
                }
            }
        }
    }

    pub fn attempt<T>(
        &self,
        fetched: &mut Fetched,
        operation: impl FnOnce(&mut MergedTree, &mut Fetched) -> Attempt<T>,
    ) -> Attempt<T> {
        let mut tree = self.tree.lock();
        if tree.is_stopped {
            return Err(Errno::NOTCONN.into());
        }
        let outcome = operation(&mut tree, fetched);
        tree.write_journals();
        outcome
    }

    /// Fetches a file into a temporary copy, and syncs it. Otherwise a power cut could leave an empty
    /// copy that covers the base's file.
    async fn copy(&self, source: &TrunkSource, file: &FileEntry) -> Result<TemporaryFile> {
        self.check_access()?;
        let copy = self.upper.temporary();
        if file.mode == Mode::Symlink {
            let target = source.read(file, 0, COPY_BUFFER_BYTES).await?;
            self.upper.make_symlink(&copy.path, &target)?;
            return Ok(copy);
        }
        let mut made = copy.create()?;
        for offset in (0..file.size).step_by(COPY_BUFFER_BYTES) {
            made.write_all(&source.read(file, offset, COPY_BUFFER_BYTES).await?)?;
        }
        block_in_place(|| made.sync_data())?;
        Ok(copy)
    }

    /// Makes an inode durable, along with every earlier deletion and copy-up. This blocks.
    pub fn sync(&self, number: INodeNo) -> io::Result<()> {
        let file = match &mut *self.tree.lock() {
            tree if tree.is_stopped => return Err(Errno::NOTCONN.into()),
            tree => tree.open_for_sync(number)?,
        };
        file.map(|file| file.sync_all()).transpose()?;
        let _syncing = self.syncing.lock();
        let (folders, journals) = self.tree.lock().take_unsynced();
        let synced = folders
            .sync(&self.upper)
            .and_then(|()| journals.iter().try_for_each(|it| it.sync_data()));
        synced.inspect_err(|_| self.tree.lock().unsynced.everything = true)
    }

    /// Starts a fetch that nobody waits for, unless too many are running.
    pub fn spawn_prefetch<T>(&self, fetch: impl Future<Output = T> + Send + 'static) {
        if let Ok(permit) = self.prefetch_permits.clone().try_acquire_owned() {
            self.runtime.spawn(async move {
                fetch.await;
                drop(permit);
            });
        }
    }
}

/// A mount reads the node cache without asking the cluster, and other users keep that cache full. So
/// the mount checks its token periodically. Only a refusal counts: while the cluster cannot be reached,
/// cached files stay readable.
impl MountServer {
    /// Fails if the cluster would no longer give out the base's files.
    pub fn check_access(&self) -> Result<()> {
        self.check_token()?;
        if self.has_expired.load(Ordering::Relaxed) { Err(Error::VersionExpired) } else { Ok(()) }
    }

    /// Fails while the token is known to be revoked or expired.
    fn check_token(&self) -> Result<()> {
        if self.is_token_refused.load(Ordering::Relaxed) {
            Err(Error::TokenRefused)
        } else {
            Ok(())
        }
    }

    /// Makes the cheapest request that needs a valid token.
    async fn recheck_token(&self) {
        let source = self.source();
        let is_token_refused =
            match timeout(TOKEN_CHECK_INTERVAL, source.client.view(Seq::ZERO)).await {
                Ok(Ok(_)) => false,
                Ok(Err(refusal)) if refusal.code == ErrorCode::Unauthenticated => true,
                _ => return,
            };
        // A command may have brought another token meanwhile.
        if Arc::ptr_eq(&self.source.read(), &source) {
            self.is_token_refused.store(is_token_refused, Ordering::Relaxed);
        }
    }
}

/// Runs until the mount is dropped.
pub(crate) async fn check_token_periodically(server: Weak<MountServer>) {
    while let Some(server) = server.upgrade() {
        server.recheck_token().await;
        drop(server);
        sleep(TOKEN_CHECK_INTERVAL).await;
    }
}

/// Runs until the mount is dropped, or the version that it shows has expired.
pub(crate) async fn check_expiry_periodically(server: Weak<MountServer>, layer: Layer) {
    while let Some(client) = server.upgrade().map(|server| server.source().client.clone()) {
        let path_count = match client.overlay(layer).await {
            Ok(overlay) => overlay.path_count() as u32,
            Err(refusal) if refusal.code == ErrorCode::Expired => {
                server.upgrade().inspect(|it| it.has_expired.store(true, Ordering::Relaxed));
                return;
            }
            Err(_) => 0,
        };
        sleep(EXPIRY_CHECK_INTERVAL + EXPIRY_CHECK_PAUSE_PER_PATH * path_count).await;
    }
}

//! The replicated state on disk, as the state machine that the log drives.
//!
//! The folder holds numbered databases, and one of them is current. Installing a peer's snapshot
//! fills the next number and then makes that number current, so a crash leaves one or the other.

mod backlog_shares;
mod flush_marker;
mod ingestion_marker;
mod limits;
mod live;
mod policy_pause;
mod preloads;
mod restore;
mod restore_lands;
mod row_cache;
mod snapshot;
#[cfg(test)]
mod tests;
mod upload_shares;
mod verdict_pause;

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use async_trait::async_trait;
use bytes::Bytes;
use metrics::{counter, histogram};
use parking_lot::{Mutex, RwLock};
use tokio::sync::{Notify, oneshot, watch};
use tokio::time::Instant;
use trunkline_consensus::{Chunks, Digest, Machine, Snapshot, StagedState};
use trunkline_database::{Database, DiskFolder, Folder, TableOptions};
use trunkline_derived::LandSource;
use trunkline_policy::{Policies, PolicySource};
use trunkline_protocol::Revocations;
use trunkline_state::{
    EntryHeader, PolicyEdit, QuotaUse, Reply, StateInfo, Table, Tables, Writes,
    check_feature_level, encode_reply, policies_in_force, quota_uses, revocations,
};

use backlog_shares::BacklogShares;
use limits::{
    FLUSH_BEHIND_BYTES, FLUSH_EARLY_BYTES, FLUSH_INTERVAL, UNFLUSHED_BYTES_MAX, UPLOAD_BUFFER_BYTES,
};
use live::ApplyingTables;
pub(crate) use live::LiveState;
use policy_pause::PolicyPause;
pub(crate) use trunkline_state::{proposal_error, refusal_error, summary, token_id};
use upload_shares::UploadShares;
use verdict_pause::VerdictPause;

use crate::threads::Threads;

/// The row in which the log keeps how far it has been applied.
const META_KEY: &[u8] = b"log position";

/// The folder for the replicated state on a real disk.
pub fn state_folder(path: PathBuf) -> Arc<dyn Folder> {
    // A backlog of contents is large and soon dropped, so compaction should not copy it.
    let options = |table| TableOptions {
        name: format!("{table:?}"),
        has_large_values: table == Table::Contents,
    };
    DiskFolder::new(path, Table::ALL.map(options).into())
}

/// What the state announces after each batch.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    pub(crate) info: StateInfo,
    pub(crate) revocations: Arc<Revocations>,
    quota_uses: Arc<BTreeMap<String, QuotaUse>>,
    /// The policies whose version is in `info`.
    policies: Arc<Policies>,
    /// Changes when a peer's snapshot replaces the state.
    pub(crate) generation: u64,
}

/// The replicated state. Cloning is cheap.
#[derive(Clone)]
pub struct State(Arc<Shared>);

struct Shared {
    folder: Arc<dyn Folder>,
    threads: Threads,
    /// `None` until the log first asks for its position, and while the state cannot be opened.
    live: RwLock<Option<Arc<LiveState>>>,
    /// Held while `live` is being opened or replaced.
    opening: Mutex<()>,
    open_count: AtomicU64,
    progress: watch::Sender<Progress>,
    backlog_shares: Mutex<BacklogShares>,
    upload_shares: Mutex<UploadShares>,
    verdict_pause: VerdictPause,
    policy_pause: PolicyPause,
    waiters: Mutex<Vec<Waiter>>,
    flush_wanted: Notify,
    flush_ended: Notify,
}

/// A call of [`State::reach`] whose condition has not been met yet.
struct Waiter {
    condition: Box<dyn Fn(&StateInfo) -> bool + Send>,
    sender: oneshot::Sender<StateInfo>,
}

impl State {
    /// The state is opened when the log first asks for its position.
    pub fn new(folder: Arc<dyn Folder>, threads: Threads) -> Self {
        State(Arc::new(Shared {
            folder,
            threads,
            live: RwLock::default(),
            opening: Mutex::default(),
            open_count: AtomicU64::new(0),
            progress: watch::Sender::default(),
            backlog_shares: Mutex::default(),
            upload_shares: Mutex::default(),
            verdict_pause: VerdictPause::default(),
            policy_pause: PolicyPause::default(),
            waiters: Mutex::default(),
            flush_wanted: Notify::new(),
            flush_ended: Notify::new(),
        }))
    }

    pub(crate) fn verdict_pause(&self) -> &VerdictPause {
        &self.0.verdict_pause
    }

    pub(crate) fn policy_pause(&self) -> &PolicyPause {
        &self.0.policy_pause
    }

    pub(crate) fn threads(&self) -> &Threads {
        &self.0.threads
    }

    /// Hold the result only for one piece of work. A failed state cannot be reopened while it is held.
    pub(crate) fn live(&self) -> io::Result<Arc<LiveState>> {
        self.0.live.read().clone().ok_or_else(|| io::Error::other("the state is not open"))
    }

    /// Reads the state off the async threads.
    pub(crate) async fn read<T: Send + 'static>(
        &self,
        work: impl FnOnce(&LiveState) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let live = self.live()?;
        self.threads().run(async move { work(&live) }).await
    }

    /// Waits until the rows are loaded for an entry whose announcement has been applied.
    pub(crate) async fn preloaded(&self, entry: Bytes) -> io::Result<()> {
        self.read(move |live| {
            live.preloads.load(live, &entry);
            Ok(())
        })
        .await
    }

    /// The state's tables. Reading them may block.
    pub fn tables(&self) -> io::Result<Arc<dyn Tables>> {
        Ok(self.live()?)
    }

    /// The head and the totals after the last batch.
    pub fn info(&self) -> StateInfo {
        self.0.progress.borrow().info
    }

    /// Whether a read or a flush has failed. The log learns of that when it next applies a batch.
    pub(crate) fn has_failed(&self) -> bool {
        self.live().is_ok_and(|live| live.check().is_err())
    }

    /// The bytes of the backlog that came with the lands of one account.
    pub(crate) fn backlog_bytes_of(&self, account: &str) -> u64 {
        self.0.backlog_shares.lock().bytes_of(account)
    }

    /// How much of its daily quota an account has used, as far as the replicas have recorded that.
    pub(crate) fn quota_bytes_of(&self, account: &str) -> u64 {
        let progress = self.0.progress.borrow();
        progress.quota_uses.get(account).map_or(0, |used| used.bytes_at(trunkline_auth::now()))
    }

    /// The bytes of one uploader's uploads that are neither stored nor expired.
    pub(crate) fn upload_bytes_of(&self, uploader: u64) -> u64 {
        self.0.upload_shares.lock().bytes_of(uploader)
    }

    /// How often the state has been opened or replaced. At any other time it only moves forward.
    pub(crate) fn open_count(&self) -> u64 {
        self.0.open_count.load(Ordering::SeqCst)
    }

    pub(crate) fn generation(&self) -> u64 {
        self.0.progress.borrow().generation
    }

    /// The purged contents after the last batch.
    pub fn tombstones(&self) -> trunkline_model::Tombstones {
        self.0.progress.borrow().revocations.1.clone()
    }

    /// See [`Folder::erasure_note`].
    pub(crate) async fn erasure_note(&self) -> io::Result<String> {
        let folder = self.0.folder.clone();
        self.threads().run(async move { folder.erasure_note() }).await
    }

    pub(crate) async fn put_erasure_note(&self, note: String) -> io::Result<()> {
        let folder = self.0.folder.clone();
        self.threads().run(async move { folder.put_erasure_note(&note) }).await
    }

    /// Fails while a database that a snapshot has replaced, or one that is being received, is on the disk.
    pub(crate) async fn check_no_replaced_database(&self) -> io::Result<()> {
        let folder = self.0.folder.clone();
        match self.threads().run(async move { folder.generations() }).await?.len() {
            ..=1 => Ok(()),
            _ => Err(io::Error::other("the state's folder holds a second database")),
        }
    }

    pub(crate) fn progress(&self) -> Progress {
        self.0.progress.borrow().clone()
    }

    /// The policies in force after the last batch, with their version.
    pub(crate) fn policies(&self) -> (Option<u64>, Arc<Policies>) {
        let progress = self.0.progress.borrow();
        (progress.info.policy_version, progress.policies.clone())
    }

    /// Wakes after every batch, once its writes can be read.
    pub(crate) fn watch(&self) -> watch::Receiver<Progress> {
        self.0.progress.subscribe()
    }

    /// Waits until the state meets a condition.
    ///
    /// The applying thread tests the condition, so it must be quick. Waking each waiter after each
    /// batch to test for itself would cost more than applying a small batch does.
    pub async fn reach(
        &self,
        condition: impl Fn(&StateInfo) -> bool + Send + 'static,
    ) -> StateInfo {
        let (sender, reached) = oneshot::channel();
        {
            let mut waiters = self.0.waiters.lock();
            let info = self.info();
            if condition(&info) {
                return info;
            }
            // Waiters that have given up must not pile up while no batch comes.
            if waiters.len() == waiters.capacity() {
                waiters.retain(|waiter| !waiter.sender.is_closed());
            }
            waiters.push(Waiter { condition: Box::new(condition), sender });
        }
        reached.await.expect("`self` keeps each waiter until its condition is met")
    }

    /// Tells at any later time what the log says about the blob stores.
    pub fn recorded_stores(&self) -> impl Fn() -> trunkline_store::Recorded + use<> {
        let progress = self.watch();
        move || {
            let info = &progress.borrow().info;
            trunkline_store::Recorded { seal: info.seal, pair: info.store_pair }
        }
    }

    fn announce(&self, progress: Progress) {
        let info = progress.info;
        self.0.progress.send_replace(progress);
        let is_over = |waiter: &mut Waiter| waiter.sender.is_closed() || (waiter.condition)(&info);
        let mut waiters = self.0.waiters.lock();
        waiters.extract_if(.., is_over).for_each(|waiter| _ = waiter.sender.send(info));
    }

    /// Moves writes from memory to the database, for as long as it is polled. Polling blocks.
    pub(crate) async fn keep_flushing(self) {
        loop {
            let _ = tokio::time::timeout(FLUSH_INTERVAL, self.0.flush_wanted.notified()).await;
            // The state remembers a failure, and the next batch reports it.
            let _ = self.live().and_then(|live| live.flush());
            self.0.flush_ended.notify_waiters();
        }
    }

    /// Whether lands are being applied faster than the database takes their writes.
    pub(crate) fn is_flush_behind(&self) -> bool {
        // Uploads pace themselves, so the memory that they may fill does not count against lands.
        self.live().is_ok_and(|live| {
            let buffered_bytes = live.unflushed_content_bytes().min(UPLOAD_BUFFER_BYTES);
            live.unflushed_bytes() > FLUSH_BEHIND_BYTES + buffered_bytes
        })
    }

    /// Waits until [`Self::is_flush_behind`] is false.
    pub(crate) async fn flush_caught_up(&self) {
        self.wait_while(|| self.is_flush_behind()).await;
    }

    /// Waits until there is memory for another upload.
    pub(crate) async fn upload_buffer_has_room(&self) {
        let is_full = |live: Arc<LiveState>| live.unflushed_content_bytes() > UPLOAD_BUFFER_BYTES;
        self.wait_while(|| self.live().is_ok_and(is_full)).await;
    }

    /// Waits for flushes for as long as a condition holds.
    async fn wait_while(&self, condition: impl Fn() -> bool) {
        loop {
            let ended = self.0.flush_ended.notified();
            if !condition() {
                return;
            }
            ended.await;
        }
    }

    /// Opens the state if it is closed or has failed. The log then replays what was not flushed.
    fn open(&self) -> io::Result<Arc<LiveState>> {
        let _opening = self.0.opening.lock();
        let mut may_be_damaged = false;
        if let Ok(live) = self.live() {
            match live.check() {
                Ok(()) => return Ok(live),
                // Reopening cures neither damage nor a program that is too old for the log.
                Err(cause)
                    if matches!(cause.kind(), ErrorKind::InvalidData | ErrorKind::Unsupported) =>
                {
                    return Err(cause);
                }
                Err(cause) => {
                    // The engine reports a bad checksum that its compaction has met as a failed write.
                    may_be_damaged = cause.kind() != ErrorKind::StorageFull;
                    *self.0.live.write() = None;
                }
            }
        }
        let generation = self.0.folder.current()?;
        self.0.folder.remove_all_but(generation)?;
        let live = LiveState::new(Database::open(&self.0.folder, generation)?)?;
        if may_be_damaged {
            live.verify_all()?;
        }
        self.adopt(live)
    }

    fn adopt(&self, live: LiveState) -> io::Result<Arc<LiveState>> {
        let info = StateInfo::read(&live)?;
        check_feature_level(info.feature_level)?;
        let progress = Progress {
            info,
            revocations: read_revocations(&live)?,
            quota_uses: Arc::new(quota_uses(&live)?),
            policies: with_edits(Arc::default(), policies_in_force(&live)?),
            generation: live.database.generation(),
        };
        let live = Arc::new(live);
        *self.0.backlog_shares.lock() = BacklogShares::default();
        *self.0.upload_shares.lock() = UploadShares::default();
        // The count rises first, so that whoever has read the new state also sees the new count.
        self.0.open_count.fetch_add(1, Ordering::SeqCst);
        let replaced = self.0.live.write().replace(live.clone());
        self.announce(progress);
        if let Some(replaced) = replaced {
            replaced.database.keep(false);
        }
        Ok(live)
    }

    fn apply_batch(&self, entries: &[Bytes], meta: Option<Bytes>) -> io::Result<Vec<Reply>> {
        self.apply_with(meta, |live| {
            let preloads = live.preloads.take(live, entries);
            counter!("trunkline_preloaded_lands_total").increment(preloads.len() as u64);
            trunkline_state::apply_preloaded(&ApplyingTables(live), entries, preloads)
        })
        .inspect(|replies| self.0.policy_pause.follow(entries, replies))
    }

    /// Makes the writes that `apply` computes, and announces their effects.
    fn apply_with(
        &self,
        meta: Option<Bytes>,
        apply: impl FnOnce(&LiveState) -> io::Result<trunkline_state::Applied>,
    ) -> io::Result<Vec<Reply>> {
        let (live, start) = (self.live()?, Instant::now());
        live.check()?;
        let mut applied = apply(&live).map_err(|cause| live.fail(cause))?;
        applied.writes.set(Table::Metadata, META_KEY, meta);
        let waiting_bytes = live.write(applied.writes);
        for entry in applied.announced_lands {
            live.preloads.announce(entry.clone());
            let live = live.clone();
            self.threads().spawn(async move { live.preloads.load(&*live, &entry) });
        }
        let stored_through = applied.info.backlog.stored_through;
        self.0.backlog_shares.lock().update(applied.queued_batches, stored_through);
        self.0.upload_shares.lock().update(applied.upload_events);

        let mut progress = self.progress();
        if progress.info.turn != applied.info.turn {
            self.0.verdict_pause.begin(start);
        }
        if progress.info.revocations_version != applied.info.revocations_version {
            progress.revocations = read_revocations(&live)?;
        }
        if progress.info.quotas_version != applied.info.quotas_version {
            progress.quota_uses = Arc::new(quota_uses(&*live)?);
        }
        progress.policies = with_edits(progress.policies, applied.policy_edits);
        if progress.info != applied.info {
            self.announce(Progress { info: applied.info, ..progress });
        }
        if live.unflushed_bytes() > UNFLUSHED_BYTES_MAX {
            live.flush()?;
        } else if waiting_bytes > FLUSH_EARLY_BYTES {
            self.0.flush_wanted.notify_one();
        }
        histogram!("trunkline_apply_seconds").record(start.elapsed());
        Ok(applied.replies)
    }

    fn install(&self, database: Database, meta: Bytes) -> io::Result<()> {
        let _opening = self.0.opening.lock();
        let live = LiveState::new(database)?;
        let mut writes = Writes::default();
        writes.set(Table::Metadata, META_KEY, Some(meta));
        live.write(writes);
        live.flush()?;

        // From here on a restart may find the new state, so this process must stop using the old one.
        live.database.keep(true);
        let made_current = self.0.folder.make_current(live.database.generation());
        let adopted = made_current.and_then(|()| self.adopt(live));
        adopted.map(drop).inspect_err(|_| *self.0.live.write() = None)
    }
}

fn read_revocations(live: &LiveState) -> io::Result<Arc<Revocations>> {
    let tombstones = trunkline_state::tombstones(live)?.into_iter().collect();
    Ok(Arc::new(Revocations(revocations(live)?, tombstones)))
}

fn with_edits(mut policies: Arc<Policies>, edits: Vec<PolicyEdit>) -> Arc<Policies> {
    for PolicyEdit { folder, text, is_imported, writer, has_checked_inputs } in edits {
        let source =
            PolicySource { is_imported, writer, has_checked_inputs: has_checked_inputs.is_some() };
        Arc::make_mut(&mut policies).set_from(source, &folder, text.as_deref());
    }
    policies
}

#[async_trait]
impl Machine for State {
    async fn meta(&self) -> io::Result<Option<Bytes>> {
        let state = self.clone();
        self.threads().run(async move { state.open()?.get(Table::Metadata, META_KEY) }).await
    }

    async fn apply(&self, commands: Vec<Bytes>, meta: Bytes) -> io::Result<Vec<Bytes>> {
        let state = self.clone();
        let apply = move || state.apply_batch(&commands, Some(meta));
        self.threads().run(async move { Ok(apply()?.iter().map(encode_reply).collect()) }).await
    }

    fn memory_bytes(&self, entry: &[u8]) -> usize {
        // `apply` reports an entry whose header cannot be read.
        let stated = EntryHeader::split(entry).map_or(0, |(header, _)| header.memory_bytes);
        entry.len().saturating_add(stated as usize)
    }

    async fn sync(&self) -> io::Result<()> {
        self.read(LiveState::flush).await
    }

    fn digest(&self) -> Digest {
        self.info().digest
    }

    async fn snapshot(&self) -> io::Result<Snapshot> {
        let (live, threads) = (self.live()?, self.threads().clone());
        let open = async move {
            let (meta, tables) = live.freeze()?;
            Ok(Snapshot { meta, chunks: snapshot::send(live, tables, &threads) })
        };
        self.threads().run(open).await
    }

    async fn stage(&self, chunks: Chunks) -> io::Result<Box<dyn StagedState>> {
        let state = self.clone();
        let receive = async move {
            // The database in use may be gone from the disk. Its number must still not be reused,
            // because dropping its handle deletes the folder of that number.
            let newest = state.0.folder.newest()?.max(state.progress().generation);
            let database = Database::open(&state.0.folder, newest + 1)?;
            database.keep(false);
            snapshot::receive(chunks, &database, Table::ALL.len()).await?;
            Ok(Box::new(ReceivedSnapshot { state, database }) as _)
        };
        self.threads().run(receive).await
    }
}

impl LandSource for State {
    fn tables(&self) -> io::Result<Arc<dyn Tables>> {
        State::tables(self)
    }

    fn generation(&self) -> u64 {
        State::generation(self)
    }

    async fn wait_until(
        &self,
        condition: impl Fn(&StateInfo) -> bool + Send + 'static,
    ) -> StateInfo {
        self.reach(condition).await
    }
}

/// A peer's snapshot that has been received, and is not installed yet.
struct ReceivedSnapshot {
    state: State,
    database: Database,
}

#[async_trait]
impl StagedState for ReceivedSnapshot {
    async fn install(self: Box<Self>, meta: Bytes) -> io::Result<()> {
        let threads = self.state.threads().clone();
        threads.run(async move { self.state.install(self.database, meta) }).await
    }
}

//! The repositories that a gateway serves, and how each one catches up with the trunk.

use std::collections::HashSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use futures::{StreamExt, TryStreamExt, stream};
use metrics::{counter, gauge};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;
use trunkline_admission::Budget;
use trunkline_follower::retry_for_ever;
use trunkline_git_format::commit::{self, GitCommit, MissingParents, is_unfinished_import};
use trunkline_git_format::{GitId, GitKind};
use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::{Error, Result, Stream};

use crate::derive::{hash_contents, patch_tree};
use crate::index::{OldHistory, fingerprint};
use crate::lands::{Land, lands_between};
use crate::limits::{
    BACKGROUND_CHECK_INTERVAL, BACKGROUND_INTERVAL, DERIVE_ALONE_FILE_BYTES, DERIVE_BATCH_BYTES,
    DERIVE_BATCH_LANDS, DERIVE_WAIT, INCOMPLETE_COMMITS_SHOWN_MAX, TURN_WAIT,
};
use crate::line::{Line, height, is_on_main};
use crate::store::{CommitRecord, LeftOut, RepositoryKey, Store};
use crate::{GitGateway, Payer};

/// The branch that stands for the trunk in every repository.
pub(crate) const MAIN_BRANCH: &str = "refs/heads/main";

const LEFT_OUT_ADVICE: &str =
    "Git refuses such a file's name. Read the file with `trunkline cat`.\n";

/// Which repository a URL names.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub(crate) enum RepositoryName {
    /// The whole trunk, with a commit for every land. Imported merges keep their ids.
    Trunk,
    /// One folder, which may be the root, with a commit for each land that changed something in it.
    Folder(RepoPath),
}

impl RepositoryName {
    /// The folder that is the repository's root.
    pub(crate) fn folder(&self) -> RepoPath {
        match self {
            RepositoryName::Trunk => RepoPath::root(),
            RepositoryName::Folder(folder) => folder.clone(),
        }
    }

    /// A hash of the name. Pushes derive their change ids from it, so it can never change.
    pub(crate) fn key(&self) -> RepositoryKey {
        let kind = [u8::from(*self != RepositoryName::Trunk)];
        let hash = blake3::hash(&[&kind, self.folder().as_bytes()].concat());
        *hash.as_bytes().first_chunk().expect("a hash has 32 bytes")
    }
}

/// How far a repository has been derived.
#[derive(Clone, Default)]
pub(crate) struct Progress {
    /// Every land up to this number has been considered.
    pub(crate) through: Seq,
    /// The tree at that number. It differs from the tip's tree only inside an unfinished import.
    pub(crate) tree: Option<GitId>,
    pub(crate) tip: Option<CommitRecord>,
    /// The files that the parts of an unfinished import have left out.
    pub(crate) left_out: Option<LeftOut>,
}

/// An open repository.
/// Only its commits are stored, and its progress is recomputed from the newest one. If a repository
/// is opened twice, both copies write the same rows, which does no harm.
pub(crate) struct Repository {
    pub(crate) name: RepositoryName,
    pub(crate) key: RepositoryKey,
    pub(crate) store: Arc<Store>,
    /// Set if the store did not start at the first land, and so may lack older commits and trees.
    pub(crate) old_history: Option<Arc<OldHistory>>,
    /// Cancelled when the background has left this repository for its successor.
    replaced: CancellationToken,
    progress: watch::Sender<Progress>,
    /// Held by the request that is deriving, so that other requests wait and do not repeat its work.
    turn: tokio::sync::Mutex<()>,
    /// Like `turn`, for the list of branches and tags.
    pub(crate) listing_turn: tokio::sync::Mutex<()>,
    /// Held while a draft or a candidate is given its line.
    pub(crate) adding_layer: parking_lot::Mutex<()>,
    /// Held while a land is applied, since a request without the turn may apply the same land.
    applying: parking_lot::Mutex<()>,
    /// A head that a request has waited for in vain, and towards which the background works.
    overdue_head: AtomicU64,
    /// The replicas are known to have recorded the offer of this land.
    pub(crate) recorded_offer: tokio::sync::Mutex<Seq>,
}

/// A folder's repository that the background must bring up to date, with its place among those.
pub(crate) type OverdueFolder = (Arc<Repository>, OwnedSemaphorePermit);

impl GitGateway {
    /// The repository as far as it has been derived.
    pub(crate) async fn open(
        &self,
        payer: &Payer,
        name: &RepositoryName,
    ) -> Result<Arc<Repository>> {
        let RepositoryName::Folder(folder) = name else { return self.trunk_repository().await };
        if let Some(repository) = self.folders.get(folder) {
            return Ok(repository);
        }
        // Concurrent requests each do this, so that none waits for a caller whose share is used up.
        let (store, key) = (self.store.clone(), name.key());
        let tip = payer.compute(move || store.tip(key)).await?;
        if let Some(tip) = &tip {
            self.trunk.check_landed(&payer.client, tip).await?;
        }
        let repository = Repository::new(name.clone(), self.store.clone(), tip, None);
        self.folders.get_or_insert_with(folder, || Ok(Arc::new(repository)))
    }

    async fn trunk_repository(&self) -> Result<Arc<Repository>> {
        self.store.check_has_database()?;
        self.trunk_is_used.notify_one();
        self.while_preparing("the newest tree", async {
            let mut current = self.trunk_repository.subscribe();
            let opened = current.wait_for(Option::is_some).await.ok().and_then(|open| open.clone());
            Ok(opened.expect("the gateway holds the sender"))
        })
        .await
    }

    /// Bounds a request's wait for work whose progress is kept.
    pub(crate) async fn while_preparing<T>(
        &self,
        what: &str,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        timeout(DERIVE_WAIT, self.store.unless_discarded(work)).await.map_err(|_| {
            Error::unavailable(format!(
                "the gateway is preparing {what} of this repository; try again, and it will go on from there"
            ))
        })?
    }

    /// The repository with every land that was acknowledged before this call.
    pub(crate) async fn open_current(
        &self,
        payer: &Payer,
        name: &RepositoryName,
    ) -> Result<Arc<Repository>> {
        let head = self.trunk.confirmed_head(&payer.client).await?;
        let repository = self.open(payer, name).await?;
        self.within_derive_wait(&repository, head, self.advance(payer, &repository, head)).await?;
        Ok(repository)
    }

    /// Returns once the repository has reached `seq`. The payer derives any repository that the
    /// background does not.
    pub(crate) async fn advance(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        seq: Seq,
    ) -> Result<()> {
        let derive = async {
            if repository.name == RepositoryName::Trunk {
                repository.replaced.cancelled().await;
            }
            self.catch_up(payer, repository, seq).await
        };
        tokio::select! {
            biased;
            () = repository.reach(seq) => Ok(()),
            outcome = derive => outcome,
        }
    }

    /// Bounds a wait for a repository that is on its way to `head`.
    pub(crate) async fn within_derive_wait(
        &self,
        repository: &Repository,
        head: Seq,
        wait: impl Future<Output = Result<()>>,
    ) -> Result<()> {
        timeout(DERIVE_WAIT, self.store.unless_discarded(wait)).await.map_err(|_| {
            Error::unavailable(format!(
                "the gateway is preparing this repository, and has reached land {} of {head}; \
                 try again, and it will go on from there",
                repository.through()
            ))
        })?
    }

    async fn catch_up(&self, payer: &Payer, repository: &Arc<Repository>, head: Seq) -> Result<()> {
        let _turn = tokio::select! {
            biased;
            () = repository.reach(head) => return Ok(()),
            turn = repository.turn.lock() => Some(turn),
            // The request that has the turn may be waiting for its own caller's share of this node.
            () = repository.stall() => None,
        };
        // Also derive the lands that have arrived meanwhile, because the waiting requests need them.
        let (after, head) = (repository.through(), head.max(self.trunk.head()));
        let mut lands = lands_between(&self.trunk, payer, &repository.name, after, head).await;
        let mut held_back = None;
        loop {
            let batch =
                next_hashed_batch(&repository.store, payer, &mut lands, &mut held_back).await?;
            if batch.is_empty() {
                repository.progress.send_modify(|it| it.through = it.through.max(head));
                return Ok(());
            }
            let repository = repository.clone();
            payer.compute(move || batch.iter().try_for_each(|land| repository.apply(land))).await?;
        }
    }

    /// Lets a repository go on towards a head that a request has stopped waiting for. If too many
    /// folders are behind, this one advances only while requests wait for it.
    pub(crate) fn continue_in_background(&self, repository: &Arc<Repository>, head: Seq) {
        if repository.is_overdue() {
            return;
        }
        if repository.name == RepositoryName::Trunk {
            repository.overdue_head.store(head.0, Ordering::Relaxed);
        } else if let Ok(place) = self.overdue_places.clone().try_acquire_owned() {
            repository.overdue_head.store(head.0, Ordering::Relaxed);
            // The receiver ends only with the gateway.
            let _ = self.overdue_folders.send((repository.clone(), place));
        }
    }

    /// Runs for as long as the gateway does.
    pub(crate) async fn derive_overdue_folders(
        self: Arc<Self>,
        mut folders: mpsc::UnboundedReceiver<OverdueFolder>,
    ) {
        let gateway = &self;
        let derive = |(repository, place): OverdueFolder| async move {
            let payer = gateway.own_payer();
            if let Err(error) = gateway.catch_up(&payer, &repository, gateway.trunk.head()).await {
                tracing::warn!(%error, "cannot derive a folder's repository; its next fetch retries");
            }
            repository.overdue_head.store(0, Ordering::Relaxed);
            drop(place);
        };
        stream::poll_fn(|task| folders.poll_recv(task)).for_each_concurrent(None, derive).await;
    }

    pub(crate) fn own_payer(&self) -> Payer {
        let land_readers = Arc::new(Semaphore::new(1));
        Payer { client: self.client.clone(), budget: Budget::unlimited(), land_readers }
    }

    /// Keeps the whole trunk's repository near the head, once it has been used. Every land adds
    /// a commit to that repository, which is too much work to charge to requests. So only this task
    /// derives it.
    pub(crate) async fn keep_trunk_current(self: Arc<Self>) {
        self.trunk_is_used.notified().await;
        let open_store = || async {
            let main = self.store.clone();
            self.own_payer().compute(move || main.open_trunk_store()).await
        };
        let store = retry_for_ever("open the trunk's database", open_store).await;
        let start = || pause_after_error(self.start_trunk(&store));
        let mut repository = Arc::new(retry_for_ever("start the trunk's repository", start).await);
        drop(store);
        loop {
            repository.store.become_sibling();
            self.trunk_repository.send_replace(Some(repository.clone()));
            let successor = tokio::select! {
                successor = self.keep_index_current(&repository) => successor,
                never = self.derive_for_ever(&repository) => match never {},
            };
            std::mem::replace(&mut repository, Arc::new(successor)).replaced.cancel();
        }
    }

    async fn derive_for_ever(&self, repository: &Arc<Repository>) -> Infallible {
        let payer = self.own_payer();
        let derive = async {
            loop {
                self.trunk.reach(repository.through().next()).await;
                let catch_up =
                    || pause_after_error(self.catch_up(&payer, repository, self.trunk.head()));
                retry_for_ever("derive the trunk's repository", catch_up).await;
                self.report_lag(repository);
                sleep(BACKGROUND_INTERVAL).await;
            }
        };
        let report = async {
            loop {
                self.report_lag(repository);
                sleep(BACKGROUND_CHECK_INTERVAL).await;
            }
        };
        tokio::select! { never = derive => never, never = report => never }
    }

    fn report_lag(&self, repository: &Repository) {
        let lag = self.trunk.head().0.saturating_sub(repository.through().0);
        gauge!("trunkline_git_trunk_lag").set(lag as f64);
    }
}

/// An attempt may have fetched much before it failed, so the next one must not follow at once.
async fn pause_after_error<T>(attempt: impl Future<Output = Result<T>>) -> Result<T> {
    let outcome = attempt.await;
    if outcome.is_err() {
        sleep(BACKGROUND_CHECK_INTERVAL).await;
    }
    outcome
}

/// Like [`next_batch`], and gives the files of those lands their Git ids.
pub(crate) async fn next_hashed_batch(
    store: &Arc<Store>,
    payer: &Payer,
    lands: &mut Stream<Land>,
    held_back: &mut Option<Land>,
) -> Result<Vec<Land>> {
    let batch = next_batch(lands, held_back).await?;
    let changes = batch.iter().flat_map(|land| &land.changes);
    let files: HashSet<_> = changes.filter_map(|change| change.file).collect();
    if !files.is_empty() {
        hash_contents(store, payer, files).await?;
    }
    Ok(batch)
}

/// The next lands whose contents are hashed together. A land with large files is a batch of its own,
/// so that the lands before it do not wait for it. Until then it stays in `held_back`.
async fn next_batch(lands: &mut Stream<Land>, held_back: &mut Option<Land>) -> Result<Vec<Land>> {
    if let Some(land) = held_back.take() {
        return Ok(vec![land]);
    }
    let (mut batch, mut bytes) = (Vec::new(), 0);
    while batch.len() < DERIVE_BATCH_LANDS
        && bytes < DERIVE_BATCH_BYTES
        && let Some(land) = lands.try_next().await?
    {
        let files = land.changes.iter().filter_map(|change| change.file);
        if files.map(|file| file.size).fold(0, u64::saturating_add) > DERIVE_ALONE_FILE_BYTES {
            match batch.is_empty() {
                true => batch.push(land),
                false => *held_back = Some(land),
            }
            break;
        }
        bytes += land.memory_bytes();
        batch.push(land);
    }
    Ok(batch)
}

impl Repository {
    pub(crate) fn new(
        name: RepositoryName,
        store: Arc<Store>,
        tip: Option<CommitRecord>,
        old_history: Option<Arc<OldHistory>>,
    ) -> Self {
        let (through, tree) = tip.as_ref().map(|tip| (tip.seq, tip.tree)).unzip();
        let progress = Progress { through: through.unwrap_or_default(), tree, tip, left_out: None };
        Repository {
            key: name.key(),
            name,
            store,
            old_history,
            replaced: CancellationToken::new(),
            progress: watch::Sender::new(progress),
            turn: Default::default(),
            listing_turn: Default::default(),
            adding_layer: Default::default(),
            applying: Default::default(),
            overdue_head: Default::default(),
            recorded_offer: Default::default(),
        }
    }

    /// Every land up to this number has been considered.
    pub(crate) fn through(&self) -> Seq {
        self.progress.borrow().through
    }

    /// [`Self::through`] and [`Self::tip`] at one moment.
    pub(crate) fn through_and_tip(&self) -> (Seq, Option<CommitRecord>) {
        let progress = self.progress.borrow();
        (progress.through, progress.tip.clone())
    }

    /// Whether a request has waited in vain for a head that the repository still lacks.
    pub(crate) fn is_overdue(&self) -> bool {
        self.through().0 < self.overdue_head.load(Ordering::Relaxed)
    }

    /// Waits until every land up to this number has been considered.
    pub(crate) async fn reach(&self, seq: Seq) {
        let _ = self.progress.subscribe().wait_for(|progress| progress.through >= seq).await;
    }

    /// Waits until the newest commit is of a later land than this.
    pub(crate) async fn pass(&self, seq: Seq) {
        let is_past = |progress: &Progress| progress.tip.as_ref().is_some_and(|tip| tip.seq > seq);
        let _ = self.progress.subscribe().wait_for(is_past).await;
    }

    /// Waits until the repository has made no progress for a while.
    async fn stall(&self) {
        let mut progress = self.progress.subscribe();
        while timeout(TURN_WAIT, progress.changed()).await.is_ok() {}
    }

    /// The newest commit, unless the repository is empty.
    pub(crate) fn tip(&self) -> Option<CommitRecord> {
        self.progress.borrow().tip.clone()
    }

    /// If this is a folder that holds no files, its newest commit and a number up to which that holds.
    pub(crate) fn empty_through(&self) -> Option<(Option<GitId>, Seq)> {
        let Progress { through, tree, tip, .. } = &*self.progress.borrow();
        let is_empty =
            tree.is_none_or(|tree| GitId::of(GitKind::Tree, &[]).is_ok_and(|it| it == tree));
        (is_empty && self.name != RepositoryName::Trunk)
            .then(|| (tip.as_ref().map(|it| it.id), *through))
    }

    /// The commit at a position up to the tip's. This blocks, as do the methods below.
    pub(crate) fn commit(&self, position: u64) -> Result<CommitRecord> {
        match (self.store.find_commit(self.key, position)?, &self.old_history) {
            (None, Some(old)) if old.has(position) => old.fetch_commit(position),
            (found, _) => self.store.required(found),
        }
    }

    /// The commit before this one, unless this is the first.
    pub(crate) fn parent(&self, commit: &CommitRecord) -> Result<Option<CommitRecord>> {
        let parent = Line::of(commit).position(height(commit.position) - 1);
        (parent > 0).then(|| self.commit(parent)).transpose()
    }

    pub(crate) fn parent_tree(&self, commit: &CommitRecord) -> Result<Option<GitId>> {
        Ok(self.parent(commit)?.map(|parent| parent.tree))
    }

    /// Every position of a commit, in order. So its position on `main` comes first.
    pub(crate) fn positions(&self, id: GitId) -> Result<Vec<u64>> {
        Ok(self
            .position(id)?
            .into_iter()
            .chain(self.store.branch_positions(self.key, id)?)
            .collect())
    }

    /// The position of a commit, if `main` has that commit.
    pub(crate) fn position(&self, id: GitId) -> Result<Option<u64>> {
        self.store.position(self.key, id)
    }

    /// Tells the user which files the commits after `after` and up to `through` leave out.
    pub(crate) fn describe_left_out(&self, after: u64, mut through: u64) -> Result<String> {
        let mut lines = Vec::new();
        while through > after {
            let position = self.commit(through)?.newest_incomplete;
            if position <= after {
                break;
            }
            if lines.len() == INCOMPLETE_COMMITS_SHOWN_MAX {
                lines.push("Older commits leave out files too.\n".into());
                break;
            }
            let CommitRecord { seq, left_out, .. } = self.commit(position)?;
            let LeftOut { first, count } = self.store.required(left_out)?;
            let others = if count > 1 { format!(" and {} more", count - 1) } else { String::new() };
            lines
                .push(format!("Warning: the commit of land {seq} leaves out {first:?}{others}.\n"));
            through = position - 1;
        }
        if !lines.is_empty() {
            lines.push(LEFT_OUT_ADVICE.into());
        }
        Ok(lines.concat())
    }

    /// Applies the next land, whose contents have been hashed.
    fn apply(&self, land: &Land) -> Result<()> {
        let _applying = self.applying.lock();
        let progress = self.progress.borrow().clone();
        if land.summary.seq > progress.through {
            self.progress.send_replace(self.extend(Line::default(), progress, land)?);
        }
        Ok(())
    }

    /// Stores the commit of the next land of `main` or of a branch.
    pub(crate) fn extend(&self, line: Line, progress: Progress, land: &Land) -> Result<Progress> {
        let (Progress { tree, mut tip, mut left_out, .. }, Land { summary, changes, .. }) =
            (progress, land);
        let (tree, mut written) =
            patch_tree(&self.store, tree, &self.name.folder(), changes, &mut left_out)?;
        let is_trunk = self.name == RepositoryName::Trunk;
        let tree_count = written.iter().filter(|(kind, _)| *kind == GitKind::Tree).count() as u64;
        let position = line.position(tip.as_ref().map_or(0, |parent| height(parent.position)) + 1);
        let put_fingerprints = |objects: &[(GitKind, GitId)]| {
            let objects = Vec::from_iter(objects.iter().map(|(kind, id)| fingerprint(*kind, *id)));
            self.store.put_fingerprints(position, summary.seq, &objects)
        };
        if is_trunk && is_unfinished_import(&summary.header) {
            put_fingerprints(&written)?;
        } else {
            let missing = if is_trunk { MissingParents::Allowed } else { MissingParents::Refused };
            let new = commit::derive(&summary.header, tree, tip.as_ref().map(|it| it.id), missing);
            let older_incomplete = tip.as_ref().map_or(0, |parent| parent.newest_incomplete);
            let (boundary, trees, files) = tip.map_or((0, 0, 0), |parent| {
                (parent.boundary, parent.trees_written, parent.files_written)
            });
            let record = CommitRecord {
                fork: (!is_on_main(position)).then_some(line.fork),
                position,
                seq: summary.seq,
                land: summary.id,
                id: new.id,
                tree,
                time: GitCommit::parse(&new.bytes).map_or(summary.header.time, |it| it.time),
                boundary: if new.is_boundary { position } else { boundary },
                trees_written: trees + tree_count,
                files_written: files + changes.iter().filter(|it| it.file.is_some()).count() as u64,
                bytes: new.bytes.into(),
                newest_incomplete: if left_out.is_some() { position } else { older_incomplete },
                left_out: left_out.take(),
            };
            if is_trunk {
                written.extend(
                    new.original_id.into_iter().chain([new.id]).map(|id| (GitKind::Commit, id)),
                );
                put_fingerprints(&written)?;
            }
            self.store.put_commit(self.key, &record, new.original_id)?;
            counter!("trunkline_git_commits_derived_total").increment(1);
            tip = Some(record);
        }
        Ok(Progress { through: summary.seq, tree: Some(tree), tip, left_out })
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use tokio_util::sync::CancellationToken;
    use trunkline_git_format::Collision;
    use trunkline_model::{
        Change, ChangeId, ChangesetId, Header, Mode, Timestamp, TrunkId, pack_content,
    };
    use trunkline_protocol::Summary;

    use super::*;
    use crate::store::Batch;

    /// A repository with one land for each path, whose file has this result of hashing.
    pub(crate) fn repository_of(
        folder: &std::path::Path,
        files: &[(&str, Result<GitId, Collision>)],
    ) -> Repository {
        let store = Store::new(folder, TrunkId([1; 16]), 1 << 20, CancellationToken::new());
        store.open_database().unwrap();
        let repository = Repository::new(RepositoryName::Trunk, Arc::new(store), None, None);
        for (seq, (path, hashed)) in (1..).zip(files) {
            let (file, mut batch) = (pack_content(path.as_bytes(), Mode::File).0, Batch::default());
            batch.put_blob(file, *hashed);
            repository.store.write(batch).unwrap();
            let header = Header {
                change_id: ChangeId::new(*path).unwrap(),
                author: "ada".into(),
                landed_by: "ada".into(),
                time: Timestamp(0),
                message: String::new(),
                extensions: Default::default(),
            };
            let land = Land {
                summary: Summary { seq: Seq(seq), id: ChangesetId::ROOT, header, change_count: 1 },
                changes: vec![Change::write(path.parse().unwrap(), file)],
                memory: Budget::unlimited().try_reserve(0).unwrap(),
            };
            repository.apply(&land).unwrap();
        }
        repository
    }

    #[test]
    fn a_file_whose_name_git_refuses_is_named_to_clients_that_lack_its_commit() {
        let folder = tempfile::tempdir().unwrap();
        let files =
            ["a", "git~1", "c"].map(|path| (path, GitId::of(GitKind::Blob, path.as_bytes())));
        let repository = repository_of(folder.path(), &files);
        let describe = |after, through| repository.describe_left_out(after, through).unwrap();
        assert!(describe(0, 3).contains(r#"land 2 leaves out "git~1"."#), "{}", describe(0, 3));
        assert_eq!((describe(0, 1), describe(2, 3)), Default::default());
    }
}

//! Gets the tree nodes for one request's walk, and bounds the work of that walk.
//!
//! A walk uses the nodes that are at hand, and starts over once the missing ones have been fetched. A
//! path can be 2,000 folders deep, so a wide walk could start over 2,000 times. A replica therefore
//! reads a missing node from its disk on the spot. A regional cache narrows the page instead.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};

use trunkline_admission::Permit;
use trunkline_model::{MissingNodes, TreeFetcher, TreeId, TreeLevel, TreeNode, TreeSource};
use trunkline_protocol::{Error, Result};

use crate::Repo;

/// A page ends once its walk has read this many nodes. An ordinary page of any size reads fewer.
const PAGE_NODES_MAX: usize = 400_000;
/// No ordinary tree takes this many attempts, even on an empty cache.
const WIDE_ATTEMPTS_MAX: usize = 48;
/// After those attempts, a page follows only this many paths further down.
const NARROW_PAGE_PATHS: usize = 8;
/// At most this many nodes are fetched ahead of a walk. A full page of ordinary folders has half as many.
const AHEAD_NODES_MAX: usize = 1 << 16;

/// The tree nodes that one request can read. The request holds the nodes that it has fetched, so they
/// stay available even if the service's cache evicts them.
pub(crate) struct RequestTrees {
    repo: Repo,
    /// Whether the walk runs on a thread of its own, where it may wait for the disk.
    may_block: bool,
    fetched: HashMap<TreeId, Arc<TreeNode>>,
    memory: Option<Permit>,
    /// How many nodes were held when `memory` was last brought up to date.
    charged_count: usize,
    failed_attempts: usize,
    page_paths_max: usize,
    attempt: Attempt,
    /// Whether the attempt need not find all missing nodes, because the levels will.
    ends_at_a_miss: bool,
}

/// How far the current attempt has come.
#[derive(Default)]
struct Attempt {
    nodes_read: AtomicUsize,
    has_missed_a_node: AtomicBool,
    /// The paths that were found before any node was missing.
    certain_paths: AtomicUsize,
}

impl RequestTrees {
    pub(crate) fn new(repo: &Repo) -> Self {
        RequestTrees {
            repo: repo.clone(),
            may_block: false,
            fetched: HashMap::new(),
            memory: None,
            charged_count: 0,
            failed_attempts: 0,
            page_paths_max: usize::MAX,
            attempt: Attempt::default(),
            ends_at_a_miss: false,
        }
    }

    /// How many of `limit` paths this attempt may put on its page.
    pub(crate) fn page_limit(&self, limit: usize) -> usize {
        limit.min(self.page_paths_max)
    }

    /// Counts paths that the walk has found, and tells whether the page may go on.
    pub(crate) fn add_paths(&self, count: usize) -> bool {
        let Attempt { nodes_read, has_missed_a_node, certain_paths } = &self.attempt;
        if !has_missed_a_node.load(Relaxed) {
            certain_paths.fetch_add(count, Relaxed);
        } else if self.ends_at_a_miss {
            return false;
        }
        nodes_read.load(Relaxed) < PAGE_NODES_MAX
    }

    /// Fetches the nodes that an attempt has missed, and prepares the next attempt.
    async fn retry_with(&mut self, ids: Vec<TreeId>) -> Result<()> {
        let certain_paths = std::mem::take(&mut self.attempt).certain_paths.into_inner();
        self.failed_attempts += 1;
        let is_narrow = self.failed_attempts >= WIDE_ATTEMPTS_MAX;
        if is_narrow {
            self.page_paths_max = self.page_limit(certain_paths.max(NARROW_PAGE_PATHS));
        }
        let nodes = self.fetch(ids).await?;
        self.fetched.extend(nodes);
        // Charging looks at every held node, which a narrow walk cannot afford for its few new ones.
        if !is_narrow || self.fetched.len() > self.charged_count + self.charged_count / 16 {
            self.charge()?;
        }
        Ok(())
    }

    /// Fetches the missing nodes of this level and of those beneath it.
    async fn fetch_levels(&mut self, mut level: TreeLevel<'_>) -> Result<()> {
        let mut nodes_left = AHEAD_NODES_MAX;
        for _ in 0..WIDE_ATTEMPTS_MAX {
            let mut missing: Vec<_> =
                level.ids().filter(|id| self.in_memory(*id).is_none()).collect();
            if !missing.is_empty() {
                missing.sort_unstable();
                missing.dedup();
                let nodes = self.fetch(missing).await?;
                self.fetched.extend(nodes);
                self.charge()?;
            }
            nodes_left -= level.ids().len();
            let pieces = self.repo.service().manifest_pieces();
            let has_piece = |id, prefix_len| {
                pieces.is_some_and(|pieces| pieces.contains_key(&(id, prefix_len)))
            };
            level = level.next(self, nodes_left, has_piece);
            if level.ids().len() == 0 {
                break;
            }
            // A level takes milliseconds, on a thread that also forwards lands.
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    fn in_memory(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        self.fetched.node(id).or_else(|| self.repo.service().node(id))
    }

    /// The request pays only for the nodes that the service's cache has dropped, because the others
    /// exist once, however many requests hold them. It does not wait, because it holds them already.
    fn charge(&mut self) -> Result<()> {
        let dropped =
            self.fetched.iter().filter(|(id, _)| self.repo.service().node(**id).is_none());
        let bytes = dropped.map(|(_, node)| node.memory_bytes()).sum();
        (self.memory, self.charged_count) = (None, self.fetched.len());
        self.memory =
            (bytes > 0).then(|| self.repo.context().budget.try_reserve(bytes)).transpose()?;
        Ok(())
    }
}

impl TreeSource for RequestTrees {
    fn node(&self, id: TreeId) -> Option<Arc<TreeNode>> {
        let from_disk = || self.may_block.then(|| self.repo.service().read_tree_node(id))?;
        let node = self.in_memory(id).or_else(from_disk);
        self.attempt.nodes_read.fetch_add(1, Relaxed);
        if node.is_none() {
            self.attempt.has_missed_a_node.store(true, Relaxed);
        }
        node
    }
}

impl TreeFetcher for RequestTrees {
    type Error = Error;

    async fn fetch(&self, ids: Vec<TreeId>) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        self.repo.service().trees(self.repo.context(), ids).await.map_err(Error::of_landed_object)
    }
}

impl Repo {
    /// Like `model::resolve`, for a walk along one path. The caller pays for the nodes that it holds.
    pub(crate) async fn resolve_in_task<T>(
        &self,
        walk: impl Fn(&RequestTrees) -> Result<T, MissingNodes>,
    ) -> Result<T> {
        let mut trees = RequestTrees::new(self);
        loop {
            match walk(&trees) {
                Ok(found) => return Ok(found),
                Err(MissingNodes(ids)) => trees.retry_with(ids).await?,
            }
        }
    }

    /// Like `model::resolve`, with each attempt on one of the caller's threads, for a walk that may
    /// visit a great many files.
    pub(crate) async fn resolve_on_thread<T: Send + 'static>(
        &self,
        walk: impl Fn(&RequestTrees) -> Result<T, MissingNodes> + Send + 'static,
    ) -> Result<T> {
        self.resolve_with_levels(None, walk).await
    }

    /// Like [`Self::resolve_on_thread`]. If the first attempt misses a node, the levels from `top` down
    /// are fetched before the second.
    pub(crate) async fn resolve_with_levels<T: Send + 'static>(
        &self,
        mut top: Option<TreeLevel<'_>>,
        walk: impl Fn(&RequestTrees) -> Result<T, MissingNodes> + Send + 'static,
    ) -> Result<T> {
        let mut state = (walk, RequestTrees { may_block: true, ..RequestTrees::new(self) });
        loop {
            let outcome;
            state.1.ends_at_a_miss = top.is_some();
            (outcome, state) = self.context().compute(|| Ok((state.0(&state.1), state))).await?;
            match outcome {
                Ok(found) => return Ok(found),
                Err(MissingNodes(ids)) => state.1.retry_with(ids).await?,
            }
            if let Some(top) = top.take() {
                state.1.fetch_levels(top).await?;
                state.1.attempt = Attempt::default();
            }
        }
    }
}

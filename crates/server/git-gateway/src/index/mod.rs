//! Lets the whole trunk's repository start at a recent commit, and get older commits when they are needed.
//!
//! A commit's id depends on every content that ever landed, so the gateways share their commits in the
//! replicas' [Git index](trunkline_protocol::GitIndexRequest). This file reads commits from it, `objects`
//! builds their trees, and `upkeep` chooses the start and adds to the index.
//!
//! Nothing from the index is stored unchecked. A commit must follow from its land's header, its tree's id
//! and its parent. A tree is built from the trunk's own files, and must have the id that its commit names.
//! If either check fails, the index is emptied, and every gateway that relied on it starts afresh.

mod objects;
mod upkeep;

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use metrics::counter;
use minicbor::{Decode, Encode};
use quick_cache::sync::Cache;
use tokio::runtime::Handle;
use trunkline_client::Client;
use trunkline_git_format::commit::{self, GitCommit, MissingParents};
use trunkline_git_format::{GitId, GitKind};
use trunkline_protocol::{Error, GitIndexReply, GitIndexRequest, IndexedCommit, Result, Summary};

use crate::Payer;
use crate::limits::{INDEX_CALLS_AT_ONCE, INDEX_PAGE_COMMITS, SEARCHED_COMMITS_MAX};
use crate::line::{Line, branch_bits, height, is_on_main};
use crate::repository::{Repository, RepositoryName};
use crate::store::{CommitRecord, LeftOut, RepositoryKey, Store};

/// What the index held when a database was started. The gateway derives all later commits itself.
#[derive(Clone, Encode, Decode)]
pub(crate) struct IndexedTips {
    #[n(0)]
    epoch: u64,
    /// The newest position of `main` and of each branch, by its [`branch_bits`].
    #[n(1)]
    positions: BTreeMap<u64, u64>,
}

/// The part of a repository that is read from the index.
pub(crate) struct OldHistory {
    tips: IndexedTips,
    key: RepositoryKey,
    store: Arc<Store>,
    /// Has the gateway's own token.
    own_payer: Payer,
    runtime: Handle,
    /// The ids that have been looked up. The answer never changes, because `tips` does not.
    searched: Cache<GitId, ()>,
}

/// What the index keeps of an object: its kind, and the first five bytes of its id.
pub(crate) fn fingerprint(kind: GitKind, id: GitId) -> u64 {
    id.0[..5].iter().fold(kind as u64, |sum, byte| sum << 8 | u64::from(*byte))
}

impl Repository {
    /// After this, [`Self::positions`] knows those of the ids that are old commits.
    pub(crate) async fn find_old_commits(&self, payer: &Payer, ids: Vec<GitId>) -> Result<()> {
        let Some(old) = &self.old_history else { return Ok(()) };
        let own = old.clone();
        let ids = payer.compute(move || own.worth_a_search(ids)).await?;
        let positions = old.search(payer, GitKind::Commit, ids.iter().map(|id| [*id; 2]).collect());
        old.load_commits(payer, positions.await?).await?;
        ids.into_iter().for_each(|id| old.searched.insert(id, ()));
        Ok(())
    }

    /// Stores some of the old commits whose ids, or whose original ids, are in this range.
    pub(crate) async fn find_old_commits_in(&self, payer: &Payer, range: [GitId; 2]) -> Result<()> {
        let Some(old) = &self.old_history else { return Ok(()) };
        old.load_commits(payer, old.search(payer, GitKind::Commit, vec![range]).await?)
            .await
            .map(drop)
    }

    /// Saves [`Self::commit`] a round trip for each of these positions.
    pub(crate) async fn prefetch_commits(&self, payer: &Payer, positions: Vec<u64>) -> Result<()> {
        let Some(old) = &self.old_history else { return Ok(()) };
        old.load_commits(payer, positions).await.map(drop)
    }
}

impl OldHistory {
    fn new(tips: IndexedTips, store: Arc<Store>, own_payer: Payer) -> Arc<Self> {
        let (key, searched) = (RepositoryName::Trunk.key(), Cache::new(SEARCHED_COMMITS_MAX));
        Arc::new(OldHistory { tips, key, store, own_payer, runtime: Handle::current(), searched })
    }

    /// The old part of some positions on one branch.
    fn part_of(&self, Range { start, end }: Range<u64>) -> Range<u64> {
        let tip = self.tips.positions.get(&branch_bits(start));
        start.max(1)..end.min(tip.map_or(0, |tip| tip.saturating_add(1)))
    }

    pub(crate) fn has(&self, position: u64) -> bool {
        !self.part_of(position..position.saturating_add(1)).is_empty()
    }

    /// A commit that the store lacks. This blocks for a round trip.
    pub(crate) fn fetch_commit(self: &Arc<Self>, position: u64) -> Result<CommitRecord> {
        // A walk back through the history would otherwise take a round trip for each commit.
        let is_walk = self.store.find_commit(self.key, position + 1)?.is_some();
        let first =
            position.saturating_sub(if is_walk { INDEX_PAGE_COMMITS as u64 / 4 } else { 0 });
        let own = self.clone();
        let load = async move {
            own.load_commits(&own.own_payer, (first..=position).collect()).await?;
            own.commit(&own.own_payer, position).await
        };
        let stopping = |_| Error::unavailable("this gateway is stopping; try again");
        futures::executor::block_on(self.runtime.spawn(load)).map_err(stopping)?
    }

    fn worth_a_search(&self, ids: Vec<GitId>) -> Result<Vec<GitId>> {
        // One commit can be on several branches, but it has the same height on all of them.
        let height_max = self.tips.positions.values().copied().map(height).max().unwrap_or(0);
        keep_if(ids, |id| {
            Ok(!self.searched.contains_key(&id)
                && self.store.position(self.key, id)?.is_none_or(|known| known <= height_max)
                && !self.store.has_object(id)?)
        })
    }

    async fn ask(&self, payer: &Payer, request: GitIndexRequest) -> Result<GitIndexReply> {
        let reply = payer.client.git_index(request).await?;
        self.check_epoch(reply.epoch).map(|()| reply)
    }

    fn check_epoch(&self, epoch: u64) -> Result<()> {
        match epoch == self.tips.epoch {
            true => Ok(()),
            false => Err(self.store.discard("the Git index that it started from has been emptied")),
        }
    }

    async fn reject(&self, position: u64) -> Error {
        reject_index(&self.own_payer.client, &self.store, self.tips.epoch, position).await
    }

    /// The old commits that may have brought an object with an id in one of these ranges, oldest first.
    async fn search(
        &self,
        payer: &Payer,
        kind: GitKind,
        ranges: Vec<[GitId; 2]>,
    ) -> Result<Vec<u64>> {
        let to_fingerprints = |ends: [GitId; 2]| ends.map(|id| fingerprint(kind, id)).into();
        let mut ranges: Vec<(u64, u64)> = ranges.into_iter().map(to_fingerprints).collect();
        // Neighbouring fingerprints share their rows in the index.
        ranges.sort_unstable();
        let calls = ranges.chunks(GitIndexRequest::RANGES_MAX).map(<[_]>::to_vec);
        let mut positions = stream::iter(Vec::from_iter(calls))
            .map(|ranges| self.ask(payer, GitIndexRequest::Find(ranges)))
            .buffered(INDEX_CALLS_AT_ONCE)
            .map_ok(|reply| reply.positions)
            .try_concat()
            .await?;
        positions.retain(|position| self.has(*position));
        positions.sort_unstable();
        positions.dedup();
        Ok(positions)
    }

    /// Stores the commits at these old positions, all of which must exist.
    async fn require_commits(&self, payer: &Payer, positions: Vec<u64>) -> Result<()> {
        match self.load_commits(payer, positions).await? {
            Some(absent) => Err(self.reject(absent).await),
            None => Ok(()),
        }
    }

    /// Stores those of the commits at these positions that are old. Gives a position that has no commit, if
    /// there is one. It may lie before its branch's first commit.
    async fn load_commits(&self, payer: &Payer, mut positions: Vec<u64>) -> Result<Option<u64>> {
        positions.retain(|position| self.has(*position));
        if positions.is_empty() {
            return Ok(None);
        }
        let (store, key, mut absent) = (self.store.clone(), self.key, None);
        let is_missing = move |position| Ok(store.find_commit(key, position)?.is_none());
        let missing = payer.compute(move || keep_if(positions, is_missing)).await?;
        let mut missing = &missing[..];
        while !missing.is_empty() {
            let asked = missing[..missing.len().min(INDEX_PAGE_COMMITS)].to_vec();
            let reply = self.ask(payer, GitIndexRequest::Commits(asked.clone())).await?;
            let answers = Vec::from_iter(asked.into_iter().zip(reply.commits));
            absent =
                absent.or(answers.iter().find(|(_, found)| found.is_none()).map(|(at, _)| *at));
            missing = &missing[answers.len()..];
            let store = self.store.clone();
            let save_until_wrong = move || {
                for (position, found) in answers {
                    let Some((commit, parent, land)) = found else { continue };
                    let Some((commit, original)) = checked(position, commit, parent, &land) else {
                        return Ok(Some(position));
                    };
                    store.put_old_commit(key, &commit, original)?;
                }
                Ok(None)
            };
            if let Some(wrong) = payer.compute(save_until_wrong).await? {
                return Err(self.reject(wrong).await);
            }
        }
        Ok(absent)
    }
}

/// The whole commit and its original id, unless the index contradicts itself or the land.
fn checked(
    position: u64,
    commit: IndexedCommit,
    parent: Option<IndexedCommit>,
    land: &Summary,
) -> Option<(CommitRecord, Option<GitId>)> {
    let (tree, parent_id) = (GitId(commit.tree), parent.as_ref().map(|parent| GitId(parent.id)));
    let derived = commit::derive(&land.header, tree, parent_id, MissingParents::Allowed);
    let parent = parent.unwrap_or_default();
    let line = match land.seq.branch() {
        Some(branch) => Line::of_branch(branch, commit.fork?),
        None => Line::default(),
    };
    let own_or = |is_own: bool, inherited: u64| if is_own { position } else { inherited };
    let is_ancestor = |other: u64| other <= position && line.position(height(other)) == other;
    let is_sound = derived.id.0 == commit.id
        && [commit.position, line.position(height(position))] == [position; 2]
        && commit.fork.is_none() == is_on_main(position)
        && parent.position == commit.parent_position()
        && parent.seq < land.seq
        && commit.boundary == own_or(derived.is_boundary, parent.boundary)
        && commit.newest_incomplete == own_or(commit.left_out.is_some(), parent.newest_incomplete)
        && is_ancestor(commit.boundary)
        && is_ancestor(commit.newest_incomplete);
    let record = CommitRecord {
        position,
        seq: land.seq,
        land: land.id,
        id: derived.id,
        tree,
        time: GitCommit::parse(&derived.bytes).map_or(land.header.time, |parsed| parsed.time),
        boundary: commit.boundary,
        trees_written: commit.trees_written,
        files_written: commit.files_written,
        bytes: derived.bytes.into(),
        newest_incomplete: commit.newest_incomplete,
        left_out: commit.left_out.map(|(first, count)| LeftOut { first, count }),
        fork: commit.fork,
    };
    is_sound.then_some((record, derived.original_id))
}

/// Either the index or this gateway is wrong, and nothing tells which. So both start afresh.
async fn reject_index(own_client: &Client, store: &Store, epoch: u64, position: u64) -> Error {
    counter!("trunkline_git_index_mismatches_total").increment(1);
    match own_client.git_index(GitIndexRequest::Clear(epoch)).await {
        Ok(_) => store.discard(format!("it disagrees with the Git index at position {position}")),
        Err(error) => error,
    }
}

fn keep_if<T: Copy>(items: Vec<T>, is_kept: impl Fn(T) -> Result<bool>) -> Result<Vec<T>> {
    let keep = |item| is_kept(item).map(|is_kept| is_kept.then_some(item)).transpose();
    items.into_iter().filter_map(keep).collect()
}

impl From<&CommitRecord> for IndexedCommit {
    fn from(commit: &CommitRecord) -> Self {
        IndexedCommit {
            position: commit.position,
            seq: commit.seq,
            id: commit.id.0,
            tree: commit.tree.0,
            boundary: commit.boundary,
            trees_written: commit.trees_written,
            files_written: commit.files_written,
            newest_incomplete: commit.newest_incomplete,
            fork: commit.fork,
            left_out: commit.left_out.clone().map(|LeftOut { first, count }| (first, count)),
        }
    }
}

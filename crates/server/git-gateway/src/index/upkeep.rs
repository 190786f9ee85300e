//! Starts the trunk's repository from the index, adds new commits to the index, and drops old trees.

use std::collections::HashMap;
use std::sync::Arc;

use metrics::gauge;
use tokio::time::sleep;
use trunkline_model::codec;
use trunkline_protocol::{GitIndexPage, GitIndexRequest, IndexedCommit, Result};

use super::{IndexedTips, OldHistory, reject_index};
use crate::GitGateway;
use crate::limits::{
    INDEX_CHECK_INTERVAL, INDEX_PAGE_BYTES, INDEX_PAGE_COMMITS, INDEX_PAGE_OBJECTS,
};
use crate::line::{branch_bits, height, is_on_main};
use crate::repository::{Repository, RepositoryName};
use crate::store::{BranchProgress, CommitRecord, Store};

impl GitGateway {
    /// The trunk's repository in this store. An empty store starts at the newest commit of the index.
    pub(crate) async fn start_trunk(&self, store: &Arc<Store>) -> Result<Repository> {
        let (payer, own_store) = (self.own_payer(), store.clone());
        let read =
            move || Ok((own_store.tip(RepositoryName::Trunk.key())?, own_store.indexed_tips()?));
        let (tip, mut indexed) = payer.compute(read).await?;
        match &tip {
            Some(tip) => self.trunk.check_landed(&payer.client, tip).await?,
            None if indexed.is_none() && !self.derives_all => {
                indexed = Some(self.indexed_tips().await?)
            }
            None => {}
        }
        self.open_trunk(store, tip, indexed.filter(|tips| tips.main() > 0)).await
    }

    async fn open_trunk(
        &self,
        store: &Arc<Store>,
        mut tip: Option<CommitRecord>,
        indexed: Option<IndexedTips>,
    ) -> Result<Repository> {
        let old = indexed.map(|tips| OldHistory::new(tips, store.clone(), self.own_payer()));
        if let (None, Some(old)) = (&tip, &old) {
            tip = Some(old.adopt_tips().await?);
        }
        Ok(Repository::new(RepositoryName::Trunk, store.clone(), tip, old))
    }

    async fn indexed_tips(&self) -> Result<IndexedTips> {
        let reply = self.client.git_index(GitIndexRequest::Tips).await?;
        let positions = reply.positions.into_iter().map(|tip| (branch_bits(tip), tip)).collect();
        Ok(IndexedTips { epoch: reply.epoch, positions })
    }

    /// Keeps the index current until this repository has too many trees, and then gives its successor.
    pub(crate) async fn keep_index_current(&self, repository: &Arc<Repository>) -> Repository {
        let (mut compared, mut last_code) = (HashMap::new(), None);
        loop {
            match self.update_index(repository, &mut compared).await {
                Ok(Some(successor)) => return successor,
                Err(error) if last_code.replace(error.code) != Some(error.code) => {
                    tracing::warn!(%error, "cannot update the Git index; retrying");
                }
                _ => {}
            }
            sleep(INDEX_CHECK_INTERVAL).await;
        }
    }

    /// `compared` holds, by epoch and branch, the position at which this gateway last agreed with the index.
    async fn update_index(
        &self,
        repository: &Arc<Repository>,
        compared: &mut HashMap<(u64, u64), u64>,
    ) -> Result<Option<Repository>> {
        let (payer, mut before) = (self.own_payer(), None);
        loop {
            let indexed = self.indexed_tips().await?;
            repository.old_history.iter().try_for_each(|old| old.check_epoch(indexed.epoch))?;
            gauge!("trunkline_git_indexed_commits").set(indexed.main() as f64);
            let (own, mut has_added) = (repository.clone(), false);
            let tips = payer.compute(move || own.store.tip_positions(own.key)).await?;
            for tip in tips {
                let indexed_tip = indexed.positions.get(&branch_bits(tip)).copied();
                if let Some(shared) = indexed_tip.map(|other| other.min(tip))
                    && compared.get(&(indexed.epoch, branch_bits(tip))) != Some(&shared)
                {
                    self.compare_with_index(repository, indexed.epoch, shared).await?;
                    compared.insert((indexed.epoch, branch_bits(tip)), shared);
                }
                if indexed_tip.is_none_or(|other| other < tip) {
                    has_added |= self.add_page(repository, &indexed, tip).await?;
                }
            }
            if let Some(shared) =
                compared.get(&(indexed.epoch, 0)).filter(|shared| **shared <= indexed.main())
                && let Some(successor) = self.successor(repository, &indexed, *shared).await?
            {
                return Ok(Some(successor));
            }
            // The replicas ignore a page without saying so.
            if !has_added || before.replace(indexed.positions.clone()) == Some(indexed.positions) {
                return Ok(None);
            }
        }
    }

    /// An id covers all earlier commits, so this compares a whole history.
    async fn compare_with_index(
        &self,
        repository: &Arc<Repository>,
        epoch: u64,
        position: u64,
    ) -> Result<()> {
        let own = repository.clone();
        let commit = self.own_payer().compute(move || own.commit(position)).await?;
        let reply = self.client.git_index(GitIndexRequest::Commits(vec![position])).await?;
        if reply.commits.iter().flatten().any(|(indexed, ..)| indexed.id == commit.id.0) {
            return Ok(());
        }
        if is_on_main(position) {
            self.trunk.check_landed(&self.client, &commit).await?;
        }
        Err(reject_index(&self.client, &repository.store, epoch, position).await)
    }

    /// Tells whether the branch that ends at `tip` had a page to add.
    async fn add_page(
        &self,
        repository: &Arc<Repository>,
        indexed: &IndexedTips,
        tip: u64,
    ) -> Result<bool> {
        let (own, main) = (repository.clone(), indexed.main());
        let indexed_tip = indexed.positions.get(&branch_bits(tip)).copied();
        let gather = move || match (indexed_tip, own.commit(tip)?.fork.unwrap_or(0)) {
            (Some(indexed_tip), _) => next_page(&own, indexed_tip + 1, tip),
            (None, fork) if fork <= main => next_page(&own, branch_bits(tip) + fork + 1, tip),
            // The branch's first commit could not be checked without its parent.
            (None, _) => Ok(None),
        };
        let Some(mut whole) = self.own_payer().compute(gather).await? else { return Ok(false) };
        let mut parts = (0..).zip(whole.objects.chunks(INDEX_PAGE_OBJECTS)).peekable();
        while let Some((part, objects)) = parts.next() {
            let is_last = parts.peek().is_none();
            let commits = if is_last { std::mem::take(&mut whole.commits) } else { Vec::new() };
            let (epoch, objects) = (indexed.epoch, objects.to_vec());
            let page = GitIndexPage { epoch, part, commits, objects, ..whole };
            self.client.git_index(GitIndexRequest::Add(page)).await?;
        }
        Ok(true)
    }

    /// If a repository has derived too many trees, gives one that starts at the position `shared`.
    /// The database could not free the room of single trees, so the successor has a new one.
    async fn successor(
        &self,
        repository: &Arc<Repository>,
        indexed: &IndexedTips,
        shared: u64,
    ) -> Result<Option<Repository>> {
        let (own, trees_max) = (repository.clone(), self.trees_max);
        let copy_if_full = move || {
            let start =
                own.old_history.as_ref().map(|old| own.commit(old.tips.main())).transpose()?;
            let (commit, trees_before) =
                (own.commit(shared)?, start.map_or(0, |start| start.trees_written));
            if commit.trees_written.saturating_sub(trees_before) <= trees_max {
                return Ok(None);
            }
            let store = own.store.open_successor()?;
            store.copy_tree(&own.store, commit.tree).map(|()| Some(store))
        };
        let payer = self.own_payer();
        let Some(store) = payer.compute(copy_if_full).await? else { return Ok(None) };
        let mut indexed = indexed.clone();
        if shared < indexed.main() {
            // The other branches may leave `main` at a commit that this gateway has not reached.
            indexed.positions.retain(|_, tip| height(*tip) <= shared);
        }
        indexed.positions.insert(0, shared);
        let successor = self.open_trunk(&store, None, Some(indexed)).await?;
        let replaced = repository.store.clone();
        payer.compute(move || store.replace(&replaced)).await.map(|()| Some(successor))
    }
}

/// The next commits from `first` on, with all their objects. `main` waits for a full page, because each page
/// slows every search. A release branch has few commits, and even one of them spares a new gateway a tree.
fn next_page(repository: &Repository, first: u64, tip: u64) -> Result<Option<GitIndexPage>> {
    let (mut page, mut bytes, mut is_full) =
        (GitIndexPage { first, ..Default::default() }, 0, false);
    for position in first..=tip {
        let commit = repository.commit(position)?;
        let (indexed, objects) =
            (IndexedCommit::from(&commit), repository.store.fingerprints(position)?);
        bytes += codec::encoded_len(&indexed) + codec::encoded_len(&objects);
        page.objects.extend(objects.into_iter().map(|object| object << 16 | (position - first)));
        page.commits.push(indexed);
        page.land = (commit.seq, commit.land);
        is_full = page.commits.len() == INDEX_PAGE_COMMITS || bytes >= INDEX_PAGE_BYTES;
        if is_full {
            break;
        }
    }
    page.objects.sort_unstable();
    page.objects.dedup();
    Ok(Some(page).filter(|_| is_full || !is_on_main(tip)))
}

impl IndexedTips {
    fn main(&self) -> u64 {
        self.positions.get(&0).copied().unwrap_or(0)
    }
}

impl OldHistory {
    /// Makes the tips those of an empty store, and gives the tip of `main`. Only its tree is built.
    async fn adopt_tips(self: &Arc<Self>) -> Result<CommitRecord> {
        let (payer, own) = (&self.own_payer, self.clone());
        // This row comes first, so that no commit is stored without the epoch that it is from.
        payer.compute(move || own.store.put_indexed_tips(&own.tips)).await?;
        self.require_commits(payer, self.tips.positions.values().copied().collect()).await?;
        let (own, main) = (self.clone(), self.commit(payer, self.tips.main()).await?);
        self.build_tree(payer, &main).await?;
        let adopt = move || {
            for &tip in own.tips.positions.values() {
                let through = own.store.commit(own.key, tip)?.seq;
                if let Some(branch) = through.branch() {
                    own.store.put_branch_progress(
                        own.key,
                        branch,
                        BranchProgress { through, tip },
                    )?;
                }
            }
            own.store.put_base_tree(&main)?;
            own.store.put_commit(own.key, &main, None).map(|()| main)
        };
        payer.compute(adopt).await
    }
}

//! Builds the trees and blobs of old commits from the trunk's files, when a request needs them.
//!
//! A tree is stored only after all that lies beneath it. So a commit is complete if its root is stored.

use std::collections::HashSet;
use std::ops::Range;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_git_format::{GitId, GitKind};
use trunkline_model::{Change, FileChange, FileEntry, RepoPath, Selection, Seq};
use trunkline_protocol::{ManifestRequest, Result};

use super::{OldHistory, keep_if};
use crate::derive::{hash_contents, patch_tree};
use crate::lands::{lands_between, memory_of_change};
use crate::limits::{INDEX_CALLS_AT_ONCE, INDEX_PAGE_COMMITS};
use crate::line::height;
use crate::repository::{Repository, RepositoryName, next_hashed_batch};
use crate::store::CommitRecord;
use crate::trunk::LOST_LANDS;
use crate::{GitGateway, Payer};

impl GitGateway {
    /// Makes sure of the trees of consecutive commits on one branch.
    pub(crate) async fn build_trees(
        &self,
        payer: &Payer,
        repository: &Repository,
        positions: Range<u64>,
    ) -> Result<()> {
        let Some(old) = &repository.old_history else { return Ok(()) };
        let positions = old.part_of(positions);
        for start in positions.clone().step_by(INDEX_PAGE_COMMITS * 8) {
            // Each step begins with the last commit of the step before it, whose tree it then has.
            let step = Vec::from_iter((start..positions.end).take(INDEX_PAGE_COMMITS * 8 + 1));
            old.require_commits(payer, step.clone()).await?;
            let own = old.clone();
            let lacks_tree =
                move |at| Ok(!own.store.has_object(own.store.commit(own.key, at)?.tree)?);
            let lacking = payer.compute(move || keep_if(step, lacks_tree)).await?;
            if let Some((first, last)) = lacking.first().zip(lacking.last()) {
                self.replay_lands(payer, old, start.max(first - 1), *last).await?;
            }
        }
        Ok(())
    }

    /// Builds the tree at the position `first`, and patches it with each land up to the position `last`.
    async fn replay_lands(
        &self,
        payer: &Payer,
        old: &Arc<OldHistory>,
        first: u64,
        last: u64,
    ) -> Result<()> {
        let (first, last) = (old.commit(payer, first).await?, old.commit(payer, last).await?);
        old.build_tree(payer, &first).await?;
        if first.position == last.position {
            return Ok(());
        }
        let mut lands =
            lands_between(&self.trunk, payer, &RepositoryName::Trunk, first.seq, last.seq).await;
        let (mut tree, mut next, mut held_back) = (first.tree, first.position + 1, None);
        while next <= last.position {
            let batch = next_hashed_batch(&old.store, payer, &mut lands, &mut held_back).await?;
            // A commit that no land matches holds `next` back until the lands run out.
            if batch.is_empty() {
                return Err(old.reject(next).await);
            }
            let own = old.clone();
            let patch = move || {
                for land in batch {
                    let root = RepoPath::root();
                    tree = patch_tree(&own.store, Some(tree), &root, &land.changes, &mut None)?.0;
                    let commit = own.store.commit(own.key, next)?;
                    next += u64::from((commit.land, commit.tree) == (land.summary.id, tree));
                }
                Ok((tree, next))
            };
            (tree, next) = payer.compute(patch).await?;
        }
        Ok(())
    }
}

impl Repository {
    /// Makes sure of a commit's tree. Call this before reading or patching the tree of any commit but the
    /// tip of `main`.
    pub(crate) async fn build_tree(
        &self,
        payer: &Payer,
        commit: Option<&CommitRecord>,
    ) -> Result<()> {
        match self.old_history.as_ref().zip(commit) {
            Some((old, commit)) if old.has(commit.position) => old.build_tree(payer, commit).await,
            _ => Ok(()),
        }
    }

    /// Stores those of these ids that are trees or blobs of old commits.
    pub(crate) async fn find_old_objects(&self, payer: &Payer, ids: Vec<GitId>) -> Result<()> {
        let Some(old) = &self.old_history else { return Ok(()) };
        let ranges = |ids: &[GitId]| ids.iter().map(|id| [*id; 2]).collect();
        let ids = old.missing_objects(payer, ids).await?;
        let positions = old.search(payer, GitKind::Blob, ranges(&ids)).await?;
        old.load_commits(payer, positions.iter().flat_map(|at| [at - 1, *at]).collect()).await?;
        let hash = |position| old.hash_written_files(payer, position);
        stream::iter(positions).map(Ok).try_for_each_concurrent(INDEX_CALLS_AT_ONCE, hash).await?;

        let mut ids = old.missing_objects(payer, ids).await?;
        let mut positions = old.search(payer, GitKind::Tree, ranges(&ids)).await?;
        // The trees are usually of one commit, and then the newest of them brings all the others.
        while let Some(position) = positions.pop().filter(|_| !ids.is_empty()) {
            old.build_tree(payer, &old.commit(payer, position).await?).await?;
            ids = old.missing_objects(payer, ids).await?;
        }
        Ok(())
    }
}

impl OldHistory {
    async fn missing_objects(
        self: &Arc<Self>,
        payer: &Payer,
        ids: Vec<GitId>,
    ) -> Result<Vec<GitId>> {
        let own = self.clone();
        let is_missing =
            move |id| Ok(!own.store.has_object(id)? && own.store.position(own.key, id)?.is_none());
        payer.compute(move || keep_if(ids, is_missing)).await
    }

    pub(super) async fn commit(
        self: &Arc<Self>,
        payer: &Payer,
        position: u64,
    ) -> Result<CommitRecord> {
        self.require_commits(payer, vec![position]).await?;
        let own = self.clone();
        payer.compute(move || own.store.commit(own.key, position)).await
    }

    /// Patches the nearest tree that was built in this way with the files that differ.
    pub(super) async fn build_tree(&self, payer: &Payer, commit: &CommitRecord) -> Result<()> {
        let _reader = payer.land_readers.acquire().await;
        let (store, wanted) = (self.store.clone(), commit.clone());
        let look = move || Ok((store.has_tree(wanted.tree)?, store.nearest_base_tree(&wanted)?));
        let (false, base) = payer.compute(look).await? else { return Ok(()) };
        let (since, mut tree) = base.unzip();
        let mut next_page = Some(RepoPath::root());
        while let Some(after) = next_page {
            let request = ManifestRequest {
                at: commit.seq.into(),
                since: since.unwrap_or(Seq::ZERO).into(),
                selection: Selection::from(vec![RepoPath::root()]),
                after,
                outer_name: None,
            };
            let page = payer.client.manifest_page(request).await?;
            if page.at_id != commit.land {
                return Err(self.store.discard(LOST_LANDS));
            }
            next_page = page.next;
            let to_change = |FileChange { path, file }| Change { path, file, copied_from: None };
            let changes = Vec::from_iter(page.items.into_iter().map(to_change));
            let _memory = payer.budget.reserve(changes.iter().map(memory_of_change).sum()).await?;
            hash_contents(&self.store, payer, files_of(&changes)).await?;
            let store = self.store.clone();
            let patch = move || patch_tree(&store, tree, &RepoPath::root(), &changes, &mut None);
            tree = Some(payer.compute(patch).await?.0);
        }
        if tree != Some(commit.tree) {
            return Err(self.reject(commit.position).await);
        }
        let (store, commit) = (self.store.clone(), commit.clone());
        payer.compute(move || store.put_base_tree(&commit)).await
    }

    /// Gives Git ids to the files that one commit wrote. An import may have split it into several lands.
    async fn hash_written_files(self: &Arc<Self>, payer: &Payer, position: u64) -> Result<()> {
        let commit = self.commit(payer, position).await?;
        let after = match commit.seq.branch() {
            Some(branch) if commit.fork == Some(height(position) - 1) => branch.at(0),
            None if position == 1 => Seq::ZERO,
            _ => self.commit(payer, position - 1).await?.seq,
        };
        let _reader = payer.land_readers.acquire().await;
        for seq in (after.next().0..=commit.seq.0).map(Seq) {
            let mut next_page = Some(RepoPath::root());
            while let Some(after) = next_page {
                let page = payer.client.changes_page(seq, after).await?;
                hash_contents(&self.store, payer, files_of(&page.items)).await?;
                next_page = page.next;
            }
        }
        Ok(())
    }
}

fn files_of(changes: &[Change]) -> HashSet<FileEntry> {
    changes.iter().filter_map(|change| change.file).collect()
}

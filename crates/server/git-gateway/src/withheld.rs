//! The blobs that Git never gets: purged files, and files that were crafted for a SHA-1 collision.
//!
//! Git takes a commit only with all its files, unless it filters them. So a new clone's history ends
//! where such a blob was removed, and a ref that still has one is listed only by its name.

use std::collections::HashSet;
use std::sync::Arc;

use quick_cache::sync::Cache;
use trunkline_admission::Budget;
use trunkline_git_format::GitId;
use trunkline_protocol::Result;

use crate::repository::Repository;
use crate::store::Store;
use crate::{GitGateway, Payer};

/// Whether a commit or a tree has a withheld blob, by the store's number and the count of such blobs.
pub(crate) type Verdicts = Cache<(u64, usize, GitId), bool>;

/// The ids of the withheld blobs.
pub(crate) async fn blobs(payer: &Payer, store: &Arc<Store>) -> Result<HashSet<GitId>> {
    let (tombstones, store) = (payer.client.tombstones().await?, store.clone());
    let mut ids = payer.compute(move || store.crafted_blobs()).await?;
    ids.extend(tombstones.iter().filter_map(|tombstone| tombstone.git_blob.map(GitId)));
    Ok(ids)
}

impl GitGateway {
    /// Those of the commits that would fail a clone, because they have a withheld blob.
    pub(crate) async fn commits_with_withheld_blobs(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        commits: impl IntoIterator<Item = GitId>,
    ) -> Result<HashSet<GitId>> {
        let commits = HashSet::<GitId>::from_iter(commits);
        // A larger repository is only cloned with a filter or a depth, and would take long to search.
        let objects = repository.tip().map_or(0, |tip| tip.trees_written + tip.files_written);
        if commits.is_empty() || objects > self.fetch_limits.objects_max {
            return Ok(HashSet::new());
        }
        let search = Arc::new(Search {
            store: repository.store.clone(),
            blobs: blobs(payer, &repository.store).await?,
            verdicts: self.withheld_verdicts.clone(),
        });
        if search.blobs.is_empty() {
            return Ok(HashSet::new());
        }
        self.while_preparing("the refs", search.in_commits(payer, repository, commits)).await
    }
}

struct Search {
    store: Arc<Store>,
    blobs: HashSet<GitId>,
    verdicts: Arc<Verdicts>,
}

impl Search {
    fn key(&self, id: GitId) -> (u64, usize, GitId) {
        (self.store.number, self.blobs.len(), id)
    }

    async fn in_commits(
        self: Arc<Self>,
        payer: &Payer,
        repository: &Arc<Repository>,
        commits: HashSet<GitId>,
    ) -> Result<HashSet<GitId>> {
        let (mut found, mut unknown) = (HashSet::new(), Vec::new());
        for id in commits {
            match self.verdicts.get(&self.key(id)) {
                Some(verdict) => found.extend(verdict.then_some(id)),
                None => unknown.push(id),
            }
        }
        repository.find_old_commits(payer, unknown.clone()).await?;
        let own = repository.clone();
        let read = move || {
            let mut records = Vec::new();
            for id in unknown {
                records.extend(own.positions(id)?.first().map(|at| own.commit(*at)).transpose()?);
            }
            Ok(records)
        };
        let mut records = payer.compute(read).await?;
        // An old tree is built from the nearest one that is known.
        records.sort_unstable_by_key(|commit| commit.position);
        for commit in records {
            repository.build_tree(payer, Some(&commit)).await?;
            let (own, budget) = (self.clone(), payer.budget.clone());
            let verdict = payer.compute(move || own.in_tree(commit.tree, &budget)).await?;
            self.verdicts.insert(self.key(commit.id), verdict);
            found.extend(verdict.then_some(commit.id));
        }
        Ok(found)
    }

    /// This blocks.
    fn in_tree(&self, root: GitId, budget: &Budget) -> Result<bool> {
        // The folders from the root down to the present one, each with its unread subfolders.
        let mut open: Vec<(GitId, Vec<GitId>)> = Vec::new();
        let mut next = Some(root);
        while let Some(id) = next {
            budget.check_cancelled()?;
            let mut verdict = self.verdicts.get(&self.key(id));
            if verdict.is_none() {
                let tree = self.store.tree(Some(id))?;
                let folders = tree.entries().filter(|entry| entry.is_folder());
                open.push((id, folders.map(|entry| entry.id).collect()));
                verdict = Some(tree.entries().any(|entry| self.blobs.contains(&entry.id)));
            }
            if verdict == Some(true) {
                open.iter().for_each(|(id, _)| self.verdicts.insert(self.key(*id), true));
                return Ok(true);
            }
            while let Some((id, _)) = open.pop_if(|(_, unread)| unread.is_empty()) {
                self.verdicts.insert(self.key(id), false);
            }
            next = open.last_mut().and_then(|(_, unread)| unread.pop());
        }
        Ok(false)
    }
}

//! Derives the commits of a release branch in a repository, and finds the commit at any number.

use std::sync::Arc;

use trunkline_model::{BranchNumber, Seq};
use trunkline_protocol::Result;

use super::KnownBranch;
use crate::lands::lands_between;
use crate::line::{Line, height};
use crate::repository::{Progress, Repository, RepositoryName, next_hashed_batch};
use crate::store::{BranchProgress, CommitRecord};
use crate::{GitGateway, Payer};

impl GitGateway {
    /// Derives a branch at least up to its known head, and gives its newest commit. The repository must
    /// have reached the branch's base. Two requests that do this at once write the same rows.
    pub(crate) async fn derive_branch(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        branch: &KnownBranch,
    ) -> Result<(Line, Option<CommitRecord>)> {
        let (KnownBranch { number, base, head, .. }, own) = (branch.clone(), repository.clone());
        let (line, mut progress) = payer.compute(move || own.stored_branch(number, base)).await?;
        if progress.through >= head {
            return Ok((line, progress.tip));
        }
        repository.build_tree(payer, progress.tip.as_ref()).await?;
        let mut lands =
            lands_between(&self.trunk, payer, &repository.name, progress.through, head).await;
        let mut held_back = None;
        while progress.through < head {
            let (batch, repository) = (
                next_hashed_batch(&repository.store, payer, &mut lands, &mut held_back).await?,
                repository.clone(),
            );
            let apply = move || {
                if batch.is_empty() {
                    progress.through = head;
                }
                let progress = batch
                    .iter()
                    .try_fold(progress, |progress, land| repository.extend(line, progress, land))?;
                // The tree of an unfinished import belongs to no commit, so it could not be found again.
                if progress.tree == progress.tip.as_ref().map(|tip| tip.tree) {
                    let tip = progress.tip.as_ref().map_or(0, |tip| tip.position);
                    repository.store.put_branch_progress(
                        repository.key,
                        number,
                        BranchProgress { through: progress.through, tip },
                    )?;
                }
                Ok(progress)
            };
            progress = payer.compute(apply).await?;
        }
        Ok((line, progress.tip))
    }
}

impl Repository {
    fn stored_branch(&self, number: BranchNumber, base: Seq) -> Result<(Line, Progress)> {
        let fork = self.commit_at(self.tip(), base)?;
        let line = Line::of_branch(number, fork.as_ref().map_or(0, |fork| fork.position));
        let (through, tip) = match self.store.branch_progress(self.key, number)? {
            Some(BranchProgress { through, tip: 0 }) => (through, None),
            Some(BranchProgress { through, tip }) => (through, Some(self.commit(tip)?)),
            None => (number.at(0), fork),
        };
        Ok((
            line,
            Progress { through, tree: tip.as_ref().map(|tip| tip.tree), tip, left_out: None },
        ))
    }

    /// The newest commit up to `tip` whose land is at or before `seq`. This blocks.
    pub(crate) fn commit_at(
        &self,
        tip: Option<CommitRecord>,
        seq: Seq,
    ) -> Result<Option<CommitRecord>> {
        let Some(later) = tip.as_ref().filter(|tip| tip.seq > seq) else { return Ok(tip) };
        let (line, mut too_high) = (Line::of(later), height(later.position));
        // A land makes at most one commit. For the whole trunk, that leaves nearly nothing to search.
        let mut low = too_high.saturating_sub(later.seq.0 - seq.0);
        too_high = too_high.min(seq.next().0);
        // The lowest height is by far the most likely, so the first step tests it.
        let mut middle = low + 1;
        while low + 1 < too_high {
            match self.commit(line.position(middle))?.seq <= seq {
                true => low = middle,
                false => too_high = middle,
            }
            middle = low.midpoint(too_high);
        }
        (low > 0).then(|| self.commit(line.position(low))).transpose()
    }

    /// Whether the result of [`Self::commit_at`] lacks some of that number's changes. The whole trunk's
    /// repository has no commit for a part of an import that later lands complete.
    pub(crate) fn skips(&self, seq: Seq, found: Option<&CommitRecord>) -> bool {
        self.name == RepositoryName::Trunk
            && seq.number() > 0
            && found.is_none_or(|commit| commit.seq != seq)
    }
}

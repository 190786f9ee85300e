//! Gets Git to accept a *boundary* that it did not ask for: an imported merge, or the commit that
//! removed a [withheld blob](crate::withheld), at which its history must end.
//!
//! | The client | Version 0 of the protocol | Version 2 |
//! |---|---|---|
//! | Clones, or has `--update-shallow` | Accepts the boundaries that were listed with the refs | Accepts any |
//! | Is shallow already | Fails, even for its other refs | Accepts any that comes with an `unshallow` line |
//! | Is neither | Fails | Ignores the ref and exits 0, so the gateway must refuse it |
//!
//! The version is chosen before the client has said anything. Version 0 is the default, and a token gets
//! version 2 once there may be boundaries that its clones lack. A wrong choice fails the fetch, and
//! is corrected for the next attempt. The replicas keep the count behind that choice, for all gateways.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use futures::try_join;
use trunkline_git_format::GitId;
use trunkline_git_format::request::{Fetch, Filter};
use trunkline_protocol::{Caller, Error, GitIndexRequest, Result};

use super::FetchRound;
use super::history::Positions;
use crate::heads::{GitClient, answer_about_record};
use crate::line::{Line, height};
use crate::releases::ReleaseRefs;
use crate::repository::{Repository, RepositoryName};
use crate::{GitGateway, Payer, withheld};

impl GitGateway {
    /// Whether a client that knows protocol version 2 must be answered in version 0.
    pub(crate) async fn needs_version_0(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        client: GitClient,
    ) -> Result<bool> {
        // A folder's repository has no imported merge.
        if *name != RepositoryName::Trunk || client == GitClient::Library {
            return Ok(false);
        }
        let (repository, catalog) =
            try_join!(self.open_recent(payer, name, caller), self.catalog(payer))?;
        let refs = self.release_refs(payer, &repository, catalog).await?;
        let merges = count_merges(payer, &repository, &refs).await?;
        if merges == 0 {
            return Ok(false);
        }
        let (present, known) = try_join!(
            count(payer, &repository, &refs),
            known_boundaries(payer, &caller.grant.name)
        )?;
        Ok(known.unwrap_or(merges as u64) >= present)
    }

    /// Refuses a fetch that needs an unasked boundary if Git would report a success that is none.
    pub(super) async fn check_takes_boundary(
        &self,
        payer: &Payer,
        fetch: &FetchRound,
        token_name: &str,
    ) -> Result<()> {
        let FetchRound { request, repository, refs, .. } = fetch;
        let note_present = async |choose: fn(u64, u64) -> u64| {
            let present = count(payer, repository, refs).await?;
            let update = move |known: Option<u64>| choose(known.unwrap_or(present), present);
            self.note_known_boundaries(payer, token_name, update).await
        };
        if request.version_0.is_some() && request.shallows.is_empty() {
            note_present(u64::min).await?;
        } else if request.version_0.is_some() {
            self.note_known_boundaries(payer, token_name, |_| 0).await?;
            // With a filter, Git misses no parent until somebody reads the history.
            if request.filter != Filter::default() {
                return Err(Error::invalid(
                    "a new ref ends at an imported merge that this clone lacks; try again",
                ));
            }
        } else if request.is_from_git && !is_from_shallow_git(request) {
            note_present(u64::max).await?;
            return Err(Error::invalid(
                "this history has an imported merge, which needs version 0 of Git's protocol; \
                 try again, or run Git with -c protocol.version=0",
            ));
        }
        Ok(())
    }

    /// `update` gets the count that was noted before, and gives the new one.
    pub(super) async fn note_known_boundaries(
        &self,
        payer: &Payer,
        token_name: &str,
        update: impl FnOnce(Option<u64>) -> u64,
    ) -> Result<()> {
        let known = known_boundaries(payer, token_name).await?;
        let count = update(known);
        if known != Some(count) {
            let request = GitIndexRequest::SetKnownBoundaries(token_name.to_owned(), count);
            answer_about_record(self.client.git_index(request).await)?;
        }
        Ok(())
    }
}

async fn known_boundaries(payer: &Payer, token_name: &str) -> Result<Option<u64>> {
    let request = GitIndexRequest::KnownBoundaries(token_name.to_owned());
    Ok(payer.client.git_index(request).await?.known_boundaries)
}

/// How many imported merges and withheld blobs may end a history.
pub(super) async fn count(
    payer: &Payer,
    repository: &Arc<Repository>,
    refs: &ReleaseRefs,
) -> Result<u64> {
    let merges = count_merges(payer, repository, refs).await?;
    Ok((merges + withheld::blobs(payer, &repository.store).await?.len()) as u64)
}

/// At how many imported merges the histories of the refs end.
async fn count_merges(
    payer: &Payer,
    repository: &Arc<Repository>,
    refs: &ReleaseRefs,
) -> Result<usize> {
    let Some(position) = repository.tip().map(|tip| tip.boundary).filter(|at| *at > 0) else {
        return Ok(refs.boundaries.len());
    };
    let repository = repository.clone();
    let of_main = payer.compute(move || repository.commit(position)).await?.id;
    Ok(refs.boundaries.len() + usize::from(!refs.boundaries.contains(&of_main)))
}

/// Whether the answer must repeat one of the client's boundaries, so that it accepts the new ones.
pub(super) fn is_from_shallow_git(request: &Fetch) -> bool {
    request.is_from_git && !request.shallows.is_empty()
}

/// Those of the commits that remove or replace a withheld blob of a parent which is among them too. This blocks.
pub(super) fn commits_after_withheld_blobs(
    repository: &Repository,
    commits: &Positions,
    withheld: &HashSet<GitId>,
) -> Result<BTreeSet<u64>> {
    let mut found = BTreeSet::new();
    for position in commits.ranges().iter().cloned().flatten() {
        let commit = repository.commit(position)?;
        let parent = Line::of(&commit).position(height(position) - 1);
        if !commits.contains(parent) {
            continue;
        }
        let removed =
            repository.store.objects_added(Some(commit.tree), repository.commit(parent)?.tree)?;
        found.extend(removed.iter().any(|id| withheld.contains(id)).then_some(position));
    }
    Ok(found)
}

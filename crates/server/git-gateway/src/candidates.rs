//! Offers each candidate of the merge queue as one commit on its base, under `refs/candidates/`.
//!
//! A candidate's commit is derived only when a client may want it, because a busy day makes tens of
//! thousands of candidates.

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use quick_cache::sync::Cache;
use tokio::time::sleep;
use trunkline_git_format::GitId;
use trunkline_model::{
    CandidateNumber, Change, ChangeId, ChangesetId, Header, Layer, Seq, Timestamp,
};
use trunkline_protocol::{Error, ErrorCode, QueueQuery, Result, Summary};

use crate::derive::hash_contents;
use crate::lands::Land;
use crate::line::Line;
use crate::repository::{Progress, Repository};
use crate::store::RepositoryKey;
use crate::{GitGateway, Payer};

const REF_PREFIX: &str = "refs/candidates/";
/// How many candidates one request may name, and how many are listed to a client that names none.
const LISTED_CANDIDATES_MAX: u16 = 256;
/// Most clients that name no candidate want none, so they wait no longer than this for the list.
const UNNAMED_WAIT: Duration = Duration::from_secs(1);
const CANDIDATES_AT_ONCE: usize = 4;
pub(crate) const CANDIDATE_COMMITS_MAX: usize = 16_384;

/// The commits that have been derived lately.
pub(crate) type CandidateCommits = Cache<(RepositoryKey, CandidateNumber), GitId>;

impl GitGateway {
    /// The refs of the candidates that a client asks for by these prefixes. No prefix means all refs.
    pub(crate) async fn candidate_refs(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        prefixes: &[String],
    ) -> Result<Vec<(GitId, String)>> {
        let named = prefixes.iter().filter_map(|name| name.strip_prefix(REF_PREFIX)?.parse().ok());
        let named = BTreeSet::<CandidateNumber>::from_iter(named);
        if named.len() > LISTED_CANDIDATES_MAX.into() {
            let message = format!("one fetch may name {LISTED_CANDIDATES_MAX} candidates");
            return Err(Error::too_large(message));
        }
        let derive = |number| self.candidate_ref(payer, repository, number);
        let refs = stream::iter(named.clone()).map(derive).buffered(CANDIDATES_AT_ONCE);
        let mut refs: Vec<_> = refs.try_collect().await?;
        if prefixes.is_empty() || prefixes.iter().any(|prefix| REF_PREFIX.starts_with(prefix)) {
            let (path, limit) = (repository.name.folder(), Some(LISTED_CANDIDATES_MAX));
            // A failure here must not keep the client from its branches.
            let newest = async {
                let page = payer.client.queue(QueueQuery { path, after: None, limit }).await;
                let numbers = page
                    .unwrap_or_default()
                    .entries
                    .into_iter()
                    .filter_map(|entry| entry.candidate);
                stream::iter(Vec::from_iter(numbers.filter(|number| !named.contains(number))))
            };
            let others =
                stream::once(newest).flatten().map(derive).buffer_unordered(CANDIDATES_AT_ONCE);
            let in_time = others
                .take_until(sleep(UNNAMED_WAIT))
                .filter_map(|found| future::ready(found.ok()));
            refs.extend(in_time.boxed().collect::<Vec<_>>().await);
        }
        let mut refs = Vec::from_iter(refs.into_iter().flatten());
        refs.sort_by(|one, other| one.1.cmp(&other.1));
        Ok(refs)
    }

    /// The result is `None` if there is no such candidate.
    async fn candidate_ref(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        number: CandidateNumber,
    ) -> Result<Option<(GitId, String)>> {
        let key = (repository.key, number);
        if let Some(id) = self.candidate_commits.get(&key) {
            let repository = repository.clone();
            // The database may have been emptied since.
            if !payer.compute(move || repository.positions(id)).await?.is_empty() {
                return Ok(Some((id, format!("{REF_PREFIX}{number}"))));
            }
        }
        let overlay = match payer.client.overlay(Layer::Candidate(number)).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
            found => found?,
        };
        let (base, folder) = (overlay.base, repository.name.folder());
        self.within_derive_wait(repository, base, self.advance(payer, repository, base)).await?;
        let memory = payer.budget.reserve(2 * overlay.memory_bytes()).await?;
        let is_inside = |change: &&Change| folder.covers(&change.path) && change.path != folder;
        let changes = Vec::from_iter(overlay.changes().filter(is_inside).cloned());
        let files = HashSet::from_iter(changes.iter().filter_map(|change| change.file));
        hash_contents(&self.store, payer, files).await?;
        let (land, repository) =
            (Land { summary: summary(number, base)?, changes, memory }, repository.clone());
        let id = payer.compute(move || repository.add_candidate(number, land)).await?;
        self.candidate_commits.insert(key, id);
        Ok(Some((id, format!("{REF_PREFIX}{number}"))))
    }
}

/// Describes a candidate as if it were a land. Every gateway comes to the same commit from this.
fn summary(number: CandidateNumber, base: Seq) -> Result<Summary> {
    let header = Header {
        change_id: ChangeId::new(number.to_string())?,
        author: "merge queue".into(),
        landed_by: "merge queue".into(),
        time: Timestamp(0),
        message: format!("Candidate {number} on trunk {base}"),
        extensions: Default::default(),
    };
    let mut id = ChangesetId([0; 32]);
    id.0[..8].copy_from_slice(&number.0.to_be_bytes());
    Ok(Summary { seq: base, id, header, change_count: 0 })
}

impl Repository {
    /// Stores a candidate's commit on a line of its own, unless it is there already. This blocks.
    fn add_candidate(&self, number: CandidateNumber, mut land: Land) -> Result<GitId> {
        let tip = self.commit_at(self.tip(), land.summary.seq)?;
        let (fork, time) = tip.as_ref().map_or((0, Timestamp(0)), |tip| (tip.position, tip.time));
        land.summary.header.time = time;
        let _adding = self.adding_candidate.lock();
        for line in (number.0..).map(|slot| Line::of_candidate(slot, fork)) {
            match self.store.find_commit(self.key, line.position(fork + 1))? {
                Some(commit) if commit.land == land.summary.id => return Ok(commit.id),
                Some(_) => {}
                None => {
                    let tree = tip.as_ref().map(|tip| tip.tree);
                    let progress =
                        self.extend(line, Progress { tree, tip, ..Progress::default() }, &land)?;
                    return Ok(self.store.required(progress.tip)?.id);
                }
            }
        }
        unreachable!("the slots have no end")
    }
}

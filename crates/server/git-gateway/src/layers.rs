//! Offers each version of a draft and each candidate of the merge queue as one commit on its base,
//! under `refs/drafts/` and `refs/candidates/`. Each land has a ref under `refs/lands/`, which is never listed.
//!
//! Such a commit is derived only when a client may want it, because a busy day makes tens of
//! thousands of them.

use std::collections::{HashMap, HashSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, future, stream};
use quick_cache::sync::Cache;
use tokio::time::sleep;
use trunkline_git_format::GitId;
use trunkline_git_format::commit::{GitCommit, name_of_person, person};
use trunkline_model::{
    Change, ChangeId, ChangesetId, Header, Layer, RepoPath, Revision, RevisionName, Seq, Timestamp,
    VersionNumber,
};
use trunkline_protocol::{
    DraftQuery, Error, ErrorCode, LayerObject, LayerRole, QueueQuery, Result, Summary,
};

use crate::derive::hash_contents;
use crate::lands::Land;
use crate::line::{Line, branch_bits, height, is_on_main};
use crate::repository::{Progress, Repository};
use crate::store::{CommitRecord, RepositoryKey};
use crate::{GitGateway, Payer};

/// How many layers one request may name, and how many candidates are listed to a client that names none.
const LISTED_LAYERS_MAX: u16 = 256;
/// Most clients that name no layer want none, so they wait no longer than this for the list.
const UNNAMED_WAIT: Duration = Duration::from_secs(1);
/// A larger draft is listed only by name. It could stay open for weeks, and make every listing wait in vain.
const UNNAMED_DRAFT_BYTES_MAX: u64 = 16 << 20;
const LAYERS_AT_ONCE: usize = 4;
pub(crate) const LAYER_COMMITS_MAX: usize = 16_384;

/// The author of a candidate's commit. It decides Git ids, so it can never change.
const CANDIDATE_AUTHOR: &str = "merge queue";
/// The first word of that commit's message, which can never change either.
const CANDIDATE_TITLE: &str = "Candidate";
/// The address of a draft's author is the version's number and this. It can never change either.
const DRAFT_ADDRESS_SUFFIX: &str = "@draft.trunkline.invalid";

/// What the author of a layer's commit says about it. A rebase, a cherry-pick and an amend keep the author.
#[derive(Clone, Copy)]
pub(crate) enum Mark {
    Draft(VersionNumber),
    Candidate,
}

impl Mark {
    pub(crate) fn of(commit: &GitCommit<'_>) -> Option<Self> {
        let (name, address) = commit.author()?;
        match address.strip_suffix(DRAFT_ADDRESS_SUFFIX) {
            Some(number) => number.parse().ok().map(Mark::Draft),
            None => (name == CANDIDATE_AUTHOR).then_some(Mark::Candidate),
        }
    }
}

impl fmt::Display for Mark {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Mark::Draft(number) => write!(out, "version {number} of a draft"),
            Mark::Candidate => write!(out, "a candidate of the queue"),
        }
    }
}

/// The commits that have been derived lately.
pub(crate) type LayerCommits = Cache<(RepositoryKey, Layer), GitId>;

impl GitGateway {
    /// The refs of the layers that a client asks for by these prefixes. No prefix means all refs.
    pub(crate) async fn layer_refs(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        prefixes: &[String],
    ) -> Result<Vec<(GitId, String)>> {
        let named: HashSet<_> =
            prefixes.iter().filter_map(|name| Layer::from_git_ref(name)).collect();
        let lands: HashMap<_, _> =
            prefixes.iter().filter_map(|name| Some((name.clone(), land_of_ref(name)?))).collect();
        if named.len() + lands.len() > LISTED_LAYERS_MAX.into() {
            let message =
                format!("one fetch may name {LISTED_LAYERS_MAX} lands, drafts and candidates");
            return Err(Error::too_large(message));
        }
        let derive = |layer, bytes_max| async move {
            let id = self.layer_commit(payer, repository, layer, bytes_max).await?;
            Ok::<_, Error>(id.map(|id| (id, layer.git_ref())))
        };
        let refs = stream::iter(named).map(|layer| derive(layer, u64::MAX));
        let mut refs: Vec<_> = refs.buffered(LAYERS_AT_ONCE).try_collect().await?;
        let served = refs.iter().flatten().filter_map(|(id, name)| {
            let layer = Layer::from_git_ref(name)?;
            Some(LayerObject { id: id.0, role: LayerRole::ServedCommit, layer })
        });
        let served = Vec::from_iter(served);
        self.record_layer_objects(&served).await?;
        for (name, land) in lands {
            refs.push(self.land_commit(payer, repository, land).await?.map(|id| (id, name)));
        }

        let wants_all = |all: &str| {
            prefixes.is_empty() || prefixes.iter().any(|prefix| all.starts_with(prefix))
        };
        let (folder, mut lists) = (repository.name.folder(), Vec::new());
        if wants_all(Layer::CANDIDATE_REFS) {
            lists.push((stream::once(queued_candidates(payer, folder.clone())).boxed(), u64::MAX));
        }
        if wants_all(Layer::DRAFT_REFS) {
            lists.push((stream::once(open_drafts(payer, folder)).boxed(), UNNAMED_DRAFT_BYTES_MAX));
        }
        let mut unnamed = stream::SelectAll::new();
        for (list, bytes_max) in lists {
            let refs = list.flat_map(stream::iter).map(move |layer| derive(layer, bytes_max));
            unnamed.push(refs.buffer_unordered(LAYERS_AT_ONCE).boxed());
        }
        // A failure here must not keep the client from its branches.
        let in_time =
            unnamed.take_until(sleep(UNNAMED_WAIT)).filter_map(|found| future::ready(found.ok()));
        refs.extend(in_time.boxed().collect::<Vec<_>>().await);

        let mut refs = Vec::from_iter(refs.into_iter().flatten());
        refs.sort_by(|one, other| one.1.cmp(&other.1));
        refs.dedup();
        Ok(refs)
    }

    /// The result is `None` if there is no such layer, or if its new files have more than `bytes_max`.
    pub(crate) async fn layer_commit(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        layer: Layer,
        bytes_max: u64,
    ) -> Result<Option<GitId>> {
        let key = (repository.key, layer);
        if let Some(id) = self.layer_commits.get(&key) {
            let repository = repository.clone();
            // The database may have been emptied since.
            if !payer.compute(move || repository.positions(id)).await?.is_empty() {
                return Ok(Some(id));
            }
        }
        let overlay = match payer.client.overlay(layer).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
            found => found?,
        };
        let (base, folder) = (overlay.base, repository.name.folder());
        let memory = payer.budget.reserve(2 * overlay.memory_bytes()).await?;
        let is_inside = |change: &&Change| folder.covers(&change.path) && change.path != folder;
        let changes = Vec::from_iter(overlay.changes().filter(is_inside).cloned());
        let files: HashSet<_> = changes.iter().filter_map(|change| change.file).collect();
        if files.iter().map(|file| file.size).fold(0, u64::saturating_add) > bytes_max {
            return Ok(None);
        }
        let tip = self.tip_that_includes(payer, repository, base).await?;
        let own = repository.clone();
        let tip = payer.compute(move || own.whole_commit_at(tip, base)).await?;
        if let Some(CommitRecord { position, fork, .. }) = tip {
            // A layer's line repeats the commits of its release branch, and all of them need their trees.
            let first = fork.map_or(position, |fork| branch_bits(position) + fork + 1);
            self.build_trees(payer, repository, first..position + 1).await?;
        }
        hash_contents(&repository.store, payer, files).await?;
        let land = Land { summary: summary(payer, layer, base).await?, changes, memory };
        let repository = repository.clone();
        let add = move || {
            repository.store.put_layer(land.summary.id, layer)?;
            repository.add_layer(tip, land)
        };
        let id = payer.compute(add).await?;
        self.layer_commits.insert(key, id);
        Ok(Some(id))
    }

    /// The newest commit at or before a land. The result is `None` if there is no such land or commit.
    async fn land_commit(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        land: RevisionName,
    ) -> Result<Option<GitId>> {
        let seq_and_head = match land {
            RevisionName::Fixed(Revision::Trunk(seq)) => {
                Some((seq, self.trunk.confirmed_head(&payer.client).await?))
            }
            RevisionName::Named(name, Some(number), None) => {
                let head = self.catalog(payer).await?.branch(&name).map(|branch| branch.head);
                head.map(|head| (head.with_number(number), head))
            }
            _ => None,
        };
        let Some((seq, _)) = seq_and_head.filter(|(seq, head)| seq <= head) else {
            return Ok(None);
        };
        let (tip, repository) =
            (self.tip_that_includes(payer, repository, seq).await?, repository.clone());
        payer
            .compute(move || Ok(repository.whole_commit_at(tip, seq)?.map(|commit| commit.id)))
            .await
    }

    /// Derives `main` or a release branch at least up to `seq`, and gives its newest commit.
    async fn tip_that_includes(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        seq: Seq,
    ) -> Result<Option<CommitRecord>> {
        let reach =
            |seq| self.within_derive_wait(repository, seq, self.advance(payer, repository, seq));
        let Some(number) = seq.branch() else {
            return reach(seq).await.map(|()| repository.tip());
        };
        let catalog = self.catalog(payer).await?;
        let unknown = || Error::unavailable("the draft's branch is not listed yet; try again");
        let branch = catalog.branches.get(&number).ok_or_else(unknown)?;
        reach(branch.base).await?;
        Ok(self.derive_branch(payer, repository, branch).await?.1)
    }
}

fn land_of_ref(name: &str) -> Option<RevisionName> {
    RevisionName::parse_fixed(name.strip_prefix(Revision::LAND_REFS)?).ok()
}

async fn queued_candidates(payer: &Payer, path: RepoPath) -> Vec<Layer> {
    let query = QueueQuery { path, after: None, limit: Some(LISTED_LAYERS_MAX) };
    let entries = payer.client.queue(query).await.unwrap_or_default().entries;
    entries.into_iter().filter_map(|entry| entry.candidate.map(Layer::Candidate)).collect()
}

/// The newest versions of the open drafts that were saved last.
async fn open_drafts(payer: &Payer, folder: RepoPath) -> Vec<Layer> {
    let path = Some(folder).filter(|folder| !folder.is_root());
    let query = DraftQuery { path, is_brief: Some(true), ..DraftQuery::default() };
    let drafts = payer.client.list_drafts(query).await.map(|page| page.drafts).unwrap_or_default();
    drafts.into_iter().map(|draft| Layer::Draft(draft.newest.number)).collect()
}

/// Describes a layer as if it were a land. Every gateway comes to the same commit from this.
async fn summary(payer: &Payer, layer: Layer, base: Seq) -> Result<Summary> {
    let (author, landed_by, time, message) = match layer {
        Layer::Candidate(_) => (
            CANDIDATE_AUTHOR.into(),
            CANDIDATE_AUTHOR.into(),
            Timestamp(0),
            format!("{CANDIDATE_TITLE} {layer} on trunk {base}"),
        ),
        Layer::Draft(number) => {
            let version = payer.client.draft_version(number).await?;
            let name = name_of_person(&person(&version.actor.name)).to_owned();
            let author = format!("{name} <{number}{DRAFT_ADDRESS_SUFFIX}>");
            (author, version.actor.name, version.time, version.message)
        }
    };
    let header = Header {
        change_id: ChangeId::new(layer.to_string())?,
        landed_by,
        author,
        time,
        message,
        extensions: Default::default(),
    };
    // The database finds the commit by this id, and may hold an older one of this layer without a mark.
    let id = blake3::hash(format!("{} {}", layer.git_ref(), header.author).as_bytes());
    let id = ChangesetId(id.into());
    Ok(Summary { seq: base, id, header, change_count: 0 })
}

impl Repository {
    /// Like [`Self::commit_at`], but fails unless the commit has all files of that number.
    fn whole_commit_at(&self, tip: Option<CommitRecord>, seq: Seq) -> Result<Option<CommitRecord>> {
        let found = self.commit_at(tip, seq)?;
        if self.skips(seq, found.as_ref()) {
            return Err(Error::invalid(format!(
                "land {seq} holds only a part of an imported commit; fetch the land of its last \
                 part, or use the URL that ends in /trunk.git:/.git"
            )));
        }
        Ok(found)
    }

    /// Stores a layer's commit on a line of its own, unless it is there already. `tip` is the commit at
    /// the layer's base. This blocks.
    fn add_layer(&self, mut tip: Option<CommitRecord>, mut land: Land) -> Result<GitId> {
        let header = &mut land.summary.header;
        header.time = tip.as_ref().map_or(header.time, |tip| tip.time.max(header.time));
        let own_height = tip.as_ref().map_or(0, |tip| height(tip.position)) + 1;
        let fork = tip.as_ref().map_or(0, |tip| tip.fork.unwrap_or(tip.position));
        let branch = tip.as_ref().map(Line::of).unwrap_or_default();
        let first_slot =
            land.summary.id.0.first_chunk().map_or(0, |start| u32::from_be_bytes(*start));

        let _adding = self.adding_layer.lock();
        'slots: for line in (first_slot.into()..).map(|slot| Line::of_layer(slot, fork)) {
            // Positions that touch would pass for parent and child, so both neighbours must be free too.
            let own_position = line.position(own_height);
            for position in (line.position(fork + 1) - 1..=own_position + 1).rev() {
                match self.store.find_commit(self.key, position)? {
                    Some(commit) if commit.land == land.summary.id => return Ok(commit.id),
                    Some(_) => continue 'slots,
                    None => {}
                }
            }
            // A line leaves `main` only once, so a draft for a release branch repeats that branch's commits.
            for copied_height in fork + 1..own_height {
                let mut commit = self.commit(branch.position(copied_height))?;
                commit.position = line.position(copied_height);
                if !is_on_main(commit.boundary) {
                    commit.boundary = line.position(height(commit.boundary));
                }
                self.store.put_commit(self.key, &commit, None)?;
                tip = Some(commit);
            }
            let tree = tip.as_ref().map(|tip| tip.tree);
            let progress =
                self.extend(line, Progress { tree, tip, ..Progress::default() }, &land)?;
            return Ok(self.store.required(progress.tip)?.id);
        }
        unreachable!("the slots have no end")
    }
}

//! The refs of one repository's branches and tags.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};
use std::ops::Bound;
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::timeout;
use trunkline_git_format::{GitId, GitKind, tag};
use trunkline_model::{BranchNumber, RefName, ReleaseEvent, Seq, Tag};
use trunkline_protocol::{Error, Result};

use super::{BRANCH_PREFIX, Catalog, KnownBranch, TAG_PREFIX};
use crate::limits::{LAND_READERS_PER_CALLER, LISTED_REF_BYTES, TURN_WAIT};
use crate::repository::Repository;
use crate::store::CommitRecord;
use crate::{GitGateway, Payer};

/// What a ref names.
#[derive(Clone, Copy)]
pub(crate) struct ReleaseRef {
    pub(crate) id: GitId,
    /// It differs from `id` for an annotated tag.
    pub(crate) commit: GitId,
}

impl ReleaseRef {
    pub(crate) fn peeled(self) -> Option<GitId> {
        Some(self.commit).filter(|commit| *commit != self.id)
    }
}

/// A branch or a tag has no ref if the repository's folder did not exist yet at its number.
#[derive(Clone, Default)]
pub(crate) struct ReleaseRefs {
    /// By full name.
    pub(crate) by_name: BTreeMap<Arc<str>, ReleaseRef>,
    /// The commit and the bytes of each annotated tag.
    pub(crate) tag_objects: HashMap<GitId, (GitId, Bytes)>,
    /// The commits that a ref names, or has named.
    pub(crate) commits: HashSet<GitId>,
    /// The imported merges at which the histories of those commits end.
    pub(crate) boundaries: BTreeSet<GitId>,
    tag_bytes: usize,
    /// How many of the catalog's events have been read.
    event_count: usize,
    /// The branches whose refs do not show those events yet.
    pending_branches: BTreeSet<BranchNumber>,
    /// Likewise for the tags. These and the branches stay only while the repository lacks their trunk numbers.
    pending_tags: BTreeMap<RefName, Tag>,
    /// The position of each derived branch's newest commit.
    tips: HashMap<BranchNumber, Option<u64>>,
}

impl GitGateway {
    /// The refs as they were last listed, if this gateway remembers them.
    pub(crate) fn remembered_refs(&self, repository: &Repository) -> Arc<ReleaseRefs> {
        self.releases.lists.get(&(repository.store.number, repository.key)).unwrap_or_default()
    }

    /// The refs of a catalog or of a later one. While the repository is behind the trunk, a ref at a
    /// number that it has not reached is left out.
    pub(crate) async fn release_refs(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        catalog: Arc<Catalog>,
    ) -> Result<Arc<ReleaseRefs>> {
        let current =
            || Some(self.remembered_refs(repository)).filter(|refs| refs.covers(&catalog));
        if let Some(refs) = current() {
            return Ok(refs);
        }
        // The request that has the turn may be waiting for its own caller's share of this node.
        let _turn = timeout(TURN_WAIT, repository.listing_turn.lock()).await;
        if let Some(refs) = current() {
            return Ok(refs);
        }
        let refs =
            self.while_preparing("the branches", self.updated_refs(payer, repository)).await?;
        self.releases.lists.insert((repository.store.number, repository.key), refs.clone());
        Ok(refs)
    }

    async fn updated_refs(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
    ) -> Result<Arc<ReleaseRefs>> {
        // In this order, the catalog is at least as new as the list.
        let (old, catalog) =
            (self.remembered_refs(repository), self.releases.catalog.lock().clone());
        let _memory = payer.budget.reserve(old.memory_bytes()).await?;
        let own_catalog = catalog.clone();
        let mut refs = payer
            .compute(move || Ok(Arc::unwrap_or_clone(old).with_events_of(&own_catalog)))
            .await?;

        let pending = refs.pending_branches.iter().map(|number| catalog.branches[number].clone());
        let ready = Vec::from_iter(pending.filter(|branch| branch.base <= repository.through()));
        // Few lands make no commit, and those are usually of the first import.
        let skipped = repository.tip().map_or(0, |tip| tip.seq.0.saturating_sub(tip.position));
        let tagged = refs.pending_tags.values().map(|tag| tag.at).filter(|at| !at.is_on_branch());
        let lands = tagged.chain(ready.iter().map(|branch| branch.base));
        let likely = lands.map(|seq| seq.0.saturating_sub(skipped));
        let likely = likely.flat_map(|at| at..=at + skipped.min(1)).collect();
        repository.prefetch_commits(payer, likely).await?;
        let derive = |branch: KnownBranch| async move {
            let (_, tip) = self.derive_branch(payer, repository, &branch).await?;
            Ok::<_, Error>((branch, tip.map(|tip| tip.position)))
        };
        let tips: Vec<_> = stream::iter(ready)
            .map(derive)
            .buffer_unordered(LAND_READERS_PER_CALLER)
            .try_collect()
            .await?;
        let repository = repository.clone();
        let add_refs = move || {
            for (KnownBranch { number, name, .. }, tip) in tips {
                refs.pending_branches.remove(&number);
                refs.tips.insert(number, tip);
                if let Some(tip) = tip.filter(|_| !name.clashes_in_clones()) {
                    refs.add(
                        &repository,
                        format!("{BRANCH_PREFIX}{name}"),
                        &repository.commit(tip)?,
                        None,
                    )?;
                }
            }
            refs.add_pending_tags(&repository).map(|()| Arc::new(refs))
        };
        payer.compute(add_refs).await
    }
}

impl ReleaseRefs {
    pub(super) fn memory_bytes(&self) -> usize {
        (1 + self.by_name.len() + self.pending_tags.len()) * LISTED_REF_BYTES + self.tag_bytes
    }

    /// The refs whose names start with one of the prefixes, in order. No prefix means all refs.
    pub(crate) fn with_prefixes(&self, prefixes: Vec<String>) -> Vec<(Arc<str>, ReleaseRef)> {
        let mut prefixes = if prefixes.is_empty() { vec![String::new()] } else { prefixes };
        prefixes.sort_unstable();
        prefixes.dedup_by(|longer, kept| longer.starts_with(&**kept));
        let refs = prefixes.iter().flat_map(|prefix| {
            let following =
                self.by_name.range::<str, _>((Bound::Included(&**prefix), Bound::Unbounded));
            following.take_while(move |(name, _)| name.starts_with(prefix))
        });
        refs.map(|(name, named)| (name.clone(), *named)).collect()
    }

    /// The newest number of each branch whose ref names this commit. A branch without lands gives its trunk number.
    pub(crate) fn heads_with(&self, commit: GitId, catalog: &Catalog) -> impl Iterator<Item = Seq> {
        catalog.branches.values().filter_map(move |KnownBranch { number, name, base, head }| {
            let listed = self.by_name.get(&*format!("{BRANCH_PREFIX}{name}"))?;
            (listed.commit == commit).then(|| if *head == number.at(0) { *base } else { *head })
        })
    }

    fn covers(&self, catalog: &Catalog) -> bool {
        self.event_count >= catalog.events.len()
            && self.pending_branches.is_empty()
            && self.pending_tags.is_empty()
    }

    fn with_events_of(mut self, catalog: &Catalog) -> Self {
        for event in &catalog.events[self.event_count..] {
            match &**event {
                ReleaseEvent::BranchCreated(name, _) => {
                    self.pending_branches.extend(catalog.numbers.get(name))
                }
                ReleaseEvent::Landed(seq, _) => self.pending_branches.extend(seq.branch()),
                ReleaseEvent::BranchClosed(_) => {}
                ReleaseEvent::TagCreated(tag) => {
                    drop(self.pending_tags.insert(tag.name.clone(), tag.clone()))
                }
                ReleaseEvent::TagDeleted(name) => {
                    self.pending_tags.remove(name);
                    self.by_name.remove(&*format!("{TAG_PREFIX}{name}"));
                }
            }
        }
        ReleaseRefs { event_count: catalog.events.len(), ..self }
    }

    fn add_pending_tags(&mut self, repository: &Repository) -> Result<()> {
        let (through, main_tip) = repository.through_and_tip();
        for (name, tag) in std::mem::take(&mut self.pending_tags) {
            let tip = match tag.at.branch().map(|branch| self.tips.get(&branch)) {
                None if tag.at <= through => main_tip.clone(),
                Some(Some(tip)) => tip.map(|tip| repository.commit(tip)).transpose()?,
                _ => {
                    self.pending_tags.insert(name, tag);
                    continue;
                }
            };
            if let Some(commit) = repository.commit_at(tip, tag.at)?
                && !repository.skips(tag.at, Some(&commit))
            {
                self.add(
                    repository,
                    format!("{TAG_PREFIX}{name}"),
                    &commit,
                    tag::derive(&tag, commit.id),
                )?;
            }
        }
        Ok(())
    }

    fn add(
        &mut self,
        repository: &Repository,
        name: String,
        commit: &CommitRecord,
        annotation: Option<Vec<u8>>,
    ) -> Result<()> {
        let mut id = commit.id;
        if let Some(bytes) = annotation {
            id = GitId::of(GitKind::Tag, &bytes).unwrap_or_else(|collision| collision.safe_id);
            self.tag_bytes += bytes.len();
            self.tag_objects.insert(id, (commit.id, bytes.into()));
        }
        if self.commits.insert(commit.id) && commit.boundary > 0 {
            self.boundaries.insert(repository.commit(commit.boundary)?.id);
        }
        self.by_name.insert(name.into(), ReleaseRef { id, commit: commit.id });
        Ok(())
    }
}

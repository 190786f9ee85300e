//! Translates between revisions and the names that users write for them.

use quick_cache::sync::Cache;
use trunkline_model::{Branch, BranchNumber, RefName, Revision, RevisionName, Seq};
use trunkline_protocol::{Freshness, ReleaseQuery, Releases, Result};

use crate::Repo;

/// A page of tags is held both encoded and decoded.
const PAGE_BYTES_MAX: usize = 2 << 20;
const REMEMBERED_BRANCHES: usize = 4096;

/// What never changes about the branches that this node has heard of.
pub(crate) struct KnownBranches {
    names: Cache<BranchNumber, RefName>,
    /// A number that each branch has reached.
    reached: Cache<RefName, Seq>,
}

impl Default for KnownBranches {
    fn default() -> Self {
        KnownBranches {
            names: Cache::new(REMEMBERED_BRANCHES),
            reached: Cache::new(REMEMBERED_BRANCHES),
        }
    }
}

impl Repo {
    /// See [`ReadService::releases`](crate::ReadService::releases).
    pub async fn releases(&self, query: ReleaseQuery) -> Result<Releases> {
        let is_list = matches!(
            query,
            ReleaseQuery::Branches(_) | ReleaseQuery::Tags(_) | ReleaseQuery::Events(_)
        );
        let _page = self.context().budget.reserve(if is_list { PAGE_BYTES_MAX } else { 0 }).await?;
        let found = self.service().releases(self.context(), query).await?;
        for Branch { name, number, head, .. } in &found.branches {
            self.node.branches.names.insert(*number, name.clone());
            self.node.branches.reached.insert(name.clone(), *head);
        }
        Ok(found)
    }

    /// Up to `limit` branches or tags, and the last name among them if more follow.
    pub async fn release_page(
        &self,
        query: fn(Option<RefName>) -> ReleaseQuery,
        after: Option<RefName>,
        limit: usize,
    ) -> Result<(Releases, Option<RefName>)> {
        let mut page = self.releases(query(after)).await?;
        page.branches.truncate(limit);
        page.tags.truncate(limit);
        let last = page
            .branches
            .last()
            .map(|branch| &branch.name)
            .or(page.tags.last().map(|tag| &tag.name))
            .cloned();
        let has_more =
            last.is_some() && self.releases(query(last.clone())).await? != Releases::default();
        Ok((page, last.filter(|_| has_more)))
    }

    /// The revision that a name stands for. It covers every land that was acknowledged before the call.
    pub async fn resolve(&self, name: RevisionName) -> Result<Revision> {
        let head = self.head(Seq::ZERO, Freshness::Confirmed);
        name.resolve(head, |name, number| self.find_named(name, number)).await
    }

    /// What a tag names, or a branch's head, or an existing number on a branch.
    pub async fn find_named(&self, name: RefName, number: Option<u64>) -> Result<Seq> {
        match number.zip(self.node.branches.reached.get(&name)) {
            Some((number, reached)) if number <= reached.number() => {
                Ok(reached.with_number(number))
            }
            _ => self.releases(ReleaseQuery::Named(name, number)).await?.into_seq(number),
        }
    }

    /// The name of the branch that a number is on, or `None` for the trunk.
    pub async fn branch_of(&self, seq: Seq) -> Result<Option<RefName>> {
        let Some(number) = seq.branch() else { return Ok(None) };
        match self.node.branches.names.get(&number) {
            None => {
                Ok(Some(self.releases(ReleaseQuery::Numbered(number)).await?.into_branch()?.name))
            }
            known => Ok(known),
        }
    }

    /// A revision as users write it, such as `41` or `release/1.56@2+d7`.
    pub async fn revision_text(&self, at: impl Into<Revision>) -> Result<String> {
        let at = at.into();
        Ok(at.text_on(self.branch_of(at.trunk_seq()).await?.as_ref()))
    }
}

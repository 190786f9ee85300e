//! The calls about release branches and tags.

use trunkline_model::{
    Branch, BranchNumber, ChangeId, Changes, Changeset, ChangesetId, RefName, ReleaseEvent,
    RepoPath, Revision, RevisionName, Seq, Tag,
};
use trunkline_protocol::wire::HeadCall;
use trunkline_protocol::{
    Error, ErrorCode, Freshness, LogRequest, ReleaseAction, ReleaseQuery, ReleaseUpdate, Releases,
    Result, new_retry_id,
};

use crate::Client;

impl Client {
    /// Looks up branches and tags.
    pub async fn releases(&self, query: ReleaseQuery) -> Result<Releases> {
        self.asking_for(Freshness::Confirmed).call(query).await
    }

    /// Changes a branch or a tag, and gives it as it is after that.
    pub async fn update_releases(&self, action: ReleaseAction) -> Result<Releases> {
        self.send_release_update(ReleaseUpdate { retry_id: new_retry_id(), action }).await
    }

    /// Like [`Self::update_releases`], for a caller that chooses the retry id.
    pub async fn send_release_update(&self, update: ReleaseUpdate) -> Result<Releases> {
        self.asking_for(Freshness::Confirmed).call(update).await
    }

    /// All branches, by name.
    pub async fn branches(&self) -> Result<Vec<Branch>> {
        let mut all = Vec::<Branch>::new();
        loop {
            let after = all.last().map(|last| last.name.clone());
            match self.releases(ReleaseQuery::Branches(after)).await?.branches {
                page if page.is_empty() => return Ok(all),
                page => all.extend(page),
            }
        }
    }

    /// All tags, by name.
    pub async fn tags(&self) -> Result<Vec<Tag>> {
        let mut all = Vec::<Tag>::new();
        loop {
            let after = all.last().map(|last| last.name.clone());
            match self.releases(ReleaseQuery::Tags(after)).await?.tags {
                page if page.is_empty() => return Ok(all),
                page => all.extend(page),
            }
        }
    }

    /// The events that follow the first `known`, and the trunk's head at a moment when there were no more.
    pub async fn release_events(&self, known: u64) -> Result<(Vec<ReleaseEvent>, Seq)> {
        let Releases { mut events, event_count, land, .. } =
            self.releases(ReleaseQuery::Events(known)).await?;
        let lost = || Error::unavailable("the cluster has lost events of branches or tags");
        let wanted = event_count.checked_sub(known).ok_or_else(lost)? as usize;
        while events.len() < wanted {
            let page =
                self.releases(ReleaseQuery::Events(known + events.len() as u64)).await?.events;
            events.extend(Some(page).filter(|page| !page.is_empty()).ok_or_else(lost)?);
        }
        events.truncate(wanted);
        Ok((events, land.unwrap_or_default()))
    }

    /// The revision that a name stands for. It covers every land that was acknowledged before the call.
    pub async fn resolve(&self, name: RevisionName) -> Result<Revision> {
        let find = |name, number| async move {
            self.releases(ReleaseQuery::Named(name, number)).await?.into_seq(number)
        };
        name.resolve(self.head(Freshness::Confirmed), find).await
    }

    /// The name of the branch that a number is on, or `None` for the trunk.
    pub async fn branch_of(&self, seq: Seq) -> Result<Option<RefName>> {
        let Some(number) = seq.branch() else { return Ok(None) };
        Ok(Some(self.releases(ReleaseQuery::Numbered(number)).await?.into_branch()?.name))
    }

    /// A revision as users write it, such as `41` or `release/1.56@2+d7`.
    pub async fn revision_text(&self, at: impl Into<Revision>) -> Result<String> {
        let at = at.into();
        Ok(at.text_on(self.branch_of(at.trunk_seq()).await?.as_ref()))
    }

    /// The number that a change id landed as, on a branch or else on the trunk, confirmed by a quorum.
    pub async fn find_change_on(
        &self,
        branch: Option<BranchNumber>,
        id: ChangeId,
    ) -> Result<Option<Seq>> {
        match branch {
            Some(branch) => Ok(self.releases(ReleaseQuery::FindChange(branch, id)).await?.land),
            None => self.find_change(id, Freshness::Confirmed).await,
        }
    }

    /// One whole changeset, checked against its id.
    pub async fn changeset(&self, seq: Seq) -> Result<Changeset> {
        let summary = |from| self.log(LogRequest { from, path: RepoPath::root(), limit: 1 });
        let (mut own, before, changes) = futures::try_join!(
            summary(seq),
            summary(Seq(seq.0.saturating_sub(1))),
            self.changes(seq)
        )?;
        let wrong = || Error::unavailable(format!("land {seq} did not arrive whole; try again"));
        let (own, parent) = (
            own.pop().ok_or_else(wrong)?,
            before.first().map_or(ChangesetId::ROOT, |land| land.id),
        );
        let changeset = Changeset { parent, header: own.header, changes: Changes::new(changes)? };
        if changeset.id() == own.id { Ok(changeset) } else { Err(wrong()) }
    }

    /// The head of the branch that `min` is on. No client remembers it, so a quorum always confirms it.
    pub(crate) async fn branch_head(&self, min: Seq) -> Result<Seq> {
        let confirmed = Freshness::Confirmed;
        let head = self.asking_for(confirmed).call(HeadCall(min, confirmed)).await;
        head.map_err(
            |error| if error.code == ErrorCode::NotFound { Error::lost_base(min) } else { error },
        )
    }
}

/// A refusal travels as JSON, whose numbers do not say that they are on the branch of the request's `base`.
pub(crate) fn with_numbers_beside(base: Seq, mut error: Error) -> Error {
    if !error.is_retryable() {
        for seq in error.touched_by.iter_mut().chain(&mut error.seq) {
            *seq = base.with_number(seq.number());
        }
    }
    error
}

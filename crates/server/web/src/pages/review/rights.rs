//! Works out which buttons to offer, so that nobody gets one that the replicas would refuse.

use trunkline_model::{RepoPath, Vote};
use trunkline_protocol::{Draft, DraftSummary, NeedKind, Result};
use trunkline_repo::Repo;

/// What the reader of a page may do with an open draft.
pub(super) struct Rights {
    pub(super) may_abandon: bool,
    pub(super) may_cancel: bool,
    pub(super) may_rebase: bool,
    pub(super) may_submit: bool,
    pub(super) may_withdraw: bool,
}

impl Rights {
    /// `carrier` is a draft above whose waiting submit will land this one too.
    pub(super) async fn of_caller(
        repo: &Repo,
        draft: &Draft,
        carrier: Option<&DraftSummary>,
    ) -> Result<Self> {
        let caller = repo.context().caller();
        let (actor, is_admin) = (caller.actor(), caller.grant.is_full_admin());
        let submitter = carrier.map_or(&draft.waiting, |upper| &upper.waiting);
        let is_submitter = submitter.as_ref().is_some_and(|it| it.person() == actor.person());
        let may_abandon = is_admin || draft.versions[0].actor.person() == actor.person();
        let may_cancel = may_abandon || is_submitter;
        let may_submit = may_touch_all_files(repo, draft).await?;
        let may_replace = match draft.queue {
            Some(_) => is_admin || is_submitter,
            None => may_cancel || draft.waiting.is_none(),
        };
        // After a rename, only the need has the new name of whoever has blocked.
        let may_withdraw =
            draft.reviews.iter().any(|it| it.actor.name == actor.name && it.vote != Vote::Withdraw)
                || draft
                    .needs
                    .iter()
                    .any(|it| it.kind == NeedKind::Unblock && it.who.contains(&actor.name));
        let may_rebase = may_submit && may_replace;
        Ok(Rights { may_abandon, may_cancel, may_rebase, may_submit, may_withdraw })
    }
}

async fn may_touch_all_files(repo: &Repo, draft: &Draft) -> Result<bool> {
    let grant = &repo.context().caller().grant;
    let mut next = Some(RepoPath::root()).filter(|root| !grant.may_touch(root));
    while let Some(after) = next {
        let page = repo.draft_changes(draft.newest().number, after).await?;
        if !page.items.iter().all(|it| grant.may_touch(&it.change.path)) {
            return Ok(false);
        }
        next = page.next;
    }
    Ok(true)
}

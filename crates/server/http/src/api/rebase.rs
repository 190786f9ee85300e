//! Rebases the version of a draft that the caller has read, for the API and for the web view.

use trunkline_model::{DraftVersion, RetryId};
use trunkline_protocol::{
    Draft, DraftAction, DraftUpdate, Error, ErrorCode, Result, merged_amendment,
};
use trunkline_repo::Repo;

/// Gives the rebased draft. The caller takes its newest version for a plain rebase of `known`, so it
/// is an error if that also holds a later save of the draft, or somebody else's later save beneath it.
pub async fn rebase_version(repo: &Repo, known: &DraftVersion, retry_id: RetryId) -> Result<Draft> {
    let (drafts, context) = (repo.drafts(), repo.context());
    let draft_of = |number| async move {
        drafts.draft(context, drafts.draft_version(context, number).await?.draft).await
    };
    let refuse_later_save = |draft: &Draft| {
        draft.refuse_save_since(known.number).map_err(|error| {
            Error::new(error.code, format!("{}; load the draft again, and read it", error.message))
        })
    };
    refuse_later_save(&draft_of(known.number).await?)?;
    let update = DraftUpdate { id: known.draft.clone(), retry_id, action: DraftAction::Rebase };
    let draft = drafts.update_draft(context, update).await?;
    refuse_later_save(&draft)?;
    let (top, user) = (draft.newest().number, context.caller().actor());
    let is_foreign = |it: &DraftVersion| it.actor.person() != user.person();
    let Some(save) = merged_amendment(known, top, draft_of, is_foreign).await? else {
        return Ok(draft);
    };
    let message = format!(
        "the rebase has made {top}, which also has the changes of {}, which {} has saved beneath \
         it; load the draft again, and read both before you approve or submit",
        save.number, save.actor.name
    );
    Err(Error::new(ErrorCode::Stale, message))
}

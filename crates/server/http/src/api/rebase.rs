//! Rebases the version of a draft that the caller has read, for the API and for the web view.

use trunkline_model::{DraftVersion, RetryId};
use trunkline_protocol::{Draft, DraftAction, DraftUpdate, Error, Result, merged_amendment};
use trunkline_repo::Repo;

/// Gives the rebased draft, and somebody else's later save beneath it if the rebase has taken one in.
/// It is an error if the draft itself has been saved since `known`.
pub async fn rebase_version(
    repo: &Repo,
    known: &DraftVersion,
    retry_id: RetryId,
) -> Result<(Draft, Option<DraftVersion>)> {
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
    Ok((draft, merged_amendment(known, top, draft_of, is_foreign).await?))
}

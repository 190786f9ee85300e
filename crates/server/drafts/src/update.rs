//! Carries out a vote, a result, a rebase, an abandonment or a cancellation at most once.

use trunkline_model::codec;
use trunkline_protocol::{Draft, DraftAction, DraftUpdate, Error, ErrorCode, Result};
use trunkline_repo::RequestContext;
use trunkline_state::DraftOperation;

use crate::records::{begin_write, find_receipt, record};
use crate::{Host, cancel, read, rebase, results, review};

/// Changes a draft's records, and gives the draft after that.
pub async fn update(
    host: &dyn Host,
    context: &RequestContext,
    update: DraftUpdate,
) -> Result<Draft> {
    begin_write(host, context).await?;
    let DraftUpdate { id, retry_id, action } = update;
    // A caller who reuses a retry id for another request must not be told that it took effect.
    let retry_id = retry_id.step(codec::encode(&action));
    if find_receipt(host, context, &id, retry_id).await?.is_none() {
        let is_review = matches!(action, DraftAction::Review(_) | DraftAction::Check(_));
        let outcome = match action {
            DraftAction::Review(new) => review::review(host, context, &id, retry_id, new).await,
            DraftAction::Check(result) => {
                results::check(host, context, &id, retry_id, result).await
            }
            DraftAction::StartCheck(run) => {
                results::start_check(host, context, &id, retry_id, run).await
            }
            DraftAction::RequestReview(names) => {
                review::request_review(host, context, &id, retry_id, names).await
            }
            DraftAction::Rebase => rebase::rebase(host, context, &id, retry_id, None).await,
            DraftAction::Abandon => review::abandon(host, context, &id, retry_id).await,
            DraftAction::CancelSubmit => cancel::cancel_submit(host, context, &id, retry_id).await,
        };
        if let Err(refusal) = outcome {
            if refusal.is_retryable() {
                return Err(refusal);
            }
            // Another copy of the request may have taken effect since the receipt was sought.
            let receipt = if is_review && may_not_last(&refusal) {
                record(host, context, &id, retry_id, DraftOperation::Refuse).await?.ok()
            } else {
                find_receipt(host, context, &id, retry_id).await?
            };
            if receipt.is_none() {
                return Err(refusal);
            }
        }
    }
    read::as_known(host, context, id).await
}

/// A draft can be reopened, and a policy can change, while another copy of a vote or a result is on
/// its way. The log must then keep that copy from taking effect.
fn may_not_last(refusal: &Error) -> bool {
    !matches!(refusal.code, ErrorCode::Landed | ErrorCode::NotFound)
}

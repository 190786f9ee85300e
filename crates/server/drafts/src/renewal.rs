//! Lets the versions that a new version or a candidate contains live as long as it does.

use trunkline_model::{Change, Changes, DraftVersion, RetryId, codec};
use trunkline_protocol::{Error, ErrorCode, NewChangeset, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftOperation, Refusal, Tables, Week, refusal_error};

use crate::Host;
use crate::records::{keeps_changing, read_changes, read_record, record};

/// Stages the contents of each version again, and renews it, unless it lasts as long as one from `week`.
/// Fails as retryable if a version has expired since the caller looked. Fails as `stale` for a replaced
/// version of a landed draft, because a land is the last event of its draft.
pub(crate) async fn keep_versions(
    host: &dyn Host,
    context: &RequestContext,
    versions: Vec<DraftVersion>,
    week: Week,
) -> Result<()> {
    for version in versions.into_iter().filter(|version| version.week < week) {
        let (id, number, budget) = (version.draft.clone(), version.number, context.budget.clone());
        let read = move |host: &dyn Host, live: &dyn Tables| {
            let draft = read_record(live, &version.draft)?;
            // The contents of a version that has landed are stored for good.
            if draft.landed_version == Some(number) {
                return Ok(None);
            } else if let Some(seq) = draft.landed_as {
                let message = format!(
                    "{number} beneath this draft would expire before it, and its own draft has landed \
                     as {seq} in another version; rebase this draft, or save it on that land"
                );
                return Err(Error::new(ErrorCode::Stale, message));
            }
            let revocations = host.logged_revocations();
            let writes = read_changes(live, &budget, &version)?
                .into_iter()
                .filter(|edit| !revocations.1.covers_file(edit.change.file))
                .filter_map(|edit| Some(Change::write(edit.change.path, edit.change.file?)));
            Ok(Some(NewChangeset {
                changes: Changes::new(writes.collect())?,
                change_id: version.draft,
                message: version.message,
                authorship: None,
                git_commit: None,
            }))
        };
        let Some(changeset) = host.compute(&context.budget, read).await? else { continue };
        host.stage(context, &[changeset], Vec::new()).await?;
        let retry_id = RetryId::of(codec::encode(&("keep", number, week)));
        let operation = DraftOperation::Keep { version: number, week };
        match record(host, context, &id, retry_id, operation).await? {
            Ok(_) => {}
            Err(Refusal::DraftChanged | Refusal::DraftLanded(_)) => return Err(keeps_changing()),
            Err(refusal) => return Err(refusal_error(refusal)),
        }
    }
    Ok(())
}

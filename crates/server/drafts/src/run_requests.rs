//! Asks CI for the runs that a draft has come to need since it was saved.

use std::collections::BTreeMap;

use trunkline_model::{RetryId, codec};
use trunkline_policy::{Exemptions, TouchedFile};
use trunkline_protocol::{Need, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftOperation, Reporters};

use crate::Host;
use crate::records::record;
use crate::stack::Stack;

/// Who may report these checks of the files now. The result is `None` if no check is named.
pub(crate) fn reporters(
    host: &dyn Host,
    files: &[TouchedFile],
    names: &[String],
) -> Option<Reporters> {
    if names.is_empty() {
        return None;
    }
    let (_, policies) = host.policies();
    let mut digests = BTreeMap::new();
    for (name, by) in policies.govern(files, Exemptions::default()).checks() {
        if names.iter().any(|wanted| wanted == name) {
            let digest = digests.entry(name.to_owned()).or_insert_with(|| RetryId::of(name));
            *digest = digest.step(codec::encode(&policies.names_in(by)));
        }
    }
    Some(digests)
}

/// Asks for each needed check that the policy has gained, or has given to another reporter.
pub(crate) async fn request_checks(
    host: &dyn Host,
    context: &RequestContext,
    stack: &Stack,
    needs: &[Need],
) -> Result<()> {
    for reviewed in stack.reviews() {
        let (draft, version) = (&reviewed.record, reviewed.version.number);
        let own = needs.iter().filter(|need| need.id == draft.id.as_str());
        let mut names = Vec::from_iter(own.filter_map(|need| need.check.clone()));
        if names.is_empty() {
            continue;
        }
        let (own_draft, needed) = (reviewed.clone(), names.clone());
        let find = move |host: &dyn Host| reporters(host, &own_draft.files, &needed);
        let reporters = host.compute(&context.budget, move |host, _| Ok(find(host))).await?;
        names.retain(|name| !draft.has_requested(name, reporters.as_ref()));
        if !names.is_empty() {
            // The same check may have to run again later, and the log ignores a run that is not due.
            let retry_id = RetryId::of(format!("{version} {names:?} {}", draft.events.len()))
                .step(draft.revision.to_be_bytes());
            let operation = DraftOperation::RequestChecks { version, names, reporters };
            // A refusal means that the draft has moved on, so that these runs are no longer wanted.
            let _ = record(host, context, &draft.id, retry_id, operation).await?;
        }
    }
    Ok(())
}

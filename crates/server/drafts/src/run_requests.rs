//! Asks CI for the runs that a draft has come to need since it was saved.

use trunkline_model::{CheckReport, RetryId, codec};
use trunkline_policy::Policies;
use trunkline_protocol::{Need, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{DraftOperation, Reporters};

use crate::Host;
use crate::records::record;
use crate::stack::Stack;

/// Who may report the checks with these names now. The result is `None` if no check is named.
pub(crate) fn reporters(
    policies: &Policies,
    names: &[String],
    results: &[CheckReport],
) -> Option<Reporters> {
    let digest_of = |name: &String| {
        let check = policies.find_check(name).ok()??;
        let digest = RetryId::of(name).step(codec::encode(&policies.names_in(check.by())));
        // If the name meant something else when the runner answered, the runner must be asked again.
        let is_astray = |report: &CheckReport| {
            report.result.name == *name
                && check.may_be_reported_by(&report.actor.name)
                && !check.is_answered_by(report)
        };
        Some((
            name.clone(),
            if results.iter().any(is_astray) { digest.step("again") } else { digest },
        ))
    };
    (!names.is_empty()).then(|| names.iter().filter_map(digest_of).collect())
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
        let find =
            move |host: &dyn Host| reporters(&host.policies().1, &needed, &own_draft.record.checks);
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

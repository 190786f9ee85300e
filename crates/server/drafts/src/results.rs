//! Records what runners report: the start of a check's run, and its result.

use trunkline_admission::Budget;
use trunkline_model::{ChangeId, CheckResult, CheckRun, RetryId, Revision, VersionNumber};
use trunkline_policy::{Check, Exemptions, Policies};
use trunkline_protocol::{Error, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{
    DraftOperation, DraftRecord, FULL_CHECK_NAMES_FEATURE_LEVEL, StateInfo, Tables, Tip,
    disk_error, read_candidate,
};

use crate::Host;
use crate::conditions::is_one_line;
use crate::named_paths::widen_doubtful_guard;
use crate::records::{ancestry, read_record};
use crate::review::{NAME_BYTES_MAX, own_version, update};
use crate::reviewed::ReviewedVersion;
use crate::stack::LoadedVersion;

const LINK_BYTES_MAX: usize = 2048;

/// What the policies make of a report.
struct Subject {
    /// The version that was tested.
    version: VersionNumber,
    /// The check's name as events and needs give it.
    name: String,
    /// See [`CheckReport::full_name`](trunkline_model::CheckReport::full_name).
    full_name: Option<String>,
    /// Whether a policy requires this check of the draft, and from this reporter.
    is_required: bool,
}

pub(crate) async fn check(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    mut result: CheckResult,
) -> Result<()> {
    if result.guard.is_some() && result.at.layer().is_some() {
        let (id, at) = (id.clone(), result.at);
        let check_revision = move |host: &dyn Host, live: &dyn Tables| {
            tested_version(live, &host.info(), &read_record(live, &id)?, at)
        };
        host.compute(&context.budget, check_revision).await?;
        Box::pin(widen_doubtful_guard(host, &context.budget, &mut result)).await?;
    }
    let run = CheckRun { name: result.name.clone(), at: result.at, link: result.link.clone() };
    let operation = move |Subject { version, name, full_name, is_required }| {
        let result = CheckResult { name, ..result };
        DraftOperation::Check { version, result, is_required, full_name }
    };
    report(host, context, id, retry_id, run, operation).await
}

pub(crate) async fn start_check(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    run: CheckRun,
) -> Result<()> {
    let started = run.clone();
    let operation = move |Subject { version, name, is_required, .. }| DraftOperation::StartCheck {
        version,
        run: CheckRun { name, ..started },
        is_required,
    };
    report(host, context, id, retry_id, run, operation).await
}

async fn report(
    host: &dyn Host,
    context: &RequestContext,
    id: &ChangeId,
    retry_id: RetryId,
    CheckRun { name, at, link }: CheckRun,
    operation: impl FnOnce(Subject) -> DraftOperation + Send + 'static,
) -> Result<()> {
    // The web view shows the link, so it must not be able to run a script.
    let is_web_link = |link: &String| {
        is_one_line(link, LINK_BYTES_MAX)
            && ["http://", "https://"].iter().any(|it| link.starts_with(it))
    };
    if !link.as_ref().is_none_or(is_web_link) {
        return Err(Error::invalid("a `link` must be an http or https URL of up to 2,048 bytes"));
    }
    if at.version().is_none() && !matches!(at, Revision::Candidate(_)) {
        return Err(Error::invalid(
            "a check must name a version of the draft, such as `d7` or `41+d7`, or its candidate",
        ));
    }
    let (info, budget) = (host.info(), context.budget.clone());
    update(host, context, id, retry_id, move |live, caller, draft, policies| {
        let check = policies.find_check(&name).map_err(|it| Error::invalid(it.to_string()))?;
        if check.is_none() && !is_one_line(&name, NAME_BYTES_MAX) {
            return Err(Error::invalid(format!(
                "a check's name must be one line of 1 to {NAME_BYTES_MAX} bytes"
            )));
        }
        let version = tested_version(live, &info, &draft.record, at)?;
        let stack = matches!(at, Revision::Candidate(_)).then_some(version);
        let required = match check {
            Some(check) if requires(live, &budget, &policies, draft, stack, check)? => Some(check),
            _ => None,
        };
        let reporter = caller.actor().name;
        if let Some(check) = required.filter(|check| !check.may_be_reported_by(&reporter)) {
            return Err(Error::forbidden(format!(
                "the policy lets only {} report the check `{name}`, and this token's name is {reporter}",
                check.by()
            )));
        }
        let full_name = check.map_or_else(|| name.clone(), Check::full_name);
        Ok(operation(Subject {
            version,
            name: check.map_or(name, |check| check.name().into_owned()),
            full_name: (info.feature_level >= FULL_CHECK_NAMES_FEATURE_LEVEL).then_some(full_name),
            is_required: required.is_some(),
        }))
    })
    .await
}

/// Whether a draft requires a check, or an unlanded draft beneath its version `stack` does.
///
/// The top draft takes the results on a candidate for every check of its stack. Its entry may be outside
/// the queue, so the stack is that of the tested version.
fn requires(
    live: &dyn Tables,
    budget: &Budget,
    policies: &Policies,
    draft: &ReviewedVersion,
    stack: Option<VersionNumber>,
    check: Check<'_>,
) -> Result<bool> {
    let is_required_by = |draft: &ReviewedVersion| {
        policies.govern(&draft.files, Exemptions::default()).checks().contains(&check)
    };
    for part in ancestry(live, stack)? {
        if part.draft != draft.record.id
            && read_record(live, &part.draft)?.landed_as.is_none()
            && is_required_by(&LoadedVersion::newest(live, budget, &part.draft)?.reviewed)
        {
            return Ok(true);
        }
    }
    Ok(is_required_by(draft))
}

/// The draft's version in the revision `at`. Fails unless that revision exists, and is one of this draft.
fn tested_version(
    live: &dyn Tables,
    info: &StateInfo,
    record: &DraftRecord,
    at: Revision,
) -> Result<VersionNumber> {
    check_tested_number(live, info, record, at)?;
    let Revision::Candidate(number) = at else {
        return own_version(record, at.version().unwrap_or_default());
    };
    let candidate = read_candidate(live, number).map_err(disk_error)?;
    let own = candidate.map(|candidate| candidate.top).filter(|top| record.versions.contains(top));
    own.ok_or_else(|| {
        Error::invalid(format!(
            "{number} is not a candidate of the draft {:?}; report on the draft that the `run` event names",
            record.id.as_str()
        ))
    })
}

fn check_tested_number(
    live: &dyn Tables,
    info: &StateInfo,
    draft: &DraftRecord,
    at: Revision,
) -> Result<()> {
    let Some(seq) = at.stated_seq() else { return Ok(()) };
    let problem = if seq.branch() != draft.branch {
        "is not on the branch or the trunk that the draft is for"
    } else if Tip::above(live, info, seq).map_err(disk_error)?.is_err() {
        "does not exist yet"
    } else {
        return Ok(());
    };
    Err(Error::invalid(format!("the revision {at} {problem}; name the one that was tested")))
}

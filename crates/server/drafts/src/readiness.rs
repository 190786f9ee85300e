//! What stands between a stack and its land. A submit and every page that calls a draft ready ask here.

use trunkline_admission::Budget;
use trunkline_model::EjectionCause;
use trunkline_policy::{Exemptions, Policies, paths_need};
use trunkline_protocol::{Error, ErrorCode, Need, NeedKind, Result};
use trunkline_state::{DraftRoom, Refusal, StateInfo, Tables, Tip, disk_error, refusal_error};

use crate::Host;
use crate::queue::queue_need;
use crate::queue::terms::Terms;
use crate::reviewed::ReviewedVersion;
use crate::stack::{LoadedVersion, Stack};

/// How a stack can land.
pub(crate) enum Route {
    Queue(Terms),
    Direct,
    /// Directly, once it has been rebased, because a parent under a queue has landed as a clean rebase.
    DirectAfterRebase,
}

/// Loads the stack of `top`. Only under a queue do the clean rebases of its parents stand for them.
pub(crate) fn load_stack(
    live: &dyn Tables,
    budget: &Budget,
    info: &StateInfo,
    policies: &Policies,
    top: LoadedVersion,
    exemptions: impl Fn(&ReviewedVersion) -> Exemptions,
) -> Result<(Stack, Route)> {
    let mut stack = Stack::load(live, budget, info, top)?.follow_rebases(live, budget, info)?;
    if let Some(terms) = Terms::of(policies, &stack.reviews(), exemptions) {
        return Ok((stack, Route::Queue(terms)));
    } else if !stack.has_rebased_parent {
        return Ok((stack, Route::Direct));
    }
    let landed = Vec::from_iter(&stack.landed_rebases);
    let route = match Terms::of(policies, &landed, |_| Exemptions::default()) {
        Some(_) if stack.parent_needs.is_empty() => Route::DirectAfterRebase,
        _ => Route::Direct,
    };
    let top = stack.drafts.pop().expect("a stack holds the draft that was asked for");
    Ok((Stack::load(live, budget, info, top)?, route))
}

/// The refusal that no approval, result or rebase can end.
pub(crate) fn lasting_refusal(
    host: &dyn Host,
    live: &dyn Tables,
    stack: &Stack,
    has_override: bool,
) -> Result<Option<Error>> {
    let (info, revocations) = (host.info(), host.logged_revocations());
    if Tip::above(live, &info, stack.base).map_err(disk_error)?.is_ok_and(|tip| tip.is_closed) {
        return Ok(Some(refusal_error(Refusal::BranchClosed)));
    }
    for LoadedVersion { reviewed, changes, .. } in &stack.drafts {
        if let Some(edit) = changes.iter().find(|edit| revocations.1.covers_file(edit.change.file))
        {
            let message = format!(
                "an administrator has purged the content of {:?} in {}; save the draft without it",
                edit.change.path, reviewed.version.number
            );
            let paths = vec![edit.change.path.clone()];
            return Ok(Some(Error { paths, ..Error::new(ErrorCode::Purged, message) }));
        }
        // Otherwise an author could fill the draft on purpose, so that no owner can block it.
        let room = DraftRoom::read(live, &reviewed.record, info.feature_level);
        if !has_override && room.map_err(disk_error)?.is_full() {
            return Ok(Some(refusal_error(Refusal::DraftFull)));
        }
    }
    Ok(None)
}

/// All that the stack of `top` needs, whoever submits it. `why` tells why its entry waits.
pub(crate) fn stack_needs(
    host: &dyn Host,
    live: &dyn Tables,
    budget: &Budget,
    top: LoadedVersion,
    why: Option<&str>,
) -> Result<(Stack, Vec<Need>)> {
    let (_, policies) = host.policies();
    let (stack, route) =
        load_stack(live, budget, &host.info(), &policies, top, |_| Exemptions::default())?;
    let record = &stack.top().record;
    let refusal = lasting_refusal(host, live, &stack, false)?;
    let mut needs = Vec::from_iter(refusal.map(|refusal| Need {
        message: format!("it cannot land: {}", refusal.message),
        who: record.authors.clone(),
        ..paths_need(NeedKind::Reopen, &record.id, refusal.paths.iter(), "")
    }));
    if !matches!(route, Route::Queue(_)) {
        needs.extend([stack.other_needs(), stack.policy_needs(&policies, None, false)].concat());
        return Ok((stack, needs));
    }
    needs.extend([stack.parent_needs.clone(), stack.policy_needs(&policies, None, true)].concat());
    let conflict = record.ejection.as_ref().filter(|it| it.cause == EjectionCause::Conflict);
    needs.extend(match (why, conflict) {
        (Some(why), _) => Some(queue_need(&record.id, why)),
        _ if !stack.needs_rebase() => None,
        (None, Some(conflict)) => {
            let what = "a pull in a working copy, to resolve its conflicts";
            Some(paths_need(NeedKind::Rebase, &record.id, conflict.paths.iter(), what))
        }
        (None, None) => {
            let why = "a waiting submit tries to merge it with the lands after its base";
            Some(queue_need(&record.id, why))
        }
    });
    Ok((stack, needs))
}

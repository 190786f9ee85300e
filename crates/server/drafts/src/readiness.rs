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
    /// Directly, once its waiting submit has rebased it, because the server has rebased a parent.
    DirectAfterRebase,
}

/// Loads the stack of `top`. Under a queue, the clean rebases of its parents stand for them. Elsewhere
/// only the server's own rebases do, and only for a submit that `is_waiting`.
pub(crate) fn load_stack(
    live: &dyn Tables,
    budget: &Budget,
    info: &StateInfo,
    policies: &Policies,
    top: LoadedVersion,
    is_waiting: bool,
    exemptions: impl Fn(&ReviewedVersion) -> Exemptions,
) -> Result<(Stack, Route)> {
    let mut stack = Stack::load(live, budget, info, top)?.follow_rebases(live, budget, info)?;
    if let Some(terms) = Terms::of(policies, &stack.reviews(), exemptions) {
        return Ok((stack, Route::Queue(terms.with_absent_inputs_covered(live)?)));
    } else if stack.stand_ins.is_empty() {
        return Ok((stack, Route::Direct));
    }
    let landed = Vec::from_iter(stack.landed_stand_ins());
    // Below feature level 6, a record does not say that the server has rebased its draft.
    let is_by_server = stack.stand_ins.iter().all(|it| it.record.is_rebased_for_submit.is_some())
        || Terms::of(policies, &landed, |_| Exemptions::default()).is_some();
    if is_waiting && is_by_server && stack.parent_needs.is_empty() {
        return Ok((stack, Route::DirectAfterRebase));
    }
    let top = stack.drafts.pop().expect("a stack holds the draft that was asked for");
    Ok((Stack::load(live, budget, info, top)?, Route::Direct))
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
    let is_waiting = top.reviewed.record.waiting.is_some();
    let (stack, route) =
        load_stack(live, budget, &host.info(), &policies, top, is_waiting, |_| {
            Exemptions::default()
        })?;
    let record = &stack.top().record;
    let refusal = lasting_refusal(host, live, &stack, false)?;
    let mut needs = Vec::from_iter(refusal.map(|refusal| Need {
        message: format!("it cannot land: {}", refusal.message),
        who: record.authors.clone(),
        ..paths_need(NeedKind::Reopen, &record.id, refusal.paths.iter(), "")
    }));
    let Route::Queue(terms) = route else {
        needs.extend([stack.other_needs(), stack.policy_needs(&policies, None, false)].concat());
        return Ok((stack, needs));
    };
    let queue_need =
        |why: &str| queue_need(&record.id, &format!("{why}{}", terms.absent_input_note()));
    needs.extend([stack.parent_needs.clone(), stack.policy_needs(&policies, None, true)].concat());
    let conflict = record.ejection.as_ref().filter(|it| it.cause == EjectionCause::Conflict);
    needs.extend(match (why, conflict) {
        (Some(why), _) => Some(queue_need(why)),
        _ if !stack.needs_rebase() => None,
        (None, Some(conflict)) => {
            let what = "a pull in a working copy, to resolve its conflicts";
            Some(paths_need(NeedKind::Rebase, &record.id, conflict.paths.iter(), what))
        }
        (None, None) => {
            let why = "a waiting submit tries to merge it with the lands after its base";
            Some(queue_need(why))
        }
    });
    Ok((stack, needs))
}

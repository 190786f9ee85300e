//! What reading and landing on a release branch need beyond what they need on the trunk.

use trunkline_admission::Budget;
use trunkline_drafts::files_replaced_by_stack;
use trunkline_model::{Branch, Seq};
use trunkline_protocol::{Error, ErrorCode, LandRequest, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{Refusal, find_change, read_branch};

use super::validate::validate_stack;
use super::{Replica, disk_error};
use crate::state::{LiveState, refusal_error};

/// The branch that a number is on, once this replica holds that number.
pub(super) async fn reach(replica: &Replica, budget: &Budget, at: Seq) -> Result<Branch> {
    replica.check_ready()?;
    let read = move |_: &Replica, live: &LiveState| {
        let branch = at.branch().map(|number| read_branch(live, number)).transpose();
        match branch.map_err(disk_error)?.flatten() {
            Some(branch) if branch.head >= at => Ok(branch),
            Some(branch) => Err(not_reached(&branch, at.number())),
            None => Err(refusal_error(Refusal::UnknownRelease)),
        }
    };
    if let Ok(branch) = replica.compute(budget, read).await {
        return Ok(branch);
    }
    // The land may have come through another replica a moment ago.
    replica.confirm().await?;
    replica.compute(budget, read).await
}

pub(super) fn not_reached(Branch { name, head, .. }: &Branch, number: u64) -> Error {
    Error::not_found(format!(
        "{name}@{number} does not exist yet, as the branch's head is {name}{head}"
    ))
}

/// Looks up the files that a land on a branch replaces, and gives its changes the modes that they keep.
/// Returns how the land fails to fit those files. Only the log may say so, because the land may be
/// a retry or have a conflict.
pub(super) async fn fit_to_base(
    replica: &Replica,
    context: &RequestContext,
    request: &mut LandRequest,
) -> Result<Option<String>> {
    let (budget, base) = (&context.budget, request.base);
    validate_stack(&request.stack, &context.caller().grant, &replica.limits)?;
    let reached = reach(replica, budget, base).await;
    // A retry gets its first verdict whatever its base is, and must have the modes of its first copy.
    if has_landed(replica, budget, request).await? {
        if request.keeps_mode.contains(&true) {
            *request = super::kept_modes::apply_to_land(replica, budget, request.clone()).await?;
        }
        return Ok(None);
    }
    reached.map_err(|error| match error.code {
        ErrorCode::NotFound if request.base_id.is_some() => Error::lost_base(base),
        ErrorCode::NotFound => Error::invalid(error.message),
        _ => error,
    })?;
    match files_replaced_by_stack(replica, budget, base, &[], &request.stack).await {
        Ok(replaced) => {
            if let Some((changeset, replaced)) = request.stack.first_mut().zip(replaced.first()) {
                changeset.keep_modes(&request.keeps_mode, replaced)?;
            }
            Ok(None)
        }
        Err(misfit) if misfit.code == ErrorCode::Invalid => Ok(Some(misfit.message)),
        Err(error) => Err(error),
    }
}

/// Whether every change id of a request has landed on the branch of its base.
async fn has_landed(replica: &Replica, budget: &Budget, request: &LandRequest) -> Result<bool> {
    let ids = Vec::from_iter(request.stack.iter().map(|changeset| changeset.change_id.clone()));
    let branch = request.base.branch();
    let look_up = move |_: &Replica, live: &LiveState| {
        for id in &ids {
            if find_change(live, branch, id).map_err(disk_error)?.is_none() {
                return Ok(false);
            }
        }
        Ok(!ids.is_empty())
    };
    replica.compute(budget, look_up).await
}

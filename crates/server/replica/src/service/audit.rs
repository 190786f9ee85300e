//! Records administrators' requests in the audit stream, and reads that stream.

use trunkline_model::{RetryId, codec};
use trunkline_protocol::{AdminRequest, AuditEntry, AuditEvent, AuditKind, Caller, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{Command, audit_event_of_request, audit_events_after};

use super::{Replica, disk_error};
use crate::state::LiveState;

/// An event takes about 100 bytes, and at most 64 KiB.
const PAGE_EVENTS: usize = 512;

/// Proposes a command together with its event.
pub(super) async fn propose(
    replica: &Replica,
    caller: &Caller,
    kind: AuditKind,
    command: Command,
) -> Result<()> {
    propose_once(replica, caller, kind, command, None).await
}

/// The id by which the log knows all copies of this very request.
pub(super) fn id_of(caller: &Caller, request: &AdminRequest) -> Option<RetryId> {
    let (AdminRequest::CreateToken { retry_id, .. }
    | AdminRequest::CreateOfflineToken { retry_id, .. }
    | AdminRequest::RevokeTokenAndWait { retry_id, .. }
    | AdminRequest::RevokeSerial(_, retry_id)) = request
    else {
        return None;
    };
    // Otherwise a caller who reused an id would get a token with other rights than its event shows.
    Some((*retry_id)?.step(codec::encode(&(request, caller.own_serial(), caller.expires))))
}

/// Like [`propose`], but only the first command with a [retry id](id_of) takes effect.
pub(super) async fn propose_once(
    replica: &Replica,
    caller: &Caller,
    kind: AuditKind,
    command: Command,
    retry_id: Option<RetryId>,
) -> Result<()> {
    let entry = AuditEntry { time: trunkline_auth::now(), by: caller.actor().name, kind };
    let command = Command::Audited { entry: entry.into(), command: command.encode(), retry_id };
    replica.propose(command.encode()).await.map(drop)
}

/// What an earlier copy of a request has recorded, as far as this replica has applied the log.
pub(super) async fn event_of(
    replica: &Replica,
    caller: &Caller,
    retry_id: Option<RetryId>,
) -> Result<Option<AuditKind>> {
    let Some(retry_id) = retry_id else { return Ok(None) };
    let by = caller.actor().name;
    let event = replica.state.read(move |live| audit_event_of_request(live, &by, retry_id)).await;
    Ok(event.map_err(disk_error)?.map(|event| event.entry.kind))
}

pub(super) async fn read(
    replica: &Replica,
    context: &RequestContext,
    from: u64,
) -> Result<Vec<AuditEvent>> {
    let read = move |_: &Replica, live: &LiveState| {
        let page = audit_events_after(live, from.saturating_sub(1)).take(PAGE_EVENTS);
        page.collect::<Result<_, _>>().map_err(disk_error)
    };
    replica.compute(&context.budget, read).await
}

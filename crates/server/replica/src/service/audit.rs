//! Records administrators' requests in the audit stream, and reads that stream.

use trunkline_protocol::{AuditEntry, AuditEvent, AuditKind, Caller, Result};
use trunkline_repo::RequestContext;
use trunkline_state::{AUDIT_FEATURE_LEVEL, Command, audit_events_after};

use super::{Replica, disk_error};
use crate::feature_level;
use crate::state::LiveState;

/// An event takes about 100 bytes, and at most 64 KiB.
const PAGE_EVENTS: usize = 512;

/// Proposes a command together with its event. The stream begins once every replica can keep it.
pub(super) async fn propose(
    replica: &Replica,
    caller: &Caller,
    kind: AuditKind,
    mut command: Command,
) -> Result<()> {
    if feature_level::is_enabled(&replica.log, &replica.state, AUDIT_FEATURE_LEVEL).await {
        let entry = AuditEntry { time: trunkline_auth::now(), by: caller.actor().name, kind };
        command =
            Command::Audited { entry: entry.into(), command: command.encode(), retry_id: None };
    }
    replica.propose(command.encode()).await.map(drop)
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

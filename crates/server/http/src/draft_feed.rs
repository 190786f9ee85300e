//! Serves the feed of drafts, also to callers that know neither voided votes nor renewals.
//!
//! Their watches get every event. Their backups are refused wherever the result would be wrong: an
//! older program would revive a voided vote, and would restore a renewal that its own replicas cannot
//! start from. [`DraftFeedCursor`] tells the two apart.

use trunkline_model::DraftEventKind;
use trunkline_protocol::wire::DraftEventsCall;
use trunkline_protocol::{DraftEvents, DraftFeedCursor, Error, ErrorCode, RequestId, Result};
use trunkline_repo::{RequestContext, Service};

/// Answers any caller, because a reader may bring a cursor from one node to another.
pub(crate) async fn draft_events(
    node: &dyn Service,
    context: &RequestContext,
    call: DraftEventsCall,
) -> Result<DraftEvents> {
    let is_older = call.knows_voided_and_renewed != Some(true);
    if let Some(cursor) = call.from.and_then(DraftFeedCursor::from_number) {
        return events_at_cursor(node, context, cursor, is_older).await;
    }
    let batch = node.draft_events(context, call.from).await?;
    // Every backup of drafts reads at least one event, even if it adds none. So an answer without
    // events is safe for any caller.
    let Some(first) = batch.events.first().filter(|_| is_older) else { return Ok(batch) };
    if !has_renewal(&batch) && !has_voided(node, context).await? {
        return Ok(batch);
    }
    let next = DraftFeedCursor::new(first.number, &RequestId::current()).to_number();
    Ok(DraftEvents { events: Vec::new(), next, ..batch })
}

async fn events_at_cursor(
    node: &dyn Service,
    context: &RequestContext,
    cursor: DraftFeedCursor,
    is_older: bool,
) -> Result<DraftEvents> {
    let Some(from) = cursor.position(&RequestId::current()) else {
        // After `unsupported` the caller would try an older replica, and wait there for the event
        // with the cursor's number.
        return Err(Error::invalid(
            "the drafts hold a renewed version, or a vote or a result that a revocation has voided, \
             which an older program would back up wrongly; upgrade trunkline on this machine",
        ));
    };
    let mut batch = node.draft_events(context, Some(from)).await?;
    // A gateway that reads through an older cache gets a cursor itself. The caller's is valid there too.
    if DraftFeedCursor::from_number(batch.next).is_some() {
        batch = node.draft_events(context, Some(cursor.to_number())).await?;
    }
    if cursor.is_for_backup() && is_older {
        batch.end_at_renewal();
    }
    // Another request's cursor can be valid by chance, and then points far beyond the feed's end.
    let next = if batch.events.is_empty() { cursor.to_number() } else { batch.next };
    Ok(DraftEvents { next, ..batch })
}

fn has_renewal(batch: &DraftEvents) -> bool {
    batch.events.iter().any(|it| matches!(it.kind, DraftEventKind::Renewed { .. }))
}

/// Whether a draft that has not landed has a vote or a result that a revocation has voided.
async fn has_voided(node: &dyn Service, context: &RequestContext) -> Result<bool> {
    let mut after = None;
    loop {
        let page = match node.voided_events(context, after).await {
            // The replicas are older too, and cannot tell.
            Err(error) if error.code == ErrorCode::Unsupported => return Ok(false),
            page => page?,
        };
        if !page.events.is_empty() {
            return Ok(true);
        }
        let Some(last) = page.next else { return Ok(false) };
        after = Some(last);
    }
}

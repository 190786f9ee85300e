//! Lists the votes and check results that revocations have voided. A revocation makes no event, so a
//! backup must ask for them.

use parking_lot::Mutex;
use trunkline_model::{ChangeId, codec};
use trunkline_protocol::{Result, VoidedEvents};
use trunkline_repo::RequestContext;
use trunkline_state::records_after;

use crate::service::{Replica, disk_error};
use crate::state::LiveState;

/// A page ends once it has read about this many bytes of records and events.
const PAGE_READ_BYTES_MAX: u64 = 8 << 20;
/// What reading a record counts as, apart from its events.
const RECORD_BYTES: u64 = 1024;

/// Remembers that a search found nothing. Only a revocation can change that, and an older regional
/// cache causes a search with each of its reads of the feed.
#[derive(Default)]
pub(in crate::service) struct VoidedSearch(Mutex<Option<SearchedRange>>);

/// The drafts up to `through` hold nothing void. Without `through`, no draft does.
#[derive(Clone)]
struct SearchedRange {
    revocations_version: u64,
    through: Option<ChangeId>,
}

pub(super) async fn page(
    replica: &Replica,
    context: &RequestContext,
    after: Option<ChangeId>,
) -> Result<VoidedEvents> {
    let revocations_version = replica.state.info().revocations_version;
    let known = replica.voided_search.0.lock().clone();
    let (after, continues_range) =
        match known.filter(|range| range.revocations_version == revocations_version) {
            Some(SearchedRange { through: None, .. }) => {
                return Ok(VoidedEvents { revocations_version, ..Default::default() });
            }
            Some(SearchedRange { through, .. }) if after.is_none() || after == through => {
                (through, true)
            }
            _ => (after.clone(), after.is_none()),
        };
    let page = search(replica, context, after, revocations_version).await?;
    if continues_range && page.events.is_empty() {
        let range = SearchedRange { revocations_version, through: page.next.clone() };
        *replica.voided_search.0.lock() = Some(range);
    }
    Ok(page)
}

async fn search(
    replica: &Replica,
    context: &RequestContext,
    after: Option<ChangeId>,
    revocations_version: u64,
) -> Result<VoidedEvents> {
    let (info, budget) = (replica.state.info(), context.budget.clone());
    let mut page = VoidedEvents { revocations_version, ..Default::default() };
    if revocations_version == 0 && info.was_restored.is_none() {
        return Ok(page);
    }
    let read = move |_: &Replica, live: &LiveState| {
        let mut read_bytes = 0;
        for record in records_after(live, after.as_ref()) {
            let record = record.map_err(disk_error)?;
            read_bytes += RECORD_BYTES;
            if record.landed_as.is_none() {
                read_bytes += record.history_bytes;
                for event in record.voided_events(live).map_err(disk_error)? {
                    // The event is held decoded, and once more in the answer.
                    budget.keep(budget.try_reserve(2 * codec::encoded_len(&event))?);
                    page.events.push(event);
                }
            }
            if read_bytes >= PAGE_READ_BYTES_MAX {
                page.next = Some(record.id);
                break;
            }
        }
        Ok(page)
    };
    replica.compute(&context.budget, read).await
}

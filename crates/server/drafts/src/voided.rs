//! Lists the votes and check results that revocations have voided. A revocation makes no event, so a
//! backup must ask for them. Each page also tells the position of the log at which the backup may end.

use trunkline_model::{ChangeId, codec};
use trunkline_protocol::{LogPosition, Result, VoidedEvents};
use trunkline_repo::RequestContext;
use trunkline_state::{StateInfo, Tables, disk_error, name_summary, records_after, revocations};

use crate::Host;

/// A page ends once it has read about this many bytes of records and events.
const PAGE_READ_BYTES_MAX: u64 = 8 << 20;
/// What reading a record counts as, apart from its events.
const RECORD_BYTES: u64 = 1024;

/// The voided events of the drafts whose ids come after `after`.
pub async fn voided_events(
    host: &dyn Host,
    context: &RequestContext,
    after: Option<ChangeId>,
) -> Result<VoidedEvents> {
    host.confirm().await?;
    let (info, budget) = (host.info(), context.budget.clone());
    let revocations_version = info.revocations_version;
    let mut page = VoidedEvents { revocations_version, ..Default::default() };
    let may_be_void = revocations_version > 0 || info.was_restored.is_some();
    let read = move |_: &dyn Host, live: &dyn Tables| {
        let mut read_bytes = 0;
        for record in records_after(live, after.as_ref()).take_while(|_| may_be_void) {
            let mut record = record.map_err(disk_error)?;
            record.void_by_name(live).map_err(disk_error)?;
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
        let mut serials = Vec::from_iter(revocations(live).map_err(disk_error)?.into_values());
        serials.sort_unstable();
        let last_revocation = serials.last().copied().unwrap_or(0);
        page.revocation_serials = Some(serials);
        let info = StateInfo::read(live).map_err(disk_error)?;
        page.position = Some(position_of(&info, last_revocation));
        page.names = name_summary(live, &info).map_err(disk_error)?;
        Ok(page)
    };
    host.compute(&context.budget, read).await
}

fn position_of(info: &StateInfo, last_revocation: u64) -> LogPosition {
    LogPosition {
        feeds: info.feeds_end(),
        week: info.week(),
        last_audit_event: info.last_audit_event.unwrap_or(0),
        revocations_version: info.revocations_version,
        hooks_version: info.hooks_version,
        tombstone_count: info.tombstone_count().unwrap_or(0),
        feature_level: info.feature_level,
        last_revocation: Some(last_revocation),
    }
}

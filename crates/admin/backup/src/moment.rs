//! Chooses the position of the cluster's log at which an update ends.
//!
//! The feeds only grow, so they can be read up to that position later. The hooks, the voided votes
//! and the standings of drafts have no history. They are read together with the position, and again with a
//! later position if they have changed in between.

use std::time::{Duration, Instant};

use trunkline_client::Client;
use trunkline_protocol::{
    Error, ErrorCode, FeedPosition, HookList, LogPosition, NameSummary, ReleaseQuery, VersionRange,
};
use trunkline_store::BlobStore;

use crate::drafts::DraftsEnd;
use crate::standings::Standings;
use crate::{BackupError, voided};

/// How long an update waits for a pause between revocations and changes of hooks.
const PATIENCE: Duration = Duration::from_secs(60);
/// The drafts of a busy cluster never rest, so after this many readings their events must fill the gaps.
const STANDINGS_READINGS_MAX: usize = 3;

pub(crate) struct Moment {
    pub(crate) position: LogPosition,
    /// The votes and results that were void at that position.
    pub(crate) voided_list: voided::VoidedList,
    /// See [`trunkline_protocol::VoidedEvents::revocation_serials`].
    pub(crate) revocation_serials: Option<Vec<u64>>,
    pub(crate) names: Option<NameSummary>,
    /// `None` if the token may read neither the hooks nor the audit stream.
    pub(crate) hooks: Option<HookList>,
}

/// An older regional cache drops the fields that it does not know from the records that it relays.
pub(crate) fn client_for_records(client: &Client, position: &LogPosition) -> Client {
    client.requiring_version(VersionRange::needed_to_back_up(position.feature_level))
}

impl Moment {
    /// A moment after the call began, to which `standings` is brought. The backup is known to hold `audit_events`.
    pub(crate) async fn read(
        client: &Client,
        store: &BlobStore,
        audit_events: u64,
        standings: &mut Standings,
    ) -> Result<Self, BackupError> {
        let (mut first_failure, mut readings) = (None, 0);
        while first_failure.is_none_or(|time: Instant| time.elapsed() < PATIENCE) {
            let Some(moment) = Self::try_read(client, store, audit_events).await? else {
                first_failure.get_or_insert_with(Instant::now);
                continue;
            };
            let client = client_for_records(client, &moment.position);
            let are_exact = standings.advance(&client, moment.position.feeds.drafts).await?;
            (first_failure, readings) = (None, readings + 1);
            if are_exact || readings == STANDINGS_READINGS_MAX {
                return Ok(moment);
            }
        }
        let message = "the cluster's tokens or hooks change too often to be read; try again";
        Err(Error::unavailable(message).into())
    }

    async fn try_read(
        client: &Client,
        store: &BlobStore,
        audit_events: u64,
    ) -> Result<Option<Self>, BackupError> {
        let mut hooks = match client.hooks(None).await {
            Err(error) if matches!(error.code, ErrorCode::Forbidden | ErrorCode::Unsupported) => {
                None
            }
            hooks => Some(hooks?),
        };
        let Some((voided_list, page)) = voided::of_cluster(store, client).await? else {
            return Ok(None);
        };
        let position = match page.position {
            Some(position) => {
                // Only now is it known which nodes pass the hooks on whole.
                if let Some(hooks) = &mut hooks {
                    *hooks = client_for_records(client, &position).hooks(None).await?;
                }
                Some(position)
            }
            None => piece_together(client, hooks.as_ref().and(Some(audit_events))).await?,
        };
        let is_unchanged = |position: &LogPosition| {
            position.revocations_version == page.revocations_version
                && hooks.as_ref().is_none_or(|list| list.version == position.hooks_version)
        };
        let position = position.filter(is_unchanged);
        let (revocation_serials, names) = (page.revocation_serials, page.names);
        Ok(position.map(|position| Moment {
            position,
            voided_list,
            revocation_serials,
            names,
            hooks,
        }))
    }
}

/// A node of release 0.2.0 tells no position. It does tell the ends of the trunk and of the branches at
/// one moment, so the other feeds are read before and after that. The result is `None` if one has moved.
///
/// `audit_events` is a lower bound for the audit stream, if the token may read that.
async fn piece_together(
    client: &Client,
    audit_events: Option<u64>,
) -> Result<Option<LogPosition>, BackupError> {
    let audit_end = async |mut last: u64| {
        while audit_events.is_some()
            && let Some(event) = client.audit_events(last + 1).await?.pop()
        {
            last = event.number;
        }
        Ok::<_, Error>(last)
    };
    let last_audit_event = audit_end(audit_events.unwrap_or(0)).await?;
    let drafts = DraftsEnd::of_cluster(client).await?;
    let ends = client.releases(ReleaseQuery::Events(u64::MAX)).await?;
    if DraftsEnd::of_cluster(client).await? != drafts
        || audit_end(last_audit_event).await? != last_audit_event
    {
        return Ok(None);
    }
    let trunk = ends.land.unwrap_or_default().0;
    Ok(Some(LogPosition {
        feeds: FeedPosition { trunk, releases: ends.event_count, drafts: drafts.last_event },
        week: drafts.week,
        last_audit_event,
        revocations_version: client.voided_events(None).await?.revocations_version,
        hooks_version: match audit_events {
            Some(_) => client.hooks(None).await?.version,
            None => None,
        },
        tombstone_count: 0,
        feature_level: 0,
        last_revocation: None,
    }))
}

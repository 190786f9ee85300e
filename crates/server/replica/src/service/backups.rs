//! Tells a run of `backup` where the log stands, and keeps the list of places that purges wait for.

use trunkline_protocol::{
    AuditKind, BackupPlace, BackupReport, Caller, LogPosition, PlaceId, Result,
};
use trunkline_state::{
    BACKUP_PLACES_FEATURE_LEVEL, Command, PlaceRecord, backup_places, disk_error,
};

use super::{Replica, audit};

pub(super) async fn log_position(
    replica: &Replica,
    report: Option<BackupReport>,
) -> Result<LogPosition> {
    replica.confirm().await?;
    replica.reach_feature_level(BACKUP_PLACES_FEATURE_LEVEL).await?;
    if let Some(BackupReport { place, erased }) = report {
        let place = BackupPlace::new(place.id, &place.location);
        let erased_count = super::purges::count_erased(replica, erased).await?;
        let record = PlaceRecord { place, erased_count };
        if record.add_to(&mut records(replica).await?) {
            replica.propose(Command::RecordBackupPlace(record).encode()).await?;
        }
    }
    let info = replica.state.info();
    Ok(LogPosition {
        feeds: info.feeds_end(),
        week: info.week(),
        last_audit_event: info.last_audit_event.unwrap_or(0),
        hooks_version: info.hooks_version,
        tombstone_count: info.tombstone_count().unwrap_or(0),
        feature_level: info.feature_level,
    })
}

async fn records(replica: &Replica) -> Result<Vec<PlaceRecord>> {
    replica.state.read(|live| backup_places(live)).await.map_err(disk_error)
}

pub(super) async fn places(replica: &Replica) -> Result<Vec<BackupPlace>> {
    Ok(records(replica).await?.into_iter().map(|record| record.place).collect())
}

pub(super) async fn forget(replica: &Replica, caller: &Caller, id: PlaceId) -> Result<()> {
    // A request whose answer was lost finds the place forgotten.
    let Some(place) = places(replica).await?.into_iter().find(|it| it.id == id) else {
        return Ok(());
    };
    let kind = AuditKind::BackupForgotten { id: id.to_string(), location: place.location };
    let retry_id = Some(trunkline_protocol::new_retry_id());
    audit::propose_once(replica, caller, kind, Command::ForgetBackupPlace(id), retry_id).await
}

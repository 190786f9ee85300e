//! The requests about purges. The file `purges.rs` of the crate `state` says why a purge loses nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::timeout;
use trunkline_drafts::is_one_line;
use trunkline_model::{ContentId, codec};
use trunkline_protocol::{
    AdminReply, AuditKind, Caller, Error, Grant, HistoryPosition, NewPurge, PlaceId, PurgeRequest,
    PurgeStatus, Result, WrittenFile,
};
use trunkline_repo::RequestContext;
use trunkline_state::{
    Command, ErasureReport, PurgeTotals, TokenId, backup_places, disk_error, erasure_reports,
    informed_nodes, token_id, tombstones, written_files,
};
use trunkline_store::ownership::erasure::{lacks_erasure, lacks_tombstone};

use super::informed_nodes::{REPLICA_PREFIX, list_uninformed, match_members};
use super::own_store::on_current_bucket;
use super::{Replica, audit, backups, stored_revocations};
use crate::state::LiveState;

/// One page of a scan reads about this many changes, in well under a second.
pub(super) const SCAN_ROWS: u64 = 50_000;

const REASON_BYTES_MAX: usize = 1024;

/// How the status names the blob stores.
const BLOB_STORE: &str = "blob-store";

const STORE_WAIT: Duration = Duration::from_secs(2);

/// All tombstones travel in one message with the revocations, which may have 4 MiB.
const TOMBSTONES_BYTES_MAX: usize = 2 << 20;
/// The bound with waivers and repetitions.
pub(super) const RECORDS_BYTES_MAX: usize = 3 << 20;

pub(super) async fn answer(
    replica: &Replica,
    context: &RequestContext,
    request: PurgeRequest,
) -> Result<AdminReply> {
    match request {
        PurgeRequest::Scan { after, path, objects } => {
            let objects = BTreeSet::from_iter(objects);
            let is_wanted = move |it: &WrittenFile| {
                it.file.is_chunked() || it.path == path || objects.contains(&it.file.content.into())
            };
            scan(replica, context, after, is_wanted).await
        }
        PurgeRequest::ScanPaths { after, paths } => {
            let paths = BTreeSet::from_iter(paths);
            let is_wanted = move |it: &WrittenFile| {
                it.copied_from.iter().chain([&it.path]).any(|path| paths.contains(path))
            };
            scan(replica, context, after, is_wanted).await
        }
        PurgeRequest::Record(purge) => record(replica, context, purge).await,
        PurgeRequest::Status => {
            let read = |replica: &Replica, live: &LiveState| {
                let statuses = status(replica, live).map_err(disk_error)?;
                Ok((statuses, erased_count(replica, live).map_err(disk_error)?))
            };
            let (mut statuses, erased_count) = replica.compute(&context.budget, read).await?;
            notice_older_store(replica, &mut statuses, erased_count).await;
            if statuses.iter().any(|status| !status.done) {
                name_other_trunks(replica, &mut statuses).await;
            }
            Ok(AdminReply::Purges(statuses))
        }
        PurgeRequest::ListBackups => backups::places(replica).await.map(AdminReply::BackupPlaces),
        PurgeRequest::ForgetBackup(id) => {
            backups::forget(replica, context.caller(), id).await.map(|()| AdminReply::Done)
        }
        PurgeRequest::ForgetTrunk(trunk) if trunk == replica.trunk_id() => Err(Error::invalid(
            "that is this cluster's own trunk; name one that `trunkline purge status` waits for",
        )),
        PurgeRequest::ForgetTrunk(trunk) => {
            let kind = AuditKind::TrunkForgotten { trunk: trunk.to_string() };
            audit::propose(replica, context.caller(), kind, Command::Noop).await?;
            let copies = stored_revocations::copies(replica);
            on_current_bucket(replica, copies.mark_as_gone(trunk)).await?;
            Ok(AdminReply::Purges(Vec::new()))
        }
    }
}

async fn scan(
    replica: &Replica,
    context: &RequestContext,
    after: HistoryPosition,
    is_wanted: impl Fn(&WrittenFile) -> bool + Send + 'static,
) -> Result<AdminReply> {
    let read = move |replica: &Replica, live: &LiveState| {
        written_files(live, &replica.state.info(), after, SCAN_ROWS, is_wanted).map_err(disk_error)
    };
    replica.compute(&context.budget, read).await.map(AdminReply::WrittenFiles)
}

/// How many tombstones every node has reported as carried out.
fn erased_count(replica: &Replica, live: &LiveState) -> std::io::Result<u64> {
    Ok(awaited_reports(replica, live)?.values().map(|it| it.tombstones).min().unwrap_or(0))
}

/// A store without the tombstone or the mark of a finished purge has been put back from an older copy.
async fn notice_older_store(replica: &Replica, statuses: &mut [PurgeStatus], erased_count: u64) {
    let done = BTreeSet::from_iter(statuses.iter().filter(|it| it.done).map(|it| it.content));
    let (lacks_tombstone, lacks_erasure) = tokio::join!(
        timeout(STORE_WAIT, lacks_tombstone(&replica.store, replica.trunk_id(), &done)),
        timeout(STORE_WAIT, lacks_erasure(&replica.store, replica.trunk_id(), erased_count)),
    );
    if lacks_tombstone == Ok(true) || lacks_erasure == Ok(true) {
        replica.extra_erasures.request();
    }
    if replica.extra_erasures.due_count() > 0 {
        for status in statuses.iter_mut().filter(|status| status.done) {
            (status.done, status.problem) = (false, replica.erasure_problem.lock().clone());
            status.waiting_for.push(BLOB_STORE.into());
        }
    }
}

/// This only explains why the replicas have not finished, so a blob store that is down may stay silent.
async fn name_other_trunks(replica: &Replica, statuses: &mut [PurgeStatus]) {
    let copies = stored_revocations::copies(replica);
    let Ok(Ok(others)) = timeout(STORE_WAIT, copies.other_trunks()).await else { return };
    for status in statuses.iter_mut().filter(|status| !status.done) {
        let holders = others.iter().filter(|(_, purged)| !purged.covers(status.content));
        status
            .waiting_for
            .extend(holders.map(|(trunk, _)| format!("{}{trunk}", PurgeStatus::TRUNK_PREFIX)));
    }
}

async fn record(
    replica: &Replica,
    context: &RequestContext,
    mut purge: NewPurge,
) -> Result<AdminReply> {
    if !is_one_line(&purge.reason, REASON_BYTES_MAX) {
        return Err(Error::invalid("the reason must be one line of 1 to 1,024 bytes"));
    }
    let (content, known) = (purge.tombstone.content, replica.state.tombstones());
    let bytes = codec::encoded_len(&known) + codec::encoded_len(&purge.tombstone);
    // Repetitions have some room beyond the tombstones' own.
    let is_repeated = purge.tombstone.repeats.take().is_some() && known.covers(content);
    if bytes > TOMBSTONES_BYTES_MAX && !known.covers(content) || bytes > RECORDS_BYTES_MAX {
        return Err(Error::too_large(
            "the tombstones of a trunk may have 2 MiB, which is about 15,000 files or 30 GB of large \
             files; replace the secret instead",
        ));
    }
    if is_repeated {
        purge.tombstone = purge.tombstone.into_repetition(purge.earlier_count);
    }
    let content = purge.tombstone.content;
    let (token, time) = (token_id(context.caller()), trunkline_auth::now());
    replica.propose(Command::Purge { token, time, purge: Box::new(purge) }.encode()).await?;
    replica.confirm().await?;
    // Another request may have logged the tombstone first.
    if let Some(tombstone) = replica.state.tombstones().get(content) {
        let copies = stored_revocations::copies(replica);
        on_current_bucket(replica, copies.put_tombstone(tombstone)).await.map_err(|cause| {
            Error::unavailable(format!(
                "the content is purged, but a restore or a loss of data could still undo that, \
                 because the blob store has failed ({cause}); see `trunkline purge status`"
            ))
        })?;
    }
    list_uninformed(replica, context, replica.state.info().revocations_version).await
}

/// The report of each node that a purge waits for.
pub(super) fn awaited_reports(
    replica: &Replica,
    live: &LiveState,
) -> std::io::Result<BTreeMap<String, PurgeTotals>> {
    let mut reports = erasure_reports(live)?;
    informed_nodes(live)?.into_keys().for_each(|name| _ = reports.entry(name).or_default());
    match_members(replica, &mut reports);
    Ok(reports)
}

fn status(replica: &Replica, live: &LiveState) -> std::io::Result<Vec<PurgeStatus>> {
    let mut reports = awaited_reports(replica, live)?;
    // A node that has never reported may have a disk from before an upgrade or a restore.
    let revoked = &replica.state.progress().revocations.0;
    for name in replica.caching_nodes.iter().filter(|name| !revoked.contains_key(*name)) {
        reports.entry(name.clone()).or_default();
    }
    for record in backup_places(live)? {
        let erased = PurgeTotals { tombstones: record.erased_count, late_entries: 0 };
        reports.insert(format!("{}{}", PlaceId::PREFIX, record.place.id), erased);
    }
    let late_entries = replica.state.info().purges.unwrap_or_default().late_entries;
    let is_replica = |name: &str| name.starts_with(REPLICA_PREFIX);
    let mut purges = tombstones(live)?;
    let last_numbers = BTreeMap::from_iter(purges.iter().map(|it| it.purged_content()).zip(1..));
    let unused = replica.used_chunks.others_in(&purges.iter().cloned().collect());
    let returned =
        purges.iter().filter(|record| record.chunks.iter().any(|id| unused.contains(id)));
    let returned = BTreeSet::from_iter(returned.map(|record| record.purged_content()));
    purges.retain(|record| record.waives.is_none() && record.repeats.is_none());
    let statuses = purges.into_iter().map(|tombstone| {
        let number = last_numbers[&tombstone.content];
        let (finished, waiting): (Vec<_>, Vec<_>) = reports.iter().partition(|(name, erased)| {
            erased.tombstones >= number
                && (!is_replica(name) || erased.late_entries >= late_entries)
        });
        let mut waiting_for = Vec::from_iter(waiting.into_iter().map(|(name, _)| name.clone()));
        // A replica reports only once it has erased the blob store too.
        if !finished.iter().any(|(name, _)| is_replica(name)) {
            waiting_for.insert(0, BLOB_STORE.into());
        }
        if returned.contains(&tombstone.content) {
            waiting_for.push(PurgeStatus::UNFINISHED_CHANGE.into());
        }
        let (content, path) = (tombstone.content, tombstone.path.to_string());
        let done = waiting_for.is_empty();
        let problem = replica.erasure_problem.lock().clone().filter(|_| !done);
        PurgeStatus { content, path, done, waiting_for, problem }
    });
    Ok(statuses.collect())
}

/// Records a node's report. From then on, every purge waits for that node.
pub(super) async fn report_erased(
    replica: &Replica,
    caller: &Caller,
    contents: Vec<ContentId>,
) -> Result<()> {
    let is_search_node =
        caller.issuer.is_none() && caller.grant.name.starts_with(Grant::SEARCH_NODE_PREFIX);
    if !caller.grant.is_regional_cache() && !is_search_node {
        return Err(Error::forbidden("only a node reports what it has erased"));
    }
    replica.confirm().await?;
    let erased =
        PurgeTotals { tombstones: count_erased(replica, contents).await?, late_entries: 0 };
    record_report(replica, token_id(caller), erased).await
}

/// How many of the log's first tombstones are among these.
pub(super) async fn count_erased(replica: &Replica, contents: Vec<ContentId>) -> Result<u64> {
    let logged = replica.state.read(|live| tombstones(live)).await.map_err(disk_error)?;
    let contents = BTreeSet::from_iter(contents);
    Ok(logged.iter().take_while(|tombstone| contents.contains(&tombstone.content)).count() as u64)
}

/// Logs a report, unless the state has it already.
pub(super) async fn record_report(
    replica: &Replica,
    token: TokenId,
    erased: PurgeTotals,
) -> Result<()> {
    let reports = replica.state.read(|live| erasure_reports(live)).await.map_err(disk_error)?;
    if reports.get(&token.name) < Some(&erased) {
        replica.propose(Command::RecordErasure(ErasureReport { token, erased }).encode()).await?;
    }
    Ok(())
}

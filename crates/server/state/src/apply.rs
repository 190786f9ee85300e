//! Turns a batch of log entries into writes and replies.

use std::io;

use bytes::Bytes;

use crate::transaction::Transaction;
use crate::{
    Command, EntryHeader, Outcome, PolicyEdit, Preload, PreparedLand, QueuedBatch, Refusal, Reply,
    StateInfo, Table, Tables, UploadEvent, Writes, attempts, audit, backlog, backup_places,
    check_feature_level, drafts, git_heads, git_index, hooks, names, policies, purges, quotas,
    releases, retained, rule, staging, tokens, uploads, weeks,
};

/// The result of a batch of log entries.
#[derive(Debug)]
pub struct Applied {
    /// The changes to the state. They have not been made yet.
    pub writes: Writes,
    /// One reply for each entry.
    pub replies: Vec<Reply>,
    /// Describes the state once the writes are made.
    pub info: StateInfo,
    /// What the accepted lands did to the policies, in order.
    pub policy_edits: Vec<PolicyEdit>,
    /// What the accepted lands added to the backlog, in order.
    pub queued_batches: Vec<QueuedBatch>,
    /// Which uploads came and went, in order.
    pub upload_events: Vec<UploadEvent>,
    /// The entries of the lands that were [announced](Command::AnnounceLand).
    pub announced_lands: Vec<Bytes>,
}

impl Applied {
    pub(crate) fn of(mut state: Transaction<'_>, replies: Vec<Reply>) -> Self {
        let policy_edits = std::mem::take(&mut state.policy_edits);
        let queued_batches = std::mem::take(&mut state.queued_batches);
        let upload_events = std::mem::take(&mut state.upload_events);
        let announced_lands = std::mem::take(&mut state.announced_lands);
        let (writes, info) = state.finish();
        Applied {
            writes,
            replies,
            info,
            policy_edits,
            queued_batches,
            upload_events,
            announced_lands,
        }
    }
}

/// Applies log entries in order.
///
/// The result depends only on the entries and `tables`, and not on how the log is cut into batches.
/// An error of kind `Unsupported` means that this version is too old for the log. Any other error
/// means that the state could not be read.
pub fn apply(tables: &dyn Tables, entries: &[Bytes]) -> io::Result<Applied> {
    apply_preloaded(tables, entries, Vec::new())
}

/// Like [`apply`], but quicker for the lands that were preloaded from these tables.
pub fn apply_preloaded(
    tables: &dyn Tables,
    entries: &[Bytes],
    preloads: Vec<Preload>,
) -> io::Result<Applied> {
    let mut state = Transaction::begin(tables)?;
    state.preloads = preloads;
    check_feature_level(state.info.feature_level)?;
    let mut replies = Vec::with_capacity(entries.len());
    for entry in entries {
        let (header, _) = EntryHeader::split(entry)?;
        let reply = match admit(&mut state.info, header) {
            Ok(()) => {
                let command = Command::decode(entry)?;
                let late_objects = purges::note_late_objects(&mut state, &command)?;
                let before = state.info;
                let reply = execute(&mut state, header, command)?;
                late_objects.into_iter().for_each(|id| purges::drop_object(&mut state, id));
                assert!(reply.is_ok() || state.info == before, "a refusal changed the state");
                state.info.assert_follows(&before);
                hooks::record_order(&mut state, before.feeds_end());
                reply
            }
            Err(refusal) => Err(refusal),
        };
        state.end_command();
        replies.push(reply);
    }
    Ok(Applied::of(state, replies))
}

/// Decides from an entry's header alone whether its command is applied.
fn admit(info: &mut StateInfo, header: EntryHeader) -> Result<(), Refusal> {
    if header.feature_level > info.feature_level {
        return Err(Refusal::FeatureNotEnabled(header.feature_level));
    }
    match header.turn {
        Some(turn) if turn != info.turn => return Err(Refusal::TurnTaken),
        Some(turn) => info.turn = turn.wrapping_add(1),
        None => {}
    }
    Ok(())
}

/// Whether the policies and the blocks are still those by which the proposer judged a land.
fn judgement_holds(
    state: &Transaction<'_>,
    land: &PreparedLand,
    header: EntryHeader,
) -> io::Result<bool> {
    Ok(policies::judgement_holds(state, land, header.policy_version)?
        && drafts::blocks_were_judged(state, land, header.drafts_revision)?)
}

fn execute(
    state: &mut Transaction<'_>,
    header: EntryHeader,
    command: Command,
) -> io::Result<Reply> {
    match command {
        Command::Land { land, objects } => {
            if !judgement_holds(state, &land, header)? {
                return Ok(Err(Refusal::PolicyChanged));
            }
            if attempts::stops(state, &land, header.attempt)? {
                return Ok(Err(Refusal::RefusedBefore));
            }
            return rule::land(state, land, objects);
        }
        Command::AnnounceLand(entry) => state.announced_lands.push(entry),
        Command::StageFragment(fragment) => return staging::stage(state, fragment),
        Command::FinishLand { fragment, objects } => {
            let Some(land) = staging::join(state, &fragment)? else {
                return Ok(Err(Refusal::FragmentsMissing));
            };
            // The fragments stay, so that a long land that is judged again needs only one more entry.
            if !judgement_holds(state, &land, header)? {
                return Ok(Err(Refusal::PolicyChanged));
            }
            staging::remove(state, fragment.land)?;
            if attempts::stops(state, &land, header.attempt)? {
                return Ok(Err(Refusal::RefusedBefore));
            }
            return rule::land(state, land, objects);
        }
        Command::Draft(command) => return drafts::apply(state, *command),
        Command::FinishDraft(fragment) => {
            let Some(command) = staging::join(state, &fragment)? else {
                return Ok(Err(Refusal::FragmentsMissing));
            };
            staging::remove(state, fragment.land)?;
            return drafts::apply(state, command);
        }
        Command::ChangeReleases(command) => return releases::apply(state, *command),
        Command::RestoreReleaseEvent(event) => return releases::perform(state, *event),
        Command::Audited { entry, command, retry_id } => {
            let receipt_key = audit::receipt_key(&entry, &command, retry_id);
            if state.get(Table::History, &receipt_key)?.is_none() {
                if names::forbids(state, &entry)? {
                    return Ok(Err(Refusal::NameHeld));
                }
                if let Err(refusal) = execute(state, header, Command::decode(&command)?)? {
                    return Ok(Err(refusal));
                }
                // The digest covers the order of these writes, which 0.2.0 has fixed.
                audit::put_receipt(state, &receipt_key, retry_id);
                names::follow(state, &entry)?;
                audit::append(state, *entry);
            }
        }
        Command::ChangeHooks(command) => return hooks::apply(state, *command),
        Command::RecordHookProgress(reports) => hooks::record_progress(state, reports)?,
        Command::RestoreHooks(restored) => hooks::restore(state, restored),
        Command::RestoreAuditEvent(entry) => {
            names::follow(state, &entry)?;
            audit::append(state, *entry);
        }
        Command::HoldNames(used) => used.iter().try_for_each(|name| names::hold(state, name))?,
        Command::RecordWorkloadName(name) => crate::name_history::add_workload(state, &name)?,
        Command::RecordProvider => names::record_provider(state),
        Command::RecordSignIn(record) => crate::sign_ins::record(state, *record)?,
        Command::TakeSerial(token) => return tokens::take_serial(state, &token),
        Command::Purge { token, time, purge } => return purges::purge(state, &token, time, *purge),
        Command::RestoreTombstone(tombstone) => purges::add(state, &tombstone)?,
        Command::RecordErasure(report) => purges::record_report(state, report)?,
        Command::RecordBackupPlace(report) => backup_places::record(state, &report)?,
        Command::ForgetBackupPlace(id) => backup_places::forget(state, id)?,
        Command::RefuseAttempt(attempt) => attempts::refuse(state, attempt),
        Command::AbandonLand(id) => staging::remove(state, id)?,
        Command::StoredThrough(number) => backlog::mark_stored(state, number)?,
        Command::Release(through) => retained::release(state, through, false)?,
        Command::ReleaseMirrored(through) => retained::release(state, through, true)?,
        Command::RecordStorePair(pair) => state.info.store_pair = pair,
        Command::RecordSeal(seal) => {
            let recorded = state.info.seal.filter(|recorded| recorded.trunk == seal.trunk);
            if recorded.is_none_or(|recorded| recorded.number < seal.number) {
                state.info.seal = Some(seal);
            }
        }
        Command::NamedUpload(objects) => {
            let number = uploads::hold(state, objects, header.uploader);
            uploads::mark_named(state, &[number])?;
            return Ok(Ok(Outcome::Uploaded(number)));
        }
        Command::StagedUpload(objects) => {
            return Ok(Ok(Outcome::Uploaded(uploads::stage(state, objects, header.uploader)?)));
        }
        Command::Upload(objects) => {
            return Ok(Ok(Outcome::Uploaded(uploads::hold(state, objects, header.uploader))));
        }
        Command::UploadsStored(numbers) => uploads::mark_stored(state, &numbers)?,
        Command::ExpireUploads(through) => uploads::expire(state, through)?,
        Command::Revoke { name, through } => {
            tokens::revoke(state, name, through)?;
            hooks::pause_revoked(state)?;
        }
        Command::RaiseFeatureLevel(level) => {
            check_feature_level(level)?;
            let level_before = state.info.feature_level;
            state.info.feature_level = level_before.max(level);
            crate::name_history::catch_up(state, level_before)?;
            tokens::extend_old_revocations(state, level_before)?;
            crate::git_layers::note_old_gateways(state, level_before)?;
            hooks::pause_revoked(state)?;
        }
        Command::RestoreDraftEvent(entry) => drafts::restore(state, *entry)?,
        Command::FinishRestore => {
            state.info.was_restored = Some(true);
            hooks::pause_all(state)?;
            crate::name_history::mark_restore(state);
            drafts::lapse_endorsements(state)?;
            drafts::skip_at_next_save(&mut state.info)
        }
        Command::FollowLoss(loss) => drafts::follow_loss(state, loss)?,
        Command::Tick(number) => weeks::tick(&mut state.info, number),
        Command::BlobsStored(blobs) => uploads::add_lasting_receipts(state, &blobs)?,
        Command::RecordInformed { token, version, cache_level } => {
            tokens::record_informed(state, token, version, cache_level)?
        }
        Command::RecordToken(record) => tokens::record(state, &record)?,
        Command::RecordQuotaUse { id, added } => quotas::record(state, id, added)?,
        Command::OfferGitHead { repository, seq } => git_heads::offer(state, &repository, seq)?,
        Command::AddToGitIndex(page) => git_index::add(state, &page)?,
        Command::ClearGitIndex(epoch) => git_index::clear(state, epoch)?,
        Command::AddLayerObjects(objects) => crate::git_layers::add(state, &objects)?,
        Command::SetKnownBoundaries(name, count) => crate::git_boundaries::set(state, &name, count),
        Command::Noop => {}
    }
    Ok(Ok(Outcome::Done))
}

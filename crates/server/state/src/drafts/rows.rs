//! The rows of drafts, and how to read them.

use std::collections::{BTreeMap, BTreeSet};
use std::io;

use minicbor::{Decode, Encode};
use trunkline_model::{
    Actor, BranchNumber, Candidate, CandidateNumber, Change, ChangeId, ChangesDigest, CheckReport,
    DraftChange, DraftEvent, DraftEventKind, DraftState, DraftVersion, Ejection, EventNumber, Page,
    RepoPath, RetryId, Review, Seq, VersionNumber, Vote,
};

use super::authority::LastSave;
use super::queue::{CandidateReport, QueueEntry};
use crate::tables::{damaged, decode, read};
use crate::{DraftReceipt, KeyRange, Reporters, Table, Tables, TokenId, WaitingSubmit, tokens};

/// The first byte of the key of every row about drafts.
pub const DRAFT_KEY_PREFIX: u8 = b'd';

// The second byte of a key.
const RECORD: u8 = b'd';
const VERSION: u8 = b'v';
const PAGE: u8 = b'p';
const EVENT: u8 = b'e';
const RECEIPT: u8 = b'r';
const BY_STATE: u8 = b's';
const WAITING: u8 = b'w';
const MOVED: u8 = b'm';
const REFUSED: u8 = b'x';
const QUEUED: u8 = b'q';
const CANDIDATE: u8 = b'c';

fn key(kind: u8, parts: &[&[u8]]) -> Vec<u8> {
    [&[DRAFT_KEY_PREFIX, kind][..], &parts.concat()].concat()
}

pub(super) fn record_key(id: &ChangeId) -> Vec<u8> {
    key(RECORD, &[id.as_str().as_bytes()])
}

pub(super) fn version_key(number: VersionNumber) -> Vec<u8> {
    key(VERSION, &[&number.0.to_be_bytes()])
}

/// The row holds the number that a version got in place of `old` after a loss of data.
pub(super) fn moved_key(old: VersionNumber) -> Vec<u8> {
    key(MOVED, &[&old.0.to_be_bytes()])
}

pub(super) fn page_key(number: VersionNumber, page: usize) -> Vec<u8> {
    key(PAGE, &[&number.0.to_be_bytes(), &(page as u32).to_be_bytes()])
}

pub(super) fn event_key(number: EventNumber) -> Vec<u8> {
    key(EVENT, &[&number.to_be_bytes()])
}

/// The key covers the caller's name, so that nobody can use up another caller's retry id.
pub(super) fn receipt_key(id: &ChangeId, caller: &str, retry_id: RetryId) -> Vec<u8> {
    key(RECEIPT, &[&retry_id.step(id.as_str()).step(caller).0])
}

/// The row exists if the command with the [`receipt_key`] of these arguments was refused for good.
pub(super) fn refusal_key(id: &ChangeId, caller: &str, retry_id: RetryId) -> Vec<u8> {
    key(REFUSED, &[&retry_id.step(id.as_str()).step(caller).0])
}

/// The number is inverted, so that a scan finds the most recently saved draft first.
pub(super) fn state_key(state: DraftState, newest: VersionNumber) -> Vec<u8> {
    key(BY_STATE, &[&[state as u8], &(!newest.0).to_be_bytes()])
}

pub(super) fn waiting_key(id: &ChangeId) -> Vec<u8> {
    key(WAITING, &[id.as_str().as_bytes()])
}

pub(super) fn entry_key(id: &ChangeId) -> Vec<u8> {
    key(QUEUED, &[id.as_str().as_bytes()])
}

/// The row holds the number of the event that holds the candidate.
pub(super) fn candidate_key(number: CandidateNumber) -> Vec<u8> {
    key(CANDIDATE, &[&number.0.to_be_bytes()])
}

impl DraftReceipt {
    /// The receipt of the caller's earlier command with this retry id, if one was applied.
    pub fn read(
        tables: &dyn Tables,
        id: &ChangeId,
        caller: &Actor,
        retry_id: RetryId,
    ) -> io::Result<Option<Self>> {
        let mut receipt: Option<Self> =
            read(tables, Table::History, &receipt_key(id, &caller.name, retry_id))?;
        while let Some(receipt) = &mut receipt
            && let Some(new) = read(tables, Table::History, &moved_key(receipt.version))?
        {
            receipt.version = new;
        }
        Ok(receipt)
    }
}

/// All that is needed to judge a draft, apart from its newest version and that version's files.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct DraftRecord {
    /// The draft's change id.
    #[n(0)]
    pub id: ChangeId,
    /// Never [`DraftState::Expired`], because expiry follows from the week of the newest version.
    #[n(1)]
    pub state: DraftState,
    /// Rises with every change to the record except a comment. A submit names the revision that it
    /// has judged, and is refused if the record has another.
    #[n(2)]
    pub revision: u64,
    /// Oldest first, and not empty.
    #[n(3)]
    pub versions: Vec<VersionNumber>,
    /// The hash of the newest version's file list.
    #[n(4)]
    pub digest: ChangesDigest,
    /// Everyone who saved a version, and the people for whom they act. The creator comes first.
    #[n(5)]
    pub authors: Vec<String>,
    /// The newest vote of each reviewer.
    #[n(6)]
    pub reviews: Vec<Review>,
    /// The newest result of each check from each reporter, in the order in which they came.
    #[n(7)]
    pub checks: Vec<CheckReport>,
    /// The checks that CI has been asked to run on the newest version.
    #[n(8)]
    pub requested_checks: Vec<String>,
    /// The draft's events, oldest first.
    #[n(9)]
    pub events: Vec<EventNumber>,
    /// The size of those events and of the versions' messages.
    #[n(10)]
    pub history_bytes: u64,
    /// The submit that waits for this draft's needs.
    #[n(11)]
    pub waiting: Option<WaitingSubmit>,
    /// The number that the draft's change id landed as.
    #[n(12)]
    pub landed_as: Option<Seq>,
    /// The version that landed. It is `None` if an author landed other files under the draft's id,
    /// which was possible below [`STRICT_RULES_FEATURE_LEVEL`](crate::STRICT_RULES_FEATURE_LEVEL).
    #[n(13)]
    pub landed_version: Option<VersionNumber>,
    /// How much each person has added to `history_bytes` since that feature level.
    #[n(14)]
    pub bytes_by_person: Option<BTreeMap<String, u64>>,
    /// The token behind each approval and each passed check since that feature level. The key is
    /// the actor's name, and the check's name unless it is an approval.
    #[n(15)]
    pub(super) endorsements: Option<BTreeMap<(String, Option<String>), TokenId>>,
    /// The waiting submit's entry in the merge queue.
    #[n(16)]
    pub entry: Option<Box<QueueEntry>>,
    /// The last submit's newest result of each required check from each reporter on a candidate.
    #[n(17)]
    pub(super) candidate_reports: Option<Vec<CandidateReport>>,
    /// Why the queue has ended the last submit, until the next save or submit.
    #[n(18)]
    pub ejection: Option<Ejection>,
    /// Set if the draft was an entry of the queue when it landed.
    #[n(19)]
    pub landed_from_queue: Option<bool>,
    /// Who has been asked for a review, and has not voted since.
    #[n(20)]
    pub requested_reviewers: Option<BTreeSet<String>>,
    /// Who could report each of the `requested_checks` when it was asked for, if that is known.
    #[n(21)]
    pub(super) requested_reporters: Option<Reporters>,
    /// The release branch that the draft is for. Its first save decides that.
    #[n(80)]
    pub branch: Option<BranchNumber>,
    /// Of a draft for a branch: those who last saved it or voted on it with an administrator's token.
    #[n(81)]
    pub administrators: Option<BTreeSet<String>>,
    /// Of a draft for a branch, since [`AUTHORITY_FEATURE_LEVEL`](crate::AUTHORITY_FEATURE_LEVEL).
    #[n(82)]
    pub last_save: Option<LastSave>,
    /// Set if the server has made the newest version, for the waiting submit of this draft or of one above it.
    #[n(83)]
    pub is_rebased_for_submit: Option<bool>,
    /// The names whose block a later vote has replaced in `reviews`. Another holder of the name may have cast that vote.
    #[n(88)]
    pub(super) former_blockers: Option<BTreeSet<String>>,
}

impl DraftRecord {
    /// The record of the draft with this change id, without what revoked tokens have said in its favour.
    pub fn read(tables: &dyn Tables, id: &ChangeId) -> io::Result<Option<Self>> {
        let mut record: Option<Self> = read(tables, Table::History, &record_key(id))?;
        if record.as_ref().is_some_and(|record| record.versions.is_empty()) {
            return Err(damaged("a draft has no version"));
        }
        if let Some(record) = record.as_mut().filter(|it| it.landed_as.is_none()) {
            record.drop_revoked_endorsements(tables)?;
        }
        Ok(record)
    }

    /// A revocation would take too long if it had to visit every draft, so each read does this part.
    /// The revision rises, so a submit that was judged before the revocation is refused after it.
    fn drop_revoked_endorsements(&mut self, tables: &dyn Tables) -> io::Result<()> {
        self.void_revoked_save(tables)?;
        for result in self.candidate_reports.take().into_iter().flatten() {
            match result.report.result.passed && tokens::is_revoked(tables, &result.token)? {
                true => self.void_on_candidate(&result.report.result.name),
                false => self.candidate_reports.get_or_insert_default().push(result),
            }
        }
        let Some(endorsements) = self.endorsements.as_mut().map(std::mem::take) else {
            return Ok(());
        };
        for (key, token) in endorsements {
            if !tokens::is_revoked(tables, &token)? {
                self.endorsements.get_or_insert_default().insert(key, token);
                continue;
            }
            self.void(&key.0, key.1.as_deref());
        }
        Ok(())
    }

    /// Drops the result of `check` that this name has reported, or without a check the name's vote.
    pub(super) fn void(&mut self, name: &str, check: Option<&str>) {
        match check {
            None => self.reviews.retain(|review| review.actor.name != name),
            Some(check) => {
                self.checks.retain(|it| it.actor.name != name || it.result.name != check);
                self.requested_checks.retain(|requested| requested != check);
            }
        }
        self.revision += 1;
    }

    /// Makes the queue ask again for a check whose result on a candidate has been dropped.
    pub(super) fn void_on_candidate(&mut self, check: &str) {
        self.entry.iter_mut().for_each(|entry| entry.runs.retain(|run| run != check));
        self.revision += 1;
    }

    /// The results on candidates that may still count, oldest first.
    pub fn candidate_checks(&self) -> impl DoubleEndedIterator<Item = &CheckReport> {
        self.candidate_reports.iter().flatten().map(|result| &result.report)
    }

    /// Whether a run of a check on the newest version has been asked for, and of these reporters.
    pub fn has_requested(&self, check: &String, reporters: Option<&Reporters>) -> bool {
        let asked = self.requested_reporters.as_ref().and_then(|asked| asked.get(check));
        self.requested_checks.contains(check) && reporters.is_none_or(|now| now.get(check) == asked)
    }

    /// Whether the actor, or the person for whom it acts, is an author.
    pub fn has_author(&self, actor: &Actor) -> bool {
        actor.names().any(|name| self.authors.contains(name))
    }

    /// Whether the actor is the person who saved the first version, or one of that person's agents.
    pub fn is_owned_by(&self, tables: &dyn Tables, actor: &Actor) -> io::Result<bool> {
        let first = read_version(tables, self.versions[0])?;
        Ok(first.is_some_and(|first| first.actor.person() == actor.person()))
    }

    /// Whether a submit waits that neither the actor's person nor one of their agents has made.
    pub fn has_submit_of_another(&self, actor: &Actor) -> bool {
        self.waiting.as_ref().is_some_and(|submit| submit.actor.person() != actor.person())
    }

    /// The names under which a block may still stand. Only the policy can tell whether that block counts.
    pub fn blockers(&self) -> impl Iterator<Item = &String> {
        let blocks = self.reviews.iter().filter(|review| review.vote == Vote::Block);
        blocks.map(|review| &review.actor.name).chain(self.former_blockers.iter().flatten())
    }

    /// A number that rises whenever one of the drafts is created or gets a new revision.
    pub fn joint_revision<'a>(records: impl IntoIterator<Item = &'a Self>) -> u64 {
        records.into_iter().map(|record| record.revision + 1).sum()
    }

    /// The number of the newest version.
    pub fn newest(&self) -> VersionNumber {
        *self.versions.last().expect("a draft has a version")
    }
}

#[derive(Encode, Decode)]
pub(super) struct VersionRow {
    #[n(0)]
    pub(super) version: DraftVersion,
    /// The last path of each page except the last page.
    #[n(1)]
    pub(super) page_ends: Vec<RepoPath>,
}

#[derive(Encode, Decode)]
pub(super) struct IndexRow(#[n(0)] pub(super) ChangeId);

/// A version of any draft. The result is `None` for a number that has not been given out.
pub fn read_version(
    tables: &dyn Tables,
    number: VersionNumber,
) -> io::Result<Option<DraftVersion>> {
    let row: Option<VersionRow> = read(tables, Table::History, &version_key(number))?;
    Ok(row.map(|row| row.version))
}

/// The next changes of a version whose paths sort after `after`. Pass the root for the first page.
pub fn version_changes(
    tables: &dyn Tables,
    version: &DraftVersion,
    after: &RepoPath,
) -> io::Result<Page<DraftChange, RepoPath>> {
    let mut page = version_page(tables, version, |end| end <= after)?;
    page.items.retain(|item| item.change.path > *after);
    Ok(page)
}

/// A version's changes at or beneath `path`, from the first page that can hold any.
pub fn first_version_changes_under(
    tables: &dyn Tables,
    version: &DraftVersion,
    path: &RepoPath,
) -> io::Result<Vec<Change>> {
    let items = version_page(tables, version, |end| end < path)?.items.into_iter();
    Ok(items.map(|item| item.change).filter(|change| path.covers(&change.path)).collect())
}

/// The first page of a version's file list whose last path is not too early.
fn version_page(
    tables: &dyn Tables,
    version: &DraftVersion,
    is_too_early: impl Fn(&RepoPath) -> bool,
) -> io::Result<Page<DraftChange, RepoPath>> {
    if version.change_count == 0 {
        return Ok(Page { items: Vec::new(), next: None });
    }
    let lost = || damaged(format!("the file list of {} is lost", version.number));
    let row: VersionRow =
        read(tables, Table::History, &version_key(version.number))?.ok_or_else(lost)?;
    let page = row.page_ends.partition_point(is_too_early);
    let items = read(tables, Table::History, &page_key(version.number, page))?.ok_or_else(lost)?;
    Ok(Page { items, next: row.page_ends.get(page).cloned() })
}

/// The trunk number that this very version landed as. Its contents are then stored for good.
pub fn version_landed_as(tables: &dyn Tables, version: &DraftVersion) -> io::Result<Option<Seq>> {
    let record = DraftRecord::read(tables, &version.draft)?;
    Ok(record.filter(|it| it.landed_version == Some(version.number)).and_then(|it| it.landed_as))
}

/// An event whose number has been given out.
pub fn read_draft_event(tables: &dyn Tables, number: EventNumber) -> io::Result<DraftEvent> {
    let event = read(tables, Table::History, &event_key(number))?;
    event.ok_or_else(|| damaged(format!("the event {number} of the drafts is lost")))
}

/// The drafts in a stored state, most recently saved first, each with its newest version. The list
/// starts with the first draft whose newest version is older than `before`.
pub fn drafts_in_state(
    tables: &dyn Tables,
    state: DraftState,
    before: Option<VersionNumber>,
) -> impl Iterator<Item = io::Result<(VersionNumber, ChangeId)>> + use<> {
    let all = KeyRange::prefix(&key(BY_STATE, &[&[state as u8]]));
    let keys = match before {
        Some(before) => all.after(&state_key(state, before)),
        None => all,
    };
    tables.scan(Table::History, &keys).map(|row| {
        let (key, value) = row?;
        let number = key.last_chunk().ok_or_else(|| damaged("a draft's key is cut short"))?;
        Ok((VersionNumber(!u64::from_be_bytes(*number)), decode::<IndexRow>(&value)?.0))
    })
}

/// The drafts that have a waiting submit.
pub fn waiting_drafts(tables: &dyn Tables) -> io::Result<Vec<ChangeId>> {
    let rows = tables.scan(Table::History, &KeyRange::prefix(&key(WAITING, &[])));
    rows.map(|row| Ok(decode::<IndexRow>(&row?.1)?.0)).collect()
}

impl QueueEntry {
    /// The entry whose top draft is `id`.
    pub fn read(tables: &dyn Tables, id: &ChangeId) -> io::Result<Option<Self>> {
        read(tables, Table::History, &entry_key(id))
    }

    /// All entries, in the order of their ids.
    pub fn all(tables: &dyn Tables) -> impl Iterator<Item = io::Result<Self>> + use<> {
        tables.scan(Table::History, &KeyRange::prefix(&key(QUEUED, &[]))).map(|row| decode(&row?.1))
    }
}

/// The result is `None` for a number that has not been given out.
pub fn read_candidate(
    tables: &dyn Tables,
    number: CandidateNumber,
) -> io::Result<Option<Candidate>> {
    let Some(event) = read(tables, Table::History, &candidate_key(number))? else {
        return Ok(None);
    };
    match read_draft_event(tables, event)?.kind {
        DraftEventKind::Candidate(candidate) => Ok(Some(candidate)),
        _ => Err(damaged(format!("the candidate {number} is lost"))),
    }
}

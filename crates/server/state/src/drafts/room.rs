//! Bounds a draft's record and history, so that nobody can crowd out those who must act on it.
//!
//! Bystanders may fill a quarter of each bound, so they cannot keep a draft from being saved. Authors
//! may fill half, so they cannot keep an owner from blocking or a required check from failing.
//! Withdrawing a vote always succeeds.
//!
//! Anybody can become an author by saving a version. So from
//! [`STRICT_RULES_FEATURE_LEVEL`] on, each bystander and each
//! author except the creator also has a limit of their own, which is well below a quarter.
//!
//! Several people together can still fill half. So from [`CREATOR_ROOM_FEATURE_LEVEL`] on, the creator
//! has a quarter of the history whatever others add. Whoever saves a version also chooses its owners
//! and checks, so those may go beyond half only while the newest version is the creator's.

use std::io;

use trunkline_model::{Actor, CheckReport, Vote, codec};

use super::DraftRecord;
use super::rows::read_version;
use crate::feature_levels::CREATOR_ROOM_FEATURE_LEVEL;
use crate::limits::{DRAFT_BYTES_MAX, DRAFT_NAMES_MAX};
use crate::{DraftOperation, Refusal, STRICT_RULES_FEATURE_LEVEL, Tables};

/// What one bystander may add to a history. An author may add twice as much.
const BYSTANDER_BYTES_MAX: u64 = DRAFT_BYTES_MAX / 16;

/// What the creator may add, whatever others have added.
const CREATOR_BYTES: u64 = DRAFT_BYTES_MAX / 4;
/// Somebody who has added less than this can still vote in a history that is half full.
const NEWCOMER_BYTES: u64 = 4096;

/// How the room in one draft is divided at one feature level.
pub struct DraftRoom<'a> {
    record: &'a DraftRecord,
    /// The person who saved the first version. It is known only under the strict rules.
    creator: Option<String>,
    favours_creator: bool,
    /// Whether somebody other than the creator has saved the newest version, if that matters.
    is_taken_over: bool,
}

impl<'a> DraftRoom<'a> {
    /// Reads who has saved the draft.
    pub fn read(tables: &dyn Tables, record: &'a DraftRecord, level: u32) -> io::Result<Self> {
        let saver = |number| {
            io::Result::Ok(read_version(tables, number)?.map(|it| it.actor.person().to_owned()))
        };
        let creator = saver(record.versions[0])?.filter(|_| level >= STRICT_RULES_FEATURE_LEVEL);
        let favours_creator = level >= CREATOR_ROOM_FEATURE_LEVEL;
        let is_taken_over = favours_creator
            && match read_version(tables, record.newest())? {
                Some(newest) => saver(newest.saved_as())? != creator,
                None => false,
            };
        Ok(DraftRoom { record, creator, favours_creator, is_taken_over })
    }

    /// Whether an owner's vote or a required check's result may be refused for want of room.
    pub fn is_full(&self) -> bool {
        let (record, share) = (self.record, self.largest_share());
        record.history_bytes >= DRAFT_BYTES_MAX / share
            || record.reviews.len().max(record.checks.len()) as u64 >= DRAFT_NAMES_MAX / share
    }

    /// A share of 2 is a half, and a share of 1 is the whole.
    fn largest_share(&self) -> u64 {
        if self.is_taken_over { 2 } else { 1 }
    }
}

pub(super) fn check_room(
    room: &DraftRoom<'_>,
    actor: &Actor,
    operation: &DraftOperation,
) -> Result<(), Refusal> {
    let (record, creator) = (room.record, room.creator.as_deref());
    let added_bytes = record.bytes_by_person.as_ref().and_then(|it| it.get(actor.person()));
    let added_bytes = added_bytes.copied().unwrap_or(0);
    let (is_author, is_strict) = (record.has_author(actor), creator.is_some());
    let is_limited = creator.is_some_and(|creator| creator != actor.person());
    let own_share = if is_author { 2 } else { 4 };
    let own_bytes_max = BYSTANDER_BYTES_MAX * if is_author { 2 } else { 1 };
    let (names, share, bytes_max) = match operation {
        DraftOperation::Save(_) => {
            (if is_author { 0 } else { record.authors.len() }, own_share, Some(own_bytes_max))
        }
        DraftOperation::Review { vote, is_owner, comments, resolutions, .. } => {
            let earlier = record.reviews.iter().find(|review| review.actor.name == actor.name);
            let is_bare = comments.is_empty() && resolutions.is_empty();
            let takes_back = earlier.is_some_and(|it| it.vote != Vote::Withdraw)
                && *vote == Some(Vote::Withdraw);
            if takes_back && is_bare {
                return Ok(());
            }
            let names = if vote.is_some() && earlier.is_none() { record.reviews.len() } else { 0 };
            if *is_owner && !is_author {
                (names, 1, None)
            } else if is_strict && is_bare {
                // An owner who is an author can still block. Where a policy has no owners, a
                // bystander's approval counts.
                let is_newcomer = room.favours_creator && added_bytes < NEWCOMER_BYTES;
                let share =
                    if is_newcomer || *is_owner && *vote == Some(Vote::Block) { 1 } else { 2 };
                (names, share, Some(own_bytes_max + BYSTANDER_BYTES_MAX))
            } else {
                let comment_bytes = codec::encoded_len(comments) as u64;
                (names, own_share, Some(own_bytes_max.saturating_sub(comment_bytes)))
            }
        }
        DraftOperation::Check { version, result, is_required, full_name } => {
            let (result, full_name) = (result.clone(), full_name.clone());
            let report = CheckReport { actor: actor.clone(), result, version: *version, full_name };
            let is_new = !record.checks.iter().any(|old| is_same_check(old, &report));
            let names = if is_new { record.checks.len() } else { 0 };
            if !*is_required {
                (names, own_share, Some(own_bytes_max))
            } else if is_author && is_limited {
                // An author can add a file whose policy requires any checks from that author.
                let own = record.checks.iter().filter(|it| it.actor.person() == actor.person());
                if is_new && own.count() as u64 >= DRAFT_NAMES_MAX / 4 {
                    return Err(Refusal::DraftFull);
                }
                (names, 1, Some(own_bytes_max))
            } else {
                (names, 1, None)
            }
        }
        DraftOperation::StartCheck { is_required: true, .. } if !is_author => (0, 2, None),
        DraftOperation::Wait { .. }
        | DraftOperation::Renew { .. }
        | DraftOperation::StartCheck { .. }
        | DraftOperation::RequestReview(_) => (0, own_share, Some(own_bytes_max)),
        DraftOperation::RequestChecks { .. } => (0, 2, Some(own_bytes_max)),
        DraftOperation::CancelWait { .. }
        | DraftOperation::Queue { .. }
        | DraftOperation::Keep { .. }
        | DraftOperation::Abandon
        | DraftOperation::Refuse => {
            return Ok(());
        }
    };
    let share = share.max(room.largest_share());
    let has_used_own_room = is_limited && bytes_max.is_some_and(|max| added_bytes >= max);
    let has_creators_room = room.favours_creator && !is_limited && added_bytes < CREATOR_BYTES;
    let is_full = names as u64 >= DRAFT_NAMES_MAX / share
        || record.history_bytes >= DRAFT_BYTES_MAX / share && !has_creators_room;
    if is_full || has_used_own_room { Err(Refusal::DraftFull) } else { Ok(()) }
}

/// A check's name in events changes when other policies begin or cease to define that name.
pub(super) fn is_same_check(one: &CheckReport, other: &CheckReport) -> bool {
    one.actor.name == other.actor.name
        && (one.result.name == other.result.name
            || one.full_name.is_some() && one.full_name == other.full_name)
}

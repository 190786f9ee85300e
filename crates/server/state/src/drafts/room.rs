//! Bounds a draft's record and history, so that nobody can crowd out those who must act on it.
//!
//! Bystanders may fill a quarter of each bound, so they cannot keep a draft from being saved. Authors
//! may fill half, so they cannot keep an owner from blocking or a required check from failing.
//! Withdrawing a vote always succeeds.
//!
//! Anybody can become an author by saving a version. So from
//! [`STRICT_RULES_FEATURE_LEVEL`](crate::STRICT_RULES_FEATURE_LEVEL) on, each bystander and each
//! author except the creator also has a limit of their own, which is well below a quarter.

use trunkline_model::{Actor, Vote, codec};

use super::DraftRecord;
use super::apply::is_same_check;
use crate::limits::{DRAFT_BYTES_MAX, DRAFT_NAMES_MAX};
use crate::{DraftOperation, Refusal};

/// What one bystander may add to a history. An author may add twice as much.
const BYSTANDER_BYTES_MAX: u64 = DRAFT_BYTES_MAX / 16;

/// `creator` is the person who saved the first version. It is given only under the strict rules.
pub(super) fn check_room(
    record: &DraftRecord,
    actor: &Actor,
    operation: &DraftOperation,
    creator: Option<&str>,
) -> Result<(), Refusal> {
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
                let share = if *is_owner && *vote == Some(Vote::Block) { 1 } else { 2 };
                (names, share, Some(own_bytes_max + BYSTANDER_BYTES_MAX))
            } else {
                let comment_bytes = codec::encoded_len(comments) as u64;
                (names, own_share, Some(own_bytes_max.saturating_sub(comment_bytes)))
            }
        }
        DraftOperation::Check { result, is_required, .. } => {
            let is_new = !record.checks.iter().any(|it| is_same_check(it, actor, &result.name));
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
        DraftOperation::Wait { .. } | DraftOperation::Renew { .. } => {
            (0, own_share, Some(own_bytes_max))
        }
        DraftOperation::RequestChecks { .. } => (0, 2, Some(own_bytes_max)),
        DraftOperation::CancelWait { .. } | DraftOperation::Abandon | DraftOperation::Refuse => {
            return Ok(());
        }
    };
    let added_bytes = record.bytes_by_person.as_ref().and_then(|it| it.get(actor.person()));
    let has_used_own_room =
        is_limited && bytes_max.is_some_and(|max| added_bytes.copied().unwrap_or(0) >= max);
    let is_full =
        names as u64 >= DRAFT_NAMES_MAX / share || record.history_bytes >= DRAFT_BYTES_MAX / share;
    if is_full || has_used_own_room { Err(Refusal::DraftFull) } else { Ok(()) }
}

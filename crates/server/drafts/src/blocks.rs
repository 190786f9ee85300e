//! Keeps a block with the account that has cast it, when names pass from one holder to another.
//!
//! A draft's record holds the newest vote of each name. The newest vote of each account follows from the events.

use std::collections::BTreeSet;
use std::io;

use trunkline_model::{AccountId, Actor, DraftEvent, DraftEventKind, EventNumber, Review, Vote};
use trunkline_protocol::{Caller, Result};
use trunkline_state::{
    DraftRecord, Tables, accounts_at, disk_error, needs_binding, present_names, read_draft_event,
};

/// A vote, with what is known of who cast it.
struct CastVote {
    review: Review,
    /// The token's serial, from feature level 6.
    serial: Option<u64>,
    restored_after: Option<EventNumber>,
    /// The accounts that may have cast the vote.
    accounts: BTreeSet<AccountId>,
    /// Whether the account had the name at the time. Otherwise it has got the name later, or the time is all that tells.
    is_certain: bool,
}

impl CastVote {
    fn of(tables: &dyn Tables, event: DraftEvent) -> io::Result<Option<Self>> {
        let DraftEvent {
            kind: DraftEventKind::Voted { vote },
            actor,
            version,
            time,
            credential,
            ..
        } = event
        else {
            return Ok(None);
        };
        let restored_after = credential.as_ref().and_then(|it| it.restored_after);
        let (serial, recorded, former) = credential
            .map_or((None, None, None), |it| (Some(it.serial), it.account, it.former_account));
        let accounts = match recorded {
            Some(account) => [account].into(),
            None => accounts_at(tables, &actor.name, time, former)?,
        };
        let review = Review { actor, vote, version };
        Ok(Some(CastVote {
            review,
            serial,
            restored_after,
            accounts,
            is_certain: recorded.is_some(),
        }))
    }

    fn name(&self) -> &String {
        &self.review.actor.name
    }

    /// Whether this vote comes from the token or the account that has cast the earlier one.
    fn replaces(&self, earlier: &CastVote, account: AccountId) -> bool {
        self.serial.is_some()
            && self.restored_after == earlier.restored_after
            && (self.serial, self.name()) == (earlier.serial, earlier.name())
            || self.accounts.contains(&account) && (self.is_certain || !earlier.is_certain)
    }

    /// A name can be bound to an account by mistake, while somebody else holds its tokens.
    fn is_by_sign_in(&self) -> bool {
        self.serial.is_some_and(|serial| Caller::RANDOM_SERIALS.contains(&serial))
    }
}

/// Each block with an account that may have cast it, and whether that account has voted again since.
fn blocks_by_account(votes: &[CastVote]) -> impl Iterator<Item = (usize, AccountId, bool)> {
    let blocks = votes.iter().enumerate().filter(|(_, it)| it.review.vote == Vote::Block);
    blocks.flat_map(move |(at, block)| {
        block.accounts.iter().map(move |&account| {
            (at, account, votes[at + 1..].iter().any(|vote| vote.replaces(block, account)))
        })
    })
}

/// The draft's votes, oldest first, unless it has never been blocked.
fn votes_if_blocked(tables: &dyn Tables, record: &DraftRecord) -> io::Result<Vec<CastVote>> {
    let mut votes = Vec::new();
    if record.blockers().next().is_some() {
        for number in &record.events {
            votes.extend(CastVote::of(tables, read_draft_event(tables, *number)?)?);
        }
    }
    Ok(votes)
}

/// Lets each account's block hold under that account's present name, until the account votes again.
pub(crate) fn follow_renamed_blockers(tables: &dyn Tables, record: &mut DraftRecord) -> Result<()> {
    let votes = votes_if_blocked(tables, record).map_err(disk_error)?;
    let is_block_of = |it: &Review, name: &str| it.vote == Vote::Block && it.actor.name == name;
    for (at, account, is_replaced) in blocks_by_account(&votes) {
        let (block, later) = (&votes[at], &votes[at + 1..]);
        if !is_replaced {
            let mut names = present_names(tables, account).map_err(disk_error)?;
            if needs_binding(tables, account).map_err(disk_error)? {
                names.push(block.name().clone());
            }
            for name in names {
                if !record.reviews.iter().any(|it| is_block_of(it, &name)) {
                    let actor = Actor { name, acts_for: None };
                    record.reviews.push(Review { actor, ..block.review });
                }
            }
        } else if block.is_by_sign_in() && later.iter().all(|vote| vote.name() != block.name()) {
            record.reviews.retain(|it| !is_block_of(it, block.name()));
        }
    }
    Ok(())
}

/// The names on the standing blocks of accounts that need a binding. Such an account may be any owner's.
pub(crate) fn unknown_blockers(
    tables: &dyn Tables,
    record: &DraftRecord,
) -> io::Result<Vec<String>> {
    let (votes, mut names) = (votes_if_blocked(tables, record)?, Vec::new());
    for (at, account, is_replaced) in blocks_by_account(&votes) {
        if !is_replaced && needs_binding(tables, account)? {
            names.push(votes[at].name().clone());
        }
    }
    Ok(names)
}

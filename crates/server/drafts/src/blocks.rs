//! Keeps a block with the account that has cast it, when names pass from one holder to another.
//!
//! A draft's record holds the newest vote of each name. The newest vote of each account follows from the events.

use std::collections::BTreeSet;
use std::io;

use trunkline_model::{AccountId, Actor, DraftEvent, DraftEventKind, Review, Vote};
use trunkline_protocol::{Caller, Result};
use trunkline_state::{
    DraftRecord, NameHistory, Tables, accounts_of_name, disk_error, present_names, read_draft_event,
};

/// A vote, with what is known of who cast it.
struct CastVote {
    review: Review,
    /// The token's serial, from feature level 6.
    serial: Option<u64>,
    account: Option<AccountId>,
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
        let (serial, recorded, former) = credential
            .map_or((None, None, None), |it| (Some(it.serial), it.account, it.former_account));
        let account = match recorded {
            Some(_) => recorded,
            None => NameHistory::read(tables, &actor.name)?
                .and_then(|history| history.account_at(time, former)),
        };
        let review = Review { actor, vote, version };
        Ok(Some(CastVote { review, serial, account, is_certain: recorded.is_some() }))
    }

    fn name(&self) -> &String {
        &self.review.actor.name
    }

    /// Whether this vote comes from the token or the account that has cast the earlier one.
    fn replaces(&self, earlier: &CastVote) -> bool {
        self.serial.is_some() && (self.serial, self.name()) == (earlier.serial, earlier.name())
            || self.account == earlier.account && (self.is_certain || !earlier.is_certain)
    }

    /// A name can be bound to an account by mistake, while somebody else holds its tokens.
    fn is_by_sign_in(&self) -> bool {
        self.serial.is_some_and(|serial| Caller::RANDOM_SERIALS.contains(&serial))
    }
}

/// Lets each account's block hold under that account's present name, until the account votes again.
pub(crate) fn follow_renamed_blockers(tables: &dyn Tables, record: &mut DraftRecord) -> Result<()> {
    if !has_name_that_moved(tables, record).map_err(disk_error)? {
        return Ok(());
    }
    let mut votes = Vec::new();
    for number in &record.events {
        let vote = read_draft_event(tables, *number).and_then(|it| CastVote::of(tables, it));
        votes.extend(vote.map_err(disk_error)?);
    }
    let is_block_of = |it: &Review, name: &str| it.vote == Vote::Block && it.actor.name == name;
    for (at, block) in votes.iter().enumerate().filter(|(_, it)| it.review.vote == Vote::Block) {
        let (Some(account), later) = (block.account, &votes[at + 1..]) else { continue };
        if !later.iter().any(|vote| vote.replaces(block)) {
            for name in present_names(tables, account).map_err(disk_error)? {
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

/// Whether somebody has blocked under a name that an account has lost.
fn has_name_that_moved(tables: &dyn Tables, record: &DraftRecord) -> io::Result<bool> {
    for name in BTreeSet::from_iter(record.blockers()) {
        for account in accounts_of_name(tables, name)? {
            if present_names(tables, account)? != [name.as_str()] {
                return Ok(true);
            }
        }
    }
    Ok(false)
}

//! Keeps a block with the account that has cast it, when names pass from one holder to another.
//!
//! A draft's record holds the newest vote of each name. The newest vote of each account follows from the events.

use std::collections::BTreeSet;
use std::io;

use trunkline_model::{AccountId, Actor, DraftEvent, DraftEventKind, EventNumber, Review, Vote};
use trunkline_protocol::{Caller, Result};
use trunkline_state::{
    DraftRecord, NameHistory, Tables, accounts_at, disk_error, is_doubted_block, present_names,
    read_draft_event,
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

/// Lets each account's block hold under that account's present name, until the account votes again.
pub(crate) fn follow_renamed_blockers(tables: &dyn Tables, record: &mut DraftRecord) -> Result<()> {
    if record.blockers().next().is_none() {
        return Ok(());
    }
    let mut votes = Vec::new();
    for number in &record.events {
        let vote = read_draft_event(tables, *number).and_then(|it| CastVote::of(tables, it));
        votes.extend(vote.map_err(disk_error)?);
    }
    let is_block_of = |it: &Review, name: &str| it.vote == Vote::Block && it.actor.name == name;
    let blocks = votes.iter().enumerate().filter(|(_, it)| it.review.vote == Vote::Block);
    for (at, &account) in blocks.flat_map(|(at, it)| it.accounts.iter().map(move |it| (at, it))) {
        let (block, later) = (&votes[at], &votes[at + 1..]);
        if !later.iter().any(|vote| vote.replaces(block, account)) {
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

/// The names under which a block stands whose giver a restore could not be sure of. Such a block passes to
/// the next holder of its name, who can withdraw it.
fn holders_of_doubted_blocks(tables: &dyn Tables, record: &DraftRecord) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for (at, &number) in record.events.iter().enumerate() {
        if !is_doubted_block(tables, number)? {
            continue;
        }
        let mut votes = Vec::new();
        for number in &record.events[at..] {
            votes.extend(CastVote::of(tables, read_draft_event(tables, *number)?)?);
        }
        let Some((block, later)) = votes.split_first() else { continue };
        let (mut holders, mut is_replaced) =
            (Vec::new(), later.iter().any(|it| it.name() == block.name()));
        for &account in &block.accounts {
            match later.iter().any(|vote| vote.replaces(block, account)) {
                true => is_replaced = true,
                false => holders.extend(present_names(tables, account)?),
            }
        }
        if holders.is_empty() && !is_replaced {
            holders.push(block.name().clone());
        }
        names.extend(holders);
    }
    Ok(names)
}

/// The names whose standing blocks any owner may have cast, for all that a restore has left known.
pub(crate) fn unknown_blockers(
    tables: &dyn Tables,
    record: &DraftRecord,
) -> io::Result<Vec<String>> {
    if record.blockers().next().is_none() {
        return Ok(Vec::new());
    }
    let mut names = holders_of_doubted_blocks(tables, record)?;
    for Review { actor, .. } in record.reviews.iter().filter(|it| it.vote == Vote::Block) {
        if !NameHistory::may_be_lost(tables, &actor.name)? {
            continue;
        }
        // A backup's summary names all holders of a name, but a history that is in doubt may lack one.
        let has_history = NameHistory::read(tables, &actor.name)?.is_some();
        for number in &record.events {
            if let Some(vote) = CastVote::of(tables, read_draft_event(tables, *number)?)?
                && (vote.name(), vote.review.vote) == (&actor.name, Vote::Block)
                && !vote.is_certain
                && (has_history || vote.accounts.is_empty())
            {
                names.push(actor.name.clone());
                break;
            }
        }
    }
    Ok(names)
}

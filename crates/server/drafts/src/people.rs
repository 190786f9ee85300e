//! Reads what the cluster knows of the people behind the names on a draft.

use std::collections::BTreeSet;

use trunkline_model::{Actor, DraftEventKind, EventNumber, Review, Timestamp, Vote};
use trunkline_policy::{NameOrigin, People, Person};
use trunkline_protocol::Result;
use trunkline_state::{
    DraftRecord, NameHistory, Tables, disk_error, name_of_person, read_draft_event,
};

use crate::records::read_existing_version;

pub(crate) fn read_people(tables: &dyn Tables, record: &DraftRecord) -> Result<People> {
    let approvals = record.reviews.iter().filter(|review| review.vote == Vote::Approve);
    let mut people = People::default();
    for name in approvals.flat_map(|review| review.actor.names()).chain(&record.authors) {
        let Some(history) = NameHistory::read(tables, name).map_err(disk_error)? else {
            if NameHistory::may_be_lost(tables, name).map_err(disk_error)? {
                people.by_name.insert(
                    name.clone(),
                    Person { origin: NameOrigin::Lost, accounts: Vec::new() },
                );
            }
            continue;
        };
        let origin = match history.is_self_chosen(tables).map_err(disk_error)? {
            true => NameOrigin::SelfChosen,
            false => NameOrigin::Assigned,
        };
        people.by_name.insert(name.clone(), Person { origin, accounts: history.accounts() });
    }
    // An agent's person is an author too, and agents matter only beside a self-chosen or a lost name.
    let mut origins = people.by_name.values().map(|person| person.origin);
    if record.authors.len() > 1 && origins.any(|origin| origin != NameOrigin::Assigned) {
        people.agents = agents(tables, record)?;
    }
    Ok(people)
}

/// Lets the block of a renamed person hold under their present name too, until they vote under that name.
pub(crate) fn follow_renamed_blockers(
    tables: &dyn Tables,
    DraftRecord { reviews, events, .. }: &mut DraftRecord,
) -> Result<()> {
    // The votes are in the order in which they came.
    for at in (0..reviews.len()).rev() {
        let Review { actor, vote: vote @ Vote::Block, version } = &reviews[at] else { continue };
        let (former, vote, version) = (actor.name.clone(), *vote, *version);
        let history = NameHistory::read(tables, &former).map_err(disk_error)?.unwrap_or_default();
        let (mut present, mut has_last_holder) = (BTreeSet::new(), false);
        for account in history.accounts() {
            let Some(name) = name_of_person(tables, &account).map_err(disk_error)? else {
                continue;
            };
            match history.succeeded_at(&account) {
                Some(end) if last_vote_time(tables, events, &former)? > Some(end) => continue,
                Some(_) => {}
                None => has_last_holder = true,
            }
            present.insert(name);
        }
        if present.is_empty() {
            continue;
        }
        present.retain(|name| {
            reviews[at + 1..].iter().all(|later| later.actor.name != *name || later.vote == vote)
        });
        // Clocks may differ, so only the name's last holder can lift what stands under that name.
        if present.is_empty() && has_last_holder {
            reviews.remove(at);
        }
        let blocks = present.into_iter().filter(|name| *name != former);
        reviews.extend(blocks.map(|name| Review {
            actor: Actor { name, acts_for: None },
            vote,
            version,
        }));
    }
    Ok(())
}

fn last_vote_time(
    tables: &dyn Tables,
    events: &[EventNumber],
    name: &str,
) -> Result<Option<Timestamp>> {
    for number in events.iter().rev() {
        let event = read_draft_event(tables, *number).map_err(disk_error)?;
        if event.actor.name == name && matches!(event.kind, DraftEventKind::Voted { .. }) {
            return Ok(Some(event.time));
        }
    }
    Ok(None)
}

fn agents(tables: &dyn Tables, record: &DraftRecord) -> Result<BTreeSet<String>> {
    let (mut names, mut persons) = (BTreeSet::new(), BTreeSet::new());
    for number in &record.versions {
        let version = read_existing_version(tables, *number)?;
        if version.rebase_of.is_none() {
            persons.insert(version.actor.person().to_owned());
            names.insert(version.actor.name);
        }
    }
    Ok(&names - &persons)
}

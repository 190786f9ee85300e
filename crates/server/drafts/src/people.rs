//! Reads what the cluster knows of the people behind the names on a draft.

use std::collections::BTreeSet;
use std::io;

use trunkline_model::{DraftEventKind, Vote};
use trunkline_policy::{NameOrigin, People, Person};
use trunkline_protocol::{Caller, Result};
use trunkline_state::{
    DraftRecord, NameHistory, StateInfo, Tables, accounts_of_name, disk_error, read_draft_event,
};

use crate::blocks::unknown_blockers;
use crate::records::read_existing_version;

pub(crate) fn read_people(tables: &dyn Tables, record: &DraftRecord) -> Result<People> {
    let approvals = record.reviews.iter().filter(|review| review.vote == Vote::Approve);
    let unknown_blockers = unknown_blockers(tables, record).map_err(disk_error)?;
    let mut people = People { unknown_blockers, ..People::default() };
    for name in approvals.flat_map(|review| review.actor.names()).chain(&record.authors) {
        let origin = match NameHistory::read(tables, name).map_err(disk_error)? {
            Some(history) if history.is_self_chosen(tables).map_err(disk_error)? => {
                NameOrigin::SelfChosen
            }
            Some(_) => NameOrigin::Assigned,
            None => NameOrigin::Token,
        };
        let accounts = Vec::from_iter(accounts_of_name(tables, name).map_err(disk_error)?);
        people.by_name.insert(name.clone(), Person { origin, accounts });
    }
    add_signed_in_authors(tables, record, &mut people).map_err(disk_error)?;
    // An agent's person is an author too, and agents matter only beside a self-chosen name.
    let mut origins = people.by_name.values().map(|person| person.origin);
    if record.authors.len() > 1 && origins.any(|origin| origin == NameOrigin::SelfChosen) {
        people.agents = agents(tables, record)?;
    }
    Ok(people)
}

/// A restore or a loss of data may have lost an author's binding, but each save names its account.
fn add_signed_in_authors(
    tables: &dyn Tables,
    record: &DraftRecord,
    people: &mut People,
) -> io::Result<()> {
    if record.reviews.is_empty() || StateInfo::read(tables)?.was_restored.is_none() {
        return Ok(());
    }
    for number in &record.events {
        let event = read_draft_event(tables, *number)?;
        if let (DraftEventKind::Saved, Some(credential)) = (event.kind, event.credential)
            && Caller::RANDOM_SERIALS.contains(&credential.serial)
            && let Some(author) = people.by_name.get_mut(&event.actor.name)
        {
            author.accounts.extend(credential.account);
        }
    }
    Ok(())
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

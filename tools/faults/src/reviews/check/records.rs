//! Compares the feed of drafts with what clients sent. The other checks can then rely on its order.

use std::collections::{BTreeMap, HashMap};

use super::index::{Bounds, Index, Operation};
use crate::check::{Findings, Promise};
use crate::reviews::exchange::{FeedEvent, LINK_PREFIX, Reply, Request};

/// The event that each save, review and result caused, by tag.
pub type Effects<'a> = HashMap<&'a str, u64>;

/// Finds the request of each event, and the event of each acknowledged request.
pub fn match_events<'a>(index: &Index<'a>, findings: &mut Findings) -> Effects<'a> {
    if index.feed.keys().next_back().is_none_or(|last| *last != index.feed.len() as u64) {
        findings.violate(Promise::DraftFeed, "the feed is empty, or has a gap".into());
    }
    let mut saves: HashMap<u64, &str> =
        index.versions.iter().map(|(n, it)| (*n, &*it.message)).collect();
    for (tag, operation) in &index.operations {
        if let (Request::Save { .. }, Some(Reply::Number(version))) =
            (operation.request, operation.reply)
            && saves.insert(*version, tag).is_some_and(|other| other != *tag)
        {
            findings.violate(Promise::DraftRecords, format!("d{version} is not {operation:?}"));
        }
    }
    let (mut effects, mut versions) = (Effects::new(), 0);
    // For each draft and voter, the events of the votes, and the requests in the order of their comments.
    let mut votes: BTreeMap<_, (Vec<&FeedEvent>, Vec<&str>)> = BTreeMap::new();
    for event in index.feed.values() {
        if matches!(&*event.kind, "saved" | "rebased") {
            versions += 1;
            if event.version.0 != versions {
                findings.violate(Promise::DraftFeed, format!("d{versions} was due: {event:?}"));
                versions = event.version.0;
            }
        }
        let voter = (&event.id, &event.by);
        let tag = match &*event.kind {
            // Nobody learns the message of a version whose answer was lost and whose draft then expired.
            "saved" if !saves.contains_key(&event.version.0) => continue,
            "saved" => saves[&event.version.0],
            "commented" | "checked" => {
                event.text.as_deref().unwrap_or("").trim_start_matches(LINK_PREFIX)
            }
            "voted" => {
                votes.entry(voter).or_default().0.push(event);
                continue;
            }
            _ => continue,
        };
        match index.operations.get(tag).filter(|it| has_caused(it, event)) {
            None => findings.violate(Promise::DraftRecords, format!("nobody asked for {event:?}")),
            Some(_) if effects.insert(tag, event.event).is_some() => {
                findings.violate(
                    Promise::DraftRecords,
                    format!("{tag} took effect again as {event:?}"),
                );
            }
            Some(Operation { request: Request::Review { vote: Some(_), .. }, .. }) => {
                votes.entry(voter).or_default().1.push(tag);
            }
            Some(_) => {}
        }
    }
    for (events, tags) in votes.values() {
        let pairs = || events.iter().zip(tags);
        if events.len() != tags.len()
            || !pairs().all(|(event, tag)| has_caused(&index.operations[tag], event))
        {
            findings
                .violate(Promise::DraftRecords, format!("{tags:?} became the votes {events:?}"));
        }
        effects.extend(pairs().map(|(event, tag)| (*tag, event.event)));
    }
    for (tag, operation) in &index.operations {
        let has_event = matches!(
            operation.request,
            Request::Save { .. } | Request::Review { .. } | Request::Check { .. }
        );
        if has_event && operation.reply.is_some() && !effects.contains_key(tag) {
            findings.violate(Promise::DraftRecords, format!("this was lost: {operation:?}"));
        }
    }
    effects
}

fn has_caused(operation: &Operation, event: &FeedEvent) -> bool {
    let fits = match operation.request {
        Request::Save { .. } => event.kind == "saved",
        Request::Review { version, vote, .. } => {
            event.version.0 == *version && (event.kind == "commented" || event.vote == *vote)
        }
        Request::Check { name, version, passed, .. } => {
            // Clients send full names, and an event has the bare name if only one policy defines it.
            let names = [Some(name.as_str()), name.split_once(':').map(|(_, bare)| bare)];
            event.name.is_some()
                && names.contains(&event.name.as_deref())
                && (event.version.0, event.passed) == (*version, Some(*passed))
        }
        _ => false,
    };
    let is_same_draft = operation.request.id_and_tag().is_some_and(|(id, _)| id == event.id);
    fits && is_same_draft && operation.by == event.by && operation.may_have_happened
}

/// Gives the bounds of the feed's length. An event must follow all that were acknowledged before its request.
pub fn check_order(index: &Index, effects: &Effects, findings: &mut Findings) -> Bounds {
    let caused = || effects.iter().map(|(tag, event)| (&index.operations[tag], *event));
    let acknowledged = caused().filter(|(operation, _)| operation.reply.is_some());
    let bounds = Bounds::new(
        acknowledged.map(|(operation, event)| (operation.ended_us, event)).collect(),
        caused().map(|(operation, event)| (operation.sent_us, event)).collect(),
    );
    for (operation, event) in caused().filter(|(it, event)| *event <= bounds.at_least(it.sent_us)) {
        findings
            .violate(Promise::DraftFeed, format!("event {event} is too early for {operation:?}"));
    }
    bounds
}

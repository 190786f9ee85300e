//! Counts the races that really happened, so that a run cannot pass for want of them.

use std::collections::BTreeMap;

use super::answers::Judge;
use super::index::{Operation, exchanges};
use super::lands::{landed_together, waiting_submit};
use super::policy::governed_folder;
use crate::record::Event;
use crate::reviews::exchange::{Reply, Request};

/// Two requests race if each is sent before the other is answered.
fn overlap(one: &Operation, (sent_us, ended_us): (u64, u64)) -> bool {
    one.sent_us < ended_us && sent_us < one.ended_us
}

pub fn count(judge: &Judge, record: &[Event]) -> BTreeMap<String, u64> {
    let Judge { index, model, .. } = judge;
    let mut counts = BTreeMap::new();
    let mut add = |what: String| *counts.entry(what).or_default() += 1;
    for event in index.feed.values() {
        add(format!("events: {}", event.kind));
        let stack =
            if event.kind == "landed" { landed_together(index, model, event) } else { vec![] };
        if stack.last() == Some(event) {
            let waited = waiting_submit(model, &event.id, stack[0].event - 1).is_some();
            let what = if stack.len() > 1 { "stacks" } else { "single drafts" };
            add(format!("landed: {what}{}", if waited { ", with a submit waiting" } else { "" }));
        }
    }
    let mut lands = Vec::from_iter(
        index.operations.values().filter(|it| matches!(it.request, Request::Land { .. })),
    );
    lands.sort_by_key(|it| it.sent_us);
    let revocations = exchanges(record).filter_map(|(event, it)| match &it.request {
        Request::Revoke { name } => Some((name.as_str(), (event.sent_us, event.answered_us()))),
        _ => None,
    });
    let revocations = BTreeMap::from_iter(revocations);
    for submit in index.operations.values() {
        let Request::Submit { id, .. } = submit.request else { continue };
        add(format!("submits: {}", submit.request.kind()));
        // A waiting submit lands when its last need is met, so its race is with that next request.
        let waits = matches!(submit.reply, Some(Reply::Waiting));
        let stack = Vec::from_iter(
            model
                .chain(model.events_until(id, u64::MAX).next().map(|it| it.version.0))
                .map(|it| it.1),
        );
        let others = || stack.iter().flat_map(|it| index.operations_on(&it.id));
        let provides = |it: &&Operation| {
            it.sent_us > submit.ended_us && matches!(it.request.kind(), "approve" | "passed check")
        };
        let trigger = if waits {
            others().filter(provides).min_by_key(|it| it.sent_us)
        } else {
            Some(submit)
        };
        let Some(span) = trigger.map(|it| (it.sent_us, it.ended_us)) else { continue };
        let (number, landed) = (
            model.numbers.get(&**id),
            model.events_until(id, u64::MAX).rfind(|it| it.kind == "landed"),
        );
        let mut race = |rival: &str, is_first: bool| {
            let submit = if waits { "the last need of a waiting submit" } else { "a submit" };
            add(format!(
                "races: {submit} and {rival}, which came {}",
                if is_first { "first" } else { "too late" }
            ));
        };
        for rival in others()
            .filter(|it| overlap(it, span) && Some(it.request) != trigger.map(|it| it.request))
        {
            let effect = rival.request.id_and_tag().and_then(|(_, tag)| judge.effects.get(tag));
            let is_first = effect
                .map_or(rival.reply.is_some(), |event| landed.is_none_or(|it| *event < it.event));
            if matches!(
                rival.request.kind(),
                "withdraw" | "block" | "failed check" | "save" | "rebase"
            ) {
                race(&format!("a {}", rival.request.kind()), is_first);
            }
        }
        let begun = &lands[..lands.partition_point(|it| it.sent_us < span.1)];
        for land in begun.iter().rev().take(100).filter(|it| overlap(it, span)) {
            let Request::Land { id, files, .. } = land.request else { continue };
            let is_first =
                model.numbers.get(&**id).is_some_and(|seq| number.is_none_or(|it| seq < it));
            let paths = || stack.iter().flat_map(|it| it.files.keys());
            if paths().any(|path| files.contains_key(path)) {
                race("a land of the same file", is_first);
            } else if land.reply.is_some()
                && files
                    .keys()
                    .filter_map(|it| governed_folder(it))
                    .any(|folder| paths().any(|it| it.starts_with(folder)))
            {
                race("an edit of its policy", is_first);
            }
        }
        if let Some(revocation) = revocations.get(submit.by) {
            let has_landed = landed.is_some_and(|it| it.by == submit.by);
            match trigger.is_some_and(|it| overlap(it, *revocation)) {
                true => race("a revocation", !has_landed),
                false if revocation.1 < span.0 => {
                    add("submits: revoked before they could land".into())
                }
                false => {}
            }
        }
    }
    counts
}

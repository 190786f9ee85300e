//! Plants errors in a sound record, to show after every run that the checker can fail.

use crate::check::{Findings, Promise};
use crate::record::{Call, Event};
use crate::reviews::exchange::{Body, Exchange, FeedEvent, Reply, Request, Revision};

/// Changes one exchange, if it is of the right kind.
type Plant = fn(&mut Exchange);

/// Each error, and the promise that it must be reported under. An error that changes the requests and
/// the feed alike leaves a record that is consistent, and that only the model of policies can fault.
const ERRORS: [(&str, Promise, Plant); 11] = [
    ("approvals were withdrawals", Promise::Policy, |it| replace_vote(it, "approve", "withdraw")),
    ("refusals for blocks that were approvals", Promise::Policy, |it| {
        replace_vote(it, "block", "approve")
    }),
    ("checks had failed", Promise::Policy, |it| {
        if let Request::Check { passed, .. } = &mut it.request {
            *passed = false;
        }
        events(it).for_each(|event| event.passed = event.passed.map(|_| false));
    }),
    ("policies had no direct names", Promise::Policy, |it| {
        if let Request::Land { files, .. } = &mut it.request {
            for body in files.values_mut().flatten() {
                if let Body::Text(text) = body {
                    *text = text.replace("'bot'", "'tob'");
                }
            }
        }
    }),
    ("acknowledged comments are missing", Promise::DraftRecords, |it| {
        events(it)
            .filter(|event| event.kind == "commented")
            .for_each(|event| event.kind = "run".into());
    }),
    ("the feed shows other votes than were sent", Promise::DraftRecords, |it| {
        events(it).for_each(|event| event.vote = event.vote.take().map(|_| "approve".into()));
    }),
    ("the feed skips an event", Promise::DraftFeed, |it| {
        if let Ok(Reply::Events(events)) = &mut it.answer {
            events.retain(|event| event.event != 20);
        }
    }),
    ("lands asserted every project to be unchanged", Promise::Unchanged, |it| {
        if let (Request::Land { unchanged, .. }, Ok(_)) = (&mut it.request, &it.answer) {
            unchanged.extend((0..100).map(|project| format!("p{project}")));
        }
    }),
    ("a version has other bytes over a number", Promise::SameBytes, |it| {
        if let (Request::File { at: Revision::Over(..), .. }, Ok(Reply::File(digest, _))) =
            (&it.request, &mut it.answer)
        {
            *digest ^= 1;
        }
    }),
    ("submits were acknowledged with other numbers", Promise::Durable, |it| {
        if let (Request::Submit { .. }, Ok(Reply::Number(seq))) = (&it.request, &mut it.answer) {
            *seq -= 1;
        }
    }),
    ("waiting submits had been cancelled", Promise::Submits, |it| {
        let waiting = events(it).filter(|event| event.kind == "submit_waiting");
        waiting.for_each(|event| event.kind = "submit_cancelled".into());
    }),
];

fn events(exchange: &mut Exchange) -> impl Iterator<Item = &mut FeedEvent> {
    match &mut exchange.answer {
        Ok(Reply::Events(events)) => events.iter_mut(),
        _ => Default::default(),
    }
}

fn replace_vote(exchange: &mut Exchange, old: &str, new: &str) {
    let replace = |vote: &mut Option<String>| {
        if vote.as_deref() == Some(old) {
            *vote = Some(new.into());
        }
    };
    if let Request::Review { vote, .. } = &mut exchange.request {
        replace(vote);
    }
    events(exchange).for_each(|event| replace(&mut event.vote));
}

/// Gives the name of each error, and whether `check` found it.
pub fn try_all(
    record: &[Event],
    check: impl Fn(&[Event]) -> Findings + Sync,
) -> Vec<(&'static str, bool)> {
    let try_one = |(name, promise, plant): &(&'static str, Promise, Plant)| {
        let mut record = record.to_vec();
        for event in &mut record {
            if let Call::Review(exchange) = &mut event.call {
                plant(exchange);
            }
        }
        (*name, check(&record).violations.contains_key(promise))
    };
    std::thread::scope(|scope| {
        let threads = ERRORS.each_ref().map(|error| scope.spawn(|| try_one(error)));
        threads.map(|thread| thread.join().expect("the checker does not panic")).to_vec()
    })
}

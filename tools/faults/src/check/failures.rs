//! Which failures a client may meet, and when it may meet none.

use super::{Judgement, Promise, require};
use crate::record::{Call, Event, Failure, Phase, Refusal};

const REFUSAL_US_MAX: u64 = 5_000_000;

pub fn judge(event: &Event) -> Judgement {
    const VERDICTS: &[&str] = &["conflict", "invalid", "change_id_reused"];
    const ABSENCE: &[&str] = &["not_found"];
    let (failure, final_codes, needs_majority) = match &event.call {
        Call::Land { answer, .. } => (answer.as_ref().err(), VERDICTS, true),
        Call::Head { answer, fresh, .. } => (answer.as_ref().err(), &[][..], *fresh),
        Call::Change { answer, fresh, .. } => (answer.as_ref().err(), ABSENCE, *fresh),
        Call::Changeset { answer, .. } => (answer.as_ref().err(), &[][..], false),
        Call::File { answer, .. } | Call::Tree { answer, .. } => {
            (answer.as_ref().err(), ABSENCE, false)
        }
        Call::Watch { answer, .. } => (answer.as_ref().err(), &[][..], false),
        Call::Checkout { answer, .. } => (answer.as_ref().err(), &[][..], false),
        Call::Stack { answer, .. } => (answer.as_ref().err(), &["conflict"][..], true),
        Call::Command { answer, .. } => (answer.as_ref().err(), &[][..], true),
        Call::View { answer, .. } => (answer.as_ref().err(), &[][..], false),
        Call::Merge { answer, .. } => (answer.as_ref().err(), &[][..], true),
        Call::Restore { answer, .. } => (answer.as_ref().err(), &[][..], false),
        Call::Review(exchange) => {
            (exchange.answer.as_ref().err(), exchange.request.final_codes(), true)
        }
        Call::Week(_) => return Ok(()),
        Call::Fault { stuck, .. } => {
            return require(stuck.is_none(), Promise::Available, || "it did not recover".into());
        }
    };
    if let Some(Failure::Refused(refusal)) = failure {
        require(is_allowed(refusal, final_codes), Promise::Retryable, || {
            "no such error is due".into()
        })?;
    }
    let is_open = failure.is_some_and(Failure::is_open);
    match event.phase {
        Phase::Faulty => Ok(()),
        Phase::NoMajority if needs_majority => {
            let is_refused = is_open && failure.and_then(Failure::code).is_some();
            require(is_refused && event.took_us <= REFUSAL_US_MAX, Promise::Retryable, || {
                "without a majority, a retryable error is due within 5 s".into()
            })
        }
        Phase::NoMajority | Phase::Healed | Phase::Restored => {
            require(!is_open, Promise::Available, || "an answer is due".into())
        }
    }
}

fn is_allowed(refusal: &Refusal, final_codes: &[&str]) -> bool {
    let code = refusal.error.as_str();
    match (refusal.status, code) {
        (429, "overloaded") | (503, "unavailable") => refusal.retryable && refusal.retry_after,
        (400, "invalid")
        | (401, "unauthenticated")
        | (403, "forbidden")
        | (404, "not_found")
        | (410, "expired")
        | (409, "conflict" | "change_id_reused" | "stale" | "policy" | "landed") => {
            !refusal.retryable && final_codes.contains(&code)
        }
        _ => false,
    }
}

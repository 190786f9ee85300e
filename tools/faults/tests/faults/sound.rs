//! A short record in which every promise is kept. Its calls do not overlap, and each has a label.

use trunkline_faults::change::{Change, Content, Land, Mode, digest, digest_lines};
use trunkline_faults::record::{Answer, Call, Event, Failure, Phase, Refusal};

pub fn content(seed: u32) -> Content {
    Content { seed, size: 20, mode: Mode::File }
}

pub fn land(id: &str, base: u64, changes: &[(&str, Option<u32>)]) -> Land {
    let change =
        |(path, seed): &(&str, Option<u32>)| -> Change { (path.to_string(), seed.map(content)) };
    Land { id: id.into(), base, changes: changes.iter().map(change).collect() }
}

pub fn refusal<T>(status: u16, error: &str, paths: &[&str], seq: Option<u64>) -> Answer<T> {
    let retryable = matches!(status, 429 | 503);
    let (error, paths) = (error.into(), paths.iter().map(|path| path.to_string()).collect());
    let (message, needs) = (String::new(), Vec::new());
    let refusal =
        Refusal { status, retry_after: retryable, error, message, retryable, paths, seq, needs };
    Err(Failure::Refused(Box::new(refusal)))
}

pub fn conflict(paths: &[&str]) -> Answer<u64> {
    refusal(409, "conflict", paths, None)
}

pub fn unavailable<T>() -> Answer<T> {
    refusal(503, "unavailable", &[], None)
}

pub fn lost<T>() -> Answer<T> {
    Err(Failure::Lost("timeout".into()))
}

pub fn changeset(seq: u64, land: &Land) -> Call {
    Call::Changeset { seq, answer: Ok((land.id.clone(), land.listing())) }
}

pub fn first() -> Land {
    land("first", 0, &[("a/x", Some(1)), ("b", Some(2))])
}

pub fn second() -> Land {
    land("second", 0, &[("c", Some(3))])
}

pub fn third() -> Land {
    land("third", 1, &[("a", Some(4)), ("a/x", None)])
}

/// Conflicts by a folder above, and by a file above; `d` does not conflict.
pub fn late() -> Land {
    land("late", 0, &[("a", Some(5)), ("b/y", Some(5)), ("d", Some(5))])
}

pub fn record() -> Vec<Event> {
    use Phase::{Faulty, Healed, NoMajority};
    let attempt = |land, answer| Call::Land { land, answer };
    let bytes = |seed| digest(content(seed).text());
    let files = vec![("a/x".to_owned(), Mode::File, bytes(1))];
    let ids = digest_lines(["first", "second", "third"]);
    let reused = refusal(409, "change_id_reused", &[], Some(1));
    let calls = [
        ("first", Faulty, attempt(first(), Ok(1))),
        ("second, unanswered", Faulty, attempt(second(), lost())),
        ("second", Faulty, attempt(second(), Ok(2))),
        ("conflict", Faulty, attempt(late(), conflict(&["a", "b/y"]))),
        (
            "invalid",
            Faulty,
            attempt(land("x", 2, &[("a", Some(6))]), refusal(400, "invalid", &[], None)),
        ),
        ("reused", Faulty, attempt(land("first", 2, &[("e", Some(7))]), reused)),
        ("again", Faulty, attempt(Land { base: 2, ..first() }, Ok(1))),
        ("fresh head", Faulty, Call::Head { min: 0, fresh: true, answer: Ok(2) }),
        ("head", Faulty, Call::Head { min: 1, fresh: false, answer: Ok(1) }),
        ("change", Faulty, Call::Change { id: "second".into(), fresh: true, answer: Ok(2) }),
        (
            "tree",
            Faulty,
            Call::Tree {
                seq: 1,
                path: "".into(),
                answer: Ok(digest_lines(["a dir 0", "b file 20"])),
            },
        ),
        (
            "checkout",
            Faulty,
            Call::Checkout { at: None, folder: "a".into(), answer: Ok((2, files)) },
        ),
        ("refused", NoMajority, attempt(land("y", 0, &[]), unavailable())),
        ("file", NoMajority, Call::File { seq: 2, path: "c".into(), answer: Ok(bytes(3)) }),
        ("fault", Faulty, Call::Fault { name: "kill".into(), stuck: None }),
        ("third", Faulty, attempt(third(), Ok(3))),
        ("watch", Faulty, Call::Watch { from: 1, answer: Ok((vec![(1, 3)], ids)) }),
        ("last head", Healed, Call::Head { min: 0, fresh: true, answer: Ok(3) }),
        ("changeset 1", Healed, changeset(1, &first())),
        ("changeset 2", Healed, changeset(2, &second())),
        ("changeset 3", Healed, changeset(3, &third())),
    ];
    let event = |((label, phase, call), second): ((&str, _, _), u64)| Event {
        node: label.into(),
        sent_us: second * 10_000_000,
        took_us: 1000,
        phase,
        call,
    };
    calls.into_iter().zip(0..).map(event).collect()
}

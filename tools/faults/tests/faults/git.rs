//! The checker of Git runs, on a sound record and on one violation of each promise.

use trunkline_faults::change::{Mode, digest};
use trunkline_faults::git::check::{Promise, check};
use trunkline_faults::git::record::{Commit, Event, Files, Operation, Outcome, Span};

fn files(path: &str, text: &str) -> Files {
    [(path.into(), Some((Mode::File, digest(text))))].into()
}

fn span(sent_us: u64) -> Span {
    Span { sent_us, done_us: sent_us + 5 }
}

fn push(sent_us: u64, edits: &[&str], outcome: Outcome) -> Event {
    let edits = edits.iter().map(|edit| (*edit).into()).collect();
    Event::Sent { span: span(sent_us), by_git: true, edits, outcome }
}

fn head(sent_us: u64, id: &str) -> Event {
    Event::Head { span: span(sent_us), repository: "app".into(), id: id.into() }
}

fn late_head(sent_us: u64, id: &str) -> Event {
    Event::LateHead { span: span(sent_us), repository: "app".into(), id: id.into() }
}

/// Each land is an edit's name, the file to which it appends, and that file's text afterwards.
type Land = (&'static str, &'static str, &'static str);

const LANDS: [Land; 4] = [
    ("a", "app/f", "a\n"),
    ("b", "app/f", "a\nb\n"),
    ("c", "app-2/f", "c\n"),
    ("d", "app/g", "d\n"),
];

fn history(gateway: &str, lands: &[Land], id_prefix: &str) -> Event {
    let commit = |(edit, path, text): &Land| Commit {
        id: format!("{id_prefix}{edit}"),
        edit: (*edit).into(),
        files: files(path, text),
    };
    let commits = lands.iter().filter(|land| land.1.starts_with("app/")).map(commit).collect();
    Event::History { gateway: gateway.into(), repository: "app".into(), commits }
}

fn record(lands: &[Land]) -> Vec<Event> {
    let mut events = vec![
        push(10, &["a"], Outcome::Landed(1)),
        head(20, "id-a"),
        push(30, &["b"], Outcome::Conflict(vec![("app/f".into(), 1)])),
        push(40, &["b"], Outcome::Landed(2)),
        push(50, &["c"], Outcome::Landed(3)),
        head(60, "id-b"),
        push(70, &["d"], Outcome::Unknown("killed".into())),
        head(80, "id-d"),
        history("git-1", lands, "id-"),
    ];
    for (seq, (edit, path, text)) in (1..).zip(lands) {
        let appended = [((*path).into(), Operation::Append)].into();
        events.push(Event::Edit { name: (*edit).into(), files: appended });
        events.push(Event::Land { seq, edit: (*edit).into(), files: files(path, text) });
    }
    events
}

fn broken(events: &[Event]) -> Vec<Promise> {
    check(events).violations.into_iter().map(|(promise, _)| promise).collect()
}

#[test]
fn a_sound_record_passes() {
    assert_eq!(broken(&record(&LANDS)), []);
}

#[test]
fn a_wrong_trunk_is_found() {
    let mut overwritten = LANDS;
    overwritten[1].2 = "b\n";
    assert_eq!(broken(&record(&overwritten)), [Promise::NoLostUpdate]);
    let twice = [&LANDS[..], &[("d", "app/g", "d\nd\n")]].concat();
    assert_eq!(broken(&record(&twice)), [Promise::Once]);
    let never_sent = [&LANDS[..], &[("e", "app/e", "e\n")]].concat();
    assert_eq!(broken(&record(&never_sent)), [Promise::Verdicts]);
}

#[test]
fn a_wrong_answer_is_found() {
    let planted = [
        (push(90, &["e"], Outcome::Landed(4)), Promise::Durable),
        (push(90, &["e", "d"], Outcome::Landed(4)), Promise::Durable),
        (push(90, &["d"], Outcome::Landed(3)), Promise::Durable),
        (push(90, &["e"], Outcome::Conflict(vec![("app/g".into(), 1)])), Promise::Verdicts),
        (push(90, &["e"], Outcome::Unexpected("no".into())), Promise::Verdicts),
        // The first head lacks an acknowledged push, and the second is older than an earlier head.
        (head(46, "id-a"), Promise::Head),
        (head(90, "id-b"), Promise::Head),
        (late_head(90, "id-b"), Promise::Head),
        (head(90, "id-withdrawn"), Promise::Head),
        (history("git-2", &LANDS, "other-"), Promise::SameHistory),
        (history("git-2", &[LANDS[0], LANDS[1], ("d", "app/g", "")], "id-"), Promise::SameHistory),
        (Event::Stuck { what: "git push hung".into() }, Promise::Available),
    ];
    for (event, promise) in planted {
        assert_eq!(broken(&[record(&LANDS), vec![event.clone()]].concat()), [promise], "{event:?}");
    }
}

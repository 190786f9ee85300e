//! Plants wrong answers in the record of a small run, written by hand, and sees each caught.
//!
//! The jobs' fingerprints come from real folders, through the reader that real jobs use.

use std::collections::BTreeSet;
use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use serde_json::Value;
use trunkline_bench::check::{Kind, Run, Start, check};
use trunkline_bench::content::Content;
use trunkline_bench::folder;
use trunkline_bench::record::*;
use trunkline_bench::report::Report;
use trunkline_bench::trace::{Change, Job, Land, Mode, Trace};

const SIZE: u64 = 300_000;
const SECOND_US: u64 = 1_000_000;

// The lands of the story, by index.
const EDIT: usize = 1;
const STALE: usize = 2;
const BAD_DELETE: usize = 3;
const LOST: usize = 4;
const LAST: usize = 5;

fn write(path: &str, seed: u64) -> Change {
    Change::write(path, Mode::File, SIZE, seed)
}

fn content(seed: u64) -> Content {
    Content { size: SIZE, seed, printable: false }
}

fn conflict(paths: &[&str]) -> Answer {
    Answer::Conflict(paths.iter().map(|&path| path.into()).collect())
}

fn logged(seq: u64, land: &Land) -> Logged {
    let listed = land.changes.iter().map(|change| {
        (change.path.as_str(), change.written().map(|(mode, content)| (mode, content.size)))
    });
    Logged { seq, change_id: land.id.clone(), listing: listing_digest(listed) }
}

#[test]
fn files_from_earlier_runs_count_among_the_bytes_that_a_machine_lacked() {
    let (mut trace, mut record) = (Trace::default(), Record::default());
    let file = Some((Mode::File, SIZE, content(1).hash()));
    let inherited = vec![Inherited { path: "a".into(), file, compressed_bytes: 1234 }];
    record.audit = Some(Audit { start: 1, head: 1, inherited, ..Audit::default() });
    trace.jobs.push(Job { paths: vec!["a".into()], ..Job::default() });
    let outcome = Ok(JobRead { seq: 1, checkout_us: 9_000, ..JobRead::default() });
    record.jobs.push(JobRecord { job: 0, due_us: 0, target: Target::At(1), outcome });
    let report = Report::new(&trace, &[record], &[], Start::default(), None).unwrap();
    assert_eq!(serde_json::to_value(report).unwrap()["jobs"]["lacked_bytes"], 1234);
}

/// A run in which every answer is right.
struct Story {
    trace: Trace,
    record: Record,
}

impl Story {
    fn new() -> Self {
        let first = vec![write("a/x", 1), write("a/y", 2), write("b", 3), write("c/d", 4)];
        let edit = vec![write("a/x", 5), write("b", 6), write("c/d", 7)];
        let stale = vec![write("a/x", 8), write("b/under", 9), write("c", 10), write("late", 11)];
        let lands = [
            // Changes, base, newest seen, answer, number in the log.
            (first, 0, 0, Answer::Accepted(1), Some(1)),
            (edit, 1, 1, Answer::Accepted(2), Some(2)),
            (stale, 1, 2, conflict(&["a/x", "b/under", "c"]), None),
            (vec![Change::delete("a")], 2, 2, Answer::Invalid("a folder".into()), None),
            (vec![write("a/z", 12)], 1, 2, Answer::Failed("timed out".into()), Some(3)),
            (vec![write("late", 13)], 3, 3, Answer::Accepted(4), Some(4)),
        ];
        let (mut trace, mut record, mut log) = (Trace::default(), Record::default(), Vec::new());
        for (index, (changes, base, seen, answer, seq)) in lands.into_iter().enumerate() {
            let (id, due_us) = (format!("c{index}"), index as u64 * SECOND_US);
            let land = Land { at_ms: due_us / 1_000, id, writer: 0, base_lag: 0, changes };
            log.extend(seq.map(|seq| logged(seq, &land)));
            trace.lands.push(land);
            let (land, took_us, retries) = (index, 2_000, 0);
            record.lands.push(LandRecord {
                land,
                base,
                seen,
                due_us,
                took_us,
                retries,
                staged_us: None,
                answer,
            });
        }
        record.audit = Some(Audit { head: 4, read_at_us: u64::MAX, log, ..Audit::default() });

        let paths = ["a/", "a/x", "b", "absent"].map(String::from).into();
        trace.jobs.push(Job { at_ms: 4_000, after: Some("c4".into()), paths, ..Job::default() });
        let outcome = Ok(JobRead { seq: 3, checkout_us: 9_000, ..JobRead::default() });
        record.jobs.push(JobRecord {
            job: 0,
            due_us: 4 * SECOND_US,
            target: Target::At(3),
            outcome,
        });
        let (hash, done_us) = (Some(content(5).hash()), SECOND_US + 7_000);
        let read = Some(ProbeRead { seq: 2, path: "a/x".into(), hash, done_us });
        record.probes.push(Probe { land: EDIT, region: 0, read });

        let mut story = Self { trace, record };
        story.job_finds(|_| {});
        story
    }

    /// Makes the job read the right folder, after `tamper` has been at it.
    fn job_finds(&mut self, tamper: impl FnOnce(&Path)) {
        let dir = tempfile::tempdir().unwrap();
        let files = [("a/x", 5), ("a/y", 2), ("a/z", 12), ("b", 6), (".trunkline/state", 0)];
        for (path, seed) in files {
            fs::create_dir_all(dir.path().join(path).parent().unwrap()).unwrap();
            fs::write(dir.path().join(path), content(seed).bytes()).unwrap();
        }
        tamper(dir.path());
        self.job().found = folder::read(dir.path(), ".trunkline").unwrap();
    }

    fn job(&mut self) -> &mut JobRead {
        self.record.jobs[0].outcome.as_mut().unwrap()
    }

    fn audit(&mut self) -> &mut Audit {
        self.record.audit.as_mut().unwrap()
    }

    /// Puts a land at the end of the log, as 5.
    fn append(&mut self, land: usize) {
        let logged = logged(5, &self.trace.lands[land]);
        self.audit().log.push(logged);
        self.audit().head = 5;
    }

    fn report(&self) -> Value {
        let records = [self.record.clone()];
        serde_json::to_value(
            Report::new(&self.trace, &records, &[], Start::default(), None).unwrap(),
        )
        .unwrap()
    }
}

#[track_caller]
fn assert_caught(kinds: &[Kind], plant: impl FnOnce(&mut Story)) {
    let mut story = Story::new();
    plant(&mut story);
    let records = [story.record];
    let run = Run::new(&story.trace, &records).unwrap();
    let wrong = check(&run, Start::default(), false).unwrap().wrong;
    let found: BTreeSet<_> = wrong.iter().map(|wrong| wrong.kind).collect();
    assert_eq!(found, kinds.iter().copied().collect(), "{wrong:#?}");
}

#[test]
fn a_right_run_passes_and_its_lost_answer_counts_as_infinite() {
    let report = Story::new().report();
    assert_eq!((&report["wrong"], &report["failed"]), (&0.into(), &1.into()), "{report:#}");
    let lands = &report["lands"];
    assert_eq!((&lands["accepted"], &lands["refused"]), (&3.into(), &2.into()));
    assert_eq!((&lands["p50_ms"], &lands["p99_ms"]), (&2.0.into(), &"inf".into()));
    assert_eq!((&report["jobs"]["count"], &report["jobs"]["p99_ms"]), (&1.into(), &9.0.into()));
    assert_eq!(report["readable"][0]["p99_ms"], 5.0);
    assert_eq!(report["traffic"]["origin"]["lacked_and_read"]["objects"], 4);
}

#[test]
fn a_gap() {
    assert_caught(&[Kind::Gap], |story| {
        story.audit().log[3].seq = 5;
        story.audit().head = 5;
        story.record.lands[LAST].answer = Answer::Accepted(5);
    });
    assert_caught(&[Kind::Gap], |story| story.record.stream_faults.push("4 after 2".into()));
}

#[test]
fn a_double_land() {
    assert_caught(&[Kind::DoubleLand], |story| story.append(LOST));
}

#[test]
fn an_acknowledged_land_that_is_not_in_the_log() {
    assert_caught(&[Kind::LostLand], |story| {
        story.audit().log.pop();
        story.audit().head = 3;
    });
    assert_caught(&[Kind::LostLand], |story| story.record.lands[LAST].answer = Answer::Accepted(2));
}

#[test]
fn a_land_that_was_refused_or_altered_and_is_in_the_log() {
    assert_caught(&[Kind::Phantom], |story| story.append(BAD_DELETE));
    assert_caught(&[Kind::Phantom, Kind::LostLand], |story| story.audit().log[3].listing ^= 1);
}

#[test]
fn a_false_conflict() {
    assert_caught(&[Kind::FalseConflict], |story| story.record.lands[STALE].base = 2);
    // "late" does conflict, but only with a land that was sent after this answer came.
    assert_caught(&[Kind::FalseConflict], |story| {
        story.record.lands[STALE].answer = conflict(&["a/x", "b/under", "c", "late"]);
    });
    assert_caught(&[], |story| {
        story.record.lands[STALE].answer = conflict(&["a/x", "b/under", "c", "late"]);
        story.record.lands[STALE].took_us = 9 * SECOND_US;
    });
}

#[test]
fn a_missed_conflict() {
    assert_caught(&[Kind::MissedConflict], |story| story.record.lands[EDIT].base = 0);
    assert_caught(&[Kind::MissedConflict], |story| story.record.lands[BAD_DELETE].base = 1);
    for named in [["a/x", "b/under"], ["a/x", "c"], ["b/under", "c"]] {
        assert_caught(&[Kind::MissedConflict], |story| {
            story.record.lands[STALE].answer = conflict(&named);
        });
    }
}

#[test]
fn a_missed_conflict_whose_answer_was_lost() {
    assert_caught(&[Kind::MissedConflict], |story| {
        story.record.lands[STALE].answer = Answer::Failed("timed out".into());
        story.append(STALE);
    });
}

#[test]
fn a_wrong_verdict_on_validity() {
    assert_caught(&[Kind::WrongVerdict], |story| {
        story.trace.lands[BAD_DELETE].changes = vec![Change::delete("a/y")];
    });
    assert_caught(&[Kind::WrongVerdict], |story| {
        story.record.lands[BAD_DELETE].answer = Answer::Reused(1);
    });
    for path in ["a", "b/under", "x/../y", ".git/config"] {
        assert_caught(&[Kind::WrongVerdict], |story| {
            story.trace.lands[BAD_DELETE].changes = vec![write(path, 1)];
            story.record.lands[BAD_DELETE].answer = Answer::Accepted(5);
            story.record.lands[BAD_DELETE].base = 4;
            story.append(BAD_DELETE);
        });
    }
}

#[test]
fn a_wrong_byte_or_mode() {
    for position in [0, SIZE as usize - 1] {
        let mut bytes = content(2).bytes();
        bytes[position] ^= 1;
        assert_caught(&[Kind::WrongBytes], |story| {
            story.job_finds(|dir| fs::write(dir.join("a/y"), bytes).unwrap());
        });
    }
    assert_caught(&[Kind::WrongBytes], |story| {
        let executable = fs::Permissions::from_mode(0o755);
        story.job_finds(|dir| fs::set_permissions(dir.join("b"), executable).unwrap());
    });
    assert_caught(&[Kind::WrongBytes], |story| {
        story.record.probes[0].read.as_mut().unwrap().hash = Some(content(1).hash());
    });
}

#[test]
fn a_missing_or_extra_file() {
    assert_caught(&[Kind::WrongFiles], |story| {
        story.job_finds(|dir| fs::remove_file(dir.join("a/z")).unwrap());
    });
    assert_caught(&[Kind::WrongFiles], |story| {
        story.job_finds(|dir| fs::write(dir.join("a/extra"), "").unwrap());
    });
}

/// Makes the job read only its list, and then a sample, in a folder that shows all of number 3.
fn job_finds_in_the_whole_revision(story: &mut Story, tamper: impl FnOnce(&Path)) {
    let (dir, lists) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
    for (path, seed) in [("a/x", 5), ("a/y", 2), ("a/z", 12), ("b", 6), ("c/d", 7)] {
        fs::create_dir_all(dir.path().join(path).parent().unwrap()).unwrap();
        fs::write(dir.path().join(path), content(seed).bytes()).unwrap();
    }
    tamper(dir.path());
    let read = |paths: &[String]| {
        let list = folder::write_list(paths, lists.path()).unwrap();
        folder::read_listed(dir.path(), &fs::read(list).unwrap()).unwrap()
    };
    story.job().found = read(&story.trace.jobs[0].paths);
    let paths = Vec::from(["c/d", "late", "b/under", "c/d"].map(String::from));
    story.job().sample = Some(PathSample { found: read(&paths), paths });
}

#[test]
fn a_wrong_file_beyond_the_list_of_a_job_that_sees_the_whole_revision() {
    assert_caught(&[], |story| job_finds_in_the_whole_revision(story, |_| {}));
    assert_caught(&[Kind::WrongFiles], |story| {
        job_finds_in_the_whole_revision(story, |dir| fs::write(dir.join("late"), "").unwrap());
    });
    assert_caught(&[Kind::WrongFiles], |story| {
        job_finds_in_the_whole_revision(story, |dir| fs::remove_file(dir.join("c/d")).unwrap());
    });
    for path in ["c/d", "a/y"] {
        assert_caught(&[Kind::WrongBytes], |story| {
            job_finds_in_the_whole_revision(story, |dir| fs::write(dir.join(path), "").unwrap());
        });
    }
}

#[test]
fn a_read_of_the_wrong_number() {
    assert_caught(&[Kind::WrongNumber], |story| story.job().seq = 4);
    assert_caught(&[Kind::WrongNumber], |story| {
        story.record.jobs[0].target = Target::Head { seen: 4, gave_up: false };
    });
}

#[test]
fn jobs_that_were_not_played_or_missed_their_land_are_failures() {
    let mut story = Story::new();
    story.record.jobs[0].target = Target::Head { seen: 3, gave_up: true };
    assert_eq!(story.report()["jobs"]["p50_ms"], "inf");
    story.trace.jobs[0].after = Some(story.trace.lands[STALE].id.clone());
    assert_eq!(story.report()["jobs"]["p50_ms"], 9.0, "after a refused land, the head is right");
    story.record.jobs.clear();
    assert_eq!(story.report()["jobs"]["failed"], 1);
}

//! Random faults: the promises hold, a seed replays, and planted bugs are caught.

use trunkline_simulation::{Bug, Options, Violation, run, sweep};

use crate::without_guard;

/// One test for all 300 seeds would come close to the time limit on a busy machine.
fn assert_the_promises_hold_on_sixty_seeds(first: u64) {
    let summary = sweep(first..first + 60, 4);
    assert!(summary.violations.is_empty(), "{summary}");
    // A cluster that refused them all would break no other promise.
    for count in [summary.acknowledged, summary.reads, summary.files_read] {
        assert!(count > 60 * 50, "{summary}");
    }
}

#[test]
fn the_promises_hold_on_seeds_0_to_59() {
    assert_the_promises_hold_on_sixty_seeds(0);
}

#[test]
fn the_promises_hold_on_seeds_60_to_119() {
    assert_the_promises_hold_on_sixty_seeds(60);
}

#[test]
fn the_promises_hold_on_seeds_120_to_179() {
    assert_the_promises_hold_on_sixty_seeds(120);
}

#[test]
fn the_promises_hold_on_seeds_180_to_239() {
    assert_the_promises_hold_on_sixty_seeds(180);
}

#[test]
fn the_promises_hold_on_seeds_240_to_299() {
    assert_the_promises_hold_on_sixty_seeds(240);
}

#[test]
fn a_seed_replays() {
    assert_eq!(sweep(0..12, 1), sweep(0..12, 3));
    assert_ne!(sweep(0..1, 1).fingerprint, sweep(2..3, 1).fingerprint);
}

fn is_caught(options: Options, as_expected: fn(&Violation) -> bool) -> bool {
    (0..200).any(|seed| run(seed, options).violations.values().any(as_expected))
}

#[test]
fn an_acknowledgement_before_fsync_is_caught() {
    let options = Options { bug: Some(Bug::AckBeforeFsync), ..Options::new(3) };
    assert!(is_caught(options, |violation| matches!(violation, Violation::LostLand(_))));
}

#[test]
fn a_missing_rollback_guard_is_caught() {
    assert!(is_caught(without_guard(3), |violation| matches!(violation, Violation::LostLand(_))));
}

/// A second sending of a land then conflicts with the first, so its writer is told a falsehood.
#[test]
fn a_missing_change_id_check_is_caught() {
    let options = Options { bug: Some(Bug::NoChangeIdCheck), ..Options::new(3) };
    let is_refused_and_landed = |violation: &_| matches!(violation, Violation::WrongVerdict(why) if why.contains("and landed"));
    assert!(is_caught(options, is_refused_and_landed));
}

#[test]
fn dropping_contents_before_they_are_stored_is_caught() {
    let options = Options { bug: Some(Bug::ContentsDroppedEarly), ..Options::new(3) };
    assert!(is_caught(options, |violation| matches!(violation, Violation::LostContent(_))));
}

#[test]
fn a_snapshot_without_its_contents_is_caught() {
    let options = Options { bug: Some(Bug::SnapshotWithoutContents), ..Options::new(3) };
    assert!(is_caught(options, |violation| matches!(violation, Violation::LostContent(_))));
}

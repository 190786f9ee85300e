//! Drafts, votes and submits racing changes of policy, under random faults.

use trunkline_simulation::{Bug, Options, Violation, run, sweep_with_reviews};

#[test]
fn the_promises_about_drafts_hold_on_forty_seeds() {
    let summary = sweep_with_reviews(0..40, 4);
    assert!(summary.violations.is_empty(), "{summary}");
    // A cluster that refused every submit would break no other promise.
    assert!(summary.submitted > 40 * 10, "{summary}");
}

#[test]
fn a_seed_with_reviews_replays() {
    assert_eq!(sweep_with_reviews(0..4, 1), sweep_with_reviews(0..4, 2));
}

#[test]
fn a_land_that_is_not_judged_again_is_caught() {
    let options = Options { bug: Some(Bug::StaleJudgement), has_reviews: true, ..Options::new(3) };
    let is_caught = |seed| {
        run(seed, options).violations.values().any(|it| matches!(it, Violation::BrokenPolicy(_)))
    };
    assert!((0..200).any(is_caught));
}

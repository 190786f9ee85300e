//! Random pairs of commands, edits and kills at once in one working copy, of each kind.
//!
//! A *round* starts two actions a random moment apart, and may kill or pause either of them
//! or the node cache.
//! Every edit appends a line that no other edit writes, so after each round the test knows where
//! each line must be:
//!
//! - Nothing acknowledged is lost. A synced edit is in its file, a commit is in the stack or on the
//!   trunk, a land is on the trunk, and `release` without `--force` removed only what had landed.
//! - Nothing lands that the user did not change, and `status` shows no such change either.
//!
//! `TRUNKLINE_ROUNDS` sets the number of rounds. `TRUNKLINE_SEED` repeats the choices, though not
//! the timing.

mod actions;
mod checks;
mod trunk;

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::Kind;
use crate::harness::{Cluster, note};
use checks::Expectations;
use trunk::Trunk;

/// Gives 10,000 rounds on 32 cores, and takes two or three minutes.
const ROUNDS_PER_CORE: usize = 313;

const LARGE_FILE_COUNT: usize = 3000;

/// One user, with a node cache of their own and one working copy at a time.
struct User<'a> {
    cluster: &'a Cluster,
    trunk: &'a Trunk,
    kind: Kind,
    name: String,
    random: StdRng,
    /// Each working copy gets a folder of the trunk to itself, so no two users' lands conflict.
    project: String,
    root: PathBuf,
    /// Whether the working copy also holds the folder `large`, which takes a while to write and remove.
    is_large: bool,
    expected: Expectations,
    /// How long a command has lately taken. Delays and kills are spread over about this time.
    command_time: Duration,
    /// What has happened in this working copy, to be shown if a check fails.
    story: Vec<String>,
    counts: &'a Mutex<BTreeMap<String, usize>>,
}

impl User<'_> {
    fn count(&self, what: impl Into<String>) {
        *self.counts.lock().unwrap().entry(what.into()).or_default() += 1;
    }

    /// Works in one working copy after another, until all users together have done enough rounds.
    fn work(&mut self, rounds_left: &AtomicUsize) {
        let take_round = || {
            rounds_left
                .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |it| it.checked_sub(1))
                .is_ok()
        };
        for generation in (0..).take_while(|_| take_round()) {
            self.project = format!("{}/{generation}", self.name);
            self.root = self.cluster.path(&format!("{}-{generation}", self.name));
            self.expected = Expectations::of_new_project(self.trunk, &self.project);
            self.is_large = self.kind == Kind::Plain && self.random.random_bool(0.1);
            self.story.clear();
            let mut is_there = self.first_round();
            while is_there && take_round() {
                is_there = self.round();
            }
            self.remove_working_copy();
        }
    }
}

impl Drop for User<'_> {
    fn drop(&mut self) {
        if std::thread::panicking() {
            note(format!("{} in {}:\n{}\n", self.name, self.project, self.story.join("\n")));
        }
    }
}

#[test]
fn random_pairs_of_commands_edits_and_kills_lose_nothing_and_land_nothing_stray() {
    crate::harness::hide_mounts_from_other_tests();
    let cores = std::thread::available_parallelism().unwrap().get();
    let rounds = std::env::var("TRUNKLINE_ROUNDS")
        .map_or(ROUNDS_PER_CORE * cores.min(32), |it| it.parse().unwrap());
    let _reminder = super::random::SeedReminder;
    let (cluster, kinds, mut seeds) = (Cluster::start(), Kind::all(), super::random::random());
    let (trunk, counts, started) = (Trunk::of(&cluster), Mutex::default(), Instant::now());
    let rounds_left =
        Vec::from_iter(kinds.iter().map(|_| AtomicUsize::new(rounds.div_ceil(kinds.len()))));
    trunk.land((0..LARGE_FILE_COUNT).map(|n| (format!("large/{}/{n}", n % 50), String::new())));
    let large_folder_lands =
        || cluster.run("log large --json").json()["lands"].as_array().unwrap().len();
    // Much of a round is spent waiting for the disk, so there are more users than cores.
    let users_of_each_kind = (cores.min(32) * 3 / 2).div_ceil(kinds.len());
    std::thread::scope(|scope| {
        for (kind, rounds_left) in kinds.iter().zip(&rounds_left) {
            for index in 0..users_of_each_kind {
                let mut user = User {
                    cluster: &cluster,
                    trunk: &trunk,
                    kind: *kind,
                    name: format!("{kind:?}{index}").to_lowercase(),
                    random: StdRng::seed_from_u64(seeds.random()),
                    project: String::new(),
                    root: PathBuf::new(),
                    is_large: false,
                    expected: Expectations::default(),
                    command_time: Duration::from_millis(20),
                    story: Vec::new(),
                    counts: &counts,
                };
                scope.spawn(move || user.work(rounds_left));
            }
        }
    });
    assert_eq!(large_folder_lands(), 1, "STRAY: the large folder has changed on the trunk");
    let counts = counts.into_inner().unwrap();
    note(format!("Every check passed, in {:.0?} on {cores} cores.", started.elapsed()));
    counts.iter().for_each(|(what, count)| note(format!("{count:7}  {what}")));
    for needed in ["Commit: exit 0", "LandAll: exit 0", "Release: exit 0", "Release: exit 1"] {
        assert!(counts.contains_key(needed), "no round had the outcome {needed:?}");
    }
}

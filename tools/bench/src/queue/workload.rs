//! Draws a day of changes to projects that share libraries.

use std::ops::Range;

use crate::generate::{PATH_POPULARITY, Zipf};
use crate::random::Random;

/// The rate of changes, however many are played.
const CHANGES_PER_MINUTE: f64 = 40_000.0 / (24.0 * 60.0);
/// One project in this many is a library.
const PROJECTS_PER_LIBRARY: usize = 10;
/// A project uses 1 to this many libraries.
const LIBRARIES_USED_MAX: usize = 5;
/// The share of changes that break together with the last change to their project or its libraries.
const PAIRED_SHARE: f64 = 0.005;
/// Each run of a check takes a time within this range.
pub(super) const RUN_MINUTES: Range<f64> = 5.0..20.0;
/// The share of runs that fail for no reason.
pub(super) const FLAKY_SHARE: f64 = 0.01;

/// The shape of a day.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Day")]
pub struct DayOptions {
    /// Changes to play, at the rate of 40,000 a day
    #[arg(long, default_value_t = 40_000)]
    pub changes: usize,
    /// Projects, of which a tenth are libraries
    #[arg(long, default_value_t = 3000)]
    pub projects: usize,
    /// The Zipf exponent of how often a project changes
    #[arg(long, default_value_t = PATH_POPULARITY)]
    pub popularity: f64,
    /// How many times faster than real time to play
    #[arg(long, default_value_t = 200.0)]
    pub speedup: f64,
}

pub(super) struct PlannedChange {
    pub(super) saved_at_minutes: f64,
    pub(super) project: usize,
    /// The changes that make this change's check fail, if the tested tree has them too.
    pub(super) broken_by: Vec<usize>,
}

pub(super) struct Workload {
    /// For each project, the libraries that it uses.
    pub(super) inputs: Vec<Vec<usize>>,
    pub(super) changes: Vec<PlannedChange>,
}

impl Workload {
    pub(super) fn draw(options: DayOptions, seed: u64) -> Self {
        let mut random = Random::new(seed);
        let by_use = Zipf::new(options.projects.div_ceil(PROJECTS_PER_LIBRARY), 1.0);
        let inputs = Vec::from_iter((0..options.projects).map(|_| {
            let count = 1 + random.below(LIBRARIES_USED_MAX);
            Vec::from_iter((0..count).map(|_| by_use.draw(&mut random)))
        }));
        let by_activity = Zipf::new(options.projects, options.popularity);
        let project_of_rank = random.permutation(options.projects);
        let (mut changes, mut minutes) = (Vec::<PlannedChange>::new(), 0.0);
        let mut last_change = vec![None; options.projects];
        for number in 0..options.changes {
            minutes += random.exponential(1.0 / CHANGES_PER_MINUTE);
            let project = project_of_rank[by_activity.draw(&mut random)];
            let guarded = inputs[project].iter().chain([&project]);
            let previous: Option<usize> = guarded.filter_map(|other| last_change[*other]).max();
            let partner = previous.filter(|_| random.chance(PAIRED_SHARE));
            // A library's own check does not see the projects that use it.
            if let Some(partner) = partner.filter(|partner| changes[*partner].project == project) {
                changes[partner].broken_by.push(number);
            }
            let broken_by = Vec::from_iter(partner);
            changes.push(PlannedChange { saved_at_minutes: minutes, project, broken_by });
            last_change[project] = Some(number);
        }
        Workload { inputs, changes }
    }
}

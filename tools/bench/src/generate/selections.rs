//! Draws which files a job of the real size reads, and names them as a job would.
//!
//! A job takes projects in a random order that favours the popular ones, until it has enough files.
//! A job of folders takes each project whole. A build graph takes the targets of each project that
//! are needed most. The constants are fitted to the overlap between jobs in real repositories.

use super::layout::{Layout, project_folder};
use crate::random::Random;

/// The Zipf exponent of how early a job takes a project.
const PROJECT_POPULARITY: f64 = 2.3;
/// A folder without subfolders can be one target if it has at most this many files.
const TARGET_FILES_MAX: usize = 32;
const WHOLE_FOLDER_SHARE: f64 = 0.95;
/// The least and the most of a project that a build graph takes.
const REACH: (f64, f64) = (0.45, 0.95);
/// How much two build graphs disagree about how much a target is needed.
const DISAGREEMENT: f64 = 0.3;
/// A job's size over the mean size, at some quantiles: the median is a half, and the p99 is four.
const SIZE_QUANTILES: [(f64, f64); 7] =
    [(0.0, 0.1), (0.25, 0.25), (0.5, 0.5), (0.75, 1.38), (0.9, 2.5), (0.99, 4.0), (1.0, 4.5)];

/// How a job names its files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Kind {
    Folders,
    Graph,
}

pub(super) struct Selector<'a> {
    layout: &'a Layout,
    /// Each project with its rank's weight, the most popular first.
    projects: Vec<(usize, f64)>,
}

impl<'a> Selector<'a> {
    pub fn new(layout: &'a Layout) -> Self {
        let ranked = layout.projects_by_popularity().into_iter().zip(1u32..);
        let weighted =
            ranked.map(|(project, rank)| (project, f64::from(rank).powf(-PROJECT_POPULARITY)));
        Self { layout, projects: weighted.collect() }
    }

    /// The indexes of about `size` files, in order.
    pub fn draw(&self, kind: Kind, size: usize, random: &mut Random) -> Vec<usize> {
        let turn = |&(project, weight): &(usize, f64)| (random.exponential(1.0 / weight), project);
        let mut order = Vec::from_iter(self.projects.iter().map(turn));
        order.sort_unstable_by(|one, other| one.0.total_cmp(&other.0));
        let mut files = Vec::new();
        for (_, project) in order {
            match kind {
                Kind::Folders => files.extend(self.layout.files_of(project)),
                Kind::Graph => self.add_targets(project, &mut files, random),
            }
            if files.len() >= size {
                break;
            }
        }
        files.sort_unstable();
        files
    }

    fn add_targets(&self, project: usize, files: &mut Vec<usize>, random: &mut Random) {
        let reach = REACH.0 + random.unit() * (REACH.1 - REACH.0);
        // Every job agrees on the targets, and roughly on how far down a build graph each lies.
        let mut targets = Random::stream(self.layout.seed, "targets", project);
        for folder in self.layout.folders_of(project) {
            let is_small = !folder.has_subfolders && folder.files.len() <= TARGET_FILES_MAX;
            let is_one_target = is_small && targets.chance(WHOLE_FOLDER_SHARE);
            let target_files = if is_one_target { folder.files.len() } else { 1 };
            for first in folder.files.clone().step_by(target_files) {
                if targets.unit() + DISAGREEMENT * (random.unit() - 0.5) < reach {
                    files.extend(first..first + target_files);
                }
            }
        }
    }

    /// Names these files, which are in order, by whole projects and folders where it can.
    pub fn paths(&self, mut files: &[usize]) -> Vec<String> {
        let (layout, mut paths) = (self.layout, Vec::new());
        while let Some(&first) = files.first() {
            let has_all = |range: &std::ops::Range<usize>| {
                first == range.start && files.get(range.len() - 1) == Some(&(range.end - 1))
            };
            let folder = layout.folder_of(first);
            let project_files = layout.files_of(folder.project);
            let (path, count) = if has_all(&project_files) {
                (project_folder(folder.project), project_files.len())
            } else if !folder.has_subfolders && has_all(&folder.files) {
                (folder.path.clone(), folder.files.len())
            } else {
                (layout.path(first), 1)
            };
            paths.push(path);
            files = &files[count..];
        }
        paths
    }
}

/// The kinds and sizes of `count` jobs, in a random order. Each takes its size from another slice of
/// the distribution, and the kinds alternate, so that a few jobs already have the right mix.
pub(super) fn mix(
    count: usize,
    mean_files: usize,
    graph_share: f64,
    random: &mut Random,
) -> Vec<(Kind, usize)> {
    let (phase, slices) = (random.unit(), random.permutation(count));
    let job = |slice: usize| {
        let graphs_before = |slice: usize| (phase + slice as f64 * graph_share).floor();
        let kind = if graphs_before(slice + 1) > graphs_before(slice) {
            Kind::Graph
        } else {
            Kind::Folders
        };
        let factor = size_factor((slice as f64 + random.unit()) / count as f64);
        (kind, (factor * mean_files as f64) as usize)
    };
    slices.into_iter().map(job).collect()
}

fn size_factor(quantile: f64) -> f64 {
    let above = SIZE_QUANTILES.partition_point(|point| point.0 < quantile);
    let (low, high) = (SIZE_QUANTILES[above - 1], SIZE_QUANTILES[above]);
    low.1 + (high.1 - low.1) * (quantile - low.0) / (high.0 - low.0)
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn sizes_are_skewed_and_half_of_the_jobs_are_graphs() {
        let jobs = mix(1_000, 60_000, 0.5, &mut Random::new(1));
        let mut sizes = Vec::from_iter(jobs.iter().map(|(_, size)| *size));
        sizes.sort_unstable();
        assert!((59_500..60_500).contains(&(sizes.iter().sum::<usize>() / 1_000)));
        assert!((29_500..30_500).contains(&sizes[500]));
        assert!((235_000..245_000).contains(&sizes[990]));
        assert_eq!(jobs.iter().filter(|(kind, _)| *kind == Kind::Graph).count(), 500);
    }

    #[test]
    fn jobs_overlap_and_name_files_as_in_real_repositories() {
        let (layout, mut random) = (Layout::lifelike(3_000_000, 1), Random::new(2));
        let selector = Selector::new(&layout);
        let kinds = mix(36, 60_000, 0.5, &mut random);
        let jobs = kinds.iter().map(|&(kind, _)| selector.draw(kind, 60_000, &mut random));
        let jobs = Vec::from_iter(jobs);
        let shared_with = |others: usize| {
            let shares = jobs.chunks(6).map(|group| {
                let held = HashSet::<&usize>::from_iter(group[1..=others].iter().flatten());
                group[0].iter().filter(|file| held.contains(file)).count() as f64 / 60_000.0
            });
            shares.sum::<f64>() / 6.0
        };
        let entries_for_each_file = |wanted: Kind| {
            let job = &jobs[kinds.iter().position(|(kind, _)| *kind == wanted).unwrap()];
            selector.paths(job).len() as f64 / job.len() as f64
        };
        let (one, five, graph) =
            (shared_with(1), shared_with(5), entries_for_each_file(Kind::Graph));
        assert!((0.36..0.71).contains(&one), "{one}");
        assert!((0.76..0.97).contains(&five), "{five}");
        assert!((0.45..0.55).contains(&graph), "{graph}");
        assert!(entries_for_each_file(Kind::Folders) < 0.01);
    }
}

//! Counts how many of the recent jobs have read each folder's own files.
//!
//! The counts are only a hint for prewarming. They live in memory, and a wrong one costs only time.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use trunkline_model::RepoPath;
use trunkline_protocol::{PopularityRank, ReadReport};

/// A job counts half as much after this many more. A fleet's cache sees as many in two minutes.
const HALF_LIFE_JOBS: f64 = 1000.0;
/// The weights are scaled down when they reach this, long before they would overflow.
const WEIGHT_MAX: f64 = 1e9;
/// A folder that fewer than one job in 65,000 reads is not worth prewarming.
const LEVEL_MAX: u32 = 32;
/// What a folder takes in the counts and in the ranking, beside its path.
const FOLDER_BYTES: usize = 128;
/// Ranking takes about 0.1 s for 300,000 folders, so a ranking is used for this long, unless the
/// number of reports has grown by more than one part in [`RANKING_GROWTH_DIVISOR`].
const RANKING_LIFETIME: Duration = Duration::from_secs(10);
const RANKING_GROWTH_DIVISOR: u64 = 8;

/// The folders that a node's clients read most.
pub struct Popularity {
    counts: Mutex<Counts>,
    ranking: Mutex<Option<Ranking>>,
}

struct Counts {
    folders: HashMap<RepoPath, FolderCount>,
    bytes: usize,
    bytes_max: usize,
    report_count: u64,
    /// What the next job counts for. Giving later jobs more weight has the same effect as decaying
    /// the earlier ones, but needs no pass over all folders.
    weight: f64,
    all_jobs_weight: f64,
}

#[derive(Default)]
struct FolderCount {
    /// The files read, each with its job's weight.
    reads: f64,
    /// The most files that one job has read. It stands in for the folder's size.
    files_max: u32,
}

impl FolderCount {
    fn reads_per_file(&self) -> f64 {
        self.reads / f64::from(self.files_max)
    }
}

pub(crate) struct RankedFolder {
    pub rank: PopularityRank,
    /// The most files that one job has read in the folder.
    pub files_max: u32,
}

struct Ranking {
    folders: Arc<[RankedFolder]>,
    made: Instant,
    report_count: u64,
}

impl Popularity {
    /// The least popular folders are forgotten once the counts take `bytes_max` of memory.
    pub fn new(bytes_max: usize) -> Self {
        let (folders, bytes, report_count, all_jobs_weight) = Default::default();
        let counts =
            Counts { folders, bytes, bytes_max, report_count, weight: 1.0, all_jobs_weight };
        Popularity { counts: Mutex::new(counts), ranking: Mutex::default() }
    }

    /// This blocks.
    pub(crate) fn count(&self, report: ReadReport) {
        let counts = &mut *self.counts.lock();
        for (folder, files) in report.folders.into_iter().filter(|(_, files)| *files > 0) {
            let bytes = folder_bytes(&folder);
            let count = counts.folders.entry(folder).or_insert_with(|| {
                counts.bytes += bytes;
                FolderCount::default()
            });
            count.reads += counts.weight * f64::from(files);
            count.files_max = count.files_max.max(files);
        }
        counts.report_count += 1;
        counts.all_jobs_weight += counts.weight;
        counts.weight *= HALF_LIFE_JOBS.recip().exp2();
        if counts.weight > WEIGHT_MAX {
            counts.folders.values_mut().for_each(|count| count.reads /= WEIGHT_MAX);
            counts.weight /= WEIGHT_MAX;
            counts.all_jobs_weight /= WEIGHT_MAX;
        }
        if counts.bytes > counts.bytes_max {
            counts.forget_least_popular();
        }
    }

    /// How many jobs the counts stand for, with each job at its weight. This blocks.
    pub(crate) fn counted_jobs(&self) -> u64 {
        let counts = self.counts.lock();
        (counts.all_jobs_weight / counts.weight).ceil() as u64
    }

    /// The folders, the most popular first. This blocks.
    pub(crate) fn ranking(&self) -> Arc<[RankedFolder]> {
        let mut ranking = self.ranking.lock();
        let counts = self.counts.lock();
        let report_count = counts.report_count;
        let is_fresh = |last: &&Ranking| {
            let growth = report_count - last.report_count;
            let is_young = last.made.elapsed() < RANKING_LIFETIME;
            growth == 0 || is_young && growth <= last.report_count / RANKING_GROWTH_DIVISOR
        };
        if let Some(last) = ranking.as_ref().filter(is_fresh) {
            return last.folders.clone();
        }
        let rank = |(folder, count): (&RepoPath, &FolderCount)| {
            let level = (2.0 * (counts.all_jobs_weight / count.reads_per_file()).log2()) as u32;
            let rank = PopularityRank { level, folder: folder.clone() };
            (level <= LEVEL_MAX).then_some(RankedFolder { rank, files_max: count.files_max })
        };
        let mut folders = Vec::from_iter(counts.folders.iter().filter_map(rank));
        drop(counts);
        folders.sort_unstable_by(|one, other| one.rank.cmp(&other.rank));
        let made = Ranking { folders: folders.into(), made: Instant::now(), report_count };
        ranking.insert(made).folders.clone()
    }
}

impl Counts {
    /// Frees a quarter of the memory, so that this is seldom needed.
    fn forget_least_popular(&mut self) {
        let mut folders = Vec::from_iter(self.folders.drain());
        folders.sort_unstable_by(|one, other| {
            other.1.reads_per_file().total_cmp(&one.1.reads_per_file())
        });
        while self.bytes > self.bytes_max / 4 * 3
            && let Some((folder, _)) = folders.pop()
        {
            self.bytes -= folder_bytes(&folder);
        }
        self.folders = folders.into_iter().collect();
    }
}

fn folder_bytes(folder: &RepoPath) -> usize {
    FOLDER_BYTES + folder.as_bytes().len()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn run_jobs(popularity: &Popularity, count: usize, folders: &[(&str, u32)]) {
        let folders =
            Vec::from_iter(folders.iter().map(|(path, files)| (path.parse().unwrap(), *files)));
        (0..count).for_each(|_| popularity.count(ReadReport { folders: folders.clone() }));
    }

    fn order(popularity: &Popularity) -> Vec<String> {
        popularity.ranking().iter().map(|ranked| ranked.rank.folder.to_string()).collect()
    }

    #[test]
    fn a_folder_ranks_by_the_reads_of_each_file_and_not_by_its_size() {
        let popularity = Popularity::new(1 << 20);
        run_jobs(&popularity, 1, &[("large", 1000), ("none", 0)]);
        run_jobs(&popularity, 9, &[("small", 2), ("large", 1)]);
        assert_eq!(order(&popularity), ["small", "large"]);
        assert_eq!(popularity.counted_jobs(), 10);
    }

    #[test]
    fn popularity_shifts_and_old_folders_are_left_out_in_the_end() {
        let popularity = Popularity::new(1 << 20);
        run_jobs(&popularity, 10_000, &[("old", 5)]);
        run_jobs(&popularity, 2_000, &[("young", 5)]);
        assert_eq!(order(&popularity), ["young", "old"]);
        run_jobs(&popularity, 30_000, &[("young", 5)]);
        assert_eq!(order(&popularity), ["young"]);
    }

    #[test]
    fn a_flood_of_made_up_folders_takes_bounded_memory_and_spares_the_popular() {
        let popularity = Popularity::new(100 * FOLDER_BYTES);
        run_jobs(&popularity, 10, &[("popular", 5)]);
        for number in 0..1000 {
            run_jobs(&popularity, 1, &[(&format!("made-up/{number}"), u32::MAX)]);
        }
        let order = order(&popularity);
        assert!(order.len() < 100 && order[0] == "popular");
    }
}

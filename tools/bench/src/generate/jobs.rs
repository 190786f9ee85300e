//! Draws the CI jobs of a trace: when each is due, on which machine, and what it reads.

use std::collections::BTreeSet;

use super::distributions::Zipf;
use super::lands::{AWKWARD_FOLDER, Fresh, move_back, trigger};
use super::layout::{Layout, project_folder};
use super::workloads::{Fleet, JobSizes, Mix, Trigger, Workload};
use super::{Burst, BurstKind};
use crate::random::Random;
use crate::trace::{Job, Land, Trace};

/// The Zipf exponent both of which project a job builds and of which libraries a project uses.
const PROJECT_POPULARITY: f64 = 1.0;
/// Besides its projects, a job names a few files from anywhere, so that no two jobs are alike.
const STRAY_FILES_MAX: usize = 8;

/// Adds the warm-up, background and burst jobs, and the lands that set off the bursts.
pub fn add_all(trace: &mut Trace, workload: &Workload, layout: &Layout, seed: u64) -> Vec<Burst> {
    let fleet = &workload.fleet;
    let start_ms = fleet.warm_up_ms();
    let end_ms = start_ms + workload.duration_ms;
    let burst_starts: Vec<u64> =
        (0..fleet.bursts).map(|burst| start_ms + fleet.burst_offset_ms(burst)).collect();
    let mut random = Random::stream(seed, "placement", 0);
    let machines = machines_by_epoch(fleet, &mut random);
    let mut reader = Reader::new(workload, layout, seed);
    let mut add = |at_ms: u64, host: usize, after: Option<&String>, paths: Vec<String>| {
        let machine = machines[burst_starts.partition_point(|&start| start <= at_ms)][host];
        trace.jobs.push(Job { at_ms, machine, after: after.cloned(), paths, ..Job::default() });
    };

    let shift = if fleet.warms_other_projects { layout.shape.projects / 2 } else { 0 };
    for round in 0..fleet.warm_up_jobs as u64 {
        for host in 0..fleet.machines {
            let offset_ms = random.below(fleet.warm_up_gap_ms as usize) as u64;
            let paths = reader.paths(fleet.job_files, shift);
            add(round * fleet.warm_up_gap_ms + offset_ms, host, None, paths);
        }
    }
    for at_ms in workload.arrivals_ms(fleet.background_per_s, &mut random) {
        add(at_ms, random.below(fleet.machines), None, reader.paths(fleet.job_files, 0));
    }
    let mut bursts = Vec::new();
    for (number, &at_ms) in burst_starts.iter().enumerate() {
        let main =
            (BurstKind::Main, "burst", fleet.trigger, fleet.trigger_writer, fleet.burst_jobs);
        let beside = (BurstKind::Beside, "beside", Trigger::ORDINARY, 0, fleet.jobs_beside);
        let parts = [main].into_iter().chain((fleet.jobs_beside > 0).then_some(beside));
        for (kind, name, brings, writer, jobs) in parts {
            let id = format!("{seed:x}-{name}{number}");
            let (changes, fresh) = trigger(brings, &id, layout, seed);
            for job in 0..jobs {
                // The first job waits for the whole land, however few jobs there are.
                let offset_ms = if job == 0 { 0 } else { random.below(fleet.burst_ms as usize) };
                let paths = reader.paths_in_burst(&fresh);
                add(at_ms + offset_ms as u64, random.below(fleet.machines), Some(&id), paths);
            }
            if let Trigger::Move = brings {
                let (id, changes) = (format!("{id}-back"), move_back(&id, layout));
                let at_ms = end_ms.max(at_ms + fleet.burst_ms);
                trace.lands.push(Land { at_ms, id, writer, base_lag: 0, changes });
            }
            bursts.push(Burst { land: id.clone(), kind });
            trace.lands.push(Land { at_ms, id, writer, base_lag: 0, changes });
        }
    }
    // A workload of lands alone still ends with a look at what they left behind.
    if fleet.burst_jobs * fleet.bursts == 0 && fleet.background_per_s == 0.0 {
        add(end_ms + 1_000, 0, None, reader.paths(fleet.job_files, 0));
    }
    bursts
}

/// Each host's machine number before the first burst, and from each burst on.
fn machines_by_epoch(fleet: &Fleet, random: &mut Random) -> Vec<Vec<usize>> {
    let replaced = (fleet.machines as f64 * fleet.replaced_share).round() as usize;
    let mut epochs = vec![Vec::from_iter((0..fleet.machines).map(|it| fleet.first_machine(it)))];
    for burst in 0..fleet.bursts {
        let mut machines = epochs[burst].clone();
        let overlaps_last = burst > 0 && fleet.spacing_ms < fleet.burst_ms;
        let replaced = if overlaps_last { 0 } else { replaced };
        for host in random.permutation(fleet.machines).into_iter().take(replaced) {
            machines[host] += fleet.stride();
        }
        epochs.push(machines);
    }
    epochs
}

/// Chooses what jobs read.
struct Reader<'a> {
    workload: &'a Workload,
    layout: &'a Layout,
    by_popularity: Vec<usize>,
    popularity: Zipf,
    random: Random,
}

impl<'a> Reader<'a> {
    fn new(workload: &'a Workload, layout: &'a Layout, seed: u64) -> Self {
        let projects = layout.shape.projects;
        Self {
            workload,
            layout,
            by_popularity: layout.projects_by_popularity(),
            popularity: Zipf::new(projects, PROJECT_POPULARITY),
            random: Random::stream(seed, "jobs", 0),
        }
    }

    fn paths_in_burst(&mut self, fresh: &Fresh) -> Vec<String> {
        let Fleet { job_files, job_sizes, .. } = self.workload.fleet;
        let files = match job_sizes {
            JobSizes::Equal => job_files,
            JobSizes::LongTail => {
                let factor = (1.25 * (0.68 * self.random.normal()).exp()).clamp(0.1, 5.0);
                ((job_files as f64 * factor) as usize).min(self.layout.project_files() / 2)
            }
        };
        match fresh {
            Fresh::Nothing => self.paths(files, 0),
            Fresh::Folder(folder) => [self.paths(files, 0), vec![folder.clone()]].concat(),
            Fresh::Projects(folders) => {
                let count = (files / self.layout.shape.files_in_project).clamp(1, folders.len());
                let popularity = Zipf::new(folders.len(), PROJECT_POPULARITY);
                let mut chosen = BTreeSet::new();
                while chosen.len() < count {
                    chosen.insert(folders[popularity.draw(&mut self.random)].clone());
                }
                chosen.into_iter().chain(self.strays()).collect()
            }
        }
    }

    /// The paths of an ordinary job. A `shift` makes other projects the popular ones.
    fn paths(&mut self, files: usize, shift: usize) -> Vec<String> {
        let projects = files / self.layout.shape.files_in_project;
        let mut paths = if projects == 0 || self.random.chance(self.workload.fleet.scattered_share)
        {
            self.scattered(files)
        } else {
            [self.project_with_libraries(projects, shift), self.strays()].concat()
        };
        if self.workload.mix == Mix::Awkward {
            paths.push(AWKWARD_FOLDER.to_owned());
        }
        paths
    }

    /// A project always uses the same libraries, and the low-numbered projects are used most.
    fn project_with_libraries(&mut self, count: usize, shift: usize) -> Vec<String> {
        let project = self.by_popularity[self.popularity.draw(&mut self.random)];
        let mut libraries = Random::stream(self.layout.seed, "libraries", project);
        let mut projects = BTreeSet::from([project]);
        while projects.len() < count {
            projects.insert(self.popularity.draw(&mut libraries));
        }
        let shifted = projects.into_iter().map(|it| (it + shift) % self.layout.shape.projects);
        shifted.map(project_folder).collect()
    }

    fn strays(&mut self) -> Vec<String> {
        let count = 1 + self.random.below(STRAY_FILES_MAX);
        self.scattered(count)
    }

    fn scattered(&mut self, count: usize) -> Vec<String> {
        let first = if self.workload.mix == Mix::Wide { self.layout.project_files() } else { 0 };
        let mut files = BTreeSet::new();
        while files.len() < count {
            files.insert(first + self.random.below(self.layout.files() - first));
        }
        files.into_iter().map(|file| self.layout.path(file)).collect()
    }
}

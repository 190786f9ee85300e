//! Draws the jobs of the real-size workloads: when each is due, on which machine, and at which number.

use std::collections::HashSet;

use rayon::prelude::*;

use super::lands::{Fresh, trigger};
use super::selections::{Kind, Selector, mix};
use super::workloads::{Name, QUIET_MS, Workload};
use super::{Burst, BurstKind, History, Layout};
use crate::random::Random;
use crate::trace::{Job, Land, Trace};

/// A warm machine's newest past jobs run as they are, so that it sees which files are popular.
const RECENT_JOBS: usize = 12;
/// Its older jobs are replaced by checkouts of this many files, which read each of their files once.
const CATCH_UP_FILES: usize = 100_000;
/// The share of background jobs that read a trunk number of the last day.
const OLD_NUMBER_SHARE: f64 = 1.0 / 3.0;
/// In `job-cost`, the jobs that ran before the measured ones read a number this much older.
const PREVIOUS_JOB_LAG: usize = 200;

/// Adds the warm-up, background and burst jobs, and the lands that set off the bursts.
pub fn add_all(trace: &mut Trace, workload: &Workload, layout: &Layout, seed: u64) -> Vec<Burst> {
    let drawer = Drawer { workload, layout, selector: Selector::new(layout), seed };
    if workload.name == Name::JobCost {
        trace.jobs = drawer.job_cost();
        return Vec::new();
    }
    let warm_ups = (0..drawer.lasting_hosts()).into_par_iter().map(|host| drawer.warm_up(host));
    trace.jobs.par_extend(warm_ups.flatten());
    let mut slots = drawer.background();
    let mut bursts = Vec::new();
    for number in 0..workload.fleet.bursts {
        let id = format!("{seed:x}-burst{number}");
        let (changes, fresh) = trigger(workload.fleet.trigger, &id, layout, seed);
        let Fresh::Folder(folder) = fresh else { unreachable!("these bursts read a new folder") };
        slots.extend(drawer.burst(number, &id, &folder));
        bursts.push(Burst { land: id.clone(), kind: BurstKind::Main });
        let at_ms = workload.burst_start_ms(number);
        trace.lands.push(Land { at_ms, id, writer: 0, base_lag: 0, changes });
    }
    let jobs = slots.into_par_iter().enumerate().map(|(index, Slot { mut job, kind, size })| {
        let files = drawer.selector.draw(kind, size, &mut Random::stream(seed, "files", index));
        job.paths.extend(drawer.paths(job.machine, &files));
        Job { files: Some(files.len() as u64), ..job }
    });
    trace.jobs.par_extend(jobs);
    bursts
}

/// A job whose files are yet to be drawn.
struct Slot {
    job: Job,
    kind: Kind,
    size: usize,
}

struct Drawer<'a> {
    workload: &'a Workload,
    layout: &'a Layout,
    selector: Selector<'a>,
    seed: u64,
}

impl Drawer<'_> {
    /// The first hosts keep one warm machine. The others get a new machine at each burst.
    fn lasting_hosts(&self) -> usize {
        let fleet = &self.workload.fleet;
        fleet.machines - (fleet.machines as f64 * fleet.replaced_share).round() as usize
    }

    /// The machine that a host runs after it has been replaced so often.
    fn machine(&self, host: usize, replacements: usize) -> usize {
        let fleet = &self.workload.fleet;
        let replacements = if host < self.lasting_hosts() { 0 } else { replacements };
        fleet.first_machine(host) + replacements * fleet.stride()
    }

    fn mix(&self, count: usize, random: &mut Random) -> Vec<(Kind, usize)> {
        let fleet = &self.workload.fleet;
        mix(count, fleet.job_files, fleet.scattered_share, random)
    }

    fn paths(&self, machine: usize, files: &[usize]) -> Vec<String> {
        let first_machine = machine % self.workload.fleet.stride();
        let is_wanted = self.workload.paths_of.is_none_or(|wanted| wanted == first_machine);
        if is_wanted { self.selector.paths(files) } else { Vec::new() }
    }

    /// A job of these files on a host's first machine.
    fn job_of(&self, files: &[usize], host: usize, at_ms: u64) -> Job {
        let machine = self.machine(host, 0);
        let (paths, files) = (self.paths(machine, files), Some(files.len() as u64));
        Job { at_ms, machine, paths, files, ..Job::default() }
    }

    /// Gives a machine the files of its past jobs, which are drawn like any others. Running them all
    /// would take too long, so each file of the older jobs is read once, in the order of its last use.
    fn warm_up(&self, host: usize) -> Vec<Job> {
        let mut random = Random::stream(self.seed, "past jobs", host);
        let past_jobs = self.workload.fleet.past_jobs;
        let recent_jobs = past_jobs.min(RECENT_JOBS);
        let mut last_use = vec![None; self.layout.files()];
        for (age, (kind, size)) in
            self.mix(past_jobs - recent_jobs, &mut random).into_iter().enumerate()
        {
            for file in self.selector.draw(kind, size, &mut random) {
                last_use[file] = Some(age);
            }
        }
        let mut used = Vec::from_iter((0..last_use.len()).filter(|&file| last_use[file].is_some()));
        used.sort_by_key(|&file| last_use[file]);
        let mut selections = Vec::from_iter(used.chunks(CATCH_UP_FILES).map(<[usize]>::to_vec));
        selections.iter_mut().for_each(|files| files.sort_unstable());
        for (kind, size) in self.mix(recent_jobs, &mut random) {
            selections.push(self.selector.draw(kind, size, &mut random));
        }
        let jobs = selections.iter().zip(0..).map(|(files, turn)| self.job_of(files, host, turn));
        jobs.collect()
    }

    fn background(&self) -> Vec<Slot> {
        let (workload, fleet) = (self.workload, &self.workload.fleet);
        let mut random = Random::stream(self.seed, "background", 0);
        let mut arrivals = workload.arrivals_ms(fleet.background_per_s, &mut random);
        arrivals.retain(|&at_ms| at_ms >= fleet.warm_up_ms() + QUIET_MS);
        let (jobs, day) = (self.mix(arrivals.len(), &mut random), History::last_day(self.layout));
        let slot = |(at_ms, (kind, size))| {
            let host = random.below(fleet.machines);
            let burst = (0..fleet.bursts).find(|&number| {
                let start_ms = workload.burst_start_ms(number);
                (start_ms..start_ms + fleet.burst_ms).contains(&at_ms)
            });
            // Between bursts, a replaced host is busy starting its next machine.
            let replacements = burst.or((host < self.lasting_hosts()).then_some(0))?;
            let at = random
                .chance(OLD_NUMBER_SHARE)
                .then(|| (day.start + random.below(day.len())) as u64);
            let job =
                Job { at_ms, at, machine: self.machine(host, replacements), ..Job::default() };
            Some(Slot { job, kind, size })
        };
        arrivals.into_iter().zip(jobs).filter_map(slot).collect()
    }

    fn burst(&self, number: usize, land: &str, fresh_folder: &str) -> Vec<Slot> {
        let (workload, fleet) = (self.workload, &self.workload.fleet);
        let mut random = Random::stream(self.seed, "burst", number);
        let count = fleet.burst_jobs * if workload.name == Name::Dense { number + 1 } else { 1 };
        let mut offsets_ms =
            Vec::from_iter((0..count).map(|_| random.below(fleet.burst_ms as usize)));
        offsets_ms.sort_unstable();
        // The first job waits for the whole land, however few jobs there are.
        offsets_ms.iter_mut().take(1).for_each(|first| *first = 0);
        let jobs = offsets_ms.into_iter().zip(self.mix(count, &mut random)).enumerate();
        let slot = |(index, (offset_ms, (kind, size)))| {
            let machine = if workload.name == Name::SingleUse {
                // The hosts take turns, because machines that overlap on a host share its cores.
                let turn = number * count + index;
                self.machine(turn % fleet.machines, turn / fleet.machines)
            } else {
                self.machine(random.below(fleet.machines), number)
            };
            let at_ms = workload.burst_start_ms(number) + offset_ms as u64;
            let (after, paths) = (Some(land.to_owned()), vec![fresh_folder.to_owned()]);
            Slot { job: Job { at_ms, machine, after, paths, ..Job::default() }, kind, size }
        };
        jobs.map(slot).collect()
    }

    /// Jobs that start together on a machine that holds a given share of their bytes. Just before them,
    /// the machine has run as many other jobs, which share the usual part of their files.
    fn job_cost(&self) -> Vec<Job> {
        let fleet = &self.workload.fleet;
        let mut random = Random::stream(self.seed, "job cost", 0);
        let mut draw_jobs = || {
            let kinds = self.mix(fleet.burst_jobs, &mut random).into_iter().map(|(kind, _)| kind);
            Vec::from_iter(kinds.map(|kind| self.selector.draw(kind, fleet.job_files, &mut random)))
        };
        let (measured, previous) = (draw_jobs(), draw_jobs());
        let mut jobs = Vec::new();
        if fleet.held_share > 0.0 {
            let lacked = self.lacked_projects(&measured, 1.0 - fleet.held_share);
            let held = |files: &[usize]| {
                let is_held =
                    |&file: &usize| !lacked.contains(&self.layout.folder_of(file).project);
                Vec::from_iter(files.iter().copied().filter(is_held))
            };
            let mut all = held(&measured.concat());
            all.sort_unstable();
            all.dedup();
            jobs.extend(all.chunks(CATCH_UP_FILES).map(|files| self.job_of(files, 0, 0)));
            let day = History::last_day(self.layout);
            let at = Some((day.end - day.len().min(PREVIOUS_JOB_LAG)) as u64);
            let previous =
                previous.iter().map(|files| held(files)).filter(|files| !files.is_empty());
            jobs.extend(previous.map(|files| Job { at, ..self.job_of(&files, 0, 1) }));
        }
        jobs.extend(measured.iter().map(|files| self.job_of(files, 0, fleet.warm_up_ms())));
        jobs
    }

    /// The least popular projects that make up at most `share` of each job's bytes.
    fn lacked_projects(&self, jobs: &[Vec<usize>], share: f64) -> HashSet<usize> {
        let bytes = |files: &[usize]| {
            files.iter().map(|&file| self.layout.content(file).size as f64).sum::<f64>()
        };
        let mut allowances = Vec::from_iter(jobs.iter().map(|files| share * bytes(files)));
        let mut lacked = HashSet::new();
        for project in self.layout.projects_by_popularity().into_iter().rev() {
            let range = self.layout.files_of(project);
            let parts = Vec::from_iter(jobs.iter().map(|files| {
                let [start, end] = [range.start, range.end]
                    .map(|bound| files.partition_point(|&file| file < bound));
                bytes(&files[start..end])
            }));
            let is_read = parts.iter().any(|&part| part > 0.0);
            if is_read && parts.iter().zip(&allowances).all(|(part, allowance)| part <= allowance) {
                allowances.iter_mut().zip(parts).for_each(|(allowance, part)| *allowance -= part);
                lacked.insert(project);
            }
        }
        lacked
    }
}

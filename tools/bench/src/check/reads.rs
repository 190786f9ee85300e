//! Checks what jobs and probes read, and works out what the caches must have lacked for it.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};

use anyhow::Result;
use rayon::prelude::*;
use serde::Serialize;

use super::contents::{Measured, measure};
use super::lands::History;
use super::model::File;
use super::{Kind, Run, Wrong};
use crate::folder::Fingerprint;
use crate::record::{JobRead, JobRecord, PathSample, ProbeRead, Target};
use crate::trace::{Job, Mode};

/// A warm machine lacks at most this share of a job's bytes.
const WARM_LACKS_AT_MOST: f64 = 0.05;

/// How much of a job its machine held when the job was due.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Warmth {
    /// No job had finished there.
    Empty,
    /// Something in between.
    Partial,
    /// Finished jobs had read 95% of its bytes, and the checkout fetched no more than the rest.
    Warm,
}

/// A number of distinct file contents, and their size once compressed. Trees are not counted.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct Amount {
    /// How many.
    pub objects: u64,
    /// Their size under zstd's default level.
    pub bytes: u64,
}

/// What the scored jobs needed.
#[derive(Default)]
pub struct Demand {
    /// For each job that finished, by its index: how warm its machine was, and the compressed bytes
    /// that no finished job had brought there.
    pub jobs: HashMap<usize, (Warmth, u64)>,
    /// For each scored job, the share of its bytes that finished jobs had brought to its machine.
    pub held_shares: Vec<f64>,
    /// The compressed size of the contents that scored jobs were the first to read on their machines.
    pub distinct_lacked_bytes: u64,
    /// For each region, what it lacked of what was read there.
    pub read: Vec<Amount>,
    /// For each region, that and all else that landed, which a region may fetch ahead.
    pub read_or_landed: Vec<Amount>,
}

pub struct Reads<'a> {
    run: &'a Run<'a>,
    history: &'a History<'a>,
    finished: Vec<(&'a Job, &'a JobRecord, &'a JobRead)>,
    measured: Vec<Measured>,
    /// The sources of the head before the run, if the regions began with them.
    held: Vec<usize>,
    /// The sources that scored lands brought.
    landed: Vec<usize>,
}

impl<'a> Reads<'a> {
    pub fn new(
        run: &'a Run<'a>,
        history: &'a History<'a>,
        repo: Option<&Path>,
        regions_warm: bool,
    ) -> Result<Self> {
        let model = &history.model;
        let finished = run.jobs.iter().flatten().filter_map(|&record| {
            Some((&run.trace.jobs[record.job], record, record.outcome.as_ref().ok()?))
        });
        let held = model.files_below(run.audit.start, b"").filter(|_| regions_warm);
        let scored = history.landed.values().filter(|(_, land)| run.is_scored(land.at_ms));
        let landed = scored.flat_map(|(seq, land)| {
            land.changes.iter().filter_map(|change| model.file(*seq, change.path.as_bytes()))
        });
        let mut reads = Self {
            run,
            history,
            finished: finished.collect(),
            measured: Vec::new(),
            held: held.map(|(_, file)| file.source).collect(),
            landed: landed.map(|file| file.source).collect(),
        };

        let wanted: Vec<_> = model.sources.iter().map(|_| AtomicBool::new(false)).collect();
        let want = |source: usize| wanted[source].store(true, Ordering::Relaxed);
        reads.held.iter().chain(&reads.landed).copied().for_each(want);
        reads.probes().filter_map(|(_, _, file)| file).for_each(|file| want(file.source));
        reads.finished.par_iter().for_each(|(job, _, read)| {
            let sampled = read.sample.iter().flat_map(|it| reads.files_at(&it.paths, read.seq));
            let files = reads.files(job, read.seq).into_iter().chain(sampled);
            files.for_each(|(_, file)| want(file.source));
        });
        let wanted: Vec<_> = wanted.into_iter().map(AtomicBool::into_inner).collect();
        reads.measured = measure(&model.sources, &wanted, repo)?;
        Ok(reads)
    }

    /// What a checkout of the job's paths at `seq` must hold.
    fn files(&self, job: &'a Job, seq: u64) -> BTreeMap<&'a [u8], File> {
        static EVERYTHING: [String; 1] = [String::new()];
        self.files_at(if job.paths.is_empty() { &EVERYTHING } else { &job.paths }, seq)
    }

    fn files_at(&self, paths: &'a [String], seq: u64) -> BTreeMap<&'a [u8], File> {
        let model = &self.history.model;
        let named = paths.iter().map(|path| path.strip_suffix('/').unwrap_or(path).as_bytes());
        let files = named.flat_map(|path| {
            let itself = model.file(seq, path).map(|file| (path, file));
            itself.into_iter().chain(model.files_below(seq, path))
        });
        files.filter(|(_, file)| file.mode != Mode::Gitlink).collect()
    }

    /// Each answered probe, with its region and the file that it should have got.
    fn probes(&self) -> impl Iterator<Item = (usize, &'a ProbeRead, Option<File>)> {
        let probes = self.run.records.iter().flat_map(|record| &record.probes);
        probes.filter_map(|probe| {
            let read = probe.read.as_ref()?;
            Some((probe.region, read, self.history.model.file(read.seq, read.path.as_bytes())))
        })
    }

    pub fn wrong(&self) -> Vec<Wrong> {
        let jobs = self.finished.par_iter().filter_map(|(job, record, read)| {
            let (kind, why) = self.objection(job, record.target, read)?;
            let (number, machine, seq) = (job.job, job.machine, read.seq);
            Some(kind.because(format!("job {number} on machine {machine} read {seq}, but {why}")))
        });
        let probes =
            self.probes().filter_map(|(region, ProbeRead { seq, path, hash, .. }, file)| {
                let expected = file.map(|file| self.measured[file.source].hash);
                let kind = if hash.is_none() { Kind::WrongFiles } else { Kind::WrongBytes };
                (*hash != expected)
                    .then(|| kind.because(format!("{path} at {seq} in region {region}")))
            });
        jobs.collect::<Vec<_>>().into_iter().chain(probes).collect()
    }

    fn objection(&self, job: &'a Job, target: Target, read: &'a JobRead) -> Option<(Kind, String)> {
        let allowed = match target {
            Target::At(seq) => {
                seq == read.seq && job.at.or(self.number_of_land_before(job)) == Some(seq)
            }
            Target::Head { seen, .. } => (seen..=self.run.audit.head).contains(&read.seq),
        };
        if !allowed {
            return Some((Kind::WrongNumber, format!("it asked for {target:?}")));
        }
        self.difference(self.files(job, read.seq), read.found).or_else(|| {
            let PathSample { paths, found } = read.sample.as_ref()?;
            let (kind, why) = self.difference(self.files_at(paths, read.seq), *found)?;
            Some((kind, format!("beyond its list, {why}")))
        })
    }

    fn difference(
        &self,
        files: BTreeMap<&[u8], File>,
        found: Fingerprint,
    ) -> Option<(Kind, String)> {
        let mut expected = Fingerprint::default();
        for (path, file) in files {
            expected.add(path, file.mode, file.size, self.measured[file.source].hash);
        }
        let kind = if found.names == expected.names { Kind::WrongBytes } else { Kind::WrongFiles };
        let amount = |of: Fingerprint| format!("{} files of {} bytes", of.files, of.bytes);
        (found != expected)
            .then(|| (kind, format!("its {} are not the {}", amount(found), amount(expected))))
    }

    fn number_of_land_before(&self, job: &Job) -> Option<u64> {
        Some(self.history.landed.get(job.after.as_deref()?)?.0)
    }

    pub fn missed_their_land(&self) -> Vec<usize> {
        let was_refused = |job: &Job| {
            let senders = job.after.as_deref().and_then(|id| self.history.senders.get(id));
            let mut records =
                senders.into_iter().flatten().filter_map(|&land| self.run.lands[land]);
            records.any(|land| land.answer.is_refusal())
        };
        let missed = self.finished.iter().filter(|(job, record, _)| {
            matches!(record.target, Target::Head { gave_up: true, .. }) && !was_refused(job)
        });
        missed.map(|(_, record, _)| record.job).collect()
    }

    pub fn demand(&self) -> Demand {
        let regions = self.run.regions();
        let mut by_machine: BTreeMap<usize, Vec<_>> = BTreeMap::new();
        for &(job, record, read) in &self.finished {
            by_machine.entry(job.machine).or_default().push((job, record, read));
        }
        let machines: Vec<_> = by_machine
            .into_par_iter()
            .map(|(machine, jobs)| (machine % regions, self.machine_demand(jobs)))
            .collect();

        let mut demand = Demand::default();
        for region in 0..regions {
            let here = || machines.iter().filter(|(of, _)| *of == region).map(|(_, it)| it);
            let held = here().flat_map(|machine| &machine.unscored).chain(&self.held);
            let mut known: HashSet<u64> = held.map(|&source| self.measured[source].hash).collect();
            let mut amount = Amount::default();
            let mut count = |sources: &mut dyn Iterator<Item = usize>| {
                for content in sources.map(|source| self.measured[source]) {
                    if known.insert(content.hash) {
                        amount.objects += 1;
                        amount.bytes += content.compressed_bytes;
                    }
                }
                amount
            };
            let probed = self.probes().filter(|(of, ..)| *of == region).filter_map(|(.., it)| it);
            let read = here().flat_map(|machine| machine.scored.iter().copied());
            demand.read.push(count(&mut read.chain(probed.map(|file| file.source))));
            demand.read_or_landed.push(count(&mut self.landed.iter().copied()));
        }
        for (_, machine) in machines {
            demand.jobs.extend(machine.jobs);
            demand.held_shares.extend(machine.held_shares);
            demand.distinct_lacked_bytes += machine.distinct_lacked_bytes;
        }
        demand
    }

    fn machine_demand(&self, mut jobs: Vec<(&'a Job, &JobRecord, &JobRead)>) -> MachineDemand {
        jobs.sort_by_key(|(_, record, _)| record.due_us);
        let mut demand = MachineDemand::default();
        let mut held_since_us: HashMap<u64, u64> = HashMap::new();
        let mut first_done_us = u64::MAX;
        for (job, record, read) in jobs {
            let done_us = record.due_us + read.took_us();
            let is_scored = self.run.is_scored(job.at_ms);
            let (mut lacked, mut compressed, mut lacked_compressed) = (0, 0, 0);
            for file in self.files(job, read.seq).into_values() {
                let content = self.measured[file.source];
                let since_us = held_since_us.entry(content.hash).or_insert_with(|| {
                    demand.distinct_lacked_bytes +=
                        if is_scored { content.compressed_bytes } else { 0 };
                    done_us
                });
                if *since_us > record.due_us {
                    lacked += file.size;
                    lacked_compressed += content.compressed_bytes;
                }
                *since_us = done_us.min(*since_us);
                compressed += content.compressed_bytes;
                match is_scored {
                    true => demand.scored.insert(file.source),
                    false => demand.unscored.insert(file.source),
                };
            }
            // The model knows nothing of eviction, so the checkout's own count must agree.
            let is_little = |part: u64, all: u64| part as f64 <= WARM_LACKS_AT_MOST * all as f64;
            let warmth = if first_done_us > record.due_us {
                Warmth::Empty
            } else if is_little(lacked, read.found.bytes)
                && is_little(read.fetched_bytes, compressed)
            {
                Warmth::Warm
            } else {
                Warmth::Partial
            };
            let held_share = 1.0 - lacked as f64 / read.found.bytes.max(1) as f64;
            demand.held_shares.extend(is_scored.then_some(held_share));
            first_done_us = first_done_us.min(done_us);
            demand.jobs.push((record.job, (warmth, lacked_compressed)));
        }
        demand
    }
}

#[derive(Default)]
struct MachineDemand {
    jobs: Vec<(usize, (Warmth, u64))>,
    held_shares: Vec<f64>,
    distinct_lacked_bytes: u64,
    scored: HashSet<usize>,
    unscored: HashSet<usize>,
}

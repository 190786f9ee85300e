//! Whole runs: one seed, or many on several threads.

use std::collections::BTreeMap;
use std::ops::Range;
use std::panic::catch_unwind;
use std::time::Duration;
use std::{fmt, thread};

use parking_lot::Mutex;

use crate::faults::{self, Fault};
use crate::{Options, Violation, World, losses};

/// What came of one run, or of many.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Summary {
    /// By seed.
    pub violations: BTreeMap<u64, Violation>,
    /// Lands that were acknowledged.
    pub acknowledged: u64,
    /// Answers about the head.
    pub reads: u64,
    /// Files of acknowledged lands that were read back.
    pub files_read: u64,
    /// Submits of drafts that were answered with a trunk number.
    pub submitted: u64,
    /// Covers all that the clients saw, and when.
    pub fingerprint: [u8; 32],
    runs: u64,
    simulated: Duration,
    lands: u64,
    backlogs_installed: u64,
    faults: BTreeMap<Fault, u64>,
}

/// Runs one seed under random faults.
pub fn run(seed: u64, options: Options) -> Summary {
    let outcome = catch_unwind(|| {
        let mut world = World::new(seed, options);
        let loss_count = if options.has_losses { 1 + seed / 2 % 2 } else { 0 };
        let faults = (0..loss_count).try_for_each(|_| losses::inject(&mut world)).and_then(|()| {
            let mut faults = faults::inject(&mut world)?;
            faults.extend((loss_count > 0).then_some((Fault::AcceptedLoss, loss_count)));
            Ok(faults)
        });
        let violation = faults.clone().and_then(|_| world.finish()).err();
        let record = &world.clients.record;
        // A reviewer's land records the machine's clock, so the ids that were read differ each time.
        let seen = match options.has_reviews {
            true => format!("{:?} {:?}", record.lands, world.reviewers.record),
            false => format!("{record:?}"),
        };
        Summary {
            violations: violation.map(|violation| (seed, violation)).into_iter().collect(),
            acknowledged: record.acknowledgements().len() as u64,
            fingerprint: blake3::hash(seen.as_bytes()).into(),
            submitted: world.reviewers.submitted() as u64,
            runs: 1,
            simulated: world.now(),
            lands: record.lands.len() as u64,
            reads: record.reads.len() as u64,
            files_read: world.files_read() as u64,
            backlogs_installed: world
                .hosts
                .iter()
                .map(|host| host.disk.contents().backlogs_installed)
                .sum(),
            faults: faults.unwrap_or_default(),
        }
    });
    outcome.unwrap_or_else(|_| {
        let violations = [(seed, Violation::Panic("its message is printed above".into()))].into();
        Summary { violations, runs: 1, ..Summary::default() }
    })
}

/// Runs many seeds: the even ones on three replicas, the odd ones on five.
pub fn sweep(seeds: Range<u64>, threads: usize) -> Summary {
    run_many(seeds, threads, |_, options| options)
}

/// Like [`sweep`], with drafts being reviewed and submitted as well.
pub fn sweep_with_reviews(seeds: Range<u64>, threads: usize) -> Summary {
    run_many(seeds, threads, |_, options| Options { has_reviews: true, ..options })
}

/// Like [`sweep`], on a trunk that was founded after losses of data.
pub fn sweep_with_losses(seeds: Range<u64>, threads: usize) -> Summary {
    run_many(seeds, threads, |_, options| Options { has_losses: true, ..options })
}

/// Like [`sweep`], over three regions with two blob stores. Whole regions fail too.
/// Half of the seeds also have reviews.
pub fn sweep_with_regions(seeds: Range<u64>, threads: usize) -> Summary {
    run_many(seeds, threads, |seed, options| Options {
        has_regions: true,
        has_reviews: seed % 4 >= 2,
        ..options
    })
}

fn run_many(seeds: Range<u64>, threads: usize, adjust: fn(u64, Options) -> Options) -> Summary {
    let (seeds, total) = (Mutex::new(seeds), Mutex::new(Summary::default()));
    let next_seed = || seeds.lock().next();
    thread::scope(|scope| {
        for _ in 0..threads {
            scope.spawn(|| {
                while let Some(seed) = next_seed() {
                    let options = Options::new(if seed % 2 == 0 { 3 } else { 5 });
                    let summary = run(seed, adjust(seed, options));
                    total.lock().add(summary);
                }
            });
        }
    });
    total.into_inner()
}

impl Summary {
    fn add(&mut self, other: Self) {
        self.violations.extend(other.violations);
        self.acknowledged += other.acknowledged;
        self.fingerprint.iter_mut().zip(other.fingerprint).for_each(|(own, other)| *own ^= other);
        self.submitted += other.submitted;
        self.runs += other.runs;
        self.simulated += other.simulated;
        self.lands += other.lands;
        self.reads += other.reads;
        self.files_read += other.files_read;
        self.backlogs_installed += other.backlogs_installed;
        for (fault, count) in other.faults {
            *self.faults.entry(fault).or_default() += count;
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(f, "seeds        {}", self.runs)?;
        writeln!(f, "simulated    {} s", self.simulated.as_secs())?;
        writeln!(f, "lands        {} sent, {} accepted", self.lands, self.acknowledged)?;
        writeln!(f, "submits      {} answered with a number", self.submitted)?;
        writeln!(f, "reads        {} of the head, {} of files", self.reads, self.files_read)?;
        writeln!(f, "snapshots    {} that carried contents", self.backlogs_installed)?;
        writeln!(f, "faults       {}", self.faults.values().sum::<u64>())?;
        for (fault, count) in &self.faults {
            writeln!(f, "  {count:>9}  {fault:?}")?;
        }
        writeln!(f, "fingerprint  {}", &blake3::Hash::from(self.fingerprint).to_hex()[..16])?;
        writeln!(f, "violations   {}", self.violations.len())?;
        self.violations
            .iter()
            .try_for_each(|(seed, violation)| writeln!(f, "  seed {seed}: {violation:?}"))
    }
}

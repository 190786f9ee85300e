//! Clients that keep a cluster busy, and write down all that they send and get back.

mod audit;
mod backups;
mod client;
mod developer;
mod files;
mod held;
mod jobs;
mod machine;
mod paths;
mod reader;
mod throngs;
mod watcher;
mod writer;

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;

use anyhow::Result;
use rand::SeedableRng;
use rand::rngs::StdRng;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use crate::api::Access;
use crate::record::Recorder;
pub use audit::{Share, audit};
pub use backups::restore;
pub(crate) use backups::{BACKUP, with_restored};
pub use client::Client;
pub(crate) use client::PATIENCE;
use machine::Machine;

/// The node caches of lean machines: one that evicts all the time, and one that seldom does.
const LEAN_CACHE_BYTES: [u64; 2] = [4 << 20, 256 << 20];

/// How much load there is.
#[derive(Clone, Debug, clap::Args)]
pub struct Shape {
    /// Decides what is sent. Loads on one trunk need different seeds
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How many clients land
    #[arg(long, default_value_t = 24)]
    pub writers: u64,
    /// Each writer's mean pause between lands
    #[arg(long, default_value_t = 100)]
    pub pause_ms: u64,
    /// How many clients read over HTTP
    #[arg(long, default_value_t = 6)]
    pub readers: u64,
    /// How many node caches run checkouts and mounts, and suffer faults of their own
    #[arg(long, default_value_t = 1)]
    pub machines: u64,
    /// How many working copies edit, commit, pull and land, each with a node cache that fails
    #[arg(long, default_value_t = 0)]
    pub developers: u64,
    /// How many node caches fail while their jobs' checkouts are in use
    #[arg(long, default_value_t = 0)]
    pub holders: u64,
    /// How many more developers, holders and throngs of jobs there are, each with a small node
    /// cache and half of their folders on tmpfs
    #[arg(long, default_value_t = 0)]
    pub lean: u64,
    /// Make backups all the time, and kill some
    #[arg(long)]
    pub backups: bool,
}

/// What the clients of one record share.
pub struct Shared {
    /// The cluster.
    pub access: Access,
    /// The record.
    pub recorder: Recorder,
    /// The highest number that any of them has been told.
    pub newest: AtomicU64,
}

impl Shared {
    /// Starts a record.
    pub fn new(access: Access, record: &Path) -> Result<Arc<Self>> {
        Ok(Arc::new(Self { access, recorder: Recorder::create(record)?, newest: 0.into() }))
    }
}

/// Clients at work.
pub struct Load {
    tasks: JoinSet<()>,
    stop: CancellationToken,
}

impl Load {
    /// Starts them. Node caches and working copies go in `work_dir`.
    pub fn start(shared: &Arc<Shared>, shape: &Shape, work_dir: &Path) -> Result<Self> {
        let (mut tasks, stop) = (JoinSet::new(), CancellationToken::new());
        let mut seeds = StdRng::seed_from_u64(shape.seed);
        let mut random = || StdRng::from_rng(&mut seeds);
        for index in 0..shape.writers {
            let (client, name) = (Client::new(shared)?, format!("{}-{index}", shape.seed));
            tasks.spawn(writer::run(client, name, shape.pause_ms, random(), stop.clone()));
        }
        for _ in 0..shape.readers {
            tasks.spawn(reader::run(Client::new(shared)?, random(), stop.clone()));
        }
        for _ in 0..shape.readers.div_ceil(2) {
            tasks.spawn(watcher::run(Client::new(shared)?, random(), stop.clone()));
        }
        for index in 0..shape.machines {
            let machine = Machine::new(shared, &work_dir.join(format!("machine-{index}")))?;
            tasks.spawn(jobs::run(machine, random(), stop.clone()));
        }
        let machine = |kind, index| {
            let machine = Machine::new(shared, &work_dir.join(format!("{kind}-{index}")))?;
            anyhow::Ok(if index % 2 == 1 { machine.in_far_region() } else { machine })
        };
        for index in 0..shape.developers {
            let (machine, name) = (machine("developer", index)?, format!("{}-{index}", shape.seed));
            tasks.spawn(developer::run(machine, name, random(), stop.clone()));
        }
        for index in 0..shape.holders {
            tasks.spawn(held::run(machine("holder", index)?, random(), stop.clone()));
        }
        if shape.backups {
            tasks.spawn(backups::run(
                Client::new(shared)?,
                work_dir.to_owned(),
                random(),
                stop.clone(),
            ));
        }
        for index in 0..shape.lean {
            let lean = |kind| machine(kind, index)?.lean(LEAN_CACHE_BYTES[index as usize % 2]);
            let name = format!("{}-lean-{index}", shape.seed);
            tasks.spawn(developer::run(lean("lean-developer")?, name, random(), stop.clone()));
            tasks.spawn(held::run(lean("lean-holder")?, random(), stop.clone()));
            tasks.spawn(throngs::run(lean("throngs")?, random(), stop.clone()));
        }
        Ok(Self { tasks, stop })
    }

    /// Lets each client end the call that it is in, so that no land goes unrecorded.
    pub async fn stop(self) {
        self.stop.cancel();
        self.tasks.join_all().await;
    }
}

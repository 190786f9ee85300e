//! A machine: a disk, and at times a process with a runtime and a clock of its own.

use std::sync::Arc;
use std::time::Duration;

use tokio::runtime::{Builder, RngSeed, Runtime, UnhandledPanic};
use tokio::sync::oneshot;
use trunkline_consensus::{Config, Consensus, Member, create_cluster};

use crate::disk::Disk;
use crate::machine::Trunk;
use crate::network::Port;

pub(crate) struct Process {
    pub consensus: Consensus,
    runtime: Runtime,
    pub is_paused: bool,
    /// Time that has passed without the process seeing it: a pause, or a jump of its clock.
    pub unseen: Duration,
}

pub(crate) struct Host {
    pub config: Config,
    pub disk: Disk,
    pub process: Option<Process>,
    /// Its disk has lost something that it promised, and it has not caught up since.
    pub has_forgotten: bool,
}

fn runtime(seed: u64) -> Runtime {
    let mut builder = Builder::new_current_thread();
    builder.enable_time().start_paused(true).unhandled_panic(UnhandledPanic::ShutdownRuntime);
    builder.rng_seed(RngSeed::from_bytes(&seed.to_le_bytes()));
    builder.build().expect("a runtime without threads or I/O always builds")
}

impl Host {
    pub fn found(&self, founders: &[Member]) {
        let (config, disk) = (&self.config, &self.disk);
        let machine = Trunk { disk: disk.clone(), forgets_change_ids: false };
        let created = create_cluster(&config.cluster_id, founders, &config.me.name, disk, &machine);
        runtime(0).block_on(created).expect("the disk is new");
        disk.write_back();
    }

    pub fn start(&mut self, port: Port, entropy: u64, forgets_change_ids: bool) {
        let runtime = runtime(entropy);
        let machine = Arc::new(Trunk { disk: self.disk.clone(), forgets_change_ids });
        let config = Config { entropy, ..self.config.clone() };
        let started =
            Consensus::start(config, machine, Arc::new(self.disk.clone()), Arc::new(port));
        let consensus = runtime.block_on(started).expect("the disk is this replica's");
        self.process =
            Some(Process { consensus, runtime, is_paused: false, unseen: Duration::ZERO });
    }

    pub fn is_ready(&self) -> bool {
        self.process.as_ref().is_some_and(|p| p.consensus.status().borrow().role.is_ready())
    }

    pub fn step(&mut self, tick: Duration) {
        let Some(process) = &mut self.process else { return };
        if process.is_paused {
            process.unseen += tick;
            return;
        }
        let unseen = std::mem::take(&mut process.unseen);
        process.runtime.block_on(async {
            if !unseen.is_zero() {
                tokio::time::advance(unseen).await;
            }
            tokio::time::sleep(tick).await;
        });
        if self.has_forgotten && self.is_ready() && !self.disk.contents().cached.log.is_damaged() {
            self.has_forgotten = false;
        }
    }

    /// Runs a request inside the process. If that is down or dies, the sender is dropped.
    pub fn call<F>(&self, request: impl FnOnce(Consensus) -> F) -> oneshot::Receiver<F::Output>
    where
        F: Future<Output: Send> + Send + 'static,
    {
        let (sender, receiver) = oneshot::channel();
        if let Some(process) = &self.process {
            let request = request(process.consensus.clone());
            process.runtime.spawn(async move { _ = sender.send(request.await) });
        }
        receiver
    }
}

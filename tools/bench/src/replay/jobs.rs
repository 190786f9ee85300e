//! Runs CI jobs: wait for the number, check out, read every byte in another process, release.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::{OnceCell, Semaphore};

use super::container::Containers;
use super::hosts::confine_machines;
use super::machine::{CLEAN_UP_TIMEOUT, Checkout, Machine, Setup};
use super::news::News;
use super::{Stage, clock, now_us};
use crate::cores::Confinement;
use crate::folder::{damage_a_file, is_in_a_revision, write_list};
use crate::random::Random;
use crate::record::{JobCpu, JobRead, JobRecord, PathSample, Target, Usage};
use crate::trace::Trace;

/// One job in this many damages a file of its own afterwards, which no later job may see.
const DAMAGE_EVERY: usize = 8;
/// In a folder that shows the whole revision, this many paths of three kinds are checked after the job.
const SAMPLED_PATHS_OF_EACH_KIND: usize = 8;
/// At the real size, a machine's warm-up jobs are all due at once, and run this many at a time.
const WARM_UP_JOBS_AT_ONCE: usize = 2;
/// Node caches get this long for the work that they put off, so that it counts where it belongs.
const SETTLE_TIME: Duration = Duration::from_secs(2);

struct Hosted {
    machine: Machine,
    first_job_ms: u64,
    /// The outcome of `--new-machine-command`.
    started: OnceCell<Result<(), String>>,
    warm_up_turns: Semaphore,
    /// With `--keep-folders`, the folders of finished jobs.
    idle_folders: Mutex<Vec<PathBuf>>,
    jobs_left: AtomicUsize,
}

pub struct Jobs {
    stage: Arc<Stage>,
    scratch: TempDir,
    /// `None` if the jobs run directly on the machine.
    containers: Option<Containers>,
    machines: BTreeMap<usize, Hosted>,
    /// When the last of this slice's machines has its first job.
    last_arrival_ms: u64,
    retired: Mutex<Vec<Usage>>,
}

impl Jobs {
    pub fn new(stage: &Arc<Stage>) -> Result<Self> {
        let Stage { cluster, trace, plan, .. } = &**stage;
        let scratch = plan.limits.scratch()?;
        let limits = &plan.limits;
        let confinements = confine_machines(stage)?;
        let (mut machines, mut last_arrival_ms) = (BTreeMap::new(), 0);
        for (_, job) in plan.jobs(trace) {
            let hosted = machines.entry(job.machine).or_insert_with(|| {
                last_arrival_ms = job.at_ms;
                let kept_in =
                    limits.keep_warm_caches.as_deref().filter(|_| job.at_ms < plan.warm_up_ms);
                let dir = kept_in.unwrap_or(scratch.path()).join(format!("machine{}", job.machine));
                let region = job.machine % cluster.regions();
                let setup = Setup {
                    confinement: confinements[&job.machine].clone(),
                    method: limits.method,
                    cache_bytes: limits.node_cache_bytes,
                    cache_memory_bytes: limits.node_cache_memory_bytes,
                    keeps_cache: kept_in.is_some(),
                    checkout_flags: limits.checkout_flag.clone(),
                };
                Hosted {
                    machine: Machine::new(cluster, region, dir, setup),
                    first_job_ms: job.at_ms,
                    started: OnceCell::new(),
                    warm_up_turns: Semaphore::new(WARM_UP_JOBS_AT_ONCE),
                    idle_folders: Mutex::default(),
                    jobs_left: 0.into(),
                }
            });
            *hosted.jobs_left.get_mut() += 1;
        }
        let needs_containers = plan.limits.containers && !machines.is_empty();
        let containers = needs_containers.then(|| Containers::new(cluster, scratch.path()));
        let containers = containers.transpose()?;
        Ok(Self {
            stage: Arc::clone(stage),
            scratch,
            containers,
            machines,
            last_arrival_ms,
            retired: Mutex::default(),
        })
    }

    pub fn confinements(&self) -> BTreeMap<usize, Confinement> {
        let machines = self.machines.iter();
        machines.map(|(&number, hosted)| (number, hosted.machine.confinement().clone())).collect()
    }

    pub fn regions(&self) -> BTreeSet<usize> {
        self.machines.keys().map(|machine| machine % self.stage.cluster.regions()).collect()
    }

    /// The machines that run `--new-machine-command`, each with the time at which it starts to.
    pub fn new_machines(&self) -> impl Iterator<Item = (u64, usize)> {
        let plan = &self.stage.plan;
        let new =
            self.machines.iter().filter(|(_, hosted)| self.new_machine_command(hosted).is_some());
        new.map(|(&number, hosted)| {
            let start_ms =
                hosted.first_job_ms.saturating_sub(plan.limits.new_machine_lead_s * 1_000);
            (start_ms.max(plan.warm_up_ms), number)
        })
    }

    fn new_machine_command(&self, hosted: &Hosted) -> Option<&str> {
        let plan = &self.stage.plan;
        plan.limits
            .new_machine_command
            .as_deref()
            .filter(|_| hosted.first_job_ms >= plan.warm_up_ms)
    }

    /// Runs `--new-machine-command` on a new machine once, and waits for it.
    pub async fn start_machine(&self, number: usize) -> Result<()> {
        let hosted = &self.machines[&number];
        let Some(script) = self.new_machine_command(hosted) else { return Ok(()) };
        let start = async || {
            let prewarm = hosted.machine.prewarm(script);
            let usage = tokio::time::timeout(CLEAN_UP_TIMEOUT, prewarm).await;
            let usage = usage.context("the new machine's command timed out").flatten();
            usage.map(|usage| self.retired.lock().push(usage)).map_err(|error| format!("{error:#}"))
        };
        hosted.started.get_or_init(start).await.clone().map_err(|why| anyhow!(why))
    }

    /// At the real size, lets the node caches finish what they have put off.
    pub async fn settle(&self) {
        if self.stage.plan.limits.is_real_size {
            tokio::time::sleep(SETTLE_TIME).await;
        }
    }

    /// At the real size, writes out the warm-up's gigabytes, which would otherwise delay the lands' syncs.
    pub async fn flush(&self) -> Result<()> {
        if self.stage.plan.limits.is_real_size {
            let folder = std::fs::File::open(self.scratch.path())?;
            tokio::task::spawn_blocking(move || rustix::fs::syncfs(folder)).await??;
        }
        Ok(())
    }

    pub async fn start_counting(&self) {
        self.retired.lock().clear();
        let machines = stream::iter(self.machines.values());
        machines.for_each_concurrent(16, |hosted| hosted.machine.start_counting()).await;
    }

    /// Stops and deletes the node caches that are left, and returns the usage of all.
    pub async fn retire_all(&self) -> Vec<Usage> {
        let machines = stream::iter(self.machines.values());
        machines.for_each_concurrent(8, |hosted| self.retire(hosted)).await;
        std::mem::take(&mut self.retired.lock())
    }

    async fn retire(&self, Hosted { machine, idle_folders, .. }: &Hosted) {
        let folders = std::mem::take(&mut *idle_folders.lock());
        for folder in folders {
            // Whatever cannot be removed here is tried again with the whole scratch folder.
            let _ = machine.release(&folder).await;
        }
        let usage = machine.retire().await;
        self.retired.lock().extend(usage);
    }

    pub async fn run(&self, index: usize, mut due_us: u64, news: &News) -> JobRecord {
        let (job, plan) = (&self.stage.trace.jobs[index], &self.stage.plan);
        let hosted @ Hosted { machine, jobs_left, .. } = &self.machines[&job.machine];
        let mut _turn = None;
        if plan.limits.is_real_size && job.at_ms < plan.warm_up_ms {
            _turn = hosted.warm_up_turns.acquire().await.ok();
            due_us = now_us();
        }
        let idle_folder = hosted.idle_folders.lock().pop();
        let dir = idle_folder.unwrap_or_else(|| self.scratch.path().join(format!("job{index}")));

        let target = news.target(job, due_us).await;
        let timeout = plan.job_timeout(job);
        let (damages_a_file, mut container) = (index.is_multiple_of(DAMAGE_EVERY), None);
        let is_selective = plan.limits.method.shows_whole_revision() && !job.paths.is_empty();
        let timed = async {
            self.start_machine(job.machine).await?;
            let known_at_us = now_us().max(due_us);
            let at = if let Target::At(seq) = target { Some(seq) } else { None };
            let checkout: Checkout = match &self.containers {
                Some(containers) => {
                    let socket = machine.shared_socket().await?;
                    let started = containers.start(job, at, &dir, socket, damages_a_file).await?;
                    container.insert(started).next_step().await?
                }
                None => machine.checkout(&dir, at, &job.paths).await?,
            };
            let checked_out_at_us = now_us();
            let (found, read_s) = match &mut container {
                Some(container) => (container.next_step().await?, 0.0),
                None if is_selective => {
                    let list = write_list(&job.paths, self.scratch.path())?;
                    machine.read(&dir, Some(list.path())).await?
                }
                None => machine.read(&dir, None).await?,
            };
            let read_us = now_us() - checked_out_at_us;
            let sample =
                OptionFuture::from(is_selective.then(|| self.sample(index, machine, &dir)));
            Ok(JobRead {
                seq: checkout.seq,
                fetched_bytes: checkout.fetched_bytes,
                method: checkout.method,
                found,
                sample: sample.await.transpose()?,
                wait_us: known_at_us - due_us,
                checkout_us: checked_out_at_us - known_at_us,
                read_us,
                release_us: 0,
                cpu: JobCpu { checkout_s: checkout.cpu_s, read_s, release_s: 0.0 },
            })
        };
        let read = tokio::time::timeout_at(clock::deadline(due_us, timeout), timed).await;
        let mut outcome = read.unwrap_or_else(|_| Err(anyhow!("timed out after {timeout:?}")));

        if damages_a_file && outcome.is_ok() && container.is_none() {
            // Later jobs are most likely to read a file that this job has read.
            let own = job.paths.last().filter(|_| is_selective);
            let place = own.map_or(dir.clone(), |path| dir.join(path));
            let damaged = tokio::task::spawn_blocking(move || damage_a_file(&place)).await;
            let damaged = damaged.unwrap_or_else(|error| Err(error.into()));
            outcome = damaged.context("the job's folder is not writable").and(outcome);
        }
        let read_at_us = now_us();
        let released = match container {
            Some(mut container) => {
                let ended = tokio::time::timeout(CLEAN_UP_TIMEOUT, container.finish()).await;
                // Whatever cannot be removed here is tried again with the whole scratch folder.
                let _ = tokio::fs::remove_dir_all(&dir).await;
                ended.context("cleaning up timed out").flatten().map(|()| 0.0)
            }
            None if plan.limits.keep_folders && outcome.is_ok() => {
                hosted.idle_folders.lock().push(dir);
                Ok(0.0)
            }
            None => machine.release(&dir).await,
        };
        let release_us = now_us() - read_at_us;
        let outcome = outcome.and_then(|read| {
            Ok(JobRead { release_us, cpu: JobCpu { release_s: released?, ..read.cpu }, ..read })
        });

        // A host's next machine takes this one's place, and should have its disk and memory.
        if jobs_left.fetch_sub(1, Ordering::Relaxed) == 1 && job.at_ms < self.last_arrival_ms {
            tokio::time::sleep(Duration::from_secs(plan.limits.machine_linger_s)).await;
            self.retire(hosted).await;
        }
        JobRecord { job: index, due_us, target, outcome: outcome.map_err(|it| format!("{it:#}")) }
    }

    /// Reads some paths that the job did not name: files of another job, paths that the trace's lands
    /// write or delete before or after the job's number, and names that nothing has.
    async fn sample(&self, index: usize, machine: &Machine, dir: &Path) -> Result<PathSample> {
        let Trace { jobs, lands, digest, .. } = &*self.stage.trace;
        let mut random = Random::stream(*digest, "sample", index);
        let mut paths = Vec::new();
        for _ in 0..SAMPLED_PATHS_OF_EACH_KIND {
            let landed = random.pick(lands).and_then(|land| random.pick(&land.changes));
            paths.extend(landed.map(|change| change.path.clone()));
            let listed = random.pick(jobs).and_then(|job| random.pick(&job.paths));
            paths.extend(listed.filter(|path| !path.ends_with('/')).cloned());
            paths.extend(listed.map(|path| format!("{path}.absent")));
        }
        // Some lands have invalid paths, so that they are refused.
        paths.retain(|path| is_in_a_revision(path));
        let list = write_list(&paths, self.scratch.path())?;
        Ok(PathSample { found: machine.read(dir, Some(list.path())).await?.0, paths })
    }
}

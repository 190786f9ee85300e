//! One CI machine of the trace: a node cache, and the commands that use it.

use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde::de::IgnoredAny;
use tokio::net::UnixStream;
use tokio::process::Command;
use tokio::sync::OnceCell;

use super::now_us;
use super::plan::{METHOD_VARIABLE, Method};
use crate::cluster::{Backoff, Cluster, Exited, Tally, peak_resident_bytes, run_json_with_cpu};
use crate::cores::Confinement;
use crate::folder::Fingerprint;
use crate::record::Usage;

pub const CLEAN_UP_TIMEOUT: Duration = Duration::from_secs(120);

/// What `trunkline checkout` or `trunkline mount` prints.
#[derive(Deserialize)]
pub struct Checkout {
    pub seq: u64,
    #[serde(default)]
    pub fetched_bytes: u64,
    #[serde(default)]
    pub method: String,
    #[serde(skip)]
    pub cpu_s: f64,
}

/// How a machine differs from the defaults.
#[derive(Default)]
pub struct Setup {
    pub confinement: Confinement,
    pub method: Method,
    pub cache_bytes: Option<u64>,
    pub cache_memory_bytes: Option<u64>,
    /// Whether the node cache's folder outlasts the run.
    pub keeps_cache: bool,
    pub checkout_flags: Vec<String>,
}

pub struct Machine {
    cluster: Arc<Cluster>,
    region: usize,
    cache_dir: PathBuf,
    setup: Setup,
    tally: parking_lot::Mutex<Tally>,
    shared: OnceCell<SharedDaemon>,
}

/// A running `trunkline daemon run --shared`. It is never reaped, because its CPU time would then
/// count as that of the jobs' processes as well as its own.
struct SharedDaemon {
    process: std::process::Child,
    socket: PathBuf,
}

impl SharedDaemon {
    fn is_running(&self) -> bool {
        peak_resident_bytes(self.process.id()).is_some()
    }

    fn terminate(&self) {
        // An unreaped process keeps its id, so this cannot hit another one.
        let _ = kill_process(Pid::from_child(&self.process), Signal::TERM);
    }
}

impl Drop for SharedDaemon {
    fn drop(&mut self) {
        self.terminate();
    }
}

impl Machine {
    pub fn new(cluster: &Arc<Cluster>, region: usize, dir: PathBuf, setup: Setup) -> Self {
        let (cluster, tally) = (Arc::clone(cluster), Tally::new("node_cache", None).into());
        Self { cluster, region, cache_dir: dir, setup, tally, shared: OnceCell::new() }
    }

    pub fn confinement(&self) -> &Confinement {
        &self.setup.confinement
    }

    /// Any program, on the machine's cores and in its memory.
    pub fn program(&self, program: impl AsRef<OsStr>) -> Command {
        self.confinement().command(program)
    }

    fn configure(&self, command: &mut Command) {
        self.cluster.configure(command, self.region, &self.cache_dir);
        let Setup { cache_bytes, cache_memory_bytes, .. } = self.setup;
        command.envs(cache_bytes.map(|bytes| ("TRUNKLINE_CACHE_BYTES", bytes.to_string())));
        command.envs(
            cache_memory_bytes.map(|bytes| ("TRUNKLINE_CACHE_MEMORY_BYTES", bytes.to_string())),
        );
    }

    /// Runs a shell command, and returns what the node cache had used when the command ended.
    pub async fn prewarm(&self, script: &str) -> Result<Usage> {
        let mut command = self.program("sh");
        self.configure(command.args(["-c", script]).kill_on_drop(true));
        let output = command.output().await.context("starting sh")?;
        let complaint = String::from_utf8_lossy(&output.stderr);
        ensure!(
            output.status.success(),
            "the new machine's command ended with {}: {complaint}",
            output.status
        );
        let mut tally = Tally::new("prewarm", None);
        tally.add(&self.metrics().await.unwrap_or_default(), now_us());
        Ok(tally.usage)
    }

    fn command(&self, words: &[&str]) -> Command {
        let mut command = self.cluster.trunkline.command_in(self.confinement());
        self.configure(&mut command);
        command.envs(self.shared.get().map(|daemon| ("TRUNKLINE_DAEMON", &daemon.socket)));
        command.args(words);
        command
    }

    /// The socket of the machine's shared node cache. The first job starts it, inside its clock.
    pub async fn shared_socket(&self) -> Result<&Path> {
        let start = async || {
            let (socket, log) =
                (self.cache_dir.with_extension("socket"), self.cache_dir.with_extension("log"));
            let mut command = self.command(&["daemon", "run", "--shared"]).into_std();
            command
                .arg(&socket)
                .stdin(Stdio::null())
                .stdout(Stdio::null())
                .stderr(File::create(&log)?);
            let process = tokio::task::spawn_blocking(move || command.spawn()).await??;
            let daemon = SharedDaemon { process, socket };
            while UnixStream::connect(&daemon.socket).await.is_err() {
                ensure!(
                    daemon.is_running(),
                    "the shared node cache ended: {}",
                    std::fs::read_to_string(&log)?
                );
                tokio::time::sleep(Duration::from_millis(1)).await;
            }
            anyhow::Ok(daemon)
        };
        Ok(&self.shared.get_or_try_init(start).await?.socket)
    }

    async fn stop(&self) -> Result<()> {
        let Some(daemon) = self.shared.get() else {
            return run_untimed::<IgnoredAny>(self.command(&["daemon", "stop"])).await.map(drop);
        };
        daemon.terminate();
        let ended = async {
            while daemon.is_running() {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        };
        Ok(tokio::time::timeout(CLEAN_UP_TIMEOUT, ended).await?)
    }

    /// Checks out `paths` into `dir`, for as long as the command says to try again.
    pub async fn checkout(
        &self,
        dir: &Path,
        at: Option<u64>,
        paths: &[String],
    ) -> Result<Checkout> {
        let method = self.setup.method;
        let (name, method_name) = method.command();
        let (arguments, listed) = split_paths(if method == Method::Mount { &[] } else { paths });
        let list = tempfile::NamedTempFile::new_in(dir.parent().context("a job has a parent")?)?;
        std::fs::write(&list, listed.join("\n"))?;
        let mut backoff = Backoff::default();
        loop {
            let mut command = self.command(&[name]);
            command.env(METHOD_VARIABLE, method_name);
            command.arg(dir).args(at.map(|seq| format!("--at={seq}")));
            command.args(&self.setup.checkout_flags);
            if !listed.is_empty() {
                command.arg("--paths-from").arg(list.path());
            }
            command.arg("--").args(&arguments);
            match run_json_with_cpu(command).await {
                Err(error) if Exited::is_retryable(&error) => backoff.wait().await,
                outcome => return outcome.map(|(checkout, cpu_s)| Checkout { cpu_s, ..checkout }),
            }
        }
    }

    /// Reads every byte in `dir` in a new process, and returns that process's CPU seconds too. With
    /// a list from [`crate::folder::write_list`], it reads only those paths.
    pub async fn read(&self, dir: &Path, list: Option<&Path>) -> Result<(Fingerprint, f64)> {
        let mut reader = self.program(std::env::current_exe()?);
        // The allocator would clear a huge page for the few kilobytes that the reader needs.
        reader.arg("read").arg(dir).env("MIMALLOC_ALLOW_THP", "0");
        reader.args(list.into_iter().flat_map(|list| ["--only".as_ref(), list.as_os_str()]));
        run_json_with_cpu(reader).await
    }

    /// Removes a job's folder, which may be a mount. Returns the command's CPU seconds.
    pub async fn release(&self, dir: &Path) -> Result<f64> {
        let mut command = self.command(&["release", "--force"]);
        command.arg(dir);
        run_untimed::<IgnoredAny>(command).await.map(|(_, cpu_s)| cpu_s)
    }

    /// Leaves what the node cache has done so far out of its usage.
    pub async fn start_counting(&self) {
        if let Some(metrics) = self.metrics().await {
            self.tally.lock().start_from(&metrics, 0);
        }
    }

    /// Stops the node cache and deletes it. Returns its usage if it was running.
    pub async fn retire(&self) -> Option<Usage> {
        if !self.cache_dir.exists() {
            return None;
        }
        let metrics = self.metrics().await;
        // Whatever cannot be removed here is tried again with the whole scratch folder.
        let _ = self.stop().await;
        if !self.setup.keeps_cache {
            let _ = tokio::fs::remove_dir_all(&self.cache_dir).await;
        }
        let mut tally = self.tally.lock();
        tally.add(&metrics?, now_us());
        Some(std::mem::take(&mut tally.usage))
    }

    async fn metrics(&self) -> Option<String> {
        #[derive(Deserialize)]
        struct Status {
            metrics: String,
        }
        let command = self.cache_dir.exists().then(|| self.command(&["daemon", "status"]))?;
        Some(run_untimed::<Status>(command).await.ok()?.0.metrics)
    }
}

/// The paths to give as arguments, and those to give in a file. A file has one path a line, so a
/// name with a line break must be an argument.
pub fn split_paths(paths: &[String]) -> (Vec<&str>, Vec<&str>) {
    paths.iter().map(String::as_str).partition(|path| path.contains(['\n', '\r']))
}

/// Runs a command that is outside any job's clock.
async fn run_untimed<T: serde::de::DeserializeOwned>(command: Command) -> Result<(T, f64)> {
    tokio::time::timeout(CLEAN_UP_TIMEOUT, run_json_with_cpu(command))
        .await
        .context("cleaning up timed out")?
}

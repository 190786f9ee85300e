//! Runs a prepared cluster without changing its folder.
//!
//! The program starts itself again in new namespaces. Its own network lets it use the prepared ports
//! beside other runs. An overlay takes whatever the cluster writes, so the blob store is never copied.
//! When the run ends, however that happens, the kernel ends its processes and undoes its mounts.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use tokio::process::Command;

use super::Prepared;
use crate::cluster::{Cluster, LocalCluster, Trunkline};
use crate::control_group::ControlGroup;
use crate::cores::{Cores, command_on};
use crate::replay::{JOB_CORES_VARIABLE, Limits};

/// Names the scratch folder, and tells the program that it is inside the namespaces.
const SCRATCH_VARIABLE: &str = "TRUNKLINE_BENCH_SCRATCH";
/// Names the folder of the run's control group.
const GROUP_VARIABLE: &str = "TRUNKLINE_BENCH_CONTROL_GROUP";
/// The group beneath it for the servers and the replayer.
const SERVERS_GROUP: &str = "servers";
/// The regional cache's limit is ample: the compressed head takes about a third of it.
const CACHE_BYTES_FOR_EACH_FILE: u64 = 12_000;

/// The resources of a private copy.
#[derive(Clone, Debug, clap::Args)]
#[command(next_help_heading = "Prepared cluster")]
pub struct CopyOptions {
    /// The regional cache's `memory_bytes` [default: enough for the head]
    #[arg(long, value_name = "B")]
    cache_memory_bytes: Option<u64>,
    /// The regional cache's `disk_bytes`
    #[arg(long, value_name = "B", default_value_t = 256 << 20)]
    cache_disk_bytes: u64,
    /// Give the CI machines an ext4 file system in memory, for a host whose disk is too small for them
    #[arg(long, conflicts_with = "machine_memory_gib")]
    pub machines_in_memory: bool,
    /// Leave the blob store's inodes in the kernel's table, which the CI machines share on one host
    #[arg(long)]
    crowded_inodes: bool,
}

impl CopyOptions {
    /// Makes the folder for the node caches and the jobs' folders, in the namespaces' scratch folder.
    pub async fn machines_folder(&self, scratch: &Path) -> Result<PathBuf> {
        // A bare tmpfs would change how the product checks out.
        const MOUNT: &str = r#"mount -t tmpfs -o size=75% tmpfs "$0" && truncate -s 256G "$0/image" &&
            mkfs.ext4 -q -O ^has_journal -E lazy_itable_init=1 "$0/image" &&
            mount -o loop,discard,noinit_itable "$0/image" "$0""#;
        let folder = scratch.join("machines");
        fs::create_dir(&folder)?;
        if self.machines_in_memory {
            let status = Command::new("sh").args(["-c", MOUNT]).arg(&folder).status().await?;
            ensure!(
                status.success(),
                "cannot make a file system in memory; leave out --machines-in-memory"
            );
        }
        Ok(folder)
    }
}

/// The scratch folder of the namespaces that this process is in. Without such namespaces, this runs
/// the program again inside new ones, and returns `None` when that run has succeeded.
///
/// The servers and the replayer keep off the jobs' cores, unless they have no others.
pub async fn enter_namespaces(prepared: &Prepared, limits: &mut Limits) -> Result<Option<PathBuf>> {
    if let Some(scratch) = std::env::var_os(SCRATCH_VARIABLE) {
        run_group()?.child(SERVERS_GROUP)?.enter()?;
        limits.control_group = Some(run_group()?);
        return Ok(Some(scratch.into()));
    }
    ensure!(
        rustix::process::geteuid().is_root(),
        "a prepared cluster runs in an overlay, which needs root"
    );
    prepared.read_replicas_files()?;
    let group = ControlGroup::top()?.child(&format!("trunkline-bench-{}", std::process::id()))?;
    let outcome = run_in_namespaces(limits, &group).await;
    outcome.and(group.remove()).map(|()| None)
}

fn run_group() -> Result<ControlGroup> {
    Ok(ControlGroup::at(std::env::var_os(GROUP_VARIABLE).context("the run has no control group")?))
}

async fn run_in_namespaces(limits: &Limits, group: &ControlGroup) -> Result<()> {
    let (scratch, own_cores) = (limits.scratch()?, Cores::own()?);
    let server_cores = limits.job_cores.as_ref().and_then(|job_cores| own_cores.without(job_cores));
    let mut command = command_on(server_cores.as_ref(), "unshare");
    command.args(["--net", "--mount", "--pid", "--fork", "--kill-child", "--mount-proc"]);
    // The shell stays as process 1, which must reap the node caches that commands leave running.
    command.args(["sh", "-c", r#"ip link set lo up && "$@"; exit $?"#, "sh"]);
    command.arg(std::env::current_exe()?).args(std::env::args_os().skip(1));
    command.env(SCRATCH_VARIABLE, scratch.path()).env(GROUP_VARIABLE, group.folder());
    command.envs(limits.job_cores.iter().map(|cores| (JOB_CORES_VARIABLE, cores.to_string())));
    // An interrupt reaches the inner program too. This one must live on to delete the scratch folder.
    let _interrupts = tokio::signal::unix::signal(tokio::signal::unix::SignalKind::interrupt())?;
    let mut terminations =
        tokio::signal::unix::signal(tokio::signal::unix::SignalKind::terminate())?;
    let mut child = command.spawn().context("starting unshare; install util-linux")?;
    let status = tokio::select! {
        status = child.wait() => status?,
        _ = terminations.recv() => {
            child.start_kill()?;
            child.wait().await?
        }
    };
    ensure!(status.success(), "the run ended with {status}");
    Ok(())
}

/// Brings the files at or below `path` into the page cache.
fn read_all(path: &Path) -> std::io::Result<()> {
    if path.is_dir() {
        return fs::read_dir(path)?.try_for_each(|entry| read_all(&entry?.path()));
    }
    if path.is_file() {
        std::io::copy(&mut fs::File::open(path)?, &mut std::io::sink())?;
    }
    Ok(())
}

impl Prepared {
    /// A replica that has run for a while has its tables in the page cache. They are read outside the
    /// servers' control group, so that they stay when that group's caches are dropped.
    fn read_replicas_files(&self) -> Result<()> {
        for entry in fs::read_dir(self.cluster_dir())? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with("replica-") {
                read_all(&entry.path())?;
            }
        }
        Ok(())
    }

    /// Starts a private copy of the cluster in the namespaces whose scratch folder is given. It ends
    /// with the namespaces. If `is_warm`, this waits until the regional cache holds the head.
    pub async fn start_copy(
        &self,
        scratch: &Path,
        trunkline: Trunkline,
        options: &CopyOptions,
        is_warm: bool,
    ) -> Result<Cluster> {
        let [dir, upper, work] =
            ["cluster", "cluster-changes", "cluster-work"].map(|name| scratch.join(name));
        [&dir, &upper, &work].into_iter().try_for_each(fs::create_dir)?;
        let lower = self.cluster_dir();
        fs::set_permissions(&upper, fs::metadata(&lower)?.permissions())?;
        let [lower, upper, work] = [&lower, &upper, &work].map(|path| path.display());
        let layers = format!("lowerdir={lower},upperdir={upper},workdir={work},redirect_dir=on");
        let mut mount = Command::new("mount");
        let status =
            mount.args(["-t", "overlay", "overlay", "-o", &layers]).arg(&dir).status().await?;
        ensure!(
            status.success(),
            "cannot mount an overlay in {}; choose another --work-dir",
            scratch.display()
        );

        let head_bytes = CACHE_BYTES_FOR_EACH_FILE * self.repository.files as u64;
        let settings = [
            (
                "memory_bytes",
                options.cache_memory_bytes.unwrap_or(head_bytes.max(2 << 30)).to_string(),
            ),
            ("disk_bytes", options.cache_disk_bytes.to_string()),
            ("warm", is_warm.to_string()),
        ];
        for file in ["cluster.toml", "cache-1/node.toml"] {
            change_settings(&dir.join(file), &settings)?;
        }
        let cluster = LocalCluster::new(dir, trunkline).up_with(Vec::new()).await?;
        if is_warm {
            cluster.wait_until_warm().await?;
        }
        // In a fleet, the blob store's millions of inodes are not in a CI machine's kernel.
        if !options.crowded_inodes {
            let servers = run_group()?.child(SERVERS_GROUP)?;
            tokio::task::spawn_blocking(move || servers.drop_caches()).await??;
        }
        Ok(cluster)
    }
}

/// Replaces the values of keys in a TOML file that `trunkline up` wrote.
fn change_settings(file: &Path, settings: &[(&str, String)]) -> Result<()> {
    let text = fs::read_to_string(file).with_context(|| format!("reading {}", file.display()))?;
    let mut lines = Vec::from_iter(text.lines().map(str::to_owned));
    for (key, value) in settings {
        let line = lines.iter_mut().find(|line| line.starts_with(&format!("{key} = ")));
        *line.with_context(|| format!("{} does not set {key}", file.display()))? =
            format!("{key} = {value}");
    }
    Ok(fs::write(file, lines.join("\n") + "\n")?)
}

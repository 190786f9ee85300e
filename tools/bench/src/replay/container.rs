//! Runs a job in a bubblewrap container of its own, as a user who is not root. The job sees the
//! system's programs, its own folder and the socket of the machine's shared node cache. It has no network.

use std::fs::{self, Permissions};
use std::os::unix::fs::{PermissionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use serde::de::DeserializeOwned;
use tokio::io::{AsyncBufReadExt, BufReader, Lines};
use tokio::process::{Child, ChildStdout, Command};

use super::machine::split_paths;
use crate::cluster::{Cluster, spawn};
use crate::trace::Job;

/// The user and group that a replayer which is root runs jobs as.
const NOBODY: u32 = 65_534;

/// A job's steps. They share one container, because an overlay exists only in the mount namespace
/// that asked for it. Each timed step prints one line after its process has ended.
const SCRIPT: &str = r#"
set -e
until checkout=$(trunkline --json checkout --method=volatile /work/job "$@"); do
  [ $? = 75 ] || { echo "$checkout" >&2; exit 1; }
  sleep 0.01
done
echo "$checkout"
found=$(MIMALLOC_ALLOW_THP=0 trunkline-bench read /work/job)
echo "$found"
[ -z "$DAMAGE" ] || trunkline-bench damage /work/job
trunkline release --force /work/job >&2
"#;

/// What the containers of one replayer share.
pub struct Containers {
    /// Copies of the programs, since the jobs' user may not be able to reach the originals.
    programs: PathBuf,
    token: String,
    is_root: bool,
}

impl Containers {
    pub fn new(cluster: &Cluster, scratch: &Path) -> Result<Self> {
        let programs = scratch.join("programs");
        fs::create_dir(&programs)?;
        for folder in [scratch, &programs] {
            fs::set_permissions(folder, Permissions::from_mode(0o755))?;
        }
        let trunkline = PathBuf::from(cluster.trunkline.command().as_std().get_program());
        let originals = [
            ("trunkline", trunkline),
            ("trunkline-bench", std::env::current_exe()?),
            ("bwrap", "bwrap".into()),
        ];
        for (name, program) in originals {
            let search = std::env::var_os("PATH").unwrap_or_default();
            let on_path = std::env::split_paths(&search).map(|folder| folder.join(&program));
            let found = on_path.chain([program.clone()]).find(|file| file.is_file());
            let found =
                found.with_context(|| format!("jobs in containers need {name}; install it"))?;
            fs::copy(found, programs.join(name))?;
        }
        let is_root = rustix::process::geteuid().is_root();
        Ok(Self { programs, token: cluster.address.token.clone(), is_root })
    }

    /// Starts a job that checks out the number `at`, or the head, below the new folder `dir`.
    pub async fn start(
        &self,
        job: &Job,
        at: Option<u64>,
        dir: &Path,
        socket: &Path,
        damages_a_file: bool,
    ) -> Result<Container> {
        let (arguments, listed) = split_paths(&job.paths);
        fs::create_dir(dir)?;
        fs::write(dir.join("paths"), listed.join("\n"))?;

        let bwrap = self.programs.join("bwrap");
        let mut command = Command::new(if self.is_root { Path::new("setpriv") } else { &bwrap });
        if self.is_root {
            for path in [dir, &dir.join("paths")] {
                chown(path, Some(NOBODY), Some(NOBODY))?;
            }
            command.args([format!("--reuid={NOBODY}"), format!("--regid={NOBODY}")]);
            command.arg("--clear-groups").arg(&bwrap);
        }
        // With an init process between them, bubblewrap would not pass the job's CPU time on to us.
        command.args(["--unshare-all", "--as-pid-1", "--proc", "/proc", "--dev", "/dev"]);
        for folder in ["/usr", "/bin", "/lib", "/lib64"] {
            command.args(["--ro-bind-try", folder, folder]);
        }
        command.arg("--ro-bind").arg(&self.programs).arg("/opt");
        command.arg("--bind").arg(dir).arg("/work").arg("--bind").arg(socket).arg("/run/socket");
        command.env_clear().envs([
            ("PATH", "/opt:/usr/bin:/bin"),
            ("HOME", "/work"),
            ("TRUNKLINE_DAEMON", "/run/socket"),
            ("TRUNKLINE_TOKEN", &self.token),
            ("DAMAGE", if damages_a_file { "yes" } else { "" }),
        ]);
        command.args(["sh", "-c", SCRIPT, "job"]).args(at.map(|seq| format!("--at={seq}")));
        command.args((!listed.is_empty()).then_some("--paths-from=/work/paths"));
        command.arg("--").args(arguments);

        let (_, mut child) = spawn(command).await?;
        let lines = BufReader::new(child.stdout.take().expect("it is piped")).lines();
        Ok(Container { child: Some(child), lines })
    }
}

/// A running job.
pub struct Container {
    child: Option<Child>,
    lines: Lines<BufReader<ChildStdout>>,
}

impl Container {
    /// Waits for the next timed step, and parses what it printed.
    pub async fn next_step<T: DeserializeOwned>(&mut self) -> Result<T> {
        let Some(line) = self.lines.next_line().await? else {
            self.finish().await?;
            bail!("the container ended early");
        };
        serde_json::from_str(&line).with_context(|| format!("the container printed {line}"))
    }

    /// Waits until the job has released its checkout and ended.
    pub async fn finish(&mut self) -> Result<()> {
        let Some(child) = self.child.take() else { return Ok(()) };
        let output = child.wait_with_output().await?;
        let said = String::from_utf8_lossy(output.stderr.trim_ascii());
        ensure!(output.status.success(), "the container ended with {}: {said}", output.status);
        Ok(())
    }
}

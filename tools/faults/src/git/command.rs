//! Runs the real `git` program.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process_group};
use tokio::io::AsyncWriteExt;
use tokio::process::Command;

/// Longer than the two minutes for which a gateway lets a request wait for its repository.
pub const HANG_TIMEOUT: Duration = Duration::from_secs(150);

/// These settings only save the test machine's time. None of them changes what Git sends.
const SETTINGS: [&str; 3] = ["core.fsync=none", "gc.auto=0", "maintenance.auto=false"];

/// One user's Git.
pub struct Git {
    /// Where commands run.
    pub folder: PathBuf,
    /// The user's token.
    pub token: String,
    /// The cluster's certificate authority.
    pub ca: PathBuf,
}

/// How a command ended.
pub struct Output {
    pub is_ok: bool,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

/// A repository's URL. Each command replaces its start with the address of one gateway.
pub fn url(repository: &str) -> String {
    match repository {
        "" => "gateway://trunk.git".into(),
        folder => format!("gateway://trunk.git:/{folder}.git"),
    }
}

/// The path on the trunk of a file in a repository.
pub fn on_trunk(repository: &str, path: &str) -> String {
    Path::new(repository).join(path).display().to_string()
}

impl Git {
    /// Runs a command, and kills it with its helpers after `timeout`, which gives `None`.
    pub async fn try_run(
        &self,
        gateway: &str,
        arguments: &[&str],
        input: &[u8],
        timeout: Duration,
    ) -> Result<Option<Output>> {
        let address = gateway.replace("://", &format!("://git:{}@", self.token));
        let mut command = Command::new("git");
        command.args(SETTINGS.iter().flat_map(|setting| ["-c", setting]));
        command.args(["-c", &format!("url.{address}/.insteadOf=gateway://")]).args(arguments);
        command.env_clear().env("PATH", std::env::var_os("PATH").unwrap_or_default());
        command.envs([("GIT_CONFIG_NOSYSTEM", "1"), ("GIT_TERMINAL_PROMPT", "0")]);
        command.envs([("GIT_AUTHOR_NAME", "Ada"), ("GIT_COMMITTER_NAME", "Ada")]);
        command.env("EMAIL", "ada@example.com").env("GIT_SSL_CAINFO", &self.ca);
        command.stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
        let child = command.current_dir(&self.folder).process_group(0).kill_on_drop(true).spawn();
        let mut child = child.context("running git")?;
        let group = child.id().and_then(|id| Pid::from_raw(id as i32)).context("git has no id")?;
        let mut stdin = child.stdin.take().context("git has no input")?;
        let write = async move { stdin.write_all(input).await };
        let mut run = Box::pin(async { tokio::join!(write, child.wait_with_output()).1 });
        let Ok(output) = tokio::time::timeout(timeout, &mut run).await else {
            let _ = kill_process_group(group, Signal::KILL);
            return Ok(run.await.map(|_| None)?);
        };
        let std::process::Output { status, stdout, stderr } = output?;
        let stderr = String::from_utf8_lossy(&stderr).replace(&self.token, "TOKEN");
        Ok(Some(Output { is_ok: status.success(), stdout, stderr }))
    }

    /// Runs a command that may fail, but must end.
    pub async fn run(&self, gateway: &str, arguments: &[&str]) -> Result<Output> {
        let output = self.try_run(gateway, arguments, &[], HANG_TIMEOUT).await?;
        output.with_context(|| format!("git {arguments:?} hung"))
    }

    /// Runs a command that must succeed, and returns what it printed.
    pub async fn expect(&self, gateway: &str, arguments: &[&str]) -> Result<String> {
        let output = self.run(gateway, arguments).await?;
        ensure!(output.is_ok, "git {arguments:?} failed: {}", output.stderr);
        Ok(String::from_utf8(output.stdout)?)
    }
}

//! Runs the `trunkline` command.

use std::path::PathBuf;
use std::process::{Output, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, WaitId, WaitIdOptions, waitid};
use serde::de::DeserializeOwned;
use tokio::io::AsyncReadExt;
use tokio::process::Command;

use crate::cores::{Confinement, cpu_seconds};

/// The `trunkline` program.
#[derive(Clone, Debug, clap::Args)]
pub struct Trunkline {
    /// The trunkline program [default: the one beside this program, or else on the PATH]
    #[arg(long = "trunkline", env = "TRUNKLINE_BIN", value_name = "FILE")]
    program: Option<PathBuf>,
}

impl Trunkline {
    /// The program's path, or its name on the PATH.
    pub fn program(&self) -> PathBuf {
        let beside = std::env::current_exe().map(|own| own.with_file_name("trunkline"));
        let program = self.program.clone().or_else(|| beside.ok().filter(|path| path.is_file()));
        program.unwrap_or_else(|| "trunkline".into())
    }

    /// The program with `--json`, ready for a subcommand.
    pub fn command(&self) -> Command {
        self.command_in(&Confinement::default())
    }

    /// Like [`Trunkline::command`], but on a CI machine.
    pub fn command_in(&self, confinement: &Confinement) -> Command {
        let mut command = confinement.command(self.program());
        command.arg("--json");
        command
    }
}

/// A command that exited with an error.
#[derive(Debug)]
pub struct Exited {
    code: Option<i32>,
    description: String,
}

impl Exited {
    /// Whether this error is a command's "try again".
    pub fn is_retryable(error: &anyhow::Error) -> bool {
        error.downcast_ref::<Self>().is_some_and(|exited| exited.code == Some(75))
    }
}

impl std::fmt::Display for Exited {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        formatter.write_str(&self.description)
    }
}

/// Runs a command to its end and parses what it prints. Dropping the future kills it.
pub async fn run_json<T: DeserializeOwned>(command: Command) -> Result<T> {
    let (name, child) = spawn(command).await?;
    finish(&name, child.wait_with_output().await?)
}

/// Like [`run_json`], but also returns the CPU seconds that the command used.
pub async fn run_json_with_cpu<T: DeserializeOwned>(command: Command) -> Result<(T, f64)> {
    let (name, mut child) = spawn(command).await?;
    let (mut stdout, mut stderr) = (Vec::new(), Vec::new());
    let mut pipes = child.stdout.take().zip(child.stderr.take()).expect("both are piped");
    tokio::try_join!(pipes.0.read_to_end(&mut stdout), pipes.1.read_to_end(&mut stderr))?;
    let id = child.id().expect("it has not been waited for");
    let cpu_s = tokio::task::spawn_blocking(move || {
        // The kernel keeps a process's times until the process is reaped.
        let pid = Pid::from_raw(id as i32).expect("a child's id is not 0");
        let ended = || waitid(WaitId::Pid(pid), WaitIdOptions::EXITED | WaitIdOptions::NOWAIT);
        rustix::io::retry_on_intr(ended)?;
        let (own_s, children_s) = cpu_seconds(id);
        anyhow::Ok(own_s + children_s)
    });
    let cpu_s = cpu_s.await??;
    Ok((finish(&name, Output { status: child.wait().await?, stdout, stderr })?, cpu_s))
}

/// Starts a command with its output piped, and returns a name for it too.
pub(crate) async fn spawn(mut command: Command) -> Result<(String, tokio::process::Child)> {
    let words = command.as_std().get_args().map(|word| word.to_string_lossy());
    let name = words.take(5).collect::<Vec<_>>().join(" ");
    let program = PathBuf::from(command.as_std().get_program());
    command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped()).kill_on_drop(true);
    // Starting a process blocks until it has been loaded, which must not delay the lands.
    let child = tokio::task::spawn_blocking(move || command.spawn()).await?;
    Ok((name, child.with_context(|| format!("starting {}", program.display()))?))
}

/// Parses the output of a command that has ended.
pub(super) fn finish<T: DeserializeOwned>(name: &str, output: Output) -> Result<T> {
    let (stdout, stderr) = (output.stdout.trim_ascii(), output.stderr.trim_ascii());
    let said = String::from_utf8_lossy(if stdout.is_empty() { stderr } else { stdout });
    let description = format!("`{name}` ended with {}: {said}", output.status);
    ensure!(output.status.success(), Exited { code: output.status.code(), description });
    let json = if stdout.is_empty() { b"null" } else { stdout };
    serde_json::from_slice(json).with_context(|| format!("`{name}` printed {said}"))
}

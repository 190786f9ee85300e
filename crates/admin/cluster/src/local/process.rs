//! Finds, starts and stops the process of a node.
//!
//! A node holds a POSIX lock on a file beside its configuration for as long as it runs, and the
//! kernel reports which process holds the lock. A pid file could be stale and name an unrelated
//! process. The lock also finds a node that was started by hand.

use std::fs::{File, OpenOptions};
use std::io;
use std::os::unix::fs::OpenOptionsExt;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use rustix::fs::{FlockOperation, fcntl_lock};
use rustix::io::Errno;
use rustix::process::{Flock, FlockType, Pid, Signal, fcntl_getlk, kill_process};

use crate::folder::NodeFolder;

/// How long a node has to hand over leadership and finish its requests before it is killed.
const GRACE: Duration = Duration::from_secs(15);
const POLL: Duration = Duration::from_millis(10);

/// Marks this process as the node of `config`, until the result is dropped. Only the nodes of a
/// cluster made by `up` have a lock file; the others have a service manager.
pub fn claim(config: &Path) -> Result<Option<File>> {
    let file = match OpenOptions::new().write(true).open(config.with_extension("lock")) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        other => other.context("cannot open the node's lock file")?,
    };
    // A process that was killed a moment ago may still hold the lock.
    let deadline = Instant::now() + Duration::from_secs(2);
    while let Err(error) = fcntl_lock(&file, FlockOperation::NonBlockingLockExclusive) {
        if !matches!(error, Errno::AGAIN | Errno::ACCESS) {
            return Err(error).context("cannot lock the node's lock file");
        }
        if Instant::now() > deadline {
            bail!("the node of {} is running already", config.display());
        }
        sleep(POLL);
    }
    Ok(Some(file))
}

/// The process that runs the node now, if any does.
pub fn find(node: &NodeFolder) -> Option<Pid> {
    let file = File::open(node.config().with_extension("lock")).ok()?;
    fcntl_getlk(&file, &Flock::from(FlockType::WriteLock)).ok()??.pid
}

/// The command line that runs the node in the foreground.
pub fn command_line(node: &NodeFolder) -> Result<Vec<String>> {
    let program = std::env::current_exe().context("cannot find this program's own file")?;
    let (program, config) = (program.display(), node.config().display().to_string());
    Ok(vec![program.to_string(), "serve".into(), node.role().into(), "--config".into(), config])
}

/// Starts the node in its own process group, so that Ctrl-C in the terminal does not reach it.
pub fn start(node: &NodeFolder) -> Result<Child> {
    let append = |path: &Path| OpenOptions::new().create(true).append(true).mode(0o600).open(path);
    let spawn = |command_line: &[String]| {
        append(&node.config().with_extension("lock"))?;
        let log = append(&node.log())?;
        trunkline_auth::withhold_descriptors()?;
        let mut command = Command::new(&command_line[0]);
        command.args(&command_line[1..]).process_group(0);
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).spawn()
    };
    spawn(&command_line(node)?).with_context(|| format!("cannot start {}", node.name))
}

/// Stops these nodes, kills those that do not stop in time, and returns how many were running.
pub fn stop(nodes: &[&NodeFolder]) -> Result<usize> {
    let running_count = signal(nodes, Signal::TERM)?;
    // A paused node cannot act on the request.
    signal(nodes, Signal::CONT)?;
    if !wait_until_gone(nodes) {
        signal(nodes, Signal::KILL)?;
        if !wait_until_gone(nodes) {
            bail!("a node outlives SIGKILL; is its disk hanging?");
        }
    }
    Ok(running_count)
}

fn signal(nodes: &[&NodeFolder], signal: Signal) -> Result<usize> {
    let mut count = 0;
    for node in nodes {
        match find(node).map(|pid| kill_process(pid, signal)) {
            None | Some(Err(Errno::SRCH)) => {}
            Some(Ok(())) => count += 1,
            Some(Err(error)) => bail!("cannot stop {}: {error}", node.name),
        }
    }
    Ok(count)
}

fn wait_until_gone(nodes: &[&NodeFolder]) -> bool {
    let deadline = Instant::now() + GRACE;
    while nodes.iter().any(|node| find(node).is_some()) {
        if Instant::now() > deadline {
            return false;
        }
        sleep(POLL);
    }
    true
}

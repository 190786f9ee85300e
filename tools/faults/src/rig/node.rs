//! One process of the cluster.

use std::fs::{self, File};
use std::path::PathBuf;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, WaitOptions, kill_process, waitpid};

use super::network::Host;

/// What a node is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// A replica.
    Replica,
    /// A regional cache.
    Cache,
    /// A cache of a second region, which fills from the first and cannot read the blob store.
    FarCache,
    /// A Garage node.
    Store,
    /// A Git gateway.
    Git,
}

/// A node, running or not.
pub struct Node {
    /// Its name in the cluster.
    pub name: String,
    /// What it is.
    pub role: Role,
    /// Where it is, if the rig has a network.
    pub host: Host,
    /// Its IP address.
    pub address: String,
    /// Its ports for clients and for replicas.
    pub ports: [u16; 2],
    /// Its folder, with its configuration and its log.
    pub home: PathBuf,
    /// Whether it belongs to the cluster now.
    pub is_member: bool,
    /// What starts it.
    pub command: Vec<String>,
    pub(super) pid: Option<Pid>,
}

impl Node {
    /// Where clients reach it.
    pub fn url(&self) -> String {
        format!("https://{}:{}", self.address, self.ports[0])
    }

    /// Its data folder.
    pub fn data(&self) -> PathBuf {
        self.home.join("data")
    }

    /// Whether it was started and not killed.
    pub fn is_started(&self) -> bool {
        self.pid.is_some()
    }

    /// Its process id, if it runs.
    pub fn pid(&self) -> Option<i32> {
        self.pid.map(|pid| pid.as_raw_nonzero().get())
    }

    /// Starts it, unless that was done.
    pub async fn start(&mut self) -> Result<()> {
        if self.is_started() {
            return Ok(());
        }
        let log = File::options().create(true).append(true).open(self.home.join("node.log"))?;
        let mut command = Command::new(&self.command[0]);
        command.args(&self.command[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        let pid = if self.role == Role::Store {
            let status = tokio::process::Command::from(command).status().await?;
            ensure!(status.success(), "{} did not start; see {}", self.name, self.home.display());
            fs::read_to_string(self.home.join("pid"))?.trim().parse()?
        } else {
            command.spawn().with_context(|| format!("starting {}", self.name))?.id() as i32
        };
        self.pid = Pid::from_raw(pid);
        Ok(())
    }

    /// Sends it a signal, if it runs.
    pub fn signal(&self, signal: Signal) {
        let _ = self.pid.map(|pid| kill_process(pid, signal));
    }

    /// Ends it with a signal, and waits for that.
    pub fn end(&mut self, signal: Signal) {
        self.signal(signal);
        self.signal(Signal::CONT);
        let _ = self.pid.take().map(|pid| waitpid(Some(pid), WaitOptions::empty()));
    }

    /// Whether it has ended by itself. It can then be started again.
    pub fn has_exited(&mut self) -> bool {
        let is_over =
            |pid: &mut Pid| matches!(waitpid(Some(*pid), WaitOptions::NOHANG), Ok(Some(_)));
        self.pid.take_if(is_over).is_some()
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        self.end(Signal::KILL);
    }
}

//! Builds and runs other versions of the program.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;

use crate::harness::{Cluster, Running, Sandbox, needs, repository};

/// One version of the `trunkline` binary.
pub struct Version(PathBuf);

impl Version {
    pub fn newest() -> Self {
        Version(env!("CARGO_BIN_EXE_trunkline").into())
    }

    /// The oldest release that works beside this one, or `None` if the test must be skipped.
    pub fn oldest() -> Option<Self> {
        Self::build(&[])
    }

    /// A commit from the file `stored-formats`, or `None` if the test must be skipped.
    pub(super) fn of_commit(short_commit: &str) -> Option<Self> {
        let mut commits = include_str!("stored-formats").lines();
        Self::build(&[commits.find(|line| line.starts_with(short_commit)).unwrap()])
    }

    /// Release 0.1.0, whose data must open although its programs are refused.
    pub(super) fn first_release() -> Option<Self> {
        Self::of_commit("b393457")
    }

    /// Release 0.2.0, whose data must open although its programs are refused.
    pub fn second_release() -> Option<Self> {
        Self::of_commit("128a5779")
    }

    fn build(arguments: &[&str]) -> Option<Self> {
        let script = repository().join("scripts/build-oldest-supported");
        let target = Self::newest().0.ancestors().nth(2).unwrap().to_owned();
        let built =
            Command::new(script).args(arguments).env("CARGO_TARGET_DIR", target).output().unwrap();
        needs::have("the Git history", built.status.code() != Some(2)).then(|| {
            assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
            Version(String::from_utf8(built.stdout).unwrap().trim().into())
        })
    }

    /// Runs a script in which `trunkline` is this version, and returns its output.
    #[track_caller]
    pub fn shell(&self, sandbox: &Sandbox, script: &str) -> String {
        let folder = self.0.parent().unwrap().display();
        sandbox.shell(&format!("PATH='{folder}':$PATH\n{script}")).ok()
    }

    pub fn start_cluster(&self, flags: &str) -> Cluster {
        self.start_cluster_in(Sandbox::new(), flags)
    }

    pub fn start_cluster_in(&self, sandbox: Sandbox, flags: &str) -> Cluster {
        let port = sandbox.port(0);
        self.shell(&sandbox, &format!("trunkline up --detach --dir cluster --port {port} {flags}"));
        Cluster::running_in(sandbox)
    }

    /// Makes this version the `trunkline` of all later commands of the test.
    pub fn run_commands(&self, cluster: &mut Cluster) {
        cluster.use_program(&self.0);
    }

    /// Stops all nodes and the node cache. This version then runs them, and all later commands.
    pub fn take_over_everything(&self, cluster: &mut Cluster) {
        cluster.shell("trunkline daemon stop; trunkline down --dir cluster").ok();
        self.run_commands(cluster);
        cluster.restart();
        cluster.wait_for_newest_feature_level();
    }

    /// Starts only this node.
    pub(super) fn start_alone(&self, cluster: &Cluster, name: &str) -> Running {
        cluster.start_alone_with(name, self.0.to_str().unwrap())
    }

    /// Starts only this node. Its log is the output of the result.
    pub(super) fn start_alone_with_log(&self, cluster: &Cluster, name: &str) -> Running {
        let mut command = cluster.command("sh");
        command.args(["-c", "exec \"$0\" \"$@\" 2>&1"]).arg(&self.0);
        Running::start(command.args(&cluster.node(name).command[1..]))
    }

    /// Stops a node, and starts this version in its place.
    pub fn take_over(&self, cluster: &Cluster, name: &str) {
        cluster.stop(name, Signal::TERM);
        self.start_node(cluster, name);
    }

    /// Starts a node that was stopped, and checks that this version now runs it.
    pub fn start_node(&self, cluster: &Cluster, name: &str) {
        self.shell(cluster, "trunkline up --detach --dir cluster");
        self.expect_runs(cluster, name);
    }

    #[track_caller]
    pub fn expect_runs(&self, cluster: &Cluster, name: &str) {
        let program = std::fs::read_link(format!("/proc/{}/exe", cluster.node(name).pid.unwrap()));
        assert_eq!(program.unwrap(), Path::canonicalize(&self.0).unwrap());
    }
}

//! A cluster from `trunkline up --detach`, and ways to hurt it.

use std::ops::{Deref, DerefMut};
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};

use rustix::process::{Pid, Signal, kill_process};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{Sandbox, wait_until};

/// A sandbox whose commands reach the cluster in its folder `cluster`, as its administrator.
pub struct Cluster {
    sandbox: Sandbox,
    land_count: AtomicU64,
}

/// `cluster.json`, read as an outside script would.
#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct Manifest {
    pub url: String,
    pub token: String,
    pub ca: Option<String>,
    pub regions: Vec<Vec<String>>,
    pub nodes: Vec<Node>,
    #[serde(default)]
    pub search_nodes: Vec<Node>,
}

#[derive(Debug, Clone, PartialEq, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub url: String,
    pub pid: Option<i32>,
    pub data_dir: PathBuf,
    pub command: Vec<String>,
}

impl Cluster {
    /// Three replicas and two caches.
    pub fn start() -> Self {
        Cluster::with("")
    }

    /// One replica and one cache, for tests that hurt no node.
    pub fn small() -> Self {
        Cluster::with("--replicas 1 --caches 1")
    }

    /// With these flags of `up`.
    pub fn with(flags: &str) -> Self {
        Cluster::in_sandbox(Sandbox::new(), flags)
    }

    pub fn in_sandbox(sandbox: Sandbox, flags: &str) -> Self {
        sandbox.run(&format!("up --detach --dir cluster --port {} {flags}", sandbox.port(0))).ok();
        Cluster::running_in(sandbox)
    }

    /// The cluster that some program has started in the sandbox's folder `cluster`.
    pub fn running_in(sandbox: Sandbox) -> Self {
        let mut cluster = Cluster { sandbox, land_count: AtomicU64::new(0) };
        let manifest = cluster.manifest();
        cluster.sandbox.set_variable("TRUNKLINE_URL", manifest.url);
        cluster.sandbox.set_variable("TRUNKLINE_TOKEN", manifest.token);
        cluster.sandbox.set_variable("TRUNKLINE_CA", manifest.ca.unwrap_or_default());
        cluster
    }

    /// Runs `up` on whatever is in the cluster's folder now, and takes its URL and token.
    pub fn start_again(self, flags: &str) -> Self {
        Cluster { land_count: self.land_count, ..Cluster::in_sandbox(self.sandbox, flags) }
    }

    /// Starts only this node, which `up` would not do, and waits until it answers.
    pub fn start_alone(&self, name: &str) -> super::Running {
        self.start_alone_with(name, &self.node(name).command[0])
    }

    /// Like [`Self::start_alone`], with another version of the program.
    pub fn start_alone_with(&self, name: &str, program: &str) -> super::Running {
        let command = self.node(name).command;
        let running = super::Running::start(self.command(program).args(&command[1..]));
        wait_until("it answers", || self.get(name, "/v1/status").status != 0);
        running
    }

    /// Stops `replica-1` once it has this land. It will never hear of what follows.
    pub fn stop_the_survivor_at(&self, seq: u64) {
        let head = format!("/v1/head?min={seq}");
        wait_until("the survivor has the land", || self.get("replica-1", &head).status == 200);
        self.stop("replica-1", Signal::TERM);
    }

    /// Kills the other replicas, founds a new trunk on `replica-1`, and takes its token.
    pub fn lose_all_but_the_survivor(&mut self) {
        ["replica-2", "replica-3"].into_iter().for_each(|name| self.stop(name, Signal::KILL));
        let _survivor = self.start_alone("replica-1");
        self.accept_data_loss();
    }

    /// Founds a new trunk on the running replicas, and takes its token.
    pub fn accept_data_loss(&mut self) {
        self.run("cluster accept-data-loss --yes --dir cluster").ok();
        let token = self.manifest().token;
        self.sandbox.set_variable("TRUNKLINE_TOKEN", token);
        wait_until("the new trunk serves", || self.run("head").code() == 0);
    }

    /// Points later commands at the caches of this region, counted from 0.
    pub fn use_region(&mut self, region: usize) {
        let urls = self.manifest().regions[region].join(",");
        self.sandbox.set_variable("TRUNKLINE_URL", urls);
    }

    pub fn wait_for_newest_feature_level(&self) {
        wait_until("the cluster uses the newest feature level", || {
            let status = self.run("cluster status --json").json();
            status["feature_level"]
                == status["nodes"][0]["supported_feature_level"].as_u64().unwrap_or(0)
        });
    }

    pub fn manifest(&self) -> Manifest {
        serde_json::from_str(&self.read("cluster/cluster.json")).unwrap()
    }

    /// By name: `replica-1`, `cache-2`.
    #[track_caller]
    pub fn node(&self, name: &str) -> Node {
        let Manifest { nodes, search_nodes, .. } = self.manifest();
        let found = nodes.into_iter().chain(search_nodes).find(|node| node.name == name);
        found.unwrap_or_else(|| panic!("there is no node {name}"))
    }

    /// Waits until every replica has the head, holds no unstored content and has derived all lands.
    pub fn wait_until_stored_and_derived(&self) {
        for replica in self.manifest().nodes.iter().filter(|node| node.role == "replica") {
            wait_until("the replica has stored and derived everything", || {
                let is_current = self.get(&replica.name, "/v1/head?fresh=true").status == 200;
                let metrics = String::from_utf8(self.get(&replica.name, "/metrics").body).unwrap();
                let is_zero = |name| trunkline_client::metric_value(&metrics, name) == Some(0.0);
                is_current
                    && is_zero("trunkline_write_behind_backlog")
                    && is_zero("trunkline_derivation_lag_lands")
            });
        }
    }

    /// Waits for a leader, and gives its name.
    pub fn leader(&self) -> String {
        let leads = |node: &Node| {
            let answer = self.get(&node.name, "/v1/status");
            answer.status == 200 && answer.json()["role"] == "leader"
        };
        let mut leader = None;
        wait_until("a replica leads", || {
            leader = self.manifest().nodes.into_iter().find(leads);
            leader.is_some()
        });
        leader.unwrap().name
    }

    /// Sends a node a signal that ends it (`KILL` is a crash), and waits until it has gone.
    pub fn stop(&self, name: &str, signal: Signal) {
        let pid = self.node(name).pid.expect("the node is running");
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
        // A zombie that nobody reaps counts as gone, once its other threads have.
        wait_until("the node has gone", || {
            let status = std::fs::read_to_string(format!("/proc/{pid}/status"));
            status
                .ok()
                .is_none_or(|text| text.contains("State:\tZ") && text.contains("Threads:\t1\n"))
        });
    }

    /// Starts the nodes that are not running, and waits until a land would be accepted.
    pub fn restart(&self) {
        self.run("up --detach --dir cluster").ok();
    }

    /// Writes these files, as paths and texts, on top of the head. Gives the land's number.
    #[track_caller]
    pub fn land(&self, message: &str, files: &[(&str, &str)]) -> u64 {
        let write = |(path, text): &(&str, &str)| json!({"path": path, "text": text});
        self.land_changes(message, files.iter().map(write).collect())
    }

    /// Lands changes in the HTTP API's form on top of the head, trying each node until one decides.
    #[track_caller]
    pub fn land_changes(&self, message: &str, changes: Value) -> u64 {
        let id = format!("change-{}", self.land_count.fetch_add(1, Ordering::Relaxed) + 1);
        let base = self.run("head --json").json()["seq"].clone();
        let body = json!({"change_id": id, "base": base, "message": message, "changes": changes});
        let nodes = self.manifest().nodes.into_iter().filter(|node| node.role != "git");
        let mut nodes = nodes.rev().cycle();
        let mut verdict = None;
        wait_until("a node decides the land", || {
            let answer = self.post(&nodes.next().unwrap().name, "/v1/land", &body);
            verdict = (![0, 429, 503].contains(&answer.status)).then(|| answer.json());
            verdict.is_some()
        });
        let verdict = verdict.unwrap();
        assert!(verdict["error"].is_null(), "{verdict}");
        verdict["seq"].as_u64().unwrap()
    }
}

impl DerefMut for Cluster {
    fn deref_mut(&mut self) -> &mut Sandbox {
        &mut self.sandbox
    }
}

impl Deref for Cluster {
    type Target = Sandbox;

    fn deref(&self) -> &Sandbox {
        &self.sandbox
    }
}

//! Looking into nodes, and changing them while they are down.

use rustix::process::{Pid, Signal, kill_process};

use super::{Cluster, wait_until};

impl Cluster {
    /// The names of the nodes with this role, `replica` or `cache`, running or not.
    pub fn names(&self, role: &str) -> Vec<String> {
        let nodes = self.manifest().nodes.into_iter();
        nodes.filter(|node| node.role == role).map(|node| node.name).collect()
    }

    /// The sum of a node's series with this `name`, or `name{label="value"}`; 0 if it is down.
    pub fn metric(&self, node: &str, series: &str) -> u64 {
        let (name, label) = series.trim_end_matches('}').split_once('{').unwrap_or((series, ""));
        let text = String::from_utf8(self.get(node, "/metrics").body).unwrap();
        let rests = text.lines().filter_map(|line| line.strip_prefix(name));
        let values = rests.filter(|rest| rest.starts_with([' ', '{']) && rest.contains(label));
        values.map(|rest| rest.rsplit(' ').next().unwrap().parse::<f64>().unwrap() as u64).sum()
    }

    /// The same, over all nodes of a role.
    pub fn total(&self, role: &str, series: &str) -> u64 {
        self.names(role).iter().map(|node| self.metric(node, series)).sum()
    }

    /// Waits until the blob store holds all contents up to `seq`.
    pub fn wait_until_stored(&self, seq: u64) {
        wait_until("write-behind has drained", || {
            let leader = self.leader();
            self.metric(&leader, "trunkline_head") >= seq
                && self.metric(&leader, "trunkline_write_behind_backlog") == 0
        });
    }

    /// Waits until the blob store holds the only copy of the contents up to `seq`. The replicas are
    /// restarted, and from then on drop each content as soon as they have read it back.
    pub fn wait_until_only_stored(&self, seq: u64) {
        self.wait_until_stored(seq);
        for replica in self.names("replica") {
            self.stop(&replica, Signal::TERM);
            self.configure(&replica, "stored_keep_s", 0);
        }
        self.restart();
        wait_until("the replicas retain nothing", || {
            self.names("replica").iter().all(|replica| {
                self.metric(replica, "trunkline_head") >= seq
                    && self.metric(replica, "trunkline_retained_bytes") == 0
            })
        });
    }

    /// Checks the logs of all nodes and node caches for these, for tokens, and for every private key.
    #[track_caller]
    pub fn expect_no_secret_in_logs(&self, secrets: &[&str]) {
        let logs = self.shell("find . -xdev -name '*.log' -exec cat {} +").ok();
        assert!(logs.contains("TRACE"), "the nodes must log all that they can");
        let keys = self.shell("find cluster -name '*.key' -exec grep -hv -e ----- {} +").ok();
        assert!(!keys.is_empty());
        let words = keys.split_whitespace().filter(|word| word.len() >= 40);
        for secret in words.chain(secrets.iter().copied()).chain(["tl1."]) {
            assert_eq!(logs.lines().find(|line| line.contains(secret)), None);
        }
    }

    /// Sends a signal that does not end the node, such as `STOP`.
    pub fn signal(&self, name: &str, signal: Signal) {
        kill_process(Pid::from_raw(self.node(name).pid.unwrap()).unwrap(), signal).unwrap();
    }

    /// Copies the blob store of the running cluster to a new folder. The replicas delete their old
    /// records as they go on, and a copy that loses such a race is made again.
    pub fn copy_blob_store(&self, copy: &str) {
        let script = format!("rm -rf {copy}; cp -a cluster/blobs {copy}");
        wait_until("the blob store is copied", || self.shell(&script).code() == 0);
    }

    /// Kills a node and deletes its data.
    pub fn wipe(&self, name: &str) {
        self.stop(name, Signal::KILL);
        std::fs::remove_dir_all(self.node(name).data_dir).unwrap();
    }

    /// Changes a setting that the node's configuration has, for its next start.
    #[track_caller]
    pub fn configure(&self, name: &str, key: &str, value: impl std::fmt::Display) {
        let path = format!("cluster/{name}/node.toml");
        let text = self.read(&path);
        let old = text.lines().find(|line| line.starts_with(&format!("{key} = "))).expect(key);
        self.write(&path, text.replace(old, &format!("{key} = {value}")));
    }
}

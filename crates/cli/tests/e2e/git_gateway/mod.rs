//! Unmodified Git clients against the Git gateway of a real cluster.

mod authors;
mod behind;
mod boundaries;
mod change_ids;
mod fetching;
mod forgetting;
mod ids;
mod index;
mod libraries;
mod like_upload_pack;
mod lookup;
mod node;
mod outer_rules;
mod pushing;
mod releases;
mod reused_contents;
mod review;
mod split_imports;
mod traps;

use serde_json::Value;

use crate::harness::{Cluster, Run};

/// One replica, one cache and one gateway.
fn small_cluster() -> Cluster {
    for_git(Cluster::small())
}

/// `$SECOND` is the start of the second gateway's URLs.
fn two_gateways() -> Cluster {
    let mut cluster = for_git(Cluster::with("--replicas 1 --caches 1 --git-gateways 2"));
    let url = cluster.git_url("git-2", &cluster.manifest().token);
    cluster.set_variable("SECOND", url);
    cluster
}

/// Gives Git an identity and no other setting. `$GIT` is the start of the first gateway's URLs.
pub(crate) fn for_git(mut cluster: Cluster) -> Cluster {
    for role in ["AUTHOR", "COMMITTER"] {
        cluster.set_variable(&format!("GIT_{role}_NAME"), "Ada");
        cluster.set_variable(&format!("GIT_{role}_EMAIL"), "ada@example.com");
    }
    for (name, value) in
        [("GIT_CONFIG_NOSYSTEM", "1"), ("GIT_TERMINAL_PROMPT", "0"), ("no_proxy", "*")]
    {
        cluster.set_variable(name, value);
    }
    let url = cluster.git_url("git-1", &cluster.manifest().token);
    cluster.set_variable("GIT", url);
    cluster
}

impl Cluster {
    /// A gateway's address, with this token as the password.
    fn git_url(&self, gateway: &str, token: &str) -> String {
        self.node(gateway).url.replace("://", &format!("://me:{token}@"))
    }

    /// `flags` are those of `token create`.
    fn new_token(&self, flags: &str) -> String {
        self.run(&format!("token create {flags}")).ok().trim().to_owned()
    }

    /// Clones the folder `app` into `app`, after landing two files in it and one beside it.
    pub(crate) fn clone_app(&self) {
        self.land("Start", &[("app/a", "a\n"), ("app/b", "b\n"), ("other/c", "c\n")]);
        self.shell("git clone -q $GIT/trunk.git:/app.git").ok();
    }

    /// Like [`Self::clone_app`], with the hook that gives each commit a change id.
    fn clone_app_for_review(&self) {
        self.clone_app();
        self.in_app("trunkline git-hook").ok();
    }

    /// Runs a script in the clone `app`. `save FILE TEXT` commits one file.
    pub(crate) fn in_app(&self, script: &str) -> Run {
        let save = r#"save() { echo "$2" > "$1"; git add -A; git commit -qm "Write $1"; }"#;
        self.shell(&format!("cd app; {save}; {script}"))
    }

    fn head_seq(&self) -> u64 {
        self.run("head --json").json()["seq"].as_u64().unwrap()
    }

    fn cat(&self, path: &str) -> String {
        self.run(&format!("cat {path}")).ok()
    }

    fn show(&self, name: impl std::fmt::Display) -> Value {
        self.run(&format!("show --json {name}")).json()
    }
}

/// Checks that a command failed, and that its output holds these words.
#[track_caller]
pub(crate) fn expect_refusal(run: Run, words: &str) {
    assert!(run.code() != 0 && run.to_string().contains(words), "expected {words:?} in:\n{run}");
}

//! The oldest supported commit, which the file `oldest-supported` names, against the newest code.

use std::path::{Path, PathBuf};
use std::process::Command;

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, Load, Sandbox, needs, relay_with_upgrade, repository, wait_until};
use crate::operations::wait_for_voters;
use crate::review::evidence::wait_for_strict_rules;
use crate::review::{Person, changes};

/// One version of the `trunkline` binary.
struct Version(PathBuf);

impl Version {
    fn newest() -> Self {
        Version(env!("CARGO_BIN_EXE_trunkline").into())
    }

    /// `None` if the test must be skipped.
    fn oldest() -> Option<Self> {
        let script = repository().join("scripts/build-oldest-supported");
        let target = Self::newest().0.ancestors().nth(2).unwrap().to_owned();
        let built = Command::new(script).env("CARGO_TARGET_DIR", target).output().unwrap();
        needs::have("the Git history", built.status.code() != Some(2)).then(|| {
            assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));
            Version(String::from_utf8(built.stdout).unwrap().trim().into())
        })
    }

    /// Runs a script in which `trunkline` is this version, and returns its output.
    #[track_caller]
    fn shell(&self, sandbox: &Sandbox, script: &str) -> String {
        let folder = self.0.parent().unwrap().display();
        sandbox.shell(&format!("PATH='{folder}':$PATH\n{script}")).ok()
    }

    fn start_cluster(&self, flags: &str) -> Cluster {
        let sandbox = Sandbox::new();
        let port = sandbox.port(0);
        self.shell(&sandbox, &format!("trunkline up --detach --dir cluster --port {port} {flags}"));
        Cluster::in_sandbox(sandbox, "")
    }

    /// Starts a node that was stopped, and checks that this version now runs it.
    fn start_node(&self, cluster: &Cluster, name: &str) {
        self.shell(cluster, "trunkline up --detach --dir cluster");
        let program = std::fs::read_link(format!("/proc/{}/exe", cluster.node(name).pid.unwrap()));
        assert_eq!(program.unwrap(), Path::canonicalize(&self.0).unwrap());
    }
}

/// Upgrades a cache, each replica, then the other cache. Writers and CI jobs run throughout, and
/// none may fail. `place_of_leader` says when the replica that leads at first is upgraded.
fn upgrade_under_load(place_of_leader: usize) {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("");
    let leader = cluster.leader();
    let mut replicas = cluster.names("replica");
    replicas.retain(|name| *name != leader);
    replicas.insert(place_of_leader, leader);

    let check = |load: &Load| {
        load.wait_for_progress();
        let (seq, files) = load.files();
        old.shell(&cluster, &format!("trunkline checkout old-job --at {seq} load/"));
        for (path, text) in files {
            assert_eq!(cluster.read(&format!("old-job/{path}")), text, "at {seq}");
        }
        old.shell(&cluster, "trunkline release old-job");
    };
    cluster.under_load(|load| {
        let upgrade = |name: &str| {
            cluster.stop(name, Signal::TERM);
            new.start_node(&cluster, name);
            check(load);
        };
        upgrade("cache-1");
        upgrade(&replicas[0]);
        // An empty disk needs a snapshot, which here must come from the other version.
        cluster.wipe(&replicas[0]);
        new.start_node(&cluster, &replicas[0]);
        wait_for_voters(&cluster, &["replica-1", "replica-2", "replica-3"]);
        upgrade(&replicas[1]);
        cluster.wipe(&replicas[2]);
        old.start_node(&cluster, &replicas[2]);
        wait_for_voters(&cluster, &["replica-1", "replica-2", "replica-3"]);
        upgrade(&replicas[2]);
        upgrade("cache-2");
        wait_until("the cluster uses the newest feature level", || {
            let status = cluster.run("cluster status --json").json();
            status["feature_level"]
                == status["nodes"][0]["supported_feature_level"].as_u64().unwrap_or(0)
        });
    });
    cluster.run("verify").ok();
}

#[test]
fn a_cluster_is_upgraded_under_load_with_the_leader_first() {
    upgrade_under_load(0);
}

#[test]
fn a_cluster_is_upgraded_under_load_with_the_leader_last() {
    upgrade_under_load(2);
}

#[test]
fn a_file_named_policy_from_before_the_upgrade_binds_only_once_it_lands_again() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--caches 1");
    let policy = ("lib/POLICY", "owners = ['olga']");
    cluster.land(
        "Planted",
        &[("POLICY", "owners = ['mallory']"), ("legal/POLICY", "Be nice."), policy],
    );
    let upgrade = |name: &str| {
        cluster.stop(name, Signal::TERM);
        new.start_node(&cluster, name);
    };
    let ada = Person::named(&cluster, "ada");
    cluster.under_load(|_| {
        ["cache-1", "replica-1", "replica-2"].into_iter().for_each(upgrade);
        // One replica would ignore these, so nothing may rely on them yet.
        let land = json!({"change_id": "early", "base": 1, "changes": changes(&[policy])});
        let asserting = json!({"change_id": "early", "base": 1, "changes": [], "unchanged": ["a"]});
        for body in [land, asserting] {
            assert_eq!(cluster.post("replica-1", "/v1/land", &body).status, 503);
        }
        upgrade("replica-3");
        ada.save("first", &[("lib/a", "1")]);
    });
    ada.land("free", &[("lib/b", "1"), ("legal/terms", "1")]).ok();
    let without_effect = || cluster.run("verify --json").json()["policies_without_effect"].clone();
    assert_eq!(without_effect(), json!(["POLICY", "legal/POLICY", "lib/POLICY"]));
    ada.land("again", &[policy]).ok();
    assert_eq!(without_effect(), json!(["POLICY", "legal/POLICY"]));
    assert!(cluster.run("verify").to_string().contains("legal/POLICY has no effect"));
    assert_eq!(ada.submit("first").needs(), ["approval of lib/a from olga"]);
    let script = "trunkline checkout work lib >&2; cd work; echo 2 > lib/b; trunkline land -m Old 2>&1 || true";
    assert!(old.shell(&cluster, script).contains("1 approval from an owner"));
}

/// Runs a script with the new command on an old cluster, and checks that nothing lands.
fn expect_old_servers_to_refuse(script: &str) {
    let Some(old) = Version::oldest() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    let said = Version::newest().shell(&cluster, &format!("{script} 2>&1 || true"));
    assert!(said.contains("upgrade trunkline on the server"), "{said}");
    assert_eq!(cluster.run("head").ok(), "0\n");
}

#[test]
fn an_old_node_is_not_given_a_policy_that_it_would_land_as_an_ordinary_file() {
    expect_old_servers_to_refuse(
        "trunkline checkout work >&2; cd work; echo \"owners = ['olga']\" > POLICY
        trunkline land -m Guard",
    );
}

#[test]
fn an_old_node_is_not_given_an_import_whose_commits_it_would_drop() {
    expect_old_servers_to_refuse(
        "export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=ada
        git init -q source; cd source; echo 1 > a; git add a; git commit -qm First
        trunkline import git .",
    );
}

fn client_works_with(client: &Version, server: &Version) {
    let cluster = server.start_cluster("--replicas 1 --caches 1");
    cluster.land("First", &[("a", "one\n"), ("b", "two\n")]);
    let script = "
        trunkline checkout work >&2; trunkline checkout other >&2
        (cd other; echo theirs >> b; seq 400000 > large; trunkline land -m Theirs >&2)
        cd work
        mv a renamed; trunkline land -m Rename >&2; trunkline pull >&2
        cat b; tail -1 large; trunkline cat renamed --at 3
        trunkline blame b --json >&2; trunkline log renamed >&2; trunkline show 2 >&2
        cd ../other; echo mine >> a; trunkline land -m Conflicting >&2 || echo exit $?; cd ..
        TRUNKLINE_TOKEN=$(trunkline token create --name ci --role read) trunkline head
        trunkline token revoke ci >&2; trunkline cluster status >&2
        trunkline backup safe >&2; trunkline verify >&2";
    assert_eq!(client.shell(&cluster, script), "two\ntheirs\n400000\none\nexit 3\n3\n");
    server.shell(&cluster, "trunkline restore safe --dir restored");
}

#[test]
fn an_old_client_works_with_new_servers() {
    let Some(old) = Version::oldest() else { return };
    client_works_with(&old, &Version::newest());
}

#[test]
fn a_new_client_works_with_old_servers() {
    let Some(old) = Version::oldest() else { return };
    client_works_with(&Version::newest(), &old);
}

#[test]
fn a_new_command_uses_an_old_daemon_and_an_old_working_copy_with_local_commits() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = Cluster::small();
    cluster.land("First", &[("a", "one\n"), ("b", "two\n")]);
    let commits = "trunkline checkout work; cd work
        echo first >> a; trunkline commit -m 'Local one'
        echo second > c; trunkline commit -m 'Local two'
        echo uncommitted >> a";
    old.shell(&cluster, commits);
    let daemon = || cluster.run("daemon status --json").json()["pid"].as_u64().unwrap();
    let old_daemon = daemon();
    cluster.land("Theirs", &[("b", "changed\n")]);

    new.shell(&cluster, "cd work; trunkline pull; trunkline land -m 'Local three'");
    let log = cluster.run("log --json").json();
    let messages = log["lands"].as_array().unwrap().iter().map(|land| &land["message"]);
    let expected = ["Local three", "Local two", "Local one", "Theirs", "First"];
    assert_eq!(Vec::from_iter(messages), expected);
    let files = new.shell(&cluster, "trunkline checkout job >&2; cat job/{a,b,c}");
    assert_eq!(files, "one\nfirst\nuncommitted\nchanged\nsecond\n");
    new.shell(&cluster, "trunkline release job; trunkline release work");
    assert_eq!(daemon(), old_daemon);
}

#[test]
fn a_git_gateway_is_added_to_an_old_cluster() {
    let Some(old) = Version::oldest() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    cluster.land("First", &[("app/a", "one\n")]);
    let script = format!(
        "export no_proxy='*' GIT_{{AUTHOR,COMMITTER}}_{{NAME,EMAIL}}=ada
         trunkline cluster add-git-gateway added --port {} --dir cluster >&2
         git clone -q $(trunkline git-url app); cd app
         echo two > a; git commit -qam Second; git push -q; git pull -q --rebase
         git status -sb; trunkline cat app/a",
        cluster.port(9)
    );
    assert_eq!(Version::newest().shell(&cluster, &script), "## main...origin/main\ntwo\n");
}

#[test]
fn a_backup_through_an_old_cache_does_not_leave_out_the_drafts() {
    let Some(old) = Version::oldest() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    cluster.stop("replica-1", Signal::TERM);
    Version::newest().start_node(&cluster, "replica-1");
    wait_until("the cluster supports drafts", || {
        cluster.run("cluster status --json").json()["feature_level"].as_u64() >= Some(2)
    });
    cluster.run("backup safe").ok();

    let at_replica = format!("export TRUNKLINE_URL={}", cluster.node("replica-1").url);
    let save = "trunkline checkout work; cd work; echo work > a; trunkline draft save -m Work";
    cluster.shell(&format!("{at_replica}; {save}")).ok();
    let refusal = cluster.run("backup safe");
    assert!(refusal.code() == 1 && refusal.to_string().contains("name the replicas"), "{refusal}");
    cluster.shell(&format!("{at_replica}; trunkline backup safe")).ok();
}

#[test]
fn a_backup_through_a_cache_that_is_upgraded_meanwhile_does_not_leave_out_a_voided_vote() {
    let Some(old) = Version::oldest() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 2");
    for name in ["replica-1", "cache-2"] {
        cluster.stop(name, Signal::TERM);
        Version::newest().start_node(&cluster, name);
    }
    wait_for_strict_rules(&cluster);
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(&cluster, name));
    olga.vote("work", &ada.save("work", &[("a", "new")]), "approve");
    let [old_cache, new_cache] = ["cache-1", "cache-2"].map(|name| cluster.node(name).url);
    cluster.run(&format!("token revoke olga --url {new_cache}")).ok();

    // The old cache refuses the list of voided votes, and then the search for them.
    let url = relay_with_upgrade(&old_cache, &new_cache, &["voided-events", "draft-events"]);
    if cluster.run(&format!("backup safe --url {url}")).code() != 0 {
        cluster.run(&format!("backup safe --url {new_cache}")).ok();
    }
    assert!(cluster.path("safe/voided").exists(), "a restore would revive the vote");
}

#[test]
fn an_import_deletes_a_file_that_an_old_version_landed_and_that_is_refused_now() {
    let Some(old) = Version::oldest() else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    let script = "export GIT_{AUTHOR,COMMITTER}_{NAME,EMAIL}=ada; git init -q source; cd source
        printf %03000d 1 > .gitattributes; git add -A; git commit -qm Add; trunkline import git .
        git rm -q .gitattributes; git commit -qm Delete";
    old.shell(&cluster, script);
    cluster.run("down --dir cluster").ok();
    cluster.restart();
    cluster.run("import git source").ok();
    cluster.run("cat .gitattributes --at 1").ok();
    assert_ne!(cluster.run("cat .gitattributes --at 2").code(), 0);
}

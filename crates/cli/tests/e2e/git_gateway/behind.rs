//! A gateway that is behind the trunk.

use rustix::process::Signal;

use super::for_git;
use crate::harness::{Cluster, Running, wait_until};

const REPOSITORIES: [&str; 2] = ["trunk.git", "trunk.git:/app.git"];

/// Both gateways have offered land 1. The first cannot read the file of land 2, which `admin` has
/// landed, until the folder `away` is moved back. `$BO_1` and `$BO_2` are another token's URLs.
fn cluster_with_a_stuck_gateway() -> Cluster {
    let mut cluster = for_git(Cluster::with("--replicas 3 --caches 0 --git-gateways 2"));
    wait_until("offers are recorded", || {
        cluster.run("cluster status --json").json()["feature_level"].as_u64() >= Some(5)
    });
    let bo = cluster.new_token("--name bo --role land");
    for number in [1, 2] {
        let url = cluster.git_url(&format!("git-{number}"), &bo);
        cluster.set_variable(&format!("BO_{number}"), url);
    }
    cluster.land("Start", &[("app/a", "old\n")]);
    cluster.wait_until_only_stored(1);
    for name in REPOSITORIES {
        cluster.shell(&format!("git ls-remote $BO_1/{name}; git ls-remote $BO_2/{name}")).ok();
    }
    cluster.signal("git-1", Signal::STOP);
    cluster.land("Late", &[("app/a", "new\n")]);
    wait_until("the second gateway has hashed the file", || {
        cluster.metric("git-2", "trunkline_git_commits_derived_total") == 3
    });
    wait_until("only the blob store has the file", || {
        (1..=3).map(|number| format!("replica-{number}")).all(|replica| {
            cluster.get(&replica, "/v1/status").json()["head"] == 2
                && cluster.metric(&replica, "trunkline_write_behind_backlog") == 0
                && cluster.metric(&replica, "trunkline_retained_bytes") == 0
        })
    });
    cluster.shell("mv cluster/blobs away").ok();
    cluster.signal("git-1", Signal::CONT);
    cluster
}

/// Runs a script that prints one line.
fn start(cluster: &Cluster, script: &str) -> Running {
    Running::start(cluster.command("sh").args(["-c", script]))
}

#[test]
fn it_offers_its_newest_commit_and_says_so_but_never_goes_back_or_omits_the_callers_land() {
    let cluster = cluster_with_a_stuck_gateway();
    let mut waiting = Vec::new();
    for (number, name) in REPOSITORIES.into_iter().enumerate() {
        let clone = format!("git clone --filter=blob:none --bare $BO_1/{name} {number} 2>&1");
        let said = cluster.shell(&format!("{clone}; git -C {number} log --format=%s")).ok();
        assert!(said.contains("behind, at land 1 of 2") && said.ends_with("\nStart\n"), "{said}");
        // This fetch brings no commit, and so no message.
        let fetch =
            format!("git -C {number} fetch origin 'refs/heads/*:refs/remotes/origin/*' 2>&1");
        for said in [(); 2].map(|()| cluster.shell(&fetch).ok()) {
            assert!(said.contains("gateway-is-behind/at-land-1-of-2"), "{said}");
        }

        for script in [
            format!("{fetch} --quiet"),
            format!("git -C {number} ls-remote origin HEAD"),
            format!("git -C {number} ls-remote origin main"),
            format!("git -C {number} ls-remote --refs --heads origin refs/heads/main"),
        ] {
            let said = cluster.shell(&script).ok();
            assert!(said.contains("gateway-is-behind/at-land-1-of-2"), "{script}: {said}");
        }

        // These would see neither a message nor that branch, so they must wait.
        for git in ["git", "git -c protocol.version=0"] {
            let fetch = format!("cd {number}; timeout 1 {git} fetch origin main; echo $?");
            assert_eq!(cluster.shell(&format!("set +e; {fetch}")).ok(), "124\n");
        }

        let main_at = |url: &str| format!("git ls-remote {url}/{name} refs/heads/main | cut -f1");
        let silent_for_now = |url| format!("timeout 1 git ls-remote {url}/{name} || true");
        assert_eq!(cluster.shell(&silent_for_now("$GIT")).ok(), "");
        let newest = cluster.shell(&main_at("$BO_2")).ok().trim().to_owned();
        assert_eq!(cluster.shell(&silent_for_now("$BO_1")).ok(), "");
        for url in ["$GIT", "$BO_1"] {
            waiting.push((start(&cluster, &main_at(url)), newest.clone()));
        }
    }
    cluster.shell("mv away cluster/blobs").ok();
    for (fetch, newest) in waiting {
        assert_eq!(fetch.next_line(), newest);
    }
}

/// A load balancer can send the listing to a gateway that is behind, and the next request to another.
#[test]
fn a_gateway_warns_of_a_late_head_that_another_gateway_listed() {
    let mut cluster = for_git(Cluster::with("--replicas 1 --caches 0 --git-gateways 2"));
    let other = cluster.git_url("git-2", &cluster.new_token("--name reader --role read"));
    cluster.set_variable("OTHER", other);
    cluster.land("Start", &[("app/a", "old\n")]);
    cluster.shell("git ls-remote $GIT/trunk.git HEAD | cut -f1 >listed").ok();
    cluster.land("Late", &[("app/a", "new\n")]);
    let fetch = "git init -q new; git -C new fetch -q $OTHER/trunk.git $(cat listed) 2>&1";
    let said = cluster.shell(fetch).ok();
    assert!(said.contains("behind the trunk, at land 1 of 2"), "{said}");
    cluster.shell("git ls-remote $GIT/trunk.git HEAD | cut -f1 >listed").ok();
    assert_eq!(cluster.shell(fetch).ok(), "");
}

/// Git moves `origin/main` to a pushed commit, so even a pull with another token must include it.
#[test]
fn it_never_offers_less_than_a_push_through_another_gateway() {
    let cluster = cluster_with_a_stuck_gateway();
    let reader = cluster.git_url("git-1", &cluster.new_token("--name reader --role read"));
    let script = format!(
        "git clone -q --filter=blob:none --no-checkout {reader}/trunk.git app; cd app
        git remote set-url --push origin $BO_2/trunk.git; git read-tree HEAD
        git update-index --add --cacheinfo 100644,$(echo mine | git hash-object -w --stdin),mine
        git update-ref HEAD $(git commit-tree -p HEAD -m Mine $(git write-tree --missing-ok))
        git push -q; timeout 1 git ls-remote origin || true"
    );
    assert_eq!(cluster.shell(&script).ok(), "");
    cluster.shell("mv away cluster/blobs").ok();
    let pulled = cluster.in_app("git reset -q --hard; git pull -q --rebase; cat mine app/a");
    assert_eq!(pulled.ok(), "mine\nnew\n");
}

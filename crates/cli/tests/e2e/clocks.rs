//! Wall clocks jump, one process at a time, under lands and checkouts.

use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, Sandbox, needs, wait_until};

const MONTH_S: i64 = 30 * 86_400;

pub fn set_clock(cluster: &Cluster, pid: i64, offset_s: i64) {
    cluster.shell(&format!("ln -sfn -- {offset_s} clocks/{pid}")).ok();
}

/// A cluster whose processes obey [`set_clock`].
pub fn with_clocks(flags: &str) -> Cluster {
    let mut sandbox = Sandbox::new();
    sandbox.write("clocks/clocks.c", include_str!("clocks.c"));
    sandbox.shell("cd clocks && cc -shared -fPIC -o clocks.so clocks.c").ok();
    sandbox.set_variable("CLOCKS", sandbox.path("clocks").display());
    sandbox.set_variable("LD_PRELOAD", sandbox.path("clocks/clocks.so").display());
    Cluster::in_sandbox(sandbox, flags)
}

fn clocks_jump(replicas: usize) {
    if !needs::programs(&["cc"]) {
        return;
    }
    let cluster = with_clocks(&format!("--tls --replicas {replicas}"));
    let saved = "trunkline checkout work; cd work; echo text > file; trunkline draft save -m Draft";
    cluster.shell(saved).ok();
    let pid = |node: &str| i64::from(cluster.node(node).pid.unwrap());

    let times = [0, MONTH_S].map(|offset_s| {
        set_clock(&cluster, pid("replica-1"), offset_s);
        let land = json!({"change_id": offset_s.to_string(), "base": 0, "changes": []});
        wait_until("it lands", || cluster.post("replica-1", "/v1/land", &land).status == 200);
        let seq = &cluster.get("replica-1", &format!("/v1/change/{offset_s}")).json()["seq"];
        cluster.get("replica-1", &format!("/v1/changeset/{seq}")).json()["time"].as_i64().unwrap()
    });
    assert!(times[1] - times[0] >= MONTH_S, "the clock does jump");

    cluster.under_load(|load| {
        for offsets_s in [[-MONTH_S, 7200, MONTH_S], [MONTH_S, -MONTH_S, -5], [3 * MONTH_S; 3]] {
            let daemon = cluster.run("daemon status --json --cache-dir cache-load0").json();
            let nodes = cluster.manifest().nodes.into_iter().map(|node| pid(&node.name));
            let pids = nodes.chain([daemon["pid"].as_i64().unwrap()]);
            for (pid, offset_s) in pids.zip(offsets_s.into_iter().cycle()) {
                set_clock(&cluster, pid, offset_s);
                load.wait_for_progress();
            }
            // An election and new links, among nodes that disagree on the date.
            for node in [cluster.leader(), "cache-1".into()] {
                cluster.stop(&node, Signal::KILL);
                cluster.restart();
                load.wait_for_progress();
            }
        }
    });
    // The clocks have jumped past the lifetime of a draft, and no week has passed.
    assert_eq!(crate::garbage::week(&cluster), 0);
    assert_eq!(cluster.run("cat file --at d1").ok(), "text\n");
}

#[test]
fn on_three_replicas() {
    clocks_jump(3);
}

#[test]
fn on_five_replicas() {
    clocks_jump(5);
}

#[test]
fn a_copy_of_a_cookie_ends_long_before_its_token() {
    if !needs::programs(&["cc"]) {
        return;
    }
    let cluster = with_clocks("--replicas 1 --caches 0");
    let jar = cluster.path("cookies").display().to_string();
    cluster.curl("replica-1", "/sign-in", &["--request", "POST", "--cookie-jar", &jar]);
    let status =
        || cluster.curl("replica-1", "/", &["--header", "Authorization:", "--cookie", &jar]).status;
    assert_eq!(status(), 200);
    set_clock(&cluster, cluster.node("replica-1").pid.unwrap().into(), 13 * 3600);
    assert_eq!(status(), 401);
}

#[test]
fn a_deadline_from_a_clock_that_was_ahead_does_not_outlast_its_correction() {
    if !needs::programs(&["cc"]) {
        return;
    }
    let cluster = with_clocks("--replicas 1 --caches 1 --git-gateways 0");
    let policy = crate::queue::policy("") + "deadline_seconds = 30";
    let team = crate::queue::Team::start(&cluster, &[("POLICY", &policy)]);
    team.prepare("fix", &[("a", "")]);
    team.land_outside(&[("other", "")]);
    set_clock(&cluster, cluster.node("replica-1").pid.unwrap().into(), 8 * 3600);
    team.enqueue(&["fix"]);
    team.candidate("fix");
    cluster.stop("replica-1", Signal::KILL);
    cluster.restart();
    assert_eq!(team.ejection("fix")["cause"], "deadline");
}

#[test]
fn a_clock_that_was_behind_for_a_moment_does_not_shorten_a_run() {
    if !needs::programs(&["cc"]) {
        return;
    }
    let cluster = with_clocks("--replicas 1 --caches 1 --git-gateways 0");
    let team = crate::queue::Team::start(&cluster, &[("POLICY", &crate::queue::policy(""))]);
    team.prepare("fix", &[("a", "")]);
    team.land_outside(&[("other", "")]);
    team.enqueue(&["fix"]);
    team.candidate("fix");
    let deadline = || team.ada.draft("fix")["queue"]["deadline"].take();
    let first = deadline();
    for offset_s in [-7200, 0] {
        set_clock(&cluster, cluster.node("replica-1").pid.unwrap().into(), offset_s);
        team.endorse("fix", "d1");
        wait_until("the deadline follows the clock", || (deadline() == first) == (offset_s == 0));
    }
}

#[test]
fn a_run_that_begins_under_a_clock_that_is_behind_keeps_its_deadline() {
    if !needs::programs(&["cc"]) {
        return;
    }
    let cluster = with_clocks("--replicas 1 --caches 1 --git-gateways 0");
    let team = crate::queue::Team::start(&cluster, &[("POLICY", &crate::queue::policy(""))]);
    team.prepare("fix", &[("a", "")]);
    team.land_outside(&[("other", "")]);
    let leader = cluster.node("replica-1").pid.unwrap().into();
    set_clock(&cluster, leader, -7200);
    team.enqueue(&["fix"]);
    team.candidate("fix");
    let deadline = || team.ada.draft("fix")["queue"]["deadline"].as_i64().expect("the run goes on");
    let first = deadline();
    set_clock(&cluster, leader, 0);
    wait_until("the deadline follows the clock", || (deadline() - first - 7200).abs() < 5);
}

#[test]
fn a_clock_that_jumps_past_a_tokens_expiry_neither_lands_nor_cancels_its_submit() {
    if !needs::programs(&["cc"]) {
        return;
    }
    let cluster = with_clocks("--replicas 1 --caches 1 --git-gateways 0");
    cluster.land("Start", &[("POLICY", "approvals = 1")]);
    let submit =
        "export TRUNKLINE_TOKEN=$(trunkline token create --name ada --role land --expires-in 1h)
        trunkline checkout work --method plain; cd work; touch a
        trunkline draft save -m Fix; trunkline submit --wait";
    cluster.shell(submit).ok();
    let leader = cluster.node("replica-1").pid.unwrap().into();
    set_clock(&cluster, leader, 7200);
    cluster.run("review d1 --approve").ok();
    wait_until("the leader has looked at the submit", || {
        cluster.shell("grep -rq --include '*log' 'clock has jumped' cluster").code() == 0
    });
    assert_eq!(cluster.run("head").ok(), "1\n");
    set_clock(&cluster, leader, 0);
    wait_until("the draft lands", || cluster.run("head").ok() == "2\n");
}

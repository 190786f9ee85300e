//! The scripts in `docs/examples`, which users copy and run with nobody watching.

use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::os::unix::process::CommandExt;
use std::process::Command;
use std::thread;

use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::json;

use crate::harness::{Cluster, Running, repository, wait_until};
use crate::review::Person;

fn example(cluster: &Cluster, name: &str) -> Command {
    cluster.command(repository().join("docs/examples").join(name))
}

/// The example's whole pipeline, which ends with the test.
struct Runner(Running);

impl Runner {
    fn start(command: &mut Command) -> Self {
        Runner(Running::start(command.process_group(0)))
    }

    fn expect_failure(&mut self) {
        wait_until("the runner exits", || self.0.child.try_wait().unwrap().is_some());
        assert!(!self.0.child.wait().unwrap().success());
    }
}

impl Drop for Runner {
    fn drop(&mut self) {
        let _ = kill_process_group(Pid::from_child(&self.0.child), Signal::KILL);
    }
}

#[test]
fn the_ci_runner_tests_each_land_once_across_restarts() {
    let cluster = Cluster::with("--replicas 1");
    let start = || {
        let mut runner = cluster.command(repository().join("docs/examples/ci-runner"));
        Runner(Running::start(
            runner.args(["ci", "grep -q good app/code", "app/"]).process_group(0),
        ))
    };
    cluster.write("ci/tested", "0");
    let runner = start();
    cluster.land("Good", &[("app/code", "good")]);
    assert_eq!(runner.0.next_line(), "1 passed");
    cluster.stop("cache-1", Signal::KILL);
    cluster.land("Bad", &[("app/code", "bad")]);
    assert_eq!(runner.0.next_line(), "2 failed");
    drop(runner);
    cluster.land("Elsewhere", &[("other", "text")]);
    cluster.land("Fixed", &[("app/code", "good again")]);
    let runner = start();
    assert_eq!([runner.0.next_line(), runner.0.next_line()], ["3 failed", "4 passed"]);
}

#[test]
fn an_agent_proposes_a_draft_that_ci_tests_and_an_owner_approves() {
    let cluster = Cluster::small();
    let policy = "owners = [\"owner\"]\napprovals = 1\n[check.test]\nby = \"ci\"\n";
    cluster.land("Start", &[("app/POLICY", policy), ("app/code", "good\n")]);
    let [agent, ci, owner] = ["agent", "ci", "owner"].map(|name| {
        let made = cluster.run(&format!("token create --name {name} --role land --json")).json();
        made["token"].as_str().unwrap().to_owned()
    });
    let start_runner = || {
        let mut runner = cluster.command(repository().join("docs/examples/draft-runner"));
        runner.args(["ci", "test", "grep -q good app/code", "app/"]).env("TRUNKLINE_TOKEN", &ci);
        Runner(Running::start(runner.process_group(0)))
    };
    let propose = |text: &str| {
        let script = repository().join("docs/examples/propose");
        let propose = format!("TRUNKLINE_TOKEN={agent} {} 'fix #1' app/code Fix", script.display());
        cluster.shell(&format!("echo {text} | {propose}")).ok()
    };
    let runner = start_runner();
    assert_eq!([propose("bad"), runner.0.next_line()], ["d1\n", "d1 fail"]);
    cluster.stop("cache-1", Signal::KILL);
    cluster.restart();
    assert_eq!([propose("good again"), runner.0.next_line()], ["d2\n", "d2 pass"]);
    assert_eq!(cluster.run("head").ok(), "1\n");
    cluster.run(&format!("review d2 --approve --token {owner}")).ok();
    wait_until("the draft lands", || cluster.run("cat app/code").ok() == "good again\n");
}

#[test]
fn racing_curl_scripts_each_land_their_line_once() {
    let cluster = Cluster::with("--replicas 1 --caches 1 --tls");
    let script = repository().join("docs/examples/append-line");
    let start =
        |n| Running::start(cluster.command(&script).args(["a b/#1.md", &format!("line {n}")]));
    let writers: Vec<_> = (0..6).map(start).collect();
    let mut expected: Vec<_> = writers.iter().map(Running::next_line).zip(0..).collect();
    expected.sort();
    let lines: String = expected.iter().map(|(_, n)| format!("line {n}\n")).collect();
    assert_eq!(cluster.run("cat 'a b/#1.md'").ok(), lines);
    assert_eq!(cluster.run("head").ok(), "6\n");
}

#[test]
fn the_curl_script_keeps_a_files_mode_and_bytes() {
    let cluster = Cluster::small();
    let old = json!([{"path": "bin/run", "base64": "/wo=", "mode": "exec"}]);
    cluster.land_changes("Start", old);
    let mut script = cluster.command(repository().join("docs/examples/append-line"));
    assert_eq!(cluster.finish(script.args(["bin/run", "more"])).ok(), "2\n");
    assert_eq!(cluster.run("cat bin/run").output.stdout, b"\xff\nmore\n");
    assert_eq!(cluster.run("cat bin/run --json").json()["mode"], "exec");
}

#[test]
fn the_curl_script_ends_a_last_line_that_has_no_end() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("list", "one\ntwo")]);
    cluster.finish(example(&cluster, "append-line").args(["list", "three"])).ok();
    assert_eq!(cluster.run("cat list").ok(), "one\ntwo\nthree\n");
}

/// Relays connections to a node, and breaks each after 20,000 bytes of answers. Gives its URL.
fn link_that_breaks_downloads(node_url: &str) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let node = node_url.trim_start_matches("http://").to_owned();
    let relay = |from: TcpStream, mut to: TcpStream, byte_count| {
        thread::spawn(move || {
            let _ = io::copy(&mut from.take(byte_count), &mut to);
            let _ = to.shutdown(Shutdown::Both);
        })
    };
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&node).unwrap();
            relay(client.try_clone().unwrap(), server.try_clone().unwrap(), u64::MAX);
            relay(server, client, 20_000);
        }
    });
    url
}

#[test]
fn the_curl_script_lands_nothing_after_a_broken_download() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("NEWS.md", &"An entry\n".repeat(5_000))]);
    cluster.write("home/.curlrc", "retry-delay = 1\n");
    let mut script = example(&cluster, "append-line");
    script.env("TRUNKLINE_URL", link_that_breaks_downloads(&cluster.node("cache-1").url));
    assert_eq!(cluster.finish(script.args(["NEWS.md", "One more"])).code(), 1);
    assert_eq!(cluster.run("head").ok(), "1\n");
}

#[test]
fn a_proposal_keeps_the_files_mode() {
    let cluster = Cluster::small();
    let executable = json!({"path": "bin/run", "text": "old", "mode": "exec"});
    let link = json!({"path": "link", "text": "bin/run", "mode": "symlink"});
    cluster.land_changes("Start", json!([executable, link]));
    let propose = |id, path| cluster.finish(example(&cluster, "propose").args([id, path, "Fix"]));
    for (id, path, mode) in [("edit", "bin/run", "exec"), ("add", "new/file", "file")] {
        propose(id, path).ok();
        assert_eq!(cluster.run(&format!("cat {path} --json")).json()["mode"], mode);
    }
    assert_eq!(propose("retarget", "link").code(), 1);
}

#[test]
fn the_ci_runner_exits_when_a_checkout_fails_for_good() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/code", "good")]);
    cluster.write("ci/tested", "0");
    cluster.write("not-a-folder", "");
    let mut command = example(&cluster, "ci-runner");
    command.env("TRUNKLINE_CACHE_DIR", cluster.path("not-a-folder"));
    Runner::start(command.args(["ci", "true", "app/"])).expect_failure();
    assert_eq!(cluster.read("ci/tested"), "0");
}

fn start_draft_runner(cluster: &Cluster, job: &str) -> Runner {
    let mut command = example(cluster, "draft-runner");
    command.env("TRUNKLINE_TOKEN", Person::named(cluster, "ci").token);
    Runner::start(command.args(["ci", "test", job, "app/"]))
}

const POLICY_WITH_CHECK: (&str, &str) = ("app/POLICY", "[check.test]\nby = 'ci'\n");

#[test]
fn the_runners_go_on_after_a_job_that_deletes_the_state_folder() {
    const JOB: &str = "rm -r .trunkline && chmod a-w app";
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/code", "good")]);
    cluster.land("Policy", &[POLICY_WITH_CHECK]);
    cluster.write("lands/tested", "0");
    let runner = Runner::start(example(&cluster, "ci-runner").args(["lands", JOB, "app/"]));
    assert_eq!([runner.0.next_line(), runner.0.next_line()], ["1 passed", "2 passed"]);

    let save = "echo $n > app/new; trunkline draft save -m Draft";
    let drafts = format!("for n in 1 2; do trunkline checkout $n; (cd $n; {save}); done");
    cluster.shell(&format!("set -e; {drafts}")).ok();
    let runner = start_draft_runner(&cluster, JOB);
    assert_eq!([runner.0.next_line(), runner.0.next_line()], ["d1 pass", "d2 pass"]);
    cluster.shell("chmod -R u+w lands ci").ok();
}

#[test]
fn the_draft_runner_tests_candidates_and_skips_those_that_are_replaced() {
    let cluster = Cluster::small();
    let team = crate::queue::Team::start(&cluster, &[("POLICY", &crate::queue::policy(""))]);
    for id in ["cancelled", "one", "two"] {
        team.prepare(id, &[(&format!("app/{id}"), "1")]);
    }
    team.land_outside(&[("app/other", "1")]);
    team.enqueue(&["cancelled"]);
    team.candidate("cancelled");
    cluster.run("submit cancelled --cancel").ok();
    team.enqueue(&["one", "two"]);
    let runner = start_draft_runner(&cluster, "! ls app/one app/two");
    let results = ["d1 pass", "d2 pass", "d3 pass", "c2 pass", "c3 fail"];
    assert_eq!(results.map(|_| runner.0.next_line()), results);
    assert_eq!(team.ejection("two")["cause"], "failed");
    assert_eq!(team.ada.draft("one")["checks"][1]["guard"], json!(["app"]));
}

#[test]
fn the_draft_runner_passes_only_the_check_of_its_own_project() {
    let cluster = Cluster::small();
    let others =
        [("billing/POLICY", POLICY_WITH_CHECK.1), ("web/POLICY", "check.web-test.by = 'ci'")];
    cluster.land("Start", &[POLICY_WITH_CHECK, others[0], others[1]]);
    cluster.run("branch create stable").ok();
    let admin = Person::admin(&cluster);
    admin.save("other", &[("billing/src/a", "new"), ("web/a", "new")]);
    admin.save("both", &[("app/a", "new"), ("billing/a", "new")]);
    admin.save_with("fix", &[("app/a", "new")], json!({"branch": "stable", "base": 0})).ok();
    let runner = start_draft_runner(&cluster, "true");
    assert_eq!([runner.0.next_line(), runner.0.next_line()], ["d2 pass", "d3 pass"]);
    assert_eq!(admin.own_needs("both"), ["check of billing/a from ci"]);
}

#[test]
fn the_draft_runner_passes_no_unseen_file_although_only_one_policy_defines_its_check() {
    for policy in ["POLICY", "billing/POLICY"] {
        let cluster = Cluster::small();
        cluster.land("Start", &[(policy, POLICY_WITH_CHECK.1)]);
        let admin = Person::admin(&cluster);
        let lower = admin.save("other", &[("billing/a", "new")]);
        admin.save("both", &[("app/a", "new"), ("billing/b", "new")]);
        admin.save_on(&lower, "stacked", &[("app/a", "new"), ("billing/c", "new")]);
        let runner = start_draft_runner(&cluster, "true");
        assert_eq!([runner.0.next_line(), runner.0.next_line()], ["d2 pass", "d3 pass"]);
        for id in ["other", "both", "stacked"] {
            assert_eq!(admin.own_needs(id).len(), 1, "{id} beneath {policy}");
        }
    }
}

#[test]
fn the_draft_runner_passes_its_own_check_of_a_draft_with_other_files_of_any_name() {
    let cluster = Cluster::small();
    cluster.land("Start", &[POLICY_WITH_CHECK]);
    let admin = Person::admin(&cluster);
    let paths: [&[u8]; 3] = [b"docs/a", b"caf\xe9/a", b"-p/two\nlines"];
    let runner = start_draft_runner(&cluster, "true");
    for (number, path) in (1..).zip(paths) {
        let path = base64::Engine::encode(&base64::prelude::BASE64_STANDARD, path);
        let changes =
            json!([{"path": "app/a", "text": "new"}, {"path_base64": path, "text": "new"}]);
        let body = json!({"base": 1, "message": "Odd", "changes": changes});
        admin.send("PUT", &format!("/v1/draft/odd-{number}"), &body).ok();
        assert_eq!(runner.0.next_line(), format!("d{number} pass"));
        assert_eq!(admin.own_needs(&format!("odd-{number}")), [""; 0]);
    }
}

#[test]
fn the_draft_runner_repeats_a_job_whose_result_it_could_not_report() {
    let cluster = Cluster::small();
    cluster.land("Start", &[POLICY_WITH_CHECK]);
    let job = "touch ../../started; until [ -e ../../go ]; do sleep 0.05; done";
    let mut runner = start_draft_runner(&cluster, job);
    Person::admin(&cluster).save("fix", &[("app/code", "new")]);
    wait_until("the job starts", || cluster.path("started").exists());
    cluster.run("token revoke ci").ok();
    cluster.write("go", "");
    runner.expect_failure();
    assert_eq!(start_draft_runner(&cluster, job).0.next_line(), "d1 pass");
}

#[test]
fn the_draft_runner_goes_on_with_another_cache_and_exits_without_a_token() {
    let cluster = Cluster::with("--replicas 1");
    cluster.land("Start", &[POLICY_WITH_CHECK]);
    let mut runner = start_draft_runner(&cluster, "true");
    cluster.stop("cache-1", Signal::TERM);
    Person::admin(&cluster).save("fix", &[("app/code", "new")]);
    assert_eq!(runner.0.next_line(), "d1 pass");
    cluster.run("token revoke ci --no-wait").ok();
    runner.expect_failure();
}

#[test]
fn the_runners_refuse_the_state_of_another_trunk() {
    let (old, restored) = (Cluster::small(), Cluster::small());
    let runners =
        [("ci-runner", &["true"][..], "1 passed"), ("draft-runner", &["test", "true"], "d1 pass")];
    old.land("Start", &[("app/POLICY", "[check.test]\nby = 'admin'\n")]);
    Person::admin(&old).save("fix", &[("app/code", "new")]);
    old.write("ci-runner/tested", "0");
    for (name, arguments, first_line) in runners {
        let start =
            |cluster| Runner::start(example(cluster, name).arg(old.path(name)).args(arguments));
        assert_eq!(start(&old).0.next_line(), first_line);
        start(&restored).expect_failure();
    }
}

#[test]
fn the_draft_runner_passes_over_drafts_that_cannot_take_its_result() {
    let cluster = Cluster::small();
    cluster.land("Start", &[POLICY_WITH_CHECK, ("other/POLICY", "[check.test]\nby = 'them'\n")]);
    let admin = Person::admin(&cluster);
    admin.save("abandoned", &[("app/code", "1")]);
    admin.act("abandoned", "abandon", json!({})).ok();
    admin.save("theirs", &[("other/code", "2")]);
    admin.save("ours", &[("app/code", "3")]);
    assert_eq!(start_draft_runner(&cluster, "true").0.next_line(), "d3 pass");
}

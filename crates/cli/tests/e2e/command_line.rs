//! The commands that read the trunk, and what all commands have in common.

use insta::assert_snapshot;
use rustix::process::Signal;
use serde_json::json;

use crate::harness::{Cluster, Running, Sandbox, repository};

fn with_history() -> Cluster {
    let cluster = Cluster::small();
    cluster.land(
        "Start\n\nWith a body.",
        &[("README", "hello\n"), ("src/a.rs", "a"), ("src/b.rs", "b")],
    );
    let changes = json!([
        {"path": "run", "base64": "AP8=", "mode": "exec"},
        {"path_base64": "b2Rk/w==", "text": "x"},
        {"path": "src/b.rs", "delete": true},
    ]);
    cluster.land_changes("Clear the screen \u{1b}[2J", changes);
    cluster
}

#[test]
fn the_version_names_the_release_and_the_commit() {
    let printed = Sandbox::new().run("--version").ok();
    let prefix = concat!("trunkline ", env!("CARGO_PKG_VERSION"), " (");
    let commit = printed.strip_prefix(prefix).and_then(|rest| rest.strip_suffix(")\n")).unwrap();
    let is_hash = commit.len() >= 8 && commit.chars().all(|digit| digit.is_ascii_hexdigit());
    assert_eq!(is_hash, repository().join(".git").exists(), "{printed}");
}

#[test]
fn reading_the_trunk() {
    let cluster = with_history();
    let script = "for line in head ls 'ls -l src/ --at 1' 'cat README' log 'log src/b.rs -n 1' 'log README'; do
        echo \"$ trunkline $line\"; trunkline $line
    done";
    insta::with_settings!({filters => vec![(r"\d{4}-\d\d-\d\d \d\d:\d\d", "[TIME]")]}, {
        assert_snapshot!(cluster.shell(script), @r"
        $ trunkline head
        2
        $ trunkline ls
        README
        odd�
        run
        src/
        $ trunkline ls -l src/ --at 1
                   1  a.rs
                   1  b.rs
        $ trunkline cat README
        hello
        $ trunkline log
        2  [TIME]  admin  Clear the screen \u{1b}[2J
        1  [TIME]  admin  Start
        $ trunkline log src/b.rs -n 1
        2  [TIME]  admin  Clear the screen \u{1b}[2J
        $ trunkline log README
        1  [TIME]  admin  Start
        ");
        assert_snapshot!(cluster.run("show 2"), @r"
        Land 2
        Change id: change-2
        Author:    admin
        Date:      [TIME] UTC

            Clear the screen \u{1b}[2J

        written odd�
        written run
        deleted src/b.rs
        ");
    });
    assert_eq!(cluster.run("cat run").output.stdout, [0, 255]);
}

#[test]
fn json_is_that_of_the_http_api() {
    let cluster = with_history();
    let over_http = |path| cluster.get("cache-1", path).json();
    assert_eq!(cluster.run("show 2 --json").json(), over_http("/v1/changeset/2"));
    assert_eq!(cluster.run("ls --json").json()["entries"], over_http("/v1/tree/2/")["entries"]);
    assert_snapshot!(cluster.run("cat run --json"), @r#"{"base64":"AP8=","mode":"exec","seq":2,"size":2}"#);
    assert_snapshot!(cluster.run("cat src --json"), @r#"
    {"error":"not_found","hints":["`trunkline ls FOLDER` shows what there is"],"message":"there is no file \"src\" at 2","retryable":false}
    [exit 1]
    "#);
    assert_snapshot!(cluster.run("ls README"), @r#"
    [stderr]
    Error: there is no folder "README" at 2
    [exit 1]
    "#);
}

#[test]
fn usage_errors_exit_2_also_as_json() {
    let sandbox = Sandbox::new();
    assert_snapshot!(sandbox.run("cat ../up"), @r#"
    [stderr]
    Error: "../up" is not a valid path: it may not contain `.` or `..`
    [exit 2]
    "#);
    assert_snapshot!(sandbox.run("backout x..y --json"), @r#"
    {"error":"invalid","hints":["see `trunkline --help`"],"message":"invalid value 'x..y' for '<N>': write a trunk number, `head`, a tag, a branch or `BRANCH@2`","retryable":false}
    [exit 2]
    "#);
    assert_eq!(sandbox.run("--json").error_json(2)["error"], "invalid");
    assert!(sandbox.run("completions bash").ok().contains("--paths-from"));
}

#[test]
fn the_help_lists_every_command_once_under_who_needs_it() {
    use clap::CommandFactory;
    let sandbox = Sandbox::new();
    for help in [sandbox.run("--help").ok(), sandbox.run("-h").ok(), sandbox.run("help").ok()] {
        let group = |title| help.split("\n\n").find(|group| group.starts_with(title)).unwrap();
        assert!(group("Make a change (developers):").contains("\n  land "), "{help}");
        assert!(group("Run a cluster (operators):").contains("\n  backup "), "{help}");
        assert!(help.contains("--token") && help.lines().all(|line| line.len() <= 100), "{help}");
        for command in trunkline::Cli::command().get_subcommands() {
            let count = help.matches(&format!("\n  {} ", command.get_name())).count();
            assert_eq!(count, usize::from(!command.is_hide_set()), "{}", command.get_name());
        }
    }
}

#[test]
fn flags_beat_variables_which_beat_the_file() {
    let mut sandbox = Sandbox::new();
    let url = |sandbox: &Sandbox, flags| {
        sandbox.run(&format!("config --json {flags}")).json()["url"].clone()
    };
    sandbox.write("home/.config/trunkline/config.toml", "url = 'http://file'\nca = 'ca.pem'");
    assert_snapshot!(sandbox.run("config"), @r#"
    ca = "$ROOT/home/.config/trunkline/ca.pem"
    cache_dir = "$ROOT/cache"
    has_token = false
    url = "http://file"
    "#);
    sandbox.set_variable("TRUNKLINE_URL", "http://a, http://b");
    assert_eq!(url(&sandbox, ""), "http://a,http://b");
    assert_eq!(url(&sandbox, "--url http://flag"), "http://flag");
    sandbox.write("home/.config/trunkline/config.toml", "ulr = 1");
    assert_snapshot!(sandbox.run("config"), @"
    [stderr]
    Error: cannot use the settings in $ROOT/home/.config/trunkline/config.toml: unknown field `ulr`, expected one of `url`, `token`, `cache_dir`, `cache_bytes`, `cache_memory_bytes`, `peer_address`, `daemon`, `ca`
    [exit 2]
    ");
}

#[test]
fn a_reader_that_leaves_is_no_error_and_a_full_disk_is() {
    let cluster = Cluster::small();
    cluster.land("Large", &[("large", &"line\n".repeat(500_000))]);
    assert_snapshot!(cluster.shell("trunkline cat large | head -n 1"), @"line");
    assert_snapshot!(cluster.shell("trunkline head >/dev/full"), @"
    [stderr]
    Error: cannot write the output: No space left on device (os error 28)
    [exit 1]
    ");
}

#[test]
fn a_terminal_gets_colour_and_a_pager() {
    let cluster = with_history();
    let on_terminal = |line: &str| {
        let script = format!(
            "env -u NO_COLOR -u CLICOLOR TERM=xterm PAGER='sed s/^/paged:/' script -qec '{line}' /dev/null"
        );
        cluster.shell(&script).ok()
    };
    assert!(on_terminal("trunkline log").starts_with("paged:\u{1b}["));
    assert!(on_terminal("trunkline log --no-pager --color never").starts_with("2  "));
    assert!(on_terminal("trunkline log --json").starts_with('{'));
}

#[test]
fn a_path_in_an_error_cannot_command_the_terminal() {
    let cluster = Cluster::small();
    cluster.run("checkout work").ok();
    cluster.land("Theirs", &[("clear\u{1b}[2J", "theirs")]);
    cluster.write("work/clear\u{1b}[2J", "ours");
    let refusal = cluster.run_in("work", "land -m Ours").to_string();
    assert!(refusal.contains(r"clear\u{1b}[2J (touched by 1)"), "{refusal:?}");
}

#[test]
fn watch_misses_nothing_while_nodes_fail() {
    let cluster = Cluster::start();
    cluster.land("First", &[]);
    let watch = Running::start(&mut cluster.trunkline("watch --json --from 1"));
    let next =
        || serde_json::from_str::<serde_json::Value>(&watch.next_line()).unwrap()["seq"].clone();
    assert_eq!(next(), 1);
    for node in ["cache-1".to_owned(), "cache-2".to_owned(), cluster.leader()] {
        cluster.stop(&node, Signal::KILL);
        let seq = cluster.land("Next", &[]);
        assert_eq!(next(), seq);
        cluster.restart();
    }
}

#[test]
fn without_a_quorum_head_exits_75_and_names_what_can_be_read() {
    let cluster = Cluster::with("--caches 1");
    cluster.land("First", &[("a", "one")]);
    cluster.run("cat a").ok();
    for replica in ["replica-1", "replica-2"] {
        cluster.stop(replica, Signal::KILL);
    }
    let error = cluster.run("head --json").error_json(75);
    assert_eq!((&error["error"], &error["retryable"]), (&json!("unavailable"), &json!(true)));
    assert_eq!(error["seq"], 1);
    assert_eq!(cluster.run("cat a --at 1").ok(), "one");
}

/// A lone replica has no peer to tell it that its disk went back, so only the client can know.
#[test]
fn the_head_never_goes_back_from_one_command_to_the_next() {
    let cluster = Cluster::with("--replicas 1 --caches 0");
    let while_down = |script| {
        cluster.stop("replica-1", Signal::TERM);
        cluster.shell(script).ok();
        cluster.restart();
    };
    cluster.land("First", &[]);
    while_down("cp -a cluster/replica-1/data old; cp -a cluster/blobs/positions old-positions");
    cluster.land("Second", &[]);
    assert_eq!(cluster.run("head").ok(), "2\n");
    // With the blob store's newer record of the log, the replica would notice its older disk by itself.
    while_down(
        "rm -r cluster/replica-1/data cluster/blobs/positions; mv old cluster/replica-1/data
         mv old-positions cluster/blobs/positions",
    );
    assert_eq!(cluster.run("head --cache-dir cache-new").ok(), "1\n");
    assert_eq!(cluster.run("head --json").error_json(1)["error"], "wrong_trunk");
}

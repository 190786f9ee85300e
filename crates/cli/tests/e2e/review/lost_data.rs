//! Drafts after `cluster accept-data-loss` or a restore has lost the newest of them.

use std::time::UNIX_EPOCH;

use rustix::process::Signal;
use serde_json::json;
use trunkline_model::{Mode, pack_content};
use trunkline_store::BlobStore;

use super::{Person, changes};
use crate::backups::destroy_and_restore;
use crate::harness::{Cluster, Running, relay_until_word, wait_until};

/// Lands a policy, and then stops `replica-1`, which will never hear of what follows.
pub fn stop_the_survivor(cluster: &Cluster) {
    let seq = cluster.land("Policy", &[("lib/POLICY", "owners = ['olga']")]);
    wait_until("the survivor has the newest feature level and the land", || {
        let status = cluster.run("cluster status --dir cluster --json").json();
        let survivor = &status["nodes"][0];
        survivor["feature_level"] == survivor["supported_feature_level"]
            && survivor["head"] == json!(seq)
    });
    cluster.stop("replica-1", Signal::TERM);
}

pub fn accept_the_loss(cluster: &Cluster) -> Running {
    ["replica-2", "replica-3"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    continue_alone(cluster, "replica-1")
}

fn start_alone(cluster: &Cluster, survivor: &str) -> Running {
    let survivor = cluster.node(survivor);
    let (program, arguments) = survivor.command.split_first().unwrap();
    Running::start(cluster.command(program).args(arguments))
}

fn continue_alone(cluster: &Cluster, survivor: &str) -> Running {
    let (running, survivor) = (start_alone(cluster, survivor), cluster.node(survivor));
    let command = format!("cluster accept-data-loss --yes --url {}", survivor.url);
    wait_until("the loss is accepted", || cluster.run(&command).code() == 0);
    running
}

/// Accepts the loss of land 2 while this node is paused, and lands the text "new" under that number.
pub fn replace_land_2_unnoticed_by(cluster: &Cluster, node: &str, path: &str) -> Running {
    cluster.signal(node, Signal::STOP);
    let survivor = accept_the_loss(cluster);
    let land = json!({"change_id": "new", "base": 1, "changes": changes(&[(path, "new")])});
    wait_until("it lands", || cluster.post("replica-1", "/v1/land", &land).status == 200);
    cluster.signal(node, Signal::CONT);
    survivor
}

/// Saves other files under the id of a lost draft, and returns the version.
#[track_caller]
fn expect_late_approval_to_miss(cluster: &Cluster, lost: &str) -> String {
    let [ada, olga] = ["ada", "olga"].map(|name| Person::named(cluster, name));
    let new = ada.save("fix", &[("lib/a", &format!("not seen in {lost}"))]);
    let approval = olga.act("fix", "review", json!({"version": lost, "vote": "approve"}));
    assert_ne!(approval.0, 200, "{lost} was approved in place of {new}");
    assert_eq!(ada.submit("fix").needs(), ["approval of lib/a from olga"]);
    new
}

#[test]
fn the_number_of_a_lost_version_is_not_given_to_other_files() {
    let cluster = Cluster::with("--caches 1");
    stop_the_survivor(&cluster);
    let lost = Person::admin(&cluster).save("fix", &[("lib/a", "seen")]);
    let _survivor = accept_the_loss(&cluster);
    expect_late_approval_to_miss(&cluster, &lost);
}

#[test]
fn a_change_that_was_written_on_a_lost_land_does_not_overwrite_its_successor() {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    let ada = Person::named(&cluster, "ada");
    stop_the_survivor(&cluster);
    let base = cluster.land("Lost", &[("a", "lost")]);
    let id_of_base = || ada.get(&format!("/v1/changeset/{base}")).ok()["id"].clone();
    let _survivor = accept_the_loss(&cluster);
    let colleague = Person::named(&cluster, "colleague");
    assert_eq!(colleague.land("new", &[("a", "new")]).ok()["seq"], base);

    let (edit, bare) = ([("a", "lost and edited")], json!({"base": base}));
    ada.land_with("edit", &edit, bare.clone()).refused(409, "wrong_trunk");
    ada.save_with("edit", &edit, bare.clone()).refused(409, "wrong_trunk");
    ada.land_with("edit", &[], json!({"base": base, "unchanged": ["a"]}))
        .refused(409, "wrong_trunk");
    let with_id = |id| json!({"base": base, "base_id": id});
    ada.land_with("edit", &edit, with_id(json!("1".repeat(64)))).refused(409, "wrong_trunk");

    ada.land_with("other-file", &[("b", "1")], bare).ok();
    ada.save_with("draft", &edit, with_id(id_of_base())).ok();
    ada.land_with("edit", &edit, with_id(id_of_base())).ok();
    colleague.land("again", &[("a", "a new token needs no id")]).ok();
}

#[test]
fn a_file_that_only_a_lost_land_has_changed_does_not_pass_as_unchanged() {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    let ada = Person::named(&cluster, "ada");
    stop_the_survivor(&cluster);
    let base = cluster.land("Lost", &[("schema", "lost")]);
    let _survivor = accept_the_loss(&cluster);
    assert_eq!(Person::admin(&cluster).land("new", &[("other", "new")]).ok()["seq"], base);
    let condition = json!({"base": base, "unchanged": ["schema"]});
    ada.land_with("code", &[("code", "for the lost schema")], condition)
        .refused(409, "wrong_trunk");
}

#[test]
fn a_cache_that_cannot_reach_the_survivor_stops_serving_the_lost_lands() {
    let cluster = Cluster::with("--caches 2 --git-gateways 0");
    cluster.stop("cache-2", Signal::TERM);
    cluster.configure("cache-2", "replicas", json!([cluster.node("replica-2").url]));
    let _cache = start_alone(&cluster, "cache-2");
    stop_the_survivor(&cluster);
    let file = format!("/v1/file/{}/a", cluster.land("Lost", &[("a", "lost")]));
    wait_until("the cache serves the land", || cluster.get("cache-2", &file).body == b"lost");
    let _survivor = accept_the_loss(&cluster);
    wait_until("the cache refuses", || cluster.get("cache-2", &file).status == 503);
}

#[test]
fn a_cache_forgets_a_lost_land_that_it_has_read_ahead_of_its_feed() {
    let cluster = Cluster::with("--caches 2 --git-gateways 0");
    // A land's message is in the feed, but not in its view.
    let relay = relay_until_word(&cluster.node("replica-2").url, "Not in the feed");
    cluster.stop("cache-2", Signal::TERM);
    cluster.configure("cache-2", "replicas", json!([relay, cluster.node("replica-1").url]));
    cluster.restart();
    stop_the_survivor(&cluster);
    cluster.land("Not in the feed", &[("a", "lost")]);
    let read = || cluster.get("cache-2", "/v1/file/head/a").body;
    wait_until("the cache serves the land", || read() == b"lost");

    let _survivor = replace_land_2_unnoticed_by(&cluster, "cache-2", "a");
    wait_until("the cache serves the new land", || {
        let text = read();
        assert_ne!(text, b"lost");
        text == b"new"
    });
}

#[test]
fn a_second_loss_counts_as_later_although_its_survivor_has_not_heard_of_the_first() {
    let cluster = Cluster::with("--caches 1");
    stop_the_survivor(&cluster);
    let first = accept_the_loss(&cluster);
    let tokens = [(); 3].map(|()| Person::named(&cluster, "bot").token);
    let first_git_url = cluster.run("git-url").ok();
    drop(first);
    let _second = continue_alone(&cluster, "replica-2");
    cluster.run("token revoke bot").ok();
    let url = cluster.node("replica-2").url;
    for token in tokens {
        let answer = cluster.run(&format!("head --json --url {url} --token {token}")).to_string();
        assert!(answer.contains("unauthenticated"), "{answer}");
    }
    assert_ne!(cluster.run("git-url").ok(), first_git_url);
}

#[test]
fn a_restored_cluster_skips_the_versions_that_its_backup_lacks_and_can_be_restored_in_turn() {
    let cluster = Cluster::small();
    cluster.land("Policy", &[("lib/POLICY", "owners = ['olga']")]);
    cluster.run("backup early").ok();
    let lost = Person::admin(&cluster).save("fix", &[("lib/a", "seen")]);

    let cluster = destroy_and_restore(cluster, "early");
    let after_restore = expect_late_approval_to_miss(&cluster, &lost);
    cluster.run("backup late").ok();

    let cluster = destroy_and_restore(cluster, "late");
    assert_eq!(cluster.run(&format!("cat lib/a --at {after_restore}")).ok(), "not seen in d1");
}

#[test]
fn a_cluster_that_is_restored_from_an_empty_backup_skips_the_lost_versions_too() {
    let cluster = Cluster::small();
    cluster.run("backup empty").ok();
    let lost = Person::admin(&cluster).save("fix", &[("a", "seen")]);
    let cluster = destroy_and_restore(cluster, "empty");
    assert_ne!(Person::admin(&cluster).save("fix", &[("a", "not seen")]), lost);
}

/// Whether a loss renumbers a version is a race, so two clusters stand for the drafts before and after.
#[test]
fn a_backup_is_not_continued_if_its_newest_version_differs_although_its_last_event_is_the_same() {
    let clusters = [Cluster::small(), Cluster::small()];
    let [first, second] = &clusters.each_ref().map(Person::admin);
    for (admin, newest) in [(first, "before"), (second, "after")] {
        admin.save("old", &[("a", "1")]);
        admin.save(newest, &[("b", "1")]);
    }
    let backup = format!("backup {}", clusters[0].path("safe").display());
    clusters[0].run(&backup).ok();
    let mut round = 0;
    wait_until("both clusters record a comment with the same time", || {
        round += 1;
        let comment = json!({"version": "d1", "comments": [{"text": format!("Round {round}")}]});
        let times = std::thread::scope(|scope| {
            let send = |admin: &Person| {
                let draft = admin.act("old", "review", comment.clone()).ok();
                let thread = draft["threads"].as_array().unwrap().last().unwrap();
                thread["comments"][0]["time"].as_i64().unwrap()
            };
            let other = scope.spawn(move || send(second));
            (send(first), other.join().unwrap())
        });
        times.0 == times.1
    });
    clusters[0].run(&backup).ok();
    let refusal = clusters[1].run(&backup);
    assert!(refusal.code() == 1 && refusal.to_string().contains("a version d2"), "{refusal}");
}

#[test]
fn a_backup_that_runs_while_a_loss_is_accepted_fails_and_keeps_nothing_that_was_lost() {
    let cluster = Cluster::with("--caches 1 --git-gateways 0");
    stop_the_survivor(&cluster);
    Person::admin(&cluster).save("lost", &[("a", "lost")]);
    cluster.run("backup other").ok();
    cluster.shell("mkdir safe; cp -r other/[0-9a-f][0-9a-f] safe").ok();
    // The backup reads the events, and then waits at this pipe to see whether it has their content.
    let (file, objects) = pack_content(b"lost", Mode::File);
    let pipe = format!("safe/{}", BlobStore::key(file.content.into()));
    cluster.shell(&format!("mkdir -p $(dirname {pipe}); mkfifo {pipe}")).ok();

    let (backup, _survivor) = std::thread::scope(|scope| {
        let backup = scope.spawn(|| cluster.run("backup safe"));
        let writer = std::fs::File::create(cluster.path(&pipe)).unwrap();
        let survivor = accept_the_loss(&cluster);
        Person::admin(&cluster).save("new", &[("a", "new")]);
        std::fs::remove_file(cluster.path(&pipe)).unwrap();
        std::fs::write(cluster.path(&pipe), objects[0].packed()).unwrap();
        drop(writer);
        (backup.join().unwrap(), survivor)
    });
    assert_eq!(backup.code(), 75, "{backup}");
    cluster.run("backup safe").ok();
}

#[test]
fn a_watch_of_drafts_ends_at_a_loss_whether_it_is_open_or_resumed() {
    let cluster = Cluster::with("--caches 1");
    stop_the_survivor(&cluster);
    let admin = Person::admin(&cluster);
    admin.save("lost", &[("a", "1")]);
    let watch = |arguments: &[&str]| {
        let mut curl = cluster.command("curl");
        curl.args(["--silent", "--no-buffer", "--noproxy", "*", "--oauth2-bearer", &admin.token]);
        let url = cluster.node("cache-1").url + "/v1/drafts/watch";
        Running::start(curl.args(arguments).args(["--get", &url]))
    };
    // Gives the next event's id, or else the error that ends the stream.
    let next = |watch: &Running| loop {
        let line = watch.next_line();
        if line.starts_with("id: ") || line.starts_with(": {") {
            return line;
        }
    };
    let start = |arguments: &[&str]| {
        let mut started = None;
        wait_until("the cache reaches a replica", || {
            let watch = watch(arguments);
            started =
                Some((next(&watch), watch)).filter(|it| !it.0.contains(r#""retryable":true"#));
            started.is_some()
        });
        started.unwrap()
    };
    let (first, open) = start(&["--data", "from=1"]);
    assert_eq!(first, "id: 1");

    let survivor = accept_the_loss(&cluster);
    admin.save("first", &[("a", "2")]);
    admin.save("second", &[("a", "3")]);
    assert!(next(&open).starts_with(": {"), "the open watch skipped a save");
    assert!(start(&["--header", "Last-Event-ID: 1"]).0.contains("wrong_trunk"));
    assert!(start(&["--data", "from=2"]).0.contains("wrong_trunk"));
    let resume = |id: &str| start(&["--header", &id.replace("id: ", "Last-Event-ID: ")]).0;
    let first = start(&["--data", "from=1"]).0;
    let second = resume(&first);
    assert!(first.starts_with("id: 1-1-") && second.starts_with("id: 2-1-"), "{first}, {second}");
    assert!(resume(&first.replace("-1-", "-2-")).contains("wrong_trunk"));

    // Had an older version accepted the first loss, the next survivor would begin the same era again.
    drop(survivor);
    std::fs::remove_dir_all(cluster.path("cluster/blobs/eras")).unwrap();
    let time = second["id: 2-1-".len()..].parse().unwrap();
    wait_until("that second has passed", || UNIX_EPOCH.elapsed().unwrap().as_secs() > time);
    let _survivor = continue_alone(&cluster, "replica-2");
    admin.save("third", &[("a", "4")]);
    admin.save("fourth", &[("a", "5")]);
    assert!(resume(&second).contains("wrong_trunk"));
}

#[test]
fn a_revocation_outlives_the_loss_of_its_log_entry() {
    let cluster = Cluster::with("--caches 0 --git-gateways 0");
    let thief = Person::named(&cluster, "thief");
    stop_the_survivor(&cluster);
    cluster.run("token revoke thief").ok();
    let _survivor = accept_the_loss(&cluster);
    thief.land_with("stolen", &[("a", "0")], json!({"base": 0})).refused(401, "unauthenticated");
    Person::named(&cluster, "thief").land("new", &[("a", "1")]).ok();
}

#[test]
fn a_revoked_administrator_cannot_accept_the_loss_of_their_revocation() {
    let cluster = Cluster::with("--caches 0 --git-gateways 0");
    let boss = Person::named(&cluster, "boss --role admin").token;
    stop_the_survivor(&cluster);
    cluster.run("token revoke boss").ok();
    ["replica-2", "replica-3"].into_iter().for_each(|name| cluster.stop(name, Signal::KILL));
    let _survivor = start_alone(&cluster, "replica-1");
    let url = cluster.node("replica-1").url;
    let command = format!("cluster accept-data-loss --yes --json --url {url} --token {boss}");
    let mut answer = None;
    wait_until("the survivor answers", || answer.insert(cluster.run(&command)).code() != 75);
    assert_eq!(answer.unwrap().error_json(1)["error"], "unauthenticated");
}

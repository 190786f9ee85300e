//! The oldest supported commit, which the file `oldest-supported` names, against the newest code.

use rustix::process::Signal;

use super::version::Version;
use crate::harness::{Cluster, Load, wait_until};
use crate::operations::wait_for_voters;
use crate::review::Person;

/// Upgrades each replica, and then the caches. Writers and CI jobs run throughout, and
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
        upgrade("cache-1");
        upgrade("cache-2");
        cluster.wait_for_newest_feature_level();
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
        trunkline log --oneline --author . | wc -l; trunkline log --oneline --author ^nobody
        cd ../other; echo mine >> a; trunkline land -m Conflicting >&2 || echo exit $?; cd ..
        TRUNKLINE_TOKEN=$(trunkline token create --name ci --role read) trunkline head
        trunkline token revoke ci >&2; trunkline cluster status >&2
        trunkline verify >&2";
    assert_eq!(client.shell(&cluster, script), "two\ntheirs\n400000\none\n3\nexit 3\n3\n");
    Version::newest().shell(&cluster, "trunkline backup safe");
    server.shell(&cluster, "trunkline restore safe --dir restored");
}

#[test]
fn an_old_client_works_with_new_servers() {
    let Some(old) = Version::oldest() else { return };
    client_works_with(&old, &Version::newest());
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
fn the_old_program_runs_a_folder_that_the_new_one_has_rewritten() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --tls");
    new.shell(&cluster, "trunkline init cluster/cluster.toml --dir cluster");
    old.shell(&cluster, "trunkline cluster restart --dir cluster");
}

#[test]
fn up_adds_a_search_node_to_a_cluster_of_the_first_release() {
    let (Some(old), new) = (Version::first_release(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1 --git-gateways 0 --tls");
    old.shell(&cluster, "trunkline checkout work; cd work; echo one > a; trunkline land -m First");
    old.shell(&cluster, "trunkline daemon stop; trunkline down --dir cluster");
    cluster.configure("cache-1", "memory_bytes", 123_456_789);
    new.start_node(&cluster, "cache-1");
    assert_eq!(cluster.run("grep one").ok(), "a:one\n");
    assert!(cluster.read("cluster/cache-1/node.toml").contains("123456789"));
}

/// Its lands have no retry id, so a refusal could not stop a late copy of one.
#[test]
fn a_command_of_the_first_release_is_told_to_upgrade() {
    let Some(old) = Version::first_release() else { return };
    let cluster = Cluster::small();
    for command in ["head", "checkout work", "log"] {
        let said = old.shell(&cluster, &format!("! trunkline {command} 2>&1"));
        assert!(said.contains("upgrade trunkline on the client"), "{command}: {said}");
    }
    old.shell(&cluster, "! trunkline backup safe");
}

#[test]
fn an_old_cache_refuses_a_token_that_is_revoked_by_its_serial() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    let [revoked, newer] = [(); 2].map(|()| cluster.created_token("--name ada --role read"));
    cluster.stop("replica-1", Signal::TERM);
    new.start_node(&cluster, "replica-1");
    cluster.run(&format!("token revoke --serial {}", revoked.1)).ok();
    for node in ["replica-1", "cache-1", "git-1"] {
        wait_until("the node refuses the token", || cluster.read_status(node, &revoked.0) == 401);
        assert_eq!(cluster.read_status(node, &newer.0), 200);
    }
}

/// A job of release 0.1.0 saved no tombstones.
#[test]
fn an_upgraded_backup_job_keeps_the_cleaned_file_in_a_backup_without_tombstones() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    crate::review::evidence::wait_for_strict_rules(&cluster);
    let leak = "trunkline checkout work --method plain; cd work; (seq 900000; echo secret) > large
        trunkline land -m Leak; rm large; trunkline land -m Remove";
    old.shell(&cluster, leak);
    cluster.purge("large", 1);
    cluster.wait_until_erased();
    let clean = "(cd work; seq 900000 > large; trunkline land -m Clean); trunkline backup safe
        rm -r safe/tombstones";
    old.shell(&cluster, clean);
    new.shell(&cluster, "trunkline backup safe; trunkline restore safe --dir restored");
}

/// It reads the drafts with the same calls as a backup.
#[test]
fn an_old_verify_finds_an_upgraded_cluster_sound() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 0 --git-gateways 0");
    Person::admin(&cluster).save("fix", &[("a", "1")]);
    cluster.stop("replica-1", Signal::TERM);
    new.start_node(&cluster, "replica-1");
    crate::review::evidence::wait_for_strict_rules(&cluster);
    cluster.land("After", &[("b", "1")]);
    old.shell(&cluster, "trunkline verify");
}

#[test]
fn the_restore_of_an_old_jobs_backup_heeds_a_later_revocation() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    crate::review::evidence::wait_for_strict_rules(&cluster);
    let version = Person::admin(&cluster).save("fix", &[("a", "1")]);
    Person::named(&cluster, "olga").vote("fix", &version, "approve");
    old.shell(&cluster, "trunkline backup safe");
    new.shell(&cluster, "trunkline cluster restart --dir cluster");
    old.shell(&cluster, "trunkline token revoke olga");
    new.shell(&cluster, "trunkline down --dir cluster; mv cluster/blobs blobs");
    cluster.write("store.toml", "[store]\nfolder = 'blobs'\n");
    let cluster = crate::backups::destroy_and_restore(cluster, "safe --store store.toml");
    assert!(Person::admin(&cluster).draft("fix")["reviews"][0].is_null());
}

#[test]
fn a_delegated_token_that_was_revoked_before_the_upgrade_backs_no_draft() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    cluster.land("First", &[("app/POLICY", "approvals = 1")]);
    let script = "trunkline checkout work; cd work; touch app/a; trunkline draft save -m Fix
        team=$(trunkline token create --name team --role admin --path app)
        bot=$(trunkline token create --name bot --role land --path app --token $team)
        trunkline review d1 --approve --token $bot; trunkline token revoke team/bot";
    old.shell(&cluster, script);
    let is_ready = || cluster.run("draft list").ok().contains("ready");
    assert!(is_ready());
    cluster.stop("replica-1", Signal::TERM);
    new.start_node(&cluster, "replica-1");
    wait_until("the approval is void", || !is_ready());
}

/// The digest covers the order of a command's writes, so even that order must stay.
#[test]
fn old_and_new_replicas_agree_on_the_state_after_audited_commands() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--caches 1 --git-gateways 0");
    cluster.stop("replica-3", Signal::TERM);
    new.start_node(&cluster, "replica-3");
    old.shell(
        &cluster,
        "trunkline token create --name ada --role land; trunkline token revoke ada",
    );
    let count = |what| cluster.metric("replica-3", &format!("trunkline_replica_{what}_total"));
    let audits_before = count("audits");
    wait_until("the replicas have compared their states", || {
        cluster.land("Later", &[]);
        count("rebuilds") > 0 || count("audits") > audits_before + 1
    });
    assert_eq!(count("rebuilds"), 0);
}

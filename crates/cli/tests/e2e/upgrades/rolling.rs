//! The release that the file `oldest-supported` names, beside the newest code.

use super::version::Version;
use crate::git_gateway::for_git;
use crate::harness::{Cluster, Load, wait_until};
use crate::operations::wait_for_voters;
use crate::review::Person;

/// The nodes of a default cluster that come after the replicas, in the order of an upgrade.
const OTHER_NODES: [&str; 4] = ["cache-1", "cache-2", "git-1", "search-1"];

/// Upgrades one node at a time. Writers and CI jobs run throughout, and none may fail. After each
/// node the old command, the old node cache and Git must read what the writers have landed.
/// `place_of_leader` says when the replica that leads at first is upgraded.
fn upgrade_under_load(place_of_leader: usize) {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = for_git(old.start_cluster(""));
    let leader = cluster.leader();
    let mut replicas = cluster.names("replica");
    replicas.retain(|name| *name != leader);
    replicas.insert(place_of_leader, leader);

    let check = |load: &Load| {
        load.wait_for_progress();
        let (seq, files) = load.files();
        old.shell(&cluster, &format!("trunkline checkout old-job --at {seq} load/"));
        let mut lines = String::new();
        for (path, text) in files {
            assert_eq!(cluster.read(&format!("old-job/{path}")), text, "at {seq}");
            lines += &format!("{path}:{text}\n");
        }
        old.shell(&cluster, "trunkline release old-job");
        assert_eq!(old.shell(&cluster, &format!("trunkline grep writer --at {seq}")), lines);
        let by_git = format!(
            "rm -rf clone; git clone -q $GIT/trunk.git clone; cd clone
            git grep writer HEAD~$(($(git rev-list --count HEAD) - {seq})) | cut -d: -f2-"
        );
        assert_eq!(old.shell(&cluster, &by_git), lines, "at {seq}");
    };
    cluster.under_load(|load| {
        let upgrade = |name: &str| {
            new.take_over(&cluster, name);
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
        cluster.wait_for_newest_feature_level();
        check(load);
        OTHER_NODES.into_iter().for_each(upgrade);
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

/// Everyday work by the old command and by Git. It ends with three more lands.
const OLD_WORK: &str = "{
    trunkline checkout $ROUND; cd $ROUND; echo landed > app/$ROUND; trunkline land -m Land
    echo reviewed > rules/$ROUND
    version=$(trunkline draft save -m Draft --json | grep -o '\"d[0-9]*\"' | head -1 | tr -d '\"')
    trunkline review $version --approve --token $OLGA; trunkline check $version test --pass --at $version
    trunkline submit; trunkline pull; cd ..
    git clone -q $GIT/trunk.git:/app.git git-$ROUND; cd git-$ROUND
    echo pushed >> $ROUND; git commit -qam Push; git push -q; cd ../$ROUND; trunkline pull
    trunkline token create --name $ROUND --role read; trunkline token revoke $ROUND
    } >&2; cat app/$ROUND; trunkline cat rules/$ROUND";

#[test]
fn old_commands_and_git_land_and_review_at_every_step_of_an_upgrade() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let mut cluster = for_git(old.start_cluster(""));
    let policy = "owners = ['olga']\n[check.test]\nby = 'admin'";
    cluster.land("Start", &[("app/a", "a\n"), ("rules/POLICY", policy)]);
    let olga = old.shell(&cluster, "trunkline token create --name olga --role land");
    cluster.set_variable("OLGA", olga.trim());
    for name in ["replica-1", "replica-2", "replica-3"].into_iter().chain(OTHER_NODES) {
        new.take_over(&cluster, name);
        if name == "replica-3" {
            cluster.wait_for_newest_feature_level();
        }
        let files = old.shell(&cluster, &format!("ROUND=after-{name}; {OLD_WORK}"));
        assert_eq!(files, "landed\npushed\nreviewed\n", "after {name}");
    }
    assert_eq!(new.shell(&cluster, "trunkline head; trunkline verify >&2"), "22\n");
}

#[test]
fn cluster_restart_upgrades_the_nodes_in_the_documented_order() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("");
    cluster.under_load(|_| new.shell(&cluster, "trunkline cluster restart --dir cluster"));
    let start_time = |name: &str| {
        let process = format!("/proc/{}", cluster.node(name).pid.unwrap());
        new.expect_runs(&cluster, name);
        let stat = std::fs::read_to_string(format!("{process}/stat")).unwrap();
        stat.split(' ').nth(21).unwrap().parse::<u64>().unwrap()
    };
    let order = ["replica-1", "replica-2", "replica-3"].into_iter().chain(OTHER_NODES);
    assert!(order.map(start_time).is_sorted());
    cluster.wait_for_newest_feature_level();
}

#[test]
fn an_old_client_works_with_new_servers() {
    let Some(old) = Version::oldest() else { return };
    let cluster = Cluster::small();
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
    assert_eq!(old.shell(&cluster, script), "two\ntheirs\n400000\none\n3\nexit 3\n3\n");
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
fn an_old_cache_refuses_a_token_that_is_revoked_by_its_serial() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 1");
    let [revoked, newer] = [(); 2].map(|()| cluster.created_token("--name ada --role read"));
    new.take_over(&cluster, "replica-1");
    cluster.run(&format!("token revoke --serial {}", revoked.1)).ok();
    for node in ["replica-1", "cache-1", "git-1"] {
        wait_until("the node refuses the token", || cluster.read_status(node, &revoked.0) == 401);
        assert_eq!(cluster.read_status(node, &newer.0), 200);
    }
}

/// It reads the drafts with the same calls as a backup.
#[test]
fn an_old_verify_finds_an_upgraded_cluster_sound() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--replicas 1 --caches 0 --git-gateways 0");
    Person::admin(&cluster).save("fix", &[("a", "1")]);
    new.take_over(&cluster, "replica-1");
    crate::review::evidence::wait_for_strict_rules(&cluster);
    cluster.land("After", &[("b", "1")]);
    old.shell(&cluster, "trunkline verify");
}

/// The digest covers the order of a command's writes, so even that order must stay.
#[test]
fn old_and_new_replicas_agree_on_the_state_after_audited_commands() {
    let (Some(old), new) = (Version::oldest(), Version::newest()) else { return };
    let cluster = old.start_cluster("--caches 1 --git-gateways 0");
    new.take_over(&cluster, "replica-3");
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

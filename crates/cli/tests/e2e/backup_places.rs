//! The place of a backup belongs to one trunk, and every purge of that trunk waits for it.

use serde_json::{Value, json};

use crate::backups::destroy_and_restore;
use crate::harness::{Cluster, Sandbox, wait_until};
use crate::review::Person;

/// A cluster from the backup `safe`, beside the real one.
fn trial_of(real: &Cluster) -> Cluster {
    let sandbox = Sandbox::new();
    sandbox.run(&format!("restore {} --dir cluster", real.path("safe").display())).ok();
    Cluster::in_sandbox(sandbox, "--replicas 1 --caches 1")
}

#[track_caller]
fn expect_refusal(cluster: &Cluster, command: &str, words: &str) {
    let refusal = cluster.run(command);
    assert!(refusal.code() == 1 && refusal.to_string().contains(words), "{refusal}");
}

#[test]
fn another_trunk_writes_to_a_backup_only_once_it_has_taken_it_over() {
    let real = Cluster::small();
    real.land("First", &[("a", "1")]);
    real.shell("trunkline backup safe; cp -r safe before").ok();
    let (trial, backup) = (trial_of(&real), format!("backup {}", real.path("safe").display()));
    expect_refusal(&trial, &backup, "--take-over");
    trial.run("tag create practice").ok();
    expect_refusal(&trial, &backup, "--take-over");
    real.shell("diff -r safe before; trunkline backup safe").ok();

    trial.run(&format!("{backup} --take-over")).ok();
    trial.run(&backup).ok();
    expect_refusal(&real, &backup, "--take-over");
    expect_refusal(&real, &format!("{backup} --take-over"), "back up to a new place");
}

/// The copy stands for a run of the former trunk that began before the take-over, and has come further.
#[test]
fn a_late_run_of_the_former_trunk_does_not_undo_a_take_over() {
    let old = Cluster::small();
    old.land("First", &[("a", "1")]);
    old.shell("trunkline backup safe; cp -r safe late").ok();
    let (new, backup) = (trial_of(&old), format!("backup {}", old.path("safe").display()));
    new.run("tag create kept").ok();
    new.run(&format!("{backup} --take-over")).ok();
    old.land("Lost", &[("a", "2")]);
    (0..9).for_each(|n| drop(old.created_token(&format!("--name lost-{n} --role read"))));
    old.shell("trunkline backup late; cp -r late/. safe").ok();

    let restored = trial_of(&old);
    assert_eq!(restored.run("cat a --at kept").ok(), "1");
    assert!(!restored.run("audit").ok().contains("lost-"));
    new.run(&backup).ok();
}

#[test]
fn the_audit_stream_of_a_former_trunk_is_never_whole() {
    let old = Cluster::small();
    old.run("backup safe").ok();
    let new = trial_of(&old);
    (0..20).for_each(|n| drop(old.created_token(&format!("--name lost-{n} --role read"))));
    old.run("backup safe").ok();
    let reader = Person::named(&new, "reader --role read").token;
    for flag in ["--take-over", ""] {
        new.run(&format!("backup {} {flag} --token {reader}", old.path("safe").display())).ok();
        assert!(trial_of(&old).run("audit").ok().contains("audit_gap"));
    }
}

fn cluster_with_a_leak() -> Cluster {
    let cluster = Cluster::small();
    cluster.land("Leak", &[("key", "secret")]);
    cluster.land("Clean", &[("key", "none")]);
    cluster
}

/// Waits until the purge waits for no server, and gives the backups that it still waits for.
fn awaited_backups(cluster: &Cluster) -> Vec<Value> {
    let mut status = Value::Null;
    wait_until("the servers have erased the content", || {
        status = cluster.run("purge status --json").json();
        let mut awaited = status["purges"][0]["waiting_for"].as_array().unwrap().iter();
        awaited.all(|name| name.as_str().unwrap().starts_with("backup:"))
    });
    let backups = status["backups"].as_array().cloned().unwrap_or_default();
    assert_eq!(status["purges"][0]["done"], backups.is_empty(), "{status}");
    backups
}

fn awaited_folders(cluster: &Cluster) -> Vec<String> {
    let name = |it: Value| it["location"].as_str().unwrap().rsplit('/').next().unwrap().to_owned();
    let mut names = Vec::from_iter(awaited_backups(cluster).into_iter().map(name));
    names.sort();
    names
}

#[test]
fn a_purge_is_done_only_once_each_backup_has_run_and_then_no_restore_undoes_it() {
    let cluster = cluster_with_a_leak();
    let reader = Person::named(&cluster, "reader --role read").token;
    cluster.run(&format!("backup safe --token {reader}")).ok();
    cluster.shell("trunkline backup other; cp -r safe copy; ln -s safe link").ok();
    cluster.purge("key", 1);
    assert_eq!(awaited_folders(&cluster), ["other", "safe"]);
    cluster.shell("trunkline backup copy; trunkline backup new; trunkline backup ./other/").ok();
    assert_eq!(awaited_folders(&cluster), ["safe"]);
    cluster.run(&format!("backup link --token {reader}")).ok();
    assert!(awaited_folders(&cluster).is_empty());

    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run("cat key --at 1 --json").error_json(1)["error"], "purged");
}

#[test]
fn a_restored_cluster_waits_for_the_backup_that_it_came_from() {
    let cluster = cluster_with_a_leak();
    cluster.land("Leak again", &[("other", "earlier secret")]);
    cluster.land("Clean again", &[("other", "none")]);
    cluster.purge("other", 3);
    cluster.shell("trunkline backup safe; ln -s safe link").ok();
    let cluster = destroy_and_restore(cluster, "link");
    cluster.wait_until_erased();

    cluster.purge("key", 1);
    cluster.wait_until_servers_have_erased();
    let status = cluster.run("purge status --json").json();
    assert_eq!(
        json!([status["purges"][0]["done"], status["purges"][1]["done"]]),
        json!([true, false])
    );
    cluster.run("backup safe --take-over").ok();
    cluster.wait_until_erased();
    let cluster = destroy_and_restore(cluster, "safe");
    assert_eq!(cluster.run("cat key --at 1 --json").error_json(1)["error"], "purged");
}

#[test]
fn only_an_administrator_forgets_a_backup_and_its_next_run_records_it_again() {
    let cluster = cluster_with_a_leak();
    cluster.shell("trunkline backup safe; mv safe away; trunkline backup safe").ok();
    cluster.purge("key", 1);
    cluster.run("backup safe").ok();
    let [away] = &awaited_backups(&cluster)[..] else { panic!("one backup has not run") };
    let forget = format!("purge forget-backup {}", away["id"].as_str().unwrap());
    let ada = Person::named(&cluster, "ada").token;
    expect_refusal(&cluster, &format!("{forget} --token {ada}"), "admin");
    expect_refusal(&cluster, &format!("{forget} 123"), "no backup has the id");
    assert_eq!(awaited_backups(&cluster).len(), 1);
    cluster.run(&forget).ok();
    assert!(awaited_backups(&cluster).is_empty());
    let event = cluster.audit_events("").pop().unwrap();
    assert_eq!(json!([event["kind"], event["id"]]), json!(["backup_forgotten", away["id"]]));

    cluster.shell("mv safe new; mv away safe; trunkline backup safe").ok();
    cluster.purge("key", 1);
    assert!(awaited_backups(&cluster).contains(away));
}

#[test]
fn a_backup_that_cannot_delete_a_purged_content_does_not_confirm() {
    let cluster = cluster_with_a_leak();
    cluster.run("backup safe").ok();
    let object =
        crate::backups::object_file(&cluster, "safe", crate::backups::first_object("secret"));
    std::fs::remove_file(&object).unwrap();
    std::fs::create_dir_all(object.join("obstacle")).unwrap();
    cluster.purge("key", 1);
    expect_refusal(&cluster, "backup safe", "could not be deleted");
    assert_eq!(awaited_folders(&cluster), ["safe"]);
}

/// The purge comes when the run has stored the content, and before it has saved its index.
#[test]
fn a_purge_during_a_run_is_carried_out_by_that_run() {
    let cluster = cluster_with_a_leak();
    cluster.run("tag create read-after-the-lands").ok();
    let object =
        crate::backups::object_file(&cluster, "safe", crate::backups::first_object("secret"));
    let mut has_purged = false;
    crate::backup_moments::back_up_with_changes(&cluster, usize::MAX, || {
        if object.exists() && !std::mem::replace(&mut has_purged, true) {
            cluster.purge("key", 1);
        }
    });
    assert!(has_purged && !object.exists());
    assert!(awaited_backups(&cluster).is_empty());
}

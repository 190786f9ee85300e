//! A candidate is a revision: it is read, prefetched, backed up and expires like a draft's version.

use serde_json::json;

use super::{LINES, Team, cat, policy};
use crate::backups::destroy_and_restore;
use crate::garbage::pass_seven_weeks;
use crate::harness::{Cluster, needs, wait_until};

const MERGED: &str = "A\nb\nc\nd\ne\nf\ng\nh\nI\n";

/// Makes `c1`, which has a merged file that no draft and no land has.
fn with_candidate(cluster: &Cluster) -> Team<'_> {
    let files = [("POLICY", &*policy("merge = ['lock']")), ("lock", LINES), ("gone", "1")];
    let team = Team::start(cluster, &files);
    team.prepare("fix", &[("lock", &LINES.replace('a', "A")), ("gone", "-"), ("src/new", "new")]);
    team.land_outside(&[("lock", &LINES.replace('i', "I"))]);
    team.enqueue(&["fix"]);
    assert_eq!(team.candidate("fix"), "c1");
    team
}

#[test]
fn every_read_accepts_a_candidate_until_it_expires() {
    let cluster = Cluster::small();
    let team = with_candidate(&cluster);
    let checkout = cluster.run("checkout job --at c1 --json").json();
    assert_eq!([&checkout["revision"], &checkout["seq"]], [&json!("c1"), &json!(2)]);
    assert_eq!([cluster.read("job/lock"), cluster.read("job/src/new")], [MERGED, "new"]);
    assert_eq!(cluster.run_in("job", "status --json").json()["revision"], "c1");
    cluster.write("job/lock", "edited");
    assert!(cluster.run_in("job", "land -m No").to_string().contains("shows the candidate c1"));
    cluster.run("release --force job").ok();
    assert_eq!(cluster.run("ls --at c1").ok(), "POLICY\nlock\nsrc/\n");
    assert!(cluster.run("diff --from 2 --to c1").ok().contains("+A"));
    let cache = &cluster.names("cache")[0];
    assert_eq!(cluster.get(cache, "/v1/file/c1/lock").body, MERGED.as_bytes());
    team.ada.get("/v1/tree/c2").refused(404, "not_found");

    team.ada.act("fix", "cancel-submit", json!({})).ok();
    pass_seven_weeks(&cluster, |_| ());
    wait_until("the candidate has expired", || team.ada.get("/v1/tree/c1").0 == 410);
}

#[test]
fn a_mount_shows_a_candidate() {
    if !needs::fuse() {
        return;
    }
    let cluster = Cluster::small();
    with_candidate(&cluster);
    assert_eq!(cluster.run("mount job --at c1 --json").json()["revision"], "c1");
    assert_eq!(cluster.read("job/lock"), MERGED);
    assert!(!cluster.path("job/gone").exists());
}

#[test]
fn a_restore_keeps_the_candidates_and_gives_out_none_of_their_numbers_again() {
    let cluster = Cluster::small();
    let team = with_candidate(&cluster);
    team.report("fix", false);
    team.ejection("fix");
    team.enqueue(&["fix"]);
    team.candidate("fix");
    let events = team.ada.draft("fix")["events"].take();
    cluster.run("backup saved").ok();
    let cluster = destroy_and_restore(cluster, "saved");
    assert_eq!(cat(&cluster, "c2", "lock"), MERGED);
    let team = Team::start(&cluster, &[("other", "1")]);
    assert_eq!(team.ada.draft("fix")["events"], events);
    let version = team.ada.newest("fix");
    team.olga.vote("fix", &version, "approve");
    team.ci.check("fix", "test", &version, true).ok();
    team.enqueue(&["fix"]);
    assert!(team.candidate("fix")[1..].parse::<u64>().unwrap() > 1_000_000_000);
    team.report("fix", true);
    team.landed("fix");
}

#[test]
fn verify_names_a_damaged_file_of_a_candidate_in_a_backup() {
    let cluster = Cluster::small();
    with_candidate(&cluster);
    cluster.run("backup saved").ok();
    cluster.write(&format!("saved/staging/0/{}", crate::backups::first_object(MERGED)), "rot");
    let report = cluster.run("verify --backup saved --json").error_json(1);
    assert!(report["damage"][0].as_str().unwrap().starts_with("\"lock\" of c1: "), "{report}");
}

#[test]
fn a_regional_cache_has_the_contents_of_drafts_and_candidates_before_anybody_asks() {
    let cluster = Cluster::small();
    with_candidate(&cluster);
    let fetched = || cluster.total("cache", "trunkline_cache_upstream_objects_total");
    wait_until("four landed, two saved and one merged content are fetched", || fetched() >= 7);
    assert_eq!([cat(&cluster, "c1", "lock"), cat(&cluster, "d1", "src/new")], [MERGED, "new"]);
    assert_eq!(cluster.total("cache", "trunkline_cache_misses_total"), 0);
}

//! Pushes under a policy, and pushes that save drafts.

use serde_json::{Value, json};

use super::{expect_refusal, small_cluster};
use crate::harness::{Cluster, wait_until};

/// The folder `app` needs the approval of `admin`, and its clone pushes as `ada`.
fn cluster_with_policy() -> Cluster {
    let cluster = small_cluster();
    wait_until("the cluster supports drafts", || {
        cluster.run("cluster status --json").json()["feature_level"].as_u64() >= Some(2)
    });
    cluster.land("Policy", &[("app/POLICY", "owners = [\"admin\"]\napprovals = 1\n")]);
    cluster.land("Start", &[("other/c", "c\n")]);
    let ada = cluster.git_url("git-1", &cluster.new_token("--name ada --role land"));
    cluster.shell(&format!("git clone -q {ada}/trunk.git:/app.git")).ok();
    cluster
}

/// Pushes for review, and gives the id and the version of each draft.
fn push_for_review(cluster: &Cluster, before: &str) -> Vec<(String, String)> {
    let output = cluster.in_app(&format!("{before}; git push origin HEAD:refs/for/main 2>&1")).ok();
    let lines = output.lines().filter_map(|line| line.strip_prefix("remote: Saved the draft "));
    let pairs =
        lines.filter_map(|line| line.trim_end_matches([' ', '.']).split_once(" as version "));
    pairs.map(|(id, version)| (id.to_owned(), version.to_owned())).collect()
}

fn post(cluster: &Cluster, id: &str, action: &str, body: Value) -> Value {
    cluster.post("cache-1", &format!("/v1/draft/{id}/{action}"), &body).json()
}

#[test]
fn a_push_that_the_policy_forbids_shows_what_it_needs() {
    let cluster = cluster_with_policy();
    insta::assert_snapshot!(cluster.in_app("save a mine; git push 2>&1 | sed 's/ *$//'"), @r#"
    remote: The policy does not let this change land yet:
    remote: - "app/a" needs 1 approval from an owner who is not an author (admin)
    remote: Ask for review with `git push origin HEAD:refs/for/main`.
    To http://127.0.0.1:$PORT+3/trunk.git:/app.git
     ! [remote rejected] main -> main (policy: "app/a" needs 1 approval from an owner who is not an author (admin))
    error: failed to push some refs to 'http://127.0.0.1:$PORT+3/trunk.git:/app.git'
    [exit 1]
    "#);
    assert_eq!(cluster.head_seq(), 2);
}

#[test]
fn a_push_for_review_saves_drafts_that_keep_their_ids_and_land_once_approved() {
    let cluster = cluster_with_policy();
    let first = push_for_review(
        &cluster,
        "save a 1; save a 2; head -c 3000000 /dev/urandom > large; save b 3",
    );
    assert_eq!((first.len(), cluster.head_seq()), (3, 2));
    assert_eq!(push_for_review(&cluster, "true"), first);
    let as_branch = cluster.in_app("git push origin HEAD:refs/heads/review/x 2>&1").ok();
    assert!(as_branch.contains(&first[2].0), "{as_branch}");

    let amended = push_for_review(&cluster, "echo 4 > b; git commit -qa --amend --no-edit");
    assert_eq!((&amended[..2], &amended[2].0), (&first[..2], &first[2].0));
    assert_ne!(amended[2].1, first[2].1);

    for (id, version) in &amended {
        post(&cluster, id, "review", json!({"version": version, "vote": "approve"}));
    }
    assert_eq!(post(&cluster, &amended[2].0, "submit", json!({})), json!({"seq": 5}));
    expect_refusal(cluster.in_app("git push origin HEAD:refs/for/main"), "has landed");
    let pulled = cluster.in_app(
        "git pull -q --rebase; git status -sb; cat a b; trunkline cat app/large | cmp - large",
    );
    assert_eq!(pulled.ok(), "## main...origin/main\n2\n4\n");
}

#[test]
fn a_push_replaces_a_colleagues_version_only_if_it_names_that_version() {
    let cluster = cluster_with_policy();
    let [(id, _)] = &push_for_review(&cluster, "save a 1")[..] else { panic!() };
    cluster.land("Meanwhile", &[("other/c", "later\n")]);
    assert!(post(&cluster, id, "rebase", json!({}))["error"].is_null());
    let amend = |text| format!("echo {text} > a; git commit -qa --amend --no-edit");
    assert_eq!(push_for_review(&cluster, &amend(2))[0].0, *id);

    let changes = json!([{"path": "app/a", "text": "2\n"}, {"path": "app/fix", "text": "fix"}]);
    let body = json!({"base": 2, "message": "Fixed", "changes": changes}).to_string();
    let saved =
        cluster.curl("cache-1", &format!("/v1/draft/{id}"), &["-X", "PUT", "--json", &body]);
    let theirs = saved.json()["version"].as_str().unwrap().to_owned();
    let push =
        |flags: &str| cluster.in_app(&format!("git push {flags} origin HEAD:refs/for/main 2>&1"));
    cluster.in_app(&amend(3)).ok();
    for flags in ["", "-o replace=d1"] {
        expect_refusal(push(flags), &format!("admin has saved version {theirs}"));
    }
    let replaced = push(&format!("-o replace={theirs}")).ok();
    assert!(replaced.contains(&format!("It replaces version {theirs}")), "{replaced}");
}

const SAME_COMMIT: &str = "export GIT_AUTHOR_DATE='1700000000 +0000'
    update() { echo $2 > $1; git add -A; git commit -qm Update ${3:-}; }";

#[test]
fn commits_with_one_subject_and_date_and_no_common_file_get_their_own_drafts() {
    let cluster = cluster_with_policy();
    let push = |script: &str| push_for_review(&cluster, &format!("{SAME_COMMIT}; {script}"));
    let first = push("git checkout -qb one origin/main; update a 1");
    let second = push("git checkout -qb two origin/main; update b 1");
    assert_ne!(first[0].0, second[0].0);
    assert_eq!(push("update b 2 --amend")[0].0, second[0].0);
    assert_eq!(push("git checkout -q one; update a 2 --amend")[0].0, first[0].0);
}

#[test]
fn a_commit_that_edits_only_other_lines_than_its_draft_replaces_it_only_on_request() {
    let cluster = cluster_with_policy();
    let [(id, version)] = &push_for_review(&cluster, "save versions $'a 1\\nb 1\\nc 1'")[..] else {
        panic!()
    };
    post(&cluster, id, "review", json!({"version": version, "vote": "approve"}));
    cluster.run(&format!("submit {version}")).ok();
    let commit = |lines: &str| {
        format!(
            "git fetch -q; git reset -q --hard origin/main; printf '%s\\n' {lines} > versions
            git commit -qam Update --date '1700000000 +0000'"
        )
    };
    let push = |lines| push_for_review(&cluster, &commit(lines)).remove(0);
    let (id, _) = push("'a 2' 'b 1' 'c 1'");
    // These amends rewrite the edit, add another one, and drop the first.
    assert_eq!(push("'a 3' 'b 1' 'c 1'").0, id);
    assert_eq!(push("'a 3' 'b 1' 'c 2'").0, id);
    let (same_id, version) = push("'a 1' 'b 1' 'c 2'");
    assert_eq!(same_id, id);

    cluster.in_app(&commit("'a 1' 'b 2' 'c 1'")).ok();
    let push_with =
        |flags: &str| cluster.in_app(&format!("git push {flags} origin HEAD:refs/for/main 2>&1"));
    let option = format!("-o replace={version}");
    expect_refusal(push_with(""), &option);
    let replaced = push_with(&option).ok();
    assert!(replaced.contains(&format!("It replaces version {version}")), "{replaced}");
}

#[test]
fn a_commit_is_not_taken_for_a_draft_that_landed_before_its_base() {
    let cluster = cluster_with_policy();
    let push = |script: &str| push_for_review(&cluster, &format!("{SAME_COMMIT}; {script}"));
    let stack = push("update a 1; update a 2");
    post(&cluster, &stack[0].0, "review", json!({"version": stack[0].1, "vote": "approve"}));
    cluster.run(&format!("submit {}", stack[0].1)).ok();
    let upper = push("git pull -q --rebase; update a 3 --amend");
    assert_eq!(Vec::from_iter(upper.iter().map(|(id, _)| id)), [&stack[1].0]);
}

#[test]
fn a_draft_may_not_hold_a_file_that_git_fsck_refuses() {
    let cluster = cluster_with_policy();
    let push = "save .gitattributes $(printf %03000d 1); git push origin HEAD:refs/for/main";
    expect_refusal(cluster.in_app(push), "line 1 has over 2047 bytes");
}

#[test]
fn a_commit_whose_draft_id_would_name_a_version_gets_the_next_id() {
    let repository = blake3::hash(b"\x01app");
    let pusher = blake3::hash(&[&repository.as_bytes()[..16], b"ada\0ada"].concat());
    let draft_id = |change_id: &str, occurrence: u32| {
        let parts = [&pusher.as_bytes()[..16], &occurrence.to_be_bytes(), change_id.as_bytes()];
        blake3::hash(&parts.concat()).to_hex()[..20].to_owned()
    };
    let names_a_version = |id: String| id.parse::<trunkline_model::VersionNumber>().is_ok();
    let unlucky =
        (0..u32::MAX).map(|n| format!("I{n}")).find(|it| names_a_version(draft_id(it, 1)));
    let unlucky = unlucky.unwrap();

    let cluster = cluster_with_policy();
    let commit = format!("touch a; git add a; git commit -qm Work -m 'Change-Id: {unlucky}'");
    for before in [&commit, "echo more > a; git commit -qa --amend --no-edit"] {
        assert_eq!(push_for_review(&cluster, before)[0].0, draft_id(&unlucky, 2));
    }
}

#[test]
fn reordered_commits_with_one_subject_and_date_keep_their_drafts() {
    let cluster = cluster_with_policy();
    let update = |first, second| {
        format!(
            "git reset -q --hard origin/main; for name in {first} {second}; do
                echo $name | tee $name >> lock; git add -A; git commit -qm Update --date '1700000000 +0000'
            done"
        )
    };
    let before = push_for_review(&cluster, &update("a", "b"));
    let after = push_for_review(&cluster, &update("b", "a"));
    assert_eq!([&after[0].0, &after[1].0], [&before[1].0, &before[0].0]);
}

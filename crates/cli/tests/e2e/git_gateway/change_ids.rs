//! Only a change id or a mark names a draft, and a commit that has one never lands by a push.

use super::{expect_refusal, small_cluster};
use crate::harness::{Cluster, Run};

const REVIEW: &str = "git push -q origin HEAD:refs/for/main";

fn clone_with_hook() -> Cluster {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    cluster
}

fn push(cluster: &Cluster, before: &str) -> Run {
    cluster.in_app(&format!("{before}; git push origin HEAD:refs/heads/main"))
}

#[test]
fn a_review_needs_a_change_id_on_every_commit_and_the_advice_adds_them() {
    let cluster = small_cluster();
    cluster.clone_app();
    let upper = "save a 1; save b 1; git commit -q --amend -m Upper -m 'Change-Id: I1'";
    let refusal = cluster.in_app(&format!("{upper}; {REVIEW}"));
    let said = refusal.to_string();
    expect_refusal(refusal, "has no change id");
    expect_refusal(cluster.run("draft show d1"), "d1");

    said.split('`').skip(1).step_by(2).for_each(|advice| drop(cluster.in_app(advice).ok()));
    cluster.in_app(REVIEW).ok();
    assert_eq!(cluster.cat("app/b --at d2"), "1\n");
    let unnamed = format!("git commit -qn --amend -m Again; {REVIEW} -o replace=d2");
    expect_refusal(cluster.in_app(&unnamed), "has no change id");
}

#[test]
fn a_commit_with_the_id_of_a_draft_does_not_land_whatever_the_drafts_state() {
    let cluster = clone_with_hook();
    cluster.in_app(&format!("echo secret > stray; save a 1; {REVIEW}")).ok();
    expect_refusal(push(&cluster, "true"), "submit it with `trunkline submit d1`");
    cluster.run("draft abandon d1").ok();
    expect_refusal(push(&cluster, "save b topic"), "is closed");

    // The amend shares no edit with the first version.
    let amend = format!(
        "git switch -q --detach HEAD^; git rm -q stray; git checkout -q HEAD^ a; echo 1 > new
        git add new; git commit -q --amend --no-edit; {REVIEW}; trunkline submit d2"
    );
    cluster.in_app(&amend).ok();
    expect_refusal(push(&cluster, "git switch -q main; git pull -q --rebase"), "has landed as 2");
    assert_eq!(cluster.head_seq(), 2);
    push(&cluster, "git rebase -q --onto origin/main HEAD^").ok();
    assert_eq!(cluster.run("ls app").ok(), "a\nb\nnew\n");
}

#[test]
fn a_reverted_draft_comes_back_through_a_new_review_or_with_a_new_id() {
    let cluster = clone_with_hook();
    let reverted = format!(
        "save a 1; {REVIEW}; trunkline submit d1; git pull -q --rebase
        git revert --no-edit HEAD; git push -q; git cherry-pick HEAD^"
    );
    expect_refusal(push(&cluster, &reverted), "has landed as 2");
    expect_refusal(push(&cluster, REVIEW), "trunkline submit d2");
    push(&cluster, "git commit -q --amend -m Again").ok();
    assert_eq!(cluster.cat("app/a"), "1\n");
}

#[test]
fn a_change_id_names_a_draft_only_on_that_drafts_branch() {
    let cluster = clone_with_hook();
    let backport = format!(
        "git push -q origin HEAD:refs/heads/rel; save a 1; {REVIEW}; trunkline submit d1
        git fetch -q; git switch -q rel; git cherry-pick origin/main; git push -q"
    );
    cluster.in_app(&backport).ok();
    let reviewed = "save b 1; git push -q origin HEAD:refs/for/rel; git push";
    expect_refusal(cluster.in_app(reviewed), "trunkline submit d2");
    push(&cluster, "git switch -q --detach origin/main; git cherry-pick rel").ok();
}

#[test]
fn the_id_of_a_working_copys_draft_names_it_too() {
    let cluster = clone_with_hook();
    let save = "trunkline checkout work; cd work; echo 1 > app/a; trunkline draft save -m Fix";
    cluster.shell(save).ok();
    let id = cluster.run("draft show d1 --json").json()["id"].as_str().unwrap().to_owned();
    let commit = format!("save a 2; git commit -q --amend -m Fix -m 'Change-Id: {id}'");
    expect_refusal(push(&cluster, &commit), "trunkline submit d1");
    cluster.in_app(REVIEW).ok();
    assert_eq!(cluster.run("draft show d2 --json").json()["id"], *id);
}

#[test]
fn a_commit_with_the_author_date_subject_and_edit_of_a_draft_lands() {
    let cluster = clone_with_hook();
    let alike = format!(
        "export GIT_AUTHOR_DATE='1700000000 +0000'
        echo 1 > stray; save a 1; {REVIEW}; git rm -q stray; git commit -q --amend --no-edit; {REVIEW}
        trunkline submit d2; git fetch -q; git reset -q --hard origin/main
        echo 1 > stray; git add stray; git commit -qnm 'Write a'"
    );
    push(&cluster, &alike).ok();
    assert_eq!(cluster.cat("app/stray"), "1\n");
}

#[test]
fn a_fetched_draft_lands_only_as_the_pushers_own() {
    let cluster = clone_with_hook();
    let fetch = format!(
        "save a draft; {REVIEW}; git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD"
    );
    cluster.in_app(&fetch).ok();
    cluster.land("Later", &[("app/later", "1\n")]);
    for rewrite in ["true", "git pull -q --rebase", "git commit -q --amend -m Other", "save b 1"] {
        expect_refusal(push(&cluster, rewrite), "was fetched from version d1");
        expect_refusal(cluster.in_app(REVIEW), "-o replace=d1");
    }
    expect_refusal(cluster.in_app(&format!("{REVIEW} -o replace=d1")), "as the last one");
    assert_eq!(cluster.head_seq(), 2);
    push(&cluster, "git rebase -q -x 'git commit -q --amend --no-edit --reset-author'").ok();
}

#[test]
fn a_fetched_draft_replaces_no_other_draft() {
    let cluster = clone_with_hook();
    let fetch = format!(
        "save a 1; {REVIEW}; git reset -q --hard origin/main; save b 1; {REVIEW}
        git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD; {REVIEW} -o replace=d2"
    );
    expect_refusal(cluster.in_app(&fetch), "can only replace that draft");
}

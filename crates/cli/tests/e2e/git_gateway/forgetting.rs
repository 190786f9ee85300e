//! No answer depends on what earlier requests have left in a gateway.

use super::{expect_refusal, for_git};
use crate::harness::Cluster;

/// The clone `app` uses the first gateway. `$OTHER` is its repository on the second.
fn two_gateways() -> Cluster {
    let mut cluster = for_git(Cluster::with("--replicas 1 --caches 1 --git-gateways 2"));
    let url = cluster.git_url("git-2", &cluster.manifest().token);
    cluster.set_variable("OTHER", format!("{url}/trunk.git:/app.git"));
    cluster.clone_app();
    cluster
}

#[test]
fn a_gateway_that_gets_only_the_pack_of_a_push_knows_the_commits_of_other_branches() {
    let cluster = two_gateways();
    let push = r#"git push -q origin HEAD:refs/heads/rel; save version 1; git push -q origin HEAD:rel; save a fix
        line="$(printf %040d 0) $(git rev-parse HEAD) refs/heads/main"
        { printf '%04x%s\0report-status0000' $((${#line} + 18)) "$line"
          git rev-parse HEAD | git pack-objects -q --revs --stdout; } > ../request
        curl -sS -H 'Content-Type: application/x-git-receive-pack-request' --data-binary @../request $OTHER/git-receive-pack"#;
    let report = cluster.in_app(push).ok();
    assert!(report.contains("of another branch"), "{report}");
    assert_eq!(cluster.head_seq(), 1);
}

#[test]
fn a_commit_that_landed_under_another_id_still_belongs_to_its_branch() {
    let cluster = two_gateways();
    cluster.in_app("git tag start; git push -q origin HEAD:refs/heads/rel").ok();
    for (own, other) in [("rel", "main"), ("main", "rel")] {
        let push = |to: &str| cluster.in_app(&format!("git push $OTHER HEAD:{to}"));
        let rebased = format!(
            "git reset -q --hard start; save first {own}; git push -q origin HEAD:{own}
             git reset -q --hard start; save version {own}; git push -q origin HEAD:{own}; save a {own}"
        );
        cluster.in_app(&rebased).ok();
        expect_refusal(push(other), "of another branch");
        push(own).ok();
    }
    let reviewed = "git reset -q --hard start; save notes 1; git push -q origin HEAD:refs/for/rel
        trunkline submit d1; save b fix; git push $OTHER HEAD:main";
    expect_refusal(cluster.in_app(reviewed), "of another branch");
}

#[test]
fn a_commit_under_review_belongs_to_the_branch_of_its_draft() {
    let cluster = two_gateways();
    let review = "git push -q origin HEAD:refs/heads/rel; save version 1
        git push -q origin HEAD:refs/for/rel; save b fix";
    cluster.in_app(review).ok();
    let push = |to: &str| cluster.in_app(&format!("git push $OTHER HEAD:{to}"));
    expect_refusal(push("main"), "of another branch");
    expect_refusal(push("refs/for/main"), "of another branch");
    push("refs/for/rel").ok();
}

#[test]
fn every_gateway_knows_a_draft_that_one_of_them_has_served() {
    let cluster = two_gateways();
    let save = "for text in 1 2 3 4 5; do git reset -q --hard origin/main; save a version-$text
        git commit -q --amend -m Try -m 'Change-Id: I1'; git push -q origin HEAD:refs/for/main; done";
    cluster.in_app(save).ok();
    let on_top = "git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD; save b fix
        git push $OTHER HEAD:main";
    expect_refusal(cluster.in_app(on_top), "of a draft");

    let by_id = "git fetch -q origin refs/drafts/d2; git init -q ../new
        git -C ../new fetch -q $OTHER $(git rev-parse FETCH_HEAD); git -C ../new show FETCH_HEAD:a";
    assert_eq!(cluster.in_app(by_id).ok(), "version-2\n");

    let partial = "git clone -q --filter=tree:0 $GIT/trunk.git:/app.git partial; cd partial
        git fetch -q origin refs/drafts/d3:old; git remote set-url origin $OTHER; git show old:a";
    assert_eq!(cluster.shell(partial).ok(), "version-3\n");

    let shallow = "git init -q shallow; cd shallow; git fetch -q --depth 1 $GIT/trunk.git:/app.git refs/drafts/d4:old
        git fetch -q --unshallow $OTHER main; git rev-list --count old";
    assert_eq!(cluster.shell(shallow).ok(), "2\n");
}

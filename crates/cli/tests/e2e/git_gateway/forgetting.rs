//! No answer depends on what earlier requests have left in a gateway.

use super::expect_refusal;
use crate::harness::Cluster;

/// The clone `app` uses the first gateway. `$OTHER` is its repository on the second.
fn two_gateways() -> Cluster {
    let mut cluster = super::two_gateways();
    let url = cluster.git_url("git-2", &cluster.manifest().token);
    cluster.set_variable("OTHER", format!("{url}/trunk.git:/app.git"));
    cluster.clone_app_for_review();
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

/// Replaces the cluster by its backup, and gives the new URL of `app`.
fn restore(cluster: Cluster) -> (Cluster, String) {
    let restore =
        "trunkline down --dir cluster; rm -r cluster; trunkline restore backup --dir cluster";
    cluster.shell(restore).ok();
    let cluster = super::for_git(cluster.start_again("--replicas 1 --caches 1"));
    let url = cluster.run("git-url app --with-token").ok().trim().to_owned();
    (cluster, url)
}

#[test]
fn a_draft_that_a_restore_has_lost_lands_only_as_the_pushers_own() {
    let cluster = super::small_cluster();
    cluster.clone_app_for_review();
    cluster.run("backup backup").ok();
    let on_draft = "save a draft; git push -q origin HEAD:refs/for/main
        git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD; save b fixed";
    cluster.in_app(on_draft).ok();
    let (cluster, url) = restore(cluster);
    let push = |what: &str| cluster.in_app(&format!("git push {url} {what}"));
    expect_refusal(push("HEAD:main"), "of a draft");
    expect_refusal(push("HEAD^:refs/heads/main"), "of a draft");
    expect_refusal(push("HEAD^:refs/for/main"), "which this cluster does not have");
    cluster.in_app("git rebase -q HEAD~2 -x 'git commit -q --amend --no-edit --reset-author'").ok();
    push("HEAD:main").ok();
}

#[test]
fn a_drafts_commit_is_known_after_a_restore_and_after_a_rebase() {
    for date in ["", "GIT_COMMITTER_DATE=2090-01-01T00:00:00"] {
        let cluster = super::small_cluster();
        cluster.clone_app_for_review();
        let on_draft = format!(
            "{date} save first 1; git push -q; save a draft; git push -q origin HEAD:refs/for/main
             git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD; save b fixed"
        );
        cluster.in_app(&on_draft).ok();
        cluster.run("backup backup").ok();
        let (cluster, url) = restore(cluster);
        let push =
            |before: &str, to: &str| cluster.in_app(&format!("{before}; git push {url} HEAD:{to}"));
        for before in ["true", "git rebase -qf HEAD~2"] {
            expect_refusal(push(before, "main"), "of a draft");
            expect_refusal(push(before, "refs/for/main"), "of a draft");
        }
        // A job without an address is no gateway.
        let as_job = "export TZ=UTC GIT_{AUTHOR,COMMITTER}_EMAIL= GIT_{AUTHOR,COMMITTER}_NAME=admin
            git reset -q --hard HEAD~2; save c 1; save c 2";
        push(as_job, "main").ok();
    }
}

#[test]
fn the_lands_of_drafts_can_be_cherry_picked_together_from_a_detached_head() {
    let cluster = two_gateways();
    let pick = "git push -q origin HEAD:refs/heads/rel; save a 1; save b 1
        git push -q origin HEAD:refs/for/main; trunkline submit d2; git fetch -q
        git switch -q --detach origin/rel; git cherry-pick ..origin/main; git push origin HEAD:refs/heads/rel";
    cluster.in_app(pick).ok();
    let topic =
        "git switch -q --detach origin/main; save c 1; git push origin HEAD:refs/heads/topic";
    let said = cluster.in_app(topic).to_string();
    cluster.in_app(said.split('`').nth(1).unwrap()).ok();
}

#[test]
fn the_rest_of_a_landed_drafts_commit_is_known_after_a_restore() {
    let cluster = super::small_cluster();
    cluster.clone_app_for_review();
    let script = "echo secret > stray; save a 1; git push -q origin HEAD:refs/for/main
        git switch -q --detach; git rm -q stray; git commit -q --amend --no-edit
        git push -q origin HEAD:refs/for/main; trunkline submit d2
        git switch -q main; git pull -q --rebase; save b 1; trunkline backup ../backup";
    cluster.in_app(script).ok();
    let (cluster, url) = restore(cluster);
    let push = cluster.in_app(&format!("git push {url} HEAD:main"));
    expect_refusal(push, "has landed as 2");
}

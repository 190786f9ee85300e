//! Commits of drafts that Git has fetched from release 0.2.0, which recorded no fetch.

use super::version::Version;
use crate::git_gateway::{expect_refusal, for_git};
use crate::harness::wait_until;

#[test]
fn a_push_does_not_land_a_draft_that_was_fetched_before_the_upgrade() {
    let Some(old) = Version::of_commit("128a5779") else { return };
    let cluster = for_git(old.start_cluster("--replicas 1 --caches 1"));
    let wait_for_feature_level = || {
        wait_until("the feature level has risen", || {
            let status = cluster.run("cluster status --json").json();
            status["feature_level"]
                == status["nodes"][0]["supported_feature_level"].as_u64().unwrap_or(0)
        })
    };
    wait_for_feature_level();
    cluster.clone_app();
    let save = "export TRUNKLINE_TOKEN=$(trunkline token create --role land --name bob)
        trunkline checkout work; cd work; echo 'not ready' > app/a
        trunkline draft save -m Experiment; cd ..; trunkline checkout more; cd more; echo 1 > app/c
        trunkline draft save -m '#12 Try it'; trunkline daemon stop";
    old.shell(&cluster, save);
    cluster
        .in_app("git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD; save b fixed")
        .ok();
    cluster.in_app("git fetch -q origin refs/drafts/d2:second").ok();

    old.shell(&cluster, "trunkline down --dir cluster");
    Version::newest().start_node(&cluster, "git-1");
    wait_for_feature_level();
    wait_until("the gateway serves", || cluster.in_app("git fetch").code() == 0);
    expect_refusal(cluster.in_app("git push"), "of a draft");
    assert_eq!(cluster.run("cat app/a").ok(), "a\n");

    let same_id = "git fetch -q origin refs/drafts/d2; git rev-list second...FETCH_HEAD";
    assert_eq!(cluster.in_app(same_id).ok(), "");
    // A conflict removes such a subject, and Jujutsu fills in an empty address.
    let without_subject =
        "git switch -q second; git commit -q --amend -m Why --author 'bob <ada@example.com>'
        save b 1; git push origin HEAD:main";
    expect_refusal(cluster.in_app(without_subject), "of a draft");
}

#[test]
fn a_push_does_not_land_the_rest_of_a_commit_that_was_reviewed_before_the_upgrade() {
    let Some(old) = Version::of_commit("128a5779") else { return };
    let cluster = for_git(old.start_cluster("--replicas 1 --caches 1"));
    wait_until("the old level is in force", || {
        cluster.run("cluster status --json").json()["feature_level"] == 5
    });
    cluster.clone_app();
    let review = "git switch -qc namesake; save other 2; git commit -q --amend -m Work
        git switch -q main; echo 1 > stray; save feature 1; git commit -q --amend -m Work
        git push -q origin HEAD:refs/for/main";
    cluster.in_app(review).ok();

    old.shell(&cluster, "trunkline down --dir cluster");
    Version::newest().start_node(&cluster, "git-1");
    cluster.wait_for_newest_feature_level();
    wait_until("the gateway serves", || cluster.in_app("git fetch").code() == 0);
    let amend = "trunkline checkout bob; cd bob; trunkline draft take d1; rm app/stray
        trunkline draft save; trunkline submit d2";
    cluster.shell(amend).ok();
    expect_refusal(
        cluster.in_app("git pull -q --rebase; git push"),
        "has landed with other changes",
    );
    // This commit has the draft's subject, and is older than the draft, but holds none of its edits.
    cluster.in_app("git switch -q namesake; git push origin HEAD:main").ok();
}

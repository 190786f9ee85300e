//! Pushes under a policy, and pushes that save drafts.

use serde_json::{Value, json};

use super::{expect_refusal, small_cluster};
use crate::harness::{Cluster, Run, wait_until};

/// The folder `app` needs the approval of `admin`, and its clone pushes as `ada`.
fn cluster_with_policy() -> Cluster {
    let cluster = small_cluster();
    cluster.land("Policy", &[("app/POLICY", "owners = [\"admin\"]\napprovals = 1\n")]);
    cluster.land("Start", &[("other/c", "c\n")]);
    let ada = cluster.git_url("git-1", &cluster.new_token("--name ada --role land"));
    cluster
        .shell(&format!("git clone -q {ada}/trunk.git:/app.git; cd app; trunkline git-hook"))
        .ok();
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
    let (id, version) = &amended[2];
    assert_eq!(post(&cluster, id, "submit", json!({"version": version})), json!({"seq": 5}));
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
    let (same_id, own) = push_for_review(&cluster, &amend(2)).remove(0);
    assert_eq!(same_id, *id);

    let changes = json!([{"path": "app/a", "text": "2\n"}, {"path": "app/fix", "text": "fix"}]);
    let body =
        json!({"base": 2, "message": "Fixed", "changes": changes, "replaces": own}).to_string();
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
    update() { echo $2 > $1; git add -A; git commit -qm Update; }";

#[test]
fn an_alike_commit_continues_a_draft_only_if_that_draft_is_named() {
    let cluster = cluster_with_policy();
    let push = |script: &str| push_for_review(&cluster, &format!("{SAME_COMMIT}; {script}"));
    let first = push("update a 1");
    assert_eq!(push("true"), first);
    let push_with =
        |flags: &str| cluster.in_app(&format!("git push {flags} origin HEAD:refs/for/main 2>&1"));
    let (id, version) = &first[0];

    // This is another change with the same author, date, subject and line.
    let second = push("git reset -q --hard origin/main; update a 2");
    assert_ne!(second[0].0, *id);
    let both = format!("-o replace={version} -o replace=d999");
    expect_refusal(push_with(&both), "d999");

    cluster.in_app("git reset -q --hard origin/main; save b 1").ok();
    for _ in 0..2 {
        let said = push_with(&format!("-o replace={version}")).ok();
        assert!(said.contains(&format!("Saved the draft {id} as version d3.")), "{said}");
    }
    let named = push(&format!("git commit -q --amend -m Again -m 'change-id:  {id}'"));
    assert_eq!(named[0].0, *id);
}

#[test]
fn two_commits_with_one_change_id_are_refused() {
    let cluster = cluster_with_policy();
    let twice =
        "save a 1; touch b; git add b; git commit -qC HEAD; git push origin HEAD:refs/for/main";
    expect_refusal(cluster.in_app(twice), "have the same change id");
}

#[test]
fn the_hook_adds_one_line_and_respects_empty_messages_fixups_and_other_hooks() {
    let cluster = cluster_with_policy();
    let count = "git log -1 --format=%B | grep -c ^Change-Id: || true";
    let count_after = |script: &str| cluster.in_app(&format!("{script} >&2; {count}")).ok();
    assert_eq!(count_after("trunkline git-hook >&2; save a 1"), "1\n");
    assert_eq!(count_after("GIT_EDITOR=true git commit -v --amend"), "1\n");
    assert_eq!(count_after("echo 2 > a; git commit -a --fixup HEAD"), "0\n");
    expect_refusal(
        cluster.in_app("echo 3 > a; GIT_EDITOR=true git commit -av"),
        "empty commit message",
    );
    let other = "echo true > .git/hooks/commit-msg; trunkline git-hook";
    expect_refusal(cluster.in_app(other), "holds another hook");
}

#[test]
fn a_commit_is_not_taken_for_a_draft_that_landed_before_its_base() {
    let cluster = cluster_with_policy();
    let push = |script: &str| push_for_review(&cluster, &format!("{SAME_COMMIT}; {script}"));
    let stack = push("update a 1; update a 2");
    post(&cluster, &stack[0].0, "review", json!({"version": stack[0].1, "vote": "approve"}));
    cluster.run(&format!("submit {}", stack[0].1)).ok();
    let upper = push("git pull -q --rebase; echo 3 > a; git commit -qa --amend --no-edit");
    assert_eq!(Vec::from_iter(upper.iter().map(|(id, _)| id)), [&stack[1].0]);
    let again = push("git reset -q --hard origin/main; echo 4 > a; git commit -qaC HEAD");
    assert!(stack.iter().all(|(id, _)| *id != again[0].0));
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
fn a_candidate_is_pushed_only_as_the_pushers_own() {
    let cluster = small_cluster();
    let files = [("POLICY", &*crate::queue::policy("")), ("app/old", "1")];
    let team = crate::queue::Team::start(&cluster, &files);
    team.prepare("both", &[("app/half", "1"), ("beside", "1")]);
    team.land_outside(&[("app/later", "1")]);
    team.enqueue(&["both"]);
    let fetch = format!(
        "git clone -q $GIT/trunk.git:/app.git; cd app
        git fetch -q origin refs/candidates/{}; git reset -q --hard FETCH_HEAD",
        team.candidate("both")
    );
    cluster.shell(&fetch).ok();
    let review = "git push origin HEAD:refs/for/main";
    for push in ["git push", review] {
        expect_refusal(cluster.in_app(push), "a candidate of the queue");
    }
    cluster
        .in_app(&format!(
            "trunkline git-hook; git commit -q --amend --no-edit --reset-author; {review}"
        ))
        .ok();
}

#[test]
fn git_fetches_a_candidate_as_one_commit_on_its_base() {
    let cluster = small_cluster();
    let files = [("POLICY", &*crate::queue::policy("")), ("app/gone", "1")];
    let team = crate::queue::Team::start(&cluster, &files);
    team.prepare("one", &[("app/one", "1"), ("app/gone", "-")]);
    team.prepare("two", &[("app/two", "2"), ("beside", "2")]);
    team.land_outside(&[("app/later", "1")]);
    team.enqueue(&["one", "two"]);
    assert_eq!(team.candidate("two"), "c2");
    let fetch = |version: u32, repository: &str| {
        cluster.shell(&format!(
            "rm -rf job; git init -q job; cd job
             git -c protocol.version={version} fetch -q --depth 2 $GIT/{repository} refs/candidates/c2
             git checkout -q FETCH_HEAD; git fsck --strict; git log -1 --format=%s; git ls-files
             git diff --no-renames --stat HEAD^ | tail -1 | cut -d, -f1"
        ))
    };
    for version in [0, 2] {
        let shown = "Candidate c2 on trunk 2\nlater\none\ntwo\n 3 files changed\n";
        assert_eq!(fetch(version, "trunk.git:/app.git").ok(), shown);
    }
    cluster.run("submit two --cancel").ok();
    assert!(fetch(2, "trunk.git").ok().ends_with("app/two\nbeside\n 4 files changed\n"));
    let listed = cluster.shell("git ls-remote $GIT/trunk.git 'refs/candidates/*' | cut -f2");
    assert_eq!(listed.ok(), "refs/candidates/c1\n");
    assert_ne!(cluster.shell("cd job; git push $GIT/trunk.git HEAD:refs/tags/v1").code(), 0);
    let unknown = cluster.shell("cd job; git fetch $GIT/trunk.git refs/candidates/c9");
    expect_refusal(unknown, "couldn't find remote ref");
}

#[test]
fn git_fetches_a_draft_as_one_commit_on_its_base() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    cluster.in_app("save a lower; save new upper; git push -q origin HEAD:refs/for/main").ok();
    cluster.land("Later", &[("app/later", "1\n")]);
    for version in [0, 2] {
        let fetched = cluster.shell(&format!(
            "rm -rf job; git -c protocol.version={version} clone -q $GIT/trunk.git:/app.git job; cd job
             git rev-list --all --count
             git -c protocol.version={version} fetch -q origin refs/drafts/d2
             git checkout -q FETCH_HEAD; git fsck --strict; git log --format=%s; cat *"
        ));
        assert_eq!(fetched.ok(), "2\nWrite new\nStart\nlower\nb\nupper\n");
    }
    let list = |folder: &str| {
        let url = format!("$GIT/trunk.git:/{folder}.git");
        cluster.shell(&format!("git ls-remote {url} 'refs/drafts/*' | cut -f2")).ok()
    };
    assert_eq!([list("app"), list("other")], ["refs/drafts/d1\nrefs/drafts/d2\n", ""]);

    // The commit stands for no land, and asking for one must not cost the gateway its database.
    let id = cluster.shell("git -C job rev-parse HEAD").ok();
    assert_eq!(
        cluster.run(&format!("show --json {}", id.trim())).error_json(1)["error"],
        "not_found"
    );

    let push = "git push origin HEAD:refs/for/main";
    let on_top = format!("cd job; echo 2 > b; git commit -qam More; {push}");
    expect_refusal(cluster.shell(&on_top), "was fetched from version d2");
    let amend = "git fetch -q origin refs/drafts/d1; git checkout -q FETCH_HEAD
                 echo 2 > b; git commit -qa --amend --no-edit";
    cluster.shell(&format!("cd job; {amend}; {push} -o replace=d1")).ok();
    assert_eq!(cluster.run("cat app/a --at d3").ok(), "lower\n");
    assert_eq!(list("app"), "refs/drafts/d2\nrefs/drafts/d3\n");
    cluster.in_app("git fetch origin refs/drafts/d1").ok();
    expect_refusal(cluster.in_app("git fetch origin refs/drafts/d9"), "couldn't find remote ref");
}

#[test]
fn a_partial_clone_gets_an_open_drafts_files_from_a_gateway_that_has_never_listed_it() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    cluster.in_app("save new drafted; git push -q origin HEAD:refs/for/main").ok();
    for filter in ["blob:none", "tree:0"] {
        let fetch = format!(
            "rm -rf job; git clone -q --filter={filter} $GIT/trunk.git job
             git -C job fetch -q origin refs/drafts/d1:draft"
        );
        cluster.shell(&fetch).ok();
        cluster.wipe("git-1");
        cluster.restart();
        // On a busy machine, the gateway may need more than one request's time to list the drafts.
        wait_until("Git gets the files", || cluster.shell("git -C job show draft").code() == 0);
        assert_eq!(cluster.shell("git -C job show draft:app/new").ok(), "drafted\n");
    }
}

#[test]
fn git_fetches_a_draft_for_a_release_branch() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    cluster.run("branch create release/1").ok();
    cluster.land("Later", &[("app/later", "1\n")]);
    cluster.in_app("save a 1; save a 2; git push -q origin HEAD:release/1").ok();
    cluster.in_app("save b draft; git push -q origin HEAD:refs/for/release/1").ok();
    for (version, start) in [(0, "init -q"), (2, "clone -q $GIT/trunk.git:/app.git")] {
        let fetched = cluster.shell(&format!(
            "rm -rf job; git {start} job; cd job
             git -c protocol.version={version} fetch -q $GIT/trunk.git:/app.git refs/drafts/d1
             git checkout -q FETCH_HEAD; git fsck --strict; git log --format=%s; cat *"
        ));
        assert_eq!(fetched.ok(), "Write b\nWrite a\nWrite a\nStart\n2\ndraft\n");
    }
    let parent = |clone: &str| cluster.shell(&format!("git -C {clone} rev-parse HEAD^")).ok();
    assert_eq!(parent("job"), parent("app"));
    assert_eq!(cluster.show(parent("job").trim())["seq"], 2);
}

/// Fetches a version into the clone `app`, amends it with this message, and pushes it for review.
fn amend_fetched(cluster: &Cluster, version: &str, message: &str, flags: &str) -> Run {
    cluster.in_app(&format!(
        "git fetch -q origin refs/drafts/{version}; git checkout -q FETCH_HEAD; echo more >> b
         git commit -qa --amend -m Amended -m '{message}'; git push origin HEAD:refs/for/main {flags} 2>&1"
    ))
}

#[test]
fn a_fetched_draft_neither_loses_files_in_other_folders_nor_takes_in_the_draft_beneath_it() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    let drafts = "git clone -q $GIT/trunk.git ../whole; cd ../whole; trunkline git-hook
        echo wide > app/a; save other/c wide; git push -q origin HEAD:refs/for/main; git reset -q --hard origin/main
        save other/c lower; save app/b upper; git push -q origin HEAD:refs/for/main; git reset -q --hard origin/main
        save app/a lower; save app/b upper; git push -q origin HEAD:refs/for/main";
    cluster.in_app(drafts).ok();
    let replace =
        |version| amend_fetched(&cluster, version, "Why", &format!("-o replace={version}"));
    expect_refusal(replace("d1"), "other/c");
    expect_refusal(replace("d3"), "changes of version d2");
    expect_refusal(replace("d5"), "changes of version d4");
    replace("d4").ok();
    cluster.shell("trunkline submit d2; trunkline draft rebase d3").ok();
    replace("d7").ok();
    let unmarked =
        "git checkout -q main; save a mine; git push origin HEAD:refs/for/main -o replace=d1";
    expect_refusal(cluster.in_app(unmarked), "other/c");
}

#[test]
fn the_advice_of_a_push_continues_a_draft_that_began_in_a_working_copy() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    cluster.shell("trunkline checkout work; cd work; echo 1 > app/a; trunkline commit -m Fix; trunkline draft save").ok();
    let said = amend_fetched(&cluster, "d1", "Why", "-o replace=d1").ok();
    let flag = said.split('`').find(|words| words.starts_with("-o ")).unwrap();
    let again = format!(
        "echo 3 > a; git commit -qa --amend --no-edit; git push {flag} origin HEAD:refs/for/main 2>&1"
    );
    let said = cluster.in_app(&again).ok();
    assert!(said.contains("It replaces version d2."), "{said}");
}

#[test]
fn a_fetched_draft_does_not_take_in_what_was_withdrawn_beneath_it() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    let stack = "echo risky > a; save lib 1; git tag lower; save b upper";
    let drafts = push_for_review(&cluster, stack);
    let replace = |version| amend_fetched(&cluster, version, "Why", "-o replace=d2");
    post(&cluster, &drafts[0].0, "abandon", json!({}));
    expect_refusal(replace("d2"), "changes of version d1");

    let amend =
        "git checkout -q lower; git checkout origin/main a; git commit -q --amend --no-edit";
    push_for_review(&cluster, amend);
    cluster.run("submit d3").ok();
    cluster.run("draft rebase d2").ok();
    expect_refusal(replace("d2"), "changes of version d1");
    replace("d4").ok();
}

#[test]
fn a_push_does_not_bring_back_an_abandoned_draft_beneath_its_commit() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    let drafts = push_for_review(&cluster, "save a risky; save b upper");
    post(&cluster, &drafts[0].0, "abandon", json!({}));
    let review = cluster.in_app("git push origin HEAD:refs/for/main");
    expect_refusal(review, "whose draft was abandoned");
    let advice = "git push -q origin HEAD^:refs/for/main";
    assert_eq!(push_for_review(&cluster, advice).len(), 2);
}

#[test]
fn an_upper_draft_is_rebased_onto_the_land_of_its_amended_lower_draft() {
    let cluster = small_cluster();
    cluster.clone_app_for_review();
    let stack = r#"save b "$(seq 40)"; git push -q
        save b "$(sed '2a one\ntwo\nrisky' b)"; save b "$(sed '$a upper' b)""#;
    push_for_review(&cluster, stack);
    let amend = "git switch -q --detach HEAD^; sed -i /risky/d b; git commit -qa --amend --no-edit";
    push_for_review(&cluster, amend);
    cluster.run("submit d3").ok();
    let rebase = "git fetch -q; git rebase -q --onto origin/main main^ main";
    assert_eq!(push_for_review(&cluster, rebase)[0].1, "d4");
}

//! A push does not land the fetched commit of a draft, whatever a rebase has made of that commit.

use super::{expect_refusal, small_cluster};
use crate::harness::{Cluster, Run};

fn build_on(cluster: &Cluster, version: &str) {
    let fetch =
        format!("git fetch -q origin refs/drafts/{version}; git reset -q --hard FETCH_HEAD");
    cluster.in_app(&format!("{fetch}; save mine 1")).ok();
}

/// The URL of the folder `app`, with a new token of this name.
fn url_for(cluster: &Cluster, name: &str) -> String {
    let token = cluster.shell(&format!("trunkline token create --role land --name '{name}'")).ok();
    cluster.git_url("git-1", token.trim()) + "/trunk.git:/app.git"
}

#[test]
fn the_address_of_the_drafts_author_does_not_matter() {
    let cluster = small_cluster();
    cluster.clone_app();
    let like_jujutsu = |name| {
        format!(
            "git reset -q --hard HEAD^
            git commit -q --amend --no-edit --author '{name} <ada@example.com>'; save mine 1"
        )
    };
    for (version, name, rewrite) in [
        ("d1", "Eve <eve@example.com>", "true".to_owned()),
        ("d2", "eve", like_jujutsu("eve")),
        // The pusher's own draft.
        ("d3", "admin", format!("export GIT_COMMITTER_NAME=admin; {}", like_jujutsu("admin"))),
    ] {
        let url = if name == "admin" { "origin".to_owned() } else { url_for(&cluster, name) };
        let save = format!(
            "git reset -q --hard origin/main; save a draft; git push -q {url} HEAD:refs/for/main"
        );
        cluster.in_app(&save).ok();
        build_on(&cluster, version);
        cluster.land("Later", &[("app/later", version)]);
        expect_refusal(
            cluster.in_app(&format!("git pull -q --rebase; {rewrite}; git push")),
            "of a draft",
        );
    }
}

#[test]
fn a_job_with_the_name_of_its_token_lands_its_own_rebased_commits() {
    let cluster = small_cluster();
    cluster.clone_app();
    let url = url_for(&cluster, "Ada");
    // The commit gets the date of its version, as if both had been made within one second.
    let script = format!(
        r#"git remote set-url origin {url}; save a 1; git push -q origin HEAD:refs/for/main
        git fetch -q origin refs/drafts/d1
        git commit -q --amend --no-edit --date "$(git log -1 --format=%aI FETCH_HEAD)"
        git push -q origin HEAD:refs/for/main -o replace=d1; save a 2"#
    );
    cluster.in_app(&script).ok();
    cluster.land("Later", &[("app/later", "1")]);
    cluster.in_app("git pull -q --rebase; git push").ok();
}

#[test]
fn a_draft_with_the_date_of_a_fast_clock_is_known_on_any_later_commit() {
    let cluster = small_cluster();
    cluster.clone_app();
    let save = "GIT_COMMITTER_DATE=2090-01-01T00:00:00 save first 1; git push -q
        save a draft; git push -q origin HEAD:refs/for/main";
    cluster.in_app(save).ok();
    build_on(&cluster, "d1");
    let push = "git switch -q --detach origin/main; GIT_COMMITTER_DATE=2091-01-01T00:00:00 save later 1
        git push -q origin HEAD:refs/heads/main; git switch -q main; git pull -q --rebase; git push";
    expect_refusal(cluster.in_app(push), "of a draft");
}

#[test]
fn a_file_that_was_withdrawn_from_a_landed_stack_does_not_land() {
    let cluster = small_cluster();
    cluster.clone_app();
    let stack = "trunkline git-hook; echo 1 > risky; save lower 1; save upper 1
        git push -q origin HEAD:refs/for/main; git reset -q --hard HEAD^
        git rm -q risky; git commit -q --amend --no-edit; git push -q origin HEAD:refs/for/main";
    cluster.in_app(stack).ok();
    build_on(&cluster, "d2");
    cluster.shell("trunkline submit d3; trunkline draft rebase d2; trunkline submit d4").ok();
    expect_refusal(cluster.in_app("git pull -q --rebase; git push"), "of a draft");
    expect_refusal(
        cluster.in_app("git push origin HEAD^:refs/heads/main"),
        "changes of version d1",
    );
    cluster.in_app("git rebase -q --onto origin/main HEAD^; git push").ok();
}

#[test]
fn a_lower_edit_is_found_after_a_land_has_changed_its_file() {
    for (lines, edit) in [(90_000, "2a risky"), (100, "2G"), (100, "2{h;d};3G")] {
        let cluster = small_cluster();
        cluster.clone_app();
        let script = format!(
            "seq -f 'package %g' {lines} > lock; save a start; git push -q
            sed -i '{edit}' lock; git commit -qam Lower; save upper 1; git push -q origin HEAD:refs/for/main
            git reset -q --hard origin/main; echo later >> lock; git commit -qam Later; git push -q
            git fetch -q origin refs/drafts/d2; git reset -q --hard FETCH_HEAD
            git commit -q --amend --no-edit --reset-author; git pull -q --rebase"
        );
        cluster.in_app(&script).ok();
        let push = cluster.in_app("git push origin HEAD:refs/for/main -o replace=d2");
        expect_refusal(push, "changes of version d1");
    }
}

#[test]
fn a_draft_leaves_a_lower_draft_that_only_removes_a_blank_line() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = r#"save b "$(seq 40 | sed 1G)"; git push -q; trunkline git-hook
        sed -i 2d b; git commit -qam Format; echo fix >> b; git commit -qam Fix
        git push -q origin HEAD:refs/for/main; git rebase -q --onto origin/main HEAD^"#;
    cluster.in_app(script).ok();
    cluster.in_app("git push origin HEAD:refs/for/main").ok();
}

#[test]
fn the_commit_of_a_landed_draft_is_backported_beneath_another_commit() {
    let cluster = small_cluster();
    cluster.clone_app();
    // The land must have a later date than the draft's commit.
    let script = r#"git push -q origin HEAD:refs/heads/rel; save fix 1; git push -q origin HEAD:refs/for/main
        git fetch -q origin refs/drafts/d1:refs/heads/fix
        until [ "$(date +%s)" -gt "$(git log -1 --format=%at fix --)" ]; do sleep 0.1; done
        trunkline submit d1; git fetch -q; git switch -q rel; save version 1; git push -q
        git cherry-pick fix; save version 2"#;
    cluster.in_app(script).ok();
    cluster.in_app("git push").ok();
}

#[test]
fn a_job_lands_its_own_commits_under_another_committer() {
    let cluster = small_cluster();
    cluster.clone_app();
    let url = url_for(&cluster, "bot");
    // The version takes its parent's later date, as if it had been saved within the commit's second.
    let script = format!(
        "git remote set-url origin {url}; export GIT_AUTHOR_NAME=bot
        export GIT_AUTHOR_DATE=2090-01-01T00:00:00Z GIT_COMMITTER_DATE=2090-01-01T00:00:00Z
        save first 1; git push -q; save second 1; git push -q origin HEAD:refs/for/main; save third 1"
    );
    cluster.in_app(&script).ok();
    cluster.in_app("git push").ok();
}

#[test]
fn another_token_lands_the_commits_of_a_job_with_the_name_of_its_token() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = format!(
        "export GIT_AUTHOR_NAME=bot GIT_{{AUTHOR,COMMITTER}}_DATE=2090-01-01T00:00:00Z
        save a 1; git push -q; save a 2; git push -q {} HEAD:refs/for/main; save b 1",
        url_for(&cluster, "bot")
    );
    cluster.in_app(&script).ok();
    cluster.in_app("git push").ok();
}

#[test]
fn a_draft_is_known_after_a_conflict_has_removed_its_subject() {
    let cluster = small_cluster();
    cluster.clone_app();
    let save = "echo draft > a; git commit -qa -m '#12 Try it' -m Why; git push -q origin HEAD:refs/for/main";
    cluster.in_app(save).ok();
    build_on(&cluster, "d1");
    cluster.land("Later", &[("app/a", "later")]);
    let resolve = "git pull -q --rebase > /dev/null || echo both > a; git add a
        GIT_EDITOR=true git rebase --continue > /dev/null; git log -1 --format=%s HEAD^";
    assert_eq!(cluster.in_app(resolve).ok(), "Why\n");
    expect_refusal(cluster.in_app("git push"), "of a draft");
}

#[test]
fn an_upper_draft_edits_the_large_file_of_its_amended_and_landed_lower_draft() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "trunkline git-hook; seq -f 'package %g' 500000 > lock; save a start; git push -q
        sed -i '2a lower' lock; git commit -qam Lower; echo upper >> lock; git commit -qam Upper
        git push -q origin HEAD:refs/for/main; git switch -q --detach HEAD^
        sed -i '10a nit' lock; git commit -qa --amend --no-edit; git push -q origin HEAD:refs/for/main
        trunkline submit d3; git fetch -q; git rebase -q --onto origin/main main^ main";
    cluster.in_app(script).ok();
    cluster.in_app("git push origin HEAD:refs/for/main").ok();
}

#[test]
fn a_draft_leaves_a_lower_draft_that_only_changes_a_mode() {
    let cluster = small_cluster();
    cluster.clone_app();
    let stack = "trunkline git-hook; chmod +x a; git commit -qam Lower; save a upper
        git push -q origin HEAD:refs/for/main; git rebase -q --onto origin/main HEAD^";
    cluster.in_app(stack).ok();
    let push = |mode| {
        cluster.in_app(&format!(
            "chmod {mode} a; git commit -qa --amend --no-edit; git push origin HEAD:refs/for/main"
        ))
    };
    expect_refusal(push("+x"), "changes of version d1");
    push("-x").ok();
}

#[test]
fn a_draft_that_has_landed_on_a_release_branch_stays_off_the_trunk() {
    let cluster = small_cluster();
    cluster.clone_app();
    let bump = "git push -q origin HEAD:refs/heads/rel; save version 1; git push -q origin HEAD:refs/for/rel";
    cluster.in_app(bump).ok();
    build_on(&cluster, "d1");
    cluster.land("Later", &[("app/later", "1")]);
    expect_refusal(
        cluster.in_app("trunkline submit d1; git pull -q --rebase; git push"),
        "of a draft",
    );
}

#[test]
fn what_a_reviewer_took_out_of_a_landed_draft_does_not_land_after_a_pull() {
    for hook in ["true", "trunkline git-hook"] {
        let cluster = small_cluster();
        cluster.clone_app();
        let script = format!(
            "{hook}; echo secret > stray; save a 1; git push -q origin HEAD:refs/for/main
            git fetch -q origin refs/drafts/d1; git switch -q --detach FETCH_HEAD; git rm -q stray
            git commit -q --amend --no-edit; git push -q {} HEAD:refs/for/main -o replace=d1
            trunkline submit d2; git switch -q main; git pull -q --rebase; test -f stray",
            url_for(&cluster, "bob")
        );
        cluster.in_app(&script).ok();
        for push in ["git push", "save b 1; git push", "git push origin HEAD:refs/for/main"] {
            expect_refusal(cluster.in_app(push), "has landed with other changes");
        }
        cluster.in_app("git rebase -q --onto origin/main HEAD^; git push").ok();
    }
}

#[test]
fn a_draft_that_was_merged_and_backed_out_does_not_land_again_after_a_pull() {
    let cluster = small_cluster();
    cluster.clone_app();
    let review = r#"save a "$(seq 9)"; git push -q; save a "$(seq 10)"; git push -q origin HEAD:refs/for/main"#;
    cluster.in_app(review).ok();
    let nearby = [("app/a", "1\n2\n3\n4\n5\n6\nseven\n8\n9\n")];
    cluster.land("Nearby", &nearby);
    cluster.shell("trunkline draft rebase d1; trunkline submit d2").ok();
    cluster.land("Back out", &nearby);
    let push = "git pull -q --rebase; save b 1; git push";
    expect_refusal(cluster.in_app(push), "has landed with other changes");
    expect_refusal(
        cluster.in_app("git reset -q --hard HEAD^; git push"),
        "has landed with other changes",
    );
    cluster.in_app("git commit -q --amend --no-edit --date 2090-01-01T00:00:00; git push").ok();
}

#[test]
fn later_pushes_for_review_do_not_hide_what_was_taken_out_of_a_landed_draft() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "git push -q origin HEAD:refs/heads/rel; echo secret > stray; save a 1
        git push -q origin HEAD:refs/for/main; git switch -q --detach; git rm -q stray
        git commit -q --amend --no-edit; git push -q origin HEAD:refs/for/main -o replace=d1
        git push -q origin HEAD:refs/for/rel; trunkline submit d2; git switch -q main; git pull -q --rebase";
    cluster.in_app(script).ok();
    expect_refusal(cluster.in_app("git push"), "has landed with other changes");
    let review = "git push -q origin HEAD:refs/for/main";
    cluster.in_app(&format!("{review}; save b 1; {review}")).ok();
    expect_refusal(cluster.in_app("git push"), "has landed with other changes");
}

#[test]
fn the_land_of_an_amended_and_reverted_draft_is_reviewed_again_beneath_a_fix() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = r#"trunkline git-hook; save a 1; git push -q origin HEAD:refs/for/main; saved=$(date +%s)
        echo 2 > a; git commit -qa --amend --no-edit; git push -q origin HEAD:refs/for/main
        until [ "$(date +%s)" -gt $saved ]; do sleep 0.1; done; trunkline submit d2
        git pull -q --rebase; git revert --no-edit HEAD; git push -q; git cherry-pick HEAD^; save b 1"#;
    cluster.in_app(script).ok();
    cluster.in_app("git push origin HEAD:refs/for/main").ok();
}

#[test]
fn a_fetched_draft_that_a_push_has_landed_is_backported_beneath_another_commit() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.in_app("git push -q origin HEAD:refs/heads/rel; save a 1; git push -q origin HEAD:refs/for/main").ok();
    build_on(&cluster, "d1");
    let backport = "git switch -q rel; git cherry-pick -x ..main > /dev/null; git push";
    expect_refusal(cluster.in_app(backport), "of a draft");
    cluster.in_app("git push -q origin main^:refs/heads/main; git push").ok();
}

#[test]
fn a_draft_is_known_after_its_author_has_replaced_the_address_and_edited_it() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.in_app("GIT_AUTHOR_DATE=2020-01-01T00:00:00Z save a draft; git push -q origin HEAD:refs/for/main").ok();
    let push = "git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD; echo more >> a
        export GIT_COMMITTER_NAME=admin GIT_COMMITTER_EMAIL=ada@example.com
        git commit -qa --amend --no-edit --author 'admin <ada@example.com>'; save mine 1; git push";
    expect_refusal(cluster.in_app(push), "of a draft");
}

#[test]
fn a_withdrawn_file_with_a_later_date_lands_only_in_a_new_commit() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "trunkline git-hook; echo 1 > stray; save a 1; git push -q origin HEAD:refs/for/main
        git switch -qc less; git rm -q stray; git commit -q --amend --no-edit
        git push -q origin HEAD:refs/for/main; trunkline submit d2; git switch -q main; git pull -q --rebase
        git commit -q --amend --no-edit --date 2090-01-01T00:00:00; save b 1";
    cluster.in_app(script).ok();
    expect_refusal(cluster.in_app("git push"), "has landed with other changes");
    expect_refusal(
        cluster.in_app("git reset -q --hard HEAD^; git push"),
        "has landed with other changes",
    );
    cluster.in_app("git reset --soft HEAD^; git commit -qm Stray; git push").ok();
}

#[test]
fn a_withdrawn_line_with_a_later_date_does_not_land() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = r#"save a "$(seq 30)"; git push -q; trunkline git-hook; save a "$(seq 0 31)"
        git push -q origin HEAD:refs/for/main; git switch -qc less; seq 31 > a; git commit -qa --amend --no-edit
        git push -q origin HEAD:refs/for/main; trunkline submit d2; git switch -q main; git pull -q --rebase
        git commit -q --amend --no-edit --date 2090-01-01T00:00:00; save b 1"#;
    cluster.in_app(script).ok();
    expect_refusal(cluster.in_app("git push"), "has landed with other changes");
}

#[test]
fn a_topic_does_not_land_what_an_amend_without_a_change_id_took_out() {
    for amend in ["git rm -q stray", "git rm -q stray; git mv feature renamed"] {
        let cluster = small_cluster();
        cluster.clone_app();
        let script = format!(
            "echo secret > stray; save feature 1; git push -q origin HEAD:refs/for/main; git switch -qc less
            {amend}; git commit -q --amend --no-edit; git push -q origin HEAD:refs/for/main
            trunkline submit d2; git switch -q main; save next 1; git pull -q --rebase"
        );
        cluster.in_app(&script).ok();
        expect_refusal(cluster.in_app("git push"), "has landed with other changes");
        cluster.in_app("git rebase -q --onto origin/main HEAD^; git push").ok();
    }
}

#[test]
fn a_stack_with_one_date_and_subject_lands_in_parts() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "export GIT_AUTHOR_DATE=2020-01-01T00:00:00Z
        for n in 1 2 3 4; do echo bump $n > a; git commit -qam Bump; done
        git push -q origin HEAD:refs/for/main; trunkline submit d2; git pull -q --rebase";
    cluster.in_app(script).ok();
    cluster.in_app("git push").ok();
}

#[test]
fn a_reverted_draft_is_tried_again_after_a_land_has_changed_its_file() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = r#"save a "$(seq 30)"; git push -q; trunkline git-hook; save a "$(seq 32)"
        git push -q origin HEAD:refs/for/main; seq 31 > a; git commit -qa --amend --no-edit; git branch topic
        git push -q origin HEAD:refs/for/main; trunkline submit d2; git pull -q --rebase
        git revert --no-edit HEAD; seq 0 30 > a; git commit -qam Other; git push -q
        git cherry-pick topic; save fix 1"#;
    cluster.in_app(script).ok();
    cluster.in_app("git push origin HEAD:refs/for/main").ok();
}

#[test]
fn another_change_with_the_date_and_subject_of_an_amended_draft_lands() {
    let cluster = small_cluster();
    cluster.clone_app();
    let script = "trunkline git-hook; export GIT_AUTHOR_DATE=2020-01-01T00:00:00Z
        echo 1 > a; git commit -qam Bump; git push -q origin HEAD:refs/for/main
        echo 2 > a; git commit -qa --amend --no-edit; git push -q origin HEAD:refs/for/main
        trunkline submit d2; git pull -q --rebase; echo 1 > other; git add other; git commit -qm Bump";
    cluster.in_app(script).ok();
    cluster.in_app("git push").ok();
}

#[test]
fn a_land_with_the_date_of_its_first_version_is_reviewed_again_beneath_a_fix() {
    let cluster = small_cluster();
    cluster.clone_app();
    // The versions and the land take their parent's later date, as if all were made within one second.
    let script =
        "GIT_COMMITTER_DATE=2090-01-01T00:00:00Z save first 1; git push -q; trunkline git-hook
        review() { git push -q origin HEAD:refs/for/main; }; save a 1; review
        git fetch -q origin refs/drafts/d1; echo 2 > a; git commit -qa --amend --no-edit; review
        trunkline submit d2; git pull -q --rebase; git revert --no-edit HEAD; git push -q
        git cherry-pick HEAD^; save b 1; review";
    cluster.in_app(script).ok();
}

#[test]
fn a_clone_of_a_folder_does_not_land_its_half_of_a_fetched_draft() {
    let cluster = small_cluster();
    cluster.clone_app();
    let save = "trunkline checkout bob; cd bob; echo 1 > app/half; echo 1 > outside
        trunkline commit -m Both; trunkline draft save";
    cluster.shell(save).ok();
    cluster.in_app("git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD").ok();
    for push in ["git push", "git push origin HEAD:refs/for/main"] {
        expect_refusal(cluster.in_app(push), "outside this clone's folder");
    }
    cluster.in_app("git commit -q --amend --no-edit --reset-author; git push").ok();
}

/// A clone whose file `a` has 30 lines. The function runs a script in it that can call `review`.
fn with_long_file(cluster: &Cluster) -> impl Fn(&str) -> Run {
    cluster.clone_app();
    cluster.in_app(r#"save a "$(seq 30)"; git push -q"#).ok();
    |script| {
        cluster.in_app(&format!("review() {{ git push -q origin HEAD:refs/for/main; }}\n{script}"))
    }
}

#[test]
fn a_topic_does_not_land_what_an_amend_took_out_that_has_landed_outside_its_draft() {
    let (amend, push) = ("git commit -qa --amend", "git push -q origin HEAD:main");
    let fetch = "git fetch -q origin refs/drafts/d1; git reset -q --hard FETCH_HEAD";
    for (hook, land_less) in [
        ("true", format!("rm stray; {amend} --no-edit; {push}")),
        ("true", format!("rm stray; git mv feature renamed; {amend} --no-edit; {push}")),
        ("true", format!("rm stray; {amend} -m Better; {push}")),
        ("true", format!("rm stray; {amend} -m Better; review; trunkline submit d2")),
        ("true", format!("{fetch}; rm stray; {amend} --no-edit; {push}")),
        ("trunkline git-hook", format!("rm stray; {amend} --no-edit --date 2090-01-01; {push}")),
        ("trunkline git-hook", format!("rm stray; {amend} -m Better; review; trunkline submit d2")),
    ] {
        let cluster = small_cluster();
        let run = with_long_file(&cluster);
        run(&format!(
            "{hook}; echo secret > stray; save feature 1; review; git switch -qc less; {land_less}
            git switch -q main; save next 1; git pull -q --rebase; test -f stray"
        ))
        .ok();
        expect_refusal(run("git push"), "has landed with other changes");
        run("git rebase -q --onto origin/main HEAD^; git push").ok();
    }
}

#[test]
fn a_topic_does_not_land_what_an_amend_took_out_that_has_added_lines_or_renamed_a_file() {
    let amend = "git commit -qa --amend";
    for change in [
        format!("seq 40 41 >> a; {amend} -m Better"),
        format!("git mv a renamed; {amend} --no-edit"),
        format!("git mv a renamed; {amend} --no-edit; review"),
    ] {
        let cluster = small_cluster();
        let run = with_long_file(&cluster);
        run(&format!(
            "sed -i s/^5$/five/ a; save stray secret; review
            git switch -qc less; rm stray; {change}; git push -q origin HEAD:main
            git switch -q main; save next 1; git pull -q --rebase; test -f stray"
        ))
        .ok();
        expect_refusal(run("git push"), "has landed with other changes");
    }
}

#[test]
fn the_land_of_a_commit_from_the_same_second_and_stack_is_no_amend() {
    let inline = "for n in 5 25; do sed -i ${n}ainline a; git commit -qam Line$n; done";
    let bump = "for p in p q r; do echo 2 > $p; git add $p; git commit -qm Bump; done";
    for (commit, land) in [
        (inline, "trunkline submit d1"),
        (inline, "git push -q origin HEAD^:refs/heads/main"),
        (bump, "git push -q origin HEAD^:refs/heads/main"),
    ] {
        let cluster = small_cluster();
        with_long_file(&cluster)(&format!(
            "export GIT_AUTHOR_DATE=2020-01-01T00:00:00Z
            {commit}; review; {land}; git pull -q --rebase; git push"
        ))
        .ok();
    }
}

#[test]
fn the_reviewed_half_of_a_split_lands_after_a_rebase() {
    let cluster = small_cluster();
    let run = with_long_file(&cluster);
    run(
        r"sed -i s/^5$/five/ a; save b 1 $'Feature\n\nChange-Id: I0123456789'; review; git tag whole
        git reset -q HEAD^; git add b; git commit -q -C whole; git commit -q --amend -m Prepare
        git commit -qa -C whole; review; git tag half; trunkline submit d2
        git fetch -q; git reset -q --hard origin/main; sed -i s/^28$/other/ a; git commit -qam Other
        git push -q; git cherry-pick half; git push",
    )
    .ok();
}

#[test]
fn a_reviewed_stack_from_one_second_is_pushed_to_the_trunk_in_any_order() {
    let cluster = small_cluster();
    let run = with_long_file(&cluster);
    run("export GIT_AUTHOR_DATE=2020-01-01T00:00:00Z
        for n in 1 2 3 4; do sed -i s/^$((5 * n))$/edit$n/ a; git commit -qam Part$((n / 2)); git tag t$n; done
        review; git reset -q --hard origin/main")
    .ok();
    for part in [2, 1, 4, 3] {
        run(&format!("git cherry-pick t{part}; git push")).ok();
    }
}

#[test]
fn an_old_topic_does_not_land_a_rebased_and_reverted_draft_again() {
    let keep = "true";
    let redate = "git commit -q --amend --no-edit --date 2090-01-01T00:00:00";
    for (hook, land, rewrite) in [
        ("true", "git cherry-pick topic; review; trunkline submit d2", keep),
        ("trunkline git-hook", "git cherry-pick topic; review; trunkline submit d2", keep),
        ("trunkline git-hook", "trunkline draft rebase d1; trunkline submit d2", redate),
        ("true", "git cherry-pick topic; git push -q", keep),
    ] {
        let cluster = small_cluster();
        let run = with_long_file(&cluster);
        run(&format!(
            "{hook}; git switch -qc topic; sed -i s/^15$/stray/ a; git commit -qam Feature; review
            git switch -q main; sed -i s/^13$/other/ a; git commit -qam Other; git push -q; {land}
            git pull -q --rebase; git revert --no-edit HEAD; git push -q
            git switch -q topic; {rewrite}; save next 1; git pull -q --rebase origin main; grep stray a"
        ))
        .ok();
        expect_refusal(run("git push origin HEAD:main"), "has landed with other changes");
        if land.contains("submit") {
            run("git switch -q main; git cherry-pick HEAD^; git push").ok();
        }
    }
}

#[test]
fn a_draft_that_was_rebased_over_a_distant_edit_is_tried_again() {
    for land in ["review; trunkline submit d2", "git push -q"] {
        let cluster = small_cluster();
        let run = with_long_file(&cluster);
        run(&format!(
            "trunkline git-hook; git switch -qc topic; sed -i s/^25$/new/ a; git commit -qam Feature; review
            git switch -q main; sed -i s/^3$/other/ a; git commit -qam Other; git push -q
            git cherry-pick topic; {land}; git pull -q --rebase; git revert --no-edit HEAD; git push -q"
        ))
        .ok();
        run("git cherry-pick topic; git push").ok();
    }
}

#[test]
fn a_reverted_draft_that_only_moves_lines_is_tried_again() {
    let cluster = small_cluster();
    let run = with_long_file(&cluster);
    run(r#"trunkline git-hook; save a "$(seq 32)"; review
        (echo 2; echo 1; seq 3 30) > a; git commit -qa --amend --no-edit; review; trunkline submit d2
        git pull -q --rebase; git tag land; git revert --no-edit HEAD
        sed -i s/^15$/other/ a; git commit -qam Other; git push -q"#)
    .ok();
    let other_move = "sed -i '20{h;d};21G' a; git commit -qa -C land; git push";
    expect_refusal(run(other_move), "has landed with other changes");
    run("git reset -q --hard HEAD^; git cherry-pick land; git push").ok();
}

#[test]
fn a_clone_of_a_folder_does_not_land_a_fetched_draft_without_the_one_beneath() {
    let cluster = small_cluster();
    cluster.clone_app();
    let save = "trunkline checkout bob; cd bob; echo 1 > outside; trunkline commit -m Lower
        echo 1 > app/upper; trunkline commit -m Upper; trunkline draft save";
    cluster.shell(save).ok();
    cluster.in_app("git fetch -q origin refs/drafts/d2; git reset -q --hard FETCH_HEAD").ok();
    for push in ["git push", "git push origin HEAD:refs/for/main"] {
        expect_refusal(cluster.in_app(push), "outside this clone's folder");
    }
    cluster.in_app("trunkline submit d1; git push").ok();
}

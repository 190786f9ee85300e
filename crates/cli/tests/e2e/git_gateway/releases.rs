//! Release branches and tags with Git alone, and their import and export.

use serde_json::json;

use super::{expect_refusal, small_cluster};

#[test]
fn git_alone_cuts_a_release_fixes_it_through_review_and_tags_it() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster.in_app("git push -q origin main:refs/heads/release/1; save b later; git push -q").ok();
    expect_refusal(
        cluster.in_app("save x 1; git push origin HEAD:topic"),
        "there is no branch topic",
    );
    let fix = "git reset -q --hard origin/main; save a fixed; git commit -q --amend -m Fix -m 'Change-Id: I1'
        git push -q origin HEAD:refs/for/main; git fetch -q; git switch -q release/1
        git cherry-pick -x main; git push -q origin HEAD:refs/for/release/1";
    cluster.in_app(fix).ok();
    assert_eq!(cluster.run("submit d2").ok(), "Landed as release/1@1.\n");
    assert_eq!(cluster.run("submit d1").ok(), "Landed as 3.\n");
    expect_refusal(
        cluster.in_app("git tag early; git push origin early"),
        "has landed under that id",
    );
    let tag = "git tag -d early; git pull -q --rebase; git tag -am Fixed v1.1; git push -q --tags
        save c more; git tag v1.2; git push -q origin release/1 v1.2";
    cluster.in_app(tag).ok();
    assert_eq!(cluster.run("tag list").ok(), "v1.1  release/1@1  Fixed\nv1.2  release/1@2\n");
    assert_eq!(cluster.head_seq(), 3);
    expect_refusal(cluster.in_app("git push -f origin HEAD:refs/tags/v1.1"), "a tag never moves");
    expect_refusal(cluster.in_app("git push origin :refs/heads/release/1"), "cannot be deleted");
    expect_refusal(
        cluster.in_app("git push origin origin/main:refs/heads/release"),
        "clashes with the branch",
    );

    // The folder's tag keeps its id. The whole trunk has the same tag on its own commit.
    let build = "git clone -q --branch v1.1 --depth 1 $GIT/trunk.git:/app.git build
        test $(git -C build rev-parse v1.1) = $(git -C app rev-parse v1.1); cat build/a build/b
        git clone -q --single-branch --branch release/1 $GIT/trunk.git; cd trunk; git fsck --strict
        git describe --abbrev=0; git describe --tags; cat app/c other/c";
    assert_eq!(cluster.shell(build).ok(), "fixed\nb\nv1.1\nv1.2\nmore\nc\n");

    // A commit that the gateway knows from a branch still lands where it is pushed.
    cluster.in_app("git switch -q main; git reset -q --hard origin/main; git push -q origin main:refs/heads/two
        save d both; git push -q origin HEAD:two; git fetch -q; git push -q origin HEAD:main").ok();
    assert_eq!((cluster.head_seq(), cluster.cat("app/d --at two@1")), (4, "both\n".into()));
    expect_refusal(cluster.in_app("git push origin HEAD:refs/tags/v2"), "several numbers");
    expect_refusal(cluster.in_app("git push origin HEAD~:refs/tags/origin/main"), "are reserved");
    cluster.run("tag delete v1.2").ok();
    assert_eq!(
        cluster.shell("git clone -q $GIT/trunk.git:/app.git new; git -C new tag").ok(),
        "v1.1\n"
    );
}

#[test]
fn a_folders_clone_cannot_tag_a_release_that_has_later_changes_in_other_folders() {
    let cluster = small_cluster();
    cluster.clone_app();
    cluster
        .in_app("git push -q origin main:refs/heads/fixed; git clone -q $GIT/trunk.git ../whole")
        .ok();
    cluster.in_app("cd ../whole; save outside fix; git push -q origin HEAD:fixed").ok();
    expect_refusal(cluster.in_app("git push origin HEAD:refs/tags/v1"), "several numbers");

    cluster
        .in_app(
            "save a second; git push -q; git push -q origin HEAD:refs/tags/v2
        cd ../whole; git fetch -q; git reset -q --hard origin/main; save outside later; git push -q
        git push -q origin HEAD:refs/heads/cut-later",
        )
        .ok();
    expect_refusal(cluster.in_app("git push origin HEAD:refs/tags/v3"), "several numbers");
    cluster.in_app("cd ../whole; git push -q origin origin/fixed:refs/tags/v1").ok();
    assert_eq!(cluster.cat("outside --at v1"), "fix\n");
}

#[test]
fn a_push_brings_along_no_commit_of_another_branch() {
    let cluster = small_cluster();
    cluster.clone_app();
    let history = "git branch rel; git push -q origin rel; save b feature; git push -q; save a fix
        git switch -q rel; save version 1.1; git push -q origin rel; save c other-fix";
    cluster.in_app(history).ok();
    for refspec in ["main:rel", "main:refs/for/rel", "rel:main", "rel:refs/for/main"] {
        expect_refusal(cluster.in_app(&format!("git push origin {refspec}")), "of another branch");
    }
    assert_eq!(cluster.head_seq(), 2);
    cluster.in_app("git cherry-pick main; git push -q origin rel").ok();
    assert_eq!([cluster.cat("app/a --at rel"), cluster.cat("app/b --at rel")], ["fix\n", "b\n"]);
}

/// Two branches share a commit, one has a merge, one shares nothing, and two tags are on no branch.
const SOURCE: &str = r#"
    git init -q -b master source; cd source; clock=1700000000
    save() { clock=$((clock + 100)); export GIT_COMMITTER_DATE="$clock +0000"; echo $1 > $1; git add -A; git commit -qm $1; }
    save one; git tag -am First v0; save two
    git switch -qc release/1; save fix; git tag -am Fixed v1.1; git branch release/1-lts; save more
    git switch -q release/1-lts; save long
    git switch -q --detach master; save loose; git tag loose-1; save looser; git tag loose-2
    git switch -q --orphan release/pages; save page
    git switch -q master; save three; git branch topic; git tag 42; git tag a-tree 'HEAD^{tree}'; save four
"#;

#[test]
fn an_import_keeps_the_ids_of_branches_and_tags_and_names_what_it_leaves_out() {
    let cluster = small_cluster();
    cluster.shell(SOURCE).ok();
    let import =
        || cluster.shell("trunkline import git source --branches 'release/*' --tags --json").json();
    let report = import();
    let left_out = report["left_out"]["refs"].as_array().unwrap().iter().map(|left| &left["name"]);
    assert_eq!(Vec::from_iter(left_out), ["refs/tags/42", "refs/tags/a-tree"]);
    assert_eq!(
        [&report["head"], &report["branches"], &report["tags"]],
        [&json!(4), &json!(3), &json!(4)]
    );
    assert_eq!(import()["commits"], 0);
    assert_eq!(cluster.get("cache-1", "/v1/branch/tagged%2Floose-2").json()["closed"], true);
    cluster.shell("cd source; git tag -d 42 a-tree; git branch -D topic; git branch tagged/loose-2 loose-2; git branch -m main").ok();

    let state = "git fsck --strict --no-dangling; git for-each-ref; git rev-list --all | sort; test ! -e .git/shallow || sort .git/shallow";
    for (clone, later) in [
        ("", "true"),
        ("--depth 1 --no-single-branch", "git fetch -q --deepen 1"),
        ("--depth 2 --branch release/1", "git fetch -q --deepen 1"),
        ("--depth 1 --no-single-branch", "git fetch -q --unshallow"),
        ("--depth 1 --branch release/1", "git fetch -q --unshallow origin main:main"),
        ("--shallow-since 1700000150 --branch release/1-lts", "true"),
        ("--single-branch", "git fetch -q origin release/1:release/1"),
        ("--depth 1 --branch v1.1", "git fetch -q origin release/1-lts:lts"),
    ] {
        for version in [0, 2] {
            let run = |url| {
                let clone =
                    format!("git clone -q -c protocol.version={version} {clone} {url} copy");
                cluster.shell(&format!("rm -rf copy; {clone}; cd copy; {later}; {state}")).ok()
            };
            assert_eq!(
                run("$GIT/trunk.git"),
                run("file://$PWD/source"),
                "{clone}; {later}; {version}"
            );
        }
    }

    let trees = "git for-each-ref --format='%(refname) %(objecttype) %(tree)%(*tree) %(subject)'";
    let export =
        format!("git init -q out; cd out; trunkline export git | git fast-import --quiet; {trees}");
    assert_eq!(cluster.shell(&export).ok(), cluster.shell(&format!("cd source; {trees}")).ok());

    cluster.shell("cd source; git switch -q release/1; git merge -q --no-edit release/1-lts; git switch -q main").ok();
    assert_eq!(import()["commits"], 1);
    let merged = "git clone -q $GIT/trunk.git; git -C trunk fsck --strict; git -C trunk rev-parse origin/release/1";
    assert_eq!(cluster.shell(merged).ok(), cluster.shell("git -C source rev-parse release/1").ok());
}

#[test]
fn a_name_that_would_clash_in_a_clone_is_refused() {
    let cluster = small_cluster();
    cluster.clone_app();
    for name in ["HEAD/fix", "head/fix", "gateway-is-behind"] {
        expect_refusal(cluster.run(&format!("branch create {name}")), "are reserved");
        expect_refusal(
            cluster.in_app(&format!("git push origin main:refs/heads/{name}")),
            "are reserved",
        );
    }
    cluster.run("tag create ΑΣ").ok();
    expect_refusal(cluster.run("tag create ασ"), "only in letter case");
    cluster.run("tag delete ΑΣ").ok();
    expect_refusal(cluster.run("tag create ασ"), "only in letter case");
}

#[test]
fn a_repeated_import_names_all_that_git_has_dropped() {
    let cluster = small_cluster();
    cluster.shell(SOURCE).ok();
    let import = |flags: &str| cluster.shell(&format!("trunkline import git source {flags} 2>&1"));
    let all_flags = ["--branches 'release/*' --tags", "--prefix copy"];
    all_flags.into_iter().for_each(|flags| drop(import(flags).ok()));
    cluster
        .shell(
            "cd source; git branch -f release/1 release/1~; git tag -fam Again v1.1 'v1.1^{}'
        git tag -d v0; git branch -D release/1-lts",
        )
        .ok();
    let said = import(all_flags[0]).ok();
    for words in
        ["commit release/1@2", "another annotation", "refs/tags/v0 ", "refs/heads/release/1-lts "]
    {
        assert!(said.contains(words), "{words} in {said}");
    }
    cluster.shell("git -C source reset -q --hard HEAD~").ok();
    for flags in all_flags {
        expect_refusal(import(flags), "that this Git history does not have");
    }
}

#[test]
fn an_import_takes_the_newer_of_a_local_branch_and_that_of_origin() {
    let cluster = small_cluster();
    cluster.shell(SOURCE).ok();
    let import = "git clone -q source copy; cd copy; git reset -q --hard HEAD~
        git branch release/1 origin/release/1~; git branch -q release/1-lts origin/release/1
        trunkline import git . --branches 'release/*' 2>&1";
    let said = cluster.shell(import).ok();
    assert!(said.contains("have diverged") && said.contains("--ref origin/master"), "{said}");
    assert_eq!(cluster.cat("more --at release/1"), "more\n");
}

#[test]
fn git_accepts_the_export_of_a_tag_with_any_time_zone() {
    let cluster = small_cluster();
    let export = "git init -q source; cd source; touch a; git add a; git commit -qm One
        for zone in +1400 +1800 -1401; do GIT_COMMITTER_DATE=\"1300000000 $zone\" git tag -am Tag v${zone}x; done
        trunkline import git . --tags >&2; git init -q ../out; cd ../out
        trunkline export git | git fast-import --quiet; git tag --format='%(taggerdate:format:%z)'";
    assert_eq!(cluster.shell(export).ok(), "+1400\n+0000\n+0000\n");
}

#[test]
fn a_repeated_import_follows_branches_after_fast_forwards() {
    let cluster = small_cluster();
    let script = r#"git init -q -b main old; cd old
        on() { git switch -q $1; echo $2 > $2; git add -A; git commit -qm $2; }
        import() { trunkline import git . --ref main --branches '*' --tags > /dev/null; }
        git commit -q --allow-empty -m Start; git branch stable; git branch develop; on develop a; import
        git clone -q --mirror $GIT/trunk.git ../new
        git fetch -q . develop:main develop:stable; git tag v1; on stable b; on develop c; on main d; import
        git -C ../new fetch -q; git -C ../new fsck --strict; diff <(git show-ref) <(git -C ../new show-ref)
        for branch in stable main; do on $branch e; git push -q $GIT/trunk.git $branch; done"#;
    cluster.shell(script).ok();
}

//! Import and export, with Git's own answers as the expected results.

use serde_json::json;

use crate::harness::{Cluster, wait_until};

const GIT: &str =
    "export GIT_{AUTHOR,COMMITTER}_NAME=Ada GIT_{AUTHOR,COMMITTER}_EMAIL=ada@example.com";

/// Runs a script in the repository `source`, where `save MESSAGE` commits everything.
fn in_source(cluster: &Cluster, script: &str) {
    let save = r#"save() { git add -A; git commit -q --allow-empty -m "$1"; }"#;
    cluster.shell(&format!("{GIT}; {save}; git init -q -b main source; cd source; {script}")).ok();
}

fn assert_export_has_the_same_trees(cluster: &Cluster) {
    cluster.shell("rm -rf copy; git init -q -b main copy; trunkline export git | git -C copy fast-import --quiet").ok();
    let history = |repository| {
        cluster
            .shell(&format!("git -C {repository} log --first-parent --format='%T %an %at %s'"))
            .ok()
    };
    assert_eq!(history("copy"), history("source"));
}

#[test]
fn an_awkward_history_comes_back_with_the_same_trees() {
    let cluster = Cluster::small();
    in_source(
        &cluster,
        r#"
        mkdir -p src/deep; echo one > src/deep/a; echo run > run; chmod +x run; : > empty; save first
        for name in $'new\nline' $'caf\xe9' 'sp ace' '"quoted"' 'back\slash' ':colon' '-dash'; do echo odd > "./$name"; done
        ln -s ../outside link; head -c 3000000 /dev/urandom > large; save 'odd names'
        git checkout -q -b side; echo side > side; save 'on a branch'; git checkout -q main
        chmod -x run; save 'only a mode'
        git merge -q --no-ff -m merge side
        save nothing
        git mv src/deep/a moved; rm -r src; echo file > src; save 'a file for a folder'
        rm src link; mkdir src link; echo b > src/b; echo c > link/c; save 'folders for a file and a link'
        git update-index --add --cacheinfo 160000,0123456789012345678901234567890123456789,vendor/library
        git commit -qm submodule
        git rm -rq --cached .; git commit -qm 'nothing left'
        "#,
    );
    assert_eq!(cluster.run("import git source --json").json()["head"], 9);
    assert_export_has_the_same_trees(&cluster);
}

#[test]
fn a_second_run_brings_in_only_new_commits_or_says_why_not() {
    let cluster = Cluster::small();
    in_source(&cluster, "echo 1 > a; save one; echo 2 > a; save two; echo 3 > b; save three");
    insta::assert_snapshot!(cluster.run("import git source --ref HEAD~1"), @"
    Imported 2 commits. The head is 2.
    Left out:
      - 1 other branch
    ");
    insta::assert_snapshot!(cluster.run("import git source"), @"Imported 1 commit. The head is 3.");
    insta::assert_snapshot!(cluster.run("import git source"), @"Nothing new to import. The head is 3.");
    assert_export_has_the_same_trees(&cluster);

    in_source(&cluster, "git branch before; git commit -q --amend -m rewritten");
    insta::assert_snapshot!(cluster.run("import git source"), @"
    [stderr]
    Error: the trunk agrees with this Git history only up to 2, and has gone on to 3 with other lands, so its files would not equal Git's; import into a new cluster or with --prefix, or land the newer changes from a working copy
    [exit 1]
    ");

    cluster.land("Not from Git", &[("c", "4")]);
    in_source(&cluster, "git reset -q --hard before; echo 5 > d; save four");
    assert_eq!(cluster.run("import git source").code(), 1);
    assert_eq!(cluster.run("head --json").json()["seq"], 4);
}

#[test]
fn a_killed_import_is_finished_by_the_next() {
    let cluster = Cluster::small();
    let commit = r"commit refs/heads/main\ncommitter A <a@b> $n +0000\ndata 0\nM 644 inline f$((n % 50))\ndata <<E\n$n\nE";
    in_source(
        &cluster,
        &format!(r#"for n in $(seq 3000); do echo -e "{commit}"; done | git fast-import --quiet"#),
    );
    let mut first = cluster.trunkline("import git source").spawn().unwrap();
    wait_until("the import has begun", || cluster.run("head --json").json()["seq"] != 0);
    first.kill().unwrap();
    first.wait().unwrap();

    assert_eq!(cluster.run("import git source --json").json()["head"], 3000);
    assert_export_has_the_same_trees(&cluster);
}

#[test]
fn what_cannot_be_imported_is_named() {
    let cluster = Cluster::small();
    in_source(&cluster, "mkdir .trunkline; echo 1 > .trunkline/state; save reserved");
    let message =
        |arguments| cluster.run(arguments).error_json(1)["message"].as_str().unwrap().to_owned();
    assert!(message("import git nowhere --json").contains("check the path and --ref"));
    cluster.write("source/inner/file", "");
    assert!(message("import git source/inner --json").contains("name its root"));
    assert!(message("import git source --ref nothing --json").contains("check the path and --ref"));
    assert!(
        message("import git source --json").contains(r#"".trunkline/state" is not a valid path"#)
    );
    assert_eq!(cluster.run("head --json").json()["seq"], 0);

    in_source(
        &cluster,
        "git tag v1; git checkout -qb side; touch a; save side
         git checkout -q main; git merge -q --no-ff -m merge side",
    );
    let filters = vec![("[0-9a-f]{40}", "[ID]")];
    insta::with_settings!({filters => filters}, { insta::assert_snapshot!(cluster.run("import git source --skip-invalid-files"), @r#"
    Imported 2 commits. The head is 2.
    Left out:
      - the second parents of 1 merge, and 1 commit behind them; each merge holds their file changes
      - 1 other branch
      - 1 tag
      - the invalid file ".trunkline/state"
    [stderr]
    The invalid file ".trunkline/state" of commit [ID] is left out.
    Commit [ID] and all later commits get new Git ids, because one of its files is left out.
    "#); });
}

#[test]
fn log_and_blame_follow_renames_with_edits_as_git_does() {
    let cluster = Cluster::small();
    in_source(
        &cluster,
        "seq 10 > a; save add; seq 20 40 > other; save other; mv a b; echo 11 >> b; save rename
         echo 12 >> b; save edit; cp b c; echo 13 >> c; save copy",
    );
    cluster.run("import git source").ok();
    let script = crate::harness::repository().join("scripts/compare-git-log");
    let comparison = cluster.shell(&format!("{} --imported source", script.display())).ok();
    assert!(comparison.contains("3 of 3 files"), "{comparison}");
    let blame = cluster.shell("trunkline blame b | awk '{print $1}' | uniq | xargs").ok();
    assert_eq!(blame.trim(), "1 3 4");
}

#[test]
fn a_commit_too_large_for_one_land_takes_several_numbers() {
    let cluster = Cluster::small();
    // Each of these files lies in 30 folders of its own, so 10,000 files exceed the limit on a land.
    in_source(
        &cluster,
        r#"echo 1 > a; save one; deep=$(printf 'd/%.0s' $(seq 29))
        { echo -e 'commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\nfrom main^0\nD a'
          for n in $(seq 10000); do echo -e "M 644 inline $n/${deep}f\ndata 0"; done
        } | git fast-import --quiet"#,
    );
    let imported = cluster.run("import git source --json").json();
    assert_eq!((&imported["head"], &imported["split_commits"]), (&4.into(), &1.into()));
    in_source(&cluster, "git update-ref HEAD $(git commit-tree -p HEAD -m next HEAD^{tree})");
    insta::assert_snapshot!(cluster.run("import git source"), @"Imported 1 commit. The head is 5.");
    cluster.shell("git init -q copy; trunkline export git | git -C copy fast-import --quiet").ok();
    let tree = |name| cluster.shell(&format!("git -C {name} rev-parse main^{{tree}}")).ok();
    assert_eq!(tree("copy"), tree("source"));
}

/// Compares a folder of the head with the newest tree of a repository.
fn assert_folder_has_the_tree_of(cluster: &Cluster, folder: &str, repository: &str) {
    cluster
        .shell(
            "rm -rf copy; git init -q copy; trunkline export git | git -C copy fast-import --quiet",
        )
        .ok();
    let tree = |arguments| cluster.shell(&format!("git -C {arguments}")).ok();
    assert_eq!(
        tree(format!("copy rev-parse main:{folder}")),
        tree(format!("{repository} rev-parse main^{{tree}}"))
    );
}

#[test]
fn repositories_are_imported_into_folders_of_a_trunk_that_has_other_lands() {
    let cluster = Cluster::small();
    cluster.land("Not from Git", &[("taken/file", "1")]);
    in_source(&cluster, "seq 9 > a; save add; save nothing; mv a b; echo 10 >> b; save rename");
    let import = |prefix| cluster.run(&format!("import git source --prefix {prefix}"));
    insta::assert_snapshot!(import("libs/one"), @"Imported 3 commits. The head is 4.");
    insta::assert_snapshot!(import("libs/two/"), @"Imported 3 commits. The head is 7.");
    insta::assert_snapshot!(import("libs/one"), @"Nothing new to import. The head is 7.");
    let history = cluster.run("log --oneline libs/two/b").ok();
    assert_eq!(history, "7 rename\n5 add\n");
    insta::assert_snapshot!(import("taken"), @r#"
    [stderr]
    Error: the trunk already has "taken"; choose another --prefix, or delete that path first
    [exit 1]
    "#);
    assert_eq!(import("taken/file/below").code(), 1);

    cluster.land("An edit", &[("libs/two/c", "mine")]);
    in_source(&cluster, "echo 1 > c; save more");
    insta::assert_snapshot!(import("libs/one"), @"Imported 1 commit. The head is 9.");
    assert_folder_has_the_tree_of(&cluster, "libs/one", "source");
    insta::assert_snapshot!(import("libs/two"), @r#"
    [stderr]
    Error: land 8 changed "libs/two" and is not from this Git history, so the folder's files would not equal Git's; land the newer changes from a working copy, or choose another --prefix
    [exit 1]
    "#);
    in_source(&cluster, "git commit -q --amend -m rewritten");
    assert!(import("libs/one").to_string().contains("land 9 changed"));
    assert_eq!(cluster.run("head --json").json()["seq"], 9);
}

#[test]
fn a_killed_import_into_a_folder_is_finished_by_the_next_while_others_land() {
    let cluster = Cluster::small();
    let commit = r"commit refs/heads/main\ncommitter A <a@b> $n +0000\ndata 0\nM 644 inline f$((n % 50))\ndata <<E\n$n\nE";
    // The first commit takes several lands, as in the test of a commit that is too large.
    in_source(
        &cluster,
        &format!(
            r#"deep=$(printf 'd/%.0s' $(seq 29))
            {{ echo -e 'commit refs/heads/main\ncommitter A <a@b> 0 +0000\ndata 0'
              for n in $(seq 10000); do echo -e "M 644 inline $n/${{deep}}f\ndata 0"; done
              for n in $(seq 2000); do echo -e "{commit}"; done
            }} | git fast-import --quiet"#
        ),
    );
    let (import, head) = ("import git source --prefix sub", || {
        cluster.run("head --json").json()["seq"].as_u64().unwrap()
    });
    for round in 0..3 {
        let before = head();
        let mut killed = cluster.trunkline(import).spawn().unwrap();
        wait_until("the import goes on", || {
            head() > before || killed.try_wait().unwrap().is_some()
        });
        cluster.land("Beside the import", &[(&format!("other/{round}"), "1")]);
        killed.kill().unwrap();
        killed.wait().unwrap();
    }
    cluster.run(import).ok();
    assert_eq!(head(), 3 + 2 + 2000);
    assert_folder_has_the_tree_of(&cluster, "sub", "source");
}

#[test]
fn an_import_names_the_first_commit_that_gets_a_new_id_even_if_it_fails_later() {
    let cluster = Cluster::small();
    let script = r#"touch a; save first; blob=$(git rev-parse :a); plain=$(git rev-parse HEAD^{tree})
        tree() { (printf '%s\0' "$1"; printf $(echo $2 | sed 's/../\\x&/g')) | git hash-object -w -t tree --literally --stdin; }
        add() { git branch $1 $(git commit-tree -p HEAD -m $1 $2); git reset -q --soft $1; }
        add padded $(tree '040000 d' $plain)
        add shared $(tree '40000 d' $(tree '100664 a' $blob))
        add empty $(tree '40000 d' $(git mktree </dev/null))
        add skipped $(tree '100644 .trunkline' $blob)"#;
    in_source(&cluster, script);
    let expect_warning = |branch: &str, flags: &str, code: i32, reason: &str| {
        let id = cluster.shell(&format!("git -C source rev-parse {branch}")).ok();
        let run = cluster.run(&format!("import git source {flags}"));
        let warning =
            format!("{} and all later commits get new Git ids, because {reason}", id.trim());
        assert!(run.code() == code && run.to_string().contains(&warning), "{warning} in {run}");
    };
    assert_eq!(cluster.run("import git source --ref padded~ --json").json()["warnings"], json!([]));
    expect_warning("padded", "--ref padded", 0, "one of its trees");
    expect_warning("shared", "--ref shared --json", 0, "one of its trees");
    // The invalid file comes only after a whole batch has landed.
    in_source(
        &cluster,
        "git reset -q --soft empty; for n in $(seq 256); do git commit -q --allow-empty -m $n; done
         git branch -f skipped $(git commit-tree -p HEAD -m skipped skipped^{tree})",
    );
    expect_warning("empty", "--ref skipped", 1, "it holds an empty folder");
    expect_warning("skipped", "--ref skipped --skip-invalid-files", 0, "one of its files");
}

#[test]
fn an_import_names_the_first_commit_that_is_not_in_utf_8() {
    let cluster = Cluster::small();
    let script = r"save é; git config i18n.commitEncoding EUC-JP; save plain; save $'\xc6\xfc'; save $'\xcb\xdc'";
    in_source(&cluster, script);
    let id = cluster.shell("git -C source rev-parse HEAD~").ok();
    let report = cluster.run("import git source --json").json();
    assert_eq!(report["garbled_commits"], 2);
    assert!(report["warnings"][0].as_str().unwrap().contains(id.trim()), "{report}");
}

#[test]
fn invalid_symlinks_and_git_files_are_skipped_for_as_long_as_they_are_invalid() {
    let cluster = Cluster::small();
    let script = r#"
        put() { git update-index --add --cacheinfo $1,$(printf "$3" | git hash-object -w --stdin),$2; }
        put 120000 long %05000d; put 120000 empty ''; put 120000 nul 'a\0b'; put 120000 good a
        put 100644 .gitattributes %03000d; put 100644 .gitmodules/file x; git commit -qm Invalid
        put 100644 long repaired; put 120000 good ''; git rm -q --cached empty; git commit -qm Changed
        git rm -q --cached nul good .gitattributes; git commit -qm Deleted"#;
    in_source(&cluster, script);
    assert_eq!(cluster.run("import git source").code(), 1);
    let report = cluster.run("import git source --ref HEAD~ --skip-invalid-files --json").json();
    let skipped = [".gitattributes", ".gitmodules/file", "empty", "good", "long", "nul"];
    assert_eq!(report["left_out"]["files"], json!(skipped));
    cluster.run("import git source").ok();
    let files =
        cluster.shell("trunkline checkout all >&2; ls -A all -I .trunkline -I .git; cat all/long");
    assert_eq!(files.ok(), "long\nrepaired");
}

fn set_file_limit(cluster: &Cluster, bytes: u64) {
    cluster.stop("replica-1", rustix::process::Signal::TERM);
    let edit = format!("s/^file_bytes_max = .*/file_bytes_max = {bytes}/");
    cluster.shell(&format!("sed -i '{edit}' cluster/replica-1/node.toml")).ok();
    cluster.restart();
}

#[test]
fn a_file_over_the_size_limit_is_skipped_although_the_limit_changes_between_runs() {
    let cluster = Cluster::small();
    in_source(
        &cluster,
        "seq 1000 > large; seq 1001 > brief; echo 1 > grows; save one
         rm brief; seq 1002 > grows; save two
         rm large grows; seq 1003 > landed; save three
         rm landed; echo 1 > last; save four",
    );
    let import = |reference: &str| {
        let command = format!("import git source --skip-invalid-files --json --ref {reference}");
        let skipped = cluster.run(&command).json()["left_out"]["files"].clone();
        (skipped, cluster.run("ls").ok())
    };
    set_file_limit(&cluster, 1000);
    assert_eq!(import("HEAD~2"), (json!(["brief", "grows", "large"]), String::new()));
    set_file_limit(&cluster, 10_000);
    assert_eq!(import("HEAD~1"), (json!([]), "landed\n".into()));
    set_file_limit(&cluster, 1000);
    assert_eq!(import("HEAD"), (json!([]), "last\n".into()));
}

#[test]
fn an_import_that_stopped_between_the_parts_of_a_commit_goes_on_from_there() {
    let cluster = Cluster::small();
    // The small files fill the first part, as in the test of a commit that is too large. The large
    // file sorts last, so the replica refuses the second part until its limit is raised.
    in_source(
        &cluster,
        r#"echo 1 > a; save one; deep=$(printf 'd/%.0s' $(seq 29))
        { echo -e 'commit refs/heads/main\ncommitter A <a@b> 1 +0000\ndata 0\nfrom main^0\nD a'
          for n in $(seq 10000); do echo -e "M 644 inline $n/${deep}f\ndata 0"; done
          echo -e "M 644 inline large\ndata <<E\n$(seq 1000)\nE"
        } | git fast-import --quiet
        git update-ref HEAD $(git commit-tree -p HEAD -m next HEAD^{tree})"#,
    );
    set_file_limit(&cluster, 1000);
    assert!(cluster.run("import git source").to_string().contains("file_bytes_max"));
    let newest = cluster.run("show --json head").json();
    assert!(newest["seq"] == 2 && newest["change_id"].as_str().unwrap().ends_with(":1"));

    set_file_limit(&cluster, 10_000);
    let imported = cluster.run("import git source --json").json();
    assert_eq!((&imported["head"], &imported["commits"]), (&5.into(), &2.into()));
    cluster.shell("git init -q copy; trunkline export git | git -C copy fast-import --quiet").ok();
    let tree = |name| cluster.shell(&format!("git -C {name} rev-parse main^{{tree}}")).ok();
    assert_eq!(tree("copy"), tree("source"));
}

#[test]
fn files_that_move_together_with_equal_or_similar_ones_are_followed_as_git_follows_them() {
    let cluster = Cluster::small();
    in_source(
        &cluster,
        "mkdir old new; for name in a b same; do seq 100 > old/$name; save $name; done
         seq 200 300 > near; save near; seq 210 300 > far; save far
         mv old/a new/c; mv old/b new/d; mv old/same new/same
         seq 200 301 > nearest; seq 201 302 > '[second]'; rm near far; save move",
    );
    cluster.run("import git source").ok();
    let script = crate::harness::repository().join("scripts/compare-git-log");
    let comparison = cluster.shell(&format!("{} --imported source", script.display())).ok();
    assert!(comparison.contains("5 of 5 files"), "{comparison}");
}

#[test]
fn an_import_into_a_folder_warns_of_a_tree_that_an_export_spells_otherwise() {
    let cluster = Cluster::small();
    let script = r#"touch a; save first; id=$(git rev-parse :a | sed 's/../\\x&/g')
        tree=$(printf "100664 a\0$id" | git hash-object -w -t tree --literally --stdin)
        git update-ref HEAD $(git commit-tree -p HEAD -m shared $tree)"#;
    in_source(&cluster, script);
    let id = cluster.shell("git -C source rev-parse HEAD").ok();
    let warnings = &cluster.run("import git source --prefix sub --json").json()["warnings"];
    let expected = format!("{} under another tree id", id.trim());
    assert!(warnings.to_string().contains(&expected), "{warnings}");
}

#[test]
fn an_import_names_each_skipped_file_even_if_it_stops_later() {
    let cluster = Cluster::small();
    // The message is too long, and comes only after a whole batch has landed.
    in_source(
        &cluster,
        "touch a .trunkline; save first; for n in $(seq 256); do git commit -q --allow-empty -m $n; done
         seq 300000 | git commit -q --allow-empty -F -",
    );
    let run = cluster.run("import git source --prefix sub --skip-invalid-files");
    assert!(run.code() != 0 && run.to_string().contains(r#"file ".trunkline""#), "{run}");
    assert_eq!(cluster.run("ls sub").ok(), "a\n");
}

/// `raw ENTRY...` commits a tree with exactly these entries. `$x` and `$y` are blobs, and `$d` is a folder.
const RAW_TREES: &str = r#"
    x=$(echo x | git hash-object -w --stdin); y=$(echo y | git hash-object -w --stdin)
    d=$(printf '100644 blob %s\tf' $x | git mktree)
    raw() {
        tree=$(for entry; do printf "${entry%=*}\\0$(sed 's/../\\x&/g' <<< ${entry#*=})"; done |
            git hash-object -w -t tree --literally --stdin)
        git update-ref HEAD $(git commit-tree -p HEAD -m raw $tree)
    }"#;

#[test]
fn trees_with_repeated_or_unsorted_names_lose_no_file() {
    let cluster = Cluster::small();
    in_source(&cluster, "save empty");
    let import = |entries: &str, flags: &str| {
        in_source(&cluster, &format!("{RAW_TREES}; raw {entries}"));
        cluster.run(&format!("import git source {flags}"))
    };
    let files = || cluster.run("ls -R").ok().replace('\n', " ");
    for entries in [
        r#""100644 a=$x" "40000 d=$d""#,
        r#""100644 a=$x" "100644 a=$x" "40000 d=$d" "40000 d=$d""#,
        r#""100644 a=$x" "40000 d=$d""#,
        r#""40000 d=$d" "100644 a=$x""#,
        r#""100644 a=$x" "40000 d=$d""#,
    ] {
        import(entries, "").ok();
        assert_eq!(files(), "a d/f ", "{entries}");
    }

    let two_versions = r#""100644 a=$x" "100644 a=$y" "40000 d=$d""#;
    assert_eq!(import(two_versions, "").code(), 1);
    cluster.run("import git source --skip-invalid-files").ok();
    assert_eq!(files(), "d/f ");
    import(r#""100644 a=$x" "40000 d=$d""#, "").ok();
    assert_eq!(files(), "a d/f ");
}

#[test]
fn a_file_with_the_name_of_a_folder_stops_an_import_or_is_skipped() {
    // The file `a.c` sorts between the file `a` and the folder `a`.
    let (file, folder) = (r#""100644 a=$x" "100644 a.c=$y""#, r#""100644 a.c=$y" "40000 a=$d""#);
    let both = r#""100644 a=$x" "100644 a.c=$y" "40000 a=$d""#;
    let cluster = Cluster::small();
    in_source(&cluster, "save empty");
    let commit = |entries: &str| in_source(&cluster, &format!("{RAW_TREES}; raw {entries}"));
    commit(file);
    commit(both);
    let refusal = cluster.run("import git source --json").error_json(1);
    let message = refusal["message"].as_str().unwrap();
    assert!(message.contains(r#""a" is both a file and a folder"#), "{message}");
    assert!(message.contains("--skip-invalid-files"), "{message}");

    // Each step is made within one run, and as the first step of a run.
    let runs: [&[&str]; _] = [
        &[],
        &[file],
        &[both],
        &[folder],
        &[both],
        &[file, both, file],
        &[folder, both, folder],
        &[both, r#""100644 a=$y" "100644 a.c=$y" "40000 a=$d""#],
    ];
    for run in runs {
        for entries in run {
            commit(entries);
        }
        cluster.run("import git source --skip-invalid-files").ok();
        let listed = cluster.run("ls -R").ok();
        let mut files = Vec::from_iter(listed.lines());
        files.sort();
        let expected = if run.last() == Some(&file) { ["a", "a.c"] } else { ["a.c", "a/f"] };
        assert_eq!(files, expected, "{run:?}");
    }
}

#[test]
fn an_import_stops_at_a_file_whose_id_is_that_of_a_folder() {
    let cluster = Cluster::small();
    in_source(&cluster, &format!(r#"save empty; {RAW_TREES}; raw "100644 a=$d""#));
    let refusal = cluster.run("import git source --json").error_json(1);
    let message = refusal["message"].as_str().unwrap();
    assert!(message.contains("is a tree, but is listed as a file"), "{message}");
    assert_eq!(cluster.run("ls -R").ok(), "");
}

#[test]
fn a_submodule_link_may_have_the_id_of_a_file() {
    let cluster = Cluster::small();
    in_source(
        &cluster,
        "printf %040d 1 > file; git add file
         git update-index --add --cacheinfo 160000,$(git hash-object file),link; git commit -qm both",
    );
    cluster.run("import git source").ok();
    let id = cluster.shell("git -C source rev-parse HEAD:link").ok();
    let export = cluster.run("export git").ok();
    assert!(export.contains(&format!("M 160000 {} \"link\"", id.trim())), "{export}");
}

#[test]
fn an_import_refuses_a_name_that_is_both_a_branch_and_a_tag() {
    let cluster = Cluster::small();
    in_source(
        &cluster,
        "save one; git tag main; git config core.warnAmbiguousRefs false; save two",
    );
    let refusal = cluster.run("import git source --ref main --json").error_json(1);
    assert!(refusal["message"].as_str().unwrap().contains("refs/heads/main"), "{refusal}");
    assert_eq!(cluster.run("import git source --ref refs/heads/main --json").json()["commits"], 2);
}

#[test]
fn an_import_warns_that_a_replaced_file_or_folder_changes_the_ids() {
    for path in ["d/a", "d", ""] {
        let cluster = Cluster::small();
        in_source(
            &cluster,
            &format!(
                "mkdir d; echo 1 > d/a; save one; echo 2 > d/a; save two
                 git replace $(git rev-parse HEAD:{path} HEAD~:{path})"
            ),
        );
        let commit = cluster.shell("git -C source rev-parse HEAD").ok();
        let warnings = cluster.run("import git source --json").json()["warnings"].to_string();
        assert!(warnings.contains(commit.trim()) && warnings.contains("replace ref"), "{warnings}");
    }
}

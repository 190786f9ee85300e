//! Files that must stay out of a commit: ignored ones, stray ones, and those of an editor that saves.

use insta::assert_snapshot;

use super::interrupted::{at_every_point, was_killed};
use super::releasing::Paused;
use super::{Kind, elsewhere, in_every_kind, transcript};
use crate::harness::{Cluster, needs};

#[test]
fn gits_global_ignore_file_applies_where_no_gitignore_decides() {
    assert_snapshot!(in_every_kind("echo '!wanted.swp' > .gitignore", r"
        mkdir -p ~/.config/git; printf '.env\n*.swp\n' > ~/.config/git/ignore
        touch .env .a.swp wanted.swp new; trunkline land -m First
        echo other > ~/rules; printf '[core]\nexcludesFile = ~/rules\n' > ~/.gitconfig
        touch other; trunkline status
    "), @r"
    $ mkdir -p ~/.config/git; printf '.env\n*.swp\n' > ~/.config/git/ignore
    $ touch .env .a.swp wanted.swp new; trunkline land -m First
    New files in this commit:
      new
      wanted.swp
    Landed as 2.
    $ echo other > ~/rules; printf '[core]\nexcludesFile = ~/rules\n' > ~/.gitconfig
    $ touch other; trunkline status
    Based on trunk 2.
    Not committed:
      added    .a.swp
      added    .env
    ");
}

#[test]
fn a_very_large_new_file_does_not_ride_along_unless_it_is_named() {
    let cluster = Kind::Plain.in_new_cluster("echo 1 > file");
    assert_snapshot!(transcript(&cluster, "work", r"
        echo 2 > file; truncate -s 101M core; trunkline land -m Edit
        trunkline commit -m Asset core; trunkline commit -m Edit
    "), @"
    $ echo 2 > file; truncate -s 101M core; trunkline land -m Edit
    Error: these new files are larger than 100 MiB: core
    Hint: if they are not meant to land, remove them or name them in a `.gitignore`
    Hint: otherwise commit them by name first: `trunkline commit -m MESSAGE PATH...`
    [exit 1]
    $ trunkline commit -m Asset core; trunkline commit -m Edit
    Committed <id> Asset (1 file).
    Committed <id> Edit (1 file).
    ");
}

#[test]
fn neither_revert_nor_shelve_loses_a_very_large_new_file() {
    let cluster = Kind::Plain.in_new_cluster("echo 1 > file");
    let script = "set -e; truncate -s 101M core; echo end >> core; code shelve core
        quietly revert core; ls; quietly undo; tail -c 4 core";
    assert_eq!(super::printed(&cluster, script), "1\nfile\nend\n");
}

#[test]
fn naming_a_folder_does_not_name_the_very_large_new_file_in_it() {
    let cluster = Kind::Plain.in_new_cluster("mkdir src; echo 1 > src/file");
    cluster.shell("cd work/src; echo 2 > file; truncate -s 101M core").ok();
    let commit = cluster.run_in("work/src", "commit -m Edit .");
    assert!(commit.to_string().contains("larger than 100 MiB"), "{commit}");
}

#[test]
fn a_lone_very_large_new_file_stops_a_person_and_warns_a_script() {
    let cluster = Kind::Plain.in_new_cluster("echo 1 > file");
    assert_snapshot!(transcript(&cluster, "work", r"
        truncate -s 101M core; script -qec 'trunkline land --color never -m Edit' /dev/null | tr -d '\r'
        trunkline land -m Asset < /dev/null
    "), @r"
    $ truncate -s 101M core; script -qec 'trunkline land --color never -m Edit' /dev/null | tr -d '\r'
    Error: these new files are larger than 100 MiB: core
    Hint: if they are not meant to land, remove them or name them in a `.gitignore`
    Hint: otherwise commit them by name first: `trunkline commit -m MESSAGE PATH...`
    [exit 1]
    $ trunkline land -m Asset < /dev/null
    warning: committing core, a new file of 101 MiB
    New files in this commit:
      core
    Landed as 2.
    ");
}

/// Compiling these rules into a regular expression took gigabytes, in the node cache.
#[test]
fn huge_ignore_rules_are_obeyed_within_bounded_memory_or_refused() {
    let cluster = Cluster::small();
    let rules: String = (0..400_000).map(|n| format!("*a{n}*b?[cd]/**/e*\n")).collect();
    cluster.land("Rules", &[(".gitignore", &(rules + "*.o\n"))]);
    let script = r"
        ulimit -d 2000000; trunkline checkout work > /dev/null; cd work
        touch built.o; trunkline status
        truncate -s 17M .gitignore; trunkline status
        trunkline revert .gitignore; cd ..; trunkline release work
    ";
    assert_snapshot!(transcript(&cluster, ".", script), @"
    $ ulimit -d 2000000; trunkline checkout work > /dev/null; cd work
    $ touch built.o; trunkline status
    Based on trunk 1.
    Nothing to commit.
    $ truncate -s 17M .gitignore; trunkline status
    Error: .gitignore is larger than 16 MiB
    Hint: shorten or remove it; until then no new file can be judged by it
    [exit 1]
    $ trunkline revert .gitignore; cd ..; trunkline release work
    Reverted 1 file.
    Released work.
    ");
}

/// The commit is stopped after it has seen the files, and before it has copied them.
#[test]
fn a_commit_goes_on_when_files_vanish_or_come_back_under_it() {
    if !needs::programs(&["strace"]) {
        return;
    }
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("echo 1 | tee edited saved > relinked");
        cluster.shell("cd work; echo 2 | tee edited relinked > temporary; mv saved saved~").ok();
        let commit = Paused::at(&cluster, "?mkdir,mkdirat", 1, "work", "commit -m Edit").unwrap();
        cluster.shell("cd work; rm temporary saved~; echo 2 > saved; ln -sf edited relinked").ok();
        let output = commit.finish();
        assert!(output.status.success(), "{kind:?}: {output:?}");
        cluster.run_in("work", "land").ok();
        let landed =
            cluster.shell("for f in $(trunkline ls); do echo $f $(trunkline cat $f); done");
        assert_eq!(landed.ok(), "edited 2\nrelinked edited\nsaved 2\n", "{kind:?}");
    }
}

#[test]
fn the_global_ignore_file_is_found_wherever_git_finds_it() {
    let cluster = Kind::Plain.in_new_cluster("echo 1 > file");
    let files = r"mkdir -p ~; echo secret | tee ~/rules > ~/'my rules'; touch ~/empty work/secret
        printf '[core]\nexcludesFile = ~/rules\n' > ~/included";
    cluster.shell(files).ok();
    for settings in [
        r"[include]\npath = included",
        r#"[core]\nexcludesFile = "~/my rules""#,
        r"[core]\nexcludesFile = ~/rules # mine",
        r"[core]\nexcludesFile = ~/empty\nexcludesFile = ~/rules",
        r#"[core]\nexcludesFile = ~/rules\n[includeIf "gitdir:/other/"]\npath = empty"#,
    ] {
        cluster.shell(&format!(r"printf '{settings}\n' > ~/.gitconfig")).ok();
        assert_eq!(changed(&cluster, "work"), [""; 0], "{settings}");
    }
}

/// The paths that `status` lists as not committed.
fn changed(cluster: &Cluster, folder: &str) -> Vec<String> {
    let status = cluster.run_in(folder, "status --json").json();
    let changes = status["changes"].as_array().unwrap().iter();
    changes.map(|change| change["path"].as_str().unwrap().to_owned()).collect()
}

#[test]
fn a_revert_spares_the_files_that_the_old_or_the_restored_rules_hide() {
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster(r"printf '.env\ndata/\n' > .gitignore");
        let script = "cd work; mkdir data sub; touch .env data/.gitignore data/x sub/.env new a.tmp
            echo '*.tmp' > .gitignore; echo '!.env' > sub/.gitignore
            trunkline revert --all >&2; trunkline revert --all >&2
            find . -name .trunkline -prune -o -name .git -o -type f -print | LC_ALL=C sort | xargs";
        let left = "./.env ./.gitignore ./a.tmp ./data/.gitignore ./data/x ./sub/.env\n";
        assert_eq!(cluster.shell(script).ok(), left, "{kind:?}");
    }
}

#[test]
fn a_revert_restores_files_and_folders_that_were_swapped_around_a_gitignore() {
    let cluster = Kind::Plain.in_new_cluster("mkdir folder; touch file folder/.gitignore");
    let swap = "cd work; rm -r file folder; mkdir file; touch folder file/.gitignore file/new";
    cluster.shell(&format!("{swap}; trunkline revert --all")).ok();
    assert_eq!(cluster.run_in("work", "status").ok(), "Based on trunk 1.\nNothing to commit.\n");
}

#[test]
fn the_trunks_rules_apply_outside_a_checkouts_paths() {
    let cluster = Cluster::small();
    cluster
        .land("Start", &[("app/a", "1"), ("one/.gitignore", ".env"), ("two/in/.gitignore", "*.o")]);
    let script = "trunkline checkout work app one; cd work; mkdir -p two/in
        touch one/.env two/in/main.o two/in/new; trunkline paths remove one";
    cluster.shell(script).ok();
    assert_eq!(changed(&cluster, "work"), ["two/in/new"]);

    // A pull notices that those rules change, in either direction.
    cluster.land("Swap", &[("two/in/.gitignore", "later")]);
    cluster.shell("cd work; trunkline pull; touch two/in/later two/in/later.o").ok();
    assert_eq!(changed(&cluster, "work"), ["two/in/later.o", "two/in/new"]);
}

#[test]
fn a_refused_pull_leaves_the_rules_of_the_base_in_force() {
    let cluster = Cluster::small();
    cluster.land("Start", &[("app/a", "1")]);
    cluster.land("Rules", &[("app/b", "1"), (".gitignore", ".env")]);
    cluster.shell("trunkline checkout work app; cd work; touch app/.env; rm app/b").ok();
    assert_eq!(cluster.run_in("work", "pull --to 1").code(), 1);
    assert_eq!(changed(&cluster, "work"), ["app/b"]);
}

#[test]
fn a_file_whose_rule_a_pull_removes_stays_hidden_until_it_is_tracked() {
    assert_snapshot!(in_every_kind(r"mkdir old; printf '.env\nout/\n' > old/.gitignore", "
        mkdir old/out; touch old/.env old/out/main.o
        elsewhere 'mv old new'; trunkline pull
        touch old/out/later; trunkline land -m Later 2>/dev/null; trunkline ls old/out
        trunkline release . 2>&1 | sed -n 1p
        trunkline track old/.env; rm old/out/main.o; trunkline status
    "), @"
    $ mkdir old/out; touch old/.env old/out/main.o
    $ elsewhere 'mv old new'; trunkline pull
    warning: these files have lost their ignore rule, and stay hidden:
      old/.env
      old/out/main.o
    `trunkline track PATH` makes one count as new; otherwise remove it, or name it in a `.gitignore`
    At trunk 2; 2 files changed.
    $ touch old/out/later; trunkline land -m Later 2>/dev/null; trunkline ls old/out
    Landed as 3.
    later
    $ trunkline release . 2>&1 | sed -n 1p
    Error: these files have not landed, and have lost the rule that ignored them: old/.env, old/out/main.o
    [exit 1]
    $ trunkline track old/.env; rm old/out/main.o; trunkline status
    Tracking 1 ignored file.
    Based on trunk 3.
    Not committed:
      added    old/.env
    ");
}

#[test]
fn the_rules_of_later_commits_stay_in_force_during_a_conflict() {
    for kind in Kind::all() {
        let cluster = kind.in_new_cluster("echo 1 > a; echo notes > .gitignore");
        let commits = "cd work; echo mine > a; trunkline commit -m First
            echo key > .gitignore; touch key; trunkline commit -m Second; touch notes";
        cluster.shell(commits).ok();
        elsewhere(&cluster, "echo theirs > a");
        assert_eq!(cluster.run_in("work", "pull").code(), 3);
        assert_eq!(changed(&cluster, "work"), ["a", "notes"], "{kind:?}");
        cluster.shell("cd work; echo both > a; trunkline commit --amend a; trunkline land").ok();
        assert_eq!(cluster.run("ls").ok(), ".gitignore\na\n", "{kind:?}");
        assert_eq!(changed(&cluster, "work"), ["notes"], "{kind:?}");
        cluster.write("work/.gitignore", "");
        assert_eq!(changed(&cluster, "work"), [".gitignore", "key", "notes"], "{kind:?}");
    }
}

#[test]
fn an_ignored_file_that_a_pull_moves_aside_stays_hidden() {
    for kind in Kind::all() {
        let cluster =
            kind.in_new_cluster("mkdir old; echo .env > old/.gitignore; echo key > .gitignore");
        cluster.shell("cd work; touch key old/.env old/new").ok();
        elsewhere(&cluster, "rm -r old; mkdir key; touch old key/public; trunkline track key");
        assert_eq!(cluster.run_in("work", "pull").code(), 3);
        assert_eq!(changed(&cluster, "work"), ["old~local/new"], "{kind:?}");
        cluster.shell("cd work; trunkline revert --all; ls key~local old~local/.env").ok();
        cluster.run_in("work", "pull --continue").ok();
        assert_eq!(changed(&cluster, "work"), [""; 0], "{kind:?}");
        assert_eq!(cluster.run("release work").code(), 1, "{kind:?}");
    }
}

#[test]
fn a_file_that_has_lost_its_rule_is_hidden_again_after_an_aborted_pull() {
    let cluster = Kind::Plain.in_new_cluster("echo .env > .gitignore; touch a");
    cluster.write("work/.env", "secret\n");
    elsewhere(&cluster, "rm .gitignore");
    cluster.run_in("work", "pull").ok();
    elsewhere(&cluster, "echo public > .env");
    assert_eq!(cluster.run_in("work", "pull").code(), 3);
    cluster.run_in("work", "pull --abort").ok();
    assert_eq!(changed(&cluster, "work"), [""; 0]);
}

#[test]
fn a_file_that_was_ignored_when_a_killed_pull_resumed_stays_hidden() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo '*.key' > .gitignore; touch a");
    elsewhere(&cluster, "rm .gitignore");
    at_every_point(|killer| {
        cluster.shell("cd work; rm -f *.key; trunkline pull --to 1; touch early.key").ok();
        let was_killed = was_killed(&cluster, killer, "pull");
        cluster.shell("cd work; test ! -e .gitignore || touch late.key; trunkline pull").ok();
        assert_eq!(changed(&cluster, "work"), [""; 0], "{killer}");
        was_killed
    });
}

#[test]
fn a_revert_of_rules_that_is_killed_anywhere_spares_the_ignored_files() {
    if !needs::programs(&["strace"]) {
        return;
    }
    let cluster = Kind::Plain.in_new_cluster("echo .env > .gitignore");
    at_every_point(|killer| {
        let edits = "cd work; rm -rf * .env; mkdir sub; touch .env a.tmp new sub/.env sub/b.o
            echo '*.tmp' > .gitignore; printf '!.env\\n*.o\\n' > sub/.gitignore";
        cluster.shell(edits).ok();
        let was_killed = was_killed(&cluster, killer, "revert --all");
        let finish = "cd work; trunkline revert --all >&2
            find . -name .trunkline -prune -o -name .git -o -type f -print | LC_ALL=C sort | xargs";
        let left = "./.env ./.gitignore ./a.tmp ./sub/.env ./sub/b.o\n";
        assert_eq!(cluster.shell(finish).ok(), left, "{killer}");
        // This pull forgets the hidden files, so that the next round must note them again.
        cluster.shell("cd work; rm -r *; trunkline pull --to 0; trunkline pull").ok();
        was_killed
    });
}

//! Moves that take a file across an ignore rule.

use std::fs;
use std::os::unix::fs::MetadataExt;
use std::time::{Duration, UNIX_EPOCH};

use trunkline_model::{Selection, Seq};
use trunkline_working_copy::{DoubtfulMove, Error};

use crate::sandbox::{Sandbox, numbers, select};

fn with_ignored_files() -> Sandbox {
    Sandbox::new(&[
        (".gitignore", "*.log\n*~\nbuild/\n/app/.env\n"),
        ("app/main.c", &numbers(10)),
        ("old/build/rules", "rules"),
        ("old/expected.log", &numbers(1)),
        ("src/only.c", "only"),
    ])
}

fn rename(sandbox: &Sandbox, from: &str, to: &str) {
    fs::rename(sandbox.path(from), sandbox.path(to)).unwrap();
}

/// The old and the new names for which `land` is refused.
fn refused_moves(sandbox: &Sandbox) -> Vec<String> {
    let Err(Error::DoubtfulMoves(moves)) = sandbox.open().land(Some("Move")) else {
        panic!("the land was not refused");
    };
    assert_eq!(sandbox.open().status(&Selection::everything()).unwrap().doubtful_moves, moves);
    let names = |moved| match moved {
        DoubtfulMove::NowIgnored { from, to } | DoubtfulMove::NoLongerIgnored { from, to } => {
            format!("{from} {to}")
        }
    };
    moves.into_iter().map(names).collect()
}

#[test]
fn a_tracked_file_that_moves_to_an_ignored_name_lands_once_it_is_tracked() {
    let cases = [
        (
            "old",
            "new",
            &["old/build/rules new/build/rules", "old/expected.log new/expected.log"][..],
        ),
        ("old/expected.log", "app/expected.log", &["old/expected.log app/expected.log"]),
        ("old/expected.log", "old/wanted.log", &["old/expected.log old/wanted.log"]),
        ("old/build", "app/build", &["old/build/rules app/build/rules"]),
        ("src", "build", &["src/only.c build/only.c"]),
    ];
    for (from, to, expected) in cases {
        let sandbox = with_ignored_files();
        sandbox.replace("old/expected.log", "4", "my edit");
        rename(&sandbox, from, to);
        assert_eq!(refused_moves(&sandbox), expected);
        sandbox.open().track(&select(to)).unwrap();
        sandbox.open().land(Some("Move")).unwrap();
        assert_eq!(sandbox.trunk.texts_at(Seq(2)), sandbox.texts());
    }
}

#[test]
fn a_deletion_that_looks_like_a_move_is_committed_by_name() {
    let sandbox = with_ignored_files();
    rename(&sandbox, "old/expected.log", "app/expected.log");
    sandbox.open().commit("Delete", &select("old/expected.log")).unwrap();
    sandbox.open().land(None).unwrap();
    assert!(sandbox.trunk.texts_at(Seq(2)).keys().all(|path| !path.ends_with(".log")));
}

#[test]
fn an_ordinary_file_is_noticed_under_an_ignored_name_or_deep_in_an_ignored_folder() {
    let moves = [
        ("app/main.log", true),
        ("app/build/main.c", true),
        ("build/a/b/other.c", false),
        ("build/a/b/other.c", true),
        ("app/main.c~", false),
    ];
    for (to, is_edited) in moves {
        let sandbox = with_ignored_files();
        sandbox.write(to, "");
        if is_edited {
            sandbox.replace("app/main.c", "14", "edited");
        }
        rename(&sandbox, "app/main.c", to);
        assert_eq!(refused_moves(&sandbox), [format!("app/main.c {to}")]);
    }
}

#[test]
fn an_unrelated_file_does_not_hold_up_a_deletion() {
    let sandbox = with_ignored_files();
    sandbox.write("app/other.c", "other");
    sandbox.write("build/main.c", &numbers(30));
    fs::remove_file(sandbox.path("app/main.c")).unwrap();
    sandbox.open().land(Some("Delete")).unwrap();
}

#[test]
fn an_ignored_file_does_not_land_because_its_folder_has_left_its_rule() {
    let sandbox = with_ignored_files();
    sandbox.write("app/.env", "secret");
    sandbox.replace("app/main.c", "14", "edited");
    rename(&sandbox, "app", "service");
    sandbox.write("service/new.c", "new");
    assert_eq!(refused_moves(&sandbox), ["app/.env service/.env"]);
    sandbox.replace(".gitignore", "/app/", "/service/");
    sandbox.open().land(Some("Move")).unwrap();
    let landed = sandbox.trunk.texts_at(Seq(2));
    assert!(landed.contains_key("service/new.c") && !landed.contains_key("service/.env"));
}

#[test]
fn an_unchanged_file_is_noticed_under_any_ignored_name() {
    let sandbox = with_ignored_files();
    rename(&sandbox, "old/expected.log", "app/wanted.log");
    assert_eq!(refused_moves(&sandbox), ["old/expected.log app/wanted.log"]);
}

#[test]
fn files_of_one_name_are_each_found_at_their_own_new_path() {
    let sandbox = Sandbox::new(&[(".gitignore", "lock"), ("v/a/lock", "a"), ("v/b/lock", "b")]);
    rename(&sandbox, "v", "w");
    assert_eq!(refused_moves(&sandbox), ["v/a/lock w/a/lock", "v/b/lock w/b/lock"]);
}

#[test]
fn an_edited_rename_that_was_committed_offline_is_recorded_before_it_lands() {
    let sandbox = Sandbox::new(&[("old", &numbers(1))]);
    std::fs::remove_file(sandbox.path("old")).unwrap();
    sandbox.write("new", &(numbers(1) + "more\n"));
    sandbox.trunk.history().calls_left = Some(0);
    sandbox.commit("Move");
    assert!(sandbox.open().land(None).is_err());
    sandbox.trunk.history().calls_left = None;
    sandbox.open().land(None).unwrap();
    assert_eq!(sandbox.trunk.history().lands[1].1[0].copied_from, "old".parse().ok());
}

#[test]
fn a_pulled_rule_hides_new_files_with_a_warning_and_never_a_renamed_one() {
    for is_shelved in [false, true] {
        let sandbox = with_ignored_files();
        rename(&sandbox, "app/main.c", "src/moved.out");
        sandbox.write("src/new.out", "new");
        if is_shelved {
            sandbox.open().shelve("task").unwrap();
        }
        let edited = numbers(10) + "theirs\n";
        sandbox.trunk.land_texts(&[
            ("app/main.c", Some(&edited), None),
            ("src/.gitignore", Some("*.out\n"), None),
        ]);
        sandbox.open().pull().unwrap();
        if is_shelved {
            sandbox.open().unshelve("task").unwrap();
        }
        assert_eq!(sandbox.open().newly_ignored().unwrap(), select("src/new.out").paths());
        sandbox.open().land(Some("Move")).unwrap();
        assert_eq!(sandbox.trunk.texts_at(Seq(3))["src/moved.out"], edited);
    }
}

#[test]
fn an_empty_file_is_noticed_under_an_ignored_name() {
    for to in ["build/marker", "app/marker.log"] {
        let sandbox =
            Sandbox::new(&[(".gitignore", "*.log\nbuild/\n"), ("app/marker", ""), ("app/a", "a")]);
        sandbox.write("build/output", "output");
        rename(&sandbox, "app/marker", to);
        assert_eq!(refused_moves(&sandbox), [format!("app/marker {to}")]);
    }
}

#[test]
fn an_installed_empty_file_counts_only_if_it_was_stamped_along_with_the_old_folder() {
    for (deleted, is_stamped) in
        [("app/.gitkeep", false), ("app/__init__.py", false), ("app/.gitkeep", true)]
    {
        let sandbox = Sandbox::new(&[(".gitignore", "venv/\n"), (deleted, ""), ("app/a", "a")]);
        let set_time = |path, time| {
            let file = fs::File::open(sandbox.path(path)).unwrap();
            file.set_modified(UNIX_EPOCH + time).unwrap();
            let stat = file.metadata().unwrap();
            Duration::new(stat.ctime() as u64, stat.ctime_nsec() as u32)
        };
        let [_, stamp] = ["venv/a/__init__.py", "venv/b/__init__.py"].map(|path| {
            sandbox.write(path, "");
            set_time(path, Duration::from_secs(1))
        });
        fs::remove_file(sandbox.path(deleted)).unwrap();
        set_time("app", stamp + Duration::from_secs((!is_stamped).into()));
        assert_eq!(sandbox.open().land(Some("Delete")).is_err(), is_stamped, "{deleted}");
    }
}

#[test]
fn unshelve_brings_back_the_ignored_files_that_shelve_had_to_move_aside() {
    let sandbox = Sandbox::new(&[(".gitignore", "*.log\n"), ("tool", "a file")]);
    fs::remove_file(sandbox.path("tool")).unwrap();
    sandbox.write("tool/main", "main");
    sandbox.write("tool/run.log", "ignored");
    let before = sandbox.texts();
    sandbox.open().shelve("task").unwrap();
    assert_eq!(sandbox.texts()["tool~local/run.log"], "ignored");
    assert_eq!(sandbox.open().unshelve("task").unwrap(), []);
    assert_eq!(sandbox.texts(), before);
    assert!(!sandbox.path("tool~local").exists());
}

#[test]
fn a_commit_notices_an_edited_file_among_many_ignored_ones() {
    let sandbox = with_ignored_files();
    (0..300).for_each(|number| sandbox.write(&format!("app/{number}.log"), &numbers(50)));
    sandbox.write("build/other.c", &numbers(10).replace("14", "edited"));
    fs::remove_file(sandbox.path("app/main.c")).unwrap();
    assert!(matches!(sandbox.open().land(Some("Move")), Err(Error::DoubtfulMoves(_))));
}

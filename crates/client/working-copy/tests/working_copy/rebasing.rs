//! Random stacks that are pulled over random lands.

use std::collections::BTreeSet;
use std::fs;

use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use trunkline_model::{Selection, Seq};
use trunkline_working_copy::{Error, patch};

use crate::sandbox::{Sandbox, Texts, numbers};

/// So few that renames collide, and files take the place of folders.
const PATHS: [&str; 7] = ["a", "b", "c", "a/x", "b/x", "b/y", "d/x/y"];

/// Makes a few random edits. Every new line is a word that starts with `author` and is used only once.
pub fn edit_at_random(sandbox: &Sandbox, random: &mut StdRng, author: &str) {
    for index in 0..random.random_range(1..4) {
        let (word, free) = (format!("{author}-{index}\n"), PATHS.choose(random).unwrap());
        let make_room = || fs::create_dir_all(sandbox.path(free).parent().unwrap());
        let Some((path, text)) = sandbox.texts().into_iter().choose(random) else { return };
        // An operation may fail because a file or folder is in the way.
        let _ = match random.random_range(0..10) {
            0 => fs::remove_file(sandbox.path(&path)),
            1 => make_room().and_then(|()| fs::write(sandbox.path(free), word)),
            2..5 => make_room().and_then(|()| fs::rename(sandbox.path(&path), sandbox.path(free))),
            _ => {
                let mut lines = Vec::from_iter(text.split_inclusive('\n'));
                let at = random.random_range(0..lines.len());
                lines[at] = &word;
                fs::write(sandbox.path(&path), lines.concat())
            }
        };
        for folder in ["a", "b", "d/x", "d"] {
            let _ = fs::remove_dir(sandbox.path(folder));
        }
    }
}

pub fn words_by(author: &str, texts: &Texts) -> BTreeSet<String> {
    let words = texts.values().flat_map(|text| text.lines());
    words.filter(|word| word.starts_with(author)).map(str::to_owned).collect()
}

/// Commits all changes, and says whether there were any.
fn try_commit(sandbox: &Sandbox, message: &str) -> bool {
    match sandbox.open().commit(message, &Selection::everything()) {
        Err(Error::NothingChanged) => false,
        other => other.map(|_| true).unwrap(),
    }
}

/// Each commit's message, and the words that the commit added.
type Commits = Vec<(&'static str, BTreeSet<String>)>;

/// A checkout with up to three commits and some edits, whose trunk has moved on by up to two lands.
fn random_stack(random: &mut StdRng) -> (Sandbox, Commits) {
    let start = [("a", &*numbers(10)), ("b/x", &*numbers(20)), ("c", &*numbers(30))];
    let (sandbox, colleague) = (Sandbox::new(&start), Sandbox::new(&start));
    for land in 0..2 {
        edit_at_random(&colleague, random, &format!("theirs{land}"));
        if try_commit(&colleague, "Theirs") {
            colleague.open().land(None).unwrap();
        }
    }
    std::mem::swap(&mut *sandbox.trunk.history(), &mut *colleague.trunk.history());
    let mut commits = Vec::new();
    for author in ["first", "second", "third"] {
        edit_at_random(&sandbox, random, author);
        commits.extend(
            try_commit(&sandbox, author).then(|| (author, words_by(author, &sandbox.texts()))),
        );
    }
    edit_at_random(&sandbox, random, "uncommitted");
    (sandbox, commits)
}

/// Gives the number of times that the pull stopped.
fn pull_random_stack(seed: u64) -> usize {
    let (sandbox, commits) = random_stack(&mut StdRng::seed_from_u64(seed));
    let snapshot =
        || (sandbox.texts(), Vec::from_iter(sandbox.open().stack().into_iter().cloned()));
    let before = snapshot();

    // An abort goes back from the first conflict, and from every later one.
    let mut stop_count = 0;
    loop {
        sandbox.open().pull().unwrap();
        for _ in 0..stop_count {
            sandbox.resolve_all();
            match sandbox.open().continue_pull() {
                Ok(()) | Err(Error::Unresolved(..)) => {}
                Err(error) => panic!("seed {seed}: {error}"),
            }
        }
        if sandbox.open().unfinished_pull().is_none() {
            break;
        }
        stop_count += 1;
        sandbox.open().abort_pull().unwrap();
        assert_eq!(snapshot(), before, "seed {seed}, conflict {stop_count}");
    }

    let pulled = sandbox.texts();
    for author in ["first", "second", "third", "uncommitted"] {
        assert!(words_by(author, &pulled).is_superset(&words_by(author, &before.0)), "seed {seed}");
    }
    let mut seq = sandbox.trunk.history().head();
    let theirs = words_by("theirs", &sandbox.trunk.texts_at(seq));
    assert_eq!(words_by("theirs", &pulled), theirs, "seed {seed}: the trunk's lines are lost");
    let is_empty = Vec::from_iter(sandbox.open().stack().iter().map(|it| it.changes.is_empty()));
    assert_eq!(is_empty.len(), commits.len(), "seed {seed}");
    if is_empty.contains(&false) {
        sandbox.open().land(None).unwrap();
    }
    for ((author, words), is_empty) in commits.into_iter().zip(is_empty) {
        assert!(
            words_by(author, &sandbox.trunk.texts_at(seq)).is_empty(),
            "seed {seed}: {author} is early"
        );
        seq = Seq(seq.0 + u64::from(!is_empty));
        assert_eq!(words_by(author, &sandbox.trunk.texts_at(seq)), words, "seed {seed}: {author}");
        assert!(
            is_empty
                || sandbox.trunk.history().lands[seq.0 as usize - 1].0.header.message == author
        );
    }
    assert!(words_by("uncommitted", &sandbox.trunk.texts_at(seq)).is_empty(), "seed {seed}");
    assert_eq!(sandbox.texts(), pulled, "seed {seed}");
    stop_count
}

#[test]
fn every_commit_lands_its_own_lines_and_every_abort_goes_back() {
    let seeds = std::env::var("TRUNKLINE_STEPS").map_or(60, |count| count.parse().unwrap());
    // With seed 958, an uncommitted file is in the way of a file that only the second commit has.
    let stop_counts = Vec::from_iter((0..seeds).chain([958]).map(pull_random_stack));
    assert!(stop_counts.contains(&0) && stop_counts.contains(&3), "{stop_counts:?}");
}

/// The words that `undo --to` can bring back.
fn words_in_the_log(sandbox: &Sandbox, author: &str) -> BTreeSet<String> {
    let (mut words, operations) = (BTreeSet::new(), sandbox.open().operations().to_vec());
    for operation in operations {
        sandbox.open().restore(operation.number).unwrap();
        words.extend(words_by(author, &sandbox.texts()));
    }
    words
}

/// Adds a line to any file at each stop of a pull, and sometimes amends the stopped commit with it.
/// Gives whether the user gave up.
fn work_during_a_pull(seed: u64) -> bool {
    let random = &mut StdRng::seed_from_u64(seed);
    let (sandbox, _) = random_stack(random);
    let (mut typed, mut is_aborted) = (BTreeSet::new(), false);
    let allow_conflicts = |outcome| match outcome {
        Ok(()) | Err(Error::Unresolved(..) | Error::NoCommit | Error::NoUnfinishedPull) => {}
        Err(error) => panic!("seed {seed}: {error}"),
    };
    sandbox.open().pull().unwrap();
    while sandbox.open().unfinished_pull().is_some() {
        if !typed.is_empty() && random.random_bool(0.3) {
            sandbox.open().abort_pull().unwrap();
            is_aborted = true;
            break;
        }
        sandbox.resolve_all();
        let word = format!("typed-{}", typed.len());
        let files = sandbox.texts().into_iter().chain([(word.clone(), String::new())]);
        let (path, text) = files.choose(random).unwrap();
        sandbox.write(&path, &format!("{text}{word}\n"));
        typed.insert(word);
        match random.random_range(0..4) {
            0 => allow_conflicts(sandbox.open().amend(None, &Selection::everything()).map(drop)),
            1 => {}
            _ => allow_conflicts(sandbox.open().continue_pull()),
        }
    }
    // After an abort, a word may be left only in the operation log.
    let kept = match is_aborted {
        true => words_in_the_log(&sandbox, "typed"),
        false => words_by("typed", &sandbox.texts()),
    };
    assert!(kept.is_superset(&typed), "seed {seed}: {:?} is lost", &typed - &kept);
    is_aborted
}

#[test]
fn what_is_typed_during_a_stopped_pull_outlasts_its_end_and_its_abort() {
    let seeds = std::env::var("TRUNKLINE_STEPS").map_or(200, |count| count.parse().unwrap());
    let aborts = Vec::from_iter((0..seeds).map(work_during_a_pull));
    assert!(aborts.contains(&true) && aborts.contains(&false));
}

/// Repeated lines make a careless diff quadratic.
#[test]
fn a_file_of_200_000_blank_lines_is_merged_and_shown() {
    let blank = |count: usize| "\n".repeat(count);
    let sandbox = Sandbox::new(&[("a", &format!("{}middle\n{}", blank(100_000), blank(100_000)))]);
    let (ours, theirs) = (
        format!("{}ours\n", blank(10)).repeat(7_000),
        format!("{}theirs\n", blank(9)).repeat(12_000),
    );
    sandbox.write("a", &format!("{ours}middle\n{}", blank(100_000)));
    sandbox.trunk.land_texts(&[("a", Some(&format!("{}middle\n{theirs}", blank(100_000))), None)]);
    let working_copy = sandbox.open();
    let edit = &working_copy.edits(&Selection::everything()).unwrap()[0];
    let read_new = |file: &_| working_copy.read_working_file(&edit.path, file);
    let shown = patch(edit, |file| working_copy.contents().read(file), read_new).unwrap();
    assert_eq!(String::from_utf8(shown).unwrap().matches("+ours").count(), 7_000);
    drop(working_copy);
    assert_eq!(sandbox.open().pull().unwrap().unresolved, []);
    assert!(sandbox.texts()["a"] == format!("{ours}middle\n{theirs}"));
}

#[test]
fn reverting_a_conflict_in_a_renamed_file_takes_the_trunks_version_under_the_new_name() {
    let sandbox = Sandbox::new(&[("old", &numbers(1))]);
    fs::remove_file(sandbox.path("old")).unwrap();
    sandbox.write("new", &numbers(1).replace('5', "ours"));
    sandbox.commit("Rename");
    let theirs = numbers(1).replace('5', "theirs");
    sandbox.trunk.land_texts(&[("old", Some(&theirs), None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved, ["new".parse().unwrap()]);
    sandbox.open().revert(&Selection::everything()).unwrap();
    let seq = sandbox.open().land(None).unwrap().seq;
    assert_eq!(sandbox.trunk.texts_at(seq), Texts::from([("new".to_owned(), theirs)]));
}

/// The search for a free name once took every name inside `a` to be in use, and never ended.
#[test]
fn a_file_is_moved_aside_inside_a_folder_that_replaced_a_file() {
    let sandbox = Sandbox::new(&[("a", "old\n")]);
    sandbox.trunk.land_texts(&[("a", None, None), ("a/b", Some("theirs\n"), None)]);
    fs::remove_file(sandbox.path("a")).unwrap();
    sandbox.write("a/b/c", "ours\n");
    sandbox.commit("Ours");

    sandbox.open().pull().unwrap();
    let expected = [("a/b", "theirs\n"), ("a/b~local/c", "ours\n")];
    assert_eq!(sandbox.texts(), expected.map(|(path, text)| (path.into(), text.into())).into());
}

#[test]
fn a_deleted_file_that_the_trunk_has_renamed_shows_markers_under_its_new_name() {
    let sandbox = Sandbox::new(&[("old", "text\n")]);
    fs::remove_file(sandbox.path("old")).unwrap();
    sandbox.commit("Delete");
    sandbox.trunk.land_texts(&[("new", Some("text\n"), Some("old")), ("old", None, None)]);
    assert_eq!(sandbox.open().pull().unwrap().unresolved, ["new".parse().unwrap()]);
    assert!(sandbox.texts()["new"].contains("=======\ntext\n"));
    fs::remove_file(sandbox.path("new")).unwrap();
    let seq = sandbox.open().land(None).unwrap().seq;
    assert_eq!(sandbox.trunk.texts_at(seq), Texts::new());
}

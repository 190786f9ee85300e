//! Random file operations, against a plain folder as the model.

use std::cell::Cell;
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File, Permissions};
use std::io::{self, Write};
use std::os::unix::fs::{FileExt, MetadataExt, PermissionsExt, symlink};
use std::path::{Path, PathBuf};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use serde_json::json;

use super::{Kind, kill_daemon};
use crate::harness::Cluster;

/// Each file's executable bit and bytes, each symlink's target, and each folder.
pub(super) type Snapshot = BTreeMap<PathBuf, (&'static str, Vec<u8>)>;

thread_local! {
    static SEED: Cell<Option<u64>> = const { Cell::new(None) };
}

/// Prints the seed once more if the test fails, because CI may keep only the end of the output. Make
/// this before the cluster, which prints its logs when it is dropped.
pub(super) struct SeedReminder;

impl Drop for SeedReminder {
    fn drop(&mut self) {
        if let Some(seed) = SEED.get().filter(|_| std::thread::panicking()) {
            let _ = writeln!(io::stderr(), "The test has failed with TRUNKLINE_SEED={seed}");
        }
    }
}

/// Prints the seed. `TRUNKLINE_SEED` replays one.
pub(super) fn random() -> StdRng {
    let seed =
        std::env::var("TRUNKLINE_SEED").map_or_else(|_| rand::random(), |it| it.parse().unwrap());
    let _ = writeln!(io::stderr(), "TRUNKLINE_SEED={seed}");
    SEED.set(Some(seed));
    StdRng::seed_from_u64(seed)
}

pub(super) fn snapshot(root: &Path) -> Snapshot {
    let (mut all, mut folders) = (Snapshot::new(), vec![root.to_owned()]);
    while let Some(folder) = folders.pop() {
        for path in fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()) {
            let about = path.symlink_metadata().unwrap();
            let held = if path.ends_with(".trunkline") || path == root.join(".git") {
                continue;
            } else if about.is_dir() {
                folders.push(path.clone());
                ("folder", Vec::new())
            } else if about.is_symlink() {
                ("symlink", path.read_link().unwrap().into_os_string().into_encoded_bytes())
            } else {
                (if about.mode() & 0o100 == 0 { "file" } else { "exec" }, fs::read(&path).unwrap())
            };
            assert!(about.is_dir() || about.len() == held.1.len() as u64, "{path:?}");
            assert!(all.insert(path.strip_prefix(root).unwrap().to_owned(), held).is_none());
        }
    }
    all
}

#[track_caller]
fn assert_same(left: &Path, right: &Path) {
    let (ours, theirs) = (snapshot(left), snapshot(right));
    let differing =
        ours.keys().chain(theirs.keys()).find(|path| ours.get(*path) != theirs.get(*path));
    let kinds =
        |all: &Snapshot| Vec::from_iter(all.iter().map(|(path, it)| format!("{path:?} {}", it.0)));
    assert_eq!(
        differing,
        None,
        "{left:?} has {:?}\n{right:?} has {:?}",
        kinds(&ours),
        kinds(&theirs)
    );
}

/// The trunk holds no empty folder.
fn remove_empty_folders(root: &Path) {
    for (path, _) in snapshot(root).iter().rev().filter(|(_, held)| held.0 == "folder") {
        let _ = fs::remove_dir(root.join(path));
    }
}

/// One operation, drawn once and applied to several folders.
#[derive(Debug)]
struct Operation {
    kind: u8,
    path: PathBuf,
    other: PathBuf,
    number: u64,
}

impl Operation {
    /// Few names, so that files, folders and symlinks keep taking each other's place.
    fn draw(random: &mut StdRng) -> Self {
        let mut path = || {
            (0..random.random_range(1..=3))
                .map(|_| ["a", "b", "c", "d"][random.random_range(0..4)])
                .collect()
        };
        Operation {
            path: path(),
            other: path(),
            kind: random.random_range(0..18),
            number: random.random_range(0..9000),
        }
    }

    /// Gives all that a program could learn from it. `open` is a file that stays open meanwhile.
    fn apply(&self, root: &Path, open: &mut Option<File>) -> Result<Vec<u8>, Option<i32>> {
        let (path, other, number) = (root.join(&self.path), root.join(&self.other), self.number);
        let text =
            (0..number % 12).map(|line| format!("{line} {}\n", number >> line)).collect::<String>();
        let existing = || File::options().read(true).write(true).open(&path);
        let mut seen = Vec::new();
        let outcome = (|| match self.kind {
            0..=2 => {
                fs::create_dir_all(path.parent().unwrap()).and_then(|()| fs::write(&path, &text))
            }
            3 => File::options().append(true).open(&path)?.write_all(text.as_bytes()),
            4 => existing()?.write_all_at(text.as_bytes(), number),
            5 => existing()?.set_len(number % 100),
            6 => fs::remove_file(&path),
            7 => fs::create_dir(&path),
            8 => fs::remove_dir(&path),
            9 if self.path.iter().count() > 1 || number % 4 == 0 => fs::remove_dir_all(&path),
            9..=11 => fs::rename(&path, &other),
            // It dangles for good, so that nothing leads out of the folder.
            12 => symlink(format!("nowhere/{number}"), &path),
            13 if path.is_file() => fs::set_permissions(
                &path,
                Permissions::from_mode([0o644, 0o755][number as usize % 2]),
            ),
            14 => {
                fs::hard_link(&path, &other)?;
                let written = fs::write(&other, &text).and_then(|()| fs::read(&path));
                fs::remove_file(&path)?;
                written.map(|bytes| seen = bytes)
            }
            15 => existing().map(|file| *open = Some(file)),
            16 if let Some(file) = open => {
                file.write_all_at(text.as_bytes(), number % 50)?;
                seen.resize(file.metadata()?.len() as usize, 0);
                file.read_exact_at(&mut seen, 0)
            }
            _ => fs::read(&path).map(|bytes| seen = bytes),
        })();
        outcome.map(|()| seen).map_err(|error: io::Error| error.raw_os_error())
    }
}

/// The working copies take turns, so each also pulls what the others have done.
#[test]
fn every_kind_behaves_like_a_plain_folder_and_lands_what_it_shows() {
    let _reminder = SeedReminder;
    let (cluster, mut random, kinds) = (Cluster::small(), random(), Kind::all());
    let model = cluster.path("model");
    fs::create_dir(&model).unwrap();
    for round in 0..24 {
        // Every other turn is the last kind's: the mount, where there is one.
        let kind =
            if round % 2 == 1 { kinds[kinds.len() - 1] } else { kinds[round / 2 % kinds.len()] };
        let (name, root) = (format!("{kind:?}"), cluster.path(&format!("{kind:?}")));
        if !root.exists() {
            kind.make(&cluster, &name);
        }
        cluster.run_in(&name, "pull").ok();
        assert_same(&root, &model);

        let (mut ours_open, mut model_open) = (None, None);
        for step in 0..150 {
            let operation = Operation::draw(&mut random);
            let expected = operation.apply(&model, &mut model_open);
            assert_eq!(
                operation.apply(&root, &mut ours_open),
                expected,
                "{kind:?}, round {round}: {operation:?}"
            );
            if step % 50 == 25 {
                let _ = cluster.run_in(
                    &name,
                    ["commit -m Step", "commit --amend", "drop"][random.random_range(0..3)],
                );
            }
        }
        drop(ours_open);
        if kind == Kind::Mount && random.random_bool(0.4) {
            kill_daemon(&cluster);
            cluster.run("mount Mount").ok();
        }
        assert_same(&root, &model);
        [&root, &model].into_iter().for_each(|root| remove_empty_folders(root));
        // Without a message only the commits land, and what has been done since must stay.
        let land = cluster.run_in(&name, "land");
        assert!(land.code() == 0 || land.to_string().contains("local commit"), "{land}");
        assert_same(&root, &model);
        land_and_compare(&cluster, &name, &model, round);
    }
}

fn land_and_compare(cluster: &Cluster, name: &str, expected: &Path, round: usize) {
    for root in [&cluster.path(name), expected] {
        fs::write(root.join("round"), round.to_string()).unwrap();
    }
    cluster.run_in(name, "land -m Round").ok();
    assert_eq!(cluster.run_in(name, "status --json").json()["changes"], json!([]));
    Kind::Plain.make(cluster, "landed");
    assert_same(&cluster.path("landed"), expected);
    cluster.run("release landed").ok();
}

/// Whether `merged` has each line that `ours` added to `old`.
fn keeps_lines(old: &[u8], ours: &[u8], merged: &[u8]) -> bool {
    let [old, ours, merged] =
        [old, ours, merged].map(|text| BTreeSet::from_iter(text.split(|byte| *byte == b'\n')));
    ours.difference(&old).all(|line| line.is_empty() || merged.contains(line))
}

/// Whether `text` has every line of `wanted`, as often and in the same order.
fn has_lines_in_order(text: &[u8], wanted: &[u8]) -> bool {
    let mut lines = text.split(|byte| *byte == b'\n');
    let wanted = wanted.strip_suffix(b"\n").unwrap_or(wanted);
    wanted.split(|byte| *byte == b'\n').all(|wanted| lines.any(|line| line == wanted))
}

/// Resolves the conflicts of a stopped pull as they are. A conflicted file that is gone may have been
/// renamed, so `resolve` accepts its deletion only by name. It must accept all else as part of `.`.
fn keep_every_conflict(cluster: &Cluster, name: &str) {
    let resolve = |path: &str| {
        let command = format!("resolve --json --keep-markers {path}");
        cluster.run_in(name, &command).json()["resolved"].take()
    };
    if resolve(".") != json!([]) {
        return;
    }
    let status = cluster.run_in(name, "status --json").json();
    let left: Vec<String> = serde_json::from_value(status["conflicts"].clone()).unwrap();
    for path in &left {
        let found = cluster.path(name).join(path).symlink_metadata();
        assert!(!found.is_ok_and(|it| !it.is_dir()), "`resolve .` has skipped {path}: {status}");
    }
    // One resolution may bring on the next conflict, which the pull has yet to report.
    let resolved = resolve(&left[0]);
    assert!(resolved.as_array().unwrap().contains(&json!(left[0])), "{resolved} in {status}");
}

/// Whatever two people do at once, a pull keeps every uncommitted file that it does not merge,
/// ends the same in every kind, and leaves a stack that the trunk accepts.
#[test]
fn any_work_can_be_pulled_over_and_landed() {
    let _reminder = SeedReminder;
    let (cluster, mut random, kinds) = (Cluster::small(), random(), Kind::all());
    let names: Vec<_> = kinds.iter().map(|kind| format!("{kind:?}")).collect();
    // Markers land too, so that later rounds rename and merge files that hold some.
    let keep_markers = |name: &str| drop(cluster.run_in(name, "resolve --keep-markers .").ok());
    Kind::Plain.make(&cluster, "theirs");
    for round in 0..12 {
        kinds.iter().zip(&names).for_each(|(kind, name)| kind.make(&cluster, name));
        cluster.run_in("theirs", "pull").ok();
        let base = snapshot(&cluster.path("theirs"));
        let mut work = |names: &[String], count| {
            for operation in (0..count).map(|_| Operation::draw(&mut random)) {
                names.iter().for_each(|name| drop(operation.apply(&cluster.path(name), &mut None)));
            }
            names.iter().for_each(|name| remove_empty_folders(&cluster.path(name)));
        };
        work(&["theirs".to_owned()], 60);
        cluster.write("theirs/round", "theirs");
        keep_markers("theirs");
        let land = cluster.run_in("theirs", "land --json -m Theirs").json();
        let new_marker = format!(">>>>>>> theirs (land {} ", land["seq"].as_u64().unwrap());
        let count_new_markers = |text: &[u8]| {
            let lines = text.split(|byte| *byte == b'\n');
            lines.filter(|line| line.starts_with(new_marker.as_bytes())).count()
        };
        for _ in 0..2 {
            work(&names, 25);
            for name in &names {
                keep_markers(name);
                let commit = cluster.run_in(name, "commit -m Ours");
                assert!([0, 1].contains(&commit.code()), "{commit}");
            }
        }
        work(&names, 25);

        let (plain, theirs) = (cluster.path("Plain"), snapshot(&cluster.path("theirs")));
        let before = snapshot(&plain);
        let (mut said, mut conflicted_texts) = (String::new(), Vec::new());
        for name in &names {
            // Each conflict is kept as it is, so that all commits and edits get their turn.
            let mut pull = cluster.run_in(name, "pull");
            said = pull.to_string();
            let mut stops_left = 20;
            while pull.code() == 3 {
                stops_left -= 1;
                assert!(stops_left > 0, "round {round}: the pull in {name} never ends\n{said}");
                let read =
                    |line: &str| std::fs::read(cluster.path(name).join(line.trim_start())).ok();
                conflicted_texts.extend(pull.to_string().lines().filter_map(read));
                keep_every_conflict(&cluster, name);
                pull = cluster.run_in(name, "pull --continue");
                said += &pull.to_string();
            }
            pull.ok();
            assert_same(&cluster.path(name), &plain);
        }
        let after = snapshot(&plain);
        for (path, held) in before.iter().filter(|(path, held)| base.get(*path) != Some(held)) {
            let is_merged =
                theirs.get(path).is_some_and(|it| it.0 != "folder") || base.contains_key(path);
            // The trunk's edit may follow our rename, and must then leave every line of ours.
            let arrival = format!(" to {}.", path.display());
            let mut sources =
                said.lines().filter_map(|it| it.strip_prefix("Followed ")?.strip_suffix(&arrival));
            let ancestor =
                sources.next_back().map(|it| base.get(Path::new(it)).map_or(&[][..], |old| &old.1));
            // If the trunk has deleted or renamed what we renamed, all of our file is between markers.
            let stops = said.lines().filter(|line| Path::new(line.trim_start()) == path).count();
            let is_enclosed = |text: &[u8]| {
                let first_line =
                    text.split_inclusive(|byte| *byte == b'\n').next().unwrap_or_default();
                first_line.starts_with(b"<<<<<<< ours")
                    && text[first_line.len()..].starts_with(&held.1)
            };
            // A file may have conflicted under an earlier name, which only its markers show. The markers
            // that one stop has kept get more markers between them at the next.
            let is_kept = |(now, it): (&PathBuf, &(&str, Vec<u8>))| {
                let stops = stops.max(count_new_markers(&it.1));
                (it == held
                    || (stops > 0 || conflicted_texts.contains(&it.1)) && is_enclosed(&it.1)
                    || stops > 1 && has_lines_in_order(&it.1, &held.1)
                    || ancestor.is_some_and(|old| keeps_lines(old, &held.1, &it.1)))
                    && (now == path || now.to_str().unwrap().contains("~local"))
            };
            assert!(
                is_merged || after.iter().any(is_kept),
                "round {round}: {path:?} is lost: it held {:?}, and holds {:?}\n{said}",
                String::from_utf8_lossy(&held.1),
                after.get(path).map(|now| String::from_utf8_lossy(&now.1)),
            );
        }

        let lander = &names[round % names.len()];
        keep_markers(lander);
        remove_empty_folders(&cluster.path(lander));
        land_and_compare(&cluster, lander, &cluster.path(lander), round);
        names.iter().for_each(|name| drop(cluster.run(&format!("release --force {name}")).ok()));
    }
}

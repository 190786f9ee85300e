//! Compares the index with a plain search of every file, over random histories.

use std::collections::{BTreeMap, HashMap};
use std::fs;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use trunkline_grep::{Grep, LineWindow};
use trunkline_model::{Mode, ObjectId, TrunkId, pack_content};
use trunkline_protocol::SearchQuery;

use super::*;
use crate::contents::{BatchReader, ObjectSupply};

const TRUNK: TrunkId = TrunkId([1; 16]);
const PIECES: [&str; 16] = [
    "sack_", "backs", "ab", "a", "b", "c", "K", "k", "\u{212a}", "s", "\u{17f}", "é", "É", " ",
    "\n", "\r\n",
];

/// The objects and the files of a trunk.
#[derive(Default)]
struct History {
    objects: HashMap<ObjectId, Bytes>,
    /// The files at each number from 1 on.
    trees: Vec<BTreeMap<RepoPath, Vec<u8>>>,
}

impl ObjectSupply for History {
    fn fetch(&self, ids: Vec<ObjectId>) -> Result<HashMap<ObjectId, Bytes>> {
        Ok(ids.into_iter().map(|id| (id, self.objects[&id].clone())).collect())
    }

    fn check_wanted(&self) -> Result<()> {
        Ok(())
    }

    fn forget(&self, _: ObjectId) {}
}

impl History {
    /// Lands some random changes, and indexes them.
    fn land(&mut self, random: &mut StdRng, folder: &IndexFolder) {
        let mut tree = self.trees.last().cloned().unwrap_or_default();
        let (seq, mut versions) = (Seq(self.trees.len() as u64 + 1), BTreeMap::new());
        for _ in 0..*[0, 1, 5, 400].choose(random).unwrap() {
            let path = RepoPath::new(format!("d/{}", random.random_range(0..600))).unwrap();
            tree.remove(&path);
            let source = random.random_bool(0.8).then(|| {
                let bytes = random_file(random);
                let (file, objects) = pack_content(&bytes, Mode::File);
                self.objects
                    .extend(objects.iter().map(|object| (object.id(), object.packed().clone())));
                tree.insert(path.clone(), bytes);
                FileSource::upstream(file)
            });
            versions.insert(
                path.clone(),
                NewVersion { path, seq, source: source.flatten(), is_purged: false },
            );
        }
        self.trees.push(tree);
        let build: run::BuildSegment<'_> =
            &|versions| Segment::build(folder.path(), versions, self);
        let (mut writer, through) =
            (folder.writer().unwrap(), Snapshot { seq, ..Snapshot::default() });
        writer.append(Run::build(through, versions.into_values(), build).unwrap(), true).unwrap();
        writer.merge_newest_runs(build).unwrap();
    }

    /// Checks random searches at random snapshots, and tells how many files they found.
    fn check(&self, random: &mut StdRng, index: &Index, count: usize) -> usize {
        let (selection, root) = (Selection::everything(), RepoPath::root());
        let range = PathRange { selection: &selection, after: &root, through: None };
        let reader = BatchReader::prefetch(self, [].into_iter()).unwrap();
        let check_one = |_| {
            let Some(snapshot) = index.snapshots.choose(random).copied() else { return 0 };
            let query = SearchQuery {
                ignores_case: random.random(),
                ..SearchQuery::new(random_pattern(random, 2))
            };
            let grep = Grep::new(&query).unwrap();
            let matches = |file: &mut dyn std::io::Read| {
                grep.scan(&root, file, LineWindow::ALL).unwrap().is_found
            };
            let found = index
                .candidates(snapshot, grep.required(), &range, 2)
                .unwrap()
                .filter(|(_, source)| matches(&mut reader.open(source.clone(), |_: &[u8]| Ok(()))));
            let tree = &self.trees[snapshot.seq.0 as usize - 1];
            let expected = tree.iter().filter(|(_, bytes)| matches(&mut &bytes[..]));
            let found = found.map(|(path, _)| path).collect_vec();
            assert_eq!(
                found,
                expected.map(|(path, _)| path).collect_vec(),
                "{query:?} at {snapshot:?}"
            );
            found.len()
        };
        (0..count).map(check_one).sum()
    }
}

fn random_file(random: &mut StdRng) -> Vec<u8> {
    let text: String =
        (0..random.random_range(0..60)).map(|_| *PIECES.choose(random).unwrap()).collect();
    match random.random_range(0..10) {
        0 => format!("\u{feff}{text}").encode_utf16().flat_map(u16::to_le_bytes).collect(),
        1 => format!("\u{feff}{text}").into_bytes(),
        2 => [text.as_bytes(), b"\0", text.as_bytes()].concat(),
        3 => [text.as_bytes(), b"\xff", text.as_bytes()].concat(),
        _ => text.into_bytes(),
    }
}

fn random_pattern(random: &mut StdRng, depth: u32) -> String {
    let length = random.random_range(1..5);
    let part = |_| match random.random_range(0..8) {
        0 | 1 if depth > 0 => {
            let choices =
                (0..random.random_range(1..4)).map(|_| random_pattern(random, depth - 1)).join("|");
            format!("({choices}){}", ["", "", "?", "*", "+", "{2}"].choose(random).unwrap())
        }
        2 => {
            ["[abk]", "[^a]", ".", r"\b", "[é ]", r"(?-u:\xff)"].choose(random).unwrap().to_string()
        }
        _ => PIECES[..14].choose(random).unwrap().to_string(),
    };
    (0..length).map(part).collect()
}

fn random_history(seed: u64, lands: usize) -> (StdRng, tempfile::TempDir, IndexFolder, History) {
    let (mut random, data_dir) = (StdRng::seed_from_u64(seed), tempfile::tempdir().unwrap());
    let (folder, mut history) =
        (IndexFolder::new(data_dir.path(), TRUNK).unwrap(), History::default());
    (0..lands).for_each(|_| history.land(&mut random, &folder));
    (random, data_dir, folder, history)
}

#[test]
fn the_index_finds_what_a_scan_finds_at_every_snapshot() {
    let (mut random, _data_dir, folder, history) = random_history(1, 30);
    let index = folder.current();
    assert!(index.runs.len() < 8 && index.snapshots.len() == 30);
    assert!(history.check(&mut random, &index, 600) > 1000);

    // A merge may leave out only what the remaining snapshots do not have.
    let snapshots = index.snapshots.iter().copied().skip(2).step_by(9).collect_vec();
    let build: run::BuildSegment<'_> =
        &|versions| Segment::build(folder.path(), versions, &history);
    let merged = Run::merge(&index.runs, &snapshots, build).unwrap();
    assert!(merged.weight() < index.runs.iter().map(Run::weight).sum());
    assert!(
        history.check(&mut random, &Index { runs: vec![merged], snapshots, unfinished: None }, 100)
            > 100
    );
}

#[test]
fn damage_to_any_file_of_the_index_changes_no_answer() {
    for seed in 0..12 {
        let (mut random, data_dir, folder, history) = random_history(seed, 5);
        let files = fs::read_dir(folder.path()).unwrap().map(|entry| entry.unwrap().path());
        let by_size = files.sorted_by_key(|path| fs::metadata(path).unwrap().len());
        let victim = by_size.choose(&mut random).unwrap();
        let mut bytes = fs::read(&victim).unwrap();
        let offset = random.random_range(0..=bytes.len());
        match bytes.get_mut(offset) {
            Some(byte) if random.random() => *byte ^= 1,
            _ => bytes.truncate(offset),
        }
        fs::write(victim, bytes).unwrap();
        history.check(&mut random, &folder.current(), 10);
        let reopened = IndexFolder::new(data_dir.path(), TRUNK).unwrap();
        reopened.load();
        history.check(&mut random, &reopened.current(), 10);
    }
}

#[test]
fn every_recent_number_stays_near_a_snapshot() {
    let (mut index, head) = (Index::default(), 60_000);
    for seq in (0..=head).step_by(10).map(Seq) {
        index
            .append(Run { through: Snapshot { seq, ..Snapshot::default() }, segments: Vec::new() });
    }
    assert_eq!(index.snapshots.len(), SNAPSHOTS_MAX);
    for age in (0..HISTORY_LANDS).step_by(70) {
        let nearest = index.nearest_snapshot(Seq(head - age));
        assert!(nearest.seq.0.abs_diff(head - age) <= age / 100, "{nearest:?} for the age {age}");
    }
}

fn reopen(data_dir: &tempfile::TempDir, trunk: TrunkId) -> IndexFolder {
    let folder = IndexFolder::new(data_dir.path(), trunk).unwrap();
    folder.load();
    folder
}

/// Adds a segment of one file to the run of trunk 1. A file without a text is purged.
fn append_file(folder: &IndexFolder, path: &str, text: Option<&str>, is_complete: bool) {
    let (file, objects) = pack_content(text.unwrap_or_default().as_bytes(), Mode::File);
    let objects = objects.iter().map(|object| (object.id(), object.packed().clone())).collect();
    let (history, seq) = (History { objects, trees: Vec::new() }, Seq(1));
    let (path, source) = (RepoPath::new(path).unwrap(), FileSource::upstream(file));
    let versions = [NewVersion { path, seq, source, is_purged: text.is_none() }].into_iter();
    let mut writer = folder.writer().unwrap();
    let run = Run::build(Snapshot { seq, ..Snapshot::default() }, versions, &|versions| {
        Segment::build(folder.path(), versions, &history)
    });
    writer.append(run.unwrap(), is_complete).unwrap();
}

#[test]
fn an_index_that_lacks_a_purged_file_serves_only_the_trunk_that_purged_it() {
    let data_dir = tempfile::tempdir().unwrap();
    append_file(&reopen(&data_dir, TRUNK), "key", None, true);
    let indexed = |trunk| reopen(&data_dir, trunk).current().newest_snapshot().seq;
    assert_eq!([TRUNK, TrunkId([2; 16])].map(indexed), [Seq(1), Seq::ZERO]);
}

#[test]
fn a_restart_keeps_an_unfinished_run_which_counts_only_once_it_is_complete() {
    let data_dir = tempfile::tempdir().unwrap();
    let files = ["a", "b", "c"].map(|name| (RepoPath::new(name).unwrap(), name));
    for (path, name) in &files[..2] {
        append_file(&reopen(&data_dir, TRUNK), name, Some(name), false);
        let index = reopen(&data_dir, TRUNK).current();
        assert_eq!(index.unfinished_through().unwrap().1, *path);
        assert_eq!(index.nearest_snapshot(Seq(1)), Snapshot::default());
    }
    append_file(&reopen(&data_dir, TRUNK), "c", Some("c"), true);
    let trees = vec![files.map(|(path, name)| (path, name.into())).into()];
    let (history, index) =
        (History { trees, ..History::default() }, reopen(&data_dir, TRUNK).current());
    assert!(history.check(&mut StdRng::seed_from_u64(1), &index, 300) > 3);
}

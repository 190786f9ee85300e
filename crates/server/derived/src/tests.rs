//! Runs derivation one step at a time, so that a test can stop it after any step.

use std::collections::{BTreeMap, HashMap};
use std::ops::Bound::Unbounded;
use std::sync::atomic::AtomicUsize;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tempfile::TempDir;
use trunkline_database::Durability;
use trunkline_model::{
    Change, ChangeId, Changes, Checkpoint, FileChange, Header, Mode, Timestamp, derive,
    net_changes, pack_content,
};
use trunkline_state::{LandRecord, MemoryTables, Proposal};

use super::*;
use crate::checkpoints::Position;
use crate::cursor::Cursor;
use crate::deriver::Derivation;
use crate::store::Batch;
use crate::worker::Step;

#[derive(Clone, Default)]
struct Trunk(Arc<MemoryTables>);

impl LandSource for Trunk {
    fn tables(&self) -> io::Result<Arc<dyn Tables>> {
        Ok(self.0.clone())
    }

    fn generation(&self) -> u64 {
        0
    }

    async fn wait_until(&self, _: impl Fn(&StateInfo) -> bool + Send + 'static) -> StateInfo {
        std::future::pending().await
    }
}

impl Trunk {
    fn land(&mut self, changes: Vec<Change>) {
        let head = StateInfo::read(&*self.0).unwrap().head;
        let header = Header {
            change_id: ChangeId::new(head.to_string()).unwrap(),
            author: "ada".into(),
            landed_by: "ada".into(),
            time: Timestamp(head.0 as i64),
            message: String::new(),
            extensions: Default::default(),
        };
        let entry = Proposal::restore_entry(head, header, &Changes::new(changes).unwrap());
        Arc::make_mut(&mut self.0).apply(&[entry]).unwrap().remove(0).unwrap();
    }

    /// Each land writes `shared` and 31 other files, so every 32nd land is a checkpoint.
    fn with_lands(count: u64) -> Self {
        let mut trunk = Trunk::default();
        for seq in 1..=count {
            let paths = (0..31).map(|n| format!("d{}/f{n}", seq % 50)).chain(["shared".into()]);
            trunk.land(paths.map(|path| write(&path, seq)).collect());
        }
        trunk
    }
}

fn write(path: &str, version: u64) -> Change {
    Change::write(path.parse().unwrap(), pack_content(&version.to_be_bytes(), Mode::File).0)
}

fn open(folder: &TempDir) -> Derived {
    Derived::open(derived_folder(folder.path().into()), 1 << 20).unwrap()
}

fn run_until_idle(derived: &Derived, trunk: &Trunk) {
    for mut worker in derived.workers() {
        while worker.step(trunk).unwrap() == Step::Worked {}
    }
}

fn history(derived: &Derived, path: &str) -> Vec<u64> {
    let found = derived.current().lands_touching(&path.parse().unwrap(), Seq(u64::MAX), 999);
    found.unwrap().into_iter().map(|seq| seq.0).collect()
}

#[test]
fn the_head_goes_before_the_gap_and_the_gap_outlasts_every_restart() {
    let folder = TempDir::new().unwrap();
    let (earlier, later) = (Trunk::with_lands(260), Trunk::with_lands(290));
    let standing = |derived: &Derived, kind: usize| {
        let progress = derived.current().progress[kind];
        (progress.newest().0, progress.gap().map(|gap| gap.filled_through().0))
    };

    let mut derived = open(&folder);
    for (kind, mut worker) in derived.workers().into_iter().enumerate() {
        while standing(&derived, kind) == (0, None) {
            worker.step(&earlier).unwrap();
        }
        assert_eq!(standing(&derived, kind), (256, Some(0)));
    }
    let fast_forwarded = derived.current().newest_tree();

    let filling = (0..256).step_by(32).map(|filled| (288, Some(filled)));
    for expected in filling.chain([(288, None)]) {
        derived.workers().into_iter().for_each(|mut worker| _ = worker.step(&later).unwrap());
        drop(derived);
        derived = open(&folder);
        assert_eq!([0, 1, 2].map(|kind| standing(&derived, kind)), [expected; 3]);
    }
    assert_eq!(derived.current().tree_at_or_before(Seq(256)).unwrap(), fast_forwarded);
    assert_eq!(history(&derived, "shared"), Vec::from_iter((1..=288).rev()));
}

#[test]
fn the_gap_is_filled_although_a_new_checkpoint_is_always_due() {
    let (folder, mut trunk) = (TempDir::new().unwrap(), Trunk::with_lands(260));
    let derived = open(&folder);
    let mut worker = derived.workers().remove(0);
    while derived.current().trees().gap().is_none() {
        worker.step(&trunk).unwrap();
    }
    for step in 0..60 {
        trunk.land((0..1024).map(|n| write(&format!("busy/f{n}"), step)).collect());
        worker.step(&trunk).unwrap();
    }
    assert_eq!(derived.current().trees().gap(), None);
}

/// A replica without a majority can ask nobody else for the numbers in its gap.
#[test]
fn a_fast_forward_leaves_a_tree_near_every_recent_number() {
    const LANDS: u64 = 100;
    const FILES: u64 = 2048;
    let (folder, mut trunk) = (TempDir::new().unwrap(), Trunk::default());
    for seq in 1..=LANDS {
        trunk.land((0..FILES).map(|n| write(&format!("d{}/f{n}", seq % 50), seq)).collect());
    }
    let derived = open(&folder);
    let mut worker = derived.workers().remove(0);
    let (state, mut reported) = (StateInfo::read(&*trunk.0).unwrap(), Vec::new());
    while derived.current().trees().gap().is_none() {
        reported.push(derived.current().progress_towards(&state).unwrap().0);
        worker.step(&trunk).unwrap();
    }
    reported.dedup();
    assert_eq!(reported, Vec::from_iter(0..=LANDS), "`up` waits while this number rises");
    assert_eq!(derived.current().progress_towards(&state), None);
    let tree_for = |seq| derived.current().tree_at_or_before(seq).unwrap();
    let recent = LANDS - TREE_DISTANCE_MAX / FILES..=LANDS;
    let mut trees = Vec::from_iter(recent.clone().map(Seq).map(tree_for));
    for (tree, seq) in trees.iter().zip(recent) {
        let distance = tree.distance_to(Seq(seq), seq * FILES);
        assert!(distance <= TREE_DISTANCE_MAX, "{seq} is {distance} changes past a tree");
    }
    trees.dedup();
    assert_eq!(Vec::from_iter(trees.iter().map(|tree| tree.checkpoint.seq.0)), [67, 99, LANDS]);
    assert_eq!(tree_for(Seq(66)), DerivedTree::default(), "older trees must not delay the head");

    // The backfill derives the same checkpoints one by one.
    while worker.step(&trunk).unwrap() == Step::Worked {}
    for tree in trees {
        assert_eq!(tree_for(tree.checkpoint.seq), tree);
    }
}

/// Writes a row for each land, and counts the lands that it is given.
#[derive(Clone)]
struct Probe {
    kind: Kind,
    lands_seen: Arc<AtomicUsize>,
}

impl Probe {
    fn new(key_space: u8, version: u8) -> Self {
        Probe { kind: Kind::new("probe", version, key_space), lands_seen: Arc::default() }
    }

    fn take_count(&self) -> usize {
        self.lands_seen.swap(0, Ordering::Relaxed)
    }

    fn rows(&self, derived: &Derived) -> usize {
        let rows = derived.current().store.key_space(self.kind);
        rows.scan_backward::<u64>(&[], &[u8::MAX]).unwrap().count()
    }
}

impl Deriver for Probe {
    fn kind(&self) -> Kind {
        self.kind
    }

    fn begin(&self, _: &KeySpace, _: Seq) -> io::Result<Box<dyn Derivation>> {
        Ok(Box::new(self.clone()))
    }
}

impl Derivation for Probe {
    fn add(&mut self, batch: &mut Batch, land: &LandRecord, _: Vec<Change>) -> io::Result<()> {
        self.lands_seen.fetch_add(1, Ordering::Relaxed);
        batch.put(&land.seq.0.to_be_bytes(), &land.change_count)
    }
}

#[test]
fn a_new_kind_or_a_new_version_is_backfilled_alone() {
    let (folder, trunk) = (TempDir::new().unwrap(), Trunk::with_lands(320));
    let open_with = |probes: &[&Probe]| {
        let derivers = probes.iter().map(|probe| Arc::new((*probe).clone()) as _).collect();
        Derived::open_with(derived_folder(folder.path().into()), Trees::new(1 << 20), derivers)
    };
    let (old, added, upgraded) = (Probe::new(1, 1), Probe::new(2, 1), Probe::new(2, 2));
    let derived = open_with(&[&old]).unwrap();
    run_until_idle(&derived, &trunk);
    let (tree, generation) = (derived.current().newest_tree(), derived.current().generation());
    assert_eq!((tree.checkpoint.seq.0, old.take_count()), (320, 320));
    drop(derived);

    for (newcomer, absent) in [(&added, &upgraded), (&upgraded, &added)] {
        let derived = open_with(&[&old, newcomer]).unwrap();
        let data = derived.current();
        assert_eq!((data.newest_tree(), data.generation()), (tree, generation));
        assert_eq!(data.progress(newcomer.kind).newest(), Seq::ZERO);

        run_until_idle(&derived, &trunk);
        assert_eq!((old.take_count(), newcomer.take_count()), (0, 320));
        assert_eq!([&old, newcomer, absent].map(|probe| probe.rows(&derived)), [320, 320, 0]);
    }
}

#[test]
fn lands_that_are_derived_in_parts_give_the_same_tree_and_history() {
    let deep = |top: usize| format!("swap/{top:03}{}", "/d".repeat(2000));
    let delete = |path: &str| Change::delete(path.parse().unwrap());
    // The second land replaces a folder by a file, and its deletions span many parts.
    let lands = [
        Vec::from_iter((0..70).map(|top| write(&deep(top), 1))),
        (0..70).map(|top| delete(&deep(top))).chain([write("swap", 2)]).collect(),
        (0..9000)
            .map(|n| write(&format!("swap/d{}/f{n}", n % 9), 3))
            .chain([delete("swap")])
            .collect(),
    ];
    let (folder, mut trunk) = (TempDir::new().unwrap(), Trunk::default());
    lands.iter().for_each(|changes| trunk.land(changes.clone()));
    let derived = open(&folder);
    run_until_idle(&derived, &trunk);

    for seq in 2..=3 {
        let files: Vec<FileChange> = net_changes(lands[..seq].iter().flatten());
        let at_once = derive(&HashMap::new(), None, &files).unwrap().root;
        let in_parts = derived.current().tree_at_or_before(Seq(seq as u64)).unwrap().checkpoint;
        assert_eq!((in_parts.seq.0, in_parts.root), (seq as u64, at_once));
    }
    assert_eq!(history(&derived, "swap"), [3, 2, 1]);
    assert_eq!(history(&derived, &deep(69)), [2, 1]);
}

/// Commits its first row, and then fails as if the process had been killed.
struct Interrupted;

impl Deriver for Interrupted {
    fn kind(&self) -> Kind {
        Kind::new("interrupted", 1, 1)
    }

    fn begin(&self, _: &KeySpace, _: Seq) -> io::Result<Box<dyn Derivation>> {
        Ok(Box::new(Interrupted))
    }
}

impl Derivation for Interrupted {
    fn add(&mut self, batch: &mut Batch, land: &LandRecord, _: Vec<Change>) -> io::Result<()> {
        batch.put(b"row", &land.id)?;
        batch.commit().and(Err(io::ErrorKind::Interrupted.into()))
    }
}

#[test]
fn rows_of_an_unfinished_checkpoint_do_not_outlive_the_loss_of_their_lands() {
    let folder = TempDir::new().unwrap();
    let open = || {
        let folder = derived_folder(folder.path().into());
        Derived::open_with(folder, Trees::new(1 << 20), vec![Arc::new(Interrupted)]).unwrap()
    };
    let (trunk, mut worker) = (Trunk::with_lands(32), open().workers().remove(1));
    while worker.step(&trunk).is_ok() {}
    drop(worker);

    for (surviving_lands, is_corrupt) in [(32, false), (5, true)] {
        let derived = open();
        derived.verify(&Trunk::with_lands(surviving_lands)).unwrap();
        assert_eq!(derived.current().is_corrupt(), is_corrupt);
    }
}

/// The files after each land, and the lands themselves. Edits hit a few folders again and again, grow
/// and shrink a folder of many shards, and return to earlier contents. Every land is a checkpoint.
fn random_history(seed: u64, lands: usize) -> (Trunk, Vec<Vec<FileChange>>) {
    let (mut random, mut trunk) = (StdRng::seed_from_u64(seed), Trunk::default());
    let (mut files, mut history) = (BTreeMap::new(), Vec::new());
    for land in 0..lands as u64 {
        let padding = (0..1024).map(|n| write(&format!("padding/f{n}"), land % 2));
        let mut changes = BTreeMap::from_iter(padding.map(|change| (change.path.clone(), change)));
        for _ in 0..random.random_range(1..60) {
            let path = match random.random_bool(0.5) {
                true => format!("wide/{}/f", random.random_range(0..400)),
                false => format!(
                    "a{}/b{}/f{}",
                    random.random_range(0..3),
                    random.random_range(0..3),
                    random.random_range(0..3)
                ),
            };
            let mut change = write(&path, random.random_range(0..3));
            if files.contains_key(&change.path) && random.random_range(0..3) == 0 {
                change = Change::delete(change.path);
            }
            changes.insert(change.path.clone(), change);
        }
        for Change { path, file, .. } in changes.values() {
            match file {
                Some(file) => files.insert(path.clone(), *file),
                None => files.remove(path),
            };
        }
        let listed = files.iter().map(|(path, file)| (path.clone(), Some(*file)));
        history.push(listed.map(|(path, file)| FileChange { path, file }).collect());
        trunk.land(changes.into_values().collect());
    }
    (trunk, history)
}

/// Checks every node of every checkpoint against a tree that is built from nothing.
fn assert_every_tree_is_whole(derived: &Derived, history: &[Vec<FileChange>], seed: u64) {
    let data = derived.current();
    for (files, seq) in history.iter().zip(1..) {
        let expected = derive(&HashMap::new(), None, files).unwrap();
        let Checkpoint { seq: found, root } = data.tree_at_or_before(Seq(seq)).unwrap().checkpoint;
        assert_eq!((found.0, root), (seq, expected.root), "seed {seed}");
        for (node, _) in expected.nodes {
            let stored = data.packed_node(node.id()).unwrap().map(|node| node.packed().clone());
            assert_eq!(stored.as_ref(), Some(node.packed()), "seed {seed}, land {seq}");
        }
    }
}

/// More than 64 lands start with a fast-forward, so later nodes are stored before earlier ones.
#[test]
fn every_old_tree_reads_as_if_built_from_nothing_whatever_the_restarts() {
    for (seed, lands) in [(1, 40), (2, 50), (3, 80)] {
        let (folder, (trunk, history)) = (TempDir::new().unwrap(), random_history(seed, lands));
        let mut random = StdRng::seed_from_u64(seed);
        let is_done = |derived: &Derived, steps| {
            let mut worker = derived.workers().remove(0);
            (0..steps).any(|_| worker.step(&trunk).unwrap() == Step::Idle)
        };
        let mut derived = open(&folder);
        let mut steps_max = 20;
        while !is_done(&derived, random.random_range(1..steps_max)) {
            drop(derived);
            // A restart loses an unfinished fast-forward, so some run must last long enough.
            (derived, steps_max) = (open(&folder), steps_max + 20);
        }
        assert_every_tree_is_whole(&derived, &history, seed);
    }
}

/// The first store is derived in order and the second starts with a fast-forward, so depths differ.
#[test]
fn nodes_that_are_cached_from_a_replaced_store_do_not_damage_the_next() {
    let (folder, (trunk, history)) = (TempDir::new().unwrap(), random_history(4, 80));
    let derived = Derived::open(derived_folder(folder.path().into()), 64 << 20).unwrap();
    run_until_idle(&derived, &random_history(4, 60).0);
    run_until_idle(&derived, &trunk);
    derived.current().mark_corrupt(io::Error::other("it is a test"));
    run_until_idle(&derived, &trunk);
    assert_every_tree_is_whole(&derived, &history, 4);
}

#[test]
fn the_trees_of_version_1_are_served_at_once_and_built_upon() {
    let (folder, (trunk, history)) = (TempDir::new().unwrap(), random_history(5, 40));
    let rows = open(&folder).current().store.key_space(Kind::new("trees", 1, b't'));
    let mut batch = rows.batch();
    let tree = derive(&HashMap::new(), None, &history[0]).unwrap();
    for (node, _) in &tree.nodes {
        batch.put_bytes(&node_rows::whole_key(node.id()), node.packed().clone()).unwrap();
    }
    let newest = Position::from(&LandRecord::read_existing(&*trunk.0, Seq(1)).unwrap());
    trees::put_checkpoint(&mut batch, newest, tree.root).unwrap();
    batch.commit_with(&Cursor { version: 1, newest, gap: None, furthest: newest }).unwrap();
    drop((batch, rows));

    let derived = open(&folder);
    assert_every_tree_is_whole(&derived, &history[..1], 5);
    run_until_idle(&derived, &trunk);
    assert_every_tree_is_whole(&derived, &history, 5);
    let cursor = derived.current().store.key_space(trees::KIND).cursor().unwrap();
    assert_eq!(cursor.unwrap().version, 2);
}

/// Two peers with the same data. `tamper` gets each answer, with its sender and the count of all answers.
struct Peers<F> {
    derived: Derived,
    trunk: Trunk,
    answers: AtomicUsize,
    tamper: F,
}

impl<F: Fn(&str, usize, Vec<u8>) -> io::Result<Vec<u8>> + Send + Sync> Peers<F> {
    fn new(derived: &Derived, trunk: &Trunk, tamper: F) -> Self {
        Peers { derived: derived.clone(), trunk: trunk.clone(), answers: 0.into(), tamper }
    }
}

impl<F: Fn(&str, usize, Vec<u8>) -> io::Result<Vec<u8>> + Send + Sync> TreePeers for Peers<F> {
    fn addresses(&self) -> Vec<String> {
        vec!["first".into(), "second".into()]
    }

    async fn ask(&self, address: String, question: Bytes) -> io::Result<Bytes> {
        let answer = self.derived.current().answer_peer(&*self.trunk.0, &question)?;
        let count = self.answers.fetch_add(1, Ordering::Relaxed);
        (self.tamper)(&address, count, answer.into()).map(Bytes::from)
    }
}

#[tokio::test]
async fn a_copy_gives_the_same_trees_although_peers_die_or_send_damaged_bytes() {
    let (peer_folder, (trunk, history)) = (TempDir::new().unwrap(), random_history(6, 70));
    let peer = open(&peer_folder);
    run_until_idle(&peer, &trunk);
    for seed in 0..24 {
        let (first_fault, dies, both_fail) = (seed as usize / 4, seed % 2 == 0, seed % 4 >= 2);
        let peers = Peers::new(&peer, &trunk, |address, count, mut answer| {
            if count >= first_fault && (both_fail || address == "first") {
                let mut random = StdRng::seed_from_u64(seed);
                let offset = random.random_range(0..answer.len());
                answer[offset] ^= 1 << random.random_range(0..8);
                return if dies { Err(io::ErrorKind::BrokenPipe.into()) } else { Ok(answer) };
            }
            Ok(answer)
        });
        let folder = TempDir::new().unwrap();
        let derived = open(&folder);
        let mut worker = derived.workers().remove(0);
        worker.step(&trunk).unwrap();
        let _ = worker.copy_if_due(&trunk, &peers).await;
        // A damaged offer may name a root that nobody has, and the replica then derives its own trees.
        if !both_fail && (dies || first_fault > 0) {
            assert_eq!(
                derived.current().newest_tree(),
                peer.current().newest_tree(),
                "seed {seed}"
            );
            for (node, _) in derive(&HashMap::new(), None, &history[69]).unwrap().nodes {
                assert!(derived.current().packed_node(node.id()).unwrap().is_some(), "seed {seed}");
            }
            assert!(
                derived.current().tree_at_or_before(Seq(12)).unwrap().checkpoint.root.is_some()
            );
        }
        while worker.step(&trunk).unwrap() == Step::Worked {}
        assert_every_tree_is_whole(&derived, &history, seed);
    }
}

#[tokio::test]
async fn a_copied_tree_that_the_lands_contradict_is_discarded_and_not_copied_again() {
    let ([folder, peer_folder], (trunk, history)) =
        ([(); 2].map(|()| TempDir::new().unwrap()), random_history(7, 70));
    let (derived, peer) = (open(&folder), open(&peer_folder));
    run_until_idle(&peer, &random_history(8, 70).0);
    let (peers, mut worker) =
        (Peers::new(&peer, &trunk, |_, _, answer| Ok(answer)), derived.workers().remove(0));
    while !matches!(worker.step(&trunk), Ok(Step::Idle)) {
        worker.copy_if_due(&trunk, &peers).await.unwrap();
        assert!(derived.current().generation() <= 1);
    }
    assert_eq!(derived.current().generation(), 1);
    assert_every_tree_is_whole(&derived, &history, 7);
}

#[test]
fn a_store_that_has_lost_its_first_commits_is_derived_again() {
    let (folder, trunk) = (TempDir::new().unwrap(), Trunk::with_lands(64));
    run_until_idle(&open(&folder), &trunk);
    let whole = history(&open(&folder), "shared");

    // This takes the path history and the first commit's marker, and leaves the cursors.
    let engine = derived_folder(folder.path().into()).open(0).unwrap();
    let keys = || engine.scan(0, (Unbounded, Unbounded)).map(|row| row.unwrap().0);
    let mut lost = Vec::from_iter(keys().filter(|key| key[0] == path_history::KIND.key_space));
    lost.extend(keys().find(|key| key[0] == u8::MAX));
    engine.commit(&mut lost.iter().map(|key| (0, &key[..], None)), Durability::Synced).unwrap();
    drop(engine);

    let derived = open(&folder);
    run_until_idle(&derived, &trunk);
    assert_eq!((whole.len(), history(&derived, "shared")), (64, whole));
}

#[test]
fn histories_that_release_0_2_0_derived_are_not_trusted() {
    let (folder, trunk) = (TempDir::new().unwrap(), Trunk::with_lands(64));
    let newest = Position::from(&LandRecord::read_existing(&*trunk.0, Seq(64)).unwrap());
    for kind in [path_history::KIND, authors::KIND] {
        let mut batch = open(&folder).current().store.key_space(kind).batch();
        batch.commit_with(&Cursor { version: 1, newest, gap: None, furthest: newest }).unwrap();
    }
    let derived = open(&folder);
    run_until_idle(&derived, &trunk);
    assert_eq!(history(&derived, "shared").len(), 64);
    assert_eq!(derived.current().all_authors().unwrap().count(), 1);
}

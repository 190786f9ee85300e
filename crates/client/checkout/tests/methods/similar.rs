//! Jobs that resemble each other share contents, but none may see a trace of another.

use std::fs;
use std::time::SystemTime;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trunkline_checkout::Method;
use trunkline_model::{Mode, pack_content};

use crate::fixture::{Machine, Tree, read_tree};

fn modified(machine: &Machine, path: &str) -> SystemTime {
    machine.path(path).metadata().unwrap().modified().unwrap()
}

fn large_tree() -> Tree {
    (0..300).map(|n| (format!("kept/{n}").into(), (Mode::File, n.to_string().into()))).collect()
}

/// Writes or deletes at a path of few and confusable names, so that files and folders swap often.
pub fn mutate(tree: &mut Tree, random: &mut StdRng) {
    let depth = random.random_range(1..=3);
    let names = (0..depth).map(|_| ["a", "a.b", "ab", "z"][random.random_range(0..4)]);
    let path = Vec::from_iter(names).join("/").into_bytes();
    let covers = |a: &[u8], b: &[u8]| matches!(b.strip_prefix(a), Some([] | [b'/', ..]));
    tree.retain(|other, _| !covers(&path, other) && !covers(other, &path));
    let bytes = random.random_range(1..4).to_string().into_bytes();
    let large = bytes.repeat(20_000);
    match random.random_range(0..7) {
        0 => tree.insert(path, (Mode::Gitlink, Vec::new())),
        1 => tree.insert(path, (Mode::Symlink, bytes)),
        2 => tree.insert(path, (Mode::Exec, bytes)),
        3 => tree.insert(path, (Mode::File, bytes)),
        4 => tree.insert(path, (Mode::File, large)),
        _ => None,
    };
}

#[tokio::test]
async fn each_of_a_run_of_similar_jobs_gets_exactly_its_tree() {
    let (machine, mut tree) = (Machine::new(1 << 30), large_tree());
    let mut random = StdRng::seed_from_u64(1);
    for round in 0..150 {
        (0..random.random_range(0..4)).for_each(|_| mutate(&mut tree, &mut random));
        let root = machine.path("job");
        if machine.checkout(&root, &tree, Method::Volatile).await.unwrap() == Method::Plain {
            return assert_eq!(machine.methods().await, [Method::Plain]);
        }
        assert_eq!(read_tree(&root), tree, "round {round}");
        machine.release_unchanged(&root);
    }
}

#[tokio::test]
async fn a_version_that_returns_looks_newer_and_a_damaged_cache_is_not_served() {
    let (machine, first) = (Machine::new(1 << 30), large_tree());
    // Says so if this tests only plain folders.
    machine.methods().await;
    let mut second = first.clone();
    second.insert(b"kept/7".into(), (Mode::File, b"edited".into()));
    for (job, tree) in [("one", &first), ("two", &second), ("three", &first)] {
        machine.checkout(&machine.path(job), tree, Method::Volatile).await.unwrap();
    }
    assert!(modified(&machine, "three/kept/7") >= modified(&machine, "two/kept/7"));

    for segment in fs::read_dir(machine.path("cache")).unwrap() {
        let path = segment.unwrap().path();
        fs::write(&path, vec![b'!'; path.metadata().unwrap().len() as usize]).unwrap();
    }
    machine.checkout(&machine.path("four"), &first, Method::Volatile).await.unwrap();
    assert_eq!(read_tree(&machine.path("four")), first);
}

/// Some megabytes, with each content in two folders.
fn overlapping_tree(folders: std::ops::Range<usize>) -> Tree {
    let files = folders.flat_map(|folder| (0..100).map(move |file| (folder, file)));
    let file = |(folder, file): (usize, usize)| {
        let bytes = format!("{} {file}\n", folder / 2).repeat(file * 40).into_bytes();
        (format!("top/{folder}/{file}").into_bytes(), (Mode::File, bytes))
    };
    files.map(file).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn each_of_many_jobs_that_start_together_gets_its_own_files() {
    for method in Machine::new(0).methods().await {
        let machine = Machine::new(1 << 30);
        let job = |number: usize| {
            (machine.path(&number.to_string()), overlapping_tree(number % 5..6 + number % 3))
        };
        let jobs = Vec::from_iter((0..24).map(job));
        let checkouts = jobs.iter().map(|(root, tree)| machine.checkout(root, tree, method));
        futures::future::try_join_all(checkouts).await.unwrap();
        for (root, tree) in &jobs {
            assert!(read_tree(root) == *tree, "{root:?}");
            machine.release_unchanged(root);
        }
    }
}

#[tokio::test]
async fn bad_bytes_late_in_a_fetch_undo_what_was_written_before() {
    for method in Machine::new(0).methods().await {
        let (machine, tree) = (Machine::new(1 << 30), overlapping_tree(0..6));
        let last = machine.list(&tree).last().unwrap().1.content.into();
        let forged = pack_content(b"forged", Mode::File).1[0].packed().clone();
        machine.region.objects.lock().get_mut(&last).unwrap().packed = forged;
        assert!(machine.checkout(&machine.path("job"), &tree, method).await.is_err());
        assert!(!machine.path("job").exists());
    }
}

use std::collections::HashMap;
use std::fs;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use trunkline_store::DiskCache;

use crate::object;

const CAPACITY: u64 = DiskCache::CAPACITY_BYTES_MIN;

async fn fill(folder: &Path, count: usize) -> DiskCache {
    let cache = DiskCache::open(folder, CAPACITY).await.unwrap();
    for number in 0..count {
        cache.insert(&object(number));
        if number % 100 == 99 {
            cache.flush().await;
        }
    }
    cache
}

/// How many of the objects come back. Those that do must be right.
async fn count_held(cache: &DiskCache, numbers: std::ops::Range<usize>) -> usize {
    let expected: HashMap<_, _> = numbers.map(object).map(|object| (object.id(), object)).collect();
    let batch = cache.read(expected.keys().filter_map(|id| cache.find(*id)).collect()).await;
    for found in &batch.objects {
        assert_eq!(found.packed(), expected[&found.id()].packed());
    }
    assert!(batch.lost.iter().all(|id| cache.find(*id).is_none()), "a lost copy is still listed");
    batch.objects.len()
}

fn files(folder: &Path) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

#[tokio::test]
async fn objects_survive_a_restart() {
    let folder = tempfile::tempdir().unwrap();
    drop(fill(folder.path(), 500).await);
    let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    assert_eq!(count_held(&cache, 0..600).await, 500);
}

#[tokio::test]
async fn the_oldest_make_room() {
    let folder = tempfile::tempdir().unwrap();
    let cache = fill(folder.path(), 40_000).await;
    let bytes: u64 = files(folder.path()).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes <= CAPACITY, "{bytes}");
    assert_eq!(count_held(&cache, 0..1000).await, 0);
    assert_eq!(count_held(&cache, 39_000..40_000).await, 1000);
}

#[tokio::test]
async fn damaged_copies_are_dropped_and_can_be_replaced() {
    // A prime stride hits headers, indexes and payloads alike.
    let flip: fn(&mut Vec<u8>) =
        |bytes| bytes.iter_mut().step_by(4099).for_each(|byte| *byte ^= 0x55);
    let truncate: fn(&mut Vec<u8>) = |bytes| bytes.truncate(100_000);
    for damage in [flip, truncate] {
        let folder = tempfile::tempdir().unwrap();
        let cache = fill(folder.path(), 1000).await;
        for file in files(folder.path()) {
            let mut bytes = fs::read(&file).unwrap();
            damage(&mut bytes);
            fs::write(file, bytes).unwrap();
        }
        assert!(count_held(&cache, 0..1000).await < 1000);
        drop(cache);
        let reopened = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
        assert!(count_held(&reopened, 0..1000).await < 1000);
        drop(reopened);
        assert_eq!(count_held(&fill(folder.path(), 1000).await, 0..1000).await, 1000);
    }
}

#[tokio::test]
async fn any_damage_costs_only_misses_and_writing_again_repairs_it() {
    for seed in 0..40 {
        let (folder, mut random) = (tempfile::tempdir().unwrap(), StdRng::seed_from_u64(seed));
        drop(fill(folder.path(), 100).await);
        for file in files(folder.path()) {
            let mut bytes = fs::read(&file).unwrap();
            let [from, to] = [(); 2].map(|()| random.random_range(0..bytes.len() - 64));
            match random.random_range(0..6) {
                0 => bytes.truncate(to),
                1 => bytes[to] ^= 1 << random.random_range(0..8),
                2 => bytes[to..].fill(0),
                3 => random.fill(&mut bytes[..to]),
                4 => bytes.copy_within(from..from + 64, to),
                _ => bytes.rotate_left(to),
            }
            fs::write(file, bytes).unwrap();
        }
        let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
        count_held(&cache, 0..100).await;
        (0..100).for_each(|number| cache.insert(&object(number)));
        cache.flush().await;
        assert_eq!(count_held(&cache, 0..100).await, 100, "seed {seed}");
    }
}

#[tokio::test]
async fn an_entry_that_points_at_another_intact_object_is_a_miss() {
    let folder = tempfile::tempdir().unwrap();
    drop(fill(folder.path(), 100).await);
    let index = folder.path().join("0.index");
    let mut entries = fs::read(&index).unwrap();
    entries.copy_within(24..32, 8);
    fs::write(index, entries).unwrap();
    let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    assert_eq!(count_held(&cache, 0..100).await, 99);
}

#[tokio::test]
async fn another_capacity_keeps_the_newest_objects_that_fit() {
    let folder = tempfile::tempdir().unwrap();
    let large = DiskCache::open(folder.path(), 4 * CAPACITY).await.unwrap();
    let blob = |number: u64| {
        let mut bytes = vec![0; 500_000];
        StdRng::seed_from_u64(number).fill(&mut bytes[..]);
        trunkline_model::pack_content(&bytes, trunkline_model::Mode::File).1.remove(0)
    };
    (0..50).for_each(|number| large.insert(&blob(number)));
    large.flush().await;
    assert!(large.find(blob(0).id()).is_some());
    drop(large);
    let small = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    assert!(small.find(blob(0).id()).is_none() && small.find(blob(49).id()).is_some());
}

fn mount_tmpfs(folder: &Path, options: &str) -> bool {
    let mut mount = Command::new("mount");
    mount.args(["-t", "tmpfs", "-o", options, "full"]).arg(folder);
    let is_mounted = mount.output().is_ok_and(|output| output.status.success());
    if !is_mounted {
        assert!(std::env::var("CI").as_deref() != Ok("true"), "this test needs root");
        let test = std::thread::current().name().unwrap_or_default().to_owned();
        // Not printed, which would be hidden when the test passes. `scripts/test` shows the file.
        let mut list: Box<dyn Write> = match std::env::var_os("SKIPPED_TESTS_FILE") {
            Some(path) => Box::new(fs::File::options().append(true).open(path).unwrap()),
            None => Box::new(std::io::stderr()),
        };
        list.write_all(format!("SKIPPED {test}, for want of root\n").as_bytes()).unwrap();
    }
    is_mounted
}

/// The folder has room, and its files are links to a disk that has none, so writes begin and fail.
#[tokio::test(flavor = "multi_thread")]
async fn writes_that_fail_halfway_cost_only_misses() {
    let [folder, full] = [(); 2].map(|()| tempfile::tempdir().unwrap());
    if !mount_tmpfs(full.path(), "size=1m") {
        return;
    }
    let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    // These are more segments than the capacity holds, so no write escapes the full disk.
    for number in 0..16 {
        for name in [format!("{number}.objects"), format!("{number}.index")] {
            std::os::unix::fs::symlink(full.path().join(&name), folder.path().join(&name)).unwrap();
        }
    }
    let objects: Vec<_> = (0..2000).map(object).collect();
    let began = Instant::now();
    while began.elapsed() < Duration::from_secs(1) {
        objects.iter().for_each(|object| cache.insert(object));
        cache.flush().await;
    }
    let held_while_full = count_held(&cache, 0..2000).await;
    mount_tmpfs(full.path(), "remount,size=1g");
    let mut held = 0;
    while held < 100 && began.elapsed() < Duration::from_secs(30) {
        (5000..5100).for_each(|number| cache.insert(&object(number)));
        cache.flush().await;
        held = count_held(&cache, 5000..5100).await;
    }
    drop(cache);
    let kept =
        count_held(&DiskCache::open(folder.path(), CAPACITY).await.unwrap(), 5000..5100).await;
    Command::new("umount").arg("--lazy").arg(full.path()).status().unwrap();
    assert!(held_while_full < 2000, "no write failed");
    assert_eq!([held, kept], [100; 2], "once there is room, it writes again by itself");
}

#[tokio::test]
async fn a_segment_that_cannot_be_created_costs_only_misses() {
    let folder = tempfile::tempdir().unwrap();
    let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    for name in ["0.objects", "1.index"] {
        fs::create_dir(folder.path().join(name)).unwrap();
    }
    for held in [0, 0, 1] {
        cache.insert(&object(0));
        cache.flush().await;
        assert_eq!(count_held(&cache, 0..1).await, held);
    }
    drop(cache);
    assert_eq!(count_held(&fill(folder.path(), 0).await, 0..1).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_full_disk_costs_only_misses() {
    let folder = tempfile::tempdir().unwrap();
    let mount = |options| mount_tmpfs(folder.path(), options);
    if !mount("size=4k") {
        return;
    }
    let objects: Vec<_> = (0..2000).map(object).collect();
    let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    for _ in 0..50 {
        objects.iter().for_each(|object| cache.insert(object));
        cache.flush().await;
    }
    let has_room = mount("remount,size=1g");
    (5000..5100).for_each(|number| cache.insert(&object(number)));
    cache.flush().await;
    drop(cache);
    let cache = DiskCache::open(folder.path(), CAPACITY).await.unwrap();
    let held = count_held(&cache, 5000..5100).await;
    Command::new("umount").arg("--lazy").arg(folder.path()).status().unwrap();
    assert!(has_room && held == 100, "{held} objects were kept once there was room");
}

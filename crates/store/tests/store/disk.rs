use std::fs;
use std::path::{Path, PathBuf};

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
    let mut held = 0;
    for expected in numbers.map(object) {
        if let Some(found) = cache.get(expected.id()).await {
            assert_eq!(found.unpack().plain, expected.unpack().plain);
            held += 1;
        }
    }
    held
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
    let cache = fill(folder.path(), 10_000).await;
    let bytes: u64 = files(folder.path()).iter().map(|file| file.metadata().unwrap().len()).sum();
    assert!(bytes <= CAPACITY, "{bytes}");
    assert_eq!(count_held(&cache, 0..1000).await, 0);
    assert_eq!(count_held(&cache, 9000..10_000).await, 1000);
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

//! The node cache over a real folder, with an upstream that counts and can misbehave.
//!
//! Segments are on the disk here. The tests of the checkout crate cover those in memory.

use std::collections::HashMap;
use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures::{FutureExt, StreamExt, stream};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::Semaphore;
use tokio::time::timeout;
use trunkline_model::{FileEntry, Mode, ObjectId, TrunkId, pack_content};
use trunkline_node_cache::{CachedContents, FileLocation, NodeCache, PinnedFiles, Upstream};
use trunkline_protocol::{Error, ErrorCode, PackedObject, Stream};

mod bundles;
mod prewarm;

const TRUNK: TrunkId = TrunkId([1; 16]);

#[derive(Default)]
struct Region {
    objects: Mutex<HashMap<ObjectId, PackedObject>>,
    asked: Mutex<Vec<ObjectId>>,
    /// Answers wait until this is closed.
    gate: Option<Arc<Semaphore>>,
}

impl Region {
    fn add(&self, bytes: &[u8]) -> FileEntry {
        let (entry, objects) = pack_content(bytes, Mode::File);
        self.objects.lock().extend(objects.into_iter().map(|object| (object.id(), object.into())));
        entry
    }

    fn add_many(&self, seeds: std::ops::Range<u32>, size: usize) -> Vec<FileEntry> {
        seeds.map(|seed| self.add(&noise(seed, size))).collect()
    }

    fn take_asked(&self) -> usize {
        std::mem::take(&mut *self.asked.lock()).len()
    }
}

impl Upstream for Region {
    fn objects(&self, ids: Vec<ObjectId>) -> Stream<Vec<PackedObject>> {
        self.asked.lock().extend(&ids);
        let (objects, gate) = (self.objects.lock(), self.gate.clone());
        let find = |id| objects.get(id).cloned().ok_or_else(|| Error::not_found("no such object"));
        let batches: Vec<_> = ids.iter().rev().map(|id| Ok(vec![find(id)?])).collect();
        let answer = async move {
            if let Some(gate) = gate {
                drop(gate.acquire().await);
            }
            stream::iter(batches)
        };
        answer.flatten_stream().boxed()
    }
}

fn noise(seed: u32, size: usize) -> Vec<u8> {
    let mut bytes = vec![0; size];
    blake3::Hasher::new().update(&seed.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn open(folder: &TempDir, capacity_bytes: u64, region: &Arc<Region>) -> CachedContents {
    NodeCache::open(folder.path(), capacity_bytes, 0).unwrap().contents(TRUNK, region.clone())
}

fn fixture(capacity_bytes: u64) -> (TempDir, Arc<Region>, CachedContents) {
    let (folder, region) = (TempDir::new().unwrap(), Arc::<Region>::default());
    let contents = open(&folder, capacity_bytes, &region);
    (folder, region, contents)
}

fn bundles(folder: &TempDir) -> Vec<PathBuf> {
    fs::read_dir(folder).unwrap().map(|entry| entry.unwrap().path()).collect()
}

/// The files that this process has open in the folder, and that have no name there.
fn nameless(folder: &TempDir) -> Vec<PathBuf> {
    let open = fs::read_dir("/proc/self/fd").unwrap().map(|entry| entry.unwrap().path());
    let is_inside = |link: &PathBuf| link.read_link().is_ok_and(|to| to.starts_with(folder));
    open.filter(is_inside).collect()
}

fn disk_bytes(folder: &TempDir) -> u64 {
    let files = [bundles(folder), nameless(folder)].concat();
    files.iter().map(|path| path.metadata().unwrap().len()).sum()
}

/// Reads as the kernel would: straight from the segment, with no check.
fn raw(pinned: &PinnedFiles, index: usize, size: usize) -> Vec<u8> {
    let (FileLocation::Segment { segment, offset }, None) = pinned.locate(index) else {
        panic!("this cache may use no memory");
    };
    let mut bytes = vec![0; size];
    pinned.segments().nth(segment).unwrap().read_exact_at(&mut bytes, offset).unwrap();
    bytes
}

#[tokio::test]
async fn files_of_every_size_lie_in_one_piece_and_are_fetched_once() {
    let (_folder, region, contents) = fixture(1 << 30);
    let mut plain = [0, 1, 512, 513, 1 << 20, (1 << 20) + 1, 5 << 20].map(|n| noise(7, n)).to_vec();
    plain.extend([vec![0; 6 << 20], vec![0; 1 << 20], noise(7, 513), b"text ".repeat(999)]);
    let files: Vec<_> = plain.iter().map(|bytes| region.add(bytes)).collect();
    let pinned = contents.pin(&files).await.unwrap();
    for (index, bytes) in plain.iter().enumerate() {
        let mut copied = Vec::new();
        pinned.copier().copy(index, &mut copied).unwrap();
        assert!(copied == *bytes && raw(&pinned, index, bytes.len()) == *bytes, "file {index}");
    }
    region.take_asked();
    assert_eq!(contents.pin(&files).await.unwrap().fetched_bytes(), 0);
    assert_eq!(
        contents.read(&files[6], 999_999, 3 << 20).await.unwrap(),
        plain[6][999_999..][..3 << 20]
    );
    assert_eq!(region.take_asked(), 0);
}

#[tokio::test]
async fn a_range_and_a_new_version_fetch_only_their_chunks() {
    let (_folder, region, contents) = fixture(1 << 30);
    let mut bytes = noise(1, 12 << 20);
    let file = region.add(&bytes);
    assert_eq!(contents.read(&file, 7 << 20, 10).await.unwrap(), bytes[7 << 20..][..10]);
    assert_eq!(region.take_asked(), 2, "the list and one chunk");
    contents.pin(&[file]).await.unwrap();
    bytes[5 << 20] ^= 1;
    let pinned = contents.pin(&[region.add(&bytes)]).await.unwrap();
    assert!(raw(&pinned, 0, bytes.len()) == bytes);
    assert!(pinned.fetched_bytes() < 3 << 20);
}

#[tokio::test]
async fn fetches_are_merged_and_outlive_the_caller_that_started_them() {
    let (folder, gate) = (TempDir::new().unwrap(), Arc::new(Semaphore::new(0)));
    let region = Arc::new(Region { gate: Some(gate.clone()), ..Region::default() });
    let (contents, files) = (open(&folder, 1 << 30, &region), region.add_many(0..300, 9000));
    let mut first = contents.pin(&files[..200]).boxed();
    assert!(futures::poll!(&mut first).is_pending());
    let give_up = async {
        drop(first);
        gate.close();
    };
    let (second, third, ()) =
        tokio::join!(biased; contents.pin(&files[100..]), contents.pin(&files), give_up);
    assert_eq!(raw(&second.unwrap(), 0, 9000), noise(100, 9000));
    assert_eq!(third.unwrap().fetched_bytes(), 0);
    assert_eq!(region.take_asked(), 300);
}

#[tokio::test(start_paused = true)]
async fn a_caller_whose_fetches_stall_does_not_hold_up_the_fetches_of_another() {
    let (folder, gate) = (TempDir::new().unwrap(), Arc::new(Semaphore::new(0)));
    let cache = NodeCache::open(folder.path(), 1 << 30, 0).unwrap();
    let silent = Arc::new(Region { gate: Some(gate), ..Region::default() });
    let greedy = cache.contents(TRUNK, silent.clone()).for_caller("user".into(), "greedy".into());
    // These never arrive, so nobody learns that they are not 1 GiB in all.
    let claim = |file| FileEntry { size: 1 << 20, ..file };
    let claimed = Vec::from_iter(silent.add_many(0..1024, 8).into_iter().map(claim));
    let stalled = futures::future::join_all(claimed.chunks(16).map(|files| greedy.pin(files)));
    let mut stalled = std::pin::pin!(stalled);
    assert!(timeout(Duration::from_secs(1), &mut stalled).await.is_err());

    let region = Arc::<Region>::default();
    let (other, file) = (cache.contents(TRUNK, region.clone()), region.add(b"other"));
    let other = other.for_caller("user".into(), "other".into());
    let _ = timeout(Duration::from_secs(1), other.pin(&[file])).await;
    assert_eq!(region.take_asked(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_large_fetch_starts_beside_the_stalled_fetches_of_many_containers() {
    for (greedy_user, container_count) in [("other", 600), ("own", 24)] {
        let (folder, gate) = (TempDir::new().unwrap(), Arc::new(Semaphore::new(0)));
        let cache = NodeCache::open(folder.path(), 1 << 30, 0).unwrap();
        let silent = Arc::new(Region { gate: Some(gate), ..Region::default() });
        let claim = |file| FileEntry { size: 1 << 20, ..file };
        let claimed = Vec::from_iter(silent.add_many(0..1240, 8).into_iter().map(claim));
        let (own_files, greedy_files) = claimed.split_at(40);
        let stall = async |(index, file): (usize, &FileEntry)| {
            let container = (index % container_count).to_string();
            let contents = cache.contents(TRUNK, silent.clone());
            contents.for_caller(greedy_user.into(), container.into()).pin(&[*file]).await
        };
        let stalled = futures::future::join_all(greedy_files.iter().enumerate().map(stall));
        let mut stalled = std::pin::pin!(stalled);
        assert!(timeout(Duration::from_secs(1), &mut stalled).await.is_err());

        silent.take_asked();
        let own = cache.contents(TRUNK, silent.clone()).for_caller("own".into(), "new".into());
        assert!(timeout(Duration::from_secs(1), own.pin(own_files)).await.is_err());
        assert!(silent.take_asked() > 0, "{container_count} containers of the {greedy_user} user");
    }
}

#[tokio::test(start_paused = true)]
async fn callers_who_joined_a_stalled_fetch_make_one_of_their_own() {
    let (folder, gate) = (TempDir::new().unwrap(), Arc::new(Semaphore::new(0)));
    let cache = NodeCache::open(folder.path(), 1 << 30, 0).unwrap();
    let region = || Arc::new(Region { gate: Some(gate.clone()), ..Region::default() });
    let (stalled, working) = (region(), region());
    let files = working.add_many(0..10, 100);
    stalled.add_many(0..10, 100);
    let pin = async |region: &Arc<Region>, user: &str| {
        let contents = cache.contents(TRUNK, region.clone());
        contents.for_caller(user.into(), "container".into()).pin(&files).await
    };
    let all = async {
        tokio::join!(biased; pin(&stalled, "slow"), pin(&working, "a"), pin(&working, "b"))
    };
    let mut all = std::pin::pin!(all);
    assert!(timeout(Duration::from_secs(9), &mut all).await.is_err());
    assert_eq!((stalled.take_asked(), working.take_asked()), (10, 0));
    assert!(timeout(Duration::from_secs(2), &mut all).await.is_err());
    assert_eq!(working.take_asked(), 10);

    // Both fetches end, and each caller reads the right bytes from its copy. A paused clock would
    // jump to the next deadline while other threads write.
    tokio::time::resume();
    gate.close();
    let (slow, a, b) = all.await;
    for pinned in [slow, a, b, pin(&working, "later").await].map(Result::unwrap) {
        assert!((0..10).all(|seed| raw(&pinned, seed as usize, 100) == noise(seed, 100)));
    }
    assert_eq!((stalled.take_asked(), working.take_asked()), (0, 0));
}

#[tokio::test]
async fn another_callers_failed_fetch_is_made_again() {
    let (folder, region) = (TempDir::new().unwrap(), Arc::<Region>::default());
    let cache = NodeCache::open(folder.path(), 1 << 30, 0).unwrap();
    let refused = cache.contents(TRUNK, Arc::new(Region::default()));
    let (allowed, files) = (cache.contents(TRUNK, region.clone()), region.add_many(0..10, 100));
    let (first, second) = tokio::join!(biased; refused.pin(&files), allowed.pin(&files));
    assert_eq!(first.err().unwrap().code, ErrorCode::NotFound);
    assert_eq!(raw(&second.unwrap(), 3, 100), noise(3, 100));
}

#[tokio::test]
async fn a_caller_whose_fetches_always_fail_cannot_keep_others_from_the_same_files() {
    for as_the_kernel in [false, true] {
        let (_folder, region, contents) = fixture(1 << 30);
        let files = [region.add(&noise(0, 5000))];
        let (lie, mut lies) = ([FileEntry { size: 1, ..files[0] }], Vec::new());
        let mut honest = assert_served(&contents, &files, as_the_kernel).boxed();
        // Whenever the honest caller is about to try again, a false request has just begun.
        let race = std::future::poll_fn(|context| {
            let mut request = contents.pin(&lie).boxed();
            assert!(!matches!(request.poll_unpin(context), Poll::Ready(Ok(_))));
            lies.push(request);
            honest.poll_unpin(context)
        });
        race.await;
    }
}

#[tokio::test]
async fn a_fetch_that_nobody_waits_for_ends_and_evicts_nothing() {
    let (folder, region, contents) = fixture(8 << 20);
    let (kept, mut unwanted) = (region.add_many(0..10, 1000), region.add_many(10..30, 500_000));
    unwanted.push(region.add(&noise(30, 12 << 20)));
    contents.pin(&kept).await.unwrap();
    let (segments, users) = (nameless(&folder), Arc::strong_count(&region));
    region.take_asked();
    assert!(contents.pin(&unwanted).now_or_never().is_none());
    assert_eq!(nameless(&folder), segments);
    while Arc::strong_count(&region) > users {
        tokio::task::yield_now().await;
    }
    assert_eq!(region.take_asked(), 0);
    assert_eq!(nameless(&folder), segments);
}

#[tokio::test]
async fn wrong_bytes_or_sizes_from_upstream_are_refused() {
    let (folder, region, contents) = fixture(1 << 30);
    let (good, bad) = (region.add(b"good"), region.add(b"evil"));
    let swapped = region.objects.lock()[&good.content.into()].packed.clone();
    region.objects.lock().get_mut(&bad.content.into()).unwrap().packed = swapped;
    assert!(contents.pin(&[good, bad]).await.is_err());
    assert_eq!(disk_bytes(&folder), 0);
    assert!(contents.pin(&[FileEntry { size: 400, ..good }]).await.is_err());
}

#[tokio::test]
async fn a_file_that_is_larger_than_its_caller_claims_takes_no_space() {
    let (folder, region, contents) = fixture(1 << 30);
    let (blob, chunked) = (region.add(&vec![0; 1 << 20]), region.add(&noise(1, 8 << 20)));
    for lie in [(blob, 1), (chunked, 2 << 20), (chunked, u64::MAX)] {
        let refusal = contents.pin(&[FileEntry { size: lie.1, ..lie.0 }]).await.err().unwrap();
        assert_eq!(refusal.code, ErrorCode::Invalid);
        assert!(disk_bytes(&folder) < 4096, "at most the list of chunks is kept");
    }
    contents.pin(&[blob, chunked]).await.unwrap();
}

/// Each file must hold the noise that its place in the list seeds.
async fn assert_served(contents: &CachedContents, files: &[FileEntry], as_the_kernel: bool) {
    for (seed, file) in (0..).zip(files) {
        let size = file.size as usize;
        let served = match as_the_kernel {
            true => raw(&contents.pin(&[*file]).await.unwrap(), 0, size),
            false => contents.read(file, 0, size).await.unwrap().into(),
        };
        assert!(served == noise(seed, size));
    }
}

#[tokio::test]
async fn damage_is_never_served_with_or_without_a_restart() {
    let damages: [fn(&PathBuf); 4] = [
        |path| fs::File::options().write(true).open(path).unwrap().write_all_at(b"!!", 9).unwrap(),
        |path| fs::File::options().write(true).open(path).unwrap().set_len(1000).unwrap(),
        |path| fs::write(path, vec![0; path.metadata().unwrap().len() as usize]).unwrap(),
        |path| fs::remove_file(path).unwrap(),
    ];
    for (damage, restart) in
        damages.into_iter().flat_map(|damage| [(damage, false), (damage, true)])
    {
        let (folder, region, mut contents) = fixture(1 << 30);
        let files = [region.add(&noise(0, 5000)), region.add(&noise(1, 2 << 20))];
        for as_the_kernel in [true, false] {
            contents.pin(&files).await.unwrap();
            bundles(&folder).iter().for_each(damage);
            if restart {
                contents = open(&folder, 1 << 30, &region);
            }
            assert_served(&contents, &files, as_the_kernel).await;
        }
    }
}

#[tokio::test]
async fn a_segment_that_root_damages_through_proc_is_made_again_without_a_fetch() {
    let (folder, region, contents) = fixture(1 << 30);
    let files = [region.add(&noise(0, 5000)), region.add(&noise(1, 2 << 20))];
    contents.pin(&files).await.unwrap();
    region.take_asked();
    for as_the_kernel in [true, false] {
        for path in nameless(&folder) {
            fs::write(&path, vec![0; path.metadata().unwrap().len() as usize]).unwrap();
        }
        assert_served(&contents, &files, as_the_kernel).await;
    }
    assert_eq!(region.take_asked(), 0);
}

#[tokio::test]
async fn contents_survive_a_restart_but_do_not_cross_trunks() {
    let (folder, region, contents) = fixture(1 << 30);
    let files = region.add_many(0..50, 3000);
    contents.pin(&files).await.unwrap();
    let cache = NodeCache::open(folder.path(), 1 << 30, 0).unwrap();
    let fetched = async |trunk| {
        cache.contents(trunk, region.clone()).pin(&files).await.unwrap().fetched_bytes()
    };
    assert_eq!(fetched(TRUNK).await, 0);
    assert!(fetched(TrunkId([2; 16])).await > 150_000);
}

#[tokio::test]
async fn the_capacity_binds_all_but_pinned_files_and_favours_the_popular() {
    let (folder, region, contents) = fixture(8 << 20);
    let popular = region.add_many(0..20, 100_000);
    for round in 1..=6 {
        for _ in 0..3 {
            contents.pin(&popular).await.unwrap();
        }
        let once = region.add_many(round * 100..round * 100 + 100, 100_000);
        let pinned = contents.pin(&once).await.unwrap();
        assert_eq!(raw(&pinned, 99, 100_000), noise(round * 100 + 99, 100_000));
        drop(pinned);
        assert!(disk_bytes(&folder) <= 8 << 20);
    }
    assert_eq!(region.take_asked(), 20 + 600);
}

use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use trunkline_store::{BlobStore, Config, Error, S3Config};

use crate::object;

#[tokio::test]
async fn a_folder_keeps_objects_across_opens() {
    let folder = tempfile::tempdir().unwrap();
    let config = Config::Folder(folder.path().join("new/blobs"));
    BlobStore::open(&config).unwrap().put_all((0..300).map(object).collect()).await.unwrap();

    let store = BlobStore::open(&config).unwrap();
    for expected in (0..300).map(object) {
        assert_eq!(store.get(expected.id()).await.unwrap().unwrap().packed(), expected.packed());
    }
    assert!(store.get(object(300).id()).await.unwrap().is_none());
}

#[tokio::test]
async fn damage_is_an_error_until_a_put_repairs_it() {
    let folder = tempfile::tempdir().unwrap();
    let store = BlobStore::open(&Config::Folder(folder.path().into())).unwrap();
    let (good, other) = (object(1), object(2));
    let packed = good.packed();
    let mut flipped = packed.to_vec();
    flipped[packed.len() / 2] ^= 1;

    for damaged in [&flipped[..], &packed[..packed.len() - 1], &[], other.packed()] {
        fs::write(folder.path().join(BlobStore::key(good.id())), damaged).unwrap();
        assert!(matches!(store.get(good.id()).await, Err(Error::Damaged(_))));
        store.put(&good).await.unwrap();
        assert_eq!(store.get(good.id()).await.unwrap().unwrap().packed(), packed);
    }
}

#[tokio::test]
async fn a_batch_that_fails_leaves_no_drafts_and_can_be_put_again() {
    let folder = tempfile::tempdir().unwrap();
    let store = BlobStore::open(&Config::Folder(folder.path().into())).unwrap();
    let place = |number| folder.path().join(BlobStore::key(object(number).id()));
    let batch = || (0..600).chain(0..10).map(object).collect();
    fs::write(place(1), "damaged").unwrap();
    fs::create_dir(place(300)).unwrap();
    assert!(store.put_all(batch()).await.is_err());

    fs::remove_dir(place(300)).unwrap();
    store.put_all(batch()).await.unwrap();
    for expected in (0..600).map(object) {
        assert_eq!(store.get(expected.id()).await.unwrap().unwrap().packed(), expected.packed());
    }
    let benches = fs::read_dir(folder.path().join("drafts")).unwrap().flatten();
    assert_eq!(benches.flat_map(|bench| fs::read_dir(bench.path()).unwrap()).count(), 0);
    let parts = fs::read_dir(folder.path()).unwrap().flatten();
    let parts = parts.filter(|part| part.file_name() != "drafts");
    assert_eq!(parts.flat_map(|part| fs::read_dir(part.path()).unwrap()).count(), 600);
}

#[tokio::test]
async fn a_folder_that_has_gone_takes_nothing_until_it_is_back() {
    let folder = tempfile::tempdir().unwrap();
    let [blobs, away] = ["blobs", "away"].map(|name| folder.path().join(name));
    let store = BlobStore::open(&Config::Folder(blobs.clone())).unwrap();
    fs::rename(&blobs, &away).unwrap();
    assert!(matches!(store.put_all(vec![object(1)]).await, Err(Error::Unavailable(_))));

    assert!(!blobs.exists());
    fs::rename(&away, &blobs).unwrap();
    store.put_all(vec![object(1)]).await.unwrap();
    assert!(store.get(object(1).id()).await.unwrap().is_some());
}

#[tokio::test(start_paused = true)]
async fn staging_does_not_queue_behind_a_backlog_of_landed_objects() {
    let slow =
        ThrottleConfig { wait_put_per_call: Duration::from_millis(100), ..Default::default() };
    let store = BlobStore::behind(vec![Arc::new(ThrottledStore::new(InMemory::new(), slow))]);
    let landed = Vec::from_iter((0..4 * S3Config::default_requests_max()).map(object));
    // The clock is paused, so this sleep ends only once every other put is queued.
    let stage = async {
        tokio::time::sleep(Duration::from_millis(1)).await;
        store.stage_all(1, vec![object(0)]).await
    };
    tokio::select! {
        biased;
        _ = join_all(landed.iter().map(|object| store.put(object))) => panic!("staging came last"),
        staged = stage => staged.unwrap(),
    }
}

#[tokio::test]
async fn closing_a_week_deletes_only_staged_objects() {
    let root = tempfile::tempdir().unwrap();
    let bucket = object_store::local::LocalFileSystem::new_with_prefix(root.path()).unwrap();
    let folder = BlobStore::open(&Config::Folder(root.path().into())).unwrap();
    for store in [folder, BlobStore::behind(vec![std::sync::Arc::new(bucket)])] {
        store.stage_all(1, vec![object(1)]).await.unwrap();
        fs::write(root.path().join("staging/1/notes.txt"), "mine").unwrap();
        store.delete_staged_before(2).await.unwrap();
        assert_eq!(store.list_named("staging/1").await.unwrap(), ["notes.txt"]);
    }
}

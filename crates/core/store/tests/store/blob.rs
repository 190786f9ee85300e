use std::fs;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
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
async fn a_node_starts_before_its_folder_is_mounted_and_creates_nothing() {
    let root = tempfile::tempdir().unwrap();
    for folder in ["node", "bare"] {
        fs::create_dir(root.path().join(folder)).unwrap();
    }
    for name in ["node/../bare", "node/../absent/blobs"] {
        let (folder, config) = (root.path().join(name), Config::Folder(root.path().join(name)));
        let store = BlobStore::open_for_node(&config, None).unwrap();
        assert!(matches!(store.get(object(1).id()).await, Err(Error::Unavailable(_))));
        assert_eq!(fs::read_dir(&folder).into_iter().flatten().count(), 0);

        BlobStore::open(&config).unwrap().put_all(vec![object(1)]).await.unwrap();
        fs::create_dir(folder.join(trunkline_store::FOUNDERS)).unwrap();
        assert!(store.get(object(1).id()).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn named_values_that_are_on_their_way_do_not_make_a_vanished_folder_again() {
    let root = tempfile::tempdir().unwrap();
    let (folder, away) = (root.path().join("blobs"), root.path().join("away"));
    fs::create_dir_all(folder.join("founders")).unwrap();
    let store = &BlobStore::open_for_node(&Config::Folder(folder.clone()), None).unwrap();
    let put = |number| async move {
        store.put_named(&format!("notes/all/{number}"), "text".into()).await.map(|()| number)
    };
    let mut puts = FuturesUnordered::from_iter((0..64).map(put));
    let first = puts.next().await.unwrap().unwrap();
    fs::rename(&folder, &away).unwrap();
    puts.count().await;
    assert!(!folder.exists());
    fs::rename(&away, &folder).unwrap();
    assert_eq!(store.get_named(&format!("notes/all/{first}")).await.unwrap().unwrap(), "text");
}

#[tokio::test]
async fn a_running_node_writes_to_a_folder_that_was_made_anew_with_only_its_mark() {
    let root = tempfile::tempdir().unwrap();
    let folder = root.path().join("blobs");
    let store = BlobStore::open_for_node(&Config::Folder(folder.clone()), None).unwrap();
    fs::create_dir_all(folder.join("founders")).unwrap();
    store.put_named("notes/first", "text".into()).await.unwrap();

    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir_all(folder.join("founders")).unwrap();
    store.put_all((0..300).map(object).collect()).await.unwrap();
    assert!(store.get(object(0).id()).await.unwrap().is_some());
}

#[tokio::test]
async fn a_node_neither_reads_nor_writes_named_values_beneath_a_bare_mount_point() {
    let mount_point = tempfile::tempdir().unwrap();
    let store = BlobStore::open_for_node(&Config::Folder(mount_point.path().into()), None).unwrap();
    assert!(matches!(store.list_named("notes").await, Err(Error::Unavailable(_))));
    assert!(matches!(store.get_named("notes/1").await, Err(Error::Unavailable(_))));
    assert!(matches!(store.put_named("notes/1", "text".into()).await, Err(Error::Unavailable(_))));

    fs::create_dir(mount_point.path().join(trunkline_store::FOUNDERS)).unwrap();
    assert!(store.list_named("notes").await.unwrap().is_empty());
    assert_eq!(store.get_named("notes/1").await.unwrap(), None);
}

#[tokio::test]
async fn a_folder_that_lacks_the_newest_seal_is_unavailable_until_an_operator_accepts_it() {
    let root = tempfile::tempdir().unwrap();
    let (founders, trunk) = (root.path().join("founders"), trunkline_model::TrunkId([7; 16]));
    fs::create_dir(&founders).unwrap();
    let store = BlobStore::open_for_node(&Config::Folder(root.path().into()), None).unwrap();
    for number in 1..=4 {
        store.put_seal(trunk, number - 1, number).await.unwrap();
    }
    assert_eq!(fs::read_dir(&founders).unwrap().count(), 2);
    store.require_seal(trunk, 1);
    store.put_all(vec![object(1)]).await.expect("a replica that lags accepts a later seal");

    for (trunk, number) in [(trunk, 5), (trunkline_model::TrunkId([8; 16]), 4)] {
        store.require_seal(trunk, number);
        assert!(store.put_all(vec![object(2)]).await.is_err());
        assert!(store.stage_all(1, vec![object(2)]).await.is_err());
        assert!(store.get(object(2).id()).await.is_err());
        assert!(store.put_seal(trunk, number, number + 1).await.is_err());
        fs::write(founders.join(format!("seal-{trunk}-{number}")), "").unwrap();
        assert!(store.get(object(2).id()).await.unwrap().is_none());
    }

    fs::remove_dir_all(&founders).unwrap();
    fs::create_dir(&founders).unwrap();
    store.put_seal(trunk, 8, 9).await.expect("an empty subfolder replaces a lost store");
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

#[tokio::test]
async fn after_a_loss_of_data_a_folder_needs_the_earlier_trunks_seal_or_one_of_its_successor() {
    let root = tempfile::tempdir().unwrap();
    let [earlier, successor] = [7, 8].map(|byte| trunkline_model::TrunkId([byte; 16]));
    let seal_file = |trunk, number| root.path().join(format!("founders/seal-{trunk}-{number}"));
    fs::create_dir(root.path().join("founders")).unwrap();
    fs::write(seal_file(earlier, 4), "").unwrap();
    let store = BlobStore::open_for_node(&Config::Folder(root.path().into()), None).unwrap();
    let recorded = trunkline_protocol::Seal {
        trunk: earlier,
        number: 5,
        left_out: None,
        locations: None,
        read_back: None,
    };
    store.require_recorded_seal(successor, Some(recorded));
    assert!(store.put_seal(successor, 0, 1).await.is_err());

    fs::write(seal_file(earlier, 5), "").unwrap();
    store.put_seal(successor, 0, 1).await.unwrap();
    fs::remove_file(seal_file(earlier, 5)).unwrap();
    store.check_mounted().await.unwrap();
}

//! A node uses only the stores that an operator has given to its cluster.

use std::fs;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use object_store::memory::InMemory;
use tokio::time::sleep;
use trunkline_model::TrunkId;
use trunkline_protocol::{Revocations, Seal};
use trunkline_store::ownership::handover::Candidate;
use trunkline_store::ownership::partners::{note_partners, pair_id};
use trunkline_store::{
    BACKUP_INDEX, BlobStore, ClusterStores, Config, Error, Recorded, StoredRevocations,
};

use crate::object;

const TRUNK: TrunkId = TrunkId([7; 16]);
const OTHER: TrunkId = TrunkId([8; 16]);

/// What a replica's log says.
#[derive(Clone, Default)]
struct Log(Arc<Mutex<Recorded>>);

impl Log {
    fn record(&self, trunk: TrunkId, number: u64, read_back: Option<u64>) {
        let seal = Seal { trunk, number, left_out: None, locations: None, read_back };
        self.0.lock().unwrap().seal = Some(seal);
    }

    fn reader(&self) -> impl Fn() -> Recorded + use<> {
        let log = self.clone();
        move || *log.0.lock().unwrap()
    }

    fn open(&self, folder: &Path) -> ClusterStores {
        ClusterStores::open(&[&Config::Folder(folder.into())], vec![TRUNK], self.reader()).unwrap()
    }

    fn behind(&self, buckets: &[&Arc<InMemory>], trunks: &[TrunkId]) -> ClusterStores {
        let stores = buckets.iter().map(|&bucket| vec![bucket.clone() as _]).collect();
        ClusterStores::behind(stores, trunks.into(), self.reader())
    }
}

fn candidate(folder: &Path) -> Candidate {
    Candidate::for_new_trunk(&Config::Folder(folder.into())).unwrap()
}

fn node_store(folder: &Path) -> BlobStore {
    Log::default().open(folder).blobs().clone()
}

fn seal(trunk: TrunkId, number: u64) -> String {
    format!("founders/seal-{trunk}-{number}")
}

async fn bucket_with(names: &[&str]) -> (Arc<InMemory>, BlobStore) {
    let bucket = Arc::new(InMemory::new());
    let direct = BlobStore::behind(vec![bucket.clone()]);
    for name in names {
        direct.put_named(name, "".into()).await.unwrap();
    }
    (bucket, direct)
}

#[tokio::test]
async fn a_node_starts_before_its_folder_is_mounted_and_creates_nothing() {
    let root = tempfile::tempdir().unwrap();
    for folder in ["node", "bare"] {
        fs::create_dir(root.path().join(folder)).unwrap();
    }
    for name in ["node/../bare", "node/../absent/blobs"] {
        let folder = root.path().join(name);
        let store = node_store(&folder);
        assert!(matches!(store.get(object(1).id()).await, Err(Error::Unavailable(_))));
        assert_eq!(fs::read_dir(&folder).into_iter().flatten().count(), 0);

        let direct = BlobStore::open(&Config::Folder(folder.clone())).unwrap();
        direct.put_all(vec![object(1)]).await.unwrap();
        candidate(&folder).give_as_new(TRUNK).await.unwrap();
        assert!(store.get(object(1).id()).await.unwrap().is_some());
    }
}

#[tokio::test]
async fn named_values_that_are_on_their_way_do_not_make_a_vanished_folder_again() {
    let root = tempfile::tempdir().unwrap();
    let (folder, away) = (root.path().join("blobs"), root.path().join("away"));
    candidate(&folder).give_as_new(TRUNK).await.unwrap();
    let store = &node_store(&folder);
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
async fn a_folder_that_was_made_anew_is_used_only_once_it_is_given_as_a_replacement() {
    let (root, log) = (tempfile::tempdir().unwrap(), Log::default());
    let folder = root.path().join("blobs");
    let stores = log.open(&folder);
    let store = stores.blobs();
    candidate(&folder).give_as_new(TRUNK).await.unwrap();
    stores.put_seal(store, 0, 5).await.unwrap();
    log.record(TRUNK, 5, None);

    let assert_refused = async || {
        assert!(matches!(store.list_named("notes").await, Err(Error::Unavailable(_))));
        assert!(matches!(store.get_named("notes/1").await, Err(Error::Unavailable(_))));
        assert!(store.put_named("notes/1", "text".into()).await.is_err());
        assert!(stores.put_seal(store, 5, 6).await.is_err());
    };
    fs::remove_dir_all(&folder).unwrap();
    fs::create_dir(&folder).unwrap();
    assert_refused().await;
    fs::create_dir(folder.join("founders")).unwrap();
    assert_refused().await;
    // This is what `init` leaves beneath the mount point if it runs without the volume.
    candidate(&folder).give_as_new(TRUNK).await.unwrap();
    assert_refused().await;

    candidate(&folder).give_as_replacement(TRUNK).await.unwrap();
    store.put_all((0..300).map(object).collect()).await.unwrap();
    assert!(store.get(object(0).id()).await.unwrap().is_some());

    // A copy that has kept that label does not pass for ever.
    stores.put_seal(store, 5, 6).await.unwrap();
    candidate(&folder).give_as_replacement(TRUNK).await.unwrap();
    log.record(TRUNK, 7, None);
    assert_refused().await;
}

#[tokio::test]
async fn a_folder_that_lacks_the_newest_seal_is_unavailable_until_an_operator_accepts_it() {
    let (root, log) = (tempfile::tempdir().unwrap(), Log::default());
    candidate(root.path()).give_as_new(TRUNK).await.unwrap();
    let stores = log.open(root.path());
    let store = stores.blobs();
    for number in 1..=4 {
        stores.put_seal(store, number - 1, number).await.unwrap();
    }
    assert_eq!(fs::read_dir(root.path().join("founders")).unwrap().count(), 2);
    log.record(TRUNK, 1, None);
    store.put_all(vec![object(1)]).await.expect("a replica that lags accepts a later seal");

    log.record(TRUNK, 5, None);
    fs::write(root.path().join(seal(OTHER, 5)), "").unwrap();
    assert!(store.put_all(vec![object(2)]).await.is_err());
    assert!(store.stage_all(1, vec![object(2)]).await.is_err());
    assert!(store.get(object(2).id()).await.is_err());
    assert!(stores.put_seal(store, 5, 6).await.is_err());
    fs::write(root.path().join(seal(TRUNK, 5)), "").unwrap();
    assert!(store.get(object(2).id()).await.unwrap().is_none());
}

#[tokio::test]
async fn after_a_loss_of_data_a_store_needs_the_earlier_trunks_seal_or_one_of_its_successor() {
    let (root, log, trunks) = (tempfile::tempdir().unwrap(), Log::default(), [OTHER, TRUNK]);
    log.record(OTHER, 5, Some(5));
    let (config, (bucket, direct)) = (Config::Folder(root.path().into()), bucket_with(&[]).await);
    let folder = ClusterStores::open(&[&config], trunks.into(), log.reader()).unwrap();
    for (stores, direct) in
        [(folder, BlobStore::open(&config).unwrap()), (log.behind(&[&bucket], &trunks), direct)]
    {
        let check =
            async || stores.blobs().check_guards().await.and(stores.check_is_current().await);
        direct.put_named(&seal(OTHER, 4), "".into()).await.unwrap();
        assert!(check().await.is_err());
        direct.put_named(&seal(OTHER, 5), "".into()).await.unwrap();
        check().await.unwrap();
        stores.put_seal(stores.blobs(), 0, 1).await.unwrap();
        direct.delete_named(&seal(OTHER, 5)).await.unwrap();
        check().await.unwrap();
    }
}

#[tokio::test]
async fn a_bucket_that_was_never_sealed_is_known_by_its_records_until_a_seal_is_logged() {
    for record in [format!("founders/{TRUNK}/replica-1"), format!("positions/{TRUNK}/1-1")] {
        let (log, (bucket, _)) = (Log::default(), bucket_with(&[&record]).await);
        let stores = log.behind(&[&bucket], &[TRUNK]);
        stores.check_may_hold_only_copy().await.unwrap();
        stores.put_seal(stores.blobs(), 0, 1).await.unwrap();
        log.record(TRUNK, 1, None);
        stores.check_may_hold_only_copy().await.unwrap();

        let (emptied, _) = bucket_with(&[&format!("positions/{TRUNK}/1-1")]).await;
        assert!(log.behind(&[&emptied], &[TRUNK]).check_is_current().await.is_err());
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_without_the_label_takes_no_write_and_tells_of_no_revocation() {
    let (own, _) = bucket_with(&[&seal(TRUNK, 1)]).await;
    for name in [BACKUP_INDEX, &seal(OTHER, 1)] {
        let (foreign, direct) = bucket_with(&[name]).await;
        for buckets in [&[&foreign][..], &[&foreign, &own], &[&own, &foreign]] {
            let store = Log::default().behind(buckets, &[TRUNK]).blobs().clone();
            for _ in 0..2 {
                assert_eq!(store.put_named("name", "".into()).await.is_ok(), buckets.len() == 2);
                sleep(Duration::from_secs(30)).await;
            }
            let mut copies = StoredRevocations::new(store, TRUNK);
            assert!(copies.read_missing(&Revocations::default()).await.is_err());
        }
        assert_eq!(direct.list_named("").await.unwrap().len(), 1);
    }
}

#[tokio::test]
async fn a_backup_gets_no_label() {
    let root = tempfile::tempdir().unwrap();
    fs::write(root.path().join(BACKUP_INDEX), "{}").unwrap();
    assert!(candidate(root.path()).give_as_new(TRUNK).await.is_err());
    assert_eq!(fs::read_dir(root.path()).unwrap().count(), 1);
}

#[tokio::test]
async fn no_reader_misses_a_revocation_that_only_the_second_store_took() {
    let root = tempfile::tempdir().unwrap();
    let [first, second, third] =
        ["first", "second", "third"].map(|name| Config::Folder(root.path().join(name)));
    for config in [&first, &second, &third] {
        Candidate::for_new_trunk(config).unwrap().give_as_new(TRUNK).await.unwrap();
    }
    let open = |other: Option<&Config>| {
        let configs = Vec::from_iter([&first].into_iter().chain(other));
        ClusterStores::open_without_log(&configs, TRUNK).unwrap()
    };
    let revoke_without_first = async |pair| {
        let [folder, away] = ["first", "away"].map(|name| root.path().join(name));
        fs::rename(&folder, &away).unwrap();
        let copies = StoredRevocations::new(open(Some(&second)), TRUNK);
        let put = copies.put("ada".into(), 5, pair).await;
        fs::rename(away, folder).unwrap();
        put
    };
    let read = async |store| {
        StoredRevocations::new(store, TRUNK).read_missing(&Revocations::default()).await
    };
    assert!(revoke_without_first(None).await.is_err());
    assert!(read(open(None)).await.is_ok());

    note_partners(&open(Some(&second)), TRUNK, rand::random).await.unwrap();
    let pair = pair_id(&open(Some(&second)), TRUNK).await.unwrap();
    revoke_without_first(pair).await.unwrap();
    assert!(read(open(Some(&second))).await.unwrap().voids("ada", 5));
    assert!(read(open(None)).await.is_err());
    assert!(read(open(Some(&third))).await.is_err());

    note_partners(&open(Some(&third)), TRUNK, rand::random).await.unwrap();
    assert!(read(open(Some(&third))).await.is_ok());
    assert!(read(open(Some(&second))).await.is_err());
    // The second store does not know that it has been replaced.
    let pair = pair_id(&open(Some(&third)), TRUNK).await.unwrap();
    assert!(pair.is_some() && revoke_without_first(pair).await.is_err());
}

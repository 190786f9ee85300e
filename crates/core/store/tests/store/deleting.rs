//! No deletion takes a key that anybody needs.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use object_store::memory::InMemory;
use object_store::throttle::{ThrottleConfig, ThrottledStore};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;
use trunkline_model::{ContentId, ObjectId, Tombstone, Tombstones, TrunkId};
use trunkline_store::ownership::claims::{
    agreed_tombstones, announce, claim, collect_garbage, withdraw_claim,
};
use trunkline_store::ownership::shared_weeks::{
    put_staged_list, reopen_collected_weeks, secure_staged_list,
};
use trunkline_store::{BlobStore, Section, StoredRevocations};

use crate::object;

fn purge_of(content: u8, chunks: Vec<ObjectId>) -> Tombstone {
    let (content, path) = (ContentId([content; 32]), "file".parse().unwrap());
    Tombstone { chunks, ..Tombstone::new(content, path) }
}

/// After each purge or waiver, an erasure from any earlier time is carried out again.
#[tokio::test]
async fn no_late_erasure_takes_a_chunk_that_has_returned_and_none_that_is_purged_stays() {
    for seed in 0..20 {
        let (mut random, bucket) = (StdRng::seed_from_u64(seed), Arc::new(InMemory::new()));
        let connect = || BlobStore::behind(vec![bucket.clone()]);
        let (store, mut history) = (connect(), vec![Tombstones::default()]);
        let mut purges: [Option<Tombstone>; 3] = Default::default();
        store.put_all((0..3).map(object).collect()).await.unwrap();
        for step in 0..20 {
            let number = random.random_range(0..3);
            let chunks = vec![object(number).id()];
            let record = match purges[number].take() {
                Some(purge) => purge.rekeying_waiver(chunks),
                None => purges[number].insert(purge_of(step, chunks)).clone(),
            };
            let known = history[history.len() - 1].union(&Tombstones::from_iter([record]));
            store.put_tombstones("tombstones", &known).await.unwrap();
            store.delete_purged(&known).await.unwrap();
            store.put(&object(number)).await.unwrap();
            history.push(known);

            connect().delete_purged(&history[random.random_range(0..history.len())]).await.unwrap();
            for (number, purge) in purges.iter().enumerate() {
                for reader in [store.clone(), store.reading_older_keys()] {
                    let found = reader.get(object(number).id()).await.unwrap();
                    assert_eq!(found.is_some(), purge.is_none(), "seed {seed}, step {step}");
                }
            }
        }
    }
}

/// Neither trunk has a record that a listing could show.
#[tokio::test]
async fn only_the_trunk_with_the_last_claim_deletes_what_another_may_need() {
    let store = BlobStore::behind(vec![Arc::new(InMemory::new())]);
    let [old, new] = [1, 2].map(|byte| TrunkId([byte; 16]));
    let copies = |trunk| StoredRevocations::new(store.clone(), trunk);
    let staged_count = async || store.list_objects(Section::Staging(1)).await.unwrap().len();
    store.stage_all(1, vec![object(1), object(2)]).await.unwrap();
    claim(&store, old).await.unwrap();
    assert!(agreed_tombstones(&claim(&store, new).await.unwrap()).is_empty());

    let content = ContentId(object(1).id().0);
    let purged = Tombstones::from_iter([Tombstone { content, ..purge_of(0, Vec::new()) }]);
    assert!(copies(old).erase(&purged).await.is_err());
    for trunk in [old, new] {
        assert!(collect_garbage(&store, trunk, 9).await.is_err());
    }
    copies(new).mark_as_gone(old).await.unwrap();
    assert!(collect_garbage(&store, old, 9).await.is_err());
    assert_eq!(staged_count().await, 2);

    collect_garbage(&store, new, 9).await.unwrap();
    assert_eq!(staged_count().await, 0);
}

#[tokio::test]
async fn a_collection_fails_if_one_of_two_stores_has_another_claim() {
    let store = BlobStore::pair_behind([(); 2].map(|()| vec![Arc::new(InMemory::new()) as _]));
    let ([old, new], each) = ([1, 2].map(|byte| TrunkId([byte; 16])), store.each());
    store.stage_all(1, vec![object(1)]).await.unwrap();
    claim(&each[1], old).await.unwrap();
    let refusal = collect_garbage(&store, new, 9).await.unwrap_err();
    assert!(refusal.to_string().contains(&format!("forget-trunk {old}")));
    assert_eq!(each[0].list_objects(Section::Staging(1)).await.unwrap(), []);
}

/// The chunk was stored before waivers gave it a new key.
#[tokio::test]
async fn a_waived_chunk_under_its_first_key_is_found_and_then_survives_a_late_erasure() {
    for is_listed in [false, true] {
        let (bucket, id) = (Arc::new(InMemory::new()), object(0).id());
        let connect = || BlobStore::behind(vec![bucket.clone()]);
        let (store, purge) = (connect(), purge_of(1, vec![id]));
        store.put(&object(0)).await.unwrap();
        store.learn(&Tombstones::from_iter([purge.rekeying_waiver(vec![id]), purge.clone()]));
        if is_listed {
            assert_eq!(store.list_objects(Section::Permanent(id.0[0])).await.unwrap(), [id]);
        } else {
            assert!(store.get(id).await.unwrap().is_some());
        }
        connect().delete_purged(&Tombstones::from_iter([purge])).await.unwrap();
        assert!(store.get(id).await.unwrap().is_some());
    }
}

/// Each request takes 10 ms, so the claim begins between any two requests of the erasure, and the reverse.
#[tokio::test(start_paused = true)]
async fn a_trunk_that_claims_during_an_erasure_sees_the_purge_or_keeps_the_content() {
    let ([old, new], id) = ([1, 2].map(|byte| TrunkId([byte; 16])), object(1).id());
    let purge = Tombstone { content: ContentId(id.0), ..purge_of(0, Vec::new()) };
    let (purged, mut outcomes) = (Tombstones::from_iter([purge]), BTreeSet::new());
    for claim_at_ms in (0..600).step_by(5) {
        let time = Duration::from_millis(10);
        let config = ThrottleConfig {
            wait_get_per_call: time,
            wait_put_per_call: time,
            wait_delete_per_call: time,
            wait_list_with_delimiter_per_call: time,
            ..ThrottleConfig::default()
        };
        let bucket = Arc::new(ThrottledStore::new(InMemory::new(), config));
        let [first, second] = [(); 2].map(|()| BlobStore::behind(vec![bucket.clone()]));
        claim(&first, old).await.unwrap();
        first.put(&object(1)).await.unwrap();
        let erase = async {
            sleep(Duration::from_millis(200)).await;
            StoredRevocations::new(first, old).erase(&purged).await
        };
        let claim = async {
            sleep(Duration::from_millis(claim_at_ms)).await;
            agreed_tombstones(&claim(&second, new).await.unwrap()).covers(id)
        };
        let (_, sees_purge) = tokio::join!(erase, claim);
        outcomes.insert((sees_purge, second.get(id).await.unwrap().is_some()));
    }
    assert_eq!(outcomes, [(false, true), (true, true), (true, false)].into());
}

#[test]
fn two_purges_of_one_file_agree_only_on_the_chunks_that_both_have_taken() {
    let [kept, taken] = [1, 2].map(|number| object(number).id());
    for lists in [[vec![kept, taken], vec![taken]], [vec![taken], vec![kept, taken]]] {
        let purges = lists.map(|chunks| Tombstones::from_iter([purge_of(0, chunks)]));
        let trunks = [1, 2].map(|byte| TrunkId([byte; 16]));
        let agreed = agreed_tombstones(&trunks.into_iter().zip(purges).collect());
        assert!(agreed.covers(taken) && !agreed.covers(kept));
    }
}

#[tokio::test]
async fn no_trunk_collects_garbage_in_a_backup() {
    let store = BlobStore::behind(vec![Arc::new(InMemory::new())]);
    store.put_named("backup.json", "{}".into()).await.unwrap();
    store.stage_all(1, vec![object(1)]).await.unwrap();
    assert!(collect_garbage(&store, TrunkId([1; 16]), 9).await.is_err());
    assert_eq!(store.list_objects(Section::Staging(1)).await.unwrap().len(), 1);
}

/// A connection whose deletions arrive long after all its other requests.
fn with_late_deletions(bucket: &Arc<InMemory>) -> BlobStore {
    let time = Duration::from_millis(10);
    let config = ThrottleConfig {
        wait_get_per_call: time,
        wait_put_per_call: time,
        wait_delete_per_call: 10 * time,
        wait_list_with_delimiter_per_call: time,
        ..ThrottleConfig::default()
    };
    BlobStore::behind(vec![Arc::new(ThrottledStore::new(bucket.clone(), config))])
}

#[tokio::test(start_paused = true)]
async fn a_trunk_that_first_starts_during_a_collection_is_refused_or_keeps_its_drafts() {
    let ([old, new], [restored, saved]) = ([1, 2].map(|it| TrunkId([it; 16])), [1, 2].map(object));
    // The old trunk has closed the first of these weeks, and not the second.
    for week in [2, 4] {
        let mut outcomes = BTreeSet::new();
        for start_at_ms in (0..900).step_by(5) {
            let bucket = Arc::new(InMemory::new());
            let (collector, store) =
                (with_late_deletions(&bucket), BlobStore::behind(vec![bucket]));
            announce(&store, old).await.unwrap();
            claim(&store, old).await.unwrap();
            store.stage_all(1, vec![restored.clone()]).await.unwrap();
            store.stage_all(2, vec![object(3)]).await.unwrap();
            let list = [(1, [restored.id()].into())].into();
            put_staged_list(&store, "receipt", week, &list).await.unwrap();
            let start = async {
                sleep(Duration::from_millis(start_at_ms)).await;
                announce(&store, new).await.unwrap();
                claim(&store, new).await.unwrap();
                let has_started = secure_staged_list(&store, "receipt", week).await.unwrap();
                store.stage_all(week, vec![saved.clone()]).await.unwrap();
                has_started
            };
            let (_, has_started) = tokio::join!(collect_garbage(&collector, old, 3), start);
            outcomes.insert(has_started);
            for id in [restored.id(), saved.id()].into_iter().filter(|_| has_started) {
                let is_staged = !store.find_staged(0..=week, vec![id]).await.unwrap().is_empty();
                let is_permanent = store.get(id).await.unwrap().is_some();
                assert!(is_staged || is_permanent, "week {week}, at {start_at_ms} ms");
                assert!(week == 2 || !is_permanent, "the content can never expire");
            }
        }
        assert_eq!(outcomes, [false, true].into());
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_collection_takes_no_content_that_a_new_trunk_has_staged_again_or_has_found() {
    let ([old, new], [sent, reused]) = ([1, 2].map(|it| TrunkId([it; 16])), [1, 2].map(object));
    for (week, start_at_ms) in [2, 3].into_iter().flat_map(|it| (0..90).map(move |n| (it, 10 * n)))
    {
        let bucket = Arc::new(InMemory::new());
        let (collector, store) = (with_late_deletions(&bucket), BlobStore::behind(vec![bucket]));
        announce(&store, old).await.unwrap();
        claim(&store, old).await.unwrap();
        collector.stage_all(2, vec![sent.clone(), reused.clone()]).await.unwrap();
        let is_staged = async |id| !store.find_staged(2..=3, vec![id]).await.unwrap().is_empty();
        let start = async {
            sleep(Duration::from_millis(start_at_ms)).await;
            announce(&store, new).await.unwrap();
            claim(&store, new).await.unwrap();
            reopen_collected_weeks(&store, week).await.unwrap();
            store.stage_all(week, vec![sent.clone()]).await.unwrap();
            is_staged(reused.id()).await.then_some(reused.id())
        };
        let (_, found) = tokio::join!(collect_garbage(&collector, old, 3), start);
        for id in found.into_iter().chain([sent.id()]) {
            let is_permanent = store.get(id).await.unwrap().is_some();
            assert!(is_permanent || is_staged(id).await, "week {week}, at {start_at_ms} ms");
            assert!(week == 2 || !is_permanent, "the content can never expire");
        }
    }
}

#[tokio::test]
async fn an_announced_trunk_keeps_its_claim_when_a_concurrent_one_overwrites_it() {
    let store = BlobStore::behind(vec![Arc::new(InMemory::new())]);
    let [old, new] = [1, 2].map(|byte| TrunkId([byte; 16]));
    announce(&store, new).await.unwrap();
    claim(&store, new).await.unwrap();
    store.put_named("claims", format!("{old}\n").into()).await.unwrap();
    assert!(collect_garbage(&store, old, 9).await.is_err());

    withdraw_claim(&store, new).await.unwrap();
    collect_garbage(&store, old, 9).await.unwrap();
}

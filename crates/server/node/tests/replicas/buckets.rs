//! A replica trusts only the buckets that the cluster uses, whatever its own configuration names.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{self, BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::{Arc, Mutex};
use std::thread;
use std::time::Duration;

use futures::TryStreamExt;
use trunkline_model::{Mode, ObjectId, Seq, pack_content};
use trunkline_protocol::{AdminReply, AdminRequest, ErrorCode, ObjectRequester};
use trunkline_store::{BlobStore, Config};

use crate::harness::{Cluster, TRUNK, give_as_new, give_as_replacement, request, until};
use crate::two_stores::{land, stage, store_problem, wait_until_dropped};

type Objects = BTreeMap<String, Vec<u8>>;

/// A bucket in memory, with as much of the S3 API as a replica needs.
#[derive(Clone, Default)]
struct Bucket(Arc<Mutex<Objects>>);

impl Bucket {
    /// Each call gives the bucket another address.
    fn listen(&self, cluster: &Cluster) -> Config {
        let (listener, bucket) = (TcpListener::bind("127.0.0.1:0").unwrap(), self.clone());
        let mut config = cluster.bucket_at(listener.local_addr().unwrap());
        config.atomic_puts = true;
        thread::spawn(move || {
            for link in listener.incoming().flatten() {
                let bucket = bucket.clone();
                thread::spawn(move || bucket.serve(BufReader::new(link)));
            }
        });
        Config::S3(config)
    }

    /// Like [`Self::listen`], and then labels the bucket as `trunkline init` does.
    async fn join(&self, cluster: &Cluster) -> Config {
        let config = self.listen(cluster);
        give_as_new(&config).await;
        config
    }

    fn serve(&self, mut link: BufReader<TcpStream>) -> io::Result<()> {
        loop {
            let lines = link.by_ref().lines().map_while(Result::ok);
            let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
            let Some(request) = head.first() else { return Ok(()) };
            let length = head.iter().find_map(|line| line.strip_prefix("content-length: "));
            let mut body = vec![0; length.map_or(0, |length| length.parse().unwrap())];
            link.read_exact(&mut body)?;
            let (status, body) = match self.answer(&request.replace("%2F", "/"), body) {
                Some(body) => (200, body),
                None => (404, "<Error><Code>NoSuchKey</Code></Error>".into()),
            };
            let head = format!(
                "HTTP/1.1 {status} -\r\nContent-Length: {}\r\nETag: e\r\n\
                 Last-Modified: Thu, 01 Jan 2026 00:00:00 GMT\r\n\r\n",
                body.len()
            );
            link.get_mut().write_all(&[head.into_bytes(), body].concat())?;
        }
    }

    fn answer(&self, request: &str, body: Vec<u8>) -> Option<Vec<u8>> {
        let mut objects = self.0.lock().unwrap();
        let words = Vec::from_iter(request.split([' ', '?', '&']));
        let text = match (words[0], words[1].strip_prefix("/blobs/")) {
            ("GET", Some(key)) => return objects.get(key).cloned(),
            ("PUT", Some(key)) => {
                objects.insert(key.into(), body);
                String::new()
            }
            ("GET", None) => listing(&objects, &words),
            _ => {
                let body = String::from_utf8(body).unwrap();
                let keys = body.split("<Key>").filter_map(|part| part.split_once("</Key>"));
                let deleted = String::from_iter(keys.map(|(key, _)| {
                    objects.remove(key);
                    format!("<Deleted><Key>{key}</Key></Deleted>")
                }));
                format!("<DeleteResult>{deleted}</DeleteResult>")
            }
        };
        Some(text.into())
    }

    async fn wait_for(&self, is_wanted: impl Fn(&str, &[u8]) -> bool) {
        let holds = || self.0.lock().unwrap().iter().any(|(key, value)| is_wanted(key, value));
        until(async || holds().then_some(())).await;
    }

    fn copy(&self) -> Objects {
        self.0.lock().unwrap().clone()
    }

    fn replace_with(&self, objects: Objects) -> Objects {
        std::mem::replace(&mut self.0.lock().unwrap(), objects)
    }

    async fn wait_until_filled(&self) {
        self.wait_for(|key, stamp| key.starts_with("mirror/") && stamp.contains(&b' ')).await;
    }

    async fn wait_for_content(&self, id: ObjectId) {
        self.wait_for(|key, _| key == BlobStore::key(id)).await;
    }
}

fn listing(objects: &Objects, query: &[&str]) -> String {
    let prefix = query.iter().find_map(|word| word.strip_prefix("prefix=")).unwrap_or_default();
    let entry = |rest: &str| match rest.split_once('/').filter(|_| query.contains(&"delimiter=/")) {
        Some((name, _)) => {
            format!("<CommonPrefixes><Prefix>{prefix}{name}/</Prefix></CommonPrefixes>")
        }
        None => format!(
            "<Contents><Key>{prefix}{rest}</Key><Size>1</Size>\
             <LastModified>2026-01-01T00:00:00Z</LastModified></Contents>"
        ),
    };
    let entries = objects.keys().filter_map(|key| key.strip_prefix(prefix)).map(entry);
    format!(
        "<ListBucketResult>{}</ListBucketResult>",
        String::from_iter(BTreeSet::from_iter(entries))
    )
}

async fn cluster_on(bucket: &Bucket) -> Cluster {
    let mut cluster = Cluster::create(3, &[]).await;
    let store = bucket.join(&cluster).await;
    for config in &mut cluster.configs {
        (config.store, config.limits.stored_keep_s) = (store.clone(), 0);
    }
    cluster.start_all().await;
    bucket.wait_for_content(land(&cluster, "before").await).await;
    cluster
}

async fn restart_with(cluster: &mut Cluster, at: usize, first: &Config, second: Option<&Config>) {
    (cluster.configs[at].store, cluster.configs[at].second_store) =
        (first.clone(), second.cloned());
    cluster.stop(at).await;
    cluster.start_all().await;
}

async fn wait_until_refused(cluster: &Cluster, at: usize) {
    let problem = async || store_problem(cluster, at).await;
    until(async || problem().await.filter(|it| it.contains("not the cluster's blob store"))).await;
}

#[tokio::test]
async fn a_replica_that_names_a_retired_bucket_leaves_the_contents_to_another_leader() {
    let [old, new] = [(); 2].map(|()| Bucket::default());
    let mut cluster = cluster_on(&old).await;
    let (first, second) = (cluster.configs[0].store.clone(), new.join(&cluster).await);
    for at in [1, 2] {
        restart_with(&mut cluster, at, &first, Some(&second)).await;
    }
    cluster.restart_leaders_until(|leader| leader != 0).await;
    new.wait_until_filled().await;
    for at in [1, 2] {
        restart_with(&mut cluster, at, &second, None).await;
    }
    new.0.lock().unwrap().retain(|key, _| !key.starts_with("pairs/"));
    let problem = async || store_problem(&cluster, 0).await;
    until(async || problem().await.filter(|it| !it.contains("names only one"))).await;

    // Replica 0 has a head start in the next election.
    cluster.stop(1).await;
    cluster.stop(2).await;
    cluster.start_all().await;
    let id = land(&cluster, "after").await;
    new.wait_for_content(id).await;
    assert!(!old.0.lock().unwrap().contains_key(&BlobStore::key(id)));
}

#[tokio::test]
async fn a_bucket_may_change_its_address_but_an_empty_one_counts_only_after_a_repair() {
    let [used, empty] = [(); 2].map(|()| Bucket::default());
    let mut cluster = cluster_on(&used).await;
    let (moved, mistyped) = (used.listen(&cluster), empty.listen(&cluster));
    for at in 0..3 {
        restart_with(&mut cluster, at, &moved, None).await;
        assert_eq!(store_problem(&cluster, at).await, None);
    }
    used.wait_for_content(land(&cluster, "moved").await).await;

    for at in 0..3 {
        restart_with(&mut cluster, at, &mistyped, None).await;
        wait_until_refused(&cluster, at).await;
    }
    let id = land(&cluster, "waiting").await;
    assert_eq!(empty.copy(), Objects::new());
    give_as_replacement(&mistyped).await;
    empty.wait_for_content(id).await;
}

async fn cluster_on_pair(first: &Bucket, second: &Bucket) -> (Cluster, [Config; 2]) {
    let mut cluster = cluster_on(first).await;
    let configs = [cluster.configs[0].store.clone(), second.join(&cluster).await];
    for at in 0..3 {
        restart_with(&mut cluster, at, &configs[0], Some(&configs[1])).await;
    }
    second.wait_until_filled().await;
    (cluster, configs)
}

#[tokio::test]
async fn an_emptied_bucket_does_not_pass_for_the_remaining_one_of_a_pair() {
    let [old, new] = [(); 2].map(|()| Bucket::default());
    let (mut cluster, [first, second]) = cluster_on_pair(&old, &new).await;
    for (at, store) in [&first, &second, &second].into_iter().enumerate() {
        restart_with(&mut cluster, at, store, None).await;
    }
    old.0.lock().unwrap().clear();
    wait_until_refused(&cluster, 0).await;
    new.0.lock().unwrap().retain(|key, _| !key.starts_with("pairs/"));
    new.wait_for_content(land(&cluster, "after").await).await;
}

#[tokio::test]
async fn a_replica_that_names_a_replaced_second_bucket_does_not_bring_it_back() {
    let [kept, old, new] = [(); 3].map(|()| Bucket::default());
    let (mut cluster, [first, _]) = cluster_on_pair(&kept, &old).await;
    let second = new.join(&cluster).await;
    for at in [1, 2] {
        restart_with(&mut cluster, at, &first, Some(&second)).await;
    }
    cluster.restart_leaders_until(|leader| leader != 0).await;
    new.wait_until_filled().await;
    let problem = async || store_problem(&cluster, 0).await;
    until(async || problem().await.filter(|it| it.contains("removed or replaced"))).await;

    old.0.lock().unwrap().retain(|key, _| !key.starts_with("pairs/"));
    assert_eq!(problem().await, None);
}

#[tokio::test]
async fn a_bucket_of_a_pair_gets_the_seal_that_it_lacks() {
    let [first, second] = [(); 2].map(|()| Bucket::default());
    let (cluster, _) = cluster_on_pair(&first, &second).await;
    cluster.wait_until_left_to_store(land(&cluster, "after").await).await;
    let older = format!("founders/seal-{TRUNK}-1");
    {
        let mut objects = second.0.lock().unwrap();
        objects.retain(|key, _| !key.starts_with("founders/seal-"));
        objects.insert(older.clone(), Vec::new());
    }
    second.wait_for(|key, _| key.starts_with("founders/seal-") && key != older).await;
}

#[tokio::test]
async fn a_leader_that_names_a_replaced_and_emptied_bucket_does_not_take_it_back() {
    let [kept, old, new] = [(); 3].map(|()| Bucket::default());
    let (mut cluster, [first, _]) = cluster_on_pair(&kept, &old).await;
    let second = new.join(&cluster).await;
    for at in [1, 2] {
        restart_with(&mut cluster, at, &first, Some(&second)).await;
    }
    cluster.restart_leaders_until(|leader| leader != 0).await;
    new.wait_until_filled().await;
    cluster.stop(0).await;
    old.replace_with(Objects::new());
    cluster.start_all().await;

    cluster.restart_leaders_until(|leader| leader == 0).await;
    let id = land(&cluster, "under the stale leader").await;
    cluster.wait_until_left_to_store(id).await;
    wait_until_refused(&cluster, 0).await;
    cluster.restart_leaders_until(|leader| leader != 0).await;
    new.wait_for_content(id).await;
    assert_eq!(store_problem(&cluster, 1).await, None);
    assert_eq!(old.copy(), Objects::new());
}

#[tokio::test]
async fn no_loss_of_data_is_accepted_beside_an_older_copy_of_the_bucket() {
    let bucket = Bucket::default();
    let cluster = cluster_on(&bucket).await;
    let (real, _) = go_back(&cluster, &bucket).await;
    let problem = async || match cluster.only(0).admin(AdminRequest::DescribeDisk).await {
        Ok(AdminReply::Disk(disk)) => disk.details.unwrap().store_problem,
        _ => panic!("the replica has not described its disk"),
    };
    assert!(problem().await.is_some_and(|problem| problem.contains("older copy")));
    bucket.replace_with(real);
    assert_eq!(problem().await, None);
}

#[tokio::test]
async fn a_foreign_bucket_shows_neither_that_a_content_is_stored_nor_that_it_is_lost() {
    let [own, foreign] = [(); 2].map(|()| Bucket::default());
    let mut cluster = cluster_on(&own).await;
    let stored = land(&cluster, "stored").await;
    cluster.wait_until_left_to_store(stored).await;
    let (store, mut change) = (foreign.listen(&cluster), request("new", 0, &[("new", "new")]));
    change.objects.clear();
    BlobStore::open(&store).unwrap().put_all(pack_content(b"new", Mode::File).1).await.unwrap();
    restart_with(&mut cluster, 0, &store, None).await;
    wait_until_refused(&cluster, 0).await;

    let replica = cluster.only(0).with_deadline(Duration::from_secs(2));
    assert!(replica.land(change).await.is_err());
    let read = || replica.objects(vec![stored], ObjectRequester::VerifierOfWeek(0)).try_concat();
    assert_ne!(until(async || read().await.err()).await.code, ErrorCode::NotFound);
}

/// Only the release of a staged content can be seen, and contents are released in order.
async fn wait_until_released(cluster: &Cluster, id: ObjectId) {
    cluster.wait_until_left_to_store(id).await;
    let (_, later) = stage(cluster, &format!("after {id}")).await;
    wait_until_dropped(cluster, later).await;
}

/// Puts an older copy in the bucket's place. Returns the real objects, and a content that only they have.
async fn go_back(cluster: &Cluster, bucket: &Bucket) -> (Objects, ObjectId) {
    wait_until_released(cluster, land(cluster, "copied").await).await;
    let (copy, id) = (bucket.copy(), land(cluster, "not copied").await);
    wait_until_released(cluster, id).await;
    (bucket.replace_with(copy), id)
}

async fn missing_seal(cluster: &Cluster) -> String {
    let problem = until(async || store_problem(cluster, 0).await).await;
    assert!(problem.contains("older copy"), "{problem}");
    problem.split([' ', ',']).find(|word| word.starts_with("founders/")).unwrap().into()
}

#[tokio::test]
async fn what_lands_beside_an_older_copy_of_the_bucket_reaches_the_real_one() {
    let bucket = Bucket::default();
    let cluster = cluster_on(&bucket).await;
    let (real, lacking) = go_back(&cluster, &bucket).await;
    let id = land(&cluster, "meanwhile").await;
    bucket.wait_for_content(id).await;
    let replica = cluster.only(0).with_deadline(Duration::from_secs(2));
    let read = replica.objects(vec![lacking], ObjectRequester::VerifierOfWeek(0)).try_concat();
    assert_ne!(read.await.unwrap_err().code, ErrorCode::NotFound);
    missing_seal(&cluster).await;

    bucket.replace_with(real);
    wait_until_released(&cluster, id).await;
    assert!(bucket.copy().contains_key(&BlobStore::key(id)));
}

#[tokio::test]
async fn an_older_copy_of_the_bucket_is_refused_by_later_leaders_until_an_operator_accepts_it() {
    let bucket = Bucket::default();
    let mut cluster = cluster_on(&bucket).await;
    go_back(&cluster, &bucket).await;
    let store = cluster.configs[0].store.clone();
    for at in 0..3 {
        restart_with(&mut cluster, at, &store, None).await;
    }
    let (id, seal) = (land(&cluster, "meanwhile").await, missing_seal(&cluster).await);
    bucket.0.lock().unwrap().insert(seal, Vec::new());
    wait_until_released(&cluster, id).await;
    assert_eq!(store_problem(&cluster, 0).await, None);
}

#[tokio::test]
async fn a_bucket_that_loses_its_newest_seal_and_contents_needs_no_operator() {
    let bucket = Bucket::default();
    let mut cluster = cluster_on(&bucket).await;
    let store = cluster.configs[0].store.clone();
    for at in 0..3 {
        cluster.configs[at].limits.stored_keep_s = 5;
        restart_with(&mut cluster, at, &store, None).await;
    }
    wait_until_released(&cluster, land(&cluster, "synced").await).await;
    let (synced, id) = (bucket.copy(), land(&cluster, "not synced").await);
    bucket.wait_for(|key, _| key.starts_with("founders/") && !synced.contains_key(key)).await;
    bucket.replace_with(synced);
    wait_until_released(&cluster, id).await;
    assert!(bucket.copy().contains_key(&BlobStore::key(id)));
}

#[tokio::test]
async fn a_foreign_bucket_does_not_vouch_for_a_content_that_the_real_one_has_lost() {
    let [own, foreign] = [(); 2].map(|()| Bucket::default());
    let mut cluster = cluster_on(&own).await;
    let mut change = request("first", 0, &[("first", "text")]);
    cluster.client.land(change).await.unwrap();
    let id = pack_content(b"text", Mode::File).1[0].id();
    wait_until_released(&cluster, id).await;
    foreign
        .replace_with(Objects::from_iter(own.0.lock().unwrap().remove_entry(&BlobStore::key(id))));
    let store = foreign.listen(&cluster);
    restart_with(&mut cluster, 0, &store, None).await;
    wait_until_refused(&cluster, 0).await;

    change = request("second", 0, &[("second", "text")]);
    change.objects.clear();
    let refusal = cluster.only(0).with_deadline(Duration::from_secs(5)).land(change).await;
    assert!(refusal.is_err(), "the land names a content that its cluster lacks");
}

#[tokio::test]
async fn a_purge_beside_an_older_copy_of_the_bucket_waits_for_the_real_one() {
    let bucket = Bucket::default();
    let cluster = cluster_on(&bucket).await;
    let secret = BlobStore::key(land(&cluster, "secret").await);
    cluster.client.land(request("removal", 2, &[("secret", "harmless")])).await.unwrap();
    let (real, _) = go_back(&cluster, &bucket).await;
    assert!(real.contains_key(&secret));

    let (client, path) = (cluster.client.with_deadline(Duration::from_secs(2)), "secret".parse());
    let status = async || trunkline_purge::status(&cluster.client).await.unwrap().pop();
    until(async || {
        let purge = trunkline_purge::purge(&client, path.as_ref().unwrap(), Seq(2).into(), "leak");
        assert!(purge.await.is_err(), "only the copy has the tombstone");
        status().await
    })
    .await;
    until(async || {
        let status = status().await?;
        assert!(!status.done, "the real bucket has the secret");
        status.problem.filter(|problem| problem.contains("older copy"))
    })
    .await;
    assert!(!bucket.copy().contains_key(&secret));

    bucket.replace_with(real);
    until(async || status().await.filter(|status| status.done)).await;
    assert!(!bucket.copy().contains_key(&secret));
}

#[tokio::test]
async fn a_revocation_beside_an_older_copy_of_the_bucket_reaches_the_real_one() {
    let bucket = Bucket::default();
    let cluster = cluster_on(&bucket).await;
    let (real, _) = go_back(&cluster, &bucket).await;
    let revocation = || AdminRequest::RevokeToken { name: "ada".into() };
    let is_copy = |key: &str, name: &[u8]| key.starts_with("revocations/") && name == b"ada";
    let client = cluster.client.with_deadline(Duration::from_secs(2));
    let refusal = async || client.admin(revocation()).await.err().expect("only the copy has it");
    until(async || refusal().await.message.contains("older copy").then_some(())).await;
    bucket.wait_for(is_copy).await;

    bucket.replace_with(real);
    bucket.wait_for(is_copy).await;
    cluster.client.admin(revocation()).await.unwrap();
}

#[tokio::test]
async fn a_content_that_an_older_bucket_lacks_is_absent_only_once_that_bucket_is_accepted() {
    let bucket = Bucket::default();
    let cluster = cluster_on(&bucket).await;
    let (_, lacking) = go_back(&cluster, &bucket).await;
    // Only the real bucket has this staged content.
    let mut change = request("staged", 0, &[("staged", format!("after {lacking}"))]);
    let objects = std::mem::take(&mut change.objects);
    let client = cluster.client.with_deadline(Duration::from_secs(2));
    until(async || {
        let refusal = client.land(change.clone()).await.unwrap_err();
        assert!(refusal.is_retryable(), "{refusal}");
        refusal.needs_contents
    })
    .await;

    let seal = missing_seal(&cluster).await;
    bucket.0.lock().unwrap().insert(seal, Vec::new());
    let refusal = cluster.client.land(change.clone()).await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Invalid, "{refusal}");
    change.objects = objects;
    cluster.client.land(change).await.unwrap();
}

//! With two blob stores, either can be lost, and each is given what it lacks.

use std::fs;
use std::path::{Path, PathBuf};

use futures::TryStreamExt;
use trunkline_model::{ObjectId, Seq};
use trunkline_protocol::{AdminReply, AdminRequest, ErrorCode, LandRequest, ObjectRequester};
use trunkline_store::{BlobStore, Config};

use crate::contents::{incompressible, writer};
use crate::harness::{
    Cluster, TRUNK, cat, give_as_new, give_as_replacement, request, settled, until,
};

/// Three replicas that drop each content as soon as they may.
async fn cluster_with_room(backlog_bytes_max: u64) -> Cluster {
    let mut cluster = Cluster::create(3, &[]).await;
    for config in &mut cluster.configs {
        (config.limits.stored_keep_s, config.limits.backlog_bytes_max) = (0, backlog_bytes_max);
    }
    cluster.started().await
}

/// Restarts the replicas in turn with a second store, and waits until that is filled.
async fn add_second_store(cluster: &mut Cluster) -> PathBuf {
    let second = restart_with_second_store(cluster).await;
    until(async || stamp(&second)).await;
    second
}

async fn restart_with_second_store(cluster: &mut Cluster) -> PathBuf {
    let second = cluster.store_folder().with_extension("second");
    if !second.exists() {
        give_as_new(&Config::Folder(second.clone())).await;
    }
    for at in 0..3 {
        cluster.configs[at].second_store = Some(Config::Folder(second.clone()));
        cluster.stop(at).await;
        cluster.start_all().await;
    }
    second
}

fn stamp(store: &Path) -> Option<String> {
    let file = store.join("mirror").join(TRUNK.to_string());
    fs::read_to_string(file).ok().filter(|stamp| !stamp.is_empty())
}

/// What `cluster status` says about one replica's stores.
pub async fn store_problem(cluster: &Cluster, at: usize) -> Option<String> {
    match settled(async || cluster.only(at).admin(AdminRequest::CheckStores).await).await {
        Ok(AdminReply::StoreProblem(problem)) => problem,
        _ => panic!("the replica has not checked its stores"),
    }
}

pub async fn land(cluster: &Cluster, name: &str) -> ObjectId {
    let land = request(name, 0, &[(name, name)]);
    let id = land.objects[0].id;
    cluster.client.land(land).await.unwrap();
    id
}

/// Stages a content, and returns a land that names it.
pub async fn stage(cluster: &Cluster, name: &str) -> (LandRequest, ObjectId) {
    let mut land = request(name, 0, &[(name, name)]);
    let id = land.objects[0].id;
    cluster.client.upload_for_draft(std::mem::take(&mut land.objects)).await.unwrap();
    (land, id)
}

pub async fn wait_until_dropped(cluster: &Cluster, id: ObjectId) {
    for replica in (0..3).map(|at| cluster.only(at)) {
        let held = || replica.objects(vec![id], ObjectRequester::LocalOnly).try_concat();
        until(async || held().await.err().filter(|error| error.code == ErrorCode::NotFound)).await;
    }
}

fn count_records(store: &Path, kind: &str) -> usize {
    let trunks = fs::read_dir(store.join(kind)).into_iter().flatten().flatten();
    trunks.map(|trunk| fs::read_dir(trunk.path()).unwrap().count()).sum()
}

#[tokio::test]
async fn a_store_that_is_added_later_gets_everything_and_can_replace_the_first() {
    let mut cluster = cluster_with_room(4 << 30).await;
    land(&cluster, "old").await;
    writer(&cluster.client, "ada").await;
    let (submit, staged) = stage(&cluster, "draft").await;
    cluster.client.admin(AdminRequest::RevokeToken { name: "eve".into() }).await.unwrap();
    wait_until_dropped(&cluster, staged).await;
    let (first, second) = (cluster.store_folder(), add_second_store(&mut cluster).await);
    assert_eq!(count_records(&second, "revocations"), 1);

    cluster.stop_all().await;
    fs::remove_dir_all(first).unwrap();
    for config in &mut cluster.configs {
        config.store = config.second_store.take().unwrap();
    }
    // Only the lost store might have known that these disks are older copies.
    (0..3).for_each(|at| cluster.launch(at));
    for replica in (0..3).map(|at| cluster.only(at)) {
        let awaited = async || replica.status().await.ok()?.waiting_for;
        until(async || awaited().await.filter(|text| text.contains("`pairs/`"))).await;
    }
    fs::remove_dir_all(second.join("pairs")).unwrap();
    cluster.start_all().await;
    assert_eq!(cat(&cluster.client, 1, "old").await.unwrap(), "old");
    assert_eq!(cluster.client.land(submit).await, Ok(Seq(2)));
}

#[tokio::test]
async fn a_leader_with_the_old_configuration_does_not_outdate_a_new_folder() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let (first, second) = (cluster.store_folder(), add_second_store(&mut cluster).await);
    for at in 0..3 {
        cluster.configs[at].second_store = None;
        cluster.stop(at).await;
        cluster.start_all().await;
    }
    let id = land(&cluster, "between").await;
    until(async || first.join(BlobStore::key(id)).exists().then_some(())).await;
    cluster.wait_until_left_to_store(id).await;
    let problem = store_problem(&cluster, 0).await;

    restart_with_second_store(&mut cluster).await;
    until(async || second.join(BlobStore::key(id)).exists().then_some(())).await;
    assert!(problem.unwrap().contains("only one of the cluster's two"));
}

#[tokio::test]
async fn work_goes_on_without_one_store_beyond_the_replicas_room_and_that_store_catches_up() {
    let mut cluster = cluster_with_room(1).await;
    let (first, second) = (cluster.store_folder(), add_second_store(&mut cluster).await);
    let (away, stamp_before) = (first.with_extension("away"), stamp(&second));
    fs::rename(&first, &away).unwrap();

    let landed = land(&cluster, "landed").await;
    until(async || second.join(BlobStore::key(landed)).exists().then_some(())).await;
    let (submit, staged) = stage(&cluster, "draft").await;
    wait_until_dropped(&cluster, staged).await;
    let read = cluster.client.objects(vec![landed, staged], ObjectRequester::Client).try_concat();
    assert_eq!(read.await.unwrap().len(), 2);
    assert_eq!(cluster.client.land(submit).await, Ok(Seq(2)));
    writer(&cluster.client, "ada").await;
    cluster.client.admin(AdminRequest::RevokeToken { name: "ada".into() }).await.unwrap();
    // The store that is away might hold it.
    let unknown =
        cluster.only(0).objects(vec![ObjectId([1; 32])], ObjectRequester::Client).try_concat();
    assert_eq!(unknown.await.unwrap_err().code, ErrorCode::Unavailable);

    fs::rename(&away, &first).unwrap();
    until(async || stamp(&second).filter(|stamp| Some(stamp) != stamp_before.as_ref())).await;
    assert!(first.join(BlobStore::key(landed)).exists());
    assert!(first.join(format!("staging/0/{staged}")).exists());
    assert_eq!(count_records(&first, "revocations"), 1);
}

#[tokio::test]
async fn while_they_have_room_the_replicas_keep_what_one_store_lacks() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let (first, second) = (cluster.store_folder(), add_second_store(&mut cluster).await);
    fs::rename(&first, first.with_extension("away")).unwrap();
    // Each mark takes a while, so a leader that did not wait would have dropped the first content.
    let mut ids = Vec::new();
    for name in ["a", "b", "c", "d"] {
        ids.push(land(&cluster, name).await);
        cluster.wait_until_left_to_store(ids[ids.len() - 1]).await;
    }
    fs::remove_file(second.join(BlobStore::key(ids[0]))).unwrap();
    assert_eq!(settled(async || cat(&cluster.client, 4, "a").await).await.unwrap(), "a");

    fs::rename(first.with_extension("away"), &first).unwrap();
    for store in [first, second] {
        until(async || store.join(BlobStore::key(ids[0])).exists().then_some(())).await;
    }
}

#[tokio::test]
async fn a_store_that_comes_back_empty_is_filled_again_once_it_is_labelled() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let first = cluster.store_folder();
    add_second_store(&mut cluster).await;
    let (_, staged) = stage(&cluster, "draft").await;
    wait_until_dropped(&cluster, staged).await;
    fs::rename(&first, first.with_extension("lost")).unwrap();
    fs::create_dir_all(first.join("founders")).unwrap();
    let meanwhile = land(&cluster, "meanwhile").await;
    cluster.wait_until_left_to_store(meanwhile).await;
    assert!(store_problem(&cluster, 0).await.unwrap().contains("lacks the label"));
    assert_eq!(fs::read_dir(&first).unwrap().count(), 1);

    give_as_replacement(&Config::Folder(first.clone())).await;
    until(async || stamp(&first)).await;
    assert!(first.join(format!("staging/0/{staged}")).exists());
}

fn copy_folder(folder: &Path) -> PathBuf {
    let copy = folder.with_extension("copy");
    // A file of the running cluster may vanish meanwhile, which makes `cp` fail but not stop.
    std::process::Command::new("cp").arg("-a").args([folder, &copy]).status().unwrap();
    copy
}

#[tokio::test]
async fn an_older_copy_of_a_store_is_filled_again() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let second = add_second_store(&mut cluster).await;
    wait_until_dropped(&cluster, stage(&cluster, "early").await.1).await;
    let stamp_before = until(async || stamp(&second)).await;
    // A copy without the newest seal is refused, and the leader seals soon after the pairing.
    let seals = || {
        let entries = fs::read_dir(second.join("founders")).unwrap().flatten();
        let names = entries.map(|entry| entry.file_name().into_string().unwrap());
        names.filter(|name| name.starts_with("seal-") && !name.ends_with("-0"))
    };
    until(async || seals().next()).await;
    let copy = copy_folder(&second);
    let (_, staged) = stage(&cluster, "late").await;
    wait_until_dropped(&cluster, staged).await;
    assert_eq!(stamp(&second), Some(stamp_before), "ordinary work needs no comparison");

    seals().for_each(|name| fs::write(copy.join("founders").join(name), "").unwrap());
    fs::rename(&second, second.with_extension("lost")).unwrap();
    fs::rename(copy, &second).unwrap();
    until(async || second.join(format!("staging/0/{staged}")).exists().then_some(())).await;
}

#[tokio::test]
async fn a_folder_is_sealed_while_the_other_is_down_and_the_other_can_return() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let (first, second) = (cluster.store_folder(), add_second_store(&mut cluster).await);
    writer(&cluster.client, "ada").await;
    let [away, volume] = ["away", "volume"].map(|name| first.with_extension(name));
    fs::rename(&first, &away).unwrap();
    let copy = copy_folder(&second);
    let seals = |store: &Path| -> std::collections::BTreeSet<u64> {
        let names = fs::read_dir(store.join("founders")).unwrap().flatten();
        let number = |name: &str| name.strip_prefix("seal-")?.rsplit('-').next()?.parse().ok();
        names.filter_map(|entry| number(entry.file_name().to_str()?)).collect()
    };
    // Each new leader seals at once. A seal is deleted only once a later one is in the log.
    let oldest = until(async || seals(&second).first().max(seals(&copy).last()).copied()).await;
    while seals(&second).contains(&oldest) {
        let (leader, before) = (cluster.leader().await, seals(&second));
        cluster.stop(leader).await;
        cluster.start_all().await;
        until(async || (seals(&second).last() > before.last()).then_some(())).await;
    }

    fs::rename(&second, &volume).unwrap();
    fs::rename(&copy, &second).unwrap();
    let leader = cluster.only(cluster.leader().await);
    let refusal = leader
        .admin(AdminRequest::RevokeToken { name: "ada".into() })
        .await
        .err()
        .expect("the copy took the revocation");
    assert!(refusal.to_string().contains("revoke it again"), "{refusal}");

    fs::rename(&away, &first).unwrap();
    let landed = land(&cluster, "landed").await;
    until(async || first.join(BlobStore::key(landed)).exists().then_some(())).await;
    assert!(!second.join(BlobStore::key(landed)).exists());
}

#[tokio::test]
async fn a_purge_is_done_only_once_both_stores_have_lost_the_content() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let stores = [cluster.store_folder().to_owned(), add_second_store(&mut cluster).await];
    let id = land(&cluster, "secret").await;
    cluster.client.land(request("clean", 1, &[("secret", "none")])).await.unwrap();
    wait_until_dropped(&cluster, id).await;
    let holders = || stores.each_ref().map(|store| store.join(BlobStore::key(id)).exists());
    assert_eq!(holders(), [true, true]);

    let away = stores[1].with_extension("away");
    fs::rename(&stores[1], &away).unwrap();
    trunkline_purge::purge(&cluster.client, &"secret".parse().unwrap(), Seq(1).into(), "leak")
        .await
        .unwrap();
    let is_done = async || trunkline_purge::status(&cluster.client).await.unwrap()[0].done;
    until(async || (!holders()[0]).then_some(())).await;
    assert!(!is_done().await);
    fs::rename(&away, &stores[1]).unwrap();
    until(async || is_done().await.then_some(())).await;
    assert_eq!(holders(), [false, false]);
}

#[tokio::test]
async fn a_content_that_was_damaged_while_a_store_was_filled_is_copied_once_it_is_repaired() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let ids = [stage(&cluster, "damaged").await.1, stage(&cluster, "sound").await.1];
    wait_until_dropped(&cluster, ids[1]).await;
    let [damaged, sound] = ids.map(|id| format!("staging/0/{id}"));
    let (first, second) = (cluster.store_folder(), cluster.store_folder().with_extension("second"));
    let intact = fs::read(first.join(&damaged)).unwrap();
    fs::write(first.join(&damaged), "damage").unwrap();
    restart_with_second_store(&mut cluster).await;
    until(async || second.join(&sound).exists().then_some(())).await;
    // Only a comparison that has not ended copies a content again and again.
    for name in ["later", "last"] {
        wait_until_dropped(&cluster, stage(&cluster, name).await.1).await;
        fs::remove_file(second.join(&sound)).unwrap();
        until(async || second.join(&sound).exists().then_some(())).await;
    }
    assert_eq!(stamp(&second), None);

    fs::write(first.join(&damaged), intact).unwrap();
    until(async || stamp(&second)).await;
    assert!(second.join(&damaged).exists());
}

#[tokio::test]
async fn a_horizon_names_no_batch_that_is_still_to_be_read_back() {
    let mut cluster = cluster_with_room(100_000).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.stored_keep_s = 3600);
    let second = add_second_store(&mut cluster).await;
    // The two together crowd the replicas, which then drop only the first.
    for (name, bytes) in ["a", "b"].into_iter().zip(incompressible("unused", 0)[0].1.chunks(30_000))
    {
        let land = request(name, 0, &[(name, bytes)]);
        let id = land.objects[0].id;
        cluster.client.land(land).await.unwrap();
        cluster.wait_until_left_to_store(id).await;
    }
    let horizon = || {
        let mut files = fs::read_dir(second.join("mirror")).unwrap().flatten();
        let file = files.find(|file| file.file_name().to_string_lossy().contains("horizon"))?;
        fs::read_to_string(file.path()).ok()
    };
    assert_eq!(until(async || horizon()).await, "1");
}

#[tokio::test]
async fn a_copy_that_is_damaged_later_is_repaired_although_nobody_reads_it() {
    let mut cluster = cluster_with_room(4 << 30).await;
    let stores = [cluster.store_folder().to_owned(), add_second_store(&mut cluster).await];
    let mut copies = Vec::new();
    for (store, name) in stores.iter().zip(["first", "second"]) {
        let landed = land(&cluster, name).await;
        let staged = stage(&cluster, &format!("{name}-draft")).await.1;
        for (id, key) in [(landed, BlobStore::key(landed)), (staged, format!("staging/0/{staged}"))]
        {
            wait_until_dropped(&cluster, id).await;
            let path = store.join(key);
            copies.push((until(async || fs::read(&path).ok()).await, path));
        }
    }
    cluster.stop_all().await;
    copies.iter().for_each(|(_, path)| fs::write(path, "damage").unwrap());
    cluster.configs.iter_mut().for_each(|config| config.limits.week_s = 8);
    cluster.start_all().await;
    for (intact, path) in copies {
        until(async || fs::read(&path).ok().filter(|now| *now == intact)).await;
    }
}

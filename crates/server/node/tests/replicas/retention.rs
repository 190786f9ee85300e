//! The replicas keep a stored content until they have read it back from the right blob store.

use std::fs;
use std::process::Command;

use futures::TryStreamExt;
use trunkline_model::{Mode, ObjectId, Seq, pack_content};
use trunkline_protocol::ObjectRequester;
use trunkline_state::RETENTION_FEATURE_LEVEL;
use trunkline_store::BlobStore;
use trunkline_store::ownership::labels::Labels;

use crate::contents::{assert_file_reaches_the_store, incompressible, land_large_file};
use crate::harness::{Cluster, TRUNK, cat, request, settled, until};

async fn start_retaining(cluster: &mut Cluster) {
    cluster.start_all().await;
    let level = async || Some(cluster.only(0).status().await.ok()?.feature_levels?.cluster);
    until(async || level().await.filter(|level| *level >= RETENTION_FEATURE_LEVEL)).await;
}

fn id_of(text: &str) -> ObjectId {
    pack_content(text.as_bytes(), Mode::File).0.content.into()
}

#[tokio::test]
async fn contents_that_the_store_forgets_after_acknowledging_them_are_served_and_put_again() {
    let mut cluster = Cluster::create(3, &[]).await;
    start_retaining(&mut cluster).await;
    let (_, large) = land_large_file(&cluster.client, "large").await.unwrap();
    cluster.client.land(request("2", 1, &[("lost", "one"), ("torn", "two")])).await.unwrap();
    assert_file_reaches_the_store(&cluster, large).await;
    for id in [large.content.into(), id_of("one"), id_of("two")] {
        cluster.wait_until_left_to_store(id).await;
    }
    let file = |id| cluster.store_folder().join(BlobStore::key(id));
    fs::remove_file(file(large.content.into())).unwrap();
    fs::remove_file(file(id_of("one"))).unwrap();
    fs::write(file(id_of("two")), "").unwrap();
    assert_eq!(cat(&cluster.client, 2, "lost").await.unwrap(), "one");

    cluster.stop_all().await;
    cluster.configs.iter_mut().for_each(|config| config.limits.stored_keep_s = 0);
    cluster.start_all().await;
    assert_file_reaches_the_store(&cluster, large).await;
    for text in ["one", "two"] {
        until(async || cluster.store().get(id_of(text)).await.ok()?).await;
    }
}

#[tokio::test]
async fn a_drafts_contents_survive_a_store_that_forgets_them_after_acknowledging_them() {
    let mut cluster = Cluster::create(3, &[]).await;
    start_retaining(&mut cluster).await;
    let mut land = request("draft", 0, &[("lost", "one"), ("torn", "two")]);
    cluster.client.upload_for_draft(std::mem::take(&mut land.objects)).await.unwrap();
    let ids = vec![id_of("one"), id_of("two")];
    cluster.wait_until_staged(&ids).await;
    let file = |text| cluster.store_folder().join(format!("staging/0/{}", id_of(text)));
    fs::remove_file(file("one")).unwrap();
    fs::write(file("two"), "").unwrap();
    let read = cluster.client.objects(ids.clone(), ObjectRequester::Client).try_concat();
    assert_eq!(read.await.unwrap().len(), 2);

    cluster.stop_all().await;
    cluster.configs.iter_mut().for_each(|config| config.limits.stored_keep_s = 0);
    cluster.start_all().await;
    for id in &ids {
        cluster.wait_until_left_to_store(*id).await;
    }
    assert_eq!(cluster.store().find_staged(0..1, ids).await.unwrap().len(), 2);
    assert_eq!(cluster.client.land(land).await, Ok(Seq(1)));
}

#[tokio::test]
async fn a_land_that_is_too_large_for_the_log_survives_a_store_that_forgets_it() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.upload_backlog_bytes_max = 1 << 20;
    start_retaining(&mut cluster).await;
    let mut land = request("large", 0, &incompressible("a", 1));
    let id = land.objects[0].id;
    cluster.client.upload_for_draft(std::mem::take(&mut land.objects)).await.unwrap();
    assert_eq!(cluster.client.land(land).await, Ok(Seq(1)));
    until(async || cluster.store().get(id).await.ok()?).await;
    cluster.wait_until_staged(&[id]).await;
    fs::remove_file(cluster.store_folder().join(BlobStore::key(id))).unwrap();
    fs::remove_dir_all(cluster.store_folder().join("staging")).unwrap();

    cluster.stop_all().await;
    cluster.configs[0].limits.stored_keep_s = 0;
    cluster.start_all().await;
    until(async || cluster.store().get(id).await.ok()?).await;
}

#[tokio::test]
async fn retained_contents_make_way_for_new_lands() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.backlog_bytes_max = 100_000;
    start_retaining(&mut cluster).await;
    for (number, bytes) in (0..).zip(incompressible("unused", 0)[0].1.chunks(60_000).take(6)) {
        let land = request(&format!("{number}"), number, &[(format!("{number}"), bytes)]);
        let id = land.objects[0].id;
        assert_eq!(cluster.only(0).land(land).await, Ok(Seq(number + 1)));
        cluster.wait_until_left_to_store(id).await;
    }
}

#[tokio::test]
async fn an_old_copy_beneath_the_mount_point_takes_nothing_however_long_the_volume_is_away() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.stored_keep_s = 0);
    let folder = cluster.store_folder();
    let [volume, copy] = ["volume", "copy"].map(|name| folder.with_extension(name));
    assert!(Command::new("cp").arg("-a").args([&folder, &copy]).status().unwrap().success());
    start_retaining(&mut cluster).await;
    let labels = async || Labels::read(&cluster.store()).await.unwrap();
    until(async || labels().await.newest_seal(TRUNK)).await;
    let first = request("1", 0, &[("a", "first")]);
    cluster.client.land(first).await.unwrap();
    cluster.wait_until_left_to_store(id_of("first")).await;

    fs::rename(&folder, &volume).unwrap();
    fs::rename(&copy, &folder).unwrap();
    cluster.client.land(request("2", 1, &[("b", "second")])).await.unwrap();
    let staged = request("unused", 0, &[("c", "a draft")]).objects;
    cluster.client.upload_for_draft(staged).await.unwrap();
    assert!(!folder.join(BlobStore::key(id_of("second"))).exists());

    fs::rename(&folder, &copy).unwrap();
    fs::rename(&volume, &folder).unwrap();
    until(async || cluster.store().get(id_of("second")).await.unwrap()).await;
    cluster.wait_until_staged(&[id_of("a draft")]).await;
    assert!(!copy.join("staging").exists());
    assert_eq!(settled(async || cat(&cluster.client, 2, "b").await).await.unwrap(), "second");
}

#[tokio::test]
async fn a_new_leader_does_not_reuse_a_seal_that_was_written_but_never_recorded() {
    let mut cluster = Cluster::create(3, &[]).await;
    start_retaining(&mut cluster).await;
    let folder = cluster.store_folder();
    let (founders, prefix) = (folder.join("founders"), format!("seal-{}-", cluster.client.trunk()));
    let newest_seal = || {
        let names = fs::read_dir(&founders).unwrap().flatten().map(|entry| entry.file_name());
        names.filter_map(|name| name.to_str()?.strip_prefix(&prefix)?.parse::<u64>().ok()).max()
    };
    until(async || newest_seal().filter(|number| *number > 0)).await;
    cluster.stop_all().await;
    let unrecorded = newest_seal().unwrap() + 1;
    fs::write(founders.join(format!("{prefix}{unrecorded}")), "").unwrap();

    // A copy that is made now holds that seal, and passes until there is a later one.
    cluster.start_all().await;
    until(async || newest_seal().filter(|number| *number > unrecorded)).await;
}

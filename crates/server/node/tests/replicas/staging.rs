//! Contents that no land uses leave the blob store again, and contents that a land uses never do.

use std::fs;
use std::path::PathBuf;

use futures::TryStreamExt;
use trunkline_model::{Chunk, Content, ObjectId, Seq};
use trunkline_protocol::{ErrorCode, LandRequest, ObjectRequester};
use trunkline_store::Config;

use crate::contents::{
    assert_file_reaches_the_store, incompressible, naming, upload_large_file, writer,
};
use crate::harness::{Cluster, cat, request, until};

fn store_folder(cluster: &Cluster) -> PathBuf {
    let Config::Folder(folder) = &cluster.configs[0].store else { panic!("it is not a folder") };
    folder.clone()
}

/// How many files the folders in `parent` hold.
fn count_files(parent: PathBuf, is_counted: fn(&str) -> bool) -> usize {
    let folders = fs::read_dir(parent).into_iter().flatten().flatten();
    let folders = folders.filter(|it| is_counted(it.file_name().to_str().unwrap()));
    folders.map(|it| fs::read_dir(it.path()).into_iter().flatten().count()).sum()
}

fn staged_count(cluster: &Cluster) -> usize {
    count_files(store_folder(cluster).join("staging"), |_| true)
}

fn permanent_count(cluster: &Cluster) -> usize {
    count_files(store_folder(cluster), |name| name.len() == 2)
}

async fn wait_until_stored(cluster: &Cluster, id: ObjectId) {
    until(async || cluster.store().get(id).await.unwrap()).await;
}

/// Stages the contents of a land, and returns the land without them.
async fn staged(cluster: &Cluster, mut land: LandRequest) -> (LandRequest, ObjectId) {
    let id = land.objects[0].id;
    cluster.client.upload_for_draft(std::mem::take(&mut land.objects)).await.unwrap();
    (land, id)
}

#[tokio::test]
async fn a_land_keeps_the_staged_contents_that_it_names_and_the_rest_are_deleted() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.week_s = 1);
    cluster.start_all().await;
    let (unused, unused_id) = staged(&cluster, request("unused", 0, &[("b", "unused")])).await;
    let (used, used_id) = staged(&cluster, request("used", 0, &[("a", "used")])).await;
    let read = cluster.client.objects(vec![unused_id], ObjectRequester::Client).try_concat();
    assert_eq!(read.await.unwrap().len(), 1);
    assert_eq!(cluster.client.land(used).await, Ok(Seq(1)));

    until(async || (staged_count(&cluster) == 0).then_some(())).await;
    wait_until_stored(&cluster, used_id).await;
    assert_eq!(permanent_count(&cluster), 1);
    assert_eq!(cat(&cluster.client, 1, "a").await.unwrap(), "used");
    assert_eq!(cluster.client.land(unused).await.unwrap_err().code, ErrorCode::Invalid);
}

#[tokio::test]
async fn a_refused_land_stores_none_of_its_staged_contents() {
    // The second limit makes the land too large for the log.
    for room_bytes in [4 << 30, 1 << 20] {
        let mut cluster = Cluster::create(1, &[]).await;
        cluster.configs[0].limits.upload_backlog_bytes_max = room_bytes;
        cluster.start_all().await;
        cluster.client.land(request("first", 0, &[("a", "first")])).await.unwrap();
        let (doomed, _) = staged(&cluster, request("doomed", 0, &incompressible("a", 1))).await;
        assert_eq!(cluster.client.land(doomed).await.unwrap_err().code, ErrorCode::Conflict);
        let (sound, id) = staged(&cluster, request("sound", 0, &incompressible("b", 2))).await;
        cluster.client.land(sound).await.unwrap();
        wait_until_stored(&cluster, id).await;
        until(async || (permanent_count(&cluster) >= 2).then_some(())).await;
        assert_eq!(permanent_count(&cluster), 2);
    }
}

#[tokio::test]
async fn a_land_that_names_part_of_an_upload_stores_only_that_part() {
    let cluster = Cluster::start(1).await;
    let both = request("both", 0, &[("a", "used"), ("b", "unused")]);
    cluster.client.upload(both.objects).await.unwrap();
    // Both queues are stored in order, so the markers come after anything that the land stores.
    let mut marker = request("marker", 0, &[("c", "marker")]);
    let marker_id = marker.objects[0].id;
    cluster.client.upload(std::mem::take(&mut marker.objects)).await.unwrap();
    let mut land = request("used", 0, &[("a", "used")]);
    let used_id = land.objects.remove(0).id;
    cluster.client.land(land).await.unwrap();
    cluster.client.land(marker).await.unwrap();
    wait_until_stored(&cluster, used_id).await;
    wait_until_stored(&cluster, marker_id).await;
    assert_eq!(permanent_count(&cluster), 2);
}

#[tokio::test]
async fn unused_uploads_that_overflow_their_room_leave_the_store_again() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.upload_backlog_bytes_max = 1 << 20;
    cluster.configs[0].limits.week_s = 1;
    cluster.start_all().await;
    for seed in 0..4 {
        let unused = request("unused", 0, &incompressible("a", seed));
        cluster.client.upload(unused.objects).await.unwrap();
    }
    assert_eq!(permanent_count(&cluster), 0);
    until(async || (staged_count(&cluster) > 0).then_some(())).await;
    until(async || (staged_count(&cluster) == 0).then_some(())).await;
    assert_eq!(permanent_count(&cluster), 0);
}

#[tokio::test]
async fn a_file_that_overflowed_into_staging_is_stored_for_good_and_not_sent_again() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.upload_backlog_bytes_max = 1 << 20;
    cluster.start_all().await;
    let (staging, file) = upload_large_file(&cluster.client, "large").await.unwrap();
    // Uploads that arrive together all fit, so a land that followed at once could name them first.
    until(async || (staged_count(&cluster) > 0).then_some(())).await;
    staging.land(Seq::ZERO, naming("large", file).stack).await.unwrap();
    assert_file_reaches_the_store(&cluster, file).await;

    cluster.stop_all().await;
    cluster.start_all().await;
    let list = cluster.store().get(file.content.into()).await.unwrap().unwrap();
    let Ok(Content::Chunked(mut list)) = file.open(list.unpack()) else { panic!("it is no list") };
    // The last chunk may be too small to keep a receipt.
    list.0.pop();
    assert_eq!(cluster.client.missing_blobs(list.0).await, Ok(Vec::new()));
}

#[tokio::test]
async fn staged_contents_count_once_against_the_quota_of_their_token() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].admission.upload_bytes_per_day = 1_000_000;
    cluster.start_all().await;
    let admin = cluster.only(0);
    let (ada, bob) = (writer(&admin, "ada").await, writer(&admin, "bob").await);
    let objects = |seed| request("unused", 0, &incompressible("a", seed)).objects;
    ada.upload_for_draft(objects(1)).await.unwrap();
    ada.upload_for_draft(objects(1)).await.unwrap();
    let refusal = ada.upload_for_draft(objects(2)).await.unwrap_err();
    assert!(refusal.message.contains("upload_bytes_per_day"));
    bob.upload_for_draft(objects(2)).await.unwrap();

    // A land would have to fetch a staged content from the blob store, so its writer must send it.
    let blobs = vec![Chunk { blob: objects(1)[0].id, size: 800_000 }];
    assert_eq!(ada.missing_draft_blobs(blobs.clone()).await, Ok(Vec::new()));
    assert_eq!(ada.missing_blobs(blobs).await.unwrap().len(), 1);
}

#[tokio::test]
async fn every_replica_stages_a_content_again_that_the_store_has_damaged() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.stored_keep_s = 0);
    cluster.start_all().await;
    let objects = || request("draft", 0, &incompressible("a", 1)).objects;
    let id = objects()[0].id;
    let replicas = [0, 1, 2].map(|index| cluster.only(index));
    for replica in &replicas {
        replica.upload_for_draft(objects()).await.unwrap();
    }
    for replica in &replicas {
        let held = || replica.objects(vec![id], ObjectRequester::LocalOnly).try_concat();
        until(async || held().await.err().filter(|error| error.code == ErrorCode::NotFound)).await;
    }
    fs::write(store_folder(&cluster).join(format!("staging/0/{id}")), "damaged").unwrap();
    let blobs = vec![Chunk { blob: id, size: 800_000 }];
    assert_eq!(replicas[0].missing_draft_blobs(blobs).await, Ok(vec![id]));
    replicas[1].upload_for_draft(objects()).await.unwrap();
    // The log has the content now, and the leader stages it in the background.
    until(async || cluster.store().find_staged(0..1, vec![id]).await.unwrap().pop()).await;
}

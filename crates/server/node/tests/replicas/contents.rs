//! No land names a content that cannot be read, and no content is lost on its way to the store.

use std::fs;

use futures::StreamExt;
use futures::future::join_all;
use trunkline_client::{Client, FileSource, Staging};
use trunkline_model::{Change, Chunk, Content, FileEntry, Mode, ObjectId, Seq, pack_content};
use trunkline_protocol::{
    AdminReply, AdminRequest, Error, ErrorCode, LandRequest, ObjectRequester, PackedObject, Result,
    Role,
};
use trunkline_store::{BlobStore, Config};

use crate::harness::{Cluster, cat, draft, grant, many_files, path, request, settled, until};

pub fn naming(id: &str, file: FileEntry) -> LandRequest {
    let stack = vec![draft(id, vec![Change::write(path(id), file)])];
    LandRequest { base: Seq::ZERO, base_id: None, stack, objects: Vec::new(), ..Default::default() }
}

#[tokio::test]
async fn a_content_must_exist_and_be_what_its_file_says() {
    let cluster = Cluster::start(1).await;
    let client = &cluster.client;
    let refused = async |request| client.land(request).await.unwrap_err().code;
    let (file, objects) = pack_content(b"with\0nul", Mode::File);
    let objects: Vec<_> = objects.into_iter().map(PackedObject::from).collect();
    assert_eq!(refused(naming("missing", file)).await, ErrorCode::Invalid);

    let mut garbled = request("garbled", 0, &[("a", "text")]);
    garbled.objects[0].packed = objects[0].packed.clone();
    assert_eq!(refused(garbled).await, ErrorCode::Invalid);

    let misfits = [FileEntry { size: 7, ..file }, FileEntry { mode: Mode::Symlink, ..file }];
    for misfit in misfits {
        let riding = LandRequest { objects: objects.clone(), ..naming("misfit", misfit) };
        assert_eq!(refused(riding).await, ErrorCode::Invalid);
    }
    client.upload(objects).await.unwrap();
    for misfit in misfits {
        assert_eq!(refused(naming("misfit", misfit)).await, ErrorCode::Invalid);
    }
    assert_eq!(client.land(naming("uploaded", file)).await, Ok(Seq(1)));
}

/// History is never rewritten, so one such link would end every later export to Git.
#[tokio::test]
async fn a_submodule_link_must_name_a_commit() {
    let cluster = Cluster::start(1).await;
    let land = async |id: &str, text: &str| {
        let (link, objects) = pack_content(text.as_bytes(), Mode::Gitlink);
        let objects = objects.into_iter().map(PackedObject::from).collect();
        let landed = cluster.client.land(LandRequest { objects, ..naming(id, link) }).await;
        landed.map_err(|refusal| refusal.code)
    };
    for text in [String::new(), "g".repeat(40), "a".repeat(41), "a".repeat(2 << 20)] {
        assert_eq!(land("bad", &text).await, Err(ErrorCode::Invalid));
    }
    assert_eq!(land("good", &"a".repeat(40)).await, Ok(Seq(1)));
}

#[tokio::test]
async fn a_large_file_needs_every_chunk_whichever_replica_took_the_upload() {
    let cluster = Cluster::start(3).await;
    let text: String = (0..400_000).map(|n| format!("{n}\n")).collect();
    let (file, objects) = pack_content(text.as_bytes(), Mode::File);
    let mut objects: Vec<_> = objects.into_iter().map(PackedObject::from).collect();
    let held_back = objects.remove(1);
    let land = async || cluster.only(1).land(naming("large", file)).await;

    settled(async || cluster.only(0).upload(objects.clone()).await).await.unwrap();
    let refusal = settled(land).await.unwrap_err();
    assert!(refusal.message.contains(&held_back.id.to_string()), "{refusal}");
    cluster.client.upload(vec![held_back]).await.unwrap();
    assert_eq!(settled(land).await, Ok(Seq(1)));
    assert!(cat(&cluster.client, 1, "large").await.unwrap() == text);
}

#[tokio::test]
async fn an_unknown_id_fails_a_request_only_after_the_others_have_arrived() {
    let cluster = Cluster::start(1).await;
    let land = request("1", 0, &[("a", "text")]);
    let known = land.objects[0].clone();
    cluster.client.land(land).await.unwrap();
    let mut answers =
        cluster.client.objects(vec![ObjectId([9; 32]), known.id], ObjectRequester::Client);
    assert_eq!(answers.next().await, Some(Ok(vec![known])));
    assert_eq!(answers.next().await.unwrap().unwrap_err().code, ErrorCode::NotFound);
}

#[tokio::test]
async fn with_the_store_down_contents_fill_a_backlog_that_outlives_every_disk_that_took_it() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.backlog_bytes_max = 20);
    cluster.start_all_without_store().await;
    let first = request("1", 0, &[("a", "more than twenty bytes of text")]);
    let (file, id) = (first.stack[0].changes[0].file.unwrap(), first.objects[0].id);
    assert_eq!(cluster.client.land(first.clone()).await, Ok(Seq(1)));

    let node = cluster.only(0);
    assert!(settled(async || cat(&node, 1, "a").await).await.is_ok());
    let over = node.land(request("2", 1, &[("b", "more")])).await.unwrap_err();
    assert_eq!(over.code, ErrorCode::Overloaded);
    assert_eq!(node.land(first).await, Ok(Seq(1)));
    assert_eq!(cluster.client.land(naming("copy", file)).await, Ok(Seq(2)));

    for at in 0..3 {
        cluster.stop(at).await;
        fs::remove_dir_all(&cluster.configs[at].data_dir).unwrap();
        cluster.start_all().await;
    }
    assert_eq!(cat(&cluster.client, 2, "copy").await.unwrap(), "more than twenty bytes of text");

    cluster.stop_all().await;
    cluster.set_store_down(false);
    cluster.start_all().await;
    let store = cluster.store();
    until(async || store.get(id).await.unwrap()).await;
    assert_eq!(cluster.client.land(request("2", 1, &[("b", "more")])).await, Ok(Seq(3)));
    assert_eq!(cat(&cluster.client, 3, "a").await.unwrap(), "more than twenty bytes of text");
}

#[tokio::test]
async fn contents_that_are_stored_in_batches_all_reach_the_store() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.start_all().await;
    let mut ids = Vec::new();
    for (base, count) in (0..).zip([5000, 1, 300]) {
        let land = request(&format!("c{base}"), base, &many_files(count, &format!("v{base}")));
        ids.extend(land.objects.iter().map(|object| object.id));
        cluster.client.land(land).await.unwrap();
    }
    let store = cluster.store();
    for id in ids {
        until(async || store.get(id).await.unwrap()).await;
    }
}

/// A file whose content does not compress, and is too large to share a log entry with its land.
pub fn incompressible(name: &str, seed: u8) -> [(&str, Vec<u8>); 1] {
    let block = |index: u32| pack_content(format!("{seed} {index}").as_bytes(), Mode::File).0;
    [(name, (0..25_000).flat_map(|index| block(index).content.0).collect())]
}

#[tokio::test]
async fn a_large_land_that_is_sure_to_conflict_stores_nothing() {
    let cluster = Cluster::start(3).await;
    cluster.client.land(request("first", 0, &[("a", "first")])).await.unwrap();
    let doomed = request("doomed", 0, &incompressible("a", 1));
    for at in 0..3 {
        let refusal =
            settled(async || cluster.only(at).land(doomed.clone()).await).await.unwrap_err();
        assert_eq!((refusal.code, refusal.paths), (ErrorCode::Conflict, vec![path("a")]));
    }
    let mut answers = cluster.client.objects(vec![doomed.objects[0].id], ObjectRequester::Client);
    assert_eq!(answers.next().await.unwrap().map(drop).unwrap_err().code, ErrorCode::NotFound);
}

pub async fn writer(admin: &Client, name: &str) -> Client {
    admin.with_token(&create_token(admin, name).await.unwrap()).unwrap()
}

async fn create_token(admin: &Client, name: &str) -> Result<String> {
    let create = AdminRequest::CreateToken {
        grant: grant(name, Role::Land, &[]),
        lifetime_s: 600,
        retry_id: None,
    };
    match admin.admin(create).await? {
        AdminReply::Token(token) => Ok(token),
        _ => panic!("no token was made"),
    }
}

#[tokio::test]
async fn what_a_token_stores_ahead_of_a_verdict_counts_against_its_own_quota() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].admission.upload_bytes_per_day = 2_000_000;
    cluster.start_all().await;
    let admin = cluster.only(0);
    let (ada, bob) = (writer(&admin, "ada").await, writer(&admin, "bob").await);
    let land = |name, seed| request(name, 0, &incompressible(name, seed));
    ada.upload(land("a", 1).objects).await.unwrap();
    ada.land(land("b", 2)).await.unwrap();
    for refusal in
        [ada.upload(land("c", 3).objects).await.err(), ada.land(land("c", 3)).await.err()]
    {
        let refusal = refusal.unwrap();
        // Another copy of the request may be landing, so a used quota is never a verdict.
        assert!(refusal.message.contains("upload_bytes_per_day"));
        assert_eq!(refusal.code, ErrorCode::Overloaded);
    }
    let over_a_day = (4..7).flat_map(|seed| land("c", seed).objects).collect();
    assert_eq!(ada.upload(over_a_day).await.unwrap_err().code, ErrorCode::TooLarge);
    ada.land(request("small", 0, &[("small", "an everyday land")])).await.unwrap();
    bob.upload(land("c", 3).objects).await.unwrap();
    for seed in 4..8 {
        admin.upload(land("d", seed).objects).await.unwrap();
    }
}

#[tokio::test]
async fn small_lands_count_against_the_quota_unless_they_are_refused() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].admission.upload_bytes_per_day = 1_000_000;
    cluster.start_all().await;
    let ada = writer(&cluster.only(0), "ada").await;
    let land = |seed, name: &str| {
        let files = [(name, &incompressible(name, seed)[0].1[..200_000])];
        ada.land(request(&format!("land-{seed}"), 0, &files))
    };
    for seed in 0..5 {
        land(seed, &format!("file-{seed}")).await.unwrap();
        land(seed + 100, "file-0").await.unwrap_err();
    }
    let refusal = land(5, "file-5").await.unwrap_err();
    assert_eq!(refusal.code, ErrorCode::Overloaded);
    assert!(refusal.message.contains("upload_bytes_per_day"));
    assert_eq!(land(4, "file-4").await, Ok(Seq(5)), "a retry still gets its number");
}

/// Three replicas at feature level 4, and the token of a writer with this quota.
async fn cluster_with_quota(bytes_per_day: u64) -> (Cluster, String) {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|it| it.admission.upload_bytes_per_day = bytes_per_day);
    cluster.start_all().await;
    let level = async || Some(cluster.only(0).status().await.ok()?.feature_levels?.cluster);
    until(async || level().await.filter(|level| *level >= 4)).await;
    let token = create_token(&cluster.client, "ada").await.unwrap();
    (cluster, token)
}

/// A land that carries a new file of this size in its own log entry.
fn carrying(seed: u8, bytes: usize) -> LandRequest {
    let name = format!("file-{seed}");
    request(&name, 0, &[(&name, &incompressible(&name, seed)[0].1[..bytes])])
}

#[tokio::test]
async fn copies_of_a_land_that_are_sent_at_once_count_once_against_the_quota() {
    // The quota has room for nine such lands.
    let (cluster, token) = cluster_with_quota(1_700_000).await;
    for seed in 0..6 {
        let land = &carrying(seed, 200_000);
        let nodes = (0..3).map(|at| cluster.only(at).with_token(&token).unwrap());
        let copies = nodes.map(async |node| node.land(land.clone()).await);
        for refusal in join_all(copies).await.into_iter().filter_map(Result::err) {
            assert!(!refusal.message.contains("upload_bytes_per_day"), "land {seed}: {refusal}");
        }
    }
}

#[tokio::test]
async fn a_land_with_an_unknown_verdict_counts_against_the_quota_unless_there_was_no_leader() {
    // The quota has room for two such lands.
    let (mut cluster, token) = cluster_with_quota(1_000_000).await;
    let (leader, lands) = (cluster.leader().await, [0, 1, 2].map(|seed| carrying(seed, 400_000)));
    let ada = cluster.only(leader).with_token(&token).unwrap();
    for step in 1..3 {
        cluster.stop((leader + step) % 3).await;
    }
    // The leader usually appends this land before it misses its followers.
    assert_eq!(ada.land(lands[0].clone()).await.unwrap_err().code, ErrorCode::Unavailable);
    let node = cluster.only(leader);
    let is_cut_off = |error: &Error| error.message.contains("cannot reach a majority");
    until(async || node.quorum_head().await.err().filter(is_cut_off)).await;
    for _ in 0..3 {
        assert_eq!(ada.land(lands[1].clone()).await.unwrap_err().code, ErrorCode::Unavailable);
    }
    cluster.start_all().await;
    settled(async || node.quorum_head().await).await.unwrap();
    settled(async || ada.land(lands[1].clone()).await).await.unwrap();
    let verdict = ada.land(lands[2].clone()).await;
    assert_ne!(verdict, Ok(Seq(3)), "three lands were accepted");
}

#[tokio::test]
async fn all_replicas_share_the_count_of_a_quota_and_keep_it_over_a_restart() {
    let (mut cluster, token) = cluster_with_quota(1_000_000).await;
    let upload = async |cluster: &Cluster, at, seed| {
        let objects = request("unused", 0, &incompressible("a", seed)).objects;
        cluster.only(at).with_token(&token).unwrap().upload(objects).await
    };
    let expect_refusal = async |cluster: &Cluster, at| {
        let refusal = until(async || {
            Some(upload(cluster, at, 2).await.unwrap_err())
                .filter(|it| it.code != ErrorCode::Unavailable)
        });
        assert!(refusal.await.message.contains("upload_bytes_per_day"));
    };
    upload(&cluster, 0, 1).await.unwrap();
    expect_refusal(&cluster, 1).await;
    cluster.stop_all().await;
    cluster.start_all().await;
    expect_refusal(&cluster, 0).await;
}

/// Lands a file of 12 MB that does not compress, as the client library does.
pub async fn land_large_file(client: &Client, name: &str) -> Result<(Seq, FileEntry)> {
    let (staging, file) = upload_large_file(client, name).await?;
    Ok((staging.land(Seq::ZERO, naming(name, file).stack).await?, file))
}

fn large_file(name: &str) -> FileSource {
    FileSource::Bytes(large_bytes(name).into())
}

fn large_bytes(name: &str) -> Vec<u8> {
    (0..15).flat_map(|seed| incompressible(name, seed)[0].1.clone()).collect()
}

pub async fn upload_large_file(client: &Client, name: &str) -> Result<(Staging, FileEntry)> {
    let mut staging = client.stage();
    let file = staging.add(large_file(name), Mode::File).await?;
    Ok((staging, file))
}

pub async fn assert_file_reaches_the_store(cluster: &Cluster, file: FileEntry) {
    let store = cluster.store();
    let list = until(async || store.get(file.content.into()).await.unwrap()).await;
    let Ok(Content::Chunked(list)) = file.open(list.unpack()) else { panic!("it is no list") };
    for chunk in list.0 {
        until(async || store.get(chunk.blob).await.unwrap()).await;
    }
}

#[tokio::test]
async fn a_large_file_lands_while_the_store_is_down_and_outlives_every_disk_that_took_it() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.start_all_without_store().await;
    let (_, file) = land_large_file(&cluster.client, "large").await.unwrap();
    for at in 0..3 {
        cluster.stop(at).await;
        fs::remove_dir_all(&cluster.configs[at].data_dir).unwrap();
        cluster.start_all().await;
    }
    cluster.stop_all().await;
    cluster.set_store_down(false);
    cluster.start_all().await;
    assert_file_reaches_the_store(&cluster, file).await;
}

#[tokio::test]
async fn a_file_may_be_larger_than_the_room_for_uploads() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.upload_backlog_bytes_max = 1 << 20);
    cluster.start_all().await;
    let (_, file) = land_large_file(&cluster.client, "large").await.unwrap();
    assert_file_reaches_the_store(&cluster, file).await;
}

#[tokio::test]
async fn uploads_that_fill_their_room_wait_for_the_store_and_small_lands_do_not() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.upload_backlog_bytes_max = 1000);
    cluster.start_all_without_store().await;
    let node = cluster.only(cluster.leader().await);
    let objects = |seed| request("unused", 0, &incompressible("a", seed)).objects;
    node.upload(objects(1)).await.unwrap();
    assert_eq!(node.upload(objects(2)).await.unwrap_err().code, ErrorCode::Overloaded);
    assert_eq!(node.land(request("small", 0, &[("small", "text")])).await, Ok(Seq(1)));
}

#[tokio::test]
async fn an_upload_that_no_land_names_expires_and_never_reaches_the_store() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.upload_keep_s = 1);
    cluster.start_all().await;
    let mut land = request("late", 0, &[("a", "uploaded too early")]);
    let id = land.objects[0].id;
    cluster.client.upload(std::mem::take(&mut land.objects)).await.unwrap();
    for at in 0..3 {
        let fetch =
            async || cluster.only(at).objects(vec![id], ObjectRequester::Client).next().await;
        until(async || fetch().await?.err().filter(|it| it.code == ErrorCode::NotFound)).await;
    }
    assert!(cluster.store().get(id).await.unwrap().is_none());
    assert_eq!(cluster.client.land(land).await.unwrap_err().code, ErrorCode::Invalid);
}

async fn wait_until_uploads_expire(client: &Client) {
    // Uploads expire in order, so this one outlasts the earlier ones.
    let marker = request("unused", 0, &[("a", "newest")]).objects;
    let blobs = vec![Chunk { blob: marker[0].id, size: 6 }];
    client.upload(marker).await.unwrap();
    until(async || client.missing_blobs(blobs.clone()).await.unwrap().pop()).await;
}

#[tokio::test]
async fn a_large_file_that_has_landed_is_not_sent_again_even_after_its_uploads_have_expired() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.start_all().await;
    land_large_file(&cluster.client, "original").await.unwrap();
    // Only now may uploads expire soon, because a busy machine can take long to land them.
    cluster.stop_all().await;
    cluster.configs[0].limits.upload_keep_s = 2;
    // Too little to send the file again.
    cluster.configs[0].admission.upload_bytes_per_day = 200_000;
    cluster.start_all().await;
    // This client repeats a request only if it has made progress, as a slow check of the chunks does.
    let ada = writer(&cluster.only(0), "ada").await.with_deadline(std::time::Duration::ZERO);
    wait_until_uploads_expire(&ada).await;
    assert_eq!(land_large_file(&ada, "copy").await.unwrap().0, Seq(2));
}

#[tokio::test]
async fn attempts_without_a_majority_cost_no_quota() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs[0].admission.upload_bytes_per_day = 2_000_000;
    cluster.start_all().await;
    let token = create_token(&cluster.client, "ada").await.unwrap();
    let ada = cluster.only(0).with_token(&token).unwrap();
    let objects = || request("unused", 0, &incompressible("a", 1)).objects;
    for at in 1..3 {
        cluster.stop(at).await;
    }
    for _ in 0..3 {
        assert_eq!(ada.upload(objects()).await.unwrap_err().code, ErrorCode::Unavailable);
    }
    cluster.start_all().await;
    settled(async || ada.upload(objects()).await).await.unwrap();
}

#[tokio::test]
async fn one_token_cannot_fill_the_backlog_through_any_number_of_replicas() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.backlog_bytes_max = 100_000);
    cluster.start_all_without_store().await;
    let greedy = create_token(&cluster.client, "greedy").await.unwrap();
    let noise = &incompressible("unused", 0)[0].1;
    for (number, bytes) in noise.chunks(10_000).enumerate().take(12) {
        let node = cluster.only(number % 3).with_token(&greedy).unwrap();
        let land = request(&format!("{number}"), 0, &[(format!("{number}"), bytes)]);
        let verdict = until(async || {
            node.quorum_head().await.ok()?;
            let verdict = node.land(land.clone()).await.map(drop).map_err(|it| it.code);
            (verdict != Err(ErrorCode::Unavailable)).then_some(verdict)
        });
        assert_eq!(verdict.await, if number < 5 { Ok(()) } else { Err(ErrorCode::Overloaded) });
    }
    let modest = writer(&cluster.client, "modest").await;
    modest.land(request("small", 0, &[("small", "one line")])).await.unwrap();
}

#[tokio::test]
async fn one_token_cannot_fill_the_room_for_uploads_through_any_number_of_replicas() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.upload_backlog_bytes_max = 100_000);
    cluster.start_all_without_store().await;
    let greedy = create_token(&cluster.client, "greedy").await.unwrap();
    let noise = &incompressible("unused", 0)[0].1;
    let objects =
        |number: usize| request("unused", 0, &[("a", &noise[number * 10_000..][..10_000])]).objects;
    let mut accepted = 0;
    while accepted < 12 {
        let node = cluster.only(accepted % 3).with_token(&greedy).unwrap();
        let answer = until(async || {
            let answer = node.upload(objects(accepted)).await.map_err(|it| it.code);
            (answer != Err(ErrorCode::Unavailable)).then_some(answer)
        });
        if answer.await.is_err() {
            break;
        }
        accepted += 1;
    }
    assert!(accepted <= 7, "{accepted}");
    writer(&cluster.client, "modest").await.upload(objects(20)).await.unwrap();
}

#[tokio::test]
async fn a_file_may_be_larger_than_its_tokens_share_of_the_room_for_uploads() {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.upload_backlog_bytes_max = 4 << 20;
    cluster.start_all().await;
    let (_, file) = land_large_file(&writer(&cluster.client, "ada").await, "large").await.unwrap();
    assert_file_reaches_the_store(&cluster, file).await;
}

/// One replica, which drops a content as soon as it has read it back from the blob store.
async fn without_retention() -> Cluster {
    let mut cluster = Cluster::create(1, &[]).await;
    cluster.configs[0].limits.stored_keep_s = 0;
    cluster.started().await
}

/// The replica has no copy once it cannot serve the content without the blob store.
async fn wait_until_dropped(cluster: &Cluster, id: ObjectId) {
    cluster.wait_until_left_to_store(id).await;
    let file = cluster.store_folder().join(BlobStore::key(id));
    let aside = file.with_extension("aside");
    until(async || {
        fs::rename(&file, &aside).unwrap();
        let answer = cluster.only(0).objects(vec![id], ObjectRequester::Verifier).next().await;
        fs::rename(&aside, &file).unwrap();
        answer?.err().filter(|error| error.code == ErrorCode::NotFound)
    })
    .await;
}

/// Lands a large file, and then has the blob store lose one of its chunks.
async fn lose_a_chunk(cluster: &Cluster) -> FileEntry {
    let (_, file) = land_large_file(&cluster.client, "original").await.unwrap();
    assert_file_reaches_the_store(cluster, file).await;
    // This many files make a checkpoint. Only derived data tells of their contents.
    let files = Vec::from_iter((0..1100).map(|number| (format!("markers/{number}"), "marker")));
    let marker = request("markers", 1, &files);
    let blobs = vec![Chunk { blob: marker.objects[0].id, size: 6 }];
    cluster.client.land(marker).await.unwrap();
    let missing = async || cluster.client.missing_blobs(blobs.clone()).await.unwrap();
    until(async || missing().await.is_empty().then_some(())).await;

    let list = cluster.store().get(file.content.into()).await.unwrap().unwrap();
    let Ok(Content::Chunked(list)) = file.open(list.unpack()) else { panic!("it is no list") };
    let chunk = list.0[1].blob;
    wait_until_dropped(cluster, chunk).await;
    fs::remove_file(cluster.store_folder().join(BlobStore::key(chunk))).unwrap();
    file
}

#[tokio::test]
async fn a_land_cannot_name_a_content_that_the_store_has_lost_or_damaged() {
    let cluster = without_retention().await;
    let large = lose_a_chunk(&cluster).await;
    let (small, _) = pack_content(b"marker", Mode::File);
    let id = small.content.into();
    wait_until_dropped(&cluster, id).await;
    cluster.client.land(naming("intact", small)).await.unwrap();
    fs::write(cluster.store_folder().join(BlobStore::key(id)), "garbled").unwrap();
    for file in [large, small] {
        let refusal = refusal_of_copy(&cluster, file, Error::is_lost_content).await;
        assert!(refusal.message.contains("--upload-all"), "{refusal}");
        assert_eq!((refusal.code, refusal.needs_contents), (ErrorCode::Unavailable, Some(true)));
    }
}

#[tokio::test]
async fn a_land_cannot_name_a_lost_content_while_the_store_is_down() {
    let cluster = without_retention().await;
    let file = lose_a_chunk(&cluster).await;
    fs::rename(cluster.store_folder(), cluster.store_folder().with_extension("away")).unwrap();
    let refusal = refusal_of_copy(&cluster, file, |it| it.needs_contents == Some(true)).await;
    assert_eq!(refusal.code, ErrorCode::Unavailable);
}

/// Repeats a land until it gets the awaited error, because a slow machine can cause others first.
async fn refusal_of_copy(
    cluster: &Cluster,
    file: FileEntry,
    is_awaited: impl Fn(&Error) -> bool,
) -> Error {
    let client = cluster.client.with_deadline(std::time::Duration::ZERO);
    until(async || Some(client.land(naming("copy", file)).await.unwrap_err()).filter(&is_awaited))
        .await
}

/// This is how a draft that was saved with the file is submitted.
#[tokio::test]
async fn a_land_takes_a_content_that_the_store_has_lost_from_staging() {
    let cluster = without_retention().await;
    let file = lose_a_chunk(&cluster).await;
    for object in pack_content(&large_bytes("copy"), Mode::File).1 {
        cluster.client.upload_for_draft(vec![object.into()]).await.unwrap();
    }
    let copies = async {
        loop {
            land_copy(&cluster, file).await.unwrap();
        }
    };
    tokio::select! {
        () = copies => {}
        () = assert_file_reaches_the_store(&cluster, file) => {}
    }
}

async fn land_copy(cluster: &Cluster, file: FileEntry) -> Result<Seq> {
    let head = cluster.client.quorum_head().await?;
    cluster.client.land(naming(&format!("copy-{head}"), file)).await
}

#[tokio::test]
async fn landing_a_large_file_again_repairs_a_chunk_that_the_store_has_lost() {
    let cluster = without_retention().await;
    lose_a_chunk(&cluster).await;
    let (_, file) = land_large_file(&cluster.client, "copy").await.unwrap();
    assert_file_reaches_the_store(&cluster, file).await;
}

#[tokio::test]
async fn uploading_all_of_a_large_file_repairs_a_chunk_that_the_store_has_lost() {
    let mut cluster = without_retention().await;
    lose_a_chunk(&cluster).await;
    let mut staging = cluster.client.stage();
    staging.send_known_blobs();
    let file = staging.add(large_file("copy"), Mode::File).await.unwrap();
    staging.land(Seq::ZERO, naming("copy", file).stack).await.unwrap();
    assert_file_reaches_the_store(&cluster, file).await;

    // Only now may uploads expire soon, because a busy machine can take long to land them.
    cluster.stop_all().await;
    cluster.configs[0].limits.upload_keep_s = 1;
    cluster.start_all().await;
    wait_until_uploads_expire(&cluster.client).await;
    assert_file_reaches_the_store(&cluster, file).await;
}

#[tokio::test]
async fn a_bare_mount_point_takes_no_contents_and_denies_none() {
    let cluster = Cluster::start(1).await;
    let (node, folder) = (cluster.only(0), cluster.store_folder());
    let (file, objects) = pack_content(b"only on the volume", Mode::File);
    cluster.store().put_all(objects).await.unwrap();
    let staged = request("unused", 0, &[("a", "staged")]).objects;
    settled(async || node.upload_for_draft(staged.clone()).await).await.unwrap();

    let volume = folder.with_extension("unmounted");
    fs::rename(&folder, &volume).unwrap();
    // An earlier version, or another command, has left the store's subfolders beneath the mount.
    BlobStore::open(&Config::Folder(folder.clone())).unwrap();
    assert_eq!(node.land(naming("copy", file)).await.unwrap_err().code, ErrorCode::Unavailable);
    let objects = request("unused", 0, &[("a", "not for the mount point")]).objects;
    for _ in 0..2 {
        let refusal = node.upload_for_draft(objects.clone()).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::Unavailable);
    }

    fs::remove_dir_all(&folder).unwrap();
    fs::rename(volume, folder).unwrap();
    assert_eq!(cluster.client.land(naming("copy", file)).await, Ok(Seq(1)));
}

#[tokio::test]
async fn a_save_that_is_repeated_while_the_store_is_away_costs_its_quota_once() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs[0].admission.upload_bytes_per_day = 1_000_000;
    cluster.start_all().await;
    let (ada, folder) = (writer(&cluster.only(0), "ada").await, cluster.store_folder());
    let small = request("unused", 0, &[("a", "staged")]).objects;
    settled(async || ada.upload_for_draft(small.clone()).await).await.unwrap();
    let objects = || request("unused", 0, &incompressible("a", 1)).objects;
    fs::rename(&folder, folder.with_extension("away")).unwrap();
    for _ in 0..3 {
        ada.upload_for_draft(objects()).await.unwrap();
    }
    fs::rename(folder.with_extension("away"), folder).unwrap();
    cluster.wait_until_staged(&[objects()[0].id]).await;
}

//! Replicas that stop, lose their disks or their majority, or begin from a backup.

use std::fs;

use futures::future::try_join_all;
use trunkline_model::{ChangeId, Changeset, ChangesetId, Header, RepoPath, Seq, Timestamp};
use trunkline_protocol::{AdminRequest, ErrorCode, Freshness, LogRequest, NodeRole};

use crate::harness::{Cluster, assert_tree, cat, garble, many_files, request, settled, until};

#[tokio::test]
async fn without_a_majority_lands_are_retryable_and_known_numbers_stay_readable() {
    let mut cluster = Cluster::start(3).await;
    let (node, first) = (cluster.only(0), request("1", 0, &[("a", "one")]));
    assert_eq!(cluster.client.land(first.clone()).await, Ok(Seq(1)));
    settled(async || cat(&node, 1, "a").await).await.unwrap();
    cluster.stop(1).await;
    cluster.stop(2).await;

    let second = request("2", 1, &[("a", "two")]);
    assert_eq!(node.land(second.clone()).await.unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(node.head(Freshness::Confirmed).await.unwrap_err().seq, Some(Seq(1)));
    assert_eq!(cat(&node, 1, "a").await.unwrap(), "one");
    assert_eq!(node.land(first).await, Ok(Seq(1)));

    cluster.start_all().await;
    assert_eq!(cluster.client.land(second).await, Ok(Seq(2)));
}

#[tokio::test]
async fn a_replica_that_has_not_caught_up_answers_only_its_status() {
    let mut cluster = Cluster::start(3).await;
    cluster.client.land(request("1", 0, &[("a", "one")])).await.unwrap();
    cluster.stop_all().await;
    cluster.launch(0);
    let node = cluster.only(0);
    assert_eq!(until(async || node.status().await.ok()).await.role, NodeRole::Recovering);
    assert_eq!(node.head(Freshness::Known).await.unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(cat(&node, 1, "a").await.unwrap_err().code, ErrorCode::Unavailable);

    cluster.start_all().await;
    assert_eq!(settled(async || cat(&node, 1, "a").await).await.unwrap(), "one");
}

#[tokio::test]
async fn a_replica_that_the_log_has_left_behind_or_whose_state_is_lost_takes_a_snapshot() {
    let mut cluster = Cluster::create(3, &[]).await;
    cluster.configs.iter_mut().for_each(|config| config.limits.log_keep_count = 8);
    cluster.start_all().await;
    let away = cluster.leader().await;
    cluster.stop(away).await;
    for base in 0..40 {
        let files = many_files(100, &format!("v{base}"));
        cluster.client.land(request(&format!("c{base}"), base, &files)).await.unwrap();
    }
    let tree = many_files(100, "v39").into_iter().collect();
    let (state, current) = (cluster.data(away, "state"), cluster.data(away, "state/current"));
    let mishaps: [&dyn Fn(); 4] =
        [&|| (), &|| (), &|| fs::write(&current, "garbled").unwrap(), &|| {
            fs::remove_dir_all(&state).unwrap()
        }];
    for mishap in mishaps {
        mishap();
        cluster.start_all().await;
        assert_tree(&cluster.only(away), 40, &tree).await;
        cluster.stop(away).await;
    }
}

#[tokio::test]
async fn a_replica_whose_state_is_garbled_repairs_itself_and_gives_no_wrong_answer() {
    let mut cluster = Cluster::start(3).await;
    for (base, stride) in (0..).zip([20_011, 4001, 499, 5]) {
        let files = many_files(700, &format!("v{base}"));
        cluster.client.land(request(&format!("c{base}"), base, &files)).await.unwrap();
        cluster.stop(0).await;
        garble(&cluster.data(0, "state"), stride);
        cluster.start_all().await;
        assert_tree(&cluster.only(0), base + 1, &files.into_iter().collect()).await;
    }
}

async fn repairs_itself_after(damage_to_table: impl Fn(&mut Vec<u8>)) {
    let mut cluster = Cluster::start(3).await;
    let files = many_files(10, "v");
    cluster.client.land(request("c", 0, &files)).await.unwrap();
    cluster.stop(0).await;
    let tables = fs::read_dir(cluster.data(0, "state/0/keyspaces/0/tables")).unwrap();
    let damage = |table: fs::DirEntry| {
        let mut bytes = fs::read(table.path()).unwrap();
        damage_to_table(&mut bytes);
        fs::write(table.path(), bytes).unwrap();
    };
    assert!(tables.map(|table| damage(table.unwrap())).count() > 0);
    cluster.start_all().await;
    assert_tree(&cluster.only(0), 1, &files.into_iter().collect()).await;
}

/// The engine reads these files from their end, so an empty one fails in a seek, not in a read.
#[tokio::test]
async fn a_replica_whose_tables_were_emptied_repairs_itself() {
    repairs_itself_after(Vec::clear).await;
}

#[tokio::test]
async fn a_replica_whose_tables_claim_billions_of_sections_repairs_itself() {
    repairs_itself_after(|table| {
        let list = table.windows(4).rposition(|mark| mark == b"TOC!").unwrap();
        table[list + 4..list + 8].fill(0xff);
    })
    .await;
}

#[tokio::test]
async fn a_replica_whose_state_lacks_its_version_file_repairs_itself() {
    let mut cluster = Cluster::start(3).await;
    let files = many_files(10, "v");
    cluster.client.land(request("c", 0, &files)).await.unwrap();
    cluster.stop(0).await;
    fs::remove_file(cluster.data(0, "state/0/version")).unwrap();
    cluster.start_all().await;
    assert_tree(&cluster.only(0), 1, &files.into_iter().collect()).await;
}

#[tokio::test]
async fn a_replica_that_meets_damage_on_an_idle_trunk_repairs_itself() {
    // These lands make no checkpoint, so only a client's request reads their file lists.
    const LANDS: u64 = 9;
    let mut cluster = Cluster::start(3).await;
    for base in 0..LANDS {
        let files = many_files(100, &format!("v{base}"));
        cluster.client.land(request(&format!("c{base}"), base, &files)).await.unwrap();
    }
    // A snapshot puts the history into table files, where damage goes unnoticed until it is read.
    cluster.stop(0).await;
    fs::remove_dir_all(cluster.data(0, "state")).unwrap();
    cluster.start_all().await;
    cluster.stop(0).await;
    let current = fs::read_to_string(cluster.data(0, "state/current")).unwrap();
    let history = cluster.data(0, &format!("state/{}/keyspaces/4/tables", current.trim()));
    let table = fs::read_dir(history).unwrap().next().unwrap().unwrap().path();
    let mut bytes = fs::read(&table).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(&table, bytes).unwrap();
    cluster.start_all().await;

    let node = cluster.only(0);
    let read_all = async || try_join_all((1..=LANDS).map(|seq| node.changes(Seq(seq)))).await;
    assert_eq!(read_all().await.unwrap_err().code, ErrorCode::Unavailable);
    assert_eq!(settled(read_all).await.unwrap().concat().len(), 900);
}

#[tokio::test]
async fn a_cluster_founded_on_a_history_has_its_ids_and_its_conflicts() {
    let old = request("old", 0, &[("a", "one")]);
    let header = Header {
        change_id: ChangeId::new("old").unwrap(),
        author: "Ada <ada@example.com>".into(),
        landed_by: "importer".into(),
        time: Timestamp(1),
        message: "From a backup".into(),
        extensions: Default::default(),
    };
    let changes = old.stack[0].changes.clone();
    let changeset = Changeset { parent: ChangesetId::ROOT, header, changes };
    let contents =
        Vec::from_iter(old.objects.iter().map(|object| object.clone().verify().unwrap()));
    let cluster = Cluster::create(3, &[(changeset.clone(), contents)]).await.started().await;

    let log = LogRequest { from: Seq(1), path: RepoPath::root(), limit: 1 };
    assert_eq!(cluster.client.log(log).await.unwrap()[0].id, changeset.id());
    assert_eq!(cluster.client.land(old).await, Ok(Seq(1)));
    let stale = cluster.client.land(request("new", 0, &[("a", "two")])).await.unwrap_err();
    assert_eq!(stale.code, ErrorCode::Conflict);
    assert!(trunkline_node::create_replica(&cluster.configs[0], [], 2).await.is_err());
}

#[tokio::test]
async fn a_replica_whose_folder_is_replaced_under_it_acknowledges_nothing_and_stops() {
    let mut cluster = Cluster::start(1).await;
    cluster.client.land(request("1", 0, &[("a", "one")])).await.unwrap();
    let folder = cluster.configs[0].data_dir.clone();
    fs::rename(&folder, folder.with_extension("moved")).unwrap();
    fs::create_dir(&folder).unwrap();
    let refusal = cluster.only(0).land(request("2", 1, &[("a", "two")])).await.unwrap_err();
    assert!(refusal.is_retryable());
    assert!(cluster.failure(0).await.to_string().contains("deleted or replaced"));
}

#[tokio::test]
async fn a_log_or_a_state_that_is_deleted_under_a_replica_is_rebuilt() {
    let cluster = Cluster::start(3).await;
    let (state, log) = (("state", "state/current"), ("log", "log/LOCK"));
    for (base, (part, rebuilt)) in (0..).zip([state, state, log]) {
        let gone = format!("gone{base}");
        fs::rename(cluster.data(0, part), cluster.data(0, &gone)).unwrap();
        cluster.client.land(request(&gone, base, &[("a", part)])).await.unwrap();
        until(async || cluster.data(0, rebuilt).exists().then_some(())).await;
        assert_eq!(
            settled(async || cat(&cluster.only(0), base + 1, "a").await).await.unwrap(),
            part
        );
    }
}

#[tokio::test]
async fn a_replica_whose_disk_is_lost_cannot_bootstrap_the_same_trunk_again() {
    let cluster = Cluster::create(1, &[]).await;
    fs::remove_dir_all(&cluster.configs[0].data_dir).unwrap();
    let refusal = trunkline_node::create_replica(&cluster.configs[0], [], 2).await.unwrap_err();
    assert!(refusal.to_string().contains("has bootstrapped this trunk before"), "{refusal}");
}

#[tokio::test]
async fn a_garbled_record_is_rewritten_and_nothing_is_lost() {
    let mut cluster = Cluster::start(1).await;
    cluster.client.land(request("before", 0, &[("a", "1")])).await.unwrap();
    cluster.stop_all().await;
    let mut trunks = fs::read_dir(cluster.store_folder().join("positions")).unwrap();
    for record in fs::read_dir(trunks.next().unwrap().unwrap().path()).unwrap() {
        fs::write(record.unwrap().path(), "garbled").unwrap();
    }

    cluster.launch(0);
    let node = cluster.only(0);
    let awaited = async || node.status().await.ok()?.waiting_for;
    until(async || awaited().await.filter(|it| it.contains("is damaged"))).await;
    assert!(node.admin(AdminRequest::RewriteRecord).await.is_err());
    settled(async || node.admin(AdminRequest::RewriteRecordOfCurrentDisk).await).await.unwrap();
    cluster.start_all().await;
    assert_eq!(cluster.client.quorum_head().await, Ok(Seq(1)));
}

//! Large lands while real processes are killed in mid-upload, and their disks are emptied.

use std::collections::BTreeMap;
use std::fs;

use bytes::Bytes;
use rand::rngs::StdRng;
use rand::{Rng, RngCore, SeedableRng};
use tokio::runtime::Runtime;
use trunkline_client::{Client, Config, FileSource};
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq};
use trunkline_protocol::NewChangeset;

use crate::harness::{Cluster, wait_until};

/// Three parts have more files than one page of a file list, and than one log entry.
const SMALL_FILES_IN_PART: usize = 2000;
const LARGE_FILE_BYTES: usize = 12 << 20;
const UPLOADED: &str = "trunkline_uploads_held_bytes";

/// The bytes of each file, by its path.
type Files = BTreeMap<String, Bytes>;

/// Many small files and a chunked one, all incompressible.
fn draw_part(random: &mut StdRng, folder: &str) -> Files {
    let file = |number| {
        let size = if number == 0 { LARGE_FILE_BYTES } else { random.random_range(0..2000) };
        let mut bytes = vec![0; size];
        random.fill_bytes(&mut bytes);
        (format!("{folder}/{number:0>60}"), bytes.into())
    };
    (0..=SMALL_FILES_IN_PART).map(file).collect()
}

/// Lands three parts as one change. `victim` is killed, and its disk emptied, when some of the first
/// part is durable and the second is on its way. The client is never told to try again.
fn land_while_wiping(
    cluster: &Cluster,
    victim: &str,
    random: &mut StdRng,
    name: &str,
) -> (Seq, Files) {
    let (manifest, runtime) = (cluster.manifest(), Runtime::new().unwrap());
    let ca_file = manifest.ca.map(Into::into);
    let client = Client::new(Config { ca_file, ..Config::new(&manifest.url, &manifest.token) });
    let client = client.unwrap().preferring(&cluster.node("cache-1").url);
    let (mut staging, mut all, mut changes) = (client.stage(), Files::new(), Vec::new());
    let mut add_part = |part: &str| {
        let files = draw_part(random, &format!("large/{name}/{part}"));
        let sources = files.values().map(|bytes| (FileSource::Bytes(bytes.clone()), Mode::File));
        let entries = runtime.block_on(staging.add_all(sources.collect())).unwrap();
        let write = |(path, entry): (&String, _)| Change::write(path.parse().unwrap(), entry);
        changes.extend(files.keys().zip(entries).map(write));
        all.extend(files);
    };
    let leader = cluster.leader();
    let uploaded_before = cluster.metric(&leader, UPLOADED);
    add_part("before");
    wait_until("an upload is durable", || cluster.metric(&leader, UPLOADED) > uploaded_before);
    add_part("during");
    cluster.wipe(victim);
    add_part("after");
    let changeset = NewChangeset {
        change_id: ChangeId::new(name).unwrap(),
        message: "Large".into(),
        authorship: None,
        git_commit: None,
        changes: Changes::new(changes).unwrap(),
    };
    (runtime.block_on(staging.land(Seq::ZERO, vec![changeset])).unwrap(), all)
}

fn restart_and_wait_for(cluster: &Cluster, node: &str) {
    cluster.restart();
    wait_until("the node has caught up", || cluster.get(node, "/healthz").status == 200);
}

/// Reads through an empty node cache.
fn expect_files(cluster: &Cluster, machine: &str, seq: Seq, files: &Files) {
    let flags = format!("{machine} --cache-dir cache-{machine}");
    cluster.run(&format!("checkout {flags} --at {} large/", seq.0)).ok();
    for (path, bytes) in files {
        let read = fs::read(cluster.path(&format!("{machine}/{path}"))).unwrap();
        assert!(read == *bytes, "{path} differs at {seq}");
    }
    cluster.run(&format!("release {flags}")).ok();
}

#[test]
fn every_acknowledged_byte_outlives_kills_in_mid_upload_and_the_loss_of_each_disk() {
    let cluster = Cluster::start();
    // Nobody can create a file in `/proc`, so the replicas hold the only durable copies.
    cluster.shell("for it in cluster/blobs/??; do rmdir $it && ln -s /proc $it; done").ok();
    let (mut random, mut landed, mut newest) = (StdRng::seed_from_u64(1), Files::new(), Seq::ZERO);
    for role in ["leader", "follower", "cache"] {
        let leader = cluster.leader();
        let victim = match role {
            "leader" => leader,
            "follower" => cluster.names("replica").into_iter().find(|it| *it != leader).unwrap(),
            _ => "cache-1".into(),
        };
        let (seq, files) = land_while_wiping(&cluster, &victim, &mut random, role);
        assert_eq!(seq, newest.next(), "each large land takes one number");
        expect_files(&cluster, &format!("without-{role}"), seq, &files);
        restart_and_wait_for(&cluster, &victim);
        landed.extend(files);
        newest = seq;
    }
    // The caches go last, so that the final reads must come from the rebuilt replicas.
    for replica in cluster.names("replica") {
        cluster.wipe(&replica);
        restart_and_wait_for(&cluster, &replica);
    }
    cluster.names("cache").iter().for_each(|cache| cluster.wipe(cache));
    cluster.restart();
    expect_files(&cluster, "at-last", newest, &landed);
}

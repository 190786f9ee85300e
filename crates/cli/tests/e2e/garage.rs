//! The distributed blob store for real: three Garage nodes, which `scripts/garage` sets up.

use std::fs;
use std::process::{Child, Stdio};
use std::time::Instant;

use bytes::Bytes;
use futures::future::{join_all, try_join_all};
use rustix::process::{Pid, Signal, kill_process};
use trunkline_model::{Mode, Object, pack_content};
use trunkline_store::{BlobStore, Config, Error};

use crate::backups::{destroy_and_restore, everything, land_variety};
use crate::harness::{Cluster, Network, Sandbox, numbered, repository, wait_until};
use crate::review::Person;

/// Replicas keep this few log entries, so that each of these many lands cuts the log several times.
const LOG_KEEP_COUNT: u64 = 8;
const LANDS: u64 = 40;
const FILES: u64 = 5 * LANDS;

struct Garage {
    /// Stops the nodes when its input closes, even if the test is killed.
    keeper: Child,
    sandbox: Sandbox,
}

impl Garage {
    /// With SQLite, which is twice as fast. No test here cuts the power.
    fn start() -> Self {
        Garage::with_engine("sqlite")
    }

    /// An empty name stands for the script's default.
    fn with_engine(engine: &str) -> Self {
        let mut sandbox = Sandbox::new();
        sandbox.set_variable("GARAGE_ENGINE", engine);
        // The program is installed under the real home, once for all tests.
        let mut install = std::process::Command::new(repository().join("scripts/garage"));
        let program = sandbox.finish(install.arg("install")).ok();
        let folder = std::path::Path::new(program.trim()).parent().unwrap().display();
        sandbox.set_variable("PATH", format!("{folder}:{}", std::env::var("PATH").unwrap()));
        // It finds the nodes by their command lines, since the folder may be gone by then.
        let stop_all = r#"read -r _; for p in /proc/[0-9]*; do
            grep -qaF "$FOLDER/node-" $p/cmdline && grep -qa server $p/cmdline && kill -KILL ${p#/proc/}
        done"#;
        let mut keeper = sandbox.command("setsid");
        keeper.args(["sh", "-c", stop_all]).env("FOLDER", sandbox.path("garage"));
        keeper.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        let garage = Garage { keeper: keeper.spawn().unwrap(), sandbox };
        garage.up();
        garage
    }

    fn script(&self, arguments: &[&str]) {
        let mut script = self.sandbox.command(repository().join("scripts/garage"));
        self.sandbox.finish(script.args(arguments)).ok();
    }

    fn up(&self) {
        self.script(&["up", "garage", &self.sandbox.port(0).to_string()]);
    }

    fn down(&self) {
        self.script(&["down", "garage"]);
    }

    fn signal(&self, node: u32, signal: Signal) {
        let pid = self.sandbox.read(&format!("garage/node-{node}/pid")).trim().parse().unwrap();
        kill_process(Pid::from_raw(pid).unwrap(), signal).unwrap();
    }

    fn store(&self) -> BlobStore {
        let mut file: toml::Table = self.sandbox.read("garage/store.toml").parse().unwrap();
        BlobStore::open(&file.remove("store").unwrap().try_into::<Config>().unwrap()).unwrap()
    }

    /// Makes a second bucket, and gives the path of the TOML file that describes it.
    fn second_bucket(&self) -> String {
        let script = r#"ask() { garage -c garage/node-1/garage.toml bucket "$@"; }
            key=$(grep access_key_id garage/store.toml | cut -d'"' -f2)
            ask info second || ask create second
            ask allow --read --write second --key $key
            for node in garage/node-*/garage.toml; do
                [[ $(garage -c $node bucket info second) == *$key* ]]
            done
            sed 's/^bucket = .*/bucket = "second"/' garage/store.toml > second.toml"#;
        wait_until("every node knows the bucket", || self.sandbox.shell(script).code() == 0);
        self.sandbox.path("second.toml").display().to_string()
    }

    /// Three replicas with short logs, and one cache.
    fn cluster(&self) -> Cluster {
        let store = self.sandbox.path("garage/store.toml");
        let cluster = Cluster::with(&format!("--caches 1 --store {}", store.display()));
        for replica in cluster.names("replica") {
            cluster.stop(&replica, Signal::KILL);
            cluster.configure(&replica, "log_keep_count", LOG_KEEP_COUNT);
        }
        cluster.restart();
        cluster
    }
}

impl Drop for Garage {
    fn drop(&mut self) {
        let _ = self.keeper.wait();
    }
}

fn objects(numbers: std::ops::Range<u64>) -> Vec<Object> {
    numbers.flat_map(|number| pack_content(numbered(number).1.as_bytes(), Mode::File).1).collect()
}

async fn expect_stored(store: &BlobStore, objects: &[Object]) {
    let found = try_join_all(objects.iter().map(|object| store.get(object.id()))).await.unwrap();
    for (found, expected) in found.iter().zip(objects) {
        assert_eq!(found.as_ref().map(Object::packed), Some(expected.packed()));
    }
}

fn land_all(cluster: &Cluster) {
    for land in 0..LANDS {
        assert_eq!(cluster.land_numbered(5 * land..5 * (land + 1)), land + 1);
    }
    // Logs are cut on a timer, and not while a peer that needs them may still be alive.
    wait_until("the running replicas have cut their logs", || {
        let first_index = |replica| cluster.metric(replica, "trunkline_log_first_index");
        ["replica-1", "replica-2"].map(first_index).iter().all(|first| *first > LANDS / 2)
    });
}

/// Starts a replica that is down, which can only catch up by a snapshot, since the log was cut.
fn return_by_snapshot(cluster: &Cluster, replica: &str) {
    cluster.restart();
    wait_until("it votes again", || {
        let status = cluster.get(replica, "/v1/status").json();
        status["role"] != "recovering" && status["head"] == LANDS
    });
    assert!(cluster.metric(replica, "trunkline_snapshots_installed_total") > 0);
}

/// Destroys the leader and one Garage node, and reads everything through an empty cache.
fn expect_all_after_losses(cluster: &Cluster, garage: &Garage) {
    cluster.wait_until_only_stored(LANDS);
    cluster.wipe("cache-1");
    cluster.restart();
    cluster.wipe(&cluster.leader());
    garage.signal(1, Signal::KILL);
    fs::rename(garage.sandbox.path("garage/node-1"), garage.sandbox.path("lost")).unwrap();

    cluster.expect_checkout("after-losses", LANDS, 0..FILES);
    let from_store = r#"trunkline_cache_upstream_objects_total{source="store"}"#;
    assert_eq!(cluster.metric("cache-1", from_store), FILES);
}

/// Hedges, deposed leaders and crashes all cut off puts of objects that are stored already.
#[tokio::test]
async fn an_interrupted_put_never_destroys_the_stored_object() {
    let garage = Garage::start();
    let store = garage.store();
    let noise = |number: u32| {
        let mut bytes = vec![0; 5000];
        blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
        pack_content(&bytes, Mode::File).1
    };
    let all: Vec<_> = (0..320).flat_map(noise).collect();
    for (round, batch) in all.chunks(32).enumerate() {
        let started = Instant::now();
        store.put_all(batch.to_vec()).await.unwrap();
        let usual = started.elapsed();
        // The cuts are spread over the whole of a put, to hit each of its steps.
        let cut_off = |(at, object)| {
            let share = (10 * at + round) as f64 / all.len() as f64;
            tokio::time::timeout(usual.mul_f64(share), store.put(object))
        };
        join_all(batch.iter().enumerate().map(cut_off)).await;
    }
    expect_stored(&store, &all).await;
}

/// A backup's index is rewritten in place, and outgrows what Garage writes in one step.
#[tokio::test]
async fn an_interrupted_rewrite_of_a_named_object_leaves_the_old_or_the_new() {
    let garage = Garage::start();
    let store = &garage.store();
    let [old, new] = &[1, 2].map(|byte| Bytes::from(vec![byte; 5000]));
    let names: Vec<_> = (0..320).map(|number| format!("index-{number}")).collect();
    for (round, batch) in names.chunks(32).enumerate() {
        let started = Instant::now();
        try_join_all(batch.iter().map(|name| store.put_named(name, old.clone()))).await.unwrap();
        let usual = started.elapsed();
        let cut_off = |at: usize| {
            let share = (10 * at + round) as f64 / names.len() as f64;
            tokio::time::timeout(usual.mul_f64(share), store.put_named(&batch[at], new.clone()))
        };
        join_all((0..batch.len()).map(cut_off)).await;
    }
    for name in &names {
        let found = store.get_named(name).await.unwrap();
        assert!(found.is_some_and(|found| found == old || found == new), "{name} is lost");
    }
}

#[tokio::test]
async fn the_store_works_while_any_one_node_is_dead_or_silent() {
    let garage = Garage::start();
    let (store, mut all) = (garage.store(), objects(0..300));
    // Garage keeps small objects in its database, and large ones in files.
    let large: String = (0..2500).map(|number| numbered(number).1).collect();
    all.extend(pack_content(large.as_bytes(), Mode::File).1);
    store.put_all(all[200..].to_vec()).await.unwrap();
    assert!(store.get(all[0].id()).await.unwrap().is_none());

    garage.signal(1, Signal::STOP);
    store.put_all(all[100..200].to_vec()).await.unwrap();
    expect_stored(&store, &all[100..]).await;
    garage.signal(1, Signal::CONT);

    garage.signal(2, Signal::KILL);
    store.put_all(all[..100].to_vec()).await.unwrap();
    expect_stored(&store, &all).await;

    garage.down();
    assert!(matches!(store.get(all[0].id()).await, Err(Error::Unavailable(_))));
    assert!(matches!(store.put(&all[0]).await, Err(Error::Unavailable(_))));
    garage.up();
    expect_stored(&store, &all).await;
}

#[test]
fn contents_outlive_the_log_a_replica_and_a_store_node() {
    let garage = Garage::start();
    let cluster = garage.cluster();
    cluster.stop("replica-3", Signal::KILL);
    land_all(&cluster);
    return_by_snapshot(&cluster, "replica-3");
    expect_all_after_losses(&cluster, &garage);
}

/// An import fills the room for retained contents within seconds, before a store need have synced them.
#[test]
fn contents_that_a_bucket_has_just_acknowledged_do_not_make_way_for_new_lands() {
    let garage = Garage::start();
    let cluster = garage.cluster();
    for replica in cluster.names("replica") {
        cluster.stop(&replica, Signal::KILL);
        cluster.configure(&replica, "backlog_bytes_max", 1000);
    }
    cluster.restart();
    let leader = cluster.leader();
    let noise = |seed: u8| blake3::hash(&[seed]).to_string();
    let text = |first: u8| String::from_iter((first..first + 20).map(noise));
    cluster.wait_until_stored(cluster.land("First", &[("a", &text(0))]));
    let first_bytes = cluster.metric(&leader, "trunkline_retained_bytes");
    assert!(first_bytes > 500, "the first land must crowd the room, but has {first_bytes} bytes");
    cluster.wait_until_stored(cluster.land("Second", &[("b", &text(20))]));
    assert!(cluster.metric(&leader, "trunkline_retained_bytes") > first_bytes + 500);
}

#[test]
fn snapshots_carry_the_contents_that_the_store_could_not_take() {
    let garage = Garage::start();
    let cluster = garage.cluster();
    garage.down();
    cluster.stop("replica-3", Signal::KILL);
    land_all(&cluster);

    // In the end no replica is left that got the contents from the log, and no cache has them.
    return_by_snapshot(&cluster, "replica-3");
    for replica in ["replica-1", "replica-2"] {
        cluster.wipe(replica);
        return_by_snapshot(&cluster, replica);
    }
    cluster.wipe("cache-1");
    cluster.restart();
    cluster.wipe(&cluster.leader());
    cluster.expect_checkout("store-down", LANDS, 0..FILES);

    garage.up();
    cluster.restart();
    wait_until("all replicas vote", || {
        let votes = |it: &String| cluster.get(it, "/v1/status").json()["role"] != "recovering";
        cluster.names("replica").iter().all(votes)
    });
    expect_all_after_losses(&cluster, &garage);
}

#[test]
fn a_backup_goes_to_s3_and_the_restored_cluster_stores_there() {
    let (garage, cluster) = (Garage::start(), Cluster::small());
    let store = garage.sandbox.path("garage/store.toml").display().to_string();
    let backup = garage.second_bucket();
    land_variety(&cluster);
    assert_eq!(cluster.run(&format!("backup {backup} --json")).json()["seq"], 5);
    let before = everything(&cluster);
    assert_eq!(cluster.run(&format!("restore {backup} --dir other --store {backup}")).code(), 2);
    let cluster = destroy_and_restore(cluster, &format!("{backup} --store {store}"));
    assert!(everything(&cluster) == before);
    cluster.wait_until_stored(cluster.land("After", &[("a", "three")]));
    assert!(!cluster.path("cluster/blobs").exists());
    cluster.run("verify").ok();
    assert_eq!(cluster.run(&format!("backup {store}")).code(), 2);
    assert_eq!(cluster.run(&format!("backup {backup} --take-over --json")).json()["lands"], 1);
}

#[test]
fn with_the_store_silent_new_lands_are_read_and_stored_contents_are_refused_as_retryable() {
    let garage = Garage::start();
    let cluster = garage.cluster();
    cluster.wait_until_only_stored(cluster.land_numbered(0..40));
    (1..=3).for_each(|node| garage.signal(node, Signal::STOP));
    let head = cluster.land_numbered(40..50);
    cluster.wipe("cache-1");
    cluster.restart();

    // More readers than the cache may have requests at the replicas. Each gives up after 30 s.
    std::thread::scope(|scope| {
        for (path, _) in (0..40).map(numbered) {
            let (cluster, file) = (&cluster, format!("/v1/file/{head}/{path}"));
            scope.spawn(move || assert_eq!(cluster.get("cache-1", &file).status, 503));
        }
        cluster.expect_files("cache-1", head, 40..50);
    });

    (1..=3).for_each(|node| garage.signal(node, Signal::CONT));
    cluster.expect_checkout("machine", head, 0..50);
}

#[test]
fn a_draft_is_saved_once_read_and_submitted_while_the_store_is_silent() {
    let garage = Garage::start();
    let cluster = garage.cluster();
    let admin = Person::admin(&cluster);
    admin.save("first", &[("a", "The cluster is ready for drafts.")]);
    let leader = cluster.leader();
    let logs = || cluster.shell("cat cluster/replica-*/node.log").ok();
    let write_count = || logs().matches("storing contents ahead of a land").count();
    wait_until("the first write is logged", || write_count() > 0);
    let before = write_count();

    (1..=3).for_each(|node| garage.signal(node, Signal::STOP));
    let draft = r#"{"base": 0, "message": "Slow", "changes": [{"path": "b", "text": "Slow"}]}"#;
    let save = || cluster.curl(&leader, "/v1/draft/slow", &["--request", "PUT", "--json", draft]);
    assert_eq!([save().status, save().status], [200, 200]);
    wait_until("the write is logged", || write_count() > before);
    assert_eq!(cluster.run("cat b --at d2").ok(), "Slow");
    assert_eq!(write_count(), before + 1);
    cluster.run("submit slow").ok();
    (1..=3).for_each(|node| garage.signal(node, Signal::CONT));
    cluster.wait_until_stored(1);
}

#[tokio::test]
async fn damaged_objects_are_never_served_and_the_stores_key_is_never_logged() {
    let (garage, mut sandbox) = (Garage::start(), Sandbox::new());
    sandbox.set_variable("TRUNKLINE_LOG", "trace");
    let config = garage.sandbox.path("garage/store.toml");
    let flags = format!("--replicas 1 --caches 1 --store {}", config.display());
    let cluster = Cluster::in_sandbox(sandbox, &flags);
    cluster.wait_until_only_stored(cluster.land_numbered(0..4));
    let (store, stored) = (garage.store(), objects(0..4));
    let mut flipped = stored[0].packed().to_vec();
    flipped[100] ^= 1;
    let wrong = [flipped.into(), stored[1].packed().slice(..100), stored[3].packed().clone()];
    for (object, bytes) in stored.iter().zip(wrong) {
        store.put_named(BlobStore::key(object.id()).as_ref(), bytes).await.unwrap();
    }
    cluster.wipe("cache-1");
    cluster.restart();
    for node in ["cache-1", "replica-1"] {
        for (path, _) in (0..3).map(numbered) {
            assert_eq!(cluster.get(node, &format!("/v1/file/1/{path}")).status, 503, "{path}");
        }
        cluster.expect_files(node, 1, 3..4);
    }
    let config: toml::Table = fs::read_to_string(config).unwrap().parse().unwrap();
    let key_file = config["store"]["s3"]["secret_key_file"].as_str().unwrap();
    cluster.expect_no_secret_in_logs(&[fs::read_to_string(key_file).unwrap().trim()]);
}

#[test]
fn with_a_node_cut_one_way_contents_are_stored_and_read_under_load() {
    Network::with(|network| {
        let (garage, host) = (Garage::start(), network.host(1));
        garage.signal(1, Signal::KILL);
        let s3_port = ("127.0.0.1", garage.sandbox.port(0));
        wait_until("it has gone", || std::net::TcpStream::connect(s3_port).is_err());
        let script = repository().join("scripts/garage");
        host.run(&garage.sandbox, &format!("'{}' up garage", script.display())).ok();
        let (cluster, runtime) = (garage.cluster(), tokio::runtime::Runtime::new().unwrap());
        let seqs = [0..50, 50..100].map(|numbers| cluster.land_numbered(numbers));
        cluster.wait_until_stored(seqs[1]);
        cluster.wipe("cache-1");
        cluster.restart();
        cluster.under_load(|load| {
            let store = runtime.block_on(async { garage.store() });
            for (seq, cut) in seqs.into_iter().zip([host.sent(), host.received()]) {
                network.drop(&[cut]);
                wait_until("packets are lost", || network.has_dropped());
                load.wait_for_progress();
                let (_, landed_since) = load.files();
                cluster.expect_checkout(&format!("new-{seq}"), seq, 0..50 * seq);
                for text in landed_since.values() {
                    let object = pack_content(text.as_bytes(), Mode::File).1.remove(0);
                    wait_until("what has landed since is stored", || {
                        let found = runtime.block_on(store.get(object.id()));
                        found.is_ok_and(|found| found.is_some())
                    });
                }
                network.heal();
            }
        });
    });
}

#[test]
fn collecting_garbage_under_faults_loses_nothing_and_keeps_nothing_else() {
    let garage = Garage::start();
    crate::garbage::collect_garbage_under_faults(&garage.cluster(), &garage.store());
}

#[test]
fn a_new_store_syncs_each_write_and_an_old_store_keeps_its_engine() {
    for (first_choice, engine) in [("", "lmdb"), ("sqlite", "sqlite")] {
        let mut garage = Garage::with_engine(first_choice);
        garage.down();
        garage.sandbox.set_variable("GARAGE_ENGINE", "");
        garage.up();
        let config: toml::Table = garage.sandbox.read("garage/node-1/garage.toml").parse().unwrap();
        assert_eq!(config["db_engine"].as_str(), Some(engine));
    }
}

#[test]
fn a_node_whose_port_was_taken_for_a_moment_still_comes_up() {
    let garage = Garage::start();
    garage.down();
    let mut taken = None;
    wait_until("the port is free", || {
        taken = std::net::TcpListener::bind(("127.0.0.1", garage.sandbox.port(2))).ok();
        taken.is_some()
    });
    std::thread::scope(|scope| {
        scope.spawn(|| garage.up());
        let log = || garage.sandbox.read("garage/node-2/garage.log");
        wait_until("the node meets the taken port", || log().contains("Address already in use"));
        drop(taken);
    });
    let port = ("127.0.0.1", garage.sandbox.port(2));
    wait_until("it serves", || std::net::TcpStream::connect(port).is_ok());
}

#[test]
fn a_purge_deletes_landed_and_staged_objects_from_a_bucket() {
    let garage = Garage::start();
    let cluster = garage.cluster();
    cluster.land("Leak", &[("key", "landed")]);
    let draft = crate::review::Person::admin(&cluster).save("leak", &[("other", "staged")]);
    cluster.wait_until_stored(cluster.land("Clean", &[("key", "none")]));
    let id = |text: &str| trunkline_model::ObjectKind::Blob.id_of(text.as_bytes());
    let copy_count = || {
        tokio::runtime::Runtime::new().unwrap().block_on(async {
            let store = garage.store();
            let staged = store.find_staged(0..1, vec![id("staged")]).await.unwrap();
            staged.len() + store.get(id("landed")).await.unwrap().iter().count()
        })
    };
    assert_eq!(copy_count(), 2);
    cluster.purge("key", 1);
    cluster.purge("other", draft);
    cluster.wait_until_erased();
    assert_eq!(copy_count(), 0);
}

#[tokio::test]
async fn a_purge_aborts_the_unfinished_uploads_of_its_content() {
    let (garage, objects) = (Garage::start(), objects(0..2));
    let ask = |method: &str, target: &str| {
        let script = r#"value() { grep "^$1" garage/store.toml | cut -d'"' -f2; }
            secret=$(file=$(value secret_key_file); cd garage; cat "$file")
            curl -sf --noproxy '*' --aws-sigv4 "aws:amz:$(value region):s3" -u "$(value access_key_id):$secret" \
                -H 'x-amz-content-sha256: UNSIGNED-PAYLOAD' "$(value endpoints)/$(value bucket)"#;
        garage.sandbox.shell(&format!(r#"{script}{target}" -X {method}"#)).ok()
    };
    let keys = [0, 1].map(|index| BlobStore::key(objects[index].id()));
    keys.iter().for_each(|key| drop(ask("POST", &format!("/{key}?uploads="))));
    let content = trunkline_model::ContentId(objects[0].id().0);
    let tombstone = trunkline_model::Tombstone::new(content, "key".parse().unwrap());
    garage.store().delete_purged(&[tombstone].into_iter().collect()).await.unwrap();
    let uploads = ask("GET", "?uploads=");
    assert_eq!(keys.map(|key| uploads.contains(&key)), [false, true]);
}

//! The regional caches: how little they ask of the origin, and that they are never wrong.

use std::fs;

use rustix::process::Signal;
use trunkline_client::{Client, Config};
use trunkline_model::{Mode, pack_content};
use trunkline_store::{BlobStore, DiskCache};

use crate::harness::{Cluster, Network, Running, numbered, wait_until};

/// Enough that their land is a checkpoint, so that tree nodes are in play.
const FILES: u64 = 1100;
const FROM_STORE: &str = r#"trunkline_cache_upstream_objects_total{source="store"}"#;
const FROM_REPLICAS: &str = r#"trunkline_cache_upstream_objects_total{source="replica"}"#;
const FROM_REGION: &str =
    r#"trunkline_cache_upstream_objects_total{source="region",kind="content"}"#;
const CHECKPOINTS: &str = "trunkline_cache_checkpoints_total";
const FROM_ANYWHERE: &str = "trunkline_cache_upstream_objects_total";

/// A cluster whose trunk 1 holds the files, in the blob store, and whose caches are down and empty.
fn stored_and_wiped(flags: &str) -> Cluster {
    let cluster = Cluster::with(flags);
    cluster.wait_until_stored(cluster.land_numbered(0..FILES));
    wait_until("the tree is derived", || {
        cluster.total("replica", "trunkline_checkpoints_total") > 0
    });
    for cache in cluster.names("cache") {
        cluster.wipe(&cache);
        cluster.configure(&cache, "disk_bytes", DiskCache::CAPACITY_BYTES_MIN);
    }
    cluster
}

fn cold(flags: &str) -> Cluster {
    let cluster = stored_and_wiped(flags);
    cluster.restart();
    cluster
}

/// Requests to the blob store by anyone, and objects that replicas served from their own disks.
fn origin_reads(cluster: &Cluster) -> u64 {
    let store = |role| cluster.total(role, "trunkline_store_reads_total");
    let served = cluster.total("replica", r#"trunkline_objects_served_total{source="replica"}"#);
    store("cache") + store("replica") + served
}

#[test]
fn a_cold_region_asks_the_origin_once_for_what_many_want() {
    let cluster = stored_and_wiped("--replicas 1 --caches 3");
    let before = origin_reads(&cluster);
    cluster.restart();
    std::thread::scope(|scope| {
        let cluster = &cluster;
        for machine in 0..6 {
            scope
                .spawn(move || cluster.expect_checkout(&format!("machine-{machine}"), 1, 0..FILES));
        }
        // These ask caches that do not own the files.
        for cache in cluster.names("cache") {
            scope.spawn(move || cluster.expect_files(&cache, 1, 0..40));
        }
    });
    // The allowance also has to cover the tree's few dozen nodes.
    let reads = origin_reads(&cluster) - before;
    assert!((FILES..=FILES * 11 / 10).contains(&reads), "{reads} reads of {FILES} files");
}

#[test]
fn the_standby_takes_over_from_a_killed_owner_without_asking_the_origin() {
    let cluster = cold("--replicas 1 --caches 3");
    cluster.expect_checkout("before", 1, 0..FILES);
    wait_until("every file is on two caches, and every tree node on three", || {
        let copies = 2 * FILES + 3 * cluster.total("cache", FROM_REPLICAS);
        cluster.total("cache", FROM_ANYWHERE) >= copies
    });

    cluster.stop("cache-1", Signal::KILL);
    let before = origin_reads(&cluster);
    cluster.expect_checkout("after", 1, 0..FILES);
    cluster.expect_files("cache-2", 1, 0..20);
    assert_eq!(origin_reads(&cluster), before);
}

#[test]
fn after_a_restart_a_standby_lends_from_its_disk_to_an_owner_that_is_empty() {
    let cluster = cold("--replicas 1 --caches 2");
    cluster.expect_checkout("before", 1, 0..FILES);
    let contents = r#"trunkline_cache_upstream_objects_total{kind="content"}"#;
    wait_until("every file is on both caches", || cluster.total("cache", contents) >= 2 * FILES);
    cluster.names("cache").iter().for_each(|cache| cluster.stop(cache, Signal::TERM));
    fs::remove_dir_all(cluster.node("cache-1").data_dir).unwrap();
    cluster.restart();

    cluster.expect_checkout("after", 1, 0..FILES);
    assert!(cluster.metric("cache-2", "trunkline_cache_disk_hits_total") >= FILES);
    assert_eq!(cluster.total("cache", FROM_STORE), 0);
}

#[test]
fn an_owner_that_returns_empty_fills_from_its_standby() {
    let cluster = cold("--replicas 1 --caches 2");
    cluster.stop("cache-1", Signal::KILL);
    cluster.expect_checkout("before", 1, 0..FILES);
    fs::remove_dir_all(cluster.node("cache-1").data_dir).unwrap();
    cluster.restart();

    cluster.expect_checkout("after", 1, 0..FILES);
    assert!(cluster.metric("cache-1", "trunkline_cache_misses_total") > FILES / 4);
    assert_eq!(cluster.metric("cache-1", FROM_STORE), 0);
}

#[test]
fn a_far_region_fills_from_the_first_and_from_the_origin_once_that_is_down() {
    let mut cluster = cold("--replicas 1 --caches 2 --regions 2");
    cluster.use_region(1);
    let in_far = |series| cluster.metric("cache-3", series) + cluster.metric("cache-4", series);
    cluster.expect_files("cache-3", 1, 0..20);
    cluster.stop("cache-1", Signal::KILL);
    cluster.expect_files("cache-3", 1, 20..40);
    assert_eq!((in_far(FROM_REGION), in_far(FROM_STORE)), (40, 0));

    cluster.stop("cache-2", Signal::KILL);
    cluster.expect_checkout("machine", 1, 0..FILES);
    assert!((FILES - 40..=FILES).contains(&in_far(FROM_STORE)));
}

#[test]
fn a_silent_owner_is_passed_over() {
    let cluster = cold("--replicas 1 --caches 3");
    cluster.signal("cache-1", Signal::STOP);
    cluster.expect_files("cache-2", 1, 0..20);
    cluster.expect_checkout("machine", 1, 0..FILES);
    cluster.signal("cache-1", Signal::CONT);
    let reads = cluster.total("cache", FROM_STORE);
    assert!(reads <= FILES * 11 / 10, "{reads} reads of {FILES} files");
}

#[test]
fn jobs_on_a_congested_link_outlast_a_silent_cache_and_spare_the_origin() {
    // The jobs fetch about 15 MB, which takes the link 8 s.
    const FILES: u64 = 5000;
    const MACHINES: u64 = 5;
    Network::with(|network| {
        let cluster = &Cluster::with("--replicas 1 --caches 3");
        cluster.wait_until_stored(cluster.land_numbered(0..FILES));
        cluster.expect_checkout("before", 1, 0..FILES);
        let contents = r#"trunkline_cache_upstream_objects_total{kind="content"}"#;
        wait_until("every file is on two caches", || cluster.total("cache", contents) >= 2 * FILES);
        let caches = ["cache-1", "cache-2", "cache-3"];
        let from_origin = |cache| {
            let sources =
                [r#"{source="store",kind="content"}"#, r#"{source="replica",kind="content"}"#];
            let reads = sources.map(|it| cluster.metric(cache, &format!("{FROM_ANYWHERE}{it}")));
            reads.iter().sum::<u64>()
        };
        let hits = |cache| cluster.metric(cache, "trunkline_cache_hits_total");
        let (reads_before, hits_before) = (caches.map(from_origin), caches.map(hits));
        let new_hits = |at: usize| hits(caches[at]) - hits_before[at];

        network.narrow(16);
        // On a busy machine the jobs may avoid any one cache, so the busiest is silenced.
        let mut silent = 0;
        std::thread::scope(|scope| {
            for machine in 0..MACHINES {
                scope
                    .spawn(move || cluster.expect_checkout(&format!("job-{machine}"), 1, 0..FILES));
            }
            wait_until("a cache is answering most of the jobs", || {
                let busy = (0..3).find(|at| new_hits(*at) > MACHINES * FILES / 5);
                busy.inspect(|at| silent = *at).is_some()
            });
            cluster.signal(caches[silent], Signal::STOP);
        });
        let survivors = [(silent + 1) % 3, (silent + 2) % 3];
        let survivors_hits: u64 = survivors.map(new_hits).iter().sum();
        assert!(survivors_hits > MACHINES * FILES * 3 / 4, "the standbys took over too little");
        let before = survivors.map(|at| reads_before[at]);
        assert_ne!(before, [0, 0]);
        assert_eq!(survivors.map(|at| from_origin(caches[at])), before);
        cluster.signal(caches[silent], Signal::CONT);
    });
}

#[test]
fn the_disk_outlasts_a_restart_and_its_damage_is_never_served() {
    let cluster = cold("--replicas 1 --caches 1");
    cluster.expect_checkout("cold", 1, 0..FILES);
    cluster.stop("cache-1", Signal::TERM);
    cluster.restart();
    cluster.expect_checkout("from-disk", 1, 0..FILES);
    assert_eq!(cluster.metric("cache-1", FROM_ANYWHERE), 0);

    // Damaged after the start, so that the cache still believes in every copy.
    cluster.stop("cache-1", Signal::TERM);
    cluster.restart();
    for file in cluster.shell("find cluster/cache-1/data -type f").ok().lines() {
        let mut bytes = fs::read(cluster.path(file)).unwrap();
        bytes.iter_mut().step_by(41).for_each(|byte| *byte ^= 1);
        fs::write(cluster.path(file), bytes).unwrap();
    }
    cluster.expect_files("cache-1", 1, 0..20);
    cluster.expect_checkout("damaged", 1, 0..FILES);
    assert_eq!(cluster.metric("cache-1", FROM_STORE), FILES);
}

#[test]
fn stray_files_do_not_stop_a_cache_from_starting() {
    let cluster = Cluster::small();
    cluster.land_numbered(0..10);
    let data = "cluster/cache-1/data";
    let mishaps = [
        format!("cd {data}/objects; for own in *; do touch $own/stray stray; done"),
        format!("cd {data}/objects; for own in *; do rm -r $own; touch $own; done"),
        format!("rm -r {data}/objects; touch {data}/objects"),
    ];
    for mishap in mishaps {
        cluster.stop("cache-1", Signal::KILL);
        cluster.shell(&mishap).ok();
        cluster.restart();
        cluster.expect_files("cache-1", 1, 0..10);
    }
}

#[test]
fn damage_in_the_blob_store_is_never_served_and_landing_the_content_again_repairs_it() {
    let cluster = cold("--replicas 1 --caches 2");
    cluster.wait_until_only_stored(1);
    let blob = |number| {
        let object = pack_content(numbered(number).1.as_bytes(), Mode::File).1.remove(0);
        (format!("cluster/blobs/{}", BlobStore::key(object.id())), object.packed().to_vec())
    };
    let mut flipped = blob(0).1;
    flipped[100] ^= 1;
    for (number, bytes) in [(0, flipped), (1, blob(1).1[..100].to_vec()), (2, blob(3).1)] {
        cluster.write(&blob(number).0, bytes);
    }
    fs::remove_file(cluster.path(&blob(3).0)).unwrap();

    for node in ["cache-1", "cache-2", "replica-1"] {
        for (path, _) in (0..4).map(numbered) {
            let answer = cluster.get(node, &format!("/v1/file/1/{path}"));
            assert_eq!((answer.status, &answer.json()["error"]), (503, &"unavailable".into()));
        }
        cluster.expect_files(node, 1, 4..10);
    }
    assert_ne!(cluster.run("checkout broken --at 1").code(), 0);

    cluster.wait_until_stored(cluster.land_numbered(0..4));
    cluster.expect_files("replica-1", 1, 0..4);
    cluster.expect_checkout("repaired", 1, 0..FILES);
}

#[test]
fn a_land_is_fetched_ahead_and_stays_readable_with_the_origin_gone() {
    let cluster = Cluster::with("--replicas 1 --caches 2");
    let head = cluster.land_numbered(0..100);
    wait_until("both caches hold the land", || cluster.total("cache", FROM_ANYWHERE) == 200);
    assert_eq!(cluster.total("cache", FROM_REPLICAS), 100);
    assert_eq!(cluster.total("cache", "trunkline_store_reads_total"), 0);

    cluster.stop("replica-1", Signal::KILL);
    fs::remove_dir_all(cluster.path("cluster/blobs")).unwrap();
    cluster.expect_checkout("machine", head, 0..100);
    assert_eq!(cluster.get("cache-1", "/v1/head?min=0").json()["seq"], head);
    assert_eq!(cluster.get("cache-1", "/v1/changeset/1").json()["change_id"], "change-1");
    assert_eq!(cluster.get("cache-1", "/v1/change/change-1").json()["seq"], head);
    for unknowable in ["/v1/head", "/v1/head?fresh=true", "/v1/head?min=2", "/v1/tree/2/"] {
        assert_eq!(cluster.get("cache-1", unknowable).status, 503, "{unknowable}");
    }
}

#[test]
fn a_large_land_reaches_every_region_unasked_and_leaves_the_origin_once() {
    // More files than one page of a file list holds.
    const LARGE: u64 = 5000;
    let mut cluster = Cluster::with("--replicas 3 --caches 2 --regions 2");
    wait_until("the caches are ready", || cluster.total("cache", CHECKPOINTS) == 4);
    let head = cluster.land_numbered(0..LARGE);
    let derived = format!("{CHECKPOINTS}{{how=\"derived\"}}");
    wait_until("every cache holds the contents and has derived the tree", || {
        cluster.total("cache", FROM_ANYWHERE) == 4 * LARGE && cluster.total("cache", &derived) == 4
    });
    assert_eq!(cluster.total("cache", FROM_REPLICAS) + cluster.total("cache", FROM_STORE), LARGE);
    assert_eq!(cluster.total("cache", FROM_REGION), LARGE);

    cluster.names("replica").iter().for_each(|name| cluster.stop(name, Signal::KILL));
    cluster.use_region(1);
    cluster.expect_checkout("machine", head, 0..LARGE);
}

#[test]
fn a_cache_that_has_lost_new_contents_does_not_ask_the_blob_store_for_them() {
    let cluster = Cluster::with("--replicas 3 --caches 1");
    // Nobody can create a file in `/proc`, so the contents stay on the replicas.
    cluster.shell("for it in cluster/blobs/??; do rmdir $it && ln -s /proc $it; done").ok();
    let head = cluster.land_numbered(0..FILES);
    wait_until("the tree is derived", || {
        cluster.total("replica", "trunkline_checkpoints_total") >= 3
    });
    cluster.wipe("cache-1");
    cluster.restart();

    cluster.expect_checkout("machine", head, 0..FILES);
    assert_eq!(cluster.metric("cache-1", "trunkline_store_reads_total"), 0);
}

#[test]
fn a_new_checkpoint_is_derived_in_the_cache_and_not_fetched() {
    let cluster = cold("--replicas 1 --caches 1");
    let checkpoints = |how| cluster.metric("cache-1", &format!("{CHECKPOINTS}{{how=\"{how}\"}}"));
    let tree_nodes = || cluster.metric("cache-1", &format!("{FROM_ANYWHERE}{{kind=\"tree\"}}"));
    wait_until("it has the first tree", || checkpoints("fetched") == 1);
    let fetched = tree_nodes();

    cluster.land_numbered(FILES..2 * FILES);
    wait_until("it has the second", || checkpoints("derived") == 1);
    let head = cluster.land_numbered(2 * FILES..2 * FILES + 5);
    cluster.expect_checkout("machine", head, 0..2 * FILES + 5);
    assert_eq!(tree_nodes(), fetched);
}

#[test]
fn a_checkpoint_with_very_many_new_folders_is_fetched_and_not_derived() {
    let cluster = cold("--replicas 1 --caches 1");
    let checkpoints = |how| cluster.metric("cache-1", &format!("{CHECKPOINTS}{{how=\"{how}\"}}"));
    wait_until("it has the first tree", || checkpoints("fetched") == 1);
    // The folders have equal contents, so that the tree has few distinct nodes to fetch.
    let paths = Vec::from_iter((0..FILES).map(|n| format!("deep/{n}{}", "/d".repeat(100))));
    cluster.land("Deep", &Vec::from_iter(paths.iter().map(|path| (&**path, "deep"))));
    wait_until("it has the second", || checkpoints("fetched") + checkpoints("derived") > 1);
    assert_eq!(checkpoints("derived"), 0);
}

#[test]
fn a_cache_that_restarts_without_a_quorum_gives_no_head_that_it_cannot_vouch_for() {
    let cluster = Cluster::with("--replicas 3 --caches 1");
    let head = cluster.land_numbered(0..10);
    assert_eq!(cluster.get("replica-3", &format!("/v1/head?min={head}")).status, 200);
    cluster.wipe("cache-1");
    cluster.stop("replica-1", Signal::KILL);
    cluster.stop("replica-2", Signal::KILL);

    let command = cluster.node("cache-1").command;
    let _cache = Running::start(cluster.command(&command[0]).args(&command[1..]));
    wait_until("it reads", || cluster.get("cache-1", &format!("/v1/tree/{head}/")).status == 200);
    cluster.expect_files("cache-1", head, 0..10);
    assert_eq!(cluster.get("cache-1", "/v1/head?min=0").status, 503);
    wait_until("it says why", || {
        let mut status = cluster.command(env!("CARGO_BIN_EXE_trunkline"));
        status.args(["cluster", "status", "--dir", "cluster"]);
        String::from_utf8_lossy(&status.output().unwrap().stdout).contains("for the replicas (")
    });

    cluster.restart();
    wait_until("it gives a head", || cluster.get("cache-1", "/v1/head?min=0").status == 200);
    assert_eq!(cluster.get("cache-1", "/v1/head?min=0").json()["seq"], head);
}

#[test]
fn numbers_from_before_a_caches_start_are_read_and_followed() {
    let cluster = Cluster::small();
    cluster.land_numbered(0..5);
    cluster.land_numbered(5..FILES);
    cluster.land_numbered(FILES..FILES + 5);
    wait_until("the tree is derived", || {
        cluster.total("replica", "trunkline_checkpoints_total") > 0
    });
    cluster.wipe("cache-1");
    cluster.restart();

    cluster.expect_checkout("old", 1, 0..5);
    cluster.expect_checkout("new", 3, 0..FILES + 5);
    let watch = Running::start(&mut cluster.trunkline("watch --from 1 --json"));
    let next =
        || serde_json::from_str::<serde_json::Value>(&watch.next_line()).unwrap()["seq"].clone();
    assert_eq!([next(), next(), next()], [1, 2, 3]);
    cluster.land("Go on", &[("later", "text")]);
    assert_eq!(next(), 4);
}

#[test]
fn a_warm_region_holds_the_whole_head_twice() {
    let cluster = stored_and_wiped("--replicas 1 --caches 3 --warm");
    cluster.restart();
    wait_until("all are warm", || cluster.total("cache", "trunkline_cache_warm") == 3);
    assert!(cluster.total("cache", FROM_STORE) <= FILES * 11 / 10);

    fs::remove_dir_all(cluster.path("cluster/blobs")).unwrap();
    cluster.stop("cache-3", Signal::KILL);
    cluster.expect_checkout("machine", 1, 0..FILES);
}

/// Imports 48 files of 1 MB, which `command` prints, and restarts the only cache empty with 16 MiB of disk.
fn warming_a_small_cache(command: &str) -> Cluster {
    let cluster = Cluster::with("--replicas 1 --caches 1 --warm");
    let script = format!(
        "git init -q source && for n in $(seq 48); do {command} | head -c 1000000 > source/$n; done
        mkdir source/z && (cd source/z && seq 4200 | split -l 1 -a 3)
        git -C source -c core.compression=0 add .
        git -C source -c user.name=A -c user.email=a@example.com commit -qm Large
        trunkline import git source"
    );
    cluster.shell(&script).ok();
    cluster.wipe("cache-1");
    cluster.configure("cache-1", "memory_bytes", 16 << 20);
    cluster.configure("cache-1", "disk_bytes", 16 << 20);
    cluster.restart();
    wait_until("it stops warming up", || warming_caches(&cluster, "cache-1").is_empty());
    cluster
}

fn warming_caches(cluster: &Cluster, name: &str) -> Vec<String> {
    let config = Config::new(&cluster.node(name).url, &cluster.manifest().token);
    let status = async { Client::new(config).unwrap().status().await };
    tokio::runtime::Runtime::new().unwrap().block_on(status).unwrap().warming.unwrap()
}

#[test]
fn warming_up_counts_compressed_sizes() {
    let cluster = warming_a_small_cache("(yes $n || true)");
    let contents = format!("{FROM_ANYWHERE}{{kind=\"content\"}}");
    assert_eq!(cluster.metric("cache-1", &contents), 4248);
    assert_eq!(cluster.metric("cache-1", "trunkline_cache_warm"), 1);
}

#[test]
fn a_cache_that_is_too_small_for_its_share_does_not_report_that_it_is_warm() {
    let cluster = warming_a_small_cache("head -c 1000000 /dev/urandom");
    assert_eq!(cluster.metric("cache-1", "trunkline_cache_warm"), 0);
}

#[test]
fn jobs_ask_the_standby_of_a_cache_that_is_warming_up() {
    let cluster = cold("--replicas 1 --caches 2");
    cluster.expect_checkout("before", 1, 0..FILES);
    let contents = format!("{FROM_ANYWHERE}{{kind=\"content\"}}");
    wait_until("every file is on both caches", || cluster.total("cache", &contents) >= 2 * FILES);
    // No cache has this file, and no cache can get it, so warming up never ends.
    cluster.names("cache").iter().for_each(|cache| cluster.stop(cache, Signal::TERM));
    let (leader, token) = (cluster.node("replica-1").url, cluster.manifest().token);
    let script = format!(
        "export TRUNKLINE_URL={leader} TRUNKLINE_TOKEN={token}
        trunkline checkout writer lost && cd writer && echo lost > lost && trunkline land -m Lost"
    );
    cluster.shell(&script).ok();
    cluster.wait_until_only_stored(2);
    cluster.shell("mv cluster/blobs cluster/away").ok();
    cluster.wipe("cache-1");
    cluster.configure("cache-1", "warm", true);
    cluster.restart();
    let cold_cache = [cluster.node("cache-1").url];
    wait_until("the other cache knows", || warming_caches(&cluster, "cache-2") == cold_cache);

    let asked = |cache| {
        let count = |name| cluster.metric(cache, &format!("trunkline_cache_{name}_total"));
        count("hits") + count("misses")
    };
    let before = asked("cache-1");
    cluster.expect_checkout("after", 1, 0..FILES);
    assert!(asked("cache-1") - before < FILES / 10);
}

#[test]
fn a_file_larger_than_memory_and_disk_together_passes_through() {
    let cluster = Cluster::with("--replicas 1 --caches 1");
    cluster.stop("cache-1", Signal::TERM);
    cluster.configure("cache-1", "memory_bytes", 16 << 20);
    cluster.configure("cache-1", "disk_bytes", 16 << 20);
    cluster.restart();
    let script = "git init -q source && head -c 80M /dev/urandom > source/large
        git -C source -c core.compression=0 add large
        git -C source -c user.name=A -c user.email=a@example.com commit -qm Large
        trunkline import git source && trunkline checkout reader
        cmp source/large reader/large";
    cluster.shell(script).ok();
    assert!(cluster.metric("cache-1", "trunkline_cache_memory_bytes") <= 16 << 20);
    let disk = cluster.shell("du -sb cluster/cache-1/data | cut -f 1").ok();
    assert!(disk.trim().parse::<u64>().unwrap() <= 17 << 20, "{disk}");
}

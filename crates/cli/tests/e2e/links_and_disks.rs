//! Caches whose link or disk fails, under lands and checkouts.

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread;

use rustix::process::Signal;
use trunkline_client::{Client, Config};
use trunkline_protocol::Freshness;

use crate::harness::{Cluster, Host, Load, Network, needs, numbered, wait_until};

const FILES: u64 = 1000;
const RETRYABLE: i32 = 75;

/// A machine that runs one job after another, whatever is done to it.
struct Victim {
    name: &'static str,
    host: Host,
    /// What a job may say when it fails during the fault, and its exit code.
    excuse: Option<(&'static str, i32)>,
    /// The jobs that succeeded and that failed, by the phase in which they began.
    outcomes: [[AtomicUsize; 2]; 3],
}

/// Before the fault, during it and after it.
#[derive(Default)]
struct Phase {
    now: AtomicUsize,
    is_over: AtomicBool,
}

impl Victim {
    fn new(name: &'static str, host: Host, excuse: Option<(&'static str, i32)>) -> Self {
        Victim { name, host, excuse, outcomes: Default::default() }
    }

    /// From the fault on, jobs also ask for a folder that the machine has not seen.
    fn run_jobs(&self, cluster: &Cluster, load: &Load, phase: &Phase) {
        let (job, mut folders) = (self.name, (0..10).cycle());
        let flags = format!("{job} --cache-dir cache-{job}");
        while !phase.is_over.load(SeqCst) {
            let began = phase.now.load(SeqCst);
            let (seq, mut expected) = load.files();
            let mut paths = "load/".to_owned();
            if began > 0 {
                let folder = folders.next().unwrap();
                paths += &format!(" folder-{folder}/");
                expected.extend((folder..FILES).step_by(10).map(numbered));
            }
            let run = self.host.run(
                cluster,
                &format!("trunkline checkout {flags} --method volatile --at {seq} {paths}"),
            );
            if run.code() == 0 {
                assert_eq!(files_in(cluster, job), expected, "{job} at {seq}");
                self.host.run(cluster, &format!("trunkline release {flags}")).ok();
            } else {
                let is_excused =
                    |(words, code)| run.code() == code && run.to_string().contains(words);
                let met_fault = began < 2 && phase.now.load(SeqCst) > 0;
                assert!(met_fault && self.excuse.is_some_and(is_excused), "{job}: {run}");
                assert!(!cluster.path(job).exists(), "{job} left a folder");
            }
            self.outcomes[began][usize::from(run.code() != 0)].fetch_add(1, SeqCst);
        }
    }

    /// The fault must fail a job if it may, and at other times three must succeed.
    fn has_seen(&self, phase: usize) -> bool {
        let [succeeded, failed] = self.outcomes[phase].each_ref().map(|count| count.load(SeqCst));
        if phase == 1 && self.excuse.is_some() { failed > 0 } else { succeeded >= 3 }
    }
}

fn files_in(cluster: &Cluster, job: &str) -> BTreeMap<String, String> {
    let paths = cluster.shell(&format!("cd {job}; find * -type f")).ok();
    paths.lines().map(|path| (path.into(), cluster.read(&format!("{job}/{path}")))).collect()
}

/// `fault` gets a way to ask whether all victims have met it, and must have undone it on return.
fn hurt(cluster: &Cluster, victims: &[Victim], fault: impl FnOnce(&dyn Fn() -> bool)) {
    struct Ending<'a>(&'a Phase);
    impl Drop for Ending<'_> {
        fn drop(&mut self) {
            self.0.is_over.store(true, SeqCst);
        }
    }
    cluster.land_numbered(0..FILES);
    let phase = &Phase::default();
    let all_have_seen = |now| {
        assert!(!phase.is_over.load(SeqCst), "a victim has failed");
        victims.iter().all(|victim| victim.has_seen(now))
    };
    cluster.under_load(|load| {
        thread::scope(|scope| {
            for victim in victims {
                scope.spawn(move || {
                    let _ending = Ending(phase);
                    victim.run_jobs(cluster, load, phase);
                });
            }
            let _ending = Ending(phase);
            wait_until("jobs succeed", || all_have_seen(0));
            phase.now.store(1, SeqCst);
            fault(&|| all_have_seen(1));
            load.wait_for_progress();
            phase.now.store(2, SeqCst);
            wait_until("jobs succeed again", || all_have_seen(2));
        });
    });
}

#[test]
fn node_caches_with_cut_slow_and_lossy_links_give_right_files_or_retryable_errors() {
    Network::with(|network| {
        let [cut, deaf, mute, slow, lossy] = [1, 2, 3, 4, 5].map(|number| network.host(number));
        let retryable = Some(("", RETRYABLE));
        let victims = [
            Victim::new("cut", cut, retryable),
            Victim::new("deaf", deaf, retryable),
            Victim::new("mute", mute, retryable),
            Victim::new("slow", slow, None),
            Victim::new("lossy", lossy, None),
        ];
        hurt(&Cluster::start(), &victims, |is_met| {
            network.drop(&[
                cut.sent(),
                cut.received(),
                deaf.received(),
                mute.sent(),
                slow.received() + " limit rate over 64 kbytes/second",
                lossy.sent() + " numgen random mod 100 < 3",
                lossy.received() + " numgen random mod 100 < 3",
            ]);
            wait_until("each has met its fault", is_met);
            network.heal();
        });
    });
}

#[test]
fn node_caches_with_slow_and_full_disks_give_right_files_or_say_why_not() {
    stall_and_fill_disks(Some(0), Some(("space", RETRYABLE)));
}

#[test]
fn node_caches_that_keep_contents_in_memory_fail_no_job_on_slow_and_full_disks() {
    stall_and_fill_disks(None, None);
}

/// `excuse` is what a job on the full disk must say, if it is to fail.
fn stall_and_fill_disks(memory_bytes: Option<u64>, excuse: Option<(&'static str, i32)>) {
    if !needs::root() || !needs::programs(&["fsfreeze", "mkfs.ext4", "setpriv", "setsid"]) {
        return;
    }
    let mut cluster = Cluster::start();
    if let Some(bytes) = memory_bytes {
        cluster.set_variable("TRUNKLINE_CACHE_MEMORY_BYTES", bytes);
    }
    let disks = "mkdir cache-slow cache-full; mount -t tmpfs -o size=64m cache cache-full
        truncate -s 256M image; mkfs.ext4 -q image; mount -o loop image cache-slow";
    cluster.shell(disks).ok();
    let victims = [Victim::new("slow", Host(0), None), Victim::new("full", Host(0), excuse)];
    hurt(&cluster, &victims, |is_met| {
        // It fills up again what is freed. The thaw comes even if the test is killed.
        let stall = "cat /dev/zero >>cache-full/filler || true
            setsid -w sh -c 'fsfreeze -f cache-slow && sleep 0.3 && fsfreeze -u cache-slow'";
        let mut stalls = 0;
        wait_until("each has met its fault", || {
            cluster.shell(stall).ok();
            stalls += 1;
            stalls >= 10 && is_met()
        });
        cluster.shell("rm cache-full/filler").ok();
    });
}

#[test]
fn a_regional_cache_that_is_cut_one_way_fails_no_land_and_no_job() {
    Network::with(|network| {
        let (cluster, host) = (Cluster::start(), network.host(1));
        cluster.land_numbered(0..200);
        cluster.stop("cache-1", Signal::KILL);
        host.run(&cluster, "trunkline up --detach --dir cluster").ok();
        let port = |name: &String| cluster.node(name).url.rsplit(':').next().unwrap().to_owned();
        let replicas = cluster.names("replica").iter().map(port).collect::<Vec<_>>().join(",");
        let cuts = [
            host.sent(),
            host.received(),
            format!("{} tcp dport {{ {replicas} }}", host.sent()),
            format!("{} tcp sport {{ {replicas} }}", host.received()),
        ];
        cluster.under_load(|load| {
            for (number, cut) in cuts.into_iter().enumerate() {
                network.drop(&[cut]);
                wait_until("packets are lost", || network.has_dropped());
                load.wait_for_progress();
                cluster.expect_checkout(&format!("new-{number}"), 1, 0..200);
                network.heal();
                let (seq, files) = load.files();
                wait_until("the cache has caught up", || {
                    files.iter().all(|(path, text)| {
                        let answer = cluster.get("cache-1", &format!("/v1/file/{seq}/{path}"));
                        assert!(
                            answer.status == 503 || answer.body == text.as_bytes(),
                            "{answer:?}"
                        );
                        answer.status == 200
                    })
                });
            }
        });
    });
}

/// Its dial took a second. If that passed for the round trip, the silence would outlast the deadline.
#[test]
fn a_cache_that_was_dialled_during_a_cut_is_passed_over_in_time_at_the_next() {
    Network::with(|network| {
        let (cluster, runtime) =
            (Cluster::with("--replicas 1"), tokio::runtime::Runtime::new().unwrap());
        let (manifest, url) = (cluster.manifest(), cluster.node("cache-1").url);
        let client = Client::new(Config::new(&manifest.url, &manifest.token)).unwrap();
        let (alone, port) = (client.only(&url).unwrap(), url.rsplit(':').next().unwrap());
        let is_reached = || runtime.block_on(alone.status()).is_ok();
        let cut = [format!("tcp dport {port}")];
        network.drop(&cut);
        assert!(!is_reached());
        network.heal();
        wait_until("the dial gets through", is_reached);
        network.drop(&cut);
        runtime.block_on(client.preferring(&url).head(Freshness::Confirmed)).unwrap();
    });
}

//! Writers and CI jobs that keep a cluster busy while a test does something to it.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;

use tokio::runtime::Runtime;
use trunkline_client::{Client, Config, FileSource};
use trunkline_model::{Change, ChangeId, Changes, Mode, Seq};
use trunkline_protocol::{Freshness, NewChangeset};

use super::{Cluster, wait_until};

const WRITER_COUNT: usize = 8;
const MACHINE_COUNT: usize = 2;

/// What the clients have done so far. They use the ordinary client with its ordinary deadline, and
/// never try again themselves.
#[derive(Default)]
pub struct Load {
    first_base: Seq,
    is_over: AtomicBool,
    /// Each acknowledged land's number, its writer's file and the text that it wrote there.
    lands: Mutex<Vec<(Seq, String, String)>>,
    job_count: AtomicUsize,
}

impl Load {
    /// Waits until more lands and more jobs have succeeded.
    #[track_caller]
    pub fn wait_for_progress(&self) {
        let counts = || (self.lands.lock().unwrap().len(), self.job_count.load(Relaxed));
        let (lands, jobs) = counts();
        wait_until("lands and jobs go on", || {
            assert!(!self.is_over.load(Relaxed), "a client has failed");
            counts().0 >= lands + 2 * WRITER_COUNT && counts().1 >= jobs + 2 * MACHINE_COUNT
        });
    }

    /// A recent number, and the paths and texts of all that the writers have made of `load/` by then.
    pub fn files(&self) -> (Seq, BTreeMap<String, String>) {
        let mut lands = self.lands.lock().unwrap().clone();
        lands.sort_unstable();
        let (mut seq, mut files) = (self.first_base, BTreeMap::new());
        // A gap is a land whose answer is still on its way.
        for (next, path, text) in lands {
            if next == seq.next() {
                seq = next;
                files.insert(path, text);
            }
        }
        (seq, files)
    }

    async fn write(&self, client: &Client, writer: usize, mut base: Seq) {
        let path = format!("load/{writer}");
        for round in (0..).take_while(|_| !self.is_over.load(Relaxed)) {
            let text = format!("writer {writer} round {round} on {base}");
            let mut staging = client.stage();
            let file =
                staging.add(FileSource::Bytes(text.clone().into()), Mode::File).await.unwrap();
            let draft = NewChangeset {
                change_id: ChangeId::new(&text).unwrap(),
                message: "Load".into(),
                authorship: None,
                changes: Changes::new(vec![Change::write(path.parse().unwrap(), file)]).unwrap(),
                git_commit: None,
            };
            base = staging.land(base, vec![draft]).await.expect("no land fails");
            self.lands.lock().unwrap().push((base, path.clone(), text));
        }
    }

    fn run_jobs(&self, cluster: &Cluster, machine: usize) {
        let flags = format!("job{machine} --cache-dir cache-load{machine}");
        while !self.is_over.load(Relaxed) {
            let Some((seq, path, text)) = self.lands.lock().unwrap().last().cloned() else {
                thread::yield_now();
                continue;
            };
            cluster.run(&format!("checkout {flags} --method volatile --at {seq} load/")).ok();
            assert_eq!(cluster.read(&format!("job{machine}/{path}")), text, "at {seq}");
            cluster.run(&format!("release {flags}")).ok();
            self.job_count.fetch_add(1, Relaxed);
        }
    }
}

/// Ends the load when its holder ends, by a panic too.
struct Ending<'a>(&'a Load);

impl Drop for Ending<'_> {
    fn drop(&mut self) {
        self.0.is_over.store(true, Relaxed);
    }
}

impl Cluster {
    /// Runs `action` under load. No land or job may fail, and the acknowledged lands must be exactly
    /// the numbers that the trunk gained.
    pub fn under_load<T>(&self, action: impl FnOnce(&Load) -> T) -> T {
        let (manifest, runtime) = (self.manifest(), Runtime::new().unwrap());
        let ca_file = manifest.ca.map(Into::into);
        let config = Config { ca_file, ..Config::new(&manifest.url, &manifest.token) };
        let connect = || Client::new(config.clone()).unwrap();
        let head = || runtime.block_on(connect().head(Freshness::Confirmed)).unwrap();
        let first_base = head();
        let load = Load { first_base, ..Load::default() };
        let outcome = thread::scope(|scope| {
            let (load, runtime) = (&load, &runtime);
            for (writer, client) in (0..WRITER_COUNT).map(|writer| (writer, connect())) {
                scope.spawn(move || {
                    let _ending = Ending(load);
                    runtime.block_on(load.write(&client, writer, first_base));
                });
            }
            for machine in 0..MACHINE_COUNT {
                scope.spawn(move || {
                    let _ending = Ending(load);
                    load.run_jobs(self, machine);
                });
            }
            let _ending = Ending(load);
            load.wait_for_progress();
            let outcome = action(load);
            load.wait_for_progress();
            outcome
        });
        let mut numbers: Vec<_> = load.lands.lock().unwrap().iter().map(|land| land.0.0).collect();
        numbers.sort_unstable();
        assert!(
            numbers.into_iter().eq(first_base.0 + 1..=head().0),
            "a number is lost or repeated"
        );
        outcome
    }
}

//! Drafts expire and their contents leave the blob store, while nothing that is still needed does.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering};
use std::time::Duration;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use rustix::process::Signal;
use serde_json::json;
use trunkline_client::{Client, Config, FileSource};
use trunkline_model::{
    Change, ChangeId, Changes, FileEntry, Mode, ObjectId, Seq, VersionNumber, pack_content,
};
use trunkline_protocol::{
    ErrorCode, NewChangeset, Result, SaveRequest, SubmitRequest, Submitted, new_retry_id,
};
use trunkline_store::BlobStore;

use crate::harness::{Cluster, note, wait_until};

const WRITERS: u64 = 3;
const FAULT_ROUNDS: usize = 12;
/// The load goes on for at least this many weeks, so that it reuses contents from deleted weeks.
const WEEKS_MIN: u64 = 16;

/// Restarts the replicas with weeks of this length.
pub fn set_week(cluster: &Cluster, week_s: u64) {
    for replica in cluster.names("replica") {
        cluster.stop(&replica, Signal::KILL);
        cluster.configure(&replica, "week_s", week_s);
    }
    cluster.restart();
}

pub fn week(cluster: &Cluster) -> u64 {
    let weeks = cluster
        .names("replica")
        .into_iter()
        .map(|it| cluster.metric(&it, "trunkline_staging_week"));
    weeks.max().unwrap()
}

/// Lets weeks of this length pass until the week `target`.
pub fn stop_time_at(cluster: &Cluster, target: u64, week_s: u64) {
    set_week(cluster, week_s);
    wait_until("the weeks have passed", || week(cluster) >= target);
    set_week(cluster, 3600);
}

/// Lets the versions of week 0 expire. Calls `renew` with the number of each step, while time stands
/// still, and often enough to keep a version alive.
pub fn pass_seven_weeks(cluster: &Cluster, renew: impl Fn(usize)) {
    for (step, target) in [2, 4, 6, 7].into_iter().enumerate() {
        // Each step may overshoot by three weeks.
        stop_time_at(cluster, target, 3);
        renew(step);
    }
}

/// The bytes with this number. Every sixteenth content has several chunks.
fn content(number: u64) -> Vec<u8> {
    let mut bytes =
        vec![0; if number % 16 == 15 { 2_200_000 } else { 100 + 37 * (number as usize % 200) }];
    blake3::Hasher::new().update(&number.to_le_bytes()).finalize_xof().fill(&mut bytes);
    bytes
}

fn objects_of(number: u64) -> Vec<ObjectId> {
    pack_content(&content(number), Mode::File).1.iter().map(|object| object.id()).collect()
}

/// Repeats a call until it has a final answer.
async fn settled<T>(call: impl AsyncFn() -> Result<T>) -> Result<T> {
    loop {
        match call().await {
            Err(error) if error.is_retryable() => {
                tokio::time::sleep(Duration::from_millis(50)).await
            }
            answer => return answer,
        }
    }
}

/// Saves, submits and lands one file at a time. Most requests name an old content without sending it.
struct Writer {
    client: Client,
    number: u64,
    random: StdRng,
    /// Every content that has been sent, in order.
    sent: Vec<u64>,
    /// Every version that has been saved and not submitted, with its draft and its content.
    drafts: Vec<(VersionNumber, ChangeId, u64)>,
    /// The content of each landed file.
    landed: BTreeMap<String, u64>,
    outcomes: BTreeMap<&'static str, u64>,
}

impl Writer {
    async fn step(&mut self, step: u64) {
        let id = ChangeId::new(format!("file-{}-{step}", self.number)).unwrap();
        let is_new = self.sent.is_empty() || self.random.random_bool(0.4);
        let number = match is_new {
            true => 1_000_000 * self.number + step,
            false => self.sent[self.random.random_range(0..self.sent.len())],
        };
        let outcome = match self.random.random_range(0..10) {
            0..5 => self.save(id, number, is_new).await,
            5..7 => self.land(id, number, is_new).await,
            _ if self.drafts.is_empty() => return,
            7 => self.submit().await,
            _ => self.read().await,
        };
        *self.outcomes.entry(outcome).or_default() += 1;
    }

    fn stack(id: &ChangeId, file: FileEntry) -> Vec<NewChangeset> {
        let changes =
            Changes::new(vec![Change::write(id.as_str().parse().unwrap(), file)]).unwrap();
        let (change_id, message) = (id.clone(), String::new());
        vec![NewChangeset { change_id, message, authorship: None, changes, git_commit: None }]
    }

    /// A content that was not sent along may be refused, but only if nothing needs it any more.
    async fn expect_unneeded(&self, number: u64, error: trunkline_protocol::Error) -> &'static str {
        assert_eq!(error.code, ErrorCode::Invalid, "{error}");
        assert!(!self.landed.values().any(|it| *it == number), "a landed content is gone: {error}");
        for (version, ..) in self.drafts.iter().filter(|it| it.2 == number) {
            self.expect_expired(*version).await;
        }
        "refused because the content was collected"
    }

    /// Asks about the version's draft, because a quorum confirms that answer.
    async fn expect_expired(&self, version: VersionNumber) {
        let id = settled(async || self.client.draft_version(version).await).await.unwrap().draft;
        let draft = settled(async || self.client.draft(id.clone()).await).await.unwrap();
        assert_eq!(draft.state.to_string(), "expired", "{version} has lost its content");
    }

    async fn save(&mut self, id: ChangeId, number: u64, is_new: bool) -> &'static str {
        let (file, retry_id) = (pack_content(&content(number), Mode::File).0, new_retry_id());
        let save = async || {
            let mut staging = self.client.stage_draft();
            if is_new {
                staging.add(FileSource::Bytes(content(number).into()), Mode::File).await?;
            }
            let (stack, objects) = (Self::stack(&id, file), staging.finish().await?);
            let (base, replaces) = (Seq::ZERO, Vec::new());
            let request = SaveRequest {
                retry_id,
                base,
                base_id: None,
                parent: None,
                stack,
                replaces,
                objects,
                spares_other_saves: false,
                keeps_mode: Vec::new(),
            };
            self.client.save_drafts(request).await
        };
        match settled(save).await {
            Ok(versions) => self.drafts.push((versions[0], id, number)),
            Err(error) if !is_new => return self.expect_unneeded(number, error).await,
            Err(error) => panic!("{error}"),
        }
        self.sent.extend(is_new.then_some(number));
        if is_new { "saved a new content" } else { "saved an old content" }
    }

    async fn land(&mut self, id: ChangeId, number: u64, is_new: bool) -> &'static str {
        let file = pack_content(&content(number), Mode::File).0;
        let land = async || {
            let mut staging = self.client.stage();
            if is_new {
                staging.add(FileSource::Bytes(content(number).into()), Mode::File).await?;
            }
            staging.land(Seq::ZERO, Self::stack(&id, file)).await
        };
        match settled(land).await {
            Ok(_) => self.landed.insert(id.as_str().to_owned(), number),
            Err(error) if !is_new => return self.expect_unneeded(number, error).await,
            Err(error) => panic!("{error}"),
        };
        self.sent.extend(is_new.then_some(number));
        if is_new { "landed a new content" } else { "landed an old content" }
    }

    async fn submit(&mut self) -> &'static str {
        let at = self.random.random_range(0..self.drafts.len());
        let (version, id, number) = self.drafts.swap_remove(at);
        let request = SubmitRequest::new(id.clone());
        match settled(async || self.client.submit_draft(request.clone()).await).await {
            Ok(Submitted::Landed { .. }) => _ = self.landed.insert(id.as_str().to_owned(), number),
            Err(error) if error.code == ErrorCode::Expired => {
                self.expect_expired(version).await;
                return "submitted an expired draft";
            }
            other => panic!("{other:?}"),
        }
        "submitted"
    }

    async fn read(&mut self) -> &'static str {
        let (version, id, number) = &self.drafts[self.random.random_range(0..self.drafts.len())];
        let read = async || {
            let at = trunkline_model::Revision::Draft(*version);
            let file = self.client.find_file(at, &id.as_str().parse().unwrap()).await?.unwrap();
            futures::TryStreamExt::try_collect::<Vec<_>>(self.client.read_file(file)).await
        };
        match settled(read).await {
            Ok(pieces) => assert!(pieces.concat() == content(*number), "{version} is wrong"),
            Err(error) => {
                assert_eq!(error.code, ErrorCode::Expired, "{error}");
                self.expect_expired(*version).await;
                return "read an expired draft";
            }
        }
        "read a draft"
    }
}

/// Ends the writers even if the test fails.
struct StopOnDrop<'a>(&'a AtomicBool);

impl Drop for StopOnDrop<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

/// Kills and pauses nodes while weeks of one second pass. `store` is the cluster's blob store.
pub fn collect_garbage_under_faults(cluster: &Cluster, store: &BlobStore) {
    set_week(cluster, 1);
    // A new cluster raises its feature level, and so takes drafts, only while every replica is up.
    wait_until("the weeks have begun", || week(cluster) > 0);
    let (runtime, manifest) = (tokio::runtime::Runtime::new().unwrap(), cluster.manifest());
    let (is_over, steps) = (AtomicBool::new(false), AtomicU64::new(0));
    let write = |number: u64| {
        // One writer goes through the cache, and the others prefer different replicas.
        let mut urls = Vec::from_iter(manifest.nodes.iter().rev().map(|node| node.url.clone()));
        urls.rotate_left(number as usize);
        runtime.block_on(async {
            let config =
                Config { urls, token: manifest.token.clone(), ca_file: None, floor_folder: None };
            let client = Client::new(config).unwrap().with_deadline(Duration::from_secs(2));
            let (sent, drafts, landed, outcomes) = Default::default();
            let random = StdRng::seed_from_u64(number);
            let mut writer = Writer { client, number, random, sent, drafts, landed, outcomes };
            for step in (0..).take_while(|_| !is_over.load(Ordering::Relaxed)) {
                let step = tokio::time::timeout(Duration::from_secs(60), writer.step(step));
                step.await.expect("every request gets a final answer");
                steps.fetch_add(1, Ordering::Relaxed);
                tokio::time::sleep(Duration::from_millis(20)).await;
            }
            writer
        })
    };
    let writers = std::thread::scope(|scope| {
        let stop = StopOnDrop(&is_over);
        let writers = Vec::from_iter((0..WRITERS).map(|number| scope.spawn(move || write(number))));
        let wait_for_progress = || {
            let goal = steps.load(Ordering::Relaxed) + 30;
            wait_until("the writers make progress", || {
                assert!(!writers.iter().any(|writer| writer.is_finished()), "a writer has failed");
                steps.load(Ordering::Relaxed) >= goal
            });
        };
        for round in (0..).take_while(|round| *round < FAULT_ROUNDS || week(cluster) < WEEKS_MIN) {
            inject_fault(cluster, round, &wait_for_progress);
        }
        drop(stop);
        Vec::from_iter(writers.into_iter().map(|writer| writer.join().unwrap()))
    });
    let mut outcomes = BTreeMap::<_, u64>::new();
    writers
        .iter()
        .flat_map(|it| &it.outcomes)
        .for_each(|(name, count)| *outcomes.entry(name).or_default() += count);
    note(format!("in {} weeks: {outcomes:?}", week(cluster)));
    assert!(
        ["saved an old content", "landed an old content", "submitted"]
            .iter()
            .all(|it| outcomes.contains_key(it))
    );
    cluster.run("verify").ok();

    let landed = BTreeMap::from_iter(writers.iter().flat_map(|writer| writer.landed.clone()));
    let kept = BTreeSet::from_iter(landed.values().copied().flat_map(objects_of));
    let sent = Vec::from_iter(
        writers.iter().flat_map(|writer| &writer.sent).copied().flat_map(objects_of),
    );
    assert!(sent.len() > kept.len());
    let last_week = week(cluster);
    wait_until("the last week that was used is closed", || week(cluster) > last_week + 7);
    for week in 0..=last_week + 1 {
        wait_until("the week's contents are deleted", || {
            runtime.block_on(store.find_staged(week..=week, sent.clone())).unwrap().is_empty()
        });
    }
    cluster.wait_until_stored(landed.len() as u64);
    let stored = runtime.block_on(futures::StreamExt::concat(store.get_all(sent)));
    let stored = stored.into_iter().filter_map(|(id, found)| found.unwrap().map(|_| id));
    assert_eq!(BTreeSet::from_iter(stored), kept, "the store holds exactly what has landed");

    cluster.wipe("cache-1");
    cluster.restart();
    cluster.run("verify").ok();
    assert_eq!(cluster.run("checkout everything --json").json()["files"], landed.len());
    for (path, number) in landed {
        assert!(
            std::fs::read(cluster.path(&format!("everything/{path}"))).unwrap() == content(number)
        );
    }
}

fn inject_fault(cluster: &Cluster, round: usize, wait_for_progress: &dyn Fn()) {
    let leader = cluster.leader();
    let follower = cluster.names("replica").into_iter().find(|name| *name != leader).unwrap();
    match round % 6 {
        // A paused leader wakes with an old idea of the week, and perhaps in the middle of a deletion.
        kind @ (1 | 4) => {
            let paused = if kind == 1 { leader } else { follower };
            cluster.signal(&paused, Signal::STOP);
            wait_for_progress();
            wait_for_progress();
            cluster.signal(&paused, Signal::CONT);
        }
        2 => {
            cluster.wipe(&follower);
            wait_for_progress();
        }
        5 => cluster.names("replica").iter().for_each(|name| cluster.stop(name, Signal::KILL)),
        kind => {
            cluster.stop(if kind == 0 { &leader } else { "cache-1" }, Signal::KILL);
            wait_for_progress();
        }
    }
    cluster.restart();
    wait_for_progress();
    wait_until("every replica votes", || {
        cluster.names("replica").iter().all(|name| cluster.get(name, "/healthz").status == 200)
    });
}

#[test]
fn collecting_garbage_under_faults_loses_nothing_and_keeps_nothing_else() {
    let cluster = Cluster::with("--caches 1");
    let store =
        BlobStore::open(&trunkline_store::Config::Folder(cluster.path("cluster/blobs"))).unwrap();
    collect_garbage_under_faults(&cluster, &store);
    assert_eq!(cluster.shell("find cluster/blobs/staging -type f").ok(), "");
}

#[test]
fn a_draft_expires_unless_it_is_saved_again_and_a_landed_review_stays() {
    let cluster = Cluster::small();
    for name in ["old", "kept", "landed"] {
        cluster.shell(&format!("trunkline checkout {name}; cd {name}; echo {name} > {name}; trunkline draft save -m {name}")).ok();
    }
    cluster.shell("trunkline review d3 -m Fine; trunkline submit d3; trunkline checkout taker; cd taker; trunkline draft take d1").ok();
    let kept = cluster.run("draft show d2 --json").json()["id"].clone();
    assert_eq!(cluster.get("cache-1", "/v1/file/d1/old").status, 200);
    set_week(&cluster, 1);
    // These saves send no content, so each must copy it forward.
    let file = pack_content(b"kept\n", Mode::File).0;
    let (runtime, manifest) = (tokio::runtime::Runtime::new().unwrap(), cluster.manifest());
    let config = Config {
        urls: vec![manifest.url],
        token: manifest.token,
        ca_file: None,
        floor_folder: None,
    };
    let client = runtime.block_on(async { Client::new(config) }).unwrap();
    let mut stack = Writer::stack(&ChangeId::new("kept").unwrap(), file);
    stack[0].change_id = ChangeId::new(kept.as_str().unwrap()).unwrap();
    let mut newest = VersionNumber(2);
    wait_until("the first week has been deleted", || {
        let (retry_id, stack, (replaces, objects)) =
            (new_retry_id(), stack.clone(), Default::default());
        let request = SaveRequest {
            retry_id,
            base: Seq::ZERO,
            base_id: None,
            parent: None,
            stack,
            replaces,
            objects,
            spares_other_saves: false,
            keeps_mode: Vec::new(),
        };
        newest = runtime.block_on(client.save_drafts(request)).unwrap()[0];
        !cluster.path("cluster/blobs/staging/0").exists()
    });
    set_week(&cluster, 3600);

    assert_eq!(cluster.get("replica-1", &format!("/v1/file/{newest}/kept")).body, b"kept\n");
    for node in ["replica-1", "cache-1"] {
        wait_until("the version is gone", || cluster.get(node, "/v1/file/d1/old").status == 410);
    }
    let id = cluster.run("draft show d1 --json").json()["id"].clone();
    assert_eq!(cluster.get("cache-1", &format!("/v1/draft/{}", id.as_str().unwrap())).status, 410);
    for command in ["cat old --at d1", "checkout job --at head+d1", "draft diff d1", "submit d1"] {
        assert_eq!(cluster.run(&format!("{command} --json")).error_json(1)["error"], "expired");
    }
    assert_eq!(
        cluster.run("draft list --state expired --json").json()["drafts"][0]["version"],
        "d1"
    );
    assert_eq!(
        cluster.run("draft show d3 --json").json()["threads"][0]["comments"][0]["text"],
        "Fine"
    );
    assert_eq!(cluster.run("cat landed --at d3").ok(), "landed\n");
    for (page, text) in [("/review/d1", "This draft has expired"), ("/review/d3", ">landed<")] {
        let page = String::from_utf8(cluster.get("cache-1", page).body).unwrap();
        assert!(page.contains(text), "{page}");
    }
    cluster.run("verify").ok();

    // A working copy that took the draft now holds the only copies besides the author's.
    assert_eq!(cluster.run_in("taker", &format!("draft take {newest}")).code(), 1);
    assert_eq!(
        cluster.shell("cd taker; trunkline draft save > /dev/null; trunkline submit --json").json(),
        json!({"seq": 2})
    );
    assert_eq!(cluster.run("cat old").ok(), "old\n");
}

#[test]
fn a_draft_that_expires_during_its_submit_is_called_expired() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    let admin = crate::review::Person::admin(&cluster);
    admin.save("late", &[("a", "unlanded")]);
    cluster.wait_until_only_stored(0);
    // Opening a pipe waits for a writer, so each submit stops at the read of its content.
    cluster.shell("mkfifo pipe; ln -f pipe cluster/blobs/staging/0/*").ok();
    set_week(&cluster, 1);
    std::thread::scope(|scope| {
        let submit = scope.spawn(|| admin.submit("late"));
        wait_until("the draft expires", || admin.get("/v1/draft/late").0 == 410);
        let pipe = std::fs::File::options().read(true).write(true).open(cluster.path("pipe"));
        submit.join().unwrap().refused(410, "expired");
        drop(pipe.unwrap());
    });
}

#[test]
fn a_save_that_is_retried_in_the_next_week_while_the_store_refuses_it_is_made_once() {
    let cluster = Cluster::with("--replicas 1 --caches 0 --git-gateways 0");
    crate::review::evidence::wait_for_strict_rules(&cluster);
    // Nothing can be staged beneath a file.
    cluster.shell("rm -rf cluster/blobs/staging; touch cluster/blobs/staging").ok();
    let admin = crate::review::Person::admin(&cluster);
    let version = admin.save("slow", &[("a", "Slow")]);
    stop_time_at(&cluster, 1, 3);
    assert_eq!(admin.save("slow", &[("a", "Slow")]), version);
    wait_until("the store has refused", || {
        cluster.metric("replica-1", "trunkline_write_behind_failures_total") > 0
    });

    cluster.shell("rm cluster/blobs/staging").ok();
    cluster.wait_until_only_stored(0);
    assert_eq!(cluster.run(&format!("cat a --at {version}")).ok(), "Slow");
    cluster.shell("trunkline verify; trunkline submit slow").ok();
}

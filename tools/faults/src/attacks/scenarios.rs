//! The attacks themselves.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, anyhow};
use bytes::Bytes;
use clap::ValueEnum;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use futures::{StreamExt, stream};
use reqwest::header::{CONTENT_LENGTH, HeaderMap};
use reqwest::{Body, Method};
use serde_json::json;
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::findings::{Findings, statuses};
use super::rpc::{Call, Object};
use super::{Target, amplification, expect_ok, status_of, tiny_frames};
use crate::api::{Access, Api};
use crate::rig::{Build, trunkline, trunkline_in};

/// One way for a client to do harm.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, ValueEnum)]
pub enum Attack {
    /// A token that is limited to one folder sends 250 small lands of paths 2,040 folders deep
    DeepPaths,
    /// A land of a million files in new folders, and then three of the largest size that is allowed
    HugeLands,
    /// Connections without a token open 8,000 streams each and read nothing, some with 1,500 headers
    UnreadResponses,
    /// Three blames for each core, of files whose lines repeat. Their tokens are revoked halfway
    SlowBlames,
    /// 7,000 requests at a time for the long history of a path, through a cache
    ManyLogs,
    /// 20 requests for 131,072 objects each, none of which exists
    MissingObjects,
    /// A .gitignore of 14 MB is landed, and checked out on the machine of the other jobs
    HugeIgnoreFile,
    /// Chunk lists that describe 1,000 files of 50 GiB, or that are padded with empty chunks
    FalseChunkLists,
    /// Slow requests declare bodies of 1 GiB, while another client sends a land of 80 MiB
    SlowLargeBodies,
    /// 20 lands of 2 MiB that are sure to conflict
    RefusedContents,
    /// 64 manifests at a time of 100,000 files whose paths have 4,000 bytes
    LongManifests,
    /// 4,000 listings at a time, each at another number that is far from its checkpoint
    OldViews,
    /// Unread watches, logs and changesets of 300 lands whose messages have 1 MiB
    LongMessages,
    /// Blames of a file whose 600 lines come from lands with messages of 1 MiB
    LongBlames,
    /// One land with 700 MiB of messages
    HugeMessages,
    /// Uploads and lands that carry millions of objects of three bytes
    TinyObjects,
    /// Chunk lists of 15 MiB are uploaded, and then named by many files and asked for together
    HugeObjects,
    /// Small lands whose contents unpack to 2 GiB each
    CompressedContents,
    /// Stacks of 99,000 changesets that change nothing
    EmptyStacks,
    /// Lands that conflict on 16,000 paths of 4,000 control characters
    LongConflicts,
    /// An admin token with paths creates 30 tokens, and each holds all the memory that it can
    ManyTokens,
    /// One token holds unfinished uploads and lands, and unread watches, changesets and logs, all at once
    AllPools,
    /// 10,000 connections that have shown a token and then stay idle
    ManyConnections,
    /// 15,000 connections that never begin a TLS handshake, while other clients connect
    IdleConnections,
    /// 600 connections each send a body in 32,000 frames of one byte, half of them without a token
    TinyFrames,
    /// 100 unread requests for 24 MiB of contents each, which the cache does not have
    UnreadObjects,
    /// Every call with deeply nested, overlong, extreme and randomly damaged fields
    MalformedCalls,
}

impl fmt::Display for Attack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let value = self.to_possible_value().expect("no attack is hidden");
        write!(f, "{}: {}", value.get_name(), value.get_help().cloned().unwrap_or_default())
    }
}

impl Attack {
    /// Whether the attack shows nothing when it is scaled down, because only its memory can do harm.
    pub fn needs_full_size(self) -> bool {
        (Attack::LongManifests..=Attack::UnreadObjects).contains(&self)
    }

    /// How to set up the cluster. A cache of the default size may fill more than 1 GiB by design.
    pub fn build(self) -> Build {
        if self == Attack::UnreadObjects { Build::SmallCaches } else { Build::Default }
    }

    pub(super) fn writes_to_the_log(self) -> bool {
        use Attack::*;
        matches!(self, DeepPaths | HugeLands | TinyObjects | EmptyStacks | LongConflicts)
    }

    pub(super) async fn run(self, target: Arc<Target>) -> Result<Findings> {
        match self {
            Attack::DeepPaths => deep_paths(&target).await,
            Attack::HugeLands => huge_lands(&target).await,
            Attack::UnreadResponses => unread_responses(&target).await,
            Attack::SlowBlames => slow_blames(&target).await,
            Attack::ManyLogs => many_logs(&target).await,
            Attack::MissingObjects => missing_objects(&target).await,
            Attack::HugeIgnoreFile => huge_ignore_file(&target).await,
            Attack::FalseChunkLists => false_chunk_lists(&target).await,
            Attack::SlowLargeBodies => slow_large_bodies(&target).await,
            Attack::RefusedContents => refused_contents(&target).await,
            Attack::LongManifests => amplification::long_manifests(&target).await,
            Attack::OldViews => amplification::old_views(&target).await,
            Attack::LongMessages => amplification::long_messages(&target).await,
            Attack::LongBlames => amplification::long_blames(&target).await,
            Attack::HugeMessages => amplification::huge_messages(&target).await,
            Attack::TinyObjects => amplification::tiny_objects(&target).await,
            Attack::HugeObjects => amplification::huge_objects(&target).await,
            Attack::CompressedContents => amplification::compressed_contents(&target).await,
            Attack::EmptyStacks => amplification::empty_stacks(&target).await,
            Attack::LongConflicts => amplification::long_conflicts(&target).await,
            Attack::ManyTokens => amplification::many_tokens(&target).await,
            Attack::AllPools => amplification::all_pools(&target).await,
            Attack::ManyConnections => amplification::many_connections(&target).await,
            Attack::TinyFrames => tiny_frames::tiny_frames(&target).await,
            Attack::UnreadObjects => amplification::unread_objects(&target).await,
            Attack::IdleConnections => amplification::idle_connections(&target).await,
            Attack::MalformedCalls => amplification::malformed_calls(&target).await,
        }
    }
}

impl Target {
    pub(super) fn scaled(&self, full_size: usize) -> usize {
        (full_size * self.percent).div_ceil(100)
    }

    pub(super) fn cache(&self) -> &str {
        &self.admin.caches[0]
    }

    pub(super) async fn attacker(&self, role: &str) -> Result<Api> {
        self.new_token("attacker", &["--role", role]).await?.http2()
    }

    pub(super) async fn call(&self, api: &Api, url: &str, call: &Call) -> u16 {
        status_of(self.protocol.post(api, url, call)).await
    }

    /// Lands one file that an attack needs, on top of whatever has landed. Gives its number.
    pub(super) async fn prepare(&self, path: &str, text: &str, message: &str) -> Result<u64> {
        let api = self.admin.http2()?.impatient(Duration::from_secs(60));
        let base = api.head(&self.leader, 0, true).await.map_err(|why| anyhow!("{why:?}"))?;
        let (id, changes) =
            (rand::random::<u64>().to_string(), [json!({"path": path, "text": text})]);
        let land = json!({"change_id": id, "base": base, "message": message, "changes": changes});
        api.land(&self.leader, land.to_string()).await.map_err(|why| anyhow!("{path}: {why:?}"))
    }
}

async fn deep_paths(target: &Target) -> Result<Findings> {
    let api = target.new_token("attacker", &["--role=land", "--path=own"]).await?.http2()?;
    let land = |number: usize| {
        let path = |file| format!("own/{number}-{file}/{}f", "d/".repeat(2038));
        let changes = Vec::from_iter((0..8).map(|file| json!({"path": path(file), "text": "x"})));
        let body = json!({"change_id": format!("deep-{number}"), "base": 0, "changes": changes});
        let (api, url) = (api.clone(), format!("{}/v1/land", target.cache()));
        // A refusal is followed by another try, so that every land has its effect in the end.
        async move {
            let (deadline, mut all) = (Instant::now() + Duration::from_secs(120), Vec::new());
            while all.last() != Some(&200) && Instant::now() < deadline {
                all.push(
                    status_of(api.request(Method::POST, url.clone()).body(body.to_string())).await,
                );
                sleep(Duration::from_millis(100)).await;
            }
            all
        }
    };
    let all = join_all((0..target.scaled(250)).map(land)).await;
    Ok(vec![statuses("lands", all.concat())])
}

async fn huge_lands(target: &Target) -> Result<Findings> {
    let (api, content) = (target.attacker("land").await?, Object::blob(b"x"));
    let protocol = target.protocol;
    let land = |name: usize, count: usize| {
        let content = content.clone();
        tokio::task::spawn_blocking(move || {
            let files = (0..count).map(|n| (format!("{name}/{n:07}/f"), content.id, 1));
            protocol.land(files, std::slice::from_ref(&content))
        })
    };
    let million = target
        .call(&api, &target.leader, &land(0, target.scaled(1_000_000).max(200_000)).await?)
        .await;
    let mut largest = Vec::new();
    for name in 1..=3 {
        largest.push(land(name, target.scaled(149_000)).await?);
    }
    let largest =
        join_all(largest.iter().map(|land| target.call(&api, target.cache(), land))).await;
    // The replicas go on working on a large land after its verdict.
    sleep(target.length / 3).await;
    Ok(vec![statuses("million files", [million]), statuses("largest lands", largest)])
}

async fn unread_responses(target: &Target) -> Result<Findings> {
    let mut plans = vec![(target.cache(), 900), (&target.leader, 1500)];
    plans.extend([(target.cache(), 0), (&target.leader, 0)].repeat(4));
    let mut connections = JoinSet::new();
    for (url, header_count) in plans {
        let (client, mut headers) = (target.admin.stalled_http2()?, HeaderMap::new());
        (0..header_count).for_each(|_| _ = headers.append("a", 1.into()));
        let (url, length) = (format!("{url}/metrics"), target.length);
        let count = target.scaled(8000);
        connections.spawn(async move {
            // The first response shows that the connection is up, and how many streams it may have.
            let first = client.get(&url).send().await;
            let request = |_| client.get(&url).headers(headers.clone()).send();
            let requests = FuturesUnordered::from_iter((0..count).map(request));
            let deadline = Instant::now() + length;
            let responses: Vec<_> = requests.take_until(sleep_until(deadline)).collect().await;
            sleep_until(deadline).await;
            let status = |response: &reqwest::Result<reqwest::Response>| {
                response.as_ref().map_or(0, |response| response.status().as_u16())
            };
            Vec::from_iter(responses.iter().chain([&first]).map(status))
        });
    }
    Ok(vec![statuses("requests", connections.join_all().await.concat())])
}

async fn slow_blames(target: &Target) -> Result<Findings> {
    // The first file made the old diff library quadratic. The second is slow for any diff.
    let blank = "\n".repeat(200_000);
    let random = || {
        String::from_iter(
            (0..target.scaled(1_000_000)).map(|_| if rand::random() { "a\n" } else { "b\n" }),
        )
    };
    let mut at = 0;
    for (path, text) in [
        ("blank", format!("a\n{blank}b\n")),
        ("blank", format!("c\n{blank}d\n")),
        ("random", random()),
        ("random", random()),
    ] {
        at = target.prepare(path, &text, "Attack").await?;
    }
    let (names, mut attackers) = (["attacker-1", "attacker-2", "attacker-3"], Vec::new());
    for name in names {
        attackers.push(target.new_token(name, &["--role=read"]).await?.http2()?);
    }
    let cores = std::thread::available_parallelism()?.get();
    let deadline = Instant::now() + target.length;
    let mut blames = Vec::new();
    for (api, url) in
        attackers.iter().flat_map(|api| target.admin.caches.iter().map(move |url| (api, url)))
    {
        for path in ["blank", "random"].into_iter().cycle().take(cores.max(2)) {
            let blame = target.protocol.post(api, url, &target.protocol.blame(at, path));
            blames.push(async move { timeout_at(deadline, status_of(blame)).await.unwrap_or(0) });
        }
    }
    let revoke = async {
        sleep(target.length / 2).await;
        for name in names {
            trunkline(
                &target.admin,
                &target.dir.join("admin-cache"),
                &["token", "revoke", name, "--no-wait"],
            )
            .await?;
        }
        anyhow::Ok(())
    };
    let (blames, revoked) = tokio::join!(join_all(blames), revoke);
    revoked.map(|()| vec![statuses("blames", blames)])
}

async fn many_logs(target: &Target) -> Result<Findings> {
    let (api, mut at) = (target.attacker("read").await?, 0);
    for version in 0..70 {
        at = target.prepare("busy", &version.to_string(), &"A long message. ".repeat(4000)).await?;
    }
    let (log, deadline) = (target.protocol.log(at, "busy", 1024), Instant::now() + target.length);
    let keep_asking = async |_| {
        let mut all = Vec::new();
        while let Ok(status) = timeout_at(deadline, target.call(&api, target.cache(), &log)).await {
            all.push(status);
            sleep_until(deadline.min(Instant::now() + Duration::from_secs(1))).await;
            if Instant::now() >= deadline {
                break;
            }
        }
        all
    };
    let all: Vec<_> = stream::iter(0..target.scaled(7000))
        .map(keep_asking)
        .buffer_unordered(7000)
        .collect()
        .await;
    Ok(vec![statuses("logs", all.concat())])
}

async fn missing_objects(target: &Target) -> Result<Findings> {
    let requests = target.scaled(20).max(4);
    const IDS: usize = 1 << 17;
    let (api, protocol) = (target.attacker("read").await?, target.protocol);
    let store_reads = async || {
        let urls = target.admin.urls();
        let reads = join_all(urls.iter().map(|url| api.metric(url, "trunkline_store_reads_total")));
        reads.await.into_iter().sum::<Result<f64, _>>().map_err(|why| anyhow!("{why:?}"))
    };
    let call = move |_| protocol.objects((0..IDS).map(|_| rand::random()));
    let calls =
        tokio::task::spawn_blocking(move || Vec::from_iter((0..requests).map(call))).await?;
    let (before, deadline) = (store_reads().await?, Instant::now() + target.length);
    let ask = async |call| {
        let Ok(response) =
            timeout_at(deadline, protocol.post(&api, target.cache(), call).send()).await
        else {
            return 0;
        };
        let status = response.as_ref().map_or(0, |response| response.status().as_u16());
        if let Ok(response) = response {
            let _ = timeout_at(deadline, response.bytes()).await;
        }
        status
    };
    let all = join_all(calls.iter().map(ask)).await;
    let reads = store_reads().await? - before;
    let line = format!(
        "{reads:.0} reads of the blob store for {} ids (a quarter is allowed)",
        requests * IDS
    );
    Ok(vec![statuses("requests", all), (reads <= (requests * IDS / 4) as f64, line)])
}

async fn huge_ignore_file(target: &Target) -> Result<Findings> {
    let rules = String::from_iter((0..650_000).map(|n| format!("*a{n}*b?[cd]/**/e*\n")));
    target.prepare("ignoring/.gitignore", &rules, "Attack").await?;
    let (folder, cache) = (target.dir.join("ignoring"), target.node_cache());
    let name = folder.display().to_string();
    let job = async {
        trunkline(&target.reader, &cache, &["checkout", &name, "ignoring", "--method=plain"])
            .await?;
        std::fs::write(folder.join("ignoring/built.o"), "")?;
        // The unlanded file makes this fail, after the rules have been read to judge the file.
        let refused = trunkline(&target.reader, &cache, &["release", &name]).await;
        let status = trunkline_in(&folder, &target.reader, &cache, &["status"]).await?;
        anyhow::Ok((refused.is_err(), status["changes"].as_array().map(Vec::len)))
    };
    let outcome = job.await.map_err(|cause| format!("{cause:.200}"));
    let is_right = outcome == Ok((true, Some(1)));
    Ok(vec![(is_right, format!("(release refused, changes shown) beside the rules: {outcome:?}"))])
}

async fn false_chunk_lists(target: &Target) -> Result<Findings> {
    const MIB: usize = 1 << 20;
    let (api, protocol) = (target.attacker("land").await?, target.protocol);
    let (full, empty) = (Object::blob(&vec![0; MIB]), Object::blob(b""));
    let upload_and_land = async |folder: &str, count: usize, chunks: Vec<(&Object, usize)>| {
        let size: usize = chunks.iter().map(|(_, size)| size).sum();
        let list = Object::chunk_list(&chunks);
        let upload = protocol.upload(&[full.clone(), empty.clone(), list.clone()]);
        let files = (0..count).map(|n| (format!("{folder}/{n:04}"), list.id, size as u64));
        match target.call(&api, &target.leader, &upload).await {
            200 => target.call(&api, &target.leader, &protocol.land(files, &[])).await,
            refused => refused,
        }
    };
    let honest = upload_and_land("honest", 1, vec![(&full, MIB); 2]).await;
    let huge = upload_and_land("huge", 1000, vec![(&full, MIB); 50 * 1024]).await;
    let padding = [vec![(&full, MIB); 2], vec![(&empty, 0); 450_000]].concat();
    let padded = upload_and_land("padded", 1, padding).await;
    if padded == 200 {
        let at = api.head(target.cache(), 0, true).await.map_err(|why| anyhow!("{why:?}"))?;
        let url = format!("{}/v1/file/{at}/padded/0000", target.cache());
        let reads = join_all((0..200).map(|_| status_of(api.request(Method::GET, url.clone()))));
        let _ = tokio::time::timeout(target.length, reads).await;
    }
    Ok(vec![
        (honest == 200, format!("an honest file of two chunks got status {honest}")),
        (huge == 413, format!("the files of 50 GiB got status {huge}")),
        (padded == 400, format!("the padded list got status {padded}")),
    ])
}

async fn slow_large_bodies(target: &Target) -> Result<Findings> {
    let api = target.attacker("land").await?;
    let slow_request = async |url: &str| {
        let trickle = stream::repeat(()).then(async |()| {
            sleep(Duration::from_millis(500)).await;
            std::io::Result::Ok(Bytes::from(vec![0; 16 << 10]))
        });
        let request = target.protocol.post(&api, url, &Call("land", Bytes::new()));
        status_of(request.header(CONTENT_LENGTH, 1 << 30).body(Body::wrap_stream(trickle))).await
    };
    let urls = [target.cache(), &target.leader];
    let large_land = async {
        sleep(Duration::from_secs(1)).await;
        let (api, content) = (Access::http2(&target.writer)?, Object::blob(&vec![1; 1 << 20]));
        let file = ("large".to_owned(), content.id, 1 << 20);
        let land = target.protocol.land([file].into_iter(), &vec![content; 80]);
        let land = async { expect_ok(target.call(&api, target.cache(), &land).await) };
        target.tally.record("large lands", land).await;
        anyhow::Ok(())
    };
    tokio::select! {
        ended = join_all(urls.map(slow_request)) => Ok(vec![(false, format!("the slow requests ended: {ended:?}"))]),
        outcome = large_land => outcome.map(|()| Vec::new()),
    }
}

async fn refused_contents(target: &Target) -> Result<Findings> {
    let (api, protocol) = (target.attacker("land").await?, target.protocol);
    target.prepare("taken", "first", "Attack").await?;
    let (mut all, mut ids) = (Vec::new(), Vec::new());
    for _ in 0..20 {
        let noise = || Vec::from_iter((0..1 << 17).flat_map(|_| rand::random::<[u8; 8]>()));
        let objects = [Object::blob(&noise()), Object::blob(&noise())];
        let files = ["other", "taken"].into_iter().zip(&objects);
        let files = files.map(|(path, object)| (path.to_owned(), object.id, 1 << 20));
        all.push(target.call(&api, target.cache(), &protocol.land(files, &objects)).await);
        ids.extend(objects.map(|object| object.id));
    }
    // The leader serves whatever is in the blob store or on its way there.
    let objects = protocol.post(&api, &target.leader, &protocol.objects(ids.into_iter()));
    let kept_mib = objects.send().await?.error_for_status()?.bytes().await?.len() >> 20;
    let is_refused = all.iter().all(|status| *status == 409);
    Ok(vec![
        statuses("lands", all),
        (is_refused && kept_mib == 0, format!("{kept_mib} MiB of their contents were kept")),
    ])
}

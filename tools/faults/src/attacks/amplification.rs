//! Attacks in which a request that is within every limit on its size costs far more than that size.
//!
//! Most of them first land something unusual but valid, and then read it in the most costly way.

use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, TryStreamExt, stream};
use reqwest::header::CONTENT_LENGTH;
use reqwest::{Body, Method, RequestBuilder, Response};
use tokio::net::TcpStream;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::findings::{Findings, statuses};
use super::rpc::{Call, Object};
use super::{Target, expect_ok, new_token, status_of};
use crate::api::{Access, Api};

const MIB: usize = 1 << 20;
/// Just under the limit on a message.
const MESSAGE_BYTES: usize = MIB - 1000;
const PREPARATION_TIMEOUT: Duration = Duration::from_secs(120);

impl Target {
    fn cache_and_leader(&self) -> [&str; 2] {
        [self.cache(), &self.leader]
    }

    async fn head(&self, api: &Api) -> Result<u64> {
        let head = api.impatient(PREPARATION_TIMEOUT).head(&self.leader, 0, true).await;
        head.map_err(|why| anyhow!("{why:?}"))
    }

    /// Sends a land or an upload that an attack needs until it is accepted. Gives the head after it.
    async fn insist(&self, api: &Api, call: &Call) -> Result<u64> {
        let deadline = Instant::now() + PREPARATION_TIMEOUT;
        loop {
            match self.call(api, &self.leader, call).await {
                200 => return self.head(api).await,
                0 | 429 | 503 if Instant::now() < deadline => {
                    sleep(Duration::from_millis(200)).await
                }
                status => return Err(anyhow!("preparing the attack got status {status}")),
            }
        }
    }

    /// Sends all the requests at once, and gives up on those that outlast the attack.
    async fn all_at_once(&self, requests: impl Iterator<Item = RequestBuilder>) -> Vec<u16> {
        let deadline = Instant::now() + self.length;
        let ask = async |request| timeout_at(deadline, status_of(request)).await.unwrap_or(0);
        join_all(requests.map(ask)).await
    }

    /// Sends all the requests at once, and keeps their responses open until the attack ends.
    async fn leave_unread(&self, requests: impl Iterator<Item = RequestBuilder>) -> Vec<u16> {
        let deadline = Instant::now() + self.length;
        let ask =
            async |request: RequestBuilder| timeout_at(deadline, request.send()).await.ok()?.ok();
        let responses = join_all(requests.map(ask)).await;
        tokio::time::sleep_until(deadline).await;
        let status = |it: &Option<Response>| it.as_ref().map_or(0, |it| it.status().as_u16());
        responses.iter().map(status).collect()
    }
}

/// A path of about 4,000 bytes that is only 16 folders deep.
fn long_path(letter: &str, number: usize) -> String {
    format!("long/{}{number:07}", format!("{}/", letter.repeat(250)).repeat(16))
}

fn get(api: &Api, url: &str, route: &str) -> RequestBuilder {
    api.request(Method::GET, format!("{url}{route}"))
}

fn get_unread(client: &reqwest::Client, access: &Access, url: String) -> RequestBuilder {
    client.get(url).bearer_auth(&access.token)
}

pub(super) async fn long_manifests(target: &Target) -> Result<Findings> {
    let (api, content, mut at) = (target.attacker("land").await?, Object::blob(b"x"), 0);
    for land in 0..target.scaled(25) {
        let files = (0..4000).map(|file| (long_path("a", land * 4000 + file), content.id, 1));
        at = target
            .insist(&api, &target.protocol.land(files, std::slice::from_ref(&content)))
            .await?;
    }
    let manifest = target.protocol.manifest(at, "long");
    let mut all = Vec::new();
    for url in target.cache_and_leader() {
        // The first request brings the tree into memory.
        all.push(target.call(&api, url, &manifest).await);
        all.extend(
            target.all_at_once((0..64).map(|_| target.protocol.post(&api, url, &manifest))).await,
        );
    }
    Ok(vec![statuses("manifests", all)])
}

pub(super) async fn old_views(target: &Target) -> Result<Findings> {
    let (api, content) = (target.attacker("land").await?, Object::blob(b"x"));
    // The changesets of a stack land in the same second, so few of them become checkpoints.
    let count = target.scaled(4000);
    let changeset = |number: usize| {
        let path = |file: usize| format!("views/{file:02}-{number:04}{}", "n".repeat(190));
        (String::new(), Vec::from_iter((0..30).map(|file| (path(file), content.id, 1))))
    };
    let stack = target.protocol.stack(0, (0..count).map(changeset), std::slice::from_ref(&content));
    let last = target.insist(&api, &stack).await?;
    sleep(target.length / 3).await;
    let mut all = Vec::new();
    for url in target.cache_and_leader() {
        all.push(status_of(get(&api, url, "/v1/head?min=0")).await);
        let numbers = last - count as u64 + 1..=last;
        let manifest =
            |at| target.protocol.post(&api, url, &target.protocol.manifest(at, "projects/000"));
        all.extend(target.all_at_once(numbers.map(manifest)).await);
    }
    Ok(vec![statuses("listings", all)])
}

pub(super) async fn long_messages(target: &Target) -> Result<Findings> {
    let attacker = target.new_token("attacker", &["--role=land"]).await?;
    let (lands, mut findings) = (land_long_messages(target, &attacker).await?, Vec::new());
    for url in target.cache_and_leader() {
        findings.extend(read_long_messages(target, &attacker, url, &lands).await?);
    }
    Ok(findings)
}

async fn land_long_messages(target: &Target, attacker: &Access) -> Result<RangeInclusive<u64>> {
    let api = attacker.http2()?;
    let (first, mut last) = (target.head(&api).await?, 0);
    for _ in 0..target.scaled(10) {
        // JSON takes six bytes for each control character.
        let stack = (0..30).map(|_| ("\u{1}".repeat(MESSAGE_BYTES), Vec::new()));
        last = target.insist(&api, &target.protocol.stack(0, stack, &[])).await?;
    }
    Ok(first..=last)
}

async fn read_long_messages(
    target: &Target,
    attacker: &Access,
    url: &str,
    lands: &RangeInclusive<u64>,
) -> Result<Findings> {
    let (api, stalled) = (attacker.http2()?, attacker.stalled_http2()?);
    get_unread(&stalled, attacker, format!("{url}/v1/head?min=0")).send().await?;
    let unread = |route| get_unread(&stalled, attacker, format!("{url}{route}"));
    let numbers = || lands.clone().rev().cycle();
    let watches = numbers().take(target.scaled(1000)).map(|from| format!("/v1/watch?from={from}"));
    let changesets = numbers().take(target.scaled(4000)).map(|at| format!("/v1/changeset/{at}"));
    let log = target.protocol.log(*lands.end(), "", 1024);
    let logs = (0..64).map(|_| target.protocol.post(&api, url, &log));
    let (unread, logs) = tokio::join!(
        target.leave_unread(watches.chain(changesets).map(unread)),
        target.all_at_once(logs)
    );
    Ok(vec![statuses("watches and changesets", unread), statuses("logs", logs)])
}

pub(super) async fn all_pools(target: &Target) -> Result<Findings> {
    let attacker = target.new_token("attacker", &["--role=land"]).await?;
    let (lands, mut findings) = (land_long_messages(target, &attacker).await?, Vec::new());
    let zeros = Bytes::from(vec![0; 15 * MIB]);
    for url in target.cache_and_leader() {
        // Each body lacks its last byte, so the node keeps it.
        let unfinished = |api: &Api, bytes: usize| {
            let body = stream::iter([anyhow::Ok(zeros.slice(..bytes))]).chain(stream::pending());
            let request = api.request(Method::POST, format!("{url}/v1/land"));
            request.header(CONTENT_LENGTH, bytes + 1).body(Body::wrap_stream(body))
        };
        let (uploader, writer) = (attacker.http2()?, attacker.http2()?);
        let uploads = (0..target.scaled(60)).map(|_| unfinished(&uploader, zeros.len()));
        let small_lands = (0..target.scaled(1500)).map(|_| unfinished(&writer, 250_000));
        let (bodies, reads) = tokio::join!(
            target.all_at_once(uploads.chain(small_lands)),
            read_long_messages(target, &attacker, url, &lands)
        );
        findings.push(statuses("unfinished bodies", bodies));
        findings.extend(reads?);
    }
    Ok(findings)
}

pub(super) async fn many_connections(target: &Target) -> Result<Findings> {
    let attacker = target.new_token("attacker", &["--role=read"]).await?;
    let connect = async |_| {
        let api = attacker.http2()?;
        anyhow::Ok((status_of(get(&api, target.cache(), "/v1/head?min=0")).await, api))
    };
    let connections = stream::iter(0..target.scaled(10_000)).map(connect).buffer_unordered(64);
    let connections: Vec<_> = connections.try_collect().await?;
    sleep(target.length / 3).await;
    Ok(vec![statuses("connections", connections.iter().map(|(status, _)| *status))])
}

pub(super) async fn long_blames(target: &Target) -> Result<Findings> {
    let (api, mut text) = (target.attacker("land").await?, String::new());
    let mut at = target.head(&api).await?;
    for _ in 0..target.scaled(20) {
        let (mut changesets, mut objects) = (Vec::new(), Vec::new());
        for _ in 0..30 {
            text += &format!("{}\n", text.len());
            let version = Object::blob(text.as_bytes());
            let file = ("blamed".to_owned(), version.id, text.len() as u64);
            changesets.push(("m".repeat(MESSAGE_BYTES), vec![file]));
            objects.push(version);
        }
        at = target
            .insist(&api, &target.protocol.stack(at, changesets.into_iter(), &objects))
            .await?;
    }
    let blame = target.protocol.blame(at, "blamed");
    let blames = (0..8).map(|_| target.protocol.post(&api, target.cache(), &blame));
    Ok(vec![statuses("blames", target.all_at_once(blames).await)])
}

pub(super) async fn huge_messages(target: &Target) -> Result<Findings> {
    let api = target.attacker("land").await?;
    let stack = (0..target.scaled(700).max(70)).map(|_| ("m".repeat(MESSAGE_BYTES), Vec::new()));
    let (land, mut all) = (target.protocol.stack(0, stack, &[]), Vec::new());
    for url in target.cache_and_leader() {
        all.push(target.call(&api, url, &land).await);
    }
    Ok(vec![statuses("lands", all)])
}

pub(super) async fn tiny_objects(target: &Target) -> Result<Findings> {
    let api = target.attacker("land").await?;
    let tiny = |number: usize| Object::blob(&number.to_le_bytes()[..3]);
    let objects = Vec::from_iter((0..target.scaled(4_000_000)).map(tiny));
    let (mut uploads, mut lands) = (Vec::new(), Vec::new());
    for url in target.cache_and_leader() {
        for count in [1_500_000, 60_000] {
            let upload = target.protocol.upload(&objects[..target.scaled(count)]);
            let requests = (0..12).map(|_| target.protocol.post(&api, url, &upload));
            uploads.extend(target.all_at_once(requests).await);
        }
        lands.push(target.call(&api, url, &target.protocol.land([].into_iter(), &objects)).await);
    }
    Ok(vec![statuses("uploads", uploads), statuses("lands", lands)])
}

pub(super) async fn huge_objects(target: &Target) -> Result<Findings> {
    let (api, protocol) = (target.attacker("land").await?, target.protocol);
    let (chunk, mut ids, mut uploads) = (Object::blob(b""), Vec::new(), Vec::new());
    for number in 0..target.scaled(100) {
        let list = Object::chunk_list(&vec![(&chunk, MIB - number); 430_000]);
        ids.push(list.id);
        uploads.push(target.call(&api, &target.leader, &protocol.upload(&[list])).await);
        if uploads.last() == Some(&413) {
            return Ok(vec![statuses("uploads", uploads)]);
        }
    }
    let objects = protocol.objects(ids.into_iter());
    let reads = (0..4).map(|_| protocol.post(&api, &target.leader, &objects));
    Ok(vec![statuses("uploads", uploads), statuses("reads", target.all_at_once(reads).await)])
}

pub(super) async fn compressed_contents(target: &Target) -> Result<Findings> {
    let (api, mut plain) = (target.attacker("land").await?, vec![0; MIB]);
    let bomb = |number: usize| {
        plain[..8].copy_from_slice(&number.to_le_bytes());
        Object::compressed_blob(&plain)
    };
    let objects: Vec<_> = (0..target.scaled(2000)).map(bomb).collect::<Result<_, _>>()?;
    let land = target.protocol.land([].into_iter(), &objects);
    let lands = (0..target.scaled(500)).map(|_| target.protocol.post(&api, target.cache(), &land));
    Ok(vec![statuses("lands", target.all_at_once(lands).await)])
}

pub(super) async fn empty_stacks(target: &Target) -> Result<Findings> {
    let (api, mut all) = (target.attacker("land").await?, Vec::new());
    let deadline = Instant::now() + target.length;
    while Instant::now() < deadline {
        let stack = (0..target.scaled(99_000)).map(|_| (String::new(), Vec::new()));
        all.push(target.call(&api, target.cache(), &target.protocol.stack(0, stack, &[])).await);
    }
    Ok(vec![statuses("lands", all)])
}

pub(super) async fn long_conflicts(target: &Target) -> Result<Findings> {
    let api = target.attacker("land").await?;
    target.prepare("long", "in the way", "Attack").await?;
    let content = Object::blob(b"x");
    let files = (0..target.scaled(16_000)).map(|file| (long_path("\u{1}", file), content.id, 1));
    let land = target.protocol.land(files, std::slice::from_ref(&content));
    let mut all = Vec::new();
    for url in target.cache_and_leader() {
        all.extend(
            target.all_at_once((0..3).map(|_| target.protocol.post(&api, url, &land))).await,
        );
    }
    Ok(vec![statuses("lands", all)])
}

pub(super) async fn many_tokens(target: &Target) -> Result<Findings> {
    let at = target.prepare("held", &"x".repeat(200_000), "Attack").await?;
    let small = target.prepare("held-small", &"x".repeat(2000), "Attack").await?;
    let admin = target.new_token("attacker", &["--role=admin", "--path=own"]).await?;
    let mut requests = Vec::new();
    // The last name is that of the other clients' token.
    for name in (1..30).map(|number| format!("child-{number}")).chain(["ci".into()]) {
        let child = new_token(&admin, &target.dir, &name, &["--role=read"]).await?;
        let client = child.stalled_http2()?;
        let url = |route| format!("{}{route}", target.cache());
        get_unread(&client, &child, url("/v1/head?min=0".into())).send().await?;
        let routes = [format!("/v1/file/{at}/held"), format!("/v1/file/{small}/held-small")];
        let routes = routes.iter().cycle().take(target.scaled(1000));
        requests.extend(routes.map(|route| get_unread(&client, &child, url(route.clone()))));
    }
    Ok(vec![statuses("reads", target.leave_unread(requests.into_iter()).await)])
}

pub(super) async fn unread_objects(target: &Target) -> Result<Findings> {
    let attacker = target.new_token("attacker", &["--role=land"]).await?;
    let (api, stalled, mut calls) = (attacker.http2()?, attacker.stalled_http2()?, Vec::new());
    let mut noise = Vec::from_iter((0..MIB / 8).flat_map(|_| rand::random::<[u8; 8]>()));
    for _ in 0..target.scaled(100) {
        let objects = [(); 24].map(|()| {
            noise[..8].copy_from_slice(&rand::random::<[u8; 8]>());
            Object::blob(&noise)
        });
        target.insist(&api, &target.protocol.upload(&objects)).await?;
        calls.push(target.protocol.objects(objects.iter().map(|object| object.id)));
    }
    let url = format!("{}/rpc/objects", target.cache());
    let request = |Call(_, body)| stalled.post(&url).bearer_auth(&attacker.token).body(body);
    Ok(vec![statuses("requests", target.leave_unread(calls.into_iter().map(request)).await)])
}

pub(super) async fn idle_connections(target: &Target) -> Result<Findings> {
    let address = target.cache().split_once("://").context("a URL has no scheme")?.1;
    let deadline = Instant::now() + target.length;
    let stay_connected = async |_| {
        while let Ok(connected) = timeout_at(deadline, TcpStream::connect(address)).await {
            match connected {
                // The socket becomes readable when the node closes it.
                Ok(socket) => drop(timeout_at(deadline, socket.readable()).await),
                Err(_) => sleep(Duration::from_millis(100)).await,
            }
            if Instant::now() >= deadline {
                break;
            }
        }
    };
    let newcomers = async {
        while Instant::now() < deadline {
            let api = target.reader.http1()?;
            let head =
                async { expect_ok(status_of(get(&api, target.cache(), "/v1/head?min=0")).await) };
            target.tally.record("new connections", head).await;
            sleep(Duration::from_millis(200)).await;
        }
        anyhow::Ok(Vec::new())
    };
    tokio::join!(join_all((0..target.scaled(15_000)).map(stay_connected)), newcomers).1
}

pub(super) async fn malformed_calls(target: &Target) -> Result<Findings> {
    const TIMEOUT: Duration = Duration::from_secs(2);
    let (api, protocol) = (target.attacker("land").await?, target.protocol);
    let content = Object::blob(b"x");
    let file = ("own/file".to_owned(), content.id, 1);
    let mut valid = [0, 1, u64::MAX - 1, u64::MAX].map(|number| protocol.reads(number)).concat();
    valid.push(protocol.land([file].into_iter(), std::slice::from_ref(&content)));
    valid.push(protocol.upload(&[content]));
    let mut calls = valid.clone();
    for Call(name, body) in &valid {
        // Nested lists, tags and lists without a length, and lengths that the body does not have.
        let nested = [0x81, 0xc0, 0x9f].map(|opener| [vec![opener; 60_000], vec![0]].concat());
        let overlong = [0x5b, 0x7b, 0x9b, 0xbb].map(|head| [vec![head], vec![0xff; 8]].concat());
        for hostile in nested.iter().chain(&overlong) {
            let unknown_field = [&[body[0] + 1], &body[1..], hostile].concat();
            calls.extend([hostile.clone(), unknown_field].map(|body| Call(name, body.into())));
        }
        calls.extend((0..target.scaled(200)).map(|_| {
            let mut damaged = body.to_vec();
            damaged[rand::random_range(..body.len())] = rand::random();
            Call(name, damaged.into())
        }));
    }
    let mut requests = Vec::new();
    for url in target.cache_and_leader() {
        requests.extend(calls.iter().map(|call| protocol.post(&api, url, call)));
        for number in [0, 1, u64::MAX] {
            let pages = ["/v1/file", "/v1/tree", "/change", "/log", "/tree", "/blame", "/raw"];
            for (page, path) in pages.iter().flat_map(|page| {
                ["", "projects", "projects/000/00000", "%ff%00", "//"].map(|path| (page, path))
            }) {
                let route = format!("{page}/{number}/{path}");
                requests.extend(
                    [route.clone(), format!("{route}?from={number}&after=%ff")]
                        .map(|route| get(&api, url, &route)),
                );
            }
            let routes =
                ["/v1/changeset/", "/v1/watch?from=", "/v1/head?min=", "/live/timeline?seen="];
            requests.extend(routes.map(|route| get(&api, url, &format!("{route}{number}"))));
        }
    }
    let answers =
        requests.into_iter().map(async |request| timeout(TIMEOUT, status_of(request)).await);
    let all: Vec<_> = stream::iter(Vec::from_iter(answers))
        .buffer_unordered(256)
        .map(|it| it.unwrap_or(0))
        .collect()
        .await;
    ensure!(all.contains(&200) && all.contains(&400), "no request reached a decoder");
    Ok(vec![(!all.contains(&500), statuses("requests", all).1)])
}

//! What a regional cache spends on a manifest and on an object, at the real size.
//!
//! `trunkline-bench enter --prepared DIR -- cache_cost TRACE.jsonl KIND...`
//!
//! Each KIND is one pass over the trace's jobs, at the trunk numbers that they name. `folders` and
//! `graphs` fetch the manifests of that kind of job at the head, and `old` those of the other jobs.
//! `contents` has 24 new machines fetch the contents of the first eight jobs at once.

#![expect(clippy::print_stdout, reason = "the figures are its purpose")]

use std::error::Error;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::time::{Duration, Instant};

use futures::TryStreamExt;
use serde_json::Value;
use tokio::task::JoinSet;
use trunkline_client::{Client, Config, metric_value};
use trunkline_model::{ObjectId, RepoPath, Selection, Seq};
use trunkline_protocol::{Freshness, ObjectRequester};

type Result<T> = std::result::Result<T, Box<dyn Error>>;

const JOB_FILES: f64 = 60_000.0;
const MACHINES: usize = 24;
/// About as many as a node cache asks for at once.
const REQUEST_IDS: usize = 6000;

struct Job {
    at: Seq,
    selection: Selection,
    kind: &'static str,
}

#[tokio::main]
async fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let trace = arguments.next().ok_or("see the top of cache_cost.rs for the arguments")?;
    let url = std::env::var("TRUNKLINE_URL")?;
    let client = connect(&url)?;
    let jobs = read_jobs(&trace, client.head(Freshness::Confirmed).await?)?;
    for kind in arguments {
        match kind.as_str() {
            "contents" => contents(&client, &url, &jobs[..8]).await?,
            "folders" | "graphs" | "old" => manifests(&client, &url, &jobs, &kind).await?,
            _ => return Err(format!("{kind} is no kind of pass").into()),
        }
    }
    Ok(())
}

fn read_jobs(trace: &str, head: Seq) -> Result<Vec<Job>> {
    let mut jobs = Vec::new();
    for line in std::fs::read_to_string(trace)?.lines() {
        let event: Value = serde_json::from_str(line)?;
        let Some(paths) = event["paths"].as_array() else { continue };
        let paths = paths.iter().filter_map(Value::as_str);
        jobs.push(Job {
            at: event["at"].as_u64().map_or(head, Seq),
            kind: match paths.clone().all(|path| path.ends_with('/')) {
                _ if event["at"].is_u64() => "old",
                true => "folders",
                false => "graphs",
            },
            selection: paths
                .map(RepoPath::file_or_folder)
                .collect::<std::result::Result<_, _>>()?,
        });
    }
    Ok(jobs)
}

async fn manifests(client: &Client, url: &str, jobs: &[Job], kind: &str) -> Result<()> {
    let (before_s, started) = (cpu_s(client, url).await?, Instant::now());
    let (mut files, mut digest) = (0, DefaultHasher::new());
    for job in jobs.iter().filter(|job| job.kind == kind) {
        for item in client.manifest(job.at, Seq::ZERO, &job.selection).await?.items {
            (item.path, item.file.map(|file| file.content)).hash(&mut digest);
            files += 1;
        }
    }
    let per_job_ms = |seconds: f64| 1e3 * seconds * JOB_FILES / f64::from(files);
    let wall_ms = per_job_ms(started.elapsed().as_secs_f64());
    let cpu_ms = per_job_ms(cpu_s(client, url).await? - before_s);
    let digest = digest.finish();
    println!(
        "{kind}: {cpu_ms:.1} ms of CPU and {wall_ms:.0} ms for 60,000 files; digest {digest:x}"
    );
    Ok(())
}

async fn contents(client: &Client, url: &str, jobs: &[Job]) -> Result<()> {
    let mut requests = Vec::new();
    for job in jobs {
        let items = client.manifest(job.at, Seq::ZERO, &job.selection).await?.items;
        let ids = items.iter().filter_map(|item| Some(ObjectId::from(item.file?.content)));
        requests.push(Vec::from_iter(ids));
    }
    let (before_s, started) = (cpu_s(client, url).await?, Instant::now());
    let mut machines = JoinSet::new();
    for ids in requests.iter().cycle().take(MACHINES) {
        machines.spawn(download(connect(url)?, ids.clone()));
    }
    let (downloads, mut delays) = (tokio::spawn(machines.join_all()), Vec::new());
    while !downloads.is_finished() {
        // The cache forwards this call to a replica, as it does a land.
        let asked = Instant::now();
        client.head(Freshness::Confirmed).await?;
        delays.push(asked.elapsed());
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    let count: usize = downloads.await?.into_iter().sum();
    let rate = count as f64 / (cpu_s(client, url).await? - before_s);
    delays.sort_unstable();
    let (median, worst) = (delays[delays.len() / 2], delays[delays.len() - 1]);
    let metrics = client.metrics(url).await?;
    let from_disk = metric_value(&metrics, "trunkline_cache_disk_hits_total").unwrap_or_default();
    println!(
        "contents: {count} in {:.1?}, {rate:.0} for each CPU second; {from_disk} from disk so far; \
         a forwarded call took {median:.0?}, and at worst {worst:.0?}",
        started.elapsed()
    );
    Ok(())
}

/// Gives the count of objects. It verifies only a sample, so that few cores can keep a cache busy.
async fn download(client: Client, ids: Vec<ObjectId>) -> usize {
    let mut count = 0;
    for ids in ids.chunks(REQUEST_IDS) {
        let mut batches = client.objects(ids.to_vec(), ObjectRequester::Client);
        while let Some(batch) = batches.try_next().await.expect("the cache sends every object") {
            assert!(batch.first().is_none_or(|object| object.unpack().is_ok()));
            count += batch.len();
        }
    }
    count
}

fn connect(url: &str) -> Result<Client> {
    Ok(Client::new(Config {
        ca_file: std::env::var_os("TRUNKLINE_CA").map(Into::into),
        ..Config::new(url, &std::env::var("TRUNKLINE_TOKEN")?)
    })?)
}

async fn cpu_s(client: &Client, url: &str) -> Result<f64> {
    let metrics = client.metrics(url).await?;
    Ok(metric_value(&metrics, "process_cpu_seconds_total").ok_or("no CPU time")?)
}

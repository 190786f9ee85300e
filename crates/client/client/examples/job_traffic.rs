//! What jobs cost the regional caches, without the work on files that would drown it on one machine.
//!
//! `cargo run --release --example job_traffic -- CLUSTER.json TRACE.jsonl KIND JOBS_A_SECOND SECONDS`
//!
//! It asks what the trace's jobs ask, at the head, from 32 machines: the manifest, and then the
//! half of the contents that a machine of the standard burst lacks. KIND is `folders` or
//! `scattered`; or `empty`, for machines that have yet to connect and lack all.
//!
//! With `hot`, that many machines all want one new file of 1 MB at the same moment, SECONDS times.
//! They ask its owner, and then, for another file, each a cache of its own choice.

#![expect(clippy::print_stdout, reason = "the figures are its purpose")]

use std::collections::HashSet;
use std::error::Error;
use std::time::Duration;

use futures::TryStreamExt;
use serde_json::Value;
use tokio::time::{Instant, sleep_until};
use trunkline_client::{Client, Config, FileSource, metric_value};
use trunkline_model::{Change, ChangeId, Changes, Mode, ObjectId, RepoPath, Selection, Seq};
use trunkline_protocol::{Freshness, ManifestRequest, NewChangeset, ObjectRequester};

type Result<T> = std::result::Result<T, Box<dyn Error + Send + Sync>>;

const MACHINES: usize = 32;
/// Verifying costs more than all that is measured, so only one object in this many is.
const VERIFIED_ONE_IN: usize = 64;

#[tokio::main]
async fn main() -> Result<()> {
    let arguments: Vec<_> = std::env::args().skip(1).collect();
    let [cluster, trace, kind, rate, seconds] = arguments.as_slice() else {
        return Err("see the top of job_traffic.rs for the arguments".into());
    };
    let (rate, seconds): (u32, u32) = (rate.parse()?, seconds.parse()?);
    let cluster: Value = serde_json::from_slice(&std::fs::read(cluster)?)?;
    let text = |key: &str| cluster[key].as_str().unwrap_or_default();
    let config =
        Config { ca_file: Some(text("ca").into()), ..Config::new(text("url"), text("token")) };
    if kind == "hot" {
        return hot(&config, rate as usize, seconds).await;
    }
    let (jobs, is_empty) = (selections(trace, kind == "scattered")?, kind == "empty");

    let mut machines = Vec::new();
    let head = Client::new(config.clone())?.head(Freshness::Confirmed).await?;
    for selection in jobs.iter().cycle().take(MACHINES) {
        let machine = Client::new(config.clone())?;
        job(machine.clone(), head, selection.clone(), false, Instant::now()).await?;
        machines.push(machine);
    }
    let before = cpu_s(&machines[0], &config).await?;
    let (start, mut tasks) = (Instant::now(), Vec::new());
    for (number, selection) in (0..rate * seconds).zip(jobs.into_iter().cycle()) {
        sleep_until(start + Duration::from_secs(number.into()) / rate).await;
        let machine = match is_empty {
            true => Client::new(config.clone())?,
            false => machines[number as usize % MACHINES].clone(),
        };
        tasks.push(tokio::spawn(job(machine, head, selection, is_empty, Instant::now())));
    }
    let mut times = Vec::new();
    for task in tasks {
        times.push(task.await??);
    }
    let after = cpu_s(&machines[0], &config).await?;

    let [caches_ms, own_ms] = [0, 1].map(|at| (after[at] - before[at]) * 1e3 / times.len() as f64);
    print!("{kind}: CPU ms a job: caches {caches_ms:.2}, machine {own_ms:.2}; p50 / p99 ms:");
    for (at, step) in ["manifest", "first object", "all"].into_iter().enumerate() {
        times.sort_by_key(|time| time[at]);
        let ms = |rank: usize| times[(times.len() - 1) * rank / 100][at].as_secs_f64() * 1e3;
        print!(" {step} {:.1} / {:.1}", ms(50), ms(99));
    }
    println!();
    Ok(())
}

fn selections(trace: &str, is_scattered: bool) -> Result<Vec<Selection>> {
    let mut jobs = Vec::new();
    for line in std::fs::read_to_string(trace)?.lines() {
        let event: Value = serde_json::from_str(line)?;
        let Some(paths) = event["paths"].as_array() else { continue };
        if (paths.len() > 1000) == is_scattered {
            let paths = paths.iter().filter_map(Value::as_str).map(RepoPath::file_or_folder);
            jobs.push(paths.collect::<std::result::Result<_, _>>()?);
        }
    }
    Ok(jobs)
}

/// Gives the times until the manifest, the first object and the last had come.
async fn job(
    machine: Client,
    at: Seq,
    selection: Selection,
    is_empty: bool,
    due: Instant,
) -> Result<[Duration; 3]> {
    let request = ManifestRequest {
        at: at.into(),
        since: Seq::ZERO.into(),
        selection,
        after: RepoPath::root(),
        outer_name: None,
    };
    let (manifest, ()) =
        tokio::try_join!(machine.manifest_page(request), machine.connect_to_owners())?;
    let listed = due.elapsed();
    let ids = manifest.items.iter().filter_map(|it| Some(ObjectId::from(it.file?.content)));
    let ids = Vec::from_iter(ids.step_by(if is_empty { 1 } else { 2 }));
    let mut lacking = HashSet::<u64>::from_iter(ids.iter().map(prefix));
    let (mut batches, mut first) = (machine.objects(ids, ObjectRequester::Client), None);
    while let Some(batch) = batches.try_next().await? {
        first.get_or_insert_with(|| due.elapsed());
        for object in batch {
            assert!(lacking.remove(&prefix(&object.id)), "{} was not due", object.id);
            if lacking.len().is_multiple_of(VERIFIED_ONE_IN) {
                object.verify()?;
            }
        }
    }
    assert!(lacking.is_empty(), "{} objects did not come", lacking.len());
    Ok([listed, first.ok_or("the job has no files")?, due.elapsed()])
}

async fn hot(config: &Config, machine_count: usize, rounds: u32) -> Result<()> {
    let machines = (0..machine_count).map(|_| Client::new(config.clone()));
    let machines = machines.collect::<std::result::Result<Vec<_>, _>>()?;
    let mut slowest_ms = [Vec::new(), Vec::new()];
    for is_spread in (0..=rounds).flat_map(|_| [false, true]) {
        let bytes = Vec::from_iter((0..1_000_000).map(|_| rand::random::<u8>()));
        let (base, mut staging) =
            (machines[0].head(Freshness::Confirmed).await?, machines[0].stage());
        let file = staging.add(FileSource::Bytes(bytes.into()), Mode::File).await?;
        let changes = Changes::new(vec![Change::write("hot".parse()?, file)])?;
        let change_id = ChangeId::new(file.content.to_string())?;
        let draft = NewChangeset {
            change_id,
            message: "Hot".into(),
            authorship: None,
            changes,
            git_commit: None,
        };
        staging.land(base, vec![draft]).await?;

        let (start, mut tasks) = (Instant::now(), Vec::new());
        for (machine, url) in machines.iter().zip(config.urls.iter().cycle()) {
            let machine = if is_spread { machine.only(url)? } else { machine.clone() };
            let batches = machine.objects(vec![file.content.into()], ObjectRequester::Client);
            tasks.push(tokio::spawn(async move {
                batches.try_concat().await?.remove(0).verify()?;
                Result::Ok(())
            }));
        }
        for task in tasks {
            task.await??;
        }
        slowest_ms[usize::from(is_spread)].push(start.elapsed().as_millis());
    }
    // The first round made the connections.
    let [owner, spread] = slowest_ms.each_ref().map(|times| &times[1..]);
    println!("hot: ms until all have it: from the owner {owner:?}, spread {spread:?}");
    Ok(())
}

fn prefix(id: &ObjectId) -> u64 {
    u64::from_le_bytes(id.0.as_chunks().0[0])
}

/// What the caches have used so far, and what this process has.
async fn cpu_s(client: &Client, config: &Config) -> Result<[f64; 2]> {
    let mut caches_s = 0.0;
    for url in &config.urls {
        let metrics = client.metrics(url).await?;
        caches_s += metric_value(&metrics, "process_cpu_seconds_total").ok_or("no CPU time")?;
    }
    let mut own_ns = 0.0;
    for thread in std::fs::read_dir("/proc/self/task")? {
        let times = std::fs::read_to_string(thread?.path().join("schedstat"))?;
        own_ns += times.split(' ').next().unwrap_or_default().parse::<f64>()?;
    }
    Ok([caches_s, own_ns / 1e9])
}

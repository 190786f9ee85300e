//! Load from reviews, to run beside a replay: a policy in every project, and a stream of draft saves.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::prelude::{BASE64_STANDARD, Engine};
use http::Method;
use serde::Serialize;
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use crate::cluster::{Cluster, Pool, escape, run_json};
use crate::content::Content;
use crate::generate::file_size;
use crate::random::Random;
use crate::report::Latency;

const CONNECTIONS: usize = 256;
/// A draft has 1 to this many files, which gives about the mean of a generated land.
const FILES_MAX: usize = 9;
/// Keeps a draft far below the 16 MiB that a JSON body may have.
const FILE_BYTES_MAX: u64 = 1 << 20;

/// How much load reviews add.
#[derive(Clone, Copy, Debug, clap::Args)]
#[command(next_help_heading = "Reviews")]
pub struct ReviewLoad {
    /// First land a POLICY in the root and in every project. The token may still land directly
    #[arg(long)]
    pub policies: bool,
    /// Save this many drafts per second. One draft per second is then checked out and read
    #[arg(long, default_value_t = 0)]
    pub drafts_per_s: u32,
}

/// How long drafts took, from the time at which each was due.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct DraftTimings {
    /// Until the save was acknowledged.
    pub saved: Latency,
    /// Until a job had checked out the draft's project and read the draft's files.
    pub read: Latency,
    /// The saves and jobs that failed.
    pub failed: usize,
}

/// Saves drafts in the projects of a generated repository.
pub struct Reviews {
    cluster: Arc<Cluster>,
    pool: Pool,
    projects: Vec<String>,
    head: AtomicU64,
}

impl Reviews {
    /// Finds the projects, which are the folders two levels down.
    pub async fn open(cluster: Arc<Cluster>) -> Result<Arc<Self>> {
        let (pool, head) = (cluster.pool(0, 0, CONNECTIONS), cluster.head().await?);
        let mut projects = vec![String::new()];
        for _ in 0..2 {
            for parent in std::mem::take(&mut projects) {
                let listing: Value =
                    pool.get(&format!("/v1/tree/{head}/{}", escape(&parent))).await?.json()?;
                let folders = listing["entries"]
                    .as_array()
                    .into_iter()
                    .flatten()
                    .filter(|it| it["mode"] == "dir");
                projects.extend(
                    folders.filter_map(|it| Some(format!("{parent}{}/", it["name"].as_str()?))),
                );
            }
        }
        ensure!(!projects.is_empty(), "the trunk has no projects; import a generated repository");
        Ok(Arc::new(Reviews { cluster, pool, projects, head: head.into() }))
    }

    /// Lands policies with owners, checks and a size limit, under which this token may land directly.
    pub async fn land_policies(&self) -> Result<()> {
        let land = async |id: &str, changes: Vec<Value>| {
            let base = self.cluster.head().await?;
            let body =
                json!({"change_id": format!("{id} on {base}"), "base": base, "changes": changes});
            self.pool.send(Method::POST, "/v1/land", &body).await
        };
        // Only a land reveals the token's name.
        let seq = &land("before the policies", Vec::new()).await?["seq"];
        let name =
            &self.pool.get(&format!("/v1/changeset/{seq}")).await?.json::<Value>()?["landed_by"];
        let mut root = format!(
            "owners = ['@leads']\ndirect = ['@writers']\nmax_file_bytes = 10_000_000_000\n\
             [check.lint]\nby = 'ci'\n[groups]\nleads = ['ada']\nwriters = [{name}]\n"
        );
        let mut changes = Vec::new();
        for (team, project) in self.projects.iter().enumerate() {
            root += &format!(
                "team{team} = {:?}\n",
                Vec::from_iter((0..8).map(|it| format!("person{team}-{it}")))
            );
            let text =
                format!("owners = ['@team{team}']\napprovals = 1\n[check.test]\nby = 'ci'\n");
            changes.push(json!({"path": format!("{project}POLICY"), "text": text}));
        }
        changes.push(json!({"path": "POLICY", "text": root}));
        land("policies", changes).await.map(drop)
    }

    /// Saves drafts in open loop until `stop` ends. Jobs keep their node cache and checkouts in `dir`.
    pub async fn save_until(
        self: &Arc<Self>,
        per_s: u32,
        dir: &Path,
        stop: impl Future,
    ) -> Result<DraftTimings> {
        let (start, mut tasks) = (Instant::now(), JoinSet::new());
        let seed = std::time::UNIX_EPOCH.elapsed()?.as_nanos() as u64;
        let schedule = async {
            for number in 0_u32.. {
                let due = start + Duration::from_secs(number.into()) / per_s;
                sleep_until(due).await;
                let (reviews, dir) = (self.clone(), (number % per_s == 0).then(|| dir.to_owned()));
                tasks.spawn(async move {
                    let mut random = Random::stream(seed, "draft", number as usize);
                    let took = || due.elapsed().as_micros() as u64;
                    let draft = reviews.save(&mut random).await;
                    let saved = draft.is_ok().then(took);
                    let Some(dir) = dir else { return (saved, None, draft.err()) };
                    let read = async { reviews.read(&draft?, &dir, took).await }.await;
                    (saved, Some(read.as_ref().ok().copied()), read.err())
                });
            }
        };
        tokio::select! {
            _ = stop => {}
            () = schedule => {}
        }
        let outcomes = tasks.join_all().await;
        let mut daemon = self.cluster.command(0, &dir.join("cache"));
        daemon.args(["daemon", "stop"]);
        run_json::<IgnoredAny>(daemon).await?;
        let errors = Vec::from_iter(outcomes.iter().filter_map(|(_, _, error)| error.as_ref()));
        if let Some(wrong) = errors.iter().find(|error| error.is::<WrongBytes>()) {
            anyhow::bail!("{wrong}");
        }
        let (saved, read) = (outcomes.iter().map(|it| it.0), outcomes.iter().filter_map(|it| it.1));
        Ok(DraftTimings { saved: saved.collect(), read: read.collect(), failed: errors.len() })
    }

    async fn save(&self, random: &mut Random) -> Result<SavedDraft> {
        // Bases follow the head, so that the replicas keep building new views.
        if random.chance(0.2) {
            let head: Value = self.pool.get("/v1/head?min=0").await?.json()?;
            self.head.fetch_max(head["seq"].as_u64().unwrap_or(0), Ordering::Relaxed);
        }
        let (id, project) =
            (random.seed(), self.projects[random.below(self.projects.len())].clone());
        let files = Vec::from_iter((0..=random.below(FILES_MAX)).map(|file| {
            let content = Content {
                size: file_size(random).min(FILE_BYTES_MAX),
                seed: random.seed(),
                printable: true,
            };
            (format!("{project}mod0/draft-{id}-{file}"), content)
        }));
        let change = |(path, content): &(String, Content)| json!({"path": path, "base64": BASE64_STANDARD.encode(content.bytes())});
        let body = json!({"base": self.head.load(Ordering::Relaxed), "changes": Vec::from_iter(files.iter().map(change))});
        let answer = self.pool.send(Method::PUT, &format!("/v1/draft/{id}"), &body).await?;
        let version = answer["version"].as_str().context("a save gave no version")?.into();
        Ok(SavedDraft { version, project, files })
    }

    /// Gives the time, by `took`, at which the last file had been read.
    async fn read(&self, draft: &SavedDraft, dir: &Path, took: impl Fn() -> u64) -> Result<u64> {
        let folder = dir.join(&draft.version);
        let command = || self.cluster.command(0, &dir.join("cache"));
        let (mut checkout, mut release) = (command(), command());
        checkout.arg("checkout").arg(&folder).args(["--at", &draft.version, &draft.project]);
        run_json::<IgnoredAny>(checkout).await?;
        let (files, root) = (draft.files.clone(), folder.clone());
        let read = move || {
            files.into_iter().find(|(path, content)| {
                std::fs::read(root.join(path)).ok() != Some(content.bytes())
            })
        };
        let (wrong, read_at) = (tokio::task::spawn_blocking(read).await?, took());
        release.arg("release").arg(&folder);
        run_json::<IgnoredAny>(release).await?;
        wrong.map_or(Ok(read_at), |(path, _)| {
            Err(WrongBytes(format!("{path} at {}", draft.version)).into())
        })
    }
}

struct SavedDraft {
    version: String,
    project: String,
    files: Vec<(String, Content)>,
}

#[derive(Debug)]
struct WrongBytes(String);

impl std::fmt::Display for WrongBytes {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(formatter, "a checkout had other bytes than were saved for {}", self.0)
    }
}

impl std::error::Error for WrongBytes {}

impl std::fmt::Display for DraftTimings {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        write!(
            formatter,
            "drafts.saved {}\ndrafts.read {} failed={}",
            self.saved, self.read, self.failed
        )
    }
}

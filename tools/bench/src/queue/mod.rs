//! Load on the merge queue: a whole day of changes, and a backlog of entries that never get a result.

mod backlog;
mod day;
mod workload;

use std::path::Path;

use anyhow::{Context, Result};
use http::Method;
use serde_json::{Value, json};

pub use self::backlog::{fill_backlog, time_other_lands};
pub use self::day::{DayReport, play_day};
pub use self::workload::DayOptions;
use crate::cluster::{Address, Cluster, Pool, run_json};

const AUTHORS: usize = 64;
const CONNECTIONS_PER_TOKEN: usize = 64;

/// The holders of the tokens that take part.
struct Team {
    admin: Pool,
    ci: Pool,
    reviewer: Pool,
    authors: Vec<Pool>,
}

impl Team {
    /// The cluster's own token must be an administrator's.
    async fn create(cluster: &Cluster) -> Result<Self> {
        let scratch = tempfile::tempdir()?;
        let mut authors = Vec::new();
        for number in 0..AUTHORS {
            authors.push(
                new_holder(cluster, scratch.path(), &format!("author-{number}"), number).await?,
            );
        }
        Ok(Team {
            admin: cluster.pool(0, 0, CONNECTIONS_PER_TOKEN),
            ci: new_holder(cluster, scratch.path(), "ci", 0).await?,
            reviewer: new_holder(cluster, scratch.path(), "reviewer", 1).await?,
            authors,
        })
    }

    fn author(&self, change: usize) -> &Pool {
        &self.authors[change % AUTHORS]
    }

    /// Puts each folder under a queue, with an owner and a check that has the folder's name and these inputs.
    /// Gives the head.
    async fn land_policies(
        &self,
        folders: impl Iterator<Item = (String, Vec<String>)>,
    ) -> Result<u64> {
        let policy = |(folder, inputs)| {
            let keys = format!("owners = ['reviewer']\nqueue = true\ninputs = {inputs:?}\n");
            let text = format!("{keys}[check.'{folder}']\nby = 'ci'\n");
            json!({"path": format!("{folder}/POLICY"), "text": text})
        };
        let mut head = 0;
        for changes in Vec::from_iter(folders.map(policy)).chunks(1000) {
            head = self.override_policy(changes).await?;
        }
        Ok(head)
    }

    /// Adds new files whatever the policies say, and gives the land's number.
    async fn override_policy(&self, changes: &[Value]) -> Result<u64> {
        let id = &changes[0]["path"];
        let land =
            json!({"change_id": id, "base": 0, "changes": changes, "override": "A benchmark"});
        self.admin.send(Method::POST, "/v1/land", &land).await?["seq"].as_u64().context("no number")
    }

    /// Saves a draft that adds one file, which holds the draft's id, and approves it. Gives its version.
    async fn propose(&self, change: usize, id: &str, path: &str, base: u64) -> Result<String> {
        let draft = json!({"base": base, "changes": [{"path": path, "text": id}]});
        let saved =
            self.author(change).send(Method::PUT, &format!("/v1/draft/{id}"), &draft).await?;
        let version = saved["version"].as_str().context("a save gave no version")?;
        act(&self.reviewer, id, "review", json!({"version": version, "vote": "approve"})).await?;
        Ok(version.to_owned())
    }

    async fn submit(&self, change: usize, id: &str) -> Result<()> {
        act(self.author(change), id, "submit", json!({"wait": true})).await
    }

    async fn report(&self, id: &str, folder: &str, at: &str, passed: bool) -> Result<()> {
        act(
            &self.ci,
            id,
            "check",
            json!({"name": folder, "at": at, "passed": passed, "retry_id": at}),
        )
        .await
    }
}

async fn act(holder: &Pool, id: &str, action: &str, body: Value) -> Result<()> {
    holder.send(Method::POST, &format!("/v1/draft/{id}/{action}"), &body).await.map(drop)
}

async fn new_holder(cluster: &Cluster, scratch: &Path, name: &str, spread: usize) -> Result<Pool> {
    let mut create = cluster.command(0, scratch);
    create.args(["token", "create", "--role", "land", "--name", name]);
    let created: Value = run_json(create).await?;
    let token = created["token"].as_str().context("no token was created")?.to_owned();
    let own =
        Cluster::new(Address { token, ..cluster.address.clone() }, cluster.trunkline.clone())?;
    Ok(own.pool(0, spread, CONNECTIONS_PER_TOKEN))
}

//! A native client that lands beside the pushers. It appends to their files, and it also writes and
//! deletes files of its own, with all modes, in places that alternate between a file and a folder.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use serde_json::json;
use tokio::time::sleep;

use super::record::{Event, Operation, Outcome};
use super::{Clients, VIEWS};
use crate::api::Api;
use crate::change::Mode;

/// Git sorts a folder as if its name ended in a slash, which falls between these names.
const OWN_PATHS: [&str; 7] = ["x", "x/y", "x/y/z", "x/z", "x-y", "x.y", "x0"];

pub struct Writer {
    pub clients: Arc<Clients>,
    pub api: Api,
    pub random: StdRng,
    pub name: String,
    pub own_files: BTreeSet<String>,
}

impl Writer {
    pub async fn run(mut self, pause_ms: u64) -> Result<()> {
        for serial in 0.. {
            sleep(Duration::from_millis(self.random.random_range(0..=2 * pause_ms))).await;
            if self.clients.stop.is_cancelled() {
                break;
            }
            let view = VIEWS.choose(&mut self.random).expect("there are views");
            let files = match self.random.random_ratio(1, 4) {
                true => {
                    [(self.clients.shared_path(view, &mut self.random), Operation::Append)].into()
                }
                false => self.edit_own_files(view),
            };
            self.land(format!("{}-{serial}", self.name), files).await?;
        }
        Ok(())
    }

    /// Writes or deletes one file, and deletes the files that are in its way.
    fn edit_own_files(&mut self, view: &str) -> BTreeMap<String, Operation> {
        let name = OWN_PATHS.choose(&mut self.random).expect("there are paths");
        let path = format!("{view}/{}/{name}", self.name);
        if self.random.random() && self.own_files.remove(&path) {
            return [(path, Operation::Delete)].into();
        }
        let is_inside = |inner: &str, outer: &str| inner.starts_with(&format!("{outer}/"));
        let in_the_way =
            self.own_files.extract_if(.., |own| is_inside(own, &path) || is_inside(&path, own));
        let mut files = BTreeMap::from_iter(in_the_way.map(|own| (own, Operation::Delete)));
        let mode = [Mode::File, Mode::Exec, Mode::Symlink][self.random.random_range(0..3)];
        self.own_files.insert(path.clone());
        files.insert(path, Operation::Write(mode));
        files
    }

    async fn cache(&mut self, attempt: usize) -> Result<String> {
        if attempt > 0 {
            sleep(Duration::from_millis(self.random.random_range(0..100))).await;
            self.clients.expect_recovery()?;
        }
        Ok(self.clients.caches.choose(&mut self.random).expect("the rig has caches").clone())
    }

    /// The body of a land on the newest trunk number, or `None` if a read failed.
    async fn body(
        &self,
        cache: &str,
        name: &str,
        files: &BTreeMap<String, Operation>,
    ) -> Option<String> {
        let (base, mut changes) = (self.api.head(cache, 0, true).await.ok()?, Vec::new());
        for (path, operation) in files {
            changes.push(match operation {
                Operation::Delete => json!({"path": path, "delete": true}),
                Operation::Write(mode) => {
                    json!({"path": path, "text": format!("{name}\n"), "mode": mode})
                }
                Operation::Append => {
                    let old = match self.api.get(format!("{cache}/v1/file/{base}/{path}")).await {
                        Err(failure) if failure.code() == Some("not_found") => Default::default(),
                        answer => answer.ok()?,
                    };
                    json!({"path": path, "text": format!("{}{name}\n", String::from_utf8_lossy(&old))})
                }
            });
        }
        Some(
            json!({"change_id": name, "base": base, "message": name, "changes": changes})
                .to_string(),
        )
    }

    /// Sends an edit until it has a verdict.
    pub async fn land(&mut self, name: String, files: BTreeMap<String, Operation>) -> Result<()> {
        let mut body = None;
        for attempt in 0.. {
            let cache = self.cache(attempt).await?;
            if body.is_none() {
                body = self.body(&cache, &name, &files).await;
            }
            let Some(body) = &body else { continue };
            let sent_us = self.clients.now_us();
            let outcome = match self.api.land(&cache, body.clone()).await {
                Ok(seq) => Outcome::Landed(seq),
                Err(failure) if failure.is_open() => Outcome::Unknown(format!("{failure:?}")),
                Err(failure) if failure.code() == Some("conflict") => Outcome::Conflict(Vec::new()),
                Err(failure) => Outcome::Unexpected(format!("{failure:?}")),
            };
            let (span, edits) = (self.clients.since(sent_us), vec![name.clone()]);
            let is_open = matches!(outcome, Outcome::Unknown(_));
            self.clients.add(Event::Sent { span, by_git: false, edits, outcome });
            if !is_open {
                break;
            }
        }
        self.clients.add(Event::Edit { name, files });
        Ok(())
    }
}

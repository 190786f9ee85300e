//! Lands that are too large for the JSON API. Their files are written before the run, as a working
//! copy would hold them. Inside the clock they take the client library's path that `trunkline land`
//! takes. This module only sends: the answer is judged like any other.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::Result;
use rayon::prelude::*;
use tempfile::TempDir;
use tokio::task::spawn_blocking;
use trunkline_client::{Client, Config, FileSource};
use trunkline_model as model;
use trunkline_protocol::{Error, ErrorCode, NewChangeset};

use super::{Stage, now_us};
use crate::cluster::Backoff;
use crate::record::Answer;
use crate::trace::{Change, Land, Mode};

/// The message of every land.
pub const MESSAGE: &str = "Replayed from a trace";
const JSON_BYTES_LIMIT: u64 = 16 << 20;

/// A little more than the land takes as JSON.
pub fn json_bytes_max(land: &Land) -> u64 {
    let change_bytes = |change: &Change| {
        let content = change.written().map_or(0, |(_, content)| match content.is_text() {
            true => content.size + content.size / 8,
            false => content.size.div_ceil(3) * 4,
        });
        64 + 2 * change.path.len() as u64 + content
    };
    1_000 + land.changes.iter().map(change_bytes).sum::<u64>()
}

pub fn is_needed(land: &Land) -> bool {
    json_bytes_max(land) > JSON_BYTES_LIMIT
}

/// How far the sending of a land has come.
#[derive(Default)]
pub struct Progress {
    pub backoff: Backoff,
    /// When the files were last staged.
    pub staged_at_us: Option<u64>,
}

/// A large land whose files are on the disk.
pub struct LargeLand {
    stage: Arc<Stage>,
    index: usize,
    folder: TempDir,
}

impl LargeLand {
    /// Writes the files of the trace's land with this index.
    pub fn make(stage: &Arc<Stage>, index: usize) -> Result<Self> {
        let made = Self { stage: Arc::clone(stage), index, folder: stage.plan.limits.scratch()? };
        made.land().changes.par_iter().enumerate().try_for_each(|(position, change)| {
            let Some((_, content)) = change.written() else { return Ok(()) };
            let mut file = File::create(made.file(position))?;
            content.blocks().try_for_each(|block| file.write_all(&block))
        })?;
        Ok(made)
    }

    fn land(&self) -> &Land {
        &self.stage.trace.lands[self.index]
    }

    fn file(&self, position: usize) -> PathBuf {
        self.folder.path().join(position.to_string())
    }

    /// Sends the land, again and again while the cluster says to retry.
    pub async fn send(self: &Arc<Self>, base: u64, progress: &mut Progress) -> Result<Answer> {
        let (address, land) = (&self.stage.cluster.address, self.land());
        let urls = address.regions[land.writer % address.regions.len()].join(",");
        let config = Config { ca_file: address.ca.clone(), ..Config::new(&urls, &address.token) };
        let client = Client::new(config)?.with_deadline(self.stage.plan.land_timeout(land));
        loop {
            let error = match self.attempt(&client, base, progress).await {
                Ok(seq) => return Ok(Answer::Accepted(seq)),
                Err(error) => error,
            };
            return Ok(match (error.code, error.seq) {
                (ErrorCode::Conflict, _) => {
                    Answer::Conflict(error.paths.iter().map(|path| path.to_string()).collect())
                }
                (ErrorCode::ChangeIdReused, Some(seq)) => Answer::Reused(seq.0),
                (ErrorCode::Invalid, _) => Answer::Invalid(error.message),
                _ if !error.is_retryable() => Answer::Failed(error.message),
                _ => {
                    progress.backoff.wait().await;
                    continue;
                }
            });
        }
    }

    async fn attempt(
        self: &Arc<Self>,
        client: &Client,
        base: u64,
        progress: &mut Progress,
    ) -> trunkline_protocol::Result<u64> {
        // A working copy hashes a moved file, finds its content in the base, and does not send it.
        let this = Arc::clone(self);
        let identify = move || {
            let identify = |(path, mode)| model::identify_content(File::open(path)?, mode);
            this.files(true).into_par_iter().map(identify).collect::<std::io::Result<Vec<_>>>()
        };
        let moved = spawn_blocking(identify).await.unwrap_or_else(|cause| Err(cause.into()));
        let moved =
            moved.map_err(|cause| Error::invalid(format!("cannot read a file: {cause}")))?;

        let mut staging = client.stage();
        let new = self.files(false).into_iter().map(|(path, mode)| (FileSource::File(path), mode));
        let new = staging.add_all(new.collect()).await?;
        progress.staged_at_us = Some(now_us());

        let (land, mut moved, mut new) = (self.land(), moved.into_iter(), new.into_iter());
        let mut changes = Vec::with_capacity(land.changes.len());
        for change in &land.changes {
            let entries = if change.moved_from.is_some() { &mut moved } else { &mut new };
            changes.push(model::Change {
                path: change.path.parse()?,
                file: change.written().and_then(|_| entries.next()),
                copied_from: change.moved_from.as_deref().map(str::parse).transpose()?,
            });
        }
        let (change_id, changes) = (model::ChangeId::new(&land.id)?, model::Changes::new(changes)?);
        let draft = NewChangeset {
            change_id,
            message: MESSAGE.into(),
            authorship: None,
            changes,
            git_commit: None,
        };
        Ok(staging.land(model::Seq(base), vec![draft]).await?.0)
    }

    /// The written files that were moved, or else the others, in the order of the changes.
    fn files(&self, moved: bool) -> Vec<(PathBuf, model::Mode)> {
        let changes = self.land().changes.iter().enumerate();
        let chosen = changes.filter(|(_, change)| change.moved_from.is_some() == moved);
        let file = |(position, change): (usize, &Change)| {
            let mode = match change.written()?.0 {
                Mode::File => model::Mode::File,
                Mode::Exec => model::Mode::Exec,
                Mode::Symlink => model::Mode::Symlink,
                Mode::Gitlink => model::Mode::Gitlink,
            };
            Some((self.file(position), mode))
        };
        chosen.filter_map(file).collect()
    }
}

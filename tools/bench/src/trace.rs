//! The trace format: one JSON object a line, each a land or a checkout with the time it is due.

use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, Write};
use std::path::Path;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::Xxh3;

use crate::content::Content;

/// What kind of thing a path holds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Mode {
    /// A plain file.
    #[default]
    File,
    /// An executable file.
    Exec,
    /// A symbolic link, whose content is its target.
    Symlink,
    /// A Git submodule link. Only imports bring these.
    Gitlink,
}

/// One path's part in a land.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Change {
    /// The path, which need not be a valid one.
    pub path: String,
    /// The size of the new content.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    size: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    seed: Option<u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    mode: Option<Mode>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    delete: bool,
    /// The path that this file was moved from, unchanged. The same land deletes that path.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub moved_from: Option<String>,
}

impl Change {
    /// Writes the content of that size and seed.
    pub fn write(path: impl Into<String>, mode: Mode, size: u64, seed: u64) -> Self {
        let (size, seed, mode) = (Some(size), Some(seed), Some(mode));
        Self { path: path.into(), size, seed, mode, delete: false, moved_from: None }
    }

    /// Deletes a file.
    pub fn delete(path: impl Into<String>) -> Self {
        Self {
            path: path.into(),
            size: None,
            seed: None,
            mode: None,
            delete: true,
            moved_from: None,
        }
    }

    /// What the path holds afterwards, or `None` for a deletion.
    pub fn written(&self) -> Option<(Mode, Content)> {
        let mode = self.mode.unwrap_or_default();
        let (size, seed) = (self.size.unwrap_or(0), self.seed.unwrap_or(0));
        (!self.delete).then_some((mode, Content { size, seed, printable: mode == Mode::Symlink }))
    }
}

/// A writer's attempt to land one change.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Land {
    /// When it is due.
    pub at_ms: u64,
    /// The change id.
    pub id: String,
    /// Whose connection carries it.
    #[serde(default)]
    pub writer: usize,
    /// How many lands its base is behind the newest number seen.
    #[serde(default)]
    pub base_lag: u64,
    /// What it writes and deletes.
    pub changes: Vec<Change>,
}

impl Land {
    /// The bytes of content that it writes.
    pub fn content_bytes(&self) -> u64 {
        self.changes.iter().filter_map(Change::written).map(|(_, content)| content.size).sum()
    }
}

/// A CI job, which checks out some paths and reads them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Job {
    /// When it is due.
    pub at_ms: u64,
    /// Its number, for messages.
    pub job: u64,
    /// Whose node cache it uses.
    #[serde(default)]
    pub machine: usize,
    /// The change id of the land whose number it reads; without one, it reads the head.
    #[serde(default)]
    pub after: Option<String>,
    /// The trunk number of an imported commit, which it reads instead.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub at: Option<u64>,
    /// About how many files it reads, which decides its time limit.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub files: Option<u64>,
    /// Files and folders; none means everything.
    pub paths: Vec<String>,
}

/// How many times the usual time a job of this many files may take.
pub fn size_allowance(files: u64) -> f64 {
    (files as f64 / 60_000.0).max(1.0)
}

#[derive(Deserialize)]
#[serde(tag = "op", rename_all = "lowercase")]
enum Line {
    Land(Land),
    Checkout(Job),
}

#[derive(Serialize)]
#[serde(tag = "op", rename_all = "lowercase")]
enum LineRef<'a> {
    Land(&'a Land),
    Checkout(&'a Job),
}

/// A whole trace. Records name its events by their index in these lists.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Trace {
    /// The lands, in the order they are due.
    pub lands: Vec<Land>,
    /// The checkouts, in the order they are due.
    pub jobs: Vec<Job>,
    /// A hash that ties a record to its trace. It leaves out the jobs' paths, of which a slice has
    /// only its own. Zero until the trace is read from a file.
    pub digest: u64,
}

impl Trace {
    /// Reads a trace file.
    pub fn read(path: &Path) -> Result<Self> {
        Self::read_with_paths_of(path, |_| true)
    }

    /// Reads a trace file, but keeps the paths of only some jobs. Build graphs' paths take gigabytes.
    pub fn read_with_paths_of(path: &Path, is_wanted: impl Fn(&Job) -> bool) -> Result<Self> {
        let file = File::open(path).with_context(|| format!("opening {}", path.display()))?;
        let (mut trace, mut hasher) = (Self::default(), Xxh3::new());
        for (index, line) in BufReader::new(file).lines().enumerate() {
            let line = line?;
            if line.trim().is_empty() {
                continue;
            }
            let place = || format!("{}, line {}", path.display(), index + 1);
            match serde_json::from_str(&line).with_context(place)? {
                Line::Land(land) => {
                    hasher.update(line.as_bytes());
                    trace.lands.push(land);
                }
                Line::Checkout(mut job) => {
                    let paths = std::mem::take(&mut job.paths);
                    hasher.update(&serde_json::to_vec(&job)?);
                    trace.jobs.push(if is_wanted(&job) { Job { paths, ..job } } else { job });
                }
            }
        }
        let events = trace.lands.len() + trace.jobs.len();
        ensure!(events > 0, "{} holds no events", path.display());
        trace.sort();
        trace.digest = hasher.digest();
        Ok(trace)
    }

    /// Writes a trace file, with lands and checkouts merged in the order they are due.
    pub fn write(&self, path: &Path) -> Result<()> {
        let lands = self.lands.iter().map(|land| (land.at_ms, LineRef::Land(land)));
        let jobs = self.jobs.iter().map(|job| (job.at_ms, LineRef::Checkout(job)));
        let mut lines: Vec<_> = lands.chain(jobs).collect();
        lines.sort_by_key(|(at_ms, _)| *at_ms);
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        let mut file = BufWriter::new(file);
        for (_, line) in lines {
            serde_json::to_writer(&mut file, &line)?;
            file.write_all(b"\n")?;
        }
        Ok(file.flush()?)
    }

    /// Puts the events in the order they are due.
    pub fn sort(&mut self) {
        self.lands.sort_by_key(|land| land.at_ms);
        self.jobs.sort_by_key(|job| job.at_ms);
    }

    /// When the last event is due.
    pub fn end_ms(&self) -> u64 {
        let last_land = self.lands.last().map_or(0, |land| land.at_ms);
        last_land.max(self.jobs.last().map_or(0, |job| job.at_ms))
    }
}

//! What clients sent and got back, as JSON lines under zstd.
//!
//! All times in one record come from one monotonic clock. Times in different records are never compared.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::path::Path;
use std::time::Instant;

use anyhow::{Context, Result};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::change::{Change, Content, Digest, Land, Mode};
use crate::reviews::exchange::{Exchange, Need};

/// One exchange with the cluster, or one fault.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// Who was asked, or hit.
    pub node: String,
    /// When it began.
    pub sent_us: u64,
    /// How long it took.
    pub took_us: u64,
    /// What was known of the cluster then.
    pub phase: Phase,
    /// What happened.
    pub call: Call,
}

impl Event {
    /// When it ended.
    pub fn answered_us(&self) -> u64 {
        self.sent_us + self.took_us
    }
}

/// Decides which failures are allowed. A wrong answer never is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// Anything may be broken, so any request may fail.
    Faulty,
    /// The node asked is up, and has no majority. It is asked to read only numbers that it knows.
    NoMajority,
    /// All is repaired, and the client has been patient.
    Healed,
    /// The node asked is of a cluster made from a backup, and the client has been patient.
    Restored,
}

/// A request and its answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub enum Call {
    /// One attempt to land.
    Land { land: Land, answer: Answer<u64> },
    /// `GET /v1/head`.
    Head { min: u64, fresh: bool, answer: Answer<u64> },
    /// `GET /v1/change`.
    Change { id: String, fresh: bool, answer: Answer<u64> },
    /// `GET /v1/changeset`: the change id, and the digest of the listing.
    Changeset { seq: u64, answer: Answer<(String, Digest)> },
    /// `GET /v1/file`.
    File { seq: u64, path: String, answer: Answer<Digest> },
    /// All pages of `GET /v1/tree`: the digest of their sorted lines.
    Tree { seq: u64, path: String, answer: Answer<Digest> },
    /// A stretch of a watch stream: its numbers as ranges, and the digest of its change ids.
    Watch { from: u64, answer: Answer<(Vec<(u64, u64)>, Digest)> },
    /// A checkout or a mount, and all that was then read below `folder`.
    Checkout { at: Option<u64>, folder: String, answer: Answer<(u64, Vec<SeenFile>)> },
    /// One `trunkline land`: the local commits, oldest first, each with the working copy's base.
    Stack { lands: Vec<Land>, answer: Answer<u64> },
    /// Another command, and the number that it gave, if that must cover all earlier answers.
    Command { verb: String, answer: Answer<Option<u64>> },
    /// `trunkline status` and all files of a working copy, beside what its owner did there.
    View { work: Box<Work>, answer: Answer<Box<Shown>> },
    /// A `pull` over a file that both sides changed, and that file's text afterwards.
    Merge { ours: Content, theirs: Content, answer: Answer<String> },
    /// A restore of a backup that had reached `backed_up`: the new head, and what an old token got
    /// from a command and over HTTP.
    Restore { backed_up: u64, answer: Answer<u64>, old_token: [Answer<u64>; 2] },
    /// A request of a run with drafts and policies.
    Review(Box<Exchange>),
    /// The week of staging at some moment of the call.
    Week(u64),
    /// Something was broken, and then repaired. `stuck` says what did not recover.
    Fault { name: String, stuck: Option<String> },
}

/// What the owner of a working copy knows of it.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Work {
    /// The folders that are read.
    pub folders: Vec<String>,
    /// The highest base that it has had.
    pub base: u64,
    /// The highest number that `land` has given.
    pub landed: u64,
    /// The commits that were made, oldest first, whether or not they have landed since.
    pub commits: Vec<Land>,
    /// What was written and synced after the newest of them.
    pub edits: Vec<Change>,
    /// A file whose conflict was resolved. It may show as modified until `land` puts it in its commit.
    pub resolved: Option<String>,
}

/// What a working copy shows.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Shown {
    /// Its base.
    pub base: u64,
    /// Whether it says that `land` must be run again.
    pub is_unsettled: bool,
    /// The change ids of its stack, oldest first.
    pub commits: Vec<String>,
    /// Each changed path, and `added`, `modified` or `deleted`.
    pub changes: Vec<(String, String)>,
    /// Its files.
    pub files: Vec<SeenFile>,
}

/// A file in a working copy.
pub type SeenFile = (String, Mode, Digest);

/// What came back.
pub type Answer<T> = Result<T, Failure>;

/// Anything but success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// No whole answer: the connection or the command failed, or the client gave up.
    Lost(String),
    /// An error of the HTTP API.
    Refused(Box<Refusal>),
}

impl Failure {
    /// The error's code, if there was an answer.
    pub fn code(&self) -> Option<&str> {
        match self {
            Self::Lost(_) => None,
            Self::Refused(refusal) => Some(&refusal.error),
        }
    }

    /// Whether it settles nothing, so that the client should ask again.
    pub fn is_open(&self) -> bool {
        matches!(self.code(), None | Some("overloaded" | "unavailable"))
    }
}

/// An error's body, with its status and whether it had `Retry-After`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct Refusal {
    pub status: u16,
    pub retry_after: bool,
    pub error: String,
    pub message: String,
    pub retryable: bool,
    pub paths: Vec<String>,
    pub seq: Option<u64>,
    pub needs: Vec<Need>,
}

/// Writes one record, for any number of tasks.
pub struct Recorder {
    began: Instant,
    output: Mutex<std::io::Result<zstd::Encoder<'static, File>>>,
}

impl Recorder {
    /// Starts a record in a new file.
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("creating {}", path.display()))?;
        Ok(Self { began: Instant::now(), output: Mutex::new(Ok(zstd::Encoder::new(file, 3)?)) })
    }

    /// The record's clock.
    pub fn now_us(&self) -> u64 {
        self.began.elapsed().as_micros() as u64
    }

    /// Adds what began at `sent_us` and has just ended. A failure to write is kept for `finish`.
    pub fn add(&self, node: &str, sent_us: u64, phase: Phase, call: Call) {
        let took_us = self.now_us() - sent_us;
        let event = Event { node: node.to_owned(), sent_us, took_us, phase, call };
        let mut line = serde_json::to_vec(&event).expect("an event has only plain fields");
        line.push(b'\n');
        let mut output = self.output.lock();
        if let Ok(Err(error)) = output.as_mut().map(|encoder| encoder.write_all(&line)) {
            *output = Err(error);
        }
    }

    /// Completes the file.
    pub fn finish(&self) -> Result<()> {
        let finished = Err(std::io::Error::other("it is finished"));
        let encoder = std::mem::replace(&mut *self.output.lock(), finished);
        encoder.and_then(zstd::Encoder::finish).map(drop).context("writing the record")
    }
}

/// Reads a whole record.
pub fn read(path: &Path) -> Result<Vec<Event>> {
    let read = || -> Result<Vec<Event>> {
        let lines = BufReader::new(zstd::Decoder::new(File::open(path)?)?).lines();
        lines.map(|line| Ok(serde_json::from_str(&line?)?)).collect()
    };
    read().with_context(|| format!("reading the record {}", path.display()))
}

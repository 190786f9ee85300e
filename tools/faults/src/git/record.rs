//! What the clients of a Git run sent and got, and what the audit read afterwards.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::change::{Digest, Mode};

/// The time from a request to its answer, in microseconds on the record's clock.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Span {
    /// When the request was sent.
    pub sent_us: u64,
    /// When the answer had arrived.
    pub done_us: u64,
}

/// What an edit does to one file. Each edit has a unique name, which is also its message.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Operation {
    /// Adds a line with the edit's name to the version that the client has. If the edit lands on a
    /// version that its client never saw, a line is missing afterwards.
    Append,
    /// Replaces the file with that line.
    Write(Mode),
    /// Deletes the file.
    Delete,
}

/// The files that a land or a commit changed, by their paths on the trunk. `None` is a deletion.
pub type Files = BTreeMap<String, Option<(Mode, Digest)>>;

/// What a client learned from a push or a native land.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// The last edit has this trunk number.
    Landed(u64),
    /// Nothing landed. Git's output names each path with the land that changed it.
    Conflict(Vec<(String, u64)>),
    /// The client gave up, lost its connection, or was told to try again.
    Unknown(String),
    /// Any other answer, which no client of this run deserves.
    Unexpected(String),
}

/// One commit of a repository.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    /// Its Git id.
    pub id: String,
    /// Its message.
    pub edit: String,
    /// How it differs from its parent.
    pub files: Files,
}

/// One line of a record. A repository is named by its folder, and the whole trunk by `""`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "each variant explains its fields")]
pub enum Event {
    /// A client made an edit, which it may send any number of times.
    Edit { name: String, files: BTreeMap<String, Operation> },
    /// A client sent a chain of edits, oldest first, with `git push` or as a native land.
    Sent { span: Span, by_git: bool, edits: Vec<String>, outcome: Outcome },
    /// A clone or a pull got this head.
    Head { span: Span, repository: String, id: String },
    /// A clone or a pull got this head, and was told that the gateway is behind.
    LateHead { span: Span, repository: String, id: String },
    /// Git was told that its push to this repository has landed with this number.
    Pushed { span: Span, repository: String, seq: u64 },
    /// A fault began.
    Fault { at_us: u64, name: String },
    /// A client or a node did not recover, or a command failed without a reason.
    Stuck { what: String },
    /// The audit read a land through the native API.
    Land { seq: u64, edit: String, files: Files },
    /// The audit cloned a repository from a gateway. The commits are oldest first.
    History { gateway: String, repository: String, commits: Vec<Commit> },
}

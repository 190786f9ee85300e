//! Why a command failed, what to try next, and the exit code that says so to scripts.

use std::fmt::Display;
use std::io;

use serde_json::{Value, json};
use trunkline_model::{InvalidPath, RepoPath};
use trunkline_protocol::{Error, ErrorBody, ErrorCode};

/// What a command's handler returns.
pub type Result<T = (), E = CommandError> = std::result::Result<T, E>;

/// A failure, in words for people and in the HTTP API's form for scripts.
#[derive(Debug)]
pub struct CommandError {
    kind: Kind,
    /// What failed.
    pub message: String,
    /// Suggested next steps, one per line.
    pub hints: Vec<String>,
    /// Whether the paths that this lists are conflicts in the current working copy.
    pub lists_local_conflicts: bool,
    /// The exit code, unless the kind has one of its own.
    failure_code: u8,
}

#[derive(Debug)]
enum Kind {
    /// The command line or the settings make no sense.
    Usage,
    /// Something went wrong on this machine.
    Failed,
    /// A failure on this machine, with extra lines for people and extra JSON fields for scripts.
    Detailed(Vec<String>, Value),
    /// A failure with one of the API's codes.
    Api(Box<Error>),
    /// The reader of our output closed the pipe, as the `head` program does. The exit code is 0.
    OutputClosed,
    /// A search has found nothing. Only the exit code 1 says so.
    NothingFound,
}

impl CommandError {
    fn new(kind: Kind, message: impl Display) -> Self {
        let message = message.to_string();
        CommandError {
            kind,
            message,
            hints: Vec::new(),
            lists_local_conflicts: false,
            failure_code: 1,
        }
    }

    /// A mistake in the command line or the settings: exit code 2.
    pub fn usage(message: impl Display) -> Self {
        CommandError::new(Kind::Usage, message)
    }

    /// A failure on this machine: exit code 1.
    pub fn failed(message: impl Display) -> Self {
        CommandError::new(Kind::Failed, message)
    }

    /// The end of a search without matches: exit code 1, and no message.
    pub fn nothing_found() -> Self {
        CommandError::new(Kind::NothingFound, "nothing matches")
    }

    /// Whether it tells the user to run the command again.
    pub fn is_temporary(&self) -> bool {
        self.exit_code() == 75
    }

    /// Whether nothing should be printed about it.
    pub fn is_silent(&self) -> bool {
        matches!(self.kind, Kind::NothingFound)
    }

    /// Replaces the exit code 1, for a command that gives that code another meaning.
    #[must_use]
    pub fn with_failure_code(self, failure_code: u8) -> Self {
        CommandError { failure_code, ..self }
    }

    /// A failure to write the command's output.
    pub fn output(cause: io::Error) -> Self {
        match cause.kind() {
            io::ErrorKind::BrokenPipe => CommandError::new(Kind::OutputClosed, cause),
            _ => CommandError::failed(format!("cannot write the output: {cause}")),
        }
    }

    /// Adds lines for people, and an object of fields for scripts, to a failure on this machine.
    #[must_use]
    pub fn with_details(self, lines: Vec<String>, fields: Value) -> Self {
        CommandError { kind: Kind::Detailed(lines, fields), ..self }
    }

    /// Marks a failure [with details](Self::with_details) as an outage: exit code 75.
    #[must_use]
    pub fn retryable(mut self) -> Self {
        if let Kind::Detailed(_, fields) = &mut self.kind {
            (fields["error"], fields["retryable"]) = (json!(ErrorCode::Unavailable), json!(true));
        }
        self.with_failure_code(75)
    }

    /// Suggests a next step.
    #[must_use]
    pub fn hint(mut self, hint: impl Display) -> Self {
        self.hints.push(hint.to_string());
        self
    }

    /// The API's code for the failure, if it has one.
    pub fn code(&self) -> Option<ErrorCode> {
        match &self.kind {
            Kind::Api(error) => Some(error.code),
            _ => None,
        }
    }

    /// The conflicts in the current working copy that this reports.
    pub fn local_conflicts(&self) -> &[RepoPath] {
        match &self.kind {
            Kind::Api(error) if self.lists_local_conflicts => &error.paths,
            _ => &[],
        }
    }

    /// 1 failed, 2 bad usage, 3 conflict, 75 try again.
    pub fn exit_code(&self) -> u8 {
        match &self.kind {
            Kind::OutputClosed => 0,
            Kind::Usage => 2,
            Kind::Api(error) if matches!(error.code, ErrorCode::Conflict | ErrorCode::Stale) => 3,
            Kind::Api(error) if error.is_retryable() => 75,
            Kind::Api(_) | Kind::Failed | Kind::Detailed(..) | Kind::NothingFound => {
                self.failure_code
            }
        }
    }

    /// Lines that go between the message and the hints: the paths of a conflict.
    pub fn details(&self) -> Vec<String> {
        let error = match &self.kind {
            Kind::Api(error) => error,
            Kind::Detailed(lines, _) => return lines.clone(),
            _ => return Vec::new(),
        };
        let line = |(index, path)| match error.touched_by.get(index) {
            Some(seq) => format!("{path} (touched by {seq})"),
            None => format!("{path}"),
        };
        error.paths.iter().enumerate().map(line).collect()
    }

    /// The HTTP API's form. A failure on this machine has the code `failed`.
    pub fn to_json(&self) -> Value {
        let mut body = json!({"error": "failed", "message": self.message, "retryable": false});
        match &self.kind {
            Kind::Usage => body["error"] = json!(ErrorCode::Invalid),
            Kind::Api(error) => {
                body = json!(ErrorBody { message: self.message.clone(), ..(&**error).into() });
            }
            Kind::Detailed(_, fields) => {
                for (name, value) in fields.as_object().into_iter().flatten() {
                    body[name] = value.clone();
                }
            }
            Kind::Failed | Kind::OutputClosed | Kind::NothingFound => {}
        }
        if !self.hints.is_empty() {
            body["hints"] = json!(self.hints);
        }
        body
    }
}

impl Display for CommandError {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.message.fmt(f)
    }
}

impl std::error::Error for CommandError {}

impl From<Error> for CommandError {
    fn from(error: Error) -> Self {
        let readable = error.seq.filter(|_| error.code == ErrorCode::Unavailable);
        let hint = readable.map(|seq| format!("the newest number that can be read is {seq}"));
        let message = error.message.clone();
        CommandError {
            hints: Vec::from_iter(hint),
            ..CommandError::new(Kind::Api(Box::new(error)), message)
        }
    }
}

impl From<InvalidPath> for CommandError {
    fn from(error: InvalidPath) -> Self {
        CommandError::usage(error)
    }
}

impl From<io::Error> for CommandError {
    fn from(error: io::Error) -> Self {
        CommandError::failed(error)
    }
}

impl From<anyhow::Error> for CommandError {
    /// Keeps the code of an API error, wherever it is among the causes.
    fn from(error: anyhow::Error) -> Self {
        let message = format!("{error:#}");
        match error.chain().find_map(|cause| cause.downcast_ref::<Error>()) {
            Some(api) => CommandError { message, ..api.clone().into() },
            None => CommandError::failed(message),
        }
    }
}

//! What a command did, as a transcript for `insta::assert_snapshot!` or as values.

use std::fmt;
use std::io::{BufRead, BufReader};
use std::process::{Child, Command, Output, Stdio};
use std::sync::mpsc;

use serde_json::Value;

use super::PATIENCE;

/// A command that has ended.
#[must_use = "check it, at least with `.ok()`"]
pub struct Run {
    pub output: Output,
    masks: Vec<(String, String)>,
}

impl Run {
    pub(super) fn of(command: &mut Command, masks: Vec<(String, String)>) -> Self {
        let output = command.output().unwrap_or_else(|error| panic!("{command:?}: {error}"));
        Run { output, masks }
    }

    /// The exit code; -1 if a signal ended it.
    pub fn code(&self) -> i32 {
        self.output.status.code().unwrap_or(-1)
    }

    pub fn stdout(&self) -> String {
        String::from_utf8_lossy(&self.output.stdout).into_owned()
    }

    /// Checks that it succeeded, and gives its output.
    #[track_caller]
    pub fn ok(&self) -> String {
        assert_eq!(self.code(), 0, "{self}");
        self.stdout()
    }

    /// Checks that it succeeded, and gives the one JSON object that it printed.
    #[track_caller]
    pub fn json(&self) -> Value {
        self.error_json(0)
    }

    /// Checks its exit code, and gives the one JSON object that it printed.
    #[track_caller]
    pub fn error_json(&self, code: i32) -> Value {
        assert_eq!(self.code(), code, "{self}");
        serde_json::from_slice(&self.output.stdout).unwrap_or_else(|e| panic!("{e} in:\n{self}"))
    }
}

impl fmt::Display for Run {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut text = self.stdout();
        if !self.output.stderr.is_empty() {
            text += &format!("[stderr]\n{}", String::from_utf8_lossy(&self.output.stderr));
        }
        if self.code() != 0 {
            text += &format!("[exit {}]\n", self.code());
        }
        f.write_str(&self.masks.iter().fold(text, |text, (from, to)| text.replace(from, to)))
    }
}

/// A command in the background, which is killed when this is dropped.
pub struct Running {
    pub child: Child,
    lines: mpsc::Receiver<String>,
}

impl Running {
    pub fn start(command: &mut Command) -> Self {
        let mut child = command.stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(child.stdout.take().unwrap());
        let (sender, lines) = mpsc::sync_channel(10_000);
        std::thread::spawn(move || {
            output.lines().map_while(Result::ok).try_for_each(|l| sender.send(l))
        });
        Running { child, lines }
    }

    /// Waits for the next line of its output.
    #[track_caller]
    pub fn next_line(&self) -> String {
        self.lines.recv_timeout(PATIENCE).expect("another line of output")
    }
}

impl Drop for Running {
    fn drop(&mut self) {
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}

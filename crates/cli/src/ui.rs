//! The terminal. Results go to standard output; progress, notes and errors to standard error.
//!
//! Colour comes from [`console::style`], which does nothing when the output is not a terminal.

use std::fmt::Display;
use std::io::{self, BufWriter, IsTerminal, Write};
use std::process::{Child, Command, ExitCode, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::Duration;

use clap::ColorChoice;
use console::style;
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use serde::Serialize;

use crate::error::{CommandError, Result};
use crate::render::{harmless, harmless_lines};

/// How every command prints.
#[derive(clap::Args, Default)]
#[command(next_help_heading = "Global options")]
pub struct UiFlags {
    /// Print results and errors as JSON; a stream prints one object per line
    #[arg(long, global = true)]
    pub json: bool,
    /// When to use colour
    #[arg(long, global = true, value_name = "WHEN", default_value = "auto")]
    pub color: ColorChoice,
    /// Do not send long output through $PAGER
    #[arg(long, global = true)]
    pub no_pager: bool,
}

/// All that a command prints goes through this.
pub struct Ui {
    json: bool,
    may_page: bool,
    /// Whether standard output is a terminal, directly or through a pager.
    is_terminal: bool,
    output: Mutex<Output>,
}

struct Output {
    writer: BufWriter<Box<dyn Write + Send>>,
    pager: Option<Child>,
}

impl Ui {
    /// Applies the flags.
    pub fn new(flags: &UiFlags) -> Self {
        if flags.color != ColorChoice::Auto {
            console::set_colors_enabled(flags.color == ColorChoice::Always);
            console::set_colors_enabled_stderr(flags.color == ColorChoice::Always);
        }
        let output = Output { writer: BufWriter::new(Box::new(io::stdout())), pager: None };
        let (may_page, is_terminal) = (!flags.json && !flags.no_pager, io::stdout().is_terminal());
        Ui { json: flags.json, may_page, is_terminal, output: output.into() }
    }

    /// Whether `--json` was given.
    pub fn is_json(&self) -> bool {
        self.json
    }

    /// Whether standard output is a terminal, directly or through a pager.
    pub fn is_terminal(&self) -> bool {
        self.is_terminal
    }

    /// Prints a result: `value` with `--json`, and otherwise the line `text`.
    pub fn result(&self, value: &impl Serialize, text: impl Display) -> Result {
        if self.json { self.json(value) } else { self.line(text) }
    }

    /// Prints a value as one line of JSON.
    pub fn json(&self, value: &impl Serialize) -> Result {
        let text = serde_json::to_string(value).map_err(CommandError::failed)?;
        // JSON escapes only the first 32 control characters, and a terminal obeys others too.
        if !text.contains(char::is_control) {
            return self.line(text);
        }
        let escape =
            |c: char| if c.is_control() { format!("\\u{:04x}", c as u32) } else { c.into() };
        self.line(text.chars().map(escape).collect::<String>())
    }

    /// Prints a line of output.
    pub fn line(&self, text: impl Display) -> Result {
        writeln!(self.output().writer, "{text}").map_err(CommandError::output)
    }

    /// Prints exact bytes, except that a terminal gets control characters in escaped form.
    pub fn bytes(&self, bytes: &[u8]) -> Result {
        let shown = self.is_terminal.then(|| harmless_lines(&String::from_utf8_lossy(bytes)));
        let bytes = shown.as_ref().map_or(bytes, String::as_bytes);
        self.output().writer.write_all(bytes).map_err(CommandError::output)
    }

    /// Output is buffered until the command ends. A command that waits after printing must flush.
    pub fn flush(&self) -> Result {
        self.output().writer.flush().map_err(CommandError::output)
    }

    /// Tells the user something that is not the result.
    pub fn note(&self, text: impl Display) {
        self.labelled_note("", text);
    }

    /// `text` may quote a path or a message from the repository, or a server's answer.
    fn labelled_note(&self, label: &str, text: impl Display) {
        // If standard error is closed, there is no way to report the failure.
        let _ = writeln!(io::stderr(), "{label}{}", harmless_lines(&text.to_string()));
    }

    /// On a terminal, sends all later output through the user's pager.
    pub fn page(&self) {
        if !self.may_page || !self.is_terminal || self.output().pager.is_some() {
            return;
        }
        let command_line = std::env::var("PAGER").unwrap_or_else(|_| "less".to_owned());
        let mut words = command_line.split_whitespace();
        let Some(program) = words.next() else { return };
        let mut command = Command::new(program);
        if std::env::var_os("LESS").is_none() {
            // Quit if it fits the screen, pass colour through, and leave the text on the screen.
            command.env("LESS", "FRX");
        }
        if let Ok(mut pager) = command.args(words).stdin(Stdio::piped()).spawn() {
            let input = pager.stdin.take().expect("it was asked for");
            *self.output() = Output { writer: BufWriter::new(Box::new(input)), pager: Some(pager) };
        }
    }

    /// A progress bar, or a spinner if there is no `total`. It shows only on a terminal, and is
    /// cleared when it is dropped.
    pub fn progress(&self, label: &str, total: Option<u64>) -> ProgressBar {
        if !io::stderr().is_terminal() {
            return ProgressBar::hidden();
        }
        let template = match total {
            Some(_) => "{prefix:.bold} {bar:30.cyan/dim} {human_pos}/{human_len} {eta} {wide_msg}",
            None => "{prefix:.bold} {spinner:.cyan} {wide_msg}",
        };
        let bar = total.map_or_else(ProgressBar::new_spinner, ProgressBar::new);
        bar.set_style(ProgressStyle::with_template(template).expect("the templates are valid"));
        bar.set_prefix(label.to_owned());
        bar.enable_steady_tick(Duration::from_millis(100));
        bar.with_finish(ProgressFinish::AndClear)
    }

    /// Writes what is left, waits for the pager, and reports an error.
    pub fn finish(self, outcome: Result) -> ExitCode {
        let outcome = outcome.and(self.flush());
        let failure = outcome.err().filter(|error| error.exit_code() != 0);
        let reported = failure.as_ref().filter(|error| !error.is_silent());
        if let Some(error) = reported.filter(|_| self.json) {
            let _ = self.json(&error.to_json()).and_then(|()| self.flush());
        }
        self.close_pager();
        if let Some(error) = reported.filter(|_| !self.json) {
            self.report(error);
        }
        ExitCode::from(failure.map_or(0, |error| error.exit_code()))
    }

    fn close_pager(&self) {
        let mut output = self.output();
        if let Some(mut pager) = output.pager.take() {
            output.writer = BufWriter::new(Box::new(io::sink()));
            let _ = pager.wait();
        }
    }

    fn report(&self, error: &CommandError) {
        let label = |text| style(text).for_stderr().bold();
        self.labelled_note(&format!("{} ", label("Error:").red()), &error.message);
        for detail in error.details() {
            self.note(format_args!("  {}", harmless(&detail)));
        }
        for hint in &error.hints {
            self.labelled_note(&format!("{} ", label("Hint:").cyan()), hint);
        }
    }

    fn output(&self) -> MutexGuard<'_, Output> {
        self.output.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

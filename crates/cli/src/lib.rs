//! The `trunkline` binary, which runs every kind of node and every client command.
//! This crate parses flags and prints results. The work is done by the crates below it.
//!
//! Each file in `commands` holds one command's flags, help text and handler. A handler gets a
//! `Context` with the settings, the terminal and an async runtime. The runtime starts only when it
//! is first used, so that short commands start quickly.

mod backup;
mod branch_names;
mod browser_sign_in;
mod cluster;
mod commands;
mod context;
mod daemon;
mod drafts;
mod error;
mod flags;
mod from_git;
mod git;
mod git_credentials;
mod help;
mod named_paths;
mod named_revision;
mod render;
mod settings;
mod signals;
mod typed_text;
mod ui;
mod working_copy;

use std::process::ExitCode;

use clap::error::ErrorKind;
use clap::{CommandFactory, Parser};

use crate::commands::Command;
use crate::context::Context;
use crate::error::CommandError;
use crate::settings::SettingsFlags;
use crate::ui::{Ui, UiFlags};

const VERSION: &str = concat!(env!("CARGO_PKG_VERSION"), " (", env!("TRUNKLINE_COMMIT"), ")");

/// Version control for one enormous shared repository.
///
/// All work goes to one line of history, the trunk. To land a change is to add it to the trunk,
/// where it gets the next trunk number. The newest number is the head.
///
/// To try it, run `trunkline up --detach`, which starts a cluster on this machine.
///
/// Exit codes: 0 done, 1 failed, 2 bad usage, 3 conflict, 75 temporary failure (try again).
/// `grep` exits with 1 if nothing matches, and with 2 if it fails.
#[derive(Parser)]
#[command(name = "trunkline", version = VERSION, max_term_width = 100)]
pub struct Cli {
    #[command(subcommand)]
    command: Command,
    #[command(flatten)]
    settings: SettingsFlags,
    #[command(flatten)]
    ui: UiFlags,
}

/// Runs the command line of this process.
pub fn main() -> ExitCode {
    let cli = match Cli::try_parse() {
        Ok(cli) => cli,
        // Grouping the help builds every command, so it is done only when help is wanted.
        Err(error) if is_help(&error) => {
            let grouped = help::with_grouped_commands(Cli::command()).try_get_matches();
            return report_usage(&grouped.err().unwrap_or(error));
        }
        Err(error) => return report_usage(&error),
    };
    let context = Context::new(Ui::new(&cli.ui), cli.settings);
    let outcome = cli.command.run(&context);
    let conflicts = outcome.as_ref().err().map_or(&[][..], CommandError::local_conflicts).to_vec();
    let exit_code = context.finish(outcome);
    working_copy::mark_conflicts_reported(&conflicts);
    exit_code
}

fn is_help(error: &clap::Error) -> bool {
    use ErrorKind::{DisplayHelp, DisplayHelpOnMissingArgumentOrSubcommand};
    matches!(error.kind(), DisplayHelp | DisplayHelpOnMissingArgumentOrSubcommand)
}

/// Prints help, the version or a usage error. The flags did not parse, so this looks for `--json`
/// in the raw arguments.
fn report_usage(error: &clap::Error) -> ExitCode {
    let mut flags = std::env::args_os().take_while(|argument| argument != "--");
    let json = flags.any(|argument| argument == "--json");
    let failure = from_git::explain(error).unwrap_or_else(|| {
        if !(error.use_stderr() && json) {
            error.exit();
        }
        let text = error.to_string();
        let message = text.split("\n\n").next().unwrap_or_default().trim_start_matches("error: ");
        CommandError::usage(message).hint("see `trunkline --help`")
    });
    Ui::new(&UiFlags { json, ..UiFlags::default() }).finish(Err(failure))
}

/// Reads the file as a cluster's description and as a user's settings, for the fuzzers.
#[cfg(any(test, feature = "fuzzing"))]
pub fn read_as_everything(file: &std::path::Path) {
    let _ = trunkline_cluster::ClusterDescription::read(file)
        .map(|description| description.client_url());
    let _ = settings::SettingsFile::read(file);
}

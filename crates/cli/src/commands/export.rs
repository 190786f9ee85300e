use std::io::{self, BufWriter, IsTerminal, Write};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::git::progress_bar;

/// Export the history to Git
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    to: System,
}

#[derive(clap::Subcommand)]
enum System {
    /// Write a `git fast-import` stream of the trunk, the branches and the tags to standard output
    ///
    /// For example: git init -b main copy && trunkline export git | git -C copy fast-import
    Git,
}

pub async fn run(context: &Context, Args { to: System::Git }: Args) -> Result {
    if io::stdout().is_terminal() {
        let error =
            CommandError::usage("the stream holds every file's bytes, so it is not for a terminal");
        return Err(error.hint("pipe it into `git fast-import`, or redirect it to a file"));
    }
    let mut out = BufWriter::with_capacity(1 << 20, io::stdout());
    let client = context.client()?;
    let report =
        trunkline_git::export(&client, &mut out, &progress_bar(&context.ui, "Exporting")).await?;
    for path in report.skipped {
        context.ui.note(format_args!("warning: left out {path:?}, which Git cannot hold"));
    }
    for path in report.purged {
        context.ui.note(format_args!(
            "warning: left out a version of {path:?}, which an administrator has purged"
        ));
    }
    out.flush().map_err(CommandError::output)
}

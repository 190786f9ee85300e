//! A file for each command. It holds `Args`, whose doc comment is the help text, and `run`.

mod completions;
mod config;

use crate::context::Context;
use crate::error::Result;

/// Help lists the commands in this order.
#[derive(clap::Subcommand)]
pub enum Command {
    // Getting files.

    // Working in a working copy.

    // Reading the trunk.

    // Git.

    // Running a cluster.

    // The rest.
    Config(config::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, context: &Context) -> Result {
        match self {
            Command::Completions(args) => completions::run(context, args),
            Command::Config(args) => config::run(context, args),
        }
    }
}

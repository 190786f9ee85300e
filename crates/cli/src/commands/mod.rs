//! A file for each command. It holds `Args`, whose doc comment is the help text, and `run`.

mod cat;
mod checkout;
mod completions;
mod config;
mod daemon;
mod export;
mod head;
mod import;
mod log;
mod ls;
mod release;
mod show;
mod token;
mod watch;

use crate::context::Context;
use crate::error::Result;

/// Help lists the commands in this order.
#[derive(clap::Subcommand)]
pub enum Command {
    // Getting files.
    Checkout(checkout::Args),
    Release(release::Args),

    // Working in a working copy.

    // Reading the trunk.
    Head(head::Args),
    Log(log::Args),
    Show(show::Args),
    Cat(cat::Args),
    Ls(ls::Args),
    Watch(watch::Args),

    // Git.
    Import(import::Args),
    Export(export::Args),

    // Running a cluster.
    Token(token::Args),

    // The rest.
    Daemon(daemon::Args),
    Config(config::Args),
    Completions(completions::Args),
}

impl Command {
    pub fn run(self, context: &Context) -> Result {
        match self {
            Command::Cat(args) => context.block_on(cat::run(context, args)),
            Command::Checkout(args) => checkout::run(context, args),
            Command::Completions(args) => completions::run(context, args),
            Command::Config(args) => config::run(context, args),
            Command::Daemon(args) => daemon::run(context, args),
            Command::Export(args) => context.block_on(export::run(context, args)),
            Command::Head(args) => head::run(context, args),
            Command::Import(args) => context.block_on(import::run(context, args)),
            Command::Log(args) => context.block_on(log::run(context, args)),
            Command::Ls(args) => context.block_on(ls::run(context, args)),
            Command::Release(args) => release::run(context, args),
            Command::Show(args) => context.block_on(show::run(context, args)),
            Command::Token(args) => context.block_on(token::run(context, args)),
            Command::Watch(args) => context.block_on(watch::run(context, args)),
        }
    }
}

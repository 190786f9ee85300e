//! A file for each command. It holds `Args`, whose doc comment is the help text, and `run`.

mod audit;
mod backout;
mod backup;
mod blame;
mod branch;
mod bypass;
mod cat;
mod check;
mod checkout;
mod cluster;
mod commit;
mod completions;
mod config;
mod daemon;
mod diff;
mod down;
mod draft;
mod drop;
mod export;
mod git_credential;
mod git_hook;
mod git_url;
mod grep;
mod head;
mod highlight;
mod hook;
mod import;
mod init;
mod land;
mod log;
mod login;
mod logout;
mod ls;
mod mount;
mod op;
mod paths;
mod pick;
mod prefetch;
mod prewarm;
mod pull;
mod purge;
mod queue;
mod release;
mod resolve;
mod restore;
mod revert;
mod review;
mod root;
mod serve;
mod shelve;
mod show;
mod status;
mod submit;
mod tag;
mod token;
mod track;
mod undo;
mod unshelve;
mod up;
mod verify;
mod watch;

use crate::context::Context;
use crate::error::Result;

/// The command reference lists the commands in this order. `help.rs` groups them for `--help`.
#[derive(clap::Subcommand)]
pub enum Command {
    // Getting files.
    Checkout(checkout::Args),
    Mount(mount::Args),
    Release(release::Args),

    // Working in a working copy.
    #[command(alias = "st")]
    Status(status::Args),
    Diff(diff::Args),
    Commit(commit::Args),
    Drop(drop::Args),
    Undo(undo::Args),
    Op(op::Args),
    Shelve(shelve::Args),
    Unshelve(unshelve::Args),
    Revert(revert::Args),
    Pull(pull::Args),
    Resolve(resolve::Args),
    Land(land::Args),
    Backout(backout::Args),
    Pick(pick::Args),
    Track(track::Args),
    Paths(paths::Args),
    Prefetch(prefetch::Args),
    Bypass(bypass::Args),
    Root(root::Args),

    // Review.
    Draft(draft::Args),
    Review(review::Args),
    Check(check::Args),
    Submit(submit::Args),
    Queue(queue::Args),

    // Releases.
    Branch(branch::Args),
    Hook(hook::Args),
    Tag(tag::Args),

    // Reading the trunk.
    Head(head::Args),
    Log(log::Args),
    Show(show::Args),
    Blame(blame::Args),
    Cat(cat::Args),
    Ls(ls::Args),
    Grep(grep::Args),
    Watch(watch::Args),

    // Git.
    Import(import::Args),
    Export(export::Args),
    GitUrl(git_url::Args),
    GitHook(git_hook::Args),

    // Running a cluster.
    Up(up::Args),
    Down(down::Args),
    Init(init::Args),
    Serve(serve::Args),
    Cluster(cluster::Args),
    Token(token::Args),
    Audit(audit::Args),
    Backup(backup::Args),
    Restore(restore::Args),
    Verify(verify::Args),

    // The rest.
    Login(login::Args),
    Logout(logout::Args),
    Daemon(daemon::Args),
    Prewarm(prewarm::Args),
    Purge(purge::Args),
    Config(config::Args),
    Completions(completions::Args),
    #[command(hide = true)]
    GitCredential(git_credential::Args),
    #[command(hide = true)]
    Highlight(highlight::Args),
}

impl Command {
    pub fn run(self, context: &Context) -> Result {
        match self {
            Command::Audit(args) => context.block_on(audit::run(context, args)),
            Command::Backout(args) => backout::run(context, args),
            Command::Backup(args) => context.block_on(backup::run(context, args)),
            Command::Blame(args) => blame::run(context, args),
            Command::Hook(args) => context.block_on(hook::run(context, args)),
            Command::Branch(args) => context.block_on(branch::run(context, args)),
            Command::Bypass(args) => bypass::run(context, args),
            Command::Cat(args) => context.block_on(cat::run(context, args)),
            Command::Check(args) => check::run(context, args),
            Command::Checkout(args) => checkout::run(context, args),
            Command::Cluster(args) => context.block_on(cluster::run(context, args)),
            Command::Commit(args) => commit::run(context, args),
            Command::Completions(args) => completions::run(context, args),
            Command::Config(args) => config::run(context, args),
            Command::Daemon(args) => daemon::run(context, args),
            Command::Diff(args) => diff::run(context, args),
            Command::Down(args) => down::run(context, args),
            Command::Draft(args) => draft::run(context, args),
            Command::Drop(args) => drop::run(context, args),
            Command::Undo(args) => undo::run(context, args),
            Command::Op(args) => op::run(context, args),
            Command::Shelve(args) => shelve::run(context, args),
            Command::Unshelve(args) => unshelve::run(context, args),
            Command::Export(args) => context.block_on(export::run(context, args)),
            Command::GitCredential(args) => git_credential::run(context, args),
            Command::GitHook(args) => git_hook::run(context, args),
            Command::GitUrl(args) => git_url::run(context, args),
            Command::Grep(args) => grep::run(context, args),
            Command::Head(args) => head::run(context, args),
            Command::Highlight(args) => highlight::run(args),
            Command::Import(args) => context.block_on(import::run(context, args)),
            Command::Init(args) => context.block_on(init::run(context, args)),
            Command::Land(args) => land::run(context, args),
            Command::Log(args) => log::run(context, args),
            Command::Login(args) => login::run(context, args),
            Command::Logout(args) => logout::run(context, args),
            Command::Ls(args) => context.block_on(ls::run(context, args)),
            Command::Mount(args) => mount::run(context, args),
            Command::Paths(args) => paths::run(context, args),
            Command::Pick(args) => pick::run(context, args),
            Command::Prefetch(args) => prefetch::run(context, args),
            Command::Purge(args) => context.block_on(purge::run(context, args)),
            Command::Prewarm(args) => prewarm::run(context, args),
            Command::Pull(args) => pull::run(context, args),
            Command::Release(args) => release::run(context, args),
            Command::Resolve(args) => resolve::run(context, args),
            Command::Restore(args) => context.block_on(restore::run(context, args)),
            Command::Revert(args) => revert::run(context, args),
            Command::Review(args) => review::run(context, args),
            Command::Root(args) => root::run(context, args),
            Command::Serve(args) => {
                context.block_on_runtime(args.runtime(), serve::run(context, args))
            }
            Command::Show(args) => show::run(context, args),
            Command::Status(args) => status::run(context, args),
            Command::Queue(args) => queue::run(context, args),
            Command::Submit(args) => submit::run(context, args),
            Command::Tag(args) => tag::run(context, args),
            Command::Token(args) => context.block_on(token::run(context, args)),
            Command::Track(args) => track::run(context, args),
            Command::Up(args) => context.block_on(up::run(context, args)),
            Command::Verify(args) => context.block_on(verify::run(context, args)),
            Command::Watch(args) => context.block_on(watch::run(context, args)),
        }
    }
}

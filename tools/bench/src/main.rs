//! `trunkline-bench`: generates workloads, replays them against a cluster, and checks the answers.

#![allow(clippy::print_stdout, clippy::print_stderr, reason = "this is the part that prints")]

mod commands;

use std::process::ExitCode;

use clap::Parser;

use crate::commands::{
    age, damage, drafts, enter, exchanges, generate, import, job_cost, merge, monitor, prepare,
    queue_backlog, queue_day, read, replay, run, slice, warm,
};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// Generates workloads, replays them against a Trunkline cluster, and checks every answer.
#[derive(Parser)]
#[command(version)]
enum Command {
    Run(run::Args),
    Prepare(prepare::Args),
    JobCost(job_cost::Args),
    Enter(enter::Args),
    Generate(generate::Args),
    Import(import::Args),
    Replay(replay::Args),
    Warm(warm::Args),
    Drafts(drafts::Args),
    Exchanges(exchanges::Args),
    QueueDay(queue_day::Args),
    QueueBacklog(queue_backlog::Args),
    Age(age::Args),
    Slice(slice::Args),
    Monitor(monitor::Args),
    Merge(merge::Args),
    Read(read::Args),
    #[command(hide = true)]
    Damage(damage::Args),
}

fn main() -> ExitCode {
    let outcome = match Command::parse() {
        Command::Run(args) => block_on(args.run()),
        Command::Prepare(args) => block_on(args.run()),
        Command::JobCost(args) => block_on(args.run()),
        Command::Enter(args) => block_on(args.run()),
        Command::Generate(args) => args.run(),
        Command::Import(args) => block_on(args.run()),
        Command::Replay(args) => block_on(args.run()),
        Command::Warm(args) => block_on(args.run()),
        Command::Drafts(args) => block_on(args.run()),
        Command::Exchanges(args) => block_on(args.run()),
        Command::QueueDay(args) => block_on(args.run()),
        Command::QueueBacklog(args) => block_on(args.run()),
        Command::Age(args) => block_on(args.run()),
        Command::Slice(args) => block_on(args.run()),
        Command::Monitor(args) => block_on(args.run()),
        Command::Merge(args) => args.run(),
        Command::Damage(args) => args.run(),
        Command::Read(args) => args.run(),
    };
    outcome.map_or_else(
        |error| {
            eprintln!("error: {error:#}");
            ExitCode::FAILURE
        },
        |()| ExitCode::SUCCESS,
    )
}

/// Only some commands get a runtime: `read` starts once for every job, and must start quickly.
fn block_on(command: impl Future<Output = anyhow::Result<()>>) -> anyhow::Result<()> {
    let threads = std::thread::available_parallelism().map_or(1, usize::from).min(8);
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.worker_threads(threads).enable_all().build()?.block_on(command)
}

//! Runs seeds of the simulation and prints a summary.

use std::fmt;
use std::io::{self, Write};
use std::process::ExitCode;

use clap::Parser;
use tracing_subscriber::EnvFilter;
use tracing_subscriber::filter::LevelFilter;
use tracing_subscriber::fmt::format::Writer;
use trunkline_simulation::{
    LOG_TIME, sweep, sweep_with_losses, sweep_with_regions, sweep_with_reviews,
};

/// Runs the replicas under random faults. Set RUST_LOG=trunkline=info to follow one seed.
#[derive(Parser)]
struct Args {
    /// The first seed. Even seeds run three replicas, odd seeds five.
    #[arg(long, default_value_t = 0)]
    first: u64,
    /// How many seeds to run.
    #[arg(long, default_value_t = 200)]
    seeds: u64,
    /// How many to run at once.
    #[arg(long, default_value_t = 4)]
    threads: usize,
    /// Also review and submit drafts, while the policy keeps changing.
    #[arg(long)]
    reviews: bool,
    /// Begin each run with one or two accepted losses of data.
    #[arg(long, conflicts_with = "reviews")]
    losses: bool,
    /// Spread the replicas over three regions with two blob stores, and let whole regions fail.
    #[arg(long, conflicts_with_all = ["reviews", "losses"])]
    regions: bool,
}

fn main() -> io::Result<ExitCode> {
    let args = Args::parse();
    let filter =
        EnvFilter::builder().with_default_directive(LevelFilter::OFF.into()).from_env_lossy();
    let stamp: fn(&mut Writer<'_>) -> fmt::Result =
        |line| write!(line, "{:8.3}", LOG_TIME.get().as_secs_f64());
    tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_timer(stamp)
        .with_writer(io::stderr)
        .init();
    let sweep = match args {
        Args { reviews: true, .. } => sweep_with_reviews,
        Args { losses: true, .. } => sweep_with_losses,
        Args { regions: true, .. } => sweep_with_regions,
        _ => sweep,
    };
    let summary = sweep(args.first..args.first + args.seeds, args.threads);
    write!(io::stdout(), "{summary}")?;
    Ok(if summary.violations.is_empty() { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

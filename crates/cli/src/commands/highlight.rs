use std::io;

use crate::error::Result;

/// Colour source code for the web view, which starts this itself
#[derive(clap::Args)]
pub struct Args {}

pub fn run(_args: Args) -> Result {
    Ok(trunkline_web::run_highlighter(io::stdin().lock(), io::stdout().lock())?)
}

use serde_json::json;
use trunkline_protocol::Freshness;

use crate::context::Context;
use crate::error::Result;

/// Print the newest trunk number
///
/// It covers every land acknowledged before the command began, and is never below a number that
/// this machine has seen. With no quorum it exits 75, and names the newest number that can be read.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let seq = context.block_on(context.client()?.head(Freshness::Confirmed))?;
    context.ui.result(&json!({"seq": seq}), seq)
}

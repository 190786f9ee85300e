use std::os::unix::ffi::OsStrExt;

use crate::context::Context;
use crate::error::Result;
use crate::render::named;
use crate::working_copy::current_root;

/// Print the root folder of the working copy, like `git rev-parse --show-toplevel`
///
/// The command needs no cluster. Outside a working copy it exits with code 1.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, Args {}: Args) -> Result {
    let root = current_root()?.as_os_str().as_bytes();
    match context.ui.is_json() {
        true => context.ui.json(&named("root", root)),
        false => context.ui.bytes(&[root, b"\n"].concat()),
    }
}

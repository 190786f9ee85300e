use std::path::PathBuf;

use trunkline_client::LoginFile;

use crate::context::Context;
use crate::error::{CommandError, Result};

/// Git's credential helper for a sign-in, which `git-url` sets up
#[derive(clap::Args)]
pub struct Args {
    login_file: PathBuf,
    /// The name in the clone's URL
    name: String,
    /// `get`, `store` or `erase`, as Git adds it
    operation: String,
}

pub fn run(context: &Context, Args { login_file, name, operation }: Args) -> Result {
    if operation != "get" {
        return Ok(());
    }
    let error = match LoginFile::new(login_file).session() {
        Ok(session) if session.name == name => {
            return context.ui.line(format_args!("password={}", session.token));
        }
        Ok(session) => CommandError::failed(format!(
            "this URL is for {name:?}, and you are signed in as {:?}",
            session.name
        ))
        .hint("get your own URL with `trunkline git-url`"),
        Err(error) => error.into(),
    };
    // Otherwise Git would go on to ask for a password.
    context.ui.line("quit=true")?;
    context.ui.flush()?;
    Err(error)
}

use std::io;
use std::net::ToSocketAddrs;
use std::path::PathBuf;

use trunkline_client::LoginFile;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::git::run_git;

/// Git's credential helper, which `git-url` sets up for a sign-in, and for a gateway without TLS
#[derive(clap::Args)]
pub struct Args {
    /// The file of the sign-in
    file: PathBuf,
    /// The name in the clone's URL
    name: String,
    /// `get`, `store` or `erase`, as Git adds it
    operation: String,
    /// FILE holds saved tokens in the format of `git credential-store`, and no sign-in
    #[arg(long)]
    saved: bool,
}

pub fn run(context: &Context, Args { file, name, operation, saved }: Args) -> Result {
    if operation != "get" {
        return Ok(());
    }
    let request = io::read_to_string(io::stdin())?;
    let answer = check_port(&request).and_then(|()| match saved {
        true => run_git(&["credential-store", "--file", &file.to_string_lossy(), "get"], &request),
        false => password_of_sign_in(file, &name),
    });
    // Otherwise Git would go on to ask for a password.
    context.ui.line(answer.as_deref().unwrap_or("quit=true").trim_end())?;
    context.ui.flush()?;
    answer.map(drop)
}

/// Without TLS, Git cannot tell the gateway from another user's process that has taken its port.
fn check_port(request: &str) -> Result {
    let field = |name| request.lines().find_map(|line| line.strip_prefix(name));
    let (Some("http"), Some(host)) = (field("protocol="), field("host=")) else { return Ok(()) };
    let addresses = host.to_socket_addrs().or_else(|_| format!("{host}:80").to_socket_addrs())?;
    trunkline_auth::check_local_listeners(addresses)
        .map_err(|cause| CommandError::failed(format!("cannot use http://{host}: {cause}")))
}

fn password_of_sign_in(file: PathBuf, name: &str) -> Result<String> {
    let session = LoginFile::new(file).session()?;
    if session.name == name {
        return Ok(format!("password={}", session.token));
    }
    let message = format!("this URL is for {name:?}, and you are signed in as {:?}", session.name);
    Err(CommandError::failed(message).hint("get your own URL with `trunkline git-url`"))
}

use std::fs::File;
use std::io::Read;
use std::path::{Path, PathBuf};

use serde_json::json;
use trunkline_client::{Client, Login};
use trunkline_protocol::wire::Call;
use trunkline_protocol::{Session, SignInRequest};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::{self, harmless};
use crate::{browser_sign_in, typed_text};

/// Sign in through your company's identity provider
///
/// The command opens the provider's page in `$BROWSER` or your default browser, and saves a token in
/// `~/.config/trunkline/logins`. Later commands with the same cluster URLs use that token, unless a
/// setting gives another. They renew it for as long as the provider agrees, as do mounts and the clones of `git-url`.
#[derive(clap::Args)]
pub struct Args {
    /// Sign in as a CI job or an agent, with the identity token from its platform
    ///
    /// The new token is not renewed. With `--json`, the command also prints it.
    #[arg(long, value_name = "FILE")]
    identity_token_file: Option<PathBuf>,
    /// Print the workload's token, and save nothing; for jobs that share a home folder
    #[arg(long, requires = "identity_token_file")]
    no_save: bool,
    /// The loopback port to which the browser returns, if the provider needs a fixed one [default: a free port]
    #[arg(long, value_name = "P", conflicts_with = "identity_token_file")]
    port: Option<u16>,
}

pub fn run(context: &Context, args: Args) -> Result {
    let settings = context.settings()?;
    let client =
        || Result::<Client>::Ok(Client::without_token(settings.urls()?, settings.ca.clone())?);
    let identity_token =
        args.identity_token_file.as_deref().map(read_identity_token).transpose()?;
    let session = match (identity_token, &settings.daemon) {
        (Some(token), Some(socket)) => trunkline_daemon::exchange_token(socket, token)?,
        (Some(token), None) => {
            context.block_on(client()?.sign_in(SignInRequest::Exchange(token)))?.into_session()?
        }
        (None, _) => context.block_on(browser_sign_in::sign_in(
            &context.ui,
            &client()?,
            args.port.unwrap_or(0),
        ))?,
    };
    let Session { token, name, serial, expires, .. } = session.clone();
    let answer = match args.identity_token_file {
        Some(_) => json!({"token": token, "name": name, "serial": serial, "expires": expires}),
        None => json!({"name": name, "expires": expires}),
    };
    if args.no_save {
        return context.ui.result(&answer, token);
    }
    let mut text = format!("Signed in as {}.", harmless(&name));
    if session.renewal.is_none() {
        text += &format!(" The sign-in ends at {}.", render::time(expires));
    }
    let login = Login::new(session, settings.urls().unwrap_or_default(), settings.ca.clone());
    settings.login_file.replace(Some(&login))?;
    if settings.has_own_token {
        context.ui.note(
            "Warning: commands use this sign-in only once TRUNKLINE_TOKEN and the configuration file give no token.",
        );
    }
    context.ui.result(&answer, text)
}

fn read_identity_token(path: &Path) -> Result<String> {
    let unusable = |cause: &dyn std::fmt::Display| {
        CommandError::usage(format!("cannot use {}: {cause}", path.display()))
    };
    let (mut bytes, limit) = (Vec::new(), SignInRequest::BYTES_MAX);
    let read = File::open(path).and_then(|file| file.take(limit as u64).read_to_end(&mut bytes));
    if read.map_err(|cause| unusable(&cause))? == limit {
        return Err(unusable(&"it has 16 KiB or more, and must hold only one identity token"));
    }
    let lines = typed_text::lines(&bytes).map_err(|cause| unusable(&cause))?;
    Ok(lines.map(String::from_utf8_lossy).collect())
}

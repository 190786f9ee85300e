use serde_json::json;
use trunkline_protocol::{Session, SignInRequest};

use crate::context::Context;
use crate::error::Result;
use crate::render::harmless;

/// Sign out on this machine
///
/// The command deletes the token that `login` saved, and tells the provider to renew it no more.
/// Mounts and Git lose the token too. A copy of it lasts until it expires, or until an administrator revokes it.
#[derive(clap::Args)]
pub struct Args {}

pub fn run(context: &Context, _args: Args) -> Result {
    let Some(login) = context.settings()?.login_file.replace(None)? else {
        return context
            .ui
            .result(&json!({"name": null, "expires": null}), "You were not signed in.");
    };
    let Session { name, expires, renewal, .. } = login.session.clone();
    if let Some(renewal) = renewal
        && let Err(error) = context.block_on(login.client()?.sign_in(SignInRequest::End(renewal)))
    {
        context.ui.note(format_args!("Warning: the provider has not heard of this: {error}"));
    }
    let text = format!("Signed out {}.", harmless(&name));
    context.ui.result(&json!({"name": name, "expires": expires}), text)
}

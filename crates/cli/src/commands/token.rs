use clap::builder::{PossibleValuesParser, TypedValueParser};
use serde_json::json;
use trunkline_model::RepoPath;
use trunkline_protocol::{AdminReply, AdminRequest, Grant, Role};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::repo_path;

/// Create and revoke access tokens
///
/// All of these commands but `print` need a token with the role `admin`.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a token and print it
    Create {
        /// The holder's name, which is recorded with each landed change and used by `revoke`
        #[arg(long)]
        name: String,
        /// What the token may do; each role includes the roles before it
        #[arg(long, value_parser = role())]
        role: Role,
        /// Let the token land changes only in this file or folder; may be repeated
        ///
        /// Paths do not limit reading. An admin token with paths may only create `read` and `land`
        /// tokens within them, and revoking it also revokes those tokens.
        #[arg(long = "path", value_name = "PREFIX", value_parser = repo_path())]
        paths: Vec<RepoPath>,
        /// Make the token for an agent of the person whose token has this name
        ///
        /// In a review the two count as one author, so neither can approve the other's draft.
        #[arg(long = "for", value_name = "NAME")]
        acts_for: Option<String>,
        /// How long the token lasts, such as `12h` or `30days`
        ///
        /// The new token never expires later than the token that creates it.
        #[arg(long, value_name = "TIME", default_value = "1year")]
        expires_in: humantime::Duration,
    },
    /// Print the token that commands use, for example as the password for Git
    Print,
    /// Revoke every token with a given name
    ///
    /// The tokens cannot land from that moment on. Within 5 s, every connected node also refuses
    /// their reads. A token that is created later with the same name is valid.
    Revoke {
        /// The name that the tokens were created with
        name: String,
    },
}

fn role() -> impl TypedValueParser<Value = Role> {
    let parse = |name: String| serde_json::from_value(name.into());
    PossibleValuesParser::new(["read", "land", "admin"]).try_map(parse)
}

pub async fn run(context: &Context, args: Args) -> Result {
    let client = context.client()?;
    match args.action {
        Action::Create { name, role, paths, acts_for, expires_in } => {
            let grant = Grant { name, role, paths, acts_for };
            let request = AdminRequest::CreateToken { grant, lifetime_s: expires_in.as_secs() };
            let AdminReply::Token(token) = client.admin(request).await? else {
                return Err(CommandError::failed("the cluster answered with no token"));
            };
            context.ui.result(&json!({"token": token}), &token)
        }
        Action::Print => {
            let token = context.settings()?.token()?;
            context.ui.result(&json!({"token": token}), token)
        }
        Action::Revoke { name } => {
            client.admin(AdminRequest::RevokeToken { name: name.clone() }).await?;
            context.ui.result(&json!({"revoked": name}), format!("Revoked the tokens of {name}."))
        }
    }
}

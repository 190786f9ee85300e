use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use serde_json::json;
use trunkline_model::RepoPath;
use trunkline_protocol::HistoryName;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::repo_path;
use crate::git_credentials::{self, GitAccount};

/// Print the URL at which Git can clone the trunk or one of its folders
///
/// Use it as in `git clone "$(trunkline git-url some/folder)"`. The URL does not hold your token.
/// This command saves the token in a file that only you can read, and adds a credential helper for
/// this URL to Git's global settings. Run it again after your token has changed. After `login`, that
/// helper renews the token by itself.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to serve as a repository of its own [default: the whole trunk]
    #[arg(value_parser = repo_path())]
    folder: Option<RepoPath>,
    /// Save nothing, so that Git asks for the token or gets it from a helper of your own
    #[arg(long)]
    no_token: bool,
    /// Save nothing, and put the token into the URL, where anyone who can read the clone sees it
    #[arg(long, conflicts_with = "no_token")]
    with_token: bool,
}

pub fn run(context: &Context, Args { folder, no_token, with_token }: Args) -> Result {
    let client = context.client()?;
    let status = context.block_on(client.status())?;
    let gateways = status.git_gateways.unwrap_or_default();
    let gateway = gateways.first().ok_or_else(|| {
        CommandError::failed("the node that answered knows of no Git gateway")
            .hint("an operator can add one with `trunkline cluster add-git-gateway`")
    })?;
    let rewound = context.block_on(client.rewound_history())?;
    let history = rewound.unwrap_or(HistoryName { trunk: status.trunk });
    let token = context.settings()?.token()?;
    let mut url = if no_token || with_token {
        let login = if with_token { format!("{history}:{token}") } else { history.to_string() };
        let path = rewound.map(|history| format!("{}{history}", HistoryName::PATH_PREFIX));
        gateway.replacen("://", &format!("://{login}@"), 1) + &path.unwrap_or_default()
    } else {
        let name = &trunkline_auth::claimed_actor(token)?.name;
        let account = GitAccount { gateway, history, name };
        let saved = match &context.settings()?.login_in_use {
            Some(login_file) => git_credentials::use_login(&context.ui, &account, login_file),
            None => git_credentials::save(&context.ui, &account, token),
        };
        saved.map_err(|error| {
            error.hint("pass --no-token to give Git the token yourself, or --with-token to put it into the URL")
        })?;
        account.url()
    };
    url += "/trunk.git";
    if let Some(folder) = folder {
        const ESCAPED: &percent_encoding::AsciiSet =
            &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
        url += &format!(":/{}.git", percent_encode(folder.as_bytes(), ESCAPED));
    }
    context.ui.result(&json!({"url": url}), &url)
}

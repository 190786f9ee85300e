use percent_encoding::{NON_ALPHANUMERIC, percent_encode};
use serde_json::json;
use trunkline_model::RepoPath;
use trunkline_protocol::HistoryName;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::repo_path;

/// Print the URL at which Git can clone the trunk or one of its folders
///
/// Use it as in `git clone "$(trunkline git-url some/folder)"`. The URL holds your token as its
/// password, and Git saves the URL in the clone's `.git/config`.
#[derive(clap::Args)]
pub struct Args {
    /// The folder to serve as a repository of its own [default: the whole trunk]
    #[arg(value_parser = repo_path())]
    folder: Option<RepoPath>,
    /// Leave out the token, so that Git asks for it or gets it from a credential helper
    #[arg(long)]
    no_token: bool,
}

pub fn run(context: &Context, Args { folder, no_token }: Args) -> Result {
    let client = context.client()?;
    let status = context.block_on(client.status())?;
    let gateways = status.git_gateways.unwrap_or_default();
    let gateway = gateways.first().ok_or_else(|| {
        CommandError::failed("the node that answered knows of no Git gateway")
            .hint("an operator can add one with `trunkline cluster add-git-gateway`")
    })?;
    let password =
        if no_token { String::new() } else { format!(":{}", context.settings()?.token()?) };
    let rewound = context.block_on(client.rewound_history())?;
    let user = rewound.unwrap_or(HistoryName { trunk: status.trunk, era: 0 });
    let mut url = gateway.replacen("://", &format!("://{user}{password}@"), 1);
    if let Some(history) = rewound {
        let path = format!("{}{history}", HistoryName::PATH_PREFIX);
        // A gateway that has not been upgraded yet knows only the plain path.
        if !context.block_on(client.lacks_route(gateway, &format!("{path}/trunk.git/info/refs"))) {
            url += &path;
        }
    }
    url += "/trunk.git";
    if let Some(folder) = folder {
        const ESCAPED: &percent_encoding::AsciiSet =
            &NON_ALPHANUMERIC.remove(b'/').remove(b'-').remove(b'_').remove(b'.');
        url += &format!(":/{}.git", percent_encode(folder.as_bytes(), ESCAPED));
    }
    context.ui.result(&json!({"url": url}), &url)
}

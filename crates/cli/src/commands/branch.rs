use serde_json::json;
use trunkline_model::{Branch, RefName, RevisionName};
use trunkline_protocol::ReleaseAction;

use crate::context::Context;
use crate::error::Result;
use crate::flags::{landed_revision, resolve_number};
use crate::render::{count, table};

/// Create, list and close release branches
///
/// A release branch takes a few fixes on top of an old trunk number. Work on it in a working copy that
/// you make with `--at BRANCH`. It is not for work in progress: use drafts and further working copies for that.
///
/// Only administrators and the `release_owners` in the root's POLICY may create or close a branch.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a branch at a trunk number
    Create {
        /// A name that no branch or tag has ever had, such as `release/1.56`
        name: RefName,
        /// The trunk number to start from, or a tag of one [default: head]
        #[arg(long, value_name = "N", value_parser = landed_revision)]
        at: Option<RevisionName>,
    },
    /// List the branches, also the closed ones
    List,
    /// Close a branch for good; it takes no more lands, and stays readable
    Close {
        /// The branch
        name: RefName,
    },
}

pub async fn run(context: &Context, Args { action }: Args) -> Result {
    let (ui, client) = (&context.ui, context.client()?);
    match action {
        Action::Create { name, at } => {
            let base = resolve_number(at.unwrap_or_default(), &client).await?;
            let branch = client
                .update_releases(ReleaseAction::CreateBranch(name, base))
                .await?
                .into_branch()?;
            ui.result(
                &branch,
                format_args!("Created the branch {} at trunk {}.", branch.name, branch.base),
            )
        }
        Action::Close { name } => {
            let branch =
                client.update_releases(ReleaseAction::CloseBranch(name)).await?.into_branch()?;
            ui.result(&branch, format_args!("Closed the branch at {}{}.", branch.name, branch.head))
        }
        Action::List => {
            let branches = client.branches().await?;
            if branches.is_empty() && !ui.is_json() {
                ui.note("There are no branches.");
                return Ok(());
            }
            ui.page();
            ui.result(
                &json!({"branches": branches}),
                table(&Vec::from_iter(branches.iter().map(row))),
            )
        }
    }
}

fn row(Branch { name, base, head, is_closed, .. }: &Branch) -> Vec<String> {
    let state = if *is_closed { "closed" } else { "" };
    vec![name.to_string(), format!("from trunk {base}"), count(head.number(), "land"), state.into()]
}

use serde_json::json;
use trunkline_model::{RefName, RevisionName, Tag, TagJson};
use trunkline_protocol::ReleaseAction;

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::flags::{landed_revision, resolve_number};
use crate::render::{harmless, table};
use crate::working_copy::CurrentWorkingCopy;

/// Create, list and delete tags
///
/// A tag is a permanent name for a trunk number or for a number on a branch. It never moves.
///
/// Only administrators and the `release_owners` in the root's POLICY may create a tag, and only
/// administrators may delete one.
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
enum Action {
    /// Create a tag
    Create {
        /// A name that no branch or tag has ever had, such as `v1.56.1`
        name: RefName,
        /// What to tag, such as `41`, `release/1.56` or `release/1.56@2` [default: the trunk's head]
        #[arg(long, value_name = "REV", value_parser = landed_revision)]
        at: Option<RevisionName>,
        /// What the tag is for
        #[arg(short, long)]
        message: Option<String>,
    },
    /// List the tags
    List,
    /// Delete a tag; its name can never be used again
    Delete {
        /// The tag
        name: RefName,
    },
}

pub fn run(context: &Context, Args { action }: Args) -> Result {
    let (ui, client) = (&context.ui, context.client()?);
    let (verb, action) = match action {
        Action::Create { name, at, message } => {
            if at.is_none() {
                refuse_default_on_branch(context)?;
            }
            let at = context.block_on(resolve_number(at.unwrap_or_default(), &client))?;
            (
                "Created",
                ReleaseAction::CreateTag {
                    name,
                    at,
                    message: message.unwrap_or_default(),
                    git_tag: None,
                },
            )
        }
        Action::Delete { name } => ("Deleted", ReleaseAction::DeleteTag(name)),
        Action::List => return list(context, context.block_on(client.tags())?),
    };
    let tag = context.block_on(client.update_releases(action))?.into_tag()?;
    let text = format!("{verb} the tag {} at {}.", tag.name, tag.revision_text());
    ui.result(&TagJson::from(tag), text)
}

/// Someone who works on a branch hardly means the trunk's head, and a tag cannot be corrected.
fn refuse_default_on_branch(context: &Context) -> Result {
    let Some(current) = CurrentWorkingCopy::if_inside(context)? else { return Ok(()) };
    match context.branch_of(current.open_to_read()?.origin().base)? {
        Some(branch) => Err(CommandError::usage(format!(
            "this working copy is on the branch {branch}, so say what to tag"
        ))
        .hint(format!("add `--at {branch}`, or `--at head` for the trunk"))),
        None => Ok(()),
    }
}

fn list(context: &Context, tags: Vec<Tag>) -> Result {
    let ui = &context.ui;
    if ui.is_json() {
        return ui.json(&json!({"tags": Vec::from_iter(tags.into_iter().map(TagJson::from))}));
    } else if tags.is_empty() {
        ui.note("There are no tags.");
        return Ok(());
    }
    let row = |tag: &Tag| {
        let subject = harmless(tag.message.lines().next().unwrap_or_default());
        vec![tag.name.to_string(), tag.revision_text(), subject.into_owned()]
    };
    ui.page();
    ui.line(table(&Vec::from_iter(tags.iter().map(row))))
}

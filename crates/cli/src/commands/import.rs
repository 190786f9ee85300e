use std::path::PathBuf;
use std::time::Duration;

use serde_json::json;

use crate::context::Context;
use crate::error::Result;
use crate::git::progress_bar;
use crate::render::count;

/// An import outruns the blob store, and is then told to wait; that must not end it.
const PATIENCE: Duration = Duration::from_secs(120);

/// Land another system's history on the trunk
#[derive(clap::Args)]
pub struct Args {
    #[command(subcommand)]
    from: System,
}

#[derive(clap::Subcommand)]
enum System {
    /// Land a Git repository's first-parent history, one number a commit
    ///
    /// Run it again to finish an interrupted import, or to bring in new commits. That works for as
    /// long as nothing else has landed. It needs a token with the role `admin`.
    Git {
        /// The repository, bare or not
        path: PathBuf,
        /// The branch, tag or commit whose history is imported
        #[arg(long = "ref", value_name = "REF", default_value = "HEAD")]
        reference: String,
    },
}

pub async fn run(context: &Context, args: Args) -> Result {
    let System::Git { path, reference } = args.from;
    let client = context.client()?;
    // With the usual deadline first, so that a cluster which is down is reported soon.
    client.status().await?;
    let client = client.with_deadline(PATIENCE);
    let imported =
        trunkline_git::import(&client, &path, &reference, &progress_bar(&context.ui, "Importing"))
            .await?;
    let text = match imported.commits {
        0 => format!("Nothing new to import. The head is {}.", imported.head),
        commits => format!("Imported {}. The head is {}.", count(commits, "commit"), imported.head),
    };
    context.ui.result(&json!({"head": imported.head, "commits": imported.commits}), text)
}

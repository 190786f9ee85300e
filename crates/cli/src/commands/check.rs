use clap::ArgGroup;
use trunkline_model::{CheckResult, CheckRun, Guard, RevisionName};
use trunkline_protocol::DraftAction;

use crate::context::Context;
use crate::drafts::{NamedDraft, readiness};
use crate::error::{CommandError, Result};
use crate::render::harmless;

/// Report the result of a check on a draft
///
/// The result holds for the version that was tested, and for those of its rebases that merge no file. A policy says which
/// token may report each check. The command exits with code 0 once the result is recorded, whether
/// the check passed or failed.
#[derive(clap::Args)]
#[command(group(ArgGroup::new("outcome").required(true)))]
pub struct Args {
    /// The draft's id, or one of its versions such as `d7`
    id: String,
    /// The check's name, such as `test`. If several policies define that name, give the full name, such as `app:test`
    name: String,
    /// The revision that was tested, such as `d7`, `41+d7` or `c12`. `checkout --json` gives it as `revision`
    #[arg(long, value_name = "REV", value_parser = RevisionName::parse_fixed)]
    at: RevisionName,
    /// The check passed
    #[arg(long, group = "outcome")]
    pass: bool,
    /// The check failed
    #[arg(long, group = "outcome")]
    fail: bool,
    /// The check has started; this changes no earlier result
    #[arg(long, group = "outcome", conflicts_with = "guard")]
    running: bool,
    /// Where a person can read about the run
    #[arg(long, value_name = "URL")]
    link: Option<String>,
    /// For the merge queue: a file or folder, from the root, on which the result depends; repeat it
    /// for each [default: the folder and the `inputs` of the check's policy]
    #[arg(long, value_name = "PATH")]
    guard: Vec<String>,
}

pub fn run(
    context: &Context,
    Args { id, name, at, pass, running, link, guard, .. }: Args,
) -> Result {
    let client = context.client()?;
    let at = context.block_on(client.resolve(at))?;
    let tested = context.named(at)?.text();
    let outcome = format!(
        "Recorded that {} {} at {tested}.",
        harmless(&name),
        if running {
            "is running"
        } else if pass {
            "passed"
        } else {
            "failed"
        }
    );
    let guard = Guard::parse(&guard).map_err(|cause| CommandError::usage(cause.to_string()))?;
    let action = match running {
        true => DraftAction::StartCheck(CheckRun { name, at, link }),
        false => DraftAction::Check(CheckResult { name, at, passed: pass, link, guard }),
    };
    let draft = NamedDraft::find(context, &id)?.update(context, action)?;
    let tested = at.version().unwrap_or(draft.newest().number);
    context.ui.result(&draft, format_args!("{outcome}\n{}", readiness(&draft, tested)))
}

//! Finds the draft that a user names, and says how drafts look.

use console::style;
use trunkline_model::{Actor, ChangeId, DraftState, DraftVersion, VersionNumber};
use trunkline_protocol::{Draft, DraftAction, Error, ErrorCode, Need};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::render::harmless;
use crate::working_copy::CurrentWorkingCopy;

/// A shorter start of a change id is more likely a mistake than a name.
const ID_PREFIX_BYTES_MIN: usize = 4;

/// The argument that names a draft, where the newest local commit may stand in for it.
#[derive(clap::Args)]
pub struct DraftArg {
    /// The draft's id, or one of its versions such as `d7` [default: the newest local commit's draft]
    #[arg(value_name = "ID")]
    pub id: Option<String>,
}

/// A draft as the user has named it.
pub struct NamedDraft {
    /// The draft with its whole review.
    pub draft: Draft,
    /// Set if the user named one of the draft's versions.
    pub named_version: Option<VersionNumber>,
}

impl DraftArg {
    /// Reads the draft.
    pub fn find(&self, context: &Context) -> Result<NamedDraft> {
        if let Some(name) = &self.id {
            return NamedDraft::find(context, name);
        }
        let usage = || {
            CommandError::usage("name a draft by its id, or by a version such as `d7`")
                .hint("`trunkline draft list` shows the open drafts, and `trunkline draft save` makes one")
        };
        let current = CurrentWorkingCopy::here(context).map_err(|_| usage())?;
        let working_copy = current.open()?;
        if let Some(version) = working_copy.origin().draft {
            return NamedDraft::of_version(context, version);
        }
        let commit = working_copy.stack().pop().ok_or_else(usage)?;
        working_copy.draft_status(commit).ok_or_else(usage)?;
        NamedDraft::of_id(context, commit.change_id.clone())
    }
}

impl NamedDraft {
    /// Reads a draft by a version, by its id, or by the start of a local commit's id.
    ///
    /// A version comes first. Otherwise anyone could name a draft `d7`, and receive the votes that
    /// are meant for that version.
    pub fn find(context: &Context, name: &str) -> Result<Self> {
        let is_missing = |found: &Result<Self>| {
            found.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::NotFound))
        };
        if let Ok(version) = name.parse() {
            let found = Self::of_version(context, version);
            if !is_missing(&found) {
                return found;
            }
        }
        let found = Self::of_id(context, ChangeId::new(name).map_err(CommandError::usage)?);
        if !is_missing(&found) {
            return found;
        }
        match local_commit_id(context, name) {
            Some(id) => Self::of_id(context, id),
            None => Err(CommandError::from(Error::not_found(format!(
                "there is no draft or version {name:?}"
            )))
            .hint("`trunkline draft list` shows the open drafts")),
        }
    }

    fn of_id(context: &Context, id: ChangeId) -> Result<Self> {
        let draft = context.block_on(context.client()?.draft(id))?;
        Ok(NamedDraft { draft, named_version: None })
    }

    fn of_version(context: &Context, number: VersionNumber) -> Result<Self> {
        let version = context.block_on(context.client()?.draft_version(number))?;
        Ok(NamedDraft { named_version: Some(number), ..Self::of_id(context, version.draft)? })
    }

    /// The version that the user named, or else the newest.
    pub fn version(&self) -> &DraftVersion {
        let named = self.draft.versions.iter().find(|it| Some(it.number) == self.named_version);
        named.unwrap_or(self.draft.newest())
    }

    /// Changes the draft's records, and gives the draft after that.
    pub fn update(&self, context: &Context, action: DraftAction) -> Result<Draft> {
        Ok(context.block_on(context.client()?.update_draft(self.draft.id.clone(), action))?)
    }
}

fn local_commit_id(context: &Context, start: &str) -> Option<ChangeId> {
    let current =
        CurrentWorkingCopy::here(context).ok().filter(|_| start.len() >= ID_PREFIX_BYTES_MIN)?;
    let working_copy = current.open().ok()?;
    let mut ids = working_copy.stack().into_iter().map(|commit| &commit.change_id);
    ids.rfind(|id| id.as_str().starts_with(start)).cloned()
}

/// A version's number and the first line of its message.
pub fn version_line(number: VersionNumber, message: &str) -> String {
    format!(
        "{} {}",
        style(number).yellow().bold(),
        harmless(message.lines().next().unwrap_or_default())
    )
}

/// A token's name, and the person for whom it acts.
pub fn actor_text(Actor { name, acts_for }: &Actor) -> String {
    let text = acts_for.as_ref().map_or(name.clone(), |person| format!("{name} for {person}"));
    harmless(&text).into_owned()
}

/// One indented line for each need.
pub fn need_lines(needs: &[Need]) -> String {
    needs.iter().map(|need| format!("\n  {}", harmless(&need.message))).collect()
}

/// Says whether a draft can land, and what it still needs.
pub fn readiness(draft: &Draft) -> String {
    match (draft.state, draft.seq) {
        (_, Some(seq)) => format!("The draft has landed as {seq}."),
        (DraftState::Open, _) if !draft.needs.is_empty() => {
            format!("The draft still needs:{}", need_lines(&draft.needs))
        }
        (DraftState::Open, _) if draft.waiting.is_some() => {
            "The draft needs nothing more, and is about to land.".into()
        }
        (DraftState::Open, _) => format!(
            "The draft needs nothing more; `trunkline submit {}` lands it.",
            draft.newest().number
        ),
        (state, _) => format!("The draft is {state}; saving it again opens it."),
    }
}

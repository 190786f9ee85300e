//! Finds the draft that a user names, and says how drafts look.

use console::style;
use trunkline_model::{Actor, ChangeId, DraftState, DraftVersion, Layer, VersionNumber};
use trunkline_protocol::{
    Draft, DraftAction, Error, ErrorCode, Need, NewChangeset, merged_amendment,
};

use crate::context::Context;
use crate::error::{CommandError, Result};
use crate::named_revision::NamedRevision;
use crate::render::harmless;
use crate::working_copy::CurrentWorkingCopy;

/// A shorter start of a change id is more likely a mistake than a name.
const ID_PREFIX_BYTES_MIN: usize = 4;
/// `status` and `log` show this much of a local commit's id.
pub const SHORT_ID_BYTES: usize = 8;

/// Whose versions a draft's id may stand for, when the user has named no version.
#[derive(Clone, Copy)]
pub enum TrustedVersions {
    /// Any version, if one person has saved them all.
    OfOnePerson,
    /// Only a draft's first version and its rebases, because the user vouches for the files.
    FirstOnly,
}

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
        // Another cluster gives the same numbers to other versions.
        current.host.client()?;
        let working_copy = current.open()?;
        if let Some(Layer::Draft(version)) = working_copy.origin().draft {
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
    /// A name such as `d7` always means the version. Otherwise anyone could name a draft `d7`, and
    /// receive the votes that are meant for that version.
    pub fn find(context: &Context, name: &str) -> Result<Self> {
        let is_missing = |found: &Result<Self>| {
            found.as_ref().is_err_and(|it| it.code() == Some(ErrorCode::NotFound))
        };
        let local_id = local_commit_id(context, name)?;
        let found = match name.parse() {
            Ok(version) => Self::of_version(context, version),
            Err(_) => Self::of_id(context, ChangeId::new(name).map_err(CommandError::usage)?),
        };
        match local_id {
            Some(id) if is_missing(&found) => Self::of_id(context, id),
            // Anyone can save a draft whose whole id is the start of this user's commit.
            Some(id) if found.as_ref().is_ok_and(|it| it.draft.id != id) => {
                Err(ambiguous(name, "a draft's id", &id))
            }
            None if is_missing(&found) => Err(CommandError::from(Error::not_found(format!(
                "there is no draft or version {name:?}"
            )))
            .hint("`trunkline draft list` shows the open drafts")),
            _ => found,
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

    /// Fails if the user has named no version, and the newest may not be the one that they mean.
    pub fn require_known_version(&self, context: &Context, trusted: TrustedVersions) -> Result {
        if self.named_version.is_some() {
            return Ok(());
        }
        refuse_replaced(&self.draft, self.version(), trusted)?;
        let saved = self.version().saved_as();
        self.refuse_merged_amendments(context, saved, trusted)
    }

    /// Fails if the user has named no version, and a rebase has merged an untrusted amendment into the
    /// newest. `known` is the version of this draft whose files the user means.
    pub fn refuse_merged_amendments(
        &self,
        context: &Context,
        known: VersionNumber,
        trusted: TrustedVersions,
    ) -> Result {
        let known = self.draft.versions.iter().find(|it| it.number == known);
        let Some(known) = known.filter(|_| self.named_version.is_none()) else { return Ok(()) };
        let is_untrusted = |version: &DraftVersion| match trusted {
            TrustedVersions::OfOnePerson => version.actor.person() != known.actor.person(),
            TrustedVersions::FirstOnly => true,
        };
        let amendment = self.merged_amendment(context, known, is_untrusted)?;
        amendment.map_or(Ok(()), |it| Err(id_is_unclear(&it, self.version())))
    }

    /// An untrusted save of a parent, which a rebase may have merged into this draft since `known`.
    pub fn merged_amendment(
        &self,
        context: &Context,
        known: &DraftVersion,
        is_untrusted: impl Fn(&DraftVersion) -> bool,
    ) -> Result<Option<DraftVersion>> {
        let (client, top) = (&context.client()?, self.version().number);
        let draft_of =
            |number| async move { client.draft(client.draft_version(number).await?.draft).await };
        Ok(context.block_on(merged_amendment(known, top, draft_of, is_untrusted))?)
    }

    /// Like [`Self::require_known_version`], and also for the drafts that would land beneath this
    /// one. A rebase brings in their newest versions, whoever has saved those.
    pub fn require_known_stack(&self, context: &Context, trusted: TrustedVersions) -> Result {
        self.require_known_version(context, trusted)?;
        if self.named_version.is_none() {
            for lower in self.open_drafts_beneath(context)? {
                refuse_replaced(&lower, self.version(), trusted)?;
            }
        }
        Ok(())
    }

    /// The drafts that a submit would land together with this one, nearest first.
    pub fn open_drafts_beneath(&self, context: &Context) -> Result<Vec<Draft>> {
        let (mut parent, mut drafts) = (self.version().parent, Vec::new());
        while let Some(number) = parent {
            let lower = Self::of_version(context, number)?;
            parent = lower.version().parent;
            // A parent that has landed directly may lie above drafts that have not landed.
            drafts.extend(Some(lower.draft).filter(|draft| draft.seq.is_none()));
        }
        Ok(drafts)
    }

    /// Changes the draft's records, and gives the draft after that.
    pub fn update(&self, context: &Context, action: DraftAction) -> Result<Draft> {
        Ok(context.block_on(context.client()?.update_draft(self.draft.id.clone(), action))?)
    }
}

/// `top` is the version that the user would have to name.
fn refuse_replaced(draft: &Draft, top: &DraftVersion, trusted: TrustedVersions) -> Result {
    let mut saved = draft.versions.iter().filter(|version| version.rebase_of.is_none());
    let first_author = saved.next().map(|version| version.actor.person());
    let replacement = saved.rfind(|version| match trusted {
        TrustedVersions::OfOnePerson => Some(version.actor.person()) != first_author,
        TrustedVersions::FirstOnly => true,
    });
    replacement.map_or(Ok(()), |version| Err(id_is_unclear(version, top)))
}

fn id_is_unclear(replacement: &DraftVersion, top: &DraftVersion) -> CommandError {
    let DraftVersion { number, actor, draft, .. } = replacement;
    let message = format!(
        "{} has saved {number} of the draft {:?}, so the id does not say which files you mean",
        actor_text(actor),
        draft.as_str()
    );
    let example = match *draft == top.draft {
        true => String::new(),
        false => format!(", as with `trunkline draft diff {number}`"),
    };
    let (reading, top) = (what_to_read(top), top.number);
    CommandError::from(Error::new(ErrorCode::Stale, message))
        .hint(format!("read {reading}{example}, and give {top} in place of the id"))
}

/// What shows all that a version lands. Its own diff leaves out the drafts beneath it.
pub fn what_to_read(version: &DraftVersion) -> String {
    let beneath = if version.parent.is_some() { " and each draft beneath it" } else { "" };
    format!("`trunkline draft diff {}`{beneath}", version.number)
}

fn local_commit_id(context: &Context, start: &str) -> Result<Option<ChangeId>> {
    let is_version = start.parse::<VersionNumber>().is_ok();
    if start.len() < if is_version { SHORT_ID_BYTES } else { ID_PREFIX_BYTES_MIN } {
        return Ok(None);
    }
    let Ok(current) = CurrentWorkingCopy::here(context) else { return Ok(None) };
    let working_copy = current.open()?;
    let stack = working_copy.stack();
    let Some(index) = find_commit(&stack, start)? else { return Ok(None) };
    // A restored cluster may hold other versions under the same id.
    current.host.client()?;
    Ok(Some(stack[index].change_id.clone()))
}

/// The place of the one local commit whose id starts with `start`. A version such as `d7` names no commit.
pub fn find_commit(stack: &[&NewChangeset], start: &str) -> Result<Option<usize>> {
    let id = |index: usize| &stack[index].change_id;
    let matches = Vec::from_iter((0..stack.len()).filter(|at| id(*at).as_str().starts_with(start)));
    match (start.parse::<VersionNumber>(), &matches[..]) {
        (Ok(_), [index, ..]) if start.len() >= SHORT_ID_BYTES && id(*index).as_str() != start => {
            Err(ambiguous(start, "a version", id(*index)))
        }
        (Ok(_), _) | (_, []) => Ok(None),
        (_, [index]) => Ok(Some(*index)),
        (_, [.., last]) => match matches.iter().find(|at| id(**at).as_str() == start) {
            Some(exact) => Ok(Some(*exact)),
            None => Err(ambiguous(start, "the start of an older commit's id", id(*last))),
        },
    }
}

fn ambiguous(name: &str, other_meaning: &str, commit: &ChangeId) -> CommandError {
    CommandError::usage(format!(
        "{name:?} is both {other_meaning} and the start of a local commit's id"
    ))
    .hint(format!("the commit's whole id is {:?}", commit.as_str()))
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

/// Says whether a draft can land, and what it still needs. `known` is the version that the user means.
pub fn readiness(draft: &Draft, known: VersionNumber) -> String {
    let newest = draft.newest().number;
    match (draft.state, draft.seq) {
        (_, Some(seq)) => format!(
            "The draft has landed as {}.",
            NamedRevision::new(seq, draft.branch.as_ref()).text()
        ),
        (DraftState::Open, _) if let Some(ejection) = &draft.ejected => {
            let paths =
                ejection.paths.iter().map(|path| format!("\n  {}", harmless(&path.to_string())));
            format!(
                "The queue ejected the draft: {}.{}",
                harmless(&ejection.message),
                String::from_iter(paths)
            )
        }
        (DraftState::Open, _) if !draft.needs.is_empty() => {
            format!("The draft still needs:{}", need_lines(&draft.needs))
        }
        (DraftState::Open, _) if draft.waiting.is_some() => {
            "The draft needs nothing more, and is about to land.".into()
        }
        (DraftState::Open, _) if newest != known => format!(
            "The draft has a newer version, {newest}, which needs nothing more; read {} before \
             you submit it.",
            what_to_read(draft.newest())
        ),
        (DraftState::Open, _) => {
            format!("The draft needs nothing more; `trunkline submit {known}` lands it.")
        }
        (state, _) => format!("The draft is {state}; saving it again opens it."),
    }
}

//! Answers `git push`. `commits` turns the pack into changesets. `land` lands them, or `drafts` saves
//! them for review. `releases` creates branches and tags.
//!
//! The gateway does not advertise any branch for a push. If it did, Git itself would refuse every push
//! that is behind the head, and the land rule would never get to rebase one.

mod commits;
mod drafts;
mod fetched_drafts;
mod land;
mod old_objects;
mod outer_rules;
mod releases;
mod renames;
mod reviewed_commits;

use std::collections::BTreeSet;
use std::fmt::Write;
use std::sync::Arc;

use metrics::counter;
use trunkline_git_format::GitId;
use trunkline_git_format::pack::PackObjects;
use trunkline_git_format::packet::{Band, FLUSH, put_band, put_line};
use trunkline_git_format::request::{Push, RefUpdate};
use trunkline_model::{RefName, RepoPath, VersionNumber};
use trunkline_protocol::{Caller, Error, ErrorCode, NeedKind, Result, Role};

use self::land::PushInProgress;
use self::outer_rules::SKIP_OPTION;
use self::releases::PushedBranch;
use crate::fetch::put_refs;
use crate::limits::{CONFLICTS_SHOWN_MAX, LISTED_REF_BYTES};
use crate::releases::{BRANCH_PREFIX, TAG_PREFIX};
use crate::repository::RepositoryName;
use crate::{GitGateway, Payer};

/// `delete-refs` lets the gateway explain why a deletion is refused. `atomic` holds because such a push may
/// have only one ref. libgit2 fails if `object-format` comes last.
const CAPABILITIES: &str = "report-status delete-refs atomic side-band-64k ofs-delta push-options no-thin object-format=sha1";
/// Jujutsu refuses to push a branch that it cannot see on the server, unless the branch is new.
const LAND_BRANCH_PREFIX: &str = "refs/heads/land/";
/// Jujutsu can push only branches, so a push to one of these saves drafts too.
const REVIEW_BRANCH_PREFIX: &str = "refs/heads/review/";
/// A push to this and the name of a branch saves drafts. Gerrit uses the same names.
const REVIEW_PREFIX: &str = "refs/for/";

/// A push whose pack has been unpacked.
struct ReceivedPush<'a> {
    payer: &'a Payer,
    name: &'a RepositoryName,
    caller: &'a Caller,
    options: &'a [String],
    objects: Arc<PackObjects>,
}

/// What a push to a ref asks for. A branch of `None` is the trunk.
enum Destination {
    Land(Option<RefName>),
    Review(Option<RefName>),
    Tag(RefName),
}

impl GitGateway {
    /// The refs and capabilities with which a push begins.
    ///
    /// A client uploads everything that is not behind one of these refs. So they name the commits
    /// that this token fetched last, and older commits at doubling distances for other clones.
    pub(crate) async fn advertise_push(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
    ) -> Result<Vec<u8>> {
        if caller.grant.role < Role::Land {
            return Err(Error::forbidden(
                "this token may only read; ask for one with the role land",
            ));
        }
        let (repository, catalog) =
            futures::try_join!(self.open_recent(payer, name, caller), self.catalog(payer))?;
        let releases = self.release_refs(payer, &repository, catalog).await?;
        payer.budget.keep(payer.budget.reserve(releases.by_name.len() * LISTED_REF_BYTES).await?);
        let token_name = caller.grant.name.clone();
        let tip = repository.tip().map_or(0, |tip| tip.position);
        let distances = (0..u64::BITS).map(|bits| (1 << bits) - 1).take_while(|it| *it < tip);
        let positions =
            Vec::from_iter(distances.map(|distance| tip - distance).chain((tip > 0).then_some(1)));
        repository.prefetch_commits(payer, positions.clone()).await?;
        let list = move || {
            let mut ids =
                BTreeSet::from_iter(repository.store.main().fetched(repository.key, &token_name)?);
            for position in positions {
                ids.insert(repository.commit(position)?.id);
            }
            // With the tags' names, `git push --tags` sends only the new ones.
            let (tags, branches): (Vec<_>, Vec<_>) =
                releases.by_name.iter().partition(|(name, _)| name.starts_with(TAG_PREFIX));
            ids.extend(branches.into_iter().map(|(_, branch)| branch.id));
            let known = ids.into_iter().map(|id| (id, format!("refs/known/{id}")));
            Ok(Vec::from_iter(
                known.chain(tags.into_iter().map(|(name, tag)| (tag.id, name.to_string()))),
            ))
        };
        let mut out = Vec::new();
        put_refs(&mut out, &payer.compute(list).await?, CAPABILITIES);
        Ok([&out, FLUSH].concat())
    }

    /// Carries out a push, and gives the report. A refusal is part of the report.
    pub(crate) async fn push(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        push: Push,
    ) -> Vec<u8> {
        if push.updates.is_empty() {
            return Vec::new();
        }
        let (budget, pack) = (payer.budget.clone(), push.pack.clone());
        let unpack = async {
            check_request(&push)?;
            let objects = Arc::new(payer.compute(move || commits::unpack(&budget, &pack)).await?);
            Ok::<_, Error>(ReceivedPush { payer, name, caller, options: &push.options, objects })
        };
        let (received, mut outcomes) = (unpack.await, Vec::new());
        // A tag may name a commit that lands with the same push.
        let mut updates = Vec::from_iter(&push.updates);
        updates.sort_by_key(|update| is_tag(update));
        for update in updates {
            let outcome = match &received {
                Ok(received) => self.update_ref(received, update).await,
                Err(refusal) => Err(refusal.clone()),
            };
            let verdict = match outcome.as_ref().map_err(|error| error.code) {
                Ok(_) => "accepted",
                Err(ErrorCode::Conflict) => "conflict",
                Err(code) if code.is_retryable() => "unavailable",
                Err(_) => "refused",
            };
            counter!("trunkline_git_pushes_total", "verdict" => verdict).increment(1);
            outcomes.push((update, outcome));
        }
        report(&push, &name.folder(), outcomes)
    }

    /// Gives the text for the user.
    async fn update_ref(&self, push: &ReceivedPush<'_>, update: &RefUpdate) -> Result<String> {
        let &ReceivedPush { payer, name, caller, options, .. } = push;
        let destination = Destination::of(update)?;
        let is_for_review = matches!(destination, Destination::Review(_));
        let replaceable = replaceable_versions(options, is_for_review)?;
        let catalog = self.catalog(payer).await?;
        let (repository, branch) = match destination {
            Destination::Tag(tag) => return self.create_tag(push, catalog, tag, update).await,
            Destination::Review(None) => (self.open_recent(payer, name, caller).await?, None),
            // A push that lands must wait for its own commit anyway. If it waits first, a push that
            // runs out of time has landed nothing.
            Destination::Land(None) => (self.open_current(payer, name).await?, None),
            Destination::Land(Some(branch)) | Destination::Review(Some(branch)) => {
                let known = catalog.branch(&branch).cloned();
                let repository = self.open_current(payer, name).await?;
                let known = match known {
                    Some(known) => known,
                    None if is_for_review => {
                        return Err(Error::not_found(format!(
                            "there is no branch {branch}; push to `refs/for/main`"
                        )));
                    }
                    None => return self.create_branch(push, &repository, branch, update.new).await,
                };
                let (line, tip) = self.derive_branch(payer, &repository, &known).await?;
                (repository, Some(PushedBranch { known, line, tip: tip.map(|tip| tip.id) }))
            }
        };
        // A commit of another branch is recognized only once that branch has been derived.
        self.release_refs(payer, &repository, catalog).await?;
        let line = branch.as_ref().map(|branch| branch.line).unwrap_or_default();
        let read = old_objects::read_commits(payer, &repository, line, &push.objects, update);
        let mut chain = self.while_preparing("old commits", read).await?;
        // A rename is only a hint for history. A push must be able to replace a file that
        // cannot be read.
        if let Err(error) = renames::pair_edited_files(&repository.store, payer, &mut chain).await {
            tracing::debug!(%error, "cannot compare the files that a push may have moved");
        }
        let push = PushInProgress {
            trunk: &self.trunk,
            payer,
            repository: &repository,
            caller,
            chain,
            branch,
        };
        if !is_for_review {
            push.refuse_commits_of_drafts().await?;
        }
        if options.iter().all(|option| option != SKIP_OPTION) {
            push.check_outer_rules().await?;
        }
        if is_for_review {
            return push.save_drafts(&replaceable).await;
        }
        let (seq, text) = push.land().await?;
        // No gateway lists a release branch that is behind, so only `main` needs the record.
        if push.branch.is_none() {
            let unconfirmed =
                |cause| Error::unavailable(format!("the push has landed as {seq}, but {cause}"));
            self.offer_pushed_land(payer, &repository, seq).await.map_err(unconfirmed)?;
        }
        Ok(text)
    }
}

impl Destination {
    fn of(RefUpdate { name, new, .. }: &RefUpdate) -> Result<Self> {
        let branch = |name: &str| (name != "main").then(|| name.parse()).transpose();
        if *new == GitId::ZERO {
            Err(Error::invalid(
                "a branch cannot be deleted, and a tag only with `trunkline tag delete`",
            ))
        } else if name.starts_with(LAND_BRANCH_PREFIX) {
            Ok(Destination::Land(None))
        } else if name.starts_with(REVIEW_BRANCH_PREFIX) {
            Ok(Destination::Review(None))
        } else if let Some(name) = name.strip_prefix(BRANCH_PREFIX) {
            Ok(Destination::Land(branch(name)?))
        } else if let Some(name) = name.strip_prefix(REVIEW_PREFIX) {
            Ok(Destination::Review(branch(name)?))
        } else if let Some(name) = name.strip_prefix(TAG_PREFIX) {
            Ok(Destination::Tag(name.parse()?))
        } else {
            Err(Error::invalid(
                "only branches and tags are kept; land with `git push origin HEAD:refs/heads/main`",
            ))
        }
    }
}

fn is_tag(update: &RefUpdate) -> bool {
    update.name.starts_with(TAG_PREFIX)
}

/// Refuses what can be refused without the pack.
fn check_request(push: &Push) -> Result<()> {
    if push.updates.iter().filter(|update| push.is_atomic || !is_tag(update)).count() > 1 {
        return Err(Error::invalid(
            "push one ref at a time, as in `git push origin HEAD:refs/heads/main`; only tags may come with it, without --atomic",
        ));
    }
    push.updates.iter().try_for_each(|update| Destination::of(update).map(drop))
}

/// Reads the push options. `replace=d7` lets a push for review replace that version, even if a
/// colleague has saved it. If no commit has that draft's change id, the last commit replaces it.
fn replaceable_versions(options: &[String], is_for_review: bool) -> Result<Vec<VersionNumber>> {
    let parse = |option: &String| {
        let version = option.strip_prefix("replace=").filter(|_| is_for_review);
        let unknown = || Error::invalid(format!("there is no push option {option:.40?}"));
        version.and_then(|version| version.parse().ok()).ok_or_else(unknown)
    };
    options.iter().filter(|option| *option != SKIP_OPTION).map(parse).collect()
}

/// Each outcome holds the text for the user.
fn report(push: &Push, folder: &RepoPath, outcomes: Vec<(&RefUpdate, Result<String>)>) -> Vec<u8> {
    let (mut text, mut statuses) = (String::new(), Vec::new());
    put_line(&mut statuses, "unpack ok");
    for (update, outcome) in outcomes {
        let (details, status) = match outcome.map_err(|error| explain(&error, update, folder)) {
            Ok(details) => (details, format!("ok {}", update.name)),
            Err((details, reason)) => (details, format!("ng {} {reason}", update.name)),
        };
        text += &details;
        put_line(&mut statuses, status);
    }
    statuses.extend(FLUSH);
    if !push.has_side_band {
        return statuses;
    }
    let mut out = Vec::new();
    put_band(&mut out, Band::Message, text.as_bytes());
    put_band(&mut out, Band::Data, &statuses);
    [&out, FLUSH].concat()
}

/// Gives details of several lines, and a reason of one line. Libraries show only the reason.
fn explain(error: &Error, update: &RefUpdate, folder: &RepoPath) -> (String, String) {
    let (branch, place) = match Destination::of(update) {
        Ok(Destination::Land(Some(name))) => (name.to_string(), "branch"),
        _ => ("main".to_owned(), "trunk"),
    };
    let one_line = |text: &str| text.replace(char::is_control, " ");
    if error.is_retryable() {
        let advice = "the push may or may not have landed; push again, and it will land only once";
        return (format!("{}\n", one_line(&error.message)), advice.into());
    }
    if let Some(needs) = &error.needs {
        let lines = needs.0.iter().map(|need| format!("- {}\n", one_line(&need.message)));
        let lines = String::from_iter(lines);
        let advice = match needs.0.iter().any(|need| need.kind == NeedKind::OtherContent) {
            true => "Take that content out of every commit that has it.".to_owned(),
            false => format!("Ask for review with `git push origin HEAD:{REVIEW_PREFIX}{branch}`."),
        };
        let details = format!("The policy does not let this change land yet:\n{lines}{advice}\n");
        let first_need = needs.0.first().map_or(&error.message, |need| &need.message);
        return (details, format!("policy: {}", one_line(first_need)));
    }
    if error.code != ErrorCode::Conflict || error.paths.is_empty() {
        return (String::new(), one_line(&error.message));
    }
    let in_repository = |path: &RepoPath| {
        let inside = path.elements().skip(folder.elements().count());
        one_line(&String::from_utf8_lossy(&Vec::from_iter(inside).join(&b'/')))
    };
    let mut details = format!("These paths have changed on the {place} since your last pull:\n");
    for (path, seq) in error.paths.iter().zip(&error.touched_by).take(CONFLICTS_SHOWN_MAX) {
        let _ = writeln!(details, "  {} (land {seq})", in_repository(path));
    }
    if let Some(more @ 1..) = error.paths.len().checked_sub(CONFLICTS_SHOWN_MAX) {
        let _ = writeln!(details, "  and {more} more");
    }
    details +=
        "Run `git pull --rebase`, and push again. A forced push cannot replace what has landed.\n";
    let first_paths = Vec::from_iter(error.paths.iter().take(3).map(in_repository)).join(", ");
    let others = if error.paths.len() > 3 { " and more" } else { "" };
    (details, format!("conflict in {first_paths}{others}; run `git pull --rebase`"))
}

//! Answers `git push`. `commits` turns the pack into changesets. `land` lands them, or `drafts` saves
//! them for review.
//!
//! The gateway does not advertise `main` for a push. If it did, Git itself would refuse every push
//! that is behind the head, and the land rule would never get to rebase one.

mod commits;
mod drafts;
mod land;
mod outer_rules;
mod renames;

use std::collections::BTreeSet;
use std::fmt::Write;

use metrics::counter;
use trunkline_git_format::GitId;
use trunkline_git_format::packet::{Band, FLUSH, put_band, put_line};
use trunkline_git_format::request::{Push, RefUpdate};
use trunkline_model::{RepoPath, VersionNumber};
use trunkline_protocol::{Caller, Error, ErrorCode, Result, Role};

use self::land::PushInProgress;
use self::outer_rules::SKIP_OPTION;
use crate::fetch::put_refs;
use crate::limits::CONFLICTS_SHOWN_MAX;
use crate::repository::{MAIN_BRANCH, RepositoryName};
use crate::{GitGateway, Payer};

/// `delete-refs` lets the gateway explain why a deletion is refused. `atomic` holds because a push has
/// one ref. libgit2 fails if `object-format` comes last.
const CAPABILITIES: &str = "report-status delete-refs atomic side-band-64k ofs-delta push-options no-thin object-format=sha1";
/// Jujutsu refuses to push a branch that it cannot see on the server, unless the branch is new.
const LAND_BRANCH_PREFIX: &str = "refs/heads/land/";
/// Jujutsu can push only branches, so a push to one of these saves drafts too.
const REVIEW_BRANCH_PREFIX: &str = "refs/heads/review/";
/// A push to this ref saves drafts. Gerrit uses the same name.
const REVIEW_REF: &str = "refs/for/main";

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
        let repository = self.open_recent(payer, name, caller).await?;
        let token_name = caller.grant.name.clone();
        let list = move || {
            let mut ids =
                BTreeSet::from_iter(repository.store.fetched(repository.key, &token_name)?);
            let tip = repository.tip().map_or(0, |tip| tip.position);
            let distances = (0..u64::BITS).map(|bits| (1 << bits) - 1).take_while(|it| *it < tip);
            for position in distances.map(|distance| tip - distance).chain((tip > 0).then_some(1)) {
                ids.insert(repository.commit(position)?.id);
            }
            Ok(Vec::from_iter(ids.into_iter().map(|id| (id, format!("refs/known/{id}")))))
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
        let outcome = async {
            let update = check_request(&push)?.clone();
            let is_for_review = is_for_review(&update);
            let skips_outer_rules = push.options.iter().any(|option| option == SKIP_OPTION);
            let replaceable = replaceable_versions(&push.options, is_for_review)?;
            // A push that lands must wait for its own commit anyway. If it waits first, a push that
            // runs out of time has landed nothing.
            let repository = match is_for_review {
                true => self.open_recent(payer, name, caller).await?,
                false => self.open_current(payer, name).await?,
            };
            let (budget, pack, pushed_to) =
                (payer.budget.clone(), push.pack.clone(), repository.clone());
            let read = move || commits::read(&pushed_to, &budget, &pack, &update);
            let mut chain = payer.compute(read).await?;
            // A rename is only a hint for history. A push must be able to replace a file that
            // cannot be read.
            if let Err(error) = renames::pair_edited_files(&self.store, payer, &mut chain).await {
                tracing::debug!(%error, "cannot compare the files that a push may have moved");
            }
            let push = PushInProgress {
                trunk: &self.trunk,
                payer,
                repository: &repository,
                caller,
                chain,
            };
            if !skips_outer_rules {
                push.check_outer_rules().await?;
            }
            if is_for_review {
                return push.save_drafts(&replaceable).await;
            }
            let (seq, text) = push.land().await?;
            let unconfirmed =
                |cause| Error::unavailable(format!("the push has landed as {seq}, but {cause}"));
            self.offer_pushed_land(payer, &repository, seq).await.map_err(unconfirmed)?;
            Ok(text)
        };
        let outcome = outcome.await;
        let verdict = match outcome.as_ref().map_err(|error| error.code) {
            Ok(_) => "accepted",
            Err(ErrorCode::Conflict) => "conflict",
            Err(code) if code.is_retryable() => "unavailable",
            Err(_) => "refused",
        };
        counter!("trunkline_git_pushes_total", "verdict" => verdict).increment(1);
        report(&push, &name.folder(), outcome)
    }
}

fn is_for_review(update: &RefUpdate) -> bool {
    update.name == REVIEW_REF || update.name.starts_with(REVIEW_BRANCH_PREFIX)
}

/// Refuses what can be refused without the pack, and returns the one ref of the push.
fn check_request(push: &Push) -> Result<&RefUpdate> {
    let [update] = &push.updates[..] else {
        return Err(Error::invalid("push one ref at a time, as in `git push origin HEAD:main`"));
    };
    if update.name != MAIN_BRANCH
        && !update.name.starts_with(LAND_BRANCH_PREFIX)
        && !is_for_review(update)
    {
        return Err(Error::invalid(
            "the trunk has no other branches and no tags; land with `git push origin HEAD:main`, \
             or ask for review with `git push origin HEAD:refs/for/main`",
        ));
    }
    if update.new == GitId::ZERO {
        return Err(Error::invalid("the trunk cannot be deleted, and no other ref is kept"));
    }
    Ok(update)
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

/// `outcome` holds the text for the user.
fn report(push: &Push, folder: &RepoPath, outcome: Result<String>) -> Vec<u8> {
    let (text, refusal) = match outcome {
        Ok(text) => (text, None),
        Err(error) => {
            let (details, reason) = explain(&error, folder);
            (details, Some(reason))
        }
    };
    let mut statuses = Vec::new();
    put_line(&mut statuses, "unpack ok");
    for RefUpdate { name, .. } in &push.updates {
        match &refusal {
            None => put_line(&mut statuses, format!("ok {name}")),
            Some(reason) => put_line(&mut statuses, format!("ng {name} {reason}")),
        }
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
fn explain(error: &Error, folder: &RepoPath) -> (String, String) {
    let one_line = |text: &str| text.replace(char::is_control, " ");
    if error.is_retryable() {
        let advice = "the push may or may not have landed; push again, and it will land only once";
        return (format!("{}\n", one_line(&error.message)), advice.into());
    }
    if let Some(needs) = &error.needs {
        let lines = needs.0.iter().map(|need| format!("- {}\n", one_line(&need.message)));
        let lines = String::from_iter(lines);
        let details = format!(
            "The policy does not let this change land yet:\n{lines}\
             Ask for review with `git push origin HEAD:{REVIEW_REF}`.\n"
        );
        let first_need = needs.0.first().map_or(&error.message, |need| &need.message);
        return (details, format!("policy: {}", one_line(first_need)));
    }
    if error.code != ErrorCode::Conflict {
        return (String::new(), one_line(&error.message));
    }
    let in_repository = |path: &RepoPath| {
        let inside = path.elements().skip(folder.elements().count());
        one_line(&String::from_utf8_lossy(&Vec::from_iter(inside).join(&b'/')))
    };
    let mut details = "These paths have changed on the trunk since your last pull:\n".to_owned();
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

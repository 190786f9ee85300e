//! Creates the release branches and the tags that a push names.

use std::sync::Arc;

use trunkline_git_format::request::RefUpdate;
use trunkline_git_format::tag::GitTag;
use trunkline_git_format::{GitId, GitKind};
use trunkline_model::{RefName, Seq};
use trunkline_protocol::{Error, ReleaseAction, Result};

use super::ReceivedPush;
use crate::GitGateway;
use crate::line::{Line, is_of_layer, is_on_main};
use crate::releases::{Catalog, KnownBranch};
use crate::repository::Repository;
use crate::store::CommitRecord;

/// The release branch that a push lands on, or saves drafts for.
pub(super) struct PushedBranch {
    pub(super) known: KnownBranch,
    pub(super) line: Line,
    pub(super) tip: Option<GitId>,
}

impl PushedBranch {
    /// The number on the branch that stands for a commit of its history.
    pub(super) fn number_of(&self, commit: Option<&CommitRecord>) -> Result<Seq> {
        let KnownBranch { name, number, .. } = &self.known;
        match commit {
            Some(commit) if !is_on_main(commit.position) => Ok(commit.seq),
            _ if commit.map_or(0, |commit| commit.position) == self.line.fork => Ok(number.at(0)),
            _ => Err(Error::invalid(format!(
                "these commits build on the trunk from before {name} was cut; run `git rebase origin/{name}`"
            ))),
        }
    }
}

impl GitGateway {
    /// Only a commit of the trunk starts a branch. So the habit of pushing work in progress under a new
    /// name creates nothing, where it would use up that name for good.
    pub(super) async fn create_branch(
        &self,
        push: &ReceivedPush<'_>,
        repository: &Arc<Repository>,
        name: RefName,
        commit: GitId,
    ) -> Result<String> {
        let Some(base) =
            lands_of(push, repository, commit).await?.into_iter().find(|seq| !seq.is_on_branch())
        else {
            return Err(Error::invalid(format!(
                "there is no branch {name}; land with `git push origin HEAD:refs/heads/main`, ask for review with \
                 `git push origin HEAD:refs/for/main`, or create a release branch by pushing a commit of `main` to it"
            )));
        };
        let action = ReleaseAction::CreateBranch(name.clone(), base);
        push.payer.client.update_releases(action).await?;
        Ok(format!("Created the branch {name} at trunk {base}.\n"))
    }

    /// The catalog must be newer than the lands of this very push, one of which the tag may name.
    pub(super) async fn create_tag(
        &self,
        push: &ReceivedPush<'_>,
        catalog: Arc<Catalog>,
        name: RefName,
        update: &RefUpdate,
    ) -> Result<String> {
        let repository = self.open_current(push.payer, push.name).await?;
        let refs = self.release_refs(push.payer, &repository, catalog.clone()).await?;
        match refs.by_name.get(&*update.name) {
            Some(existing) if existing.id == update.new => return Ok(String::new()),
            Some(_) => {
                return Err(Error::invalid(
                    "a tag never moves, even if the push is forced; use a new name",
                ));
            }
            None => {}
        }
        let pushed = push
            .objects
            .get(&update.new)
            .filter(|(kind, _)| *kind == GitKind::Tag)
            .map(|(_, raw)| raw);
        let raw = pushed.or(refs.tag_objects.get(&update.new).map(|(_, raw)| raw));
        let annotation = raw.map(|raw| GitTag::parse(raw)).transpose();
        let annotation = annotation.map_err(|reason| {
            Error::invalid(format!("the tag cannot be created, because {reason}"))
        })?;
        let commit = annotation.as_ref().map_or(update.new, |tag| tag.commit);
        let lands = lands_of(push, &repository, commit).await?;
        let at = *lands.first().ok_or_else(|| {
            Error::invalid(format!(
                "{commit} is no commit that has landed under that id; push it, run `git pull --rebase`, and make the tag again"
            ))
        })?;
        // A tag covers the whole repository for good, and these numbers may differ outside the folder.
        let is_ambiguous =
            lands.len() > 1 || refs.heads_with(commit, &catalog).any(|head| head != at);
        if is_ambiguous && !push.name.folder().is_root() {
            return Err(Error::invalid(format!(
                "commit {commit} stands for several numbers of the trunk or its branches, whose other folders may \
                 differ; push the tag from a clone of the whole trunk, or use `trunkline tag create NAME --at BRANCH`"
            )));
        }
        let message = annotation.map(|tag| tag.message().into_owned()).unwrap_or_default();
        let action =
            ReleaseAction::CreateTag { name, at, message, git_tag: raw.map(|raw| raw.to_vec()) };
        let tag = push.payer.client.update_releases(action).await?.into_tag()?;
        Ok(format!("Created the tag {} at {}.\n", tag.name, tag.revision_text()))
    }
}

/// The lands that have made a commit: the trunk's first, and then from the oldest branch on.
async fn lands_of(
    push: &ReceivedPush<'_>,
    repository: &Arc<Repository>,
    commit: GitId,
) -> Result<Vec<Seq>> {
    repository.find_old_commits(push.payer, vec![commit]).await?;
    let repository = repository.clone();
    let find = move || {
        let landed = repository.positions(commit)?.into_iter().filter(|at| !is_of_layer(*at));
        landed.map(|at| Ok(repository.commit(at)?.seq)).collect()
    };
    push.payer.compute(find).await
}

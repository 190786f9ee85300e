//! Gets the old commits, trees and blobs that a push relies on, and that the store may lack.

use std::collections::HashSet;
use std::iter::successors;
use std::sync::Arc;

use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::pack::PackObjects;
use trunkline_git_format::request::RefUpdate;
use trunkline_git_format::tree::GitTree;
use trunkline_git_format::{GitId, GitKind};
use trunkline_protocol::{ErrorCode, Result};

use super::commits::{self, Chain};
use crate::Payer;
use crate::limits::{PUSH_COMMITS_MAX, PUSH_OLD_OBJECTS_MAX};
use crate::line::{Line, height};
use crate::repository::Repository;

/// Like [`commits::read`], for a repository that may lack old objects.
pub(super) async fn read_commits(
    payer: &Payer,
    repository: &Arc<Repository>,
    line: Line,
    objects: &Arc<PackObjects>,
    update: &RefUpdate,
) -> Result<Chain> {
    let read = || {
        let (repository, budget) = (repository.clone(), payer.budget.clone());
        let (objects, update) = (objects.clone(), update.clone());
        payer.compute(move || commits::read(&repository, line, &budget, &objects, &update))
    };
    if repository.old_history.is_none() {
        return read().await;
    }
    let walk = || {
        let (repository, objects, newest) = (repository.clone(), objects.clone(), update.new);
        payer.compute(move || {
            let (mut ids, mut known) = (Vec::new(), Vec::new());
            let parent =
                |id: &GitId| GitCommit::parse(&objects.get(id)?.1).ok()?.parents.first().copied();
            for id in successors(Some(newest), parent).take(PUSH_COMMITS_MAX + 1) {
                ids.push(id);
                let Some(&position) = repository.positions(id)?.first() else { continue };
                let commit = repository.commit(position)?;
                // A commit of another branch can be pushed as it is, and is then compared with its parent.
                if id == newest && height(position) > 1 {
                    known
                        .push(repository.commit(Line::of(&commit).position(height(position) - 1))?);
                }
                known.push(commit);
                break;
            }
            Ok((ids, known))
        })
    };
    repository.find_old_commits(payer, walk().await?.0).await?;
    let (_, known) = walk().await?;
    let named = known.iter().map(|commit| commit.id).chain([update.old]);
    repository.find_old_commits(payer, named.filter(|id| *id != GitId::ZERO).collect()).await?;
    for commit in &known {
        repository.build_tree(payer, Some(commit)).await?;
    }
    match read().await {
        // A client may leave out whatever an advertised commit has, however old that is.
        Err(error) if error.code == ErrorCode::NotFound => {
            let (own, objects) = (repository.clone(), objects.clone());
            let missing = payer.compute(move || missing_objects(&own, &objects)).await?;
            repository.find_old_objects(payer, missing).await?;
            read().await
        }
        chain => chain,
    }
}

/// The trees and blobs that the pack names, and that neither it nor the store has.
fn missing_objects(repository: &Repository, objects: &PackObjects) -> Result<Vec<GitId>> {
    let mut missing = HashSet::new();
    for (kind, bytes) in objects.values() {
        let named = match kind {
            GitKind::Commit => GitCommit::parse(bytes).map(|commit| vec![commit.tree]),
            GitKind::Tree => GitTree::parse(bytes.clone())
                .map(|tree| tree.entries().map(|entry| entry.id).collect()),
            _ => continue,
        };
        for id in named.unwrap_or_default().into_iter().filter(|id| !objects.contains_key(id)) {
            if missing.len() < PUSH_OLD_OBJECTS_MAX && !repository.store.has_object(id)? {
                missing.insert(id);
            }
        }
    }
    Ok(missing.into_iter().collect())
}

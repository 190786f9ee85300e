//! Tells `git clone` from a fetch into an empty repository, in version 2 of the protocol.
//!
//! Their requests for a pack can be equal, and may reach another gateway than their listings did. So the
//! client itself carries the difference. A clone wants whatever id was listed for `HEAD`, but takes its
//! branch from the name that `HEAD` points to. So its listing has a *mark*: the head's tree in place of
//! the head's commit. The clone gets that tree anyway, so a gateway that does not know the mark serves it too.

use trunkline_git_format::GitId;
use trunkline_git_format::request::ListRefs;
use trunkline_protocol::Result;

use super::objects::Wants;
use crate::line::is_on_main;
use crate::repository::Repository;

/// Whether the client either clones, or will not want `HEAD`.
pub(super) fn may_get_mark(listing: &ListRefs) -> bool {
    let ListRefs { prefixes, is_from_git, shows_symrefs, .. } = listing;
    let has = |prefix: &str| prefixes.iter().any(|it| it == prefix);
    // A fetch that wants `HEAD` looks for it in every folder of refs. If it is a branch's upstream,
    // it comes between the branches and the tags.
    let is_head = |prefix: Option<&String>| prefix.is_some_and(|it| it == "HEAD");
    *is_from_git
        && *shows_symrefs
        && (is_head(prefixes.first()) || is_head(prefixes.last()))
        && !has("refs/HEAD")
        && (has("refs/heads/") || has("refs/"))
}

/// Removes the mark from the wants of a request for these ids, and tells whether it was there. This blocks.
pub(super) fn take_mark(repository: &Repository, ids: &[GitId], wants: &mut Wants) -> Result<bool> {
    let Some(mark) = ids.first().filter(|first| wants.trees == [**first]) else { return Ok(false) };
    for position in wants.commits.iter().rev().filter(|position| is_on_main(**position)) {
        if repository.commit(*position)?.tree == *mark {
            wants.trees.clear();
            return Ok(true);
        }
    }
    Ok(false)
}

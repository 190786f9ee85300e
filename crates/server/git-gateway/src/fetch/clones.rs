//! Tells `git clone` from a fetch into an empty repository, in version 2 of the protocol.
//!
//! Their requests for a pack can be equal, and may reach another gateway than their listings did. So the
//! client itself carries the difference. A clone wants whatever id was listed for `HEAD`, but takes its
//! branch from the name that `HEAD` points to. So its listing has a *mark*: the head's tree in place of
//! the head's commit. The clone gets that tree anyway, so a gateway that does not know the mark serves it too.

use trunkline_git_format::request::{Fetch, Filter, ListRefs};
use trunkline_protocol::Result;

use super::objects::Wants;
use crate::line::is_on_main;
use crate::repository::Repository;

/// From this version of Git on, a fetch also asks for `HEAD`, and a clone may name it last.
const FIRST_GIT_WITH_HEAD_LAST: (u32, u32) = (2, 48);

/// Whether the client either clones, or will not want `HEAD`.
pub(super) fn may_get_mark(listing: &ListRefs) -> bool {
    let ListRefs { prefixes, is_from_git, git_version, shows_symrefs, .. } = listing;
    let count = |prefix: &str| prefixes.iter().filter(|it| *it == prefix).count();
    // A fetch that wants `HEAD` looks for it in every folder of refs. If it is a branch's upstream,
    // it follows the branches, and a newer Git names it again at the end.
    let is_head = |prefix: Option<&String>| prefix.is_some_and(|it| it == "HEAD");
    let is_newer = git_version.is_none_or(|version| version >= FIRST_GIT_WITH_HEAD_LAST);
    *is_from_git
        && *shows_symrefs
        && (is_head(prefixes.first()) || is_newer && is_head(prefixes.last()))
        && count("HEAD") == 1
        && count("refs/HEAD") == 0
        && count("refs/heads/") + count("refs/") > 0
}

/// Removes the mark from a request's wants, and tells whether it was there. This blocks.
pub(super) fn take_mark(
    repository: &Repository,
    request: &Fetch,
    haves: &[u64],
    wants: &mut Wants,
) -> Result<bool> {
    let Some(mark) = request.wants.first().filter(|first| wants.trees == [**first]) else {
        return Ok(false);
    };
    // With `--reference` or a bundle, a clone may have the head, or a branch that starts there.
    // Only a client that filters trees can have a commit and lack its tree.
    let has_trees = request.filter.depth_limit == Filter::default().depth_limit;
    let wanted = wants.commits.iter().rev().filter(|position| is_on_main(**position));
    for &position in wanted.chain(haves.iter().filter(|_| has_trees)) {
        let on_main = repository.commit(position)?.fork.unwrap_or(position);
        if on_main > 0 && repository.commit(on_main)?.tree == *mark {
            wants.trees.clear();
            return Ok(true);
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_listings_of_clones_get_the_mark() {
        for (minor, prefixes, is_clone) in [
            (47, "HEAD refs/heads/", true),
            (47, "refs/heads/ HEAD", false),
            (47, "refs/heads/ HEAD refs/tags/", false),
            (56, "refs/heads/ HEAD", true),
            (56, "refs/heads/ refs/tags/ HEAD", true),
            (56, "refs/heads/ HEAD HEAD", false),
            (56, "refs/heads/ HEAD refs/tags/ HEAD", false),
        ] {
            let listing = ListRefs {
                prefixes: prefixes.split(' ').map(str::to_owned).collect(),
                git_version: Some((2, minor)),
                is_from_git: true,
                shows_symrefs: true,
                ..ListRefs::default()
            };
            assert_eq!(may_get_mark(&listing), is_clone, "{listing:?}");
        }
    }
}

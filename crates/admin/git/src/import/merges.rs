//! Finds how much of each branch and tag a merge brings in, for `log A..B`.
//!
//! The cluster cannot follow a merge's parent that was not imported, although imported commits may lie
//! behind it. A later run may import any ref, so all refs of the repository count. The other
//! merged commits get short ids, for the refs that are created later.

use std::collections::HashMap;
use std::io;

use trunkline_model::Extensions;

use super::repository::{GitId, Repository};

/// For each commit in the first-parent history of a ref: how many such commits have it as their first
/// parent, plus one if a ref names it.
pub(super) struct FirstParentLinks(HashMap<GitId, u32>);

impl FirstParentLinks {
    /// `trunk` counts as a ref. A ref whose object is missing does not.
    pub(super) fn read(repository: &Repository, trunk: &GitId) -> io::Result<Self> {
        let list = |flag| {
            repository.parents(&[
                flag,
                "--ignore-missing",
                "--branches",
                "--remotes",
                "--tags",
                &trunk.0,
            ])
        };
        let mut links: HashMap<_, _> = list("--no-walk")?.into_keys().map(|tip| (tip, 1)).collect();
        for parents in list("--first-parent")?.into_values() {
            parents.into_iter().take(1).for_each(|first| *links.entry(first).or_default() += 1);
        }
        Ok(FirstParentLinks(links))
    }

    /// The value of `Extensions::MERGED_COMMITS` for each merge, except the first `landed`.
    pub(super) fn merged_commits(
        &self,
        repository: &Repository,
        history: &[GitId],
        landed: usize,
    ) -> io::Result<HashMap<GitId, String>> {
        let tip = &history[history.len() - 1];
        let range =
            history[..landed].last().map_or(tip.to_string(), |last| format!("{last}..{tip}"));
        let (mut unvisited, mut found) = (repository.parents(&[&range])?, HashMap::new());
        for commit in &history[landed..] {
            let parents = unvisited.remove(commit).unwrap_or_default();
            let (mut pending, mut merged) = (parents.clone(), Vec::new());
            let mut inner_links = HashMap::<GitId, u32>::new();
            while let Some(next) = pending.pop() {
                let Some(further) = unvisited.remove(&next) else { continue };
                if self.0.contains_key(&next)
                    && let Some(first) = further.first()
                {
                    *inner_links.entry(first.clone()).or_default() += 1;
                }
                merged.push(next);
                pending.extend(further);
            }
            merged.retain(|it| !parents.contains(it));
            // A link from outside the merged commits shows where the history of a ref enters them.
            let (entries, others): (Vec<_>, Vec<_>) =
                merged.iter().partition(|it| inner_links.get(it) != self.0.get(it));
            let short = others.iter().map(|id| &id.0[..Extensions::SHORT_ID_DIGITS]);
            let whole = parents.iter().skip(1).chain(entries);
            let ids = whole.map(|id| &*id.0).chain(short);
            let ids = Vec::from_iter(ids.take(Extensions::MERGED_COMMITS_MAX));
            found.extend((!ids.is_empty()).then(|| (commit.clone(), ids.join(" "))));
        }
        Ok(found)
    }
}

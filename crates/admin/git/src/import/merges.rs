//! Finds how much of each branch and tag a merge brings in, for `log A..B`.
//!
//! The cluster cannot follow a merge's parent that was not imported, although imported commits may lie
//! behind it. A later run may import any ref, so all refs of the repository count.

use std::collections::HashMap;
use std::io;

use super::repository::{GitId, Repository};

/// The ids for one merge must fit in its changeset's header. The nearest commits are kept.
const IDS_PER_MERGE_MAX: usize = 1000;

/// For each commit in the first-parent history of a ref: how many such commits have it as their first
/// parent, plus one if a ref names it.
pub(super) struct FirstParentLinks(HashMap<GitId, u32>);

impl FirstParentLinks {
    /// `trunk` counts as a ref.
    pub(super) fn read(repository: &Repository, trunk: &GitId) -> io::Result<Self> {
        let list =
            |flag| repository.parents(&[flag, "--branches", "--remotes", "--tags", &trunk.0]);
        let mut links: HashMap<_, _> = list("--no-walk")?.into_keys().map(|tip| (tip, 1)).collect();
        for parents in list("--first-parent")?.into_values() {
            parents.into_iter().take(1).for_each(|first| *links.entry(first).or_default() += 1);
        }
        Ok(FirstParentLinks(links))
    }

    /// The value of `Extensions::MERGED_COMMITS` for each commit that needs one, except the first `landed`.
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
                if self.0.contains_key(&next) {
                    further
                        .iter()
                        .take(1)
                        .for_each(|it| *inner_links.entry(it.clone()).or_default() += 1);
                    merged.push(next);
                }
                pending.extend(further);
            }
            // A link from outside the merged commits shows where the history of a ref enters them.
            merged.retain(|it| inner_links.get(it) != self.0.get(it) && !parents.contains(it));
            let ids = Vec::from_iter(merged.iter().take(IDS_PER_MERGE_MAX).map(|id| &*id.0));
            found.extend((!ids.is_empty()).then(|| (commit.clone(), ids.join(" "))));
        }
        Ok(found)
    }
}

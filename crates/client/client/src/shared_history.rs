//! Finds how much of one number's history another number has too.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{Extensions, RepoPath, Seq};
use trunkline_protocol::{Error, LogRequest, NewChangeset, ReleaseQuery, Result};

use crate::Client;

const CALLS_AT_ONCE: usize = 8;
const PAGE_LANDS: u64 = 256;

impl Client {
    /// The newest number that is in the histories of both numbers.
    pub async fn last_shared(&self, one: Seq, other: Seq) -> Result<Seq> {
        let on_trunk = |seq: Seq| async move {
            match seq.branch().filter(|_| one.branch() != other.branch()) {
                Some(branch) => {
                    Ok(self.releases(ReleaseQuery::Numbered(branch)).await?.into_branch()?.base)
                }
                None => Ok::<_, Error>(seq),
            }
        };
        Ok(on_trunk(one).await?.min(on_trunk(other).await?))
    }

    /// Like [`Self::last_shared`], as a number in the history of `other`, where a Git commit that was
    /// imported or pushed to both histories counts as shared. Every branch starts at the trunk, so two
    /// Git branches that part later each get their own lands for the commits up to there.
    async fn last_shared_first_parent(&self, one: Seq, other: Seq) -> Result<Seq> {
        let fork = self.last_shared(one, other).await?;
        if fork == one || fork == other {
            return Ok(fork);
        }
        let lands_up_to = async |end: Seq| {
            let base = self.last_shared(end, Seq::on_trunk(u64::MAX)).await?;
            let own = (1..=end.number()).take_while(move |_| end.is_on_branch());
            Ok::<_, Error>(
                (fork.0 + 1..=base.0).map(Seq).chain(own.map(move |it| end.with_number(it))),
            )
        };
        let git_commit = async |from| {
            let land = self.log(LogRequest { from, path: RepoPath::root(), limit: 1 }).await?.pop();
            Ok::<_, Error>(land.and_then(|land| match land.header.change_id.as_str() {
                id if id.starts_with(NewChangeset::GIT_ID_PREFIX) => Some(id.as_bytes().to_vec()),
                _ => land.header.extensions.get(Extensions::GIT_COMMIT).map(|raw| raw.to_vec()),
            }))
        };
        let compare = async |(left, right)| {
            let commits = futures::try_join!(git_commit(left), git_commit(right))?;
            Ok::<_, Error>((commits.0.is_some() && commits.0 == commits.1).then_some(right))
        };
        let pairs = lands_up_to(one).await?.zip(lands_up_to(other).await?);
        let (mut compared, mut last) =
            (stream::iter(pairs).map(compare).buffered(CALLS_AT_ONCE / 2), fork);
        while let Some(Some(shared)) = compared.try_next().await? {
            last = shared;
        }
        Ok(last)
    }

    /// The newest number in the history of `other` whose land or Git commit `one` has too, perhaps
    /// through an imported merge.
    pub async fn last_shared_commit(&self, one: Seq, other: Seq) -> Result<Seq> {
        // Each has a number for the trunk and for some branches: what `one` has, and what has been searched.
        let (mut pending, mut searched) = (BTreeMap::from([(one.branch(), one)]), HashMap::new());
        let (mut newest, mut short_ids) = (Seq::ZERO, HashSet::new());
        while let Some((_, end)) = pending.pop_last() {
            let shared = self.last_shared_first_parent(end, other).await?;
            newest = newest.max(shared);
            if shared == end || newest == other {
                continue;
            }
            let fork = self.last_shared(end, other).await?;
            let base = self.last_shared(end, Seq::on_trunk(u64::MAX)).await?;
            let own = end.is_on_branch().then(|| (end.with_number(0), end));
            for (start, through) in [(fork, base)].into_iter().chain(own) {
                let searched = searched.entry(through.branch()).or_insert(start);
                let after = std::mem::replace(searched, through.max(*searched));
                for merged in self.merged_lands(after, through, &mut short_ids).await? {
                    let end = pending.entry(merged.branch()).or_insert(merged);
                    *end = merged.max(*end);
                }
            }
        }
        // A ref that is newer than the import of a merge may start at any of the merged commits.
        let mut from = other;
        while !short_ids.is_empty() && from.is_on_branch() && from > newest && from.number() > 0 {
            let limit = from.number().min(PAGE_LANDS) as u32;
            let lands = self.log(LogRequest { from, path: RepoPath::root(), limit }).await?;
            for land in &lands {
                let id = land.header.change_id.as_str().strip_prefix(NewChangeset::GIT_ID_PREFIX);
                let short = id.and_then(|id| id.get(..Extensions::SHORT_ID_DIGITS));
                if short.is_some_and(|short| short_ids.contains(short)) {
                    return Ok(newest.max(land.seq));
                }
            }
            from = from.with_number(lands.last().map_or(0, |oldest| oldest.seq.number() - 1));
        }
        Ok(newest)
    }

    /// The lands of the commits that the imported merges in a range bring in. A commit with a
    /// short id was on no ref when its merge was imported, and is only added to `short_ids`.
    async fn merged_lands(
        &self,
        mut after: Seq,
        through: Seq,
        short_ids: &mut HashSet<String>,
    ) -> Result<Vec<Seq>> {
        let mut parents = Vec::new();
        while after < through {
            let page_end = through.min(Seq(after.0 + PAGE_LANDS));
            let (mut from, mut has_imports) = (page_end, false);
            // A reply may end early.
            while from > after {
                let limit = (from.0 - after.0) as u32;
                let lands = self.log(LogRequest { from, path: RepoPath::root(), limit }).await?;
                from = lands.last().map_or(after, |oldest| Seq(oldest.seq.0 - 1));
                for header in lands.iter().map(|land| &land.header) {
                    if header.change_id.as_str().starts_with(NewChangeset::GIT_ID_PREFIX) {
                        has_imports = true;
                        let commit = header.extensions.get(Extensions::GIT_COMMIT);
                        parents.extend(further_parents(commit.unwrap_or_default()));
                        let merged = header.extensions.text(Extensions::MERGED_COMMITS);
                        parents
                            .extend(merged.iter().flat_map(|ids| ids.split(' ')).map(String::from));
                    }
                }
            }
            // Imports with Git commits come first, and a trunk can have millions of lands after them.
            after = if has_imports { page_end } else { through };
        }
        short_ids.extend(parents.extract_if(.., |id| id.len() == Extensions::SHORT_ID_DIGITS));
        let lands = stream::iter(parents).map(|id| self.find_imported(id)).buffered(CALLS_AT_ONCE);
        Ok(lands.try_collect::<Vec<_>>().await?.into_iter().flatten().collect())
    }

    /// The land of the imported commit whose id starts with these digits.
    pub(crate) async fn find_imported(&self, digits: String) -> Result<Option<Seq>> {
        Ok(self.releases(ReleaseQuery::FindImported(digits)).await?.land)
    }
}

/// The ids of a Git commit's parents after the first.
fn further_parents(commit: &[u8]) -> impl Iterator<Item = String> {
    let lines = commit.split(|byte| *byte == b'\n').skip(1);
    let parents = lines.map_while(|line| line.strip_prefix(b"parent "));
    parents.skip(1).map(|id| String::from_utf8_lossy(id).into_owned())
}

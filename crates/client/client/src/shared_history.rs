//! Finds how much of one number's history another number has too.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use trunkline_model::{Extensions, Header, RepoPath, Seq};
use trunkline_protocol::{Error, LogRequest, NewChangeset, ReleaseQuery, Result, Summary};

use crate::Client;

const CALLS_AT_ONCE: usize = 8;
const GIT_ID_DIGITS: usize = 40;
const PAGE_LANDS: u64 = 256;

/// What the imported merges of a history bring in beside lands.
#[derive(Default)]
struct MergedCommits {
    /// The commits that were on no ref when their merge was imported.
    short_ids: HashSet<String>,
    /// A merge that may bring in further commits, which its import did not record.
    incomplete: Option<Seq>,
}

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
        let git_commit = async |from| {
            let header = self.header_of(from).await?;
            Ok::<_, Error>(header.and_then(|header| match imported_id(&header) {
                Some(_) => Some(header.change_id.as_str().as_bytes().to_vec()),
                None => header.extensions.get(Extensions::GIT_COMMIT).map(|raw| raw.to_vec()),
            }))
        };
        let compare = async |(left, right)| {
            let commits = futures::try_join!(git_commit(left), git_commit(right))?;
            Ok::<_, Error>((commits.0.is_some() && commits.0 == commits.1).then_some(right))
        };
        let pairs =
            self.numbers_between(fork, one).await?.zip(self.numbers_between(fork, other).await?);
        let (mut compared, mut last) =
            (stream::iter(pairs).map(compare).buffered(CALLS_AT_ONCE / 2), fork);
        while let Some(Some(shared)) = compared.try_next().await? {
            last = shared;
        }
        Ok(last)
    }

    /// The numbers in the history of `end` that follow `after`, which is in that history too.
    async fn numbers_between(&self, after: Seq, end: Seq) -> Result<impl Iterator<Item = Seq>> {
        let base = self.last_shared(end, Seq::on_trunk(u64::MAX)).await?;
        let first = if after.is_on_branch() { after.number() + 1 } else { 1 };
        let own = (first..=end.number()).take_while(move |_| end.is_on_branch());
        Ok((after.0 + 1..=base.0).map(Seq).chain(own.map(move |it| end.with_number(it))))
    }

    async fn header_of(&self, from: Seq) -> Result<Option<Header>> {
        let land = self.log(LogRequest { from, path: RepoPath::root(), limit: 1 }).await?.pop();
        Ok(land.map(|land| land.header))
    }

    /// The newest number in the history of `other` whose land or Git commit `one` has too, perhaps
    /// through an imported merge. This fails if the imports have recorded too little to tell.
    pub async fn last_shared_commit(&self, one: Seq, other: Seq) -> Result<Seq> {
        // Each has a number for the trunk and for some branches: what `one` has, and what has been searched.
        let (mut pending, mut searched) = (BTreeMap::from([(one.branch(), one)]), HashMap::new());
        let (mut newest, mut commits) = (Seq::ZERO, MergedCommits::default());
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
                for merged in self.merged_lands(after, through, &mut commits).await? {
                    let end = pending.entry(merged.branch()).or_insert(merged);
                    *end = merged.max(*end);
                }
            }
        }
        if commits.short_ids.is_empty() && commits.incomplete.is_none() {
            return Ok(newest);
        }
        // A later import may have landed any of the merged commits. Those come before all others.
        let later = stream::iter(self.numbers_between(newest, other).await?);
        let read = async |seq| Ok::<_, Error>((seq, self.header_of(seq).await?));
        let mut later = later.map(read).buffered(CALLS_AT_ONCE);
        while let Some((seq, header)) = later.try_next().await? {
            let Some(id) = header.as_ref().and_then(imported_id) else { break };
            let short = id.get(..Extensions::SHORT_ID_DIGITS);
            if short.is_some_and(|short| commits.short_ids.contains(short)) {
                newest = seq;
            } else if let Some(merge) = commits.incomplete {
                let [merge, newest] = [self.text_of(merge).await?, self.text_of(newest).await?];
                return Err(Error::invalid(format!(
                    "the import of the merge {merge} has not recorded all commits that it brings in, so \
                     this range may start too early; start it at {newest} to list those commits too"
                )));
            } else {
                break;
            }
        }
        Ok(newest)
    }

    /// A number as a user types it.
    async fn text_of(&self, seq: Seq) -> Result<String> {
        let Some(branch) = seq.branch() else { return Ok(seq.to_string()) };
        let branch = self.releases(ReleaseQuery::Numbered(branch)).await?.into_branch()?;
        Ok(format!("{}{seq}", branch.name))
    }

    /// The lands of the commits that the imported merges in a range bring in. The rest goes to `commits`.
    async fn merged_lands(
        &self,
        mut after: Seq,
        through: Seq,
        commits: &mut MergedCommits,
    ) -> Result<Vec<Seq>> {
        let (mut ids, mut doubtful) = (BTreeSet::new(), BTreeMap::new());
        while after < through {
            let page_end = through.min(Seq(after.0 + PAGE_LANDS));
            let (mut from, mut has_imports) = (page_end, false);
            // A reply may end early.
            while from > after {
                let limit = (from.0 - after.0) as u32;
                let lands = self.log(LogRequest { from, path: RepoPath::root(), limit }).await?;
                from = lands.last().map_or(after, |oldest| Seq(oldest.seq.0 - 1));
                for Summary { seq, header, .. } in &lands {
                    let Some(id) = imported_id(header) else { continue };
                    has_imports = true;
                    let commit = header.extensions.get(Extensions::GIT_COMMIT);
                    let parents = Vec::from_iter(further_parents(commit.unwrap_or_default()));
                    let record = header.extensions.text(Extensions::MERGED_COMMITS);
                    let recorded = Vec::from_iter(record.iter().flat_map(|ids| ids.split(' ')));
                    ids.extend(recorded.iter().map(|id| id.to_string()).chain(parents.clone()));
                    // An import into a folder has a longer id, and shares no commit with a branch.
                    if id.len() == GIT_ID_DIGITS
                        && (record.is_none() || recorded.len() >= Extensions::MERGED_COMMITS_MAX)
                    {
                        doubtful.insert(*seq, (parents, record.is_some()));
                    }
                }
            }
            // Imports with Git commits come first, and a trunk can have millions of lands after them.
            after = if has_imports { page_end } else { through };
        }
        commits.short_ids.extend(ids.extract_if(.., |id| id.len() == Extensions::SHORT_ID_DIGITS));
        let find = async |id: String| {
            Ok::<_, Error>(self.find_imported(id.clone()).await?.map(|land| (id, land)))
        };
        let found: Vec<_> =
            stream::iter(ids).map(find).buffered(CALLS_AT_ONCE).try_collect().await?;
        let lands = HashMap::<_, _>::from_iter(found.into_iter().flatten());
        // The history of a parent that was imported is known without a record.
        doubtful.retain(|_, (parents, _)| parents.iter().any(|id| !lands.contains_key(id)));
        if let Some((merge, _)) = doubtful.iter().find(|(_, (_, is_cut_off))| *is_cut_off) {
            commits.incomplete = Some(*merge);
        } else if let Some((oldest, _)) = doubtful.pop_first()
            && commits.incomplete.is_none()
            && !self.has_record_of_a_merge(oldest).await?
        {
            commits.incomplete = Some(oldest);
        }
        Ok(lands.into_values().collect())
    }

    /// Whether a merge up to this land has a record. Since the first such record, an import has left one out
    /// only if the merge brought in nothing but its parents.
    async fn has_record_of_a_merge(&self, mut from: Seq) -> Result<bool> {
        while from > Seq::ZERO {
            let request = LogRequest { from, path: RepoPath::root(), limit: PAGE_LANDS as u32 };
            let lands = self.log(request).await?;
            if lands.iter().any(|it| it.header.extensions.get(Extensions::MERGED_COMMITS).is_some())
            {
                return Ok(true);
            }
            from = lands.last().map_or(Seq::ZERO, |oldest| Seq(oldest.seq.0 - 1));
        }
        Ok(false)
    }

    /// The land of the imported commit whose id starts with these digits.
    pub(crate) async fn find_imported(&self, digits: String) -> Result<Option<Seq>> {
        Ok(self.releases(ReleaseQuery::FindImported(digits)).await?.land)
    }
}

/// What follows the prefix in the change id of an imported commit.
fn imported_id(header: &Header) -> Option<&str> {
    header.change_id.as_str().strip_prefix(NewChangeset::GIT_ID_PREFIX)
}

/// The ids of a Git commit's parents after the first.
fn further_parents(commit: &[u8]) -> impl Iterator<Item = String> {
    let lines = commit.split(|byte| *byte == b'\n').skip(1);
    let parents = lines.map_while(|line| line.strip_prefix(b"parent "));
    parents.skip(1).map(|id| String::from_utf8_lossy(id).into_owned())
}

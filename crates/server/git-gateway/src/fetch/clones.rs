//! Tells `git clone` from a fetch into an empty repository, in version 2 of the protocol.
//!
//! No request says which it is, and a fetch can want just what a clone wants. So a request for a pack
//! counts as a clone's only if this gateway has also given a clone's listing, which serves one pack.

use std::time::Duration;

use parking_lot::Mutex;
use quick_cache::unsync::Cache;
use tokio::time::Instant;
use trunkline_git_format::request::{Fetch, ListRefs};

use crate::releases::ReleaseRefs;
use crate::store::RepositoryKey;

/// A clone asks for its pack at once, but that request may wait in the gateway's queue.
const LISTING_LASTS: Duration = Duration::from_secs(60);
const CLONERS_MAX: usize = 16_384;

/// How many clones have yet to ask for their packs, and when the last one began, for each repository and token's name.
pub(crate) struct ListedClones(Mutex<Cache<(RepositoryKey, String), (usize, Instant)>>);

impl Default for ListedClones {
    fn default() -> Self {
        ListedClones(Mutex::new(Cache::new(CLONERS_MAX)))
    }
}

impl ListedClones {
    pub(super) fn note(&self, repository: RepositoryKey, token_name: &str, listing: &ListRefs) {
        let has = |prefix: &str| listing.prefixes.iter().any(|it| it == prefix);
        // A fetch looks for a name from its command line in every folder of refs.
        if has("HEAD") && !has("refs/HEAD") && (has("refs/heads/") || has("refs/")) {
            let (key, mut listed) = ((repository, token_name.to_owned()), self.0.lock());
            let recent = listed.get(&key).filter(|(_, time)| time.elapsed() < LISTING_LASTS);
            let count = recent.map_or(0, |(count, _)| *count);
            listed.insert(key, (count + 1, Instant::now()));
        }
    }

    /// Uses up a clone's listing, if there is one and the request comes from an empty repository.
    pub(super) fn take(
        &self,
        repository: RepositoryKey,
        token_name: &str,
        request: &Fetch,
    ) -> bool {
        // A partial clone asks for its files without naming a commit that it has, but repeats no want.
        if first_want_count(request) < 2 {
            return false;
        }
        let mut listed = self.0.lock();
        listed.get_mut(&(repository, token_name.to_owned())).is_some_and(|mut entry| {
            let (count, time) = &mut *entry;
            let is_listed = *count > 0 && time.elapsed() < LISTING_LASTS;
            *count = count.saturating_sub(1);
            is_listed
        })
    }
}

/// A clone first wants `HEAD`, and so names that commit once more often than there are refs to it.
/// A clone of a single branch is recognized only if no other ref points at the head of `main`.
pub(super) fn has_wants_of_clone(request: &Fetch, refs: &ReleaseRefs) -> bool {
    let at_head = refs.by_name.values().filter(|named| Some(&named.id) == request.wants.first());
    first_want_count(request) > 1 + at_head.count()
}

/// It is 0 unless the client's repository is empty.
fn first_want_count(Fetch { wants, haves, shallows, .. }: &Fetch) -> usize {
    let first = wants.first().filter(|_| haves.is_empty() && shallows.is_empty());
    wants.iter().filter(|want| Some(*want) == first).count()
}

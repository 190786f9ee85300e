//! Answers `git fetch` and `git clone`, in protocol versions 0 and 2.
//!
//! `history` works out which commits the client lacks, `objects` lists their trees and blobs, and
//! `send` writes the pack. This file lists the refs, and answers each round of the negotiation.
//! `boundaries` deals with a history that cannot be sent whole, and `clones` tells a clone from a fetch.

mod boundaries;
mod clones;
mod history;
mod objects;
mod send;

use std::collections::{BTreeSet, HashSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, future, stream, try_join};
use trunkline_git_format::GitId;
use trunkline_git_format::packet::{Band, DELIMITER, FLUSH, put_band, put_bare, put_line};
use trunkline_git_format::request::{Deepen, Fetch, ListRefs, Version0};
use trunkline_protocol::{Caller, Error, ErrorCode, Result, Stream};

use self::history::{CommitSelection, Positions};
use self::objects::{PackList, Wants, trees_needed};
use crate::heads::{GitClient, Lag, LagNotice, OfferedHead};
use crate::limits::LISTED_REF_BYTES;
use crate::line::{branch_bits, is_of_layer, is_on_main};
use crate::releases::{ReleaseRef, ReleaseRefs};
use crate::repository::{MAIN_BRANCH, Repository, RepositoryName};
use crate::store::CommitRecord;
use crate::{FetchLimits, GitGateway, Payer, purged, withheld};

pub(crate) const AGENT: &str = concat!("agent=trunkline/", env!("CARGO_PKG_VERSION"));

/// libgit2 fails if `object-format` comes last.
const VERSION_0_CAPABILITIES: &str = "multi_ack_detailed side-band-64k ofs-delta shallow deepen-since \
    deepen-relative no-progress include-tag filter allow-tip-sha1-in-want \
    allow-reachable-sha1-in-want object-format=sha1 symref=HEAD:refs/heads/main";

const BOUNDARY_NOTE: &str = "The history ends at an imported merge, so this clone becomes shallow.\n\
    If Git rejects that, fetch with --update-shallow. For a history without merges,\n\
    use the URL that ends in /trunk.git:/.git, where commits have other ids.\n";

const WITHHELD_NOTE: &str = "Older commits have a file that was purged or that Git cannot hold, so this clone\n\
    becomes shallow. For the whole history, clone with --filter=blob:none.\n\
    A tag or a closed branch with that file must also be fetched by its name.\n";

const SUBMODULE_NOTE: &str = "This folder holds a submodule, but no .gitmodules file of its own, so Git \
    lacks the submodule's URL.\nCopy its entry from the .gitmodules above into one in this folder, \
    with a path that starts here.\n";

/// What the gateway offers in protocol version 2.
pub(crate) fn capabilities() -> Vec<u8> {
    let mut out = Vec::new();
    let fetch = "fetch=shallow wait-for-done filter";
    for line in ["version 2", AGENT, "ls-refs=unborn", fetch, "object-format=sha1"] {
        put_line(&mut out, line);
    }
    [&out, FLUSH].concat()
}

/// Lists refs as protocol version 0 does. The capabilities follow the first ref.
pub(crate) fn put_refs(out: &mut Vec<u8>, refs: &[(GitId, String)], capabilities: &str) {
    let placeholder = (GitId::ZERO, "capabilities^{}".to_owned());
    let ((id, name), others) = refs.split_first().unwrap_or((&placeholder, &[]));
    put_line(out, format!("{id} {name}\0{capabilities} {AGENT}"));
    others.iter().for_each(|(id, name)| put_line(out, format!("{id} {name}")));
}

/// The start of a response, and the pack that follows it if the negotiation is over.
struct Answer {
    opening: Vec<u8>,
    pack: Option<PackList>,
    /// The newest commit of `main` that the pack was asked for.
    newest: Option<CommitRecord>,
}

impl GitGateway {
    /// The head, the branches and the tags for a listing.
    async fn offer_refs(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        notice: LagNotice,
    ) -> Result<(OfferedHead, Arc<ReleaseRefs>)> {
        let (head, catalog) =
            try_join!(self.offer_head(payer, name, caller, notice), self.catalog(payer))?;
        let refs = self.release_refs(payer, &head.repository, catalog).await?;
        payer.budget.keep(payer.budget.reserve(refs.by_name.len() * LISTED_REF_BYTES).await?);
        Ok((head, refs))
    }

    /// The refs and capabilities with which a fetch begins in protocol version 0.
    pub(crate) async fn advertise_fetch(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        client: GitClient,
    ) -> Result<Vec<u8>> {
        // This version does not tell which branches the client will look at.
        let (OfferedHead { repository, tip, lag }, releases) =
            self.offer_refs(payer, name, caller, LagNotice::InPack).await?;
        let notices = lag.into_iter().flat_map(|lag| lag.notices(client));
        let names = ["HEAD".into(), MAIN_BRANCH.into()].into_iter().chain(notices);
        let mut refs = Vec::from_iter(names.filter_map(|name| Some((tip.as_ref()?.id, name))));
        let layers = self.layer_refs(payer, &repository, &[]).await?;
        let commits = Vec::from_iter(
            layers.iter().map(|(id, _)| *id).chain(releases.by_name.values().map(|it| it.commit)),
        );
        let unlisted = self.commits_with_withheld_blobs(payer, &repository, commits).await?;
        refs.extend(layers.into_iter().filter(|(id, _)| !unlisted.contains(id)));
        for (name, named) in releases.by_name.iter().filter(|it| !unlisted.contains(&it.1.commit)) {
            refs.push((named.id, name.to_string()));
            refs.extend(named.peeled().map(|commit| (commit, format!("{name}^{{}}"))));
        }
        let mut out = Vec::new();
        put_refs(&mut out, &refs, VERSION_0_CAPABILITIES);
        let mut boundaries = releases.boundaries.clone();
        if let Some(position) = tip.map(|tip| tip.boundary).filter(|position| *position > 0) {
            boundaries.insert(payer.compute(move || repository.commit(position)).await?.id);
        }
        boundaries.iter().for_each(|id| put_bare(&mut out, &format!("shallow {id}")));
        Ok([&out, FLUSH].concat())
    }

    pub(crate) async fn list_refs(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        caller: &Caller,
        client: GitClient,
        request: ListRefs,
    ) -> Result<Vec<u8>> {
        let is_wanted = |name: &str| {
            request.prefixes.is_empty() || request.prefixes.iter().any(|it| name.starts_with(it))
        };
        let notice =
            if is_wanted(Lag::BRANCH_PREFIX) { LagNotice::InBranch } else { LagNotice::InPack };
        let (OfferedHead { repository, tip, lag }, releases) =
            self.offer_refs(payer, name, caller, notice).await?;
        let mut out = Vec::new();
        let id = tip.as_ref().map_or("unborn".to_owned(), |tip| tip.id.to_string());
        if is_wanted("HEAD") && (tip.is_some() || request.shows_unborn) {
            let target = request.shows_symrefs.then(|| format!(" symref-target:{MAIN_BRANCH}"));
            let mut id = id.clone();
            if let Some(tip) = tip.as_ref().filter(|_| clones::may_get_mark(&request))
                && boundaries::count(payer, &repository, &releases).await? > 0
            {
                id = tip.tree.to_string();
            }
            put_line(&mut out, format!("{id} HEAD{}", target.unwrap_or_default()));
        }
        let notices = lag.into_iter().flat_map(|lag| lag.notices(client));
        for branch in [MAIN_BRANCH.into()].into_iter().chain(notices) {
            if is_wanted(&branch) && tip.is_some() {
                put_line(&mut out, format!("{id} {branch}"));
            }
        }
        let layers = self.layer_refs(payer, &repository, &request.prefixes).await?;
        let named = HashSet::<String>::from_iter(request.prefixes.iter().cloned());
        let select = move || {
            let layers =
                layers.into_iter().map(|(id, name)| (name.into(), ReleaseRef { id, commit: id }));
            Ok(Vec::from_iter(layers.chain(releases.with_prefixes(request.prefixes))))
        };
        let refs = payer.compute(select).await?;
        let unnamed = refs.iter().filter(|(name, _)| !named.contains(&**name));
        let commits = Vec::from_iter(unnamed.map(|(_, it)| it.commit));
        let unlisted = self.commits_with_withheld_blobs(payer, &repository, commits).await?;
        let write = move || {
            for (name, it) in refs {
                if unlisted.contains(&it.commit) && !named.contains(&*name) {
                    continue;
                }
                match it.peeled().filter(|_| request.shows_peeled) {
                    Some(commit) => put_line(&mut out, format!("{} {name} peeled:{commit}", it.id)),
                    None => put_line(&mut out, format!("{} {name}", it.id)),
                }
            }
            out.extend(FLUSH);
            Ok(out)
        };
        payer.compute(write).await
    }

    /// Answers one round of a fetch. `token_name` is recorded with the commit that it fetches.
    pub(crate) async fn fetch(
        &self,
        payer: &Payer,
        name: &RepositoryName,
        token_name: &str,
        request: Fetch,
    ) -> Result<Stream<Bytes>> {
        let request = Arc::new(request);
        let attempt = async |repository, refs, is_current| {
            let fetch = FetchRound {
                repository,
                refs,
                request: request.clone(),
                limits: self.fetch_limits,
                forced_ends: BTreeSet::new(),
            };
            self.while_preparing("old commits", self.answer(payer, fetch, token_name, is_current))
                .await
        };
        let mut repository = self.open(payer, name).await?;
        let refs = self.remembered_refs(&repository);
        let Answer { mut opening, pack, newest } =
            match attempt(repository.clone(), refs.clone(), false).await {
                // The client may have learned the id from another gateway, or before this one was wiped.
                Err(error) if error.code == ErrorCode::NotFound => {
                    let catalog = self.catalog(payer).await?;
                    let current = self.open_current(payer, name).await?;
                    // The trunk's store may have been replaced, and must be the one that lists the pack.
                    repository = current.clone();
                    let refs = self.release_refs(payer, &current, catalog).await?;
                    match attempt(current.clone(), refs.clone(), true).await {
                        // A request for a draft's commit, trees or blobs does not name the draft.
                        Err(error) if error.code == ErrorCode::NotFound => {
                            self.derive_layers_of(payer, &current, &request.wants).await?;
                            self.layer_refs(payer, &current, &[]).await?;
                            attempt(current, refs, true).await?
                        }
                        answer => answer?,
                    }
                }
                answer => answer?,
            };
        let has_side_band = request.version_0.is_none_or(|client| client.has_side_band);
        // A client that asks for an old tag has not mistaken it for the head.
        let may_be_head = |commit: &CommitRecord| {
            !refs.commits.contains(&commit.id) || self.listed_heads.contains_key(&commit.id)
        };
        if let Some(newest) = newest.filter(|newest| has_side_band && may_be_head(newest))
            && let Some(warning) = self.pack_warning(payer, &repository, &newest).await?
        {
            put_band(&mut opening, Band::Message, warning.as_bytes());
        }
        let pack = pack.map(|list| send::pack(repository, payer.clone(), list, has_side_band));
        let opening = stream::once(future::ok(opening.into()));
        Ok(opening.chain(stream::iter(pack).flatten()).boxed())
    }
}

/// One request of a fetch.
#[derive(Clone)]
struct FetchRound {
    repository: Arc<Repository>,
    refs: Arc<ReleaseRefs>,
    request: Arc<Fetch>,
    limits: FetchLimits,
    /// The commits whose parents have a withheld blob.
    forced_ends: BTreeSet<u64>,
}

/// What a negotiation has come to.
struct PackPlan {
    wants: Wants,
    haves: Vec<u64>,
    selection: CommitSelection,
    trees_needed: Positions,
    has_unasked_boundary: bool,
    /// Whether the request had the [mark of a clone](clones).
    is_clone: bool,
}

impl GitGateway {
    /// Unless the repository `is_current`, an unknown object is more likely to be new than old.
    async fn answer(
        &self,
        payer: &Payer,
        fetch: FetchRound,
        token_name: &str,
        is_current: bool,
    ) -> Result<Answer> {
        let fetch = Arc::new(fetch);
        let FetchRound { repository, refs, request, .. } = &*fetch;
        let untagged = |id: &GitId| refs.tag_objects.get(id).map_or(*id, |(commit, _)| *commit);
        let wanted = Vec::from_iter(request.wants.iter().map(untagged));
        repository
            .find_old_commits(payer, [&wanted[..], &request.haves, &request.shallows].concat())
            .await?;
        // Deepening starts from the client's oldest commits, so this gateway must know their branches.
        if matches!(request.deepen, Some(Deepen::UNSHALLOW | Deepen::Relative(_))) {
            let catalog = self.catalog(payer).await?;
            let head = self.trunk.confirmed_head(&payer.client).await?;
            self.advance(payer, repository, head).await?;
            self.release_refs(payer, repository, catalog).await?;
            self.derive_layers_of(payer, repository, &request.shallows).await?;
        }
        if is_current {
            repository.find_old_objects(payer, wanted).await?;
        }
        let own = fetch.clone();
        let (opening, plan) = payer.compute(move || negotiate(&own)).await?;
        let Some(plan) = plan else { return Ok(Answer { opening, pack: None, newest: None }) };
        let is_clone = plan.is_clone;
        if plan.has_unasked_boundary && !is_clone {
            self.check_takes_boundary(payer, &fetch, token_name).await?;
        }
        for range in plan.trees_needed.ranges() {
            self.build_trees(payer, repository, range.clone()).await?;
        }
        if request.filter.depth_limit == 0 {
            let sent = plan.selection.sent.ranges().iter().cloned().flatten().collect();
            repository.prefetch_commits(payer, sent).await?;
        }
        let layers = plan.wants.commits.iter().copied().filter(|at| is_of_layer(*at)).collect();
        self.record_sent_layers(payer, repository, layers, request.filter).await?;
        let (own, own_payer, own_name) = (fetch.clone(), payer.clone(), token_name.to_owned());
        let sent = plan.selection.sent.clone();
        let answer =
            payer.compute(move || list_pack(&own, &own_payer, &own_name, opening, plan)).await?;

        // An existing clone must keep its history connected, or `git pull` would replay landed commits.
        let is_empty = request.haves.is_empty() && request.shallows.is_empty();
        let may_end_early =
            is_clone || is_empty && (request.deepen.is_some() || request.version_0.is_some());
        let Some(pack) = &answer.pack else { return Ok(answer) };
        let mut verdict = pack.check_git_can_hold();
        if !may_end_early || sent.ranges().is_empty() || !fetch.forced_ends.is_empty() {
            return verdict.map(|()| answer);
        }
        let tombstones = payer.client.tombstones().await?;
        if pack.blobs.iter().any(|file| tombstones.covers_file(Some(*file))) {
            verdict = Err(purged::refusal());
        }
        let Err(refusal) = verdict else { return Ok(answer) };
        if request.version_0.is_some() {
            if repository.name == RepositoryName::Trunk {
                self.note_known_boundaries(payer, token_name, |_| 0).await?;
            }
            return Err(refusal);
        }
        let (own, withheld) =
            (repository.clone(), withheld::blobs(payer, &repository.store).await?);
        let find = move || boundaries::commits_after_withheld_blobs(&own, &sent, &withheld);
        let forced_ends = payer.compute(find).await?;
        if forced_ends.is_empty() {
            return Err(refusal);
        }
        let shorter = FetchRound { forced_ends, ..FetchRound::clone(&fetch) };
        Box::pin(self.answer(payer, shorter, token_name, is_current)).await
    }
}

/// Gives the start of the response, and the plan for a pack if the negotiation is over.
fn negotiate(fetch: &FetchRound) -> Result<(Vec<u8>, Option<PackPlan>)> {
    let FetchRound { repository, refs, request, limits, forced_ends, .. } = fetch;
    let mut wants = Wants::find(repository, refs, &request.wants)?;
    let (mut common, mut haves, mut shallows) = (Vec::new(), Vec::new(), BTreeSet::new());
    for &id in &request.haves {
        let positions = repository.positions(id)?;
        common.extend(positions.first().map(|_| id));
        haves.extend(positions);
    }
    let is_clone = clones::take_mark(repository, request, &haves, &mut wants)?;
    for &id in &request.shallows {
        shallows.extend(repository.positions(id)?);
    }
    // If the client's `main` ends after the merge, only an older ref can need that merge.
    let main_boundary = repository.tip().map(|tip| tip.boundary).filter(|position| {
        *position > 0 && !shallows.range(position..).any(|end| is_on_main(*end))
    });
    let selection = CommitSelection::new(
        repository,
        &wants.commits,
        &haves,
        shallows,
        forced_ends,
        request.deepen,
        limits.objects_max,
    )?;

    // Unless it clones, Git ignores a ref behind a boundary that it did not ask for, and exits 0.
    let has_unasked_boundary = request.deepen.is_none() && !selection.new_shallows.is_empty();
    let would_be_ignored = has_unasked_boundary && !common.is_empty() && !is_clone;
    // A later round may still name a commit after that boundary, or the commit of a clone's mark.
    let is_ready = !common.is_empty()
        && !would_be_ignored
        && wants.trees.is_empty()
        && are_enough(&haves, &wants.commits);
    let (mut opening, round) = (Vec::new(), Round { common: &common, is_ready });
    let sends_pack = match request.version_0 {
        Some(client) => negotiate_in_version_0(&mut opening, request, client, round, &selection),
        None => negotiate_in_version_2(&mut opening, request, round, &selection),
    };
    if !sends_pack {
        return Ok((opening, None));
    }
    // Git rejects only the refs behind such a boundary, and says so. An old branch must not stop `main`.
    if let Some(position) = main_boundary.filter(|_| would_be_ignored)
        && let Some(merge) = selection.new_shallows.get(&repository.commit(position)?.id)
    {
        return Err(Error::invalid(format!(
            "this repository lacks the imported merge {merge}, and the trunk has only that merge's first \
             parent; fetch that commit from the repository that was imported, or pass --depth, \
             or use the URL that ends in /trunk.git:/.git, where commits have other ids"
        )));
    }
    if request.wants.is_empty() {
        return Err(Error::invalid("the fetch names no object that it wants"));
    }
    let trees_needed = trees_needed(repository, *limits, &selection, request.filter)?;
    Ok((
        opening,
        Some(PackPlan { wants, haves, selection, trees_needed, has_unasked_boundary, is_clone }),
    ))
}

fn list_pack(
    fetch: &FetchRound,
    payer: &Payer,
    token_name: &str,
    mut opening: Vec<u8>,
    plan: PackPlan,
) -> Result<Answer> {
    let FetchRound { repository, refs, request, limits, forced_ends, .. } = fetch;
    let PackPlan { wants, haves, selection, has_unasked_boundary, .. } = plan;
    let mut pack =
        PackList::new(repository, &payer.budget, *limits, &wants, &selection, request.filter)?;
    pack.add_tags(refs, &wants, request.includes_tags);
    let newest_on_main = wants.commits.iter().rfind(|position| is_on_main(**position));
    let newest = newest_on_main.map(|position| repository.commit(*position)).transpose()?;
    // A push must bring the files of a draft, because their stored contents can expire.
    let newest_landed = wants.commits.iter().rfind(|position| !is_of_layer(**position));
    if let Some(position) = newest_on_main.or(newest_landed) {
        repository.store.main().record_fetch(
            repository.key,
            token_name,
            repository.commit(*position)?.id,
        )?;
    }
    let has_side_band = request.version_0.is_none_or(|client| client.has_side_band);
    if has_side_band && !forced_ends.is_empty() {
        put_band(&mut opening, Band::Message, WITHHELD_NOTE.as_bytes());
    } else if has_side_band && has_unasked_boundary {
        put_band(&mut opening, Band::Message, BOUNDARY_NOTE.as_bytes());
    }
    // A shallow clone also lacks the files that were left out before its oldest commit.
    if let Some(newest) = newest_on_main.filter(|_| has_side_band) {
        let known = haves.iter().copied().filter(|have| is_on_main(*have)).max().unwrap_or(0);
        put_band(
            &mut opening,
            Band::Message,
            repository.describe_left_out(known, *newest)?.as_bytes(),
        );
        if pack.has_new_submodule && !repository.name.folder().is_root() {
            let root = repository.store.tree(Some(repository.commit(*newest)?.tree))?;
            if root.entries().all(|entry| entry.name != b".gitmodules") {
                put_band(&mut opening, Band::Message, SUBMODULE_NOTE.as_bytes());
            }
        }
    }
    Ok(Answer { opening, pack: Some(pack), newest })
}

/// Whether later rounds could only name commits that save little. Clients name their newest commits first,
/// so the first common commit of a branch is as good as any other. A release branch is short.
fn are_enough(haves: &[u64], wants: &BTreeSet<u64>) -> bool {
    let branches = BTreeSet::from_iter(haves.iter().copied().map(branch_bits));
    branches.contains(&0) || wants.iter().all(|want| branches.contains(&branch_bits(*want)))
}

/// What one round of the negotiation has found.
#[derive(Clone, Copy)]
struct Round<'a> {
    /// The client's commits that the repository has.
    common: &'a [GitId],
    /// Whether the client need not name any more commits.
    is_ready: bool,
}

/// Writes all that comes before the pack, and tells whether the pack follows.
fn negotiate_in_version_2(
    out: &mut Vec<u8>,
    request: &Fetch,
    Round { common, is_ready }: Round<'_>,
    selection: &CommitSelection,
) -> bool {
    if !request.is_done && (request.waits_for_done || !request.haves.is_empty()) {
        put_line(out, "acknowledgments");
        common.iter().for_each(|id| put_line(out, format!("ACK {id}")));
        if common.is_empty() {
            put_line(out, "NAK");
        }
        if !is_ready || request.waits_for_done {
            out.extend(FLUSH);
            return false;
        }
        put_line(out, "ready");
        out.extend(DELIMITER);
    }
    if request.deepen.is_some() || !selection.new_shallows.is_empty() {
        put_line(out, "shallow-info");
        // After an `unshallow` line, Git takes all boundaries as if it had asked for them.
        if request.deepen.is_none() && boundaries::is_from_shallow_git(request) {
            put_bare(out, &format!("unshallow {}", request.shallows[0]));
            put_bare(out, &format!("shallow {}", request.shallows[0]));
        }
        put_shallow_changes(out, selection);
        out.extend(DELIMITER);
    }
    put_line(out, "packfile");
    true
}

fn negotiate_in_version_0(
    out: &mut Vec<u8>,
    request: &Fetch,
    client: Version0,
    Round { common, is_ready }: Round<'_>,
    selection: &CommitSelection,
) -> bool {
    if request.deepen.is_some() {
        put_shallow_changes(out, selection);
        out.extend(FLUSH);
    }
    if client.ends_after_wants {
        return false;
    }
    if client.has_multi_ack {
        common.iter().for_each(|id| put_line(out, format!("ACK {id} common")));
    }
    match common.last() {
        None => put_line(out, "NAK"),
        Some(id) if request.is_done || !client.has_multi_ack => put_line(out, format!("ACK {id}")),
        Some(id) => {
            if is_ready {
                put_line(out, format!("ACK {id} ready"));
            }
            put_line(out, "NAK");
        }
    }
    request.is_done
}

/// libgit2 fails if one of these lines ends in a newline.
fn put_shallow_changes(out: &mut Vec<u8>, selection: &CommitSelection) {
    selection.new_shallows.iter().for_each(|id| put_bare(out, &format!("shallow {id}")));
    selection.unshallowed.iter().for_each(|id| put_bare(out, &format!("unshallow {id}")));
}

//! What clients ask of a replica, and what they make of its answers.

use std::sync::{Arc, LazyLock};
use std::time::Duration;

use futures::TryStreamExt;
use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use trunkline_admission::Budget;
use trunkline_auth::VerifiedToken;
use trunkline_model::{
    ChangeId, ChangesetId, FileEntry, MissingNodes, PathEntry, RepoPath, Seq, Timestamp, TreeSource,
};
use trunkline_protocol::{
    Authorship, Caller, Error, ErrorCode, Freshness, Grant, LandRequest, LogRequest, NewChangeset,
    ObjectRequester, PackedObject, Result, Role,
};
use trunkline_replica::Replica;
use trunkline_repo::{ReadService, RequestContext, WriteService};

use crate::clients::{Land, Verdict};

/// So short that uploads expire all the time, and some of them just as their land is judged.
pub(crate) const UPLOAD_KEEP: Duration = Duration::from_secs(1);

/// Every ordinary client uses this token.
pub(crate) static ADMIN: LazyLock<RequestContext> =
    LazyLock::new(|| context_of("ada", Role::Admin, None));

pub(crate) fn context_of(name: &str, role: Role, acts_for: Option<&str>) -> RequestContext {
    let grant =
        Grant { name: name.into(), role, paths: Vec::new(), acts_for: acts_for.map(Into::into) };
    let caller = Caller {
        grant,
        serial: 1,
        random_serial: None,
        issuer: None,
        expires: Timestamp::MAX,
        token: String::new(),
    };
    RequestContext { token: Arc::new(VerifiedToken::from(caller)), budget: Budget::unlimited() }
}

/// `None` stands for a retryable error.
pub(crate) type Answer = Option<Fact>;

pub(crate) enum Fact {
    Verdict(Verdict),
    Head { seq: u64, id: ChangesetId, is_current: bool },
    Revisit(Revisit),
}

/// What a replica said of an acknowledged land, and of one path at its number.
#[derive(Debug)]
pub(crate) struct Revisit {
    pub seq: u64,
    pub path: RepoPath,
    /// The number that its change id has, and the file, whose bytes were read and verified.
    pub found: Result<(Option<Seq>, Option<FileEntry>)>,
}

/// How a land's contents reach the trunk.
#[derive(Clone, Copy)]
pub(crate) enum Delivery {
    Riding,
    /// The land follows the upload after this pause.
    Uploaded(Duration),
    /// Those that have landed before are only named.
    NewOnly,
}

/// A land's change id is its place in the record.
pub(crate) fn change_id(index: usize) -> ChangeId {
    ChangeId::new(index.to_string()).expect("a number is a change id")
}

pub(crate) fn request(index: usize, land: &Land, delivery: Delivery) -> LandRequest {
    let draft = NewChangeset {
        change_id: change_id(index),
        message: "-".repeat(land.message_bytes),
        // Otherwise the replica would read the machine's clock.
        authorship: Some(Authorship {
            author: "ada".into(),
            time: Timestamp(index as i64 / 400),
            merged_commits: None,
        }),
        changes: land.changes.clone(),
        git_commit: None,
    };
    let old = if let Delivery::NewOnly = delivery { &[] } else { &land.old_contents[..] };
    let objects = land.new_contents.iter().chain(old).cloned().map(PackedObject::from).collect();
    LandRequest {
        base: Seq(land.base),
        base_id: None,
        stack: vec![draft],
        objects,
        ..Default::default()
    }
}

pub(crate) async fn land(
    replica: Replica,
    mut request: LandRequest,
    delivery: Delivery,
    clock_jumps: Arc<Mutex<Duration>>,
) -> Answer {
    let (start, earlier_jumps) = (Instant::now(), *clock_jumps.lock());
    // Uploads expire by the leader's clock, which may have jumped ahead of this replica's.
    let may_have_expired = || {
        let elapsed_max = start.elapsed() + (*clock_jumps.lock() - earlier_jumps);
        matches!(delivery, Delivery::Uploaded(_)) && elapsed_max >= UPLOAD_KEEP
    };
    let verdict = async {
        if let Delivery::Uploaded(pause) = delivery {
            replica.upload(&ADMIN, std::mem::take(&mut request.objects)).await?;
            sleep(pause).await;
        }
        replica.land(&ADMIN, request).await
    };
    Some(Fact::Verdict(match verdict.await {
        Ok(seq) => Verdict::Landed(seq.0),
        Err(error) if error.is_retryable() => return None,
        Err(error) if error.message.contains("was not uploaded") && may_have_expired() => {
            return None;
        }
        Err(error) if error.code == ErrorCode::Conflict => Verdict::Conflict(error.paths),
        Err(error) => Verdict::Refused(format!("{error:?}")),
    }))
}

pub(crate) async fn read_head(replica: Replica, is_current: bool) -> Answer {
    let freshness = if is_current { Freshness::Confirmed } else { Freshness::Known };
    let retry = |error: &Error| assert!(error.is_retryable(), "reading the head: {error:?}");
    let from = replica.head(&ADMIN, Seq::ZERO, freshness).await.inspect_err(retry).ok()?;
    let newest = replica.log(&ADMIN, LogRequest { from, path: RepoPath::root(), limit: 1 });
    let newest = newest.await.inspect_err(retry).ok()?;
    let id = newest.first().map_or(ChangesetId::ROOT, |summary| summary.id);
    Some(Fact::Head { seq: from.0, id, is_current })
}

pub(crate) async fn revisit(replica: Replica, index: usize, seq: u64, path: RepoPath) -> Answer {
    let found = async {
        let landed_as = replica.find_change(&ADMIN, change_id(index), Freshness::Confirmed).await?;
        Ok::<_, Error>((landed_as, read_file(&replica, Seq(seq), &path).await?))
    };
    match found.await {
        Err(error) if error.is_retryable() => None,
        found => Some(Fact::Revisit(Revisit { seq, path, found })),
    }
}

async fn read_file(replica: &Replica, seq: Seq, path: &RepoPath) -> Result<Option<FileEntry>> {
    let view = replica.view(&ADMIN, seq).await?;
    let found = loop {
        match view.find(replica as &dyn TreeSource, path) {
            Ok(found) => break found,
            // That brings them to hand.
            Err(MissingNodes(ids)) => replica.trees(&ADMIN, ids).await?,
        };
    };
    let Some(PathEntry::File(file)) = found else { return Ok(None) };
    let objects = replica
        .objects(&ADMIN, vec![file.content.into()], ObjectRequester::Client)
        .try_concat()
        .await?;
    let object = objects.into_iter().next().and_then(|object| object.verify().ok());
    let opened = object.and_then(|object| file.open(object.unpack()).ok());
    opened.map(|_| Some(file)).ok_or_else(|| Error::invalid("other bytes came"))
}

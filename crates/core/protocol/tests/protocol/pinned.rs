//! The exact bytes of each message. Programs that are already deployed send and expect these bytes,
//! so add lines to `pinned.txt` and never change one.

use std::sync::Arc;

use bytes::Bytes;
use trunkline_model::*;
use trunkline_model::{Branch, BranchNumber, RefName, ReleaseEvent, Tag};
use trunkline_protocol::wire::*;
use trunkline_protocol::*;
use trunkline_protocol::{
    GitIndexPage, GitIndexReply, GitIndexRequest, IndexedCommit, ReleaseAction, ReleaseQuery,
    ReleaseUpdate, Releases,
};

pub struct Sample {
    pub name: &'static str,
    pub bytes: Bytes,
    /// Decodes bytes as this sample's type, and encodes the result.
    pub re_encode: fn(Bytes) -> Result<Bytes>,
}

fn message<T: Wire>(name: &'static str, value: T) -> Sample {
    Sample { name, bytes: value.encode(), re_encode: |bytes| Ok(T::decode(bytes)?.encode()) }
}

fn frame(name: &'static str, frame: Frame) -> Sample {
    let re_encode = |mut bytes| Ok(FrameReader::default().read(&mut bytes)?.unwrap().encode());
    Sample { name, bytes: frame.encode(), re_encode }
}

pub fn samples() -> Vec<Sample> {
    let path = || RepoPath::new("a/b").unwrap();
    let (file, objects) = pack_content(b"text", Mode::Exec);
    let objects = || vec![PackedObject::from(objects[0].clone())];
    let copy = Change { copied_from: "c".parse().ok(), ..Change::write(path(), file) };
    let changes = Changes::new(vec![copy, Change::delete("a/c".parse().unwrap())]).unwrap();
    let change_id = || ChangeId::new("id").unwrap();
    let mut header = Header {
        change_id: change_id(),
        author: "ada".into(),
        landed_by: "bob".into(),
        time: Timestamp(3),
        message: "why".into(),
        extensions: Extensions::default(),
    };
    header.extensions.insert(7, b"more".into());
    let id = ChangesetId([4; 32]);
    let summary = || Summary { seq: Seq(1), id, header: header.clone(), change_count: 2 };
    let status = Status {
        name: "cache-1".into(),
        role: NodeRole::Cache,
        trunk: TrunkId([5; 16]),
        head: Seq(6),
        ready: true,
        region: vec!["region".into()],
        replicas: vec!["replica".into()],
        waiting_for: Some("peers".into()),
        version: "1.0".into(),
        git_gateways: None,
        warming: None,
        search_nodes: None,
        unlisted_replicas: None,
        derived_through: None,
        feature_levels: Some(FeatureLevels { cluster: 1, supported: 2 }),
    };
    let grant = Grant { name: "ada".into(), role: Role::Land, paths: vec![path()], acts_for: None };
    let changeset = NewChangeset {
        change_id: change_id(),
        message: "why".into(),
        authorship: Some(Authorship {
            author: "eve".into(),
            time: Timestamp(-1),
            merged_commits: None,
        }),
        changes: changes.clone(),
        git_commit: None,
    };
    let land = LandRequest {
        base: Seq(8),
        base_id: Some(id),
        stack: vec![changeset],
        objects: objects(),
        ..Default::default()
    };
    let landed = Arc::new(Landed { summary: summary(), changes: Some(changes.clone()) });
    let changes_page = ChangesPage {
        seq: Seq(7),
        land: ChangesetId([7; 32]),
        offset: 4096,
        changes: vec![Change::delete("a/b".parse().unwrap())],
    };
    let uploaded = Uploaded { objects: vec![ObjectId([7; 32])], packed_bytes: 9 };
    let log = || LogRequest { from: Seq(9), path: path(), limit: 10 };
    let checkpoint = Checkpoint { seq: Seq(1), root: Some(TreeId([6; 32])) };
    let (at, since, selection) = (Seq(2).into(), Seq(1).into(), Selection::everything());
    let items = net_changes(changes.iter());
    let revocations = Arc::new(Revocations([("ada".into(), 2)].into(), Default::default()));
    let (name, address) = (|| "replica-1".to_owned(), "host:1".into());
    let revision = PathRevision { summary: summary(), file: Some(file), source: Some(path()) };
    let session = Session {
        token: "t".into(),
        name: "ada".into(),
        serial: 2,
        expires: Timestamp(3),
        subject: "s".into(),
        renewal: Some("r".into()),
    };
    let identity = Identity { issuer: "i".into(), subject: "s".into() };
    let signed_in = AuditEntry {
        time: Timestamp(3),
        by: "ada".into(),
        kind: AuditKind::SignedIn { identity, serial: 2 },
    };
    let token = TokenInfo {
        serial: None,
        is_offline: None,
        grant: grant.clone(),
        created_by: "root".into(),
        issuer: Some(Issuer { name: "root".into(), serial: 3 }),
        created: Timestamp(4),
        expires: Timestamp(5),
        is_revoked: true,
    };
    let after = Some((Timestamp(5), 6));
    let drafts = draft_samples(&land);
    let mut samples = vec![
        message("AdminReply::Done", AdminReply::Done),
        message("AdminReply::FileLimit", AdminReply::FileLimit(7)),
        message("AdminReply::Token", AdminReply::Token("token".into())),
        message("AdminReply::Tokens", AdminReply::Tokens(Page { items: vec![token], next: after })),
        message("AdminRequest::DescribeDisk", AdminRequest::DescribeDisk),
        message("AdminRequest::CheckStores", AdminRequest::CheckStores),
        message("AdminReply::StoreProblem", AdminReply::StoreProblem(Some("down".into()))),
        message(
            "AdminReply::Disk with details",
            AdminReply::Disk(DiskInfo {
                has_leader: false,
                position: None,
                details: Some(DiskDetails {
                    head: Seq(4),
                    members: vec![MemberDisk { name: name(), id: 5, is_voter: true }],
                    running_peers: vec![(name(), "host:1".into())],
                    store_problem: None,
                    is_hanging: None,
                    id: None,
                }),
            }),
        ),
        message("AdminRequest::RewriteRecord", AdminRequest::RewriteRecord),
        message(
            "AdminRequest::RewriteRecordOfCurrentDisk",
            AdminRequest::RewriteRecordOfCurrentDisk,
        ),
        message(
            "AdminReply::Disk",
            AdminReply::Disk(DiskInfo {
                has_leader: false,
                position: Some((1, 2, 3)),
                details: None,
            }),
        ),
        message("AdminRequest::AddReplica", AdminRequest::AddReplica { name: name(), address }),
        message(
            "AdminRequest::CreateToken",
            AdminRequest::CreateToken { grant, lifetime_s: 7, retry_id: None },
        ),
        message("AdminRequest::GetFileLimit", AdminRequest::GetFileLimit),
        message("AdminRequest::ListTokens", AdminRequest::ListTokens { after }),
        message("AdminRequest::RemoveReplica", AdminRequest::RemoveReplica { name: name() }),
        message("AdminRequest::RevokeToken", AdminRequest::RevokeToken { name: name() }),
        message("AuthorsCall", AuthorsCall(Seq(1))),
        message("AuthorsReply", Some(vec!["ada".to_owned()])),
        message("AuthorsReply without an index", None::<Vec<String>>),
        message(
            "LandsByRequest",
            LandsByRequest { from: Seq(9), authors: vec!["ada".into()], limit: 10 },
        ),
        message("LandsByReply", Some(Vec::<Summary>::new())),
        message(
            "Blame",
            Blame { file, lines: vec![Seq(1)], lands: vec![summary()], missing_versions: None },
        ),
        message("BlameRequest", BlameRequest { at: Seq(1), path: path() }),
        message("ChangesCall", ChangesCall(Seq(1), path())),
        message("ChangesReply", Page { items: changes.to_vec(), next: Some(path()) }),
        message("FeedCall", FeedCall(Seq(1))),
        message("SignInRequest::Exchange", SignInRequest::Exchange("t".into())),
        message("SignInReply::Session", SignInReply::Session(session)),
        message("AdminRequest::RevokeSerial", AdminRequest::RevokeSerial(2, None)),
        message(
            "AdminReply::Audit",
            AdminReply::Audit(vec![AuditEvent { number: 1, entry: signed_in }]),
        ),
        message("FindChangeCall", FindChangeCall(change_id(), Freshness::Known)),
        message("FindChangeReply", None::<Seq>),
        frame("Frame::Checkpoint", Frame::Event(FeedEvent::Checkpoint(checkpoint))),
        frame("Frame::Failed", Frame::Failed(Error::conflict([(path(), Seq(2))]).with_seq(Seq(3)))),
        frame("Frame::Heartbeat", Frame::Event(FeedEvent::Heartbeat(Seq(1)))),
        frame("Frame::Landed", Frame::Event(FeedEvent::Landed(landed))),
        frame("Frame::Objects", Frame::Objects(objects())),
        frame("Frame::Revocations", Frame::Event(FeedEvent::Revocations(revocations))),
        frame("Frame::ChangesPage", Frame::Event(FeedEvent::ChangesPage(changes_page.into()))),
        frame("Frame::Uploaded", Frame::Event(FeedEvent::Uploaded(uploaded.into()))),
        message("HeadCall", HeadCall(Seq(1), Freshness::Confirmed)),
        message("HeadReply", Seq(300)),
        message("LandRequest", land),
        message("LogReply", vec![summary()]),
        message("LogRequest", log()),
        message("Manifest", Manifest { at_id: id, since_id: id, items, next: Some(path()) }),
        message(
            "ManifestRequest",
            ManifestRequest { at, since, selection, after: path(), outer_name: None },
        ),
        message(
            "MissingBlobsCall",
            MissingBlobsCall(vec![Chunk { blob: ObjectId([7; 32]), size: 9 }]),
        ),
        message(
            "MissingDraftBlobsCall",
            MissingDraftBlobsCall(vec![Chunk { blob: ObjectId([7; 32]), size: 9 }]),
        ),
        message("DraftUploadCall", DraftUploadCall(UploadCall(objects()))),
        message("MissingBlobsReply", vec![ObjectId([7; 32])]),
        message("CompressedManifestCall", CompressedManifestCall(vec![1])),
        message("TreeNodesCall", TreeNodesCall(vec![trunkline_model::TreeId([1; 32])])),
        message("TreeNodes", TreeNodes(vec![vec![1, 2].into()])),
        message("PeerRequest", PeerRequest { offer: 3, ids: Vec::new() }),
        message(
            "FindPeersCall",
            FindPeersCall {
                own: PeerOffer {
                    address: ([10, 0, 0, 1], 7).into(),
                    certificate: vec![1],
                    key: [2; 32],
                    number: 3,
                    clock_ms: 5,
                },
                samples: vec![4],
                expiring: vec![trunkline_protocol::PeerReferral {
                    address: ([10, 0, 0, 1], 7).into(),
                    certificate: vec![1],
                    ticket: trunkline_protocol::PeerTicket { issued_ms: 5, signature: [2; 32] },
                    offer: 3,
                }],
            },
        ),
        message("CountedJobsCall", CountedJobsCall),
        message("CountedJobsReply", 7_u64),
        message("ObjectsCall to prewarm", ObjectsCall(Vec::new(), ObjectRequester::Prewarm)),
        message(
            "PopularFiles",
            PopularFiles {
                items: vec![(path(), vec![(trunkline_model::Name::new("c").unwrap(), file)])],
                next: Some(PopularityRank { level: 3, folder: path() }),
            },
        ),
        message(
            "PopularFilesRequest",
            PopularFilesRequest { after: Some(PopularityRank { level: 3, folder: path() }) },
        ),
        message("ReadReport", ReadReport::of([&path()])),
        message("ObjectsCall", ObjectsCall(vec![file.content.into()], ObjectRequester::LocalOnly)),
        message("RevisionsCall", RevisionsCall(log())),
        message("RevisionsReply", vec![revision]),
        message("Status", status),
        message("StatusCall", StatusCall),
        message("UploadCall", UploadCall(objects())),
        message("UploadReply", ()),
        message("View", View::new(Seq(2), id, checkpoint, changes.iter())),
        message("ViewCall", ViewCall(at)),
    ];
    samples.extend(drafts);
    samples.extend(queue_samples());
    samples
}

fn draft_samples(land: &LandRequest) -> Vec<Sample> {
    let LandRequest { base, base_id, stack, objects, .. } = land.clone();
    let (id, change) = (|| stack[0].change_id.clone(), stack[0].changes[0].clone());
    let (path, number, time) = (|| change.path.clone(), VersionNumber(7), Timestamp(3));
    let (actor, retry_id) =
        (|| Actor { name: "bot".into(), acts_for: Some("ada".into()) }, RetryId([1; 16]));
    let version = || DraftVersion {
        number,
        draft: id(),
        base,
        parent: Some(VersionNumber(5)),
        message: "why".into(),
        actor: actor(),
        time,
        change_count: 2,
        rebase_of: Some(VersionNumber(6)),
        digest: ChangesDigest([2; 32]),
        week: 4,
        merged_authors: None,
        omits_landed_parents: None,
        marks_git_commit: None,
        pushed_commit: None,
    };
    let comment = || Comment {
        text: "how".into(),
        path: Some(path()),
        line: Some(9),
        old_side: true,
        thread: Some(1),
    };
    let result = || CheckResult {
        guard: None,
        name: "test".into(),
        at: Revision::Over(base, number),
        passed: true,
        link: Some("url".into()),
    };
    let needs = || {
        vec![Need {
            kind: NeedKind::Check,
            message: "what".into(),
            id: "id".into(),
            who: vec!["ci".into()],
            paths: vec!["a/b".into()],
            path_count: 3,
            check: Some("test".into()),
            approvals: Some(2),
        }]
    };
    let kinds = [
        DraftEventKind::Saved,
        DraftEventKind::Rebased,
        DraftEventKind::Voted { vote: Vote::Withdraw },
        DraftEventKind::Commented(comment()),
        DraftEventKind::Resolved { thread: 1, resolved: true },
        DraftEventKind::Run { run: "test".into(), at: Revision::Draft(number) },
        DraftEventKind::Checked(result()),
        DraftEventKind::SubmitWaiting,
        DraftEventKind::SubmitCancelled { reason: "why".into(), cause: None },
        DraftEventKind::Landed { branch: None, seq: base, override_reason: Some("why".into()) },
        DraftEventKind::Abandoned,
    ];
    let events = kinds.map(|kind| DraftEvent {
        is_by_administrator: None,
        credential: None,
        number: 1,
        draft: id(),
        version: number,
        actor: actor(),
        time,
        kind,
    });
    let (authors, reviews) = (
        vec!["ada".to_owned()],
        vec![Review { actor: actor(), vote: Vote::Block, version: number }],
    );
    let posted = PostedComment { id: 2, version: number, actor: actor(), time, comment: comment() };
    let draft = Draft {
        queue: None,
        ejected: None,
        branch: None,
        lapsed_approvals: None,
        approvals_without_ownership: None,
        running_checks: None,
        requested_reviewers: None,
        id: id(),
        state: DraftState::Landed,
        seq: Some(base),
        authors: authors.clone(),
        versions: vec![version()],
        reviews: reviews.clone(),
        checks: vec![CheckReport {
            actor: actor(),
            result: result(),
            version: number,
            full_name: None,
        }],
        threads: vec![Thread { id: 1, resolved: true, comments: vec![posted] }],
        events: events[..1].to_vec(),
        needs: needs(),
        waiting: Some(actor()),
    };
    let (state, kinds) = (DraftState::Abandoned, vec![NeedKind::Approval, NeedKind::Reopen]);
    let summary = DraftSummary {
        branch: None,
        approvers: None,
        failed_checks: None,
        waiting: None,
        submit_cancelled: None,
        ejection_cause: None,
        newest: version(),
        state,
        seq: Some(base),
        authors,
        reviews,
        needs: kinds,
        awaits_reviewer: true,
    };
    let (author, reviewer) = (Some("ada".into()), Some("bob".into()));
    let query = DraftQuery {
        only_awaiting: None,
        is_brief: None,
        on_top_of: None,
        state: Some(DraftState::Expired),
        author,
        reviewer,
        path: Some(path()),
        after: Some(number),
    };
    let review = NewReview {
        version: Some(number),
        vote: Some(Vote::Approve),
        comments: vec![comment()],
        resolve: vec![1],
        reopen: vec![2],
    };
    let update = |action| DraftUpdate { id: id(), retry_id, action };
    let reason = || Some("why".to_owned());
    let save = SaveRequest {
        retry_id,
        base,
        base_id,
        parent: Some(number),
        stack: stack.clone(),
        replaces: vec![number],
        objects,
        spares_other_saves: false,
        keeps_mode: Vec::new(),
    };
    let changes = vec![DraftChange {
        change: change.clone(),
        before: change.file,
        unchanged_since: Some(number),
        merged_from: None,
    }];
    let grant = Grant {
        name: "bot".into(),
        role: Role::Land,
        paths: Vec::new(),
        acts_for: Some("ada".into()),
    };
    vec![
        message(
            "AdminRequest::CreateToken for",
            AdminRequest::CreateToken { grant, lifetime_s: 7, retry_id: None },
        ),
        message("Draft", draft),
        message("DraftBaseCall", DraftBaseCall(number)),
        message("DraftCall", DraftCall(id())),
        message("DraftChangesCall", DraftChangesCall(number, path())),
        message("DraftOverlay", Overlay::new(base, changes.clone())),
        message("DraftOverlayCall", DraftOverlayCall(number)),
        message("DraftChangesReply", Page { items: changes, next: Some(path()) }),
        message(
            "DraftEvents",
            DraftEvents { events: events.into(), next: 2, week: None, was_restored: None },
        ),
        message(
            "DraftEvents with a week",
            DraftEvents { events: vec![], next: 2, week: Some(3), was_restored: None },
        ),
        message(
            "GitHeadOffer",
            trunkline_protocol::GitHeadOffer { repository: [1; 16], seq: Seq(2) },
        ),
        message("GitIndexRequest::Tips", GitIndexRequest::Tips),
        message("GitIndexRequest::Commits", GitIndexRequest::Commits(vec![1])),
        message("GitIndexRequest::Find", GitIndexRequest::Find(vec![(1, 2)])),
        message("GitIndexRequest::Clear", GitIndexRequest::Clear(1)),
        message(
            "GitIndexRequest::Add",
            GitIndexRequest::Add(GitIndexPage {
                epoch: 1,
                first: 2,
                land: (Seq(3), ChangesetId([4; 32])),
                part: 5,
                commits: vec![indexed_commit()],
                objects: vec![6],
            }),
        ),
        message(
            "GitIndexReply",
            GitIndexReply {
                epoch: 1,
                positions: vec![2],
                commits: vec![None],
                ..Default::default()
            },
        ),
        message(
            "GitIndexRequest::AddLayerObjects",
            GitIndexRequest::AddLayerObjects(layer_objects()),
        ),
        message(
            "GitIndexRequest::FindLayerObjects",
            GitIndexRequest::FindLayerObjects(vec![[1; 20].into()]),
        ),
        message(
            "GitIndexReply with layers",
            GitIndexReply { layer_objects: Some(layer_objects()), ..Default::default() },
        ),
        message("ContentRulesCall", ContentRulesCall(vec!["a".parse().unwrap()])),
        message(
            "PolicyTexts",
            vec![PolicyText { folder: "a".parse().unwrap(), text: "b".into(), is_imported: true }],
        ),
        message("GitIndexRequest::KnownBoundaries", GitIndexRequest::KnownBoundaries("a".into())),
        message(
            "GitIndexRequest::SetKnownBoundaries",
            GitIndexRequest::SetKnownBoundaries("a".into(), 1),
        ),
        message(
            "GitIndexReply with boundaries",
            GitIndexReply { known_boundaries: Some(2), ..Default::default() },
        ),
        message("VoidedEventsCall", VoidedEventsCall(Some(ChangeId::new("a").unwrap()))),
        message(
            "AdminRequest::AuditFoundingToken",
            AdminRequest::AuditFoundingToken {
                grant: Grant {
                    name: "web".into(),
                    role: Role::Read,
                    paths: Vec::new(),
                    acts_for: None,
                },
                expires: Timestamp(7),
            },
        ),
        message(
            "LogPositionCall",
            trunkline_protocol::LogPositionCall(Some(trunkline_protocol::BackupReport {
                place: trunkline_protocol::BackupPlace::new(trunkline_protocol::PlaceId(1), "/a"),
                erased: vec![ContentId([3; 32])],
            })),
        ),
        message(
            "LogPosition",
            trunkline_protocol::LogPosition {
                feeds: FeedPosition { trunk: 1, releases: 2, drafts: 3 },
                week: 4,
                last_audit_event: 5,
                hooks_version: Some(6),
                tombstone_count: 7,
                feature_level: 8,
            },
        ),
        message(
            "ObjectsCall to verify a week",
            ObjectsCall(Vec::new(), ObjectRequester::VerifierOfWeek(3)),
        ),
        message("DraftEventsCall", DraftEventsCall { from: Some(1) }),
        message("DraftPage", DraftPage { drafts: vec![summary], next: Some(number) }),
        message("DraftQuery", query),
        message(
            "DraftUpdate::RequestReview",
            update(DraftAction::RequestReview(vec!["pat".into()])),
        ),
        message(
            "DraftUpdate::StartCheck",
            update(DraftAction::StartCheck(CheckRun {
                name: "test".into(),
                at: Revision::Draft(VersionNumber(7)),
                link: Some("https://ci".into()),
            })),
        ),
        message(
            "AdminRequest::ChangeHooks",
            AdminRequest::ChangeHooks(HookChange::Add(hooks().hooks.remove(0).settings)),
        ),
        message("AdminReply::Hooks", AdminReply::Hooks(hooks())),
        message("DraftUpdate::Abandon", update(DraftAction::Abandon)),
        message("DraftUpdate::CancelSubmit", update(DraftAction::CancelSubmit)),
        message("DraftUpdate::Check", update(DraftAction::Check(result()))),
        message("DraftUpdate::Rebase", update(DraftAction::Rebase)),
        message("DraftUpdate::Review", update(DraftAction::Review(review))),
        message("DraftVersionCall", DraftVersionCall { number }),
        frame("Frame::Failed by policy", Frame::Failed(Error::policy("no", needs()))),
        message(
            "LandRequest with conditions",
            LandRequest { unchanged: vec![path()], override_reason: reason(), ..land.clone() },
        ),
        message("ObjectsCall to verify", ObjectsCall(Vec::new(), ObjectRequester::Verifier)),
        message("SaveReply", vec![number]),
        message("SaveRequest", save),
        message(
            "SubmitRequest",
            SubmitRequest {
                id: id(),
                retry_id,
                version: Some(number),
                wait: true,
                override_reason: reason(),
            },
        ),
        message("Submitted::Landed", Submitted::Landed { seq: base }),
        message("Submitted::Waiting", Submitted::Waiting { needs: needs() }),
        message("ViewCall of a branch", ViewCall(BranchNumber(3).at(2).into())),
        message(
            "ViewCall of a draft over a branch",
            ViewCall(Revision::Over(BranchNumber(3).at(2), number)),
        ),
        message("ReleaseQuery", ReleaseQuery::Named(branch_name(), Some(2))),
        message(
            "ReleaseUpdate",
            ReleaseUpdate { retry_id, action: ReleaseAction::CreateBranch(branch_name(), base) },
        ),
        message("Releases", releases()),
        message("ViewCall of a draft", ViewCall(Revision::Draft(number))),
        message("ViewCall of a draft over a number", ViewCall(Revision::Over(base, number))),
    ]
}

fn queue_samples() -> Vec<Sample> {
    let (id, path) = (|| ChangeId::new("id").unwrap(), || RepoPath::new("a/b").unwrap());
    let (number, version, state) = (CandidateNumber(12), VersionNumber(7), EntryState::Failed);
    let actor = || Actor { name: "ada".into(), acts_for: None };
    let entry = EntryStatus {
        id: id(),
        version,
        state,
        candidate: Some(number),
        waits_for: vec![id()],
        submitter: actor(),
        restarts: 1,
        voided_by: vec![Seq(2)],
        deadline: Some(Timestamp(3)),
        message: "why".into(),
    };
    let (merged, guard) = (vec![Change::delete(path())], Some(Guard::from_iter([path()])));
    let (name, at) = ("test".into(), Revision::Candidate(number));
    let kinds = [
        DraftEventKind::Queued { state, place: 4 },
        DraftEventKind::Dequeued { reason: "why".into() },
        DraftEventKind::Candidate(Candidate {
            number,
            base: Seq(5),
            versions: vec![version],
            merged,
            week: 6,
            top: version,
        }),
        DraftEventKind::Checked(CheckResult { name, at, passed: true, link: None, guard }),
        DraftEventKind::SubmitCancelled {
            reason: "why".into(),
            cause: Some(EjectionCause::Deadline),
        },
    ];
    let event = |kind| DraftEvent {
        is_by_administrator: None,
        credential: None,
        number: 8,
        draft: id(),
        version,
        actor: actor(),
        time: Timestamp(3),
        kind,
    };
    let events =
        DraftEvents { events: kinds.map(event).into(), next: 9, week: None, was_restored: None };
    vec![
        message("QueueQuery", QueueQuery { path: path(), after: Some(4), limit: Some(5) }),
        message("SearchRequest", search_request()),
        message("SearchPage", search_page()),
        message(
            "SearchPage with a purged file",
            SearchPage { purged: Some(vec![RepoPath::new("b").unwrap()]), ..search_page() },
        ),
        message("ReleaseQuery for an imported commit", ReleaseQuery::FindImported("ab".into())),
        message("QueuePage", QueuePage { entries: vec![entry], next: Some(4), total: 5 }),
        message("DraftEvents of the queue", events),
        message("OverlayCall of a candidate", OverlayCall(Layer::Candidate(number), None)),
    ]
}

fn search_request() -> trunkline_protocol::SearchRequest {
    use trunkline_protocol::{RevisionPosition, SearchCursor, SearchQuery, SearchRequest};
    let query = SearchQuery { is_word: true, globs: vec!["*.c".into()], ..SearchQuery::new("x") };
    let after = SearchCursor {
        done_through: RepoPath::root(),
        unfinished: Some((RepoPath::new("a").unwrap(), 3)),
    };
    let position = Some(RevisionPosition { land: ChangesetId([5; 32]), near: Seq(6) });
    SearchRequest { query, at: Seq(7).into(), after, limit: 8, position }
}

fn search_page() -> trunkline_protocol::SearchPage {
    use trunkline_protocol::{FoundLine, MatchedFile, SearchPage};
    let line = FoundLine { number: 3, text: "x".into(), is_context: false, spans: vec![[0, 1]] };
    let file = MatchedFile { path: RepoPath::new("a").unwrap(), lines: vec![line] };
    SearchPage {
        land: ChangesetId([5; 32]),
        files: vec![file],
        next: Some(search_request().after),
        purged: None,
    }
}

fn layer_objects() -> Vec<LayerObject> {
    let layer = trunkline_model::Layer::Draft(VersionNumber(2));
    vec![LayerObject { id: [1; 20], role: LayerRole::TreeOrBlob, layer }]
}

fn indexed_commit() -> IndexedCommit {
    IndexedCommit {
        position: 1,
        seq: Seq(2),
        id: [3; 20],
        tree: [4; 20],
        boundary: 5,
        trees_written: 6,
        files_written: 7,
        newest_incomplete: 8,
        fork: Some(9),
        left_out: Some(("a".parse().unwrap(), 10)),
    }
}

fn hooks() -> HookList {
    let settings = HookSettings {
        id: "h1".into(),
        url: "https://ci".into(),
        secret: [6; 32],
        kinds: vec!["run".into()],
        paths: Selection::everything(),
    };
    let position = FeedPosition { trunk: 1, releases: 2, drafts: 3 };
    let progress = HookProgress { position, failure: Some((Timestamp(7), "why".into())) };
    HookList {
        hooks: vec![Hook { settings, progress, is_paused: true }],
        end: position,
        version: Some(4),
    }
}

fn branch_name() -> RefName {
    "release/1".parse().unwrap()
}

fn releases() -> Releases {
    let (number, head_id) = (BranchNumber(3), ChangesetId([5; 32]));
    let (name, head) = (branch_name(), number.at(2));
    let tag = Tag {
        name: "v1".parse().unwrap(),
        at: head,
        branch: Some(name.clone()),
        message: "Fix".into(),
        created_by: "ada".into(),
        time: Timestamp(7),
        git_tag: Some(vec![1]),
    };
    Releases {
        events: vec![
            ReleaseEvent::BranchCreated(name.clone(), Seq(41)),
            ReleaseEvent::Landed(head, head_id),
            ReleaseEvent::BranchClosed(name.clone()),
            ReleaseEvent::TagCreated(tag.clone()),
            ReleaseEvent::TagDeleted(tag.name.clone()),
        ],
        branches: vec![Branch {
            name,
            base: Seq(41),
            head,
            is_closed: true,
            head_id,
            total_weight: 9,
            number,
        }],
        tags: vec![tag],
        event_count: 5,
        land: Some(head),
    }
}

#[test]
fn encodings_never_change() {
    let line = |sample: Sample| {
        assert_eq!((sample.re_encode)(sample.bytes.clone()).as_ref(), Ok(&sample.bytes));
        format!("{} {:x}\n", sample.name, sample.bytes)
    };
    let actual: String = samples().into_iter().map(line).collect();
    assert!(actual == include_str!("pinned.txt"), "the encodings are now:\n{actual}");
}

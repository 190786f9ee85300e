//! Servers that all hold the same small trunk, each behind a link that can fall silent.

use std::collections::HashMap;
use std::future::pending;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU8, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::Duration;

use async_trait::async_trait;
use axum::Extension;
use axum::extract::Path;
use axum::routing::get;
use futures::{StreamExt, stream};
use parking_lot::Mutex;
use tokio::net::{TcpListener, TcpStream};
use tokio_util::sync::CancellationToken;
use trunkline_admission::{Limits, Workload};
use trunkline_auth::{ListenConfig, SigningKey};
use trunkline_client::Client;
use trunkline_http::Server;
use trunkline_model::Layer;
use trunkline_model::*;
use trunkline_protocol::*;
use trunkline_protocol::{ReleaseQuery, ReleaseUpdate, Releases};
use trunkline_repo::{
    AdminService, DraftService, HeldView, ReadService, Repo, RequestContext, WriteService,
};

pub const HEAD: Seq = Seq(50);
pub static KEY: LazyLock<SigningKey> = LazyLock::new(|| SigningKey::generate(TrunkId([1; 16])));

pub fn token(name: &str) -> String {
    let role = if name == "admin" { Role::Admin } else { Role::Land };
    KEY.sign(&Grant { name: name.into(), role, paths: Vec::new(), acts_for: None }, 1, 3600)
}

/// What a node does once it has sent [`Script::good_items`] of a stream, or is asked to land.
#[derive(Clone, Copy, Default)]
pub enum Fault {
    #[default]
    None,
    Refuse(ErrorCode),
    /// It reports progress, and finishes when it has been asked to land this many times.
    ContinueUntil(usize),
    /// It carries on after this time.
    Delay(Duration),
    /// It answers everything else, but not this.
    Hang,
    /// Nothing passes its link any more, and no connection closes.
    FallSilent,
}

#[derive(Default)]
pub struct Script {
    pub fault: Fault,
    pub good_items: usize,
    pub is_unready: bool,
    pub head: Seq,
    /// How far the head that it knows is behind the one that a quorum confirms.
    pub lag: u64,
    pub region: Vec<String>,
    pub revocations: Arc<Revocations>,
    pub objects: HashMap<ObjectId, PackedObject>,
    /// Of whatever path is asked for, newest first.
    pub revisions: Vec<PathRevision>,
    /// Of whatever number is asked for. No cache holds its nodes.
    pub tree: Option<DerivedTree>,
    /// Of whatever version is asked for, with the time that the answer takes. The caller `stalled` never
    /// gets an answer.
    pub overlay: Option<(Overlay, Duration)>,
    pub overlay_requests: usize,
    pub asked_for: Vec<ObjectId>,
    pub lands: Vec<(RequestId, LandRequest)>,
}

#[derive(Default)]
pub struct Node {
    pub url: String,
    /// Where the server listens, behind the link.
    pub server_address: String,
    pub script: Mutex<Script>,
    pub silence: CancellationToken,
    pub shutdown: CancellationToken,
}

pub async fn start<const N: usize>() -> [Arc<Node>; N] {
    let nodes = futures::future::join_all((0..N).map(|_| start_with(Limits::default()))).await;
    nodes.try_into().ok().unwrap()
}

pub async fn start_with(limits: Limits) -> Arc<Node> {
    let link = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", link.local_addr().unwrap());
    let server = Server::bind(&ListenConfig { listen: own_address(), tls: None }).unwrap();
    let server_address = server.address().to_string();
    let node = Arc::new(Node { url, server_address, ..Node::default() });
    node.script.lock().head = HEAD;
    let server = server.with_limits(limits).merge(|auth| {
        axum::Router::new()
            .route("/extra", auth.protect(Workload::Read, get("more")))
            .route("/large", auth.protect(Workload::Read, get(async || vec![0_u8; 1 << 20])))
            .route("/hoard/watch/{mib}", auth.protect(Workload::Watch, get(hoard)))
            .route("/hoard/read/{mib}", auth.protect(Workload::Read, get(hoard)))
            .route("/hoard/history/{mib}", auth.protect(Workload::History, get(hoard)))
    });
    tokio::spawn(relay(link, server.address(), node.silence.clone()));
    tokio::spawn(server.serve(node.clone(), KEY.public(), node.shutdown.clone()));
    node
}

/// Any port on a loopback address of its own. Once the server has stopped, its link still connects
/// there, and must not find another test's server.
fn own_address() -> SocketAddr {
    static TAKEN: AtomicU8 = AtomicU8::new(2);
    let [.., high, low] = std::process::id().to_be_bytes();
    SocketAddr::from(([127, high, low, TAKEN.fetch_add(1, Ordering::Relaxed)], 0))
}

/// Has the caller hold all but this much of its share of memory for good.
async fn hoard(Extension(repo): Extension<Repo>, Path(mib_left): Path<usize>) {
    let budget = &repo.context().budget;
    let left = budget.try_reserve(mib_left << 20).unwrap();
    for bytes in (0..30).rev().map(|power| 1 << power) {
        std::mem::forget(budget.try_reserve(bytes));
    }
    drop(left);
}

async fn relay(link: TcpListener, server: SocketAddr, silence: CancellationToken) {
    while let Ok((mut outer, _)) = link.accept().await {
        let silence = silence.clone();
        tokio::spawn(async move {
            let Ok(mut inner) = TcpStream::connect(server).await else { return };
            let copy = tokio::io::copy_bidirectional(&mut outer, &mut inner);
            if silence.run_until_cancelled(copy).await.is_none() {
                pending().await
            }
        });
    }
}

/// A client that tries the first node first.
pub fn client(nodes: &[Arc<Node>]) -> Client {
    client_of("ada", nodes)
}

pub fn client_of(name: &str, nodes: &[Arc<Node>]) -> Client {
    let urls: Vec<_> = nodes.iter().map(|node| node.url.as_str()).collect();
    let client = Client::new(trunkline_client::Config::new(&urls.join(","), &token(name)));
    client.unwrap().preferring(urls[0]).with_deadline(Duration::from_secs(60))
}

pub fn draft(changes: Vec<Change>) -> NewChangeset {
    let (change_id, changes) = (ChangeId::new("id").unwrap(), Changes::new(changes).unwrap());
    NewChangeset { change_id, message: String::new(), authorship: None, changes, git_commit: None }
}

pub fn summary(seq: u64) -> Summary {
    let (change_id, text) = (ChangeId::new("id").unwrap(), String::new);
    let header = Header {
        change_id,
        author: text(),
        landed_by: text(),
        time: Timestamp(0),
        message: text(),
        extensions: Default::default(),
    };
    Summary { seq: Seq(seq), id: ChangesetId::ROOT, header, change_count: 0 }
}

pub fn empty_land() -> LandRequest {
    LandRequest {
        base: HEAD,
        base_id: None,
        stack: vec![draft(Vec::new())],
        objects: Vec::new(),
        ..Default::default()
    }
}

/// Waits for a condition that should soon hold.
pub async fn eventually(what: &str, mut condition: impl AsyncFnMut() -> bool) {
    let poll = async {
        while !condition().await {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    tokio::time::timeout(Duration::from_secs(60), poll).await.expect(what);
}

impl Node {
    pub fn fail(&self, fault: Fault, good_items: usize) {
        let mut script = self.script.lock();
        (script.fault, script.good_items) = (fault, good_items);
    }

    fn strike(&self) -> impl Future<Output = Result<()>> + use<> {
        let (fault, silence) = (self.script.lock().fault, self.silence.clone());
        let land_count = self.script.lock().lands.len();
        async move {
            match fault {
                Fault::None => return Ok(()),
                Fault::ContinueUntil(count) if land_count >= count => return Ok(()),
                Fault::ContinueUntil(_) => {
                    return Err(Error {
                        made_progress: Some(true),
                        ..Error::unavailable("on cue")
                    });
                }
                Fault::Refuse(code) => return Err(Error::new(code, "on cue")),
                Fault::Delay(time) => {
                    tokio::time::sleep(time).await;
                    return Ok(());
                }
                Fault::Hang => {}
                Fault::FallSilent => silence.cancel(),
            }
            pending().await
        }
    }

    fn send<T: Send + 'static>(&self, mut items: Vec<T>) -> Stream<T> {
        let rest = items.split_off(self.script.lock().good_items.min(items.len()));
        let strike = stream::once(self.strike()).filter_map(async |outcome| outcome.err().map(Err));
        stream::iter(items).map(Ok).chain(strike).chain(stream::iter(rest).map(Ok)).boxed()
    }
}

impl TreeSource for Node {
    fn node(&self, _: TreeId) -> Option<Arc<TreeNode>> {
        None
    }
}

fn unscripted<T>() -> Result<T> {
    Err(Error::invalid("no test here asks for this"))
}

#[async_trait]
impl ReadService for Node {
    fn status(&self) -> Status {
        let Script { head, region, is_unready, .. } = &*self.script.lock();
        let (name, role, trunk) = (self.url.clone(), NodeRole::Cache, KEY.trunk());
        let (region, replicas) = (region.clone(), Vec::new());
        Status {
            name,
            role,
            trunk,
            head: *head,
            ready: !is_unready,
            region,
            replicas,
            waiting_for: None,
            version: String::new(),
            feature_levels: None,
            git_gateways: None,
            warming: None,
            search_nodes: None,
            unlisted_replicas: None,
            derived_through: None,
        }
    }

    fn revocations(&self) -> Option<Arc<Revocations>> {
        Some(self.script.lock().revocations.clone())
    }

    async fn head(&self, _: &RequestContext, min: Seq, freshness: Freshness) -> Result<Seq> {
        let Script { head, lag, .. } = *self.script.lock();
        Some(if freshness == Freshness::Known { Seq(head.0 - lag) } else { head })
            .filter(|head| *head >= min)
            .ok_or(Error::unavailable("behind"))
    }

    fn objects(
        &self,
        _: &RequestContext,
        ids: Vec<ObjectId>,
        _: ObjectRequester,
    ) -> Stream<Vec<PackedObject>> {
        let batches = ids.iter().map(|id| vec![self.script.lock().objects[id].clone()]).collect();
        self.script.lock().asked_for.extend(ids);
        self.send(batches)
    }

    fn feed(&self, _: &RequestContext, from: Seq) -> Stream<FeedEvent> {
        let landed =
            |seq| FeedEvent::Landed(Arc::new(Landed { summary: summary(seq), changes: None }));
        let opening = std::iter::once(FeedEvent::Revocations(Arc::default()));
        self.send(opening.chain((from.0..=HEAD.0).map(landed)).collect())
            .chain(stream::pending())
            .boxed()
    }

    async fn releases(&self, _: &RequestContext, _: ReleaseQuery) -> Result<Releases> {
        self.strike().await?;
        unscripted()
    }

    async fn overlay(&self, context: &RequestContext, _: Layer, _: Option<Seq>) -> Result<Overlay> {
        self.script.lock().overlay_requests += 1;
        let Some((overlay, delay)) = self.script.lock().overlay.clone() else {
            return unscripted();
        };
        if context.caller().grant.name == "stalled" {
            return pending().await;
        }
        tokio::time::sleep(delay).await;
        Ok(overlay)
    }

    async fn view(&self, _: &RequestContext, _: Seq) -> Result<HeldView> {
        let Some(DerivedTree { root, .. }) = self.script.lock().tree else { return unscripted() };
        let view = View::new(HEAD, ChangesetId::ROOT, Checkpoint { seq: HEAD, root }, []);
        Ok(HeldView { view: Arc::new(view), memory: None })
    }

    async fn trees(
        &self,
        _: &RequestContext,
        ids: Vec<TreeId>,
    ) -> Result<Vec<(TreeId, Arc<TreeNode>)>> {
        let Some(tree) = &self.script.lock().tree else { return unscripted() };
        let nodes = tree.nodes.iter().map(|(object, node)| (TreeId(object.id().0), node.clone()));
        Ok(nodes.filter(|(id, _)| ids.contains(id)).collect())
    }

    async fn log(&self, _: &RequestContext, _: LogRequest) -> Result<Vec<Summary>> {
        unscripted()
    }

    async fn path_revisions(
        &self,
        _: &RequestContext,
        request: LogRequest,
    ) -> Result<Vec<PathRevision>> {
        let all = self.script.lock().revisions.clone().into_iter();
        Ok(all.filter(|revision| revision.summary.seq <= request.from).collect())
    }

    async fn changes(
        &self,
        _: &RequestContext,
        _: Seq,
        _: RepoPath,
    ) -> Result<Page<Change, RepoPath>> {
        unscripted()
    }

    async fn find_change(
        &self,
        _: &RequestContext,
        _: ChangeId,
        _: Freshness,
    ) -> Result<Option<Seq>> {
        unscripted()
    }
}

#[async_trait]
impl WriteService for Node {
    async fn missing_blobs(&self, _: &RequestContext, blobs: Vec<Chunk>) -> Result<Vec<ObjectId>> {
        Ok(blobs.iter().map(|it| it.blob).collect())
    }

    async fn upload(&self, _: &RequestContext, objects: Vec<PackedObject>) -> Result<()> {
        self.script.lock().objects.extend(objects.into_iter().map(|object| (object.id, object)));
        Ok(())
    }

    async fn missing_draft_blobs(
        &self,
        _: &RequestContext,
        _: Vec<Chunk>,
    ) -> Result<Vec<ObjectId>> {
        unscripted()
    }

    async fn upload_for_draft(&self, _: &RequestContext, _: Vec<PackedObject>) -> Result<()> {
        unscripted()
    }

    async fn land(&self, _: &RequestContext, request: LandRequest) -> Result<Seq> {
        self.script.lock().lands.push((RequestId::current(), request));
        self.strike().await.map(|()| HEAD)
    }

    async fn update_releases(&self, _: &RequestContext, _: ReleaseUpdate) -> Result<Releases> {
        unscripted()
    }

    async fn git_index(&self, _: &RequestContext, _: GitIndexRequest) -> Result<GitIndexReply> {
        self.strike().await?;
        Ok(GitIndexReply::default())
    }

    async fn offer_git_head(&self, _: &RequestContext, _: GitHeadOffer) -> Result<Option<Seq>> {
        unscripted()
    }
}

#[async_trait]
impl AdminService for Node {
    async fn admin(&self, _: &RequestContext, _: AdminRequest) -> Result<AdminReply> {
        self.strike().await?;
        unscripted()
    }
}

#[async_trait]
impl DraftService for Node {
    async fn save_drafts(&self, _: &RequestContext, _: SaveRequest) -> Result<Vec<VersionNumber>> {
        unscripted()
    }

    async fn update_draft(&self, _: &RequestContext, _: DraftUpdate) -> Result<Draft> {
        unscripted()
    }

    async fn submit_draft(&self, _: &RequestContext, _: SubmitRequest) -> Result<Submitted> {
        unscripted()
    }

    async fn draft(&self, _: &RequestContext, _: ChangeId) -> Result<Draft> {
        unscripted()
    }

    async fn list_drafts(&self, _: &RequestContext, _: DraftQuery) -> Result<DraftPage> {
        unscripted()
    }

    async fn draft_version(&self, _: &RequestContext, _: VersionNumber) -> Result<DraftVersion> {
        unscripted()
    }

    async fn draft_changes(
        &self,
        _: &RequestContext,
        _: VersionNumber,
        _: RepoPath,
    ) -> Result<Page<DraftChange, RepoPath>> {
        unscripted()
    }

    async fn draft_events(
        &self,
        _: &RequestContext,
        _: Option<EventNumber>,
    ) -> Result<DraftEvents> {
        unscripted()
    }

    async fn queue(&self, _: &RequestContext, _: QueueQuery) -> Result<QueuePage> {
        unscripted()
    }

    async fn content_rules(
        &self,
        _: &RequestContext,
        _: Vec<RepoPath>,
    ) -> Result<Vec<trunkline_protocol::wire::PolicyText>> {
        self.strike().await?;
        unscripted()
    }
}

//! The binary routes between tiers. Their encodings are in `protocol::wire`.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Extension;
use axum::Router;
use axum::body::Body;
use axum::routing::post;
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use trunkline_admission::Budget;
use trunkline_model::{Layer, Seq};
use trunkline_protocol::wire::{
    AuthorsCall, Call, ChangesCall, ConfirmRevocationsCall, ContentRulesCall, DraftBaseCall,
    DraftCall, DraftChangesCall, DraftEventsCall, DraftOverlayCall, DraftUploadCall,
    DraftVersionCall, FeedCall, FindChangeCall, Frame, HeadCall, LayerBaseCall, MissingBlobsCall,
    MissingDraftBlobsCall, ObjectsCall, OverlayCall, ReportErasedCall, RevisionsCall,
    RevocationNews, RevocationNewsCall, StatusCall, TOMBSTONES_HEADER, TombstonesCall, UploadCall,
    ViewCall, VoidedEventsCall, Wire, encode_objects,
};
use trunkline_protocol::{
    AdminRequest, BlameRequest, CountedJobsCall, DraftQuery, DraftUpdate, Error, FindPeersCall,
    GitHeadOffer, GitIndexRequest, LandRequest, LandsByRequest, LogPositionCall, LogRequest,
    ManifestRequest, PackedObject, PopularFilesRequest, QueueQuery, ReadReport, ReleaseQuery,
    ReleaseUpdate, Result, SaveRequest, Stream, SubmitRequest,
};
use trunkline_repo::{Repo, RequestContext, Service};

use crate::api_error::ApiResult;
use crate::app::App;
use crate::manifests::ManifestQueue;
use crate::response_body::charge_events;
use crate::route_policy::RoutePolicy;

/// A body up to this size is decoded in less time than a hop to another thread takes.
const INLINE_BYTES_MAX: usize = 64 << 10;
/// A request for objects holds its ids in a few lists and sets until the last object is sent.
const BYTES_PER_REQUESTED_ID: usize = 128;

pub(crate) fn routes(app: &Arc<App>) -> Router {
    let manifests = ManifestQueue::new();
    let same_queue = manifests.clone();
    Routes { app, router: Router::new() }
        .call(RoutePolicy::STATUS, |repo, StatusCall| async move { Ok(repo.status()) })
        .call(RoutePolicy::READ.prompt(), |repo, HeadCall(min, freshness)| async move {
            repo.head(min, freshness).await
        })
        .raw(RoutePolicy::READ, |repo, ViewCall(at)| async move {
            crate::access_log::note_checkout(at, &[]);
            Ok(repo.view(at).await?.encode().into())
        })
        .raw(RoutePolicy::READ, move |repo, request: ManifestRequest| {
            manifests.clone().answer(repo, request)
        })
        .raw(RoutePolicy::READ, move |repo, call| same_queue.clone().answer_compressed(repo, call))
        .call(RoutePolicy::READ, |repo, DraftBaseCall(number)| async move {
            Ok(repo.overlay(Layer::Draft(number)).await?.base)
        })
        .raw(RoutePolicy::READ, |repo, DraftOverlayCall(number)| {
            overlay(repo, OverlayCall(Layer::Draft(number), None))
        })
        .raw(RoutePolicy::READ, overlay)
        .call(RoutePolicy::READ, |repo, LayerBaseCall(layer)| async move {
            Ok(repo.overlay(layer).await?.base)
        })
        .raw(RoutePolicy::READ, objects)
        .raw(RoutePolicy::READ, |repo, call| async move { Ok(repo.tree_nodes(call).await?.into()) })
        .call(RoutePolicy::HISTORY, |repo, report: ReadReport| async move {
            repo.report_reads(report).await
        })
        .call(
            RoutePolicy::HISTORY,
            |repo, CountedJobsCall| async move { repo.counted_jobs().await },
        )
        .call(RoutePolicy::HISTORY, |repo, request: PopularFilesRequest| async move {
            repo.popular_files(request).await
        })
        .write(RoutePolicy::READ, |node, context, call: FindPeersCall| async move {
            Ok(node.find_peers(&context, call))
        })
        .raw(RoutePolicy::WATCH, feed)
        .call(RoutePolicy::READ, |repo, request: trunkline_protocol::SearchRequest| async move {
            repo.search(request).await
        })
        .call(
            RoutePolicy::HISTORY,
            |repo, request: LogRequest| async move { repo.log(request).await },
        )
        .call(RoutePolicy::HISTORY, |repo, AuthorsCall(at)| async move { repo.authors(at).await })
        .call(RoutePolicy::HISTORY, |repo, request: LandsByRequest| async move {
            repo.lands_by(request).await
        })
        .call(RoutePolicy::HISTORY, |repo, RevisionsCall(request)| async move {
            repo.path_history(request).await
        })
        .raw(RoutePolicy::HISTORY, |repo, request: BlameRequest| async move {
            let blame = repo.blame(request).await?;
            Ok(repo.context().compute(move || Ok(blame.encode())).await?.into())
        })
        .call(RoutePolicy::READ, |repo, ChangesCall(seq, after)| async move {
            repo.changes(seq, after).await
        })
        .call(RoutePolicy::READ.prompt(), |repo, FindChangeCall(id, freshness)| async move {
            repo.find_change(id, freshness).await
        })
        .write(RoutePolicy::UPLOAD, |node, context, MissingBlobsCall(blobs)| async move {
            node.missing_blobs(&context, blobs).await
        })
        .write(RoutePolicy::UPLOAD, |node, context, UploadCall(objects)| async move {
            node.upload(&context, objects).await
        })
        .write(RoutePolicy::UPLOAD, |node, context, MissingDraftBlobsCall(blobs)| async move {
            node.missing_draft_blobs(&context, blobs).await
        })
        .write(
            RoutePolicy::UPLOAD,
            |node, context, DraftUploadCall(UploadCall(objects))| async move {
                node.upload_for_draft(&context, objects).await
            },
        )
        .call(
            RoutePolicy::READ,
            |repo, query: ReleaseQuery| async move { repo.releases(query).await },
        )
        .write(RoutePolicy::LAND, |node, context, update: ReleaseUpdate| async move {
            node.update_releases(&context, update).await
        })
        .write(RoutePolicy::LAND, |node, context, request: LandRequest| async move {
            node.land(&context, request).await
        })
        .write(RoutePolicy::READ, |node, context, request: GitIndexRequest| async move {
            node.git_index(&context, request).await
        })
        .write(RoutePolicy::READ.prompt(), |node, context, offer: GitHeadOffer| async move {
            node.offer_git_head(&context, offer).await
        })
        .write(RoutePolicy::DRAFT, |node, context, request: SaveRequest| async move {
            node.save_drafts(&context, request).await
        })
        .write(RoutePolicy::DRAFT, |node, context, update: DraftUpdate| async move {
            node.update_draft(&context, update).await
        })
        .write(RoutePolicy::LAND, |node, context, request: SubmitRequest| async move {
            node.submit_draft(&context, request).await
        })
        .write(RoutePolicy::READ, |node, context, DraftCall(id)| async move {
            node.draft(&context, id).await
        })
        .write(RoutePolicy::HISTORY, |node, context, query: DraftQuery| async move {
            node.list_drafts(&context, query).await
        })
        .write(RoutePolicy::HISTORY, |node, context, query: QueueQuery| async move {
            node.queue(&context, query).await
        })
        .write(RoutePolicy::READ, |node, context, call: DraftVersionCall| async move {
            node.draft_version(&context, call.number).await
        })
        .write(RoutePolicy::READ, |node, context, DraftChangesCall(number, after)| async move {
            node.draft_changes(&context, number, after).await
        })
        .write(RoutePolicy::WATCH, |node, context, call: DraftEventsCall| async move {
            node.draft_events(&context, call.from).await
        })
        .write(RoutePolicy::READ, |node, context, ContentRulesCall(folders)| async move {
            node.content_rules(&context, folders).await
        })
        .write(RoutePolicy::READ, |node, context, LogPositionCall(report)| async move {
            node.log_position(&context, report).await
        })
        .call(RoutePolicy::READ, |_, VoidedEventsCall(_)| async {
            Err(Error::unsupported(
                "this program would make an incomplete backup of this cluster; upgrade trunkline on \
                 the machine that runs `backup`",
            ))
        })
        .write(RoutePolicy::READ.prompt(), |node, _, RevocationNewsCall| async move {
            // The age is read first, so that the list is at least that new.
            let age_ms = node.revocations_age().as_millis() as u64;
            Ok(RevocationNews { revocations: node.known_revocations()?, age_ms })
        })
        .write(
            RoutePolicy::READ.prompt(),
            |node, context, ConfirmRevocationsCall(known)| async move {
                node.confirm_revocations(&context, &known).await
            },
        )
        .call(RoutePolicy::READ, |repo, TombstonesCall| async move { repo.tombstones() })
        .write(RoutePolicy::READ, |node, context, ReportErasedCall(contents)| async move {
            node.report_erased(&context, contents).await
        })
        .write(RoutePolicy::ADMIN, |node, context, request: AdminRequest| async move {
            node.admin(&context, request).await
        })
        .router
}

async fn overlay(repo: Repo, OverlayCall(layer, over): OverlayCall) -> Result<Body> {
    let overlay = repo.overlay_over(layer, over).await?;
    Ok(repo.context().compute(move || Ok(overlay.encode())).await?.into())
}

async fn objects(repo: Repo, ObjectsCall(mut ids, asker): ObjectsCall) -> Result<Body> {
    let budget = repo.context().budget.clone();
    budget.keep(budget.reserve(ids.len() * BYTES_PER_REQUESTED_ID).await?);
    let mut seen = std::collections::HashSet::with_capacity(ids.len());
    ids.retain(|id| seen.insert(*id));
    // A slow reader holds up a whole batch, so all of it stays charged until its last frame is sent.
    let encode = move |batch: Vec<PackedObject>| {
        let budget = budget.clone();
        async move {
            let bytes = batch.iter().map(|object| object.packed.len()).sum();
            let memory = Arc::new(budget.reserve(bytes).await?);
            let charge = move |frame| Ok(Budget::attach(frame, memory.clone()));
            Ok(stream::iter(encode_objects(batch).map(charge)))
        }
    };
    Ok(framed(repo.objects(ids, asker).and_then(encode).try_flatten().boxed()))
}

async fn feed(repo: Repo, FeedCall(from): FeedCall) -> Result<Body> {
    let events = repo.feed(from.max(Seq(1)));
    let frames = events.map(|event| event.map_or_else(Frame::Failed, Frame::Event).encode());
    Ok(framed(charge_events(repo.context().budget.clone(), frames)))
}

/// The status has long been sent when a stream fails, so the error travels as its last frame.
fn framed(frames: Stream<Bytes>) -> Body {
    Body::from_stream(stream::unfold(Some(frames), |frames| async {
        let mut frames = frames?;
        Some(match frames.next().await? {
            Ok(frame) => (Ok::<_, Infallible>(frame), Some(frames)),
            Err(error) => (Ok(Frame::Failed(error).encode()), None),
        })
    }))
}

struct Routes<'a> {
    app: &'a Arc<App>,
    router: Router,
}

impl Routes<'_> {
    /// Adds a call whose handler gives the reply.
    fn call<C, F>(
        self,
        policy: RoutePolicy,
        handle: impl Fn(Repo, C) -> F + Clone + Send + Sync + 'static,
    ) -> Self
    where
        C: Call<Reply: Wire>,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        self.raw(policy, move |repo, call| {
            let reply = handle(repo, call);
            async move { Ok(reply.await?.encode().into()) }
        })
    }

    /// Adds a call that changes something or is about drafts, and so goes to the node itself.
    fn write<C, F>(
        self,
        policy: RoutePolicy,
        handle: fn(Arc<dyn Service>, RequestContext, C) -> F,
    ) -> Self
    where
        C: Call<Reply: Wire>,
        F: Future<Output = Result<C::Reply>> + Send + 'static,
    {
        let node = self.app.service.clone();
        self.call(policy, move |repo, call| handle(node.clone(), repo.context().clone(), call))
    }

    /// Adds a call whose handler gives the body.
    fn raw<C, F>(
        self,
        policy: RoutePolicy,
        handle: impl Fn(Repo, C) -> F + Clone + Send + Sync + 'static,
    ) -> Self
    where
        C: Call,
        F: Future<Output = Result<Body>> + Send + 'static,
    {
        let handler = move |Extension(repo): Extension<Repo>, body: Bytes| async move {
            let (budget, is_short) =
                (repo.context().budget.clone(), body.len() <= INLINE_BYTES_MAX);
            let decode = move || {
                budget.keep(budget.try_reserve(C::decoded_bytes(&body)?)?);
                C::decode(body)
            };
            let call = if is_short { decode() } else { repo.context().compute(decode).await }?;
            // That is how a node cache learns of a purge without asking.
            let purged = Some(repo.tombstone_count()).filter(|count| *count > 0);
            ApiResult::Ok((
                purged.map(|count| [(TOMBSTONES_HEADER, count)]),
                handle(repo, call).await?,
            ))
        };
        let route =
            self.app.protect(RoutePolicy { body_bytes_max: C::BYTES_MAX, ..policy }, post(handler));
        Routes { router: self.router.route(C::ROUTE, route), ..self }
    }
}

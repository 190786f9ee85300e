//! Admits a request to its handler, and charges it to its caller until the response has been sent.
//!
//! The cheap checks come first: version, trunk, token, role, the caller's open requests and the
//! declared size. Only then is the body read. The request waits for its turn after that, because an
//! unread body would block the other streams of an HTTP/2 connection.

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, HttpBody};
use axum::extract::{Request, State};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::MethodRouter;
use bytes::Bytes;
use futures::poll;
use http::header::EXPECT;
use http::request::Parts;
use http::{HeaderMap, StatusCode};
use http_body_util::BodyExt;
use tokio::time::{Instant, timeout, timeout_at};
use trunkline_admission::{Budget, Refusal, Workload};
use trunkline_auth::VerifiedToken;
use trunkline_protocol::{Error, Result, Role};
use trunkline_repo::RequestContext;

use crate::access_log;
use crate::api_error::ApiError;
use crate::app::App;
use crate::auth::is_own_client;
use crate::connection_state::{ConnectionState, RequestConnection};
use crate::read_pacer::TimeUnread;
use crate::response_body::guard_body;
use crate::route_policy::RoutePolicy;

/// A body may pause for this long, and fall this far behind [`BODY_BYTES_PER_S_MIN`].
const BODY_GRACE: Duration = Duration::from_secs(15);
const BODY_BYTES_PER_S_MIN: f64 = (16 << 10) as f64;
/// A body is charged up to this size on its declared length. The rest is charged as it arrives, so
/// that a large `Content-Length` alone takes little from anyone.
const BODY_BYTES_AHEAD_MAX: usize = 16 << 20;
/// A request with a large body gets more time to be carried out, as if at this rate.
const WORK_BYTES_PER_S_MIN: usize = 128 << 10;
/// What one parsed header takes beside its text.
const HEADER_OVERHEAD_BYTES: usize = 128;
/// A smaller response is covered by the limit on open requests. So a verdict is never refused.
const UNCHARGED_RESPONSE_BYTES_MAX: u64 = 1024;
/// A request keeps its decoded token alive. A small one is covered by the limit on open requests.
const UNCHARGED_TOKEN_BYTES_MAX: usize = 8 << 10;
/// Enough for the longest comment, with every byte percent-encoded.
const FORM_BYTES_MAX: usize = 256 << 10;
const DISCARD_TIMEOUT: Duration = Duration::from_secs(3);
const REVOCATION_CHECK_INTERVAL: Duration = Duration::from_secs(1);

impl App {
    /// Opens a budget for a request, or refuses if its caller has too many requests open.
    pub(crate) fn open_context(
        &self,
        token: Arc<VerifiedToken>,
        policy: &RoutePolicy,
        body: &impl HttpBody,
    ) -> Result<RequestContext, Refusal> {
        let workload = match policy.workload {
            Workload::Land => Workload::of_land(body.size_hint().exact()),
            other => other,
        };
        let is_administrator = token.caller.grant.is_full_admin();
        let budget =
            self.admission.admit(&token.caller.account().into(), workload, is_administrator)?;
        Ok(RequestContext { token, budget })
    }

    /// Makes a handler require a token, and charges its requests to that token.
    pub(crate) fn protect(
        self: &Arc<Self>,
        policy: RoutePolicy,
        handler: MethodRouter,
    ) -> MethodRouter {
        handler.route_layer(from_fn_with_state((self.clone(), policy), admit))
    }
}

/// Puts the handlers of other crates behind the server's token check and admission control.
pub struct AuthLayer(pub(crate) Arc<App>);

impl AuthLayer {
    /// Lets in any valid token, and charges the request to it under `workload`. The handler may
    /// take an `Extension<Repo>`.
    pub fn protect(&self, workload: Workload, handler: MethodRouter) -> MethodRouter {
        self.protect_with(RoutePolicy { workload, ..RoutePolicy::READ }, handler)
    }

    /// Like [`Self::protect`], for a route that needs another role or other limits.
    pub fn protect_with(&self, policy: RoutePolicy, handler: MethodRouter) -> MethodRouter {
        self.0.protect(policy, handler)
    }

    /// Like [`Self::protect`], for a form that changes a draft. It lets in only tokens that may land.
    pub fn protect_review(&self, handler: MethodRouter) -> MethodRouter {
        self.0
            .protect(RoutePolicy { body_bytes_max: FORM_BYTES_MAX, ..RoutePolicy::DRAFT }, handler)
    }
}

/// The middleware in front of every handler that needs a token.
async fn admit(
    State((app, policy)): State<(Arc<App>, RoutePolicy)>,
    request: Request,
    next: Next,
) -> Response {
    let (mut head, mut body) = request.into_parts();
    let (context, body) = match receive(&app, &policy, &mut head, &mut body).await {
        Ok(received) => received,
        Err(error) => {
            discard_body(head.headers, body).await;
            return ApiError(error).into_response();
        }
    };
    let budget = context.budget.clone();
    let cancel_on_drop = budget.cancel_on_drop();
    let is_write = policy.role >= Role::Land;

    let time_unread = head.extensions.get().map_or(Duration::ZERO, |TimeUnread(time)| *time);
    let time_for_body = Duration::from_secs((body.len() / WORK_BYTES_PER_S_MIN) as u64);
    let deadline = Instant::now() + policy.timeout + time_for_body - time_unread;
    head.extensions.insert(app.repos.open(context.clone()));
    let handler = async {
        let _running = budget.wait_to_run().await?;
        let mut write = WriteInProgress(is_write.then_some(&budget));
        let response = next.run(Request::from_parts(head, body.into())).await;
        if let Some(budget) = write.0.take()
            && response.status() == StatusCode::TOO_MANY_REQUESTS
        {
            budget.record_late_refusal();
        }
        Ok(response)
    };
    let response = supervise(&app, &context.token, deadline, handler).await;
    let response = response.and_then(|response| charge_response(&budget, response));
    let response = response.unwrap_or_else(|error| {
        // The work must stop now, even if the caller never reads the error.
        drop(budget.cancel_on_drop());
        ApiError(error).into_response()
    });
    guard_body(response, None, move || _ = &cancel_on_drop)
}

/// Checks the request, opens its budget unless the load shedder has done so, and reads its body.
async fn receive(
    app: &App,
    policy: &RoutePolicy,
    head: &mut Parts,
    body: &mut Body,
) -> Result<(RequestContext, Bytes)> {
    access_log::note_workload(policy.workload);
    if matches!(policy.workload, Workload::Land | Workload::Upload | Workload::Draft)
        && let Some(connection) = head.extensions.get::<RequestConnection>()
    {
        connection.record_write();
    }
    let context = match head.extensions.remove::<RequestContext>() {
        Some(context) => context,
        None => {
            let connection = head.extensions.get::<Arc<ConnectionState>>();
            let token = app.authenticate(&head.headers, connection).await;
            let token = app.authorize(&head.headers, token, policy)?;
            // A browser's token comes out of a cookie, which the connection could not read.
            if let Some(connection) = connection {
                app.connections.attribute(connection, &token);
            }
            app.open_context(token, policy, body)?
        }
    };
    access_log::note_caller(context.caller());
    let headers = head.headers.iter();
    let headers =
        headers.map(|(name, value)| HEADER_OVERHEAD_BYTES + name.as_str().len() + value.len());
    let url_bytes = head.uri.path_and_query().map_or(0, |url| url.as_str().len());
    let token_bytes = context.token.memory_bytes().saturating_sub(UNCHARGED_TOKEN_BYTES_MAX);
    let head_bytes = url_bytes + headers.sum::<usize>() + token_bytes;
    let body = read_body(body, &context.budget, head_bytes, policy.body_bytes_max).await?;
    Ok((context, body))
}

/// Reads a whole body, and charges it and its head for as long as the request lasts.
async fn read_body(
    body: &mut Body,
    budget: &Budget,
    head_bytes: usize,
    limit: usize,
) -> Result<Bytes> {
    let too_large = |limit| {
        Error::too_large(format!(
            "the body may have {limit} bytes; `trunkline land` takes changes of any size"
        ))
    };
    let declared = body.size_hint().exact().map(|length| length as usize);
    if declared > Some(limit) {
        return Err(too_large(limit));
    }
    let limit = limit.min(budget.body_bytes_max());
    let mut charged = declared.unwrap_or(0).min(BODY_BYTES_AHEAD_MAX);
    budget.keep(budget.try_reserve(head_bytes + charged)?);
    let (mut bytes, mut deadline) = (Vec::with_capacity(charged), Instant::now() + BODY_GRACE);
    loop {
        let piece = match timeout_at(deadline, body.frame()).await {
            Ok(None) if bytes.len() >= declared.unwrap_or(0) => return Ok(bytes.into()),
            Ok(Some(Ok(frame))) => frame.into_data().unwrap_or_default(),
            // The link broke or the client gave up. Nothing is known to be wrong with the request.
            Ok(_) => return Err(Error::unavailable("the body was cut off; send it again")),
            Err(_) => return Err(Error::unavailable("the body came too slowly; send it again")),
        };
        // A fast start earns no credit, or it would buy the right to hold much memory for hours.
        let earned = Duration::from_secs_f64(piece.len() as f64 / BODY_BYTES_PER_S_MIN);
        deadline = (deadline + earned).min(Instant::now() + BODY_GRACE);
        let length = bytes.len() + piece.len();
        if length > limit {
            return Err(too_large(limit));
        }
        if length > charged {
            let expected = declared.unwrap_or(limit).min(limit).max(length);
            let capacity = (2 * charged).clamp(length, expected);
            budget.keep(budget.try_reserve(capacity - charged)?);
            // Each move of a large buffer would hold it twice. Pages that stay untouched cost nothing.
            let is_large = capacity > BODY_BYTES_AHEAD_MAX;
            let allocation = if is_large { expected } else { capacity };
            bytes
                .try_reserve_exact(allocation - bytes.len())
                .map_err(|_| Error::overloaded("this node is short of memory; retry shortly"))?;
            charged = capacity;
        }
        bytes.extend_from_slice(&piece);
    }
}

/// Runs a handler until it ends, its time runs out or its token is revoked.
async fn supervise(
    app: &App,
    token: &VerifiedToken,
    deadline: Instant,
    handler: impl Future<Output = Result<Response>>,
) -> Result<Response> {
    let mut handler = pin!(handler);
    loop {
        let next_check = deadline.min(Instant::now() + REVOCATION_CHECK_INTERVAL);
        match timeout_at(next_check, &mut handler).await {
            Ok(response) => return response,
            Err(_) if next_check < deadline => {
                // The error is retryable, because a land may already be in the log, and so must not
                // be reported as refused. The next attempt is told that the token was revoked.
                if app.check_not_revoked(token).is_err() {
                    return Err(Refusal::Cancelled.into());
                }
            }
            Err(_) => {
                let message = "the node could not answer in time; send the same request again";
                return Err(Error::unavailable(message));
            }
        }
    }
}

/// Charges a response that is already in memory. A streamed response charges each part itself.
fn charge_response(budget: &Budget, response: Response) -> Result<Response> {
    if let Some(bytes) = response.body().size_hint().exact()
        && bytes > UNCHARGED_RESPONSE_BYTES_MAX
    {
        budget.keep(budget.try_reserve(bytes as usize)?);
    }
    Ok(response)
}

/// Keeps a write charged for a while if its handler is dropped before it has finished.
struct WriteInProgress<'a>(Option<&'a Budget>);

impl Drop for WriteInProgress<'_> {
    fn drop(&mut self) {
        if let Some(budget) = self.0 {
            budget.linger();
        }
    }
}

/// Reads and drops the body of a refused request. Most clients that are cut off while they send
/// report the reset and not the refusal. Our own client does read the refusal, and a client that
/// sent `Expect` has not begun to send.
pub(crate) async fn discard_body(headers: HeaderMap, mut body: impl HttpBody + Unpin) {
    if is_own_client(&headers) || headers.contains_key(EXPECT) {
        return;
    }
    // Nobody is charged for the headers of a refused request, so they must not wait here.
    drop(headers);
    let mut rest = pin!(async { while let Some(Ok(_)) = body.frame().await {} });
    // Usually the whole body has arrived, and no timer is needed.
    if poll!(&mut rest).is_pending() {
        let _ = timeout(DISCARD_TIMEOUT, rest).await;
    }
}

//! One attempt at one node.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use http::header::AUTHORIZATION;
use http::{Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::body::{Body, Incoming};
use tokio::time::timeout;
use trunkline_protocol::wire::{
    Call, Frame, FrameReader, REQUEST_ID_HEADER, TOMBSTONES_HEADER, TRUNK_HEADER, UploadCall,
    VERSION_HEADER,
};
use trunkline_protocol::{
    AdminRequest, DraftUpdate, Error, ErrorBody, ErrorCode, LandRequest, ReleaseUpdate, RequestId,
    Result, SaveRequest, SubmitRequest, VersionRange,
};

use crate::Client;
use crate::node::{ConnectionKind, Health, Node};

const QUICK_BYTES_MAX: usize = 256 << 10;
const ANSWER_BYTES_MAX: usize = 2 << 30;
/// The longest that a live node may take over a small request. Servers give up sooner.
pub(crate) const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(75);
const OPEN_ROUTE_TIMEOUT: Duration = Duration::from_secs(5);
const FINISH_TIMEOUT: Duration = Duration::from_secs(1);
/// A large request gets more time, as if it moved at this rate.
const BYTES_PER_S_MIN: usize = 64 << 10;
const MUST_STAY_IN_ORDER: [&str; 4] =
    [AdminRequest::ROUTE, DraftUpdate::ROUTE, SaveRequest::ROUTE, SubmitRequest::ROUTE];

/// A call, encoded once for all its attempts.
#[derive(Clone)]
pub(crate) struct EncodedCall {
    route: &'static str,
    body: Bytes,
    kind: ConnectionKind,
    versions: VersionRange,
    is_never_hedged: bool,
    /// Whether the caller does without the call if the nodes that answer do not support it.
    pub(crate) has_fallback: bool,
    id: RequestId,
}

impl EncodedCall {
    pub(crate) fn new<C: Call>(call: &C, id: RequestId) -> Result<Self> {
        let body = call.encode();
        if body.len() > C::BYTES_MAX {
            let (bytes, limit) = (body.len(), C::BYTES_MAX);
            let message = format!("the request has {bytes} bytes, over {limit}; send less at once");
            return Err(Error::too_large(message));
        }
        let is_write =
            [UploadCall::ROUTE, LandRequest::ROUTE, SaveRequest::ROUTE].contains(&C::ROUTE);
        let kind = match (body.len() > QUICK_BYTES_MAX, is_write) {
            (false, _) => ConnectionKind::Interactive,
            (true, false) => ConnectionKind::Bulk,
            (true, true) => ConnectionKind::Upload,
        };
        let versions = VersionRange { oldest: call.version_min(), ..VersionRange::SUPPORTED };
        Ok(EncodedCall {
            route: C::ROUTE,
            body,
            kind,
            versions,
            is_never_hedged: false,
            has_fallback: false,
            id,
        })
    }

    pub(crate) fn is_large(&self) -> bool {
        self.body.len() > QUICK_BYTES_MAX
    }

    /// Whether the call may be sent to a second node merely because the first is slow. The first may
    /// then carry it out after the caller's next call, which would undo that call if both change
    /// the same thing.
    pub(crate) fn may_be_hedged(&self) -> bool {
        !self.is_large() && !self.is_never_hedged && !MUST_STAY_IN_ORDER.contains(&self.route)
    }

    /// Whether an attempt without an answer may have changed something that the caller must know of.
    pub(crate) fn has_effect(&self) -> bool {
        [LandRequest::ROUTE, ReleaseUpdate::ROUTE].contains(&self.route)
            || MUST_STAY_IN_ORDER.contains(&self.route)
    }

    pub(crate) fn never_hedged(self) -> Self {
        EncodedCall { is_never_hedged: true, ..self }
    }

    pub(crate) fn with_fallback(self) -> Self {
        EncodedCall { has_fallback: true, ..self }
    }

    pub(crate) fn on(self, kind: ConnectionKind) -> Self {
        EncodedCall { kind, ..self }
    }
}

impl Client {
    /// Sends a call and reads all of its answer.
    pub(crate) async fn exchange(&self, node: &Arc<Node>, encoded: &EncodedCall) -> Result<Bytes> {
        let sending = Duration::from_secs((encoded.body.len() / BYTES_PER_S_MIN) as u64);
        let exchange = async { self.open(node, encoded).await?.whole().await };
        timeout(ATTEMPT_TIMEOUT + sending, exchange).await.map_err(|_| node.unresponsive())?
    }

    /// Sends a call, and returns once the node has accepted it.
    pub(crate) async fn open(
        &self,
        node: &Arc<Node>,
        encoded: &EncodedCall,
    ) -> Result<ResponseBody> {
        self.receive(node, self.send(node, encoded).await?).await
    }

    /// Sends a call, and fails only if no response begins.
    pub(crate) async fn send(
        &self,
        node: &Node,
        encoded: &EncodedCall,
    ) -> Result<Response<Incoming>> {
        let authorization = self.authorization().await?;
        let oldest = encoded.versions.oldest.max(self.version_min);
        let request = Request::post(format!("{}{}", node.url(), encoded.route))
            .header(AUTHORIZATION, authorization)
            .header(VERSION_HEADER, VersionRange { oldest, ..encoded.versions }.to_string())
            .header(TRUNK_HEADER, self.trunk.to_string())
            .header(REQUEST_ID_HEADER, encoded.id.as_str())
            .body(Full::new(encoded.body.clone()))
            .expect("the URL and the headers were checked");
        node.send(encoded.kind, request).await
    }

    /// The Prometheus text of the node at `url`.
    pub async fn metrics(&self, url: &str) -> Result<String> {
        self.get_open(url, "/metrics").await
    }

    /// Whether the node at `url` would serve a request now. It takes no token to find out.
    pub async fn is_healthy(&self, url: &str) -> bool {
        self.get_open(url, "/healthz").await.is_ok()
    }

    /// Gets a route that needs no token.
    async fn get_open(&self, url: &str, route: &str) -> Result<String> {
        let node = self.shared.node(url)?;
        let request = Request::get(format!("{}{route}", node.url())).body(Full::default());
        let request = request.expect("the URL was checked");
        let exchange = async {
            let response = node.send(ConnectionKind::Interactive, request).await?;
            self.receive(&node, response).await?.whole().await
        };
        let text =
            timeout(OPEN_ROUTE_TIMEOUT, exchange).await.map_err(|_| node.unresponsive())??;
        Ok(String::from_utf8_lossy(&text).into_owned())
    }

    /// Gives the body of a successful response, or else the error that the node has sent.
    pub(crate) async fn receive(
        &self,
        node: &Arc<Node>,
        response: Response<Incoming>,
    ) -> Result<ResponseBody> {
        let (head, body) = response.into_parts();
        if let Some(listener) = &self.tombstone_listener
            && let Some(count) = head.headers.get(TOMBSTONES_HEADER)
            && let Ok(Ok(count)) = count.to_str().map(str::parse)
        {
            listener(node.url(), count);
        }
        let answer = ResponseBody {
            client: self.clone(),
            node: node.clone(),
            body,
            received_bytes: 0,
            unread: Bytes::new(),
            frames: FrameReader::default(),
        };
        if head.status == StatusCode::OK {
            node.mark(Health::Good);
            return Ok(answer);
        }
        let mut error: Error = match serde_json::from_slice::<ErrorBody>(&answer.whole().await?) {
            Ok(body) => body.into(),
            Err(_) if head.status == StatusCode::PAYLOAD_TOO_LARGE => Error::too_large(format!(
                "a proxy at {} refuses a request of this size; raise its limit, which nginx calls \
                 `client_max_body_size`",
                node.url()
            )),
            Err(_) => Error::unavailable(format!(
                "{} answered {}, and not as a Trunkline node does; check the URL",
                node.url(),
                head.status
            )),
        };
        // A wrong fallback shows only during an outage, when the client's own region may still carry
        // out the same request. So its refusal must not pass for a verdict.
        if node.is_fallback && error.code == ErrorCode::WrongTrunk {
            error = Error::unavailable(format!(
                "the usual nodes are unavailable, and the fallback {} serves another trunk; \
                 check that URL and the token, and try again",
                node.url()
            ));
        }
        if error.code == ErrorCode::Unavailable {
            node.mark(Health::Unready);
        }
        Err(error)
    }
}

/// The body of an answer, as it arrives.
pub(crate) struct ResponseBody {
    client: Client,
    node: Arc<Node>,
    body: Incoming,
    received_bytes: usize,
    unread: Bytes,
    frames: FrameReader,
}

impl ResponseBody {
    pub(crate) fn received_bytes(&self) -> usize {
        self.received_bytes
    }

    async fn piece(&mut self) -> Result<Option<Bytes>> {
        let Some(frame) = self.body.frame().await else { return Ok(None) };
        let piece = frame.map_err(|cause| self.node.lost(&cause))?.into_data().unwrap_or_default();
        self.node.heard();
        self.received_bytes += piece.len();
        self.client.count_received(piece.len());
        Ok(Some(piece))
    }

    pub(crate) async fn whole(mut self) -> Result<Bytes> {
        let expected = (self.body.size_hint().lower() as usize).min(ANSWER_BYTES_MAX);
        let mut whole = Vec::with_capacity(expected);
        while let Some(piece) = self.piece().await? {
            if whole.len() + piece.len() > ANSWER_BYTES_MAX {
                return Err(bad_response(&self.node, "it is too long"));
            }
            whole.extend_from_slice(&piece);
        }
        Ok(whole.into())
    }

    /// Reads the end of the stream in the background. Dropping the body just before its end would
    /// reset the stream, and servers treat many resets as an attack.
    pub(crate) fn finish(mut self) {
        if !self.body.is_end_stream() {
            tokio::spawn(timeout(FINISH_TIMEOUT, async move { self.piece().await }));
        }
    }

    /// The next frame of a stream that is not over. Nothing is lost if the wait is cancelled.
    pub(crate) async fn frame(&mut self) -> Result<Frame> {
        loop {
            match self
                .frames
                .read(&mut self.unread)
                .map_err(|cause| bad_response(&self.node, cause))?
            {
                Some(Frame::Failed(error)) => return Err(error),
                Some(frame) => return Ok(frame),
                None => {}
            }
            let piece = self.piece().await?;
            self.unread = piece.ok_or_else(|| bad_response(&self.node, "it ends early"))?;
        }
    }
}

/// A malformed response is the node's fault, so the error is retryable on another node.
pub(crate) fn bad_response(node: &Node, cause: impl std::fmt::Display) -> Error {
    Error::unavailable(format!("cannot use the answer from {}: {cause}", node.url()))
}

/// The value of a metric that has no labels, if `text` holds it.
pub fn metric_value(text: &str, name: &str) -> Option<f64> {
    text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
}

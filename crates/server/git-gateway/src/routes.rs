//! Git's "smart" HTTP protocol: its URLs, its authentication, and errors in a form that Git shows.

use std::convert::Infallible;
use std::sync::Arc;

use axum::body::Body;
use axum::extract::Request;
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodRouter, any, get, post};
use axum::{Extension, Router};
use base64::prelude::{BASE64_STANDARD, Engine};
use bytes::Bytes;
use futures::{StreamExt, stream};
use http::header::{
    AUTHORIZATION, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, CONTENT_TYPE, WWW_AUTHENTICATE,
};
use http::{HeaderMap, HeaderValue, StatusCode, Uri};
use percent_encoding::percent_decode_str;
use tower::ServiceExt;
use trunkline_auth::claimed_trunk;
use trunkline_git_format::Malformed;
use trunkline_git_format::packet::{Band, FLUSH, put_band, put_line};
use trunkline_git_format::request::{Push, UploadRequest, gunzip};
use trunkline_http::{ApiError, ApiResult, AuthLayer, RoutePolicy};
use trunkline_model::{RepoPath, TrunkId};
use trunkline_protocol::wire::{Call, FindGitCommitCall, Wire};
use trunkline_protocol::{Error, ErrorCode, HistoryName, Result, Stream};
use trunkline_repo::Repo;

use crate::clone_origin::{CloneOrigin, OUTDATED_CLONE_ADVICE};
use crate::heads::GitClient;
use crate::limits::{FETCH_REQUEST_BYTES_MAX, PUSH_BYTES_MAX, REQUEST_TIMEOUT};
use crate::repository::RepositoryName;
use crate::{GitGateway, Payer, fetch};

type State = axum::extract::State<Arc<GitGateway>>;

const FETCH_SERVICE: &str = "git-upload-pack";
const PUSH_SERVICE: &str = "git-receive-pack";

/// What a URL asks of a repository.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Endpoint {
    Advertise,
    Fetch,
    Push,
}

impl GitGateway {
    /// The routes, for [`trunkline_http::Server::merge`].
    pub fn routes(self: &Arc<Self>, auth: &AuthLayer) -> Router {
        let protect = |policy: RoutePolicy, body_bytes_max, handler: MethodRouter<Arc<Self>>| {
            let policy = policy.with_limits(body_bytes_max, REQUEST_TIMEOUT);
            auth.protect_with(policy, handler.with_state(self.clone()))
        };
        let handlers = Arc::new([
            protect(RoutePolicy::READ, 0, get(advertise)),
            protect(RoutePolicy::READ, FETCH_REQUEST_BYTES_MAX, post(upload_pack)),
            protect(RoutePolicy::LAND, PUSH_BYTES_MAX, post(receive_pack)),
        ]);
        let trunk = self.client.trunk();
        // A folder's path comes before the endpoint's name, which a route's pattern cannot express.
        let git = any(async move |mut request: Request| {
            let (user, token_trunk) = show_password_as_token(request.headers_mut());
            let target = CloneOrigin::read(request.uri().path(), user, trunk)
                .and_then(|(origin, path)| Ok((origin, parse_path(path)?)));
            let (origin, (name, endpoint)) = match target {
                Ok(target) => target,
                Err(error) => {
                    return for_git(Endpoint::Advertise, ApiError::from(error).into_response());
                }
            };
            request.extensions_mut().insert(name);
            request.extensions_mut().insert(origin);
            let Ok(mut response) = handlers[endpoint as usize].clone().oneshot(request).await;
            // A user who replaces an old token may replace the whole URL, and is then refused no more.
            if token_trunk.is_some_and(|other| other != trunk)
                && let Some(error) = response.extensions_mut().get_mut::<Error>()
            {
                error.message = format!("{}\n{OUTDATED_CLONE_ADVICE}", error.message);
            }
            for_git(endpoint, response)
        });
        Router::new()
            .route(&format!("{}{{*name}}", HistoryName::PATH_PREFIX), git.clone())
            .route("/trunk.git/{*endpoint}", git.clone())
            .route("/trunk.git:/{*folder}", git.clone())
            .route("/trunk.git%3A/{*folder}", git)
            .route(FindGitCommitCall::ROUTE, protect(RoutePolicy::READ, 1024, post(find_commit)))
    }
}

fn parse_path(path: &str) -> Result<(RepositoryName, Endpoint)> {
    let path = Vec::from_iter(percent_decode_str(path));
    let endings = [
        (".git/info/refs", Endpoint::Advertise),
        (".git/git-upload-pack", Endpoint::Fetch),
        (".git/git-receive-pack", Endpoint::Push),
    ];
    let found =
        endings.iter().find_map(|(ending, it)| Some((path.strip_suffix(ending.as_bytes())?, *it)));
    let folder = found.and_then(|(name, _)| name.strip_prefix(b"/trunk.git:/"));
    match (found, folder) {
        (Some((b"/trunk", endpoint)), _) => Ok((RepositoryName::Trunk, endpoint)),
        (Some((_, endpoint)), Some(folder)) => {
            Ok((RepositoryName::Folder(RepoPath::new(folder)?), endpoint))
        }
        _ => Err(Error::not_found(
            "a repository's URL ends in /trunk.git or /trunk.git:/SOME/FOLDER.git",
        )),
    }
}

/// Git sends the token as the password of Basic authentication. Only these routes accept that, since
/// a browser would repeat such a password on requests that another site makes it send.
///
/// Gives the history that the user name stands for, and the trunk that the token is for.
fn show_password_as_token(headers: &mut HeaderMap) -> (Option<HistoryName>, Option<TrunkId>) {
    let login = || {
        let (scheme, encoded) = headers.get(AUTHORIZATION)?.to_str().ok()?.split_once(' ')?;
        let decoded = BASE64_STANDARD
            .decode(encoded)
            .ok()
            .filter(|_| scheme.eq_ignore_ascii_case("basic"))?;
        let (user, password) = str::from_utf8(&decoded).ok()?.rsplit_once(':')?;
        let token = HeaderValue::try_from(format!("Bearer {password}")).ok()?;
        // `git-url` adds the token's name after a dot.
        let history = user.split_once('.').map_or(user, |(history, _)| history);
        Some((HistoryName::parse(history), claimed_trunk(password).ok(), token))
    };
    let Some((user, trunk, token)) = login() else { return (None, None) };
    headers.insert(AUTHORIZATION, token);
    (user, trunk)
}

/// Rewrites an error so that Git shows its message. Git shows the text of a failed `GET`, but of a
/// failed `POST` only the status. So an error in a `POST` travels inside a successful response.
fn for_git(endpoint: Endpoint, mut response: Response) -> Response {
    let Some(error) = response.extensions_mut().remove::<Error>() else { return response };
    let mut body = Vec::new();
    let content_type = match (endpoint, error.code) {
        (_, ErrorCode::Unauthenticated) => {
            let challenge =
                HeaderValue::from_static("Basic realm=\"Trunkline token as the password\"");
            response.headers_mut().insert(WWW_AUTHENTICATE, challenge);
            body.extend(format!("{error}\n").bytes());
            "text/plain; charset=utf-8"
        }
        (Endpoint::Advertise, ErrorCode::WrongTrunk) => {
            body.extend(format!("{error}\n{OUTDATED_CLONE_ADVICE}\n").bytes());
            "text/plain; charset=utf-8"
        }
        (Endpoint::Advertise, _) => {
            body.extend(format!("{error}\n").bytes());
            "text/plain; charset=utf-8"
        }
        (Endpoint::Fetch, _) => {
            *response.status_mut() = StatusCode::OK;
            put_line(&mut body, format!("ERR {error}"));
            "application/x-git-upload-pack-result"
        }
        (Endpoint::Push, _) => {
            *response.status_mut() = StatusCode::OK;
            put_band(&mut body, Band::Error, format!("{error}\n").as_bytes());
            body.extend(FLUSH);
            "application/x-git-receive-pack-result"
        }
    };
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().remove(CONTENT_LENGTH);
    response.map(|_| body.into())
}

fn respond(service: &str, kind: &str, body: impl Into<Body>) -> ApiResult {
    let content_type = format!("application/x-{service}-{kind}");
    Ok(([(CONTENT_TYPE, &*content_type), (CACHE_CONTROL, "no-store")], body.into()).into_response())
}

fn malformed(reason: Malformed) -> Error {
    Error::invalid(reason.0)
}

/// Checks the body's type, which a form on another site cannot imitate, and decompresses the body.
async fn plain_body(
    payer: &Payer,
    service: &str,
    headers: &HeaderMap,
    body: Bytes,
) -> Result<Bytes> {
    let content_type = format!("application/x-{service}-request");
    if headers.get(CONTENT_TYPE).is_none_or(|given| *given != *content_type) {
        return Err(Error::invalid(format!("the body must have the type {content_type}")));
    }
    if headers.get(CONTENT_ENCODING).is_none_or(|encoding| encoding != "gzip") {
        return Ok(body);
    }
    let budget = payer.budget.clone();
    let decompress = move || {
        let plain = gunzip(&body, FETCH_REQUEST_BYTES_MAX).map_err(malformed)?;
        budget.keep(budget.try_reserve(plain.len())?);
        Ok(plain.into())
    };
    payer.compute(decompress).await
}

async fn advertise(
    gateway: State,
    Extension(repo): Extension<Repo>,
    Extension(name): Extension<RepositoryName>,
    Extension(origin): Extension<CloneOrigin>,
    uri: Uri,
    headers: HeaderMap,
) -> ApiResult {
    gateway.store.check_has_database()?;
    let payer = gateway.payer(repo.context())?;
    let service =
        uri.query().unwrap_or_default().split('&').find_map(|it| it.strip_prefix("service="));
    // Every fetch and every push begins with this request.
    origin.check(&payer.client, service == Some(FETCH_SERVICE)).await?;
    let header = |name| headers.get(name).and_then(|it| it.to_str().ok()).unwrap_or_default();
    let knows_version_2 = header("git-protocol").split(':').any(|version| version == "version=2");
    let (caller, client) = (repo.context().caller(), GitClient::of(&headers));
    let (service, refs) = match service {
        Some(FETCH_SERVICE)
            if knows_version_2
                && !gateway.needs_version_0(&payer, &name, caller, client).await? =>
        {
            return respond(FETCH_SERVICE, "advertisement", fetch::capabilities());
        }
        Some(FETCH_SERVICE) => {
            (FETCH_SERVICE, gateway.advertise_fetch(&payer, &name, caller, client).await?)
        }
        Some(PUSH_SERVICE) => (PUSH_SERVICE, gateway.advertise_push(&payer, &name, caller).await?),
        _ => Err(Error::invalid("this server has only Git's smart HTTP protocol"))?,
    };
    let mut title = Vec::new();
    put_line(&mut title, format!("# service={service}"));
    respond(service, "advertisement", [&title, FLUSH, &refs].concat())
}

async fn upload_pack(
    gateway: State,
    Extension(repo): Extension<Repo>,
    Extension(name): Extension<RepositoryName>,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult {
    let payer = gateway.payer(repo.context())?;
    let body = plain_body(&payer, FETCH_SERVICE, &headers, body).await?;
    // The request's lists, and the acknowledgements that repeat them, take this much.
    payer.budget.keep(payer.budget.reserve(4 * body.len()).await?);
    let body = match payer.compute(move || UploadRequest::parse(&body).map_err(malformed)).await? {
        UploadRequest::Probe => Body::empty(),
        UploadRequest::ListRefs(request) => {
            let (caller, client) = (repo.context().caller(), GitClient::of(&headers));
            gateway.list_refs(&payer, &name, caller, client, request).await?.into()
        }
        UploadRequest::Fetch(request) => {
            let parts =
                gateway.fetch(&payer, &name, &repo.context().caller().grant.name, request).await?;
            ending_with_error(repo.while_authorized(parts))
        }
    };
    respond(FETCH_SERVICE, "result", body)
}

/// The status has long been sent when a pack fails, so the error travels in its band.
fn ending_with_error(parts: Stream<Bytes>) -> Body {
    Body::from_stream(stream::unfold(Some(parts), |parts| async {
        let mut parts = parts?;
        Some(match parts.next().await? {
            Ok(part) => (Ok::<_, Infallible>(part), Some(parts)),
            Err(error) => {
                let mut packet = Vec::new();
                put_band(&mut packet, Band::Error, format!("{error}\n").as_bytes());
                (Ok(packet.into()), None)
            }
        })
    }))
}

async fn receive_pack(
    gateway: State,
    Extension(repo): Extension<Repo>,
    Extension(name): Extension<RepositoryName>,
    headers: HeaderMap,
    body: Bytes,
) -> ApiResult {
    let payer = gateway.payer(repo.context())?;
    let body = plain_body(&payer, PUSH_SERVICE, &headers, body).await?;
    let push = payer.compute(move || Push::parse(&body).map_err(malformed)).await?;
    respond(
        PUSH_SERVICE,
        "result",
        gateway.push(&payer, &name, repo.context().caller(), push).await,
    )
}

async fn find_commit(
    gateway: State,
    Extension(repo): Extension<Repo>,
    body: Bytes,
) -> ApiResult<Bytes> {
    let FindGitCommitCall(digits) = FindGitCommitCall::decode(body)?;
    Ok(gateway.find_commit(&gateway.payer(repo.context())?, &digits).await?.encode())
}

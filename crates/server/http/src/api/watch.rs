//! The trunk as server-sent events.

use std::convert::Infallible;
use std::time::Duration;

use axum::Extension;
use axum::body::Body;
use axum::response::sse::{Event, KeepAlive, Sse};
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, future, stream};
use http::{HeaderMap, HeaderValue, Uri};
use serde::Deserialize;
use trunkline_model::Seq;
use trunkline_protocol::{Error, ErrorBody, FeedEvent, Freshness, Result, Stream};
use trunkline_repo::Repo;
use utoipa::IntoParams;

use super::history::Landed;
use super::{to_json, url};
use crate::api_error::ApiResult;
use crate::response_body::charge_events;

const KEEP_ALIVE_INTERVAL: Duration = Duration::from_secs(15);

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
struct WatchQuery {
    /// The first number to send. Without it, the one after the head.
    from: Option<u64>,
}

/// Follow the trunk
///
/// One event for each land, with none missed or repeated. Its `data` is a changeset without
/// `changes`, and its `id` the number. When the stream ends, ask again from the next number; a
/// browser does so by itself, with `Last-Event-ID`.
#[utoipa::path(get, path = "/v1/watch", params(WatchQuery),
    responses((status = 200, description = "Events without end", content_type = "text/event-stream")))]
pub(super) async fn watch(
    Extension(repo): Extension<Repo>,
    uri: Uri,
    headers: HeaderMap,
) -> ApiResult {
    let from = match (
        last_event_id(&headers, |id| id.parse().ok())?,
        url::query::<WatchQuery>(&uri)?.from,
    ) {
        (Some(last_seen), _) => Seq::on_trunk(last_seen).next(),
        (None, Some(from)) => Seq::on_trunk(from.max(1)),
        (None, None) => repo.head(Seq::ZERO, Freshness::Known).await?.next(),
    };
    let budget = repo.context().budget.clone();
    let encode = move |event| {
        let FeedEvent::Landed(landed) = event else { return Ok(None) };
        let _json = Landed::reserve_for_encoding(&budget, &landed.summary)?;
        let data = to_json(&Landed::from(&landed.summary));
        Ok(Some(Event::default().data(data).id(landed.summary.seq.to_string())))
    };
    let events = repo.feed(from).try_filter_map(move |event| future::ready(encode(event)));
    Ok(event_stream(&repo, events.boxed()))
}

/// The id of the last event that a browser has seen, if it is reconnecting.
pub(super) fn last_event_id<T>(
    headers: &HeaderMap,
    parse: impl FnOnce(&str) -> Option<T>,
) -> Result<Option<T>> {
    let parse = |id: &HeaderValue| {
        let id = id.to_str().ok().and_then(parse);
        id.ok_or_else(|| Error::invalid("`Last-Event-ID` must be the `id` of an event"))
    };
    headers.get("last-event-id").map(parse).transpose()
}

/// Sends events, and charges each to the caller until it has been sent.
pub(super) fn event_stream(repo: &Repo, events: Stream<Event>) -> Response {
    // The stream ends with its first error, so that no event is ever skipped.
    let events = stream::unfold(Some(events), async |events| {
        let mut events = events?;
        Some(match events.next().await? {
            Ok(event) => (event, Some(events)),
            // A comment, so that every `data` line that a script reads is an event.
            Err(error) => (Event::default().comment(to_json(&ErrorBody::from(&error))), None),
        })
    });
    let events = events.map(Ok::<_, Infallible>);
    let answer = Sse::new(events).keep_alive(KeepAlive::new().interval(KEEP_ALIVE_INTERVAL));
    answer.into_response().map(|body| {
        let events = body.into_data_stream().filter_map(|event| future::ready(event.ok()));
        Body::from_stream(charge_events(repo.context().budget.clone(), events))
    })
}

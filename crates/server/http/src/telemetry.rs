//! Request ids, logs and metrics.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use axum::extract::{MatchedPath, Request, State};
use axum::middleware::Next;
use axum::response::Response;
use http::header::X_CONTENT_TYPE_OPTIONS;
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use metrics::{Counter, counter, describe_counter, gauge, histogram};
use metrics_exporter_prometheus::{Matcher, PrometheusBuilder, PrometheusHandle};
use metrics_process::Collector;
use procfs::process::{Process, Status};
use tracing::Instrument;
use trunkline_protocol::RequestId;
use trunkline_protocol::wire::REQUEST_ID_HEADER;

use crate::access_log::AccessLog;

static REQUEST_ID: HeaderName = HeaderName::from_static(REQUEST_ID_HEADER);
const SECONDS_BUCKETS: [f64; 14] =
    [0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0];
/// How often histogram samples are sorted into buckets. Without this, they would pile up in memory
/// whenever nobody scrapes `/metrics`.
const UPKEEP_INTERVAL: Duration = Duration::from_secs(5);

/// Installs the process's Prometheus recorder. Only the first call does any work.
pub(crate) fn install() -> &'static PrometheusHandle {
    static HANDLE: OnceLock<PrometheusHandle> = OnceLock::new();
    HANDLE.get_or_init(|| {
        let recorder = PrometheusBuilder::new()
            .set_buckets_for_metric(Matcher::Suffix("_seconds".into()), &SECONDS_BUCKETS)
            .expect("there are buckets")
            .build_recorder();
        let (handle, upkeep) = (recorder.handle(), recorder.handle());
        if metrics::set_global_recorder(recorder).is_err() {
            tracing::warn!("another metrics recorder is installed, so /metrics will show little");
        }
        std::thread::spawn(move || {
            loop {
                std::thread::sleep(UPKEEP_INTERVAL);
                upkeep.run_upkeep();
            }
        });
        // The recorder finds a help text by the metric's name alone, so `describe_counter!` works
        // for every kind of metric.
        for (name, help) in include_str!("metrics.txt").lines().filter_map(|it| it.split_once(' '))
        {
            describe_counter!(name, help.trim());
        }
        Collector::default().describe();
        handle
    })
}

/// The process's metrics as Prometheus text. Recording starts when this function is first called or
/// the first server starts.
pub fn metrics_text() -> String {
    let recorder = install();
    Collector::default().collect();
    if let Ok(Status { vmhwm: Some(kib), .. }) = Process::myself().and_then(|own| own.status()) {
        gauge!("process_peak_resident_bytes").set(kib as f64 * 1024.0);
    }
    // The facade's counters cannot hold fractions, so CPU time is recorded as a gauge.
    recorder
        .render()
        .replace("process_cpu_seconds_total gauge", "process_cpu_seconds_total counter")
}

/// Wraps every request. Metrics and spans get the route's pattern and never the URL, which may hold a path.
pub(crate) async fn record_request(
    State(access_log): State<Arc<AccessLog>>,
    request: Request,
    next: Next,
) -> Response {
    let began = Instant::now();
    let id = request_id(request.headers());
    let route = request.extensions().get().map_or("unknown", MatchedPath::as_str).to_owned();
    let span = tracing::info_span!("request", %id, route);
    let handler = access_log.record(&id, request, |request| next.run(request));
    let mut response = id.clone().scope(handler).instrument(span.clone()).await;

    let (status, took) = (response.status(), began.elapsed());
    tracing::debug!(parent: &span, status = status.as_u16(), ?took, "answered");
    histogram!("trunkline_http_request_seconds", "route" => route.clone()).record(took);
    response_counter(route, status).increment(1);
    add_common_headers(response.headers_mut(), &id);
    response
}

/// The caller's id for its request, or a new one.
pub(crate) fn request_id(headers: &HeaderMap) -> RequestId {
    let given = headers.get(&REQUEST_ID).and_then(|id| id.to_str().ok());
    given.and_then(RequestId::parse).unwrap_or_else(RequestId::random)
}

pub(crate) fn response_counter(route: String, status: StatusCode) -> Counter {
    let status = status.as_str().to_owned();
    counter!("trunkline_http_requests_total", "route" => route, "status" => status)
}

/// Adds the headers that every response has.
pub(crate) fn add_common_headers(headers: &mut HeaderMap, id: &RequestId) {
    let mut id: HeaderValue = id.as_str().try_into().expect("an id is plain text");
    // An id is never repeated, and this flag keeps it out of HTTP/2's header compression table.
    id.set_sensitive(true);
    headers.insert(&REQUEST_ID, id);
    headers.insert(X_CONTENT_TYPE_OPTIONS, HeaderValue::from_static("nosniff"));
    // Otherwise nginx holds back the events of a watch until its buffer is full.
    headers.insert("x-accel-buffering", HeaderValue::from_static("no"));
    if *trunkline_admission::starvation().borrow() {
        headers.insert(trunkline_protocol::wire::STARVED_HEADER, HeaderValue::from_static("1"));
    }
}

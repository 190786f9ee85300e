//! The access log: one line of JSON for each request, with who sent it. It never holds a token or a query.
//!
//! Handlers add what they learn to the line of the request that their task is serving.

use std::cell::RefCell;
use std::net::IpAddr;
use std::time::Instant;

use axum::extract::Request;
use axum::response::Response;
use quick_cache::sync::Cache;
use serde::Serialize;
use trunkline_admission::Workload;
use trunkline_model::{RepoPath, Revision, Timestamp};
use trunkline_protocol::wire::ROUTE_PREFIX;
use trunkline_protocol::{Caller, Error, ErrorCode, ManifestRequest, RequestId, Session};

use crate::rotating_file::RotatingFile;

/// More tokens than ever read from one node within a minute.
const RECENT_READERS_MAX: usize = 1 << 16;
/// A caller must not be able to push older lines out with a few long ones.
const PATH_BYTES_MAX: usize = 256;
const CHECKOUT_PATHS_MAX: usize = 8;
/// How a token begins, plain or percent-encoded.
const TOKEN_STARTS: [&str; 3] = [trunkline_auth::TOKEN_START, "tl1%2EE", "tl1%2eE"];
/// How a workload's identity token begins, which is `{"` in base64.
const IDENTITY_TOKEN_START: &str = "eyJ";

tokio::task_local! {
    static FINDINGS: RefCell<Findings>;
}

/// The address from which a request came. It is among the request's extensions.
#[derive(Clone, Copy)]
pub(crate) struct PeerAddress(pub(crate) IpAddr);

/// What only the handling of a request can tell.
#[derive(Default, Serialize)]
struct Findings {
    name: Option<String>,
    serial: Option<u64>,
    #[serde(skip_serializing_if = "Option::is_none")]
    subject: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    checkout: Option<Checkout>,
    #[serde(skip)]
    workload: Option<Workload>,
}

#[derive(Serialize)]
struct Checkout {
    at: String,
    paths: Vec<String>,
    path_count: usize,
}

#[derive(Serialize)]
struct Line<'a> {
    time: Timestamp,
    #[serde(flatten)]
    findings: Findings,
    address: Option<IpAddr>,
    method: &'a str,
    path: &'a str,
    status: u16,
    #[serde(skip_serializing_if = "Option::is_none")]
    error: Option<ErrorCode>,
    took_ms: u128,
    request: &'a str,
}

/// A name, a serial, an address and a status.
type RepetitionKey = (Option<String>, Option<u64>, Option<IpAddr>, u16);

pub(crate) struct AccessLog {
    file: RotatingFile,
    /// The minute or the second in which each kind of repeated request was last logged.
    last_periods: Cache<RepetitionKey, i64>,
}

impl AccessLog {
    pub(crate) fn new(file: RotatingFile) -> Self {
        AccessLog { file, last_periods: Cache::new(RECENT_READERS_MAX) }
    }

    /// Runs a request, and logs it once its response begins, or once its client has hung up.
    pub(crate) async fn record<F: Future<Output = Response>>(
        &self,
        id: &RequestId,
        request: Request,
        handle: impl FnOnce(Request) -> F,
    ) -> Response {
        let entry = OpenEntry {
            log: self,
            id,
            began: Instant::now(),
            address: request.extensions().get().map(|PeerAddress(address)| *address),
            method: request.method().clone(),
            path: loggable(request.uri().path()).to_owned(),
            outcome: (0, None),
        };
        let run = async move {
            let (mut entry, response) = (entry, handle(request).await);
            let error = response.extensions().get().map(|error: &Error| error.code);
            entry.outcome = (response.status().as_u16(), error);
            response
        };
        FINDINGS.scope(RefCell::default(), run).await
    }

    /// A checkout or a mount makes many calls for its files, and anybody can send requests without a token.
    fn is_repetition(&self, Line { time, findings, address, path, status, .. }: &Line) -> bool {
        let is_plain_read =
            findings.workload == Some(Workload::Read) && findings.checkout.is_none();
        let period = match &findings.name {
            None if (200..400).contains(status) => return true,
            None => time.0,
            Some(_) if is_plain_read && path.starts_with(ROUTE_PREFIX) => time.0 / 60,
            Some(_) => return false,
        };
        let key = (findings.name.clone(), findings.serial, *address, *status);
        let is_repetition = self.last_periods.get(&key) == Some(period);
        if !is_repetition {
            self.last_periods.insert(key, period);
        }
        is_repetition
    }
}

/// Writes its line when it is dropped, so that a client cannot avoid the log by hanging up.
struct OpenEntry<'a> {
    log: &'a AccessLog,
    id: &'a RequestId,
    began: Instant,
    address: Option<IpAddr>,
    method: http::Method,
    path: String,
    outcome: (u16, Option<ErrorCode>),
}

impl Drop for OpenEntry<'_> {
    fn drop(&mut self) {
        let (status, error) = self.outcome;
        let line = Line {
            time: trunkline_auth::now(),
            findings: FINDINGS.try_with(RefCell::take).unwrap_or_default(),
            address: self.address,
            method: loggable(self.method.as_str()),
            path: &self.path,
            status,
            error,
            took_ms: self.began.elapsed().as_millis(),
            request: loggable(self.id.as_str()),
        };
        if !self.log.is_repetition(&line) {
            self.log
                .file
                .append_line(&serde_json::to_vec(&line).expect("a line has only plain fields"));
        }
    }
}

/// A caller's text, cut short, and before any token that was pasted into it by mistake.
fn loggable(text: &str) -> &str {
    let text = &text[..text.floor_char_boundary(PATH_BYTES_MAX)];
    let tokens = TOKEN_STARTS.iter().filter_map(|start| text.find(start));
    // A name such as `KeyJar.java` must stay whole.
    let begins_word = |at: &usize| !text[..*at].ends_with(char::is_alphabetic);
    let identity_token =
        text.match_indices(IDENTITY_TOKEN_START).map(|(at, _)| at).find(begins_word);
    &text[..tokens.chain(identity_token).min().unwrap_or(text.len())]
}

fn note(change: impl FnOnce(&mut Findings)) {
    FINDINGS.try_with(|findings| change(&mut findings.borrow_mut())).ok();
}

/// Notes whose genuine token the request shows, even if the token has been revoked.
pub(crate) fn note_caller(caller: &Caller) {
    note(|findings| {
        findings.name.get_or_insert_with(|| caller.actor().name);
        findings.serial = Some(caller.own_serial());
    });
}

pub(crate) fn note_workload(workload: Workload) {
    note(|findings| findings.workload = Some(workload));
}

/// Notes who has got which token.
pub(crate) fn note_session(Session { name, serial, subject, .. }: &Session) {
    note(|findings| {
        (findings.name, findings.serial) = (Some(name.clone()), Some(*serial));
        findings.subject = Some(subject.clone());
    });
}

/// A manifest's later pages count as plain reads.
pub(crate) fn note_manifest(request: &ManifestRequest) {
    if request.after.is_root() {
        note_checkout(request.at, request.selection.paths());
    }
}

/// Notes what a checkout, a mount or a pull reads. A client that walks the tree itself names no paths.
pub(crate) fn note_checkout(at: Revision, selected: &[RepoPath]) {
    let paths =
        selected.iter().take(CHECKOUT_PATHS_MAX).map(|path| loggable(&path.to_string()).to_owned());
    let checkout =
        || Checkout { at: at.to_string(), paths: paths.collect(), path_count: selected.len() };
    // Node caches ask for the empty tree only to check a token.
    note(|findings| findings.checkout = (at != Revision::EMPTY).then(checkout));
}

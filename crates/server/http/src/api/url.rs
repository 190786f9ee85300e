//! Reading URLs. axum's extractors refuse paths that are not UTF-8, and not in our error's form.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use futures::FutureExt;
use http::Uri;
use percent_encoding::{CONTROLS, percent_decode_str, utf8_percent_encode};
use serde::de::DeserializeOwned;
use trunkline_model::{Revision, RevisionName, Seq};
use trunkline_protocol::{Error, Freshness, Result};
use trunkline_repo::Repo;

pub(super) fn query<T: DeserializeOwned>(uri: &Uri) -> Result<T> {
    serde_urlencoded::from_str(uri.query().unwrap_or_default())
        .map_err(|cause| Error::invalid(format!("the query is malformed: {cause}")))
}

/// A caller who adds `?dry_run=true` or `?branch=stable` must not believe that it had an effect.
pub(super) fn refuse_query(uri: &Uri) -> Result<()> {
    match uri.query().unwrap_or_default() {
        "" => Ok(()),
        _ => Err(Error::invalid("this request takes no query parameters; remove them")),
    }
}

/// What follows `/v1/ROUTE/`, decoded.
pub(super) fn rest(uri: &Uri) -> Vec<u8> {
    percent_decode_str(encoded_rest(uri)).collect()
}

/// The element that follows `/v1/ROUTE/`, decoded.
pub(super) fn first_element(uri: &Uri) -> Vec<u8> {
    percent_decode_str(encoded_rest(uri).split('/').next().unwrap_or_default()).collect()
}

/// The two parts of `/v1/ROUTE/{revision}/{path}`, decoded.
///
/// `head` is confirmed by a quorum, so that it covers every land that the caller has seen.
pub(super) async fn revision_and_path(repo: &Repo, uri: &Uri) -> Result<(Revision, Vec<u8>)> {
    let (name, path) = split_revision(encoded_rest(uri))?;
    let revision = repo.resolve(name).await?;
    Ok((revision, percent_decode_str(path).collect()))
}

/// The three parts of `/v1/ROUTE/{from}/{to}/{path}`, decoded. `head` means the same number in both.
pub(super) async fn two_revisions_and_path(
    repo: &Repo,
    uri: &Uri,
) -> Result<([Revision; 2], Vec<u8>)> {
    let (from, rest) = split_revision(encoded_rest(uri))?;
    let (to, path) = split_revision(rest)?;
    let head = repo.head(Seq::ZERO, Freshness::Confirmed).shared();
    let find = |name, number| repo.find_named(name, number);
    let revisions = [from.resolve(head.clone(), find).await?, to.resolve(head, find).await?];
    Ok((revisions, percent_decode_str(path).collect()))
}

/// Tells the caller which revision was read. A header holds only ASCII, so other letters are
/// percent-encoded, as in a URL.
pub(super) fn revision_header(revision: &str) -> [(&'static str, String); 1] {
    [(
        "trunkline-revision",
        utf8_percent_encode(revision, const { &CONTROLS.add(b'%') }).to_string(),
    )]
}

fn split_revision(encoded: &str) -> Result<(RevisionName, &str)> {
    let (name, rest) = encoded.split_once('/').unwrap_or((encoded, ""));
    Ok((percent_decode_str(name).decode_utf8_lossy().parse()?, rest))
}

/// A cursor is in URL-safe base64, so that any name fits in JSON and needs no escaping.
pub(super) fn cursor(bytes: &[u8]) -> String {
    BASE64_URL_SAFE_NO_PAD.encode(bytes)
}

/// Decodes the parameter `after`. An empty one means the first page.
pub(super) fn read_cursor<T>(
    after: Option<String>,
    parse: impl FnOnce(&[u8]) -> Option<T>,
) -> Result<Option<T>> {
    let Some(after) = after.filter(|after| !after.is_empty()) else { return Ok(None) };
    let cursor = BASE64_URL_SAFE_NO_PAD.decode(after).ok().and_then(|bytes| parse(&bytes));
    cursor.map(Some).ok_or_else(|| Error::invalid("`after` must be the `next` of an earlier page"))
}

fn encoded_rest(uri: &Uri) -> &str {
    uri.path().splitn(4, '/').nth(3).unwrap_or_default()
}

//! Reading URLs. axum's extractors refuse paths that are not UTF-8, and not in our error's form.

use http::Uri;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use trunkline_model::{Revision, RevisionName, Seq};
use trunkline_protocol::{Error, Freshness, Result};
use trunkline_repo::Repo;

pub(super) fn query<T: DeserializeOwned>(uri: &Uri) -> Result<T> {
    serde_urlencoded::from_str(uri.query().unwrap_or_default())
        .map_err(|cause| Error::invalid(format!("the query is malformed: {cause}")))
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
    let rest = encoded_rest(uri);
    let (name, path) = rest.split_once('/').unwrap_or((rest, ""));
    let name: RevisionName = percent_decode_str(name).decode_utf8_lossy().parse()?;
    let revision = name.resolve(repo.head(Seq::ZERO, Freshness::Confirmed)).await?;
    Ok((revision, percent_decode_str(path).collect()))
}

fn encoded_rest(uri: &Uri) -> &str {
    uri.path().splitn(4, '/').nth(3).unwrap_or_default()
}

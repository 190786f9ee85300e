//! Reading URLs. axum's extractors refuse paths that are not UTF-8, and not in our error's form.

use http::Uri;
use percent_encoding::percent_decode_str;
use serde::de::DeserializeOwned;
use trunkline_model::Seq;
use trunkline_protocol::{Error, Result};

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

/// The two parts of `/v1/ROUTE/{seq}/{path}`, the second decoded.
pub(super) fn seq_and_path(uri: &Uri) -> Result<(Seq, Vec<u8>)> {
    let rest = encoded_rest(uri);
    let (seq, path) = rest.split_once('/').unwrap_or((rest, ""));
    let seq = seq.parse().map_err(|_| Error::invalid(format!("{seq:?} is not a trunk number")))?;
    Ok((seq, percent_decode_str(path).collect()))
}

fn encoded_rest(uri: &Uri) -> &str {
    uri.path().splitn(4, '/').nth(3).unwrap_or_default()
}

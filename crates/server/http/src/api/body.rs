//! What the JSON bodies of several calls have in common.

use serde::de::DeserializeOwned;
use trunkline_model::RetryId;
use trunkline_protocol::{Error, Result, new_retry_id};

use super::strict_json::Object;

/// An empty body stands for `{}`.
pub(super) fn parse<T: DeserializeOwned>(body: &[u8]) -> Result<T> {
    let parsed = serde_json::from_slice(if body.is_empty() { b"{}" } else { body });
    parsed.map(|Object(fields)| fields).map_err(|cause| {
        Error::invalid(format!("the body is malformed: {:.1000}", cause.to_string()))
    })
}

pub(super) fn retry_id(given: Option<String>) -> RetryId {
    given.map_or_else(new_retry_id, RetryId::of)
}

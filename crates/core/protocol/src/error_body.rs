//! The JSON form of an error, which is the same over HTTP and on the command line.

use base64::prelude::{BASE64_STANDARD, Engine};
use serde::{Deserialize, Serialize};
use trunkline_model::{RepoPath, Seq};

use crate::{Error, ErrorCode, Need, Needs};

/// A refusal or a failure.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct ErrorBody {
    /// For programs.
    pub error: ErrorCode,
    /// For people.
    pub message: String,
    /// Whether the same request may succeed later.
    pub retryable: bool,
    /// Of a conflict: the paths of the change that conflict. Of `stale`: the paths that changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub paths: Option<Vec<String>>,
    /// Of a conflict: the conflicting paths that are not UTF-8.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub paths_base64: Vec<String>,
    /// The newest land that touched each of `paths`, then each of `paths_base64`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub touched_by: Vec<u64>,
    /// The number that a reused change id landed as; or, with no quorum, the newest readable one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub seq: Option<u64>,
    /// Of `policy`: what the change needs.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs: Option<Vec<Need>>,
    /// Of `unavailable`: the request did a part of its work, and continues when it is sent again.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub made_progress: Option<bool>,
    /// Of `unavailable`: the blob store cannot confirm contents that the change names without sending them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub needs_contents: Option<bool>,
    /// Of `unavailable`, for a working copy's land that was held up: the replica's time since the Unix epoch.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clock_s: Option<u32>,
    /// Of a used upload quota: the seconds until it has refilled enough for the request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_s: Option<u32>,
}

impl From<&Error> for ErrorBody {
    fn from(error: &Error) -> Self {
        let (text, binary): (Vec<_>, Vec<_>) =
            error.paths.iter().enumerate().partition(|(_, path)| path.as_str().is_some());
        let touched_by = text.iter().chain(&binary).filter_map(|(at, _)| error.touched_by.get(*at));
        ErrorBody {
            error: error.code,
            message: error.message.clone(),
            retryable: error.is_retryable(),
            paths: (error.code == ErrorCode::Conflict || !text.is_empty())
                .then(|| text.iter().map(|(_, path)| path.to_string()).collect()),
            paths_base64: (binary.iter())
                .map(|(_, path)| BASE64_STANDARD.encode(path.as_bytes()))
                .collect(),
            touched_by: touched_by.map(|seq| seq.number()).collect(),
            seq: error.seq.map(|seq| seq.number()),
            needs: error.needs.as_ref().map(|needs| needs.0.clone()),
            made_progress: error.made_progress,
            needs_contents: error.needs_contents,
            clock_s: error.clock_s.map(u32::from),
            retry_after_s: error.retry_after_s,
        }
    }
}

impl From<ErrorBody> for Error {
    fn from(body: ErrorBody) -> Self {
        let text = body.paths.into_iter().flatten().map(String::into_bytes);
        let binary = body.paths_base64.iter().filter_map(|path| BASE64_STANDARD.decode(path).ok());
        Error {
            made_progress: body.made_progress,
            needs_contents: body.needs_contents,
            clock_s: body.clock_s.and_then(std::num::NonZeroU32::new),
            retry_after_s: body.retry_after_s,
            code: body.error.as_received(body.retryable),
            message: body.message,
            paths: text.chain(binary).filter_map(|path| RepoPath::new(path).ok()).collect(),
            touched_by: body.touched_by.into_iter().map(Seq).collect(),
            seq: body.seq.map(Seq),
            needs: body.needs.map(|needs| Box::new(Needs(needs))),
        }
    }
}

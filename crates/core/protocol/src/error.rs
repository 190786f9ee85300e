//! The one error that crosses the network, and its codes.

use std::convert::Infallible;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use trunkline_admission::Refusal;
use trunkline_model::{
    ContentId, InvalidChanges, InvalidId, InvalidPath, InvalidRefName, InvalidRevision, RepoPath,
    Seq, WrongContent, encode_as,
};

use crate::Need;

/// The result of asking a node.
pub type Result<T, E = Error> = std::result::Result<T, E>;

/// What kind of failure it was. Scripts rely on these names.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The request is malformed, or does not fit the files at the head.
    Invalid,
    /// The token is missing, forged, expired or revoked.
    Unauthenticated,
    /// The token does not allow this.
    Forbidden,
    /// There is no such file, folder, object or change.
    NotFound,
    /// A land after the base touched the same paths.
    Conflict,
    /// The change id has landed with other file changes.
    ChangeIdReused,
    /// The caller's numbers belong to another history.
    WrongTrunk,
    /// The request is over a size limit, or over the upload quota.
    TooLarge,
    /// A queue is full. Send the same request again.
    Overloaded,
    /// The node cannot answer now. A land may or may not have happened: send it again.
    Unavailable,
    /// The caller or the node is too old for this request. Upgrade the older one.
    Unsupported,
    /// Something that the request relies on has changed: a path that it asserts to be unchanged,
    /// or the newest version of a draft.
    Stale,
    /// The change does not meet the policy of its folders.
    Policy,
    /// The draft has expired.
    Expired,
    /// The draft has landed, so it can no longer change.
    Landed,
    /// An administrator has purged the content.
    Purged,
    /// A refusal whose code comes from a newer version of Trunkline. Its message still applies.
    #[serde(other)]
    Unknown,
}

/// The number of a code on the wire is its position in this list, so add new codes at the end.
const CODES: [ErrorCode; 17] = {
    use ErrorCode::*;
    [
        Unknown,
        Invalid,
        Unauthenticated,
        Forbidden,
        NotFound,
        Conflict,
        ChangeIdReused,
        WrongTrunk,
        TooLarge,
        Overloaded,
        Unavailable,
        Unsupported,
        Stale,
        Policy,
        Expired,
        Landed,
        Purged,
    ]
};

// A code travels with its retryability, which tells an older reader how to treat a new code.
encode_as!(
    ErrorCode,
    |code| (
        CODES.iter().position(|it| it == code).expect("every code is listed"),
        code.is_retryable()
    ),
    |sent: (usize, bool)| {
        let code = CODES.get(sent.0).copied().unwrap_or(ErrorCode::Unknown);
        Ok::<_, Infallible>(code.as_received(sent.1))
    }
);

impl ErrorCode {
    /// Whether the same request may succeed later.
    pub fn is_retryable(self) -> bool {
        matches!(self, ErrorCode::Overloaded | ErrorCode::Unavailable)
    }

    /// The code to act on, given whether the sender called the error retryable.
    pub(crate) fn as_received(self, is_retryable: bool) -> Self {
        if self == ErrorCode::Unknown && is_retryable { ErrorCode::Unavailable } else { self }
    }

    /// The HTTP status that carries it.
    pub fn http_status(self) -> u16 {
        match self {
            ErrorCode::Invalid | ErrorCode::Unsupported | ErrorCode::Unknown => 400,
            ErrorCode::Unauthenticated => 401,
            ErrorCode::Forbidden => 403,
            ErrorCode::NotFound => 404,
            ErrorCode::Conflict
            | ErrorCode::ChangeIdReused
            | ErrorCode::WrongTrunk
            | ErrorCode::Stale
            | ErrorCode::Policy
            | ErrorCode::Landed => 409,
            ErrorCode::Expired | ErrorCode::Purged => 410,
            ErrorCode::TooLarge => 413,
            ErrorCode::Overloaded => 429,
            ErrorCode::Unavailable => 503,
        }
    }
}

/// Part of a message that commands recognize.
const NAMED_BY_TRUNK: &str = "although the trunk names it";
/// Likewise.
const LOST_BY_STORE: &str = "the blob store has lost or damaged it";

/// A refusal or a failure.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error, Encode, Decode)]
#[error("{message}")]
pub struct Error {
    /// For programs.
    #[n(0)]
    pub code: ErrorCode,
    /// For people: what failed and what to do next.
    #[n(1)]
    pub message: String,
    /// Of a conflict: every path of the change that conflicts, and no other. Of `stale`: the
    /// asserted paths that have changed.
    #[n(2)]
    pub paths: Vec<RepoPath>,
    /// Of a conflict: for each of `paths`, the newest land that touched it.
    #[n(3)]
    pub touched_by: Vec<Seq>,
    /// The number that a reused change id landed as; or, with no quorum, the newest readable one.
    #[n(4)]
    pub seq: Option<Seq>,
    /// Of a refusal by the policy: what the change needs. It is boxed to keep every result small.
    #[n(5)]
    pub needs: Option<Box<Needs>>,
    /// Set if the request takes too long for one attempt, and this attempt has done a part of the work.
    /// The next attempt continues from there, so the caller should not give up.
    #[n(9)]
    pub made_progress: Option<bool>,
    /// Of a used upload quota or a very costly stack: how long this node will go on refusing it.
    #[n(10)]
    pub retry_after_s: Option<u32>,
    /// Set if a land can go on without the blob store once it sends all the contents that it names.
    #[n(11)]
    pub needs_contents: Option<bool>,
    /// Of a land that has arrived outside its window: the replica's time, since the Unix epoch.
    #[n(12)]
    pub clock_s: Option<std::num::NonZeroU32>,
}

/// All that keeps a change from landing.
#[derive(Debug, Clone, PartialEq, Eq, Encode, Decode)]
pub struct Needs(#[n(0)] pub Vec<Need>);

impl Error {
    /// An error with no details beyond its message.
    pub fn new(code: ErrorCode, message: impl Into<String>) -> Self {
        Error {
            code,
            message: message.into(),
            paths: Vec::new(),
            touched_by: Vec::new(),
            seq: None,
            needs: None,
            made_progress: None,
            needs_contents: None,
            clock_s: None,
            retry_after_s: None,
        }
    }

    /// See [`ErrorCode::Invalid`].
    pub fn invalid(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::Invalid, message)
    }

    /// See [`ErrorCode::Unauthenticated`].
    pub fn unauthenticated(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::Unauthenticated, message)
    }

    /// See [`ErrorCode::Forbidden`].
    pub fn forbidden(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::Forbidden, message)
    }

    /// See [`ErrorCode::TooLarge`].
    pub fn too_large(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::TooLarge, message)
    }

    /// See [`ErrorCode::NotFound`].
    pub fn not_found(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::NotFound, message)
    }

    /// See [`ErrorCode::Overloaded`].
    pub fn overloaded(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::Overloaded, message)
    }

    /// See [`ErrorCode::Unavailable`].
    pub fn unavailable(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::Unavailable, message)
    }

    /// See [`ErrorCode::Unsupported`].
    pub fn unsupported(message: impl Into<String>) -> Self {
        Error::new(ErrorCode::Unsupported, message)
    }

    /// Adapts the failure to fetch an object that the trunk names. Such an object exists, so a store
    /// that lacks it is damaged or incomplete, and "not found" would deny that a file exists.
    #[must_use]
    pub fn of_landed_object(self) -> Self {
        if self.code != ErrorCode::NotFound {
            return self;
        }
        Error::unavailable(format!(
            "{self}, {NAMED_BY_TRUNK}; try again, and if this lasts, have an operator run \
             `trunkline verify`"
        ))
    }

    /// Whether this comes from [`Self::of_landed_object`]: the cluster has answered, and lacks the object.
    pub fn is_missing_object(&self) -> bool {
        self.code == ErrorCode::Unavailable && self.message.contains(NAMED_BY_TRUNK)
    }

    /// A change names a stored content of which the blob store has no intact copy. Like a read of
    /// that content, the change can succeed once the content has been repaired.
    pub fn lost_content(content: ContentId) -> Self {
        Error::unavailable(format!(
            "the content {content} was not sent with the change, and {LOST_BY_STORE}; try again, \
             and if this lasts, land a copy of the file with `--upload-all`"
        ))
    }

    /// Whether this comes from [`Self::lost_content`].
    pub fn is_lost_content(&self) -> bool {
        self.code == ErrorCode::Unavailable && self.message.contains(LOST_BY_STORE)
    }

    /// Whether a retryable error blames the blob store.
    pub fn is_about_blob_store(&self) -> bool {
        self.is_retryable() && self.message.contains("blob store")
    }

    /// Whether the request may succeed once the identity provider has answered.
    pub fn is_about_identity_provider(&self) -> bool {
        self.is_retryable() && self.message.contains("identity provider")
    }

    /// A read names a purged object.
    pub fn purged(id: impl std::fmt::Display) -> Self {
        let message =
            format!("an administrator has purged the content {id}; read another revision");
        Error::new(ErrorCode::Purged, message)
    }

    /// The error for an abbreviation that fits more than one Git id.
    pub fn ambiguous_git_id(digits: &str) -> Self {
        Self::invalid(format!("several Git ids start with {digits}; give more digits"))
    }

    /// The caller builds on a land that this trunk does not have.
    pub fn lost_base(base: Seq) -> Self {
        let message = format!(
            "this working copy is based on a land {base} that the trunk has lost; your files are \
             as you left them: run `trunkline pull --reattach`"
        );
        Error::new(ErrorCode::WrongTrunk, message)
    }

    /// A conflict on these paths, each with the newest land that touched it.
    pub fn conflict(conflicts: impl IntoIterator<Item = (RepoPath, Seq)>) -> Self {
        let (paths, touched_by) = conflicts.into_iter().unzip();
        let message = "lands after the base touched the same paths; pull, then land again";
        Error { paths, touched_by, ..Error::new(ErrorCode::Conflict, message) }
    }

    /// A refusal by the policy. `advice` says how to go on, and the needs follow it in the message.
    pub fn policy(advice: &str, needs: Vec<Need>) -> Self {
        let lines: String = needs.iter().map(|need| format!("\n- {}", need.message)).collect();
        Error {
            needs: Some(Box::new(Needs(needs))),
            ..Error::new(ErrorCode::Policy, format!("{advice}:{lines}"))
        }
    }

    /// Adds the number that the error is about.
    #[must_use]
    pub fn with_seq(self, seq: Seq) -> Self {
        Error { seq: Some(seq), ..self }
    }

    /// Whether the same request may succeed later.
    pub fn is_retryable(&self) -> bool {
        self.code.is_retryable()
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        let code = match refusal {
            Refusal::ShareUsed(..) | Refusal::TotalMemoryUsed => ErrorCode::Overloaded,
            Refusal::TooLarge { .. } | Refusal::AboveQuota { .. } => ErrorCode::TooLarge,
            Refusal::QuotaUsed { wait_s, .. } => {
                return Error {
                    retry_after_s: Some(wait_s),
                    ..Error::overloaded(refusal.to_string())
                };
            }
            Refusal::Cancelled => ErrorCode::Unavailable,
        };
        Error::new(code, refusal.to_string())
    }
}

macro_rules! invalid_from {
    ($($cause:ty),*) => {$(
        impl From<$cause> for Error {
            fn from(cause: $cause) -> Self {
                Error::invalid(cause.to_string())
            }
        }
    )*};
}

invalid_from!(
    InvalidChanges,
    InvalidId,
    InvalidPath,
    InvalidRefName,
    InvalidRevision,
    WrongContent
);

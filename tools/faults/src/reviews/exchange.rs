//! The requests of a run with drafts and their answers, as they are sent and as they are recorded.

use std::collections::BTreeMap;
use std::fmt;

use reqwest::Method;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::api::parse;
use crate::change::{Content, Digest, digest};
use crate::record::Answer;

/// The name of the administrator's token.
pub const ADMINISTRATOR: &str = "root";

/// The person behind a token. The token `ada-agent` is made with `--for ada`.
pub fn person(name: &str) -> &str {
    name.strip_suffix("-agent").unwrap_or(name)
}

/// One attempt at a request.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Exchange {
    /// The name on the token.
    pub by: String,
    /// What was asked.
    pub request: Request,
    /// What came back.
    pub answer: Answer<Reply>,
}

/// The content of a file.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Body {
    /// A few lines, or a policy.
    Text(String),
    /// A content that is too long for the record.
    Generated(Content),
}

impl Body {
    /// The file's bytes.
    pub fn text(&self) -> String {
        match self {
            Self::Text(text) => text.clone(),
            Self::Generated(content) => content.text(),
        }
    }

    /// The file's length in bytes.
    pub fn size(&self) -> u64 {
        match self {
            Self::Text(text) => text.len() as u64,
            Self::Generated(content) => content.size.into(),
        }
    }
}

/// The new content of each path, or `None` to delete it.
pub type Files = BTreeMap<String, Option<Body>>;

/// `N`, `d7` or `N+d7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the variants are the three forms")]
pub enum Revision {
    Trunk(u64),
    Version(u64),
    Over(u64, u64),
}

impl fmt::Display for Revision {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Trunk(seq) => write!(f, "{seq}"),
            Self::Version(version) => write!(f, "d{version}"),
            Self::Over(seq, version) => write!(f, "{seq}+d{version}"),
        }
    }
}

/// A request. A `tag` is unique in the run. It serves as the retry id, and it goes into the message,
/// comment or link, so that the checker can find the request's event in the feed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub enum Request {
    /// A land without a draft.
    Land { id: String, base: u64, files: Files, unchanged: Vec<String>, overrides: bool },
    /// A new version.
    Save {
        id: String,
        tag: String,
        base: u64,
        parent: Option<u64>,
        replaces: Option<u64>,
        files: Files,
    },
    /// A comment, and perhaps a vote.
    Review { id: String, tag: String, version: u64, vote: Option<String> },
    /// The result of a check.
    Check { id: String, tag: String, name: String, version: u64, passed: bool },
    /// A rebase by the server.
    Rebase { id: String, tag: String },
    /// A submit.
    Submit { id: String, tag: String, version: Option<u64>, wait: bool, overrides: bool },
    /// `GET /v1/draft`.
    Show { id: String },
    /// `GET /v1/changeset`.
    Changeset { seq: u64 },
    /// `GET /v1/file`.
    File { at: Revision, path: String },
    /// A stretch of the feed of drafts.
    Feed { from: u64 },
    /// `token revoke`. The reply is a fresh head that was read afterwards.
    Revoke { name: String },
}

/// A successful answer.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    /// A trunk number, or the number of a saved version.
    Number(u64),
    /// A submit waits.
    Waiting,
    /// A draft.
    Draft(Draft),
    /// A land.
    Changeset(Changeset),
    /// The digest of a file, and its text if that is short. The text is not recorded.
    File(Digest, #[serde(skip)] String),
    /// Events in the order of their arrival.
    Events(Vec<FeedEvent>),
}

/// The part of a draft that the clients and the checker use.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct Draft {
    pub versions: Vec<Version>,
    pub needs: Vec<Need>,
    pub seq: Option<u64>,
    pub waiting: Option<Value>,
    pub events: Vec<EventNumber>,
}

/// An event of which only the number is kept.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct EventNumber {
    /// The event's place in the feed.
    pub event: u64,
}

/// A version without its files.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct Version {
    pub version: VersionName,
    pub base: u64,
    pub parent: Option<VersionName>,
    pub message: String,
}

/// A version's number, which is sent as `d7`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct VersionName(pub u64);

impl TryFrom<String> for VersionName {
    type Error = std::num::ParseIntError;

    fn try_from(name: String) -> Result<Self, Self::Error> {
        name.trim_start_matches('d').parse().map(Self)
    }
}

impl From<VersionName> for String {
    fn from(name: VersionName) -> Self {
        format!("d{}", name.0)
    }
}

/// Something that a change lacks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct Need {
    pub kind: String,
    pub id: String,
    pub who: Vec<String>,
    pub check: Option<String>,
}

/// A land as the trunk shows it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct Changeset {
    pub change_id: String,
    pub landed_by: String,
    #[serde(rename = "override")]
    pub override_reason: Option<String>,
    pub changes: Vec<ChangedPath>,
}

/// A path of a changeset. A deleted file has no size.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct ChangedPath {
    pub path: String,
    pub size: Option<u64>,
}

/// One event of the feed of drafts.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[expect(missing_docs, reason = "the fields are those of the HTTP API")]
pub struct FeedEvent {
    pub event: u64,
    pub id: String,
    pub version: VersionName,
    pub by: String,
    pub kind: String,
    pub vote: Option<String>,
    #[serde(alias = "link")]
    pub text: Option<String>,
    pub name: Option<String>,
    pub passed: Option<bool>,
    pub seq: Option<u64>,
}

/// What a check's link has before the tag.
pub const LINK_PREFIX: &str = "https://ci.example/";

impl Request {
    /// The request's name in reports.
    pub fn kind(&self) -> &str {
        match self {
            Self::Land { unchanged, .. } if !unchanged.is_empty() => "land with unchanged",
            Self::Land { .. } => "direct land",
            Self::Save { .. } => "save",
            Self::Review { vote, .. } => vote.as_deref().unwrap_or("comment"),
            Self::Check { passed: true, .. } => "passed check",
            Self::Check { .. } => "failed check",
            Self::Rebase { .. } => "rebase",
            Self::Submit { wait: true, .. } => "waiting submit",
            Self::Submit { .. } => "submit",
            Self::Show { .. } => "draft",
            Self::Changeset { .. } => "changeset",
            Self::File { at: Revision::Trunk(_), .. } => "file at N",
            Self::File { at: Revision::Version(_), .. } => "file at d7",
            Self::File { .. } => "file at N+d7",
            Self::Feed { .. } => "feed of drafts",
            Self::Revoke { .. } => "revoke",
        }
    }

    /// The errors that may settle the request.
    pub fn final_codes(&self) -> &'static [&'static str] {
        match self {
            Self::Land { .. } => &["conflict", "stale", "policy"],
            Self::Save { .. } => &["landed", "expired", "stale"],
            Self::Review { .. } => &["landed", "expired"],
            Self::Check { .. } => &["landed", "expired", "forbidden"],
            Self::Rebase { .. } => &["landed", "expired", "conflict", "stale"],
            Self::Submit { .. } => &["policy", "conflict", "stale", "expired", "unauthenticated"],
            Self::Show { .. } => &["expired"],
            Self::File { .. } => &["not_found", "conflict", "expired"],
            Self::Changeset { .. } | Self::Feed { .. } | Self::Revoke { .. } => &[],
        }
    }

    /// The draft or land that the request changes, and what all attempts at the request share.
    pub fn id_and_tag(&self) -> Option<(&str, &str)> {
        match self {
            Self::Land { id, .. } => Some((id, id)),
            Self::Save { id, tag, .. }
            | Self::Review { id, tag, .. }
            | Self::Check { id, tag, .. }
            | Self::Rebase { id, tag }
            | Self::Submit { id, tag, .. } => Some((id, tag)),
            _ => None,
        }
    }

    /// The method, the path after `/v1/`, and the body.
    pub fn http(&self) -> (Method, String, Value) {
        let name = |version: &Option<u64>| version.map(VersionName);
        let reason = |overrides: &bool| overrides.then_some("An emergency");
        let post = |id, action, body| (Method::POST, format!("draft/{id}/{action}"), body);
        let get = |path| (Method::GET, path, Value::Null);
        match self {
            Self::Land { id, base, files, unchanged, overrides } => {
                let body = json!({"change_id": id, "base": base, "message": id, "changes": changes(files),
                    "unchanged": unchanged, "override": reason(overrides)});
                (Method::POST, "land".into(), body)
            }
            Self::Save { id, tag, base, parent, replaces, files } => {
                let body = json!({"retry_id": tag, "message": tag, "base": base, "parent": name(parent),
                    "replaces": name(replaces), "changes": changes(files)});
                (Method::PUT, format!("draft/{id}"), body)
            }
            Self::Review { id, tag, version, vote } => {
                let version = VersionName(*version);
                post(
                    id,
                    "review",
                    json!({"retry_id": tag, "message": tag, "version": version, "vote": vote}),
                )
            }
            Self::Check { id, tag, name, version, passed } => {
                let body = json!({"retry_id": tag, "link": format!("{LINK_PREFIX}{tag}"), "name": name,
                    "at": VersionName(*version), "passed": passed});
                post(id, "check", body)
            }
            Self::Rebase { id, tag } => post(id, "rebase", json!({"retry_id": tag})),
            Self::Submit { id, tag, version, wait, overrides } => {
                let body = json!({"retry_id": tag, "version": name(version), "wait": wait,
                    "override": reason(overrides)});
                post(id, "submit", body)
            }
            Self::Show { id } => get(format!("draft/{id}")),
            Self::Changeset { seq } => get(format!("changeset/{seq}")),
            Self::File { at, path } => get(format!("file/{at}/{path}")),
            Self::Feed { from } => get(format!("drafts/watch?from={from}")),
            Self::Revoke { .. } => unreachable!("a command revokes tokens"),
        }
    }

    /// Reads the body of a successful answer.
    pub fn reply(&self, body: &[u8]) -> Answer<Reply> {
        #[derive(Deserialize)]
        struct Numbers {
            seq: Option<u64>,
            version: Option<VersionName>,
        }
        match self {
            Self::Land { .. } | Self::Save { .. } | Self::Submit { .. } => {
                let Numbers { seq, version } = parse(body)?;
                Ok(seq.or(version.map(|name| name.0)).map_or(Reply::Waiting, Reply::Number))
            }
            Self::Changeset { .. } => parse(body).map(Reply::Changeset),
            Self::File { .. } => {
                let short = if body.len() < 1000 { body } else { &[] };
                Ok(Reply::File(digest(body), String::from_utf8_lossy(short).into()))
            }
            _ => parse(body).map(Reply::Draft),
        }
    }
}

fn changes(files: &Files) -> Value {
    let change = |(path, body): (&String, &Option<Body>)| match body {
        Some(body) => json!({"path": path, "text": body.text()}),
        None => json!({"path": path, "delete": true}),
    };
    files.iter().map(change).collect()
}

//! Flags and arguments that several commands share.

use clap::builder::{OsStringValueParser, TypedValueParser};
use trunkline_client::Client;
use trunkline_model::{RepoPath, Revision, RevisionName, Seq};
use trunkline_protocol::Freshness;

use crate::error::Result;

/// Which trunk number to read history from.
#[derive(clap::Args)]
pub struct At {
    /// Read this trunk number [default: head]
    #[arg(long, value_name = "N", value_parser = trunk_number)]
    at: Option<RevisionName>,
}

impl At {
    /// Whether the user has named what to read.
    pub fn is_given(&self) -> bool {
        self.at.is_some()
    }

    /// The number given, or a head that covers every land acknowledged so far.
    pub async fn resolve(&self, client: &Client) -> Result<Seq> {
        resolve_number(self.at.unwrap_or_default(), client).await
    }
}

/// Parses a trunk number or `head`.
pub fn trunk_number(text: &str) -> Result<RevisionName, &'static str> {
    match text.parse() {
        Ok(name @ (RevisionName::Head(None) | RevisionName::Fixed(Revision::Trunk(_)))) => Ok(name),
        Ok(_) => Err("only the trunk has a history; write a trunk number or `head`"),
        Err(_) => Err("write a trunk number or `head`"),
    }
}

/// Which revision to read files from.
#[derive(clap::Args)]
pub struct AtRevision {
    /// Read this revision: a trunk number, a draft's version such as `d7`, or both as in `41+d7`
    /// and `head+d7` [default: head]
    #[arg(long, value_name = "REV")]
    pub at: Option<RevisionName>,
}

/// The revision that a name stands for. `head` covers every land acknowledged so far.
pub async fn resolve(name: Option<RevisionName>, client: &Client) -> Result<Revision> {
    Ok(name.unwrap_or_default().resolve(client.head(Freshness::Confirmed)).await?)
}

/// The trunk number that a name from [`trunk_number`] stands for.
pub async fn resolve_number(name: RevisionName, client: &Client) -> Result<Seq> {
    Ok(resolve(Some(name), client).await?.trunk_seq())
}

/// Parses a file or folder, from the root of the repository. It need not be UTF-8.
pub fn repo_path() -> impl TypedValueParser<Value = RepoPath> {
    OsStringValueParser::new().try_map(|path| RepoPath::file_or_folder(path.as_encoded_bytes()))
}

//! Flags and arguments that several commands share.

use clap::builder::{OsStringValueParser, TypedValueParser};
use trunkline_client::Client;
use trunkline_model::{RepoPath, Seq};
use trunkline_protocol::Freshness;

use crate::error::Result;

/// Which number to read.
#[derive(clap::Args)]
pub struct At {
    /// Read this trunk number [default: the head]
    #[arg(long, value_name = "N")]
    at: Option<Seq>,
}

impl At {
    /// Whether the user has named what to read.
    pub fn is_given(&self) -> bool {
        self.at.is_some()
    }

    /// The number given, or a head that covers every land acknowledged so far.
    pub async fn resolve(&self, client: &Client) -> Result<Seq> {
        match self.at {
            Some(seq) => Ok(seq),
            None => Ok(client.head(Freshness::Confirmed).await?),
        }
    }
}

/// Parses a file or folder, from the root of the repository. It need not be UTF-8.
pub fn repo_path() -> impl TypedValueParser<Value = RepoPath> {
    OsStringValueParser::new().try_map(|path| RepoPath::file_or_folder(path.as_encoded_bytes()))
}

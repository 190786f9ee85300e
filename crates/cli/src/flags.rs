//! Flags and arguments that several commands share.

use clap::builder::{OsStringValueParser, TypedValueParser};
use trunkline_client::Client;
use trunkline_model::{RepoPath, Revision, RevisionName, Seq};

use crate::context::Context;
use crate::error::Result;
use crate::working_copy::current_root;

/// Which trunk number to read history from.
#[derive(clap::Args)]
pub struct At {
    /// Read this trunk number, tag, branch or `BRANCH@K` [default: head]
    #[arg(long, value_name = "N", value_parser = landed_revision)]
    at: Option<RevisionName>,
}

impl At {
    /// Whether the user has named what to read.
    pub fn is_given(&self) -> bool {
        self.at.is_some()
    }

    /// The number given, or a head that covers every land acknowledged so far.
    pub async fn resolve(&self, client: &Client) -> Result<Seq> {
        resolve_number(self.at.clone().unwrap_or_default(), client).await
    }
}

/// Parses a revision that is no draft.
pub fn landed_revision(text: &str) -> Result<RevisionName, &'static str> {
    match text.parse() {
        Ok(
            name @ (RevisionName::Head(None)
            | RevisionName::Fixed(Revision::Trunk(_))
            | RevisionName::Named(_, _, None)),
        ) => Ok(name),
        Ok(_) => Err("a draft has not landed; write a trunk number, `head`, a branch or a tag"),
        Err(_) => Err("write a trunk number, `head`, a tag, a branch or `BRANCH@2`"),
    }
}

/// Which revision to read files from.
#[derive(clap::Args)]
pub struct AtRevision {
    /// Read this revision: a trunk number, a tag, a branch, `BRANCH@K`, a draft's version such as `d7`,
    /// a version over any of those as in `41+d7` and `head+d7`, or a candidate of the queue such as `c12` [default: head]
    #[arg(long, value_name = "REV")]
    pub at: Option<RevisionName>,
}

impl AtRevision {
    /// The revision for the node cache, which resolves `head` but knows no branch or tag by its name.
    pub fn without_names(self, context: &Context) -> Result<Option<RevisionName>> {
        Ok(match self.at {
            Some(name @ RevisionName::Named(..)) => {
                // The runtime's threads must leave the signals to a checkout, which undoes its work first.
                let client = context.client()?;
                let resolved =
                    trunkline_daemon::without_signals(|| context.block_on(client.resolve(name)));
                Some(RevisionName::Fixed(resolved?))
            }
            other => other,
        })
    }
}

/// The revision that a name stands for. `head` covers every land acknowledged so far.
///
/// No name means the head of the current working copy's branch, or else of the trunk.
pub async fn resolve(name: Option<RevisionName>, client: &Client) -> Result<Revision> {
    let own_branch = || {
        let origin = trunkline_working_copy::origin(current_root().ok()?).ok()?;
        Some(RevisionName::Named(origin.branch?, None, None))
    };
    Ok(client.resolve(name.or_else(own_branch).unwrap_or_default()).await?)
}

/// The number that a name from [`landed_revision`] stands for.
pub async fn resolve_number(name: RevisionName, client: &Client) -> Result<Seq> {
    Ok(resolve(Some(name), client).await?.trunk_seq())
}

/// Parses a file or folder, from the root of the repository. It need not be UTF-8.
pub fn repo_path() -> impl TypedValueParser<Value = RepoPath> {
    OsStringValueParser::new().try_map(|path| RepoPath::file_or_folder(path.as_encoded_bytes()))
}

/// Like [`repo_path`], for a path that limits something. An unset variable in a script gives an empty
/// path, which would lift the limit.
pub fn limiting_path() -> impl TypedValueParser<Value = RepoPath> {
    repo_path().try_map(|path| match path.is_root() {
        true => Err("the path is empty; name a file or folder, or leave the flag out"),
        false => Ok(path),
    })
}

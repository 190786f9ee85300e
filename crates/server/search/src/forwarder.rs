//! Passes searches from the address that users know to the search nodes.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;

use async_trait::async_trait;
use parking_lot::Mutex;
use rand::seq::IndexedRandom;
use trunkline_auth::ListenConfig;
use trunkline_client::{Client, Config, FALLBACK_PREFIX, bare_url};
use trunkline_protocol::{Error, ErrorCode, Result, SearchPage, SearchRequest};
use trunkline_repo::{RequestContext, SearchService};

use crate::limits::FORWARD_RETRY_FOR;

/// The file in a node's folder that lists the search nodes, with one URL on each line. It is read for each
/// search, so that adding a search node restarts no cache.
pub const SEARCH_NODES_FILE: &str = "search-nodes";

/// The [`SearchService`] of a replica, a regional cache or a Git gateway.
pub struct SearchForwarder {
    ca_file: Option<PathBuf>,
    /// The client for the URLs that the file last had.
    connected: Mutex<Option<(Vec<String>, Client)>>,
}

impl SearchForwarder {
    /// It checks search nodes against the authority in the server's TLS files.
    pub fn new(server: &ListenConfig) -> Arc<Self> {
        let ca_file = server.tls.as_ref().map(|tls| tls.ca.clone());
        Arc::new(SearchForwarder { ca_file, connected: Mutex::default() })
    }

    fn client(&self, token: &str) -> Result<Client> {
        let urls = listed_urls();
        let nearest = Vec::from_iter(urls.iter().filter(|url| !url.starts_with(FALLBACK_PREFIX)));
        let first = nearest.choose(&mut rand::rng()).ok_or_else(|| {
            Error::unsupported(
                "this node knows of no search node; an operator can add one with \
                 `trunkline cluster add-search-node`",
            )
        })?;
        let client = match &mut *self.connected.lock() {
            Some((known, client)) if *known == urls => client.clone(),
            outdated => {
                let config = Config::new(&urls.join(","), token);
                let client = Client::new(Config { ca_file: self.ca_file.clone(), ..config })?;
                outdated.insert((urls.clone(), client)).1.clone()
            }
        };
        Ok(client.with_token_of_any_trunk(token)?.preferring(first).relaying(FORWARD_RETRY_FOR))
    }
}

fn listed_urls() -> Vec<String> {
    let text = fs::read_to_string(SEARCH_NODES_FILE).unwrap_or_default();
    text.trim_start_matches('\u{feff}').split_whitespace().map(str::to_owned).collect()
}

#[async_trait]
impl SearchService for SearchForwarder {
    async fn search(&self, context: &RequestContext, request: SearchRequest) -> Result<SearchPage> {
        let answer = self.client(&context.caller().token)?.search(request).await;
        answer.map_err(|error| match error.code {
            ErrorCode::Unavailable => {
                Error::unavailable(format!("no search node can answer now: {error}"))
            }
            _ => error,
        })
    }

    fn node_urls(&self) -> Vec<String> {
        listed_urls().iter().map(|url| bare_url(url).to_owned()).collect()
    }
}

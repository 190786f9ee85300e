//! Hands a search to whatever answers searches for this node.

use async_trait::async_trait;
use trunkline_model::{Mode, PathEntry, RepoPath, Revision};
use trunkline_protocol::{Error, Result, RevisionPosition, SearchPage, SearchRequest};

use crate::{Repo, RequestContext};

/// Answers searches. Only a search node does the work, and the other nodes forward it.
#[async_trait]
pub trait SearchService: Send + Sync + 'static {
    /// One page of a search. The request has its `position`.
    async fn search(&self, context: &RequestContext, request: SearchRequest) -> Result<SearchPage>;

    /// The URLs of the search nodes to which this node forwards.
    fn node_urls(&self) -> Vec<String>;
}

impl Repo {
    /// Fails if a search at `path` would find nothing only because no file or folder is there.
    pub async fn check_searchable(&self, at: Revision, path: &RepoPath) -> Result<()> {
        if path.is_root() {
            return Ok(());
        }
        match self.find(at, path).await? {
            None => Err(Error::not_found(format!("there is no file or folder {path:?}"))),
            Some(PathEntry::File(file)) if file.mode == Mode::Symlink => {
                Err(Error::invalid(format!("{path:?} is a symbolic link; search its target")))
            }
            Some(_) => Ok(()),
        }
    }

    /// One page of the lines that match a pattern. The page stays charged until the request ends.
    pub async fn search(&self, mut request: SearchRequest) -> Result<SearchPage> {
        let no_service = || Error::unsupported("this node does not answer searches");
        let service = self.node.search.as_ref().ok_or_else(no_service)?;
        if request.position.is_none() {
            let view = self.view(request.at).await?;
            let near = if view.seq().is_on_branch() { view.checkpoint().seq } else { view.seq() };
            request.position = Some(RevisionPosition { land: view.id(), near });
        }
        let page = service.search(self.context(), request).await?;
        let lines = page.files.iter().flat_map(|file| &file.lines);
        let bytes = lines.map(|line| size_of_val(line) + line.text.len()).sum();
        let budget = &self.context().budget;
        budget.keep(budget.reserve(bytes).await?);
        Ok(page)
    }
}

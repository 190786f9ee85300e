//! The history of a path, and the rule for following it across renames.

use trunkline_git_format::commit::is_unfinished_import;
use trunkline_model::{PathEntry, RepoPath, Seq};
use trunkline_protocol::{LogRequest, PathRevision, Result};

use crate::Repo;

impl Repo {
    /// The lands that touched a path, newest first, each with what it made of the path.
    ///
    /// The page ends at the newest rename, which is the only item with a [`PathRevision::source`].
    /// The history goes on under that name, from the land before.
    pub async fn path_history(&self, request: LogRequest) -> Result<Vec<PathRevision>> {
        let (path, newest) = (request.path.clone(), request.from);
        let (mut page, _memory) = (Vec::new(), self.reserve_log_page(&request).await?);
        for mut revision in self.service().path_revisions(self.context(), request).await? {
            if !self.is_rename(&path, &revision, newest).await? {
                revision.source = None;
            }
            let is_last = revision.source.is_some();
            page.push(revision);
            if is_last {
                break;
            }
        }
        Ok(page)
    }

    async fn is_rename(
        &self,
        path: &RepoPath,
        revision: &PathRevision,
        newest: Seq,
    ) -> Result<bool> {
        let Some(source) = revision.source.as_ref().filter(|_| revision.file.is_none()) else {
            return Ok(revision.source.is_some());
        };
        // Moving files into a folder that was there already, or out of one that stays, renames no folder.
        let mut land = revision.summary.clone();
        if self.find(Seq(land.seq.0 - 1), path).await?.is_some() {
            return Ok(false);
        }
        // If an imported commit took several lands, the old folder may be gone only after the last.
        while is_unfinished_import(&land.header) && land.seq < newest {
            let request = LogRequest { from: land.seq.next(), path: RepoPath::root(), limit: 1 };
            let Some(next) = self.log(request).await?.pop() else { break };
            land = next;
        }
        Ok(self.find(land.seq, source).await? != Some(PathEntry::Folder))
    }
}

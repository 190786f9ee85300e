//! Finds the land behind a Git commit id.

use std::sync::Arc;

use trunkline_git_format::GitId;
use trunkline_model::Seq;
use trunkline_protocol::{Error, Result};

use crate::line::is_of_layer;
use crate::repository::{Repository, RepositoryName};
use crate::store::Store;
use crate::{GitGateway, Payer};

impl GitGateway {
    /// The land whose commit id starts with these digits, in the trunk's repository or in a folder's
    /// repository that this gateway has served. The id that a commit was pushed with counts too.
    /// Of a commit that has landed more than once, this gives the trunk's land, or else the oldest branch's.
    pub(crate) async fn find_commit(&self, payer: &Payer, digits: &str) -> Result<Option<Seq>> {
        let bounds = [format!("{digits:0<40}"), format!("{digits:f<40}")];
        let [Some(first), Some(last)] = bounds.map(|id| GitId::from_hex(id.as_bytes())) else {
            return Err(Error::invalid("a Git id has at most 40 lowercase hexadecimal digits"));
        };
        let search = |store: &Arc<Store>| {
            let store = store.clone();
            payer.compute(move || {
                let mut commits = store.commits_between(first, last)?;
                // The commit of a draft or a candidate stands for no land.
                commits.retain(|(_, commit)| !is_of_layer(commit.position));
                Ok(commits)
            })
        };
        let search_trunk = async |trunk: Arc<Repository>| {
            trunk.find_old_commits_in(payer, [first, last]).await?;
            search(&trunk.store).await
        };
        let (mut commits, trunk) =
            (search(&self.store).await?, self.trunk_repository.borrow().clone());
        if let Some(trunk) = trunk {
            commits.extend(search_trunk(trunk).await?);
        }
        if commits.iter().all(|(_, commit)| commit.seq.is_on_branch()) {
            let (trunk, catalog) = futures::try_join!(
                self.open_current(payer, &RepositoryName::Trunk),
                self.catalog(payer)
            )?;
            // A branch's commits are derived only when somebody asks for them.
            self.release_refs(payer, &trunk, catalog).await?;
            commits.extend(search_trunk(trunk).await?);
        }
        let Some((id, commit)) = commits.iter().min_by_key(|(_, commit)| commit.seq) else {
            return Ok(None);
        };
        if commits.iter().any(|(other, _)| other != id) {
            return Err(Error::ambiguous_git_id(digits));
        }
        if commit.seq.is_on_branch() {
            return Ok(Some(commit.seq));
        }
        self.trunk.check_landed(&payer.client, commit).await.map(|()| Some(commit.seq))
    }
}

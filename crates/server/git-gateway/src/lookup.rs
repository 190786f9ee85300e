//! Finds the land behind a Git commit id.

use std::collections::BTreeSet;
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
                commits.retain(|commit| !is_of_layer(commit.position));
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
        if commits.is_empty() {
            commits = search_trunk(self.open_current(payer, &RepositoryName::Trunk).await?).await?;
        }
        let lands: BTreeSet<Seq> = commits.iter().map(|commit| commit.seq).collect();
        if lands.len() > 1 {
            return Err(Error::invalid(format!(
                "several Git ids start with {digits}; give more digits"
            )));
        }
        let Some(commit) = commits.first() else { return Ok(None) };
        if commit.seq.is_on_branch() {
            return Ok(Some(commit.seq));
        }
        self.trunk.check_landed(&payer.client, commit).await.map(|()| Some(commit.seq))
    }
}

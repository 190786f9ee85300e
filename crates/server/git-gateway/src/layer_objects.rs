//! Lets every gateway find the draft or the candidate behind a Git id.
//!
//! A gateway derives a layer only when a request names it. The client's next request may reach another
//! gateway, or an emptied one, with nothing but the id. So the replicas record the id before a client gets it.

use std::collections::HashSet;
use std::sync::Arc;

use trunkline_git_format::GitId;
use trunkline_git_format::commit::GitCommit;
use trunkline_git_format::request::Filter;
use trunkline_model::Layer;
use trunkline_protocol::{
    ErrorCode, GitIndexReply, GitIndexRequest, LayerObject, LayerRole, Result, VersionSearch,
};

use crate::heads::answer_about_record;
use crate::layers::marked_version;
use crate::repository::Repository;
use crate::{GitGateway, Payer};

impl GitGateway {
    pub(crate) async fn record_layer_objects(&self, objects: &[LayerObject]) -> Result<()> {
        for objects in objects.chunks(GitIndexRequest::LAYER_OBJECTS_MAX) {
            let request = GitIndexRequest::AddLayerObjects(objects.to_vec());
            answer_about_record(self.client.git_index(request).await)?;
        }
        Ok(())
    }

    /// Records the layers' commits at these positions, and all that a filter may keep back from them.
    pub(crate) async fn record_sent_layers(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        positions: Vec<u64>,
        filter: Filter,
    ) -> Result<()> {
        if positions.is_empty() {
            return Ok(());
        }
        let (repository, budget) = (repository.clone(), payer.budget.clone());
        let list = move || {
            let mut objects = Vec::new();
            for position in positions {
                let commit = repository.commit(position)?;
                let Some(layer) = repository.store.layer_of(&commit)? else { continue };
                let served =
                    |id: GitId| LayerObject { id: id.0, role: LayerRole::ServedCommit, layer };
                objects.push(served(commit.id));
                // A date that comes from the parent does not tell when the version was saved.
                if matches!(layer, Layer::Draft(_))
                    && repository.parent(&commit)?.is_some_and(|parent| parent.time == commit.time)
                    && let Ok(parsed) = GitCommit::parse(&commit.bytes)
                    && marked_version(&parsed).is_none()
                {
                    objects.extend(id_across_rebases(&parsed).map(served));
                }
                if filter != Filter::default() {
                    let parent = repository.parent_tree(&commit)?;
                    let ids = repository.store.objects_added(parent, commit.tree)?;
                    budget.keep(budget.try_reserve(ids.len() * size_of::<LayerObject>())?);
                    let role = LayerRole::TreeOrBlob;
                    objects.extend(ids.into_iter().map(|id| LayerObject { id: id.0, role, layer }));
                }
            }
            Ok(objects)
        };
        self.record_layer_objects(&payer.compute(list).await?).await
    }

    /// Derives the layers that these ids are recorded for.
    pub(crate) async fn derive_layers_of(
        &self,
        payer: &Payer,
        repository: &Arc<Repository>,
        ids: &[GitId],
    ) -> Result<()> {
        let objects = payer.find_layer_objects(ids).await?;
        let layers: HashSet<_> = objects.iter().map(|object| object.layer).collect();
        for layer in layers {
            self.layer_commit(payer, repository, layer, u64::MAX).await?;
        }
        Ok(())
    }
}

/// The hash of the author's name, the author's date and the subject, if that date is in UTC.
pub(crate) fn id_across_rebases(commit: &GitCommit<'_>) -> Option<GitId> {
    let ((name, time), message) = (commit.author_in_utc()?, commit.message());
    let text = format!("{name}\0{}\0{}", time.0, VersionSearch::subject_of(&message));
    blake3::hash(text.as_bytes()).as_bytes().first_chunk().copied().map(GitId)
}

impl Payer {
    pub(crate) async fn find_layer_objects(&self, ids: &[GitId]) -> Result<Vec<LayerObject>> {
        let mut found = Vec::new();
        for ids in ids.chunks(GitIndexRequest::LAYER_OBJECTS_MAX) {
            let request =
                GitIndexRequest::FindLayerObjects(ids.iter().map(|id| id.0.into()).collect());
            found.extend(self.ask_git_index(request).await?.layer_objects.unwrap_or_default());
        }
        Ok(found)
    }

    /// The reply is empty until the whole cluster has been upgraded.
    pub(crate) async fn ask_git_index(&self, request: GitIndexRequest) -> Result<GitIndexReply> {
        match self.client.git_index(request).await {
            Err(error) if error.code == ErrorCode::Unsupported => Ok(GitIndexReply::default()),
            reply => reply,
        }
    }
}

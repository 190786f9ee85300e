//! Lets every gateway find the draft or the candidate behind a Git id.
//!
//! A gateway derives a layer only when a request names it. The client's next request may reach another
//! gateway, or an emptied one, with nothing but the id. So the replicas record the id before a client gets it.

use std::collections::HashSet;
use std::sync::Arc;

use trunkline_git_format::GitId;
use trunkline_git_format::request::Filter;
use trunkline_protocol::{GitIndexRequest, LayerObject, LayerRole, Result};

use crate::heads::answer_about_record;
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
                objects.push(LayerObject { id: commit.id.0, role: LayerRole::ServedCommit, layer });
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
        let mut layers = HashSet::new();
        for ids in ids.chunks(GitIndexRequest::LAYER_OBJECTS_MAX) {
            let request =
                GitIndexRequest::FindLayerObjects(ids.iter().map(|id| id.0.into()).collect());
            let objects = payer.client.git_index(request).await?.layer_objects;
            layers.extend(objects.into_iter().flatten().map(|object| object.layer));
        }
        for layer in layers {
            self.layer_commit(payer, repository, layer, u64::MAX).await?;
        }
        Ok(())
    }
}

//! What all requests share.

use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use trunkline_admission::Admission;
use trunkline_auth::{PublicKey, TokenVerifier};
use trunkline_model::TrunkId;
use trunkline_repo::{RepoFactory, SearchService, Service};

use crate::connection_table::ConnectionTable;

pub(crate) struct App {
    pub(crate) service: Arc<dyn Service>,
    pub(crate) trunk: TrunkId,
    pub(crate) verifier: TokenVerifier,
    pub(crate) admission: Arc<Admission>,
    pub(crate) connections: ConnectionTable,
    pub(crate) repos: Arc<RepoFactory>,
    pub(crate) shutdown: CancellationToken,
}

impl App {
    pub(crate) fn new(
        service: Arc<dyn Service>,
        search: Option<Arc<dyn SearchService>>,
        key: PublicKey,
        admission: Arc<Admission>,
        connections: ConnectionTable,
        shutdown: CancellationToken,
    ) -> Arc<Self> {
        Arc::new(App {
            repos: RepoFactory::new(service.clone(), search, shutdown.clone()),
            service,
            trunk: key.trunk(),
            verifier: TokenVerifier::new(key),
            admission,
            connections,
            shutdown,
        })
    }
}

//! What the gateway says about itself. Every other call of Trunkline's own API is relayed.

use std::sync::Arc;

use trunkline_client::Client;
use trunkline_follower::RelayingNode;
use trunkline_protocol::{Caller, NodeRole, Result, Revocations, Status};

use crate::GitGateway;

impl RelayingNode for GitGateway {
    fn status(&self) -> Status {
        let problem = match self.store.check_has_database() {
            Ok(()) => self.trunk.problem().map(|problem| format!("the trunk's feed ({problem})")),
            Err(_) => Some("room for its database".into()),
        };
        Status {
            name: self.name.clone(),
            role: NodeRole::Git,
            trunk: self.client.trunk(),
            head: self.trunk.head(),
            ready: problem.is_none(),
            region: Vec::new(),
            replicas: Vec::new(),
            waiting_for: problem,
            version: env!("CARGO_PKG_VERSION").into(),
            feature_levels: None,
            git_gateways: None,
            warming: None,
            search_nodes: None,
            unlisted_replicas: None,
            derived_through: None,
        }
    }

    fn revocations(&self) -> Option<Arc<Revocations>> {
        self.trunk.revocations()
    }

    fn upstream(&self, caller: &Caller) -> Result<Client> {
        self.client_for(caller)
    }
}

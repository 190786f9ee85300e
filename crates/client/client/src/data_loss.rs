//! Sends the request to accept a loss of data, which must never be repeated automatically.
//!
//! A replica remembers only within one request which survivors have answered it. A second request
//! would give up a survivor that has failed since the first, so only the operator may send it.

use tokio::time::timeout;
use trunkline_protocol::wire::{StatusCall, Wire};
use trunkline_protocol::{AdminReply, AdminRequest, Error, RequestId, Result};

use crate::Client;
use crate::request::{ATTEMPT_TIMEOUT, EncodedCall};

const ADVICE: &str = "before you run the command again, check with `trunkline cluster status` that \
    there is no leader and that every surviving replica is up, because a new run gives up those \
    that do not answer";

impl Client {
    pub(crate) async fn accept_data_loss(&self) -> Result<AdminReply> {
        // A harmless call finds a node that answers, with the usual retries and failover.
        let status = &EncodedCall::new(&StatusCall, RequestId::current())?;
        let find_node = |node| async move { self.exchange(node, status).await.map(|_| node) };
        let node = self.with_retries(false, find_node).await?;

        let request = EncodedCall::new(&AdminRequest::AcceptDataLoss, RequestId::current())?;
        let exchange = async {
            let response = self.send(node, &request).await.map_err(outcome_unknown)?;
            let body = self.receive(node, response).await.map_err(with_advice)?;
            Wire::decode(body.whole().await.map_err(outcome_unknown)?)
        };
        let too_slow = |_| outcome_unknown(format!("{} does not answer", node.url()));
        timeout(ATTEMPT_TIMEOUT, exchange).await.map_err(too_slow)?
    }
}

/// The error is not retryable, so that no script or forwarding node takes it for a reason to repeat.
fn outcome_unknown(cause: impl std::fmt::Display) -> Error {
    Error::invalid(format!("the loss may or may not have been accepted ({cause}); {ADVICE}"))
}

/// A node that runs out of time answers with a retryable error, although it has begun the work.
fn with_advice(mut error: Error) -> Error {
    if error.is_retryable() {
        error.message = format!("{}; {ADVICE}", error.message);
    }
    error
}

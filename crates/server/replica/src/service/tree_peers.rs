//! Lets replicas copy trees from each other, over the log's connections.

use std::io;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryFutureExt;
use trunkline_consensus::Consensus;
use trunkline_derived::TreePeers;

use super::Replica;

/// The other members of the log.
pub(super) struct OtherReplicas {
    pub(super) log: Consensus,
    pub(super) own_name: String,
}

impl TreePeers for OtherReplicas {
    fn addresses(&self) -> Vec<String> {
        let members = self.log.members().into_iter().map(|status| status.member);
        members.filter(|member| member.name != self.own_name).map(|member| member.address).collect()
    }

    fn ask(
        &self,
        address: String,
        question: Bytes,
    ) -> impl Future<Output = io::Result<Bytes>> + Send {
        self.log.ask(&address, question).map_err(io::Error::other)
    }
}

/// Answers the other replicas' questions, which are about trees unless they are renewals of sign-ins.
pub(super) fn start_answering(replica: &Replica) {
    // The replica owns the log, which would otherwise keep the replica alive.
    let weak = Arc::downgrade(&replica.0);
    replica.log.answer_with(move |question| {
        let replica = weak.upgrade().map(Replica);
        async move {
            let replica = replica.ok_or("the replica has stopped")?;
            let host = replica.sign_in_host();
            if let Some(answer) = trunkline_sign_in::service::answer(&host, &question).await {
                return Ok(answer);
            }
            // Until then, its trees could be of lands that were given up.
            replica.check_ready().map_err(|error| error.message)?;
            let derived = replica.derived.current();
            let answer = replica.state.read(move |live| derived.answer_peer(live, &question));
            answer.await.map_err(|cause| cause.to_string())
        }
    });
}

//! Peers, as `openraft` calls them.

use std::sync::Arc;

use futures::future::BoxFuture;
use futures::stream::BoxStream;
use futures::{FutureExt, Stream, StreamExt};
use openraft::RaftNetworkFactory;
use openraft::alias::SnapshotOf;
use openraft::errors::{RPCError, ReplicationClosed, StreamingError, Unreachable};
use openraft::network::RPCOption;
use openraft::network::v2::RaftNetworkV2;
use openraft::raft::{
    AppendEntriesRequest, AppendResult, SnapshotResponse, TransferLeaderRequest,
    TransferLeaderResponse, VoteRequest, VoteResponse,
};

use super::snapshot;
use crate::guard::standing;
use crate::node::Node;
use crate::peer::{Lane, RaftRequest, Request, Response, unexpected};
use crate::state_machine::SnapshotData;
use crate::types::{ReplicaId, Types, Vote};
use crate::{Error, Member};

/// Appends sent ahead of their answers. When all are out, the next one grows instead.
const APPENDS_IN_FLIGHT_MAX: usize = 16;

type RpcResult<T> = Result<T, RPCError<Types>>;

pub(crate) struct Network(pub Arc<Node>);

pub(crate) struct PeerClient {
    node: Arc<Node>,
    to: ReplicaId,
    address: String,
    append_lane: Lane,
}

impl Network {
    fn client(&self, to: ReplicaId, member: &Member, append_lane: Lane) -> PeerClient {
        PeerClient { node: self.0.clone(), to, address: member.address.clone(), append_lane }
    }
}

impl RaftNetworkFactory<Types> for Network {
    type Network = PeerClient;

    async fn new_client(&mut self, to: ReplicaId, member: &Member) -> PeerClient {
        self.client(to, member, Lane::Log)
    }

    async fn new_heartbeat_client(&mut self, to: ReplicaId, member: &Member) -> PeerClient {
        self.client(to, member, Lane::Control)
    }
}

impl PeerClient {
    fn call(
        &self,
        lane: Lane,
        request: RaftRequest,
    ) -> impl Future<Output = Result<Response, Error>> + use<> {
        let (node, to) = (self.node.clone(), self.to);
        let answer = node.peers.call(&self.address, lane, &Request::Raft { to, request });
        async move {
            let response = answer.await?;
            standing::before_counting(&node, to).await;
            Ok(response)
        }
    }

    fn append(
        &self,
        request: AppendEntriesRequest<Types>,
    ) -> impl Future<Output = RpcResult<AppendResult<Types>>> + use<> {
        #[cfg(feature = "planted-bugs")]
        let (patience, last) = (
            self.node.config.silence_acknowledges_after,
            request.entries.last().map(|entry| entry.log_id).or(request.prev_log_id),
        );
        let answer = self.call(self.append_lane, RaftRequest::Append(request));
        #[cfg(feature = "planted-bugs")]
        let answer = async move {
            let Some(patience) = patience else { return answer.await };
            tokio::time::timeout(patience, answer).await.unwrap_or(Ok(Response::Appended(last)))
        };
        answer.map(|outcome| outcome.and_then(Response::append_result).map_err(unreachable))
    }

    async fn ask_for_vote(&self, request: RaftRequest) -> RpcResult<VoteResponse<Types>> {
        match self.call(Lane::Control, request).await.map_err(unreachable)? {
            Response::Voted(response) => Ok(response),
            _ => Err(unreachable(unexpected())),
        }
    }
}

impl RaftNetworkV2<Types> for PeerClient {
    type SnapshotData = SnapshotData;

    async fn append_entries(
        &mut self,
        request: AppendEntriesRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<AppendResult<Types>> {
        self.append(request).await
    }

    fn stream_append<'s, S>(
        &'s mut self,
        requests: S,
        _: RPCOption,
    ) -> BoxFuture<'s, RpcResult<BoxStream<'s, RpcResult<AppendResult<Types>>>>>
    where
        S: Stream<Item = AppendEntriesRequest<Types>> + Send + Unpin + 'static,
    {
        let results =
            requests.map(move |request| self.append(request)).buffered(APPENDS_IN_FLIGHT_MAX);
        std::future::ready(Ok(results.boxed())).boxed()
    }

    async fn vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.ask_for_vote(RaftRequest::Vote(request)).await
    }

    async fn pre_vote(
        &mut self,
        request: VoteRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<VoteResponse<Types>> {
        self.ask_for_vote(RaftRequest::PreVote(request)).await
    }

    async fn full_snapshot(
        &mut self,
        vote: Vote,
        _: SnapshotOf<Types, SnapshotData>,
        cancel: impl Future<Output = ReplicationClosed> + Send + 'static,
        _: RPCOption,
    ) -> Result<SnapshotResponse<Types>, StreamingError<Types>> {
        tokio::select! {
            biased;
            closed = cancel => Err(closed.into()),
            sent = snapshot::send(&self.node, &self.address, self.to, vote) => {
                let vote = sent.map_err(unreachable)?;
                standing::before_counting(&self.node, self.to).await;
                Ok(SnapshotResponse::new(vote))
            }
        }
    }

    async fn transfer_leader(
        &mut self,
        request: TransferLeaderRequest<Types>,
        _: RPCOption,
    ) -> RpcResult<TransferLeaderResponse<Types>> {
        match self.call(Lane::Control, RaftRequest::TransferLeader(request)).await {
            Ok(Response::Transferred(response)) => Ok(response),
            other => Err(unreachable(other.err().unwrap_or_else(unexpected))),
        }
    }
}

fn unreachable(cause: impl ToString) -> RPCError<Types> {
    RPCError::Unreachable(Unreachable::from_string(cause))
}

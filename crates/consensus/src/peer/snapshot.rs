//! A snapshot's way from the leader's live state to a peer's staging place.
//!
//! The frames are the machine's meta, `Some(chunk)` for each chunk, and `None`. The answer is the
//! receiver's vote, once the snapshot is installed.

use std::io;
use std::time::Duration;

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use openraft::alias::SnapshotOf;

use super::framing::{self, Frames};
use super::wire::Purpose;
use crate::node::Node;
use crate::session::Session;
use crate::state_machine::{Meta, SnapshotData};
use crate::types::{ReplicaId, Types, Vote, decode, encode, term_of};

/// Both ends send keepalives while their disks work.
const RECEIVER_SILENCE_MAX: Duration = Duration::from_secs(3);
const SENDER_SILENCE_MAX: Duration = Duration::from_secs(40);

pub(super) async fn send(
    node: &Node,
    address: &str,
    to: ReplicaId,
    vote: Vote,
) -> io::Result<Vote> {
    let frames = node.peers.dialer.dial(address, Purpose::Snapshot { to, vote }).await?;
    let alarm = node.session().map_err(io::Error::other)?.disk.alarm.clone();
    let snapshot = node.machine.snapshot().await.inspect_err(|error| alarm.raise(error))?;
    let meta: Meta = decode(&snapshot.meta)?;
    if meta.applied.is_some_and(|applied| term_of(&applied) > vote.leader_id.term) {
        return Err(io::Error::other("this replica no longer leads"));
    }
    tracing::info!(address, "sending a snapshot");

    let chunks = snapshot.chunks.inspect_err(|error| alarm.raise(error));
    let messages = stream::iter([Ok(snapshot.meta)])
        .chain(chunks.map_ok(|chunk| encode(&Some(chunk))))
        .chain(stream::iter([Ok(encode(&None::<Bytes>))]));
    let (sink, mut source) = frames.split();
    tokio::select! {
        biased;
        vote = framing::receive(&mut source, RECEIVER_SILENCE_MAX) => vote,
        Err(error) = stream::select(messages.boxed(), framing::keepalives()).forward(sink) => Err(error),
    }
}

pub(super) async fn receive(
    node: &Node,
    mut frames: Frames,
    to: ReplicaId,
    vote: Vote,
) -> io::Result<()> {
    let session = node.session().ok().filter(|session| session.disk.id == to);
    let (Some(session), Ok(_turn)) = (session, node.staging_turn.try_lock()) else {
        return framing::send(&mut frames, &Err::<(), _>("it cannot take a snapshot now")).await;
    };
    framing::send(&mut frames, &Ok::<(), String>(())).await?;
    let (mut sink, source) = frames.split();

    // Staging is never abandoned halfway: a broken link ends it through its stream of chunks.
    let keepalives = async {
        framing::keepalives().forward(&mut sink).await.ok();
        std::future::pending().await
    };
    let vote = tokio::select! {
        biased;
        vote = stage_and_install(node, &session, source, vote) => vote?,
        never = keepalives => never,
    };
    futures::SinkExt::send(&mut sink, encode(&vote)).await
}

async fn stage_and_install(
    node: &Node,
    session: &Session,
    mut source: stream::SplitStream<Frames>,
    vote: Vote,
) -> io::Result<Vote> {
    let meta: Meta = framing::receive(&mut source, SENDER_SILENCE_MAX).await?;
    let chunks = stream::try_unfold(source, |mut source| async move {
        let chunk: Option<Bytes> = framing::receive(&mut source, SENDER_SILENCE_MAX).await?;
        Ok(chunk.map(|chunk| (chunk, source)))
    });
    let staged = node.machine.stage(chunks.fuse().boxed()).await;
    let staged =
        staged.inspect_err(|error| tracing::warn!(%error, "could not receive a snapshot"))?;
    session.expect_same_history(&vote, meta.applied).map_err(io::Error::other)?;
    let snapshot =
        SnapshotOf::<Types, _> { meta: meta.for_raft(), snapshot: SnapshotData::Staged(staged) };
    let response = session.raft.install_full_snapshot(vote, snapshot).await;
    Ok(response.map_err(io::Error::other)?.vote)
}

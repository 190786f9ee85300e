//! A snapshot's way from the leader's live state to a peer's staging place.
//!
//! The frames are the machine's meta, then a [`SnapshotPart`] for each chunk, and an empty one.
//! The answer is the receiver's vote, once the snapshot is installed.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use openraft::alias::SnapshotOf;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::Session;
use crate::alarm::Alarm;
use crate::encoding::{Mirrored, decode, encode};
use crate::node::Node;
use crate::peer::framing::{self, Frames};
use crate::peer::wire::{Purpose, SnapshotPart, Welcome};
use crate::state_machine::{Meta, SnapshotData};
use crate::types::{ReplicaId, Types, Vote, term_of};
use crate::{Chunks, StagedState};

/// Both ends send keepalives while their disks work.
const RECEIVER_SILENCE_MAX: Duration = Duration::from_secs(3);
const SENDER_SILENCE_MAX: Duration = Duration::from_secs(40);

/// The one place for an incoming snapshot. The latest sender gets it, since an earlier one may
/// have died without a word.
#[derive(Default)]
pub(crate) struct Staging {
    latest: Mutex<CancellationToken>,
    turn: tokio::sync::Mutex<()>,
}

impl Staging {
    /// The token is cancelled when another sender takes over in turn.
    async fn take_over(&self) -> (CancellationToken, tokio::sync::MutexGuard<'_, ()>) {
        let superseded = CancellationToken::new();
        std::mem::replace(&mut *self.latest.lock(), superseded.clone()).cancel();
        (superseded, self.turn.lock().await)
    }
}

pub(crate) async fn send(
    node: &Node,
    address: &str,
    to: ReplicaId,
    vote: Vote,
) -> io::Result<Vote> {
    let frames = node.peers.dialer.dial(address, Purpose::Snapshot { to, vote }).await?;
    let alarm = node.session().map_err(io::Error::other)?.disk.alarm.clone();
    let (meta, messages) = read(node, alarm).await?;
    if meta.applied.is_some_and(|applied| term_of(&applied) > vote.leader_id.term) {
        return Err(io::Error::other("this replica no longer leads"));
    }
    tracing::info!(address, "sending a snapshot");
    transmit(frames, messages).await.map(|Mirrored(vote)| vote)
}

/// The live state's meta, and the frames that carry that state.
pub(crate) async fn read(node: &Node, alarm: Alarm) -> io::Result<(Meta, Chunks)> {
    let snapshot = node.machine.snapshot().await.inspect_err(|error| alarm.raise(error))?;
    let meta = decode(&snapshot.meta)?;
    let chunks = snapshot.chunks.inspect_err(move |error| alarm.raise(error));
    let messages = stream::iter([Ok(snapshot.meta)])
        .chain(chunks.map_ok(|chunk| encode(&SnapshotPart { chunk: Some(chunk) })))
        .chain(stream::iter([Ok(encode(&SnapshotPart { chunk: None }))]));
    Ok((meta, messages.boxed()))
}

/// Returns the receiver's answer.
pub(crate) async fn transmit(frames: Frames, messages: Chunks) -> io::Result<Mirrored<Vote>> {
    let (sink, mut source) = frames.split();
    tokio::select! {
        biased;
        vote = framing::receive(&mut source, RECEIVER_SILENCE_MAX) => vote,
        Err(error) = stream::select(messages, framing::keepalives()).forward(sink) => Err(error),
    }
}

pub(crate) async fn receive(
    node: &Node,
    mut frames: Frames,
    to: ReplicaId,
    vote: Vote,
) -> io::Result<()> {
    let is_wanted = |session: &Arc<Session>| {
        session.disk.id == to && session.disk.log.term_and_committed().0 <= vote.leader_id.term
    };
    let Some(session) = node.session().ok().filter(is_wanted) else {
        let refusal = Some("it cannot take this snapshot".into());
        return framing::send(&mut frames, &Welcome { refusal }).await;
    };
    framing::send(&mut frames, &Welcome { refusal: None }).await?;
    answer_with(frames, |source| stage_and_install(node, &session, source, vote)).await
}

/// Keeps the link alive while `work` reads from it, and then sends the vote that results.
pub(crate) async fn answer_with<F: Future<Output = io::Result<Vote>>>(
    frames: Frames,
    work: impl FnOnce(stream::SplitStream<Frames>) -> F,
) -> io::Result<()> {
    let (mut sink, source) = frames.split();

    // Staging is never abandoned halfway: a broken link ends it through its stream of chunks.
    let keepalives = async {
        framing::keepalives().forward(&mut sink).await.ok();
        std::future::pending().await
    };
    let vote = tokio::select! {
        biased;
        vote = work(source) => vote?,
        never = keepalives => never,
    };
    futures::SinkExt::send(&mut sink, encode(&Mirrored(vote))).await
}

/// The staging place is taken for as long as the returned guard lives.
pub(crate) async fn stage(
    node: &Node,
    mut source: stream::SplitStream<Frames>,
    silence_max: Duration,
) -> io::Result<(Meta, Box<dyn StagedState>, tokio::sync::MutexGuard<'_, ()>)> {
    let meta: Meta = framing::receive(&mut source, silence_max).await?;
    let (superseded, turn) = node.staging.take_over().await;
    let chunks =
        stream::try_unfold((source, superseded), move |(mut source, superseded)| async move {
            let chunk = superseded.run_until_cancelled(framing::receive(&mut source, silence_max));
            let SnapshotPart { chunk } =
                chunk.await.ok_or_else(|| io::Error::other("a newer one came"))??;
            Ok(chunk.map(|chunk| (chunk, (source, superseded))))
        });
    let staged = node.machine.stage(chunks.fuse().boxed()).await;
    let staged =
        staged.inspect_err(|error| tracing::warn!(%error, "could not receive a snapshot"))?;
    Ok((meta, staged, turn))
}

async fn stage_and_install(
    node: &Node,
    session: &Session,
    source: stream::SplitStream<Frames>,
    vote: Vote,
) -> io::Result<Vote> {
    let (meta, staged, _turn) = stage(node, source, SENDER_SILENCE_MAX).await?;
    session.expect_same_history(&vote, meta.applied).map_err(io::Error::other)?;
    let snapshot =
        SnapshotOf::<Types, _> { meta: meta.for_raft(), snapshot: SnapshotData::Staged(staged) };
    let response = session.raft.install_full_snapshot(vote, snapshot).await;
    Ok(session.release(node, response.map_err(io::Error::other)?.vote).await)
}

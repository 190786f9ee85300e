//! Accepts connections from other replicas, and answers their requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};

use crate::encoding::encode;
use crate::node::Node;
use crate::peer::framing::{self, Frames, HANDSHAKE_TIMEOUT};
use crate::peer::wire::{
    Hello, LeaderRequest, Numbered, Purpose, Request, Response, VERSIONS, Welcome,
};
use crate::session::snapshot;
use crate::{Error, Incoming, Transport, guard, lending};

const PEER_TOO_OLD: &str = "a replica is too old for this request; upgrade it";

const CONNECTIONS_MAX: usize = 1024;
const REQUESTS_AT_ONCE_MAX: usize = 1 << 14;
const WORK_TIMEOUT: Duration = Duration::from_secs(10);
/// The proposer knows how long its command may take, and stops waiting by itself.
const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(120);
const REPLY_PART_BYTES: usize = 256 << 10;
/// Long enough for the largest frame on a slow link.
const SILENCE_MAX: Duration = Duration::from_secs(20);
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

pub(crate) async fn serve(node: Arc<Node>, transport: Arc<dyn Transport>) {
    let permits = Arc::new(Semaphore::new(CONNECTIONS_MAX));
    while let Ok(permit) = permits.clone().acquire_owned().await {
        match transport.accept().await {
            Ok(incoming) => {
                let connection = serve_connection(node.clone(), incoming);
                node.spawn(async move {
                    if let Err(error) = connection.await {
                        tracing::debug!(%error, "a peer's connection ended");
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "could not accept a peer");
                sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

async fn serve_connection(node: Arc<Node>, incoming: Incoming) -> io::Result<()> {
    let mut frames = framing::frames(timeout(HANDSHAKE_TIMEOUT, incoming).await??);
    let hello = framing::receive::<Hello>(&mut frames, HANDSHAKE_TIMEOUT);
    let hello = timeout(HANDSHAKE_TIMEOUT, hello).await??;
    match check_hello(&node.config.cluster_id, hello) {
        Ok(Purpose::Calls) => answer_calls(&node, frames).await,
        Ok(Purpose::Snapshot { to, vote }) => snapshot::receive(&node, frames, to, vote).await,
        Ok(Purpose::BorrowSnapshot) => lending::lend_snapshot(&node, frames).await,
        Err(refusal) => framing::send(&mut frames, &Welcome { refusal: Some(refusal) }).await,
    }
}

/// A refusal is worded for the log of the replica that dialled.
fn check_hello(cluster_id: &str, hello: Hello) -> Result<Purpose, String> {
    if hello.newest_version < *VERSIONS.start() {
        return Err("this replica is too old for that peer; upgrade this replica".into());
    }
    if hello.cluster_id != cluster_id {
        return Err("it belongs to another cluster".into());
    }
    let purpose = hello.purpose.known().filter(|_| hello.oldest_version <= *VERSIONS.end());
    purpose.ok_or_else(|| PEER_TOO_OLD.into())
}

/// Requests are begun in the order they came, and answered as they finish.
async fn answer_calls(node: &Node, mut frames: Frames) -> io::Result<()> {
    framing::send(&mut frames, &Welcome { refusal: None }).await?;
    let (sink, source) = frames.split();
    let requests = stream::try_unfold(source, |mut source| async move {
        let Numbered { number, body } = framing::receive(&mut source, SILENCE_MAX).await?;
        io::Result::Ok(Some(((number, body.known()), source)))
    });
    let responses = requests.boxed().map_ok(|(number, request)| async move {
        let is_proposal = matches!(request, Some(Request::Leader(LeaderRequest::Propose(_))));
        let patience = if is_proposal { PROPOSAL_TIMEOUT } else { WORK_TIMEOUT };
        let outcome = match request {
            Some(request) => timeout(patience, node.answer(request)).await,
            None => Ok(Err(Error::Refused(PEER_TOO_OLD.into()))),
        };
        let outcome = outcome.unwrap_or_else(|_| Err(Error::unavailable("a peer took too long")));
        let frames =
            in_parts(outcome).map(move |part| io::Result::Ok(encode(&Numbered::new(number, part))));
        io::Result::Ok(stream::iter(frames))
    });
    let responses = responses.try_buffer_unordered(REQUESTS_AT_ONCE_MAX).try_flatten().boxed();
    stream::select(responses, framing::keepalives()).forward(sink).await
}

/// A machine's reply has no limit on its size, and a frame has.
fn in_parts(mut outcome: Result<Response, Error>) -> impl Iterator<Item = Result<Response, Error>> {
    let mut parts = Vec::new();
    while let Ok(Response::Reply(rest)) = &mut outcome
        && rest.len() > REPLY_PART_BYTES
    {
        parts.push(Ok(Response::ReplyPart(rest.split_to(REPLY_PART_BYTES))));
    }
    parts.into_iter().chain([outcome])
}

impl Node {
    pub(crate) async fn answer(&self, request: Request) -> Result<Response, Error> {
        match request {
            Request::Raft { to, request } => {
                let session = self.session()?;
                session.release(self, session.answer(to, request).await).await
            }
            Request::Leader(request) => self.lead(request).await,
            Request::Report => guard::report(self).map(Response::Report),
            Request::Introduce(member) => Ok(guard::note_introduction(self, member)),
            Request::HoldTicket { holder, number, epoch } => {
                guard::hold_ticket(self, holder, number, epoch, true).await
            }
            Request::HoldTicketWithoutLeader { holder, number, epoch } => {
                guard::hold_ticket(self, holder, number, epoch, false).await
            }
            Request::ConfirmTicket { number, run } => guard::confirm_ticket(self, number, run),
            Request::StandingTicket { holder, request } => {
                guard::standing::answer(self, holder, request)
            }
            Request::Borrow { after } => lending::lend(self, after).await,
            Request::Probe { to, call_back, .. } => self.answer_probe(to, call_back).await,
            Request::Fitness => self.fitness().map(Response::Fitness),
            Request::Ability => Ok(Response::Ability(self.test_ability(false).await)),
            Request::Question(question) => {
                let answer =
                    self.answerer.get().ok_or_else(|| Error::unavailable("a peer is starting"))?;
                answer(question).await.map(Response::Reply).map_err(Error::Unavailable)
            }
            Request::Software => Ok(Response::Software {
                name: self.config.me.name.clone(),
                software: self.config.software.clone(),
            }),
        }
    }

    pub(crate) async fn lead(&self, request: LeaderRequest) -> Result<Response, Error> {
        self.session()?.lead(self, request).await
    }
}

//! Writers and readers, and the record of all that they send and get back.

use std::time::Duration;

use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::sync::oneshot::Receiver;
use tokio::sync::oneshot::error::TryRecvError;
use trunkline_consensus::{Consensus, Role};
use trunkline_model::{
    Change, ChangeId, Changes, ChangesetId, ContentId, FileEntry, Header, Mode, RepoPath, Seq,
    Timestamp,
};
use trunkline_protocol::ErrorCode;
use trunkline_trunk::{Commands, Outcome, Proposal, Signer, decode_reply};

use crate::disk::Disk;
use crate::host::Host;
use crate::machine::ledger;

const CLIENT_COUNT: usize = 8;
/// Few enough for lands to conflict often.
const FILE_COUNT: usize = 40;
const THINK_TIME_MAX: Duration = Duration::from_millis(150);
const RETRY_PAUSE: Duration = Duration::from_millis(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// The share of answers that never reach their client, who then retries.
const LOST_ANSWERS: f64 = 0.03;

#[derive(Clone, Debug)]
pub(crate) enum Verdict {
    Landed(u64),
    Conflict(Vec<RepoPath>),
    /// No land of these clients deserves any other refusal.
    Refused(String),
}

/// One change, however often it was sent. Its change id is its place in the record.
#[derive(Debug)]
pub(crate) struct Land {
    pub base: u64,
    pub changes: Changes,
    pub first_sent: Duration,
    pub verdict: Option<(Duration, Verdict)>,
}

/// A replica's answer that `id` is the changeset at `seq`.
#[derive(Debug)]
pub(crate) struct Read {
    pub sent: Duration,
    pub answered: Duration,
    pub seq: u64,
    pub id: ChangesetId,
    /// It was given as the current head, behind a read barrier.
    pub is_current: bool,
}

#[derive(Debug, Default)]
pub(crate) struct Record {
    pub lands: Vec<Land>,
    pub reads: Vec<Read>,
}

impl Record {
    pub fn acknowledgements(&self) -> Vec<Duration> {
        let verdicts = self.lands.iter().filter_map(|land| land.verdict.as_ref());
        let landed = verdicts.filter(|(_, verdict)| matches!(verdict, Verdict::Landed(_)));
        let mut times: Vec<Duration> = landed.map(|(at, _)| *at).collect();
        times.sort();
        times
    }
}

/// `None` stands for a retryable error.
type Answer = Option<Fact>;

enum Fact {
    Verdict(Verdict),
    Head { seq: u64, id: ChangesetId, is_current: bool },
}

#[derive(Default)]
struct Client {
    seen: u64,
    /// The land that it must get a verdict on.
    unsettled: Option<usize>,
    request: Option<(Duration, Receiver<Answer>)>,
    wakes_at: Duration,
}

#[derive(Default)]
pub(crate) struct Clients {
    clients: [Client; CLIENT_COUNT],
    pub record: Record,
    pub targets: Vec<usize>,
    pub is_winding_down: bool,
    pub slowest_answer: Duration,
}

impl Clients {
    pub fn are_idle(&self) -> bool {
        self.clients.iter().all(|client| client.unsettled.is_none() && client.request.is_none())
    }

    /// What was sent stays in the record, since it may be in the trunk; what was seen does not.
    pub fn forget(&mut self) {
        self.clients = Default::default();
        self.record.reads.clear();
        self.record.lands.iter_mut().for_each(|land| land.verdict = None);
    }

    pub fn step(&mut self, now: Duration, hosts: &[Host], random: &mut StdRng) {
        for number in 0..CLIENT_COUNT {
            if self.clients[number].request.is_some() {
                self.poll(number, now, random);
            } else if self.clients[number].wakes_at <= now {
                let target = self.targets.choose(random).copied();
                let host = &hosts[target.unwrap_or_else(|| random.random_range(0..hosts.len()))];
                self.send(number, now, host, random);
            }
        }
    }

    fn send(&mut self, number: usize, now: Duration, host: &Host, random: &mut StdRng) {
        let client = &mut self.clients[number];
        if client.unsettled.is_none() && self.is_winding_down {
            return;
        }
        if client.unsettled.is_none() && random.random_bool(0.6) {
            client.unsettled = Some(self.record.lands.len());
            let changes = random_changes(random);
            self.record.lands.push(Land {
                base: client.seen,
                changes,
                first_sent: now,
                verdict: None,
            });
        }
        let answer = match client.unsettled {
            Some(index) => {
                // Some go through the log in pieces.
                let entry_bytes = if random.random_bool(0.1) { 100 } else { usize::MAX };
                let commands =
                    proposal(index, &self.record.lands[index]).cut(Vec::new(), entry_bytes);
                host.call(|consensus| land(consensus, commands))
            }
            None => host.call(|consensus| read_head(consensus, host.disk.clone(), random.random())),
        };
        client.request = Some((now, answer));
    }

    fn poll(&mut self, number: usize, now: Duration, random: &mut StdRng) {
        let client = &mut self.clients[number];
        let Some((sent, receiver)) = &mut client.request else { return };
        let sent = *sent;
        let answer = match receiver.try_recv() {
            Err(TryRecvError::Empty) if now < sent + REQUEST_TIMEOUT => return,
            answer => answer.ok().flatten().filter(|_| !random.random_bool(LOST_ANSWERS)),
        };
        client.request = None;
        self.slowest_answer = self.slowest_answer.max(now - sent);
        client.wakes_at = now + random.random_range(Duration::ZERO..THINK_TIME_MAX);
        match answer {
            None => client.wakes_at = now + RETRY_PAUSE,
            Some(Fact::Head { seq, id, is_current }) => {
                client.seen = client.seen.max(seq);
                self.record.reads.push(Read { sent, answered: now, seq, id, is_current });
            }
            Some(Fact::Verdict(verdict)) => {
                if let Verdict::Landed(seq) = verdict {
                    client.seen = client.seen.max(seq);
                }
                let index = client.unsettled.take().expect("only a land gets a verdict");
                self.record.lands[index].verdict = Some((now, verdict));
            }
        }
    }
}

fn random_changes(random: &mut StdRng) -> Changes {
    let count = random.random_range(1..=3);
    let files = rand::seq::index::sample(random, FILE_COUNT, count).into_iter();
    let changes = files.map(|file| {
        let path = RepoPath::new(format!("folder{}/file{file}", file % 4)).expect("it is a path");
        let content = ContentId(random.random());
        Change::write(path, FileEntry { content, size: 1, mode: Mode::File })
    });
    Changes::new(changes.collect()).expect("the files are distinct")
}

fn proposal(index: usize, land: &Land) -> Proposal {
    let header = Header {
        change_id: ChangeId::new(index.to_string()).expect("a number is a change id"),
        author: "ada".into(),
        landed_by: "ada".into(),
        time: Timestamp(0),
        message: String::new(),
    };
    let signer = Signer { name: "ada".into(), serial: 1 };
    Proposal::new(signer, Seq(land.base), [(header, &land.changes)]).expect("it is well formed")
}

async fn land(consensus: Consensus, commands: Commands) -> Answer {
    for command in commands.ahead {
        consensus.propose(command.encode()).await.ok()?;
    }
    let reply = consensus.propose(commands.verdict).await.ok()?;
    Some(Fact::Verdict(match decode_reply(&reply).expect("replies decode") {
        Ok(Outcome::Landed(seq)) => Verdict::Landed(seq.0),
        Err(error) if error.is_retryable() => return None,
        Err(error) if error.code == ErrorCode::Conflict => Verdict::Conflict(error.paths),
        other => Verdict::Refused(format!("{other:?}")),
    }))
}

async fn read_head(consensus: Consensus, disk: Disk, is_current: bool) -> Answer {
    if is_current {
        consensus.read_barrier().await.ok()?;
    } else if consensus.status().borrow().role == Role::Rebuilding {
        return None;
    }
    let ledger = ledger(&disk);
    Some(Fact::Head { seq: ledger.head.0, id: ledger.head_id, is_current })
}

//! Writers and readers, and the record of all that they send and get back.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::sync::oneshot::Receiver;
use tokio::sync::oneshot::error::TryRecvError;
use trunkline_model::{Change, Changes, ChangesetId, Mode, Object, RepoPath, pack_content};

use crate::host::{ENTRY_BYTES, Host};
use crate::requests::{self, Answer, Delivery, Fact, Revisit, UPLOAD_KEEP};

/// The share of contents that are too large for their land's entry, so that the replica uploads them.
const LARGE_CONTENTS: f64 = 0.05;
/// The share of uploads whose land comes so late that they may have expired.
const SLOW_UPLOADS: f64 = 0.1;
/// They land, and read the head.
const WRITER_COUNT: usize = 8;
/// The others read files.
const CLIENT_COUNT: usize = WRITER_COUNT + 2;
/// Few enough for lands to conflict often.
const FILE_COUNT: usize = 40;
const THINK_TIME_MAX: Duration = Duration::from_millis(150);
const RETRY_PAUSE: Duration = Duration::from_millis(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
/// The share of answers that never reach their client, who then retries.
const LOST_ANSWERS: f64 = 0.03;
/// The share of lands that go through the log in pieces.
const LONG_LANDS: f64 = 0.1;
/// Clients turn to the latest lands, whose contents are on their way to the blob store.
const RECENT_COUNT: usize = 40;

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
    pub message_bytes: usize,
    pub new_contents: Vec<Object>,
    /// Of acknowledged lands.
    pub old_contents: Vec<Object>,
    pub first_sent: Duration,
    pub last_sent: Duration,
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
    pub revisits: Vec<Revisit>,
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
    /// Each one's place in the record, and its number.
    acknowledged: Vec<(usize, u64)>,
    /// The same for each acknowledgement that a replica gave and that was lost on its way.
    pub lost_acknowledgements: BTreeSet<(usize, u64)>,
    pub targets: Vec<usize>,
    pub is_winding_down: bool,
    pub slowest_answer: Duration,
    /// The sum of all jumps of the hosts' clocks.
    pub clock_jumps: Arc<Mutex<Duration>>,
}

impl Clients {
    pub fn are_idle(&self) -> bool {
        self.clients.iter().all(|client| client.unsettled.is_none() && client.request.is_none())
    }

    /// What was sent stays in the record, since it may be in the trunk; what was seen does not.
    pub fn forget(&mut self) {
        self.clients = Default::default();
        self.acknowledged.clear();
        self.lost_acknowledgements.clear();
        self.record.reads.clear();
        self.record.revisits.clear();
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
        let Client { seen, mut unsettled, .. } = self.clients[number];
        if unsettled.is_none() && self.is_winding_down {
            return;
        }
        if unsettled.is_none() && number < WRITER_COUNT && random.random_bool(0.6) {
            unsettled = Some(self.record.lands.len());
            self.record.lands.push(self.draft(seen, now, random));
        }
        let answer = if let Some(index) = unsettled {
            self.record.lands[index].last_sent = now;
            // A retry never pauses, or an answer could come long after the land was accepted.
            let is_first = self.record.lands[index].first_sent == now;
            let delivery = match random.random_range(0..10) {
                0 if is_first && random.random_bool(SLOW_UPLOADS) => {
                    Delivery::Uploaded(random.random_range(UPLOAD_KEEP..2 * UPLOAD_KEEP))
                }
                0 => Delivery::Uploaded(Duration::ZERO),
                1..5 => Delivery::NewOnly,
                _ => Delivery::Riding,
            };
            let request = requests::request(index, &self.record.lands[index], delivery);
            let jumps = self.clock_jumps.clone();
            host.spawn(|process| requests::land(process.replica.clone(), request, delivery, jumps))
        } else if let Some((index, seq)) = self.recent(random).filter(|_| number >= WRITER_COUNT) {
            let own = self.record.lands[index].changes[0].path.clone();
            let path = if random.random() { own } else { path(random.random_range(0..FILE_COUNT)) };
            host.spawn(|process| requests::revisit(process.replica.clone(), index, seq, path))
        } else {
            host.spawn(|process| requests::read_head(process.replica.clone(), random.random()))
        };
        let client = &mut self.clients[number];
        (client.unsettled, client.request) = (unsettled, Some((now, answer)));
    }

    fn recent(&self, random: &mut StdRng) -> Option<(usize, u64)> {
        let first = self.acknowledged.len().saturating_sub(RECENT_COUNT);
        self.acknowledged[first..].choose(random).copied()
    }

    fn draft(&self, base: u64, now: Duration, random: &mut StdRng) -> Land {
        let (mut changes, mut new_contents, mut old_contents) =
            (Vec::new(), Vec::new(), Vec::new());
        let count = random.random_range(1..=3);
        for file in rand::seq::index::sample(random, FILE_COUNT, count) {
            let earlier = self.recent(random).filter(|_| random.random_bool(0.15));
            let old = earlier.and_then(|(index, _)| self.record.lands[index].new_contents.first());
            let size = if random.random_bool(LARGE_CONTENTS) { ENTRY_BYTES } else { 16 };
            let new = (0..size).map(|_| random.random()).collect();
            let bytes: Vec<u8> = old.map_or(new, |old| old.unpack().plain.into());
            let (entry, objects) = pack_content(&bytes, Mode::File);
            if old.is_some() { &mut old_contents } else { &mut new_contents }.extend(objects);
            changes.push(Change::write(path(file), entry));
        }
        Land {
            base,
            changes: Changes::new(changes).expect("the files are distinct"),
            message_bytes: if random.random_bool(LONG_LANDS) { 2 * ENTRY_BYTES } else { 0 },
            new_contents,
            old_contents,
            first_sent: now,
            last_sent: now,
            verdict: None,
        }
    }

    fn poll(&mut self, number: usize, now: Duration, random: &mut StdRng) {
        let client = &mut self.clients[number];
        let Some((sent, receiver)) = &mut client.request else { return };
        let sent = *sent;
        let mut answer = match receiver.try_recv() {
            Err(TryRecvError::Empty) if now < sent + REQUEST_TIMEOUT => return,
            answer => answer.ok().flatten(),
        };
        if let Some(lost) = answer.take_if(|_| random.random_bool(LOST_ANSWERS))
            && let (Fact::Verdict(Verdict::Landed(seq)), Some(index)) = (lost, client.unsettled)
        {
            self.lost_acknowledgements.insert((index, seq));
        }
        client.request = None;
        self.slowest_answer = self.slowest_answer.max(now - sent);
        client.wakes_at = now + random.random_range(Duration::ZERO..THINK_TIME_MAX);
        match answer {
            None => client.wakes_at = now + RETRY_PAUSE,
            Some(Fact::Head { seq, id, is_current }) => {
                client.seen = client.seen.max(seq);
                self.record.reads.push(Read { sent, answered: now, seq, id, is_current });
            }
            Some(Fact::Revisit(revisit)) => self.record.revisits.push(revisit),
            Some(Fact::Verdict(verdict)) => {
                let index = client.unsettled.take().expect("only a land gets a verdict");
                if let Verdict::Landed(seq) = verdict {
                    client.seen = client.seen.max(seq);
                    self.acknowledged.push((index, seq));
                }
                self.record.lands[index].verdict = Some((now, verdict));
            }
        }
    }
}

fn path(file: usize) -> RepoPath {
    RepoPath::new(format!("folder{}/file{file}", file % 4)).expect("it is a path")
}

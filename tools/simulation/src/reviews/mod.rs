//! Authors, owners and CI at work on drafts, while an administrator keeps changing the policy.
//!
//! They work in the folder `team`, beside the ordinary clients. Each request is sent again, with the
//! same retry id, until it gets an answer that is not retryable.

mod check;
mod requests;

use std::time::Duration;

pub(crate) use check::check;
use rand::Rng;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use tokio::sync::oneshot::Receiver;
use tokio::sync::oneshot::error::TryRecvError;
use trunkline_model::{ChangeId, Seq, VersionNumber, Vote};
use trunkline_protocol::Result;

use crate::host::Host;

/// So short that drafts expire, and their contents are deleted, within one run.
pub(crate) const WEEK: Duration = Duration::from_secs(2);
const CLIENT_COUNT: usize = 8;
/// Requests go to the few newest drafts, so that they race.
const BUSY_DRAFTS: usize = 4;
/// So many of the newest versions are saved again, which spans a few weeks.
const RENEWED_VERSIONS: usize = 24;
const FILE_COUNT: usize = 12;
const LINE_COUNT: usize = 9;
const THINK_TIME_MAX: Duration = Duration::from_millis(40);
const RETRY_PAUSE: Duration = Duration::from_millis(30);
const REQUEST_TIMEOUT: Duration = Duration::from_secs(6);
const LOST_ANSWERS: f64 = 0.03;

/// What `team/POLICY` says.
#[derive(Debug, Clone, Copy)]
struct Rules {
    owners: &'static [&'static str],
    approvals: usize,
    has_check: bool,
}

impl Rules {
    fn text(self) -> String {
        let check = if self.has_check { "[check.test]\nby = 'ci'" } else { "" };
        format!(
            "owners = {:?}\napprovals = {}\ndirect = ['bot']\n{check}",
            self.owners, self.approvals
        )
    }
}

/// A file's number, and the line to which a new text goes. Edits of distant lines merge.
type Edit = (usize, usize);

#[derive(Debug, Clone)]
enum Action {
    SetPolicy(Option<Rules>),
    LandDirectly(Edit),
    Save {
        draft: ChangeId,
        parent: Option<VersionNumber>,
        edits: Vec<Edit>,
    },
    /// Saves the files of a version unchanged, which renews it in a later week.
    SaveAgain(VersionNumber),
    Vote(ChangeId, VersionNumber, Vote),
    Check(ChangeId, VersionNumber, bool),
    Rebase(ChangeId),
    Abandon(ChangeId),
    Submit {
        draft: ChangeId,
        version: Option<VersionNumber>,
        wait: bool,
    },
    ReadContents(VersionNumber),
}

#[derive(Debug, Clone, Copy)]
enum Answer {
    Done,
    Saved(VersionNumber),
    Landed(Seq),
}

/// One request, however often it was sent. Its place in the record marks whatever it leaves behind.
#[derive(Debug, Clone)]
pub(crate) struct Request {
    caller: &'static str,
    action: Action,
    /// The newest number that any of these clients had seen.
    base: Seq,
    first_sent: Duration,
    outcome: Option<(Duration, Result<Answer>)>,
}

#[derive(Default)]
struct Client {
    unsettled: Option<usize>,
    sent: Option<(Duration, Receiver<Result<Answer>>)>,
    wakes_at: Duration,
}

#[derive(Default)]
pub(crate) struct Reviewers {
    clients: [Client; CLIENT_COUNT],
    pub record: Vec<Request>,
    /// The acknowledged versions, oldest first.
    versions: Vec<(ChangeId, VersionNumber)>,
    /// The drafts that are not known to be finished.
    busy: Vec<ChangeId>,
    head: Seq,
    pub is_winding_down: bool,
}

impl Reviewers {
    pub fn are_idle(&self) -> bool {
        self.clients.iter().all(|client| client.unsettled.is_none())
    }

    /// How many submits were answered with a trunk number.
    pub fn submitted(&self) -> usize {
        let is_landed = |it: &&Request| {
            matches!(
                (&it.action, &it.outcome),
                (Action::Submit { .. }, Some((_, Ok(Answer::Landed(_)))))
            )
        };
        self.record.iter().filter(is_landed).count()
    }

    pub fn step(&mut self, now: Duration, hosts: &[Host], random: &mut StdRng) {
        for number in 0..CLIENT_COUNT {
            let Client { unsettled, sent, wakes_at } = &self.clients[number];
            if sent.is_some() {
                self.poll(number, now, random);
            } else if *wakes_at <= now && (unsettled.is_some() || !self.is_winding_down) {
                let index = unsettled.unwrap_or(self.record.len());
                if index == self.record.len() {
                    let (caller, action) = self.draw(random);
                    self.record.push(Request {
                        caller,
                        action,
                        base: self.head,
                        first_sent: now,
                        outcome: None,
                    });
                }
                let (host, request) =
                    (hosts.choose(random).expect("there is a host"), self.record[index].clone());
                let answer = host.spawn(|process| {
                    requests::send(process.replica.clone(), process.state.clone(), index, request)
                });
                self.clients[number] =
                    Client { unsettled: Some(index), sent: Some((now, answer)), wakes_at: now };
            }
        }
    }

    fn draw(&self, random: &mut StdRng) -> (&'static str, Action) {
        let edit = |random: &mut StdRng| {
            (random.random_range(0..FILE_COUNT), random.random_range(0..LINE_COUNT))
        };
        let pick = |random: &mut StdRng, names: &[&'static str]| {
            *names.choose(random).expect("there is a name")
        };
        let edits = Vec::from_iter((0..random.random_range(1..=2)).map(|_| edit(random)));
        let busy = self.busy[self.busy.len().saturating_sub(BUSY_DRAFTS)..].choose(random);
        let (draft, version) = match busy
            .and_then(|id| self.versions.iter().rfind(|(own, _)| own == id))
        {
            Some(newest) if random.random_bool(0.93) => newest.clone(),
            other => {
                let draft =
                    ChangeId::new(format!("draft-{}", self.record.len())).expect("it is an id");
                let parent = other.map(|(_, version)| *version).filter(|_| random.random_bool(0.3));
                return ("ada", Action::Save { draft, parent, edits });
            }
        };
        match random.random_range(0..110) {
            0..8 => {
                let owners: &[&[&str]] = &[&["olga"], &["pat"], &["olga", "pat", "agent"]];
                let owners = *owners.choose(random).expect("there are owners");
                let approvals = random.random_range(0..=owners.len().min(2));
                let rules = Rules { owners, approvals, has_check: random.random_bool(0.4) };
                ("admin", Action::SetPolicy(Some(rules).filter(|_| random.random_bool(0.9))))
            }
            8..14 => (pick(random, &["ada", "ada", "bot"]), Action::LandDirectly(edits[0])),
            14..20 => (
                pick(random, &["ada", "ada", "agent"]),
                Action::Save { draft, parent: None, edits },
            ),
            20..50 => {
                let vote = [
                    Vote::Approve,
                    Vote::Approve,
                    Vote::Approve,
                    Vote::Approve,
                    Vote::Withdraw,
                    Vote::Block,
                ];
                let vote = *vote.choose(random).expect("there is a vote");
                (
                    pick(random, &["olga", "olga", "pat", "pat", "agent", "ada"]),
                    Action::Vote(draft, version, vote),
                )
            }
            50..62 => (
                pick(random, &["ci", "ci", "ci", "ada"]),
                Action::Check(draft, version, random.random_bool(0.8)),
            ),
            62..70 => (pick(random, &["ada", "olga"]), Action::Rebase(draft)),
            70..71 => ("ada", Action::Abandon(draft)),
            71..94 => {
                let version = random.random_bool(0.3).then_some(version);
                ("ada", Action::Submit { draft, version, wait: random.random_bool(0.2) })
            }
            100.. => {
                let recent = &self.versions[self.versions.len().saturating_sub(RENEWED_VERSIONS)..];
                ("ada", Action::SaveAgain(recent.choose(random).map_or(version, |(_, it)| *it)))
            }
            _ => (
                "ada",
                Action::ReadContents(self.versions.choose(random).map_or(version, |(_, any)| *any)),
            ),
        }
    }

    fn poll(&mut self, number: usize, now: Duration, random: &mut StdRng) {
        let client = &mut self.clients[number];
        let Some((sent, receiver)) = &mut client.sent else { return };
        let outcome = match receiver.try_recv() {
            Err(TryRecvError::Empty) if now < *sent + REQUEST_TIMEOUT => return,
            Ok(Err(error)) if error.is_retryable() => None,
            outcome => outcome.ok().filter(|_| !random.random_bool(LOST_ANSWERS)),
        };
        (client.sent, client.wakes_at) = (None, now + RETRY_PAUSE);
        let Some(outcome) = outcome else { return };
        client.wakes_at = now + random.random_range(Duration::ZERO..THINK_TIME_MAX);
        let request = &mut self.record[client.unsettled.take().expect("a request was sent")];
        match (&request.action, &outcome) {
            (Action::Save { draft, .. }, Ok(Answer::Saved(version))) => {
                self.versions.push((draft.clone(), *version));
                self.busy.extend((!self.busy.contains(draft)).then(|| draft.clone()));
            }
            (Action::Submit { draft, .. }, Ok(Answer::Landed(_)))
            | (Action::Abandon(draft) | Action::Rebase(draft), Err(_)) => {
                self.busy.retain(|id| id != draft);
            }
            _ => {}
        }
        if let Ok(Answer::Landed(seq)) = outcome {
            self.head = self.head.max(seq);
        }
        request.outcome = Some((now, outcome));
    }
}

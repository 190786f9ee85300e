//! The leader keeps the witness's record current. The module `guard::survey` says what it is for.
//!
//! Every leader stores one record, and another whenever the members or the newcomers change. The only
//! voter of a cluster has no peer to hold its entries, so it also stores a record as its log grows.
//! That record replaces the commits which the witness holds.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::atomic::Ordering;
use std::time::Duration;

use tokio::time::{Instant, sleep};

use super::Session;
use crate::Member;
use crate::guard::Record;
use crate::node::Node;
use crate::types::{Membership, ReplicaId, has_sole_voter, is_voter, term_of};

const CHECK_INTERVAL: Duration = Duration::from_millis(20);
/// The pause between two records of a growing log, and after a failure.
const RECORD_INTERVAL: Duration = Duration::from_secs(1);
/// How often the leader makes sure that the witness still has its record.
const AUDIT_INTERVAL: Duration = Duration::from_secs(30);
const APPLICATION_LIFETIME: Duration = Duration::from_secs(10);

pub(super) async fn keep_recording(session: &Session, node: &Node) -> Infallible {
    let (mut recorded_at, mut audited_at) = (Instant::now(), Instant::now());
    loop {
        sleep(CHECK_INTERVAL).await;
        if session.raft.is_leader() && recorded_at.max(audited_at).elapsed() >= AUDIT_INTERVAL {
            session.forget_lost_record(node).await;
            audited_at = Instant::now();
        }
        if !session.raft.is_leader() || !session.needs_record(recorded_at) {
            continue;
        }
        match session.record(node).await {
            Ok(()) => recorded_at = Instant::now(),
            Err(error) => {
                tracing::debug!(%error, "the log's position was not recorded");
                sleep(RECORD_INTERVAL).await;
            }
        }
    }
}

impl Session {
    /// A sole voter answers nobody until it has stored a record. Every copy of its disk from before
    /// this process is then known to be old, however soon the process ends.
    pub(super) fn owes_first_record(&self, node: &Node) -> bool {
        self.raft.is_leader()
            && has_sole_voter(&self.disk.membership())
            && !node.has_recorded.load(Ordering::Relaxed)
    }

    /// Whether a replica on an old disk would know to ask `member`, should it get a vote under `id`.
    /// If not, the next record names it. The caller holds `membership_change` until it has proposed.
    pub(super) fn announce(&self, id: ReplicaId, member: &Member) -> bool {
        if has_vote(&self.disk.membership(), member) {
            return true;
        }
        self.applicants.lock().insert(id, (member.clone(), Instant::now()));
        let term = self.disk.log.term_and_committed().0;
        self.recorded.lock().as_ref().is_some_and(|(marker, record)| {
            term_of(marker) == term && record.newcomers.get(&id) == Some(member)
        })
    }

    fn needs_record(&self, recorded_at: Instant) -> bool {
        let Some((marker, record)) = self.recorded.lock().clone() else { return true };
        term_of(&marker) != self.disk.log.term_and_committed().0
            || record.newcomers != self.newcomers()
            || record.addresses != self.member_addresses()
            || has_sole_voter(&self.disk.membership())
                && self.disk.progress.applied() > Some(marker)
                && recorded_at.elapsed() >= RECORD_INTERVAL
    }

    /// A record that was deleted or altered guards against no old disk, so another must follow.
    async fn forget_lost_record(&self, node: &Node) {
        let Some((marker, record)) = self.recorded.lock().clone() else { return };
        if record.is_lost(node, marker).await {
            tracing::warn!(
                "the newest record under `positions/` in a blob store is missing or altered, and \
                 will be stored again; unless that store is new or was down, find out what else \
                 deletes or changes that folder"
            );
            *self.recorded.lock() = None;
        }
    }

    async fn record(&self, node: &Node) -> io::Result<()> {
        // Every change that an earlier record allowed is in the log before the marker.
        let turn = self.membership_change.lock().await;
        *self.recorded.lock() = None;
        let marker = self.write_marker().await.map_err(io::Error::other)?;
        let record = Record { newcomers: self.newcomers(), addresses: self.member_addresses() };
        drop(turn);
        record.store(node, marker).await?;
        self.disk.log.set_has_recorded().await?;
        *self.recorded.lock() = Some((marker, record));
        node.has_recorded.store(true, Ordering::Relaxed);
        Ok(())
    }

    fn member_addresses(&self) -> Vec<String> {
        self.disk.membership().nodes().map(|(_, member)| member.address.clone()).collect()
    }

    /// An applicant that has stopped asking is left out, because a starting replica may have to wait
    /// for each newcomer.
    fn newcomers(&self) -> BTreeMap<ReplicaId, Member> {
        let mut applicants = self.applicants.lock();
        applicants.retain(|_, (member, asked_at)| {
            asked_at.elapsed() < APPLICATION_LIFETIME && !has_vote(&self.disk.membership(), member)
        });
        applicants.iter().map(|(id, (member, _))| (*id, member.clone())).collect()
    }
}

/// Whether a voter has this name and address. A new disk in its place is asked like the old one.
fn has_vote(membership: &Membership, member: &Member) -> bool {
    membership.nodes().any(|(id, it)| it == member && is_voter(membership, *id))
}

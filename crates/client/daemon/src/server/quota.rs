//! Keeps one caller of the shared socket from using up what all of them need.
//!
//! A user may hold half of a quota. Within that, a container may hold a quarter, since the containers
//! of one machine often run as one user. Callers on the private socket are not counted.

use std::collections::HashMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::BoxFuture;
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Notify;
use trunkline_node_cache::PinQuota;
use trunkline_protocol::{Error, ErrorCode};

use super::peer::Peer;
use crate::limits::shared::{
    CONNECTIONS_MAX, EXCHANGES_MAX, LISTINGS_MAX, MEMORY_BYTES_MAX, NEW_TOKENS_MAX, OVERLAYS_MAX,
    QUOTA_TIMEOUT,
};

pub(super) struct Quotas {
    pub connections: Quota,
    pub overlays: Quota,
    pub listings: Quota,
    pub new_tokens: Quota,
    pub exchanges: Quota,
    /// The segments that are being fetched, checked or sent. Each is an open file.
    pub pinned_segments: Quota,
    pub memory_bytes: Quota,
    /// What checkouts keep on the cache's disk beyond its capacity. Jobs that share files each count
    /// them in full, so a total would mean nothing, and only each container is limited.
    pub held_bytes: Quota,
}

impl Quotas {
    pub fn new(cache_folder: &Path) -> io::Result<Self> {
        // The cache's segments need most of the descriptors.
        let descriptors = getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX);
        let disk = rustix::fs::statvfs(cache_folder)?;
        let half_disk_bytes = disk.f_blocks.saturating_mul(disk.f_frsize) / 2;
        Ok(Quotas {
            connections: Quota::divided("connections", CONNECTIONS_MAX.min(descriptors / 8)),
            overlays: Quota::divided("overlays", OVERLAYS_MAX),
            pinned_segments: Quota::divided("open files", (descriptors / 2).max(4)),
            listings: Quota::divided("capacity for listings", LISTINGS_MAX),
            exchanges: Quota::divided("capacity for exchanges of tokens", EXCHANGES_MAX),
            new_tokens: Quota::divided("capacity for checks of new tokens", NEW_TOKENS_MAX),
            memory_bytes: Quota::divided("memory", MEMORY_BYTES_MAX),
            held_bytes: Quota::new("disk space", [u64::MAX, u64::MAX, half_disk_bytes]),
        })
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Account {
    Everyone,
    User(u32),
    Container(u32, u64),
}

pub(super) struct Quota(Arc<Shared>);

struct Shared {
    what: &'static str,
    /// For everyone, for one user, and for one container.
    limits: [u64; 3],
    used: Mutex<HashMap<Account, u64>>,
    freed: Notify,
}

/// A part of a quota, which is given back when this is dropped.
pub(super) struct Permit {
    quota: Arc<Shared>,
    /// `None` for a caller who is not counted.
    accounts: Option<[Account; 3]>,
    amount: u64,
}

impl Quota {
    fn new(what: &'static str, limits: [u64; 3]) -> Self {
        Quota(Arc::new(Shared { what, limits, used: Mutex::default(), freed: Notify::new() }))
    }

    fn divided(what: &'static str, total: u64) -> Self {
        Quota::new(what, [total, total / 2, total / 4])
    }

    /// A permit for nothing yet.
    pub fn permit(&self, peer: &Peer) -> Permit {
        let uid = peer.user;
        let accounts =
            [Account::Everyone, Account::User(uid), Account::Container(uid, peer.mount_namespace)];
        Permit {
            quota: self.0.clone(),
            accounts: (!peer.is_trusted()).then_some(accounts),
            amount: 0,
        }
    }

    pub fn try_take(&self, peer: &Peer, amount: u64) -> Result<Permit, Error> {
        let mut permit = self.permit(peer);
        permit.try_grow(amount).map(|()| permit)
    }

    /// Waits a few seconds for the amount to be free.
    pub async fn take(&self, peer: &Peer, amount: u64) -> Result<Permit, Error> {
        let mut permit = self.permit(peer);
        permit.grow(amount).await.map(|()| permit)
    }
}

impl Permit {
    pub fn try_grow(&mut self, amount: u64) -> Result<(), Error> {
        let (Some(accounts), Shared { what, limits, used, .. }) = (self.accounts, &*self.quota)
        else {
            return Ok(());
        };
        if self.amount.saturating_add(amount) > limits[2] {
            let message = format!(
                "the shared node cache cannot give one job that much {what}; ask for fewer files"
            );
            return Err(Error::too_large(message));
        }
        let mut used = used.lock();
        let fits =
            |(account, limit): (&Account, &u64)| amount <= limit - used.get(account).unwrap_or(&0);
        if !accounts.iter().zip(limits).all(fits) {
            let message = format!(
                "the shared node cache has no more {what} for this user or container; try again"
            );
            return Err(Error::new(ErrorCode::Overloaded, message));
        }
        if amount > 0 {
            accounts.into_iter().for_each(|account| *used.entry(account).or_default() += amount);
        }
        self.amount += amount;
        Ok(())
    }

    /// Waits a few seconds for the amount to be free.
    pub async fn grow(&mut self, amount: u64) -> Result<(), Error> {
        let (quota, deadline) = (self.quota.clone(), tokio::time::Instant::now() + QUOTA_TIMEOUT);
        loop {
            let freed = quota.freed.notified();
            let outcome = self.try_grow(amount);
            let may_wait = outcome.as_ref().is_err_and(Error::is_retryable);
            if !may_wait || tokio::time::timeout_at(deadline, freed).await.is_err() {
                return outcome;
            }
        }
    }
}

/// A permit for nothing names a caller's accounts.
impl PinQuota for Permit {
    fn take(&self, count: u64) -> BoxFuture<'_, Result<Box<dyn Send + Sync>, Error>> {
        let mut permit = Permit { quota: self.quota.clone(), accounts: self.accounts, amount: 0 };
        async move { permit.grow(count).await.map(|()| Box::new(permit) as _) }.boxed()
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        let (Some(accounts), 1..) = (self.accounts, self.amount) else { return };
        let mut used = self.quota.used.lock();
        for account in accounts {
            let left = used.get_mut(&account).expect("a permit's accounts hold its amount");
            *left -= self.amount;
            if *left == 0 {
                used.remove(&account);
            }
        }
        self.quota.freed.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use trunkline_checkout::{Ids, Owner};

    use super::*;

    fn peer(uid: u32, mount_namespace: u64) -> Peer {
        let owner = Owner { ids: Ids { uid, gid: uid }, process: None, is_trusted: false };
        Peer {
            owner,
            user: uid,
            mount_namespace,
            sees_same_folders: false,
            is_in_other_network: false,
        }
    }

    #[test]
    fn a_container_gets_a_quarter_and_a_user_half_and_all_is_given_back() {
        let quota = Quota::divided("things", 8);
        let refusal = |peer, amount| quota.try_take(&peer, amount).err().map(|error| error.code);
        assert_eq!(refusal(peer(1, 1), 3), Some(ErrorCode::TooLarge));
        let first = quota.try_take(&peer(1, 1), 2).unwrap();
        assert_eq!(refusal(peer(1, 1), 1), Some(ErrorCode::Overloaded));
        let second = quota.try_take(&peer(1, 2), 2).unwrap();
        assert_eq!(refusal(peer(1, 3), 1), Some(ErrorCode::Overloaded));
        assert_eq!(refusal(peer(2, 3), 2), None);
        drop((first, second));
        assert!(quota.0.used.lock().is_empty());
    }

    #[tokio::test]
    async fn a_waiting_caller_gets_what_another_gives_back() {
        let (quota, peer) = (Quota::divided("things", 4), peer(1, 1));
        let held = quota.try_take(&peer, 1).unwrap();
        let (taken, ()) = tokio::join!(biased; quota.take(&peer, 1), async { drop(held) });
        assert!(taken.is_ok());
    }
}

//! The URLs of the cluster's replicas, so that a client which knows one replica finds them all.
//!
//! The log names each member's host, and the member itself tells its port for clients.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::future::join_all;
use parking_lot::Mutex;
use tokio::time::sleep;
use trunkline_consensus::Member;

use super::Replica;

const CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// What turns a member's address into a URL. The default gives no URL.
#[derive(Default)]
pub struct MemberUrls {
    scheme: &'static str,
    ports: Mutex<BTreeMap<String, u16>>,
}

impl MemberUrls {
    /// `ports` serves, by name, for the members that have not answered since this replica started.
    pub fn new(has_tls: bool, ports: BTreeMap<String, u16>) -> Self {
        MemberUrls { scheme: if has_tls { "https" } else { "http" }, ports: Mutex::new(ports) }
    }

    pub(super) fn of(&self, Member { name, address }: &Member) -> Option<String> {
        let (host, _) = address.rsplit_once(':')?;
        Some(format!("{}://{host}:{}", self.scheme, self.ports.lock().get(name)?))
    }
}

/// Asks each new member for its port. Runs for as long as it is polled.
pub(super) async fn keep_current(replica: Replica) {
    let mut heard = Vec::new();
    while !replica.member_urls.scheme.is_empty() {
        let mut members = replica.log.members();
        heard.retain(|id| members.iter().any(|status| status.replica_id == *id));
        members.retain(|status| !heard.contains(&status.replica_id));
        let answers = members.iter().map(|status| replica.log.software_of(&status.member));
        for (status, answer) in members.iter().zip(join_all(Vec::from_iter(answers)).await) {
            let Some(software) = answer else { continue };
            heard.push(status.replica_id);
            let port = software.client_port.map(|port| (status.member.name.clone(), port));
            replica.member_urls.ports.lock().extend(port);
        }
        sleep(CHECK_INTERVAL).await;
    }
}

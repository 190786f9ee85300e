//! Reports a disk's faults to the supervisor.

use std::io;

use tokio::sync::watch;

/// Why a disk went out of use.
#[derive(Clone, Debug)]
pub(crate) enum Fault {
    /// What it holds is wrong, and must be replaced from peers.
    Damaged(String),
    /// It cannot be read or written for now.
    Failed(String),
}

impl From<&io::Error> for Fault {
    fn from(error: &io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::InvalidData => Self::Damaged(error.to_string()),
            _ => Self::Failed(error.to_string()),
        }
    }
}

/// Carries a disk's first fault to the supervisor, since `openraft` passes on only its text.
#[derive(Clone, Default)]
pub(crate) struct Alarm(watch::Sender<Option<Fault>>);

impl Alarm {
    pub fn raise(&self, error: &io::Error) {
        self.0.send_modify(|fault| _ = fault.get_or_insert_with(|| error.into()));
    }

    pub async fn raised(&self) -> Fault {
        let mut faults = self.0.subscribe();
        let fault = faults.wait_for(Option::is_some).await.ok().and_then(|fault| fault.clone());
        fault.expect("the sender is alive, and the wait ends only with a fault")
    }
}

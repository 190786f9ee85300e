//! This node cache's offered downloads.

use std::collections::HashMap;

use parking_lot::Mutex;
use tokio_util::sync::{CancellationToken, DropGuard};

#[derive(Default)]
pub(crate) struct Offers(Mutex<State>);

#[derive(Default)]
struct State {
    last_number: u64,
    /// Each is cancelled when its download ends.
    under_way: HashMap<u64, CancellationToken>,
}

impl Offers {
    /// Gives the new offer's number. The download counts as under way until the guard is dropped.
    pub fn begin(&self) -> (u64, DropGuard) {
        let (state, ended) = (&mut *self.0.lock(), CancellationToken::new());
        state.under_way.retain(|_, ended| !ended.is_cancelled());
        state.last_number += 1;
        state.under_way.insert(state.last_number, ended.clone());
        (state.last_number, ended.drop_guard())
    }

    pub async fn until_ended(&self, number: u64) {
        let ended = self.0.lock().under_way.get(&number).cloned();
        if let Some(ended) = ended {
            ended.cancelled().await;
        }
    }
}

//! Bounds the requests in flight by count and by bytes, and shares that room between tokens.
//!
//! A token is let in while it holds less than is still free. Alone it can fill half the room, `n`
//! greedy tokens settle at `1 / (n + 1)` each, and there is always room left for a modest one.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use trunkline_protocol::{Error, Result};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(crate) struct Load {
    pub(crate) count: usize,
    pub(crate) bytes: usize,
}

pub(crate) struct Admission {
    room: Load,
    held: Arc<Mutex<Held>>,
}

#[derive(Default)]
struct Held {
    total: Load,
    by_token: HashMap<Arc<str>, Load>,
}

/// Gives its room back when dropped.
pub(crate) struct Pass {
    held: Arc<Mutex<Held>>,
    token: Arc<str>,
    bytes: usize,
}

impl Admission {
    pub(crate) fn new(room: Load) -> Self {
        Admission { room, held: Arc::default() }
    }

    /// Never waits: a queue here would only turn an early refusal into a late one.
    pub(crate) fn admit(&self, token: &str, bytes: usize) -> Result<Pass> {
        // An import can be larger than the whole room, and must not shut out everyone else.
        let bytes = bytes.min(self.room.bytes / 4);
        let mut held = self.held.lock();
        let Held { total, by_token } = &mut *held;
        let own = by_token.get(token).copied().unwrap_or_default();
        if own.count + total.count >= self.room.count || own.bytes + total.bytes >= self.room.bytes
        {
            return Err(Error::overloaded("this token has too much in flight; retry shortly"));
        }
        let token = Arc::<str>::from(token);
        for load in [total, by_token.entry(token.clone()).or_default()] {
            load.count += 1;
            load.bytes += bytes;
        }
        Ok(Pass { held: self.held.clone(), token, bytes })
    }

    pub(crate) fn in_flight(&self) -> Load {
        self.held.lock().total
    }
}

impl Drop for Pass {
    fn drop(&mut self) {
        let mut held = self.held.lock();
        let Held { total, by_token } = &mut *held;
        let own = by_token.get_mut(&self.token).expect("this pass is counted");
        for load in [total, own] {
            load.count -= 1;
            load.bytes -= self.bytes;
        }
        if by_token[&self.token].count == 0 {
            by_token.remove(&self.token);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(admission: &Admission, token: &str, bytes: usize) -> Vec<Pass> {
        std::iter::from_fn(|| admission.admit(token, bytes).ok()).collect()
    }

    #[test]
    fn greedy_tokens_leave_room_for_others() {
        let admission = Admission::new(Load { count: 64, bytes: 1 << 20 });
        let greedy = [fill(&admission, "a", 1), fill(&admission, "b", 1)];
        assert_eq!(greedy.each_ref().map(Vec::len), [32, 16]);
        assert!(admission.admit("modest", 1).is_ok());
        drop(greedy);
        assert_eq!(admission.in_flight(), Load::default());
    }

    #[test]
    fn a_request_larger_than_the_room_gets_in_and_shuts_nobody_out() {
        let admission = Admission::new(Load { count: 64, bytes: 1000 });
        let _import = admission.admit("a", 1_000_000).unwrap();
        assert_eq!(fill(&admission, "a", 100).len(), 3);
        assert!(admission.admit("b", 100).is_ok());
    }
}

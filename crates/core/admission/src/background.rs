//! The lowest priority on a node: work that no caller is waiting for.

use std::sync::Arc;

use tokio::time::sleep_until;

use crate::land_queue::LandQueues;

/// Tells a node's background work when to yield to lands: while this node refuses a caller's lands,
/// or those lands wait for half of `queue_wait_ms`. Work that yields must bound how much it puts off.
///
/// Clones share their state. The default belongs to no node, and never yields.
#[derive(Clone, Default)]
pub struct BackgroundPriority(pub(crate) Arc<LandQueues>);

impl BackgroundPriority {
    /// Whether background work that serves only this caller's lands should be left out. Other
    /// callers keep theirs, so one caller's flood does not slow their CI down.
    pub fn must_yield_for(&self, caller: &str) -> bool {
        self.0.is_overloaded_by(caller)
    }

    /// Waits while any caller's lands overload the node, for as long as `can_wait` says that it may.
    pub async fn yield_while(&self, can_wait: impl Fn() -> bool) {
        while let Some(time) = self.0.overloaded_until().filter(|_| can_wait()) {
            sleep_until(time).await;
        }
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use crate::pool::drop_after;
    use crate::{Admission, Limits, Workload};

    #[tokio::test(start_paused = true)]
    async fn background_work_yields_only_while_lands_are_refused_or_wait_long() {
        let limits =
            Limits { land_requests: 2, land_running: 1, read_requests: 1, ..Limits::default() };
        let node = Admission::new(&limits);
        let (background, admit) =
            (node.background(), |workload| node.admit(&"ada".into(), workload, false));
        let reads = [admit(Workload::Read), admit(Workload::Read)];
        assert!(reads[1].is_err() && !background.must_yield_for("ada"));

        let lands = [admit(Workload::Land).unwrap(), admit(Workload::Land).unwrap()];
        for (wait_ms, must_yield) in [(10, false), (500, false), (1500, true)] {
            drop_after(Duration::from_millis(wait_ms), lands[0].wait_to_run().await.unwrap());
            drop(lands[1].wait_to_run().await.unwrap());
            assert_eq!(background.must_yield_for("ada"), must_yield);
        }
        background.yield_while(|| false).await;
        assert!(background.must_yield_for("ada"));
        background.yield_while(|| true).await;
        assert!(!background.must_yield_for("ada"));
        assert!(admit(Workload::Land).is_err() && background.must_yield_for("ada"));
        assert!(!background.must_yield_for("bob"));
    }

    #[tokio::test(start_paused = true)]
    async fn drafts_give_way_to_queueing_lands_but_one_flood_does_not_stop_all_reviews() {
        let node = Admission::new(&Limits { land_requests: 1, ..Limits::default() });
        let admit = |caller: &str, workload| node.admit(&caller.into(), workload, false).ok();
        let drafts_admitted =
            |caller| Vec::from_iter((0..100).map_while(|_| admit(caller, Workload::Draft))).len();
        assert_eq!(drafts_admitted("ada"), 100);
        let lands = [admit("ada", Workload::Land), admit("ada", Workload::Land)];
        assert!(lands[1].is_none());
        assert_eq!([drafts_admitted("ada"), drafts_admitted("bob")], [0, 16]);
    }

    #[tokio::test(start_paused = true)]
    async fn open_drafts_of_one_caller_leave_room_for_the_drafts_of_others_while_lands_queue() {
        let node = Admission::new(&Limits { land_requests: 1, ..Limits::default() });
        let admit = |caller: &str, workload| node.admit(&caller.into(), workload, false).ok();
        let _slow_saves = [(); 20].map(|()| admit("slow", Workload::Draft).unwrap());
        let lands = [admit("flood", Workload::Land), admit("flood", Workload::Land)];
        assert!(lands[1].is_none() && admit("slow", Workload::Draft).is_none());
        assert!(admit("ada", Workload::Draft).is_some());
    }
}

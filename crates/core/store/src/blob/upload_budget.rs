//! Limits the bytes that a transfer uploads at once to what its link has carried just before.
//!
//! An upload that is given up stays in the buffers of sockets and proxies, and goes on filling the link.
//! So too many uploads cannot be taken back, and many quick small ones say nothing about large ones.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use tokio::time::Instant;

/// The uploads that are under way should end in about this time.
const HORIZON: Duration = Duration::from_secs(4);

#[derive(Default)]
pub(super) struct UploadBudget {
    /// Keeps the waiting uploads in order.
    queue: Mutex<()>,
    usage: watch::Sender<Usage>,
}

#[derive(Default)]
struct Usage {
    bytes_under_way: usize,
    /// When each upload within the horizon succeeded, and its size.
    recent: VecDeque<(Instant, usize)>,
    recent_bytes: usize,
}

impl Usage {
    fn forget_old(&mut self) {
        while let Some((_, bytes)) = self.recent.front().filter(|(at, _)| at.elapsed() > HORIZON) {
            self.recent_bytes -= bytes;
            self.recent.pop_front();
        }
    }
}

/// Gives its bytes back, also if the upload is dropped.
struct Share<'a>(&'a UploadBudget, usize);

impl Drop for Share<'_> {
    fn drop(&mut self) {
        self.0.usage.send_modify(|usage| {
            usage.bytes_under_way -= self.1;
            usage.forget_old();
        });
    }
}

impl UploadBudget {
    /// Runs an upload of this size once it fits, or is the only one.
    pub(super) async fn run<T, E>(
        &self,
        bytes: usize,
        upload: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let _share = {
            let _turn = self.queue.lock().await;
            let fits = |it: &Usage| {
                it.bytes_under_way == 0 || it.bytes_under_way + bytes <= it.recent_bytes
            };
            drop(self.usage.subscribe().wait_for(fits).await);
            self.usage.send_modify(|usage| usage.bytes_under_way += bytes);
            Share(self, bytes)
        };
        let answer = upload.await?;
        self.usage.send_modify(|usage| {
            usage.recent.push_back((Instant::now(), bytes));
            usage.recent_bytes += bytes;
        });
        Ok(answer)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::try_join_all;
    use tokio::time::{sleep, timeout};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn large_uploads_after_small_ones_do_not_pile_up_on_a_slow_link() {
        let (budget, link) = (UploadBudget::default(), &Mutex::new(()));
        let send = |bytes: usize| async move {
            let _turn = link.lock().await;
            sleep(Duration::from_micros(bytes as u64)).await;
        };
        let upload =
            |bytes| budget.run(bytes, async move { timeout(2 * HORIZON, send(bytes)).await });
        try_join_all([[1000; 200], [1 << 20; 200]].concat().into_iter().map(upload)).await.unwrap();
    }

    #[tokio::test(start_paused = true)]
    async fn a_fast_link_with_a_long_delay_is_soon_full() {
        let (budget, delay, began) =
            (UploadBudget::default(), Duration::from_millis(200), Instant::now());
        let upload = |_| budget.run(1 << 20, async { timeout(HORIZON, sleep(delay)).await });
        try_join_all((0..200).map(upload)).await.unwrap();
        assert!(began.elapsed() <= 10 * delay);
    }
}

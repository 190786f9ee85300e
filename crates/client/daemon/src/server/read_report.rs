//! Tells the region what this machine's checkouts read, so that new machines can be prewarmed.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use trunkline_checkout::Listing;
use trunkline_model::codec;
use trunkline_protocol::ReadReport;

use super::cluster::Remote;
use crate::limits::{REPORT_BYTES_PER_SECOND, REPORT_TIMEOUT, REPORTS_AT_ONCE};

/// Reports a checkout's folders in the background. A report is only a hint, so it may be lost.
pub(super) fn report_reads(remote: &Remote, files: &Listing) {
    static UNDER_WAY: Semaphore = Semaphore::const_new(REPORTS_AT_ONCE);
    let Ok(permit) = UNDER_WAY.try_acquire() else { return };
    // The report's few bytes are not the checkout's.
    let (client, files) = (remote.client.metered(Arc::default()), files.clone());
    tokio::spawn(async move {
        let report = ReadReport::of(files.iter().map(|(path, _)| path));
        drop(files);
        let bytes = codec::encoded_len(&report);
        if !report.folders.is_empty() && bytes <= ReadReport::BYTES_MAX {
            let _ = timeout(REPORT_TIMEOUT, client.report_reads(report)).await;
            sleep(Duration::from_secs(bytes as u64) / REPORT_BYTES_PER_SECOND).await;
        }
        drop(permit);
    });
}

//! Why a request may not go on.

use crate::{Resource, Workload};

/// Why a request may not go on. Each message says what to do next.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    /// The caller holds its share of a pool. The same request may succeed later.
    #[error("this caller has used its share of the node's {1} for {0} requests; try again soon")]
    ShareUsed(Workload, Resource),
    /// The caller's pools together hold all the memory that it may have. The same request may succeed
    /// later.
    #[error(
        "this caller's other requests hold all the memory that it may use on this node; try again \
         soon, or ask an operator to raise `total_memory_bytes`"
    )]
    TotalMemoryUsed,
    /// The request alone needs more memory than a caller may hold.
    #[error(
        "this request needs {needed_bytes} bytes of memory, and a caller may use {limit_bytes}; \
         send less at once, or ask an operator to raise `{workload}_memory_bytes` and \
         `total_memory_bytes`"
    )]
    TooLarge {
        /// The kind of request.
        workload: Workload,
        /// What the request needs, as far as that is known.
        needed_bytes: usize,
        /// The caller's share.
        limit_bytes: usize,
    },
    /// The caller has stored its daily quota. This is no verdict, because another copy
    /// of the request may have spent that quota, and may be landing.
    #[error(
        "this token has used its upload quota, which refills by {} MiB an hour; land fewer new \
         contents, try again later, or ask an operator to raise `upload_bytes_per_day`",
        (.bytes_per_day / 24).div_ceil(1 << 20)
    )]
    QuotaUsed {
        /// The quota.
        bytes_per_day: u64,
        /// How long the quota takes to refill enough for this request.
        wait_s: u32,
    },
    /// The request alone stores more than a whole day's quota.
    #[error(
        "this request stores more than a token's upload quota of {bytes_per_day} bytes a day; land \
         fewer new contents, or ask an operator to raise `upload_bytes_per_day`"
    )]
    AboveQuota {
        /// The quota.
        bytes_per_day: u64,
    },
    /// The caller has gone, its time has run out, or its token was revoked.
    #[error("the request was cancelled; send it again")]
    Cancelled,
}

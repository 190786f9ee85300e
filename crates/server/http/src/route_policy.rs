//! What each kind of route requires of a request.

use std::time::Duration;

use trunkline_admission::Workload;
use trunkline_protocol::Role;

/// What a route requires of a request, and which pools the request is charged to.
#[derive(Clone, Copy)]
pub struct RoutePolicy {
    pub(crate) role: Role,
    pub(crate) workload: Workload,
    pub(crate) body_bytes_max: usize,
    /// The time from the end of the request's body to the start of the response.
    pub(crate) timeout: Duration,
    /// Whether a node serves the route even before it has heard which tokens are revoked.
    pub(crate) while_recovering: bool,
}

impl RoutePolicy {
    /// For what a checkout needs, with any valid token.
    pub const READ: Self = RoutePolicy {
        role: Role::Read,
        workload: Workload::Read,
        body_bytes_max: 4096,
        timeout: Duration::from_secs(60),
        while_recovering: false,
    };
    pub(crate) const STATUS: Self = RoutePolicy { while_recovering: true, ..Self::READ };
    pub(crate) const HISTORY: Self = RoutePolicy { workload: Workload::History, ..Self::READ };
    pub(crate) const WATCH: Self = RoutePolicy { workload: Workload::Watch, ..Self::READ };
    /// For a land, which needs the role `land`.
    pub const LAND: Self = RoutePolicy { role: Role::Land, workload: Workload::Land, ..Self::READ };
    pub(crate) const UPLOAD: Self = RoutePolicy { workload: Workload::Upload, ..Self::LAND };
    pub(crate) const DRAFT: Self = RoutePolicy { workload: Workload::Draft, ..Self::LAND };
    /// An operator must reach a cluster that cannot recover, so replicas check revocation themselves.
    pub(crate) const ADMIN: Self =
        RoutePolicy { role: Role::Admin, while_recovering: true, ..Self::LAND };

    /// Sets the longest body, and the time from the end of the body to the start of the response.
    #[must_use]
    pub const fn with_limits(self, body_bytes_max: usize, timeout: Duration) -> Self {
        RoutePolicy { body_bytes_max, timeout, ..self }
    }

    /// For requests that are promised an answer, if only a retryable error, within 5 s.
    pub(crate) const fn prompt(self) -> Self {
        RoutePolicy { timeout: Duration::from_millis(4700), ..self }
    }
}

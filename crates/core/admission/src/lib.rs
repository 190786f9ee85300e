//! Admission control: every request is charged to its caller for what it costs, from before the
//! work starts until the work ends.
//!
//! - A *caller* is a token's name. All callers without a token count as one caller.
//! - A [`Workload`] is a kind of request, such as lands or history queries. Each workload has pools
//!   of its own, so one workload cannot starve another.
//! - A [`FairPool`] holds one [`Resource`] of one workload. A caller may take more of a pool only
//!   while as much stays free as the caller then holds, so a newcomer always finds room.
//! - A caller's memory also has one bound over all its pools and connections. Each workload is
//!   guaranteed a part of it.
//! - [`Admission::admit`] lets a request in, or refuses it at once. An admitted request has a
//!   [`Budget`], through which every layer of the node charges the caller for memory, threads and
//!   fetches. The budget also tells long work that its caller has gone.
//! - Work that no caller waits for has the lowest priority. [`BackgroundPriority`] tells it when to
//!   yield to lands.
//! - [`starvation`] tells whether the machine lets this process run only now and then.
//! - [`Limits`] holds the settings. `docs/reference/limits.md` explains them to operators.
//!
//! A node decides from its own pools alone, and tells no other node about its load. Backpressure
//! crosses tiers only as the refusal of a request.

mod address;
mod background;
mod budget;
mod caller_memory;
mod land_queue;
mod limits;
mod mutex;
mod node;
mod pool;
mod quota;
mod refusal;
mod starvation;

pub use address::machine_address;
pub use background::BackgroundPriority;
pub use budget::{Budget, CancelOnDrop};
pub use caller_memory::{ConnectionMemory, ConnectionPhase};
pub use limits::{Limits, Resource, Workload};
pub use node::{Admission, CallerName};
pub use pool::{Acquire, FairPool, Permit};
pub use quota::{QuotaPurpose, UnrecordedQuota};
pub use refusal::Refusal;
pub use starvation::starvation;

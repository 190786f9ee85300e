//! Serves any [`Service`](trunkline_repo::Service) over HTTP/1.1 and HTTP/2.
//!
//! Replicas and regional caches both listen through a [`Server`], so they share the public API
//! (`api`) and the binary routes between tiers (`rpc`). A request passes these steps:
//!
//! 1. `listener` accepts its connection, and `connection_table` charges the connection to a caller.
//!    The `socket` passes on the client's bytes once the caller has paid for their `input_buffers`.
//! 2. `connection` reads the request. If the request is a land and its caller has too many open,
//!    `load_shedder` refuses it there, and `read_pacer` slows down a client that asks again at once.
//! 3. The router picks a route. For a route that needs a token, `auth` checks the token and the role.
//!    `signature_throttle` slows down an address that sends forged tokens.
//! 4. `admission` opens a budget for the request, reads the body and waits for the request's turn.
//! 5. The handler runs. It finds a [`Repo`](trunkline_repo::Repo) among the request's extensions.
//!    The handler is dropped if its client goes away, its time runs out or its token is revoked.
//! 6. `response_body` keeps the request charged until the last byte of the response has been sent.

mod access_log;
mod admission;
mod api;
mod api_error;
mod app;
mod auth;
mod caller_connections;
mod connection;
mod connection_state;
mod connection_table;
mod frame_meter;
mod input_buffers;
mod listener;
mod load_shedder;
mod manifests;
mod poll_throttle;
mod previous_process;
mod read_pacer;
mod request_body;
mod response_body;
mod rotating_file;
mod route_policy;
mod router;
mod rpc;
mod signature_throttle;
mod socket;
mod telemetry;

pub use admission::AuthLayer;
pub use api::{parse_json_land, rebase_version};
pub use api_error::{ApiError, ApiResult};
pub use listener::{OpenPort, Server, StartError};
pub use previous_process::wait_for_previous_process;
pub use route_policy::RoutePolicy;
pub use telemetry::metrics_text;

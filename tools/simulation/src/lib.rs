//! Deterministic simulation of the replicas: the real ones, from a request down to the log and the
//! blob store's client, on a simulated network, clock, disk and blob store.
//!
//! Each replica has a tokio runtime of its own with a paused clock, and a [`World`] steps them all
//! on one thread. So a replica can be killed or frozen between any two of its waits, and the seed
//! alone decides what happens. Clients land and read throughout; [`World::finish`] then heals
//! everything and checks what they saw against the promises.
//!
//! [`run`] draws faults at random. The tests also script the rare schedules by hand.
//!
//! ```text
//! cargo run --profile simulation -p trunkline-simulation -- --seeds 20000 --threads 10
//! cargo run --profile simulation -p trunkline-simulation -- --reviews --seeds 400
//! cargo run --profile simulation -p trunkline-simulation -- --losses --seeds 1000
//! RUST_LOG=trunkline=info cargo run -p trunkline-simulation -- --first 1234 --seeds 1
//! ```
//!
//! Not simulated: the storage engines' files, TLS, HTTP and the caches.

#[cfg(not(tokio_unstable))]
compile_error!("seeding tokio needs `--cfg tokio_unstable`; RUSTFLAGS hides .cargo/config.toml's");

mod check;
mod clients;
mod databases;
mod disk;
mod faults;
mod host;
mod levers;
mod losses;
mod machine;
mod network;
mod regions;
mod requests;
mod reviews;
mod store;
mod sweep;
mod world;

pub use check::Violation;
pub use disk::Image;
pub use store::StoreHealth;
pub use sweep::{Summary, run, sweep, sweep_with_losses, sweep_with_regions, sweep_with_reviews};
pub use world::{Bug, LOG_TIME, Options, World};

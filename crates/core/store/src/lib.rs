//! Where objects are kept: permanently in the blob store, and temporarily in caches.
//!
//! - [`BlobStore`] holds one object for each id, in a local folder or behind any S3 endpoint. An
//!   object is durable once its put returns, and every get verifies the object. Contents that have
//!   not landed are *staged* under a separate prefix for each week, which is deleted as a whole.
//!   It can stand for two stores in different regions.
//! - [`ownership`] tells whose a store is, and which stores are partners. A node connects through
//!   its [`ClusterStores`].
//! - [`StoredRevocations`] keeps a copy of each revoked name in the blob store.
//! - [`DiskCache`] keeps a bounded number of bytes on a local disk, and may drop any of them.
//! - [`SingleFlight`] merges concurrent cache misses, so that a key which many callers want is
//!   fetched once.
//!
//! Objects are not kept by trunk or trunk number, because an id names the same bytes in every
//! history.

mod blob;
mod disk;
pub mod ownership;
mod single_flight;

pub use blob::{
    Area, BACKUP_INDEX, BlobStore, Config, Endpoints, Error, HeldFolder, ReadResult, S3Config,
    Section,
};
pub use disk::{DiskBatch, DiskCache, StoredObject};
pub use ownership::{ClusterStores, Recorded, StoredRevocations};
pub use single_flight::{FetchClaim, FetchReceiver, SingleFlight};

//! The blob store: one object for each id, in its packed form.
//!
//! A cluster may have two stores of equal rank. Every request then follows one rule:
//!
//! - A write goes to both, and succeeds if either takes it.
//! - A read is answered by either store that has the key. Only both together can say that a key is
//!   absent, or list a folder.
//!
//! So no read misses an acknowledged write, whichever store was down at that time.

mod checked_http;
mod circuit_breaker;
mod config;
mod covered;
mod endpoints;
mod erase;
mod failure;
mod folder;
mod guard;
mod health;
mod hidden_copies;
mod keys;
mod lane;
mod listing;
mod pair;
mod read;
mod reopened;
mod repair;
mod single;
mod staging;
mod transfer;
mod upload_budget;
mod window;

use std::sync::Arc;

use bytes::Bytes;
use object_store::ObjectStore;
use trunkline_model::{DamagedObject, Object};

use config::Backend;
pub use config::{Config, S3Config};
pub use covered::HeldFolder;
use folder::Folder;
pub(crate) use guard::Guard;
pub use listing::Section;
use pair::Member;
pub use read::ReadResult;
use single::SingleStore;

/// The name of the value that marks a store as a backup.
pub const BACKUP_INDEX: &str = "backup.json";

/// Clients that all serve the objects of one store.
pub type Endpoints = Vec<Arc<dyn ObjectStore>>;

/// Why the blob store gave no answer. An object that it lacks is not an error.
#[derive(Debug, Clone, thiserror::Error)]
pub enum Error {
    /// The store cannot be opened as configured.
    #[error("the blob store's configuration is wrong: {0}")]
    Config(String),
    /// Every attempt failed or timed out.
    #[error("the blob store is unavailable ({0}); try again")]
    Unavailable(String),
    /// One of two stores has no intact copy, and the other gave no answer.
    #[error("one blob store lacks the object, and the other is unavailable; try again")]
    Unconfirmed,
    /// The store holds bytes that do not match this id.
    #[error("in the blob store, {0}; land a copy of the file with `--upload-all` to repair it")]
    Damaged(DamagedObject),
}

impl Error {
    /// Whether a node's answer comes from [`Self::Damaged`]. The answer has no field for that, so its words must stay.
    pub fn reports_damage(answer: &trunkline_protocol::Error) -> bool {
        answer.message.contains("in the blob store, object ")
    }
}

impl From<Error> for trunkline_protocol::Error {
    fn from(cause: Error) -> Self {
        Self::unavailable(cause.to_string())
    }
}

/// A part of the blob store. One object may have a copy in several areas.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Area {
    /// The objects that are kept for good.
    Permanent,
    /// The objects that were staged in this week.
    Staging(u64),
}

impl Area {
    /// That week of staging, or the permanent area if there is no week.
    pub fn of_week(week: Option<u64>) -> Self {
        week.map_or(Area::Permanent, Area::Staging)
    }
}

/// A connection to a cluster's blob store, or to both if it has two. Clones share its concurrency
/// limits. Requests beyond those limits wait in order.
#[derive(Clone)]
pub struct BlobStore {
    members: Arc<[Member]>,
}

impl BlobStore {
    /// Checks the configuration, and creates a local folder. It sends no request, so a node can
    /// start while the store is down.
    pub fn open(config: &Config) -> Result<Self, Error> {
        config.connect(Folder::open).map(SingleStore::new).map(Self::alone)
    }

    /// Like [`Self::open`], for one store or two that may be used only while they pass their guards.
    /// This does not touch a folder, because its file server may hang.
    pub(crate) fn open_guarded(stores: &[(&Config, Arc<dyn Guard>)]) -> Result<Self, Error> {
        let open = |(config, guard): &(&Config, Arc<dyn Guard>)| {
            let backend = config.connect(|path| Folder::open_guarded(path, guard.clone()))?;
            let mut store = SingleStore::guarded(backend, guard);
            store.location = config.location();
            Ok(store)
        };
        stores.iter().map(open).collect::<Result<_, _>>().map(Self::of)
    }

    /// Like [`Self::open_guarded`], with each store as for [`Self::behind`].
    pub(crate) fn guarded_behind(stores: Vec<(Endpoints, Arc<dyn Guard>)>) -> Self {
        let open = |(endpoints, guard)| SingleStore::guarded(Backend::behind(endpoints), &guard);
        Self::of(stores.into_iter().map(open).collect())
    }

    fn of(stores: Vec<SingleStore>) -> Self {
        match <[_; 2]>::try_from(stores) {
            Ok(both) => Self::pair(both),
            Err(only) => Self::alone(only.into_iter().next().expect("there is a store")),
        }
    }

    /// A store made of the given endpoints. All must serve the same objects and put them
    /// atomically.
    pub fn behind(endpoints: Endpoints) -> Self {
        Self::alone(SingleStore::behind(endpoints))
    }

    /// Two stores, each as for [`Self::behind`].
    pub fn pair_behind(endpoints: [Endpoints; 2]) -> Self {
        Self::pair(endpoints.map(SingleStore::behind))
    }

    /// A hash of where a node's configuration says that its stores are, in either order.
    pub fn location(&self) -> u64 {
        self.members.iter().fold(0, |hash, member| hash ^ member.store.location)
    }

    /// How many reads may be under way at once. Asking for more only queues them.
    pub fn reads_max(&self) -> usize {
        self.members[0].store.reads.window.size_max
    }

    /// Whether each store is a folder. A put has then been synced when it returns, and
    /// [`Self::put_all`] gains from large batches.
    pub fn is_folder(&self) -> bool {
        self.members.iter().all(|member| member.store.folder.is_some())
    }

    /// Stores the object durably, replacing any copy under its id, including a damaged one. An
    /// interrupted put never harms an existing copy.
    pub async fn put(&self, object: &Object) -> Result<(), Error> {
        self.write(async |store| {
            let _under_way = store.puts_under_way.read().await;
            store.put_in(Area::Permanent, object, false).await
        })
        .await
    }

    /// Stores many objects. After an error, any of them may or may not have been stored.
    pub async fn put_all(&self, objects: Vec<Object>) -> Result<(), Error> {
        self.put_all_in(Area::Permanent, objects).await
    }

    /// Like [`Self::put_all`], for any area.
    pub async fn put_all_in(&self, area: Area, objects: Vec<Object>) -> Result<(), Error> {
        self.write(|store| store.put_all_in(area, objects.clone(), false)).await
    }

    /// Reads a value that has a name instead of a hash, such as a backup's index.
    pub async fn get_named(&self, name: &str) -> Result<Option<Bytes>, Error> {
        let answers =
            self.read(vec![()], |store, _| async move { vec![((), store.get_named(name).await)] });
        answers.await.remove(0).1
    }

    /// Durably replaces a named value. If the put is interrupted, either the old or the new value
    /// remains.
    ///
    /// A request that was repeated or given up can still arrive after a later put. So a name whose
    /// value changes may go back to any earlier value.
    pub async fn put_named(&self, name: &str, bytes: Bytes) -> Result<(), Error> {
        self.write(|store| store.put_named(name, bytes.clone())).await
    }

    /// Stores an empty value for a command that may run as root. In a folder, all that this creates gets
    /// the owner of the folder above it, so that the nodes can go on there.
    pub(crate) async fn put_empty_for_nodes(&self, name: &str) -> Result<(), Error> {
        let put = async |store: &SingleStore| match &store.folder {
            Some(folder) => folder.create_for_owner(name).await,
            None => store.put_named(name, Bytes::new()).await,
        };
        self.write(put).await
    }

    /// Whether the store takes a value of this size now, under a name that nothing else uses.
    pub async fn takes_write_of(&self, bytes: usize) -> bool {
        self.put_named("write-probe", vec![0; bytes].into()).await.is_ok()
    }

    /// The names of the values and subfolders directly inside a folder, without the folder's name.
    pub async fn list_named(&self, folder: &str) -> Result<Vec<String>, Error> {
        self.list(|store| store.list_named(folder)).await
    }

    /// Deletes a named value, if it exists.
    pub async fn delete_named(&self, name: &str) -> Result<(), Error> {
        self.write(|store| store.delete_named(name)).await
    }
}

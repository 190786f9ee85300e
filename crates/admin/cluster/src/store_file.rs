//! The `[store]` table of a TOML file, which describes a blob store.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use trunkline_store as store;
use trunkline_store::ownership::labels::FOUNDERS;

use crate::files::read_toml_checking;

/// The default blob store, which is a folder inside the cluster folder.
pub fn local_store() -> store::Config {
    store::Config::Folder("blobs".into())
}

/// Any TOML file with a `[store]` table.
#[derive(Serialize, Deserialize)]
pub(crate) struct StoreFile {
    pub store: store::Config,
}

/// The `[store]` table of a file, with absolute paths.
pub fn read_store(path: &Path) -> Result<store::Config> {
    let StoreFile { mut store } = read_toml_checking(path, "store.")?;
    resolve_store_paths(&mut store, path).map(|()| store)
}

/// The `[second_store]` table of a file, unless it names a folder that no cluster or backup has used.
pub fn read_used_second_store(path: &Path) -> Result<Option<store::Config>> {
    #[derive(Deserialize)]
    struct SecondStoreFile {
        second_store: Option<store::Config>,
    }
    let SecondStoreFile { second_store } = read_toml_checking(path, "second_store.")?;
    let Some(mut store) = second_store else { return Ok(None) };
    resolve_store_paths(&mut store, path)?;
    let is_unused = matches!(&store, store::Config::Folder(it) if !it.join(FOUNDERS).is_dir()
            && !it.join(store::BACKUP_INDEX).exists());
    Ok((!is_unused).then_some(store))
}

/// Whether a file with a `[store]` table belongs to a cluster that exists already.
pub fn is_of_a_cluster(path: &Path) -> bool {
    path.with_file_name("keys").is_dir() || path.ends_with("node.toml")
}

/// Like [`read_store`], for a store that is about to be written to. If the file belongs to an
/// existing cluster, its folder must be that cluster's blob store, and not a bare mount point.
pub fn read_mounted_store(path: &Path) -> Result<store::Config> {
    let store = read_store(path)?;
    if let store::Config::Folder(folder) = &store
        && is_of_a_cluster(path)
    {
        ensure!(
            folder.join(FOUNDERS).is_dir(),
            "{} is not the blob store of the cluster that {} describes, since it has no folder \
             `founders`: mount its volume. If the store is lost for good, make that folder",
            folder.display(),
            path.display()
        );
    }
    Ok(store)
}

/// Makes the store's paths absolute, starting from the folder of the file `named_in`. Also checks
/// a bucket's settings, without sending a request.
pub fn resolve_store_paths(store: &mut store::Config, named_in: &Path) -> Result<()> {
    if let Some(path) = store_path(store) {
        *path = std::path::absolute(named_in.with_file_name(&path))?;
    }
    if let store::Config::S3(_) = store {
        store::BlobStore::open(store)
            .with_context(|| format!("cannot use {}", named_in.display()))?;
    }
    Ok(())
}

/// The one path among a store's settings: its folder, or the file with its secret.
pub(crate) fn store_path(store: &mut store::Config) -> Option<&mut PathBuf> {
    match store {
        store::Config::Folder(folder) => Some(folder),
        store::Config::S3(s3) => s3.secret_key_file.as_mut(),
    }
}

/// Whether two stores have the same settings, if relative paths start at `dir`.
pub(crate) fn is_same_store(dir: &Path, first: &store::Config, second: &store::Config) -> bool {
    let mut stores = [first.clone(), second.clone()];
    stores.iter_mut().filter_map(store_path).for_each(|path| *path = dir.join(&path));
    stores[0] == stores[1]
}

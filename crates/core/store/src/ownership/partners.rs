//! Tells a node that its configuration lacks a store which may hold acknowledged writes.
//!
//! Each store of a pair has two empty notes under `pairs/TRUNK/`. `is-ID` gives it a random id, and
//! `needs-ID` names its partner. A listing is complete only if it covers every store that is needed.
//!
//! A node with one store never deletes the notes, because other nodes may still write to two. Only
//! the operator knows when that has ended.

use bytes::Bytes;
use futures::future::{join_all, try_join};
use trunkline_model::TrunkId;

use crate::{BlobStore, Error};

const IS: &str = "is-";
const NEEDS: &str = "needs-";

fn folder(trunk: TrunkId) -> String {
    format!("pairs/{trunk}")
}

fn note(trunk: TrunkId, kind: &str, id: u64) -> String {
    format!("{}/{kind}{id}", folder(trunk))
}

/// The name of the note that only the store with this id holds.
pub(super) fn id_note(trunk: TrunkId, id: u64) -> String {
    note(trunk, IS, id)
}

struct Notes {
    own: Vec<u64>,
    needed: Vec<u64>,
}

async fn notes(store: &BlobStore, trunk: TrunkId) -> Result<Notes, Error> {
    let names = store.list_named(&folder(trunk)).await?;
    let ids = |kind: &str| {
        names.iter().filter_map(|name| name.strip_prefix(kind)?.parse().ok()).collect()
    };
    Ok(Notes { own: ids(IS), needed: ids(NEEDS) })
}

/// Makes each of two stores name the other, and no earlier partner.
pub async fn note_partners(
    store: &BlobStore,
    trunk: TrunkId,
    new_id: fn() -> u64,
) -> Result<(), Error> {
    let mut stores = Vec::new();
    // Both have an id before either needs the other, so an interruption leaves nothing missing.
    for store in store.each() {
        let Notes { own, needed } = notes(&store, trunk).await?;
        let id = own.first().copied().unwrap_or_else(new_id);
        if own.is_empty() {
            store.put_named(&id_note(trunk, id), Bytes::new()).await?;
        }
        stores.push((store, id, needed));
    }
    for (index, (store, _, needed)) in stores.iter().enumerate() {
        let (_, partner, _) = stores[stores.len() - 1 - index];
        if !needed.contains(&partner) {
            store.put_named(&note(trunk, NEEDS, partner), Bytes::new()).await?;
        }
        for &id in needed {
            if id != partner {
                store.delete_named(&note(trunk, NEEDS, id)).await?;
            }
        }
    }
    Ok(())
}

/// The id of the partner that this one store names.
pub async fn partner_id(store: &BlobStore, trunk: TrunkId) -> Result<Option<u64>, Error> {
    Ok(notes(store, trunk).await?.needed.pop())
}

/// The id of the pair to which each store of this connection says that it belongs, if they agree.
pub async fn pair_id(store: &BlobStore, trunk: TrunkId) -> Result<Option<u64>, Error> {
    let mut ids = Vec::new();
    for store in store.each() {
        let Notes { own, needed } = notes(&store, trunk).await?;
        ids.push(match (own.first(), &needed[..]) {
            (Some(own), [partner]) => Some(own ^ partner),
            _ => None,
        });
    }
    Ok(ids[0].filter(|_| ids.iter().all(|id| *id == ids[0])))
}

/// Whether a store has a partner that this connection does not include.
pub async fn lacks_partner(store: &BlobStore, trunk: TrunkId) -> Result<bool, Error> {
    let Notes { own, needed } = notes(store, trunk).await?;
    Ok(needed.iter().any(|id| !own.contains(id)))
}

/// Like [`BlobStore::list_named`], but fails if this connection lacks a store's partner.
pub(super) async fn list_with_partner(
    store: &BlobStore,
    trunk: TrunkId,
    folder: &str,
) -> Result<Vec<String>, Error> {
    match try_join(store.list_named(folder), lacks_partner(store, trunk)).await? {
        (names, false) => Ok(names),
        (_, true) => Err(Error::Config("it lacks one of the cluster's two stores".into())),
    }
}

/// Like [`BlobStore::put_named`], but one of two stores is enough only if it belongs to `current_pair`.
/// A node need not read a store that is new, or that has been replaced.
pub(super) async fn put_with_partner(
    store: &BlobStore,
    trunk: TrunkId,
    current_pair: Option<u64>,
    name: &str,
    bytes: Bytes,
) -> Result<(), Error> {
    let stores = store.each();
    let puts = Vec::from_iter(stores.iter().map(|store| store.put_named(name, bytes.clone())));
    let outcomes = join_all(puts).await;
    let Some(failure) = outcomes.iter().find_map(|outcome| outcome.clone().err()) else {
        return Ok(());
    };
    match outcomes.iter().position(Result::is_ok).zip(current_pair) {
        Some((taker, pair)) if pair_id(&stores[taker], trunk).await? == Some(pair) => Ok(()),
        _ => Err(failure),
    }
}

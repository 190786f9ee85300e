//! Checks the copy of an object in every store, and repairs one that is damaged, unreadable or missing.

use std::collections::BTreeMap;

use futures::StreamExt;
use futures::future::join_all;
use metrics::counter;
use trunkline_model::{Object, ObjectId};

use super::{Area, BlobStore, Error, ReadResult};

type Answer = Result<Option<Object>, Error>;

impl BlobStore {
    /// Reads objects from every store, and puts an intact copy wherever there is none. An object is
    /// returned only if every store then has it.
    pub async fn get_all_repairing(&self, area: Area, ids: Vec<ObjectId>) -> Vec<ReadResult> {
        let stores = self.each();
        let reads = stores.iter().map(|store| store.get_all_in(area, ids.clone()).concat());
        let mut copies = BTreeMap::<_, Vec<_>>::new();
        for (answers, store) in join_all(Vec::from_iter(reads)).await.into_iter().zip(&stores) {
            for (id, answer) in answers {
                copies.entry(id).or_default().push((store.clone(), answer));
            }
        }
        let settle = |(id, copies)| async move { (id, repair(area, copies).await) };
        join_all(Vec::from_iter(copies.into_iter().map(settle))).await
    }
}

async fn repair(area: Area, copies: Vec<(BlobStore, Answer)>) -> Answer {
    let (mut intact, mut damage, mut lacking) = (None, None, Vec::new());
    let mut unreadable = None;
    for (store, answer) in copies {
        match answer {
            Ok(Some(object)) => intact = Some(object),
            Ok(None) | Err(Error::Damaged(_)) => {
                damage = damage.or(answer.err());
                lacking.push(store);
            }
            Err(failure) => unreadable = unreadable.or(Some((store, failure))),
        }
    }
    if let Some((store, failure)) = unreadable {
        // Only a write tells a bad sector or one bad key from an outage.
        let Some(object) = &intact else { return Err(failure) };
        if store.put_all_in(area, vec![object.clone()]).await.is_err()
            || !matches!(
                store.get_all_in(area, vec![object.id()]).concat().await[..],
                [(_, Ok(Some(_)))]
            )
        {
            return Err(failure);
        }
        counter!("trunkline_store_copied_total").increment(1);
    }
    let Some(object) = intact else { return damage.map_or(Ok(None), Err) };
    for store in lacking {
        store.put_all_in(area, vec![object.clone()]).await?;
        counter!("trunkline_store_copied_total").increment(1);
    }
    Ok(Some(object))
}

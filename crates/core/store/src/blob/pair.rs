//! Sends a request to one store or to both, and combines their answers.

use futures::TryFutureExt;
use futures::future::{join_all, try_join_all};

use super::health::{self, Health};
use super::single::SingleStore;
use super::{BlobStore, Error};

#[derive(Clone)]
pub(super) struct Member {
    pub(super) store: SingleStore,
    /// Only a store that has a partner is probed.
    health: Option<Health>,
}

type Answer<T> = Result<Option<T>, Error>;

impl Member {
    /// Like [`Self::unless_down`], but also gives up on a store that only answers reads.
    async fn write<T>(&self, request: impl Future<Output = Result<T, Error>>) -> Result<T, Error> {
        let request = self.store.admit_write().and_then(|()| request);
        let Some(health) = &self.health else { return request.await };
        let doubt_if_late = async {
            loop {
                tokio::time::sleep(health::LATE_AFTER).await;
                health.doubt_writes();
            }
        };
        tokio::select! {
            biased;
            () = health.until_only_partner_takes_writes() => {
                Err(Error::Unavailable(format!("the {} store takes no writes", health.name())))
            }
            answer = self.unless_down(request.inspect_err(|_| health.doubt_writes())) => answer,
            never = doubt_if_late => never,
        }
    }

    /// Gives a request up once the store is down, unless its partner is no better.
    async fn unless_down<T>(
        &self,
        request: impl Future<Output = Result<T, Error>>,
    ) -> Result<T, Error> {
        let Some(health) = &self.health else { return request.await };
        tokio::select! {
            biased;
            () = health.until_down_and_worse() => {
                Err(Error::Unavailable(format!("the {} store is down", health.name())))
            }
            answer = request => answer,
        }
    }
}

impl BlobStore {
    pub(super) fn alone(store: SingleStore) -> Self {
        BlobStore { members: [Member { store, health: None }].into() }
    }

    /// Probes both stores on the current runtime, for as long as the connection is in use.
    pub(super) fn pair(stores: [SingleStore; 2]) -> Self {
        let members = health::start_probing(stores.clone()).into_iter().zip(stores);
        BlobStore {
            members: members
                .map(|(health, store)| Member { store, health: Some(health) })
                .collect(),
        }
    }

    /// A connection to each store by itself.
    pub fn each(&self) -> Vec<BlobStore> {
        self.members.iter().map(|member| BlobStore { members: [member.clone()].into() }).collect()
    }

    pub(super) async fn write<'a, T, F>(
        &'a self,
        request: impl Fn(&'a SingleStore) -> F,
    ) -> Result<T, Error>
    where
        F: Future<Output = Result<T, Error>>,
    {
        let writes = self.members.iter().map(|member| member.write(request(&member.store)));
        let writes = join_all(Vec::from_iter(writes));
        writes.await.into_iter().reduce(Result::or).expect("there is a store")
    }

    /// The sorted union of what the stores list.
    pub(super) async fn list<'a, T: Ord, F>(
        &'a self,
        request: impl Fn(&'a SingleStore) -> F,
    ) -> Result<Vec<T>, Error>
    where
        F: Future<Output = Result<Vec<T>, Error>>,
    {
        let lists = self.members.iter().map(|member| member.unless_down(request(&member.store)));
        let lists = try_join_all(Vec::from_iter(lists));
        let mut union = Vec::from_iter(lists.await?.into_iter().flatten());
        union.sort_unstable();
        union.dedup();
        Ok(union)
    }

    /// Asks the better store for all keys, and the other store for those that the first did not deliver.
    pub(super) async fn read<'a, K: Copy + PartialEq, T, F>(
        &'a self,
        keys: Vec<K>,
        request: impl Fn(&'a SingleStore, Vec<K>) -> F,
    ) -> Vec<(K, Answer<T>)>
    where
        F: Future<Output = Vec<(K, Answer<T>)>>,
    {
        let ask = |member: &'a Member, keys| Box::pin(request(&member.store, keys));
        let [first @ Member { health: Some(health), .. }, second] = &*self.members else {
            let only = &self.members[0];
            let answers = only.unless_down(async { Ok(ask(only, keys.clone()).await) }).await;
            return answers.unwrap_or_else(|cause| all_failed(keys, &cause));
        };
        let (mut better, mut other, health) = match health.is_preferred() {
            true => (first, second, health.clone()),
            false => (second, first, health.of_partner()),
        };
        let mut answers = tokio::select! {
            biased;
            answers = ask(better, keys.clone()) => answers,
            () = health.until_partner_is_fitter() => {
                std::mem::swap(&mut better, &mut other);
                ask(better, keys).await
            }
        };
        let misses =
            Vec::from_iter(answers.extract_if(.., |(_, answer)| !matches!(answer, Ok(Some(_)))));
        if misses.is_empty() {
            return answers;
        }
        let keys = Vec::from_iter(misses.iter().map(|(key, _)| *key));
        let retries = other.unless_down(async { Ok(ask(other, keys.clone()).await) }).await;
        for (key, retry) in retries.unwrap_or_else(|cause| all_failed(keys, &cause)) {
            let (_, miss) =
                misses.iter().find(|(missed, _)| *missed == key).expect("it was asked for");
            answers.push((key, combine(miss.as_ref().err().cloned(), retry)));
        }
        answers
    }
}

/// `miss` is why one store did not deliver, or `None` if it lacks the key.
fn combine<T>(miss: Option<Error>, retry: Answer<T>) -> Answer<T> {
    match (miss, retry) {
        (_, Ok(Some(found))) => Ok(Some(found)),
        (Some(Error::Unavailable(_)), Err(cause @ Error::Unavailable(_))) => Err(cause),
        (Some(Error::Unavailable(_)), _) | (_, Err(Error::Unavailable(_))) => {
            Err(Error::Unconfirmed)
        }
        (Some(damage), _) | (None, Err(damage)) => Err(damage),
        (None, Ok(None)) => Ok(None),
    }
}

pub(super) fn all_failed<K, T>(keys: Vec<K>, cause: &Error) -> Vec<(K, Answer<T>)> {
    keys.into_iter().map(|key| (key, Err(cause.clone()))).collect()
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use tokio::time::{sleep, timeout};
    use trunkline_model::{Mode, pack_content};

    use super::*;
    use crate::Section;

    type Backend = Arc<ThrottledStore<InMemory>>;

    fn pair() -> (BlobStore, [Backend; 2]) {
        let backends = [(); 2]
            .map(|()| Arc::new(ThrottledStore::new(InMemory::new(), ThrottleConfig::default())));
        (BlobStore::pair_behind(backends.clone().map(|backend| vec![backend as _])), backends)
    }

    fn delay(backend: &Backend, time: Duration) {
        backend.config_mut(|config| {
            (config.wait_get_per_call, config.wait_put_per_call) = (time, time)
        });
    }

    #[tokio::test(start_paused = true)]
    async fn the_nearer_store_is_read_until_it_falls_silent_and_then_nothing_waits_for_it() {
        let (store, [far, near]) = pair();
        for (store, name) in store.each().into_iter().zip(["far", "near"]) {
            store.put_named("name", name.into()).await.unwrap();
        }
        delay(&far, Duration::from_millis(40));
        sleep(Duration::from_secs(1)).await;
        assert_eq!(store.get_named("name").await.unwrap().unwrap(), "near");

        delay(&near, Duration::from_secs(3600));
        assert_eq!(store.get_named("name").await.unwrap().unwrap(), "far");
        store.put_named("other", "".into()).await.unwrap();
        // The clock is paused, so this fails only if a request waits for the silent store.
        for _ in 0..100 {
            let requests = async {
                store.put_named("other", "".into()).await.unwrap();
                assert!(matches!(store.get_named("absent").await, Err(Error::Unconfirmed)));
                assert!(store.list_named("folder").await.is_err());
            };
            timeout(Duration::from_millis(200), requests).await.unwrap();
            sleep(Duration::from_millis(500)).await;
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_store_that_only_answers_reads_holds_up_no_write_and_is_written_again_once_it_can() {
        let (store, [_, second]) = pair();
        store.each()[1].put_named("old", "".into()).await.unwrap();
        second.config_mut(|config| config.wait_put_per_call = Duration::from_secs(3600));
        let writes = async {
            for _ in 0..100 {
                store.put_named("name", "".into()).await.unwrap();
            }
        };
        timeout(Duration::from_secs(5), writes).await.unwrap();
        assert!(store.get_named("old").await.unwrap().is_some());

        delay(&second, Duration::ZERO);
        sleep(Duration::from_secs(30)).await;
        store.put_named("new", "".into()).await.unwrap();
        assert!(store.each()[1].get_named("new").await.unwrap().is_some());
    }

    #[tokio::test]
    async fn a_damaged_copy_is_passed_over_and_is_never_called_absent() {
        let (store, object) = (pair().0, pack_content(b"text", Mode::File).1.remove(0));
        let (each, key) = (store.each(), BlobStore::key(object.id()));
        for (damaged, other) in [(&each[0], &each[1]), (&each[1], &each[0])] {
            store.put(&object).await.unwrap();
            damaged.put_named(&key, "damage".into()).await.unwrap();
            assert!(store.get(object.id()).await.unwrap().is_some());
            other.delete_named(&key).await.unwrap();
            assert!(matches!(store.get(object.id()).await, Err(Error::Damaged(_))));
        }
    }

    #[tokio::test]
    async fn a_listing_has_every_page_of_both_stores() {
        let object = |number: u32| pack_content(&number.to_be_bytes(), Mode::File).1.remove(0);
        let store = pair().0;
        for (store, numbers) in store.each().into_iter().zip([0..2000, 1500..2600]) {
            store.stage_all(1, numbers.map(object).collect()).await.unwrap();
        }
        store.stage_all(10, vec![object(5000)]).await.unwrap();
        assert_eq!(store.list_objects(Section::Staging(1)).await.unwrap().len(), 2600);
    }
}

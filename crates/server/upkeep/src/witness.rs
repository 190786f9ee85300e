//! The blob store as the log's witness, which tells a replica that its disk is an older copy.
//!
//! Each record has a name of its own, because a put that arrives late could otherwise replace a
//! newer record. A commit is an empty value, whose name has a suffix.
//! So is a ticket, and the note that voids it. Those two are rare, and are never deleted.
//!
//! A listing cannot show that its newest entry is missing. So two *pointers* with fixed names repeat the
//! positions of the newest record and of the newest commit. A late put can set a pointer back, so a
//! pointer only ever adds to the listing.
//!
//! A pointer that is damaged or missing may have vanished together with newer positions of its kind. The other
//! of two stores cannot make up for that, because it may have been down when they were written. A store that is
//! new, or from before pointers existed, has none, so the note `witnessed/TRUNK` says that a store had both.

use std::io;

use async_trait::async_trait;
use bytes::Bytes;
use futures::future::{join_all, try_join, try_join_all, try_join3};
use futures::{StreamExt, TryFutureExt, TryStreamExt, stream};
use tokio::runtime::Handle;
use tokio_util::task::AbortOnDropHandle;
use trunkline_consensus::{NewestRecord, Position, Witness};
use trunkline_model::TrunkId;
use trunkline_store::BlobStore;
use trunkline_store::ownership::partners::lacks_partner;

/// A listing that runs beside a put and a deletion still finds a record.
const RECORDS_KEPT: usize = 3;
const COMMIT_SUFFIX: &str = ".commit";
const RECORD_POINTER: &str = "newest-record";
const COMMIT_POINTER: &str = "newest-commit";
pub(crate) const POINTERS: [&str; 2] = [RECORD_POINTER, COMMIT_POINTER];
const VOID_SUFFIX: &str = ".void";
/// Commits are added one at a time, so this many deletions at once keep up with them.
const DELETIONS_AT_ONCE: usize = 8;

/// Keeps the records under `positions/TRUNK/` in the blob store, and the tickets under `tickets/TRUNK/`.
#[derive(Clone)]
pub struct StoreWitness {
    store: BlobStore,
    trunk: TrunkId,
    folder: String,
    tickets_folder: String,
    /// It lies outside `folder`, so that it outlives the loss of all that is there.
    pointers_note: String,
    runtime: Handle,
}

/// The positions in the folder. Each list has the highest first.
struct Listing {
    records: Vec<Position>,
    commits: Vec<Position>,
    /// What each store's pointers give, if they were read.
    record_pointers: Vec<Option<Position>>,
    commit_pointers: Vec<Option<Position>>,
}

impl Listing {
    fn highest(&self) -> Option<Position> {
        self.records.first().max(self.commits.first()).copied()
    }
}

impl StoreWitness {
    /// Its requests run on the current runtime, so that the store's connections stay off the log's.
    pub fn new(store: BlobStore, trunk: TrunkId) -> Self {
        StoreWitness {
            store,
            trunk,
            folder: format!("positions/{trunk}"),
            tickets_folder: format!("tickets/{trunk}"),
            pointers_note: format!("witnessed/{trunk}"),
            runtime: Handle::current(),
        }
    }

    /// Fails unless the folder can be listed and written, as founding a new trunk requires.
    pub async fn probe(&self) -> io::Result<()> {
        self.list_with_pointers().await?;
        let name = format!("{}/probe", self.folder);
        self.store.put_named(&name, Bytes::new()).await.map_err(io::Error::other)
    }

    fn name(&self, Position { term, index }: Position) -> String {
        format!("{}/{term}-{index}", self.folder)
    }

    async fn list(&self) -> io::Result<Listing> {
        let names = self.store.list_named(&self.folder).await.map_err(io::Error::other)?;
        let with_suffix = |suffix: &str| {
            let parse = |name: &String| parse_position(name.strip_suffix(suffix)?);
            let mut positions = Vec::from_iter(names.iter().filter_map(parse));
            positions.sort_by(|a, b| b.cmp(a));
            positions
        };
        Ok(Listing {
            records: with_suffix(""),
            commits: with_suffix(COMMIT_SUFFIX),
            record_pointers: Vec::new(),
            commit_pointers: Vec::new(),
        })
    }

    /// The listing, with whatever the pointers of any store show that it lacks at its top.
    async fn list_with_pointers(&self) -> io::Result<Listing> {
        let each = self.each();
        let pointers = each.iter().map(|witness| {
            try_join(witness.read_pointer(RECORD_POINTER), witness.read_pointer(COMMIT_POINTER))
        });
        let pointers = try_join_all(Vec::from_iter(pointers));
        let (pointers, mut listing) = try_join(pointers, self.list()).await?;
        for (record, commit) in pointers {
            listing.record_pointers.push(record);
            listing.commit_pointers.push(commit);
            for (pointer, listed) in
                [(record, &mut listing.records), (commit, &mut listing.commits)]
            {
                if let Some(position) = pointer.filter(|it| Some(it) > listed.first()) {
                    listed.insert(0, position);
                }
            }
        }
        Ok(listing)
    }

    /// Like [`Self::list_with_pointers`], but fails if a store has lost a pointer.
    async fn list_whole(&self) -> io::Result<Listing> {
        let listing = self.list_with_pointers().await?;
        if self.has_lost_pointer(&listing).await? {
            return Err(damaged("a pointer is lost"));
        }
        Ok(listing)
    }

    async fn has_lost_pointer(&self, listing: &Listing) -> io::Result<bool> {
        Ok(self.is_lost(RECORD_POINTER, &listing.record_pointers).await?
            || self.is_lost(COMMIT_POINTER, &listing.commit_pointers).await?)
    }

    /// Whether a store has lost this pointer. Only those in which it gave no position are asked again.
    async fn is_lost(&self, pointer: &str, given: &[Option<Position>]) -> io::Result<bool> {
        let name = format!("{}/{pointer}", self.folder);
        for (store, position) in self.store.each().into_iter().zip(given) {
            if position.is_none() {
                // The note is read first, because it is written last.
                let note = store.get_named(&self.pointers_note).await.map_err(io::Error::other)?;
                let bytes = store.get_named(&name).await.map_err(io::Error::other)?;
                if bytes.map_or(note.is_some(), |bytes| parse_pointer(&bytes).is_none()) {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// A pointer holds its position twice, so that damage cannot turn it into another position.
    async fn write_pointer(
        &self,
        pointer: &str,
        Position { term, index }: Position,
    ) -> io::Result<()> {
        let (name, text) = (format!("{}/{pointer}", self.folder), format!("{term}-{index}\n"));
        self.store.put_named(&name, text.repeat(2).into()).await.map_err(io::Error::other)
    }

    async fn read_pointer(&self, pointer: &str) -> io::Result<Option<Position>> {
        let name = format!("{}/{pointer}", self.folder);
        let bytes = self.store.get_named(&name).await.map_err(io::Error::other)?;
        Ok(bytes.and_then(|bytes| parse_pointer(&bytes)))
    }

    async fn put_commit(self, position: Position) -> io::Result<()> {
        let name = self.name(position) + COMMIT_SUFFIX;
        let note = self.store.put_named(&name, Bytes::new()).map_err(io::Error::other);
        try_join(note, self.write_pointer(COMMIT_POINTER, position)).await.map(drop)
    }

    async fn put(self, position: Position, record: Bytes) -> io::Result<()> {
        self.store.put_named(&self.name(position), record).await.map_err(io::Error::other)?;
        self.write_pointer(RECORD_POINTER, position).await?;
        let each = self.each().into_iter();
        join_all(Vec::from_iter(each.map(|witness| witness.tidy(position)))).await;
        Ok(())
    }

    /// Tidies one store after a record. What fails now is done after the next record.
    async fn tidy(self, position: Position) {
        let Ok(listing) = self.list().await else { return };
        self.require_pointers(&listing, position).await.ok();
        self.delete_before(listing, position).await;
    }

    /// A store that has missed the record stays as it is, and gets the next one.
    async fn require_pointers(&self, listing: &Listing, position: Position) -> io::Result<()> {
        let note = self.store.get_named(&self.pointers_note).map_err(io::Error::other);
        let (record, commit, note) =
            try_join3(self.read_pointer(RECORD_POINTER), self.read_pointer(COMMIT_POINTER), note)
                .await?;
        if record < Some(position) {
            return Ok(());
        }
        if commit.is_none() {
            self.write_pointer(
                COMMIT_POINTER,
                listing.highest().map_or(position, |it| it.max(position)),
            )
            .await?;
        }
        if note.is_none() {
            self.store
                .put_named(&self.pointers_note, Bytes::new())
                .await
                .map_err(io::Error::other)?;
        }
        Ok(())
    }

    async fn delete_before(&self, Listing { records, commits, .. }: Listing, position: Position) {
        let mut old = Vec::from_iter(records.iter().skip(RECORDS_KEPT).map(|it| self.name(*it)));
        let covered = commits.into_iter().filter(|commit| *commit < position);
        old.extend(covered.map(|commit| self.name(commit) + COMMIT_SUFFIX));
        let store = &self.store;
        let deletions =
            stream::iter(old).map(|name| async move { store.delete_named(&name).await });
        deletions.buffer_unordered(DELETIONS_AT_ONCE).try_collect::<()>().await.ok();
    }

    fn each(&self) -> Vec<StoreWitness> {
        self.store.each().into_iter().map(|store| StoreWitness { store, ..self.clone() }).collect()
    }

    /// A ticket may be checked with only one of two stores, so each must know that it is void.
    async fn void_all(self) -> Result<(), trunkline_store::Error> {
        let (folder, names) =
            (&self.tickets_folder, self.store.list_named(&self.tickets_folder).await?);
        for store in self.store.each().into_iter().filter(|_| !names.is_empty()) {
            let known = store.list_named(folder).await?;
            for ticket in names.iter().filter(|name| !name.ends_with(VOID_SUFFIX)) {
                let note = format!("{ticket}{VOID_SUFFIX}");
                if !known.contains(&note) {
                    store.put_named(&format!("{folder}/{note}"), Bytes::new()).await?;
                }
            }
        }
        Ok(())
    }

    async fn put_ticket_note(&self, number: u64, suffix: &str) -> io::Result<()> {
        let (store, name) =
            (self.store.clone(), format!("{}/{number}{suffix}", self.tickets_folder));
        let put = async move { store.put_named(&name, Bytes::new()).await };
        AbortOnDropHandle::new(self.runtime.spawn(put)).await?.map_err(io::Error::other)
    }

    async fn check_ticket(
        self,
        number: u64,
        term: u64,
        needs_every_store: bool,
    ) -> io::Result<bool> {
        let mut verdict = Ok(false);
        for witness in self.each() {
            let names =
                ["", VOID_SUFFIX].map(|end| format!("{}/{number}{end}", self.tickets_folder));
            let [ticket, void] = names
                .each_ref()
                .map(|name| witness.store.get_named(name).map_err(io::Error::other));
            match try_join3(ticket, void, witness.list_whole()).await {
                Ok((ticket, void, positions)) => {
                    let is_outdated =
                        positions.highest().is_some_and(|position| position.term > term);
                    if is_outdated || void.is_some() {
                        return Ok(false);
                    } else if ticket.is_some() {
                        verdict = Ok(true);
                    }
                }
                Err(cause) if needs_every_store => return Err(cause),
                Err(cause) if !matches!(verdict, Ok(true)) => verdict = Err(cause),
                Err(_) => {}
            }
        }
        verdict
    }

    async fn get_newest(self) -> io::Result<Option<NewestRecord>> {
        let listing = self.list_with_pointers().await?;
        if self.is_lost(RECORD_POINTER, &listing.record_pointers).await? {
            return Err(damaged("the pointer to the newest record is lost"));
        }
        let Some(position) = listing.highest() else { return Ok(None) };
        let may_lack_commits = self.is_lost(COMMIT_POINTER, &listing.commit_pointers).await?;
        let newest = listing.records.first().copied();
        let is_unprotected = listing.record_pointers.iter().any(|pointer| *pointer < newest);
        let record = match newest {
            Some(newest) => Some(self.get_record(newest).await?),
            None => None,
        };
        Ok(Some(NewestRecord { position, record, may_lack_commits, is_unprotected }))
    }

    async fn get_record(&self, position: Position) -> io::Result<Bytes> {
        match self.store.get_named(&self.name(position)).await.map_err(io::Error::other)? {
            Some(record) => Ok(record),
            None if self.list_with_pointers().await?.records.first() == Some(&position) => {
                Err(damaged("the newest record is missing"))
            }
            None => Err(io::Error::other("a newer record has just come")),
        }
    }
}

fn damaged(what: &str) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, what)
}

fn parse_pointer(bytes: &[u8]) -> Option<Position> {
    let (first, second) = str::from_utf8(bytes).ok()?.strip_suffix('\n')?.split_once('\n')?;
    parse_position(first).filter(|_| first == second)
}

fn parse_position(text: &str) -> Option<Position> {
    let (term, index) = text.split_once('-')?;
    Some(Position { term: term.parse().ok()?, index: index.parse().ok()? })
}

#[async_trait]
impl Witness for StoreWitness {
    async fn add(&self, position: Position, record: Bytes) -> io::Result<()> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().put(position, record))).await?
    }

    async fn add_commit(&self, position: Position) -> io::Result<()> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().put_commit(position))).await?
    }

    async fn newest(&self) -> io::Result<Option<NewestRecord>> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().get_newest())).await?
    }

    async fn newest_position(&self) -> io::Result<Option<Position>> {
        let this = self.clone();
        let list = async move { Ok(this.list_with_pointers().await?.highest()) };
        AbortOnDropHandle::new(self.runtime.spawn(list)).await?
    }

    async fn may_have_lost_positions(&self) -> io::Result<bool> {
        let this = self.clone();
        let check = async move { this.has_lost_pointer(&this.list_with_pointers().await?).await };
        AbortOnDropHandle::new(self.runtime.spawn(check)).await?
    }

    async fn is_partial(&self) -> io::Result<bool> {
        let (store, trunk) = (self.store.clone(), self.trunk);
        let check = async move { lacks_partner(&store, trunk).await };
        AbortOnDropHandle::new(self.runtime.spawn(check)).await?.map_err(io::Error::other)
    }

    async fn add_ticket(&self, number: u64) -> io::Result<()> {
        self.put_ticket_note(number, "").await
    }

    async fn withdraw_ticket(&self, number: u64) -> io::Result<()> {
        self.put_ticket_note(number, VOID_SUFFIX).await
    }

    async fn void_tickets(&self) -> io::Result<()> {
        AbortOnDropHandle::new(self.runtime.spawn(self.clone().void_all()))
            .await?
            .map_err(io::Error::other)
    }

    async fn is_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool> {
        let check = self.clone().check_ticket(number, term, false);
        AbortOnDropHandle::new(self.runtime.spawn(check)).await?
    }

    async fn is_standing_ticket_valid(&self, number: u64, term: u64) -> io::Result<bool> {
        let check = self.clone().check_ticket(number, term, true);
        AbortOnDropHandle::new(self.runtime.spawn(check)).await?
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use trunkline_store::ownership::handover::Candidate;
    use trunkline_store::{ClusterStores, Config};

    use super::*;

    fn witness_in(folder: &tempfile::TempDir) -> StoreWitness {
        let store = BlobStore::open(&Config::Folder(folder.path().into())).unwrap();
        StoreWitness::new(store, TrunkId([0; 16]))
    }

    #[tokio::test]
    async fn the_loss_of_the_newest_record_or_commit_does_not_lower_the_position() {
        let folder = tempfile::tempdir().unwrap();
        let witness = witness_in(&folder);
        let [old, new, commit] = [1, 2, 3].map(|index| Position { term: 1, index });
        witness.add(old, "old".into()).await.unwrap();
        witness.add(new, "new".into()).await.unwrap();
        witness.store.delete_named(&witness.name(new)).await.unwrap();
        assert_eq!(witness.newest().await.unwrap_err().kind(), io::ErrorKind::InvalidData);
        assert_eq!(witness.newest_position().await.unwrap(), Some(new));

        witness.add_commit(commit).await.unwrap();
        witness.store.delete_named(&(witness.name(commit) + COMMIT_SUFFIX)).await.unwrap();
        assert_eq!(witness.newest_position().await.unwrap(), Some(commit));
    }

    fn at(index: u64) -> Position {
        Position { term: 1, index }
    }

    /// The newest position and record, unless the witness reports a loss.
    async fn sound_newest(witness: &StoreWitness) -> Option<(Position, Bytes)> {
        match witness.newest().await.map(Option::unwrap) {
            Ok(it) => (!it.may_lack_commits).then(|| (it.position, it.record.unwrap())),
            Err(error) => {
                assert_eq!(error.kind(), io::ErrorKind::InvalidData);
                None
            }
        }
    }

    async fn set_pointer(witness: &StoreWitness, pointer: &str, text: Option<&'static str>) {
        let name = format!("{}/{pointer}", witness.folder);
        match text {
            Some(text) => witness.store.put_named(&name, text.into()).await.unwrap(),
            None => witness.store.delete_named(&name).await.unwrap(),
        }
    }

    #[tokio::test]
    async fn the_loss_of_a_position_together_with_its_pointer_is_noticed_until_the_next_record() {
        for rest in [None, Some(""), Some("1-2\n1-"), Some("9-2\n1-2\n")] {
            let folder = tempfile::tempdir().unwrap();
            let witness = witness_in(&folder);
            let lose = async |name: String, pointer: &str| {
                witness.store.delete_named(&name).await.unwrap();
                set_pointer(&witness, pointer, rest).await;
                assert_eq!(sound_newest(&witness).await, None, "{pointer} holds {rest:?}");
                assert!(witness.may_have_lost_positions().await.unwrap());
            };
            // A record from before pointers existed.
            witness.store.put_named(&witness.name(at(1)), "old".into()).await.unwrap();
            assert_eq!(sound_newest(&witness).await, Some((at(1), "old".into())));
            witness.add(at(2), "lost".into()).await.unwrap();
            lose(witness.name(at(2)), RECORD_POINTER).await;

            witness.add(at(3), "kept".into()).await.unwrap();
            witness.add_commit(at(4)).await.unwrap();
            lose(witness.name(at(4)) + COMMIT_SUFFIX, COMMIT_POINTER).await;

            witness.add(at(5), "new".into()).await.unwrap();
            assert_eq!(sound_newest(&witness).await, Some((at(5), "new".into())));
            assert!(!witness.may_have_lost_positions().await.unwrap());
        }
    }

    #[tokio::test]
    async fn a_late_pointer_hides_nothing_and_asks_for_another_record() {
        let folder = tempfile::tempdir().unwrap();
        let witness = witness_in(&folder);
        witness.add(at(2), "record".into()).await.unwrap();
        assert!(!witness.newest().await.unwrap().unwrap().is_unprotected);
        set_pointer(&witness, RECORD_POINTER, Some("1-1\n1-1\n")).await;
        assert_eq!(sound_newest(&witness).await, Some((at(2), "record".into())));
        assert!(witness.newest().await.unwrap().unwrap().is_unprotected);
    }

    #[tokio::test]
    async fn a_store_that_was_down_does_not_vouch_for_one_that_has_lost_its_folder() {
        let root = tempfile::tempdir().unwrap();
        let [first, second] =
            ["first", "second"].map(|name| Config::Folder(root.path().join(name)));
        for config in [&first, &second] {
            Candidate::for_new_trunk(config).unwrap().give_as_new(TrunkId([0; 16])).await.unwrap();
        }
        let stores = ClusterStores::open_without_log(&[&first, &second], TrunkId([0; 16])).unwrap();
        let witness = StoreWitness::new(stores, TrunkId([0; 16]));
        witness.add(at(1), "both".into()).await.unwrap();
        witness.each()[0].add(at(2), "first".into()).await.unwrap();
        assert!(witness.newest().await.unwrap().unwrap().is_unprotected);
        fs::remove_dir_all(root.path().join("first/positions")).unwrap();
        assert_eq!(sound_newest(&witness).await, None);
    }
}

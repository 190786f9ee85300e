//! Derives the list of authors, and the lands of each. A search by author then reads no other land.

use std::collections::BinaryHeap;
use std::io;

use foldhash::HashSet;
use trunkline_model::{Change, Seq};
use trunkline_state::LandRecord;

use crate::cursor::Kind;
use crate::deriver::{Derivation, Deriver};
use crate::store::{Batch, KeySpace};

/// Version 1 may lack rows, as that of [path history](crate::path_history::KIND) may.
pub(crate) const KIND: Kind = Kind::new("authors", 2, b'a');

/// Keys hold the hash of an author, because an author can be longer than a key.
type AuthorHash = [u8; 32];

fn hash(author: &str) -> AuthorHash {
    blake3::hash(author.as_bytes()).into()
}

/// The row holds the author.
fn name_key(author: &AuthorHash) -> Vec<u8> {
    [&b"n"[..], author].concat()
}

/// The row holds the number.
fn land_key(author: &AuthorHash, seq: Seq) -> Vec<u8> {
    [&b"l"[..], author, &seq.0.to_be_bytes()].concat()
}

/// The author of every derived land, each once.
pub(crate) fn all(rows: &KeySpace) -> io::Result<impl Iterator<Item = io::Result<String>> + use<>> {
    rows.scan_backward(&name_key(&[0; 32]), &name_key(&[u8::MAX; 32]))
}

/// The newest `limit` derived lands at or before `from` by any of the authors, newest first.
pub(crate) fn lands_by(
    rows: &KeySpace,
    authors: &[String],
    from: Seq,
    limit: usize,
) -> io::Result<Vec<Seq>> {
    let (mut lists, mut newest_of_each) = (Vec::new(), BinaryHeap::new());
    for author in HashSet::from_iter(authors.iter().map(|author| hash(author))) {
        let [first, last] = [Seq::ZERO, from].map(|seq| land_key(&author, seq));
        let mut lands = rows.scan_backward::<Seq>(&first, &last)?;
        newest_of_each.extend(lands.next().transpose()?.map(|seq| (seq, lists.len())));
        lists.push(lands);
    }
    let mut found = Vec::new();
    while found.len() < limit
        && let Some((seq, list)) = newest_of_each.pop()
    {
        found.push(seq);
        newest_of_each.extend(lists[list].next().transpose()?.map(|seq| (seq, list)));
    }
    Ok(found)
}

pub(crate) struct Authors;

impl Deriver for Authors {
    fn kind(&self) -> Kind {
        KIND
    }

    fn begin(&self, _: &KeySpace, _: Seq) -> io::Result<Box<dyn Derivation>> {
        Ok(Box::new(Authors))
    }
}

impl Derivation for Authors {
    fn add(&mut self, batch: &mut Batch, land: &LandRecord, _: Vec<Change>) -> io::Result<()> {
        let author = hash(&land.header.author);
        // A scan passes every overwritten row until compaction removes it.
        if batch.space.get_bytes(&name_key(&author))?.is_none() {
            batch.put(&name_key(&author), &land.header.author)?;
        }
        batch.put(&land_key(&author, land.seq), &land.seq)
    }
}

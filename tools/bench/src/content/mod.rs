//! File contents, made from a size and a seed alone.
//!
//! Below 1 MiB a file is text that compresses 3 to 4 times, as source code does. With a plain seed,
//! fresh letters alternate with copies of the file's own recent past, and files share nothing with
//! each other. The seeds of [`source_code`] give text that also resembles its neighbours. From 1 MiB
//! up a file is random bytes.

pub(crate) mod source_code;

use std::io::{self, Read};

use xxhash_rust::xxh3::Xxh3;

use crate::random::Random;

/// The smallest size whose content is incompressible.
pub const INCOMPRESSIBLE_BYTES: u64 = 1 << 20;

const LETTERS: &[u8; 32] = b"abcdefghijklmnopqrstuvwxyz_ ();\n";
const FRESH_LETTERS: usize = 8;
const COPY_BYTES_MIN: usize = 10;
const COPY_DISTANCE_MAX: usize = 8 << 10;
const BLOCK_BYTES: u64 = 256 << 10;

/// The recipe for one file's bytes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub struct Content {
    /// The length in bytes.
    pub size: u64,
    /// Selects one of the contents of that length.
    pub seed: u64,
    /// A symlink's target, which has no line breaks.
    pub printable: bool,
}

impl Content {
    /// Whether the bytes are ASCII.
    pub fn is_text(self) -> bool {
        self.printable || self.size < INCOMPRESSIBLE_BYTES
    }

    /// The bytes in pieces of at most 1 MiB, so that a large file is never held whole.
    pub fn blocks(self) -> impl Iterator<Item = Vec<u8>> + Send {
        let mut random = Random::new(self.seed ^ self.size.rotate_left(40));
        let mut left = self.size;
        std::iter::from_fn(move || {
            let length = if self.is_text() { left } else { left.min(BLOCK_BYTES) } as usize;
            left -= length as u64;
            (length > 0).then(|| match (self.printable, self.is_text()) {
                (true, _) => (0..length).map(|_| LETTERS[random.below(26)]).collect(),
                (false, true) if source_code::is_selected_by(self.seed) => {
                    source_code::text(self.seed, &mut random, length)
                }
                (false, true) => text(&mut random, length),
                (false, false) => noise(&mut random, length),
            })
        })
    }

    /// All of the bytes.
    pub fn bytes(self) -> Vec<u8> {
        let joined = self.blocks().reduce(|mut all, block| {
            all.extend(block);
            all
        });
        joined.unwrap_or_default()
    }

    /// The bytes as a stream.
    pub fn reader(self) -> impl Read + Send {
        BlockReader { blocks: self.blocks(), current: io::Cursor::default() }
    }

    /// The hash that a job's reader would take of these bytes.
    pub fn hash(self) -> u64 {
        let mut hasher = Xxh3::new();
        self.blocks().for_each(|block| hasher.update(&block));
        hasher.digest()
    }
}

fn text(random: &mut Random, length: usize) -> Vec<u8> {
    let mut text = Vec::with_capacity(length + 64);
    while text.len() < length {
        let letters = random.next().to_le_bytes();
        text.extend(letters[..FRESH_LETTERS].iter().map(|&byte| LETTERS[usize::from(byte & 31)]));
        let copied = (COPY_BYTES_MIN + random.below(19)).min(text.len());
        let distance = copied + random.below(text.len().min(COPY_DISTANCE_MAX) - copied + 1);
        let from = text.len() - distance;
        text.extend_from_within(from..from + copied);
    }
    text.truncate(length);
    text
}

fn noise(random: &mut Random, length: usize) -> Vec<u8> {
    let mut noise = Vec::with_capacity(length + 8);
    while noise.len() < length {
        noise.extend_from_slice(&random.next().to_le_bytes());
    }
    noise.truncate(length);
    noise
}

struct BlockReader<I> {
    blocks: I,
    current: io::Cursor<Vec<u8>>,
}

impl<I: Iterator<Item = Vec<u8>>> Read for BlockReader<I> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.current.position() == self.current.get_ref().len() as u64 {
            self.current = io::Cursor::new(self.blocks.next().unwrap_or_default());
        }
        self.current.read(buffer)
    }
}

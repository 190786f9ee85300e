//! Lists the trigrams of a file.

use std::io::{self, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

const BUFFER_BYTES: usize = 64 << 10;

/// Three bytes in a row, with ASCII letters in lower case.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Trigram(pub u32);

impl Trigram {
    /// What comes before any known text. No match holds a NUL byte, so that byte stands for "unknown".
    pub(crate) const UNKNOWN: Trigram = Trigram(0);

    /// The trigram that ends one byte further on.
    pub(crate) fn followed_by(self, byte: u8) -> Trigram {
        Trigram(self.last_two().0 << 8 | u32::from(byte.to_ascii_lowercase()))
    }

    pub(crate) fn last_two(self) -> Trigram {
        Trigram(self.0 & 0xffff)
    }

    /// Whether all three bytes are known and lie in one line. Other trigrams are neither listed nor required.
    pub(crate) fn is_indexed(self) -> bool {
        self.0.to_le_bytes()[..3].iter().all(|byte| !matches!(byte, 0 | b'\n'))
    }
}

/// The distinct trigrams of one file at a time. It takes 2 MiB, so use it for many files.
pub struct TrigramSet {
    /// One bit for each possible trigram.
    is_listed: Vec<u64>,
    listed: Vec<Trigram>,
    buffer: Vec<u8>,
}

impl Default for TrigramSet {
    fn default() -> Self {
        let (is_listed, buffer) = (vec![0; (1 << 24) / 64], vec![0; BUFFER_BYTES]);
        TrigramSet { is_listed, listed: Vec::new(), buffer }
    }
}

impl TrigramSet {
    /// Replaces the set with the trigrams of this file's text, which ends at the first NUL byte. Tells
    /// whether the file has such a byte.
    pub fn read(&mut self, file: &mut dyn Read) -> io::Result<bool> {
        self.listed.drain(..).for_each(|trigram| self.is_listed[trigram.0 as usize / 64] = 0);
        // These are the settings with which ripgrep's searcher decodes a file.
        let mut decoder = DecodeReaderBytesBuilder::new();
        let mut text = decoder.utf8_passthru(true).strip_bom(true).bom_override(true).build(file);
        let mut trigram = Trigram::UNKNOWN;
        loop {
            let length = text.read(&mut self.buffer)?;
            let nul = memchr::memchr(0, &self.buffer[..length]);
            for byte in &self.buffer[..nul.unwrap_or(length)] {
                trigram = trigram.followed_by(*byte);
                let (word, bit) =
                    (&mut self.is_listed[trigram.0 as usize / 64], 1 << (trigram.0 % 64));
                if *word & bit == 0 {
                    *word |= bit;
                    self.listed.push(trigram);
                }
            }
            if length == 0 || nul.is_some() {
                return Ok(nul.is_some());
            }
        }
    }

    /// The trigrams, in no particular order.
    pub fn iter(&self) -> impl Iterator<Item = Trigram> {
        self.listed.iter().copied().filter(|trigram| trigram.is_indexed())
    }
}

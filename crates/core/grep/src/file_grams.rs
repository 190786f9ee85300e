//! Records the grams of a file: a list of its trigrams, and a Bloom filter of its word parts.

use std::io::{self, Read};

use encoding_rs_io::DecodeReaderBytesBuilder;

use crate::gram::{Gram, GramKind};
use crate::gram_query::GramQuery;

const BUFFER_BYTES: usize = 64 << 10;
/// This keeps a whole index within a fifth of its text. Half the size lets four times as much through.
const TEXT_BYTES_PER_FILTER_BYTE: u64 = 24;
/// A binary file shows what it is only after its filter has been allocated.
const FILTER_BYTES_MAX: u64 = 4 << 20;

/// The grams of one file at a time. It takes 2 MiB, so use it for many files.
pub struct FileGrams {
    /// One bit for each possible trigram.
    is_listed: Vec<u64>,
    trigrams: Vec<Gram>,
    word_filter: Vec<u8>,
    buffer: Vec<u8>,
}

impl Default for FileGrams {
    fn default() -> Self {
        let (is_listed, buffer) = (vec![0; (1 << 24) / 64], vec![0; BUFFER_BYTES]);
        FileGrams { is_listed, trigrams: Vec::new(), word_filter: Vec::new(), buffer }
    }
}

impl FileGrams {
    /// Replaces the grams with those of this file's text, which ends at the first NUL byte. Tells whether the
    /// file has such a byte.
    pub fn read(&mut self, file: &mut dyn Read, file_bytes: u64) -> io::Result<bool> {
        self.trigrams.drain(..).for_each(|trigram| self.is_listed[trigram.0 as usize / 64] = 0);
        let filter_bytes =
            file_bytes.div_ceil(TEXT_BYTES_PER_FILTER_BYTE).clamp(1, FILTER_BYTES_MAX);
        self.word_filter = vec![0; filter_bytes as usize];
        // These are the settings with which ripgrep's searcher decodes a file.
        let mut decoder = DecodeReaderBytesBuilder::new();
        let mut text = decoder.utf8_passthru(true).strip_bom(true).bom_override(true).build(file);
        let (mut trigram, mut word_part) = (Gram::UNKNOWN, Gram::UNKNOWN);
        loop {
            let length = text.read(&mut self.buffer)?;
            let nul = memchr::memchr(0, &self.buffer[..length]);
            for byte in &self.buffer[..nul.unwrap_or(length)] {
                trigram = GramKind::Trigram.advance(trigram, *byte);
                let (bits, bit) =
                    (&mut self.is_listed[trigram.0 as usize / 64], 1 << (trigram.0 % 64));
                if *bits & bit == 0 && GramKind::Trigram.is_complete(trigram) {
                    *bits |= bit;
                    self.trigrams.push(trigram);
                }
                word_part = GramKind::WordPart.advance(word_part, *byte);
                let (offset, bit) = place_in(&self.word_filter, word_part);
                self.word_filter[offset] |=
                    bit * u8::from(GramKind::WordPart.is_complete(word_part));
            }
            if length == 0 || nul.is_some() {
                return Ok(nul.is_some());
            }
        }
    }

    /// The distinct trigrams, in no particular order.
    pub fn trigrams(&self) -> &[Gram] {
        &self.trigrams
    }

    /// The Bloom filter, for [`passes_word_filter`]. It is never empty.
    pub fn word_filter(&self) -> &[u8] {
        &self.word_filter
    }
}

/// Whether the file that has this filter may have the required word parts.
pub fn passes_word_filter(required: &GramQuery, filter: &[u8]) -> bool {
    required.is_met(&|word_part| {
        let (offset, bit) = place_in(filter, word_part);
        filter[offset] & bit != 0
    })
}

/// The byte and the bit that stand for a word part.
fn place_in(filter: &[u8], word_part: Gram) -> (usize, u8) {
    const GOLDEN_RATIO: u64 = 0x9e37_79b9_7f4a_7c15;
    let hash = word_part.0.wrapping_mul(GOLDEN_RATIO) >> 32;
    let position = (hash * 8 * filter.len() as u64) >> 32;
    (position as usize / 8, 1 << (position % 8))
}

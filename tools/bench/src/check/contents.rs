//! Hashes the contents that the model names.

use std::io::{BufRead, Read};
use std::path::Path;

use anyhow::{Context, Result};
use rayon::prelude::*;
use xxhash_rust::xxh3::Xxh3;

use super::model::Source;
use crate::generate::History;
use crate::git;

/// Roughly how a store would hold a content: compressed in pieces of this size.
const PIECE_BYTES: u64 = 1 << 20;
const ZSTD_LEVEL: i32 = 3;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Measured {
    pub hash: u64,
    pub compressed_bytes: u64,
}

impl Measured {
    pub fn of(bytes: &[u8]) -> Result<Self> {
        scan(bytes, &mut zstd::bulk::Compressor::new(ZSTD_LEVEL)?)
    }
}

/// The measurements of each file that a generated history writes, in order. They spare each run's
/// check from generating 30 GB again.
pub struct Measurements(pub(super) Vec<Measured>);

impl Measurements {
    /// Generates and measures every file.
    pub fn of(history: &History) -> Result<Self> {
        let files = (0..history.commits()).flat_map(|commit| history.files(commit));
        let sources = Vec::from_iter(files.map(|file| Source::Made(file.content)));
        measure(&sources, &vec![true; sources.len()], None).map(Self)
    }

    /// Writes them to a file.
    pub fn write(&self, file: &Path) -> Result<()> {
        let words = self.0.iter().flat_map(|measured| [measured.hash, measured.compressed_bytes]);
        std::fs::write(file, Vec::from_iter(words.flat_map(u64::to_le_bytes)))
            .with_context(|| format!("writing {}", file.display()))
    }

    /// Reads what [`Measurements::write`] wrote.
    pub fn read(file: &Path) -> Result<Self> {
        let bytes = std::fs::read(file).with_context(|| format!("reading {}", file.display()))?;
        let pairs = bytes.as_chunks::<8>().0.as_chunks::<2>().0.iter();
        let pairs = pairs.map(|pair| pair.map(u64::from_le_bytes));
        Ok(Self(
            pairs.map(|[hash, compressed_bytes]| Measured { hash, compressed_bytes }).collect(),
        ))
    }
}

/// Measures the wanted sources. The others get zeros.
pub fn measure(sources: &[Source], wanted: &[bool], repo: Option<&Path>) -> Result<Vec<Measured>> {
    let wanted: Vec<usize> = (0..sources.len()).filter(|&index| wanted[index]).collect();
    let batch_length = wanted.len().div_ceil(2 * rayon::current_num_threads()).max(500);
    let batches = wanted.par_chunks(batch_length).map(|batch| measure_batch(sources, batch, repo));
    let mut all = vec![Measured::default(); sources.len()];
    for (index, measured) in batches.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
        all[index] = measured;
    }
    Ok(all)
}

fn measure_batch(
    sources: &[Source],
    batch: &[usize],
    repo: Option<&Path>,
) -> Result<Vec<(usize, Measured)>> {
    let mut compressor = zstd::bulk::Compressor::new(ZSTD_LEVEL)?;
    let (mut measured, mut blobs) = (Vec::new(), Vec::new());
    for &index in batch {
        match &sources[index] {
            Source::Made(made) => measured.push((index, scan(made.reader(), &mut compressor)?)),
            &Source::Measured(known) => measured.push((index, known)),
            Source::Git(id) => blobs.push((index, id)),
        }
    }
    let Some(repo) = repo.filter(|_| !blobs.is_empty()) else { return Ok(measured) };
    let ask = |input: &mut dyn std::io::Write| {
        Ok(blobs.iter().try_for_each(|(_, id)| writeln!(input, "{id}"))?)
    };
    let read = |output: &mut dyn BufRead| {
        for (index, id) in &blobs {
            let mut header = String::new();
            output.read_line(&mut header)?;
            let size = header.trim().parse().with_context(|| format!("git lacks the blob {id}"))?;
            measured.push((*index, scan(output.take(size), &mut compressor)?));
            output.read_exact(&mut [0])?;
        }
        Ok(measured)
    };
    git::pipe(repo, &["cat-file", "--batch=%(objectsize)", "--buffer"], ask, read)
}

fn scan(mut bytes: impl Read, compressor: &mut zstd::bulk::Compressor) -> Result<Measured> {
    let (mut hasher, mut compressed_bytes, mut piece) = (Xxh3::new(), 0, Vec::new());
    while bytes.by_ref().take(PIECE_BYTES).read_to_end(&mut piece)? > 0 {
        hasher.update(&piece);
        compressed_bytes += compressor.compress(&piece)?.len() as u64;
        piece.clear();
    }
    Ok(Measured { hash: hasher.digest(), compressed_bytes })
}

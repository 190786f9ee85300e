//! Finds lines at which two long texts can be cut, so that the parts can be compared pairwise.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use trunkline_admission::Budget;
use trunkline_protocol::Result;

use crate::diff::line_count;

/// At most this many different runs are tracked, which bounds the memory at about 10 MiB.
const SAMPLED_RUNS_MAX: usize = 1 << 17;
/// In a text without a distinctive line, such as a table of readings, a run of lines is distinctive.
const RUN_LINES: [u32; 3] = [1, 8, 64];

#[derive(Clone, Copy, Default)]
struct Occurrences {
    first_line: u32,
    count: u32,
}

/// Pairs of the numbers of equal lines, rising in both texts.
pub(crate) fn anchors(texts: [&[u8]; 2], budget: &Budget) -> Result<Vec<[u32; 2]>> {
    let mut pairs = Vec::new();
    for length in RUN_LINES {
        pairs.extend(paired_runs(texts, length, budget)?);
    }
    pairs.sort_unstable();
    Ok(longest_rising_subsequence(&pairs))
}

/// The first line and a hash of each run of `length` lines. A collision only makes the diff longer.
fn runs(text: &[u8], length: u32) -> impl Iterator<Item = (u32, u64)> {
    let (lines, hasher) =
        (text.split_inclusive(|byte| *byte == b'\n'), BuildHasherDefault::<DefaultHasher>::new);
    let rolling = lines.clone().scan(0_u64, move |hash, line| {
        // A line has been shifted out of the hash after `length` steps.
        *hash = hash.unbounded_shl(u64::BITS / length).wrapping_add(hasher().hash_one(line));
        Some(*hash)
    });
    // Few bits of a run's first line are left by then, and that line is the one to be paired.
    (0..).zip(lines.zip(rolling.skip(length as usize - 1)).map(move |run| hasher().hash_one(run)))
}

/// The first lines of equal runs. As in a patience diff, a run is paired only if both texts have it
/// equally often, which is usually once.
fn paired_runs(texts: [&[u8]; 2], length: u32, budget: &Budget) -> Result<Vec<[u32; 2]>> {
    // Each stretch of the old text contributes its first new run, so common runs use up no place.
    let stride = line_count(texts[0]).div_ceil(SAMPLED_RUNS_MAX) as u32;
    let (mut sampled, mut next_sample) = (HashMap::new(), 0);
    for (number, run) in runs(texts[0], length) {
        if number >= next_sample
            && let Entry::Vacant(entry) = sampled.entry(run)
        {
            entry.insert([Occurrences::default(); 2]);
            next_sample = number + stride;
        }
    }
    for side in 0..2 {
        budget.check_cancelled()?;
        for (number, run) in runs(texts[side], length) {
            let Some(seen) = sampled.get_mut(&run).map(|sides| &mut sides[side]) else { continue };
            if seen.count == 0 {
                seen.first_line = number;
            }
            seen.count += 1;
        }
    }
    let paired = sampled.into_values().filter(|[old, new]| old.count == new.count);
    Ok(paired.map(|sides| sides.map(|seen| seen.first_line)).collect())
}

/// The most pairs whose second numbers rise too.
fn longest_rising_subsequence(pairs: &[[u32; 2]]) -> Vec<[u32; 2]> {
    // For each length, `ends` has the pair that ends a subsequence of that length at the lowest number.
    let (mut ends, mut predecessors) = (Vec::<usize>::new(), Vec::new());
    for (index, pair) in pairs.iter().enumerate() {
        let length = ends.partition_point(|end| pairs[*end][1] < pair[1]);
        predecessors.push(ends[..length].last().copied());
        match ends.get_mut(length) {
            Some(end) => *end = index,
            None => ends.push(index),
        }
    }
    let backwards = std::iter::successors(ends.last().copied(), |index| predecessors[*index]);
    let mut longest = Vec::from_iter(backwards.map(|index| pairs[index]));
    longest.reverse();
    longest
}

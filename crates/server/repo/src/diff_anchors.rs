//! Finds lines at which two long texts can be cut, so that the parts can be compared pairwise.

use std::collections::HashMap;
use std::collections::hash_map::Entry;

use trunkline_admission::Budget;
use trunkline_protocol::Result;

use crate::diff::line_count;

/// At most this many different lines are tracked, which bounds the memory at about 10 MiB.
const SAMPLED_LINES_MAX: usize = 1 << 17;

#[derive(Clone, Copy, Default)]
struct Occurrences {
    first_line: u32,
    count: u32,
}

/// Pairs of the numbers of equal lines, rising in both texts. As in a patience diff, a line is paired
/// only if both texts have it equally often, which is usually once.
pub(crate) fn anchors(texts: [&[u8]; 2], budget: &Budget) -> Result<Vec<[u32; 2]>> {
    let lines = |side: usize| (0_u32..).zip(texts[side].split_inclusive(|byte| *byte == b'\n'));
    // Each stretch of the old text contributes its first new line, so common lines use up no place.
    let stride = line_count(texts[0]).div_ceil(SAMPLED_LINES_MAX) as u32;
    let (mut sampled, mut next_sample) = (HashMap::new(), 0);
    for (number, line) in lines(0) {
        if number >= next_sample
            && let Entry::Vacant(entry) = sampled.entry(line)
        {
            entry.insert([Occurrences::default(); 2]);
            next_sample = number + stride;
        }
    }
    for side in 0..2 {
        budget.check_cancelled()?;
        for (number, line) in lines(side) {
            let Some(seen) = sampled.get_mut(line).map(|sides| &mut sides[side]) else { continue };
            if seen.count == 0 {
                seen.first_line = number;
            }
            seen.count += 1;
        }
    }
    let paired = sampled.into_values().filter(|[old, new]| old.count == new.count);
    let mut pairs = Vec::from_iter(paired.map(|sides| sides.map(|seen| seen.first_line)));
    pairs.sort_unstable();
    Ok(longest_rising_subsequence(&pairs))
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

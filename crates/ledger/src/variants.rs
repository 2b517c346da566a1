//! Encodes the list of a batch's variants, which the log and both databases store as JSON text.
//!
//! An element `[word, bits]` stands for the variants `64 * word + b`, for each bit `b`. An element
//! `[word, -1, count]` is a *run* of so many full words. The last element is never a run, so that the
//! first and the last name the words between which all variants lie.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use serde::Deserialize;

use crate::{LedgerError, Result};

/// The fewest words in a run. One batch has eight, and so keeps the list that earlier releases gave it.
const MIN_RUN_WORDS: usize = 16;
/// The most words in a run. It bounds the memory that a damaged or invented list can take.
const MAX_RUN_WORDS: usize = 256;
const FULL: i64 = -1;

/// A word's index, its bits, and the length of the run that it begins, or zero.
#[derive(Deserialize)]
struct Element(u32, i64, #[serde(default)] u32);

impl Element {
    fn words(&self) -> RangeInclusive<u32> {
        self.0..=self.0.saturating_add(self.2.clamp(1, MAX_RUN_WORDS as u32) - 1)
    }
}

/// Returns the list of these variants. It fails if one of them is named twice.
pub(crate) fn encode(variants: Vec<u32>) -> Result<String> {
    let words = Vec::from_iter(bits_by_word(&variants));
    if words.iter().map(|(_, bits)| bits.count_ones() as usize).sum::<usize>() < variants.len() {
        return Err(LedgerError::AlreadyPublished);
    }
    let (before, last) = words.split_at(words.len().saturating_sub(1));
    let stretches = before.chunk_by(|a, b| a.0 + 1 == b.0 && (a.1, b.1) == (FULL, FULL));
    let mut elements = Vec::new();
    for stretch in stretches.flat_map(|it| it.chunks(MAX_RUN_WORDS)).chain([last]) {
        match stretch.len() {
            count @ MIN_RUN_WORDS.. => elements.push(format!("[{},{FULL},{count}]", stretch[0].0)),
            _ => elements.extend(stretch.iter().map(|(word, bits)| format!("[{word},{bits}]"))),
        }
    }
    Ok(format!("[{}]", elements.join(",")))
}

/// Parses a list. One that damage has made invalid is empty.
fn elements(list: &str) -> impl Iterator<Item = Element> + use<> {
    serde_json::from_str::<Vec<_>>(list).unwrap_or_default().into_iter()
}

/// Returns the index and the bits of each word of a list.
pub(crate) fn words(list: &str) -> Vec<(u32, i64)> {
    elements(list).flat_map(|it| it.words().map(move |word| (word, it.1))).collect()
}

/// Returns the words of each element of a list, with their bits.
pub(crate) fn stretches(list: &str) -> impl Iterator<Item = (RangeInclusive<u32>, i64)> + use<> {
    elements(list).map(|it| (it.words(), it.1))
}

/// Returns the words of the run from `first` to `last`, as a table of claims has it.
pub(crate) fn words_of_run((first, last): (u32, u32)) -> impl Iterator<Item = (u32, i64)> {
    (first..=last).take(MAX_RUN_WORDS + 1).map(|word| (word, FULL))
}

pub(crate) fn count(list: &str) -> u64 {
    stretches(list).map(|(words, bits)| words.count() as u64 * u64::from(bits.count_ones())).sum()
}

/// Returns the bits of `variants` in each word that has any.
pub(crate) fn bits_by_word(variants: &[u32]) -> BTreeMap<u32, i64> {
    let mut words = BTreeMap::new();
    for together in variants.chunk_by(|a, b| a / 64 == b / 64) {
        let bits = together.iter().fold(0, |bits, it| bits | 1 << (it % 64));
        *words.entry(together[0] / 64).or_default() |= bits;
    }
    words
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_stretches_become_runs_and_read_back_the_same() {
        let without = |gap: u32| Vec::from_iter((64..40_000).filter(|&it| it != gap));
        assert_eq!(encode((0..128).collect()).unwrap(), "[[0,-1],[1,-1]]");
        assert_eq!(encode(Vec::new()).unwrap(), "[]");
        assert_eq!(
            encode(without(20_000)).unwrap(),
            "[[1,-1,256],[257,-1,55],[312,-4294967297],[313,-1,256],[569,-1,55],[624,-1]]"
        );
        for variants in [0, 64, 1087, 1088, 16_448, 39_999].map(without) {
            let list = encode(variants.clone()).unwrap();
            assert_eq!(words(&list), Vec::from_iter(bits_by_word(&variants)));
            assert_eq!(count(&list), variants.len() as u64);
        }
        assert_eq!(encode(vec![5, 700, 5]), Err(LedgerError::AlreadyPublished));
    }
}

use std::ops::Range;

use serde::{Deserialize, Serialize};

/// A set of small numbers, such as people's places on a site's roster.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Bits(Vec<u64>);

impl Bits {
    pub fn from_words(words: Vec<u64>) -> Self {
        Self(words)
    }

    pub fn insert(&mut self, at: u32) {
        let word = at as usize / 64;
        if word >= self.0.len() {
            self.0.resize(word + 1, 0);
        }
        self.0[word] |= 1 << (at % 64);
    }

    pub fn contains(&self, at: u32) -> bool {
        self.word(at as usize / 64) >> (at % 64) & 1 == 1
    }

    pub fn count(&self) -> u64 {
        self.0.iter().map(|word| u64::from(word.count_ones())).sum()
    }

    /// `range` begins and ends at multiples of 64.
    pub fn count_in(&self, range: Range<usize>) -> u64 {
        (range.start / 64..range.end / 64).map(|at| u64::from(self.word(at).count_ones())).sum()
    }

    pub fn is_subset(&self, other: &Self) -> bool {
        self.0.iter().enumerate().all(|(at, word)| word & !other.word(at) == 0)
    }

    pub fn and(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a & b)
    }

    pub fn or(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a | b)
    }

    pub fn xor(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a ^ b)
    }

    pub fn without(&self, other: &Self) -> Self {
        self.combine(other, |a, b| a & !b)
    }

    /// How many are in just one of `self` and `other`, and not in `excepted`.
    pub fn differences_outside(&self, other: &Self, excepted: &Self) -> u64 {
        let word = |at| (self.word(at) ^ other.word(at)) & !excepted.word(at);
        (0..self.0.len().max(other.0.len())).map(|at| u64::from(word(at).count_ones())).sum()
    }

    /// The members, ascending.
    pub fn to_vec(&self) -> Vec<u32> {
        self.members_in(0..self.limit())
    }

    /// `range` begins and ends at multiples of 64.
    pub fn members_in(&self, range: Range<usize>) -> Vec<u32> {
        let mut members = Vec::with_capacity(self.count_in(range.clone()) as usize);
        for first in range.step_by(64) {
            let mut word = self.word(first / 64);
            while word != 0 {
                members.push(first as u32 + word.trailing_zeros());
                word &= word - 1;
            }
        }
        members
    }

    /// One more than any member.
    pub fn limit(&self) -> usize {
        64 * self.0.len()
    }

    /// Members `64 * at` to `64 * at + 63`.
    pub fn word(&self, at: usize) -> u64 {
        self.0.get(at).copied().unwrap_or(0)
    }

    fn combine(&self, other: &Self, op: impl Fn(u64, u64) -> u64) -> Self {
        let words = 0..self.0.len().max(other.0.len());
        Self(words.map(|at| op(self.word(at), other.word(at))).collect())
    }
}

impl FromIterator<u32> for Bits {
    fn from_iter<I: IntoIterator<Item = u32>>(members: I) -> Self {
        let mut bits = Self::default();
        members.into_iter().for_each(|at| bits.insert(at));
        bits
    }
}

/// Only the size, since the members may be people.
impl std::fmt::Debug for Bits {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{} members", self.count())
    }
}

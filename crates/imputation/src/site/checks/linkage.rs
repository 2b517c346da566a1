//! Finds phase that is random, by the people who are heterozygous at two tightly linked markers.
//!
//! The genotypes alone show which alleles of such markers go together. True phase nearly always puts
//! those on one haplotype, and shuffled phase does so half of the time. The panel plays no part, so
//! the site's ancestry does not matter.

use std::collections::VecDeque;

use crate::hmm::LANES;

/// The number of earlier markers among which each marker's partner is sought.
const WINDOW: usize = 4;
/// The squared correlation of genotypes from which two markers are tightly linked. Over 95% of the
/// double heterozygotes then have the usual haplotypes.
const MIN_SQUARED_CORRELATION: f64 = 0.5;
/// The people with both calls, and the double heterozygotes, that rule out a correlation by chance.
const MIN_PEOPLE: (f64, f64) = (50.0, 8.0);
/// The number of pairs of markers from which a chromosome is judged, and from which a person is.
const MIN_PAIRS: (u32, u32) = (20, 100);
/// The share of double heterozygotes, in percent, that may go against the linkage.
const MAX_CONTRARY_PERCENT: u64 = 30;
/// The fewest people who count as a batch.
const MIN_BATCH: usize = 5;

/// The calls of one group of people at a marker, with the lower of each person's two bits in use.
#[derive(Clone, Copy)]
pub(super) struct CallBits {
    pub called: u64,
    pub heterozygous: u64,
    /// Who has ALT on both haplotypes.
    pub homozygous: u64,
    /// Who has ALT on the first haplotype.
    pub first: u64,
}

impl CallBits {
    /// Reads the sets of haplotypes that have REF and ALT, for the people in `judged`.
    pub(super) fn new(reference: u64, alternate: u64, judged: u64) -> Self {
        let known = reference | alternate;
        let called = known & known >> 1 & judged & 0x5555_5555_5555_5555;
        let (first, second) = (alternate & called, alternate >> 1 & called);
        Self { called, heterozygous: first ^ second, homozygous: first & second, first }
    }
}

/// Yields the people whose bits are set in the group with this number.
pub(super) fn people_in(group: usize, mut bits: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let lane = (bits != 0).then(|| bits.trailing_zeros() as usize)?;
        bits &= bits - 1;
        Some((group * LANES + lane) / 2)
    })
}

/// Counts how often the phase on one chromosome goes against the linkage.
pub(super) struct Linkage {
    recent: VecDeque<Vec<CallBits>>,
    pairs: u32,
    /// Each person's doubly heterozygous pairs, and those of them that go against the linkage.
    people: Vec<[u32; 2]>,
}

impl Linkage {
    pub(super) fn new(people: usize) -> Self {
        Self { recent: VecDeque::new(), pairs: 0, people: vec![[0; 2]; people] }
    }

    pub(super) fn add(&mut self, calls: Vec<CallBits>) {
        if calls.iter().map(|c| c.heterozygous.count_ones()).sum::<u32>() < MIN_PEOPLE.1 as u32 {
            return;
        }
        let partner = self.recent.iter().find_map(|other| Some((other, link(&calls, other)?)));
        if let Some((other, is_positive)) = partner {
            self.pairs += 1;
            for (group, (a, b)) in calls.iter().zip(other).enumerate() {
                let (both, apart) = (a.heterozygous & b.heterozygous, a.first ^ b.first);
                let contrary = both & if is_positive { apart } else { !apart };
                people_in(group, both).for_each(|person| self.people[person][0] += 1);
                people_in(group, contrary).for_each(|person| self.people[person][1] += 1);
            }
        }
        self.recent.push_front(calls);
        self.recent.truncate(WINDOW);
    }

    /// Returns whether the phase is random, for most people or for a batch.
    pub(super) fn is_shuffled(&self) -> bool {
        let is_random = |[all, contrary]: [u64; 2]| 100 * contrary > MAX_CONTRARY_PERCENT * all;
        let totals = [0, 1].map(|k| self.people.iter().map(|p| u64::from(p[k])).sum());
        let batch =
            self.people.iter().filter(|p| p[0] >= MIN_PAIRS.1 && is_random(p.map(u64::from)));
        (self.pairs >= MIN_PAIRS.0 && is_random(totals)) || batch.count() >= MIN_BATCH
    }
}

/// Returns whether two markers' ALT alleles go together, or `None` if they are not tightly linked.
fn link(one: &[CallBits], other: &[CallBits]) -> Option<bool> {
    let count = |bits: fn(&CallBits, &CallBits) -> u64| {
        f64::from(one.iter().zip(other).map(|(a, b)| bits(a, b).count_ones()).sum::<u32>())
    };
    let both = count(|a, b| a.heterozygous & b.heterozygous);
    let people = count(|a, b| a.called & b.called);
    if people < MIN_PEOPLE.0 || both < MIN_PEOPLE.1 {
        return None;
    }
    let moments = |ones: f64, twos: f64| {
        let sum = ones + 2.0 * twos;
        (sum, ones + 4.0 * twos - sum * sum / people)
    };
    let x = moments(count(|a, b| a.heterozygous & b.called), count(|a, b| a.homozygous & b.called));
    let y = moments(count(|a, b| b.heterozygous & a.called), count(|a, b| b.homozygous & a.called));
    let products = both
        + 2.0 * count(|a, b| a.heterozygous & b.homozygous | a.homozygous & b.heterozygous)
        + 4.0 * count(|a, b| a.homozygous & b.homozygous);
    let covariance = products - x.0 * y.0 / people;
    (covariance * covariance > MIN_SQUARED_CORRELATION * x.1 * y.1 && x.1.min(y.1) > 0.5)
        .then_some(covariance > 0.0)
}

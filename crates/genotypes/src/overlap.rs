//! Judges how well a source of dosages covers one chromosome of the variant list. The source is a
//! genotype file, a batch of people or a panel's model.
//!
//! The thresholds are judgements. `journal/coverage-checks.md` gives the reasons for them.

use std::ops::Range;

use crate::Variant;

/// The number of variants below which neither an overlap nor a gap is judged.
const MIN_JUDGED_VARIANTS: u64 = 20;
/// From this many matches, a source is taken to be on the list's build unless its alleles clash.
const MIN_TELLING_MATCHES: u64 = 10;
/// The number of clashes below which they are put down to stray mistakes.
const MIN_TELLING_CLASHES: u64 = 3;
/// A gap counts if randomly placed variants leave such a gap with less than this probability.
const MAX_GAP_PROBABILITY: f64 = 1e-9;

/// Compares a source's records on one chromosome with the list's variants there.
#[derive(Clone, Copy, Debug, Default)]
pub struct Overlap {
    /// The number of the list's variants.
    pub listed: u64,
    /// The number of the source's records.
    pub records: u64,
    /// The number of the list's variants that the source has.
    pub matched: u64,
    /// The number of positions at which the source matches nothing, and its [alleles
    /// clash](alleles_clash) with the list's.
    pub clashes: u64,
}

impl Overlap {
    /// Returns whether the matches are so few, and so often beside clashes, that they are chance.
    /// The source is then on another genome build, and the matched records are other variants.
    pub fn is_by_chance(&self) -> bool {
        let Self { listed, records, matched, .. } = *self;
        let possible = listed.min(records);
        // A sparse array can lack nearly all of a short list of candidate variants.
        let is_nearly_none =
            matched < MIN_TELLING_MATCHES && 50 * matched < possible && records <= 10 * listed;
        possible >= MIN_JUDGED_VARIANTS
            && 10 * matched < possible
            && (self.has_many_clashes() || is_nearly_none)
    }

    /// Returns whether these counts, summed over chromosomes, show that a source is on the list's build.
    pub(crate) fn shows_build(&self) -> bool {
        self.matched >= MIN_TELLING_MATCHES && self.matched > 2 * self.clashes
    }

    /// Returns whether the alleles agree at every shared position, and at several.
    pub(crate) fn never_clashes(&self) -> bool {
        self.clashes == 0 && self.matched >= MIN_TELLING_CLASHES
    }

    /// Returns whether the alleles differ at least as often as they agree, where positions do.
    pub(crate) fn has_many_clashes(&self) -> bool {
        self.clashes >= self.matched.max(MIN_TELLING_CLASHES)
    }
}

/// Returns whether a record lacks the base that the `listed` variants at its position have as REF.
/// On one build and strand it never does, even if it is another variant.
pub fn alleles_clash<'a>(record: Variant, listed: impl Iterator<Item = Variant<'a>>) -> bool {
    let base = |allele: &str| {
        allele.bytes().next().map(|b| b.to_ascii_uppercase()).filter(|b| b"ACGT".contains(b))
    };
    let own = [record.reference, record.alternate].map(base);
    let mut references = listed.filter_map(|variant| base(variant.reference)).peekable();
    !own.contains(&None)
        && references.peek().is_some()
        && references.all(|reference| !own.contains(&Some(reference)))
}

/// Returns the longest run of `0..count` that is not `held`, if it is over `min_percent` of them
/// and too long to be chance. A source that is evenly sparse has no such gap.
///
/// `held` must be in ascending order, and may repeat a number.
pub fn unlikely_gap(
    count: u32,
    held: impl IntoIterator<Item = u32>,
    min_percent: u32,
) -> Option<Range<u32>> {
    let (mut longest, mut next, mut distinct) = (0..0, 0, 0_u32);
    for index in held.into_iter().chain([count]) {
        if index >= next {
            if index - next > longest.len() as u32 {
                longest = next..index;
            }
            (next, distinct) = (index + 1, distinct + 1);
        }
    }
    let share = longest.len() as f64 / f64::from(count);
    // The union bound over the gaps that uniformly placed points leave. `distinct` counts the end.
    let probability = f64::from(distinct) * (1.0 - share).powf(f64::from(distinct - 1));
    (longest.len() as u64 >= MIN_JUDGED_VARIANTS
        && 100.0 * share > f64::from(min_percent)
        && probability < MAX_GAP_PROBABILITY)
        .then_some(longest)
}

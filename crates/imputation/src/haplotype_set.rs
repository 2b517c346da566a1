//! A bit set over the haplotypes of a panel or an array.

/// A set of haplotypes, stored as one bit each. Person `p` has haplotypes `2p` and `2p + 1`.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct HaplotypeSet(Vec<u64>);

impl HaplotypeSet {
    pub(crate) fn none(haplotypes: usize) -> Self {
        Self(vec![0; haplotypes.div_ceil(64)])
    }

    /// Returns the haplotypes whose entry in `alleles` equals `allele`.
    pub(crate) fn with(alleles: &[u8], allele: u8) -> Self {
        let word = |alleles: &[u8]| {
            alleles.iter().enumerate().map(|(i, &a)| u64::from(a == allele) << i).sum()
        };
        Self(alleles.chunks(64).map(word).collect())
    }

    pub(crate) fn all(haplotypes: usize) -> Self {
        Self::none(haplotypes).complement(haplotypes)
    }

    pub(crate) fn complement(mut self, haplotypes: usize) -> Self {
        for (index, word) in self.0.iter_mut().enumerate() {
            *word = !*word & (u64::MAX >> (64 * (index + 1)).saturating_sub(haplotypes));
        }
        self
    }

    pub(crate) fn contains(&self, haplotype: u32) -> bool {
        self.0[haplotype as usize / 64] >> (haplotype % 64) & 1 == 1
    }

    pub(crate) fn remove(&mut self, haplotype: u32) {
        self.0[haplotype as usize / 64] &= !(1 << (haplotype % 64));
    }

    pub(crate) fn count(&self) -> u32 {
        self.0.iter().map(|word| word.count_ones()).sum()
    }

    /// Counts the people who have at least one haplotype in the set.
    pub(crate) fn people(&self) -> u32 {
        self.0.iter().map(|word| ((word | word >> 1) & 0x5555_5555_5555_5555).count_ones()).sum()
    }

    /// Yields the bits in groups of sixteen, one bit for each SIMD lane of the kernel.
    pub(crate) fn lane_groups(&self) -> impl Iterator<Item = u16> {
        self.0.iter().flat_map(|word| [0, 16, 32, 48].map(|shift| (word >> shift) as u16))
    }

    /// Visits the intersection with `other` in ascending order.
    pub(crate) fn for_each_in(&self, other: &Self, mut visit: impl FnMut(u32)) {
        for (index, (ours, theirs)) in self.0.iter().zip(&other.0).enumerate() {
            let mut word = ours & theirs;
            while word != 0 {
                visit(64 * index as u32 + word.trailing_zeros());
                word &= word - 1;
            }
        }
    }

    pub(crate) fn for_each(&self, visit: impl FnMut(u32)) {
        self.for_each_in(self, visit);
    }
}

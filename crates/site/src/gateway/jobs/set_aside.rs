//! Decides what becomes of the variants at which a site is outvoted.
//!
//! No variant may be opened both with and without a site whose dosages there are unchanged. So a variant that was
//! missing stays missing until its dosages change, and one that the site may have been part of is withheld instead.
//! The site recognises its dosages by their checksum, whatever list or build they are counted in. Once its samples
//! have changed, no checksum is the same, and only a frequency that has turned shows a correction.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::VariantIndex;
use cofit_protocol::{ReversedVariants, SetAsideDosages};

/// The most checksums that are kept of variants which the site no longer has. It bounds the freeze's record.
const MAX_ABSENT_CHECKSUMS: usize = 100_000;

/// What the site had set aside in the freeze before this one.
#[derive(Default)]
pub(super) struct EarlierDecision {
    pub variants: ReversedVariants,
    pub is_same_list: bool,
    pub is_same_store: bool,
    /// Where those variants are in another list, and whether their REF has changed. This is the coordinator's
    /// word, so it can have a variant withheld, and never makes one missing.
    pub moved: BTreeMap<VariantIndex, bool>,
}

/// The site's keyed checksum of each variant's dosages, or `None` where it lacks the variant.
pub(super) struct Checksums<'a> {
    /// A checksum of the samples, which tells whether earlier ones can be compared.
    pub key: u64,
    pub of_variants: Vec<Option<std::num::NonZeroU64>>,
    /// Returns checksums of a variant's place with its commoner allele and with the other, unless they are about even.
    pub alleles: &'a (dyn Fn(VariantIndex) -> Option<[u64; 2]> + Sync),
}

impl Checksums<'_> {
    fn get(&self, variant: VariantIndex) -> Option<u64> {
        Some((*self.of_variants.get(variant as usize)?)?.get())
    }

    fn iter(&self) -> impl Iterator<Item = (VariantIndex, u64)> {
        (0..).zip(&self.of_variants).filter_map(|(index, it)| Some((index, it.as_ref()?.get())))
    }
}

/// Decides on the `outvoted` variants. `may_have_rows` says whether any scan may have had this site's genotypes.
pub(super) fn decide(
    outvoted: &BTreeSet<VariantIndex>,
    earlier: &EarlierDecision,
    may_have_rows: bool,
    checksums: &Checksums,
) -> ReversedVariants {
    let known = earlier.variants.dosages.as_ref().filter(|it| it.key == checksums.key);
    let [unique, others] = [known.map(|it| &it.unique), known.map(|it| &it.others)]
        .map(|list| BTreeSet::from_iter(list.into_iter().flatten().copied()));
    let (mut missing, mut doubted, mut absent) = (BTreeSet::new(), BTreeSet::new(), unique.clone());
    let majors = earlier.variants.dosages.iter().flat_map(|it| it.major_alleles.iter().copied());
    let (majors, mut unproven) = (BTreeSet::from_iter(majors), BTreeSet::new());
    if may_have_rows {
        for (variant, checksum) in checksums.iter().filter(|it| unique.contains(&it.1)) {
            missing.insert(variant);
            absent.remove(&checksum);
        }
        let same_places = earlier.variants.carried().map(|it| (it, false));
        let carried =
            if earlier.is_same_list { same_places.collect() } else { earlier.moved.clone() };
        for (variant, has_other_ref) in carried {
            let Some(checksum) = checksums.get(variant) else { continue };
            let was_missing =
                earlier.is_same_list && earlier.variants.missing.binary_search(&variant).is_ok();
            let is_same = others.contains(&checksum);
            let has_turned = (checksums.alleles)(variant).is_some_and(|it| majors.contains(&it[1]));
            let may_be_same = is_same || known.is_none() && !(was_missing && has_turned);
            if was_missing && (earlier.is_same_store || outvoted.contains(&variant)) {
                missing.insert(variant);
            } else if was_missing && may_be_same {
                missing.insert(variant);
                unproven.insert(checksum);
            } else if (may_be_same || has_other_ref) && !missing.contains(&variant) {
                doubted.insert(variant);
            }
        }
    } else {
        (missing, absent) = (outvoted.clone(), BTreeSet::new());
    }

    // A checksum that a sound variant has too cannot tell which of them was missing. Nor must one that may be
    // of corrected dosages outlast the variant's absence, by which the site can end the doubt.
    let of_missing = BTreeSet::from_iter(missing.iter().filter_map(|&it| checksums.get(it)));
    let shared =
        checksums.iter().filter(|it| of_missing.contains(&it.1) && !missing.contains(&it.0));
    let shared = BTreeSet::from_iter(shared.map(|it| it.1).chain(unproven));
    let unique = of_missing.difference(&shared).chain(absent.iter().take(MAX_ABSENT_CHECKSUMS));
    let dosages = SetAsideDosages {
        key: checksums.key,
        major_alleles: missing.iter().filter_map(|&it| Some((checksums.alleles)(it)?[0])).collect(),
        unique: unique.copied().collect(),
        others: doubted
            .iter()
            .filter_map(|&it| checksums.get(it))
            .chain(shared.iter().copied())
            .collect(),
    };
    let withheld =
        Vec::from_iter(outvoted.union(&doubted).filter(|it| !missing.contains(it)).copied());
    let is_needed =
        !(dosages.unique.is_empty() && dosages.others.is_empty() && withheld.is_empty());
    ReversedVariants {
        missing: missing.into_iter().collect(),
        withheld,
        dosages: is_needed.then_some(dosages),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn checksums(values: &[u64]) -> Checksums<'static> {
        let of_variants = values.iter().map(|&it| it.try_into().ok()).collect();
        Checksums { key: 1, of_variants, alleles: &|variant| Some([variant.into(), 100]) }
    }

    fn first(outvoted: &[VariantIndex], values: &[u64]) -> ReversedVariants {
        decide(&outvoted.iter().copied().collect(), &Default::default(), false, &checksums(values))
    }

    /// Decides again, in the same list unless the coordinator says where the variants have `moved`.
    fn next(
        variants: ReversedVariants,
        moved: Option<&[(VariantIndex, bool)]>,
        outvoted: &[VariantIndex],
        values: &[u64],
    ) -> ReversedVariants {
        let (is_same_list, moved) =
            (moved.is_none(), moved.into_iter().flatten().copied().collect());
        let earlier = EarlierDecision { variants, is_same_list, is_same_store: false, moved };
        decide(&outvoted.iter().copied().collect(), &earlier, true, &checksums(values))
    }

    fn lists(it: &ReversedVariants) -> [&[VariantIndex]; 2] {
        [&it.missing, &it.withheld]
    }

    #[test]
    fn unchanged_dosages_keep_their_side_in_any_list() {
        let later = next(first(&[0, 1], &[10, 11, 12]), Some(&[]), &[1, 3], &[99, 10, 11, 12]);
        assert_eq!(lists(&later), [&[1, 2][..], &[3]]);
    }

    #[test]
    fn a_corrected_variant_returns_and_one_that_is_still_outvoted_stays_missing() {
        let later = next(first(&[0, 1], &[10, 11, 12]), None, &[1], &[20, 21, 12]);
        assert_eq!(lists(&later), [&[1][..], &[]]);
    }

    #[test]
    fn a_variant_that_leaves_the_list_is_missing_when_it_returns() {
        let without = next(first(&[0], &[10, 11]), Some(&[]), &[], &[11]);
        assert_eq!(lists(&next(without, Some(&[]), &[], &[10, 11])), [&[0][..], &[]]);
    }

    #[test]
    fn a_sound_variant_with_the_same_dosages_never_becomes_missing() {
        let before = first(&[0], &[10, 10]);
        assert_eq!(lists(&next(before.clone(), None, &[], &[10, 10])), [&[0][..], &[]]);
        assert_eq!(lists(&next(before, Some(&[(1, false)]), &[], &[9, 10, 10])), [&[][..], &[1]]);
    }

    #[test]
    fn what_cannot_be_compared_is_withheld_until_it_changes() {
        let of_last_release = ReversedVariants { dosages: None, ..first(&[0], &[10, 11]) };
        for (before, moved) in [(of_last_release, (1, false)), (first(&[0], &[50, 11]), (1, true))]
        {
            let doubted = next(before, Some(&[moved]), &[], &[9, 10, 11]);
            let still = next(doubted.clone(), None, &[], &[9, 10, 11]);
            assert_eq!([lists(&doubted), lists(&still)], [[&[][..], &[1]]; 2]);
            assert_eq!(lists(&next(still, None, &[], &[9, 20, 11])), [&[][..], &[]]);
        }
    }

    #[test]
    fn with_other_samples_only_a_turned_frequency_brings_a_variant_back() {
        let earlier = EarlierDecision {
            variants: first(&[0, 1, 2], &[10, 11, 12]),
            is_same_list: true,
            ..Default::default()
        };
        let alleles = |variant: u32| [Some([0, 100]), Some([100, 1]), None][variant as usize];
        let now = Checksums { key: 2, alleles: &alleles, ..checksums(&[20, 21, 22]) };
        assert_eq!(lists(&decide(&BTreeSet::new(), &earlier, true, &now)), [&[0, 2][..], &[]]);
    }
}

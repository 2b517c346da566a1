//! Subtracts the other alleles of a panel's split record, where the list counts the genome's REF.
//!
//! The records are found as in an imported file. Where their alleles do not show that they exclude
//! each other, the model's states decide, so that a person's dosages still depend on nobody else's.

use cofit_core::SiteWarning;
use cofit_genotypes::{
    Counterpart, Orientation, SplitAllele, Variant, VariantList, third_alleles_among,
};

use super::finder::VariantFinder;
use super::list_matching::warning_about;
use super::window::{DOSAGE_DENOMINATOR, ImputedWindow};
use crate::Error;

/// The order that the panel states is overruled if this many times more haplotypes contradict it than
/// contradict another reading. The value was not tuned.
const MIN_EVIDENCE: f32 = 10.0;

/// A third allele whose copies are taken from those of the counted allele.
pub(super) struct Subtraction {
    /// The model's index of its variant, which is in the block of the counted allele.
    number: u32,
    /// Whether it is that variant's REF.
    is_first: bool,
    /// Whether it shares haplotypes with the allele that is not counted, so that only its excess
    /// over that one is subtracted.
    is_shared: bool,
}

impl Subtraction {
    /// Subtracts `thirds` from the dosage codes of the counted allele.
    pub(super) fn apply(
        thirds: &[Self],
        codes: &mut [u16],
        imputed: &ImputedWindow,
    ) -> Result<(), Error> {
        const BOTH: u16 = 2 * DOSAGE_DENOMINATOR;
        let whole = codes.to_vec();
        for third in thirds {
            let at = (third.number - imputed.variants.start) as usize;
            let alternates = imputed.codes(at..at + 1)?.remove(0);
            for ((code, whole), alt) in codes.iter_mut().zip(&whole).zip(alternates) {
                let copies = if third.is_first { BOTH - alt } else { alt };
                let shared = if third.is_shared { BOTH - whole } else { 0 };
                *code = code.saturating_sub(copies.saturating_sub(shared));
            }
        }
        Ok(())
    }
}

/// Returns what to subtract from the `listed` variant, which is `own` in the model. Returns `None` if
/// the model leaves that open, or if it disputes a list that `states_ref`.
pub(super) fn subtractions(
    finder: &mut VariantFinder,
    listed: Variant,
    own: Counterpart,
    orientation: Orientation,
    min_pool: u32,
    states_ref: bool,
) -> Result<Option<Vec<Subtraction>>, Error> {
    let records = finder.at(&listed)?.unwrap_or_default();
    let thirds = third_alleles_among(&records, own.index, own.swapped, orientation);
    if thirds.is_empty() {
        return Ok(Some(Vec::new()));
    }
    // Each variant's counts may lack fewer than `min_pool` people.
    let slack = 2.0 * min_pool as f32;
    let (block, own_states) = finder.states(own.index)?;
    let mut found = Vec::new();
    for third in &thirds {
        let (their_block, states) = finder.states(third.at)?;
        let is_beside_second = matches!(third.split, Some(SplitAllele::IndelBesideSecond { .. }));
        if is_beside_second && their_block != block {
            continue;
        }
        // The panel keeps one `*` for a position, which can also stand for any of its other alleles.
        if their_block != block || (third.is_overlap && thirds.len() > 1) {
            return Ok(None);
        }
        // The least number of haplotypes that have these two alleles.
        let having = |is_counted: bool, is_third: bool| -> f32 {
            let chance = |alt: f32, is_alt: bool| if is_alt { alt } else { 1.0 - alt };
            let least = own_states.iter().zip(&states).map(|(&(size, ours), &(_, theirs))| {
                let ours = chance(ours, is_counted != own.swapped);
                size * (ours + chance(theirs, is_third != third.is_first) - 1.0).max(0.0)
            });
            least.sum()
        };
        let (inside, outside) = (having(true, true), having(false, true));
        let (only_counted, neither) = (having(true, false), having(false, false));
        let (mut is_first, mut is_shared) = (third.is_first, false);
        match third.split {
            None if outside <= only_counted + slack => {}
            // Only if both records have REF last does no haplotype have both first alleles.
            Some(SplitAllele::IndelBesideSecond { has_same_order }) => {
                let against_list = if has_same_order { inside } else { inside.min(only_counted) };
                if against_list <= slack + MIN_EVIDENCE * neither {
                    continue;
                }
                return Ok(None);
            }
            // The SNP is not on the counted haplotypes, so it does not matter which allele is REF.
            Some(SplitAllele::SnpWithoutOrder) if outside > MIN_EVIDENCE * inside => continue,
            Some(SplitAllele::Snp) if inside.min(neither) >= outside => {}
            Some(SplitAllele::Snp) if outside > MIN_EVIDENCE * inside.min(neither) => {
                is_shared = true
            }
            Some(SplitAllele::Indel { has_same_order, .. })
                if only_counted > outside + slack
                    && (has_same_order || inside.min(neither) > outside + slack) => {}
            // Both records have REF last.
            Some(SplitAllele::Indel { has_same_order: true, .. })
                if outside > only_counted + slack =>
            {
                continue;
            }
            Some(SplitAllele::Indel { has_same_order: false, .. }) => {
                let against_ref_last = inside.min(only_counted);
                if against_ref_last.min(outside) > slack + MIN_EVIDENCE * neither {
                    is_first = true;
                } else if outside.min(neither) > MIN_EVIDENCE * against_ref_last {
                    continue;
                } else {
                    return Ok(None);
                }
            }
            _ => return Ok(None),
        }
        // Such a list says that an indel's counted allele is not REF, and so includes no other.
        if states_ref && third.split.is_some() {
            return Ok(None);
        }
        found.push(Subtraction { number: third.at, is_first, is_shared });
    }
    Ok(Some(found))
}

/// Returns the warning about the list's variants that were left out as `doubtful`, if there are any.
pub(super) fn doubt_warning(list: &VariantList, doubtful: &[u32]) -> Option<SiteWarning> {
    let verdict = "variants were left out because its panel has another record at their position, \
                   and does not show whether that record's allele is counted among theirs; the \
                   panel and the variant list should both have the reference genome's allele first";
    warning_about(list, doubtful, "third alleles", verdict)
}

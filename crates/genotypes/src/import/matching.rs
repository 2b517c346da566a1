//! Finds the record that gives each of the list's variants.

use std::collections::BTreeMap;

use super::ImportReport;
use crate::formats::Locator;
use crate::{GenotypeFile, InputError, VariantList, chromosome_key};

#[derive(Clone, Copy)]
pub(super) struct Origin {
    pub at: Locator,
    pub file: u32,
    pub swapped: bool,
}

/// One entry per variant of the list.
///
/// A record gives at most one variant: the one with its own orientation if the list has that. Of
/// two records for one variant, that with the list's orientation wins, and else the earlier.
pub(super) fn match_variants(
    files: &[GenotypeFile],
    list: &VariantList,
    report: &mut ImportReport,
) -> Result<Vec<Option<Origin>>, InputError> {
    let chromosomes = list.chromosomes().into_iter();
    let chromosomes: BTreeMap<_, _> =
        chromosomes.map(|(name, range)| (chromosome_key(&name), range)).collect();
    let mut origins: Vec<Option<Origin>> = vec![None; list.len() as usize];
    let mut current = (None::<String>, 0..0);
    for (file, genotypes) in (0..).zip(files) {
        genotypes.list(&mut |variant, at| {
            if current.0.as_deref() != Some(variant.chromosome) {
                let range = chromosomes.get(&chromosome_key(variant.chromosome)).cloned();
                current = (Some(variant.chromosome.into()), range.unwrap_or_default());
            }
            let locus = list.at_position(&current.1, variant.position);
            let found = [(variant, false), (variant.swapped(), true)].into_iter().find_map(
                |(wanted, swapped)| {
                    Some((
                        locus.clone().find(|&index| list.get(index).same_alleles(&wanted))?,
                        swapped,
                    ))
                },
            );
            let Some((index, swapped)) = found else { return report.note_unplaced(variant) };
            let origin = &mut origins[index as usize];
            if origin.is_some() {
                report.note_duplicate(variant);
            }
            if origin.is_none_or(|earlier| earlier.swapped && !swapped) {
                *origin = Some(Origin { at, file, swapped });
            }
        })?;
    }
    for (index, origin) in (0..).zip(&origins) {
        match origin {
            Some(Origin { swapped: false, .. }) => report.matched += 1,
            Some(Origin { swapped: true, .. }) => report.swapped += 1,
            None => report.note_absent(|| list.get(index)),
        }
    }
    Ok(origins)
}

//! Matches the variants of a site's files to those of the list, by position and alleles.

use std::collections::BTreeMap;

use super::ImportReport;
use crate::formats::Locator;
use crate::{GenotypeFile, InputError, VariantList, chromosome_key};

/// The record of a site's files that supplies one variant of the list.
#[derive(Clone, Copy)]
pub(super) struct SourceRecord {
    pub at: Locator,
    /// The index of the file.
    pub file: u32,
    /// Whether the record has REF and ALT the other way round from the list.
    pub swapped: bool,
}

/// Returns the source record, if any, of each variant of the list, and fills in the report's
/// counts.
///
/// A record supplies at most one variant, and prefers the one with the same REF and ALT to the
/// swapped one. If two records match one variant, one that is not swapped wins, and otherwise the
/// earlier.
pub(super) fn match_variants(
    files: &[GenotypeFile],
    list: &VariantList,
    report: &mut ImportReport,
) -> Result<Vec<Option<SourceRecord>>, InputError> {
    let chromosomes = list.chromosomes().into_iter();
    let chromosomes: BTreeMap<_, _> =
        chromosomes.map(|(name, range)| (chromosome_key(&name), range)).collect();
    let mut sources: Vec<Option<SourceRecord>> = vec![None; list.len() as usize];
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
            let Some((index, swapped)) = found else { return report.note_unmatched(variant) };
            let source = &mut sources[index as usize];
            if source.is_some() {
                report.note_duplicate(variant);
            }
            if source.is_none_or(|earlier| earlier.swapped && !swapped) {
                *source = Some(SourceRecord { at, file, swapped });
            }
        })?;
    }
    for (index, source) in (0..).zip(&sources) {
        match source {
            Some(SourceRecord { swapped: false, .. }) => report.matched += 1,
            Some(SourceRecord { swapped: true, .. }) => report.swapped += 1,
            None => report.note_absent(|| list.get(index)),
        }
    }
    Ok(sources)
}

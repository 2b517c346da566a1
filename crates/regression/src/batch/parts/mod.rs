//! The stages of scans that reveal sums over [parts](VariantPart) of a variant.
//!
//! They follow the ordinary filters, and apply those to each part. [`genotypes`] serves the dominant and
//! recessive codings, and [`cases`] the frequencies in cases and controls.

pub(super) mod cases;
pub(super) mod genotypes;

use cofit_core::sum::Fields;
use cofit_core::{Coding, DisclosureThresholds, Genotype, SecureSum, VariantIndex};

use super::calls::{self, GenotypeColumn};
use super::context::{BatchContext, BatchError, tasks};
use crate::{DosageCounts, Partials, SampleGroup, VariantPart, Work, Workers};

/// This site's counts of the parts that a scan reveals, for each variant of a batch.
#[derive(Default)]
pub(super) struct PartCounts<'a> {
    variants: &'a [VariantIndex],
    parts: Vec<VariantPart>,
    /// One entry for each variant and part.
    counts: Vec<DosageCounts>,
}

impl PartCounts<'_> {
    fn of(&self, variant: VariantIndex, part: VariantPart) -> DosageCounts {
        let row = self.variants.binary_search(&variant).expect("the variant is in the batch");
        let place = self.parts.iter().position(|&it| it == part).expect("the scan has this part");
        self.counts[row * self.parts.len() + place]
    }
}

/// Returns this site's counts of each whole variant and of its parts.
pub(super) async fn count<'a>(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    variants: &'a [VariantIndex],
) -> Result<(Vec<DosageCounts>, PartCounts<'a>), BatchError> {
    let (options, mut parts) = (&context.model.design().options, Vec::new());
    if options.coding != Coding::Additive {
        parts.extend(Genotype::ALL.map(VariantPart::Genotype));
        if variants.iter().any(|it| !context.model.part_rules.autosomes.contains(it)) {
            parts.extend(Genotype::ALL.map(VariantPart::DiploidGenotype));
        }
    }
    if options.case_frequencies {
        parts.extend([VariantPart::Cases, VariantPart::Controls]);
    }
    if parts.is_empty() {
        let whole = calls::count(context, thresholds, variants, SampleGroup::All).await?;
        return Ok((whole, PartCounts::default()));
    }
    let enough = thresholds.carriers_counted_per_site();
    let tasks_of = |work: Work| {
        tasks(variants.iter().map(|&variant| (variant, &work)).collect(), |same| same[0].clone())
    };
    let mut asked = tasks_of(Work::CountParts { parts: parts.clone(), enough });
    asked.extend(tasks_of(Work::Count { group: SampleGroup::All, enough }));
    let unpack = |reply| if let Partials::Counts(all) = reply { Some(all) } else { None };
    let mut counts = context.run(asked, unpack).await?;
    let whole = counts.split_off(variants.len() * parts.len());
    Ok((whole, PartCounts { variants, parts, counts }))
}

/// A variant that has passed the ordinary filters, with this site's counts of `N` of its parts.
type Divided<const N: usize> = (GenotypeColumn, [DosageCounts; N]);

/// Keeps the variants of which every part [is widely carried](are_widely_carried).
async fn keep_widely_carried<const N: usize>(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    variants: &mut Vec<Divided<N>>,
) -> Result<(), BatchError> {
    let parts = Vec::from_iter(variants.iter().map(|(column, parts)| (column.variant, *parts)));
    let mut passes = are_widely_carried(context, thresholds, &parts).await?.into_iter();
    variants.retain(|_| passes.next() == Some(true));
    Ok(())
}

/// Returns whether every part of each variant has enough carriers, at enough sites of each counted set. It takes two
/// rounds.
pub(super) async fn are_widely_carried<const N: usize>(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    variants: &[(VariantIndex, [DosageCounts; N])],
) -> Result<Vec<bool>, BatchError> {
    let (model, mut mine) = (context.model, Fields::default());
    let forecast = model.set_forecast(context.sum.site_count());
    for (variant, parts) in variants {
        for part in parts {
            for (_, weight) in model.counted_sets(*variant) {
                mine.push((weight * part.counted_carriers.min(1)).into(), forecast);
            }
        }
    }
    let mut totals = context.add_fields(mine).await?.into_iter();
    let has_sites = Vec::from_iter(variants.iter().map(|&(variant, _)| {
        [(); N].map(|()| model.first_failed_set(variant, &mut totals)) == [None; N]
    }));

    let kept = variants.iter().zip(&has_sites).filter(|it| *it.1);
    let counts = Vec::from_iter(kept.flat_map(|((_, parts), _)| *parts));
    let enough = calls::have_enough_carriers(context, thresholds, &counts).await?;
    let mut enough = enough.chunks(N);
    Ok(has_sites.into_iter().map(|has| has && enough.next() == Some(&[true; N])).collect())
}

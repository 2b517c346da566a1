//! Pools the frequency of the ALT allele among the cases, and among the controls.
//!
//! Where one site lacks a variant, the number of called cases would give that site's number of cases.
//! So would the fraction that its filled dosages leave in an exact sum. Neither is ever opened.
//!
//! Where sites fill with their own means, the two frequencies and `ALT_FREQ` give the sum of the filled dosages.
//! A variant gets no frequencies if that sum would be nearly one or two sites' own, or a few people's.

use cofit_core::shares::rounded;
use cofit_core::sum::{Fields, Forecast};
use cofit_core::{Digest, DisclosureThresholds, SecureSum, VariantIndex};

use super::{Divided, PartCounts, keep_widely_carried};
use crate::batch::calls::GenotypeColumn;
use crate::batch::context::{BatchContext, BatchError};
use crate::batch::fills::{self, Fills};
use crate::shares::{ShareTest, Term};
use crate::{SiteModel, VariantPart, Workers};

/// A site counts no carriers among fewer called cases, or controls, than this. The other sites could
/// otherwise follow a few people's genotypes in the filter's totals.
const MIN_COUNTED_CALLS: u32 = cofit_core::people_sets::MIN_SET_PEOPLE;

/// The frequencies among cases and among controls, of each variant that may have them.
pub type CaseFrequencies = std::collections::BTreeMap<VariantIndex, [f64; 2]>;

/// Returns the frequencies of those additive `columns` that pass the filters in cases and in controls.
pub(in crate::batch) async fn frequencies(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    shares: Option<&ShareTest<'_>>,
    counts: &PartCounts<'_>,
    columns: &[GenotypeColumn],
) -> Result<CaseFrequencies, BatchError> {
    let model = context.model;
    let mut kept = Vec::from_iter(columns.iter().map(|column| {
        let mut own =
            [VariantPart::Cases, VariantPart::Controls].map(|it| counts.of(column.variant, it));
        for few in own.iter_mut().filter(|it| it.called < MIN_COUNTED_CALLS) {
            few.counted_carriers = 0;
        }
        (column.clone(), own)
    }));
    keep_widely_carried(context, thresholds, &mut kept).await?;

    let split = |all: f64, cases: f64| [cases, all - cases];
    let (samples, [pooled, others]) =
        (f64::from(model.counted_people()), model.weightless_people());
    let people = split(samples, (model.null.case_count().unwrap_or(0) + pooled.cases).into());
    let own_people = split(own_people(model) as f64, (model.own_cases + others.cases).into());
    if let Some(shares) = shares {
        let factors =
            [0, 1].map(|it| rounded(own_people[it]) / (people[it] * own_people[it]).max(1.0));
        let mut terms = Vec::new();
        for (row, (GenotypeColumn { variant, .. }, own)) in kept.iter().enumerate() {
            for (own, factor) in own.iter().zip(factors) {
                let weight = if own.called < MIN_COUNTED_CALLS { 0.0 } else { factor };
                let weights = model.site_sets(*variant).map(|is| f64::from(is) * weight);
                terms.extend(weights.flat_map(|it| Term::of_alleles(row, *variant, own, it)));
            }
        }
        let mut passes =
            shares.comparer.are_shared(kept.len(), terms, context.sum).await?.into_iter();
        kept.retain(|_| passes.next() == Some(true));
        keep_shared_fills(context, shares, &mut kept).await?;
    }

    let mut mine = Fields::with_capacity(kept.len());
    for (column, own) in &kept {
        let others = &column.weightless;
        let fill = match own_calls(column) {
            0 => column.mean,
            _ if column.own.called > 0 => column.genotype.fill,
            // Nobody with weight has a call here, so the fit has no mean of this site's.
            called => others.all_dosage() / f64::from(called),
        };
        let dithers = dithers(model.part_rules.rounding_key, column.variant);
        for status in 0..opened_totals(column, samples) {
            let missing =
                own_people[status] - f64::from(own[status].called + others.called[status]);
            if missing < 0.0 {
                return Err(BatchError::MalformedReply);
            }
            let most = 2 * people[status] as u64 + context.sum.site_count() as u64;
            let alleles =
                own[status].dosage + others.dosage[status] + fill * missing + dithers[status];
            mine.push(alleles as i64, Forecast::AtMost(most));
        }
    }
    let totals = context.add_fields(mine).await?;
    let mut totals = totals.into_iter().map(|total| total as f64);
    let frequencies = |(column, _): &Divided<2>| {
        let mut opened = totals.by_ref().take(opened_totals(column, samples));
        let mut alleles = split(column.mean * samples, opened.next().unwrap_or(0.0));
        alleles[1] = opened.next().unwrap_or(alleles[1]);
        (column.variant, [0, 1].map(|it| 0.5 * (alleles[it] / people[it]).clamp(0.0, 2.0)))
    };
    Ok(kept.iter().map(frequencies).collect())
}

/// Returns how many of this site's people count in `N`.
fn own_people(model: &SiteModel) -> usize {
    model.sample_count() + model.weightless_people()[1].people as usize
}

/// Returns how many of those have a dosage.
fn own_calls(column: &GenotypeColumn) -> u32 {
    column.own.called + column.weightless.all_called()
}

/// Returns 1 if the controls' alleles follow from the cases' and the pooled mean, and otherwise 2.
fn opened_totals(column: &GenotypeColumn, samples: f64) -> usize {
    1 + usize::from(column.has_own_fill && f64::from(column.counted_calls) < samples)
}

/// Drops the variants whose sum of filled dosages [may not be published](fills::may_be_summed).
async fn keep_shared_fills(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    shares: &ShareTest<'_>,
    kept: &mut Vec<Divided<2>>,
) -> Result<(), BatchError> {
    let (model, samples) = (context.model, f64::from(context.model.counted_people()));
    let has_fills = |(column, _): &Divided<2>| opened_totals(column, samples) > 1;
    let count = |(it, _): &Divided<2>| Fills::new(it.variant, own_calls(it), own_people(model));
    let fills = Vec::from_iter(kept.iter().filter(|it| has_fills(it)).map(count));
    let mut passes = fills::may_be_summed(context, shares, &fills).await?.into_iter();
    kept.retain(|it| !has_fills(it) || passes.next() == Some(true));
    Ok(())
}

/// Returns secret numbers for the cases and the controls that are uniform in [0, 1). Adding one and rounding down
/// has no bias.
fn dithers(key: Digest, variant: VariantIndex) -> [f64; 2] {
    let [a, b, c, d, ..] = *blake3::keyed_hash(&key.0, &variant.to_le_bytes()).as_bytes();
    [[a, b], [c, d]].map(|bytes| f64::from(u16::from_le_bytes(bytes)) / 65_536.0)
}

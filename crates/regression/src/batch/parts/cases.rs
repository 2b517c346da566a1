//! Pools the frequency of the ALT allele among the cases, from which the controls' follows.
//!
//! Where one site lacks a variant, the number of called cases would give that site's number of cases.
//! So would the fraction that its filled dosages leave in an exact sum. Neither is ever opened.

use cofit_core::sum::Forecast;
use cofit_core::{Digest, DisclosureThresholds, SecureSum, VariantIndex};

use super::{Divided, PartCounts, keep_widely_carried};
use crate::batch::MaxOdds;
use crate::batch::calls::GenotypeColumn;
use crate::batch::context::{BatchContext, BatchError};
use crate::{VariantPart, Workers};

/// A site counts no carriers among fewer called cases, or controls, than this. The other sites could
/// otherwise follow a few people's genotypes in the filter's totals. It is a policy choice.
const MIN_COUNTED_CALLS: u32 = 10;

/// The frequencies among cases and among controls, of each variant that may have them.
pub type CaseFrequencies = std::collections::BTreeMap<VariantIndex, [f64; 2]>;

/// Returns the frequencies of those additive `columns` that pass the filters in cases and in controls.
pub(in crate::batch) async fn frequencies(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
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
    let samples = f64::from(model.null.sample_count());
    let people = split(samples, model.null.case_count().unwrap_or(0).into());
    let own_people = split(model.sample_count() as f64, model.own_cases.into());
    let forecast = Forecast::AtMost(2 * people[0] as u64 + context.sum.site_count() as u64);
    let alleles = |(column, [cases, _]): &Divided<2>| {
        let filled = column.genotype.mean * (own_people[0] - f64::from(cases.called));
        let dither = dither(model.part_rules.rounding_key, column.variant);
        (f64::from(cases.called) <= own_people[0])
            .then_some(((cases.dosage + filled + dither) as i64, forecast))
    };
    let mine = kept.iter().map(alleles).collect::<Option<_>>().ok_or(BatchError::MalformedReply)?;
    let totals = context.add_fields(mine).await?;
    let means = Vec::from_iter(kept.iter().zip(totals).map(|((column, _), in_cases)| {
        let alleles = split(column.genotype.mean * samples, in_cases as f64);
        [0, 1].map(|status| (alleles[status] / people[status]).clamp(0.0, 2.0))
    }));

    let dominates = |((column, own), means): (&Divided<2>, &[f64; 2])| {
        (0..2).any(|status| {
            // Filled dosages hide nothing. Their number is estimated from everybody's call rate.
            let called = people[status] * f64::from(column.calls.samples) / samples;
            let fill = column.genotype.mean;
            let mean = fill + (means[status] - fill) * people[status] / called;
            let max_odds = MaxOdds::new(own_people[status], people[status]);
            max_odds.is_exceeded_by_alleles(&own[status], called, mean.clamp(0.0, 2.0))
        })
    };
    let objects = |one| Some(!model.dominance_tests?.allows_founder_variants && dominates(one));
    let mine = kept.iter().zip(&means).filter_map(objects).collect();
    let mut objections = context.count_sites(mine).await?.into_iter();
    let spread = kept.iter().zip(means).filter(|_| objections.next().unwrap_or(0) == 0);
    Ok(spread.map(|((column, _), means)| (column.variant, means.map(|mean| 0.5 * mean))).collect())
}

/// Returns a secret number that is uniform in [0, 1). Adding it and rounding down has no bias.
fn dither(key: Digest, variant: VariantIndex) -> f64 {
    let [low, high, ..] = *blake3::keyed_hash(&key.0, &variant.to_le_bytes()).as_bytes();
    f64::from(u16::from_le_bytes([low, high])) / 65_536.0
}

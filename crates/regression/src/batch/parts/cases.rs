//! Pools the frequency of the ALT allele among the cases, from which the controls' follows.
//!
//! Where one site lacks a variant, the number of called cases would give that site's number of cases.
//! So would the fraction that its filled dosages leave in an exact sum. Neither is ever opened.

use cofit_core::shares::rounded;
use cofit_core::sum::Forecast;
use cofit_core::{Digest, DisclosureThresholds, SecureSum, VariantIndex};

use super::{Divided, PartCounts, keep_widely_carried};
use crate::batch::calls::GenotypeColumn;
use crate::batch::context::{BatchContext, BatchError};
use crate::shares::{ShareTest, Term};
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
    let samples = f64::from(model.null.sample_count());
    let people = split(samples, model.null.case_count().unwrap_or(0).into());
    let own_people = split(model.sample_count() as f64, model.own_cases.into());
    if let Some(shares) = shares {
        let factors =
            [0, 1].map(|it| rounded(own_people[it]) / (people[it] * own_people[it]).max(1.0));
        let mut terms = Vec::new();
        for (row, (GenotypeColumn { variant, .. }, own)) in kept.iter().enumerate() {
            for (own, factor) in own.iter().zip(factors) {
                let weight = if own.called < MIN_COUNTED_CALLS { 0.0 } else { factor };
                terms.extend(Term::of_alleles(row, *variant, own, weight));
            }
        }
        let mut passes =
            shares.comparer.are_shared(kept.len(), terms, context.sum).await?.into_iter();
        kept.retain(|_| passes.next() == Some(true));
    }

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
    let means = kept.iter().zip(means);
    Ok(means.map(|((column, _), means)| (column.variant, means.map(|mean| 0.5 * mean))).collect())
}

/// Returns a secret number that is uniform in [0, 1). Adding it and rounding down has no bias.
fn dither(key: Digest, variant: VariantIndex) -> f64 {
    let [low, high, ..] = *blake3::keyed_hash(&key.0, &variant.to_le_bytes()).as_bytes();
    f64::from(u16::from_le_bytes([low, high])) / 65_536.0
}

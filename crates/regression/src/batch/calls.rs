//! The carrier gate, and then the pooled calls whose mean fills the missing dosages.

use cofit_core::{CallStats, DisclosureThresholds, Outcome, Row, SecureSum, VariantIndex};

use super::rounds::Rounds;
use crate::fixed::{Format, Width};
use crate::{DosageCounts, GenotypeCoding, Partials, Work, Workers};

/// A variant that has passed the gate, as a column of the fit.
#[derive(Clone)]
pub(crate) struct Column {
    pub variant: VariantIndex,
    pub calls: CallStats,
    pub genotype: GenotypeCoding,
    /// A bound on the column's pooled, unweighted length.
    pub length: f64,
}

impl Column {
    /// The mean dosage of the rarer allele.
    pub fn minor_mean(&self) -> f64 {
        self.genotype.mean.min(2.0 - self.genotype.mean)
    }
}

pub(crate) async fn count(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    variants: &[VariantIndex],
) -> Vec<DosageCounts> {
    let requests = variants.iter().map(|&variant| (variant, ())).collect();
    let unpack = |reply| if let Partials::Counts(all) = reply { Some(all) } else { None };
    rounds.ask(requests, |_| Work::Count, unpack).await
}

/// Opens one capped count of carriers per variant, and withholds those with too few.
pub(crate) async fn gate(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    rules: &DisclosureThresholds,
    variants: &[VariantIndex],
    counts: Vec<DosageCounts>,
    rows: &mut Vec<Row>,
) -> Vec<(VariantIndex, DosageCounts)> {
    let counted = |counts: &DosageCounts| i64::from(counts.counted_carriers(rules));
    let carriers = rounds.add_words(counts.iter().map(counted).collect()).await;
    let mut passed = Vec::new();
    for ((&variant, counts), carriers) in variants.iter().zip(counts).zip(carriers) {
        if carriers >= i64::from(rules.min_carriers) {
            passed.push((variant, counts));
        } else {
            rows.push(Row { variant, outcome: Outcome::Withheld });
        }
    }
    passed
}

pub(crate) async fn pool(
    rounds: &mut Rounds<'_, impl SecureSum, impl Workers>,
    passed: Vec<(VariantIndex, DosageCounts)>,
) -> Vec<Column> {
    let people = f64::from(rounds.model.null.people());
    let format = |_| Format::new([people, 2.0 * people], Width::Narrow);
    let formats: Vec<Format> = passed.iter().map(format).collect();
    let mine = passed.iter().map(|(_, counts)| vec![f64::from(counts.called), counts.dosage]);
    let totals = rounds.add(&formats, mine.collect()).await;
    let from_halving = rounds.model.null.male_share.map_or(0.0, |_| 0.25 * people.sqrt());
    let column = |(&(variant, _), totals): (&(VariantIndex, DosageCounts), Vec<f64>)| {
        let mean = (totals[1] / totals[0].max(1.0)).clamp(0.0, 2.0);
        Column {
            variant,
            calls: CallStats { people: totals[0] as u32, alt_frequency: 0.5 * mean, info: None },
            genotype: GenotypeCoding { mean, projection_coefficients: Vec::new() },
            // Dosages in [0, 2] have a variance of at most mean (2 - mean).
            length: (totals[0] * mean * (2.0 - mean) + 1e-3).sqrt() + from_halving * mean,
        }
    };
    passed.iter().zip(totals).map(column).collect()
}

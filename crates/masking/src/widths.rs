//! Chooses a field's width from its forecast, and from how far a sample of totals fell from theirs.
//!
//! Only forecasts and totals of the same sum are used, with correctly rounded arithmetic. So all sites
//! choose the same widths, on any processor and in any attempt.

use cofit_core::sum::Forecast;

/// The distance from its centre, in spreads, that a field holds if nothing was learnt about its kind.
const UNLEARNT_SPREADS: f32 = 16.0;
/// A field holds this many times the largest distance in its kind's sample. Tuned for bytes.
const MARGIN: f32 = 1.5;
/// One distance in this many is left out of a sample as an outlier, since a wrap now and then costs less
/// than wide fields throughout. A part with fewer totals of a kind learns it from all parts together.
const TOTALS_PER_OUTLIER: usize = 100;
/// The fewest totals from which a kind's distances are learnt.
const MIN_SAMPLE_SIZE: usize = 8;

/// For each part and kind, the distance from its centre that a field must hold, in spreads.
#[derive(Default)]
pub(crate) struct LearntSpreads {
    /// Each kind's factor in the parts that have none of their own.
    common: Vec<f32>,
    /// The factors of each part in turn.
    factors: Vec<f32>,
}

impl LearntSpreads {
    /// Learns from exact totals, each with its part and its forecast, in the order of the parts.
    pub(crate) fn from_sample(sample: &[(usize, Forecast, i64)]) -> Self {
        let (mut distances, mut parts) = (Vec::<Vec<(usize, f32)>>::new(), 0);
        for &(part, forecast, total) in sample {
            let Forecast::Near { centre, spread, kind } = forecast else { continue };
            let (kind, distance) =
                (usize::from(kind), total.abs_diff(centre) as f32 / usable(spread));
            distances.resize_with(distances.len().max(kind + 1), Vec::new);
            distances[kind].push((part, distance));
            parts = parts.max(part + 1);
        }
        let common = Vec::from_iter(distances.iter().map(|all| factor(all)));
        let mut factors = common.repeat(parts);
        for (kind, all) in distances.iter().enumerate() {
            for own in all.chunk_by(|a, b| a.0 == b.0).filter(|own| own.len() >= TOTALS_PER_OUTLIER)
            {
                factors[own[0].0 * common.len() + kind] = factor(own);
            }
        }
        Self { common, factors }
    }

    /// Returns the distance from its centre that a field should hold.
    #[inline]
    pub(crate) fn limit(&self, part: usize, forecast: Forecast) -> f32 {
        let Forecast::Near { spread, kind, .. } = forecast else { return f32::INFINITY };
        let kind = usize::from(kind);
        let own = |common| self.factors.get(part * self.common.len() + kind).unwrap_or(common);
        usable(spread) * self.common.get(kind).map_or(&UNLEARNT_SPREADS, own)
    }
}

/// Returns the distance that fields should hold, given a sample of distances with their parts.
fn factor(sample: &[(usize, f32)]) -> f32 {
    let mut distances = Vec::from_iter(sample.iter().map(|one| one.1));
    let Some(last) = distances.len().checked_sub(1) else { return UNLEARNT_SPREADS };
    let largest =
        *distances.select_nth_unstable_by(last - last / TOTALS_PER_OUTLIER, f32::total_cmp).1;
    (MARGIN * largest).max(if last + 1 < MIN_SAMPLE_SIZE { UNLEARNT_SPREADS } else { 0.0 })
}

/// Returns a spread that is positive and finite.
#[inline]
fn usable(spread: f32) -> f32 {
    if spread < 1e19 { spread.max(1e-3) } else { 1e19 }
}

/// Returns the width of a field that holds totals up to `limit` from its centre, on both sides.
#[inline]
pub(crate) fn width_for(limit: f32) -> u8 {
    (limit as u64).checked_ilog2().map_or(0, |bits| bits as u8 + 2)
}

//! Chooses a field's width from its forecast, and from how far a sample of totals fell from theirs.
//!
//! Only forecasts and totals of the same sum are used, with correctly rounded arithmetic. So all sites
//! choose the same widths, on any processor and in any attempt.

use cofit_core::sum::Forecast;

/// The distance from its centre, in spreads, that a field holds if nothing was learnt about its kind.
const UNLEARNT_SPREADS: f32 = 16.0;
/// A field holds this many times the largest distance in its kind's sample. Tuned for bytes.
const MARGIN: f32 = 1.5;
/// The fewest totals from which a kind's distances are learnt.
const MIN_SAMPLE_SIZE: u32 = 8;

/// For each part and kind, the distance from its centre that a field must hold, in spreads.
#[derive(Default)]
pub(crate) struct LearntSpreads {
    kinds: usize,
    factors: Vec<f32>,
}

impl LearntSpreads {
    /// Learns from exact totals, each with its part and its forecast.
    pub(crate) fn from_sample(sample: &[(usize, Forecast, i64)]) -> Self {
        let distances = || {
            sample.iter().filter_map(|&(part, forecast, total)| {
                let Forecast::Near { centre, spread, kind } = forecast else { return None };
                Some((part, usize::from(kind), total.abs_diff(centre) as f32 / usable(spread)))
            })
        };
        let (parts, kinds) =
            distances().fold((0, 0), |(p, k), (part, kind, _)| (p.max(part + 1), k.max(kind + 1)));
        let mut seen = vec![(0, 0f32); parts * kinds];
        for (part, kind, distance) in distances() {
            let (count, largest) = &mut seen[part * kinds + kind];
            (*count, *largest) = (*count + 1, largest.max(distance));
        }
        let factor = |(count, largest)| match count {
            MIN_SAMPLE_SIZE.. => MARGIN * largest,
            _ => UNLEARNT_SPREADS.max(MARGIN * largest),
        };
        Self { kinds, factors: seen.into_iter().map(factor).collect() }
    }

    /// Returns the distance from its centre that a field should hold.
    #[inline]
    pub(crate) fn limit(&self, part: usize, forecast: Forecast) -> f32 {
        let Forecast::Near { spread, kind, .. } = forecast else { return f32::INFINITY };
        let kind = usize::from(kind);
        let learnt = self.factors.get(part * self.kinds + kind).filter(|_| kind < self.kinds);
        usable(spread) * learnt.unwrap_or(&UNLEARNT_SPREADS)
    }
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

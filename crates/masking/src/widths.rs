//! Chooses a field's width from its forecast, and from how far a sample of totals fell from theirs.
//!
//! Only forecasts and totals of the same sum are used, with correctly rounded arithmetic. So all sites
//! choose the same widths, on any processor and in any attempt.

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
pub(crate) struct LearntSpreads {
    /// The factors of the parts that come after the sample's.
    common: Factors,
    /// The factors of each earlier part.
    parts: Vec<Factors>,
}

/// One factor for each kind.
type Factors = [f32; 256];

impl Default for LearntSpreads {
    fn default() -> Self {
        Self { common: [UNLEARNT_SPREADS; _], parts: Vec::new() }
    }
}

impl LearntSpreads {
    /// Learns from each total's part, kind and distance from its centre in spreads, in the order of the
    /// parts.
    pub(crate) fn from_sample(sample: &[(usize, u8, f32)]) -> Self {
        let mut distances: [Vec<(usize, f32)>; 256] = [const { Vec::new() }; _];
        for &(part, kind, distance) in sample {
            distances[usize::from(kind)].push((part, distance));
        }
        let common = distances.each_ref().map(|all| factor(all));
        let mut parts = vec![common; sample.last().map_or(0, |last| last.0 + 1)];
        for (kind, all) in distances.iter().enumerate() {
            for own in all.chunk_by(|a, b| a.0 == b.0).filter(|own| own.len() >= TOTALS_PER_OUTLIER)
            {
                parts[own[0].0][kind] = factor(own);
            }
        }
        Self { common, parts }
    }

    /// Returns the distances from their centres that one part's fields should hold, in spreads.
    #[inline]
    pub(crate) fn of(&self, part: usize) -> &Factors {
        self.parts.get(part).unwrap_or(&self.common)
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
pub(crate) fn usable(spread: f32) -> f32 {
    if spread < 1e19 { spread.max(1e-3) } else { 1e19 }
}

/// Returns the width of a field that holds totals up to `limit` from its centre, on both sides.
#[inline]
pub(crate) fn width_for(limit: f32) -> u8 {
    let exponent = (limit.to_bits() as i32 >> 23) - 127;
    if limit >= 1.0 { exponent.min(63) as u8 + 2 } else { 0 }
}

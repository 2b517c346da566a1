//! A Cox model's samples, in the order and the layout in which a light round reads them.

use std::array::from_fn;

use cofit_regression::CoxDesign;

/// The samples of one tile. Two vectors for each fit in the registers.
pub(super) const TILE: usize = 8;
/// Samples are grouped by their first and last times, in windows of this many, so that their risk sets stay
/// in the first-level cache. Derived: two windows take 16 KB.
const WINDOW: u32 = 64;

/// Everything about some samples but their covariates.
pub(super) struct Tile {
    /// The index in the store.
    pub samples: [u32; TILE],
    /// The start and the end of the indices of the times at risk.
    pub spans: [[u32; 2]; TILE],
    pub outcome: [f64; TILE],
    /// The factor of the dosage.
    pub scales: [f64; TILE],
    /// The relative hazard at the null fit.
    pub null_risks: [f64; TILE],
}

/// All analysed samples. The last tile is filled up with samples that have no hazard and no event.
pub(super) struct Tiles {
    pub tiles: Vec<Tile>,
    /// Each tile's values of the columns, without the constant.
    pub values: Vec<[f64; TILE]>,
    /// The number of those columns.
    pub width: usize,
}

impl Tiles {
    /// Lays out a design. The order depends on nothing else, so neither do the sums' bits.
    pub(super) fn new(design: &CoxDesign, samples: &[u32], scales: &[f64]) -> Self {
        let CoxDesign { outcome, columns, .. } = design;
        let spans = Vec::from_iter(design.sets.spans.iter().map(|span| [span.start, span.end]));
        let null_risks = Vec::from_iter(design.predictor.iter().copied().map(libm::exp));
        let mut order = Vec::from_iter(0..samples.len());
        order.sort_by_key(|&at| spans[at].map(|time| time / WINDOW));
        let tile = |places| Tile {
            samples: pick(samples, places),
            spans: pick(&spans, places),
            outcome: pick(outcome, places),
            scales: pick(scales, places),
            null_risks: pick(&null_risks, places),
        };
        let values = |places| columns[1..].iter().map(move |column| pick(column, places));
        Self {
            tiles: order.chunks(TILE).map(tile).collect(),
            values: order.chunks(TILE).flat_map(values).collect(),
            width: columns.len() - 1,
        }
    }

    /// Returns the values of the tile at `index`.
    #[inline(always)]
    pub(super) fn values(&self, index: usize) -> &[[f64; TILE]] {
        &self.values[index * self.width..][..self.width]
    }
}

fn pick<T: Copy + Default>(values: &[T], places: &[usize]) -> [T; TILE] {
    from_fn(|at| places.get(at).map_or_else(T::default, |&place| values[place]))
}

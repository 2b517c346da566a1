//! Thins the points of a Manhattan plot to one for each cell of a grid.

use std::ops::Range;

use cofit_core::VariantIndex;

use crate::Results;

/// A fitted variant, as a point of a Manhattan plot.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct PlotPoint {
    /// The variant's index in the list.
    pub variant: VariantIndex,
    /// The base-pair position on its chromosome.
    pub position: u32,
    /// The variant's -log10 p.
    pub log10p: f64,
}

impl PlotPoint {
    /// Returns a variant's point, or `None` if it has no p-value.
    ///
    /// # Panics
    ///
    /// Panics if `variant` is beyond the end of the list.
    pub fn of(results: &Results, variant: VariantIndex) -> Option<Self> {
        let estimate = results.estimate(variant).filter(|estimate| !estimate.log10p.is_nan())?;
        Some(Self { variant, position: results.list.position(variant), log10p: estimate.log10p })
    }
}

/// Returns the most significant of the fitted `variants` in each cell of a grid, in genome order.
///
/// `variants` must lie on one chromosome. `cell` gives a point's column and row, and the column
/// must not decrease as the position increases. If cells are smaller than a dot, the plot looks as
/// it would with all points, and every peak is a real variant.
///
/// # Panics
///
/// Panics if `variants` extends beyond the end of the list.
pub fn thin(
    results: &Results,
    variants: Range<VariantIndex>,
    cell: impl Fn(&PlotPoint) -> (u32, u16),
) -> Vec<PlotPoint> {
    thin_points(variants.filter_map(|variant| PlotPoint::of(results, variant)), cell)
}

/// Thins points as [`thin()`] does. They must be of one chromosome and in genome order, and may
/// already be thinned.
pub fn thin_points(
    points: impl Iterator<Item = PlotPoint>,
    cell: impl Fn(&PlotPoint) -> (u32, u16),
) -> Vec<PlotPoint> {
    let mut kept: Vec<PlotPoint> = Vec::new();
    // For each row: the column in which it was last filled, and that point's index in `kept`.
    let mut rows: Vec<Option<(u32, usize)>> = Vec::new();
    for point in points {
        let (column, row) = cell(&point);
        let row = usize::from(row);
        rows.resize(rows.len().max(row + 1), None);
        match rows[row].filter(|(filled, _)| *filled == column) {
            Some((_, place)) if point.log10p > kept[place].log10p => kept[place] = point,
            Some(_) => {}
            None => {
                rows[row] = Some((column, kept.len()));
                kept.push(point);
            }
        }
    }
    kept.sort_unstable_by_key(|point| point.variant);
    kept
}

use std::ops::Range;

use cofit_core::VariantIndex;

use crate::Results;

#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Point {
    pub variant: VariantIndex,
    pub position: u32,
    pub log10p: f64,
}

impl Point {
    /// None unless the variant is fitted.
    pub fn of(results: &Results, variant: VariantIndex) -> Option<Self> {
        let estimate = results.estimate(variant).filter(|estimate| !estimate.log10p.is_nan())?;
        Some(Self { variant, position: results.list.position(variant), log10p: estimate.log10p })
    }
}

/// Keeps the most significant of the fitted `variants` in each cell of a grid, in genome order.
///
/// `variants` lie on one chromosome. `cell` gives a point's column and row; columns must not fall
/// as positions rise. With cells smaller than a dot, the picture is that of all the points, and
/// every peak is a real variant.
pub fn thin(
    results: &Results,
    variants: Range<VariantIndex>,
    cell: impl Fn(&Point) -> (u32, u16),
) -> Vec<Point> {
    thin_points(variants.filter_map(|variant| Point::of(results, variant)), cell)
}

/// As [`thin`], for points of one chromosome in genome order, which may be thinned already.
pub fn thin_points(
    points: impl Iterator<Item = Point>,
    cell: impl Fn(&Point) -> (u32, u16),
) -> Vec<Point> {
    let mut kept: Vec<Point> = Vec::new();
    // For each row, the column in which it was last filled, and that point's place in `kept`.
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

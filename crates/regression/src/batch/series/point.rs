//! Finds this site's coefficients at a fit's β, where it reads the variant again.

use super::fit::{FitBuffers, SeriesFit, block_of};
use super::lanes::{LANES, Lanes, shifted};
use super::message::Series;
use super::replies::BlockExpansions;
use super::scan::Scan;
use crate::SeriesPoints;
use crate::task::cut;

/// The leading bytes of a point's coefficients. A read is valid at any point, and 2^-20 is near enough.
const COEFFICIENT_BYTES: u8 = 4;

/// Returns the points at which the `fits` are to be read again.
#[inline(always)]
pub(super) fn points_of(scan: &Scan, fits: &[&SeriesFit], buffers: &FitBuffers) -> SeriesPoints {
    let (mut rows, mut series) = (BlockExpansions::new(scan), Series::new(scan));
    let (mut lines, mut line) = (vec![Lanes::ZERO; 2 * scan.columns], vec![0.0; 2 * scan.columns]);
    let mut points = SeriesPoints::new(scan.columns);
    points.reserve(fits.len());
    for fits in fits.chunks(LANES) {
        let block = block_of(fits).map(|fit| *fit);
        rows.load(&block, &buffers.replies);
        series.load_paths(&block, buffers);
        let t = Lanes::of(&block, |fit| fit.beta) - rows.scalars.beta;
        for column in 0..scan.columns {
            [lines[column], lines[scan.columns + column]] = match column.checked_sub(scan.basis.own)
            {
                None => {
                    let ([base, tangent], gamma) =
                        (rows.line(column, t), shifted(rows.gamma(column), t));
                    [base + gamma[0], tangent + gamma[1]]
                }
                Some(place) => {
                    let [value, slope, ..] = series.path_in_basis(scan, place);
                    [value, slope]
                }
            };
        }
        for (lane, fit) in fits.iter().enumerate() {
            line.iter_mut()
                .zip(&lines)
                .for_each(|(to, all)| *to = cut(all.0[lane], COEFFICIENT_BYTES));
            let (base, tangent) = line.split_at(scan.columns);
            let score = [rows.scalars.score.0[lane], rows.scalars.phi_sd[1].0[lane]];
            points.push(super::series_point(scan, fit, score), base, tangent);
        }
    }
    points
}

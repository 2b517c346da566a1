//! Finds this site's coefficients at a fit's β, where it reads the variant again.

use super::bound::{self, Lengths, Position};
use super::fit::{FitBuffers, SeriesFit, block_of};
use super::lanes::{Each, LANES, Lanes, from_fn, shifted};
use super::message::Series;
use super::replies::BlockExpansions;
use super::scan::Scan;
use crate::linalg::vectorised;
use crate::task::{OWN_TANGENT_ERROR, cut};
use crate::{GammaEstimate, SeriesPoints};

/// The leading bytes of a point's coefficients. A read is valid at any point, and 2^-20 is near enough.
const COEFFICIENT_BYTES: u8 = 4;
/// An estimate of Γ may cause this many times the error that a worker's shortcuts may. Tuned so that it
/// fails no verdict.
const ESTIMATE_SHARE_OF_SLACK: f64 = 1.8;

/// Returns the points at which the `fits` are to be read again.
///
/// Only a read by the site's own choice is offered an estimate of Γ. After a failed verdict, every site's
/// error must be in the difference of the two fine totals.
#[inline(never)]
pub(super) fn points_of(scan: &Scan, fits: &[&SeriesFit], buffers: &FitBuffers) -> SeriesPoints {
    vectorised(
        #[inline(always)]
        || {
            let (mut rows, mut series) = (BlockExpansions::new(scan), Series::new(scan));
            let (mut lines, mut line) =
                (vec![Lanes::ZERO; 2 * scan.columns], vec![0.0; 2 * scan.columns]);
            let mut gradients = vec![[Lanes::ZERO; 3]; scan.columns];
            let mut points = SeriesPoints::new(scan.columns);
            points.reserve(fits.len());
            for fits in fits.chunks(LANES) {
                let block = block_of(fits).map(|fit| *fit);
                rows.load(&block, &buffers.replies);
                series.load_paths(&block, buffers);
                let t = Lanes::of(&block, |fit| fit.beta) - rows.scalars.beta;
                let (mut u, mut squares): ([Lengths; 3], [Lanes; 3]) = Default::default();
                let mut own_tangent = Lengths::default();
                for (column, gradient) in gradients.iter_mut().enumerate() {
                    let (old, gamma) = (rows.line(column, t), shifted(rows.gamma(column), t));
                    let new = match column.checked_sub(scan.basis.own) {
                        None => {
                            own_tangent[column.min(1)] += old[1].squared();
                            [old[0] + gamma[0], old[1] + gamma[1]]
                        }
                        Some(place) => {
                            let [value, slope, ..] = series.path_in_basis(scan, place);
                            [value, slope]
                        }
                    };
                    let new = new.each(|all| all.map(|one| cut(one, COEFFICIENT_BYTES)));
                    [lines[column], lines[scan.columns + column]] = new;
                    let moved = [new[0] - old[0], new[1] - old[1], Lanes::ZERO];
                    for power in 0..3 {
                        gradient[power] = gamma[power] - moved[power];
                        squares[power] += gradient[power].squared() * f64::from(column > 0);
                        u[power][column.min(1)] += moved[power].squared();
                    }
                }
                let estimates =
                    [Lanes::of(&block, |fit| fit.beta), Lanes::of(&block, |fit| fit.se)];
                let balance = bound::balance(&block, estimates, 1);
                // The own columns have also moved by what their tangent has lost on its way here.
                let lost = [t.abs(), Lanes::splat(1.0), Lanes::ZERO].each(|factor| {
                    own_tangent.each(|squares| OWN_TANGENT_ERROR * factor * squares.sqrt())
                });
                let u = from_fn(|j| from_fn(|part| u[j][part].sqrt() + lost[j][part]));
                let position = Position { t, u, omitted: Default::default(), balance };
                let error = bound::errors(scan, &rows.scalars, &position).1;
                let ([_, in_score, in_information], unit) =
                    (error.effects(balance), f64::from(f32::EPSILON));
                let slack: [Lanes; 3] = from_fn(|j| {
                    error.squares[j].sqrt() * [1.0, 1.0, 0.5][j]
                        + unit * squares[j].sqrt()
                        + lost[j][1]
                });
                // The error also meets the path's curvature.
                let in_information = in_information + 2.0 * squares[2].sqrt() * slack[0];
                for (lane, fit) in fits.iter().enumerate() {
                    line.iter_mut().zip(&lines).for_each(|(to, all)| *to = all.0[lane]);
                    let (base, tangent) = line.split_at(scan.columns);
                    let score = [rows.scalars.score.0[lane], rows.scalars.phi_sd[1].0[lane]];
                    let point = super::series_point(scan, fit, score);
                    points.push(point, base, tangent);
                    let [_, first, second] =
                        point.max_slack.each(|limit| ESTIMATE_SHARE_OF_SLACK * limit);
                    let suffices =
                        in_score.0[lane] < first && 0.5 * in_information.0[lane] < second;
                    if suffices && !fit.is_at_point {
                        let terms =
                            gradients[1..].iter().map(|terms| terms.each(|all| all.0[lane] as f32));
                        let slack = slack.each(|all| all.0[lane]);
                        points.offer(GammaEstimate { terms: terms.collect(), slack });
                    }
                }
            }
            points
        },
    )
}

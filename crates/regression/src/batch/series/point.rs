//! Finds this site's coefficients at a fit's β, where it reads the variant again.

use super::bound::{self, Lengths, Position};
use super::fit::{FitBuffers, SeriesFit, block_of};
use super::lanes::{Each, LANES, Lanes, dot, from_fn, shifted};
use super::message::Series;
use super::replies::BlockExpansions;
use super::scan::Scan;
use crate::linalg::vectorised;
use crate::task::rounded_up;
use crate::{GammaEstimate, SeriesPoints};

/// A point's coefficients are rounded to this share of their distance from the earlier read's line, and at least to
/// the second share of their length. A read is valid at any point, and its errors go with the square of the first.
const COEFFICIENT_SHARES: [f64; 2] = [1.0 / 1024.0, 1.0 / 4_194_304.0];
/// An estimate of Γ is rounded to this share of its slack.
const ESTIMATE_UNIT_SHARE: f64 = 1.0 / 32.0;
/// An estimate of Γ may cause this many times the error that a worker's shortcuts may. Tuned so that it
/// fails no verdict.
const ESTIMATE_SHARE_OF_SLACK: f64 = 1.8;
/// A verdict is likely to fail once the errors are this many times those. Tuned.
const VERDICT_SHARE_OF_SLACK: f64 = 1.5;
/// A site with more than this sum of null weights does not look for such reads. Tuned: it has hardly any.
const MAX_UNSETTLED_WEIGHT: f64 = 200.0;

/// Returns the points at which the `fits` are to be read again.
///
/// Only a read by the site's own choice is offered an estimate of Γ. After a failed verdict, every site's
/// error must be in the difference of the two fine totals.
pub(super) fn points_of(scan: &Scan, fits: &[&SeriesFit], buffers: &FitBuffers) -> SeriesPoints {
    next_points(scan, fits, buffers).0
}

/// Leaves [`SeriesFit::needs_read`] set only where this site's new read would fail the verdict even at its own β.
///
/// A read's point takes the own columns' information for the null fit's. At a site with few cases that can be so far off
/// that they need another step. The site takes it alone, since a failed verdict has every site read again, and opens a
/// second fine total.
pub(super) fn keep_unsettled(scan: &Scan, fits: &mut [SeriesFit], buffers: &FitBuffers) {
    let may_be_unsettled = scan.columns > 0 && scan.basis.weight < MAX_UNSETTLED_WEIGHT;
    fits.iter_mut().for_each(|fit| fit.needs_read &= may_be_unsettled && !fit.is_aiming);
    let read = Vec::from_iter(fits.iter().filter(|fit| fit.needs_read));
    let would_fail = if read.is_empty() { Vec::new() } else { next_points(scan, &read, buffers).1 };
    let read = fits.iter_mut().filter(|fit| fit.needs_read);
    read.zip(would_fail).for_each(|(fit, would_fail)| fit.needs_read = would_fail);
}

/// Returns the fits' points, and whether each one's latest read is too far from its point for a verdict.
#[inline(never)]
fn next_points(
    scan: &Scan,
    fits: &[&SeriesFit],
    buffers: &FitBuffers,
) -> (SeriesPoints, Vec<bool>) {
    vectorised(
        #[inline(always)]
        || {
            let (mut rows, mut series) = (BlockExpansions::new(scan), Series::new(scan));
            let (mut lines, mut gradients) =
                (vec![Lanes::ZERO; 2 * scan.columns], vec![Lanes::ZERO; 3 * scan.columns]);
            let mut numbers = vec![0.0; 3 * scan.columns];
            let (mut points, mut are_far) = (SeriesPoints::new(scan.columns), Vec::new());
            points.reserve(fits.len());
            for fits in fits.chunks(LANES) {
                let block = block_of(fits).map(|fit| *fit);
                rows.load(&block, &buffers.replies);
                series.load_paths(&block, buffers);
                let t = Lanes::of(&block, |fit| fit.beta) - rows.scalars.beta;
                let mut distances = [Lanes::ZERO; 2];
                for column in 0..scan.columns {
                    let (old, gamma) = (rows.line(column, t), shifted(rows.gamma(column), t));
                    let new = match column.checked_sub(scan.basis.own) {
                        None => [old[0] + gamma[0], old[1] + gamma[1]],
                        Some(place) => {
                            let [value, slope, ..] = series.path_in_basis(scan, place);
                            [value, slope]
                        }
                    };
                    for power in 0..2 {
                        lines[power * scan.columns + column] = new[power];
                        distances[power] += (new[power] - old[power]).squared();
                    }
                    (0..3)
                        .for_each(|power| gradients[power * scan.columns + column] = gamma[power]);
                }
                for (line, distance) in lines.chunks_mut(scan.columns.max(1)).zip(distances) {
                    let [of_distance, of_length] = COEFFICIENT_SHARES;
                    let least = of_length * dot(line, line).sqrt();
                    round_coarsely(line, (of_distance * distance.sqrt()).max(least));
                }
                let mut u: [Lengths; 3] = Default::default();
                for column in 0..scan.columns {
                    for (power, old) in rows.line(column, t).into_iter().enumerate() {
                        let place = power * scan.columns + column;
                        let moved = lines[place] - old;
                        gradients[place] -= moved;
                        u[power][column.min(1)] += moved.squared();
                    }
                }
                let estimates =
                    [Lanes::of(&block, |fit| fit.beta), Lanes::of(&block, |fit| fit.se)];
                let balance = bound::balance(&block, estimates, 1);
                // The own columns have also moved by what their tangent has lost on its way here.
                let lost = [t.abs(), Lanes::splat(1.0), Lanes::ZERO]
                    .each(|factor| factor * rows.scalars.tangent_slack);
                let u = from_fn(|j| from_fn(|part| u[j][part].sqrt() + lost[j]));
                let position = Position { t, u, omitted: Default::default(), balance };
                let (errors, mut error) = bound::errors(scan, &rows.scalars, &position);
                error.squares = from_fn(|j| (error.squares[j].sqrt() + lost[j]).squared());
                let [_, in_score, in_information] = error.effects(balance);
                let mut slack: [Lanes; 3] =
                    from_fn(|j| error.squares[j].sqrt() * [1.0, 1.0, 0.5][j]);
                for (slack, gradient) in
                    slack.iter_mut().zip(gradients.chunks_mut(scan.columns.max(1)))
                {
                    let rounding = round_coarsely(&mut gradient[1..], ESTIMATE_UNIT_SHARE * *slack);
                    *slack = (*slack + rounding).map(rounded_up);
                }
                // The error also meets the path's curvature.
                let curvature = gradients.get(2 * scan.columns + 1..).unwrap_or_default();
                let in_information =
                    in_information + 2.0 * dot(curvature, curvature).sqrt() * slack[0];
                for (lane, fit) in fits.iter().enumerate() {
                    numbers.iter_mut().zip(&lines).for_each(|(to, all)| *to = all.0[lane]);
                    let (base, tangent) = numbers[..lines.len()].split_at(scan.columns);
                    let score = [rows.scalars.score.0[lane], rows.scalars.phi_sd[1].0[lane]];
                    let point = super::series_point(scan, fit, score);
                    points.push(point, base, tangent);
                    let [_, first, second] = point.max_slack.each(|it| VERDICT_SHARE_OF_SLACK * it);
                    are_far.push(
                        errors[1].bound.0[lane] > first || 0.5 * errors[2].bound.0[lane] > second,
                    );
                    let [_, first, second] =
                        point.max_slack.each(|limit| ESTIMATE_SHARE_OF_SLACK * limit);
                    let suffices =
                        in_score.0[lane] < first && 0.5 * in_information.0[lane] < second;
                    if suffices && !fit.is_at_point && scan.columns > 0 {
                        numbers.iter_mut().zip(&gradients).for_each(|(to, all)| *to = all.0[lane]);
                        let terms = from_fn(|j| &numbers[j * scan.columns..][1..scan.columns]);
                        points.offer(GammaEstimate { terms, slack: slack.each(|all| all.0[lane]) });
                    }
                }
            }
            (points, are_far)
        },
    )
}

/// Rounds a `vector` to multiples of the greatest power of two up to `most`, so that it travels in few bytes. Returns
/// the length of the change.
#[inline(always)]
fn round_coarsely(vector: &mut [Lanes], most: Lanes) -> Lanes {
    // Beside this number, float64 has no finer digits than the unit.
    let rounder = most.map(|most| f64::from_bits(most.to_bits() >> 52 << 52)) * (3u64 << 51) as f64;
    let mut squares = Lanes::ZERO;
    for entry in vector {
        let rounded = (*entry + rounder) - rounder;
        squares += (rounded - *entry).squared();
        *entry = rounded;
    }
    squares.sqrt()
}

//! Finds the maximum of the pooled polynomial, and where it lies in this site's model.

use super::bound::{Lengths, Position, balance};
use super::fit::{Block, GAIN_TERMS};
use super::lanes::{Each, LANES, Lanes, add_square, at, from_fn, shifted};
use super::message::Series;
use super::replies::BlockExpansions;
use super::scan::Scan;
use crate::GAMMA_TERMS;

/// If an exponential information would have fallen to this share of itself at the maximum, the variant
/// looks separated. Tuned for speed.
const MIN_INFORMATION_SHARE: f64 = 0.05;

/// The maximum of each row's pooled series. It is the same at every site.
pub(super) struct Maximum {
    /// The profile log-likelihood's polynomial around the fit's point, less the null fit's value.
    pub gain: [Lanes; GAIN_TERMS],
    /// The step from that point.
    pub t: Lanes,
    /// Whether the step is to a root of the polynomial's slope. Otherwise it is a guess.
    pub is_root: [bool; LANES],
    /// Whether even that guess finds no maximum.
    pub looks_separated: [bool; LANES],
    pub beta: Lanes,
    pub se: Lanes,
    pub information: Lanes,
}

impl Maximum {
    /// Solves for the maximum by Newton-Raphson. That starts from the maximum that an information which
    /// is exponential in β would give, as a rare variant's nearly is.
    #[inline(always)]
    pub(super) fn new(scan: &Scan, fits: &Block, totals: &Series) -> Self {
        let mut gain = totals.scalars;
        totals.vectors.iter().for_each(|vector| add_square(&mut gain, 0.5, vector));
        let newton = gain[1] / (-2.0 * gain[2]);
        let change = newton * 3.0 * gain[3] / gain[2];
        let looks_separated = change.0.each(|change| 1.0 + change < MIN_INFORMATION_SHARE);
        let change = change.max(MIN_INFORMATION_SHARE - 1.0);
        let guess = newton
            * change.map(|x| {
                if x.abs() < 0.01 { 1.0 - x * (0.5 - x / 3.0) } else { libm::log1p(x) / x }
            });
        let mut t = guess;
        for _ in 0..if scan.is_linear { 0 } else { 5 } {
            t -= at(&gain, t, 1) / at(&gain, t, 2);
        }
        let (slope, information) = (at(&gain, t, 1), -at(&gain, t, 2));
        let is_root = from_fn(|lane| {
            let (t, guess) = (t.0[lane], guess.0[lane]);
            slope.0[lane].abs() < information.0[lane] * 1e-12 * (t.abs() + fits[lane].se)
                && (t - guess).abs() <= 0.1 * guess.abs()
        });
        let t = t.where_else(is_root, guess);
        let information = information.where_else(is_root, -2.0 * gain[2] * (1.0 + change));
        let dispersion = match scan.is_linear {
            true => (1.0 - 2.0 * at(&gain, t, 0)) / scan.freedom,
            false => Lanes::splat(1.0),
        };
        let (beta, se) = (Lanes::of(fits, |fit| fit.beta) + t, (dispersion / information).sqrt());
        Self { gain, t, is_root, looks_separated, beta, se, information }
    }

    /// Moves the paths in `totals` to the maximum.
    #[inline(always)]
    pub(super) fn move_paths(&self, totals: &mut Series) {
        for (path, vector) in totals.paths.iter_mut().zip(&totals.vectors) {
            *path = shifted(from_fn(|power| path[power] + vector[power]), self.t);
        }
    }

    /// Returns the maximum's position in this site's expansions. The paths must have been moved.
    #[inline(always)]
    pub(super) fn locate(
        &self,
        scan: &Scan,
        (fits, rows): (&Block, &BlockExpansions),
        totals: &Series,
        round: usize,
    ) -> Position {
        let t = self.beta - rows.scalars.beta;
        let (mut u, mut last): ([Lengths; 3], Lengths) = Default::default();
        for column in 0..scan.columns {
            let (gamma, part) = (rows.gamma(column), column.min(1));
            let parts = match column.checked_sub(scan.basis.own) {
                None => {
                    let gamma = shifted(gamma, t);
                    [gamma[0], gamma[1], 2.0 * gamma[2]]
                }
                Some(place) => {
                    let path = totals.path_in_basis(scan, place);
                    let [base, tangent] = rows.line(column, t);
                    last[part] += gamma[GAMMA_TERMS - 1].squared();
                    [path[0] - base, path[1] - tangent, 2.0 * path[2]]
                }
            };
            (0..3).for_each(|derivative| u[derivative][part] += parts[derivative].squared());
        }
        let (step, last) = (self.t.abs(), last.each(Lanes::sqrt));
        let factors = [step * step * step, 3.0 * step * step, 6.0 * step];
        Position {
            t,
            u: u.each(|squares| squares.each(Lanes::sqrt)),
            omitted: factors.each(|factor| last.each(|length| length * factor)),
            balance: balance(fits, [self.beta, self.se], round),
        }
    }
}

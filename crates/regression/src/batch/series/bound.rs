//! Bounds what one site's model leaves out of the profile log-likelihood and its derivatives.
//!
//! The notation is that of [`Expansion`]. In the comments, x and y stand for the columns z·x and z·y,
//! and W for a weight anywhere along the step.
//!
//! Lagrange's remainders bound what the polynomials φ and Γ leave out. Norms of Σ w'h zz' and of
//! the change in Σ w zz' bound the rest. Errors in Γ enter only at second order, so many second
//! reads keep the first one's Γ.

use super::fit::Block;
use super::lanes::{Each, LANES, Lanes, at, from_fn, inlined, powers};
use super::replies::LaneExpansion;
use super::scan::Scan;
use super::verdict::{Errors, SIGMAS};
use crate::{Expansion, GAMMA_TERMS, PHI_TERMS};

/// A vector's length in the intercept, and in the other columns together.
pub(super) type Lengths = [Lanes; 2];

/// The most that anybody's log odds may differ between the model's maximum and the true one. The weights
/// are bounded only along the model's own step, and beyond it they change by at most this share.
const MAX_UNSEEN_MOVE: f64 = 0.05;

const INVERSE_FACTORIALS: [f64; PHI_TERMS + 1] =
    [1.0, 1.0, 1.0 / 2.0, 1.0 / 6.0, 1.0 / 24.0, 1.0 / 120.0, 1.0 / 720.0];

/// Where the pooled maximum lies in one site's model.
pub(super) struct Position {
    /// The maximum's β, less the expansion's.
    pub t: Lanes,
    /// The lengths of u and of its first two derivatives in β.
    pub u: [Lengths; 3],
    /// The same for the part of Γ that the site did not send.
    pub omitted: [Lengths; 3],
    /// A positive number that all sites share, with the size of a step in β. It weighs the two sides in
    /// Young's inequality.
    pub balance: Lanes,
}

/// Returns a round's [`Position::balance`]. The best is about the root of u's share of its second derivative,
/// which each read shrinks.
#[inline(always)]
pub(super) fn balance(fits: &Block, [beta, se]: [Lanes; 2], round: usize) -> Lanes {
    let nearness = Lanes::of(fits, |fit| match (fit.is_at_point, round) {
        (false, _) => 1.0,
        (true, 1) => 0.17,
        (true, _) => 0.05,
    });
    (beta.abs() + 1e-3 * se) * nearness
}

/// A vector's [`Lengths`], with the norms that the bound needs of its column.
#[derive(Clone, Copy)]
struct Column {
    parts: Lengths,
    /// The vector's whole length.
    length: Lanes,
    /// The root of Σ w y².
    plain: Lanes,
    /// The root of Σ w h² y².
    with_h: Lanes,
    /// The fourth root of Σ w y⁴.
    fourth: Lanes,
    /// The root of Σ w (t h + u)² y².
    stepped: Lanes,
}

/// How far the true gradient in u may be from the model's, along the model's path.
pub(super) struct GradientError {
    /// The squared lengths of the difference and of its first two derivatives in β.
    pub squares: [Lanes; 3],
    /// A bound on the norm of the inverse of Σ W z z'.
    inverse: Lanes,
    /// A bound on |h|.
    largest: Lanes,
}

impl GradientError {
    /// Returns whether the true maximum is so near the model's that the bounds hold. The uploads' rounding
    /// has moved the shared coefficients by at most `wire_noise`.
    ///
    /// Somebody with an extreme covariate can have nearly all of its information, and lose it in a step that
    /// is far shorter than this error.
    #[inline(always)]
    pub(super) fn keeps_weights(&self, scan: &Scan, wire_noise: Lanes) -> [bool; LANES] {
        let distance = self.inverse * self.squares[0].sqrt();
        let in_shared = distance * scan.sites.sqrt() + wire_noise;
        let moves = distance * scan.basis.longest + in_shared * scan.null.leverage.longest;
        moves.0.each(|moved| scan.is_linear || moved < MAX_UNSEEN_MOVE)
    }

    /// Bounds what it does to the gain, the score and the information, given a [`Position::balance`].
    #[inline(always)]
    pub(super) fn effects(&self, balance: Lanes) -> [Lanes; 3] {
        let Self { squares: [value, first, second], inverse, largest } = *self;
        let skewed = 0.5 * inverse * largest * value;
        let balanced = balance.squared() * second / 6.0 + 1.5 * value / balance.squared();
        [
            0.5 * inverse * value,
            inverse * (0.25 * balance * first + value / balance + skewed),
            inverse * (first + balanced + skewed * largest),
        ]
    }
}

/// Returns this site's part of the errors of the gain, the score and the information, and its gradient's
/// error, whose effects they include.
#[inline(always)]
pub(super) fn errors(
    scan: &Scan,
    rows: &LaneExpansion,
    position: &Position,
) -> ([Errors; 3], GradientError) {
    let Position { omitted, balance, .. } = *position;
    let (basis, t, curved) = (scan.basis, position.t.abs(), f64::from(!scan.is_linear));
    let (slope, weighted_h) = (rows.weight_slope, rows.weighted_h);
    let (change, largest) = (rows.weight_change, rows.largest);

    // No weight changes by a larger factor than `growth` along the step.
    let [u0, u1] = position.u[0];
    let reach = t * largest + u0 / basis.weight.sqrt() + u1 * basis.longest;
    let (growth, drift) = ((curved * reach).exp_bound(), rows.drift.exp_bound());
    let plain = (1.0 + change[1]).sqrt();
    let fourth =
        [1.0 / basis.weight, basis.fourth].each(|sum| curved * (drift * sum).sqrt().sqrt());
    let fourth_of = |[a, b]: Lengths| a * fourth[0] + b * fourth[1];
    let column = inlined(
        #[inline(always)]
        |parts: Lengths| {
            let length = (parts[0].squared() + parts[1].squared()).sqrt();
            let (with_h, fourth) =
                (weighted_h[0] * parts[0] + weighted_h[1] * parts[1], fourth_of(parts));
            let stepped = t * with_h + fourth_of(position.u[0]) * fourth;
            Column { parts, length, plain: length * plain, with_h, fourth, stepped }
        },
    );
    let [u, v, c] = &[0, 1, 2].each(
        #[inline(always)]
        |derivative| column(position.u[derivative]),
    );

    // These are Lagrange's remainders of φ, and of Γ's two parts, and their derivatives.
    let t_powers = powers::<{ PHI_TERMS + 1 }>(t, 0);
    let remainder = inlined(
        #[inline(always)]
        |size: Lanes, degree: [u8; LANES]| -> [Lanes; 3] {
            from_fn(
                #[inline(always)]
                |derivative| {
                    let term = Lanes(from_fn(|lane| {
                        let power = (usize::from(degree[lane]).min(PHI_TERMS - 1) + 1)
                            .saturating_sub(derivative);
                        t_powers[power].0[lane] * INVERSE_FACTORIALS[power]
                    }));
                    growth * size * term
                },
            )
        },
    );
    let phi_tail = remainder(rows.phi_tail, rows.phi_degree);
    let (sizes, degrees) = (rows.gamma_tail, rows.gamma_degree);
    let gamma_tail = [remainder(sizes[0], degrees[0]), remainder(sizes[1], degrees[1])];
    let gamma_slack = [0, 1, 2].each(|derivative| at(&rows.gamma_slack, t, derivative));
    let estimated = [0, 1, 2].each(|derivative| at(&rows.estimate_slack, t, derivative));
    let Expansion { phi_slack, phi_sd, gamma_sd, .. } = rows;

    // This bounds y times a derivative of what is missing from Γ.
    let tail = inlined(
        #[inline(always)]
        |y: &Column, d: usize| {
            y.parts[0] * (gamma_tail[0][d] + omitted[d][0])
                + y.parts[1] * (gamma_tail[1][d] + omitted[d][1] + estimated[d])
                + y.length * gamma_slack[d]
        },
    );
    let form = inlined(
        #[inline(always)]
        |norms: &Lengths, y: &Column, x: &Column| {
            norms[0] * (y.parts[0] * x.length + y.parts[1] * x.parts[0])
                + norms[1] * y.parts[1] * x.parts[1]
        },
    );
    // This bounds Σ W' h y x.
    let sloped = inlined(
        #[inline(always)]
        |y: &Column, x: &Column| form(&slope, y, x) + growth * y.with_h * x.stepped,
    );
    // This bounds Σ W y x, less y·x.
    let changed = inlined(
        #[inline(always)]
        |y: &Column, x: &Column| {
            form(&change, y, x)
                + t * form(&slope, y, x)
                + u.plain * y.fourth * x.fourth
                + 0.5 * growth * y.stepped * x.stepped
        },
    );

    // The first-order terms are what the model leaves out along its own path.
    let mut bounds = [
        tail(u, 0) + 0.5 * changed(u, u),
        tail(u, 1) + tail(v, 0) + 0.5 * sloped(u, u) + changed(u, v),
        tail(u, 2)
            + 2.0 * tail(v, 1)
            + tail(c, 0)
            + 0.5 * growth * u.with_h.squared()
            + 2.0 * sloped(u, v)
            + changed(v, v)
            + changed(u, c),
    ];
    (0..3).for_each(|d| bounds[d] += phi_tail[d] + at(phi_slack, t, d));

    // The second-order terms are there because the true path differs from the model's.
    let factors = [0, 1, 2].each(|derivative| powers::<GAMMA_TERMS>(t, derivative));
    let sigmas = [SIGMAS, (scan.columns.saturating_sub(1) as f64).sqrt() + 5.0];
    let noise: [Lengths; 3] = factors.each(
        #[inline(always)]
        |factors| {
            from_fn(
                #[inline(always)]
                |part| {
                    let squares =
                        (0..GAMMA_TERMS).map(|j| (gamma_sd[part][j] * factors[j]).squared());
                    squares.sum::<Lanes>().sqrt() * sigmas[part]
                },
            )
        },
    );
    let ([mut value, mut first, mut second], mut total_change) = ([Lanes::ZERO; 3], Lanes::ZERO);
    for part in [0, 1].into_iter().take(scan.columns) {
        let y = &column(from_fn(|other| Lanes::splat(f64::from(other == part))));
        value += (noise[0][part] + tail(y, 0) + changed(u, y)).squared();
        first += (noise[1][part] + tail(y, 1) + sloped(u, y) + changed(v, y)).squared();
        let bent = growth * (u.with_h * y.with_h + y.plain * v.fourth.squared());
        second +=
            (noise[2][part] + tail(y, 2) + 2.0 * sloped(v, y) + changed(c, y) + bent).squared();
        total_change += changed(y, y);
    }
    let inverse = (1.0 / (1.0 - total_change).max(1e-30)).min(growth * drift);
    let inverse = inverse / (1.0 - curved * MAX_UNSEEN_MOVE);
    let gradient = GradientError { squares: [value, first, second], inverse, largest };
    bounds.iter_mut().zip(gradient.effects(balance)).for_each(|(bound, more)| *bound += more);

    // The read's rounding is random. The sums of one power share a plane, so their deviations add.
    let lengths: [Lengths; 3] = from_fn(|d| from_fn(|part| position.u[d][part] + noise[d][part]));
    let errors = from_fn(
        #[inline(always)]
        |derivative| {
            let mut sd = powers::<PHI_TERMS>(t, derivative);
            (0..PHI_TERMS).for_each(|j| sd[j] = sd[j] * phi_sd[j]);
            for (part, gamma_sd) in gamma_sd.iter().enumerate() {
                let [u, v, c] = lengths.each(|lengths| lengths[part]);
                for j in 0..GAMMA_TERMS {
                    let [p0, p1, p2] = [factors[0][j], factors[1][j], factors[2][j]];
                    sd[j] += gamma_sd[j]
                        * match derivative {
                            0 => u * p0,
                            1 => u * p1 + v * p0,
                            _ => u * p2 + 2.0 * v * p1 + c * p0,
                        };
                }
            }
            // So may those of Γ and φ's last terms, which can come from one sample of the people.
            let last = std::mem::take(&mut sd[PHI_TERMS - 1]);
            sd[GAMMA_TERMS - 1] += last;
            Errors { bound: bounds[derivative], variance: sd.into_iter().map(Lanes::squared).sum() }
        },
    );
    (errors, gradient)
}

//! Lets a series keep the aim's path of the shared coefficients, and send no vectors.
//!
//! The pooled model's maximum is Σs + |V|² / 2, where V is the total of the vectors. After an aim, V is only what
//! that round has missed, so its square is nearly always negligible. Leaving it out saves three numbers for each
//! shared column, and this module bounds the error.
//!
//! Let x be the shared coefficients that a site alone would choose, as polynomials in β, and e their change since
//! its aim. The path is Σ S'x as of the aim, plus that round's rounding ν. The S'S add up to the identity, so
//!
//! ```text
//! V = Σ S'e - ν        |V|² ≤ (1 + k) Σ |e|² + (1 + 1 / k) |ν|²
//! ```
//!
//! for any positive k, and the same holds for each derivative. Each site answers for its own e in the verdict,
//! and ν is one of the public errors.

use super::fit::{Block, PATH_TERMS, SeriesFit};
use super::lanes::{Each, LANES, Lanes, from_fn, shifted};
use super::maximum::Maximum;
use super::message::Series;
use super::replies::BlockExpansions;
use super::scan::Scan;
use super::units::noise_length;

/// The k above. Tuned for speed: the sites' changes are usually far smaller than the rounding.
const SPLIT: f64 = 4.0;
/// A bound on the length of the shared columns' score at the null fit, which the aim takes for zero. Derived: a null
/// fit ends below a tenth of it.
const MAX_NULL_SCORE: f64 = 1e-6;
/// A series keeps the path only if the aim's rounding then takes at most this share of the tolerance. Tuned for
/// speed: more would cause second reads.
const MAX_SHARE_OF_ROUNDING: f64 = 0.1;
/// The same for a guess of the sites' changes. Tuned so that they fail no verdict.
const MAX_SHARE_OF_CHANGES: f64 = 0.1;
/// The factor in one part of that guess. Tuned on cohorts with shared principal components.
const PATH_CHANGE_FACTOR: f64 = 0.15;
/// No row with a larger SE keeps the path. Tuned so that no verdict fails: the rounding in such a variant's first read is large
/// beside its information, and a second read takes that rounding out.
const MAX_SE: f64 = 0.06;

/// The coefficients of β and of β² in the shared coefficients that this site chose in the aim.
pub(super) type AimedChoice = Box<[[f64; 2]]>;

/// Returns the part of a block's first reads that makes up the [`AimedChoice`] of one column.
#[inline(always)]
fn first_choice(rows: &BlockExpansions, column: usize) -> [Lanes; 2] {
    let gamma = rows.gamma(column);
    [gamma[1] + rows.line(column, Lanes::ZERO)[1], gamma[2]]
}

/// Copies one lane's choice out of the first reads, which a second read replaces.
pub(super) fn aimed_choice(scan: &Scan, rows: &BlockExpansions, lane: usize) -> AimedChoice {
    let choice = |column| first_choice(rows, column).each(|all| all.0[lane]);
    (scan.basis.own..scan.columns).map(choice).collect()
}

/// Returns whether each row's series can do without vectors, after an aim that had these vector `units`.
#[inline(always)]
pub(super) fn suffices(
    scan: &Scan,
    (maximum, totals): (&Maximum, &Series),
    units: [Lanes; 2],
) -> [bool; LANES] {
    let Maximum { beta, se, information, .. } = *maximum;
    let tolerance = se.map(|se| scan.beta_tolerance(se, true)) * information;
    let [_, score, curvature] = rounding_errors(scan, maximum, units).0;
    // Γ's cubic term is about a sixth of the dosages' deviation, at each site and in each column.
    let (columns, size) = (scan.shared as f64 * scan.sites, beta.abs());
    let changes = size * size.squared().squared() * information * (columns / scan.null.weight());
    // Where the shared columns explain much of a variant, the path is far from the choices of some sites. Their
    // second reads then find that the weights have changed along the way.
    let explained = totals.vectors.iter().map(|vector| vector[1].squared()).sum::<Lanes>();
    let changes = changes + PATH_CHANGE_FACTOR * (size + se) * size.squared() * explained;
    from_fn(|lane| {
        (score + 0.5 * se * curvature).0[lane] < MAX_SHARE_OF_ROUNDING * tolerance.0[lane]
            && se.0[lane] < MAX_SE
            && changes.0[lane] < MAX_SHARE_OF_CHANGES * tolerance.0[lane]
    })
}

/// Bounds what the rounding of an aim with these vector `units` does to the gain, the score and the information at
/// the `maximum`. Also returns how far it may have moved the shared coefficients.
#[inline(always)]
pub(super) fn rounding_errors(
    scan: &Scan,
    maximum: &Maximum,
    units: [Lanes; 2],
) -> ([Lanes; 3], Lanes) {
    let [first, second] = units.each(|unit| unit * (0.5 * scan.sites.sqrt() * noise_length(scan)));
    let beta = maximum.beta;
    let length = beta.abs() * (first.squared() + (beta * second).squared()).sqrt() + MAX_NULL_SCORE;
    let slope = first.squared() + (2.0 * beta * second).squared();
    let squares = [length.squared(), slope, (2.0 * second).squared()];
    (effects(maximum, squares).each(|effect| effect * (1.0 + 1.0 / SPLIT)), length)
}

/// Returns the same for this site's changes since the aim.
#[inline(always)]
pub(super) fn own_errors(
    scan: &Scan,
    (fits, rows): (&Block, &BlockExpansions),
    maximum: &Maximum,
) -> ([Lanes; 3], Lanes) {
    let start = Lanes::of(fits, |fit| fit.beta) - rows.scalars.beta;
    let is_first_read = fits.each(|fit| fit.aimed_choice.is_none());
    let mut squares = [Lanes::ZERO; 3];
    for (place, column) in (scan.basis.own..scan.columns).enumerate() {
        let (gamma, [base, tangent]) =
            (shifted(rows.gamma(column), start), rows.line(column, start));
        let now = shifted([gamma[0] + base, gamma[1] + tangent, gamma[2]], maximum.t);
        let copied = |fit: &&SeriesFit| fit.aimed_choice.as_ref().map_or([0.0; 2], |it| it[place]);
        let (first, copied) = (first_choice(rows, column), fits.each(|fit| copied(&fit)));
        let term = |at: usize| first[at].where_else(is_first_read, Lanes::of(&copied, |it| it[at]));
        let then = [Lanes::splat(scan.basis.null_score[column]), term(0), term(1)];
        let then = shifted(then, maximum.beta);
        (0..PATH_TERMS).for_each(|power| squares[power] += (now[power] - then[power]).squared());
    }
    squares[2] = 4.0 * squares[2];
    (effects(maximum, squares).each(|effect| effect * (1.0 + SPLIT)), squares[0].sqrt())
}

/// Bounds |V|² / 2 and its two derivatives, given the squared lengths of V and of its own two. Young's inequality
/// makes the bounds linear in those, so they add over the sites.
#[inline(always)]
fn effects(maximum: &Maximum, [value, slope, curvature]: [Lanes; 3]) -> [Lanes; 3] {
    let balance = maximum.beta.abs() + 0.05 * maximum.se;
    let scaled = value / balance.squared();
    [
        0.5 * value,
        0.5 * balance * (scaled + slope),
        slope + 0.5 * (scaled + balance.squared() * curvature),
    ]
}

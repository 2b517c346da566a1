//! The arithmetic of one round: this site's message, and what follows from the totals.

use cofit_core::sum::Fields;
use cofit_core::{Digest, Estimate, Method};

use super::fit::{ExpectedGain, FitBuffers, SENT_GAIN_TERMS, SeriesFit, block_of};
use super::lanes::{Each, LANES, Lanes, at, from_fn, shifted};
use super::maximum::Maximum;
use super::message::{Sent, Series, Upload};
use super::replies::BlockExpansions;
use super::scan::Scan;
use super::units::Units;
use super::verdict::{Budget, Errors};
use super::{bound, fallback, kept_path};
use crate::linalg::vectorised;

/// No estimate is accepted if a linear predictor may have changed from the null fit by this much. Reads in
/// float32 know the null fit's probabilities only so well.
const MAX_DRIFT: f64 = 20.0;
/// If the aim finds less than this share of the guessed information, its units were too coarse to trust it.
/// Tuned for speed.
const MIN_SHARE_OF_GUESS: f64 = 0.01;

/// What one round has found for one row.
#[derive(Clone, Copy)]
pub(super) struct Finding {
    /// The estimate without its p-value, if the public errors allow one.
    pub candidate: Option<Estimate>,
    /// Whether the sites count their objections, as they do for a candidate and after any aim but the first.
    pub has_vote: bool,
    /// Whether this site's errors are too large for that estimate, and only the count of such sites is opened.
    /// After an aim, it says whether they would be.
    pub objects: bool,
    /// Whether the variant may be collinear, or the totals say nothing about it.
    pub needs_projection: bool,
    pub looks_separated: bool,
    /// The step in β that the round took.
    pub step: f64,
    /// The guess for any next round.
    pub expected: ExpectedGain,
}

/// Returns this site's message about the `fits`, and what it must keep for each block of them. Each has
/// its `expected` gain, except in the first round.
#[inline(never)]
pub(super) fn message(
    scan: &Scan,
    (fits, buffers): (&[SeriesFit], &FitBuffers),
    expected: Vec<ExpectedGain>,
    key: Digest,
    round: usize,
) -> (Fields, Vec<Sent>) {
    vectorised(
        #[inline(always)]
        || {
            let (mut upload, mut series) =
                (Upload::new(scan, key, round, fits.len()), Series::new(scan));
            let mut rows = BlockExpansions::for_messages(scan);
            let mut sent = Vec::with_capacity(fits.len().div_ceil(LANES));
            let mut expected = expected.chunks(LANES);
            for fits in fits.chunks(LANES) {
                let block = block_of(fits);
                rows.load(&block, &buffers.replies);
                series.compute(scan, (&block, &rows), buffers, round == 0);
                sent.push(series.send(
                    scan,
                    (fits, expected.next().unwrap_or_default()),
                    Units::new(scan, &block, round == 0),
                    &mut upload,
                ));
            }
            (upload.fields, sent)
        },
    )
}

/// Moves each fit to the maximum of its pooled series, and returns what was found there.
#[inline(never)]
pub(super) fn advance(
    scan: &Scan,
    (fits, buffers): (&mut [SeriesFit], &mut FitBuffers),
    (sent, totals): (&[Sent], &[i64]),
    round: usize,
) -> Vec<Finding> {
    vectorised(
        #[inline(always)]
        || {
            let (mut series, mut rows) = (Series::new(scan), BlockExpansions::for_rounds(scan));
            let (mut totals, mut findings) =
                (totals.iter().copied(), Vec::with_capacity(fits.len()));
            for (fits, sent) in fits.chunks_mut(LANES).zip(sent) {
                let block = block_of(fits);
                let units = Units::new(scan, &block, round == 0);
                series.receive(fits.len(), &units, &mut totals);
                series.load_paths(&block, buffers);
                let maximum = Maximum::new(scan, &block, &series);
                let (mut wire, mut wire_noise) = units.errors(scan, maximum.t, &series.vectors);
                let keeps_path = block.each(|fit| fit.kept_path.is_some());
                if keeps_path.contains(&true) {
                    let units = [0, 1]
                        .each(|at| Lanes::of(&block, |fit| fit.kept_path.unwrap_or_default()[at]));
                    let more = kept_path::rounding_errors(scan, &maximum, units);
                    add_bounds((&mut wire, &mut wire_noise), more, keeps_path);
                }
                let budget = Budget::new(scan, &block, &maximum, &wire);
                let first_slopes = series.vectors.first().map(|vector| vector[1]);
                maximum.move_paths(&mut series);

                let mut vouches = [true; LANES];
                let is_aiming = block.each(|fit| fit.is_aiming);
                if scan.columns > 0
                    && [is_aiming, budget.is_candidate].as_flattened().contains(&true)
                {
                    rows.load(&block, &buffers.replies);
                    let position = maximum.locate(scan, (&block, &rows), &series, round);
                    let (mut errors, gradient) = bound::errors(scan, &rows.scalars, &position);
                    let mut wire_noise = Lanes::ZERO.where_else(is_aiming, wire_noise);
                    if keeps_path.contains(&true) {
                        let (bounds, moved) =
                            kept_path::own_errors(scan, (&block, &rows), &maximum);
                        add_bounds(
                            (&mut errors, &mut wire_noise),
                            (bounds, moved * scan.sites.sqrt()),
                            keeps_path,
                        );
                    }
                    let is_near = gradient.keeps_weights(scan, wire_noise);
                    add_unsent(&mut errors, sent, maximum.t, round, is_aiming);
                    let shares = from_fn(|lane| scan.share(block[lane], maximum.beta.0[lane]));
                    let is_small = budget.allows(&errors, Lanes(shares));
                    vouches = from_fn(|i| {
                        is_small[i]
                            && is_near[i]
                            && sent.is_in_range[i]
                            && rows.scalars.drift.0[i] < MAX_DRIFT
                    });
                }

                let gain = shifted(maximum.gain, maximum.t);
                let noise = wire[1].variance.sqrt() / maximum.information;
                let aim_units = [units.vectors[1], units.vectors[2]];
                let may_keep_path = match round == 0 && !scan.is_linear && scan.shared > 0 {
                    true => kept_path::suffices(scan, (&maximum, &series), aim_units),
                    false => [false; LANES],
                };
                for (lane, fit) in fits.iter_mut().enumerate() {
                    let [t, beta, se, chisq] = [maximum.t, maximum.beta, maximum.se, budget.chisq]
                        .each(|lanes| lanes.0[lane]);
                    let (unit, method) = match scan.is_linear {
                        true => (scan.null.trait_unit(), Method::LeastSquares),
                        false => (1.0, Method::MaximumLikelihood),
                    };
                    let estimate =
                        Estimate { beta: unit * beta, se: unit * se, chisq, log10p: 0.0, method };
                    let at_start = -2.0 * maximum.gain[2].0[lane];
                    let is_faint = round == 0 && at_start < MIN_SHARE_OF_GUESS * fit.information;
                    let looks_separated = maximum.looks_separated[lane];
                    let mut finding = Finding {
                        candidate: budget.is_candidate[lane].then_some(estimate),
                        has_vote: budget.is_candidate[lane] || is_aiming[lane] && round > 0,
                        objects: !vouches[lane],
                        needs_projection: is_faint || budget.is_ill_conditioned[lane],
                        looks_separated,
                        step: t,
                        expected: ExpectedGain::default(),
                    };
                    if scan.is_linear {
                        findings.push(finding);
                        continue;
                    }
                    if round == 0 {
                        let at_null = maximum.gain.each(|term| term.0[lane]);
                        let shared_intercept = first_slopes.map_or(0.0, |slopes| slopes.0[lane]);
                        fit.profile =
                            fallback::profile(scan, fit, (&rows, lane), &at_null, shared_intercept);
                    }
                    (fit.beta, fit.se, fit.information) = (beta, se, maximum.information.0[lane]);
                    finding.expected = ExpectedGain {
                        centres: from_fn(|power| gain[power].0[lane]),
                        spreads: forecast(scan, fit, t, noise.0[lane], &units, lane),
                    };
                    findings.push(finding);
                    fit.kept_path = may_keep_path[lane].then(|| aim_units.each(|all| all.0[lane]));
                    fit.aimed_choice = (may_keep_path[lane] && !vouches[lane])
                        .then(|| kept_path::aimed_choice(scan, &rows, lane));
                    buffers.store(fit, lane, &series.paths);
                }
            }
            findings
        },
    )
}

/// Adds some `bounds` to the `errors`, and a distance to how far the shared coefficients have `moved`, in the
/// `chosen` lanes.
#[inline(always)]
fn add_bounds(
    (errors, moved): (&mut [Errors; 3], &mut Lanes),
    (bounds, distance): ([Lanes; 3], Lanes),
    chosen: [bool; LANES],
) {
    (0..3).for_each(|at| errors[at].bound += bounds[at].where_else(chosen, 0.0));
    *moved += distance.where_else(chosen, 0.0);
}

/// Adds the part of this site's scalar polynomial that a series did not send.
#[inline(always)]
fn add_unsent(
    errors: &mut [Errors; 3],
    sent: &Sent,
    t: Lanes,
    round: usize,
    is_aiming: [bool; LANES],
) {
    let mut unsent = sent.unsent.each(|term| Lanes::ZERO.where_else(is_aiming, term));
    if round == 0 {
        unsent[0] = Lanes::ZERO;
    }
    (0..3).for_each(|derivative| errors[derivative].bound += at(&unsent, t, derivative).abs());
}

/// Guesses how far the next round's totals will be from this one's, after a step `t` whose rounding error
/// has the deviation `noise`. Returns that guess for the gain, and notes the others in the fit.
fn forecast(
    scan: &Scan,
    fit: &mut SeriesFit,
    t: f64,
    noise: f64,
    units: &Units,
    lane: usize,
) -> [f32; SENT_GAIN_TERMS] {
    let (t, information) = (t.abs(), fit.information);
    let truncation = t * ((t * t).min(0.3) + 1e-3);
    fit.step = truncation + 4.0 * noise + 1e-4 * fit.se;
    fit.path_error = fit.path_error.min(1e-3 / (fit.se / 0.1).sqrt() + 0.1 * fit.step);
    let half = 0.5 * scan.sites.sqrt();
    let rounding = |power: usize| half * units.scalars[power].0[lane];
    let cut = [
        t * t * t * t * t / 100.0,
        t * t * t * t / 30.0,
        t * t * t / 20.0,
        t * t / 20.0,
        t / 20.0,
        0.01,
    ];
    let mut spreads = from_fn(|power| rounding(power) + information * cut[power]);
    spreads[0] += information * noise * t;
    if units.scalars[4].0[lane] == 0.0 {
        let left_out = [t * t * t * t, 4.0 * t * t * t, 6.0 * t * t, 4.0 * t, 1.0];
        (0..5).for_each(|power| spreads[power] += 0.03 * information * left_out[power]);
    }
    let spreads = spreads.each(|it: f64| it as f32);
    if fit.kept_path.is_some() {
        return spreads;
    }
    let rounding = |power: usize| half * units.vectors[power].0[lane];
    let size = 0.01 * information.sqrt();
    fit.path_spread = [
        rounding(0) + t * (rounding(1) + t * (rounding(2) + t * size / 3.0)),
        rounding(1) + t * (2.0 * rounding(2) + t * size),
        rounding(2) + t * size,
    ]
    .each(|it| it as f32);
    spreads
}

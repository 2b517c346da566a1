//! The state of the rows that the shared pass has not finished.

use super::kept_path::AimedChoice;
use super::lanes::{Each, LANES, Lanes, from_fn};
use super::replies::Replies;
use super::scan::Scan;
use crate::GAMMA_TERMS;
use crate::batch::calls::GenotypeColumn;
use crate::batch::newton::ExponentialProfile;

/// The number of coefficients of the polynomial that gives the shared coefficients as β moves.
pub(super) const PATH_TERMS: usize = 3;
/// The number of coefficients of the profile log-likelihood's polynomial.
pub(super) const GAIN_TERMS: usize = 2 * GAMMA_TERMS - 1;
/// The last of those is never sent.
pub(super) const SENT_GAIN_TERMS: usize = GAIN_TERMS - 1;

/// A quantitative trait's row starts in float64 if its guessed SE exceeds this, in the trait's unit.
/// The planes' rounding would fail it, and the exact round would then differ by that rounding.
const MAX_ROUNDED_SE: f64 = 0.18;

/// One variant's fit. The numbers are the same at every site, unless their comments say otherwise.
pub(super) struct SeriesFit {
    pub column: GenotypeColumn,
    /// The point around which the next series is taken.
    pub beta: f64,
    /// The latest estimate or guess of SE.
    pub se: f64,
    /// The same for the profile information.
    pub information: f64,
    /// A generous guess of the distance from `beta` to the maximum.
    pub step: f64,
    /// A guess of how much the path's slope will change, as a share of the information's square root.
    pub path_error: f64,
    /// A guess of the size of each coefficient of the shared columns' next polynomials.
    pub path_spread: [f32; PATH_TERMS],
    /// Is set if the next series sends no vectors, and then has the units of the aim's.
    pub kept_path: Option<[f64; 2]>,
    /// Is set if such a series follows a second read at this site.
    pub aimed_choice: Option<AimedChoice>,
    /// Whether the next series is coarse, and only finds the point for another.
    pub is_aiming: bool,
    /// Whether this site reads the variant before the next series. Unless `is_at_point`, the sites may differ.
    pub needs_read: bool,
    /// Whether every site's next series comes from a read at the fit's point.
    pub is_at_point: bool,
    /// Whether any read for that series is in float64.
    pub is_exact: bool,
    /// The guess with which a penalised fit would start.
    pub profile: ExponentialProfile,
    /// The place of this site's latest expansion in [`FitBuffers::replies`].
    pub expansion: (u32, u32),
    /// The place of the fit's path in [`FitBuffers`].
    pub slot: u32,
}

impl SeriesFit {
    /// Starts a fit at the null fit, with guesses that follow from the pooled calls alone.
    pub(super) fn new(scan: &Scan, column: GenotypeColumn, slot: usize) -> Self {
        let (null, mean, called) = (scan.null, column.mean, f64::from(column.calls.samples));
        let called_share = called / f64::from(null.sample_count());
        // This is the variance in Hardy-Weinberg equilibrium. Opening the true one would show homozygotes.
        let variance = 0.5 * mean * (2.0 - mean) * (1.0 - 0.5 * null.male_share.unwrap_or(0.0));
        // Imputation shrinks the variance, and that of rare variants most.
        let quality = (column.minor_mean() + 0.001) / (column.minor_mean() + 0.01);
        let information = null.weight() * called_share * variance * quality;
        let se = 1.0 / (information * if scan.is_linear { scan.freedom } else { 1.0 }).sqrt();
        let has_own_covariates = f64::from(null.own_rank) > scan.sites && null.male_share.is_none();
        let path_error = if has_own_covariates { 0.02 } else { 0.3 };
        let path_spread = path_error * information.sqrt() / (scan.shared.max(1) as f64).sqrt();
        Self {
            column,
            beta: 0.0,
            se,
            information,
            step: if scan.is_linear { 12.0 * se } else { (3.0 * se).min(1.0) },
            path_error,
            path_spread: [0.0, path_spread, 0.5 * path_spread].each(|it| it as f32),
            kept_path: None,
            aimed_choice: None,
            is_aiming: !scan.is_linear,
            needs_read: true,
            is_at_point: false,
            is_exact: scan.is_linear && se * null.trait_unit() > MAX_ROUNDED_SE,
            profile: ExponentialProfile::default(),
            expansion: (0, 0),
            slot: slot as u32,
        }
    }
}

/// What all sites expect of a row's next polynomial of the gain. It is kept only until that has been sent, since
/// a gateway holds millions of rows that wait for their totals.
#[derive(Clone, Copy, Default)]
pub(super) struct ExpectedGain {
    /// The last round's coefficients, around the fit's β.
    pub centres: [f64; SENT_GAIN_TERMS],
    /// A guess of how far each coefficient will be from that.
    pub spreads: [f32; SENT_GAIN_TERMS],
}

impl ExpectedGain {
    /// Returns the guess for a fit's first round.
    #[inline(always)]
    pub(super) fn at_null(&SeriesFit { se, information, .. }: &SeriesFit) -> Self {
        Self {
            centres: from_fn(|power| if power == 2 { -0.5 * information } else { 0.0 }),
            spreads: [0.0, se, 0.15, 0.1, 0.03, 0.01].each(|spread| (spread * information) as f32),
        }
    }
}

/// The vectors of all fits of a batch, in flat buffers.
pub(super) struct FitBuffers {
    pub replies: Replies,
    /// For each fit and shared column, the polynomial that gives its coefficient around the fit's β.
    paths: Vec<[f64; PATH_TERMS]>,
    shared: usize,
}

impl FitBuffers {
    pub(super) fn new(scan: &Scan, fits: usize) -> Self {
        let paths = vec![[0.0; PATH_TERMS]; fits * scan.shared];
        Self { replies: Replies::default(), paths, shared: scan.shared }
    }

    #[inline(always)]
    pub(super) fn path(&self, fit: &SeriesFit) -> &[[f64; PATH_TERMS]] {
        &self.paths[fit.slot as usize * self.shared..][..self.shared]
    }

    /// Stores one lane of a block's new `paths` for the fit.
    #[inline(always)]
    pub(super) fn store(&mut self, fit: &SeriesFit, lane: usize, paths: &[[Lanes; PATH_TERMS]]) {
        let stored = self.paths[fit.slot as usize * self.shared..].iter_mut();
        stored.zip(paths).for_each(|(stored, path)| *stored = from_fn(|term| path[term].0[lane]));
    }
}

/// The fits that are computed together, one in each lane.
pub(super) type Block<'a> = [&'a SeriesFit; LANES];

/// Returns a block of up to [`LANES`] fits, in which the last fills any spare lanes.
#[inline(always)]
pub(super) fn block_of<Fit>(fits: &[Fit]) -> [&Fit; LANES] {
    from_fn(|lane| &fits[lane.min(fits.len() - 1)])
}

//! A site's series around a row's public point, and its rounding to integers.
//!
//! With its own columns eliminated, a site's model of its gain in log-likelihood is
//!
//! ```text
//! scalars(t) + c·vectors(t) - |S c|² / 2
//! ```
//!
//! where t is β less the fit's, c is the shared coefficients' distance from the public path at t, and S
//! writes the shared columns in the site's basis. The last terms add up to |c|² / 2 over the sites, so
//! no matrix is sent.

use cofit_core::sum::{Fields, Forecast};
use cofit_core::{Digest, VariantIndex};

use super::dither::Dither;
use super::fit::{
    Block, ExpectedGain, FitBuffers, GAIN_TERMS, PATH_TERMS, SENT_GAIN_TERMS, SeriesFit,
};
use super::lanes::{Each, LANES, Lanes, add_square, from_fn, shifted};
use super::replies::BlockExpansions;
use super::scan::Scan;
use super::units::Units;
use crate::PHI_TERMS;

/// A site's number may be this many units. Derived: an SE of 1,000 needs a tenth of it.
const MAX_UNITS: f64 = (1u64 << 42) as f64;
/// A site with a larger number sends random ones of this many bits for the row.
const RANDOM_BITS: u32 = 51;
/// A total beyond this shows that some site has done so.
const MAX_TOTAL_UNITS: u64 = 1 << 45;

/// The first of the kinds that each belong to one shared column. Newton-Raphson rounds have those just below.
const FIRST_COLUMN_KIND: usize = 70;
/// The number of shared columns that have kinds of their own.
const COLUMNS_WITH_KINDS: usize = 60;

/// A block's polynomials, either one site's or their totals.
pub(super) struct Series {
    pub scalars: [Lanes; GAIN_TERMS],
    /// One polynomial for each shared column.
    pub vectors: Vec<[Lanes; PATH_TERMS]>,
    /// The block's public paths, which are the origin of the shared coefficients.
    pub paths: Vec<[Lanes; PATH_TERMS]>,
}

/// What a site keeps of a block's message until the totals arrive. It computes the units again, since a
/// gateway holds millions of such rows.
pub(super) struct Sent {
    /// The coefficients of the scalar polynomial that were not sent.
    pub unsent: [Lanes; GAIN_TERMS],
    /// Whether the row's numbers were in range, and so were not replaced by random ones.
    pub is_in_range: [bool; LANES],
}

impl Series {
    pub(super) fn new(scan: &Scan) -> Self {
        let zeros = vec![[Lanes::ZERO; PATH_TERMS]; scan.shared];
        Self { scalars: [Lanes::ZERO; GAIN_TERMS], vectors: zeros.clone(), paths: zeros }
    }

    #[inline(always)]
    pub(super) fn load_paths(&mut self, fits: &Block, buffers: &FitBuffers) {
        let paths = fits.each(|fit| buffers.path(fit));
        for (column, path) in self.paths.iter_mut().enumerate() {
            *path = from_fn(|power| Lanes::of(&paths, |path| path[column][power]));
        }
    }

    /// Returns the paths' coefficient on one of the site's columns, counted from the first that is not
    /// its own.
    #[inline(always)]
    pub(super) fn path_in_basis(&self, scan: &Scan, column: usize) -> [Lanes; PATH_TERMS] {
        let mut sum = [Lanes::ZERO; PATH_TERMS];
        // The basis comes from the Gram-Schmidt process, so earlier shared columns have no part in it.
        for (path, shared) in self.paths.iter().zip(&scan.basis.shared).skip(column) {
            (0..PATH_TERMS).for_each(|power| sum[power] += path[power] * shared[column]);
        }
        sum
    }

    /// Computes this site's polynomials. In the first round every path is zero.
    #[inline(always)]
    pub(super) fn compute(
        &mut self,
        scan: &Scan,
        (fits, rows): (&Block, &BlockExpansions),
        buffers: &FitBuffers,
        is_first: bool,
    ) {
        self.scalars = [Lanes::ZERO; GAIN_TERMS];
        self.vectors.fill([Lanes::ZERO; PATH_TERMS]);
        if scan.columns == 0 {
            return;
        }
        let start = Lanes::of(fits, |fit| fit.beta) - rows.scalars.beta;
        self.scalars[..PHI_TERMS].copy_from_slice(&shifted(rows.scalars.phi, start));
        if !is_first {
            self.load_paths(fits, buffers);
        }
        for column in 0..scan.columns {
            let gamma = rows.gamma(column);
            let gamma = if is_first { gamma } else { shifted(gamma, start) };
            let Some(place) = column.checked_sub(scan.basis.own) else {
                add_square(&mut self.scalars, 0.5, &gamma);
                continue;
            };
            // The last coefficient is not sent. The site's bound accounts for it.
            let gamma: [Lanes; PATH_TERMS] = from_fn(|power| gamma[power]);
            let [base, tangent] = rows.line(column, start);
            // The gap is how far from the path this site alone would choose the coefficient.
            let mut gap = [gamma[0] + base, gamma[1] + tangent, gamma[2]];
            if !is_first {
                let path = self.path_in_basis(scan, place);
                (0..PATH_TERMS).for_each(|power| gap[power] -= path[power]);
            }
            add_square(&mut self.scalars, 0.5, &gamma);
            add_square(&mut self.scalars, -0.5, &gap);
            for (vector, shared) in self.vectors.iter_mut().zip(&scan.basis.shared).skip(place) {
                (0..PATH_TERMS).for_each(|power| vector[power] += gap[power] * shared[place]);
            }
        }
    }

    /// Rounds the polynomials of `fits`, which are the block's first lanes, and adds them to `upload`.
    /// Nothing is `expected` yet in the first round.
    #[inline(always)]
    pub(super) fn send(
        &mut self,
        scan: &Scan,
        (fits, expected): (&[SeriesFit], &[ExpectedGain]),
        units: Units,
        upload: &mut Upload,
    ) -> Sent {
        let per_unit = |unit: Lanes| unit.map(|unit| if unit == 0.0 { 0.0 } else { 1.0 / unit });
        let (per_scalar, per_vector) = (units.scalars.each(per_unit), units.vectors.each(per_unit));
        let unsent = from_fn(|power| {
            self.scalars[power].zip(
                units.scalars[power],
                |value, unit| {
                    if unit == 0.0 { value } else { 0.0 }
                },
            )
        });
        let mut largest = Lanes::ZERO;
        let mut to_units = |numbers: &mut [Lanes], per_unit: &[Lanes]| {
            for (number, &per_unit) in numbers.iter_mut().zip(per_unit) {
                *number = *number * per_unit;
                largest = largest.max(number.abs());
            }
        };
        to_units(&mut self.scalars, &per_scalar);
        self.vectors.iter_mut().for_each(|vector| to_units(vector, &per_vector));
        let is_in_range = largest.0.each(|largest| largest < MAX_UNITS);

        let noise = 0.5 * scan.sites.sqrt();
        for (lane, fit) in fits.iter().enumerate() {
            let class = match (fit.is_aiming, fit.is_at_point, fit.beta.abs() > 0.15) {
                _ if scan.is_linear => 4,
                (true, ..) => 0,
                (false, false, _) => 1,
                (false, true, is_far) => 2 + usize::from(is_far),
            };
            let first_kind = class * (GAIN_TERMS + PATH_TERMS);
            let forecast = |centre: f64, spread: f64, kind: usize| Forecast::Near {
                centre: centre.clamp(-MAX_UNITS, MAX_UNITS) as i64,
                spread: (spread.min(MAX_UNITS) + noise) as f32,
                kind: kind as u8,
            };
            let mut row = upload.row(fit.column.variant, is_in_range[lane]);
            let gain = expected.get(lane).copied().unwrap_or_else(|| ExpectedGain::at_null(fit));
            for power in (0..SENT_GAIN_TERMS).filter(|&power| units.scalars[power].0[lane] != 0.0) {
                let per_unit = per_scalar[power].0[lane];
                let (centre, spread) =
                    (gain.centres[power] * per_unit, f64::from(gain.spreads[power]) * per_unit);
                row.push(self.scalars[power].0[lane], forecast(centre, spread, first_kind + power));
            }
            for power in (0..PATH_TERMS).filter(|&power| units.vectors[power].0[lane] != 0.0) {
                let spread = f64::from(fit.path_spread[power]) * per_vector[power].0[lane];
                // At the null fit, a leading component's products are a hundred times those of age.
                let (kind, more) = match (scan.is_linear, fit.is_aiming) {
                    (true, _) => (FIRST_COLUMN_KIND, COLUMNS_WITH_KINDS - 1),
                    (_, true) => {
                        (FIRST_COLUMN_KIND + power * COLUMNS_WITH_KINDS, COLUMNS_WITH_KINDS - 1)
                    }
                    _ => (first_kind + GAIN_TERMS + power, 0),
                };
                for (column, vector) in self.vectors.iter().enumerate() {
                    row.push(vector[power].0[lane], forecast(0.0, spread, kind + column.min(more)));
                }
            }
        }
        Sent { unsent, is_in_range }
    }

    /// Takes the totals of a block's first `rows` lanes off the front of `totals`. A row for which some
    /// site has sent random numbers gets a NaN.
    #[inline(always)]
    pub(super) fn receive(
        &mut self,
        rows: usize,
        units: &Units,
        totals: &mut impl Iterator<Item = i64>,
    ) {
        self.scalars = [Lanes::ZERO; GAIN_TERMS];
        self.vectors.fill([Lanes::ZERO; PATH_TERMS]);
        for lane in 0..rows {
            let mut largest = 0;
            let mut next = |unit: f64| {
                let total = if unit == 0.0 { 0 } else { totals.next().unwrap_or(i64::MAX) };
                largest = largest.max(total.unsigned_abs());
                total as f64 * unit
            };
            for (scalar, unit) in self.scalars.iter_mut().zip(&units.scalars) {
                scalar.0[lane] = next(unit.0[lane]);
            }
            for (power, unit) in units.vectors.iter().enumerate() {
                self.vectors
                    .iter_mut()
                    .for_each(|vector| vector[power].0[lane] = next(unit.0[lane]));
            }
            if largest > MAX_TOTAL_UNITS {
                self.scalars[2].0[lane] = f64::NAN;
            }
        }
    }
}

/// A site's message in one round.
pub(super) struct Upload {
    pub fields: Fields,
    seed: Digest,
    dither: Dither,
}

/// One row's part of an [`Upload`].
struct RowUpload<'a> {
    fields: &'a mut Fields,
    thresholds: std::slice::Iter<'a, [u8; 2]>,
    /// The source of the numbers that replace the row's, if those are out of range.
    random: Option<Box<blake3::OutputReader>>,
}

impl Upload {
    /// Starts the message of the round with this number. `key` is the site's secret for the scan.
    pub(super) fn new(scan: &Scan, key: Digest, round: usize, rows: usize) -> Self {
        let seed = Digest::of("cofit series round", &(key, round as u64));
        let most = if scan.is_linear { 2 + scan.shared } else { 6 + PATH_TERMS * scan.shared };
        Self { fields: Fields::with_capacity(rows * most), seed, dither: Dither::new(seed, most) }
    }

    #[inline(always)]
    fn row(&mut self, variant: VariantIndex, is_in_range: bool) -> RowUpload<'_> {
        // Zeros in their place would open the other sites' sum.
        let random = (!is_in_range).then(|| {
            let key = Digest::of("cofit series out of range", &(self.seed, variant));
            Box::new(blake3::Hasher::new_keyed(&key.0).finalize_xof())
        });
        RowUpload { fields: &mut self.fields, thresholds: self.dither.of(variant).iter(), random }
    }
}

impl RowUpload<'_> {
    /// Rounds up with a probability that equals the fractional part, and otherwise down.
    #[inline(always)]
    fn push(&mut self, value: f64, forecast: Forecast) {
        let threshold =
            u16::from_le_bytes(*self.thresholds.next().expect("there is one for each field"));
        let whole = match &mut self.random {
            None => (((value * 65536.0) as i64) + i64::from(threshold)) >> 16,
            Some(random) => {
                let mut bytes = [0; 8];
                random.fill(&mut bytes);
                i64::from_le_bytes(bytes) >> (64 - RANDOM_BITS)
            }
        };
        self.fields.push(whole, forecast);
    }
}

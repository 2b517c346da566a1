//! Keeps one input's row for each listed variant in a temporary file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use cofit_core::{Method, VariantIndex};

use super::Effect;
use crate::{Results, VariantStatus};

/// A test statistic within this share of the square of `BETA` / `SE` is Wald's, rounded.
const MAX_WALD_ROUNDING: f64 = 1e-4;

/// What a row's estimate maximises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Estimator {
    /// The file does not say. The estimate may be a fit's, or the single step of a score test.
    #[default]
    Unstated,
    /// The likelihood.
    MaximumLikelihood,
    /// The likelihood with Firth's penalty.
    Firth,
    /// The likelihood with the log-F(1,1) penalty.
    LogF,
}

impl Estimator {
    const ALL: [Self; 4] = [Self::Unstated, Self::MaximumLikelihood, Self::Firth, Self::LogF];

    pub(super) fn of(method: Method) -> Self {
        match method {
            Method::MaximumLikelihood | Method::LeastSquares => Self::MaximumLikelihood,
            Method::Firth => Self::Firth,
            Method::LogF => Self::LogF,
        }
    }
}

/// What is known of the people behind an input's log odds or hazard ratios.
#[derive(Clone, Copy)]
pub(super) struct Sample {
    /// The least and the greatest share of cases that they may have. Both are zero for a Cox model.
    pub case_shares: [f64; 2],
    /// The information at an effect of zero for each unit of a row's [size](InputRow::size), or NaN.
    pub unit_information: f64,
}

/// One variant in one input. Whatever is unknown is NaN, and effects and frequencies are those of ALT.
#[derive(Clone, Copy, Debug)]
pub struct InputRow {
    /// The number of people, which is negative if a scan did not ask for the variant.
    pub people: f64,
    /// The allele's frequency.
    pub frequency: f64,
    /// The effect.
    pub beta: f64,
    /// Its standard error.
    pub se: f64,
    /// The test statistic, if the input gives it.
    pub chisq: f64,
    /// A scan's -log10 p.
    pub log10p: f64,
    /// A file's imputation quality, which is 1 unless it says.
    pub quality: f32,
    /// How the effect was estimated.
    pub estimator: Estimator,
}

type StoredRow = [f64; 8];

impl InputRow {
    /// The row of a variant that is outside the input.
    pub const UNASKED: Self =
        Self::from_stored([-1.0, f64::NAN, f64::NAN, f64::NAN, f64::NAN, f64::NAN, 1.0, 0.0]);

    /// Returns the row of a variant with this status in a scan.
    pub fn of(status: VariantStatus) -> Self {
        let Some(site_set) = status.site_set() else { return Self::UNASKED };
        let frequency = status.calls().map_or(f64::NAN, |calls| calls.alt_frequency);
        let row = Self { people: site_set.people.into(), frequency, ..Self::UNASKED };
        status.estimate().map_or(row, |it| row.with_estimate(it))
    }

    /// Returns the row with this estimate.
    pub fn with_estimate(self, estimate: cofit_core::Estimate) -> Self {
        let cofit_core::Estimate { beta, se, chisq, log10p, method } = estimate;
        Self { beta, se, chisq, log10p, estimator: Estimator::of(method), ..self }
    }

    /// Returns the estimate, if there is one.
    pub fn effect(&self) -> Option<Effect> {
        (self.se > 0.0).then_some(Effect { beta: self.beta, se: self.se })
    }

    /// Returns whether the row has a test other than Wald's.
    pub(super) fn has_own_test(&self) -> bool {
        (self.chisq * (self.se / self.beta).powi(2) - 1.0).abs() > MAX_WALD_ROUNDING
    }

    /// Returns the dosages' expected sum of squares at this frequency, or their variance if the people are unknown.
    pub(super) fn size(&self, frequency: f64) -> f64 {
        2.0 * frequency * (1.0 - frequency) * f64::from(self.quality) * self.people.max(1.0)
    }

    pub(super) fn is_asked(&self) -> bool {
        self.people.is_nan() || self.people >= 0.0
    }

    const fn from_stored(stored: StoredRow) -> Self {
        let [people, frequency, beta, se, chisq, log10p, quality, estimator] = stored;
        let (quality, estimator) = (quality as f32, Estimator::ALL[estimator as usize]);
        Self { people, frequency, beta, se, chisq, log10p, quality, estimator }
    }

    fn to_stored(self) -> StoredRow {
        let Self { people, frequency, beta, se, chisq, log10p, quality, estimator } = self;
        [people, frequency, beta, se, chisq, log10p, quality.into(), f64::from(estimator as u8)]
    }
}

/// A scan's or a file's row for every variant of a list.
pub struct Input {
    /// What the input is called in tables and messages.
    pub label: String,
    /// The largest number of people in a row, if any row says.
    pub people: Option<u64>,
    /// The number of rows that have an estimate.
    pub estimates: u64,
    pub(super) sample: Sample,
    /// Whether it is a file that has no p-values by which to check its estimates.
    pub(super) is_unchecked: bool,
    file: File,
}

impl Input {
    /// Copies a scan's rows.
    ///
    /// # Errors
    ///
    /// Fails if the temporary folder has no room for them.
    pub fn of_scan(label: String, results: &Results) -> io::Result<Self> {
        let is_cox = results.provenance.field("model") == Some("cox");
        let largest = results.site_sets().iter().max_by_key(|it| it.people).filter(|_| !is_cox);
        let share = largest.and_then(|it| Some(f64::from(it.cases?) / f64::from(it.people)));
        let sample = Sample { case_shares: [share.unwrap_or(0.0); 2], unit_information: f64::NAN };
        Self::of_rows(
            label,
            sample,
            (0..results.list.len()).map(|at| InputRow::of(results.get(at))),
        )
    }

    pub(super) fn of_rows(
        label: String,
        sample: Sample,
        rows: impl Iterator<Item = InputRow>,
    ) -> io::Result<Self> {
        let (mut people, mut estimates) = (0.0_f64, 0);
        let write = || {
            let mut file = BufWriter::with_capacity(1 << 20, tempfile::tempfile()?);
            for row in rows {
                people = people.max(row.people);
                estimates += u64::from(row.effect().is_some());
                file.write_all(bytemuck::bytes_of(&row.to_stored()))?;
            }
            file.into_inner().map_err(io::Error::from)
        };
        let file = write().map_err(|error: io::Error| {
            let advice = "set TMPDIR to a folder with 64 bytes of room for each variant and input";
            io::Error::new(
                error.kind(),
                format!("cannot keep the rows of {label}: {error}; {advice}"),
            )
        })?;
        Ok(Self {
            label,
            people: (people > 0.0).then_some(people as u64),
            estimates,
            sample,
            is_unchecked: false,
            file,
        })
    }

    /// Returns the rows of consecutive variants.
    pub(super) fn read(&self, variants: Range<VariantIndex>) -> io::Result<Vec<InputRow>> {
        let mut stored = vec![StoredRow::default(); variants.len()];
        let offset = u64::from(variants.start) * size_of::<StoredRow>() as u64;
        self.file.read_exact_at(bytemuck::cast_slice_mut(&mut stored), offset)?;
        Ok(stored.into_iter().map(InputRow::from_stored).collect())
    }

    /// Returns one variant's row.
    pub(super) fn row(&self, variant: VariantIndex) -> io::Result<InputRow> {
        Ok(self.read(variant..variant + 1)?[0])
    }
}

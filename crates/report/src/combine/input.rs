//! Keeps one input's row for each listed variant in a temporary file.

use std::fs::File;
use std::io::{self, BufWriter, Write};
use std::ops::Range;
use std::os::unix::fs::FileExt;

use cofit_core::VariantIndex;

use super::Effect;
use crate::{Results, VariantStatus};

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
}

type StoredRow = [f64; 6];

impl InputRow {
    /// The row of a variant that is outside the input.
    pub const UNASKED: Self =
        Self::from_stored([-1.0, f64::NAN, f64::NAN, f64::NAN, f64::NAN, f64::NAN]);

    /// Returns the row of a variant with this status in a scan.
    pub fn of(status: VariantStatus) -> Self {
        let Some(site_set) = status.site_set() else { return Self::UNASKED };
        let frequency = status.calls().map_or(f64::NAN, |calls| calls.alt_frequency);
        let row = Self { people: site_set.people.into(), frequency, ..Self::UNASKED };
        status.estimate().map_or(row, |it| row.with_estimate(it))
    }

    /// Returns the row with this estimate.
    pub fn with_estimate(self, estimate: cofit_core::Estimate) -> Self {
        let cofit_core::Estimate { beta, se, chisq, log10p, .. } = estimate;
        Self { beta, se, chisq, log10p, ..self }
    }

    /// Returns the estimate, if there is one.
    pub fn effect(&self) -> Option<Effect> {
        (self.se > 0.0).then_some(Effect { beta: self.beta, se: self.se })
    }

    pub(super) fn is_asked(&self) -> bool {
        self.people.is_nan() || self.people >= 0.0
    }

    const fn from_stored([people, frequency, beta, se, chisq, log10p]: StoredRow) -> Self {
        Self { people, frequency, beta, se, chisq, log10p }
    }

    fn to_stored(self) -> StoredRow {
        [self.people, self.frequency, self.beta, self.se, self.chisq, self.log10p]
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
    file: File,
}

impl Input {
    /// Copies a scan's rows.
    ///
    /// # Errors
    ///
    /// Fails if the temporary folder has no room for them.
    pub fn of_scan(label: String, results: &Results) -> io::Result<Self> {
        Self::of_rows(label, (0..results.list.len()).map(|at| InputRow::of(results.get(at))))
    }

    pub(super) fn of_rows(label: String, rows: impl Iterator<Item = InputRow>) -> io::Result<Self> {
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
            let advice = "set TMPDIR to a folder with 48 bytes of room for each variant and input";
            io::Error::new(
                error.kind(),
                format!("cannot keep the rows of {label}: {error}; {advice}"),
            )
        })?;
        Ok(Self { label, people: (people > 0.0).then_some(people as u64), estimates, file })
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

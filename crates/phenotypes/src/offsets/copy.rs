//! A copy of one scan's offsets that can be stored, and that no later edit of their file changes.

use cofit_core::Analysis;
use cofit_core::format::Stored;
use serde::{Deserialize, Serialize};

use super::Offsets;
use crate::{PhenotypeTable, TableError};

/// The offsets of a site's genotyped people. They are participant records, so they must not leave it.
#[derive(Serialize, Deserialize)]
pub struct OffsetsCopy {
    samples: Vec<String>,
    offsets: Offsets,
}

impl Stored for OffsetsCopy {
    const NAME: &'static str = "a copy of a scan's offsets";
    const FORMAT: u8 = 1;
}

impl OffsetsCopy {
    /// Reads the offsets of `analysis` for all of the site's `samples`.
    ///
    /// # Errors
    ///
    /// Fails if the site has no sound file of them.
    pub fn of(
        table: &PhenotypeTable,
        samples: &[String],
        analysis: &Analysis,
    ) -> Result<Self, TableError> {
        Ok(Self {
            samples: samples.to_vec(),
            offsets: super::read(table, samples, analysis, true)?,
        })
    }

    /// Returns the offsets of `samples`, which are the site's, except that some ids may be hidden.
    pub(super) fn for_samples(&self, samples: &[String]) -> Offsets {
        let shown = |values: &[f64]| {
            let value =
                |(index, id)| values.get(index).filter(|_| self.samples.get(index) == Some(id));
            samples
                .iter()
                .enumerate()
                .map(value)
                .map(|it: Option<&f64>| it.copied().unwrap_or(f64::NAN))
                .collect()
        };
        let Offsets { by_chromosome, notices } = &self.offsets;
        let by_chromosome =
            by_chromosome.iter().map(|(&number, all)| (number, shown(all))).collect();
        Offsets { by_chromosome, notices: notices.clone() }
    }
}

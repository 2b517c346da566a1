//! Keeps what a site's checks found, for later scans and for its own report.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{fs, io};

use cofit_core::format::Stored;
use cofit_core::{Digest, SiteWarning, durable};
use serde::{Deserialize, Serialize};

use crate::{FrequencyPair, OwnEffect, Survey};

/// All that the checks have found about one set of genotypes. It must not leave the site.
#[derive(Default, Serialize, Deserialize)]
pub struct QualityFindings {
    /// The digest of those genotypes, and of where the chromosomes lie among them.
    pub genotypes: Digest,
    /// The counts of the genotypes.
    pub survey: Survey,
    /// The frequencies, as of the last scan of all autosomes.
    pub frequencies: Vec<FrequencyPair>,
    /// The warning about them, which later scans of a region get too.
    pub frequency_warning: Option<SiteWarning>,
    /// What the last scan of each trait found, by the trait's name.
    pub traits: BTreeMap<String, TraitFindings>,
}

/// What the checks found in one scan.
#[derive(Serialize, Deserialize)]
pub struct TraitFindings {
    /// The scan's id.
    pub scan: String,
    /// The site's slope on the strongest hits, if there were any.
    pub effect: Option<OwnEffect>,
    /// The warnings about the trait and the scan's other columns.
    pub warnings: Vec<SiteWarning>,
}

impl Stored for QualityFindings {
    const NAME: &'static str = "the findings of quality control";
    const FORMAT: u8 = 1;
}

impl QualityFindings {
    /// Reads the findings in a gateway's `state_dir`. Returns `None` if no scan has left any.
    ///
    /// # Errors
    ///
    /// Fails if the file is unreadable or damaged. The next scan replaces it.
    pub fn load(state_dir: &Path) -> io::Result<Option<Self>> {
        match fs::read(path(state_dir)) {
            Ok(bytes) => Self::from_stored(&bytes).map(Some).map_err(io::Error::other),
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Replaces the findings in a gateway's `state_dir`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn save(&self, state_dir: &Path) -> io::Result<()> {
        durable::write(&path(state_dir), &self.to_stored())
    }

    /// Returns the warnings about the genotypes, which concern every scan.
    pub fn genotype_warnings(&self) -> Vec<SiteWarning> {
        self.survey.warnings().into_iter().chain(self.frequency_warning.clone()).collect()
    }
}

fn path(state_dir: &Path) -> PathBuf {
    state_dir.join("quality")
}

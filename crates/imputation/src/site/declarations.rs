//! What a site declares about its array.

use std::path::Path;

use cofit_genotypes::{Declarations, HaplotypeFile, ImportTest, RefAllele, Sex, SexSource, Strand};
use serde::{Deserialize, Serialize};

use crate::Error;

/// An array's [`Declarations`], in a form that a gateway can send to its workers.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct ArrayDeclarations {
    reference: Option<RefAllele>,
    strand: Option<Strand>,
    /// Each sample's sex, if the site has named a table of them.
    pub(super) sexes: Option<Vec<Option<Sex>>>,
    /// Whether the site has declared that exactly those with a haploid call on X are male.
    pub(super) is_sex_by_ploidy: bool,
    pub(super) accept: Vec<ImportTest>,
}

impl ArrayDeclarations {
    /// Applies `declared` to the samples of the file `array`.
    ///
    /// # Errors
    ///
    /// Fails if the array's header or the table of sexes cannot be read.
    pub fn read(declared: &Declarations, array: &Path) -> Result<Self, Error> {
        let sexes = declared.sex_file().map(|table| HaplotypeFile::open(array)?.sexes_in(table));
        let Declarations { reference, strand, accept, .. } = declared.clone();
        let is_sex_by_ploidy = declared.sex == Some(SexSource::Ploidy);
        Ok(Self { reference, strand, sexes: sexes.transpose()?, is_sex_by_ploidy, accept })
    }

    /// Returns whether the site has given the sexes, or waived the test that needs them.
    pub(super) fn settles_sex(&self) -> bool {
        self.sexes.is_some() || self.is_sex_by_ploidy || self.accept.contains(&ImportTest::Ploidy)
    }

    /// Returns the declarations that concern alleles.
    pub(super) fn of_alleles(&self) -> Declarations {
        Declarations { reference: self.reference, strand: self.strand, ..Declarations::default() }
    }
}

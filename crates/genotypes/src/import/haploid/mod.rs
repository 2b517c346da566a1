//! Reads X, Y and MT, on which a dosage's meaning depends on the person's sex.
//!
//! Men are haploid on X and Y, and everybody is on MT. A haploid carrier's dosage is stored as 2.
//! People of unknown sex are missing on X and Y, as women are on Y. A survey of each file
//! runs the tests of ploidy and scale, and a [`HaploidReading`] then applies to each of its records.

mod survey;
mod tally;

use std::ops::Range;

pub(super) use survey::{HaploidFault, HaploidSurvey, ScaleEvidence, survey_files};

use super::matching::SourceRecord;
use crate::formats::{Cell, DosageField, Sex};
use crate::{
    ChromosomeKey, Declarations, Dosages, HaploidScale, ImportTest, MISSING, Omission, VariantList,
};

/// The parts of the genome that differ in who is haploid.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Region {
    Autosomes,
    Pseudoautosomal,
    /// The ends of X, which are pseudoautosomal in some builds, if the list does not give its own.
    EndsOfX,
    X,
    Y,
    Mitochondrion,
}

impl Region {
    /// Returns the region as which a record is read. plink2 writes men as haploid in the
    /// pseudoautosomal regions, unless it has been told to split those off.
    fn as_written(self, cells: &[Cell]) -> Self {
        let is_diploid_x = matches!(self, Self::Pseudoautosomal | Self::EndsOfX);
        if is_diploid_x && cells.iter().any(|cell| cell.ploidy == 1) { Self::X } else { self }
    }

    /// Returns the number of copies that a person has, or 0 if that is not known.
    fn ploidy_of(self, sex: Option<Sex>) -> u8 {
        match (self, sex) {
            (Self::Mitochondrion, _) | (Self::X | Self::Y, Some(Sex::Male)) => 1,
            (Self::X, None) | (Self::Y, _) => 0,
            _ => 2,
        }
    }
}

/// Says which region each variant of a list is in.
pub(super) struct Regions<'a> {
    list: &'a VariantList,
    x: Range<u32>,
    y: Range<u32>,
    mitochondrion: Range<u32>,
    /// What the ends of X count as. They are X itself if the list neither has nor names another part.
    ends_of_x: Region,
}

impl<'a> Regions<'a> {
    pub(super) fn new(list: &'a VariantList) -> Self {
        let chromosomes = list.chromosomes_by_key();
        let [x, y, mitochondrion] =
            [ChromosomeKey::X, ChromosomeKey::Y, ChromosomeKey::Mitochondrion]
                .map(|key| chromosomes.get(&key).cloned().unwrap_or_default());
        let has_parts = x.clone().any(|it| {
            list.is_pseudoautosomal_at(it) == Some(false)
                || crate::is_pseudoautosomal(list.get(it).chromosome)
        });
        let ends_of_x = if has_parts { Region::EndsOfX } else { Region::X };
        Self { list, x, y, mitochondrion, ends_of_x }
    }

    /// Returns the region by whose rules a record is read.
    pub(super) fn of(&self, &SourceRecord { variant, is_diploid, .. }: &SourceRecord) -> Region {
        if is_diploid { Region::Autosomes } else { self.at(variant) }
    }

    pub(super) fn is_on_x(&self, variant: u32) -> bool {
        self.x.contains(&variant)
    }

    /// Returns the region of a listed variant.
    pub(super) fn at(&self, variant: u32) -> Region {
        match variant {
            _ if self.y.contains(&variant) => Region::Y,
            _ if self.mitochondrion.contains(&variant) => Region::Mitochondrion,
            _ if !self.x.contains(&variant) => Region::Autosomes,
            _ => match self.list.is_pseudoautosomal_at(variant) {
                Some(true) => Region::Pseudoautosomal,
                Some(false) => Region::X,
                None => self.ends_of_x,
            },
        }
    }
}

/// The rules by which one file's records outside the autosomes are read.
pub(super) struct HaploidReading {
    declared: Declarations,
    /// Each person's sex, in the file's order.
    sexes: Vec<Option<Sex>>,
    /// The people who are missing on X, and those who are on Y.
    missing: [Vec<usize>; 2],
    /// The few people whose dosages in a region seem halved, and who are missing there.
    halved: Vec<(Region, usize)>,
    /// Whether the file has haploid calls in records with DS.
    has_haploid_calls: bool,
    /// Whether the file failed a test of ploidy or scale.
    is_stopped: bool,
}

impl HaploidReading {
    fn new(declared: &Declarations, sexes: Vec<Option<Sex>>) -> Self {
        let missing = [Region::X, Region::Y].map(|region| {
            (0..sexes.len()).filter(|&it| region.ploidy_of(sexes[it]) == 0).collect()
        });
        Self {
            declared: declared.clone(),
            sexes,
            missing,
            halved: Vec::new(),
            has_haploid_calls: false,
            is_stopped: false,
        }
    }

    /// Puts a record's dosages on the scale from 0 to 2, and marks its haploid people's cells.
    ///
    /// # Errors
    ///
    /// Says why the record must be set aside. The survey reads only some records, so the rules
    /// that it checked for the whole file are applied here to each.
    pub(super) fn apply(
        &self,
        region: Region,
        dosages: &mut Dosages,
        cells: &mut [Cell],
    ) -> Result<(), Omission> {
        let region = region.as_written(cells);
        if region.ploidy_of(Some(Sex::Male)) == 2 {
            return self.check_diploid(region, cells);
        } else if self.is_stopped {
            return Err(Omission::DoubtfulPloidy);
        }
        let missing = match region {
            Region::X => &self.missing[0][..],
            Region::Y => &self.missing[1],
            _ => &[],
        };
        let halved = self.halved.iter().filter(|it| it.0 == region).map(|(_, person)| person);
        let missing = missing.iter().chain(halved);
        let values = match dosages {
            Dosages::Float(values) => values,
            Dosages::Dense { codes, .. } => {
                missing.for_each(|&person| codes[person] = MISSING);
                return Ok(());
            }
            Dosages::Sparse { .. } => unreachable!("readers give one value per sample"),
        };
        missing.for_each(|&person| values[person] = f64::NAN);
        for ((value, cell), &sex) in values.iter_mut().zip(cells).zip(&self.sexes) {
            let ploidy = region.ploidy_of(sex);
            if ploidy == 1 || ploidy == 2 && cell.ploidy == 1 {
                self.require(ImportTest::Ploidy, ploidy == 1)?;
                *value *= self.factor_of_haploid(cell)?;
                cell.ploidy = 1;
                if *value > 2.0 {
                    return Err(Omission::DoubtfulPloidy);
                }
            }
        }
        Ok(())
    }

    /// Returns the factor that puts a haploid person's value on the scale from 0 to 2.
    fn factor_of_haploid(&self, cell: &Cell) -> Result<f64, Omission> {
        match (cell.field, cell.ploidy, self.declared.haploid_ds) {
            (DosageField::Gp, 1, _) => self.require(ImportTest::HaploidGp, false).map(|()| 1.0),
            // Where the site accepts calls of both ploidies, a diploid one has a diploid DS.
            (DosageField::Ds, 2, _) if self.has_haploid_calls => {
                self.require(ImportTest::Ploidy, false).map(|()| 1.0)
            }
            (DosageField::Ds, _, Some(HaploidScale::ZeroToOne)) | (DosageField::Ds, 1, None) => {
                Ok(2.0)
            }
            (DosageField::Ds, _, None) => Err(Omission::UndeclaredScale),
            _ => Ok(1.0),
        }
    }

    /// Checks that no man's DS may be on the haploid scale in a record near the ends of X.
    fn check_diploid(&self, region: Region, cells: &[Cell]) -> Result<(), Omission> {
        let people = cells.iter().zip(&self.sexes);
        let mut men = people.filter(|(_, sex)| **sex != Some(Sex::Female)).map(|(cell, _)| cell);
        // A diploid call shows the region only in a file that has haploid calls elsewhere.
        let is_diploid = region == Region::Pseudoautosomal
            || self.has_haploid_calls && men.clone().any(|it| it.ploidy == 2);
        let may_be_haploid = |cell: &Cell| {
            cell.field == DosageField::Ds && (!is_diploid || cell.ploidy == 0 && cell.is_lone_dot)
        };
        if self.declared.haploid_ds != Some(HaploidScale::ZeroToTwo) && men.any(may_be_haploid) {
            return Err(Omission::UndeclaredScale);
        }
        Ok(())
    }

    fn require(&self, test: ImportTest, passes: bool) -> Result<(), Omission> {
        if passes || self.declared.accepts(test) { Ok(()) } else { Err(Omission::DoubtfulPloidy) }
    }
}

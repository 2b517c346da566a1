//! Counts each person's ploidies and dosages in evenly spaced records of X, Y and MT.

use std::ops::RangeInclusive;

use rayon::prelude::*;

use super::{Region, Regions};
use crate::formats::{Cell, DosageField, OddRecord};
use crate::import::matching::SourceRecord;
use crate::{Declarations, Dosages, GenotypeFile, HaploidScale, InputError};

/// The number of a file's records that are read in each region. Most variants may be rare, and only
/// common ones show the scale.
const MAX_SURVEYED_RECORDS: usize = 2000;
/// The same for the ends of X, which only show whether the file has men as haploid there.
const MAX_SURVEYED_AT_ENDS: usize = 100;
/// The number of records that one task reads.
const TASK_RECORDS: usize = 100;
/// The dosages of a haploid carrier who was halved. A sound one has them only at even odds.
const NEAR_ONE: RangeInclusive<f64> = 0.98..=1.02;
/// A dosage above this is not halved. plink2 writes uncertain haploid dosages of up to 1.5 beside
/// others that go up to 1.
const MAX_HALVED_DOSAGE: f64 = 1.5;

/// The regions in which somebody is haploid.
pub(super) const REGIONS: [Region; 3] = [Region::X, Region::Y, Region::Mitochondrion];

/// What the surveyed records of one region show about one person.
#[derive(Clone, Copy, Default)]
pub(super) struct PersonTally {
    /// Whether there is a dosage that shows no ploidy, a haploid one, and a diploid one.
    pub has_ploidy: [bool; 3],
    /// The same for dosages from DS.
    pub has_ds: [bool; 3],
    /// Whether there is a haploid call in a record with DS.
    pub is_haploid_beside_ds: bool,
    pub has_haploid_gp: bool,
    pub has_homozygous_call: bool,
    pub has_lone_dot: bool,
    /// Whether there is a DS above 1 beside a diploid call, and whether beside anything else.
    pub has_ds_above_one: [bool; 2],
    /// The number of dosages near 1, above those, and above [`MAX_HALVED_DOSAGE`]. Dosages that
    /// their field or the declarations double do not count.
    pub near_one: u16,
    /// These two count the file's ALT and the list's, since the alleles may have been exchanged
    /// before or after the dosages were halved.
    pub above_one: [u16; 2],
    pub high: [u16; 2],
}

impl PersonTally {
    fn add(
        &mut self,
        values: [f64; 2],
        cell: Cell,
        record_has_ds: bool,
        scale: Option<HaploidScale>,
    ) {
        let value = values[0];
        let (ploidy, is_ds) = (usize::from(cell.ploidy), cell.field == DosageField::Ds);
        self.has_ploidy[ploidy] = true;
        self.has_ds[ploidy] |= is_ds;
        self.is_haploid_beside_ds |= record_has_ds && ploidy == 1;
        self.has_homozygous_call |= matches!(cell.call, Some(0 | 2));
        self.has_lone_dot |= is_ds && cell.is_lone_dot;
        self.has_haploid_gp |= cell.field == DosageField::Gp && ploidy == 1;
        self.has_ds_above_one[usize::from(ploidy != 2)] |= is_ds && value > 1.0;
        let is_doubled = match scale.filter(|_| is_ds) {
            Some(scale) => scale == HaploidScale::ZeroToOne,
            None => ploidy == 1 && !is_ds,
        };
        if !is_doubled {
            self.near_one += u16::from(NEAR_ONE.contains(&value));
            for (order, value) in values.into_iter().enumerate() {
                self.above_one[order] += u16::from(value > *NEAR_ONE.end());
                self.high[order] += u16::from(value > MAX_HALVED_DOSAGE);
            }
        }
    }

    fn merge(&mut self, other: Self) {
        fn either<const N: usize>(ours: &mut [bool; N], theirs: [bool; N]) {
            ours.iter_mut().zip(theirs).for_each(|(ours, theirs)| *ours |= theirs);
        }
        either(&mut self.has_ploidy, other.has_ploidy);
        either(&mut self.has_ds, other.has_ds);
        either(&mut self.has_ds_above_one, other.has_ds_above_one);
        self.is_haploid_beside_ds |= other.is_haploid_beside_ds;
        self.has_homozygous_call |= other.has_homozygous_call;
        self.has_lone_dot |= other.has_lone_dot;
        self.has_haploid_gp |= other.has_haploid_gp;
        self.near_one += other.near_one;
        for order in 0..2 {
            self.above_one[order] += other.above_one[order];
            self.high[order] += other.high[order];
        }
    }
}

/// Each person's tally in each of [`REGIONS`]. It is empty where the file has no record.
pub(super) type Tallies = [Vec<PersonTally>; 3];

/// Tallies a sample of a file's `sources` in each of [`REGIONS`].
pub(super) fn tally_file(
    file: &GenotypeFile,
    declared: &Declarations,
    sources: &[SourceRecord],
    regions: &Regions,
) -> Result<Tallies, InputError> {
    let sample = |wanted: &[Region], most: usize| {
        let all = Vec::from_iter(sources.iter().filter(|it| wanted.contains(&regions.of(it))));
        let step = all.len().div_ceil(most).max(1);
        all.into_iter().step_by(step)
    };
    let tally = |region: Region| {
        let mut records = Vec::from_iter(sample(&[region], MAX_SURVEYED_RECORDS));
        if region == Region::X {
            records
                .extend(sample(&[Region::Pseudoautosomal, Region::EndsOfX], MAX_SURVEYED_AT_ENDS));
        }
        let parts = records.par_chunks(TASK_RECORDS).map(|records| {
            let (mut reader, mut dosages) = (file.reader(), Dosages::default());
            let (mut people, mut values) = (Vec::new(), Vec::new());
            for record in records {
                let odd = reader.read(record.at, &mut dosages)?;
                let cells = reader.cells();
                if odd == Some(OddRecord::NoGenotypes)
                    || regions.of(record).as_written(cells) != region
                {
                    continue;
                }
                let has_ds = cells.iter().any(|cell| cell.field == DosageField::Ds);
                dosages.to_f64(&mut values);
                people.resize(values.len(), PersonTally::default());
                for (person, &value) in values.iter().enumerate().filter(|it| !it.1.is_nan()) {
                    let cell =
                        cells.get(person).copied().unwrap_or(Cell { ploidy: 2, ..Cell::default() });
                    let as_listed = if record.swapped { 2.0 - value } else { value };
                    people[person].add([value, as_listed], cell, has_ds, declared.haploid_ds);
                }
            }
            Ok(people)
        });
        parts.try_reduce(Vec::new, |mut all, part| {
            all.resize(all.len().max(part.len()), PersonTally::default());
            all.iter_mut().zip(part).for_each(|(ours, theirs)| ours.merge(theirs));
            Ok(all)
        })
    };
    let [x, y, mitochondrion] = REGIONS.map(tally);
    Ok([x?, y?, mitochondrion?])
}

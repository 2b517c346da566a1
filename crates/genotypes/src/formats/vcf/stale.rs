//! Finds dosages that were left as they were when a tool changed a record's alleles and calls,
//! and empty ones that it turned into 0.
//!
//! `journal/bugs/stale-dosages-after-bcftools.md` says what the thresholds were tried on.

use super::VcfReader;
use super::fields::SampleFields;
use super::header::VcfHeader;
use crate::InputError;
use crate::error::ParseError;
use crate::formats::Locator;

/// For a whole record: how far a dosage must be from its homozygous call, and how many such it takes.
/// A best guess between two alleles is at most 1 away, so the second pair holds only for one ALT.
const OPPOSITE: [(f64, usize); 2] = [(1.5, 3), (1.0, 10)];
/// The same for a batch within a record. plink2 leaves less certain dosages without a call, which may be
/// filled in later.
const CERTAINLY_OPPOSITE: (f64, usize) = (1.91, 5);
/// A whole record is turned round if opposite calls are this many times those that fit. A batch is if
/// certainly opposite calls are more than one for this many that fit.
const MIN_RATIO: usize = 10;
/// A dosage this far from its call in either order of the alleles suggests that the call has another source.
const UNRELATED: f64 = 0.75;

/// Compares one record's calls with their dosages.
#[derive(Default)]
pub(super) struct CallAgreement {
    /// The homozygous and haploid calls whose dosage is on their own side.
    fitting: usize,
    opposite: [usize; 2],
    /// Only diploid calls count, since a haploid one that an imputation missed always looks opposite.
    certainly_opposite: usize,
    unrelated: usize,
    /// Whether any call has the ALT allele. If none has, they may all have been overwritten.
    has_carrier: bool,
    has_call: bool,
    /// Whether a DS of exactly 0 stands beside a call that has the ALT allele.
    has_carrier_at_0: bool,
    /// Whether one stands beside no call.
    has_uncalled_0: bool,
}

impl CallAgreement {
    /// Counts a sample, whose `dosage` is on the diploid scale.
    #[inline]
    pub(super) fn add(&mut self, fields: &SampleFields, dosage: f64) {
        self.has_call |= fields.gt.is_called();
        if fields.ds == Some(0.0) {
            self.has_carrier_at_0 |= fields.gt.is_called() && fields.gt.copies > 0;
            self.has_uncalled_0 |= !fields.gt.is_called();
        }
        let (Some(_), Some(copies)) = stated(fields) else { return };
        self.has_carrier |= copies > 0;
        if copies == 0 || copies == fields.gt.ploidy {
            let distance = if copies == 0 { dosage } else { 2.0 - dosage };
            self.fitting += usize::from(distance <= 1.0);
            for (count, (least, _)) in self.opposite.iter_mut().zip(OPPOSITE) {
                *count += usize::from(distance > least);
            }
            self.certainly_opposite +=
                usize::from(fields.gt.ploidy == 2 && distance > CERTAINLY_OPPOSITE.0);
            self.unrelated += usize::from(distance.min(2.0 - distance) > UNRELATED);
        } else {
            self.unrelated += usize::from((dosage - 1.0).abs() > UNRELATED);
        }
    }

    /// Returns whether a DS is 0 where plink2 would have left it empty, which bcftools reads as 0 in a VCF.
    ///
    /// plink2 calls every dosage of 0 as REF. After a merge or a join, a 0 without a call may be sound.
    pub(super) fn has_false_zeros(&self, header: &VcfHeader) -> bool {
        header.names_plink2 && self.has_carrier_at_0
            || header.is_from_plink2
                && !header.has_joined_records
                && self.has_uncalled_0
                && self.has_call
    }

    /// Returns whether the calls count one allele and the dosages the other, for everybody or for a batch.
    pub(super) fn is_turned_round(&self, at: Locator) -> bool {
        let Self { fitting, opposite, certainly_opposite: certain, unrelated, has_carrier, .. } =
            *self;
        let is_whole = |(count, (_, least))| count >= least && count > MIN_RATIO * fitting;
        let tiers = if at.alternates > 1 { 1 } else { OPPOSITE.len() };
        opposite.into_iter().zip(OPPOSITE).take(tiers).any(is_whole)
            || (has_carrier
                && certain >= CERTAINLY_OPPOSITE.1
                && certain > unrelated
                && MIN_RATIO * certain > fitting)
    }
}

/// Returns a sample's DS, or else what its HDS or GP gives, and the copies in its call.
#[inline]
fn stated(fields: &SampleFields) -> (Option<f64>, Option<u32>) {
    let dosage = fields.ds.or(fields.expected.map(|expected| expected.copies));
    (dosage, fields.gt.is_called().then_some(fields.gt.copies))
}

impl VcfReader<'_> {
    /// Returns whether one of the `others` has all the dosages of the record `at`, beside other calls.
    pub(super) fn has_twin(&mut self, at: Locator, others: &[Locator]) -> Result<bool, InputError> {
        let (mut own, mut has_ds) = (Vec::new(), false);
        self.for_each_sample(at, |_, fields| {
            own.push(stated(fields));
            has_ds |= fields.ds.is_some();
            Ok(())
        })?;
        // A split does not copy a DS that has a value for each allele. Two such values may still be equal.
        let is_own = has_ds && self.file.header.has_ds_per_allele;
        if is_own || !own.iter().any(|(dosage, _)| *dosage > Some(0.0)) {
            return Ok(false);
        }
        for &other in others.iter().filter(|other| other.number != at.number) {
            self.load(other).map_err(|problem| self.file.locate(problem, other.number))?;
            let mut calls_differ = false;
            // The first other dosage ends the comparison. So does a malformed one, which may be unlisted.
            let compared = self.for_each_sample(other, |sample, fields| {
                let ((ours, our_call), (theirs, their_call)) = (own[sample], stated(fields));
                calls_differ |=
                    ours.is_some() && our_call.zip(their_call).is_some_and(|(a, b)| a != b);
                if ours == theirs { Ok(()) } else { Err(ParseError(String::new())) }
            });
            if compared.is_ok() && calls_differ {
                return Ok(true);
            }
        }
        Ok(false)
    }
}

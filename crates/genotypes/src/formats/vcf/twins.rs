//! Finds records that were split from one, and each got a copy of its dosages.

use super::VcfReader;
use super::fields::SampleFields;
use crate::InputError;
use crate::error::ParseError;
use crate::formats::{DosageField, Locator, Twin};

/// Two rare alleles can have equal dosages up to this by chance.
const MAX_CHANCE_DOSAGE: f64 = 0.5;

/// Returns a sample's dosage as it is written, and the copies in its call.
fn stated(fields: &SampleFields) -> (Option<f64>, Option<u32>) {
    (fields.dosage.map(|dosage| dosage.copies), fields.gt.is_called().then_some(fields.gt.copies))
}

impl VcfReader<'_> {
    /// Does what [`DosageReader::twins`](crate::formats::DosageReader::twins) describes.
    pub(super) fn find_twins(
        &mut self,
        at: Locator,
        others: &[Locator],
    ) -> Result<Vec<(usize, Twin)>, InputError> {
        let mut own = Vec::new();
        let field = self.for_each_sample(at, |_, fields| {
            own.push(stated(fields));
            Ok(())
        })?;
        // A split does not copy a DS that has a value for each allele. Two such values may still be equal.
        let is_own = field == Some(DosageField::Ds) && self.file.header.steps.has_ds_per_allele;
        if is_own || !own.iter().any(|(dosage, _)| *dosage > Some(0.0)) {
            return Ok(Vec::new());
        }
        let is_uncalled = own.iter().all(|(_, call)| call.is_none())
            && own.iter().any(|(dosage, _)| *dosage > Some(MAX_CHANCE_DOSAGE));
        let mut twins = Vec::new();
        for (index, &other) in others.iter().enumerate().filter(|it| it.1.number != at.number) {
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
                twins.push((index, Twin::OtherCalls));
            } else if compared.is_ok() && is_uncalled {
                twins.push((index, Twin::Uncalled));
            }
        }
        Ok(twins)
    }
}

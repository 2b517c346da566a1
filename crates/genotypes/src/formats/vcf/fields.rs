//! Turns one sample's GT, DS, HDS and GP fields into a dosage, for text and binary records alike.

use std::ops::RangeInclusive;

use crate::error::ParseError;
use crate::formats::Locator;

/// The amount by which a sample's GP values may miss a sum of 1, since writers round them.
const MAX_GP_ROUNDING: f64 = 0.1;
/// The probability of other alleles above which a call is contradicted. No writer calls such a one.
const MIN_CONTRADICTION: f64 = 0.75;
/// The amount by which the sum of HDS may miss DS. It allows for three values with two decimals.
const MAX_HDS_ROUNDING: f64 = 0.02;
/// The DS of a haploid sample that plink2 may call `0/1`. It then writes DS on the diploid scale.
pub(super) const HETEROZYGOUS_DS: RangeInclusive<f64> = 0.5..=1.5;

/// A summary of one sample's GT field with respect to one ALT allele.
#[derive(Default)]
pub(super) struct GtField {
    pub ploidy: u32,
    /// The number of the call's alleles that are that ALT allele.
    pub copies: u32,
    pub has_missing_allele: bool,
    pub is_phased: bool,
    /// Whether the call's last allele is that ALT allele.
    pub ends_in_copy: bool,
}

impl GtField {
    pub(super) fn push(&mut self, allele: Option<u32>, at: Locator) -> Result<(), ParseError> {
        if allele > Some(at.alternates.into()) {
            return Err(ParseError("GT names an allele that ALT lacks; fix the record".into()));
        }
        self.ploidy += 1;
        self.ends_in_copy = allele == Some(at.allele.into());
        self.copies += u32::from(self.ends_in_copy);
        self.has_missing_allele |= allele.is_none();
        Ok(())
    }

    /// Returns whether there is a GT, and all its alleles are known.
    pub(super) fn is_called(&self) -> bool {
        self.ploidy > 0 && !self.has_missing_allele
    }
}

/// An expected number of copies of the ALT allele, from a field whose length shows the ploidy.
#[derive(Clone, Copy)]
pub(super) struct ExpectedCopies {
    pub copies: f64,
    ploidy: u32,
    /// Whether it was read as haploid from a GP that is as long as a diploid one of fewer alleles.
    may_be_diploid: bool,
    /// Whether it was read from a GP with one value for each allele.
    is_haploid_gp: bool,
}

impl ExpectedCopies {
    /// Sums an HDS field, which has the dosage of each haplotype. Returns `None` if it is missing.
    pub(super) fn of_hds(values: &[Option<f64>], at: Locator) -> Result<Option<Self>, ParseError> {
        let (copies, ploidy) = match *values {
            [] | [None, ..] => return Ok(None),
            _ if at.alternates > 1 => {
                return Err(ParseError(
                    "HDS has no agreed order for several ALT alleles; add DS, or import the records \
                     as they were before they were joined, since splitting only copies HDS"
                        .into(),
                ));
            }
            [Some(one)] | [Some(one), None] => (one, 1),
            _ => (values.iter().flatten().sum(), values.len() as u32),
        };
        if !values.iter().flatten().all(|value| (0.0..=1.0).contains(value)) {
            return Err(ParseError("HDS is not between 0 and 1; fix it".into()));
        }
        Ok(Some(Self::rounded(copies, ploidy)))
    }

    /// Sums a GP field, which has the probability of each genotype in the order 0/0, 0/1, 1/1, 0/2
    /// and so on, or of each allele if the sample is haploid. All zeros mean a missing value.
    pub(super) fn of_gp(values: &[Option<f64>], at: Locator) -> Result<Option<Self>, ParseError> {
        let values = &values[..values.iter().take_while(|value| value.is_some()).count()];
        let total: f64 = values.iter().flatten().sum();
        if total == 0.0 {
            return Ok(None);
        } else if (total - 1.0).abs() > MAX_GP_ROUNDING || values.iter().any(|&p| p < Some(0.0)) {
            return Err(ParseError(
                "GP does not hold probabilities that add up to 1; add DS, or remove GP".into(),
            ));
        }
        let (alleles, wanted) = (usize::from(at.alternates) + 1, usize::from(at.allele));
        if values.len() == alleles {
            let may_be_diploid = (2..alleles).any(|fewer| fewer * (fewer + 1) / 2 == alleles);
            let haploid =
                |copies| Self { may_be_diploid, is_haploid_gp: true, ..Self::rounded(copies, 1) };
            return Ok(values[wanted].map(haploid));
        } else if values.len() > alleles * (alleles + 1) / 2 {
            return Ok(Some(Self::rounded(0.0, 3)));
        } else if values.len() < alleles * (alleles + 1) / 2 {
            return Err(ParseError("GP does not have one value per genotype; fix it".into()));
        }
        let genotypes = (0..alleles).flat_map(|high| (0..=high).map(move |low| (low, high)));
        let copies_in = |(low, high)| f64::from(u8::from(low == wanted) + u8::from(high == wanted));
        let terms = genotypes.zip(values.iter().flatten()).map(|(pair, p)| copies_in(pair) * p);
        Ok(Some(Self::rounded(terms.sum(), 2)))
    }

    /// Rounds a sum to nine decimals. A sum of short decimals is then one again, and so is stored
    /// as compactly as a DS.
    fn rounded(copies: f64, ploidy: u32) -> Self {
        let copies = ((copies * 1e9).round() / 1e9).min(ploidy.into()) + 0.0;
        Self { copies, ploidy, may_be_diploid: false, is_haploid_gp: false }
    }
}

/// Collects one sample's DS field, which has a value for each ALT allele.
#[derive(Default)]
pub(super) struct DsField {
    wanted: Option<f64>,
    count: usize,
    has_value: bool,
}

impl DsField {
    #[inline]
    pub(super) fn push(&mut self, value: Option<f64>, at: Locator) {
        self.count += 1;
        self.has_value |= value.is_some();
        if self.count == usize::from(at.allele) {
            self.wanted = value;
        }
    }

    #[inline]
    pub(super) fn dosage(self, at: Locator) -> Result<Option<f64>, ParseError> {
        if self.has_value && self.count != usize::from(at.alternates) {
            return Err(ParseError(
                "DS does not have one value per ALT allele; import the records as they were before \
                 they were joined, or merge batches with `bcftools merge -m none`. Do not split the \
                 record, which would give each allele the same DS"
                    .into(),
            ));
        }
        Ok(self.wanted)
    }
}

/// What one sample's column says about one ALT allele.
#[derive(Default)]
pub(super) struct SampleFields {
    pub gt: GtField,
    pub ds: Option<f64>,
    /// The sum of HDS, or else of GP.
    pub expected: Option<ExpectedCopies>,
    /// Whether there is an HDS that disagrees with DS.
    pub has_wrong_hds: bool,
}

impl SampleFields {
    /// Returns whether HDS and GP can be skipped, because DS gives the dosage and GT its scale.
    #[inline]
    pub(super) fn is_settled(&self) -> bool {
        self.ds.is_some() && self.gt.is_called()
    }

    /// Returns whether there is neither a DS nor a call. In a file from plink2, any HDS is then
    /// another sample's.
    #[inline]
    pub(super) fn is_blank(&self) -> bool {
        self.ds.is_none() && !self.gt.is_called()
    }

    /// Takes the sum of HDS or GP. Beside a DS it only shows the ploidy, so it may be malformed.
    pub(super) fn set_expected(
        &mut self,
        sum: Result<Option<ExpectedCopies>, ParseError>,
    ) -> Result<(), ParseError> {
        self.expected = if self.ds.is_some() { sum.unwrap_or(None) } else { sum? };
        Ok(())
    }

    /// Takes the sum of HDS. Beside a DS it shows the ploidy only if the two agree, since plink2
    /// 2.00a3 writes other samples' HDS into a BCF.
    pub(super) fn set_hds(
        &mut self,
        sum: Result<Option<ExpectedCopies>, ParseError>,
    ) -> Result<(), ParseError> {
        self.set_expected(sum)?;
        if let (Some(ds), Some(hds)) = (self.ds, self.expected) {
            let is_ds = |copies: f64| (copies - ds).abs() <= MAX_HDS_ROUNDING;
            if hds.ploidy == 1 && HETEROZYGOUS_DS.contains(&ds) && is_ds(2.0 * hds.copies) {
                self.expected = Some(ExpectedCopies::rounded(ds, 2));
            } else if hds.ploidy <= 2 && !is_ds(hds.copies) {
                (self.expected, self.has_wrong_hds) = (None, true);
            }
        }
        Ok(())
    }

    /// Returns the ploidy that the dosage is counted in, if the fields show it. A GT of `.` does
    /// not: some writers use it for haploid samples only, and others for all.
    #[inline]
    pub(super) fn ploidy(&self) -> Option<u32> {
        match self.expected {
            Some(expected) if !self.is_settled() => Some(expected.ploidy),
            _ => (self.gt.is_called() || self.gt.ploidy > 2).then_some(self.gt.ploidy),
        }
    }

    /// Returns whether GP or HDS all but rules out a haploid call, if the sample has both and no DS.
    pub(super) fn contradicts_haploid_call(&self) -> Option<bool> {
        let expected =
            self.expected.filter(|expected| expected.ploidy == 1 && self.ds.is_none())?;
        (self.gt.ploidy == 1 && self.gt.is_called())
            .then(|| (expected.copies - f64::from(self.gt.copies)).abs() > MIN_CONTRADICTION)
    }

    /// Returns whether the dosage depends on the order of a haploid GP, and no call confirms that order.
    #[inline]
    pub(super) fn has_unconfirmed_gp(&self) -> bool {
        self.expected.is_some_and(|expected| expected.is_haploid_gp && expected.copies != 0.5)
            && self.ds.is_none()
            && self.contradicts_haploid_call() != Some(false)
    }

    /// Fails if GP has one value for each allele, but the sample is diploid. Three values are then
    /// those of one ALT allele, which were kept when records were joined.
    #[inline]
    pub(super) fn check_gp_length(&self, is_autosome: bool) -> Result<(), ParseError> {
        if self.expected.is_some_and(|expected| expected.may_be_diploid)
            && (self.gt.ploidy == 2 || is_autosome && !self.gt.is_called())
        {
            return Err(ParseError(
                "GP has too few values for a diploid sample and these ALT alleles; import the \
                 records as they were before they were joined, or remove GP"
                    .into(),
            ));
        }
        Ok(())
    }

    /// Returns the dosage, from DS, else HDS, else GP, else GT, and doubled if it is haploid.
    #[inline]
    pub(super) fn dosage(&self) -> Result<f64, ParseError> {
        let scale = if self.ploidy() == Some(1) { 2.0 } else { 1.0 };
        match (self.ds, self.expected) {
            // Adding zero turns -0 into 0.
            (Some(value), _) if (0.0..=2.0).contains(&(scale * value)) => Ok(scale * value + 0.0),
            (Some(_), _) => {
                Err(ParseError("DS is not between 0 and 2 (or 1, if GT is haploid); fix it".into()))
            }
            (None, Some(expected)) => Ok(scale * expected.copies),
            (None, None) if self.gt.is_called() => Ok(scale * f64::from(self.gt.copies)),
            (None, None) => Ok(f64::NAN),
        }
    }
}

//! Collects a record's dosages, and remembers what recurring bytes have meant (memoisation).
//!
//! A file has only a few thousand different pairs of a GT and a DS. Looking a pair up is several times quicker
//! than parsing it, and leaves all rules in the one parser.

use super::fields::SampleFields;
use crate::error::ParseError;
use crate::formats::{Cell, DosageField, Locator};

/// The most pairs that are remembered. Three decimals give 2,001 dosages, and few have more than two calls.
const MAX_KNOWN_PAIRS: usize = 1 << 13;

/// The bytes of one sample's GT and of its DS, in a form that differs whenever they do. It is never all zeros.
pub(super) type PairKey = [u64; 2];

/// Takes the samples of one record in turn.
pub(super) trait SampleVisitor {
    /// Takes a sample by its `key` alone, and returns whether it could.
    fn recall(&mut self, _sample: usize, _key: PairKey) -> bool {
        false
    }

    /// Takes a sample's parsed `fields`. It has a `key` if those may follow from that alone.
    fn visit(
        &mut self,
        sample: usize,
        fields: &SampleFields,
        key: Option<PairKey>,
    ) -> Result<(), ParseError>;
}

impl<F: FnMut(usize, &SampleFields) -> Result<(), ParseError>> SampleVisitor for F {
    fn visit(
        &mut self,
        sample: usize,
        fields: &SampleFields,
        _: Option<PairKey>,
    ) -> Result<(), ParseError> {
        self(sample, fields)
    }
}

/// Returns whether the samples of a record have keys. Its dosages come from `field`, and `has_depth` says
/// whether it has a DP, which counts for a sample that has no dosage.
pub(super) fn has_keys(at: Locator, field: Option<DosageField>, has_depth: bool) -> bool {
    (at.allele, at.alternates) == (1, 1)
        && (field == Some(DosageField::Ds) || field == Some(DosageField::Other) && !has_depth)
}

/// The dosages and cells of the last record, and the pairs that are known from one file.
#[derive(Default)]
pub(super) struct SampleValues {
    pub values: Vec<f64>,
    pub cells: Vec<Cell>,
    /// Whether some sample of the record has more than two alleles.
    pub is_polyploid: bool,
    /// A direct-mapped cache, whose length is a power of two.
    known: Vec<(PairKey, f64, Cell)>,
}

impl SampleValues {
    /// Prepares for a record of so many `samples`, whose dosages go to `values`.
    pub(super) fn start(&mut self, values: Vec<f64>, samples: usize) {
        (self.values, self.is_polyploid) = (values, false);
        self.values.resize(samples, 0.0);
        self.cells.resize(samples, Cell::default());
        self.known
            .resize((4 * samples).next_power_of_two().min(MAX_KNOWN_PAIRS), Default::default());
    }

    /// Returns a key's place in the cache, by Fibonacci hashing.
    #[inline(always)]
    fn place(&self, [call, dosage]: PairKey) -> usize {
        let hash = (call.rotate_left(29) ^ dosage).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (hash >> (u64::BITS - MAX_KNOWN_PAIRS.ilog2())) as usize & (self.known.len() - 1)
    }
}

impl SampleVisitor for SampleValues {
    #[inline(always)]
    fn recall(&mut self, sample: usize, key: PairKey) -> bool {
        let (known, value, cell) = self.known[self.place(key)];
        (self.values[sample], self.cells[sample]) = (value, cell);
        known == key
    }

    #[inline]
    fn visit(
        &mut self,
        sample: usize,
        fields: &SampleFields,
        key: Option<PairKey>,
    ) -> Result<(), ParseError> {
        let (mut value, mut cell) = fields.read()?;
        if cell.ploidy > 2 {
            (self.is_polyploid, value, cell) = (true, f64::NAN, Cell::default());
        } else if let Some(key) = key.filter(|key| fields.dosage.is_some() || key[1] == 0) {
            // A sample whose DS is missing depends on its other fields.
            let place = self.place(key);
            self.known[place] = (key, value, cell);
        }
        (self.values[sample], self.cells[sample]) = (value, cell);
        Ok(())
    }
}

//! Merges the records that a site has of one variant, and counts how often they differ.

/// Two dosages of one person differ if they are further apart than this.
const MAX_DIFFERENCE: f64 = 0.5;
/// The number of comparisons with ALT below which duplicates are not judged.
const MIN_COMPARISONS: u32 = 20;
/// The share of those, in percent, that may differ. Two probes for one SNP agree far better, and
/// two different variants or people hardly at all. The value was not tuned.
const MAX_DISCORDANT_PERCENT: u64 = 25;

/// Counts the comparisons in which either record has ALT, and those of them that differ.
#[derive(Clone, Copy, Default)]
pub(super) struct Concordance {
    compared: u32,
    differing: u32,
}

impl Concordance {
    pub(super) fn add(&mut self, differs: bool) {
        self.compared += 1;
        self.differing += u32::from(differs);
    }

    /// Returns whether the test `duplicates` fails.
    pub(super) fn is_too_low(self) -> bool {
        self.compared >= MIN_COMPARISONS
            && 100 * u64::from(self.differing) > MAX_DISCORDANT_PERCENT * u64::from(self.compared)
    }
}

/// The dosages of several records. Each person has the first, or none if another differs from it.
///
/// Imputation misses many carriers of a rare variant, so only another sequenced call can undo a sequenced one.
pub(super) struct MergedRecords {
    first: Vec<f64>,
    /// Whether each person's first dosage is from a sequenced file.
    is_sequenced: Vec<bool>,
    discordant: Vec<usize>,
}

/// The outcome of comparing two dosages of one person, of which at least one has ALT.
#[derive(Clone, Copy)]
pub(super) struct Comparison {
    pub differs: bool,
    /// Whether the first dosage stays whatever the outcome.
    pub is_overruled: bool,
}

impl MergedRecords {
    pub(super) fn new(people: usize) -> Self {
        Self {
            first: vec![f64::NAN; people],
            is_sequenced: vec![false; people],
            discordant: Vec::new(),
        }
    }

    /// Adds a record. Those of sequenced files must come first. `compared` is told the person and the outcome of
    /// each comparison with ALT.
    pub(super) fn add(
        &mut self,
        values: &[f64],
        is_sequenced: bool,
        mut compared: impl FnMut(usize, Comparison),
    ) {
        for (person, (first, &value)) in self.first.iter_mut().zip(values).enumerate() {
            if first.is_nan() {
                (*first, self.is_sequenced[person]) = (value, is_sequenced);
            } else if !value.is_nan() && first.max(value) > MAX_DIFFERENCE {
                let differs = (*first - value).abs() > MAX_DIFFERENCE;
                let is_overruled = self.is_sequenced[person] && !is_sequenced;
                self.discordant.extend((differs && !is_overruled).then_some(person));
                compared(person, Comparison { differs, is_overruled });
            }
        }
    }

    pub(super) fn finish(mut self) -> Vec<f64> {
        self.discordant.iter().for_each(|&person| self.first[person] = f64::NAN);
        self.first
    }
}

//! The weights of a polygenic score, matched to one variant list, and their file.
//!
//! A person's score is Σ w (d − 2p) over the variants at which they have a dosage d. The frequencies p are in the
//! file, so a score depends on nobody else.

use std::fmt::Write;
use std::ops::RangeInclusive;
use std::path::Path;

use cofit_core::{Digest, VariantIndex};

use crate::{InputError, TextLines, TextTable, VariantList};

/// The frequencies that a score's variants may have. A fit of a score with rarer ones, less the published rows
/// of the others, could be the row of a withheld variant.
pub const SCORE_FREQUENCIES: RangeInclusive<f64> = 0.01..=0.99;
/// The ending of a file's name, after the score's own.
pub const WEIGHTS_EXTENSION: &str = "weights";

const FIRST_LINE: &str = "##cofit-weights=1";
const COLUMNS: [&str; 7] = ["INDEX", "CHROM", "POS", "REF", "ALT", "WEIGHT", "ALT_FREQ"];
/// The largest weight, which keeps every sum finite.
const MAX_WEIGHT: f64 = 1e9;

/// One variant's part in a score.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Weight {
    /// The variant's index in the list.
    pub variant: VariantIndex,
    /// What each ALT allele adds.
    pub weight: f64,
    /// The frequency of ALT, about which the dosage is centred.
    pub frequency: f64,
}

/// A score's weights.
#[derive(Debug, PartialEq)]
pub struct ScoreWeights {
    /// The digest of the variant list, in hexadecimal.
    pub list: String,
    /// The id of the consortium's scan from whose rows the weights were trained, if they were.
    pub trained_on: Option<String>,
    /// The weights, in ascending order of their variants.
    pub weights: Vec<Weight>,
}

impl Weight {
    /// Returns whether a weight can be part of a score.
    pub fn is_usable(weight: f64) -> bool {
        weight.abs() <= MAX_WEIGHT
    }
}

impl ScoreWeights {
    /// Returns the digest that the charter names. It covers all that the scores depend on, and not how the
    /// file spells it.
    pub fn digest(&self) -> String {
        Digest::of("cofit score weights", &(&self.list, &self.trained_on, &self.weights))
            .to_string()
    }

    /// Returns the largest share that one variant has of the score's variance, if the variants are not linked.
    pub fn largest_share(&self) -> f64 {
        let variances = self.variances();
        let total: f64 = variances.clone().sum();
        if total > 0.0 { variances.fold(0.0, f64::max) / total } else { 1.0 }
    }

    /// Returns `count` variants in ascending order, each of which stands for an equal share of the score's variance,
    /// without regard to linkage. A variant with a larger share comes several times.
    pub fn sample_by_variance(&self, count: usize) -> Vec<VariantIndex> {
        let step = self.variances().sum::<f64>() / count as f64;
        let (mut sample, mut passed) = (Vec::new(), 0.0);
        for (weight, variance) in self.weights.iter().zip(self.variances()) {
            passed += variance;
            sample.resize(((passed / step).round() as usize).min(count), weight.variant);
        }
        sample
    }

    fn variances(&self) -> impl Iterator<Item = f64> + Clone {
        self.weights.iter().map(|it| it.weight * it.weight * it.frequency * (1.0 - it.frequency))
    }

    /// Returns the text of the file. `notes` are further keys and values for its head, which only people read.
    pub fn to_text(&self, list: &VariantList, notes: &[(&str, &str)]) -> String {
        let mut text = format!("{FIRST_LINE}\n##list={}\n", self.list);
        let trained = self.trained_on.as_deref().map(|scan| ("trained_on", scan));
        for (key, value) in notes.iter().copied().chain(trained) {
            _ = writeln!(text, "##{key}={}", value.replace(char::is_control, " "));
        }
        _ = writeln!(text, "##variants={}\n{}", self.weights.len(), COLUMNS.join("\t"));
        for &Weight { variant: index, weight, frequency } in &self.weights {
            let it = list.get(index);
            let place =
                format!("{}\t{}\t{}\t{}", it.chromosome, it.position, it.reference, it.alternate);
            _ = writeln!(text, "{index}\t{place}\t{weight:?}\t{frequency:?}");
        }
        text
    }

    /// Reads a file that `cofit score prepare` has written.
    ///
    /// # Errors
    ///
    /// Fails if it is another kind of file, is cut short, or has a line that no such file has.
    pub fn read(path: &Path) -> Result<Self, InputError> {
        let other_kind = || InputError::new(path, "it is not a file from `cofit score prepare`");
        let mut lines = TextLines::open(path)?;
        if !lines.advance()? || lines.line().trim() != FIRST_LINE {
            return Err(other_kind());
        }
        let (mut list, mut trained_on, mut count) = (None, None, None::<usize>);
        while count.is_none() && lines.advance()? {
            match lines.line().trim().split_once('=') {
                Some(("##list", digest)) => list = Some(digest.to_owned()),
                Some(("##trained_on", scan)) => trained_on = Some(scan.to_owned()),
                Some(("##variants", text)) => count = Some(text.parse().map_err(|_| other_kind())?),
                _ => {}
            }
        }
        let is_header = |header: &crate::Header| {
            (0..).zip(COLUMNS).all(|(place, name)| header.find(&[name]) == Some(place))
        };
        let mut table = TextTable::find(lines, is_header)?.ok_or_else(other_kind)?;
        let mut weights = Vec::<Weight>::new();
        while table.advance()? {
            let variant = table.cell(0).parse().ok();
            let variant = variant.filter(|&it| weights.last().is_none_or(|last| last.variant < it));
            let weight = table.number(5)?.filter(|&it| Weight::is_usable(it));
            let frequency = table.number(6)?.filter(|it| SCORE_FREQUENCIES.contains(it));
            weights.push(Weight {
                variant: variant
                    .ok_or_else(|| table.bad_cell(0, "a number above the line before"))?,
                weight: weight.ok_or_else(|| table.bad_cell(5, "a number of a usual size"))?,
                frequency: frequency.ok_or_else(|| table.bad_cell(6, "from 0.01 to 0.99"))?,
            });
        }
        if count != Some(weights.len()) || weights.is_empty() {
            let problem = "it has not as many variants as its head says; copy the file again";
            return Err(table.lines.error(problem));
        }
        Ok(Self { list: list.ok_or_else(other_kind)?, trained_on, weights })
    }
}

//! Writes the fixed-effects meta-analysis of scans and other cohorts' files.

use std::io;
use std::path::Path;
use std::sync::Arc;

use cofit_genotypes::VariantList;

use super::likelihood::CommonEffect;
use super::page::{Test, write_page};
use super::rows::SideBySide;
use super::{FixedEffects, Input, InputRow};

const HEADINGS: [&str; 8] =
    ["N", "BETA", "SE", "LOG10P", "Q", "LOG10P_HET", "N_STUDIES", "DIRECTION"];

/// One trait's estimates in disjoint sets of people.
pub struct MetaAnalysis {
    /// The variants.
    pub list: Arc<VariantList>,
    /// The scans, and then the files.
    pub inputs: Vec<Input>,
    /// How many of the inputs are scans.
    pub scans: usize,
    /// Whether the effects are those of linear regressions.
    pub is_linear: bool,
}

impl MetaAnalysis {
    pub(super) fn side_by_side(&self) -> SideBySide<'_> {
        SideBySide { list: &self.list, inputs: &self.inputs, scans: self.scans }
    }

    /// Returns the frequency of ALT in the first scan that has one for each variant, or else NaN.
    ///
    /// # Errors
    ///
    /// Fails if a temporary file cannot be read.
    pub fn frequencies(&self) -> io::Result<Vec<f32>> {
        let (all, mut frequencies) =
            (self.side_by_side(), vec![f32::NAN; self.list.len() as usize]);
        for block in all.blocks() {
            all.for_each(&block, |variant, rows| {
                let known = rows[..self.scans].iter().find(|row| !row.frequency.is_nan());
                frequencies[variant as usize] = known.map_or(f32::NAN, |row| row.frequency as f32);
            })?;
        }
        Ok(frequencies)
    }

    /// Writes the table, and returns its number of rows.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written. An earlier file at `path` is then as it was.
    pub fn write_table(&self, path: &Path) -> io::Result<u64> {
        self.side_by_side().write(path, &HEADINGS.map(String::from), |rows, cells| {
            let (common, combined) =
                (CommonEffect::of(rows, self.is_linear), FixedEffects::of(rows));
            let people = rows.iter().filter(|row| row.effect().is_some()).map(|row| row.people);
            cells.count(people.reduce(|a, b| a + b).unwrap_or(f64::NAN));
            cells.real(common.map(|it| it.effect.beta));
            cells.real(common.map(|it| it.effect.se));
            cells.real(common.map(|it| it.log10p));
            cells.real(combined.and_then(|it| it.q));
            cells.real(combined.and_then(|it| it.heterogeneity_log10p()));
            cells.count(combined.map_or(0, |it| it.count));
            cells.text(&String::from_iter(rows.iter().map(direction)));
        })
    }

    /// Writes an HTML page with the plots and the lead variants of each test, under `title` and the `notices`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_report(&self, path: &Path, title: &str, notices: &[String]) -> io::Result<()> {
        let tests = [
            Test {
                title: "Fixed effects",
                meaning: "This tests the one effect that best explains all inputs.",
                log10p: &|rows| Some(CommonEffect::of(rows, self.is_linear)?.log10p),
            },
            Test {
                title: "Heterogeneity",
                meaning: "Cochran's Q tests whether the effect is the same in all inputs.",
                log10p: &|rows| FixedEffects::of(rows)?.heterogeneity_log10p(),
            },
        ];
        write_page(path, (title, notices), (&self.list, &self.side_by_side()), &tests)
    }
}

/// Returns METAL's mark for the sign of a row's effect.
fn direction(row: &InputRow) -> char {
    match row.effect() {
        None => '?',
        Some(effect) if effect.beta > 0.0 => '+',
        Some(effect) if effect.beta < 0.0 => '-',
        Some(_) => '0',
    }
}

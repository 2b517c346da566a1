//! Writes the fixed-effects meta-analysis of scans and other cohorts' files.

use std::io;
use std::path::Path;
use std::sync::Arc;

use cofit_core::{Coding, ModelKind};
use cofit_genotypes::VariantList;

use super::likelihood::CommonEffect;
use super::page::{Test, write_page};
use super::rows::SideBySide;
use super::{FixedEffects, Input, InputRow};
use crate::export::p_text;

const HEADINGS: [&str; 9] =
    ["N", "BETA", "SE", "LOG10P", "Q", "LOG10P_HET", "N_STUDIES", "DIRECTION", "P"];

/// One trait's estimates in disjoint sets of people.
pub struct MetaAnalysis {
    /// The variants.
    pub list: Arc<VariantList>,
    /// The scans, and then the files.
    pub inputs: Vec<Input>,
    /// How many of the inputs are scans.
    pub scans: usize,
    /// The scans' kind of regression.
    pub model: ModelKind,
    /// How the scans count a person's alleles.
    pub coding: Coding,
}

impl MetaAnalysis {
    pub(super) fn side_by_side(&self) -> SideBySide<'_> {
        SideBySide { list: &self.list, inputs: &self.inputs, scans: self.scans }
    }

    /// Returns the function that combines a variant's rows.
    fn combiner(&self) -> impl Fn(&[InputRow]) -> Option<CommonEffect> + Sync {
        let samples = Vec::from_iter(self.inputs.iter().map(|input| input.sample));
        move |rows| match self.model {
            ModelKind::Linear => CommonEffect::of_linear(rows),
            ModelKind::Logistic | ModelKind::Cox => {
                CommonEffect::of_ratios(rows, &samples, self.coding)
            }
        }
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
        let combine = self.combiner();
        self.side_by_side().write(path, &HEADINGS.map(String::from), |rows, cells| {
            let (common, combined) = (combine(rows), FixedEffects::of(rows));
            let people = rows.iter().filter(|row| row.effect().is_some()).map(|row| row.people);
            cells.count(people.reduce(|a, b| a + b).unwrap_or(f64::NAN));
            cells.real(common.map(|it| it.effect.beta));
            cells.real(common.map(|it| it.effect.se));
            cells.real(common.map(|it| it.log10p));
            cells.real(combined.and_then(|it| it.q));
            cells.real(combined.and_then(|it| it.heterogeneity_log10p()));
            cells.count(combined.map_or(0, |it| it.count));
            cells.text(&String::from_iter(rows.iter().map(direction)));
            cells.text(&common.map_or("NA".into(), |it| p_text(it.log10p)));
        })
    }

    /// Writes an HTML page with the plots and the lead variants of each test, under `title` and the `notices`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be written.
    pub fn write_report(&self, path: &Path, title: &str, notices: &[String]) -> io::Result<()> {
        let combine = self.combiner();
        let tests = [
            Test {
                title: "Fixed effects",
                meaning: "This tests the one effect that best explains all inputs.",
                log10p: &|rows| Some(combine(rows)?.log10p),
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

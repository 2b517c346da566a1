//! Reads another cohort's summary statistics, and aligns them to the consortium's variants.
//!
//! The files are those of REGENIE, SAIGE, plink2, METAL, BOLT-LMM, fastGWA, the GWAS Catalog and cofit itself. Their
//! rows may come in any order.

mod case_share;
mod columns;
mod own_tests;
mod rows;

use std::path::{Path, PathBuf};

use cofit_core::ModelKind;
use cofit_genotypes::{
    EffectAllele, InputError, Mismatch, OnOtherBuild, OutsideRow, TableMatcher, TextLines,
    TextTable, VariantColumns, VariantList,
};
use serde::Serialize;

use self::columns::{Columns, Reported};
use self::own_tests::OwnTests;
use self::rows::ListedRows;
use super::Input;

/// The largest share of a file's variants that may have two different rows. A file with more holds several analyses.
const MAX_CONTRADICTED_SHARE: f64 = 0.2;

/// The scans to which a file is aligned.
pub struct Target<'a> {
    /// Their variants.
    pub list: &'a VariantList,
    /// The frequency of each variant's ALT, or NaN.
    pub frequencies: &'a [f32],
    /// Their kind of regression.
    pub model: ModelKind,
}

/// What became of a file's rows.
#[derive(Debug, Default, Serialize)]
pub struct FileReport {
    /// The rows that test a variant.
    pub rows: u64,
    /// Those that lack an estimate or an allele.
    pub without_estimate: u64,
    /// Those whose variant is not in the consortium's list.
    pub unlisted: u64,
    /// The variants that get an estimate.
    pub used: u64,
    /// What the analyst should know.
    pub notices: Vec<String>,
}

/// A file of summary statistics whose header has been read.
pub struct SummaryFile {
    path: PathBuf,
    table: TextTable<'static>,
    variants: VariantColumns,
    columns: Columns,
}

impl SummaryFile {
    /// Opens a file, and finds its columns.
    ///
    /// # Errors
    ///
    /// Fails if it cannot be read, or lacks a column.
    pub fn open(path: &Path) -> Result<Self, InputError> {
        let table = TextTable::find(TextLines::open(path)?, VariantColumns::is_header)?
            .ok_or_else(|| {
                let columns = "CHROM POS EFFECT_ALLELE OTHER_ALLELE BETA SE";
                let tools = "REGENIE, SAIGE, plink2, METAL or GWAS-SSF";
                InputError::new(
                    path,
                    format!("line 1: it has no header of {tools}; give it the columns {columns}"),
                )
            })?;
        let refusal = |problem: String| table.lines.error(problem);
        let mut columns = Columns::of(&table.header, path).map_err(refusal)?;
        let variants = VariantColumns::of(&table.header).map_err(refusal)?;
        columns.frequency = variants.frequency;
        if !variants.has_other_allele() {
            return Err(refusal("it names only one allele; give it a column OTHER_ALLELE".into()));
        }
        Ok(Self { path: path.into(), table, variants, columns })
    }

    /// Reads the rows, with each effect turned to the listed ALT.
    ///
    /// # Errors
    ///
    /// Fails on a malformed row, if the estimates contradict their own p-values, and if the file does not fit the `target`
    /// in its model, its genome build or its frequencies.
    pub fn align(mut self, target: &Target) -> Result<(Input, FileReport), InputError> {
        let is_linear = target.model == ModelKind::Linear;
        if self.columns.is_linear == Some(!is_linear) {
            let kinds = ["a binary trait's", "a linear regression's"];
            let [own, other] = [!is_linear, is_linear].map(|it| kinds[usize::from(it)]);
            let problem = format!(
                "its effects are {own}, and the scans' are {other}; give the same trait's file"
            );
            return Err(self.table.lines.error(problem));
        } else if self.columns.is_bolts && !is_linear && self.columns.people.is_empty() {
            return Err(self.table.lines.error(
                "BOLT-LMM fits a binary trait linearly; divide BETA and SE by the product of the shares of \
                 cases and controls, and add a column N, by which that is checked",
            ));
        }
        let mut matcher =
            TableMatcher::new(target.list, Some(target.frequencies), OnOtherBuild::Refuse);
        let mut rows = ListedRows::new(target.list.len());
        let mut own_tests = OwnTests::default();
        let mut report = self.read(&mut matcher, &mut rows, &mut own_tests, is_linear)?;
        let refusal = |problem: String| InputError::new(&self.path, problem);
        let is_unchecked = !own_tests.finish().map_err(refusal)?;
        if report.rows == report.without_estimate {
            return Err(refusal(
                "it has no estimate of a variant's additive effect; is it the right file?".into(),
            ));
        } else if report.rows == report.without_estimate + rows.unlisted {
            let causes = "is it on another genome build, or does it name variants by other IDs?";
            return Err(refusal(format!(
                "none of its variants is in the consortium's list; {causes}"
            )));
        }
        self.variants.check_no_rival(&self.table.header).map_err(refusal)?;
        let findings = matcher
            .finish(self.variants.kind, |outcome, row| rows.add(outcome, row))
            .map_err(refusal)?;
        let mut notices = std::mem::take(&mut report.notices);
        (report.used, report.unlisted) = (rows.used(), rows.unlisted);
        if let (contradicted, Some(example)) = rows.contradicted {
            let example = target.list.get(example);
            let problem =
                format!("{contradicted} variants have two different rows, such as {example}");
            if contradicted as f64 > MAX_CONTRADICTED_SHARE * (report.used + contradicted) as f64 {
                return Err(refusal(format!("{problem}; give each analysis a file of its own")));
            }
            notices.push(format!("{problem}, and are left out"));
        }
        let sample = rows.sample(target, self.columns.is_counted);
        if let selected @ 1.. = rows.remove_selected(target, sample) {
            report.used = rows.used();
            notices.push(format!(
                "it has no estimate where no case carries an allele, which biases its other rare alleles, so \
                 {selected} are left out; ask for a run with Firth's fallback"
            ));
        }
        notices.extend(findings.notices());
        if self.columns.frequency.is_none() && !findings.has_left_out(Mismatch::UnknownStrand) {
            notices.push(
                "it has no frequencies, so A/T and C/G SNPs are taken as forward unchecked".into(),
            );
        }
        if is_unchecked {
            notices.push("it has no column P by which to check BETA and SE".into());
        }
        if self.columns.people.is_empty() {
            notices
                .push("it has no column N, so N is NA in the rows to which it contributes".into());
        }
        let label = self.path.display().to_string();
        report.notices = notices.iter().map(|notice| format!("{label}: {notice}")).collect();
        let input = Input::of_rows(label, sample, rows.input_rows(target));
        let mut input = input.map_err(|error| refusal(error.to_string()))?;
        input.is_unchecked = is_unchecked;
        Ok((input, report))
    }

    /// Gives `matcher` and `own_tests` every row, and `rows` those that it settles at once.
    fn read(
        &mut self,
        matcher: &mut TableMatcher<Reported>,
        rows: &mut ListedRows,
        own_tests: &mut OwnTests,
        is_linear: bool,
    ) -> Result<FileReport, InputError> {
        let (mut report, mut coded) = (FileReport::default(), None::<(u64, _)>);
        let must_be_risk =
            self.variants.kind == EffectAllele::Risk && self.variants.has_both_alleles();
        while self.table.advance()? {
            let (table, columns) = (&self.table, &self.columns);
            if !columns.is_additive(table)? {
                continue;
            }
            report.rows += 1;
            let estimate = columns.estimate(table, is_linear)?;
            let row = if estimate.is_some() { self.variants.row(table)? } else { None };
            let Some(((estimate, stated), row)) =
                estimate.zip(row.filter(|it| !it.has_lone_allele()))
            else {
                report.without_estimate += 1;
                continue;
            };
            own_tests
                .add([estimate.beta, estimate.se, stated], is_linear)
                .map_err(|problem| table.lines.error(problem))?;
            if let Some([cases, people]) = columns.cases(table, estimate.people) {
                rows.stated.cases += cases;
                rows.stated.people += people;
            }
            if must_be_risk && estimate.beta < 0.0 {
                return Err(table.lines.error(
                    "its risk allele lowers the risk, so the columns do not show which allele the effect \
                     belongs to; name that one EFFECT_ALLELE",
                ));
            }
            let row = OutsideRow { frequency: estimate.frequency, ..row };
            let Some((outcome, estimate)) = matcher.add(&row, estimate) else { continue };
            rows.add(outcome, estimate);
            if let Some(allele) = outcome.err().and_then(|_| row.coded_allele()) {
                let first = || format!("{allele:.20} in line {}", table.lines.number());
                coded.get_or_insert_with(|| (0, first())).0 += 1;
            }
        }
        report.notices.extend(coded.map(|(count, first)| {
            format!("{count} rows are left out for alleles that are not bases, such as {first}")
        }));
        Ok(report)
    }
}

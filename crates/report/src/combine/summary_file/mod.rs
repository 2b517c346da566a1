//! Reads another cohort's summary statistics, and aligns them to the consortium's variants.
//!
//! The files are those of REGENIE, SAIGE, plink2, METAL, BOLT-LMM, fastGWA, the GWAS Catalog and cofit itself. Their
//! rows may come in any order.

mod checks;
mod columns;
mod matcher;

use std::path::{Path, PathBuf};

use cofit_genotypes::{AlleleKind, InputError, TextLines, TextTable, Variant, VariantList};
use serde::Serialize;

use self::checks::{check_frequencies, check_overlap, may_be_common};
pub use self::columns::{CHROMOSOME_NAMES, ID_NAMES, POSITION_NAMES};
use self::columns::{Columns, Reported, is_header};
use self::matcher::Matcher;
use super::{Input, InputRow};

/// The largest share of a file's variants that may have two different rows. A file with more holds several analyses.
const MAX_CONTRADICTED_SHARE: f64 = 0.2;
/// The share of a file's variants that may be on the other strand before that of its A/T and C/G SNPs needs evidence.
const MAX_OTHER_STRAND_SHARE: f64 = 0.005;

/// The scans to which a file is aligned.
pub struct Target<'a> {
    /// Their variants.
    pub list: &'a VariantList,
    /// The frequency of each variant's ALT, or NaN.
    pub frequencies: &'a [f32],
    /// Whether they are linear regressions.
    pub is_linear: bool,
}

/// What became of a file's rows.
#[derive(Debug, Default, Serialize)]
pub struct FileReport {
    /// The rows that test a variant.
    pub rows: u64,
    /// Those that have no estimate.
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
    columns: Columns,
}

impl SummaryFile {
    /// Opens a file, and finds its columns.
    ///
    /// # Errors
    ///
    /// Fails if it cannot be read, or lacks a column.
    pub fn open(path: &Path) -> Result<Self, InputError> {
        let table = TextTable::find(TextLines::open(path)?, is_header)?.ok_or_else(|| {
            let columns = "CHROM POS EFFECT_ALLELE OTHER_ALLELE BETA SE";
            let tools = "REGENIE, SAIGE, plink2, METAL or GWAS-SSF";
            InputError::new(
                path,
                format!("line 1: it has no header of {tools}; give it the columns {columns}"),
            )
        })?;
        let columns = Columns::of(&table.header).map_err(|problem| table.lines.error(problem))?;
        Ok(Self { path: path.into(), table, columns })
    }

    /// Reads the rows, with each effect turned to the listed ALT.
    ///
    /// # Errors
    ///
    /// Fails on a malformed row, and if the file does not fit the `target` in its model, its genome build or its
    /// frequencies.
    pub fn align(mut self, target: &Target) -> Result<(Input, FileReport), InputError> {
        if self.columns.is_linear.is_some_and(|is_linear| is_linear != target.is_linear) {
            let kinds = ["a binary trait's", "a linear regression's"];
            let [own, other] =
                [!target.is_linear, target.is_linear].map(|it| kinds[usize::from(it)]);
            let problem = format!(
                "its effects are {own}, and the scans' are {other}; give the same trait's file"
            );
            return Err(self.table.lines.error(problem));
        }
        let mut matcher = Matcher::new(target.list, self.columns.is_ssf);
        let (mut report, [common, matched]) = self.read(&mut matcher)?;
        let refusal = |problem: String| InputError::new(&self.path, problem);
        let mirrors = matcher.place_indels();
        let Matcher { mut rows, other_strand, contradicted: (contradicted, example), .. } = matcher;
        let count = |rows: &[Reported]| rows.iter().filter(|row| row.se > 0.0).count() as u64;
        let (placed, example) =
            (count(&rows) + contradicted, example.map(|it| target.list.get(it)));
        if report.rows == report.without_estimate {
            return Err(refusal(
                "it has no estimate of a variant's additive effect; is it the right file?".into(),
            ));
        } else if placed == 0 {
            let causes = "is it on another genome build, or does it name variants by other IDs?";
            return Err(refusal(format!(
                "none of its variants is in the consortium's list; {causes}"
            )));
        }
        check_overlap(target, common, matched).map_err(refusal)?;
        let mut notices = std::mem::take(&mut report.notices);
        if let Some(example) = example {
            let problem =
                format!("{contradicted} variants have two different rows, such as {example}");
            if contradicted as f64 > MAX_CONTRADICTED_SHARE * placed as f64 {
                return Err(refusal(format!("{problem}; give each analysis a file of its own")));
            }
            notices.push(format!("{problem}, and are left out"));
        }
        let is_strand_checked = check_frequencies(target, &rows).map_err(refusal)?;
        let is_palindromic = |it: &Variant| it.trimmed().kind() == AlleleKind::PalindromicSnp;
        if other_strand > 0 {
            notices.push(format!(
                "{other_strand} SNPs are on the other strand, and were complemented"
            ));
        }
        if !is_strand_checked && other_strand as f64 > MAX_OTHER_STRAND_SHARE * placed as f64 {
            let doubtful =
                rows.iter_mut().zip(target.list.iter()).filter(|it| is_palindromic(&it.1));
            doubtful.for_each(|(row, _)| *row = Reported::default());
            notices.push(
                "its A/T and C/G SNPs are left out, since no frequency shows their strand".into(),
            );
        } else if self.columns.frequency.is_none() {
            notices.push(
                "it has no frequencies, so A/T and C/G SNPs are taken as forward unchecked".into(),
            );
        }
        if mirrors > 0 {
            notices.push(format!(
                "{mirrors} indels are left out, since they may be the listed one's mirror"
            ));
        }
        if self.columns.people.is_empty() {
            notices
                .push("it has no column N, so N is NA in the rows to which it contributes".into());
        }
        let label = self.path.display().to_string();
        report.notices = notices.iter().map(|notice| format!("{label}: {notice}")).collect();
        report.used = count(&rows);
        let input = Input::of_rows(label, rows.into_iter().map(input_row));
        Ok((input.map_err(|error| refusal(error.to_string()))?, report))
    }

    /// Gives `matcher` every row. It also returns the number of common variants, and how many of them are listed.
    fn read(&mut self, matcher: &mut Matcher) -> Result<(FileReport, [u64; 2]), InputError> {
        let (mut report, mut common, mut coded) = (FileReport::default(), [0; 2], None::<(u64, _)>);
        while self.table.advance()? {
            let (table, columns) = (&self.table, &self.columns);
            if !columns.is_additive(table) {
                continue;
            }
            report.rows += 1;
            let Some((estimate, (alleles, is_of_first))) =
                columns.estimate(table)?.zip(columns.alleles(table))
            else {
                report.without_estimate += 1;
                continue;
            };
            let (variant, is_reordered) = self.variant(alleles)?;
            let is_listed = matcher.add(variant, estimate.turned_if(is_of_first != is_reordered));
            report.unlisted += u64::from(!is_listed);
            let is_run_of_bases = |it: &&str| it.bytes().all(|base| b"ACGTacgt".contains(&base));
            if let Some(allele) = alleles.iter().find(|it| !is_listed && !is_run_of_bases(it)) {
                let first = || format!("{allele:.20} in line {}", table.lines.number());
                coded.get_or_insert_with(|| (0, first())).0 += 1;
            }
            if may_be_common(estimate.frequency) {
                common = [common[0] + 1, common[1] + u64::from(is_listed)];
            }
        }
        report.notices.extend(coded.map(|(count, first)| {
            format!("{count} rows are left out for alleles that are not bases, such as {first}")
        }));
        Ok((report, common))
    }

    /// Returns the present row's variant, and whether its `alleles` were exchanged to have the order in its ID. Its
    /// chromosome is empty if neither its columns nor its ID place it.
    fn variant<'a>(&'a self, alleles: [&'a str; 2]) -> Result<(Variant<'a>, bool), InputError> {
        let (table, [reference, alternate]) = (&self.table, alleles);
        let id = self.columns.id.map_or(".", |column| table.cell(column));
        let mut variant = Variant { chromosome: "", position: 0, id, reference, alternate };
        if let Some([chromosome, position]) = self.columns.place
            && let Some(place) = table.text(chromosome).zip(table.position(position)?)
        {
            // pandas writes a column of whole numbers like this if any is missing.
            (variant.chromosome, variant.position) = (place.0.trim_end_matches(".0"), place.1);
            return Ok((variant, false));
        }
        (variant.chromosome, variant.position) = Variant::position_in_name(id).unwrap_or_default();
        let named = Variant::from_name(id).and_then(|named| variant.match_alleles(&named));
        let is_reordered = named.is_some_and(|how| how.is_swapped);
        if is_reordered {
            (variant.reference, variant.alternate) = (alternate, reference);
        }
        Ok((variant, is_reordered))
    }
}

fn input_row(Reported { beta, se, chisq, frequency, people }: Reported) -> InputRow {
    let people = if people == 0 { f64::NAN } else { people.into() };
    let (frequency, chisq) = (frequency.into(), chisq.map_or(f64::NAN, f64::from));
    let row = InputRow { people, frequency, beta, se, chisq, ..InputRow::UNASKED };
    if se > 0.0 { row } else { InputRow::UNASKED }
}

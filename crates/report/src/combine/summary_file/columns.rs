//! Recognises the columns of a file of summary statistics that hold its estimates, and reads one row's cells.

use std::path::Path;

use cofit_core::Method;
use cofit_genotypes::{Header, InputError, TextTable};
use libm::{log, log10};

use super::own_tests::z_of;
use crate::combine::Estimator;
use crate::export::method_name;

const EFFECTS: [&str; 3] = ["BETA", "Effect", "BETA.Y1"];
const RATIOS: [&str; 4] = ["OR", "odds_ratio", "hazard_ratio", "HR"];
const ERRORS: [&str; 5] = ["SE", "LOG(OR)_SE", "standard_error", "StdErr", "sebeta"];
const PEOPLE: [&str; 5] = ["N", "OBS_CT", "TotalSampleSize", "N_TOTAL", "TotalN"];
const CASES: [&str; 6] = ["N_case", "N_cases", "N_event", "N_cas", "num_cases", "CASE_CT"];
const CONTROLS: [&str; 7] =
    ["N_ctrl", "N_controls", "N_censor", "N_control", "N_con", "num_controls", "CTRL_CT"];
const P_VALUES: [&str; 5] = ["P", "p_value", "pval", "P_BOLT_LMM_INF", "P_BOLT_LMM"];
const LOG_P_VALUES: [&str; 4] = ["LOG10P", "LOG10P.Y1", "neg_log_10_p_value", "mlogp"];
const QUALITIES: [&str; 3] = ["INFO", "imputationInfo", "MACH_R2"];
/// A p-value is taken for another test than Wald's if their Z differ by more than this share, which rounding seldom
/// causes above the Z that follows.
const MIN_OWN_TEST_DIFFERENCE: f64 = 0.05;
const MIN_OWN_TEST_Z: f64 = 1.5;
/// The most that rounding may part a row's ratio from the exponential of its effect, if those are near one.
const MAX_RATIO_ROUNDING: f64 = 0.02;
/// The 97.5% quantile of the normal distribution.
const NORMAL_QUANTILE: f64 = 1.959_963_984_540_054;

/// Where a file has each thing.
pub(super) struct Columns {
    /// The effect allele's frequency, whose name depends on that allele's column.
    pub frequency: Option<usize>,
    effect: Option<usize>,
    /// The columns of ratios. A row may fill any of them, or the effect's.
    ratios: Vec<usize>,
    error: Option<usize>,
    interval: Option<[usize; 2]>,
    chisq: Option<usize>,
    p_value: Option<usize>,
    log10p: Option<usize>,
    quality: Option<usize>,
    /// cofit's and plink2's columns that name a row's estimator, and the estimator of the other rows.
    method: Option<usize>,
    is_firth: Option<usize>,
    estimator: Estimator,
    /// The columns whose sum is the number of people.
    pub people: Vec<usize>,
    /// The numbers of cases and of controls.
    cases: Option<usize>,
    controls: Option<usize>,
    /// Whether the people are counted. A column `N` may instead have an effective sample size.
    pub is_counted: bool,
    test: Option<usize>,
    /// plink2's and REGENIE's columns for a fit that failed.
    error_code: Option<usize>,
    extra: Option<usize>,
    /// Whether the effects are of a linear fit, if the columns show that.
    pub is_linear: Option<bool>,
    /// Whether BOLT-LMM wrote the file, which fits any trait linearly.
    pub is_bolts: bool,
}

/// One row's estimate. The frequency is NaN and the number of people 0 if they are unknown.
#[derive(Clone, Copy, Default, PartialEq)]
pub(super) struct Reported {
    pub beta: f64,
    pub se: f64,
    /// The test statistic, which in REGENIE's files and in cofit's can be a likelihood ratio.
    pub chisq: Option<f32>,
    pub frequency: f32,
    pub people: u32,
    pub quality: f32,
    pub estimator: Estimator,
}

impl Reported {
    /// Returns the estimate for the other allele if `is_turned`.
    pub(super) fn turned_if(self, is_turned: bool) -> Self {
        let turned = Self { beta: 0.0 - self.beta, frequency: 1.0 - self.frequency, ..self };
        if is_turned { turned } else { self }
    }
}

impl Columns {
    /// Finds the columns, or says what is missing.
    pub(super) fn of(header: &Header, path: &Path) -> Result<Self, String> {
        let find = |names: &[&str]| header.find(names);
        let both = |one: &[&str], other: &[&str]| Some([find(one)?, find(other)?]);
        // REGENIE's --no-split numbers the traits, even if there is one.
        if find(&["BETA.Y2"]).is_some() {
            return Err("it has several traits; run REGENIE without --no-split".into());
        }
        let (beta, ratios) =
            (find(&EFFECTS), Vec::from_iter(RATIOS.iter().filter_map(|it| find(&[it]))));
        let error = find(&ERRORS).or(find(&["SE.Y1"]));
        let interval = both(&["ci_lower"], &["ci_upper"]);
        if (beta.is_none() && ratios.is_empty()) || (error.is_none() && interval.is_none()) {
            return Err(match find(&["Zscore"]) {
                Some(_) => "it has Z scores but no effects; run METAL with SCHEME STDERR",
                None => "it needs a column BETA or OR, and a column SE",
            }
            .into());
        }
        let groups = both(&CASES, &CONTROLS);
        let is_plink_linear = both(&["T_STAT"], &["OBS_CT"]).is_some();
        let is_binary = beta.is_none() || find(&["N_case", "N_event", "A1FREQ_CASES"]).is_some();
        // With only Firth's fits, plink2 says so in nothing but the file's name.
        let estimator = match find(&["OBS_CT"]) {
            Some(_) if path.to_string_lossy().contains(".glm.firth") => Estimator::Firth,
            Some(_) => Estimator::MaximumLikelihood,
            None => Estimator::Unstated,
        };
        Ok(Self {
            frequency: None,
            effect: beta,
            ratios,
            error,
            interval,
            chisq: find(&["CHISQ", "CHISQ.Y1"]),
            p_value: find(&P_VALUES),
            log10p: find(&LOG_P_VALUES),
            quality: find(&QUALITIES),
            method: find(&["METHOD"]),
            is_firth: find(&["FIRTH?"]),
            estimator,
            is_bolts: find(&["P_BOLT_LMM_INF", "P_BOLT_LMM"]).is_some()
                || both(&["F_MISS"], &["GENPOS"]).is_some(),
            people: find(&PEOPLE).map_or(groups.map(Vec::from).unwrap_or_default(), |it| vec![it]),
            cases: find(&CASES),
            controls: find(&CONTROLS),
            is_counted: groups.is_some() || find(&["OBS_CT", "METHOD"]).is_some(),
            test: find(&["TEST"]),
            error_code: find(&["ERRCODE"]),
            extra: find(&["EXTRA"]),
            is_linear: (is_binary || is_plink_linear).then_some(!is_binary),
        })
    }

    /// Returns whether the row has the variant's additive effect, and not a covariate's.
    ///
    /// # Errors
    ///
    /// Fails if it shows that plink's model had further terms of the variant, beside which `ADD` means something else.
    pub(super) fn is_additive(&self, table: &TextTable) -> Result<bool, InputError> {
        let Some(test) = self.test.map(|at| table.cell(at)) else { return Ok(true) };
        let is_interaction = test.get(..4).is_some_and(|it| it.eq_ignore_ascii_case("ADDx"));
        if is_interaction || test.eq_ignore_ascii_case("DOMDEV") {
            return Err(table.lines.error(format!(
                "beside the term {test:.40?}, the ADD rows are not the variants' marginal effects; ask for \
                 a fit without `interaction` and `genotypic`"
            )));
        }
        Ok(test.eq_ignore_ascii_case("ADD"))
    }

    /// Returns the row's estimate for its effect allele unless it has none, and the absolute Z of its p-value,
    /// interval or `CHISQ`, or NaN. The scans are linear regressions if `is_linear`.
    pub(super) fn estimate(
        &self,
        table: &TextTable,
        is_linear: bool,
    ) -> Result<Option<(Reported, f64)>, InputError> {
        let is_unfinished = self.error_code.is_some_and(|at| table.text(at).is_some());
        if is_unfinished || self.extra.is_some_and(|at| table.cell(at).contains("TEST_FAIL")) {
            return Ok(None);
        }
        let number = |column, range, must_be| number(table, column, range, must_be);
        let beta = self.effect(table, is_linear)?;
        let by_interval = self.error_by_interval(table, beta)?;
        let se = number(self.error, (0.0, f64::INFINITY), "positive")?;
        let se = if se.is_nan() { by_interval } else { se };
        let frequency = number(self.frequency, (0.0, 1.0), "a frequency from 0 to 1")? as f32;
        let counts =
            self.people.iter().map(|&at| number(Some(at), (0.0, 2e9), "a number of people"));
        let people = counts.sum::<Result<f64, _>>()?.round() as u32;

        // These cells only check and refine an estimate, and may hold such text as "<1e-300".
        let optional = |column: Option<usize>| table.number(column?).ok().flatten();
        let p_value = optional(self.p_value).filter(|it| *it > 0.0 && *it <= 1.0);
        let log10p = optional(self.log10p).map(f64::abs).or(p_value.map(|it| -log10(it)));
        let (stated, estimator) =
            (log10p.map_or(beta.abs() / by_interval, z_of), self.estimator(table));
        let is_own_test = estimator == Estimator::Unstated
            && log10p.is_some()
            && stated > MIN_OWN_TEST_Z
            && (stated * se / beta.abs() - 1.0).abs() > MIN_OWN_TEST_DIFFERENCE;
        let chisq = number(self.chisq, (0.0, f64::INFINITY), "positive")?;
        let stated = if stated.is_nan() { chisq.sqrt() } else { stated };
        let chisq = [chisq as f32, if is_own_test { stated.powi(2) as f32 } else { f32::NAN }];
        let chisq = chisq.into_iter().find(|it| it.is_finite());
        let quality =
            optional(self.quality).filter(|it| *it > 0.0 && *it < 2.0).unwrap_or(1.0) as f32;
        // Within these bounds, weights and their sums neither overflow nor vanish.
        let is_usable = beta.abs() < 1e50 && (1e-50..1e50).contains(&se);
        let row = Reported { beta, se, chisq, frequency, people, quality, estimator };
        Ok(is_usable.then_some((row, stated)))
    }

    /// Returns the row's stated numbers of cases and of everybody, who are its `people` unless it states the controls.
    pub(super) fn cases(&self, table: &TextTable, people: u32) -> Option<[f64; 2]> {
        let count =
            |column| table.number(column).ok().flatten().filter(|it| (1.0..2e9).contains(it));
        let cases = count(self.cases?)?;
        let all = self.controls.map_or(Some(people.into()), |at| Some(cases + count(at)?))?;
        (cases < all).then_some([cases, all])
    }

    /// Returns the row's effect from whichever column has it, or NaN.
    fn effect(&self, table: &TextTable, is_linear: bool) -> Result<f64, InputError> {
        let beta = number(table, self.effect, (f64::NEG_INFINITY, f64::INFINITY), "")?;
        let Some(&column) = self.ratios.iter().find(|&&at| table.text(at).is_some()) else {
            return Ok(beta);
        };
        let ratio = number(table, Some(column), (0.0, f64::INFINITY), "a positive ratio")?;
        let is_apart = (libm::exp(beta) - ratio).abs() > MAX_RATIO_ROUNDING * ratio.max(1.0)
            && (beta - log(ratio)).abs() > 0.1 * beta.abs();
        if is_linear && beta.is_nan() {
            Err(table.bad_cell(column, "NA, since the scans are linear regressions"))
        } else if is_apart && ratio.is_finite() && !is_linear {
            Err(table
                .bad_cell(column, "the exponential of the row's BETA; keep only the right column"))
        } else {
            Ok(if beta.is_nan() { log(ratio) } else { beta })
        }
    }

    /// Returns the standard error that the row's interval gives, or NaN. The interval is that of `beta` or of its
    /// exponential, whichever it is better centred on.
    fn error_by_interval(&self, table: &TextTable, beta: f64) -> Result<f64, InputError> {
        let Some([lower, upper]) = self.interval else { return Ok(f64::NAN) };
        let ends = [table.number(lower)?, table.number(upper)?].map(|it| it.unwrap_or(f64::NAN));
        let readings =
            [ends, ends.map(log)].into_iter().filter(|it| (it[0]..=it[1]).contains(&beta));
        let offset =
            |[lower, upper]: &[f64; 2]| (lower.midpoint(*upper) - beta).abs() / (upper - lower);
        let best = readings.min_by(|a, b| offset(a).total_cmp(&offset(b)));
        Ok(best.map_or(f64::NAN, |[lower, upper]| (upper - lower) / (2.0 * NORMAL_QUANTILE)))
    }

    fn estimator(&self, table: &TextTable) -> Estimator {
        let is_named =
            |it: &Method| self.method.is_some_and(|at| table.cell(at) == method_name(*it));
        match [Method::MaximumLikelihood, Method::Firth, Method::LogF].into_iter().find(is_named) {
            Some(method) => Estimator::of(method),
            None if self.is_firth.is_some_and(|at| table.cell(at) == "Y") => Estimator::Firth,
            None => self.estimator,
        }
    }
}

/// Returns a cell's number, or NaN if it or its column is missing.
fn number(
    table: &TextTable,
    column: Option<usize>,
    (min, max): (f64, f64),
    must_be: &str,
) -> Result<f64, InputError> {
    let Some(column) = column else { return Ok(f64::NAN) };
    match table.number(column)? {
        Some(value) if value < min || value > max => Err(table.bad_cell(column, must_be)),
        value => Ok(value.unwrap_or(f64::NAN)),
    }
}

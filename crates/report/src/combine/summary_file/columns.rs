//! Recognises the columns of a file of summary statistics that hold its estimates, and reads one row's cells.

use cofit_genotypes::{Header, InputError, TextTable};

const EFFECTS: [&str; 2] = ["BETA", "Effect"];
const RATIOS: [&str; 4] = ["OR", "odds_ratio", "hazard_ratio", "HR"];
const ERRORS: [&str; 5] = ["SE", "LOG(OR)_SE", "standard_error", "StdErr", "sebeta"];
const PEOPLE: [&str; 5] = ["N", "OBS_CT", "TotalSampleSize", "N_TOTAL", "TotalN"];
/// The 97.5% quantile of the normal distribution.
const NORMAL_QUANTILE: f64 = 1.959_963_984_540_054;

/// Where a file has each thing.
pub(super) struct Columns {
    /// The effect allele's frequency, whose name depends on that allele's column.
    pub frequency: Option<usize>,
    effect: usize,
    is_ratio: bool,
    error: Option<usize>,
    interval: Option<[usize; 2]>,
    chisq: Option<usize>,
    /// The columns whose sum is the number of people.
    pub people: Vec<usize>,
    test: Option<usize>,
    /// plink2's and REGENIE's columns for a fit that failed.
    error_code: Option<usize>,
    extra: Option<usize>,
    /// Whether the effects are of a linear fit, if the columns show that.
    pub is_linear: Option<bool>,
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
    pub(super) fn of(header: &Header) -> Result<Self, String> {
        let find = |names: &[&str]| header.find(names);
        let both = |one: &[&str], other: &[&str]| Some([find(one)?, find(other)?]);
        // REGENIE's --no-split numbers the traits, even if there is one.
        if find(&["BETA.Y2"]).is_some() {
            return Err("it has several traits; run REGENIE without --no-split".into());
        }
        let (beta, ratio) = (find(&EFFECTS).or(find(&["BETA.Y1"])), find(&RATIOS));
        let error = find(&ERRORS).or(find(&["SE.Y1"]));
        let interval = both(&["ci_lower"], &["ci_upper"]);
        let Some(effect) = beta.or(ratio).filter(|_| error.is_some() || interval.is_some()) else {
            return Err(match find(&["Zscore"]) {
                Some(_) => "it has Z scores but no effects; run METAL with SCHEME STDERR",
                None => "it needs a column BETA or OR, and a column SE",
            }
            .into());
        };
        let groups = both(&["N_case", "N_cases", "N_event"], &["N_ctrl", "N_controls", "N_censor"]);
        let is_plink_linear = both(&["T_STAT"], &["OBS_CT"]).is_some();
        let is_binary = beta.is_none() || find(&["N_case", "N_event", "A1FREQ_CASES"]).is_some();
        Ok(Self {
            frequency: None,
            effect,
            is_ratio: beta.is_none(),
            error,
            interval,
            chisq: find(&["CHISQ", "CHISQ.Y1"]),
            people: find(&PEOPLE).map_or(groups.map(Vec::from).unwrap_or_default(), |it| vec![it]),
            test: find(&["TEST"]),
            error_code: find(&["ERRCODE"]),
            extra: find(&["EXTRA"]),
            is_linear: (is_binary || is_plink_linear).then_some(!is_binary),
        })
    }

    /// Returns whether the row has the variant's additive effect, and not a covariate's or an interaction's.
    pub(super) fn is_additive(&self, table: &TextTable) -> bool {
        self.test.is_none_or(|test| table.cell(test).eq_ignore_ascii_case("ADD"))
    }

    /// Returns the row's estimate for its effect allele, unless it has none.
    pub(super) fn estimate(&self, table: &TextTable) -> Result<Option<Reported>, InputError> {
        let is_unfinished = self.error_code.is_some_and(|at| table.text(at).is_some());
        if is_unfinished || self.extra.is_some_and(|at| table.cell(at).contains("TEST_FAIL")) {
            return Ok(None);
        }
        let number = |column: Option<usize>, (min, max): (f64, f64), must_be| {
            let Some(column) = column else { return Ok(f64::NAN) };
            match table.number(column)? {
                Some(value) if value < min || value > max => Err(table.bad_cell(column, must_be)),
                value => Ok(value.unwrap_or(f64::NAN)),
            }
        };
        let on_log_scale = |column| match self.is_ratio {
            true => number(Some(column), (0.0, f64::INFINITY), "a positive ratio").map(libm::log),
            false => number(Some(column), (f64::NEG_INFINITY, f64::INFINITY), ""),
        };
        let beta = on_log_scale(self.effect)?;
        let mut se = number(self.error, (0.0, f64::INFINITY), "positive")?;
        if let Some([lower, upper]) = self.interval.filter(|_| se.is_nan()) {
            se = (on_log_scale(upper)? - on_log_scale(lower)?) / (2.0 * NORMAL_QUANTILE);
        }
        let frequency = number(self.frequency, (0.0, 1.0), "a frequency from 0 to 1")? as f32;
        let chisq = number(self.chisq, (0.0, f64::INFINITY), "positive")? as f32;
        let chisq = chisq.is_finite().then_some(chisq);
        let counts =
            self.people.iter().map(|&at| number(Some(at), (0.0, 2e9), "a number of people"));
        let people = counts.sum::<Result<f64, _>>()?.round() as u32;
        // Within these bounds, weights and their sums neither overflow nor vanish.
        let is_usable = beta.abs() < 1e50 && (1e-50..1e50).contains(&se);
        Ok(is_usable.then_some(Reported { beta, se, chisq, frequency, people }))
    }
}

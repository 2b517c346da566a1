//! Checks a file's effects and standard errors against its own p-values.
//!
//! Firth's and saddlepoint p-values differ from Wald's where an effect is large, and genomic control changes all a
//! little. Only a difference in most rows, or a gross one in a long run of them, shows a misread column.

use libm::{exp, log};

/// A row tells something if either Z is above the first of these. Beyond the second, files often cap their p-values.
const TELLING_Z: [f64; 2] = [0.7, 8.0];
/// The ratio of two Z that agree, which allows a genomic control of 1.7, and the ratio that is gross. They are choices.
const MAX_RATIO: f64 = 1.3;
const MIN_GROSS_RATIO: f64 = 2.0;
/// What rounding may add to a Z.
const MAX_ROUNDING: f64 = 0.1;
/// The fewest rows, and the shortest run of gross ones, that can refuse a file.
const MIN_ROWS: u64 = 3;
const MIN_RUN_ROWS: u64 = 20;
/// From this logarithm on, a ratio's standard error can be told from its logarithm's.
const MIN_TELLING_EFFECT: f64 = 0.05;
/// Where ratios would lie that stand in a column of their logarithms.
const USUAL_RATIOS: std::ops::Range<f64> = 0.8..1.25;
const MIN_RATIO_ROWS: u64 = 10;

/// Counts the rows that could show a fault, and those that do.
#[derive(Default)]
struct Votes {
    all: u64,
    ayes: u64,
}

impl Votes {
    fn add(&mut self, is_aye: bool) {
        (self.all, self.ayes) = (self.all + 1, self.ayes + u64::from(is_aye));
    }

    fn is_carried(&self, min_ayes: u64) -> bool {
        self.ayes >= min_ayes && 3 * self.ayes > 2 * self.all
    }
}

/// What a file's rows have shown so far.
#[derive(Default)]
pub(super) struct OwnTests {
    disagreeing: Votes,
    with_ratios_error: Votes,
    like_ratios: Votes,
    has_negative_effect: bool,
    has_tests: bool,
    /// By how many the gross rows outnumber the agreeing ones, in the run up to here where that is most.
    gross_run: u64,
}

impl OwnTests {
    /// Adds a row, whose test has this `stated` absolute Z, or NaN. Fails if it ends a run that contradicts itself.
    pub(super) fn add(
        &mut self,
        [beta, se, stated]: [f64; 3],
        is_linear: bool,
    ) -> Result<(), String> {
        let wald = beta.abs() / se;
        self.has_negative_effect |= beta <= 0.0 || is_linear;
        self.has_tests |= !stated.is_nan();
        self.like_ratios.add(USUAL_RATIOS.contains(&beta));
        let (low, high) = (wald.min(stated), wald.max(stated));
        // A ratio that was rounded to 1 has lost its whole effect.
        if stated.is_nan() || beta == 0.0 || high < TELLING_Z[0] || low > TELLING_Z[1] {
            return Ok(());
        }
        let for_skewness = if is_linear { 1.0 } else { exp(beta.abs() / 3.0) };
        let ratio = (high - MAX_ROUNDING) / low / for_skewness;
        self.disagreeing.add(ratio > MAX_RATIO);
        if !is_linear && beta.abs() >= MIN_TELLING_EFFECT {
            self.with_ratios_error.add((log(stated / wald) / beta - 1.0).abs() < 0.25);
        }
        self.gross_run += u64::from(ratio > MIN_GROSS_RATIO);
        self.gross_run = self.gross_run.saturating_sub(u64::from(ratio <= MAX_RATIO));
        if self.gross_run < MIN_RUN_ROWS {
            return Ok(());
        }
        Err(format!("up to here, most rows of a run {CONTRADICT}"))
    }

    /// Checks the whole file, after its last row. Returns whether any row had a test.
    pub(super) fn finish(&self) -> Result<bool, String> {
        if self.with_ratios_error.is_carried(MIN_RATIO_ROWS) {
            return Err(
                "by its p-values, its standard errors are those of the ratios and not of their \
                        logarithms; divide each by its ratio"
                    .into(),
            );
        } else if !self.has_negative_effect && self.like_ratios.is_carried(MIN_RATIO_ROWS) {
            return Err("its effects are all positive and mostly near 1, as ratios are; name that column OR".into());
        } else if self.disagreeing.is_carried(MIN_ROWS) {
            return Err(format!("most of its rows {CONTRADICT}"));
        }
        Ok(self.has_tests)
    }
}

const CONTRADICT: &str = "have an effect and a standard error that contradict their own p-value; check that \
                          BETA holds no ratios, that SE is that of BETA, and that the p-value tests BETA";

/// Returns the absolute Z of a two-sided test, within 0.0005 (Abramowitz and Stegun 26.2.23).
pub(super) fn z_of(log10p: f64) -> f64 {
    let t = (2.0 * (std::f64::consts::LN_10 * log10p + std::f64::consts::LN_2)).sqrt();
    let above = 2.515_517 + t * (0.802_853 + t * 0.010_328);
    (t - above / (1.0 + t * (1.432_788 + t * (0.189_269 + t * 0.001_308)))).abs()
}

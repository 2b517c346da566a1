//! Recognises numbers that stand for a missing value, such as PLINK's -9.

/// The code for a missing value in PLINK's files.
pub(super) const PLINK_MISSING: f64 = -9.0;
/// Other common codes. They could be values, so they cause only a warning.
const OTHER_CODES: [f64; 16] = [
    -99999.0, -9999.0, -999.0, -888.0, -777.0, -99.0, -88.0, -7.0, -3.0, -1.0, 9.0, 99.0, 888.0,
    999.0, 9999.0, 99999.0,
];
/// How many standard deviations a code must lie beyond all other values. This and the next three
/// were chosen on the distributions in this module's test.
const MIN_GAP_DEVIATIONS: f64 = 2.0;
/// The same gap in the column's own units, so that -1 in a column of 0 and 1 is a value.
const MIN_GAP: f64 = 3.0;
/// A code among the other values is a spike if it occurs at least this often.
const MIN_SPIKE_COUNT: usize = 10;
/// A spike must also be this many times as frequent as each of the nearest values.
const MIN_SPIKE_RATIO: usize = 5;

/// The undeclared codes for a missing value that a column seems to hold.
#[derive(Clone, Copy, Default)]
pub(crate) struct MissingCodes {
    /// Whether -9 was read as missing.
    pub has_plink_code: bool,
    /// Whether a number such as -999 stands out. It was read as a value.
    pub has_other_code: bool,
    /// Whether a code was read as missing because the other file has a missing value there.
    pub has_unmatched_code: bool,
}

impl MissingCodes {
    /// Returns a warning for each kind of code in the column `name`. Each continues a sentence that
    /// starts with the site.
    pub(crate) fn notices(self, name: &str) -> impl Iterator<Item = String> + use<> {
        let plink = self.has_plink_code.then(|| {
            format!(
                "has -9 in column {name}, which was read as PLINK's code for a missing value. The \
                 line `{name} -9=NA` in its recode.txt confirms that, and `{name} -9=-9` denies it"
            )
        });
        let other = self.has_other_code.then(|| {
            format!(
                "has a number in column {name} that looks like a code for a missing value, such as \
                 -999, but was read as a value. The site should write NA, or add a line like \
                 `{name} -999=NA` to its recode.txt"
            )
        });
        let unmatched = self.has_unmatched_code.then(|| {
            format!(
                "has column {name} in two files, and one has a code such as -999 where the other has \
                 a missing value. It was read as missing. A line like `{name} -999=NA` in its \
                 recode.txt confirms that, and `{name} -999=-999` denies it"
            )
        });
        plink.into_iter().chain(other).chain(unmatched)
    }
}

/// Returns whether -9 occurs in `values`, and is plainly a code: nothing else is negative, it lies
/// far below everything else, or it is a spike.
pub(super) fn has_plink_code(values: &[f64]) -> bool {
    values.contains(&PLINK_MISSING) && {
        let others = Others::of(values, &[PLINK_MISSING]);
        others.0.first().is_none_or(|&least| least >= 0.0)
            || others.are_far_from(PLINK_MISSING)
            || others.have_spike(PLINK_MISSING, count(values, PLINK_MISSING))
    }
}

/// Returns whether another common code stands out from `values`, unless `is_declared` as a value.
pub(super) fn has_other_code(values: &[f64], is_declared: impl Fn(f64) -> bool) -> bool {
    // One person at 9 or 99 is more often the end of a long tail than a code.
    let is_frequent = |code: f64| count(values, code) >= if code.abs() > 99.0 { 1 } else { 3 };
    let codes: Vec<_> =
        OTHER_CODES.into_iter().filter(|&code| is_frequent(code) && !is_declared(code)).collect();
    !codes.is_empty() && {
        let others = Others::of(values, &codes);
        let is_spike =
            |code: f64| code.abs() >= 88.0 && others.have_spike(code, count(values, code));
        codes.iter().any(|&code| others.are_far_from(code) || is_spike(code))
    }
}

/// Returns whether `number` is often used for a missing value.
pub(super) fn is_common_code(number: f64) -> bool {
    number == PLINK_MISSING || OTHER_CODES.contains(&number)
}

/// Returns whether `code` lies far beyond all other `values`, apart from the common codes.
pub(super) fn is_far_from_others(code: f64, values: &[f64]) -> bool {
    let is_other = |value: &f64| *value != code && !is_common_code(*value);
    let others = Vec::from_iter(values.iter().copied().filter(is_other));
    // Most numbers lie among the others, which need no sorting to show that.
    !(others.iter().any(|&other| other < code) && others.iter().any(|&other| other > code))
        && Others::of(&others, &[]).are_far_from(code)
}

/// Returns whether `code` is a spike among `some` values, and as much more frequent there than in `rest`.
/// One of the rest must lie beyond it, since true values pile up at the end of a scale that was capped,
/// and the newest plates have the highest numbers.
pub(super) fn is_spike_only_in(code: f64, some: &[f64], rest: &[f64]) -> bool {
    let (here, there) = (count(some, code), count(rest, code));
    let is_beyond = |&value: &f64| value / code > 1.0 && !is_common_code(value);
    here * rest.len() >= MIN_SPIKE_RATIO * there * some.len()
        && rest.iter().any(is_beyond)
        && Others::of(some, &OTHER_CODES).have_spike(code, here)
}

fn count(values: &[f64], wanted: f64) -> usize {
    values.iter().filter(|&&value| value == wanted).count()
}

/// A column's values without the suspected codes, in ascending order.
struct Others(Vec<f64>);

impl Others {
    fn of(values: &[f64], codes: &[f64]) -> Self {
        let mut others = values.to_vec();
        others.retain(|value| !value.is_nan() && !codes.contains(value));
        others.sort_unstable_by(f64::total_cmp);
        Self(others)
    }

    fn are_far_from(&self, code: f64) -> bool {
        let (Some(least), Some(greatest)) = (self.0.first(), self.0.last()) else { return false };
        let mean = self.0.iter().sum::<f64>() / self.0.len() as f64;
        let variance =
            self.0.iter().map(|x| (x - mean) * (x - mean)).sum::<f64>() / self.0.len() as f64;
        (least - code).max(code - greatest) >= MIN_GAP.max(MIN_GAP_DEVIATIONS * variance.sqrt())
    }

    /// Compares the code's `count` with the two nearest values on each side, and with the nearest
    /// whole numbers, which are frequent too where some values were rounded.
    fn have_spike(&self, code: f64, count: usize) -> bool {
        let (below, above) = self.0.split_at(self.0.partition_point(|&value| value < code));
        let equal = |a: &f64, b: &f64| a == b;
        let nearest = below.chunk_by(equal).rev().take(2).chain(above.chunk_by(equal).take(2));
        let whole = [code - 1.0, code + 1.0].map(|value| self::count(&self.0, value));
        let most = nearest.map(<[f64]>::len).chain(whole).max().unwrap_or(0);
        !self.0.is_empty() && count >= MIN_SPIKE_COUNT.max(MIN_SPIKE_RATIO * most)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 2,000 bell-shaped values in multiples of `step`, and `count` copies of `code`.
    fn column(mean: f64, deviation: f64, step: f64, code: f64, count: usize) -> Vec<f64> {
        let scores =
            (0..2000).map(|i| crate::evaluate::normal_quantile((f64::from(i) + 0.5) / 2e3));
        let values = scores.map(|z| ((mean + deviation * z) / step).round() * step);
        values.chain(vec![code; count]).chain([f64::NAN]).collect()
    }

    #[test]
    fn minus_nine_is_a_code_only_where_it_stands_out() {
        for (mean, deviation, step, count, is_code) in [
            (0.0, 1.0, 1e-4, 1, true),
            (170.0, 40.0, 1.0, 1, true),
            (0.0, 10.0, 1e-4, 40, true),
            (0.0, 10.0, 1.0, 400, true),
            (0.0, 10.0, 1e-4, 2, false),
            (0.0, 10.0, 0.5, 0, false),
            (0.0, 2.4, 1.0, 1, false),
            (-9.0, 2.0, 1.0, 0, false),
        ] {
            let values = column(mean, deviation, step, -9.0, count);
            assert_eq!(has_plink_code(&values), is_code, "{mean} {deviation} {step} {count}");
        }
    }

    #[test]
    fn other_codes_are_noticed_and_ordinary_values_are_not() {
        for (mean, deviation, step, code, count, is_code) in [
            (55.0, 8.0, 1.0, -999.0, 1, true),
            (55.0, 8.0, 1.0, -1.0, 20, true),
            (0.0, 900.0, 0.1, -999.0, 30, true),
            (100.0, 15.0, 1.0, 99.0, 0, false),
            (0.0, 3.0, 1.0, -1.0, 0, false),
            (0.0, 0.5, 1.0, -1.0, 0, false),
        ] {
            let values = column(mean, deviation, step, code, count);
            assert_eq!(has_other_code(&values, |_| false), is_code, "{mean} {deviation} {code}");
            assert!(!has_other_code(&values, |declared| declared == code));
        }
    }
}

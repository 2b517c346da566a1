//! The test for values that may be codes for a missing one, such as PLINK's -9.
//!
//! The test never decides what a value means. It only makes the site say so.

/// The labels that plink2 and Python write for a missing value, either of which may be a true label,
/// and the errors of a spreadsheet's formulas that do not end in `!` or `?`.
const CODE_WORDS: [&str; 7] = ["NONE", "None", "#NV", "#N/D", "#N/B", "#I/T", "#Н/Д"];

/// Returns whether a label may stand for a missing value, as `#DIV/0!` and `#NAME?` do in any language.
pub(super) fn is_code_word(label: &str) -> bool {
    CODE_WORDS.contains(&label)
        || label.starts_with("Err:5")
        || label.starts_with('#') && label.ends_with(['!', '?'])
}

/// What PLINK 1 writes for a missing value, even in a column whose true values include it.
pub(super) const PLINK_CODE: f64 = -9.0;

/// How many standard deviations a code must lie beyond all other values. This and the next three
/// were chosen on the distributions in this module's test.
const MIN_GAP_DEVIATIONS: f64 = 2.0;
/// The same gap in the column's own units, so that a count may end with 7 and 9.
const MIN_GAP: f64 = 3.0;
/// A code among the other values is a spike if it occurs at least this often.
const MIN_SPIKE_COUNT: usize = 10;
/// A spike must also be this many times as frequent as each of the nearest values.
const MIN_SPIKE_RATIO: usize = 5;
/// PLINK's code is also a spike if it is this many standard errors commoner than its neighbours, which a true -9 is
/// in under one column of 4,000.
const MIN_EXCESS_Z: f64 = 3.5;
/// The middle of five neighbouring values can be this much commoner than the others, if they have under half of all
/// people.
const MAX_CURVATURE: f64 = 1.1;
/// Any other number may be a code if it is the column's least or greatest, and is zero or occurs this often.
const MIN_END_COUNT: usize = 2;
/// If only so many people have it, it needs this wider gap, since an assay's true zero can lie two deviations out.
const FEW_AT_END: usize = 2;
const MIN_GAP_DEVIATIONS_OF_FEW: f64 = 3.0;
/// At most one value in this many has it. The comparison between sites sees commoner ones, which are often true.
const MIN_VALUES_PER_END: usize = 50;
/// It must lie beyond the others by the span of the nearest this many distinct ones, so that a long tail has none.
const TAIL_VALUES: usize = 20;

/// Returns the numbers that may be codes among a column's `values`, in which NaN is missing.
pub(super) fn likely_codes(values: &[f64]) -> Vec<f64> {
    let mut codes = usual_codes(values);
    for end in [-1.0, 1.0].into_iter().filter_map(|sign| detached_end(values, sign)) {
        codes.extend((!codes.contains(&end)).then_some(end));
    }
    codes
}

/// Returns the greatest of the `values`, or the least if `sign` is negative, if it is zero or several people have it,
/// and it lies far beyond the rest, as a height of 0 does.
fn detached_end(values: &[f64], sign: f64) -> Option<f64> {
    let signed = values.iter().filter(|value| !value.is_nan()).map(|value| sign * value);
    let end = signed.clone().fold(f64::NEG_INFINITY, f64::max);
    let count = signed.clone().filter(|&value| value == end).count();
    if count < MIN_END_COUNT && end != 0.0
        || count == 0
        || count * MIN_VALUES_PER_END > signed.clone().count()
    {
        return None;
    }
    let mut others = Vec::from_iter(signed.filter(|&value| value < end));
    let deviation = standard_deviation(&others);
    others.sort_unstable_by(|a, b| b.total_cmp(a));
    others.dedup();
    let (gap, span) = (end - others[0], others[0] - others.get(TAIL_VALUES)?);
    let deviations =
        if count > FEW_AT_END { MIN_GAP_DEVIATIONS } else { MIN_GAP_DEVIATIONS_OF_FEW };
    (gap >= (deviations * deviation).max(span)).then_some(sign * end)
}

fn standard_deviation(values: &[f64]) -> f64 {
    let count = values.len() as f64;
    let mean = values.iter().sum::<f64>() / count;
    (values.iter().map(|x| (x - mean) * (x - mean)).sum::<f64>() / count).sqrt()
}

/// Returns the usual codes that stand out from the other `values`: as the only negative ones, by lying far beyond
/// them, or as a spike among them.
fn usual_codes(values: &[f64]) -> Vec<f64> {
    if !values.iter().copied().any(is_usual_code) {
        return Vec::new();
    }
    let mut sorted = Vec::from_iter(values.iter().copied().filter(|value| !value.is_nan()));
    sorted.sort_unstable_by(f64::total_cmp);
    let runs = sorted.chunk_by(|a, b| a == b);
    let (codes, others): (Vec<_>, Vec<_>) = runs.partition(|run| is_usual_code(run[0]));
    let others = others.concat();
    let stands_out = |run: &&[f64]| lies_apart(run[0], &others) || is_spike(run, &others);
    codes.into_iter().filter(stands_out).map(|run| run[0]).collect()
}

/// Returns whether surveys and programs use `value` for a missing one. Beside a few single digits,
/// those are numbers such as 77, -888, 9999, 999.9 and 998.
fn is_usual_code(value: f64) -> bool {
    if value.abs() < 77.0 {
        return [-9.0, -8.0, -7.0, -3.0, -1.0, 8.0, 9.0].contains(&value);
    } else if (100.0 * value).round() / 100.0 != value {
        return false;
    }
    let digits = value.abs().to_string().replace('.', "").into_bytes();
    let [start @ .., last @ b'7'..=b'9'] = &digits[..] else { return false };
    let repeats = |digit: u8| start.iter().all(|&other| other == digit);
    match value.fract() == 0.0 {
        true => repeats(*last) || repeats(b'9'),
        false => repeats(*last) && repeats(b'9'),
    }
}

/// Returns whether `code` is outside what the sorted `others` make plausible.
fn lies_apart(code: f64, others: &[f64]) -> bool {
    let (Some(&least), Some(&greatest)) = (others.first(), others.last()) else {
        // All of a site's people can be in centre 9 or on plate 99.
        return !(0.0..100.0).contains(&code);
    };
    let deviation = standard_deviation(others);
    // A column of only -1 and 1 is a usual coding of two groups.
    let is_only_negative = code < 0.0 && least >= 0.0 && (least, greatest) != (1.0, 1.0);
    is_only_negative
        || (least - code).max(code - greatest) >= MIN_GAP.max(MIN_GAP_DEVIATIONS * deviation)
}

/// Returns whether a `run` of one code is far longer than those of the two nearest values on each side
/// in the sorted `others`. The nearest whole numbers count too, since some values may be rounded.
fn is_spike(run: &[f64], others: &[f64]) -> bool {
    let code = run[0];
    let (below, above) = others.split_at(others.partition_point(|&value| value < code));
    let equal = |a: &f64, b: &f64| a == b;
    let nearest = below.chunk_by(equal).rev().take(2).chain(above.chunk_by(equal).take(2));
    let whole =
        [code - 1.0, code + 1.0].map(|near| others.iter().filter(|&&it| it == near).count());
    let most = nearest.clone().map(<[f64]>::len).chain(whole).max().unwrap_or(0);
    if code == PLINK_CODE && nearest.clone().count() == 4 {
        let is_whole_neighbour = |it: &&f64| it.fract() == 0.0 && (*it - code).abs() <= 2.0;
        let around = nearest.map(<[f64]>::len).sum::<usize>();
        let around = around.max(others.iter().filter(is_whole_neighbour).count());
        // The square root of a count has a variance of a quarter, and that of a mean of four has a sixteenth.
        let excess = (run.len() as f64).sqrt() - (MAX_CURVATURE * around as f64 / 4.0).sqrt();
        if 5 * around < 2 * others.len() && excess >= MIN_EXCESS_Z * (5.0_f64 / 16.0).sqrt() {
            return true;
        }
    }
    // Small numbers are often batches or the points of a scale, whose sizes differ.
    !(-8.0..=9.0).contains(&code)
        && !others.is_empty()
        && run.len() >= MIN_SPIKE_COUNT.max(MIN_SPIKE_RATIO * most)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns 50,000 bell-shaped values in multiples of `step`, and `count` copies of `code`.
    fn column(mean: f64, deviation: f64, step: f64, code: f64, count: usize) -> Vec<f64> {
        let scores =
            (0..50_000).map(|i| crate::evaluate::normal_quantile((f64::from(i) + 0.5) / 5e4));
        let values = scores.map(|z| ((mean + deviation * z) / step).round() * step);
        values.chain(vec![code; count]).chain([f64::NAN]).collect()
    }

    #[test]
    fn a_usual_code_is_reported_where_it_stands_out() {
        for (mean, deviation, step, code, count) in [
            (0.0, 1.0, 1e-4, -9.0, 1),
            (170.0, 30.0, 1.0, -9.0, 1),
            (0.0, 10.0, 1e-4, -9.0, 40),
            (0.0, 10.0, 1.0, -9.0, 500),
            (55.0, 8.0, 1.0, -999.0, 1),
            (27.0, 4.0, 0.1, 999.9, 1),
            (0.0, 900.0, 0.1, -999.0, 30),
            (0.0, 1e-4, 1e-6, 999_999_999.0, 1),
        ] {
            assert_eq!(likely_codes(&column(mean, deviation, step, code, count)), [code]);
        }
        assert_eq!(likely_codes(&[0.0, 1.0, 2.0, -1.0]), [-1.0]);
        assert_eq!(likely_codes(&[0.0, 1.0, 97.0, 98.0, 99.0]), [97.0, 98.0, 99.0]);
        assert_eq!(likely_codes(&[-999.0; 3]), [-999.0]);
    }

    #[test]
    fn any_repeated_number_is_reported_if_it_lies_far_beyond_the_others() {
        for (mean, deviation, step, code, count) in [
            (170.0, 9.0, 1.0, 0.0, 3),
            (170.0, 9.0, 0.1, 0.0, 1),
            (1.7, 0.09, 0.01, 0.0, 400),
            (27.0, 4.0, 0.1, 0.0, 200),
            (55.0, 8.0, 1.0, 555.0, 2),
            (0.0, 1.0, 1e-4, -100.0, 5),
        ] {
            assert_eq!(likely_codes(&column(mean, deviation, step, code, count)), [code]);
        }
    }

    #[test]
    fn long_tails_limits_of_assays_and_common_zeros_are_no_codes() {
        let normal = column(0.0, 1.0, 1e-4, 0.0, 0);
        let shapes: [fn(f64) -> f64; 5] = [
            |z| (10.0 * (1.5 * z).exp()).round() / 10.0 + 0.05,
            |z| z.exp().clamp(0.07, 13.0),
            |z| if z < -2.4 { -2.4 - 2f64.ln() } else { z },
            |z| if z < 0.0 { 0.0 } else { 40.0 + z },
            |z| if z > 3.6 { 5e5 } else { 1e4 * (3.0 * z.exp()).round() },
        ];
        for (number, shape) in shapes.into_iter().enumerate() {
            let values = Vec::from_iter(normal.iter().copied().map(shape));
            assert_eq!(likely_codes(&values), [0.0; 0], "shape {number}");
        }
    }

    #[test]
    fn ordinary_columns_have_none() {
        for mean in [-9.0, 0.0, 55.0, 100.0, 1000.0] {
            for deviation in [1.0, 2.4, 8.0, 15.0, 900.0] {
                for step in [1e-4, 0.1, 1.0] {
                    let codes = likely_codes(&column(mean, deviation, step, 0.0, 0));
                    assert_eq!(codes, [0.0; 0], "{mean} {deviation} {step}");
                }
            }
        }
        let batches = Vec::from_iter((1..=9).map(f64::from));
        for values in [&[-1.0, 1.0][..], &[9.0; 20], &batches] {
            assert_eq!(likely_codes(values), [0.0; 0], "{values:?}");
        }
    }
}

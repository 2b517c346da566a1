//! Combines dependent p-values by the Cauchy distribution (Liu and Xie 2020, JASA 115:393).

use std::f64::consts::PI;

use libm::{atan2, exp10, log10, tan};

/// Each p-value counts as at most this, since one near 1 would otherwise cancel all others.
const MAX_P: f64 = 0.99;
/// From this -log10 p on, cot(πp) is 1 / (πp) to every digit, and so is the tail.
const MIN_ASYMPTOTIC_LOG10P: f64 = 20.0;

/// Returns the tail of the mean of cot(πp), or `None` without any p-value. All are given as -log10 p.
pub fn acat(log10ps: impl IntoIterator<Item = f64>) -> Option<f64> {
    let all = Vec::from_iter(log10ps);
    let strongest = all.iter().copied().reduce(f64::max)?;
    let mean =
        |term: &dyn Fn(f64) -> f64| all.iter().map(|&it| term(it)).sum::<f64>() / all.len() as f64;
    if strongest >= MIN_ASYMPTOTIC_LOG10P {
        return Some(strongest + log10(mean(&|log10p| exp10(log10p - strongest))));
    }
    let statistic = mean(&|log10p| tan(PI * exp10(-log10p).min(MAX_P)).recip());
    Some(-log10(atan2(1.0, statistic) / PI))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_strong_p_value_costs_its_share_however_small_it_is() {
        for strongest in [12.0, 19.9, 20.1, 5000.0] {
            let combined = acat([strongest, 0.3, 0.0, 1.0]).unwrap();
            assert!((combined - strongest + log10(4.0)).abs() < 1e-9, "{combined}");
        }
    }

    #[test]
    fn equal_p_values_stay_as_they_are_up_to_the_cap() {
        assert!((acat([0.2; 3]).unwrap() - 0.2).abs() < 1e-15);
        assert!((acat([0.0]).unwrap() + log10(MAX_P)).abs() < 1e-15);
        assert_eq!(acat([]), None);
    }
}

//! Tests whether two traits' signals have one causal variant (Giambartolomei et al. 2014), from each signal's
//! log Bayes factors (Wallace 2021). The answers are those of `coloc.bf_bf` in R's coloc.

use std::collections::BTreeMap;

use cofit_core::VariantIndex;

use super::Signal;

/// A pair has no answer unless the shared variants have this much of each signal's posterior probability.
const MIN_SHARED_POSTERIOR: f64 = 0.5;

/// The prior probabilities that a variant is causal.
#[derive(Clone, Copy, Debug)]
pub struct ColocPriors {
    /// For the first trait only.
    pub first: f64,
    /// For the second trait only.
    pub second: f64,
    /// For both.
    pub both: f64,
}

impl Default for ColocPriors {
    fn default() -> Self {
        Self { first: 1e-4, second: 1e-4, both: 1e-5 }
    }
}

/// Returns the posterior probabilities of H0 to H4: that no trait has a causal variant, only the first, only the
/// second, each its own, or both the same. The signals must be of one variant list.
///
/// Only the variants of which both have evidence count. Returns `None` if a signal's causal variant is probably
/// not among those.
pub fn colocalise(first: &Signal, second: &Signal, priors: ColocPriors) -> Option<[f64; 5]> {
    let (first, second) = (evidence(first), evidence(second));
    let shared = first.iter().filter_map(|(variant, &log)| Some([log, *second.get(variant)?]));
    let shared = Vec::from_iter(shared);
    let [one, two] = [0, 1].map(|side| log_sum_exp(shared.iter().map(|it| it[side])));
    let is_shared = |total: f64, all: &BTreeMap<_, f64>| {
        libm::exp(total - log_sum_exp(all.values().copied())) >= MIN_SHARED_POSTERIOR
    };
    if !is_shared(one, &first) || !is_shared(two, &second) {
        return None;
    }
    let same = log_sum_exp(shared.iter().map(|it| it[0] + it[1]));
    let distinct = one + two + libm::log(-libm::expm1((same - one - two).min(0.0)));
    let [p1, p2, p12] = [priors.first, priors.second, priors.both].map(libm::log);
    let logs = [0.0, p1 + one, p2 + two, p1 + p2 + distinct, p12 + same];
    let total = log_sum_exp(logs.iter().copied());
    Some(logs.map(|log| libm::exp(log - total)))
}

/// Returns a signal's log Bayes factors. A conditioning variant has no row, but it is in the model already, so
/// its factor is exactly one.
fn evidence(signal: &Signal) -> BTreeMap<VariantIndex, f64> {
    let given = signal.given.iter().map(|&variant| (variant, 0.0));
    given.chain(signal.log_bayes_factors.iter().copied()).collect()
}

/// Returns the logarithm of the sum of the exponentials, which is minus infinity for no terms.
fn log_sum_exp(logs: impl Iterator<Item = f64> + Clone) -> f64 {
    let largest = logs.clone().fold(f64::NEG_INFINITY, f64::max);
    largest + libm::log(logs.map(|log| libm::exp(log - largest)).sum())
}

#[cfg(test)]
mod tests {
    use super::*;

    fn signal(first: u32, logs: &[f64]) -> Signal {
        Signal {
            log_bayes_factors: (first..).zip(logs.iter().copied()).collect(),
            ..Signal::new(0)
        }
    }

    #[test]
    fn huge_bayes_factors_and_a_single_variant_give_probabilities() {
        let test = |a: &[f64], b: &[f64]| {
            colocalise(&signal(0, a), &signal(0, b), ColocPriors::default()).unwrap()
        };
        assert_eq!(test(&[9e3, 0.0], &[8e3, 0.0]), [0.0, 0.0, 0.0, 0.0, 1.0]);
        assert_eq!(test(&[9e3, 0.0], &[0.0, 8e3]), [0.0, 0.0, 0.0, 1.0, 0.0]);
        assert_eq!(test(&[30.0], &[30.0])[3], 0.0);
    }

    #[test]
    fn a_signal_is_distinct_from_the_variant_on_which_it_is_conditioned() {
        let conditioned = Signal { given: vec![0], ..signal(1, &[50.0]) };
        let found = colocalise(&signal(0, &[50.0, 0.0]), &conditioned, ColocPriors::default());
        assert!(found.unwrap()[3] > 0.99);
    }

    #[test]
    fn a_signal_outside_the_shared_variants_has_no_answer() {
        let first = signal(0, &[50.0, 0.0, 0.0]);
        for start in [1, 3] {
            assert_eq!(colocalise(&first, &signal(start, &[50.0]), ColocPriors::default()), None);
        }
    }
}

//! Computes expressions and filters from one site's phenotype table.

use cofit_core::{Condition, Expression, Filter, Operator, are_tied, without_rounding_error};

use crate::table::MAX_ABS_VALUE;
use crate::{PhenotypeTable, TableError};

/// Returns the value of `expression` for each sample, or NaN where it is missing or undefined.
///
/// `rint` ranks the samples that are flagged in `ranked`, and gives zero to the others who have a
/// value. So who has a value does not depend on `ranked`.
pub(crate) fn evaluate(
    expression: &Expression,
    table: &PhenotypeTable,
    samples: &[String],
    ranked: &[bool],
) -> Result<Vec<f64>, TableError> {
    let inner = |expression| evaluate(expression, table, samples, ranked);
    let mut values = match expression {
        Expression::Column(name) => return Ok(table.numbers(&[name], samples)?.remove(0)),
        Expression::Rint(argument) => inverse_normal_ranks(inner(argument)?, ranked, 0.0),
        Expression::Log(argument) => inner(argument)?.into_iter().map(libm::log).collect(),
        Expression::Power(base, exponent) => {
            inner(base)?.into_iter().map(|base| libm::pow(base, *exponent)).collect()
        }
        Expression::Product(factors) => {
            let mut product = vec![1.0; samples.len()];
            for factor in factors {
                product.iter_mut().zip(inner(factor)?).for_each(|(product, x)| *product *= x);
            }
            product
        }
        Expression::Number(number) => vec![*number; samples.len()],
        Expression::Arithmetic(operator, operands) => {
            let pairs = inner(&operands[0])?.into_iter().zip(inner(&operands[1])?);
            pairs.map(|(left, right)| apply(*operator, left, right)).collect()
        }
    };
    values.iter_mut().filter(|x| x.abs() > MAX_ABS_VALUE).for_each(|x| *x = f64::NAN);
    Ok(values)
}

fn apply(operator: Operator, left: f64, right: f64) -> f64 {
    match operator {
        // What rounding leaves of a zero would be tied with nothing.
        Operator::Add if are_tied(left, -right) => 0.0,
        Operator::Subtract if are_tied(left, right) => 0.0,
        Operator::Add => left + right,
        Operator::Subtract => left - right,
        Operator::Multiply => left * right,
        Operator::Divide => left / right,
        // Otherwise 1 to a missing power would be 1.
        Operator::Raise if left.is_nan() || right.is_nan() => f64::NAN,
        Operator::Raise => libm::pow(left, right),
    }
}

/// Gives the `analysed` samples one value if only rounding tells theirs apart. A fit would otherwise
/// scale those errors up to a variable.
pub(crate) fn level_if_constant(mut values: Vec<f64>, analysed: &[bool]) -> Vec<f64> {
    let mut own = values.iter().zip(analysed).filter(|it| *it.1).map(|it| *it.0);
    if let Some(first) = own.next().filter(|&first| own.all(|it| are_tied(first, it))) {
        let constant = without_rounding_error(first);
        values.iter_mut().zip(analysed).filter(|it| *it.1).for_each(|it| *it.0 = constant);
    }
    values
}

/// Returns whether each sample meets `filter`.
pub(crate) fn meets(
    filter: &Filter,
    table: &PhenotypeTable,
    samples: &[String],
) -> Result<Vec<bool>, TableError> {
    let by_label = |label: &str, is_wanted: bool| {
        let label = table.requested_label(&filter.column, label);
        let labels = table.labels(&filter.column, samples)?;
        Ok(labels.iter().map(|own| own.is_some() && (*own == label) == is_wanted).collect())
    };
    let by_number = |holds: &dyn Fn(f64) -> bool| {
        Ok(table.numbers(&[&filter.column], samples)?.remove(0).into_iter().map(holds).collect())
    };
    match filter.condition {
        Condition::Equal(ref label) => by_label(label, true),
        Condition::NotEqual(ref label) => by_label(label, false),
        Condition::Present => by_number(&|x| !x.is_nan()),
        Condition::Below(bound) => by_number(&|x| x < bound && !are_tied(x, bound)),
        Condition::AtMost(bound) => by_number(&|x| x < bound || are_tied(x, bound)),
        Condition::Above(bound) => by_number(&|x| x > bound && !are_tied(x, bound)),
        Condition::AtLeast(bound) => by_number(&|x| x > bound || are_tied(x, bound)),
    }
}

/// Replaces each of the n ranked values by the normal quantile of (r - 0.5) / n, where r is its rank
/// and ties share their average rank. Values near zero may have the rounding errors of `scale`.
pub(crate) fn inverse_normal_ranks(values: Vec<f64>, ranked: &[bool], scale: f64) -> Vec<f64> {
    let flagged = values.iter().copied().zip(0..).zip(ranked);
    let mut order: Vec<(f64, usize)> =
        flagged.filter(|((value, _), is)| **is && !value.is_nan()).map(|(pair, _)| pair).collect();
    order.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
    let mut scores: Vec<f64> = values.iter().map(|&x| if x.is_nan() { x } else { 0.0 }).collect();
    let mut below = 0;
    for ties in order.chunk_by(|a, b| are_tied(a.0, b.0) || are_tied(scale, scale + (b.0 - a.0))) {
        let score = normal_quantile((below as f64 + ties.len() as f64 / 2.0) / order.len() as f64);
        ties.iter().for_each(|&(_, sample)| scores[sample] = score);
        below += ties.len();
    }
    scores
}

/// Returns the standard normal quantile of `p`, with the same bits on every processor.
///
/// It starts from formula 26.2.22 of Abramowitz and Stegun, whose error is under 0.003, and takes two
/// steps of Halley's method, each of which triples the correct digits.
pub(crate) fn normal_quantile(p: f64) -> f64 {
    if p >= 0.5 {
        return if p == 0.5 { 0.0 } else { -normal_quantile(1.0 - p) };
    }
    let t = libm::sqrt(-2.0 * libm::log(p));
    let mut x = (2.30753 + 0.27061 * t) / (1.0 + t * (0.99229 + 0.04481 * t)) - t;
    for _ in 0..2 {
        let excess = 0.5 * libm::erfc(-x / std::f64::consts::SQRT_2) - p;
        let newton_step = excess * libm::sqrt(std::f64::consts::TAU) * libm::exp(x * x / 2.0);
        x -= newton_step / (1.0 + x * newton_step / 2.0);
    }
    x
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn quantiles_are_those_of_the_tables() {
        for (p, x) in [(0.975, 1.959963984540054), (1e-7, -5.199337582192817), (0.5, 0.0)] {
            assert!((normal_quantile(p) - x).abs() < 1e-13, "{p}");
        }
    }

    #[test]
    fn ties_share_a_rank_and_only_the_flagged_are_ranked() {
        let ranked = [true, true, false, true, true, true];
        let scores = inverse_normal_ranks(vec![9.0, 2.0, -5.0, 2.0, f64::NAN, 1.0], &ranked, 0.0);
        let top = normal_quantile(3.5 / 4.0);
        assert_eq!(format!("{scores:?}"), format!("{:?}", [top, 0.0, 0.0, 0.0, f64::NAN, -top]));
    }

    #[test]
    fn rounding_splits_no_ties() {
        assert_eq!(inverse_normal_ranks(vec![0.3, 0.1 + 0.2], &[true; 2], 0.0), [0.0; 2]);
        assert_eq!(apply(Operator::Subtract, 0.1 + 0.2, 0.3), 0.0);
    }
}

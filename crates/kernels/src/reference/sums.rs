//! Defines the sums of the Newton-Raphson rounds, the cross products and the counts.
//!
//! Each kernel takes the analysed samples' dosages, NaN where missing, and may overwrite them.

use cofit_regression::linalg::{BLOCK, PackedTriangle, add_scaled, dot};
use cofit_regression::logistic::LogisticTerms;
use cofit_regression::{
    CrossProducts, Design, DosageCounts, Evaluation, ExactCoding, GenotypeCoding, NewtonPoint,
    SampleGroup,
};

/// Counts the calls and carriers among the samples of `group`.
pub(crate) fn count(design: &Design, group: SampleGroup, dosages: &mut [f64]) -> DosageCounts {
    let Some(males) = design.males.as_ref().filter(|_| group != SampleGroup::All) else {
        return DosageCounts::of(dosages);
    };
    let sex = f64::from(group == SampleGroup::Males);
    let chosen = dosages.iter().zip(&males.indicator).filter(|(_, male)| **male == sex);
    DosageCounts::of(&mut chosen.map(|(&dosage, _)| dosage).collect::<Vec<_>>())
}

/// Computes the genotype column's unweighted products X'g, y'g and g'g.
pub(crate) fn cross_products(
    design: &Design,
    genotype: &GenotypeCoding,
    dosages: &mut [f64],
) -> CrossProducts {
    let column = into_column(design, genotype, dosages);
    CrossProducts {
        with_columns: design.columns.iter().map(|other| dot(other, column)).collect(),
        with_outcome: dot(&design.outcome, column),
        with_itself: dot(column, column),
    }
}

/// Computes the logistic loss, score and information at `point`, with Firth's terms if it has them.
pub(crate) fn evaluate(design: &Design, point: &NewtonPoint, dosages: &mut [f64]) -> Evaluation {
    let genotype = into_column(design, &point.genotype, dosages);
    let order = point.coefficients.len();
    let mut sums = Evaluation {
        loss: 0.0,
        score: vec![0.0; order],
        information: PackedTriangle::zeros(order),
    };
    let mut columns = Vec::with_capacity(order);
    for start in (0..genotype.len()).step_by(BLOCK) {
        let samples = start..genotype.len().min(start + BLOCK);
        columns.clear();
        columns.extend(design.columns.iter().map(|column| &column[samples.clone()]));
        columns.push(&genotype[samples.clone()]);
        add_block(
            &mut sums,
            point,
            &columns,
            &design.predictor[samples.clone()],
            &design.outcome[samples],
        );
    }
    sums
}

/// Adds the terms of at most `BLOCK` samples. Summing by blocks limits rounding error.
fn add_block(
    sums: &mut Evaluation,
    point: &NewtonPoint,
    columns: &[&[f64]],
    null: &[f64],
    outcomes: &[f64],
) {
    let mut predictors = combine(&point.coefficients, columns);
    add_scaled(&mut predictors, 1.0, null);
    let (mut residuals, mut weights, mut loss) = ([0.0; BLOCK], [0.0; BLOCK], 0.0);
    for (sample, &outcome) in outcomes.iter().enumerate() {
        let terms = LogisticTerms::at(predictors[sample], outcome);
        (residuals[sample], weights[sample]) = (terms.residual, terms.weight);
        loss += terms.loss();
    }
    sums.loss += loss;

    if let Some(root) = &point.hat_root {
        let mut squares = [0.0; BLOCK];
        for row in 0..root.dimension() {
            let whitened = combine(root.row(row), columns);
            squares.iter_mut().zip(whitened).for_each(|(square, part)| *square += part * part);
        }
        for (sample, &outcome) in outcomes.iter().enumerate() {
            // A hat value can exceed 1 only by rounding. The sums' fixed-point ranges rely on that
            // limit.
            let hat = (weights[sample] * squares[sample]).min(1.0);
            residuals[sample] += hat * (0.5 - outcome + residuals[sample]);
            weights[sample] *= 1.0 + hat;
        }
    }

    for (i, column) in columns.iter().enumerate() {
        sums.score[i] += dot(column, &residuals);
        let mut weighted = weights;
        weighted.iter_mut().zip(*column).for_each(|(weight, value)| *weight *= value);
        for (j, other) in columns[..=i].iter().enumerate() {
            sums.information[(i, j)] += dot(other, &weighted);
        }
    }
}

fn combine(coefficients: &[f64], columns: &[&[f64]]) -> [f64; BLOCK] {
    let mut combined = [0.0; BLOCK];
    coefficients.iter().zip(columns).for_each(|(&b, column)| add_scaled(&mut combined, b, column));
    combined
}

/// Turns dosages into the genotype column that `genotype` defines, in place.
pub(crate) fn into_column<'a>(
    design: &Design,
    genotype: &GenotypeCoding,
    dosages: &'a mut [f64],
) -> &'a [f64] {
    if let Some(exact) = &genotype.exact {
        let of_analysed = |all: &Vec<f64>| {
            all.iter().zip(&design.analysed).filter_map(|(&it, &is)| is.then_some(it)).collect()
        };
        let conditioning = Vec::from_iter(design.conditioning.iter().map(of_analysed));
        dosages.iter_mut().filter(|it| it.is_nan()).for_each(|it| *it = ExactCoding::MISSING);
        for (dosage, male) in
            dosages.iter_mut().zip(design.males.iter().flat_map(|it| &it.indicator))
        {
            *dosage *= 1.0 - 0.5 * male;
        }
        exact.apply(&conditioning, 0, dosages, &mut vec![0.0; dosages.len()]);
    } else {
        for dosage in dosages.iter_mut() {
            *dosage = if dosage.is_nan() { 0.0 } else { *dosage - genotype.fill };
        }
        if let Some(males) = &design.males {
            // Halving moves the mean too, which is put back so that the column stays centred.
            for (centred, male) in dosages.iter_mut().zip(&males.indicator) {
                *centred -= 0.5 * (male * *centred + (male - males.share) * genotype.fill);
            }
        }
    }
    for (coefficient, column) in genotype.projection_coefficients.iter().zip(&design.columns) {
        add_scaled(dosages, -coefficient, column);
    }
    dosages
}

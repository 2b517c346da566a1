//! The sums of full rounds. Dosages are the analysed people's, NaN where missing.

use cofit_regression::linalg::{BLOCK, PackedTriangle, add_scaled, dot};
use cofit_regression::logistic::LogisticTerms;
use cofit_regression::{
    CrossProducts, Design, DosageCounts, Evaluation, GenotypeCoding, NewtonPoint,
};

pub fn count_males(design: &Design, dosages: &mut [f64]) -> DosageCounts {
    let indicator = design.males.iter().flat_map(|males| &males.indicator);
    let males = dosages.iter().zip(indicator).filter(|(_, male)| **male == 1.0);
    DosageCounts::of(&mut males.map(|(&dosage, _)| dosage).collect::<Vec<_>>())
}

pub fn multiply(design: &Design, genotype: &GenotypeCoding, dosages: &mut [f64]) -> CrossProducts {
    let column = into_column(design, genotype, dosages);
    CrossProducts {
        with_columns: design.columns.iter().map(|other| dot(other, column)).collect(),
        with_outcome: dot(&design.outcome, column),
        with_itself: dot(column, column),
    }
}

pub fn evaluate(design: &Design, point: &NewtonPoint, dosages: &mut [f64]) -> Evaluation {
    let genotype = into_column(design, &point.genotype, dosages);
    let order = point.coefficients.len();
    let mut sums = Evaluation {
        loss: 0.0,
        score: vec![0.0; order],
        information: PackedTriangle::zeros(order),
    };
    let mut columns = Vec::with_capacity(order);
    for start in (0..genotype.len()).step_by(BLOCK) {
        let people = start..genotype.len().min(start + BLOCK);
        columns.clear();
        columns.extend(design.columns.iter().map(|column| &column[people.clone()]));
        columns.push(&genotype[people.clone()]);
        add_block(
            &mut sums,
            point,
            &columns,
            &design.predictor[people.clone()],
            &design.outcome[people],
        );
    }
    sums
}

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
    for (person, &outcome) in outcomes.iter().enumerate() {
        let terms = LogisticTerms::at(predictors[person], outcome);
        (residuals[person], weights[person]) = (terms.residual, terms.weight);
        loss += terms.loss();
    }
    sums.loss += loss;

    if let Some(root) = &point.hat_root {
        let mut squares = [0.0; BLOCK];
        for row in 0..root.dimension() {
            let whitened = combine(root.row(row), columns);
            squares.iter_mut().zip(whitened).for_each(|(square, part)| *square += part * part);
        }
        for (person, &outcome) in outcomes.iter().enumerate() {
            // No hat value exceeds 1 but by rounding, and the sums' ranges rely on that.
            let hat = (weights[person] * squares[person]).min(1.0);
            residuals[person] += hat * (0.5 - outcome + residuals[person]);
            weights[person] *= 1.0 + hat;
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

pub fn into_column<'a>(
    design: &Design,
    genotype: &GenotypeCoding,
    dosages: &'a mut [f64],
) -> &'a [f64] {
    for dosage in dosages.iter_mut() {
        *dosage = if dosage.is_nan() { 0.0 } else { *dosage - genotype.mean };
    }
    if let Some(males) = &design.males {
        // Halving moves the mean too, which is put back so that the column stays centred.
        for (centred, male) in dosages.iter_mut().zip(&males.indicator) {
            *centred -= 0.5 * (male * *centred + (male - males.share) * genotype.mean);
        }
    }
    for (coefficient, column) in genotype.projection_coefficients.iter().zip(&design.columns) {
        add_scaled(dosages, -coefficient, column);
    }
    dosages
}

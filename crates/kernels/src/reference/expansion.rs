//! Defines a variant's [`Expansion`] at any point, from every analysed sample in float64.

use cofit_core::Family;
use cofit_genotypes::{Chunk, StoreError};
use cofit_regression::linalg::{add_scaled, dot, total};
use cofit_regression::{
    Design, Expansion, ExpansionVectors, Expansions, GenotypeCoding, SiteBasis, Task, Work,
};

use super::TaskVariants;
use super::sums::into_column;

/// Answers [`Work::Expand`] or [`Work::ExpandAt`]. At the null fit, h is the dosage's weighted residual
/// on the basis.
pub(crate) fn answer(
    chunk: &Chunk,
    design: &Design,
    basis: &SiteBasis,
    task: &Task,
) -> Result<Expansions, StoreError> {
    let mut all = Expansions::zeros(task.variants().len(), basis.columns.len());
    let coded = GenotypeCoding::centred;
    TaskVariants { chunk, design, task }.map(|row, dosages| {
        let (scalars, vectors) = all.row_mut(row);
        let genotype = match task.work() {
            Work::Expand(points) => {
                let genotype = into_column(design, &coded(points[row].mean), dosages);
                add_scaled(vectors.tangent, -1.0, &basis.coordinates(genotype));
                genotype
            }
            Work::ExpandAt(points) => {
                let (point, base, tangent) = points.row(row);
                scalars.beta = point.beta;
                vectors.base.copy_from_slice(base);
                vectors.tangent.copy_from_slice(tangent);
                into_column(design, &coded(point.mean), dosages)
            }
            _ => unreachable!("the task asks for expansions"),
        };
        expand(design.family, basis, genotype, scalars, vectors);
    })?;
    Ok(all)
}

/// Completes an expansion whose β, base and tangent are set.
fn expand(
    family: Family,
    basis: &SiteBasis,
    genotype: &[f64],
    expansion: &mut Expansion,
    ExpansionVectors { gamma, base, tangent }: ExpansionVectors<&mut [f64]>,
) {
    let combine = |factor: f64, coefficients: &[f64]| {
        let mut column = Vec::from_iter(genotype.iter().map(|g| factor * g));
        coefficients.iter().zip(&basis.columns).for_each(|(&b, z)| add_scaled(&mut column, b, z));
        column
    };
    let (shifts, h) = (combine(expansion.beta, base), combine(1.0, tangent));
    let [p, q] = &basis.probabilities;
    let losses = Vec::from_iter((0..h.len()).map(|i| loss_terms(family, p[i], q[i], shifts[i])));
    let each = |term: &dyn Fn(usize) -> f64| Vec::from_iter((0..h.len()).map(term));
    let summary = &basis.summary;

    for (order, factorial) in [1.0, 1.0, 2.0, 6.0, 24.0].into_iter().enumerate() {
        let power = |i: usize| (0..order).fold(-1.0 / factorial, |power, _| power * h[i]);
        expansion.phi[order] = total(&each(&|i| losses[i][order] * power(i)));
        if order < 3 {
            let factors = each(&|i| losses[i][order + 1] * power(i));
            gamma[order]
                .iter_mut()
                .zip(&basis.columns)
                .for_each(|(sum, z)| *sum = dot(z, &factors));
        }
    }
    expansion.score = dot(&basis.residuals, genotype);
    expansion.phi[0] += expansion.beta * expansion.score + dot(base, &summary.null_score);
    expansion.phi[1] += expansion.score + dot(tangent, &summary.null_score);
    add_scaled(gamma[0], 1.0, &summary.null_score);
    (expansion.phi_degree, expansion.gamma_degree) = (4, [2; 2]);
    if family.is_quantitative() {
        return;
    }

    let greatest = |values: &[f64]| values.iter().fold(0.0, |most: f64, x| most.max(x.abs()));
    let (largest, drift, leverages) = (greatest(&h), greatest(&shifts), &basis.leverages);
    let changes = each(&|i| losses[i][2] - basis.weights[i]);
    let sizes = each(&|i| changes[i].abs());
    // The positive and the negative terms each have a norm of at most their trace.
    let change = 0.5 * (dot(&sizes, leverages) + dot(&changes, leverages).abs());
    let change = (change + total(&sizes) / summary.weight).min(drift.exp_m1());
    let intercept_change = dot(&sizes, &each(&|i| sizes[i] / basis.weights[i])) / summary.weight;
    let squares = each(&|i| losses[i][2] * h[i] * h[i]);
    let fourth = dot(&squares, &each(&|i| h[i] * h[i]));
    let weighted_h = [
        (total(&squares) / summary.weight).sqrt(),
        dot(&squares, leverages).sqrt().min(largest * (1.0 + change).sqrt()),
    ];
    let slope = dot(&each(&|i| (losses[i][2] * h[i]).abs()), leverages);
    *expansion = Expansion {
        phi_tail: largest * fourth,
        gamma_tail: weighted_h.map(|root| root * fourth.sqrt()),
        weight_slope: [weighted_h[0] * (1.0 + change).sqrt(), slope.min(largest * (1.0 + change))],
        weighted_h,
        weight_change: [change.min(intercept_change.sqrt()), change],
        drift,
        largest,
        ..*expansion
    };
}

/// Returns a sample's loss beyond its linear term, after its linear predictor has moved by `shift`
/// from where the probabilities were `p` and `q`, and the first four derivatives of that.
fn loss_terms(family: Family, p: f64, q: f64, shift: f64) -> [f64; 5] {
    if family.is_quantitative() {
        return [0.5 * shift * shift, shift, 1.0, 0.0, 0.0];
    }
    // This starts from the smaller probability, because 1 + grown could cancel otherwise.
    let (sign, less, more) = if p > q { (-1.0, q, p) } else { (1.0, p, q) };
    let grown = less * (sign * shift).exp_m1();
    let moved = more * grown / (1.0 + grown);
    let (weight, moved) = ((less + moved) * (more / (1.0 + grown)), sign * moved);
    let loss = grown.ln_1p() - less * sign * shift;
    [loss, moved, weight, weight * (q - p - 2.0 * moved), weight * (1.0 - 6.0 * weight)]
}

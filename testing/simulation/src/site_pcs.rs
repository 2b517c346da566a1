//! A reference fit of height with an intercept and the first principal component of each site.
//!
//! It shares no arithmetic with the code under test.

use cofit_core::{Coding, VariantIndex};

use crate::dataset::scanned_variants;
use crate::pooled::{self, Sample};

/// Returns the variant's beta and standard error, from each site's [`adjusted`] samples.
pub(crate) fn fit(sites: &[&[Sample]], variant: VariantIndex) -> Option<(f64, f64)> {
    let samples = Vec::from_iter(sites.iter().copied().flatten());
    let (beta, se) = pooled::fit(&samples, variant, Coding::Additive, false)?;
    let freedom = samples.len() - 2 - 2 * sites.len();
    Some((beta, se * ((samples.len() - 3) as f64 / freedom as f64).sqrt()))
}

/// Regresses one site's heights, ages and dosages on its intercept and its component (Frisch-Waugh-Lovell).
pub(crate) fn adjusted(samples: &[Sample]) -> Vec<Sample> {
    let (component, mut samples) = (first_component(samples), samples.to_vec());
    let mut adjust = |cell: &dyn Fn(&mut Sample) -> &mut f64| {
        let values = centred(samples.iter_mut().map(|it| *cell(it)).collect());
        let slope = dot(&values, &component);
        for ((sample, value), score) in samples.iter_mut().zip(values).zip(&component) {
            *cell(sample) = value - slope * score;
        }
    };
    adjust(&|it| &mut it.height);
    adjust(&|it| &mut it.age);
    scanned_variants().for_each(|variant| adjust(&|it| it.dosages.entry(variant).or_default()));
    samples
}

/// Returns whether two people have nearly the same value of the site's component, and together carry over a
/// quarter of its variance. The outlier check must take them for twins.
pub(crate) fn has_seeming_twins(samples: &[Sample]) -> bool {
    let component = first_component(samples);
    component.iter().enumerate().any(|(person, own)| {
        let is_close = |(other, value): (usize, &f64)| {
            other != person && (value - own).abs() < 0.1 * own.abs()
        };
        2.0 * own * own > 0.25 && component.iter().enumerate().any(is_close)
    })
}

/// Finds the leading eigenvector of the common, pruned dosages by the power method.
fn first_component(samples: &[Sample]) -> Vec<f64> {
    let mut kept: Vec<Vec<f64>> = Vec::new();
    for variant in scanned_variants() {
        let rounded = |it: &Sample| (it.dosages[&variant] * 127.0).round_ties_even() / 127.0;
        let dosages = Vec::from_iter(samples.iter().map(rounded));
        let p = dosages.iter().sum::<f64>() / (2 * samples.len()) as f64;
        let z = centred(dosages.iter().map(|it| it / (p * (1.0 - p)).sqrt()).collect());
        let is_linked = |it: &Vec<f64>| dot(it, &z).powi(2) > 0.1 * dot(it, it) * dot(&z, &z);
        if p.min(1.0 - p) > 0.05 && !kept.iter().any(is_linked) {
            kept.push(z);
        }
    }
    let mut rows =
        Vec::from_iter((0..samples.len()).map(|i| Vec::from_iter(kept.iter().map(|z| z[i]))));
    // Each pass squares the matrix.
    for _ in 0..20 {
        let size: f64 = rows.iter().map(|row| dot(row, row)).sum();
        rows = rows.iter().map(|a| rows.iter().map(|b| dot(a, b) / size).collect()).collect();
    }
    let length = dot(&rows[0], &rows[0]).sqrt();
    rows[0].iter().map(|it| it / length).collect()
}

fn centred(values: Vec<f64>) -> Vec<f64> {
    let mean = values.iter().sum::<f64>() / values.len() as f64;
    values.into_iter().map(|it| it - mean).collect()
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    a.iter().zip(b).map(|(a, b)| a * b).sum()
}

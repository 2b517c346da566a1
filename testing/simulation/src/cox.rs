//! A reference fit of Cox's model, with age and one variant, the disease as the event and height as its time.
//!
//! It shares no arithmetic with the code under test.

use cofit_core::VariantIndex;

use crate::pooled::Sample;

/// Returns the variant's beta and standard error, with the log-F penalty if the plain fit is extreme.
pub(crate) fn fit(sites: &[&[Sample]], variant: VariantIndex) -> Option<(f64, f64)> {
    let latest_first = |samples: &&[Sample]| {
        let row = |it: &Sample| [it.height, it.disease, it.age, it.dosages[&variant]];
        let mut rows = Vec::from_iter(samples.iter().map(row));
        rows.sort_by(|a, b| b[0].total_cmp(&a[0]));
        rows
    };
    let strata = Vec::from_iter(sites.iter().map(latest_first));
    let is_moderate = |&(beta, se): &(f64, f64)| beta.abs() <= 5.0 && se <= 5.0;
    climb(&strata, 0.0).filter(is_moderate).or_else(|| climb(&strata, 1.0))
}

/// Takes half steps of Newton-Raphson. No two times in a stratum may be equal.
fn climb(strata: &[Vec<[f64; 4]>], penalty: f64) -> Option<(f64, f64)> {
    let (mut alpha, mut beta) = (0.0_f64, 0.0_f64);
    for _ in 0..500 {
        let q = 1.0 / (1.0 + (-beta).exp());
        let (mut score_a, mut score_g) = (0.0, penalty * (0.5 - q));
        let (mut aa, mut ag, mut gg) = (0.0, 0.0, penalty * q * (1.0 - q));
        for rows in strata {
            let mut sums = [0.0; 6];
            for &[_, event, a, g] in rows {
                let risk = (alpha * a + beta * g).exp();
                for (sum, term) in sums.iter_mut().zip([1.0, a, g, a * a, a * g, g * g]) {
                    *sum += risk * term;
                }
                let mean = sums.map(|sum| sum / sums[0]);
                score_a += event * (a - mean[1]);
                score_g += event * (g - mean[2]);
                aa += event * (mean[3] - mean[1] * mean[1]);
                ag += event * (mean[4] - mean[1] * mean[2]);
                gg += event * (mean[5] - mean[2] * mean[2]);
            }
        }
        let determinant = aa * gg - ag * ag;
        let step =
            [gg * score_a - ag * score_g, aa * score_g - ag * score_a].map(|it| it / determinant);
        if step.iter().all(|change| change.abs() < 1e-11) {
            return Some((beta, (aa / determinant).sqrt()));
        }
        (alpha, beta) = (alpha + 0.5 * step[0], beta + 0.5 * step[1]);
    }
    None
}

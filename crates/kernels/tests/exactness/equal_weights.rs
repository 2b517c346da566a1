//! Checks the likelihood ratios of a large scan without covariates, whose people all round the same way.
//!
//! `COFIT_EQUAL_WEIGHTS_VARIANTS=1536` runs it at the size that showed
//! `journal/bugs/float32-loss-had-no-slack.md`.

use cofit_core::{Family, Firth, Outcome};
use cofit_kernels::Engine;
use cofit_regression::IterationBudget;
use fastrand::Rng;
use rayon::prelude::*;

use crate::cohort::{Cohort, Draw, Scan, Variant, divide};
use crate::consortium::Consortium;

const PEOPLE: usize = 620_000;

/// Returns BETA and the likelihood-ratio statistic, from the table of outcomes by hard calls.
fn fit_table(variant: &Variant, outcome: &[f64]) -> (f64, f64) {
    let mut table = [[0.0; 2]; 4];
    for (person, &y) in outcome.iter().enumerate() {
        let call = variant.numerator(person);
        table[if call.is_nan() { 3 } else { call as usize }][y as usize] += 1.0;
    }
    let sizes = table.map(|[controls, cases]| controls + cases);
    let mean = (sizes[1] + 2.0 * sizes[2]) / (sizes[0] + sizes[1] + sizes[2]);
    let cells = [-mean, 1.0 - mean, 2.0 - mean, 0.0].into_iter().zip(sizes).zip(table);
    let cases: f64 = outcome.iter().sum();
    let null = (cases / (outcome.len() as f64 - cases)).ln();
    let [mut intercept, mut beta] = [null, 0.0];
    for _ in 0..30 {
        let [mut u0, mut u1, mut i00, mut i01, mut i11] = [0.0; 5];
        for ((g, size), [_, cases]) in cells.clone() {
            let p = 1.0 / (1.0 + (-intercept - beta * g).exp());
            let (r, w) = (cases - size * p, size * p * (1.0 - p));
            [u0, u1, i00, i01, i11] = [u0 + r, u1 + r * g, i00 + w, i01 + w * g, i11 + w * g * g];
        }
        let determinant = i00 * i11 - i01 * i01;
        intercept += (i11 * u0 - i01 * u1) / determinant;
        beta += (i00 * u1 - i01 * u0) / determinant;
    }
    let gain = |((g, size), [_, cases]): ((f64, f64), [f64; 2])| {
        let predictor = intercept + beta * g;
        cases * (predictor - null) - size * (predictor.exp().ln_1p() - null.exp().ln_1p())
    };
    (beta, 2.0 * cells.map(gain).sum::<f64>())
}

#[test]
fn the_likelihood_ratio_is_within_its_bound_where_all_weights_are_equal() {
    let count = std::env::var("COFIT_EQUAL_WEIGHTS_VARIANTS").map_or(96, |it| it.parse().unwrap());
    let (sites, site) = divide(PEOPLE, &[0.6, 0.3, 0.1]);
    let check = |seed: u64| {
        let rng = &mut Rng::with_seed(seed);
        let log_odds = [-6.0, -4.5, -2.2, -0.3][seed as usize % 4];
        let outcome = Vec::from_iter(site.iter().map(|_| rng.status(log_odds)));
        let variant = |_| {
            let (frequency, missing) = (rng.power_of_ten(-2.0, -0.4), rng.uniform(0.0, 0.9));
            let effect = rng.one_of(&[0.0, 0.03, 0.15]) * rng.normal(1.0);
            let frequencies = [frequency, frequency * effect.exp()];
            let dosage = |&y: &f64| match rng.chance(missing) {
                true => f64::NAN,
                false => rng.genotype(frequencies[y as usize]),
            };
            Variant::new(outcome.iter().map(dosage).collect(), Some(1))
        };
        let variants = Vec::from_iter((0..24).map(variant));
        let scan = Scan {
            family: Family::Logistic,
            firth: Firth::Off,
            analysed: vec![true; site.len()],
            outcome: outcome.clone(),
            ..Scan::default()
        };
        let cohort = Cohort { sites: sites.clone(), variants, scans: vec![scan] };
        let (consortium, all) = (Consortium::new(&cohort, false), Vec::from_iter(0..24));
        let mut workers = consortium.workers(Engine::from_env(), 1);
        let batch = consortium.fit(&[(0, &all)], IterationBudget::UntilConverged, &mut workers);
        let errors = batch.rows[0].iter().zip(&cohort.variants).map(|(row, variant)| {
            let Outcome::Fitted(_, found) = row.outcome else { panic!("{row:?}") };
            if found.method != cofit_core::Method::MaximumLikelihood {
                return 0.0;
            }
            let (beta, chisq) = fit_table(variant, &outcome);
            assert!((found.beta - beta).abs() < 1e-6, "{found:?} should have {beta}");
            // The slope of -ln p in |Z| is below |Z| + 0.8.
            let (z, exact) = (found.chisq.sqrt(), chisq.max(0.0).sqrt());
            (z - exact).abs() * (exact + 0.8) / std::f64::consts::LN_10 / (1.0 + found.log10p)
        });
        errors.fold(0.0, f64::max)
    };
    let worst = (0..count / 24).into_par_iter().map(check).reduce(|| 0.0, f64::max);
    println!("the worst error was {worst:.1e} times 1 + LOG10P");
    assert!(worst < 1e-4);
}

//! Checks that the non-carriers' series keeps its limits, at points and variants that are chosen against its bounds.

use cofit_core::Family;
use cofit_genotypes::Dosages;
use cofit_kernels::{Engine, PreparedDesign};
use cofit_regression::linalg::{PackedTriangle, add_scaled, dot};
use cofit_regression::{
    Evaluation, GenotypeCoding, NewtonPoint, Partials, Residues, SeriesLimits, SiteBasis, Task,
    Work,
};
use fastrand::Rng;

use crate::site::normal;
use crate::{PEOPLE, answer, hard_site};

/// Returns L⁻¹ v, for the Cholesky factor L.
fn whiten(factor: &PackedTriangle, vector: &[f64]) -> Vec<f64> {
    let mut solved = Vec::new();
    for (i, value) in vector.iter().enumerate() {
        solved.push((value - dot(&factor.row(i)[..i], &solved)) / factor[(i, i)]);
    }
    solved
}

fn form(matrix: &PackedTriangle, vector: &[f64]) -> f64 {
    let all = (0..vector.len()).flat_map(|i| (0..vector.len()).map(move |j| (i, j)));
    all.map(|(i, j)| matrix[(i.max(j), i.min(j))] * vector[i] * vector[j]).sum()
}

/// Returns the three errors that [`SeriesLimits`] limits, where h has these coefficients.
fn errors(mut found: Evaluation, exact: &Evaluation, h: &[f64]) -> [f64; 3] {
    found.add_scaled(-1.0, exact);
    let whitened = whiten(&exact.information.cholesky().unwrap(), &found.score);
    [dot(&whitened, &whitened).sqrt(), dot(&found.score, h), form(&found.information, h)]
        .map(f64::abs)
}

#[test]
fn the_series_is_used_beyond_its_radius_only_within_each_limit() {
    let rng = &mut Rng::with_seed(11);
    let (mut site, designs) = hard_site(0.002, rng);
    // The first three people have most of the first component's information, and carry these variants.
    site.members[..3].fill(true);
    for (variant, carriers) in site.variants.iter_mut().zip([1, 2, 3, 3, 20, 200]) {
        let codes = (0..PEOPLE).map(|person| u16::from(person < carriers)).collect();
        *variant = Dosages::Dense { codes, denominator: 1 };
    }
    let (chunk, mut served, mut worst) = (&site.chunks()[0], 0, [0.0f64; 3]);
    for mut design in designs.into_iter().filter(|it| it.family == Family::Logistic) {
        let basis = SiteBasis::new(&design);
        design.columns.splice(1.., basis.columns[1..].iter().cloned());
        let (columns, fast) = (design.columns.len(), PreparedDesign::new(design.clone()));
        let plain = PreparedDesign::with_engine(Engine::Reference, design.clone());
        for variant in (0..40).filter(|&it| chunk.differing_count(it).is_some()) {
            // The non-carriers' column is zero, unless the site's major allele is the others' minor one.
            let mut genotype = GenotypeCoding::centred(0.01);
            genotype.projection_coefficients = vec![0.0; columns];
            genotype.projection_coefficients[0] = -0.01;
            let (level, beta) = (f64::from(chunk.major_homozygote(variant)), 9.0 * rng.f64() - 6.0);
            // The predictors move towards the extreme people, all alike, or in any direction.
            let direction = |rng: &mut Rng| {
                let (kind, size) =
                    (rng.u8(..3), 0.3 * rng.f64() * if rng.bool() { 1.0 } else { -1.0 });
                let part = |j: usize| match (kind, j) {
                    (0, 1) | (1, 0) => size,
                    (2, 0) => 0.1 * size,
                    (2, _) => size * normal(rng),
                    _ => 0.0,
                };
                Vec::from_iter((0..columns).map(part))
            };
            let mut coefficients = direction(rng);
            let mut regression = if rng.bool() { coefficients.clone() } else { direction(rng) };
            (coefficients[0], regression[0]) =
                (coefficients[0] - beta * level, regression[0] + level);
            coefficients.push(beta);
            let point = |series_limits| NewtonPoint {
                genotype: genotype.clone(),
                coefficients: coefficients.clone(),
                hat_root: None,
                series_radius: 1e-9,
                series_limits,
                residues: Residues::Exact,
            };
            let evaluate = |design, points: Vec<NewtonPoint>| {
                let task = Task::new(vec![variant; points.len()], Work::Evaluate(points));
                let Partials::Evaluations(all) = answer(chunk, design, &task) else { panic!() };
                all
            };
            let exact = evaluate(&plain, vec![point(None)]).remove(0);
            if exact.information.cholesky().is_none() {
                continue;
            }
            // The limits get a regression that is off by as much as they allow.
            let miss = if rng.bool() { regression.clone() } else { vec![0.0; columns] };
            let h = Vec::from_iter(regression.iter().map(|part| -part).chain([1.0]));
            add_scaled(&mut regression, -1.0, &miss);
            let regression_error = form(&exact.information, &miss).sqrt();
            for (kind, worst) in worst.iter_mut().enumerate() {
                let ladder = Vec::from_iter((0..24).map(|step| 0.01 * 0.5f64.powi(step)));
                let limited = |&limit: &f64| {
                    let [max_decrement, max_score_error, max_information_error] =
                        [0, 1, 2].map(|it| if it == kind { limit } else { f64::INFINITY });
                    point(Some(Box::new(SeriesLimits {
                        regression: regression.clone(),
                        regression_error,
                        max_decrement,
                        max_score_error,
                        max_information_error,
                    })))
                };
                let all = evaluate(&fast, ladder.iter().map(limited).collect());
                for (found, limit) in all.into_iter().zip(ladder) {
                    let error = errors(found, &exact, &h)[kind];
                    assert!(error <= limit, "{error:e} exceeds limit {kind}, {limit:e}");
                    (*worst, served) =
                        (worst.max(error / limit), served + usize::from(error > 1e-10));
                }
            }
        }
    }
    assert!(served > 1000 && worst.iter().all(|&share| share > 0.3), "{served} {worst:?}");
}

//! Checks the expansions that do not come from the planes against exact sums.

use cofit_core::Family;
use cofit_genotypes::{Chunk, Dosages};
use cofit_kernels::{ChunkTask, Engine, PreparedDesign, Scratch, run_fused};
use cofit_regression::linalg::{PackedTriangle, add_scaled, dot};
use cofit_regression::{
    Design, Expansions, NullPoint, SeriesPoint, SeriesPoints, SiteBasis, Task, Work,
};
use fastrand::Rng;

use crate::site::normal;
use crate::{LEVELS, PEOPLE, answer, first_read, genotype, hard_site, mean_of, variants_of};

/// A linear scan with this unit gets so many digits that its sums need no allowance for their rounding.
const HUGE_UNIT_SE: f64 = 1e9;

/// Returns the hard site's dosages, chunks and designs. Many variants are sparse, and two are absent.
fn site(rng: &mut Rng) -> (Vec<Dosages>, Vec<Chunk>, Vec<Design>) {
    let (mut site, designs) = hard_site(0.0005, rng);
    site.variants[7] = Dosages::Float(vec![f64::NAN; PEOPLE]);
    site.variants[8] = Dosages::Dense { codes: vec![u16::MAX; PEOPLE], denominator: 1 };
    site.variants[9] = Dosages::Dense { codes: vec![2; PEOPLE], denominator: 1 };
    (site.variants.clone(), site.chunks(), designs)
}

pub(crate) fn expansions(chunk: &Chunk, design: &PreparedDesign, task: &Task) -> Expansions {
    answer(chunk, design, task).expansions(task).unwrap()
}

/// Returns a task with points near the profile, whose sizes and limits call for every method.
pub(crate) fn second_read(
    design: &Design,
    all: &[Dosages],
    variants: Vec<u32>,
    rng: &mut Rng,
) -> Task {
    let basis = SiteBasis::new(design);
    let mut points = SeriesPoints::new(basis.columns.len());
    for &variant in &variants {
        let (mean, beta) = (mean_of(variant), normal(rng) * [0.02, 0.1, 0.3, 1.0][rng.usize(..4)]);
        let g = genotype(design, &all[variant as usize], mean);
        let mut jittered = |factor: f64| {
            Vec::from_iter(basis.coordinates(&g).iter().map(|x| factor * (0.01 * normal(rng) - x)))
        };
        let (base, tangent) = (jittered(beta), jittered(1.0));
        let limit = basis.summary.weight * 10f64.powi(-rng.i32(4..11));
        let (score, exact) = (dot(&basis.residuals, &g), rng.u8(..4) == 0);
        let max_slack = [f64::INFINITY, limit, 10.0 * limit];
        points.push(
            SeriesPoint { mean, beta, exact, score, score_sd: 0.0, max_slack },
            &base,
            &tangent,
        );
    }
    Task::new(variants, Work::ExpandAt(points))
}

/// Checks each coefficient against the reference kernel's at the same point, and each bound against
/// what it bounds. `rounding` is the error that is allowed beyond the slack, as a share of the terms.
pub(crate) fn check_row(
    design: &Design,
    basis: &SiteBasis,
    g: &[f64],
    [found, exact]: [&Expansions; 2],
    (row, rounding): (usize, f64),
) {
    let ((found, vectors), (exact, exact_vectors)) = (found.row(row), exact.row(row));
    let combine = |factor: f64, coefficients: &[f64]| {
        let mut column = Vec::from_iter(g.iter().map(|g| factor * g));
        coefficients.iter().zip(&basis.columns).for_each(|(&b, z)| add_scaled(&mut column, b, z));
        column
    };
    let (delta, h) = (combine(found.beta, vectors.base), combine(1.0, vectors.tangent));
    let each = |value: &dyn Fn(usize) -> f64| Vec::from_iter((0..h.len()).map(value));
    let p = each(&|i| 1.0 / (1.0 + (-design.predictor[i] - delta[i]).exp()));
    let is_linear = design.family == Family::Linear;
    let w = each(&|i| if is_linear { 1.0 } else { p[i] * (1.0 - p[i]) });
    let moment = |power: i32| each(&|i| w[i] * h[i].abs().powi(power));
    let sum = |terms: Vec<f64>| terms.iter().sum::<f64>();

    let residuals = dot(&basis.residuals, &basis.residuals).sqrt();
    let tiny = 1e-12 * (basis.summary.weight + residuals);
    let sigmas = if design.pooled.unit_se == HUGE_UNIT_SE { 0.0 } else { 6.0 };
    assert!((found.score - exact.score).abs() < tiny + sigmas * found.phi_sd[1]);
    let shifted = sum(each(&|i| w[i].max(basis.weights[i]) * delta[i] * delta[i]));
    let second = sum(moment(2));
    let sizes = [shifted, (shifted * second).sqrt(), second, second, second + sum(moment(4))];
    for (j, size) in sizes.into_iter().enumerate() {
        let (error, slack) = ((found.phi[j] - exact.phi[j]).abs(), found.phi_slack[j]);
        let slack = slack + sigmas * found.phi_sd[j];
        assert!(
            error <= slack + rounding * size + tiny,
            "φ{j} is off by {error:e}: {size:e} {found:?}"
        );
    }
    for (j, size) in [shifted, second, sum(moment(4)) + second].into_iter().enumerate() {
        let mut errors = vectors.gamma[j].to_vec();
        add_scaled(&mut errors, -1.0, exact_vectors.gamma[j]);
        let (error, slack) = (dot(&errors, &errors).sqrt(), found.gamma_slack[j]);
        let slack = slack + sigmas * found.gamma_sd[1][j];
        let size = size.sqrt() + dot(vectors.tangent, vectors.tangent).sqrt();
        assert!(error <= slack + rounding * size + tiny, "Γ{j} is off by {error:e}: {found:?}");
    }
    if is_linear {
        return;
    }

    let lengths = |terms: &[f64]| {
        let sums = Vec::from_iter(basis.columns.iter().map(|z| dot(z, terms)));
        [sums[0].abs(), dot(&sums[1..], &sums[1..]).sqrt()]
    };
    let norms = |terms: &[f64]| {
        let [first, rest] = lengths(terms).map(|length| length * basis.columns[0][0]);
        [first.hypot(rest), PackedTriangle::gram(&basis.columns[1..], terms).norm_bound() / 1.02]
    };
    if found.phi_degree == 5 {
        let fifth = |i: usize| w[i] * (1.0 - 2.0 * p[i]) * (1.0 - 12.0 * w[i]) * h[i].powi(5);
        let error = (found.phi[5] + sum(each(&fifth)) / 120.0).abs();
        assert!(error <= found.phi_slack[5] + rounding * sum(moment(5)) + tiny, "φ5: {error:e}");
        let cubes = each(&|i| w[i] * (1.0 - 6.0 * w[i]) * h[i].powi(3) / 6.0);
        let mut errors = Vec::from_iter(basis.columns.iter().map(|z| dot(z, &cubes)));
        add_scaled(&mut errors, 1.0, vectors.gamma[3]);
        let (error, size) = (dot(&errors, &errors).sqrt(), sum(moment(6)).sqrt());
        assert!(error <= found.gamma_slack[3] + rounding * size + tiny, "Γ3: {error:e}");
    }
    let greatest = |values: &[f64]| values.iter().fold(0.0, |most: f64, x| most.max(x.abs()));
    for (name, bounds, exact) in [
        ("sizes", [found.largest, found.drift], [greatest(&h), greatest(&delta)]),
        ("tail of φ", [found.phi_tail; 2], [sum(moment(i32::from(found.phi_degree) + 1)); 2]),
        ("tail of Γ", found.gamma_tail, lengths(&moment(i32::from(found.gamma_degree[0]) + 1))),
        ("slope", found.weight_slope, norms(&each(&|i| w[i] * (1.0 - 2.0 * p[i]) * h[i]))),
        ("change", found.weight_change, norms(&each(&|i| w[i] - basis.weights[i]))),
        (
            "h",
            found.weighted_h,
            [second / basis.summary.weight, norms(&moment(2))[1]].map(f64::sqrt),
        ),
    ] {
        let holds = (0..2).all(|part| bounds[part] * (1.0 + 1e-4) + 1e-6 >= exact[part]);
        assert!(holds, "{name}: {bounds:?} < {exact:?}");
    }
}

#[test]
fn a_second_read_is_within_its_slack_and_every_bound_holds() {
    let rng = &mut Rng::with_seed(4);
    let (dosages, chunks, designs) = site(rng);
    // These count the logistic rows by whether they have the slack of a series, and of float32.
    let mut methods = [[0; 2]; 2];
    for design in &designs {
        let (basis, fast) = (SiteBasis::new(design), PreparedDesign::new(design.clone()));
        let plain = PreparedDesign::with_engine(Engine::Reference, design.clone());
        for chunk in &chunks {
            let task = second_read(design, &dosages, variants_of(chunk), rng);
            let [found, exact] = [&fast, &plain].map(|design| expansions(chunk, design, &task));
            let Work::ExpandAt(points) = task.work() else { unreachable!() };
            for (row, &variant) in task.variants().iter().enumerate() {
                let (point, expansion) = (points.row(row).0, found.row(row).0);
                let g = genotype(design, &dosages[variant as usize], point.mean);
                let is_exact = point.exact || design.family == Family::Linear;
                let rounding = if is_exact { 1e-12 } else { 3e-7 };
                if expansion.drift < 50.0 {
                    check_row(design, &basis, &g, [&found, &exact], (row, rounding));
                    assert!((0..3).all(|j| expansion.phi_slack[j] < point.max_slack[j]));
                }
                if design.family == Family::Logistic {
                    let has_series = expansion.gamma_slack[0] > 0.0;
                    let is_single =
                        if has_series { !point.exact } else { expansion.phi_slack[2] > 0.0 };
                    methods[usize::from(has_series)][usize::from(is_single)] += 1;
                }
            }
        }
    }
    assert!(methods.as_flattened().iter().all(|&count| count >= 30), "{methods:?}");
}

#[test]
fn a_first_expansion_without_planes_is_within_its_slack_and_every_bound_holds() {
    let ((dosages, chunks, mut designs), mut checked) = (site(&mut Rng::with_seed(5)), [0; 2]);
    for mut design in designs.clone().into_iter().filter(|it| it.family == Family::Linear) {
        design.pooled.unit_se = HUGE_UNIT_SE;
        designs.push(design);
    }
    for (design, exact) in designs.iter().flat_map(|design| [(design, false), (design, true)]) {
        let (basis, fast) = (SiteBasis::new(design), PreparedDesign::new(design.clone()));
        let plain = PreparedDesign::with_engine(Engine::Reference, design.clone());
        for chunk in &chunks {
            let variants = variants_of(chunk);
            let nulls = variants.iter().map(|&variant| NullPoint { mean: mean_of(variant), exact });
            let found = expansions(
                chunk,
                &fast,
                &Task::new(variants.clone(), Work::Expand(nulls.collect())),
            );
            let mut points = SeriesPoints::new(basis.columns.len());
            for (row, &variant) in variants.iter().enumerate() {
                let (mean, vectors, max_slack) = (mean_of(variant), found.row(row).1, [0.0; 3]);
                let point =
                    SeriesPoint { mean, beta: 0.0, exact, score: 0.0, score_sd: 0.0, max_slack };
                points.push(point, vectors.base, vectors.tangent);
            }
            let truth =
                expansions(chunk, &plain, &Task::new(variants.clone(), Work::ExpandAt(points)));
            for (row, &variant) in variants.iter().enumerate() {
                // That includes all linear rows, whose planes are exact.
                if found.row(row).0.gamma_sd[0][1] == 0.0 {
                    let g = genotype(design, &dosages[variant as usize], mean_of(variant));
                    let rounding =
                        if exact || design.family == Family::Linear { 1e-12 } else { 3e-7 };
                    check_row(design, &basis, &g, [&found, &truth], (row, rounding));
                    checked[usize::from(exact)] += 1;
                }
            }
        }
    }
    assert!(checked[0] > 500 && checked[1] == designs.len() * dosages.len(), "{checked:?}");
}

#[test]
fn a_second_read_has_the_same_bits_alone_in_any_company_and_with_any_instructions() {
    let rng = &mut Rng::with_seed(6);
    let (dosages, chunks, designs) = site(rng);
    let mut asked = Vec::new();
    for (scan, design) in designs.iter().enumerate() {
        for chunk in chunks.iter().chain(&chunks) {
            let mut some = || variants_of(chunk).into_iter().filter(|_| rng.u8(..4) == 0).collect();
            let (first, second) = (some(), some());
            asked.push((scan, chunk, first_read(first)));
            asked.push((scan, chunk, second_read(design, &dosages, second, rng)));
        }
    }
    let prepare = |level| {
        let prepare =
            |design: &Design| PreparedDesign::with_engine(Engine::Tiled(level), design.clone());
        Vec::from_iter(designs.iter().map(prepare))
    };
    let row_bytes = |all: &Expansions, row: usize| {
        let (scalars, vectors) = all.row(row);
        postcard::to_stdvec(&(scalars, vectors.gamma, vectors.base, vectors.tangent)).unwrap()
    };
    let prepared = prepare(LEVELS[2]);
    let alone = |(scan, chunk, task): &(usize, &Chunk, Task), row: usize| {
        let variants = vec![task.variants()[row]];
        let task = if let Work::ExpandAt(all) = task.work() {
            let (point, base, tangent) = all.row(row);
            let mut one = SeriesPoints::new(base.len());
            one.push(*point, base, tangent);
            Task::new(variants, Work::ExpandAt(one))
        } else {
            first_read(variants)
        };
        row_bytes(&expansions(chunk, &prepared[*scan], &task), 0)
    };
    for level in LEVELS {
        rng.shuffle(&mut asked);
        let designs = prepare(level);
        let tasks = asked.iter().map(|(scan, chunk, task)| ChunkTask {
            chunk,
            design: &designs[*scan],
            task,
        });
        let replies = run_fused(&Vec::from_iter(tasks), &mut Scratch::default()).unwrap();
        for (one, reply) in asked.iter().zip(replies) {
            let all = reply.expansions(&one.2).unwrap();
            assert!(
                (0..all.rows()).all(|row| row_bytes(&all, row) == alone(one, row)),
                "{level:?}"
            );
        }
    }
}

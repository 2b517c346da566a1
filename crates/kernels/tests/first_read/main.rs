//! Checks the first read and its counts against exact sums, and that company never changes a bit.

mod counts;
mod residues;
mod second_read;
mod site;

use cofit_core::{CHUNK_VARIANTS, Family};
use cofit_genotypes::{Chunk, Dosages, MISSING, SimdLevel};
use cofit_kernels::{ChunkTask, Engine, PreparedDesign, Scratch, run_fused, run_reading_early};
use cofit_regression::linalg::{PackedTriangle, add_scaled, dot};
use cofit_regression::{
    Design, Expansions, NullPoint, Partials, SampleGroup, SiteBasis, Task, Work,
};
use fastrand::Rng;

use self::site::{Grid, ScanKind, Site};

const PEOPLE: usize = 5000 + 37;
const VARIANTS: usize = 150;
const LEVELS: [SimdLevel; 3] = [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512];
const GRIDS: [Grid; 6] = [
    Grid::Codes(1),
    Grid::Codes(16384),
    Grid::Floats,
    Grid::Codes(255),
    Grid::Codes(10000),
    Grid::Codes(32767),
];

/// Returns a site with every kind of record, and every kind of scan. One person's first principal
/// component is so far out that some variants' residuals are too large for the planes.
fn hard_site(lowest_frequency: f64, rng: &mut Rng) -> (Site, Vec<Design>) {
    let mut site = Site::new(PEOPLE, 3, rng);
    site.components[0][..3].fill(8.0);
    for variant in 0..VARIANTS {
        let frequency = lowest_frequency * (0.5 / lowest_frequency).powf(rng.f64());
        site.add_variant(GRIDS[variant % 6], frequency, [0.0, 0.0, 0.01, 0.4][rng.usize(..4)], rng);
    }
    let mut designs = Vec::new();
    for log_odds in [None, Some(-1.0), Some(-4.5), Some(5.0)] {
        for (components, has_other_covariates, halves_males) in
            [(3, true, false), (0, false, false), (1, true, false), (3, true, true)]
        {
            designs.push(site.design(
                ScanKind { log_odds, components, has_other_covariates, halves_males },
                rng,
            ));
        }
    }
    // Scans that claim to be huge and to have their own components get the coarsest recipe.
    for design in designs.iter_mut().step_by(3) {
        (design.pooled.unit_se, design.site_covariate_count) = (0.0, design.ancestry.columns.len());
    }
    (site, designs)
}

/// Returns a stand-in for the pooled mean, which need not be near the site's.
fn mean_of(variant: u32) -> f64 {
    f64::from(variant % 19) / 9.0
}

fn first_read(variants: Vec<u32>) -> Task {
    let points = variants.iter().map(|&variant| NullPoint { mean: mean_of(variant), exact: false });
    Task::new(variants.clone(), Work::Expand(points.collect()))
}

fn variants_of(chunk: &Chunk) -> Vec<u32> {
    (0..VARIANTS as u32).filter(|variant| variant / CHUNK_VARIANTS == chunk.number()).collect()
}

fn answer(chunk: &Chunk, design: &PreparedDesign, task: &Task) -> Partials {
    cofit_kernels::run(chunk, &[(design, task)], &mut Scratch::default()).unwrap().remove(0)
}

/// Returns the centred genotype column of a design's analysed samples.
fn genotype(design: &Design, dosages: &Dosages, mean: f64) -> Vec<f64> {
    let (mut all, mut analysed) = (Vec::new(), design.analysed.iter());
    dosages.to_f64(&mut all);
    all.retain(|_| analysed.next() == Some(&true));
    let coded = |(index, dosage): (usize, f64)| {
        let (male, share) =
            design.males.as_ref().map_or((0.0, 0.0), |it| (it.indicator[index], it.share));
        (1.0 - male / 2.0) * if dosage.is_nan() { mean } else { dosage }
            - (1.0 - share / 2.0) * mean
    };
    all.into_iter().enumerate().map(coded).collect()
}

/// Compares one row with the exact sums for its tangent. Adds each rounding error, in its stated standard
/// deviations, to `errors`.
fn check_row(
    family: Family,
    basis: &SiteBasis,
    g: &[f64],
    (all, row): (&Expansions, usize),
    errors: &mut Vec<f64>,
) {
    let ((expansion, vectors), mut h) = (all.row(row), g.to_vec());
    vectors.tangent.iter().zip(&basis.columns).for_each(|(&b, z)| add_scaled(&mut h, b, z));
    let [p, q] = &basis.probabilities;
    let each = |value: &dyn Fn(usize) -> f64| Vec::from_iter((0..h.len()).map(value));
    let derivative = |j: usize, i: usize| {
        let (w, slope) = (basis.weights[i], q[i] - p[i]);
        match family {
            Family::Linear => f64::from(j == 1),
            Family::Logistic => w * [1.0, slope, 1.0 - 6.0 * w, slope * (1.0 - 12.0 * w)][j - 1],
        }
    };
    let mut compare = |found: f64, terms: &[f64], other: &[f64], [sd, packed]: [f64; 2]| {
        // Float32 rounds each h by a few units in the last place of its parts.
        let sizes = each(&|i| (terms[i] * other[i]).abs() * (1.0 + 0.1 / h[i].abs().max(1e-3)));
        let (error, allowance) = (found - dot(terms, other), 1.5e-7 * sizes.iter().sum::<f64>());
        let allowance = allowance + packed;
        assert!(
            error.abs() <= 6.0 * sd + allowance,
            "an error of {error:e} with {sd:e}, {allowance:e}"
        );
        errors.extend((sd > allowance).then_some(error / sd));
    };

    let allowed =
        1e-10 * dot(&basis.residuals, &basis.residuals).sqrt() + 6.0 * expansion.phi_sd[1];
    assert!((expansion.score - dot(&basis.residuals, g)).abs() < allowed);
    assert!(
        (expansion.phi[1] - dot(&basis.residuals, &h)).abs() < allowed + expansion.phi_slack[1]
    );
    let lost =
        vectors.gamma[0].iter().zip(&basis.summary.null_score).map(|(a, b)| (a - b) * (a - b));
    assert!(lost.sum::<f64>().sqrt() <= expansion.gamma_slack[0]);
    for (j, factorial) in [(1, 1.0), (2, 2.0), (3, 6.0), (4, 24.0)] {
        // The slack of φ₂ also has the worst case of float32's sums, which would hide a mistake.
        let most = if j == 1 { 2e-9 * (2.0 * expansion.phi[2].abs()).max(1.0) } else { f64::MAX };
        let terms = each(&|i| -derivative(j, i) * h[i].powi(j as i32) / factorial);
        compare(
            expansion.phi[j + 1],
            &terms,
            &each(&|i| h[i] / (j + 1) as f64),
            [expansion.phi_sd[j + 1], expansion.phi_slack[j + 1].min(most)],
        );
        for (column, z) in basis.columns.iter().enumerate().filter(|_| j < 4) {
            compare(
                vectors.gamma[j][column],
                &terms,
                z,
                [expansion.gamma_sd[column.min(1)][j], expansion.gamma_slack[j]],
            );
        }
    }
    if family == Family::Linear {
        return;
    }
    assert!(h.iter().all(|h| h.abs() <= expansion.largest + 1e-6));
    // Later reads keep the score, so its rounding must not matter even where SE is near 1.
    assert!(expansion.phi_sd[1] < 2e-8 * (-2.0 * expansion.phi[2]).sqrt());

    let moment = |power: i32| each(&|i| basis.weights[i] * h[i].abs().powi(power));
    let lengths = |terms: &[f64]| {
        let sums = Vec::from_iter(basis.columns.iter().map(|z| dot(z, terms)));
        [sums[0].abs(), dot(&sums[1..], &sums[1..]).sqrt()]
    };
    let norms = |terms: &[f64]| {
        let first_row = lengths(&each(&|i| terms[i] * basis.columns[0][i]));
        [
            first_row[0].hypot(first_row[1]),
            PackedTriangle::gram(&basis.columns[1..], terms).norm_bound() / 1.02,
        ]
    };
    let weighted_h =
        [lengths(&moment(2))[0] * basis.columns[0][0], norms(&moment(2))[1]].map(f64::sqrt);
    for (bounds, exact) in [
        ([expansion.phi_tail; 2], [moment(6).iter().sum(); 2]),
        (expansion.gamma_tail, lengths(&moment(4))),
        (expansion.weight_slope, norms(&each(&|i| derivative(2, i) * h[i]))),
        (expansion.weighted_h, weighted_h),
    ] {
        assert!(
            (0..2).all(|part| bounds[part] * (1.0 + 1e-6) >= exact[part]),
            "{bounds:?} < {exact:?}"
        );
    }
}

/// Replaces some of the site's variants by rare ones, at which everybody has a little of the minor allele.
fn add_residues(site: &mut Site, every: usize, rng: &mut Rng) {
    for (number, variant) in site.variants.iter_mut().step_by(every).enumerate() {
        let (denominator, frequency) = ([255, 1000, 16384, 32767][number % 4], 0.02 * rng.f64());
        let mut code = |component: &f64| {
            let is_carrier = rng.f64() < frequency * (0.5 + component.abs());
            let minor = if is_carrier { 2.0 * rng.f64().powi(2) } else { 0.01 * rng.f64() };
            let dosage = if number % 3 == 0 { 2.0 - minor } else { minor };
            let is_missing = number % 5 == 0 && rng.f64() < 0.01;
            if is_missing { MISSING } else { (dosage * f64::from(denominator)).round() as u16 }
        };
        *variant = Dosages::Dense {
            codes: site.components[0].iter().map(&mut code).collect(),
            denominator,
        };
    }
}

#[test]
fn every_sum_is_within_its_stated_deviation_and_every_bound_holds() {
    let (site, designs) = hard_site(0.08, &mut Rng::with_seed(1));
    let (errors, without_slopes) = check_site(&site, &designs);
    assert!(errors > 20_000 && (10..1000).contains(&without_slopes), "{errors} {without_slopes}");
}

#[test]
fn that_holds_too_where_a_rare_variants_large_dosages_are_set_aside() {
    let rng = &mut Rng::with_seed(9);
    let (mut site, designs) = hard_site(0.08, rng);
    add_residues(&mut site, 1, rng);
    assert!(check_site(&site, &designs).0 > 10_000);
}

#[test]
fn that_holds_too_for_scans_whose_columns_are_compact() {
    let rng = &mut Rng::with_seed(12);
    let (site, mut designs) = (hard_site(0.08, rng).0, Vec::new());
    for (log_odds, share) in [(None, 0.6), (Some(-1.0), 0.7), (Some(-1.0), 0.3), (Some(-4.5), 0.5)]
    {
        // One stretch of the store has nobody.
        let is_analysed = |it| site.members[it] && !(700..1100).contains(&it) && rng.f64() < share;
        let analysed = (0..PEOPLE).map(is_analysed).collect();
        let kind =
            ScanKind { log_odds, components: 3, has_other_covariates: true, halves_males: false };
        designs.push(site.design_among(kind, analysed, rng));
    }
    (designs[1].pooled.unit_se, designs[1].site_covariate_count) = (0.0, 3);
    assert!(check_site(&site, &designs).0 > 5000);
}

#[test]
fn that_holds_too_where_a_large_site_sketches_the_weights_slope() {
    let rng = &mut Rng::with_seed(12);
    let mut site = Site::new(20_000, 3, rng);
    (0..24).for_each(|number| site.add_variant(GRIDS[number % 6], 0.3, 0.01, rng));
    // These dosages follow the square of one covariate, or the product of two, so the matrix is large and of low rank.
    for (share, other) in [0.05, 0.1, 0.2, 0.5, 1.0].into_iter().flat_map(|it| [(it, 1), (it, 2)]) {
        let code = |(a, b): (&f64, &f64)| match rng.f64() < share {
            true => 200 * u16::from(a * b > 4e-4),
            false => rng.u16(..200),
        };
        let codes = site.components[1].iter().zip(&site.components[other]).map(code).collect();
        site.variants.push(Dosages::Dense { codes, denominator: 100 });
    }
    let (log_odds, components) = (Some(-4.5), 3);
    let kind = ScanKind { log_odds, components, has_other_covariates: true, halves_males: false };
    let designs = Vec::from_iter((0..8).map(|_| site.design(kind, rng)));
    assert!(check_site(&site, &designs).0 > 1000);

    let task = first_read((0..24).collect());
    let reply = answer(&site.chunks()[0], &PreparedDesign::new(designs[0].clone()), &task);
    let all = reply.expansions(&task).unwrap();
    let is_tight =
        |row: &usize| all.row(*row).0.weight_slope[1] < 0.5 * all.row(*row).0.weighted_h[1];
    assert!((0..24).filter(is_tight).count() >= 12);
}

#[test]
fn that_holds_too_for_linear_scans_that_leave_many_out() {
    let rng = &mut Rng::with_seed(10);
    let (site, mut designs) = (hard_site(0.08, rng).0, Vec::new());
    for (share, halves_males) in
        [0.1, 0.48, 0.53].into_iter().flat_map(|it| [(it, false), (it, true)])
    {
        // Who is left out follows the first component, so that neither side's sums are small.
        let is_analysed =
            |(&is, component): (&bool, &f64)| is && rng.f64() < share + 0.3 * (component - 0.25);
        let analysed = site.members.iter().zip(&site.components[0]).map(is_analysed).collect();
        let kind =
            ScanKind { log_odds: None, components: 3, has_other_covariates: true, halves_males };
        designs.push(site.design_among(kind, analysed, rng));
    }
    let (chunk, mut checked) = (&site.chunks()[0], 0);
    for design in &designs {
        let (basis, task) = (SiteBasis::new(design), first_read(variants_of(chunk)));
        let all =
            answer(chunk, &PreparedDesign::new(design.clone()), &task).expansions(&task).unwrap();
        for row in (0..all.rows()).filter(|&row| all.row(row).0.phi_sd[1] > 0.0) {
            let (expansion, vectors) = all.row(row);
            let mut h = genotype(design, &site.variants[row], mean_of(row as u32));
            let floor = 1e-13 * dot(&h, &h);
            vectors.tangent.iter().zip(&basis.columns).for_each(|(&b, z)| add_scaled(&mut h, b, z));
            for (z, slope) in basis.columns.iter().zip(vectors.gamma[1]) {
                let allowed = 6.0 * expansion.gamma_sd[1][1] + expansion.gamma_slack[1];
                assert!((slope + dot(z, &h)).abs() <= allowed + floor, "row {row}");
            }
            let allowed = 6.0 * expansion.phi_sd[2] + expansion.phi_slack[2];
            assert!((expansion.phi[2] + 0.5 * dot(&h, &h)).abs() <= allowed + floor, "row {row}");
            checked += 1;
        }
    }
    assert!(checked > 400, "{checked}");
}

/// Checks every row that the planes serve. Returns the number of rounding errors that it has seen, and of the
/// rows that were read without slopes.
fn check_site(site: &Site, designs: &[Design]) -> (usize, usize) {
    let (chunks, mut errors, mut without_slopes) = (site.chunks(), Vec::new(), 0);
    for design in designs {
        let (basis, prepared) = (SiteBasis::new(design), PreparedDesign::new(design.clone()));
        for chunk in &chunks {
            let held = variants_of(chunk).into_iter().filter(|&it| chunk.holds(it));
            let task = first_read(held.collect());
            let all = answer(chunk, &prepared, &task).expansions(&task).unwrap();
            for (row, &variant) in task.variants().iter().enumerate() {
                // Rows that skipped the planes have no rounding of this kind.
                if all.row(row).0.gamma_sd[0][1] + all.row(row).0.phi_sd[1] > 0.0 {
                    let g = genotype(design, &site.variants[variant as usize], mean_of(variant));
                    check_row(design.family, &basis, &g, (&all, row), &mut errors);
                    let has_components = !design.ancestry.columns.is_empty();
                    without_slopes +=
                        usize::from(has_components && all.row(row).1.tangent[1] == 0.0);
                }
            }
        }
    }
    let spread = (dot(&errors, &errors) / errors.len() as f64).sqrt();
    assert!((0.3..1.0).contains(&spread), "{spread}");
    (errors.len(), without_slopes)
}

/// Each carrier comes first in a sum of float32, on which the other people's terms all round the same way.
#[test]
fn a_very_rare_variants_information_is_within_its_slack() {
    const ALLOWANCE_OF_VERDICT: f64 = 3e-7;
    let (rng, people) = (&mut Rng::with_seed(1), 40_000);
    let mut site = Site::new(people, 0, rng);
    for gap in (2048..8192).step_by(256) {
        let code = |person: usize| if person.is_multiple_of(gap) { 16_400 } else { rng.u16(1..3) };
        let codes = (0..people).map(code).collect();
        let (coded, mut floats) = (Dosages::Dense { codes, denominator: 16_384 }, Vec::new());
        // The carriers of a record of floats are not set aside.
        coded.to_f64(&mut floats);
        floats.iter_mut().for_each(|dosage| *dosage *= 1.0 + 1e-9);
        site.variants.extend([coded, Dosages::Float(floats)]);
    }
    let (log_odds, components) = (Some(-1.0), 0);
    let kind = ScanKind { log_odds, components, has_other_covariates: false, halves_males: false };
    let (design, chunk) = (site.design(kind, rng), &site.chunks()[0]);
    let (basis, task) =
        (SiteBasis::new(&design), first_read((0..site.variants.len() as u32).collect()));
    let reply = answer(chunk, &PreparedDesign::new(design.clone()), &task);
    let all = reply.expansions(&task).unwrap();
    for (row, dosages) in site.variants.iter().enumerate() {
        let (expansion, vectors) = all.row(row);
        let mut h = genotype(&design, dosages, mean_of(row as u32));
        add_scaled(&mut h, vectors.tangent[0], &basis.columns[0]);
        let half: f64 = h.iter().zip(&basis.weights).map(|(h, w)| 0.5 * w * h * h).sum();
        let excess = ((expansion.phi[2] + half).abs() - expansion.phi_slack[2]) / half;
        assert!(excess <= ALLOWANCE_OF_VERDICT, "{excess:e} in row {row}");
    }
}

#[test]
fn an_early_read_changes_no_bit() {
    let (mut site, mut designs) = hard_site(0.002, &mut Rng::with_seed(5));
    designs.iter_mut().step_by(2).for_each(|design| design.site_intercepts = true);
    site.variants[8] = Dosages::Dense { codes: vec![u16::MAX; PEOPLE], denominator: 1 };
    let (chunk, mut early_rows) = (&site.chunks().remove(0).hiding(1 << 11), [0; 3]);
    let count = Task::new(variants_of(chunk), Work::Count { group: SampleGroup::All, enough: 10 });
    for (design, own_columns) in designs.into_iter().map(|it| {
        let own = SiteBasis::new(&it).summary.own;
        (PreparedDesign::new(it), own)
    }) {
        let (design, scratch) = (&design, &mut Scratch::default());
        let mut results =
            run_reading_early(&[(ChunkTask { chunk, design, task: &count }, true)], scratch);
        let (Partials::Counts(counts), Some(early)) = results.as_mut().unwrap().remove(0) else {
            panic!()
        };
        assert!(early.rest_of(&count).is_none());
        let Partials::Counts(alone) = answer(chunk, design, &count) else { panic!() };
        assert_eq!(postcard::to_stdvec(&counts), postcard::to_stdvec(&alone));
        for skipped in [7, 200] {
            let some =
                Vec::from_iter(count.variants().iter().copied().filter(|it| it % skipped != 6));
            let points = some.iter().map(|&it| NullPoint {
                mean: if (it + skipped) % 3 == 0 {
                    mean_of(it)
                } else {
                    counts[it as usize].mean()
                },
                exact: it % skipped == 5,
            });
            let task = Task::new(some.clone(), Work::Expand(points.collect()))
                .with_own_columns(own_columns);
            let rest = early.rest_of(&task).unwrap();
            for &variant in some.iter().filter(|it| !rest.variants().contains(it)) {
                let is_sparse = chunk.quantised_decoder(variant).is_none();
                early_rows[if chunk.lacks_dosages(variant) { 2 } else { is_sparse.into() }] += 1;
            }
            let whole = early.complete(&task, Some(&answer(chunk, design, &rest))).unwrap();
            let [whole, alone] =
                [whole, answer(chunk, design, &task)].map(|it| it.expansions(&task));
            assert_eq!(format!("{:?}", whole.unwrap()), format!("{:?}", alone.unwrap()));
        }
    }
    assert!(early_rows.iter().all(|&rows| rows > 100), "{early_rows:?}");
}

#[test]
fn a_row_has_the_same_bits_alone_in_any_company_and_with_any_instructions() {
    let rng = &mut Rng::with_seed(3);
    let (mut site, designs) = hard_site(0.02, rng);
    add_residues(&mut site, 7, rng);
    let chunks = site.chunks();
    let count =
        |variants| Task::new(variants, Work::Count { group: SampleGroup::All, enough: 300 });
    let rows_bytes = |reply: &Partials, task: &Task| match (reply, reply.expansions(task)) {
        (Partials::Counts(all), _) => Vec::from_iter(all.iter().flat_map(postcard::to_stdvec)),
        (_, Some(all)) => Vec::from_iter((0..all.rows()).flat_map(|row| {
            let (scalars, vectors) = all.row(row);
            postcard::to_stdvec(&(scalars, vectors.gamma, vectors.tangent))
        })),
        _ => panic!(),
    };

    // These first reads come before any count, so they have to compute their own regressions.
    let alone = |design: &Design| {
        let design = PreparedDesign::with_engine(Engine::Tiled(SimdLevel::Avx512), design.clone());
        let row = |variant: u32| {
            let chunk = &chunks[(variant / CHUNK_VARIANTS) as usize];
            [first_read, count]
                .map(|task| task(vec![variant]))
                .map(|task| rows_bytes(&answer(chunk, &design, &task), &task).remove(0))
        };
        Vec::from_iter((0..VARIANTS as u32).map(row))
    };
    let alone = Vec::from_iter(designs.iter().map(alone));

    for level in LEVELS {
        let prepare =
            |design: &Design| PreparedDesign::with_engine(Engine::Tiled(level), design.clone());
        let (prepared, scratch) =
            (Vec::from_iter(designs.iter().map(prepare)), &mut Scratch::default());
        for share in [0.1, 0.9] {
            let mut asked = Vec::new();
            for (scan, chunk) in
                (0..designs.len()).flat_map(|scan| chunks.iter().map(move |it| (scan, it)))
            {
                for (kind, task) in [first_read, count].into_iter().enumerate() {
                    let variants = variants_of(chunk).into_iter().filter(|_| rng.f64() < share);
                    asked.push((scan, kind, chunk, task(variants.collect())));
                }
            }
            rng.shuffle(&mut asked);
            let tasks = asked.iter().map(|(scan, _, chunk, task)| ChunkTask {
                chunk,
                design: &prepared[*scan],
                task,
            });
            let replies = run_fused(&Vec::from_iter(tasks), scratch).unwrap();
            for ((scan, kind, _, task), reply) in asked.iter().zip(&replies) {
                let rows = rows_bytes(reply, task);
                for (row, &variant) in task.variants().iter().enumerate() {
                    let is_same = rows[row] == alone[*scan][variant as usize][*kind];
                    assert!(is_same, "{level:?}, scan {scan}, variant {variant}, kind {kind}");
                }
            }
        }
    }
}

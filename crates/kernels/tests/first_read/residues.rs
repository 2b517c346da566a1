//! Checks the reads of rare variants whose non-carriers have residues against exact sums.

use cofit_core::Family;
use cofit_genotypes::{Chunk, Dosages, MISSING};
use cofit_kernels::{Engine, PreparedDesign};
use cofit_regression::{
    Design, GenotypeCoding, NewtonPoint, Partials, Residues, SiteBasis, Task, Work,
};
use fastrand::Rng;

use crate::second_read::{check_row, expansions, second_read};
use crate::site::normal;
use crate::{LEVELS, answer, genotype, hard_site, mean_of, variants_of};

/// Returns the hard site's logistic scans, after adding residues of up to a little beyond their limit.
fn site(rng: &mut Rng) -> (Vec<Dosages>, Vec<Chunk>, Vec<Design>) {
    let (mut site, mut designs) = hard_site(0.0002, rng);
    let mut residue = || NewtonPoint::MAX_RESIDUE * (1.01 * rng.f64()).min(1.0 + 8e-6 * rng.f64());
    for variant in &mut site.variants {
        match variant {
            Dosages::Dense { codes, denominator } => {
                for code in codes.iter_mut().filter(|code| **code != MISSING) {
                    let step = (residue() * f64::from(*denominator) + 0.02) as u16;
                    *code = if *code < *denominator { *code + step } else { *code - step };
                }
            }
            Dosages::Float(all) => {
                all.iter_mut().for_each(|it| *it += residue().copysign(1.0 - *it))
            }
            Dosages::Sparse { .. } => unreachable!(),
        }
    }
    designs.retain(|design| design.family == Family::Logistic);
    (site.variants.clone(), site.chunks(), designs)
}

fn prepare(design: &Design) -> ([PreparedDesign; 3], PreparedDesign) {
    let with = |engine| PreparedDesign::with_engine(engine, design.clone());
    (LEVELS.map(|level| with(Engine::Tiled(level))), with(Engine::Reference))
}

#[test]
fn a_read_in_both_precisions_is_within_its_slack_and_has_the_same_bits_with_any_instructions() {
    let rng = &mut Rng::with_seed(7);
    let ((dosages, chunks, designs), mut mixed) = (site(rng), 0);
    for design in &designs {
        let (basis, (fast, plain)) = (SiteBasis::new(design), prepare(design));
        for chunk in &chunks {
            let rare = variants_of(chunk).into_iter().filter(|&it| (mean_of(it) - 1.0).abs() > 0.8);
            let rare = Vec::from_iter(rare);
            for _ in 0..8 {
                let task = second_read(design, &dosages, rare.clone(), rng);
                let [found, others @ ..] = fast.each_ref().map(|it| expansions(chunk, it, &task));
                assert!(others.iter().all(|other| *other == found));
                let exact = expansions(chunk, &plain, &task);
                let Work::ExpandAt(points) = task.work() else { unreachable!() };
                for (row, &variant) in rare.iter().enumerate() {
                    let (point, expansion) = (points.row(row).0, found.row(row).0);
                    if point.exact && expansion.drift < 50.0 {
                        let g = genotype(design, &dosages[variant as usize], point.mean);
                        check_row(design, &basis, &g, [&found, &exact], (row, 1e-12));
                        assert!((0..3).all(|j| expansion.phi_slack[j] < point.max_slack[j]));
                        let is_dense = chunk.differing_count(variant).is_none();
                        mixed += usize::from(is_dense && expansion.phi_slack[2] > 0.0);
                    }
                }
            }
        }
    }
    assert!(mixed >= 50, "{mixed}");
}

#[test]
fn an_estimate_of_the_residues_is_far_nearer_than_dropping_them() {
    let rng = &mut Rng::with_seed(8);
    let ((_, chunks, designs), mut estimated) = (site(rng), 0);
    for design in &designs {
        let (fast, plain) = prepare(design);
        for (chunk, variant) in
            chunks.iter().flat_map(|it| variants_of(it).into_iter().map(move |v| (it, v)))
        {
            let (level, beta) =
                (f64::from(chunk.major_homozygote(variant)), 10.0 * rng.f64() - 5.0);
            // The column is zero for a major homozygote, as in a rare variant's fit.
            let mut genotype = GenotypeCoding::centred(level + 0.002 * (1.0 - level));
            genotype.projection_coefficients = vec![0.0; design.columns.len()];
            genotype.projection_coefficients[0] = level - genotype.fill;
            let mut coefficients =
                Vec::from_iter(design.columns.iter().map(|_| 1e-4 * normal(rng)));
            coefficients.push(beta);
            let point = |residues| NewtonPoint {
                genotype: genotype.clone(),
                coefficients: coefficients.clone(),
                hat_root: None,
                series_radius: 0.25,
                residues,
            };
            let points = [Residues::Estimated, Residues::Dropped].map(point);
            let task = Task::new(vec![variant; 2], Work::Evaluate(points.into()));
            let evaluate = |design| {
                let Partials::Evaluations(all) = answer(chunk, design, &task) else { panic!() };
                let last = coefficients.len() - 1;
                Vec::from_iter(all.iter().map(|one| {
                    [
                        one.loss,
                        one.score[0],
                        one.score[last],
                        one.information[(last, 0)],
                        one.information[(last, last)],
                    ]
                }))
            };
            let ([found, others @ ..], exact) = (fast.each_ref().map(evaluate), evaluate(&plain));
            assert!(others.iter().all(|other| *other == found));
            for (estimate, exact) in found[0].iter().zip(exact[0]) {
                assert!((estimate - exact).abs() < 2e-4, "{found:?} should be {exact}");
            }
            estimated +=
                usize::from((found[1][2] - exact[0][2]).abs() > 1e-2 && found[0] != found[1]);
        }
    }
    assert!(estimated >= 100, "{estimated}");
}

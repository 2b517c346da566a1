use cofit_core::{Columns, Covariate, RiskSets};
use cofit_genotypes::MISSING;
use cofit_regression::GenotypeCoding;
use fastrand::Rng;

use super::*;

const SAMPLES: usize = 700;
const COLUMNS: usize = 7;

/// Returns a design with ties, delayed entry, halved dosages and people who are not analysed.
fn rows(rng: &mut Rng) -> CoxRows {
    let mut draw = |end: u8| Vec::from_iter((0..SAMPLES).map(|_| f64::from(rng.u8(..end))));
    let [exit, entry] = [250, 150].map(|end| Covariate { name: String::new(), values: draw(end) });
    let (outcome, males, mut analysed) = (draw(2), draw(2), vec![true; SAMPLES]);
    RiskSets::keep_those_at_risk(&mut analysed, &outcome, &exit, Some(&entry));
    let mut data = Columns { analysed, outcome, ..Columns::default() };
    data.set_follow_up(vec![exit, entry]);
    let (count, outcome) = (data.analysed_count(), data.of_analysed(&data.outcome));
    let mut column = || Vec::from_iter((0..count).map(|_| rng.f64() - 0.5));
    let columns =
        Vec::from_iter((0..COLUMNS).map(|at| if at > 0 { column() } else { vec![0.0; count] }));
    let design = CoxDesign::new(RiskSets::of(&data).unwrap(), columns, outcome, column(), 1);
    CoxRows::from_parts(design, &data.analysed, Some(&males))
}

/// Returns variants in each form of storage. The first three are at the null fit.
fn variants(rng: &mut Rng) -> Vec<(CoxPoint, Dosages)> {
    let variant = |lane: usize| {
        let codes = Vec::from_iter(
            (0..SAMPLES).map(|at| if at % 9 == 0 { MISSING } else { rng.u16(..=510) }),
        );
        let (indices, denominator) = (Vec::from_iter((0..SAMPLES as u32).step_by(7)), 255);
        let dosages = match lane % 3 {
            0 => Dosages::Dense { codes, denominator },
            1 => Dosages::Float(
                codes.iter().map(|&it| if it == MISSING { f64::NAN } else { rng.f64() }).collect(),
            ),
            _ => {
                let codes = codes[..indices.len()].into();
                Dosages::Sparse {
                    sample_count: SAMPLES as u32,
                    base: 510,
                    indices,
                    codes,
                    denominator,
                }
            }
        };
        let mut draw = |count| Vec::from_iter((0..count).map(|_| f64::from(lane > 2) * rng.f64()));
        let point = CoxPoint {
            genotype: GenotypeCoding {
                fill: 0.9,
                projection_coefficients: draw(COLUMNS),
                exact: None,
            },
            coefficients: draw(COLUMNS + 1),
            is_full: false,
        };
        (point, dosages)
    };
    (0..LANES).map(variant).collect()
}

fn numbers(sums: &Evaluation) -> Vec<f64> {
    [&[sums.loss], &sums.score[..], sums.information.row(COLUMNS)].concat()
}

fn light(level: SimdLevel, rows: &CoxRows, variants: &[(CoxPoint, Dosages)]) -> Vec<Vec<f64>> {
    let variants = &Vec::from_iter(variants.iter().map(|(point, dosages)| (point, dosages)));
    let round = LightRound { rows, variants, vectors: &mut LightBuffers::default() };
    dispatch(level, round).iter().map(numbers).collect()
}

#[test]
fn a_light_round_has_the_sums_of_a_full_one() {
    let rng = &mut Rng::with_seed(1);
    let (rows, variants) = (rows(rng), variants(rng));
    assert!(!rows.tiles.tiles.is_sorted_by_key(|tile| tile.samples[0]));
    assert!(!rows.samples.len().is_multiple_of(tiles::TILE));
    for ((point, dosages), light) in variants.iter().zip(light(SimdLevel::Avx512, &rows, &variants))
    {
        let full = numbers(&rows.full_round(&mut rows.design.columns.clone(), point, dosages));
        assert!(full.iter().zip(&light).all(|(a, b)| (a - b).abs() < 1e-10), "{full:?} {light:?}");
    }
}

#[test]
fn a_variant_has_the_same_bits_beside_any_others_and_on_any_processor() {
    let rng = &mut Rng::with_seed(2);
    let (rows, variants) = (rows(rng), variants(rng));
    let together = light(SimdLevel::Portable, &rows, &variants);
    for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
        for size in [1, 3, LANES] {
            let apart = variants.chunks(size).flat_map(|some| light(level, &rows, some));
            assert_eq!(Vec::from_iter(apart), together);
        }
    }
}

//! Checks the byte kernels against the reference, within the errors that they report.

mod cohort;

use cofit_core::Family;
use cofit_genotypes::{Chunk, Dosages, SimdLevel};
use cofit_kernels::{Engine, KernelError, PreparedGroup, Scratch};
use cofit_regression::{
    Design, GroupShape, SeriesRequest, SharedPartials, SharedTask, SharedWork, Tally, series,
};
use fastrand::Rng;

use crate::cohort::{Site, Trait, normal};

const LEVELS: [SimdLevel; 3] = [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512];
const COMMON: Trait =
    Trait { case_rate: Some(0.3), analysed: 0.9, covariates: 4, site_covariates: 2, batches: None };

struct Case {
    designs: Vec<Design>,
    chunk: Chunk,
    variants: u32,
}

impl Case {
    fn new(samples: usize, site_covariates: usize) -> Self {
        let rng = &mut Rng::with_seed(samples as u64);
        let (site, common) = (Site::new(samples, 5, rng), Trait { site_covariates, ..COMMON });
        let traits = [
            common,
            Trait { case_rate: None, analysed: 1.0, ..common },
            Trait { case_rate: None, ..common },
            Trait { case_rate: Some(0.1), analysed: 0.5, covariates: 5, ..common },
            Trait { batches: Some(if samples > 1000 { 40 } else { 2 }), ..common },
        ];
        let constant = |code| Dosages::Dense { codes: vec![code; samples], denominator: 10_000 };
        let mut variants =
            vec![None, Some(constant(0)), Some(constant(7000)), Some(constant(20_000))];
        // The batches explain these, wholly or nearly, although every sample looks like a carrier.
        for (missing, noise) in [(0.0, 0), (0.01, 0), (0.3, 0), (0.0, 400), (0.01, 4000)] {
            let code = |sample: usize| match rng.f64() < missing {
                true => Dosages::MISSING,
                false => 5000 + 9000 * (sample % 2) as u16 + rng.u16(0..=noise),
            };
            let codes = (0..samples).map(code).collect();
            variants.push(Some(Dosages::Dense { codes, denominator: 10_000 }));
        }
        for denominator in [Some(1), Some(255), Some(10_000), Some(32_767), None] {
            for frequency in [0.002, 0.1, 0.5, 0.97] {
                for shares in [[0.0, 0.0], [1.0, 0.0], [0.02, 0.001], [0.5, 0.35]] {
                    variants.push(Some(site.variant(frequency, shares, denominator, rng)));
                }
            }
        }
        let mut designs = Vec::from(traits.map(|member| site.design(member, rng)));
        designs.iter_mut().zip(0..).for_each(|(design, at)| design.needs_fine_cross = at % 2 == 1);
        Self { designs, chunk: site.chunk(&variants), variants: variants.len() as u32 }
    }

    fn prepare(&self, engine: Engine) -> PreparedGroup {
        PreparedGroup::new(engine, &Vec::from_iter(&self.designs)).unwrap()
    }

    fn shape(&self) -> GroupShape {
        GroupShape::of(&Vec::from_iter(&self.designs))
    }

    fn task(&self, work: SharedWork) -> SharedTask {
        SharedTask { chunk: 0, variants: (0..self.variants).collect(), work }
    }

    fn tally(&self, engine: Engine, enough: u32) -> Tally {
        let task = self.task(SharedWork::Tally { enough });
        match self.prepare(engine).answer(&self.chunk, &task, &mut Scratch::default()).unwrap() {
            SharedPartials::Tally(tally) => tally,
            SharedPartials::Series(_) => panic!("a tally was asked for"),
        }
    }

    /// Returns a request in which the members' means differ, and some rows are not wanted.
    fn request(&self) -> SeriesRequest {
        let (mut rng, mut request) = (Rng::with_seed(3), SeriesRequest::default());
        let counts = self.tally(Engine::Reference, 0).counts;
        for counts in counts.chunks(3 * self.designs.len()) {
            let mean = if counts[0] > 0.0 { counts[1] / counts[0] } else { 0.4 };
            let [slope, spread] = [0; 2].map(|_| [0.0, 0.003, 0.2][rng.usize(..3)]);
            let slopes = (1..self.shape().direction_columns).map(|_| slope * normal(&mut rng));
            request
                .coefficients
                .extend([mean].into_iter().chain(slopes).map(|c| f64::from(c as f32)));
            let own = |_| if rng.u8(..6) == 0 { f64::NAN } else { mean + spread * rng.f64() };
            request.means.extend(self.designs.iter().map(own));
        }
        request
    }

    fn series(&self, engine: Engine, request: &SeriesRequest, scratch: &mut Scratch) -> Vec<f64> {
        let task = self.task(SharedWork::Series(request.clone()));
        match self.prepare(engine).answer(&self.chunk, &task, scratch).unwrap() {
            SharedPartials::Series(sums) => sums,
            SharedPartials::Tally(_) => panic!("a series was asked for"),
        }
    }

    /// Returns every wanted sum's error, as a multiple of its reported standard deviation.
    fn errors(&self, request: &SeriesRequest, got: &[f64], exact: &[f64]) -> Vec<f64> {
        let (shape, mut errors) = (self.shape(), Vec::new());
        for row in (0..request.means.len()).filter(|&row| !request.means[row].is_nan()) {
            let (variant, member) = (row / shape.members(), row % shape.members());
            let start = variant * shape.series_length() + shape.series_starts[member];
            let (got, exact, design) = (&got[start..], &exact[start..], &self.designs[member]);
            let (second, columns) = (exact[series::SECOND], design.columns.len());
            // Float32 moves each h by up to about 1e-7, which the variances need not cover.
            let mut check = |place: usize, variance: usize, size: f64| {
                let error = ((got[place] - exact[place]).abs() - 2e-7 * size - 1e-10).max(0.0);
                errors.push(error / (got[variance].sqrt() + 1e-300));
            };
            let mut scalar = |place, size| check(place, place + series::VARIANCE, size);
            scalar(series::SCORE, 0.0);
            scalar(series::SECOND, second);
            let is_logistic = design.family == Family::Logistic;
            if is_logistic {
                (series::THIRD..=series::SIXTH).for_each(|place| scalar(place, second));
                assert!(got[series::LARGEST] >= exact[series::LARGEST]);
            }
            for place in series::VECTORS..series::VECTORS + columns {
                check(place, series::CROSS_VARIANCE, 10.0);
                if is_logistic {
                    check(place + columns, series::SLOPE_VARIANCE, 10.0);
                }
            }
        }
        errors
    }
}

fn cases() -> [Case; 4] {
    [Case::new(300, 0), Case::new(2048, 2), Case::new(5000, 0), Case::new(9001, 3)]
}

#[test]
fn the_counts_are_exact_and_the_leaders_products_have_two_digits() {
    for (case, enough) in cases().iter().flat_map(|case| [(case, 40), (case, u32::MAX)]) {
        let exact = case.tally(Engine::Reference, enough);
        let scale = exact.leader_products.iter().fold(0.0, |most, x| x.abs().max(most));
        for level in LEVELS {
            let got = case.tally(Engine::Tiled(level), enough);
            assert_eq!((got.counts.len(), &got.is_common), (exact.counts.len(), &exact.is_common));
            for (got, exact) in got.counts.chunks(3).zip(exact.counts.chunks(3)) {
                assert_eq!([got[0], got[2]], [exact[0], exact[2]], "{level:?}");
                assert!((got[1] - exact[1]).abs() <= 1e-10 * exact[0], "{got:?} {exact:?}");
            }
            for (got, exact) in got.leader_products.iter().zip(&exact.leader_products) {
                assert!((got - exact).abs() < 0.01 * scale, "{level:?}: {got} {exact}");
            }
        }
    }
}

#[test]
fn the_series_is_within_its_reported_errors_which_are_not_idle() {
    let scratch = &mut Scratch::default();
    for case in cases() {
        let request = case.request();
        let exact = case.series(Engine::Reference, &request, scratch);
        for level in LEVELS {
            let mut got = case.series(Engine::Tiled(level), &request, scratch);
            let worst = |got: &[f64]| {
                case.errors(&request, got, &exact).into_iter().max_by(f64::total_cmp).unwrap()
            };
            assert!((1.0..4.5).contains(&worst(&got)), "{level:?}: {}", worst(&got));
            // The check notices an error of a thousandth.
            got.iter_mut().for_each(|sum| *sum *= 1.001);
            assert!(worst(&got) > 1000.0);
        }
    }
}

#[test]
fn a_repeated_task_gives_the_same_bytes_and_another_key_gives_others() {
    let mut case = Case::new(2500, 2);
    let (request, scratch) = (case.request(), &mut Scratch::default());
    for engine in LEVELS.map(Engine::Tiled) {
        let first = case.series(engine, &request, &mut Scratch::default());
        Case::new(700, 0).series(engine, &Case::new(700, 0).request(), scratch);
        assert!(first == case.series(engine, &request, scratch));
        case.designs.iter_mut().for_each(|design| design.dither_key.0[0] += 1);
        assert!(first != case.series(engine, &request, scratch));
    }
}

#[test]
fn designs_and_tasks_that_do_not_fit_are_refused() {
    let (case, other, engine) = (Case::new(300, 0), Case::new(400, 0), Engine::from_env());
    for designs in [vec![], vec![&case.designs[0], &other.designs[0]]] {
        assert!(matches!(PreparedGroup::new(engine, &designs), Err(KernelError::Malformed)));
    }
    let answer = |chunk, task| case.prepare(engine).answer(chunk, &task, &mut Scratch::default());
    let (tally, empty) = (case.task(SharedWork::Tally { enough: 1 }), SeriesRequest::default());
    let unread = SharedTask { variants: vec![127], ..tally.clone() };
    assert!(matches!(answer(&other.chunk, tally), Err(KernelError::SampleCountMismatch { .. })));
    assert!(matches!(answer(&case.chunk, unread), Err(KernelError::Store(_))));
    let series = case.task(SharedWork::Series(empty));
    assert!(matches!(answer(&case.chunk, series), Err(KernelError::Malformed)));
}

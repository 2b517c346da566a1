//! Checks that what a scan opens for a variant has the same bits however the work is arranged.
//!
//! A coordinator chooses groups, batches and retries, and a site's workers can differ. If two runs
//! opened different totals, their difference could be one site's alone. Rounding would hide most small
//! differences in a worker's sums, so the replies are compared too.

use std::sync::LazyLock;

use cofit_core::{CHUNK_VARIANTS, Digest, Outcome};
use cofit_genotypes::SimdLevel;
use cofit_kernels::Engine;
use cofit_regression::IterationBudget::{FirstPass, UntilConverged};
use fastrand::Rng;
use rayon::prelude::*;

use crate::consortium::{Batch, Consortium, Workers};
use crate::hostile::Recipe;

const VARIANTS: u32 = CHUNK_VARIANTS + 7;
/// Chooses the recipes of the first read.
type Hire = fn(&Consortium, Engine, usize) -> Workers;
/// Each kind of cohort, with its people. Its scans share a group with those of the other models here.
const COHORTS: [(&str, usize, Hire); 6] = [
    ("ordinary, own PCs", 30_000, Consortium::workers),
    ("ordinary, own PCs", 10_000, Consortium::coarse_workers),
    ("sites lack the trait", 3000, Consortium::workers),
    ("males halved", 3000, Consortium::workers),
    ("males halved", 3000, Consortium::coarse_workers),
    ("faint", 3000, Consortium::workers),
];

/// A consortium, with what all of its scans gave as one group and batch on one thread.
struct Case {
    name: &'static str,
    consortium: Consortium,
    hire: Hire,
    whole: Batch,
}

static CASES: LazyLock<Vec<Case>> = LazyLock::new(|| COHORTS.map(Case::new).into());

impl Case {
    fn new((name, people, hire): (&'static str, usize, Hire)) -> Self {
        let mut recipe = Recipe::named(name);
        (recipe.people, recipe.variants) = (people, VARIANTS as usize);
        let mut cohort = recipe.draw(&mut Rng::with_seed(crate::hard_rows::seeds().start));
        // The group also gets a scan with fewer covariates, and one with other planes and no own columns.
        let [mut fewer, mut other] = [0, 2].map(|scan| cohort.scans[scan].clone());
        fewer.covariates.remove(0);
        other.covariates.append(&mut other.site_covariates);
        other.site_intercepts = false;
        other.ancestry.truncate(1);
        cohort.scans.extend([fewer, other]);
        let consortium = Consortium::new(&cohort, name != "faint");
        let mut case = Self { name, consortium, hire, whole: Batch::default() };
        case.whole = case.fit(&case.scans(), |_, _| true, &mut case.workers());
        let is_fitted = |row: &&cofit_core::Row| matches!(row.outcome, Outcome::Fitted(..));
        assert!(case.whole.rows.iter().all(|rows| rows.iter().filter(is_fitted).count() > 5));
        case
    }

    fn scans(&self) -> Vec<usize> {
        (0..self.consortium.scans.len()).collect()
    }

    fn workers(&self) -> Workers {
        (self.hire)(&self.consortium, Engine::from_env(), 1)
    }

    /// Fits the variants that `is_asked` takes for each of `scans`, and checks their rows' bits.
    fn fit(
        &self,
        scans: &[usize],
        is_asked: impl Fn(usize, u32) -> bool,
        workers: &mut Workers,
    ) -> Batch {
        let asked = |&scan: &usize| Vec::from_iter((0..VARIANTS).filter(|&v| is_asked(scan, v)));
        let asked = Vec::from_iter(scans.iter().map(asked));
        let group = Vec::from_iter(scans.iter().copied().zip(asked.iter().map(Vec::as_slice)));
        let batch = self.consortium.fit(&group, UntilConverged, workers);
        for (&scan, rows) in scans.iter().zip(&batch.rows).filter(|_| !self.whole.rows.is_empty()) {
            assert!(batch.weights.is_subset(&self.whole.weights), "{}: other weights", self.name);
            for row in rows {
                assert_eq!(
                    *row, self.whole.rows[scan][row.variant as usize],
                    "{}, scan {scan}",
                    self.name
                );
            }
        }
        batch
    }

    /// Asserts that `parts` together uploaded and opened exactly the words of the whole batch. Zeros are
    /// left out, because each batch may count the sites that report a fault. Each batch weighs the sites again, so
    /// the words of the `repeated` batches are expected too.
    fn assert_same_words(&self, parts: &[Batch], repeated: &[&Batch], how: &str) {
        let words = |batches: &[&Batch], site: Option<usize>| {
            let of =
                |batch: &&Batch| site.map_or(&batch.totals, |site| &batch.uploads[site]).clone();
            let mut words = Vec::from_iter(batches.iter().flat_map(of).filter(|&word| word != 0));
            words.sort_unstable();
            words
        };
        for site in (0..self.whole.uploads.len()).map(Some).chain([None]) {
            let (got, wanted) = (
                words(&Vec::from_iter(parts), site),
                words(&[&[&self.whole], repeated].concat(), site),
            );
            assert!(got == wanted, "{}, {how}: other words at site {site:?}", self.name);
        }
    }

    /// Asserts that each of `scans` gave its workers the tasks of the whole batch, with the same replies.
    fn assert_same_replies(&self, batch: &Batch, scans: &[usize], how: &str) {
        for (site, (got, wanted)) in batch.tasks.iter().zip(&self.whole.tasks).enumerate() {
            for &scan in scans {
                let [got, wanted] =
                    [got, wanted].map(|all| Vec::from_iter(all.iter().filter(|it| it.0 == scan)));
                let place = format!("{}, {how}, site {site}, scan {scan}", self.name);
                for ((_, task, reply), (_, usual_task, usual)) in got.iter().zip(&wanted) {
                    let [a, b] = [task, usual_task].map(|task| Digest::of("a task", task));
                    assert!(a == b, "{place}: another task");
                    let kind = std::mem::discriminant(task.work());
                    assert!(
                        reply == usual,
                        "{place}: another reply to {kind:?} on {:?}",
                        task.variants()
                    );
                }
                assert_eq!(got.len(), wanted.len(), "{place}");
            }
        }
    }

    fn assert_repeats(&self, workers: &mut Workers, how: &str) {
        let again = self.fit(&self.scans(), |_, _| true, workers);
        self.assert_same_replies(&again, &self.scans(), how);
        let is_same = again.uploads == self.whole.uploads && again.totals == self.whole.totals;
        assert!(is_same, "{}, {how}: other words", self.name);
    }
}

#[test]
fn in_any_group() {
    CASES.par_iter().for_each(|case| {
        let (mut scans, workers) = (case.scans(), &mut case.workers());
        scans.reverse();
        for size in [1, 4] {
            let how = format!("in groups of {size}");
            let fit = |group: &[usize]| {
                let batch = case.fit(group, |_, _| true, workers);
                case.assert_same_replies(&batch, group, &how);
                batch
            };
            case.assert_same_words(&Vec::from_iter(scans.chunks(size).map(fit)), &[], &how);
        }
    });
}

#[test]
fn in_any_batch() {
    CASES.par_iter().for_each(|case| {
        let (scans, workers) = (case.scans(), &mut case.workers());
        // In the second division, each scan of a batch has other variants, and some have only one.
        let divisions: [fn(usize, u32) -> u32; 2] = [
            |_, variant| [1, 2, 19].into_iter().filter(|&end| variant >= end).count() as u32,
            |scan, variant| (variant + 5 * scan as u32 + 1).trailing_zeros(),
        ];
        for batch_of in divisions {
            let fit = |number| {
                case.fit(&scans, |scan, variant| batch_of(scan, variant) == number, workers)
            };
            let parts = Vec::from_iter((0..10).map(fit));
            let without_variants = case.fit(&scans, |_, _| false, workers);
            case.assert_same_words(&parts, &[&without_variants; 9], "in smaller batches");
        }
    });
}

#[test]
fn in_a_retry_after_a_batch_that_was_cut_short() {
    CASES.par_iter().for_each(|case| {
        let (variants, workers) = (Vec::from_iter(3..VARIANTS), &mut case.workers());
        let group =
            Vec::from_iter(case.scans().into_iter().skip(1).map(|scan| (scan, &variants[..])));
        let first = case.consortium.fit(&group, FirstPass, workers);
        let usual = std::collections::HashSet::<&i64>::from_iter(&case.whole.totals);
        assert!(
            first.totals.iter().all(|word| usual.contains(word)),
            "{}: other totals",
            case.name
        );
        case.assert_repeats(workers, "in a retry");
    });
}

#[test]
fn on_any_number_of_threads() {
    CASES.par_iter().for_each(|case| {
        case.assert_repeats(
            &mut (case.hire)(&case.consortium, Engine::from_env(), 5),
            "on five threads",
        );
    });
}

#[test]
fn on_any_instruction_set() {
    CASES.par_iter().for_each(|case| {
        for level in [SimdLevel::Portable, SimdLevel::Avx2, SimdLevel::Avx512] {
            case.assert_repeats(
                &mut (case.hire)(&case.consortium, Engine::Tiled(level), 1),
                &format!("{level:?}"),
            );
        }
    });
}

//! Checks that a malformed worker reply or total is reported as an error, without a panic, a
//! row or an endless wait.

use cofit_core::sum::local_sums;
use cofit_core::{Columns, DisclosureThresholds, Family, SecureSum};
use cofit_regression::{
    BatchError, CrossProducts, DosageCounts, Expansions, IterationBudget, Partials, SiteModel,
    Task, Work, Workers, fit_batch, fit_null,
};
use futures::FutureExt;

/// Workers that answer with whatever the function returns.
struct Replying(fn(&Work) -> Vec<Partials>);

impl Workers for Replying {
    async fn run(&mut self, tasks: Vec<Task>) -> Vec<Partials> {
        self.0(tasks[0].work())
    }
}

/// A secure sum over one site, whose totals lose this many words.
struct Lossy(usize);

impl SecureSum for Lossy {
    fn site_count(&self) -> usize {
        1
    }

    fn site_index(&self) -> usize {
        0
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        mine[self.0..].to_vec()
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        mine
    }
}

/// Returns the batch's error, if any, and checks that the shortcuts make no difference to that.
fn failure(reply: fn(&Work) -> Vec<Partials>, lost_words: usize) -> Option<BatchError> {
    let [fast, full_newton] =
        [true, false].map(|shortcuts| failure_with(shortcuts, reply, lost_words));
    assert_eq!(fast, full_newton);
    fast
}

fn failure_with(
    shortcuts: bool,
    reply: fn(&Work) -> Vec<Partials>,
    lost_words: usize,
) -> Option<BatchError> {
    let columns = Columns {
        family: Family::Linear,
        site_intercepts: false,
        analysed: vec![true; 4],
        outcome: vec![1.0, 2.0, 4.0, 8.0],
        covariates: Vec::new(),
        ..Columns::default()
    };
    let null = fit_null(&columns, &mut local_sums(1).remove(0)).now_or_never().unwrap().unwrap();
    let null = if shortcuts { null } else { null.without_shortcuts() };
    let (model, thresholds) = (
        SiteModel::new(&null, &columns),
        DisclosureThresholds { min_carriers: 0, ..DisclosureThresholds::default() },
    );
    let (sum, workers) = (&mut Lossy(lost_words), &mut Replying(reply));
    fit_batch(&model, &thresholds, &[0], IterationBudget::UntilConverged, sum, workers)
        .now_or_never()
        .expect("the batch does not wait")
        .err()
}

fn reply(work: &Work, columns: usize, with_itself: f64) -> Vec<Partials> {
    let counts = DosageCounts {
        called: 4,
        dosage: 4.0,
        away_from_zero: 3,
        away_from_two: 3,
        ..DosageCounts::default()
    };
    let products =
        CrossProducts { with_columns: vec![0.0; columns], with_outcome: 0.5, with_itself };
    vec![match work {
        Work::Count { .. } => Partials::Counts(vec![counts]),
        Work::SumCodes(_) => Partials::CodeSums(vec![None]),
        Work::Expand(_) => {
            let mut all = Expansions::zeros(1, columns);
            all.row_mut(0).0.phi[..3].copy_from_slice(&[0.0, 0.5, -0.5 * with_itself]);
            Partials::Expansions(all)
        }
        _ => Partials::CrossProducts(vec![products]),
    }]
}

#[test]
fn only_sound_replies_and_totals_give_a_row() {
    use BatchError::{MalformedReply, MalformedTotal, SumOutOfRange};
    assert_eq!(failure(|work| reply(work, 1, 2.0), 0), None);
    assert_eq!(failure(|work| reply(work, 1, 2.0), 1), Some(MalformedTotal));
    assert_eq!(failure(|work| reply(work, 2, 2.0), 0), Some(MalformedReply));
    assert_eq!(failure(|work| reply(work, 1, 1e9), 0), Some(SumOutOfRange));
    assert_eq!(failure(|work| reply(work, 1, f64::NAN), 0), Some(SumOutOfRange));
    assert_eq!(
        failure(|_| reply(&Work::CrossProducts(Vec::new()), 1, 2.0), 0),
        Some(MalformedReply)
    );
    assert_eq!(failure(|_| vec![Partials::Counts(Vec::new())], 0), Some(MalformedReply));
    assert_eq!(failure(|_| Vec::new(), 0), Some(MalformedReply));
}

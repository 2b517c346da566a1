//! The target for totals that a malicious site has manipulated.
//!
//! A site holds the group key, so it can make any total pass its tag. That may spoil a fit, but it
//! must not crash the other sites.

use std::pin::pin;
use std::task::{Context, Poll, Waker};

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Analysis, Digest, DisclosureThresholds, Policy, Row, SecureSum};
use cofit_disclosure::checks::{
    Column, ColumnSource, History, RebuildScans, Role, ScanDefinition, Submission, admit,
    checked_columns, rebuild,
};
use cofit_disclosure::{Consortium, VariantCounts, VariantEligibility, take_census};
use cofit_kernels::PreparedDesign;
use cofit_regression::{Design, IterationBudget, NullModel, SiteModel, Task, fit_batch, fit_null};
use futures::future::join_all;

use crate::fixture::{CONSORTIUM, SITES, Site, VARIANTS, Worker, sample_ids, scratch, site_set};

/// Ends a run that does not finish. A malicious site can prolong any job, which costs only time.
const MAX_POLLS: usize = 2000;
/// Ends a run whose sums grow large. A malicious site can cause sums of a few million words, which
/// is within the protocol's limits but slow to fuzz.
const MAX_WORDS: usize = 10_000;

/// A secure sum whose totals are altered.
///
/// Each lie is six bytes: a round, a position in its total, a width, an action, and a 16-bit value.
struct TamperedSum<'a> {
    sum: LocalSum,
    lies: &'a [[u8; 6]],
    round: usize,
}

impl TamperedSum<'_> {
    fn distort<T>(&mut self, mut total: Vec<T>, lie: fn(&T, u8, i16) -> T) -> Vec<T> {
        for &[round, place, width, action, low, high] in self.lies {
            let first = usize::from(place)
                .checked_rem(total.len())
                .filter(|_| usize::from(round) == self.round);
            let count = first.map_or(0, |_| 1 + usize::from(width.saturating_sub(128)));
            for value in total.iter_mut().skip(first.unwrap_or(0)).take(count) {
                *value = lie(value, action, i16::from_le_bytes([low, high]));
            }
        }
        self.round += 1;
        total
    }
}

impl SecureSum for TamperedSum<'_> {
    fn site_count(&self) -> usize {
        self.sum.site_count()
    }

    fn site_index(&self) -> usize {
        self.sum.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        if mine.len() > MAX_WORDS {
            return std::future::pending().await;
        }
        // A real total that overflows fails its tag, and the job stops there.
        let mine =
            mine.into_iter().map(|word| [word >> 32, word & 0xffff_ffff]).collect::<Vec<_>>();
        let halves = self.sum.sum_i64(mine.into_flattened()).await;
        let join =
            |&[high, low]: &[i64; 2]| i64::try_from((i128::from(high) << 32) + i128::from(low));
        let Ok(total) = halves.as_chunks().0.iter().map(join).collect() else {
            return std::future::pending().await;
        };
        self.distort(total, |&word, action, value| match action / 64 {
            0 => i64::from(value) << action,
            1 => word ^ i64::from(value) << (action % 64),
            2 => word.wrapping_add(value.into()),
            _ => i64::MAX.wrapping_add(value.into()),
        })
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        let total = self.sum.sum_f64(mine).await;
        self.distort(total, |&real, action, value| match action {
            0 => f64::NAN,
            1..128 => f64::from(value) * 8f64.powi(i32::from(action) - 64),
            _ => real * f64::from(value) / 256.0,
        })
    }
}

/// What one site has computed by the end of a scan.
pub(crate) struct SiteOutcome {
    pub eligibility: VariantEligibility,
    pub null_model: NullModel,
    pub design: Design,
    pub tasks: Vec<Task>,
    pub rows: Vec<Row>,
}

/// Runs a scan with altered totals. The first byte's bits choose the kind of scan, and whether it
/// goes through admission.
pub(crate) fn lying_site(input: &[u8]) {
    if let Some((&choices, lies)) = input.split_first() {
        let rows = scan(choices, lies).map_or(0, |outcome| outcome.rows.len());
        assert!(rows <= VARIANTS.len());
    }
}

/// Runs a scan at all sites, and returns the first site's outcome unless they refused or stalled.
pub(crate) fn scan(choices: u8, lies: &[u8]) -> Option<SiteOutcome> {
    let sums = local_sums(SITES.len()).into_iter().map(|sum| TamperedSum {
        sum,
        lies: lies.as_chunks().0,
        round: 0,
    });
    let mut sites =
        pin!(join_all(CONSORTIUM.iter().zip(sums).map(|(site, sum)| at_site(site, choices, sum))));
    (0..MAX_POLLS).find_map(|_| {
        match sites.as_mut().poll(&mut Context::from_waker(Waker::noop())) {
            Poll::Ready(mut outcomes) => Some(outcomes.remove(0)),
            Poll::Pending => None,
        }
    })?
}

async fn at_site(site: &Site, choices: u8, mut sum: TamperedSum<'_>) -> Option<SiteOutcome> {
    let chosen = |bit: u8| choices >> bit & 1 == 1;
    let (sum, sites, ids) = (&mut sum, &site_set(), sample_ids());
    let rules = &DisclosureThresholds {
        min_carriers: 6,
        require_site_intercepts: false,
        ..DisclosureThresholds::of(if chosen(1) { Policy::Strict } else { Policy::Standard })
    };
    let consortium =
        &Consortium { rules, groups: std::slice::from_ref(sites), sites, me: &site.name };
    let counts = VARIANTS.map(|variant| VariantCounts {
        present: variant != 5 || site.name.as_str() != "c",
        carriers: 9,
    });
    let eligibility = take_census(consortium, &counts, sum).await.eligibility;

    let analysis = Analysis {
        phenotype: if chosen(0) { "height" } else { "disease" }.into(),
        covariates: vec!["age".into()],
        site_intercepts: chosen(1),
        ..Analysis::default()
    };
    let resolved = cofit_phenotypes::resolve_model(&site.table, &site.name, &ids, &analysis, sum)
        .await
        .ok()?;
    let columns = cofit_phenotypes::columns(&site.table, &ids, &resolved, &[]).ok()?;
    if chosen(2) {
        let columns = checked_columns(columns.clone(), &analysis, |_| false);
        let source = FixedColumns { withdrawn: vec![false; ids.len()], ids, columns };
        admit_twice(consortium, &source, sum).await?;
    }
    let null_model = fit_null(&columns, sum).await.ok()?;
    let model = SiteModel::new(&null_model, &columns);
    let design = model.design().clone();
    let mut worker = Worker {
        chunk: &site.chunk,
        prepared: PreparedDesign::new(design.clone()),
        done: Vec::new(),
    };
    let budget =
        if chosen(3) { IterationBudget::FirstPass } else { IterationBudget::UntilConverged };
    let rows = fit_batch(&model, rules, &VARIANTS, budget, sum, &mut worker).await.ok()?;
    Some(SiteOutcome { eligibility, null_model, design, tasks: worker.done, rows })
}

/// A scan's columns. A recipe is one byte, which says how many of them to use.
struct FixedColumns {
    ids: Vec<String>,
    withdrawn: Vec<bool>,
    columns: Vec<Column>,
}

impl ColumnSource for FixedColumns {
    fn people(&self) -> &[String] {
        &self.ids
    }

    fn withdrawn(&self) -> &[bool] {
        &self.withdrawn
    }

    fn scan(&self, recipe: &[u8], _: &[bool]) -> Result<Vec<Column>, String> {
        let count = recipe.first().copied().unwrap_or(0);
        Ok(self.columns.iter().take(count.into()).cloned().collect())
    }

    fn registered(&self, name: &str, _: Role) -> Result<Vec<f64>, String> {
        Err(format!("{name} is not registered"))
    }
}

/// Carries one scan over in a rebuild, and then checks it again together with a wider one.
async fn admit_twice(
    consortium: &Consortium<'_>,
    source: &FixedColumns,
    sum: &mut TamperedSum<'_>,
) -> Option<()> {
    let folder = scratch();
    let history =
        &mut History::open(folder.path(), [0; 32], consortium.me.clone()).expect("it is empty");
    let scans = [2, 3].map(|columns| ScanDefinition {
        id: format!("scan of {columns} columns"),
        recipe: vec![columns],
        sites: consortium.sites.clone(),
    });
    let earlier = RebuildScans { carry_over: &scans[..1], ..RebuildScans::default() };
    rebuild(consortium, history, source, Digest::default(), || true, earlier, sum).await.ok()?;
    let submissions = scans.map(|scan| Submission {
        study: None,
        scan,
        variants: Default::default(),
        scores: Default::default(),
        dry_run: false,
        approval: None,
    });
    cofit_disclosure::checks::agree(history, sum).await.ok()?;
    admit(consortium, history, source, &submissions, sum).await.ok().map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// If this failed, the fuzzer would never reach the later rounds.
    #[test]
    fn without_lies_every_kind_of_scan_gives_rows_and_a_lie_changes_them() {
        for choices in 0..8 {
            let rows = scan(choices | 2, &[]).expect("it is admitted").rows;
            assert_eq!(rows.len(), VARIANTS.len());
            let tampered =
                |round| scan(choices | 2, &[round, 0, 255, 3, 1, 0]).map(|outcome| outcome.rows);
            assert!((0..255).any(|round| tampered(round).is_some_and(|lied| lied != rows)));
        }
    }
}

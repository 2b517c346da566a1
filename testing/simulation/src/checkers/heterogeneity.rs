//! Checks the tests of heterogeneity that clients receive against a fit at each site.

use std::collections::BTreeMap;

use cofit_core::{Outcome, VariantIndex};
use cofit_protocol::analyst::ScanState;

use super::{CheckResult, require};
use crate::dataset::{Cohort, Dataset};
use crate::pooled::score_statistic;
use crate::trace::{ClientObservation, Trace};

/// A complete scan has all its tests, and no scan has others. The dataset's hits are loci of their own.
pub(super) fn exact(dataset: &Dataset, trace: &Trace) -> CheckResult {
    for (id, scan) in trace.scans.iter().filter(|(_, scan)| scan.request.tests_heterogeneity()) {
        for ClientObservation { status, rows, heterogeneity, .. } in &scan.observations {
            if status.state != ScanState::Complete && heterogeneity.is_empty() {
                continue;
            }
            let mut expected = BTreeMap::<VariantIndex, _>::new();
            for (&variant, row) in rows {
                let Outcome::Fitted(_, fit) = row.outcome else { continue };
                let term = |(index, site): (usize, &cofit_core::SiteName)| {
                    let sites = [site.clone()].into_iter().collect();
                    let cohort =
                        Cohort { sites, has_withdrawal: scan.has_withdrawal && index == 0 };
                    let people = Vec::from_iter(dataset.people(&cohort));
                    score_statistic(&people, variant, fit.beta).min(9.0).round()
                };
                if fit.log10p >= -f64::log10(5e-8) {
                    let q: f64 = row.sites.iter().enumerate().map(term).sum();
                    expected.insert(variant, (q, row.sites.len() as f64 - 1.0));
                }
            }
            require!(
                *heterogeneity == expected && !expected.is_empty(),
                "scan {id} has the tests of heterogeneity {heterogeneity:?}, and not {expected:?}"
            );
        }
    }
    Ok(())
}

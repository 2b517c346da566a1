//! Records where a scan lacks rows or sites, so that a search of all scans can say so.

use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::{SiteSet, VariantIndex};
use cofit_protocol::Selection;
use cofit_protocol::analyst::Snapshot;
use cofit_report::{Results, VariantStatus};
use serde::{Deserialize, Serialize};

/// The variants of a scan that have no row on all of its sites.
#[derive(Serialize, Deserialize)]
pub(crate) struct Coverage {
    /// The variants that are refused or pending.
    missing: Selection,
    reduced: Vec<(SiteShare, Selection)>,
}

/// How many of a scan's sites a reduced row has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct SiteShare {
    sites: usize,
    of: usize,
}

/// What a scan lacks in a range of variants.
#[derive(Serialize)]
pub(crate) struct Gaps {
    variants: usize,
    /// How many of them the scan asked for.
    pub asked: u64,
    /// How many of those have no row.
    missing: u64,
    /// How many rows have each share of the sites.
    reduced: Vec<(SiteShare, u64)>,
}

impl Coverage {
    pub(crate) fn of(results: &Results) -> Self {
        let (mut missing, mut reduced) = (Vec::new(), BTreeMap::<_, Vec<_>>::new());
        for variant in 0..results.list.len() {
            match results.get(variant) {
                VariantStatus::Pending | VariantStatus::Refused => missing.push(variant),
                VariantStatus::Published(site_set, _) if results.is_reduced(site_set) => {
                    let sites = site_set.sites.len();
                    let share =
                        SiteShare { sites, of: sites + results.lost_sites(site_set).count() };
                    reduced.entry(share).or_default().push(variant);
                }
                _ => {}
            }
        }
        let reduced = reduced.into_iter().map(|(share, rows)| (share, Selection::from_iter(rows)));
        Self { missing: Selection::from_iter(missing), reduced: reduced.collect() }
    }

    /// Describes a scan without an index, for variants that all have a row on these sites, or no row.
    pub(crate) fn of_rows(scan: &Snapshot, row_sites: Option<&SiteSet>) -> Self {
        let request = &scan.request.body;
        let Some(sites) = row_sites else {
            return Self { missing: request.variants.clone(), reduced: Vec::new() };
        };
        let is_reduced =
            scan.site_sets.iter().any(|plan| *plan != request.sites && sites.is_subset(plan));
        let share = SiteShare { sites: sites.len(), of: request.sites.len() };
        let reduced = Vec::from_iter(is_reduced.then(|| (share, request.variants.clone())));
        Self { missing: Selection::default(), reduced }
    }

    /// Returns what the scan, which `asked` for some variants, lacks among these.
    pub(crate) fn gaps(&self, asked: &Selection, variants: &Range<VariantIndex>) -> Gaps {
        let count = |all: &Selection| all.within(std::iter::once(variants.clone())).count();
        let reduced = self.reduced.iter().map(|(share, rows)| (*share, count(rows)));
        Gaps {
            variants: variants.len(),
            asked: count(asked),
            missing: count(&self.missing),
            reduced: reduced.filter(|&(_, rows)| rows > 0).collect(),
        }
    }
}

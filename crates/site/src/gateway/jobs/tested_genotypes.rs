//! Lists the variants and the scores about which a request publishes results.
//!
//! An approval or a consent covers a later scan only at these. Every field of a request is named here, so a new one
//! does not compile until somebody has decided whether it shows further genotypes.

use std::collections::BTreeSet;

use cofit_core::{Analysis, ModelOptions};
use cofit_disclosure::checks::{TestedScores, TestedVariants};
use cofit_protocol::{ScanRequest, Selection};

use super::{GatewayState, VerifiedScan};

/// Returns the variants that have a row or a coefficient.
pub(super) fn variants(request: &ScanRequest) -> Selection {
    let ScanRequest {
        variants: rows,
        analysis,
        nonce: _,
        freeze: _,
        sites: _,
        on_site_loss: _,
        site_timeout: _,
        dry_run: _,
        labels: _,
    } = request;
    let Analysis {
        conditioning,
        options,
        // These name columns, of which `scores` finds those that are computed from genotypes.
        phenotype: _,
        covariates: _,
        categorical: _,
        site_covariates: _,
        site_categorical: _,
        filters: _,
        stratum: _,
        males: _,
        // These change only how the same variants are fitted.
        family: _,
        site_intercepts: _,
        full_newton: _,
        firth: _,
        test: _,
        offsets: _,
        segments: _,
    } = analysis;
    let ModelOptions {
        // These add results about variants that have rows.
        info: _,
        case_frequencies: _,
        coding: _,
        heterogeneity: _,
        masks: _,
        // Each site computes these from variants that no analyst chooses, and keeps them.
        polygenic: _,
        site_pcs: _,
        autosomes: _,
        // These concern the trait.
        rint_residuals: _,
        time: _,
        entry: _,
    } = options;
    let further = conditioning.iter().map(|it| it.variant).filter(|&it| !rows.contains(it));
    let further = BTreeSet::from_iter(further);
    if further.is_empty() {
        return rows.clone();
    }
    let mut all = Vec::from_iter(rows.iter().chain(further));
    all.sort();
    all.into_iter().collect()
}

/// Returns the registered scores in a scan's model. They count as sums over all autosomes, so that the sites agree
/// without reading their weights.
pub(super) fn scores(site: &GatewayState, scan: &VerifiedScan) -> TestedScores {
    let used = crate::gateway::scores::used_by(site, &scan.request.analysis);
    let freeze = &scan.freeze.record.request;
    let summed = if used.is_empty() { 0..0 } else { freeze.layout.autosomes.clone() };
    TestedScores {
        names: used.into_iter().map(|it| it.name).collect(),
        variants: TestedVariants::new(freeze.list, summed),
        registered: site.charter().scores.iter().map(|it| it.name.clone()).collect(),
    }
}

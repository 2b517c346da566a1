//! Decides from their signed requests and plans whether two results may be combined.
//!
//! Every option counts unless it is declared harmless here, and data count as the same only if both plans prove it.

use std::collections::BTreeSet;

use cofit_core::{Analysis, Family, ModelOptions};
use cofit_protocol::{DataVersion, ScanRequest};

/// The notice for results of which none has a [`DataVersion`].
pub const UNVERSIONED: &str = "an earlier release made these results, and did not record the version of \
    the sites' data. They belong together only if no site changed its files between them; run them again \
    to have that checked";

/// Checks that two results had the same weights for each score, and the same values in `columns`. Each has the data
/// of its plans, which an earlier release's lacks. Two such results pass, and need the notice [`UNVERSIONED`].
///
/// # Errors
///
/// Says how they differ, in a phrase that follows their names.
pub fn check_same_data<'a>(
    ours: &[DataVersion],
    theirs: &[DataVersion],
    columns: impl IntoIterator<Item = &'a str>,
) -> Result<(), String> {
    let pairs = || ours.iter().flat_map(|one| theirs.iter().map(move |other| (one, other)));
    if let Some(score) = pairs().find_map(|(one, other)| one.changed_score(other)) {
        return Err(format!("have different weights for the score {score}"));
    }
    for column in columns {
        if ours.is_empty() != theirs.is_empty() {
            return Err(format!(
                "cannot be shown to have the same values of {column}, since an earlier release made one"
            ));
        } else if pairs().any(|(one, other)| !one.has_same_column(other, column)) {
            return Err(format!(
                "have two versions of the column {column}, since a site changed it or somebody \
                 withdrew between them"
            ));
        }
    }
    Ok(())
}

/// What a scan's options mean for its estimates.
pub(crate) struct Estimand<'a> {
    /// What must be equal in scans whose effects are on one scale, each with the option that sets it.
    pub scale: [(&'static str, String); 8],
    /// What the effects are adjusted for. That often differs between strata, as their ancestries' components do.
    pub adjustments: BTreeSet<&'a str>,
}

impl<'a> Estimand<'a> {
    /// Describes the effects of `request`, whose trait is of this `family`, at the variants that `other` has too.
    pub(crate) fn of(request: &'a ScanRequest, family: Family, other: &ScanRequest) -> Self {
        let Analysis {
            phenotype,
            covariates,
            categorical,
            site_covariates,
            site_categorical,
            site_intercepts,
            conditioning,
            offsets,
            males,
            segments,
            // These choose the people, who are compared by themselves.
            filters: _,
            stratum: _,
            // The plan has decided this.
            family: _,
            // These are ways to estimate or test the same effect.
            full_newton: _,
            firth: _,
            test: _,
            options:
                ModelOptions {
                    rint_residuals,
                    coding,
                    time,
                    entry,
                    polygenic,
                    site_pcs,
                    // These add columns or records, and change no estimate.
                    info: _,
                    case_frequencies: _,
                    heterogeneity: _,
                    masks: _,
                    // The sites ignore a request's.
                    autosomes: _,
                },
        } = &request.analysis;
        let mut conditioning = Vec::from_iter(conditioning.iter().map(|it| &*it.name));
        conditioning.sort_unstable();
        let halved = segments.iter().filter(|it| it.hemizygous).map(|it| &it.variants);
        let shared = |it| request.variants.overlaps(it) && other.variants.overlaps(it);
        let males = males.as_ref().filter(|_| halved.clone().any(shared));
        let scale = [
            ("--pheno", phenotype.clone()),
            ("--model", request.analysis.model_name(family).into()),
            ("--time", time.clone().unwrap_or_default()),
            ("--entry", entry.clone().unwrap_or_default()),
            ("--coding", coding.to_string()),
            ("--x-males", males.map_or("0/2".into(), |males| format!("0/1 for {males}"))),
            ("--rint-residuals", rint_residuals.to_string()),
            ("--condition", conditioning.join(",")),
        ];
        let options = [
            ("--site-intercepts", *site_intercepts),
            ("--offsets", offsets.is_some()),
            ("--polygenic", *polygenic),
            ("--site-pcs", *site_pcs > 0),
        ];
        let options = options.into_iter().filter(|it| it.1).map(|it| it.0);
        let terms = [covariates, categorical, site_covariates, site_categorical].into_iter();
        Self { scale, adjustments: terms.flatten().map(String::as_str).chain(options).collect() }
    }
}

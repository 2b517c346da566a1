//! Converts the freezes, plans and batches of format 1 to what a reader of results needs.
//!
//! No scan can go on under such a freeze or plan, so neither is converted in full.

use std::io::Read;

use cofit_core::format::{FormatError, Stored, decode};
use cofit_core::{CallStats, Digest, Estimate, Method, Outcome, Row, WithholdingRule};

use super::{site_set, types};
use crate::{
    Batch, BatchOutline, Cohort, FirstReleaseColumns, Freeze, FreezeOutline, Plan, PlanOutline,
    PlanPins,
};

/// The largest that a freeze's tables may be once decompressed, at three bytes for each variant.
const MAX_TABLE_BYTES: u64 = 256 << 20;

pub(crate) fn freeze(body: &[u8]) -> Result<FreezeOutline, FormatError> {
    let old: types::Freeze = decode(Freeze::NAME, body)?;
    let mut bytes = Vec::new();
    zstd::Decoder::new(&old.eligibility[..])
        .and_then(|decoder| decoder.take(MAX_TABLE_BYTES).read_to_end(&mut bytes))
        .map_err(|_| FormatError::Damaged(Freeze::NAME))?;
    let tables: types::EligibilityTables = decode(Freeze::NAME, &bytes)?;
    Ok(FreezeOutline {
        sites: site_set(&old.sites),
        list: Digest(old.list),
        identities: None,
        parts: old.parts.into_iter().map(Digest).collect(),
        variants: (tables.codes.len() / 2) as u32,
        model: old.model,
        build: None,
        set_aside: Default::default(),
    })
}

pub(crate) fn plan(body: &[u8]) -> Result<PlanOutline, FormatError> {
    let old: types::Plan = decode(Plan::NAME, body)?;
    let sites = site_set(&old.sites);
    let first_release_columns = match &old.verdict {
        types::Verdict::Admitted(admitted) => FirstReleaseColumns {
            digests: sites
                .iter()
                .cloned()
                .zip(admitted.columns.iter().copied().map(Digest))
                .collect(),
            conditioning_means: admitted.conditioning_means.clone(),
        },
        _ => FirstReleaseColumns::default(),
    };
    let (cohort, notices) = match old.verdict {
        types::Verdict::Admitted(admitted) => (Some(cohort(&admitted)), notices(*admitted)),
        types::Verdict::Admissible(notices) => (None, notices),
        types::Verdict::Refused(_) | types::Verdict::Failed(_) => (None, Vec::new()),
    };
    let pins = cohort.as_ref().map(|cohort| PlanPins::new(cohort.family(), &sites, &[]));
    Ok(PlanOutline {
        covariate_means: Default::default(),
        data: None,
        scan: Digest(old.scan),
        sites,
        cohort,
        pins,
        notices,
        consents: Default::default(),
        first_release_columns,
    })
}

fn cohort(admitted: &types::Admitted) -> Cohort {
    let types::NullModel { family, samples, outcome_mean, .. } = admitted.null_model;
    // The plan has no count of cases, but the mean of a 0/1 outcome is precise enough to give it.
    let cases = (outcome_mean * f64::from(samples)).round() as u32;
    Cohort {
        contributing: site_set(&admitted.contributing),
        people: samples,
        cases: (family == types::Family::Logistic).then_some(cases),
    }
}

/// Returns the notices that the release showed for this plan.
fn notices(admitted: types::Admitted) -> Vec<String> {
    let (mut notices, null) = (admitted.model.notices, admitted.null_model);
    let intercept = if null.site_intercepts { "the site intercepts" } else { "the intercept" };
    notices.extend(null.dropped.iter().map(|name| {
        format!(
            "covariate {name} was dropped: it is collinear with {intercept} and the covariates \
             before it"
        )
    }));
    let confounded = "the sites differ in their case rates, so any variant whose frequency differs \
                      between them may look associated: pass --site-intercepts";
    notices.extend(null.case_rates_differ.then(|| confounded.into()));
    notices
}

pub(crate) fn batch(body: &[u8]) -> Result<BatchOutline, FormatError> {
    let old: types::Batch = decode(Batch::NAME, body)?;
    let row = |(variant, old)| Row { variant, outcome: outcome(old) };
    let rows = old.rows.into_iter().map(row).collect();
    let (plan, sites) = (Digest(old.plan), site_set(&old.sites));
    Ok(BatchOutline {
        may_repeat: true,
        plan,
        sites,
        header: None,
        inputs: Vec::new(),
        rows,
        extra_cells: Vec::new(),
    })
}

fn outcome(old: types::Outcome) -> Outcome {
    let calls = |types::CallStats { samples, alt_frequency, info }| CallStats {
        samples,
        alt_frequency,
        info,
    };
    match old {
        types::Outcome::Fitted(stats, old) => Outcome::Fitted(calls(stats), estimate(old)),
        types::Outcome::Withheld => Outcome::Withheld(WithholdingRule::Unrecorded),
        types::Outcome::Collinear(stats) => Outcome::Collinear(calls(stats)),
        types::Outcome::NoConvergence(stats) => Outcome::NoConvergence(calls(stats)),
    }
}

/// Converts an estimate. Every test in format 1 is Wald's.
fn estimate(types::Estimate { beta, se, log10p, method }: types::Estimate) -> Estimate {
    let method = match method {
        types::Method::MaximumLikelihood => Method::MaximumLikelihood,
        types::Method::Firth => Method::Firth,
        types::Method::LeastSquares => Method::LeastSquares,
    };
    Estimate { beta, se, chisq: (beta / se) * (beta / se), log10p, method }
}

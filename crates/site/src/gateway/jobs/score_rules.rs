//! The rules on how a request may use a registered score.
//!
//! A score is a weighted sum of variants, so whatever the rules for rows forbid for one variant, a score of few must
//! not give. `journal/fits-and-scores.md` has the attacks. [`plan`](super::plan) has the rule that needs the people.

use cofit_core::{Expression, ModelOptions, SecureSum, decile_argument};
use cofit_protocol::ScanRequest;

use super::GatewayState;
use super::recipe::Rejection;
use crate::gateway::scores::{self, ScoreOutline};
use crate::gateway::worker_pool::SiteManifest;

/// The ranks of a score with fewer variants could be another coding of one. It is a choice.
const MIN_RANKED_VARIANTS: usize = 10;
/// A score of which one variant has more of the variance could be a conditioning variant without its rules. It is a choice.
const MAX_SHARE_BESIDE_VARIANTS: f64 = 0.1;

/// Refuses a request that uses a score in a way that could show more than rows do. It takes a round if it has any.
pub(super) async fn check(
    site: &GatewayState,
    manifest: &SiteManifest,
    request: &ScanRequest,
    sum: &mut impl SecureSum,
) -> Result<(), Rejection> {
    let used = scores::used_by(site, &request.analysis);
    if used.is_empty() {
        return Ok(());
    }
    let problem = used.iter().find_map(|score| {
        let name = &score.name;
        match scores::outline(site, manifest, score) {
            Ok(outline) => misuse(request, name, &outline, used.len())
                .map(|it| (true, format!("the score {name} {it}. No approval allows that"))),
            Err(problem) => {
                Some((false, format!("site {} cannot use the score {name}: {problem}", site.name)))
            }
        }
    });
    let all = sum.all_gather(postcard::to_stdvec(&problem).expect("our own types serialise")).await;
    let problems =
        all.iter().filter_map(|it| postcard::from_bytes::<Option<(bool, String)>>(it).ok()?);
    match problems.max_by_key(|it| it.0) {
        Some((true, refusal)) => Err(Rejection::Refused(refusal)),
        Some((false, failure)) => Err(Rejection::Failed(failure)),
        None => Ok(()),
    }
}

/// Returns what is wrong with the use of one of a request's `count` scores, as the rest of a sentence.
fn misuse(
    request: &ScanRequest,
    name: &str,
    outline: &ScoreOutline,
    count: usize,
) -> Option<String> {
    let analysis = &request.analysis;
    // A new option must be judged here if it transforms a column, or chooses people by one.
    let ModelOptions {
        rint_residuals,
        // The table of phenotypes refuses a score in these, as it does in a filter or a stratum.
        time: _,
        entry: _,
        // These read no column.
        info: _,
        case_frequencies: _,
        coding: _,
        heterogeneity: _,
        masks: _,
        polygenic: _,
        site_pcs: _,
        autosomes: _,
    } = analysis.options;
    let (plain, ranked) =
        (Expression::Column(name), Expression::Rint(Expression::Column(name).into()));
    let terms = Vec::from_iter(analysis.expressions().filter(|it| it.1.columns().contains(&name)));
    let is_ranked = terms.iter().any(|it| it.1 == ranked || rint_residuals)
        || analysis.categorical.iter().any(|it| decile_argument(it) == Some(name));
    let has_variants = request.variants.count() > 0;
    let is_by_site = terms.iter().any(|it| analysis.site_covariates.contains(it.0));
    if let Some((text, _)) = terms.iter().find(|it| it.1 != plain && it.1 != ranked) {
        Some(format!(
            "cannot be part of {text}, which could be one genotype or one stratum of a variant. Give it \
             alone, as rint({name}) or as decile({name}), and for an interaction fit each stratum"
        ))
    } else if is_ranked && outline.variants.len() < MIN_RANKED_VARIANTS {
        Some(format!(
            "has under {MIN_RANKED_VARIANTS} variants, so its ranks could be one genotype of one. Give it unranked"
        ))
    } else if !analysis.conditioning.is_empty() || has_variants && count > 1 {
        Some("cannot go with --condition, nor with another score in a scan, since the two can differ in one person".into())
    } else if (has_variants || is_by_site) && outline.largest_share > MAX_SHARE_BESIDE_VARIANTS {
        Some("has over a tenth of its variance in one variant, and so cannot go with variants or be a site \
              covariate. Give it to `cofit fit` with --covar, or scan with --condition on that variant".into())
    } else {
        None
    }
}

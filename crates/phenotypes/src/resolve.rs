//! Resolves an analysis into a model at all sites together, or rejects it everywhere for the same
//! reason.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::decode::decode_within;
use cofit_core::defence::Defence;
use cofit_core::{Analysis, Expression, Firth, SecureSum, SiteName};

use crate::column_report::{ColumnReport, PrivateCounts, excluded_labels};
use crate::deciles::fixed_levels;
use crate::dictionary_lines::DictionaryLines;
use crate::limits::{MAX_COLUMNS, MAX_LEVELS, MAX_MESSAGE_BYTES, MAX_SEGMENTS, MIN_SAMPLES};
use crate::offsets::is_plain_name;
use crate::table::differ_in_decimal_mark;
use crate::{ModelError, PhenotypeTable, ResolvedModel, coding, definitions, own_components};

const TOO_LARGE: &str = "the model has too many columns. Use fewer covariates or categories";

/// The length of a site's name and its report, unless that has notices, levels, formulas or many units.
const USUAL_REPORT_BYTES: usize = 102;

/// The end of the notice that a site lacks a column which the scan needs.
pub(crate) const ANALYSES_NOBODY: &str = "it analyses nobody";

/// Decides the family and the categorical levels of `analysis`. Every site calls this at once, and
/// gets the same result, which does not depend on whom the analysis's filters keep.
///
/// `samples` are the ids in the store's order. This takes one gather, and up to two more rounds.
///
/// # Errors
///
/// Returns a [`ModelError`] if any site's columns are unusable, or if the analysis does not suit the
/// pooled data.
///
/// # Cancel safety
///
/// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
pub async fn resolve_model(
    table: &PhenotypeTable,
    site: &SiteName,
    samples: &[String],
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Result<ResolvedModel, ModelError> {
    Ok(resolve(table, site, samples, analysis, true, sum).await?.0)
}

/// Does what [`resolve_model`] does, and also returns at how many sites anybody has the trait.
///
/// # Errors
///
/// It fails as [`resolve_model`] does.
pub async fn resolve_model_counting_sites(
    table: &PhenotypeTable,
    site: &SiteName,
    samples: &[String],
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Result<(ResolvedModel, usize), ModelError> {
    resolve(table, site, samples, analysis, true, sum).await
}

/// Does what [`resolve_model`] does, for a scan that has run before or has lost sites. Nobody here need
/// have a label that its filters leave out, since the sites that are gone may have it.
///
/// # Errors
///
/// Otherwise it fails as [`resolve_model`] does.
pub async fn resolve_model_again(
    table: &PhenotypeTable,
    site: &SiteName,
    samples: &[String],
    analysis: &Analysis,
    sum: &mut impl SecureSum,
) -> Result<ResolvedModel, ModelError> {
    Ok(resolve(table, site, samples, analysis, false, sum).await?.0)
}

async fn resolve(
    table: &PhenotypeTable,
    site: &SiteName,
    samples: &[String],
    analysis: &Analysis,
    is_new: bool,
    sum: &mut impl SecureSum,
) -> Result<(ResolvedModel, usize), ModelError> {
    check(analysis)?;
    if let Some(covariate) = analysis.covariate_of_the_trait().filter(|_| is_new) {
        return Err(ModelError::Unsupported(format!(
            "the trait {} and the covariate {covariate} are the same column, so nothing is left to \
             test: remove that covariate",
            analysis.phenotype
        )));
    }
    let matches = table.matches(samples);
    let samples = &matches.samples[..];
    let (mine, private) = match ColumnReport::new(table, samples, analysis) {
        Ok((report, private)) => (Ok(report), private),
        Err(error) if error.is_failed_read() => return Err(ModelError::FailedRead(error)),
        Err(error) => (Err(error.to_string()), PrivateCounts::default()),
    };
    let mine = postcard::to_stdvec(&(site, mine)).expect("our own types serialise");
    let (all, on_components) = cofit_core::side_by_side(
        sum,
        |mut sum| async move { sum.all_gather_within(mine, USUAL_REPORT_BYTES).await },
        |mut sum| async move { own_components::check(table, samples, analysis, &mut sum).await },
    )
    .await;
    let mut reports = Vec::new();
    for bytes in all {
        let (site, report): (SiteName, Result<ColumnReport, String>) =
            decode_within(&bytes, MAX_MESSAGE_BYTES).ok_or(ModelError::UndecodableMessage)?;
        let report = report.map_err(|error| ModelError::Table { site: site.clone(), error })?;
        reports.push((site, report));
    }

    let defined = Vec::from_iter(reports.iter().map(|(site, own)| (site, &own.definitions[..])));
    let mut notices = definitions::agree(&defined)?;
    notices.extend(agree_on_scores(&reports)?);
    notices.extend(notices_of_lacking_columns(analysis, &reports)?);
    let dictionaries = Vec::from_iter(reports.iter().map(|(site, own)| (site, own.dictionary)));
    DictionaryLines::of(table, analysis).agree(&dictionaries, sum).await?;
    for (site, report) in &reports {
        notices.extend(report.notices.iter().map(|notice| format!("site {site} {notice}")));
    }
    let codings: Vec<_> = reports.iter().map(|(site, own)| (site.clone(), own.coding)).collect();
    let family = coding::family(analysis, &codings)?;
    if family.is_binary() && analysis.options.rint_residuals {
        let problem = "--rint-residuals is for quantitative traits: leave it out";
        return Err(ModelError::Unsupported(problem.into()));
    }
    if family.is_quantitative() && analysis.options.case_frequencies {
        let problem = "--case-freq is for binary traits with a logistic model: leave it out";
        return Err(ModelError::Unsupported(problem.into()));
    }
    // Requests that were signed before 0.3.0 have `Fallback` for any trait.
    if family.is_quantitative() && !matches!(analysis.firth, Firth::Off | Firth::Fallback) {
        return Err(ModelError::Unsupported("--firth is for binary traits: leave it out".into()));
    }
    let levels_of = |column: usize| {
        let named = reports.iter().filter_map(|(_, report)| report.levels.get(column));
        named.flatten().cloned().collect()
    };
    let levels: Vec<BTreeSet<String>> = (0..analysis.categorical.len()).map(levels_of).collect();
    let mut named_levels = analysis.categorical.iter().zip(&levels);
    if let Some((name, _)) = named_levels.find(|(_, levels)| differ_in_decimal_mark(levels)) {
        return Err(ModelError::Unsupported(format!(
            "the categorical covariate {name} has levels like 0,5 and 0.5, which may be one number. \
             Have each site save its file with decimal points, or add a line like `{name} 0,5=0.5` \
             to its recode.txt"
        )));
    }
    check_rare_labels(analysis, is_new, &levels, &private, sum).await?;
    if levels.iter().map(BTreeSet::len).sum::<usize>() > MAX_COLUMNS {
        return Err(ModelError::Unsupported(TOO_LARGE.into()));
    }
    notices.extend(on_components?);
    let in_order =
        |(name, levels): (&String, _)| fixed_levels(name).unwrap_or(Vec::from_iter(levels));
    let levels = analysis.categorical.iter().zip(levels).map(in_order).collect();
    let with_trait = codings.iter().filter(|(_, own)| *own != coding::TraitCoding::Empty).count();
    Ok((ResolvedModel { analysis: analysis.clone(), family, levels, notices }, with_trait))
}

/// Checks the parts of `analysis` that do not depend on any site's data.
fn check(analysis: &Analysis) -> Result<(), ModelError> {
    analysis.check_expressions().map_err(ModelError::Unsupported)?;
    analysis.check_cox().map_err(ModelError::Unsupported)?;
    for (text, expression) in analysis.expressions() {
        let rejection = |problem| ModelError::Unsupported(format!("cannot use {text}: {problem}"));
        expression.check_powers().map_err(rejection)?;
        if has_finely_tuned_ranks(&expression, analysis.options.rint_residuals) {
            return Err(rejection(
                "ranks that depend on so fine an exponent could single people out. Round it to one \
                 decimal, or ask the sites to define the column by a formula",
            ));
        }
    }
    let columns = analysis.columns().count() + analysis.conditioning.len();
    let is_coded = analysis.options.coding != cofit_core::Coding::Additive;
    let problem = if columns > MAX_COLUMNS || analysis.segments.len() > MAX_SEGMENTS {
        TOO_LARGE
    } else if analysis.columns().any(|name| cofit_core::decile_argument(name).is_some()) {
        "decile(COLUMN) takes a plain column, and goes in --cat-covar"
    } else if analysis.columns().any(|name| name == "IID" || name == "FID") {
        "IID and FID name people, so they cannot be in a model: choose another column"
    } else if !analysis.offsets.as_deref().is_none_or(is_plain_name) {
        "--offsets takes a name of letters, digits, '_', '-' and '.', and no path"
    } else if analysis.options.rint_residuals && analysis.offsets.is_some() {
        "offsets do not have the scale of the ranks of residuals: with --offsets, scan rint(TRAIT) \
         instead of passing --rint-residuals"
    } else if is_coded && analysis.males.is_some() {
        "a dominant or recessive --coding counts a male carrier on X as a homozygote: leave out \
         --x-males 0/1"
    } else if is_coded && analysis.options.info {
        "--info describes additive dosages: leave it out, or leave out --coding"
    } else if analysis.needs_site_intercepts() && !analysis.site_intercepts {
        "--polygenic, rint and site covariates need site intercepts: add --site-intercepts"
    } else {
        return Ok(());
    };
    Err(ModelError::Unsupported(problem.into()))
}

/// Returns whether an exponent with over one decimal decides the order of ranks. A tiny change in it
/// would swap just a few people. `is_ranked` says that the whole expression feeds into ranks.
fn has_finely_tuned_ranks(expression: &Expression, is_ranked: bool) -> bool {
    match expression {
        Expression::Column(_) | Expression::Number(_) | Expression::Arithmetic(..) => false,
        Expression::Rint(inner) => has_finely_tuned_ranks(inner, inner.columns().len() > 1),
        Expression::Log(inner) => has_finely_tuned_ranks(inner, is_ranked),
        Expression::Power(base, exponent) => {
            is_ranked && (exponent * 10.0).round() / 10.0 != *exponent
                || has_finely_tuned_ranks(base, is_ranked)
        }
        Expression::Product(all) => all.iter().any(|it| has_finely_tuned_ranks(it, is_ranked)),
    }
}

/// Fails unless the scores are the same at every site. Returns a notice for each that was trained here.
fn agree_on_scores(reports: &[(SiteName, ColumnReport)]) -> Result<Vec<String>, ModelError> {
    let all = Vec::from_iter(reports.iter().flat_map(|(_, report)| &report.scores));
    for (site, report) in reports {
        if let Some(score) = all.iter().find(|score| !report.scores.contains(score)) {
            return Err(ModelError::Unsupported(format!(
                "site {site} has other weights for the score {} than another site, or none. Submit \
                 the scan again once every site has accepted the newest charter",
                score.name
            )));
        }
    }
    let scores = reports.iter().take(1).flat_map(|(_, report)| &report.scores);
    Ok(Vec::from_iter(scores.filter_map(|score| {
        Some(format!(
            "the score {} was trained on scan {}, so it predicts far too well in that scan's people; \
             leave them out with --keep-if",
            score.name,
            score.trained_on.as_ref()?
        ))
    })))
}

/// Returns a notice for each site that lacks a column without which it analyses nobody. Fails if no
/// site has some column.
fn notices_of_lacking_columns(
    analysis: &Analysis,
    reports: &[(SiteName, ColumnReport)],
) -> Result<Vec<String>, ModelError> {
    let mut lacking = BTreeMap::<_, Vec<_>>::new();
    for (site, report) in reports {
        for (name, near) in &report.lacking {
            lacking.entry(name).or_default().push((site, near));
        }
    }
    let mut notices = Vec::new();
    for (name, sites) in lacking {
        if sites.len() >= reports.len() {
            let near = sites.into_iter().flat_map(|(_, near)| near.clone()).collect();
            return Err(ModelError::UnknownColumn { name: name.clone(), near });
        }
        let effect = match analysis.required_columns().any(|required| required == name) {
            true => ANALYSES_NOBODY,
            false => "it is not adjusted for it",
        };
        let notice = |(site, _)| format!("site {site} has no column {name}, so {effect}");
        notices.extend(sites.into_iter().map(notice));
    }
    Ok(notices)
}

/// Fails if somebody has a level that no site has named, if too few people are
/// labelled as males, or if nobody has a label that a filter leaves out. The round reveals only how
/// many sites have such levels and labels, and a capped count of the males.
async fn check_rare_labels(
    analysis: &Analysis,
    is_new: bool,
    levels: &[BTreeSet<String>],
    private: &PrivateCounts,
    sum: &mut impl SecureSum,
) -> Result<(), ModelError> {
    let excluded = Vec::from_iter(excluded_labels(analysis).filter(|_| is_new));
    if levels.is_empty() && analysis.males.is_none() && excluded.is_empty() {
        return Ok(());
    }
    let mut mine = vec![private.males as i64];
    mine.extend(private.has_excluded.iter().take(excluded.len()).copied().map(i64::from));
    for (own, named) in private.levels.iter().zip(levels) {
        mine.extend([own.len() > MAX_LEVELS, !own.is_subset(named)].map(i64::from));
    }
    let totals = sum.sum_i64(mine).await;
    let (males, flags) = totals.split_first().ok_or(ModelError::UndecodableMessage)?;
    let (holders, flags) =
        flags.split_at_checked(excluded.len()).ok_or(ModelError::UndecodableMessage)?;
    if let Some(((column, label), _)) = excluded.iter().zip(holders).find(|(_, sites)| **sites == 0)
    {
        return Err(ModelError::UnknownExcludedLabel((*column).clone(), (*label).clone()));
    }
    let is_few =
        *males == 0 || (*males < MIN_SAMPLES as i64 && Defence::MinSampleCount.is_enabled());
    if analysis.males.is_some() && is_few {
        return Err(ModelError::FewMales);
    }
    for ((name, levels), flags) in analysis.categorical.iter().zip(levels).zip(flags.chunks(2)) {
        match flags {
            [0, 0] if levels.len() <= MAX_LEVELS => {}
            [0, (1..)] => return Err(ModelError::RareLevel(name.clone())),
            _ => return Err(ModelError::ManyLevels(name.clone())),
        }
    }
    Ok(())
}

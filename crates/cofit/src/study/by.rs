//! `cofit scan submit --by`, which submits a study with one scan for each level or band of a column.

use std::str::FromStr;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cofit_client::Analyst;
use cofit_core::{ColumnValue, Condition, Filter};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::{ColumnLevels, ScanRequest, StudyRow};

use super::status;
use super::submit::{earlier_freeze, submit};
use crate::output::{Printer, print_notice};
use crate::scan::{SubmitArgs, requests, requests_on_earlier};

/// The most levels that are scanned without being named. A column with more is probably a measurement.
const MAX_UNNAMED_LEVELS: usize = 12;

/// The value of `--by`.
#[derive(Clone, Debug, PartialEq)]
pub(crate) struct By {
    column: String,
    strata: Division,
}

/// How a column divides the people.
#[derive(Clone, Debug, PartialEq)]
enum Division {
    AllLevels,
    Levels(Vec<String>),
    /// Bands between these ascending cuts, each of which belongs to the band above it.
    Bands(Vec<f64>),
}

impl FromStr for By {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let (column, strata) = match (text.split_once('='), text.rsplit_once(':')) {
            (Some((column, labels)), _) => {
                let labels = labels.split(',').map(|it| cofit_core::unquoted(it.trim()).to_owned());
                let labels = Vec::from_iter(labels);
                let is_new =
                    |(place, it): (usize, &String)| !it.is_empty() && !labels[..place].contains(it);
                if labels.len() < 2 || !labels.iter().enumerate().all(is_new) {
                    return Err("name at least two different levels, as in ancestry=AFR,EUR");
                }
                (column, Division::Levels(labels))
            }
            (None, Some((column, cuts))) => {
                let cuts = cuts
                    .split(',')
                    .map(|it| it.trim().parse().ok().filter(|it: &f64| it.is_finite()));
                let cuts =
                    cuts.collect::<Option<Vec<_>>>().filter(|it| it.is_sorted_by(|a, b| a < b));
                (
                    column,
                    Division::Bands(
                        cuts.ok_or("write the cuts in ascending order, as in age:50,60")?,
                    ),
                )
            }
            (None, None) => (text, Division::AllLevels),
        };
        match column.trim() {
            column if column.is_empty() || column.contains(',') => {
                Err("name one column, as in sex or age:50,60")
            }
            column => Ok(Self { column: column.into(), strata }),
        }
    }
}

/// Submits the study `name`, and prints what `cofit study submit` does.
pub(crate) async fn run(
    analyst: &mut Analyst,
    args: &SubmitArgs,
    (by, name): (&By, &str),
    output: &Printer,
) -> Result<()> {
    StudyRow::check_name(name).map_err(|problem| anyhow!("--name: {problem}"))?;
    let whole = match earlier_freeze(analyst, name).await? {
        Some(freeze) => requests_on_earlier(analyst, args, freeze).await?,
        None => requests(analyst, args).await?,
    };
    let Ok([whole]) = <[_; 1]>::try_from(whole) else {
        bail!("--by takes one trait; give each a command and a --name of its own");
    };
    let all = match &by.strata {
        Division::Bands(cuts) => bands(&whole, &by.column, cuts),
        _ => levels(analyst, &whole, by).await.with_context(|| format!("--by {}", by.column))?,
    };
    all.iter().try_for_each(|it| it.analysis.check_size()).map_err(anyhow::Error::msg)?;
    let is_new = analyst.scans_of_study(name).await?.iter().all(|scan| scan.dry_run);
    analyst.request_lifetime = Some(args.expires_in);
    if is_new && !whole.dry_run {
        try_out(analyst, name, &all).await?;
    }
    let lifetimes = vec![args.expires_in; all.len()];
    submit(analyst, name, all, &lifetimes, output).await
}

fn stratum(whole: &ScanRequest, name: String) -> ScanRequest {
    let mut request = ScanRequest { nonce: cofit_client::fresh_nonce(), ..whole.clone() };
    request.labels.name = Some(name);
    request
}

/// Returns a request for each band. Each adjusts for the column, so that its plan has the band's mean.
fn bands(whole: &ScanRequest, column: &str, cuts: &[f64]) -> Vec<ScanRequest> {
    let band = |place: usize| {
        let mut request = stratum(whole, (place + 1).to_string());
        let analysis = &mut request.analysis;
        let lower = place.checked_sub(1).map(|below| Condition::AtLeast(cuts[below]));
        let ends = lower.into_iter().chain(cuts.get(place).copied().map(Condition::Below));
        analysis.filters.extend(ends.map(|condition| Filter { column: column.into(), condition }));
        let lists = [&analysis.covariates, &analysis.site_covariates, &analysis.categorical];
        if !lists.into_iter().flatten().any(|it| it == column) {
            analysis.covariates.push(column.into());
        }
        request
    };
    (0..=cuts.len()).map(band).collect()
}

/// Returns a request for each level, in ascending order. None adjusts for the column, which is constant there.
async fn levels(analyst: &mut Analyst, whole: &ScanRequest, by: &By) -> Result<Vec<ScanRequest>> {
    let (column, answer) = (&by.column, analyst.levels(&by.column).await?);
    let ColumnLevels { labels: ref known, has_many_values, is_categorical, .. } = answer.levels;
    let cuts = format!("give cuts, as in --by {column}:50,60");
    ensure!(!has_many_values, "it has too many values to scan each; {cuts}");
    let listed = Vec::from_iter(known.iter().map(String::as_str)).join(", ");
    let mut labels = match &by.strata {
        Division::Levels(texts) => texts.iter().map(|it| answer.levels.label_for(it)).collect(),
        _ => Vec::from_iter(known.iter().cloned()),
    };
    let away =
        Vec::from_iter(whole.sites.difference(&answer.sites).map(|site| site.as_str())).join(", ");
    if by.strata == Division::AllLevels {
        let naming = format!("name the levels, as in --by {column}=A,B");
        ensure!(
            away.is_empty(),
            "its levels at {away} are unknown while a site is away; wait, or {naming}"
        );
        ensure!(!labels.is_empty(), "no site has and allows such a column; see `cofit traits`");
        ensure!(labels.len() > 1, "it has only the level {listed}, so there is nothing to compare");
        ensure!(
            labels.len() <= MAX_UNNAMED_LEVELS,
            "it has {} levels; {cuts}, or {naming}",
            labels.len()
        );
    } else if let Some(unknown) = labels.iter().find(|it| away.is_empty() && !known.contains(*it)) {
        bail!("no site has the level {unknown}; the levels are: {listed}");
    }
    labels.sort();
    if let Some(pair) = labels.windows(2).find(|pair| pair[0] == pair[1]) {
        bail!("the level {} is named twice, in two spellings; the levels are: {listed}", pair[0]);
    }
    if labels.iter().all(|it| it.parse::<f64>().is_ok()) {
        labels.sort_by(|a, b| a.parse().unwrap_or(0.0_f64).total_cmp(&b.parse().unwrap_or(0.0)));
    }
    let level = |label: String| {
        // The name is also that of an export's file.
        let name = label.replace(['/', '\\'], "_");
        let name = if name.starts_with('.') { format!("_{name}") } else { name };
        StudyRow::check_name(&name).map_err(anyhow::Error::msg)?;
        let mut request = stratum(whole, name);
        request.labels.is_unordered_stratum = is_categorical;
        let (analysis, column) = (&mut request.analysis, column.clone());
        analysis.covariates.retain(|it| *it != column);
        analysis.categorical.retain(|it| *it != column);
        match analysis.stratum {
            None => analysis.stratum = Some(ColumnValue { column, label }),
            Some(_) => analysis.filters.push(Filter { column, condition: Condition::Equal(label) }),
        }
        Ok(request)
    };
    labels.into_iter().map(level).collect()
}

/// Asks for the sites' verdicts, and fails if any stratum could never run. A study cannot be corrected, and the
/// strata that had run would hold a second attempt's.
async fn try_out(analyst: &mut Analyst, name: &str, all: &[ScanRequest]) -> Result<()> {
    let dry = |it: &ScanRequest| ScanRequest {
        dry_run: true,
        nonce: cofit_client::fresh_nonce(),
        ..it.clone()
    };
    let (mut requests, mut ids) = (Vec::from_iter(all.iter().map(dry)), Vec::new());
    StudyRow::label(name, &mut requests);
    while ids.len() < requests.len() {
        ids.extend(analyst.submit_some(&requests[ids.len()..]).await?);
    }
    let mut problems = Vec::new();
    for id in &ids {
        let verdict = crate::scan::follow(analyst, id).await?;
        let (stratum, reason) =
            (status::name(&verdict), verdict.reason.as_deref().unwrap_or_default());
        match verdict.state {
            ScanState::Complete => {}
            ScanState::Held => {
                print_notice(&format!("stratum {stratum} will wait for approval: {reason}"))
            }
            state => problems.push(format!("stratum {stratum} is {state}: {reason}")),
        }
    }
    ensure!(
        problems.is_empty(),
        "nothing was submitted, since in a dry run\n{}\nCorrect that, or choose other cuts or levels",
        problems.join("\n")
    );
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_column_takes_ascending_cuts_or_different_levels() {
        let strata = |text: &str| text.parse::<By>().map(|by| by.strata);
        assert_eq!(strata("sex"), Ok(Division::AllLevels));
        assert_eq!(strata("age:-1, 60.5"), Ok(Division::Bands(vec![-1.0, 60.5])));
        assert_eq!(strata("x=1.0,a:b"), Ok(Division::Levels(vec!["1.0".into(), "a:b".into()])));
        for text in ["", ":50", "age:", "age:60,50", "age:50,50", "age:inf", "x=1", "x=1,1", "a,b"]
        {
            assert!(strata(text).is_err(), "{text}");
        }
    }
}

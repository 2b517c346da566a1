//! Once for each scan and site set: settle the columns, admit them, and fit the null model.

use cofit_cohort::Table;
use cofit_protocol::{Admitted, Plan, Verdict};
use cofit_regression::fit_null;
use cofit_study::defence::Defence;
use cofit_study::{Analysis, Columns, Digest, SecureSum, SiteSet};

use super::{KnownScan, Site, Stop, admission, frozen_genotypes, gather_digests};
use crate::crew::Catalog;

pub async fn make(
    site: &Site,
    scan: &KnownScan,
    sites: SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Plan, Stop> {
    if !scan.request.may_run_on(&sites) && Defence::AsRequested.stands() {
        return Err("the analyst did not ask for this site set".into());
    }
    let catalog = frozen_genotypes(site, &scan.freeze).await?;
    let verdict = judge(site, scan, &catalog, &sites, sum).await?;
    Ok(Plan { scan: scan.digest, sites, verdict })
}

async fn judge(
    site: &Site,
    scan: &KnownScan,
    catalog: &Catalog,
    sites: &SiteSet,
    sum: &mut impl SecureSum,
) -> Result<Verdict, Stop> {
    let analysis = &scan.request.analysis;
    let objections = sum.gather(objection(site, analysis).into_bytes()).await;
    if let Some(objection) = objections.iter().find(|objection| !objection.is_empty()) {
        return Ok(Verdict::Refused(String::from_utf8_lossy(objection).into()));
    }

    let table = Table::read(&site.settings.phenotypes);
    let recipe =
        match cofit_cohort::agree(table.as_ref(), &site.name, &catalog.people, analysis, sum).await
        {
            Ok(recipe) => recipe,
            Err(problem) => return Ok(Verdict::Failed(problem.to_string())),
        };
    let columns = table.and_then(|table| cofit_cohort::columns(&table, &catalog.people, &recipe));
    let mut columns = columns.map_err(|e| e.to_string())?;

    let verdict =
        admission::of_scan(site, scan, &catalog.people, sites, &recipe, &mut columns, sum);
    let (withdrawals, admission) = match verdict.await? {
        Ok(_) if scan.request.dry_run => return Ok(Verdict::Admissible(recipe.notices().into())),
        Ok(admitted) => admitted,
        Err(refusal) => return Ok(Verdict::Refused(refusal.to_string())),
    };
    let null_model = match fit_null(&columns, sum).await {
        Ok(null_model) if analysis.plain => null_model.without_shortcuts(),
        Ok(null_model) => null_model,
        Err(error) => return Ok(Verdict::Failed(error.to_string())),
    };
    let mut analyses_anybody = vec![0; sum.seats()];
    analyses_anybody[sum.seat()] = i64::from(columns.analysed_count() > 0);
    let contributing = sites.iter().zip(sum.words(analyses_anybody).await);
    Ok(Verdict::Admitted(Box::new(Admitted {
        recipe,
        contributing: contributing.filter(|&(_, does)| does > 0).map(|(s, _)| s.clone()).collect(),
        columns: gather_digests(columns_digest(site, scan, &columns), sum).await,
        withdrawals,
        admission,
        null_model,
    })))
}

/// Empty, unless the scan uses a column that this site has not cleared.
pub fn objection(site: &Site, analysis: &Analysis) -> String {
    let Some(allowed) = &site.settings.allowed_columns else { return String::new() };
    let mut used = std::iter::once(&analysis.phenotype).chain(&analysis.covariates);
    used.find(|column| !allowed.contains(column)).map_or_else(String::new, |column| {
        format!(
            "site {} does not allow column {column}; ask it to, or leave its group out with --sites",
            site.name
        )
    })
}

/// Keyed and tied to the scan, so that it shows nobody what the columns are, or that they changed.
pub fn columns_digest(site: &Site, scan: &KnownScan, columns: &Columns) -> Digest {
    let numbers =
        std::iter::once(&columns.outcome).chain(columns.covariates.iter().map(|c| &c.values));
    let numbers: Vec<_> = numbers.map(|values| Digest::of("cofit column", values)).collect();
    let plain = Digest::of("cofit columns", &(scan.digest, &columns.analysed, numbers));
    site.identity().keyed_digest("cofit columns", &plain.0)
}

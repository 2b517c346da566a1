//! `cofit scan submit` turns its options into one request for each trait, and submits them.

use std::io::IsTerminal;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use cofit_client::{Analyst, Error};
use cofit_core::{Analysis, Digest, Firth, SiteSet};
use cofit_protocol::analyst::{FreezeSummary, ScanState, ScanStatus};
use cofit_protocol::{OnSiteLoss, ScanId, ScanLabels, ScanRequest};
use serde_json::json;

use super::follow;
use super::list_file::ListFile;
use super::model::ModelArgs;
use super::recorded_options::{options_digest, records_others};
use super::selection::SelectionArgs;
use super::unconfirmed::AutomaticKey;
use crate::fit::RESIDUALS_HAVE_NO_TERMS;
use crate::output::{Printer, table};
use crate::study::by::{self, By};

/// The text that follows the options in `cofit scan submit --help`.
pub(crate) const EXAMPLE: &str = "\
Example:
  cofit scan submit --pheno disease --covar age,sex,PC1-PC9 --site-intercepts

Traits and covariates are named, not uploaded: each site has its own phenotype file. PLINK's
--pheno-name, --covar-name and --chr work too. Binary traits are 0/1, and the effect allele is ALT.";

/// The options of `cofit scan submit`.
#[derive(clap::Parser)]
pub struct SubmitArgs {
    /// The trait's column in the sites' phenotype files, or an expression such as rint(ldl).
    /// Several give one scan each
    #[arg(long, alias = "pheno-name", value_name = "NAME", required_unless_present = "traits")]
    #[arg(value_delimiter = ',', num_args = 1..)]
    pheno: Vec<String>,
    /// A file of trait names instead: one scan for each, with the same options and one shared pass
    #[arg(long, value_name = "FILE", conflicts_with = "pheno")]
    traits: Option<ListFile>,
    /// Only these sites, which must make up whole privacy groups
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    sites: Vec<String>,
    /// What to do when a site does not respond within the timeout
    #[arg(long, value_enum, default_value = "refuse", value_name = "WHAT")]
    on_site_loss: SiteLossArg,
    /// How long a site may keep the scan waiting
    #[arg(long, default_value = "6h", value_parser = parse_timeout, value_name = "TIME")]
    site_timeout: Duration,
    /// How long the request stays valid. A scan that the sites took up in time is not affected
    #[arg(long, default_value = "30d", value_parser = parse_timeout, value_name = "TIME")]
    pub(crate) expires_in: Duration,
    /// Ask whether the sites would admit the scan, and run nothing
    #[arg(long)]
    dry_run: bool,
    /// Submit a study, with a scan for each level of a column, such as sex or ancestry=AFR,EUR, or
    /// for each band between cuts, such as age:50,60. It needs --name
    #[arg(long, value_name = "COLUMN[:CUT,...]", requires = "name", conflicts_with_all = ["traits", "request_key"])]
    by: Option<By>,
    /// A name to show in lists of scans
    #[arg(long, value_name = "TEXT")]
    name: Option<String>,
    /// Submitting again with the same key gives the same scan, and does not run it twice
    #[arg(long, value_name = "KEY", conflicts_with = "dry_run")]
    request_key: Option<String>,
    #[command(flatten)]
    model: ModelArgs,
    #[command(flatten)]
    selection: SelectionArgs,
}

/// The values of `--on-site-loss`.
#[derive(Clone, Copy, clap::ValueEnum)]
enum SiteLossArg {
    /// Stop, and leave the rest for `scan resume`
    Refuse,
    /// Continue without the site's privacy group, and say so on each row
    Reduce,
}

/// Parses a duration such as `6h`. A number without a unit is in seconds.
pub(crate) fn parse_timeout(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds.map_or_else(
        || humantime::parse_duration(text).map_err(|e| format!("{e}; try 90s or 6h")),
        Ok,
    )
}

/// Submits the scans and prints their ids. For a dry run it prints the sites' verdicts instead.
pub(crate) async fn run(analyst: &mut Analyst, args: &SubmitArgs, output: &Printer) -> Result<()> {
    if let Some(study) = args.by.as_ref().zip(args.name.as_deref()) {
        return by::run(analyst, args, study, output).await;
    }
    let phenotypes = args.phenotypes()?;
    let mut current = match args.request_key {
        Some(_) => None,
        None => Some(requests(analyst, args).await?),
    };
    let is_kept = args.request_key.is_none() && !args.dry_run;
    let neighbour = analyst.position_file.as_deref().filter(|_| is_kept);
    let automatic = AutomaticKey::new(current.as_deref().unwrap_or_default(), neighbour);
    let key = args.request_key.as_ref().unwrap_or(&automatic.key).clone();
    // Every trait's key is checked before anything is submitted.
    let used = match args.request_key.is_some() || automatic.is_repeated {
        true => used_keys(analyst, &key, &phenotypes).await?,
        false => Vec::new(),
    };
    let (mut earlier, is_alone) = (Vec::new(), phenotypes.len() == 1);
    for phenotype in &phenotypes {
        earlier.push(earlier_scan(analyst, args, &key, &used, phenotype, is_alone).await?);
    }
    if automatic.is_repeated
        && let Some(id) = earlier.iter().flatten().next()
    {
        let freeze = cofit_client::snapshot(analyst, id).await?.request.body.freeze;
        if !analyst.is_present_freeze(freeze).await? {
            automatic.forget();
            bail!(
                "it began scan {id} on an earlier freeze; add --request-key {key} to get its scans, \
                 or repeat the command to scan the present freeze"
            );
        }
    }
    if current.is_none() && earlier.contains(&None) {
        current = Some(requests(analyst, args).await?);
    }
    analyst.request_lifetime = Some(args.expires_in);
    let mut new = Vec::new();
    for (phenotype, _) in phenotypes.iter().zip(&earlier).filter(|(_, id)| id.is_none()) {
        let request = current.iter().flatten().find(|one| one.analysis.phenotype == *phenotype);
        let mut request = request.context("the file of traits changed; submit again")?.clone();
        request.labels.request_key =
            Some(if is_alone { key.clone() } else { format!("{key}/{phenotype}") });
        new.push(request);
    }
    super::note_disk_need(&new);
    let (mut ids, mut failure) = (Vec::new(), None);
    while ids.len() < new.len() && failure.is_none() {
        match analyst.submit_some(&new[ids.len()..]).await {
            Ok(more) => ids.extend(more),
            Err(error) => failure = Some(error),
        }
    }
    let mut ids = ids.into_iter();
    let known = phenotypes.into_iter().zip(earlier);
    let scans = Vec::from_iter(
        known.filter_map(|(phenotype, earlier)| Some((phenotype, earlier.or_else(|| ids.next())?))),
    );
    match failure {
        Some(error @ Error::Rejected(_)) if scans.is_empty() && !automatic.is_repeated => {
            automatic.forget();
            return Err(error.into());
        }
        Some(error) if args.dry_run => return Err(error.into()),
        Some(error) => return Err(stopped(error, &scans, &key)),
        None => {}
    }
    if !args.dry_run && std::io::stderr().is_terminal() {
        eprintln!("Submitted. The sites may still hold it: follow it with `cofit scan wait ID`.");
    }
    match (&scans[..], args.dry_run) {
        ([(_, id)], false) if args.traits.is_none() => output.print(id, &json!({ "id": id })),
        (_, false) => {
            let rows = scans.iter().map(|(phenotype, id)| [id.to_string(), phenotype.clone()]);
            let ids: Vec<_> = scans.iter().map(|(_, id)| id).collect();
            output.print(&table(rows), &json!({ "ids": ids }))
        }
        (_, true) => give_verdicts(analyst, scans.iter().map(|(_, id)| id), output).await,
    }?;
    automatic.forget();
    Ok(())
}

/// Returns the forms of the command's request key that earlier scans have.
async fn used_keys(analyst: &mut Analyst, key: &str, phenotypes: &[String]) -> Result<Vec<String>> {
    let with_traits = phenotypes.iter().map(|phenotype| format!("{key}/{phenotype}"));
    Ok(analyst.used_keys(with_traits.chain([key.into()]).collect()).await?)
}

/// Returns the scan of this trait that already has the command's request key, if there is one.
///
/// The options are applied to that scan's own freeze, since a later one may have other sites and
/// number its variants differently. It is an error if they then ask for anything else, or if they
/// may have changed and there is a later freeze, where they may select more.
async fn earlier_scan(
    analyst: &mut Analyst,
    args: &SubmitArgs,
    key: &str,
    used_keys: &[String],
    phenotype: &str,
    is_alone: bool,
) -> Result<Option<ScanId>> {
    let mut failure = None;
    // A trait that was submitted alone has the key itself, and one of several has KEY/TRAIT.
    for (stored, may_be_another_trait) in
        [(format!("{key}/{phenotype}"), true), (key.into(), !is_alone)]
    {
        if !used_keys.contains(&stored) {
            continue;
        }
        let Some(earlier) = analyst.request_with_key(&stored).await? else { continue };
        if may_be_another_trait && earlier.body.analysis.phenotype != phenotype {
            continue;
        }
        let id = earlier.id();
        let differs = format!(
            "that request key belongs to scan {id}, which has another model, other sites, other \
             variants or another rule for lost sites; choose a new key"
        );
        let asked = match requests_on_earlier(analyst, args, earlier.body.freeze).await {
            Err(error) if !error.is::<Error>() => {
                failure = Some(error.context(differs));
                continue;
            }
            asked => asked?,
        };
        let is_same = |asked: &ScanRequest| {
            asked.analysis.phenotype == phenotype && asked.asks_the_same_as(&earlier.body)
        };
        let is_reworded = records_others(&earlier.body, args.freeze_dependent_options()?);
        let why = if !asked.iter().any(is_same) {
            match args.model.firth.is_none() && earlier.body.analysis.firth == Firth::Fallback {
                true => {
                    format!("{differs}. That scan has --firth fallback, and this command does not")
                }
                false => differs,
            }
        } else if is_reworded == Some(false)
            || analyst.is_present_freeze(earlier.body.freeze).await?
        {
            return Ok(Some(id));
        } else if is_reworded.is_some() {
            differs
        } else {
            format!(
                "that request key belongs to scan {id}, which is of an earlier freeze and does not \
                 record how its variants and sites were chosen; use that id, or choose a new key"
            )
        };
        failure = Some(anyhow!(why));
    }
    failure.map_or(Ok(None), Err)
}

/// Adds to a failed submission's error which scans exist all the same, and how to submit the others
/// without running any twice.
fn stopped(error: Error, accepted: &[(String, ScanId)], key: &str) -> anyhow::Error {
    let is_in_doubt = matches!(error, Error::Unavailable(_) | Error::InDoubt(_));
    if accepted.is_empty() && !is_in_doubt {
        return error.into();
    }
    let mut text = format!("{error}.");
    if is_in_doubt {
        text += " The scan may have been submitted all the same.";
    }
    if !accepted.is_empty() {
        let rows = accepted.iter().map(|(phenotype, id)| [id.to_string(), phenotype.clone()]);
        text += &format!(" These scans were accepted:\n{}", table(rows).trim_end());
    }
    anyhow!(
        "{text}\nTo be sure that each trait runs once, repeat this command with --request-key {key}"
    )
}

/// Waits for the dry runs, and fails unless the sites would admit every scan.
async fn give_verdicts(
    analyst: &mut Analyst,
    dry_runs: impl Iterator<Item = &ScanId>,
    output: &Printer,
) -> Result<()> {
    let mut verdicts = Vec::new();
    for id in dry_runs {
        verdicts.push(follow(analyst, id).await?);
    }
    let describe = |verdict: &ScanStatus| match &verdict.reason {
        // Dry runs leave no history, so the sites do not compare them with each other.
        None if verdicts.len() > 1 => format!(
            "{}: the sites would admit this scan alone; it was not compared with the other traits\n",
            verdict.phenotype
        ),
        None => format!("{}: the sites would admit this scan\n", verdict.phenotype),
        Some(reason) => format!("{}: {}: {reason}\n", verdict.phenotype, verdict.state),
    };
    let (admitted, others): (Vec<_>, Vec<_>) =
        verdicts.iter().partition(|verdict| verdict.state == ScanState::Complete);
    let object = if let [one] = &verdicts[..] { json!(one) } else { json!({ "scans": verdicts }) };
    output.print(&admitted.into_iter().map(describe).collect::<String>(), &object)?;
    ensure!(
        others.is_empty(),
        others.into_iter().map(describe).collect::<String>().trim().to_owned()
    );
    Ok(())
}

/// Builds one request for each trait, on the current freeze. Nothing is submitted.
///
/// # Errors
///
/// Fails if `--sites` is not a union of privacy groups, if the scan may be reduced although there is
/// only one group, if there is no freeze or no coordinator answers,
/// if a named file cannot be read, or if the options do not fit the variant list.
///
/// # Cancel safety
///
/// This function only reads from the coordinator, so cancelling it changes nothing there.
pub async fn requests(analyst: &mut Analyst, args: &SubmitArgs) -> Result<Vec<ScanRequest>> {
    let freeze = analyst.current_freeze().await?;
    let sites = args.sites_among(analyst.charter.site_set());
    analyst.charter.check_site_set(&sites).map_err(|problem| anyhow!("--sites: {problem}"))?;
    if matches!(args.on_site_loss, SiteLossArg::Reduce) {
        let several = analyst.charter.check_several_groups();
        several.map_err(|problem| anyhow!("--on-site-loss reduce: {problem}"))?;
    }
    requests_on(analyst, args, freeze, sites).await
}

/// Builds the requests that the options meant on an earlier freeze, with the sites of that time.
pub(crate) async fn requests_on_earlier(
    analyst: &mut Analyst,
    args: &SubmitArgs,
    digest: Digest,
) -> Result<Vec<ScanRequest>> {
    let freeze = analyst.freeze_outline(digest).await?;
    let summary = FreezeSummary { digest, variants: freeze.variants };
    requests_on(analyst, args, summary, args.sites_among(freeze.sites)).await
}

/// Builds one request for each trait, on this freeze and these sites.
async fn requests_on(
    analyst: &mut Analyst,
    args: &SubmitArgs,
    freeze: FreezeSummary,
    sites: SiteSet,
) -> Result<Vec<ScanRequest>> {
    if args.selection.no_variants {
        let reduces = matches!(args.on_site_loss, SiteLossArg::Reduce);
        let option = args.model.option_for_variants().or(reduces.then_some("--on-site-loss"));
        if let Some(option) = option {
            bail!("{option} concerns a scan's variants, and a fit has none; leave it out");
        }
        ensure!(
            !args.model.rint_residuals,
            "a fit with --rint-residuals {RESIDUALS_HAVE_NO_TERMS}"
        );
    }
    let variants = args.selection.resolve(analyst, freeze).await?;
    let analysis = args.model.resolve(analyst, freeze.digest, &variants).await?;
    let options = args.freeze_dependent_options()?;
    let analysis_of = |phenotype| {
        let mut analysis = Analysis { phenotype, ..analysis.clone() };
        analysis.site_intercepts |= analysis.needs_site_intercepts();
        analysis.check_expressions().map(|()| analysis).map_err(anyhow::Error::msg)
    };
    let request = |analysis| ScanRequest {
        nonce: cofit_client::fresh_nonce(),
        freeze: freeze.digest,
        analysis,
        sites: sites.clone(),
        variants: variants.clone(),
        on_site_loss: match args.on_site_loss {
            SiteLossArg::Refuse => OnSiteLoss::Refuse,
            SiteLossArg::Reduce => OnSiteLoss::Reduce,
        },
        site_timeout: args.site_timeout,
        dry_run: args.dry_run,
        labels: ScanLabels {
            name: args.name.clone(),
            selection_options: Some(options),
            selected_by: Some(args.selection.recorded()),
            allows_site_differences: args.model.no_site_intercepts,
            ..ScanLabels::default()
        },
    };
    args.phenotypes()?.into_iter().map(|name| analysis_of(name).map(request)).collect()
}

impl SubmitArgs {
    /// Returns the options of a scan of no variants.
    pub(crate) fn of_fit(
        pheno: String,
        sites: Vec<String>,
        name: Option<String>,
        model: ModelArgs,
    ) -> Self {
        let usual = <Self as clap::Parser>::parse_from(["fit", "--pheno=any", "--no-variants"]);
        Self { pheno: vec![pheno], sites, name, model, ..usual }
    }

    /// Returns a digest of the options whose effect depends on the freeze.
    fn freeze_dependent_options(&self) -> Result<Digest> {
        options_digest(&self.selection, self.sites_among(SiteSet::default()))
    }

    /// Returns the sites that `--sites` names, or else `all`.
    fn sites_among(&self, all: SiteSet) -> SiteSet {
        match &self.sites[..] {
            [] => all,
            sites => sites.iter().map(|site| site.as_str().into()).collect(),
        }
    }

    /// Returns the traits from `--pheno`, or from the lines of the `--traits` file.
    fn phenotypes(&self) -> Result<Vec<String>> {
        let Some(file) = &self.traits else { return Ok(self.pheno.clone()) };
        let (path, text) = (&file.path, file.text()?);
        let lines = text.trim_start_matches('\u{feff}').lines().map(str::trim);
        let names = lines.filter(|line| !line.is_empty() && !line.starts_with('#'));
        let names: Vec<_> = names.map(String::from).collect();
        ensure!(!names.is_empty(), "{} names no trait; put one on each line", path.display());
        if let Some(row) = names.iter().find(|name| name.contains('\t')) {
            anyhow::bail!(
                "{} has several columns ({row:.60?}); put one name a line, or give a table of \
                 scans to `cofit study submit`",
                path.display()
            );
        }
        Ok(names)
    }
}

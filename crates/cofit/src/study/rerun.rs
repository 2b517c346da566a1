//! `cofit study rerun`, which submits a study's requests again, on the present freeze and the present sites.

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use cofit_client::{Analyst, genome_build};
use cofit_protocol::{ScanRequest, StudyRow};

use super::list_change::ListChange;
use crate::output::{Printer, print_notice};
use crate::scan::parse_timeout;

/// The options of `cofit study rerun`.
#[derive(clap::Args)]
pub(crate) struct RerunArgs {
    /// The name under which the study was submitted
    name: String,
    /// The name of the new study. Repeating the command with it runs nothing twice
    #[arg(long = "as", value_name = "NEW")]
    new_name: String,
    /// Ask for the sites' verdict on every scan, and run nothing
    #[arg(long)]
    dry_run: bool,
    /// How long the sites accept the requests
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = parse_timeout)]
    expires_in: Duration,
}

/// Submits the new study, and prints what `cofit study submit` does.
pub(super) async fn run(analyst: &mut Analyst, args: RerunArgs, output: &Printer) -> Result<()> {
    let RerunArgs { name, new_name, dry_run, expires_in } = args;
    StudyRow::check_name(&new_name).map_err(|problem| anyhow!("--as: {problem}"))?;
    ensure!(new_name != name, "--as must give a new name; `cofit study resume` continues {name}");
    let scans = analyst.study(&name).await?;
    super::require_more_than_dry_run(&name, &scans)?;
    let freeze = analyst.current_freeze().await?.digest;
    let before = analyst.freeze_outline(scans[0].freeze).await?;
    let (mut lists, mut builds) = (None, [None, None]);
    if analyst.freeze_outline(freeze).await?.list != before.list {
        builds =
            [genome_build(analyst, scans[0].freeze).await?, genome_build(analyst, freeze).await?];
        lists = Some([
            analyst.variant_list(scans[0].freeze).await?,
            analyst.variant_list(freeze).await?,
        ]);
    }
    let change = lists.as_ref().map(|lists| ListChange::new(lists, builds));
    let (mut all, mut notices) = (Vec::<ScanRequest>::new(), Vec::new());
    for (row, scan) in (1..).zip(&scans) {
        let mut request = cofit_client::snapshot(analyst, &scan.id).await?.request.body;
        let is_in_place = request.study().is_some_and(|it| it.name == name && it.row == row);
        ensure!(
            is_in_place && request.freeze == scans[0].freeze,
            "scan {} is not part of study {name}",
            scan.id
        );
        if request.sites == before.sites {
            request.sites = analyst.charter.site_set();
        }
        let mut fit = || {
            analyst
                .charter
                .check_site_set(&request.sites)
                .map_err(|it| anyhow!("--sites: {it}"))?;
            change.as_ref().map_or(Ok(None), |change| change.renumber(&mut request))
        };
        let row = super::status::name(scan);
        let notice = fit().with_context(|| {
            format!("{row} cannot be rerun as it is; edit the study's file, and submit that")
        })?;
        notices.extend(notice.map(|notice| format!("{row} {notice}")));
        (request.freeze, request.dry_run) = (freeze, dry_run);
        (request.nonce, request.labels.request_key) = (cofit_client::fresh_nonce(), None);
        all.push(request);
    }
    notices.iter().for_each(|notice| print_notice(notice));
    let lifetimes = vec![expires_in; all.len()];
    super::submit::submit(analyst, &new_name, all, &lifetimes, output).await
}

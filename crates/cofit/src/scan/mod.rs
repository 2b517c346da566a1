//! `cofit scan`, with which an analyst submits, follows, controls and exports scans.

pub(crate) mod coloc;
mod deposited_sex;
mod disk_need;
pub(crate) mod export;
mod follow;
mod genes;
mod list_file;
pub(crate) mod loci;
mod model;
pub(crate) mod recorded_options;
pub(crate) mod selection;
mod status;
pub(crate) mod stepwise;
mod submit;
pub(crate) mod thresholds;
mod unconfirmed;
mod withheld;

use anyhow::{Result, bail};
use clap::Subcommand;
use cofit_client::{Analyst, Error};
use cofit_protocol::ScanFilter;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanControl, ScanState, ScanStatus};

pub(crate) use self::model::{GenomeBuild, ModelArgs, segments};
pub(crate) use self::submit::parse_timeout;
pub(crate) use disk_need::note_disk_need;
pub(crate) use follow::follow;
pub(crate) use list_file::ListFile;
pub(crate) use model::expand_ranges;
pub(crate) use status::{joined_by_site, marked_state, require_confirmed};
pub(crate) use submit::requests_on_earlier;
pub use submit::{SubmitArgs, requests};

use crate::config::AnalystProfile;
use crate::output::Printer;
use crate::shown::{ShownHolds, note_shown};

/// The subcommands of `cofit scan`.
#[derive(Subcommand)]
pub(crate) enum ScanCommand {
    /// Submit a scan, and print its id
    #[command(after_help = submit::EXAMPLE)]
    Submit(Box<SubmitArgs>),
    /// Follow scans to their end. Exits 0 only if all are complete
    Wait {
        /// The scans' ids or names, or a unique prefix of each id
        #[arg(required = true, value_name = "ID")]
        scans: Vec<String>,
    },
    /// Show a scan's progress, its time left, and which site it waits for
    Status(ScanIdArg),
    /// List every scan
    List {
        /// Do not wait for the sites to confirm the list, for a program that only checks its connection
        #[arg(long, hide = true)]
        known: bool,
    },
    /// Export what is published so far
    Results(export::ResultsArgs),
    /// Write a report with Manhattan and QQ plots, inflation and lead variants
    Report(export::ReportArgs),
    /// Write the lead variant and the nearest gene of each significant locus
    Loci(loci::LociArgs),
    /// Test whether two scans' signals have the same causal variants, by conditional scans
    Coloc(coloc::ColocArgs),
    /// Test each gene, from the rows of its rare variants and its pools
    Genes(genes::GenesArgs),
    /// Write each withheld row with the disclosure rule that withheld it
    Withheld(withheld::WithheldArgs),
    /// Run the refused batches again, continue a cancelled scan, or check a held one again
    Resume(ScanIdArg),
    /// As an approver, run a held scan exactly as it was asked for
    Approve {
        #[command(flatten)]
        scan: ScanIdArg,
        /// Why the risk is acceptable. It goes into the results' provenance and every site's audit log
        #[arg(long, value_name = "TEXT")]
        reason: String,
    },
    /// Stop a scan. What it has published stays
    Cancel(ScanIdArg),
    /// Put a scan ahead of your others, or behind them
    #[command(alias = "prioritize")]
    Prioritise {
        #[command(flatten)]
        scan: ScanIdArg,
        /// Scans with a higher priority run first. Scans start at 0
        #[arg(allow_negative_numbers = true, default_value_t = 1)]
        priority: i32,
    },
}

/// The argument that names a scan.
#[derive(clap::Args)]
pub(crate) struct ScanIdArg {
    /// The scan's id, a unique prefix of that, its name, or STUDY/NAME
    id: String,
}

/// Runs a subcommand of `cofit scan`.
pub(crate) async fn run(
    command: ScanCommand,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let analyst = &mut profile.analyst()?;
    let is_status = matches!(command, ScanCommand::Status(_));
    let is_reading = is_status || matches!(command, ScanCommand::Resume(_));
    let (scan, control) = match command {
        ScanCommand::Submit(args) => return submit::run(analyst, &args, output).await,
        ScanCommand::Wait { scans } => return wait(analyst, &scans, output).await,
        ScanCommand::List { known: false } => return list(analyst, output).await,
        ScanCommand::List { known: true } => {
            return status::list(&analyst.known_scans(&ScanFilter::All).await?, output);
        }
        ScanCommand::Results(args) => return export::results(analyst, args, output).await,
        ScanCommand::Report(args) => return export::report(analyst, args, output).await,
        ScanCommand::Loci(args) => return loci::run(analyst, args, output).await,
        ScanCommand::Coloc(args) => return coloc::run(analyst, args, output).await,
        ScanCommand::Genes(args) => return genes::run(analyst, args, output).await,
        ScanCommand::Withheld(args) => return withheld::run(analyst, args, output).await,
        ScanCommand::Approve { scan, reason } => {
            approve(analyst, &scan.id, &reason).await?;
            (scan, None)
        }
        ScanCommand::Status(scan) => (scan, None),
        ScanCommand::Resume(scan) => (scan, Some(ScanControl::Resume)),
        ScanCommand::Cancel(scan) => (scan, Some(ScanControl::Cancel)),
        ScanCommand::Prioritise { scan, priority } => {
            (scan, Some(ScanControl::Prioritise(priority)))
        }
    };
    let id = full_id(analyst, &scan.id).await?;
    match control {
        Some(ScanControl::Resume) => analyst.resume(&id).await?,
        Some(control) => analyst.control(&id, control).await?,
        None => {}
    }
    let status = analyst.status(&id).await?;
    if is_reading {
        note_shown(analyst, &id.0, std::slice::from_ref(&status));
    }
    if matches!(control, Some(ScanControl::Cancel)) && status.state != ScanState::Cancelled {
        eprintln!("notice: the scan had ended already");
    }
    output.print(&status::describe(&status), &status)?;
    if is_status { require_confirmed(&status) } else { Ok(()) }
}

/// Approves a held scan, and says what that risks.
async fn approve(analyst: &mut Analyst, scan: &str, reason: &str) -> Result<()> {
    let id = full_id(analyst, scan).await?;
    let known =
        analyst.known_scans(&ScanFilter::id(&id)).await?.into_iter().find(|scan| scan.id == id);
    let study = known.and_then(|scan| scan.study).map(|place| place.name);
    let mut shown = None;
    for subject in study.iter().chain([&id.0]) {
        let listing = ShownHolds::to_analyst(analyst, subject).read()?;
        shown = listing.and_then(|mut holds| holds.remove(&id.0)).or(shown);
    }
    match analyst.approve_shown(&id, shown, reason).await? {
        Some(hold) => eprintln!(
            "Scan {id} was {hold}.\n\
             warning: running it can expose one site's or one person's contribution. Any site that \
             it singles out must consent as well."
        ),
        None => eprintln!("notice: scan {id} is not held, so there was nothing to approve"),
    }
    Ok(())
}

/// Follows each scan in turn, and fails unless all are complete.
async fn wait(analyst: &mut Analyst, scans: &[String], output: &Printer) -> Result<()> {
    let mut statuses = Vec::new();
    for id in follow::wait_for_ids(analyst, scans).await? {
        let status = follow(analyst, &id).await?;
        note_shown(analyst, &id.0, std::slice::from_ref(&status));
        statuses.push(status);
    }
    status::print_outcomes(&statuses, output)
}

/// Expands a unique prefix or name to a scan's id. A whole id is returned without asking a
/// coordinator, so that `scan wait` can start while none is reachable.
pub(crate) async fn full_id(analyst: &mut Analyst, start: &str) -> Result<ScanId> {
    Ok(full_ids(analyst, &[start.into()]).await?.remove(0))
}

/// Does what [`full_id`] does for each of `starts`, with one list of the scans.
pub(crate) async fn full_ids(analyst: &mut Analyst, starts: &[String]) -> Result<Vec<ScanId>> {
    if starts.iter().any(String::is_empty) {
        bail!("the scan's id is empty; see `cofit scan list`");
    }
    let names = Vec::from_iter(starts.iter().filter(|start| !is_whole_id(start)));
    let scans = if names.is_empty() { Vec::new() } else { list_for(analyst, &names).await? };
    starts.iter().map(|start| find_id(&scans, start)).collect()
}

fn is_whole_id(start: &str) -> bool {
    start.len() >= ScanId::DIGITS && start.bytes().all(|byte| byte.is_ascii_hexdigit())
}

/// Returns `STUDY/NAME` for a scan of a study. A study's reruns repeat its scans' own names.
fn name_in_study(scan: &ScanStatus) -> Option<String> {
    Some(format!("{}/{}", scan.study.as_ref()?.name, scan.name.as_ref()?))
}

/// A dry run has no variants, and has the name of the scan that it tried out.
fn is_meant(scan: &ScanStatus, start: &str) -> bool {
    let (name, study) = (scan.name.as_deref().filter(|_| !scan.dry_run), scan.study.as_ref());
    ScanFilter::Meant(vec![start.into()]).matches(&scan.id, name, study.map(|it| &*it.name))
}

fn find_id(scans: &[ScanStatus], start: &str) -> Result<ScanId> {
    if is_whole_id(start) {
        return Ok(ScanId(start.into()));
    }
    let scans = Vec::from_iter(scans.iter().filter(|scan| is_meant(scan, start)));
    match &scans[..] {
        [scan] => Ok(scan.id.clone()),
        [] => bail!(
            "there is no scan {start}; see `cofit scan list`, and give a name or at least \
             {} digits of an id",
            ScanId::MIN_PREFIX_DIGITS
        ),
        [.., newest] => bail!(
            "{} scans are named {start} or have an id that starts so; give STUDY/NAME, or an id from \
             `cofit scan list`. The newest is {}",
            scans.len(),
            name_in_study(newest).unwrap_or(newest.id.to_string())
        ),
    }
}

/// Returns the list of scans in which to look for `names`. If the sites cannot confirm it at once, it
/// waits for them only if one of the names is unknown.
async fn list_for(analyst: &mut Analyst, names: &[&String]) -> Result<Vec<ScanStatus>, Error> {
    let retry_timeout = std::mem::take(&mut analyst.retry_timeout);
    let filter = ScanFilter::Meant(names.iter().map(|&it| it.clone()).collect());
    let confirmed = analyst.find_scans(&filter).await;
    analyst.retry_timeout = retry_timeout;
    let Err(Error::Unavailable(why)) = confirmed else { return confirmed };
    let known = analyst.known_scans(&filter).await?;
    if !names.iter().all(|name| known.iter().any(|scan| is_meant(scan, name))) {
        return analyst.find_scans(&filter).await;
    }
    eprintln!("notice: a newer scan may have the same name or prefix, since {why}");
    Ok(known)
}

/// Lists every scan. If the sites cannot confirm the list, it shows the known ones and fails.
async fn list(analyst: &mut Analyst, output: &Printer) -> Result<()> {
    match analyst.list().await {
        Err(error @ Error::Unavailable(_)) => {
            analyst.retry_timeout = std::time::Duration::ZERO;
            let Ok(known) = analyst.known_scans(&ScanFilter::All).await else {
                return Err(error.into());
            };
            status::list(&known, output)?;
            bail!("this list may be out of date, since {error}")
        }
        scans => status::list(&scans?, output),
    }
}

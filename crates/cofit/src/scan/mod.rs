//! The analyst's commands.

mod export;
mod follow;
mod model;
mod selection;
mod standing;
mod submit;

use anyhow::{Result, bail};
use clap::Subcommand;
use cofit_client::Analyst;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanControl, ScanState};

pub use follow::follow;
pub use submit::{SubmitArgs, requests};

use crate::config::Profile;
use crate::output::Output;

#[derive(Subcommand)]
pub enum Command {
    /// Submit a scan, and print its id
    #[command(after_help = submit::EXAMPLE)]
    Submit(Box<SubmitArgs>),
    /// Follow scans to their end. Exits 0 only if all are complete
    Wait {
        /// The scans' ids, or the start of each
        #[arg(required = true, value_name = "ID")]
        scans: Vec<String>,
    },
    /// Show a scan's progress, its time left, and which site it waits for
    Status(Named),
    /// List every scan
    List,
    /// Export what is published so far
    Results(export::ResultsArgs),
    /// Write a report with Manhattan and QQ plots, inflation and lead variants
    Report(export::ReportArgs),
    /// Run the refused batches again, or go on with a cancelled scan
    Resume(Named),
    /// Stop a scan. What it has published stays
    Cancel(Named),
    /// Put a scan ahead of your others, or behind them
    #[command(alias = "prioritize")]
    Prioritise {
        #[command(flatten)]
        scan: Named,
        /// The higher goes first. Scans start at 0
        #[arg(allow_negative_numbers = true, default_value_t = 1)]
        priority: i32,
    },
}

#[derive(clap::Args)]
pub struct Named {
    /// The scan's id, from `scan submit` or `scan list`, or the start of it
    id: String,
}

pub async fn run(command: Command, profile: &Profile, output: &Output) -> Result<()> {
    let analyst = &mut profile.analyst()?;
    let (scan, steer) = match command {
        Command::Submit(args) => return submit::run(analyst, &args, output).await,
        Command::Wait { scans } => return wait(analyst, &scans, output).await,
        Command::List => return standing::list(&analyst.list().await?, output),
        Command::Results(args) => return export::results(analyst, args, output).await,
        Command::Report(args) => return export::report(analyst, args, output).await,
        Command::Status(scan) => (scan, None),
        Command::Resume(scan) => (scan, Some(ScanControl::Resume)),
        Command::Cancel(scan) => (scan, Some(ScanControl::Cancel)),
        Command::Prioritise { scan, priority } => (scan, Some(ScanControl::Prioritise(priority))),
    };
    let id = full_id(analyst, &scan.id).await?;
    if let Some(steer) = steer {
        analyst.control(&id, steer).await?;
    }
    let status = analyst.status(&id).await?;
    if matches!(steer, Some(ScanControl::Cancel)) && status.state != ScanState::Cancelled {
        eprintln!("notice: the scan had ended already");
    }
    output.either(&standing::describe(&status), &status)
}

async fn wait(analyst: &mut Analyst, scans: &[String], output: &Output) -> Result<()> {
    let mut endings = Vec::new();
    for scan in scans {
        let id = full_id(analyst, scan).await?;
        endings.push(follow(analyst, &id).await?);
    }
    standing::conclude(&endings, output)
}

/// A whole id is taken as it is, with no question asked of a coordinator that may be away.
pub async fn full_id(analyst: &mut Analyst, start: &str) -> Result<ScanId> {
    if start.is_empty() {
        bail!("the scan's id is empty; see `cofit scan list`");
    }
    if start.len() >= ScanId::DIGITS {
        return Ok(ScanId(start.into()));
    }
    let mut scans = analyst.list().await?;
    scans.retain(|scan| scan.id.0.starts_with(start));
    match &scans[..] {
        [scan] => Ok(scan.id.clone()),
        [] => bail!("there is no scan {start}; see `cofit scan list`"),
        _ => bail!("{} scans have an id that starts with {start}; give more of it", scans.len()),
    }
}

//! The analyst's commands.

mod export;
mod follow;
mod model;
mod selection;
mod submit;

use anyhow::{Result, bail};
use clap::Subcommand;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus, Steer};
use serde_json::json;

pub use follow::follow;
pub use submit::{SubmitArgs, requests};

use crate::config::Profile;
use crate::output::{Output, table};

#[derive(Subcommand)]
pub enum Command {
    /// Submit a scan, and print its id
    Submit(Box<SubmitArgs>),
    /// Follow a scan to its end. Exits 0 only if it is complete
    Wait { id: String },
    /// Show how a scan stands
    Status { id: String },
    /// List every scan
    List,
    /// Export what is published so far
    Results(export::ResultsArgs),
    /// Write a report with Manhattan and QQ plots, inflation and lead variants
    Report(export::ReportArgs),
    /// Run the refused batches again, or go on with a cancelled scan
    Resume { id: String },
    /// Stop a scan. What it has published stays
    Cancel { id: String },
    /// Put a scan ahead of your others (above 0), or behind them
    Prioritise {
        id: String,
        #[arg(allow_negative_numbers = true, default_value_t = 1)]
        priority: i32,
    },
}

pub async fn run(command: Command, profile: &Profile, output: &Output) -> Result<()> {
    let mut analyst = profile.analyst()?;
    let (id, steer) = match command {
        Command::Submit(args) => return submit::run(&mut analyst, &args, output).await,
        Command::Wait { id } => return conclude(&follow(&mut analyst, &ScanId(id)).await?, output),
        Command::List => return list(&analyst.list().await?, output),
        Command::Results(args) => return export::results(&mut analyst, args, output).await,
        Command::Report(args) => return export::report(&mut analyst, args, output).await,
        Command::Status { id } => (ScanId(id), None),
        Command::Resume { id } => (ScanId(id), Some(Steer::Resume)),
        Command::Cancel { id } => (ScanId(id), Some(Steer::Cancel)),
        Command::Prioritise { id, priority } => (ScanId(id), Some(Steer::Prioritise(priority))),
    };
    if let Some(steer) = steer {
        analyst.steer(&id, steer).await?;
    }
    let status = analyst.status(&id).await?;
    output.either(&describe(&status), &status)
}

/// Shows how a scan ended, and fails unless it is complete.
fn conclude(status: &ScanStatus, output: &Output) -> Result<()> {
    let ScanStatus { id, state, published, variants, reason, .. } = status;
    output.either(
        &format!("scan {id} is {state}: {published} of {variants} variants published"),
        status,
    )?;
    match reason {
        _ if *state == ScanState::Complete => Ok(()),
        Some(reason) => bail!("scan {id} is {state}: {reason}"),
        None => bail!("scan {id} is {state}; `cofit scan resume {id}` goes on with it"),
    }
}

fn describe(status: &ScanStatus) -> String {
    let mut lines = vec![
        ("scan", format!("{} of {} by {}", status.id, status.phenotype, status.analyst)),
        ("state", status.state.to_string()),
        ("published", format!("{} of {} variants", status.published, status.variants)),
    ];
    lines.extend((status.refused > 0).then(|| ("refused", status.refused.to_string())));
    lines.extend(status.reason.iter().map(|reason| ("reason", reason.clone())));
    lines.extend(status.waiting_for.iter().map(|site| ("waiting for", site.to_string())));
    lines.extend(status.notices.iter().map(|notice| ("notice", notice.clone())));
    table(lines.into_iter().map(|(name, value)| [name.to_owned(), value]))
}

fn list(scans: &[ScanStatus], output: &Output) -> Result<()> {
    let header = ["ID", "ANALYST", "PHENOTYPE", "STATE", "PUBLISHED", "PRIORITY"].map(String::from);
    let row = |scan: &ScanStatus| {
        [
            scan.id.to_string(),
            scan.analyst.clone(),
            scan.phenotype.clone(),
            scan.state.to_string(),
            format!("{}/{}", scan.published, scan.variants),
            scan.priority.to_string(),
        ]
    };
    output.either(
        &table([header].into_iter().chain(scans.iter().map(row))),
        &json!({ "scans": scans }),
    )
}

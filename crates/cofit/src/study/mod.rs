//! `cofit study`, which submits, approves, follows and exports a list of scans as one.

mod approve;
pub(crate) mod by;
mod file;
mod list_change;
mod options;
mod report;
mod rerun;
mod status;
mod submit;

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use cofit_client::{Analyst, require_whole_study};
use cofit_protocol::StudyRow;
use cofit_protocol::analyst::{ScanControl, ScanState, ScanStatus};
use serde_json::{Map, json};

use crate::config::AnalystProfile;
use crate::output::Printer;
use crate::scan::export::{ExportFormat, FormatArgs, export};
use crate::shown::note_shown;

/// The subcommands of `cofit study`.
#[derive(Subcommand)]
pub(crate) enum StudyCommand {
    /// Submit a scan for each row of a table. Doing so again runs nothing twice
    #[command(after_help = submit::EXAMPLE)]
    Submit(Box<submit::StudySubmitArgs>),
    /// Show every scan's state and model, and why any is held
    Status {
        #[command(flatten)]
        study: StudyName,
        /// Do not count this as reading the holds, for a program that will not show them
        #[arg(long, hide = true)]
        unread: bool,
    },
    /// Wait until every scan is held or has ended. Exits 0 only if all are complete
    Wait(StudyName),
    /// As an approver, release the holds that `study status` last showed you
    Approve {
        #[command(flatten)]
        study: StudyName,
        /// Why the risk is acceptable. It goes into the results' provenance and every site's audit log
        #[arg(long, value_name = "TEXT")]
        reason: String,
        /// Also release the holds that concern under ten people, which `study status` lists apart
        #[arg(long)]
        few_people: bool,
    },
    /// Run the study's incomplete and cancelled scans again, and check its held ones again
    Resume(StudyName),
    /// Stop every scan of the study that has not finished. What they have published stays
    Cancel(StudyName),
    /// Submit the same scans on the present data, as a new study
    Rerun(rerun::RerunArgs),
    /// Export every complete scan under its name. Exits 0 only if that is all of them
    Export {
        #[command(flatten)]
        study: StudyName,
        /// The folder to write to
        #[arg(long, value_name = "DIR")]
        out: PathBuf,
        #[command(flatten)]
        format: FormatArgs,
    },
    /// Write a paper's tables and figures, and a deposit for the GWAS Catalog
    Report(report::ReportArgs),
}

/// The argument that names a study.
#[derive(clap::Args)]
pub(crate) struct StudyName {
    /// The name under which the study was submitted
    name: String,
}

/// Runs a subcommand of `cofit study`.
pub(crate) async fn run(
    command: StudyCommand,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let analyst = &mut profile.analyst()?;
    let show = |name: &str, scans: &[ScanStatus]| {
        output.print(&status::describe(name, scans), &json!({ "scans": scans }))
    };
    match command {
        StudyCommand::Submit(args) => submit::run(analyst, *args, output).await,
        StudyCommand::Status { study: StudyName { name }, unread } => {
            let scans = submitted(&name, analyst.scans_of_study(&name).await?)?;
            if !unread {
                note_shown(analyst, &name, &scans);
            }
            let mut object = json!({ "scans": scans });
            if scans.iter().any(|scan| scan.unconfirmed) {
                object["unconfirmed"] = true.into();
            }
            output.print(&status::describe(&name, &scans), &object)?;
            require_whole_study(&name, &scans)?;
            scans.iter().try_for_each(crate::scan::require_confirmed)
        }
        StudyCommand::Wait(StudyName { name }) => {
            let scans = wait_for_all(analyst, &name).await?;
            note_shown(analyst, &name, &scans);
            show(&name, &scans)?;
            require_whole_study(&name, &scans)?;
            ensure!(scans.iter().all(is_complete), "study {name} has {}", status::tally(&scans));
            Ok(())
        }
        StudyCommand::Approve { study, reason, few_people } => {
            approve::run(analyst, &study.name, &reason, few_people, output).await
        }
        StudyCommand::Resume(StudyName { name }) => {
            show(&name, &control(analyst, &name, ScanControl::Resume).await?)
        }
        StudyCommand::Cancel(StudyName { name }) => {
            show(&name, &control(analyst, &name, ScanControl::Cancel).await?)
        }
        StudyCommand::Rerun(args) => rerun::run(analyst, args, output).await,
        StudyCommand::Report(args) => report::run(analyst, &args, output).await,
        StudyCommand::Export { study, out, format } => {
            export_all(analyst, &study.name, &out, &format, output).await
        }
    }
}

/// Returns a study's scans once each is held or has ended.
pub(crate) async fn wait_for_all(analyst: &mut Analyst, study: &str) -> Result<Vec<ScanStatus>> {
    status::follow(analyst, study, |scan| scan.state.has_ended()).await
}

/// Resumes or cancels every scan of a study that this applies to, and returns them all as they then are.
async fn control(
    analyst: &mut Analyst,
    study: &str,
    control: ScanControl,
) -> Result<Vec<ScanStatus>> {
    use ScanState::{Cancelled, Held, Incomplete, Queued, Running};
    let scans = submitted(study, analyst.scans_of_study(study).await?)?;
    require_more_than_dry_run(study, &scans)?;
    // A status may lag, so a scan that seems to need no change gets the request too.
    let is_open =
        |it: &&ScanStatus| matches!(it.state, Queued | Running | Held | Incomplete | Cancelled);
    let ids = Vec::from_iter(scans.iter().filter(is_open).map(|scan| scan.id.clone()));
    analyst.control_all(&ids, control).await?;
    Ok(analyst.scans_of_study(study).await?)
}

/// Fails if the `scans` of a study are dry runs.
fn require_more_than_dry_run(study: &str, scans: &[ScanStatus]) -> Result<()> {
    ensure!(
        scans.iter().all(|scan| !scan.dry_run),
        "study {study} has had only a dry run; its analyst must submit it first"
    );
    Ok(())
}

/// Returns the scans of a study that has any, although its submission may have been interrupted.
fn submitted(study: &str, scans: Vec<ScanStatus>) -> Result<Vec<ScanStatus>, cofit_client::Error> {
    if scans.is_empty() {
        require_whole_study(study, &scans)?;
    }
    Ok(scans)
}

/// Returns whether a scan has all its rows. A dry run has none.
fn is_complete(scan: &ScanStatus) -> bool {
    scan.state == ScanState::Complete && !scan.dry_run
}

/// Exports the complete scans. A partial file would be easy to overlook among the others.
async fn export_all(
    analyst: &mut Analyst,
    study: &str,
    folder: &Path,
    format: &FormatArgs,
    output: &Printer,
) -> Result<()> {
    let scans = submitted(study, analyst.scans_of_study(study).await?)?;
    let extension = match format.format {
        None | Some(ExportFormat::Tsv) => "tsv",
        Some(ExportFormat::Ssf) => "tsv.gz",
        Some(ExportFormat::Parquet) => "parquet",
    };
    cofit_core::durable::follow_links(&folder.join(extension))
        .and_then(|_| std::fs::create_dir_all(folder))
        .with_context(|| format!("cannot make {}", folder.display()))?;
    let (mut text, mut files, mut problems) = (String::new(), Map::new(), Vec::new());
    for scan in &scans {
        let name = status::name(scan);
        let exported = async {
            StudyRow::check_name(name).map_err(anyhow::Error::msg)?;
            ensure!(!files.contains_key(name), "another scan of the study has this name");
            ensure!(!scan.dry_run, "it is a dry run");
            ensure!(scan.variants > 0, "it has no variants; write it with `cofit fit --study`");
            let snapshot = cofit_client::snapshot(analyst, &scan.id).await?;
            ensure!(is_complete(scan), "it is {}, so it was not exported", scan.state);
            export(analyst, snapshot, &folder.join(format!("{name}.{extension}")), format).await
        };
        match exported.await {
            Ok(exported) => {
                text += &format!("{}\n", exported.text);
                files.insert(name.into(), exported.object);
                problems.extend(exported.problem);
            }
            Err(error) => {
                problems.push(format!("{name}: {error:#}"));
                if matches!(error.downcast_ref(), Some(cofit_client::Error::Unavailable(_))) {
                    problems.push("the scans after it were not exported".into());
                    break;
                }
            }
        }
    }
    output.print(&text, &json!({ "scans": files }))?;
    problems.extend(scans.iter().find_map(ScanStatus::why_unconfirmed).cloned());
    problems.extend(require_whole_study(study, &scans).err().map(|error| error.to_string()));
    ensure!(problems.is_empty(), problems.join("\n"));
    Ok(())
}

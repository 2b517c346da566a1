//! `cofit ledger` checks, backs up, restores and repairs the ledger, accepts a loss, and retires scans.

use std::path::{Path, PathBuf};
use std::time::SystemTime;

use anyhow::{Result, ensure};
use cofit_core::LedgerPosition;
use cofit_ledger::maintenance::{self, CheckReport, LedgerCopy};
use cofit_protocol::{LedgerGeneration, LossAcceptance};
use serde_json::json;

use crate::config::AnalystProfile;
use crate::output::Printer;
use crate::private_folders::PrivateFolders;
use crate::retirement::{self, ScanChoice};

/// What to do about a ledger that is not sound.
pub(crate) const REMEDY: &str = "a running coordinator refills it from the sites. For what they \
                                 lack, run `cofit ledger repair` with a backup";

/// The subcommands of `cofit ledger`.
#[derive(clap::Subcommand)]
pub(crate) enum LedgerCommand {
    /// Check every entry of a ledger or a backup, without writing to it
    Check(LedgerArg),
    /// Copy the ledger, while it is in use, and read the copy back. Run it again to add what is new
    Backup {
        #[command(flatten)]
        copy: CopyArgs,
        /// Declare that no standby has taken over since this database's coordinator was stopped
        #[arg(long)]
        led_last: bool,
    },
    /// Copy a backup into an empty or older ledger of either kind, with its coordinators stopped
    Restore(CopyArgs),
    /// Replace the ledger's damaged entries with those of a backup, if the sites lack them
    Repair {
        /// The backup's directory, or the replica's postgres:// URL. Without one, only single flipped bits are mended
        #[arg(value_name = "BACKUP")]
        source: Option<String>,
        #[command(flatten)]
        ledger: LedgerArg,
    },
    /// As an approver, move complete scans' rows to the profile's archives. Run it again to verify and mend those
    Retire(ScanChoice),
    /// As an approver, give the ledger the rows of retired scans again
    Recall(ScanChoice),
    /// As an approver, carry on with a ledger whose newest entries are lost for good
    AcceptLoss {
        /// Why no newer copy exists. It is kept in the ledger, and shown in every report and sidecar
        #[arg(long, value_name = "TEXT")]
        reason: String,
        /// Give up the sites' history for the one with this hash, which the coordinator's refusal shows
        #[arg(long, value_name = "HASH")]
        keep: Option<String>,
    },
}

/// The option that names a ledger.
#[derive(clap::Args)]
pub(crate) struct LedgerArg {
    /// The ledger's directory, or its postgres:// URL
    #[arg(long = "ledger", env = "COFIT_LEDGER", hide_env_values = true, value_name = "URL")]
    url: String,
}

/// The options of `cofit ledger backup` and `cofit ledger restore`.
#[derive(clap::Args)]
pub(crate) struct CopyArgs {
    /// The backup's directory, which is itself an embedded ledger
    backup: PathBuf,
    #[command(flatten)]
    ledger: LedgerArg,
}

/// Runs one subcommand. Only an approver's need a profile and a running coordinator.
pub(crate) async fn run(
    command: LedgerCommand,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    // A backup or a repair logs what it sets aside.
    let warnings = tracing_subscriber::fmt().with_max_level(tracing::Level::WARN);
    warnings
        .with_writer(std::io::stderr)
        .with_target(false)
        .with_ansi(false)
        .without_time()
        .try_init()
        .ok();
    command.check_links()?;
    match command {
        LedgerCommand::Check(ledger) => {
            let report = maintenance::check_complete(&LedgerCopy::open(&ledger.url).await?).await?;
            print_report(&report, None, output)
        }
        LedgerCommand::Backup { copy: CopyArgs { backup, ledger }, led_last } => {
            let source = LedgerCopy::open(&ledger.url).await?;
            PrivateFolders::new([("BACKUP", backup.clone())]).close_for_command()?;
            let head = maintenance::backup(&source, &backup).await?;
            ensure!(
                led_last || maintenance::is_still_leading(&source).await?,
                "the backup has all {} entries of this database, but may lack results: its coordinator \
                 is not leading or is cut off from the sites, and a standby may have published more. \
                 Back up the database of the coordinator that leads. If all are stopped and this one led last, pass --led-last",
                head.sequence
            );
            print_head(&backup.display().to_string(), head, output)
        }
        LedgerCommand::Restore(CopyArgs { backup, ledger }) => {
            let backup = match backup.to_str() {
                Some(url) => LedgerCopy::open(url).await?,
                None => LedgerCopy::open_directory(&backup)?,
            };
            cofit_ledger::require_local_disk(&ledger.url)?;
            PrivateFolders::new([("--ledger", ledger.url.clone().into())]).close_for_command()?;
            print_head("the ledger", maintenance::restore(&backup, &ledger.url).await?, output)
        }
        LedgerCommand::Repair { source, ledger } => {
            let source = LedgerCopy::open(source.as_ref().unwrap_or(&ledger.url)).await?;
            let (replaced, report) = maintenance::repair(&ledger.url, &source).await?;
            print_report(&report, Some(replaced), output)
        }
        LedgerCommand::Retire(scans) => retirement::retire(profile.analyst()?, scans, output).await,
        LedgerCommand::Recall(scans) => retirement::recall(profile.analyst()?, scans, output).await,
        LedgerCommand::AcceptLoss { reason, keep } => {
            let generation = LedgerGeneration(SystemTime::UNIX_EPOCH.elapsed()?.as_secs());
            let mut approver = profile.analyst()?;
            approver.accept_loss_keeping(LossAcceptance { generation, reason }, keep).await?;
            let text = "the loss is recorded. Each site's operator must now check its withdrawal list \
                        and run `cofit withdrawals confirm-list`. Then submit the unfinished scans again";
            output.print(&text, &json!({ "accepted": true }))
        }
    }
}

impl LedgerCommand {
    /// Fails if another user's link would lead root to write elsewhere. A URL names no folder, and passes.
    fn check_links(&self) -> std::io::Result<()> {
        let folders: &[&Path] = match self {
            Self::Backup { copy: args, .. } => &[args.ledger.url.as_ref(), &args.backup],
            Self::Restore(CopyArgs { ledger, .. }) | Self::Repair { ledger, .. } => {
                &[ledger.url.as_ref()]
            }
            Self::Check(_) | Self::Retire(_) | Self::Recall(_) | Self::AcceptLoss { .. } => &[],
        };
        for folder in folders {
            cofit_core::durable::follow_links(&folder.join("ledger.sqlite"))?;
            // Deeper links are not the ledger's, since the commands write only in the folder itself.
            for entry in folder.read_dir().into_iter().flatten().map_while(Result::ok) {
                if entry.path().is_symlink() {
                    cofit_core::own_folders::check_links(&entry.path())?;
                }
            }
        }
        Ok(())
    }
}

fn print_head(holder: &str, head: LedgerPosition, output: &Printer) -> Result<()> {
    output.print(
        &format!("{holder} holds {} entries, ending in {:.16}", head.sequence, head.hash),
        &json!({ "entries": head.sequence, "hash": head.hash.to_string() }),
    )
}

/// Prints the outcome of a check or a repair, and fails unless the ledger is sound.
fn print_report(report: &CheckReport, replaced: Option<usize>, output: &Printer) -> Result<()> {
    let (problems, LedgerPosition { sequence, hash }) = (report.problems(), report.head);
    let mut text =
        replaced.map(|count| format!("{count} entries were replaced\n")).unwrap_or_default();
    text += &format!("{sequence} entries were checked, ending in {hash:.16}");
    let object = json!({ "entries": sequence, "hash": hash.to_string(), "sound": problems.is_empty(),
        "damaged_entries": report.damaged_entries(), "problems": problems, "replaced": replaced });
    output.print(&text, &object)?;
    ensure!(problems.is_empty(), "the ledger is not sound: {}; {REMEDY}", problems.join("; "));
    Ok(())
}

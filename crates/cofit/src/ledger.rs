//! `cofit ledger` backs up and restores the ledger.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::output::Printer;

/// The subcommands of `cofit ledger`.
#[derive(clap::Subcommand)]
pub(crate) enum LedgerCommand {
    /// Copy the ledger, while it is in use, checking every hash. Run it again to add what is new
    Backup(LedgerArgs),
    /// Copy a backup into an empty or older ledger of either kind, with its coordinators stopped
    Restore(LedgerArgs),
}

/// The options of both subcommands of `cofit ledger`.
#[derive(clap::Args)]
pub(crate) struct LedgerArgs {
    /// The backup's directory, which is itself an embedded ledger
    backup: PathBuf,
    /// The ledger's directory, or its postgres:// URL
    #[arg(long, env = "COFIT_LEDGER", hide_env_values = true, value_name = "URL")]
    ledger: String,
}

/// Copies the ledger to or from a backup, and prints the position that the copy has reached.
pub(crate) async fn run(command: LedgerCommand, output: &Printer) -> Result<()> {
    let (head, holder) = match command {
        LedgerCommand::Backup(LedgerArgs { backup, ledger }) => {
            let ledger = cofit_ledger::open_existing(&ledger).await?;
            (cofit_ledger::backup(&*ledger, &backup).await?, backup.display().to_string())
        }
        LedgerCommand::Restore(LedgerArgs { backup, ledger }) => {
            let ledger = cofit_ledger::open(&ledger).await?;
            (cofit_ledger::restore(&backup, &*ledger).await?, "the ledger".into())
        }
    };
    output.print(
        &format!("{holder} holds {} entries, ending in {:.16}", head.sequence, head.hash),
        &json!({ "entries": head.sequence, "hash": head.hash.to_string() }),
    )
}

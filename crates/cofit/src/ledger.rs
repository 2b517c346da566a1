//! Backup and restore of the ledger.

use std::path::PathBuf;

use anyhow::Result;
use serde_json::json;

use crate::output::Output;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Copy the ledger, while it is in use, checking every hash. Run it again to add what is new
    Backup(Args),
    /// Copy a backup into an empty or older ledger of either kind, with its coordinators stopped
    Restore(Args),
}

#[derive(clap::Args)]
pub struct Args {
    /// The backup's directory, which is itself an embedded ledger
    backup: PathBuf,
    /// The ledger's directory, or its postgres:// URL
    #[arg(long, env = "COFIT_LEDGER", hide_env_values = true, value_name = "URL")]
    ledger: String,
}

pub async fn run(command: Command, output: &Output) -> Result<()> {
    let (head, holder) = match command {
        Command::Backup(Args { backup, ledger }) => {
            let ledger = cofit_ledger::open_existing(&ledger).await?;
            (cofit_ledger::backup(&*ledger, &backup).await?, backup.display().to_string())
        }
        Command::Restore(Args { backup, ledger }) => {
            let ledger = cofit_ledger::open(&ledger).await?;
            (cofit_ledger::restore(&backup, &*ledger).await?, "the ledger".into())
        }
    };
    output.either(
        &format!("{holder} holds {} entries, ending in {:.16}", head.sequence, head.hash),
        &json!({ "entries": head.sequence, "hash": head.hash.to_string() }),
    )
}

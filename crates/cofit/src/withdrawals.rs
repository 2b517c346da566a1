//! `cofit withdrawals`, with which a site's operator settles the entries that are in doubt.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use cofit_phenotypes::WithdrawalList;
use serde_json::json;

use crate::config::{GatewayConfig, Loaded};
use crate::output::{Printer, table};

/// How long `forget` waits for the ledger, which is as long as an analyst's command does.
const MAX_WAIT: Duration = Duration::from_secs(60);
/// After how long it says what it is waiting for. A connected gateway needs about two seconds.
const NOTICE_DELAY: Duration = Duration::from_secs(4);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The subcommands of `cofit withdrawals`.
#[derive(clap::Subcommand)]
pub(crate) enum WithdrawalsCommand {
    /// List the entries that the gateway has found to be in doubt, and those that the ledger lacks
    Review {
        /// The gateway's settings
        #[arg(long, visible_alias = "config", value_name = "FILE")]
        gateway: PathBuf,
    },
    /// Declare that entries are right as they are, such as one for somebody who was never genotyped
    Confirm(EntryArgs),
    /// Declare that the list is complete, after a loss in the ledger or if the gateway cannot read the ledger's copy
    ConfirmList {
        /// The gateway's settings
        #[arg(long, visible_alias = "config", value_name = "FILE")]
        gateway: PathBuf,
    },
    /// Declare that entries which are no longer on the list were mistakes, and withdraw nobody
    Forget(EntryArgs),
}

/// The options of `cofit withdrawals confirm` and `forget`.
#[derive(clap::Args)]
pub(crate) struct EntryArgs {
    /// The gateway's settings
    #[arg(long, visible_alias = "config", value_name = "FILE")]
    gateway: PathBuf,
    /// Whole entries, as `review` shows them
    #[arg(required = true, value_name = "ENTRY")]
    entries: Vec<String>,
}

/// Runs a subcommand of `cofit withdrawals`, and prints the entries that are then in doubt.
pub(crate) fn run(command: WithdrawalsCommand, output: &Printer) -> Result<()> {
    use WithdrawalsCommand::{Confirm, ConfirmList, Forget, Review};
    let (Review { gateway }
    | ConfirmList { gateway }
    | Confirm(EntryArgs { gateway, .. })
    | Forget(EntryArgs { gateway, .. })) = &command;
    let list = list_of(&Loaded::read(gateway)?);
    let was_waiting = list.copy_status().check().is_err();
    match &command {
        Review { .. } => {}
        Confirm(args) => args.entries.iter().try_for_each(|entry| list.confirm(entry))?,
        ConfirmList { .. } => list.confirm_list()?,
        Forget(args) => forget(&list, &args.entries)?,
    }
    let doubts = list.doubts()?;
    let mut text = match doubts.is_empty() {
        true => "the gateway has found no entry that is still in doubt".into(),
        false => {
            let rows = doubts.iter().map(|(entry, doubt)| [entry.clone(), doubt.to_string()]);
            table(rows)
                + "Correct the list, with one person on each line. Then use `cofit withdrawals \
                   confirm` for an entry that is right as it is, \
                   and `cofit withdrawals forget` for one that was a mistake."
        }
    };
    if matches!(command, ConfirmList { .. }) {
        text += match was_waiting {
            true => "\nThe list is confirmed.",
            false => {
                "\nThere was nothing to confirm. After a loss, wait until the gateway has heard of it \
                 from a coordinator, and repeat this command."
            }
        };
    }
    let obeyed_again = list.obeyed_again();
    if !obeyed_again.is_empty() {
        text += "\nThese entries were once forgotten, but are obeyed again. Put each one back on the \
                 list if its person has withdrawn, and otherwise have it forgotten once more:\n";
        text += &obeyed_again.join("\n");
    }
    let unpublished = list.unpublished();
    if !unpublished.is_empty() {
        text += "\nThe ledger has no copy of these entries yet, so they would be lost with this site's \
                 disks. The gateway sends them once it reaches a coordinator:\n";
        text += &unpublished.join("\n");
    }
    let unconfirmed = list.copy_status().check().err();
    text.extend(unconfirmed.iter().map(|error| format!("\n{error}")));
    let doubts =
        doubts.iter().map(|(entry, doubt)| json!({ "entry": entry, "doubt": doubt.to_string() }));
    let json = json!({
        "doubts": Vec::from_iter(doubts),
        "obeyed_again": obeyed_again,
        "unpublished": unpublished,
        "needs_confirmation": unconfirmed.is_some(),
    });
    output.print(&text, &json)
}

/// Forgets entries, and returns once the ledger has published that.
///
/// A gateway that connects sets aside a decision which the ledger lacks, since it could be an old
/// disk's. This command knows that its own is new, so it makes it again.
fn forget(list: &WithdrawalList, entries: &[String]) -> Result<()> {
    list.discard_receipt()?;
    let (began, mut has_said) = (Instant::now(), false);
    loop {
        let published: Result<Vec<_>, _> = entries.iter().map(|entry| list.forget(entry)).collect();
        if !published?.contains(&false) {
            return Ok(());
        }
        ensure!(
            began.elapsed() < MAX_WAIT,
            "the ledger has not published the decision, so the gateway may obey the entry again; \
             start the gateway, check it with `cofit doctor`, and repeat this command"
        );
        if began.elapsed() >= NOTICE_DELAY && !std::mem::replace(&mut has_said, true) {
            eprintln!("waiting for the gateway to have the decision published in the ledger");
        }
        std::thread::sleep(POLL_INTERVAL);
    }
}

/// Returns the withdrawal list that a gateway with these settings reads.
pub(crate) fn list_of(config: &Loaded<GatewayConfig>) -> WithdrawalList {
    let GatewayConfig { withdrawn, phenotypes, history_dir, state_dir, .. } = &config.settings;
    let [phenotypes, history_dir, state_dir] =
        [phenotypes, history_dir, state_dir].map(|p| config.path(p));
    let path = withdrawn.as_ref().map(|path| config.path(path));
    WithdrawalList::new(path.as_deref(), &phenotypes, &history_dir, &state_dir)
}

//! `cofit audit check` verifies the hash chain of a site's audit log.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};

use crate::output::Printer;

/// The subcommands of `cofit audit`.
#[derive(clap::Subcommand)]
pub(crate) enum AuditCommand {
    /// Check that no line of a site's audit log was changed, added or removed
    Check {
        /// The log's directory, which is `audit` in the gateway's `state_dir`. `audit.open` beside it is checked too
        directory: PathBuf,
    },
}

/// Prints what the chain covers, and fails if it is broken.
pub(crate) fn run(AuditCommand::Check { directory }: AuditCommand, output: &Printer) -> Result<()> {
    let report = cofit_site::audit_log::check(&directory)
        .with_context(|| format!("cannot read the audit log in {}", directory.display()))?;
    let newest = report.newest_hash.as_ref().with_context(|| {
        format!("{} has no chained audit log; name `audit` in a `state_dir`", directory.display())
    })?;
    let mut text = format!("{} lines are chained, and the newest hash is {newest}\n", report.lines);
    if let Some(hash) = &report.continues_from {
        text += &format!("the log continues one that is not here, which ended in {hash}\n");
    }
    if report.unchained_lines > 0 {
        text += &format!(
            "{} lines have no hash; a crash or release 0.1.0 leaves such lines\n",
            report.unchained_lines
        );
    }
    output.print(&text, &report)?;
    ensure!(report.breaks.is_empty(), "the audit log is not whole:\n{}", report.breaks.join("\n"));
    Ok(())
}

//! Declares what each of a gateway's files and folders is, and so what a second gateway needs of it.
//!
//! A new file under `state_dir` or `history_dir` belongs in [`FILES`]. `decisions` copies whatever is declared
//! a decision, and `standby_erasure` deletes whatever is declared a cache of participants' data.

use std::path::{Path, PathBuf};
use std::{fs, io};

use super::Gateway;

/// What a gateway keeps a file for.
#[derive(Clone, Copy, PartialEq)]
enum Kind {
    /// The gateway computes it again, fetches it from other nodes, or asks its operator again.
    Cache,
    /// A cache with participants' ids or values, which a standby deletes while it stands by.
    PersonalCache,
    /// The site has decided it, so both gateways must have it alike. It holds no participant's id or value.
    Decision,
    /// The decisions are those files of a folder that have this extension. Its other files are caches.
    Decisions(&'static str),
    /// Only this gateway has it, and nothing can make it again.
    Irreplaceable,
}

#[derive(Clone, Copy)]
enum Folder {
    State,
    History,
}

use Folder::{History, State};
use Kind::{Cache, Decision, Decisions, Irreplaceable, PersonalCache};

/// Every file and folder that a gateway keeps. Decisions lie under `history_dir`.
const FILES: &[(Folder, &str, Kind)] = &[
    (History, "consent", Decisions("given")),
    (History, "inputs/abandoned-parts", Decision),
    (History, "inputs/accepted-files", Decision),
    (History, "inputs/confirmed", Decision),
    (History, "inputs/confirmed-checks", Decision),
    (History, "inputs/confirmed-columns", Decision),
    (History, "inputs/settled-entries", Decision),
    (History, super::standby_erasure::LAST_REBUILD_FILE, Decision),
    // The ledger's copy of the withdrawals restores these, by the rules of `ledger_withdrawals`.
    (History, "inputs/withdrawn", Cache),
    (History, "inputs/withdrawal-decisions", Cache),
    (State, "inputs/withdrawn", Cache),
    (State, "inputs/withdrawal-decisions", Cache),
    (History, "inputs/failed-checks", Cache),
    (History, "inputs/last-listed", Cache),
    (History, "inputs/ledger-losses", Cache),
    (History, "inputs/outvoted-columns", Cache),
    (History, "inputs/published-decisions", Cache),
    (History, "inputs/published-entries", Cache),
    (History, "inputs/unreadable-parts", Cache),
    (History, super::decisions::KNOWN_FILE, Cache),
    (History, super::standby_erasure::FOLLOWED_REBUILD_FILE, Cache),
    (History, "allowed-pools", Cache),
    (History, "checks/records", Cache),
    (History, "ledger", Cache),
    (History, "refused", Cache),
    (State, "freeze-steps", Cache),
    (State, "import-failure", Cache),
    (State, "ledger-position", Cache),
    (State, "list-answers", Cache),
    (State, "logged-approvals", Cache),
    (State, "null-fits", Cache),
    (State, "quality", Cache),
    (State, "reversed-variants", Cache),
    (State, "rounds", Cache),
    (State, "shards", Cache),
    (History, "checks/values", PersonalCache),
    (History, "inputs/listed", PersonalCache),
    (State, "inputs/listed", PersonalCache),
    (State, "missing-calls", PersonalCache),
    (State, "scores", PersonalCache),
    (State, "site-pcs", PersonalCache),
    (State, "variant-sample", PersonalCache),
    (History, "accepted", Irreplaceable),
    (History, "endorsed-charter.toml", Irreplaceable),
    (History, "leads", Irreplaceable),
    (History, "requests", Irreplaceable),
    (State, "requests", Irreplaceable),
    (State, "audit", Irreplaceable),
    (State, "audit.end", Irreplaceable),
    (State, "audit.open", Irreplaceable),
    // An edit of the phenotypes makes a running scan's columns so. `withdrawn_scans` deletes them.
    (State, "columns", Irreplaceable),
    // The site may have removed the genotype files.
    (State, "store", Irreplaceable),
];

/// Iterates over the paths of the caches that hold participants' ids or values.
pub(super) fn personal_caches(settings: &Gateway) -> impl Iterator<Item = PathBuf> {
    FILES.iter().filter(|file| file.2 == PersonalCache).map(|(folder, name, _)| match folder {
        State => settings.state_dir.join(name),
        History => settings.history_dir.join(name),
    })
}

/// Returns whether `name` is the path of a decision within `history_dir`.
pub(super) fn is_decision(name: &str) -> bool {
    let path = Path::new(name);
    FILES.iter().any(|&(_, declared, kind)| match kind {
        Decision => name == declared,
        Decisions(extension) => {
            path.parent() == Some(Path::new(declared))
                && path.extension().is_some_and(|it| it == extension)
        }
        Cache | PersonalCache | Irreplaceable => false,
    })
}

/// Returns the paths within `history_dir` at which there may now be a decision.
pub(super) fn decisions(history_dir: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for &(_, declared, kind) in FILES {
        names.push(declared.to_owned());
        if let Decisions(_) = kind {
            let files = match fs::read_dir(history_dir.join(declared)) {
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                files => files?,
            };
            for file in files {
                names.push(format!("{declared}/{}", file?.file_name().to_string_lossy()));
            }
        }
    }
    names.retain(|name| is_decision(name));
    Ok(names)
}

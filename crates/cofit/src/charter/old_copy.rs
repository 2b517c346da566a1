//! Keeps `cofit charter amend --from` from undoing what was amended after the copy was made.

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use cofit_masking::PublicKey;
use cofit_protocol::{Charter, CharterChain};

const REMEDY: &str = "make the edit in a new copy of the charter, or, if you mean to go back, add \
    --allow-old-copy";

/// A right that an edition gives to a key.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Right {
    Listed,
    Current,
    Approver,
}

/// Returns the rights of each key, with the role and the name of its holder.
fn rights(charter: &Charter) -> BTreeMap<(PublicKey, Right), String> {
    let (mut rights, mut editable) = (BTreeMap::new(), charter.clone());
    for holder in super::amend::holders(&mut editable) {
        let who = format!("{} {}", holder.role, holder.name);
        let listed = holder.former_keys.iter().chain([&*holder.key]);
        rights.extend(listed.map(|&key| ((key, Right::Listed), who.clone())));
        if holder.role == "analyst" && charter.is_approver(holder.name) {
            rights.insert((*holder.key, Right::Approver), format!("approver {}", holder.name));
        }
        rights.insert((*holder.key, Right::Current), who);
    }
    if let Some(custodian) = &charter.custodian {
        rights.insert((custodian.key, Right::Current), format!("custodian {}", custodian.name));
    }
    rights
}

/// Returns whether `charter` lists an analyst of this name, and whether as an approver.
fn standing(charter: &Charter, name: &str) -> (bool, bool) {
    (charter.analysts.iter().any(|analyst| analyst.name == name), charter.is_approver(name))
}

/// Fails if `copy` has fewer editions than `charter`, gives a key or an analyst a right that has
/// been taken away, or was made before an amendment that it lacks.
///
/// Fingerprints cannot tell, since an edit such as a new name may also change the copy's earlier
/// editions. Nor can their number alone, since the copy may have been amended by commands.
pub(super) fn refuse(file: &Path, copy: &CharterChain, charter: &CharterChain) -> Result<()> {
    if **copy == **charter {
        return Ok(());
    }
    let (path, copied, newest) = (file.display(), copy.editions().len(), charter.editions().len());
    ensure!(
        copied >= newest,
        "{path} is a copy of edition {copied}, and would undo the amendments up to edition \
         {newest}; {REMEDY}"
    );
    let (present, mut gained) = (rights(charter), rights(copy));
    gained.retain(|right, _| !present.contains_key(right));
    for edition in charter.editions() {
        if let Some(who) = rights(&edition.charter).keys().find_map(|right| gained.get(right)) {
            bail!("{path} would undo the removal or replacement of a key of {who}; {REMEDY}");
        }
    }
    // A key that the charter does not list hides its holder from the comparison above.
    for analyst in copy.analysts.iter().filter(|it| charter.analyst_with_key(&it.key).is_none()) {
        let name = &analyst.name;
        let best = charter.editions().iter().map(|it| standing(&it.charter, name)).max();
        ensure!(
            Some(standing(copy, name)).min(best) <= Some(standing(charter, name)),
            "{path} would undo the removal of analyst or approver {name}; {REMEDY}"
        );
    }
    let (text, newest) = (std::fs::read_to_string(file)?, charter.fingerprint().to_string());
    if CharterChain::fingerprint_when_written(&text).is_some_and(|written| written != newest)
        && let Some(clause) = undone_clause(copy, charter)
    {
        bail!("{path} was made before a change that it would undo ({clause}); {REMEDY}");
    }
    Ok(())
}

/// Returns a clause that `charter` has gained or lost since the last edition that it shares with
/// `copy`, and that `copy` has not.
fn undone_clause(copy: &CharterChain, charter: &CharterChain) -> Option<String> {
    let shared = &charter.editions()[charter.common_editions(copy).saturating_sub(1)].charter;
    let [shared, present, copied] = [shared, charter, copy].map(super::review::clauses);
    let mut changed = shared.symmetric_difference(&present);
    changed.find(|&clause| present.contains(clause) != copied.contains(clause)).cloned()
}

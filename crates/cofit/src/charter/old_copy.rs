//! Keeps `cofit charter amend --from` from undoing what was amended after the copy was made.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use cofit_masking::PublicKey;
use cofit_protocol::{Charter, CharterChain};

use super::review::clauses;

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
pub(super) fn refuse(
    [file, original]: [&Path; 2],
    copy: &CharterChain,
    charter: &CharterChain,
) -> Result<()> {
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
    // A new copy that was edited only by hand has the original's comment, and may go back on purpose.
    let [text, original] = [file, original].map(std::fs::read_to_string);
    let written_as = CharterChain::fingerprint_when_written;
    if written_as(&text?) != written_as(&original?)
        && let Some(clause) = undone_clause(copy, charter)
    {
        bail!("{path} was made before a change that it would undo ({clause}); {REMEDY}");
    }
    Ok(())
}

/// Returns a clause in which the two differ because `copy` lacks an amendment of `charter`.
///
/// That is one that `charter` has changed since their last shared edition. They share none if a name was
/// replaced throughout the copy, so it is also one that `charter` has changed more often than `copy`.
fn undone_clause(copy: &CharterChain, charter: &CharterChain) -> Option<String> {
    let history = |chain: &CharterChain| {
        Vec::from_iter(chain.editions().iter().map(|it| clauses(&it.charter)))
    };
    let (ours, theirs) = (history(charter), history(copy));
    let (shared, present) = (&ours[charter.common_editions(copy).saturating_sub(1)], ours.last()?);
    let is_undone = |&clause: &&String| {
        let changes = |history: &[BTreeSet<String>]| {
            history.windows(2).filter(|it| it[0].contains(clause) != it[1].contains(clause)).count()
        };
        shared.contains(clause) != present.contains(clause) || changes(&ours) > changes(&theirs)
    };
    present.symmetric_difference(theirs.last()?).find(is_undone).cloned()
}

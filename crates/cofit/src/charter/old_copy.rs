//! Keeps `cofit charter amend --from` from undoing what was amended after the copy was made.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, bail, ensure};
use cofit_core::SiteSet;
use cofit_masking::PublicKey;
use cofit_protocol::{Charter, CharterChain};

use super::amend::KeyHolder;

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
    let texts = [std::fs::read_to_string(file)?, std::fs::read_to_string(original)?];
    let [comment, original] = texts.each_ref().map(|it| CharterChain::fingerprint_when_written(it));
    if (comment.is_none() || comment != original)
        && let Some(subject) = undone_subject(copy, charter, comment.is_some())
    {
        let age = match comment {
            Some(_) => "was made",
            None => "has no comment that gives its edition, and may have been made",
        };
        bail!("{path} {age} before a change that it would undo ({subject}); {REMEDY}");
    }
    Ok(())
}

/// Returns a subject on which the two differ because `copy` lacks an amendment of `charter`.
///
/// That is one that `charter` has changed since their last shared edition. They share none if a name was
/// replaced throughout the copy, so it is also one that `charter` has changed more often than `copy`.
///
/// A copy without the comment may be a new one, whose edit has overwritten the last amendment. It counts
/// as old only where it says what an earlier edition said.
fn undone_subject(
    copy: &CharterChain,
    charter: &CharterChain,
    has_comment: bool,
) -> Option<String> {
    let sites = charter.site_set().intersection(&copy.site_set()).cloned().collect();
    let history = |chain: &CharterChain| {
        let first_keys = &mut BTreeMap::new();
        Vec::from_iter(
            chain.editions().iter().map(|it| by_subject(&it.charter, &sites, first_keys)),
        )
    };
    let (ours, theirs) = (history(charter), history(copy));
    let shared = &ours[charter.common_editions(copy).saturating_sub(1)];
    let (present, edited) = (ours.last()?, theirs.last()?);
    let is_undone = |&subject: &&String| {
        let changes = |history: &[BTreeMap<String, String>]| {
            history.windows(2).filter(|it| it[0].get(subject) != it[1].get(subject)).count()
        };
        edited.get(subject) != present.get(subject)
            && (shared.get(subject) != present.get(subject) || changes(&ours) > changes(&theirs))
            && (has_comment || ours.iter().any(|it| it.get(subject) == edited.get(subject)))
    };
    present.keys().chain(edited.keys()).find(is_undone).cloned()
}

/// Returns what `charter` says on each subject that can be amended by itself. Members go by their first keys,
/// which it notes for the later editions, and the groups hold only `sites`. So a new name or key hides no subject.
fn by_subject(
    charter: &Charter,
    sites: &SiteSet,
    first_keys: &mut BTreeMap<PublicKey, PublicKey>,
) -> BTreeMap<String, String> {
    let Charter {
        name,
        groups,
        registered,
        rules,
        analysts: _,
        coordinators: _,
        custodian,
        scores,
        approvers: _,
        sites: _,
    } = charter;
    let groups = groups.iter().map(|group| Vec::from_iter(group.intersection(sites)));
    let groups = BTreeSet::from_iter(groups.filter(|group| !group.is_empty()));
    let mut said = BTreeMap::from([
        ("the consortium's name".into(), name.clone()),
        ("the privacy groups".into(), format!("{groups:?}")),
    ]);
    said.extend(registered.iter().map(|it| (format!("registered covariate {it}"), String::new())));
    said.extend(scores.iter().map(|it| (format!("score {}", it.name), it.digest.clone())));
    let rules = toml::Table::try_from(rules).expect("rules are plain data");
    said.extend(rules.iter().map(|(rule, value)| (format!("rule {rule}"), value.to_string())));
    let fields = custodian.iter().flat_map(toml::Table::try_from).flatten();
    said.extend(
        fields.map(|(field, value)| (format!("the custodian's {field}"), value.to_string())),
    );
    for KeyHolder { role, name, key, former_keys } in super::amend::holders(&mut charter.clone()) {
        let first = former_keys.first().map_or(*key, |key| *first_keys.get(key).unwrap_or(key));
        let member =
            format!("the {role} whose first key was {}", first_keys.entry(*key).or_insert(first));
        said.insert(format!("the name of {member}"), name.into());
        if let Some(coordinator) = charter.coordinator_with_key(key) {
            said.insert(format!("the address of {member}"), coordinator.address.clone());
        } else if role == "analyst" {
            said.insert(format!("approvals by {member}"), charter.is_approver(name).to_string());
        }
        let uses = former_keys.iter().map(|key| (key, "former")).chain([(&*key, "current")]);
        said.extend(uses.map(|(key, used)| (format!("{role} key {key}"), used.into())));
    }
    said
}

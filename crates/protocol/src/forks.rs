//! Reconciles two branches of the charter, which arise when an old copy of it is amended.
//!
//! Only one branch can go on. A key that the other branch has revoked or replaced must not work
//! again, so those changes are made once more, in a new edition. Its other changes are left to the
//! operator.

use std::collections::BTreeSet;

use cofit_masking::PublicKey;

use crate::{Charter, CharterChain, Member};

impl CharterChain {
    /// Returns the number of editions with which both chains start.
    pub fn common_editions(&self, other: &Self) -> usize {
        let pairs = self.editions().iter().zip(other.editions());
        pairs.take_while(|(own, other)| own.digest == other.digest).count()
    }

    /// Returns whether both chains belong to one consortium, and each has an edition that the other
    /// lacks.
    pub fn diverges_from(&self, other: &Self) -> bool {
        self.root() == other.root() && !self.includes(other) && !other.includes(self)
    }

    /// Returns this chain with an edition that makes the revocations of a `branch` that diverges
    /// from it. Those are its changes of keys, and its removals of members and approvers. No
    /// edition is added if it would change nothing.
    ///
    /// Nothing says which branch was amended later, so a revocation prevails. It follows a member
    /// through this chain's own rotations, and spares only one who was added again with another key.
    /// One that would make the charter invalid is left out, and [`Self::keys_revoked_by`] names it.
    pub fn with_revocations_of(&self, branch: &Self) -> Self {
        if !self.diverges_from(branch) {
            return self.clone();
        }
        let (ours, theirs) = (self.since_fork(branch), branch.since_fork(self));
        let known: BTreeSet<_> = theirs.iter().flat_map(|edition| all_keys(edition)).collect();
        let kept: BTreeSet<_> = all_keys(branch).collect();
        let listed: BTreeSet<_> = self.all().into_iter().flat_map(all_keys).collect();

        let mut charter = Charter::clone(self);
        for (role, name, key) in self.holders() {
            let has_member = |edition: &&Charter| key_of(edition, role, name).is_some();
            let is_meant = known.contains(&key) || ours.iter().all(has_member);
            let new = key_of(branch, role, name);
            let has_left = match role {
                "site" => has_site_left(&ours, &theirs, key),
                _ => new.is_none() && is_meant && theirs.iter().any(has_member),
            };
            // A member whose key the branch still lists was only renamed.
            if has_left && branch.holder_of(&key).is_none_or(|(held_as, _)| held_as != role) {
                change_if_valid(&mut charter, |c| remove(c, role, name, branch, &listed));
            }
            if role == "analyst"
                && is_meant
                && !branch.is_approver(name)
                && theirs.iter().any(|edition| edition.is_approver(name))
            {
                charter.approvers.retain(|approver| approver != name);
            }
            if let Some(new) = new.filter(|new| is_meant && !listed.contains(new)) {
                change_if_valid(&mut charter, |c| {
                    if let Some((key, former)) = keys_mut(c, role, name) {
                        former.push(std::mem::replace(key, new));
                    } else if let ("custodian", Some(custodian)) = (role, &mut c.custodian) {
                        custodian.key = new;
                    }
                });
            }
            if let Some((_, former)) = keys_mut(&mut charter, role, name).filter(|_| new.is_some())
            {
                former.retain(|old| kept.contains(old) || !known.contains(old));
            }
        }
        let amended = (charter != **self).then(|| self.amended(charter).ok());
        amended.flatten().unwrap_or_else(|| self.clone())
    }

    /// Returns the role and the name of each member whose current key a diverging `branch` has
    /// revoked or replaced.
    pub fn keys_revoked_by(&self, branch: &Self) -> Vec<String> {
        if !self.diverges_from(branch) {
            return Vec::new();
        }
        let theirs = branch.since_fork(self);
        let is_revoked = |key: &PublicKey| {
            branch.holder_of(key).is_none() && theirs.iter().any(|c| c.holder_of(key).is_some())
        };
        let revoked = self.holders().filter(|(.., key)| is_revoked(key));
        revoked.map(|(role, name, _)| format!("{role} {name}")).collect()
    }

    /// Returns the last edition that this chain shares with `other`, and all its later ones.
    fn since_fork(&self, other: &Self) -> Vec<&Charter> {
        let editions = self.editions()[self.common_editions(other) - 1..].iter();
        editions.map(|edition| &edition.charter).collect()
    }

    /// Does what [`Self::with_revocations_of`] does, for as much of an untrusted `branch` as half of
    /// this chain's present sites have endorsed.
    pub fn with_endorsed_revocations_of(&self, branch: &Self) -> Self {
        let sites = self.sites.iter().map(|site| self.site_keys(site));
        self.with_revocations_of(&branch.up_to(branch.endorsed_by_half(sites, usize::MAX)))
    }
}

/// Returns whether the editions `theirs` have removed the site that has `key` at the end of `ours`.
/// Both start at the fork, and either may have given the site another name or key.
fn has_site_left(ours: &[&Charter], theirs: &[&Charter], key: PublicKey) -> bool {
    let present = ours[ours.len() - 1].sites.iter().find(|site| site.key == key);
    let Some(present) = present else { return false };
    let entries = entries_of(present, ours.iter().rev().copied());
    let is_it = |site: &&Member| entries.iter().any(|entry| entry.key == site.key);
    let last_listed = |at: usize| Some((theirs[at].sites.iter().find(is_it)?, &theirs[at..]));
    let Some((site, later)) = (0..theirs.len()).rev().find_map(last_listed) else { return false };
    entries_of(site, later.iter().copied()).len() < later.len()
        && entries_of(site, later.last().copied()).is_empty()
}

/// Returns the entry of `site` in each of `editions`, up to the first that lacks it.
fn entries_of<'a>(
    mut site: &'a Member,
    editions: impl IntoIterator<Item = &'a Charter>,
) -> Vec<&'a Member> {
    let follow = |edition: &'a Charter| {
        let shares_key = |it: &&Member| it.keys().any(|key| site.keys().any(|own| own == key));
        let sites = || edition.sites.iter();
        site = sites().find(shares_key).or_else(|| sites().find(|it| it.name == site.name))?;
        Some(site)
    };
    editions.into_iter().map_while(follow).collect()
}

/// Iterates over the current and former keys of all members.
fn all_keys(charter: &Charter) -> impl Iterator<Item = PublicKey> {
    let members = charter.sites.iter().chain(&charter.analysts).flat_map(|member| member.keys());
    let custodian = charter.custodian.iter().map(|custodian| &custodian.key);
    members.chain(charter.coordinators.iter().flat_map(|c| c.keys())).chain(custodian).copied()
}

fn key_of(charter: &Charter, role: &str, name: &str) -> Option<PublicKey> {
    charter.holders().find(|held| (held.0, held.1.as_str()) == (role, name)).map(|(.., key)| key)
}

/// Returns the current key and the former keys of a site, an analyst or a coordinator.
fn keys_mut<'a>(
    charter: &'a mut Charter,
    role: &str,
    name: &str,
) -> Option<(&'a mut PublicKey, &'a mut Vec<PublicKey>)> {
    let members = match role {
        "site" => &mut charter.sites,
        "analyst" => &mut charter.analysts,
        "coordinator" => {
            let found = charter.coordinators.iter_mut().find(|c| c.name == name);
            return found.map(|c| (&mut c.key, &mut c.former_keys));
        }
        _ => return None,
    };
    members.iter_mut().find(|m| m.name == name).map(|m| (&mut m.key, &mut m.former_keys))
}

/// Removes a member. The custodian, and the last analyst or coordinator, is replaced by those of
/// `branch` whose keys this chain has never `listed`, so that nobody returns whom it has removed.
fn remove(
    charter: &mut Charter,
    role: &str,
    name: &str,
    branch: &Charter,
    listed: &BTreeSet<PublicKey>,
) {
    let Charter { analysts, approvers, coordinators, .. } = charter;
    if role == "analyst" {
        analysts.retain(|analyst| analyst.name != name);
        approvers.retain(|approver| approver != name);
        if analysts.is_empty() {
            analysts.extend(branch.analysts.iter().filter(|a| !listed.contains(&a.key)).cloned());
        }
    } else if role == "coordinator" {
        coordinators.retain(|coordinator| coordinator.name != name);
        if coordinators.is_empty() {
            let new = branch.coordinators.iter().filter(|c| !listed.contains(&c.key));
            coordinators.extend(new.cloned());
        }
    } else if role == "site" {
        charter.change_sites(Vec::new(), &std::iter::once(name.into()).collect());
    } else {
        charter.custodian = branch.custodian.clone().filter(|new| !listed.contains(&new.key));
    }
}

fn change_if_valid(charter: &mut Charter, change: impl FnOnce(&mut Charter)) {
    let mut changed = charter.clone();
    change(&mut changed);
    if changed.check().is_ok() {
        *charter = changed;
    }
}

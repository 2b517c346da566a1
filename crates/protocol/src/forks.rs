//! Reconciles two branches of the charter, which arise when an old copy of it is amended.
//!
//! Only one branch can go on. A key that the other branch has revoked or replaced must not work
//! again, so those changes are made once more, in a new edition. Its other changes are left to the
//! operator.

use std::collections::BTreeSet;

use cofit_masking::PublicKey;

use crate::{Charter, CharterChain};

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
    /// from it. Those are its changes of keys, and its removals of analysts, approvers and
    /// coordinators. No edition is added if it would change nothing, or would not be valid.
    pub fn with_revocations_of(&self, branch: &Self) -> Self {
        if !self.diverges_from(branch) {
            return self.clone();
        }
        let since = branch.editions()[self.common_editions(branch) - 1..].iter();
        let since: Vec<_> = since.map(|edition| &edition.charter).collect();
        let was_removed = |has: &dyn Fn(&Charter) -> bool| {
            !has(branch) && since.iter().any(|edition| has(edition))
        };

        let mut charter = Charter::clone(self);
        let Charter { sites, analysts, approvers, coordinators, .. } = &mut charter;
        analysts.retain(|a| !was_removed(&|c| c.analysts.iter().any(|b| b.name == a.name)));
        if analysts.is_empty() {
            analysts.clone_from(&branch.analysts);
        }
        approvers.retain(|name| {
            analysts.iter().any(|a| a.name == *name) && !was_removed(&|c| c.is_approver(name))
        });
        coordinators.retain(|a| !was_removed(&|c| c.coordinators.iter().any(|b| b.name == a.name)));
        if coordinators.is_empty() {
            coordinators.clone_from(&self.coordinators);
        }

        let (known, kept): (BTreeSet<_>, BTreeSet<_>) = (
            since.iter().flat_map(|edition| all_keys(edition)).collect(),
            all_keys(branch).collect(),
        );
        let change_keys = |holder: (&str, &str), key: &mut PublicKey, former: &mut Vec<_>| {
            let there = branch.holders().find(|(role, name, _)| (*role, name.as_str()) == holder);
            let Some((.., new)) = there else { return };
            if new != *key && known.contains(key) && !former.contains(&new) {
                former.push(std::mem::replace(key, new));
            }
            former.retain(|old| kept.contains(old) || !known.contains(old));
        };
        for (role, members) in [("site", sites), ("analyst", analysts)] {
            members
                .iter_mut()
                .for_each(|m| change_keys((role, &m.name), &mut m.key, &mut m.former_keys));
        }
        for c in coordinators {
            change_keys(("coordinator", &c.name), &mut c.key, &mut c.former_keys);
        }
        let amended = (charter != **self).then(|| self.amended(charter).ok());
        amended.flatten().unwrap_or_else(|| self.clone())
    }

    /// Does what [`Self::with_revocations_of`] does, for as much of an untrusted `branch` as half of
    /// this chain's present sites have endorsed.
    pub fn with_endorsed_revocations_of(&self, branch: &Self) -> Self {
        let sites = self.sites.iter().map(|site| self.site_keys(site));
        self.with_revocations_of(&branch.up_to(branch.endorsed_by_half(sites, usize::MAX)))
    }
}

/// Iterates over the current and former keys of the sites, analysts and coordinators.
fn all_keys(charter: &Charter) -> impl Iterator<Item = PublicKey> {
    let members = charter.sites.iter().chain(&charter.analysts).flat_map(|member| member.keys());
    members.chain(charter.coordinators.iter().flat_map(|c| c.keys())).copied()
}

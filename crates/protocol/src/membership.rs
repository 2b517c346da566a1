//! Says which keys may be used now, and whether a freeze still fits the charter.
//!
//! Members accept an edition one by one, so a node cannot change its key at the moment when the
//! charter does. Its previous key is therefore *retiring*: it stays usable until the new key has
//! endorsed an edition, or until it is revoked. If a rotation is corrected before its key was ever
//! used, that key is abandoned, and the one before it is still retiring. An analyst's previous key is
//! never retiring.
//!
//! A chain that lacks endorsements takes a key that is in use for an abandoned one. Its holder corrects
//! that by showing the signature with which the key before it handed over.

use cofit_core::{SiteName, SiteSet};
use cofit_masking::{Identity, PublicKey};

use crate::{Charter, CharterChain, Coordinator, Freeze, Member};

impl CharterChain {
    /// Returns the keys that a site or coordinator may use under the edition with index `at`:
    /// `key`, and then its retiring one, if it has one.
    pub(crate) fn keys_in_use(
        &self,
        at: usize,
        key: PublicKey,
        former_keys: &[PublicKey],
    ) -> Vec<PublicKey> {
        std::iter::once(key).chain(self.back_to_retiring(at, key, former_keys).pop()).collect()
    }

    /// Returns the keys before `key`, newest first, as far as the one that is retiring under the
    /// edition with index `at`.
    ///
    /// The editions say which key replaced which, since a revocation takes a key out of
    /// `former_keys`. Revoking any of these keys leaves none retiring: an earlier one may have been
    /// out of use, and a later one was abandoned.
    fn back_to_retiring(
        &self,
        at: usize,
        key: PublicKey,
        former_keys: &[PublicKey],
    ) -> Vec<PublicKey> {
        if former_keys.is_empty() || self.is_endorsed_by(1, &key) {
            return Vec::new();
        }
        let earlier = || {
            let (last, replaced, its_former) = self.replaced_by(at, key)?;
            Some([vec![replaced], self.back_to_retiring(last, replaced, its_former)].concat())
        };
        earlier().filter(|keys| keys.iter().all(|it| former_keys.contains(it))).unwrap_or_default()
    }

    /// Returns the key that `key` replaced in an edition up to index `at`. It comes between the index
    /// of its last edition and its own former keys.
    fn replaced_by(&self, at: usize, key: PublicKey) -> Option<(usize, PublicKey, &[PublicKey])> {
        let editions = &self.editions()[..=at];
        let last = editions.iter().rposition(|it| it.charter.holder_of(&key).is_none())?;
        let (before, after) = (&editions[last].charter, &editions.get(last + 1)?.charter);
        let (replaced, its_former) =
            before.node_keys().find(|(old, _)| before.holder_of(old) == after.holder_of(&key))?;
        Some((last, replaced, its_former))
    }

    /// Returns whether `key` is a node's current key that has endorsed nothing, and whose predecessor
    /// has been revoked. A rotation would make it the retiring key, although it may be a mistaken one.
    pub fn is_unused_replacement(&self, key: PublicKey) -> bool {
        let at = self.editions().len() - 1;
        let stands_alone =
            |(own, former)| own == key && self.back_to_retiring(at, key, former).is_empty();
        !self.is_endorsed_by(1, &key)
            && self.replaced_by(at, key).is_some()
            && self.node_keys().any(stands_alone)
    }

    /// Returns the key that `key` has named as its successor, unless `key` itself went on to endorse
    /// the replacement of that one.
    fn handed_over_to(&self, key: &PublicKey) -> Option<PublicKey> {
        let next = self.successor_of(key)?;
        let last = self.editions().iter().rposition(|it| it.charter.holder_of(&next).is_some())?;
        (!self.is_endorsed_by(last + 1, key)).then_some(next)
    }

    /// Returns the keys that `site` may use now, starting with its current one.
    pub fn site_keys(&self, site: &Member) -> Vec<PublicKey> {
        self.keys_in_use(self.editions().len() - 1, site.key, &site.former_keys)
    }

    /// Returns the keys that `coordinator` may use now, starting with its current one.
    pub fn coordinator_keys(&self, coordinator: &Coordinator) -> Vec<PublicKey> {
        self.keys_in_use(self.editions().len() - 1, coordinator.key, &coordinator.former_keys)
    }

    /// Returns the role and the name of the member who may use `key` now.
    pub fn user_of(&self, key: &PublicKey) -> Option<(&'static str, &str)> {
        let site = || self.sites.iter().find(|site| self.site_keys(site).contains(key));
        let coordinator =
            || self.coordinators.iter().find(|c| self.coordinator_keys(c).contains(key));
        self.holder_of(key)
            .or_else(|| Some(("site", &site()?.name)))
            .or_else(|| Some(("coordinator", &coordinator()?.name)))
    }

    /// Returns whether any edition has `key` as a member's current key.
    pub fn has_listed(&self, key: &PublicKey) -> bool {
        self.editions().iter().any(|edition| edition.charter.holder_of(key).is_some())
    }

    /// Returns a chain that a peer with no accepted key has `shown`, without the endorsements of keys
    /// that this chain knows to be out of use. An abandoned key could otherwise put itself in use.
    ///
    /// A key only seems abandoned if the retiring key has handed over to it, directly or through others.
    pub fn screen(&self, shown: &Self) -> Self {
        let (both, mut unusable) = (self.with_endorsements_of(shown), Vec::new());
        for (key, former) in self.node_keys() {
            let retiring = self.back_to_retiring(self.editions().len() - 1, key, former).pop();
            let next = |key: &_| both.handed_over_to(key).filter(|next| former.contains(next));
            let heard = Vec::from_iter(std::iter::successors(retiring, next).take(former.len()));
            unusable.extend(former.iter().filter(|key| !heard.contains(key)));
        }
        shown.without_endorsements_by(&unusable)
    }

    /// Returns this chain with what the holder of `identity` can prove about its key to a member who
    /// has only this chain.
    pub fn with_proof_by(&self, identity: &Identity) -> Self {
        let mut shown = self.clone();
        shown.endorse_as_node(identity);
        self.with_endorsements_of(&self.screen(&shown))
    }

    /// Returns the address that `coordinator` had before its present one, with the index of the last
    /// edition that gave it.
    pub fn former_address(&self, coordinator: &Coordinator) -> Option<(&str, usize)> {
        self.editions().iter().enumerate().rev().find_map(|(index, edition)| {
            let mut listed = edition.charter.coordinators.iter();
            let entry = listed.find(|entry| coordinator.keys().any(|key| *key == entry.key))?;
            (entry.address != coordinator.address).then_some((entry.address.as_str(), index))
        })
    }

    /// Returns the name of the site that may use `key` now.
    pub fn site_using(&self, key: &PublicKey) -> Option<SiteName> {
        self.user_of(key).filter(|&(role, _)| role == "site").map(|(_, name)| name.into())
    }

    /// Returns the sites of each edition that had `site`, the latest first, with its name among them.
    ///
    /// A site is followed back by its keys, and by its name where it had another key.
    pub fn names_of(&self, site: &SiteName) -> Vec<(SiteSet, SiteName)> {
        let Some(mut member) = self.site(site) else { return Vec::new() };
        let (mut later, mut names): (&Charter, _) = (self, Vec::new());
        for edition in self.editions().iter().rev().map(|edition| &edition.charter) {
            let by_key = |old: &&Member| member.keys().any(|key| *key == old.key);
            let by_name =
                |old: &&Member| old.name == member.name && later.site_with_key(&old.key).is_none();
            let sites = || edition.sites.iter();
            if let Some(old) = sites().find(by_key).or_else(|| sites().find(by_name)) {
                (member, later) = (old, edition);
                names.push((edition.site_set(), old.name.as_str().into()));
            }
        }
        names
    }

    /// Returns the sites that have not endorsed any of the latest editions for which `holds` is
    /// true. There are none if it has been true from the start.
    pub fn sites_behind(&self, holds: impl Fn(&Charter) -> bool) -> SiteSet {
        let last_without = self.editions().iter().rposition(|edition| !holds(&edition.charter));
        let is_behind = |site: &&Member| {
            last_without.is_some_and(|at| !site.keys().any(|key| self.is_endorsed_by(at + 1, key)))
        };
        self.sites.iter().filter(is_behind).map(|site| site.name.as_str().into()).collect()
    }
}

impl Charter {
    /// Checks that `freeze` was taken with this charter's sites, terms and imputation model.
    ///
    /// # Errors
    ///
    /// Returns a message that says what has changed.
    pub fn check_freeze(&self, freeze: &Freeze) -> Result<(), &'static str> {
        if freeze.terms != self.terms() || freeze.sites != self.site_set() {
            return Err(
                "the charter's groups or rules changed since the freeze; run `cofit freeze`",
            );
        }
        if freeze.model.as_deref() != self.model() {
            return Err("the charter's panel model changed since the freeze; run `cofit freeze`");
        }
        Ok(())
    }
}

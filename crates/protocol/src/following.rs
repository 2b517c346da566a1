//! Decides which later editions of the charter are trusted because the sites have endorsed them.
//!
//! A site signs the newest edition that it has accepted, and with it all earlier ones. Sites accept
//! on different days, so no two of them need have signed the same edition.

use std::cmp::Reverse;

use cofit_core::SiteName;
use cofit_masking::PublicKey;

use crate::{CharterChain, Member};

impl CharterChain {
    /// Returns this chain, extended by those of `other`'s editions that the sites have endorsed.
    ///
    /// An edition is trusted once half of the sites of the last trusted edition have signed it or a
    /// later one. `other` need not be trusted, and may be older than this chain or unrelated to it.
    pub fn following_sites(&self, other: &Self) -> Self {
        self.following_sites_except(other, None)
    }

    /// Returns this chain, extended by those of `other`'s editions that the site with `key` has
    /// itself endorsed. That is how a site whose disk was restored recovers what it had accepted.
    ///
    /// Half of the sites must have signed them besides, so that the thief of one site's key cannot
    /// make that site accept anything.
    pub fn following_own_endorsement(&self, other: &Self, key: PublicKey) -> Self {
        let signed = (self.editions().len()..other.editions().len())
            .rfind(|&index| other.is_endorsed_by(index, &key));
        let Some(signed) = signed else { return self.clone() };
        let followed = self.following_sites_except(other, Some(key));
        let accepted = followed.up_to(signed.min(followed.editions().len() - 1));
        self.merged_with(if accepted.check().is_ok() { &accepted } else { self })
    }

    fn following_sites_except(&self, other: &Self, ignored: Option<PublicKey>) -> Self {
        if !other.extends(self) {
            return self.with_endorsements_of(other);
        }
        let both = other.with_endorsements_of(self);
        both.up_to(both.last_followed(self.editions().len() - 1, ignored))
    }

    /// Returns the index of the newest edition that a reader of edition `trusted` comes to trust.
    /// The site with the `ignored` key counts as one that has signed nothing.
    fn last_followed(&self, mut trusted: usize, ignored: Option<PublicKey>) -> usize {
        loop {
            let keys = |site: &Member| match ignored {
                Some(ignored) if site.keys().any(|key| *key == ignored) => Vec::new(),
                _ => self.keys_in_use(trusted, site.key, &site.former_keys),
            };
            let sites = self.editions()[trusted].charter.sites.iter().map(keys);
            let is_valid = |&index: &usize| self.editions()[index].charter.check().is_ok();
            match (trusted + 1..=self.endorsed_by_half(sites, trusted)).rfind(is_valid) {
                Some(next) => trusted = next,
                None => return trusted,
            }
        }
    }

    /// Returns the index of the newest edition that half of `sites` have endorsed, given the keys of
    /// each. If the other half have all stopped at one edition later than `after`, it returns that
    /// one, since its sites may no longer include those that went on.
    pub(crate) fn endorsed_by_half(
        &self,
        sites: impl Iterator<Item = Vec<PublicKey>>,
        after: usize,
    ) -> usize {
        let last = |keys: Vec<_>| keys.into_iter().map(|key| self.last_endorsed_by(key)).max();
        let mut signed: Vec<_> = sites.map(|keys| last(keys).unwrap_or(0)).collect();
        signed.sort_by_key(|&index| Reverse(index));
        match signed.split_at(signed.len().div_ceil(2)) {
            (ahead, rest @ [first, ..])
                if rest.len() == ahead.len() && *first > after && rest.last() == Some(first) =>
            {
                *first
            }
            (ahead, _) => ahead.last().copied().unwrap_or(0),
        }
    }

    /// Returns the name of the site that used `key` until it was removed, with the index of the
    /// edition that removed it.
    ///
    /// A former site connects under that name, so a departure counts only until the name returns, or
    /// the key returns or is revoked. From then on the later editions say what the key is worth.
    pub fn former_site(&self, key: &PublicKey) -> Option<(SiteName, usize)> {
        let editions = self.editions();
        let site_at =
            |at: usize| editions[at].charter.sites.iter().find(|s| s.keys().any(|k| k == key));
        let leaves_after = |at: usize| {
            let site = site_at(at)?;
            let name = SiteName::from(site.name.as_str());
            let leaves = editions[at + 1].charter.site(&name).is_none()
                && self.keys_in_use(at, site.key, &site.former_keys).contains(key);
            leaves.then_some((at, name))
        };
        let (at, name) = (0..editions.len() - 1).rev().find_map(leaves_after)?;
        let mut later = editions[at + 1..].iter().map(|edition| &edition.charter);
        let has_returned = later.any(|it| it.site(&name).is_some() || it.holder_of(key).is_some());
        // A site that got a new name and a new key in one edition still lists the old key.
        let is_revoked = site_at(at + 1).is_some() && site_at(editions.len() - 1).is_none();
        (!has_returned && !is_revoked && self.user_of(key).is_none()).then_some((name, at + 1))
    }

    /// Returns the name of the site that used `key` until it was removed, if readers may still need
    /// its endorsement of that. With it comes the chain as far as the edition that removed it.
    ///
    /// When more than half of the sites leave, those that stay cannot vouch for the change alone.
    pub fn leaving_site(&self, key: &PublicKey) -> Option<(SiteName, Self)> {
        let (name, removal) = self.former_site(key)?;
        let is_needed = !self.is_endorsed_by(removal, key) && self.last_followed(0, None) < removal;
        is_needed.then(|| (name, self.up_to(removal)))
    }
}

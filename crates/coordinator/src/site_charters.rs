//! Follows the editions of the charter that the sites report.

use std::collections::BTreeMap;
use std::sync::Mutex;

use cofit_core::SiteName;
use cofit_protocol::CharterChain;
use cofit_transport::Live;

use crate::charter::logged;
use crate::lock;

/// The sites' copies of the charter, from which the coordinator's own is brought up to date.
pub(crate) struct SiteCharters {
    charter: Live<CharterChain>,
    /// The charter that each site last reported.
    reported: Mutex<BTreeMap<SiteName, CharterChain>>,
}

impl SiteCharters {
    pub(crate) fn new(charter: Live<CharterChain>) -> Self {
        Self { charter, reported: Mutex::default() }
    }

    /// Returns whether `site` has reported a charter on another branch than `charter`.
    pub(crate) fn diverges(&self, site: &SiteName, charter: &CharterChain) -> bool {
        lock(&self.reported).get(site).is_some_and(|it| it.diverges_from(charter))
    }

    /// Goes through the reports again, after the coordinator has learnt of an edition.
    pub(crate) fn follow_again(&self) {
        self.follow_reports(&lock(&self.reported));
    }

    /// Takes a site's endorsements, and any edition that enough sites have now reported.
    pub(crate) fn hear(&self, site: &SiteName, charter: CharterChain) {
        let mut reported = lock(&self.reported);
        reported.insert(site.clone(), charter);
        self.follow_reports(&reported);
    }

    /// Follows each chain that a site has reported, as far as all the reports together vouch for it.
    fn follow_reports(&self, reported: &BTreeMap<SiteName, CharterChain>) {
        let endorsements = || reported.values().flat_map(CharterChain::endorsements);
        let chains: BTreeMap<_, _> = reported
            .values()
            .map(|chain| ((chain.editions().len(), chain.fingerprint()), chain))
            .collect();
        for &chain in chains.values().rev().filter(|chain| !self.charter.get().includes(chain)) {
            let mut chain = chain.clone();
            chain.add_endorsements(endorsements());
            self.charter.update(|own| {
                let followed = own.following_sites(&chain);
                logged(&followed, followed.with_endorsed_revocations_of(&chain))
            });
        }
        self.charter.update(|own| {
            let mut own = own.clone();
            own.add_endorsements(endorsements());
            own
        });
    }
}

//! Decides whether a freeze may replace the one before it.
//!
//! The same scan on two freezes shows what changed between them, which may be one site's genotypes
//! or one person's. A change therefore needs an approver, and the consent of the sites that changed.

use std::collections::BTreeMap;

use cofit_core::{Digest, SecureSum, SiteName, SiteSet};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use super::history::{Body, Event, History, HistoryError, HistoryRecord, agree};
use super::messages::gather;
use crate::Consortium;

/// The digests by which a freeze can know one site's genotypes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenotypeDigests {
    /// The digest that a new freeze records. It covers the samples' FIDs.
    pub current: Digest,
    /// The digest without the FIDs, which the freezes of releases up to 0.3.0 recorded.
    pub without_fids: Digest,
}

impl GenotypeDigests {
    /// Returns whether a freeze that `recorded` this digest is of these genotypes.
    pub fn matches(&self, recorded: &Digest) -> bool {
        [self.current, self.without_fids].contains(recorded)
    }

    /// Applies `key` to both digests.
    pub fn keyed(self, key: impl Fn(Digest) -> Digest) -> Self {
        Self { current: key(self.current), without_fids: key(self.without_fids) }
    }
}

/// The fingerprints by which the history knows one site's present genotypes, and those before them.
#[derive(Clone, Copy)]
pub struct GenotypeVersions {
    /// That of the present genotypes.
    pub current: Digest,
    /// That of the last other genotypes that were accepted for a freeze, if any were.
    pub previous: Option<Digest>,
}

impl GenotypeVersions {
    /// Looks up the versions of this site, whose genotypes are `store`.
    pub fn find(consortium: &Consortium, history: &History, store: GenotypeDigests) -> Self {
        let store = store.keyed(|it| history.store_fingerprint(it));
        let own = history.bodies().filter_map(|body| match &body.event {
            Event::Freeze(stores) => {
                Some((body.number, *stores.get(body.sites.index_of(consortium.me)?)?))
            }
            Event::Admission | Event::Rebuild { .. } => None,
        });
        let previous = own.filter(|it| !store.matches(&it.1)).max_by_key(|it| it.0);
        Self { current: store.current, previous: previous.map(|it| it.1) }
    }
}

/// Whether a freeze may be taken. It is the same at every site.
#[derive(Clone, Debug, PartialEq)]
pub enum FreezeVerdict {
    /// The freeze may be taken. There is a record unless the last one has the same digests.
    Accepted(Option<HistoryRecord>),
    /// No approver has signed the freeze, although it changes genotypes or sites.
    NeedsApproval {
        /// The sites that have changed their genotypes, joined or left.
        changed: SiteSet,
    },
    /// Some of the sites that have changed or joined have not consented.
    NeedsConsent {
        /// Those sites.
        sites: SiteSet,
    },
}

/// Compares each site's genotypes with those of the last accepted freeze. The first needs nothing.
///
/// `store` identifies this site's genotypes, and `consent` is this site's own answer.
///
/// # Errors
///
/// Fails at this site alone if it cannot use its history. The job must then be abandoned.
pub async fn accept_freeze(
    consortium: &Consortium<'_>,
    history: &mut History,
    store: GenotypeDigests,
    approved: bool,
    consent: bool,
    sum: &mut impl SecureSum,
) -> Result<FreezeVerdict, HistoryError> {
    agree(history, sum).await?;
    let answers = gather((store.keyed(|it| history.store_fingerprint(it)), consent), sum).await?;
    let current = Vec::from_iter(answers.iter().map(|(store, _)| store.current));
    let freezes = history.bodies().filter_map(|body| match &body.event {
        Event::Freeze(stores) => Some((body, stores)),
        Event::Admission | Event::Rebuild { .. } => None,
    });
    if let Some((last, stores)) = freezes.max_by_key(|(body, _)| body.number) {
        let before: BTreeMap<_, _> = last.sites.iter().zip(stores).collect();
        let changed = || {
            let now = consortium.sites.iter().zip(&answers);
            now.filter(|(site, (store, _))| !before.get(site).is_some_and(|it| store.matches(it)))
        };
        let left = last.sites.difference(consortium.sites);
        let all: SiteSet = changed().map(|(site, _)| site).chain(left).cloned().collect();
        let refusing = changed().filter(|(_, (_, consents))| !consents);
        let refusing: SiteSet = refusing.map(|(site, _)| site.clone()).collect();
        if all.is_empty() && *stores == current {
            return Ok(FreezeVerdict::Accepted(None));
        } else if !all.is_empty() && !approved {
            return Ok(FreezeVerdict::NeedsApproval { changed: all });
        } else if !refusing.is_empty() {
            return Ok(FreezeVerdict::NeedsConsent { sites: refusing });
        }
    }
    let body = Body::new(consortium, history.next_number(), Event::Freeze(current));
    Ok(FreezeVerdict::Accepted(Some(history.commit(body, vec![ByteBuf::new(); answers.len()])?)))
}

impl History {
    /// Returns whether a scan has been admitted with a site of this name.
    pub fn has_scanned_site(&self, site: &SiteName) -> bool {
        self.bodies().any(|body| !body.scans.is_empty() && body.sites.contains(site))
    }

    /// Returns whether a scan has been admitted while this site had these genotypes in the last accepted freeze.
    /// Only its own fingerprints can match, under whichever name it had then.
    pub fn has_scanned(&self, store: GenotypeDigests) -> bool {
        let store = store.keyed(|it| self.store_fingerprint(it));
        let (mut bodies, mut is_frozen) = (Vec::from_iter(self.bodies()), false);
        bodies.sort_by_key(|body| body.number);
        bodies.into_iter().any(|body| {
            if let Event::Freeze(stores) = &body.event {
                is_frozen = stores.iter().any(|it| store.matches(it));
            }
            is_frozen && !body.scans.is_empty()
        })
    }
}

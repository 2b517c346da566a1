//! Decides whether a freeze may replace the one before it.
//!
//! The same scan on two freezes shows what changed between them, which may be one site's genotypes
//! or one person's. A change therefore needs an approver, and the consent of the sites that changed.

use std::collections::BTreeMap;

use cofit_core::{Digest, SecureSum, SiteSet};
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

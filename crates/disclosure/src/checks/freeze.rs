//! Decides whether a freeze may replace the one before it.
//!
//! The same scan on two freezes shows what changed between them, which may be one site's genotypes
//! or one person's. A change therefore needs an approver, and the consent of the sites that changed.

use std::collections::BTreeMap;

use cofit_core::{Digest, SecureSum, SiteSet};
use serde_bytes::ByteBuf;

use super::history::{Body, Event, History, HistoryError, HistoryRecord, agree};
use super::messages::gather;
use crate::Consortium;

/// Whether a freeze may be taken. It is the same at every site.
#[derive(Clone, Debug, PartialEq)]
pub enum FreezeVerdict {
    /// The freeze may be taken. There is a record unless nothing has changed.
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
/// `store` is a digest of this site's genotypes, and `consent` is this site's own answer.
///
/// # Errors
///
/// Fails at this site alone if it cannot use its history. The job must then be abandoned.
pub async fn accept_freeze(
    consortium: &Consortium<'_>,
    history: &mut History,
    store: Digest,
    approved: bool,
    consent: bool,
    sum: &mut impl SecureSum,
) -> Result<FreezeVerdict, HistoryError> {
    agree(history, sum).await?;
    let answers = gather((history.store_fingerprint(store), consent), sum).await?;
    let freezes = history.bodies().filter_map(|body| match &body.event {
        Event::Freeze(stores) => Some((body, stores)),
        Event::Admission | Event::Rebuild { .. } => None,
    });
    if let Some((last, stores)) = freezes.max_by_key(|(body, _)| body.number) {
        let before: BTreeMap<_, _> = last.sites.iter().zip(stores).collect();
        let changed = || {
            let now = consortium.sites.iter().zip(&answers);
            now.filter(|(site, (store, _))| before.get(site) != Some(&store))
        };
        let left = last.sites.difference(consortium.sites);
        let all: SiteSet = changed().map(|(site, _)| site).chain(left).cloned().collect();
        let refusing = changed().filter(|(_, (_, consents))| !consents);
        let refusing: SiteSet = refusing.map(|(site, _)| site.clone()).collect();
        if all.is_empty() {
            return Ok(FreezeVerdict::Accepted(None));
        } else if !approved {
            return Ok(FreezeVerdict::NeedsApproval { changed: all });
        } else if !refusing.is_empty() {
            return Ok(FreezeVerdict::NeedsConsent { sites: refusing });
        }
    }
    let event = Event::Freeze(answers.iter().map(|&(store, _)| store).collect());
    let body = Body::new(consortium, history.next_number(), event);
    Ok(FreezeVerdict::Accepted(Some(history.commit(body, vec![ByteBuf::new(); answers.len()])?)))
}

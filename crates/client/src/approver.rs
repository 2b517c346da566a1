//! The requests that only an approver may make.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime, UNIX_EPOCH};

use cofit_core::Digest;
use cofit_protocol::analyst::{Request, ScanState};
use cofit_protocol::history::{
    Approval, CheckedScan, HistoryOutcome, HistoryUpdate, RebuildReport, RebuildRequest, Ruling,
};
use cofit_protocol::{Certified, ScanId, Signed, keys};

use crate::{Analyst, Error, ask, fresh_nonce, snapshot, untrusted};

/// How long the sites accept a request for a rebuild. It allows for retries and for clocks that
/// differ, and is far shorter than the time between two rebuilds.
const REBUILD_LIFETIME: Duration = Duration::from_secs(30 * 60);

/// A hold as the sites signed it.
struct SignedHold {
    cause: String,
    checked: Box<CheckedScan>,
}

impl Analyst {
    /// Approves a held scan, and returns the cause of the hold as the sites signed it. Returns
    /// `None` if the scan has been admitted without this approval.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if no approval can release the scan, or if this client's key may
    /// not approve it.
    pub async fn approve(&mut self, id: &ScanId, reason: &str) -> Result<Option<String>, Error> {
        self.approve_shown(id, None, reason).await
    }

    /// Returns the key with which this client signs.
    pub fn public_key(&self) -> String {
        self.identity.public().to_string()
    }

    /// Does what [`Self::approve`] does, provided that any hold that the approver was `shown` still stands.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::approve`] does, and if the scan is now held for another cause or on other data.
    pub async fn approve_shown(
        &mut self,
        id: &ScanId,
        shown: Option<Digest>,
        reason: &str,
    ) -> Result<Option<String>, Error> {
        let snapshot = snapshot(self, id).await?;
        let (scan, status) = (snapshot.request.digest(), snapshot.status);
        let hold = status.hold.unwrap_or_default();
        let approval = Signed::new(Approval { scan, hold, reason: reason.into() }, &self.identity);
        approval.approver_of(&snapshot.request, &self.charter).map_err(Error::Rejected)?;
        match (status.hold, status.state) {
            (Some(_), _) => {}
            (None, ScanState::Complete) => return Ok(None),
            // The status may show an earlier approval that too few sites have stored.
            (None, ScanState::Queued | ScanState::Running) => {
                return self.ask_for_done(Request::Confirm).await.map(|()| None);
            }
            (None, state) => {
                let reason = status.reason.map_or(String::new(), |reason| format!(": {reason}"));
                let problem =
                    format!("scan {id} is {state}, and an approval would not help{reason}");
                return Err(Error::Rejected(problem));
            }
        }
        let present = self.holds_in(hold).await?.remove(&scan);
        let SignedHold { cause, checked } =
            present.ok_or_else(|| untrusted("the sites did not sign this hold"))?;
        let is_same =
            |it: &SignedHold| it.cause == cause && it.checked.fingerprints == checked.fingerprints;
        if let Some(shown) = shown.filter(|&shown| shown != hold)
            && !self.holds_in(shown).await?.get(&scan).is_some_and(is_same)
        {
            return Err(Error::Rejected(format!(
                "the hold of scan {id} or its data have changed since you were shown it; read \
                 `cofit scan status {id}`, and approve again"
            )));
        }
        self.ask_for_done(Request::Approve(id.clone(), approval)).await?;
        Ok(Some(cause))
    }

    /// Approves these holds of a study's scans, and returns the cause of each as the sites signed it.
    /// All are verified first, and then recorded in one commit. One that could expose under ten
    /// people is skipped and gives `None`, unless the approver `names_few_people`.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if this client's key may not approve the scans, and
    /// [`Error::Untrusted`] if one is not part of the study.
    pub async fn approve_study(
        &mut self,
        study: &str,
        holds: &[(ScanId, Digest)],
        reason: &str,
        names_few_people: bool,
    ) -> Result<Vec<Option<String>>, Error> {
        let (mut updates, mut first) = (BTreeMap::new(), None);
        let (mut approvals, mut causes, mut rows) = (Vec::new(), Vec::new(), BTreeSet::new());
        for (id, hold) in holds {
            let request = snapshot(self, id).await?.request;
            let stranger = || untrusted(format!("scan {id} is not part of study {study}"));
            let place = request.body.study().filter(|it| it.name == study).ok_or_else(stranger)?;
            let analyst = request.past_analyst(&self.charter).ok().map(String::from);
            let (known, owner) = first.get_or_insert_with(|| (place.clone(), analyst.clone()));
            if !place.is_beside(known) || analyst != *owner || !rows.insert(place.row) {
                return Err(stranger());
            }
            let approval = Approval { scan: request.digest(), hold: *hold, reason: reason.into() };
            let approval = Signed::new(approval, &self.identity);
            approval.approver_of(&request, &self.charter).map_err(Error::Rejected)?;
            let held = match updates.entry(hold) {
                Entry::Occupied(known) => known.into_mut(),
                Entry::Vacant(place) => place.insert(self.holds_in(*hold).await?),
            };
            let SignedHold { cause, checked } = held
                .remove(&request.digest())
                .ok_or_else(|| untrusted("the sites did not sign this hold"))?;
            let is_covered = names_few_people
                || checked.findings.0.open.iter().all(|it| it.concerns_only_sites());
            causes.push(is_covered.then_some(cause));
            approvals.extend(is_covered.then(|| (id.clone(), approval)));
        }
        self.ask_for_done(Request::ApproveScans(approvals)).await?;
        Ok(causes)
    }

    /// Fetches and verifies an update of the history, and returns each hold in it, by
    /// the digest of the scan's request.
    async fn holds_in(&mut self, update: Digest) -> Result<BTreeMap<Digest, SignedHold>, Error> {
        let bytes = ask!(self, Request::Document(keys::history_update(&update)), Document);
        let certified = Certified::<HistoryUpdate>::from_bytes(&bytes)?;
        let decisions = match certified.verify_published(&self.charter)?.outcome {
            HistoryOutcome::Decided(decisions) if certified.digest() == update => decisions,
            _ => Vec::new(),
        };
        let held = decisions.into_iter().filter_map(|decision| match decision.ruling {
            Ruling::Held(cause, checked) => Some((decision.scan, SignedHold { cause, checked })),
            _ => None,
        });
        Ok(held.collect())
    }

    /// Has the sites accept their changed data, and returns once the held scans are queued again.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Rejected`] if this client's key is not an approver's or if a site declines,
    /// and [`Error::Unavailable`] if no whole privacy group is present.
    pub async fn rebuild_history(&mut self) -> Result<RebuildReport, Error> {
        self.rebuild_history_without(Vec::new()).await
    }

    /// Does what [`Self::rebuild_history`] does, and gives up those of the scans with these ids whose
    /// people a site has lost, or that cannot be carried over from release 0.1.0.
    ///
    /// # Errors
    ///
    /// Fails as [`Self::rebuild_history`] does.
    pub async fn rebuild_history_without(
        &mut self,
        without: Vec<String>,
    ) -> Result<RebuildReport, Error> {
        let now = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default();
        let request = RebuildRequest {
            nonce: fresh_nonce(),
            expires: (now + REBUILD_LIFETIME).as_secs(),
            without,
        };
        Ok(ask!(self, Request::Rebuild(Signed::new(request, &self.identity)), Rebuilt))
    }
}

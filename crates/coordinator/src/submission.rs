//! Checks an analyst's requests for scans, and records them in one commit.

use cofit_ledger::Entry;
use cofit_protocol::analyst::{MAX_SUBMISSIONS, RequestError};
use cofit_protocol::{ScanId, ScanRequest, Signed};

use crate::Coordinator;
use crate::api::{rejected, request_error};
use crate::ledger_view::LedgerEvent;
use crate::request_key::{KeyedRequests, event_key, stem};

/// How often a submission may lose its place in the ledger before the client has to ask again.
const MAX_SUBMISSION_TRIES: usize = 100;

/// The outcome of comparing some requests with the ledger and with each other.
struct Comparison<'a> {
    /// The scan that answers each request, once the `new` ones are recorded.
    ids: Vec<ScanId>,
    new: Vec<(ScanId, &'a Signed<ScanRequest>)>,
    /// The first place that the requests may take. The comparison covers every scan before it.
    place: usize,
}

impl Coordinator {
    /// Returns the scan that answers each of an analyst's `requests`, once all are published.
    pub(crate) async fn submit(
        &self,
        analyst: &str,
        requests: &[Signed<ScanRequest>],
    ) -> Result<Vec<ScanId>, RequestError> {
        if requests.len() > MAX_SUBMISSIONS {
            return Err(rejected(format!("submit at most {MAX_SUBMISSIONS} scans at once")));
        }
        if !requests.iter().all(|request| go_together(&request.body, &requests[0].body)) {
            return Err(rejected("scans of several request keys or studies were sent together"));
        }
        let Comparison { mut ids, new, .. } = self.compare(analyst, requests)?;
        if !new.is_empty() {
            self.check_new(analyst, &new).await?;
            ids = self.record_submissions(analyst, requests).await?;
        }
        let last = ids.iter().map(|id| self.view.scan(id).map(|scan| scan.submitted));
        let last = last.collect::<Option<Vec<_>>>();
        let last = last.ok_or_else(|| RequestError::Unavailable("the ledger was reset".into()))?;
        self.confirm_entry(last.into_iter().max().unwrap_or(0)).await?;
        Ok(ids)
    }

    fn compare<'a>(
        &self,
        analyst: &str,
        requests: &'a [Signed<ScanRequest>],
    ) -> Result<Comparison<'a>, RequestError> {
        let registry = self.view.registry.borrow();
        let related = requests.first().map(|first| registry.with_stem(stem(&first.body)));
        let related = related.unwrap_or_default();
        let mut keyed = KeyedRequests::default();
        for scan in related.iter().filter(|scan| scan.analyst == analyst) {
            keyed.insert(scan.id.clone(), &scan.request.body);
        }
        let mut comparison = Comparison { ids: Vec::new(), new: Vec::new(), place: related.len() };
        for request in requests {
            registry.check_study(analyst, &request.body).map_err(rejected)?;
            let id = keyed.answer(&request.body).map_err(rejected)?.unwrap_or_else(|| request.id());
            if !registry.scans.contains_key(&id) && !comparison.ids.contains(&id) {
                keyed.insert(id.clone(), &request.body);
                comparison.new.push((id.clone(), request));
            }
            comparison.ids.push(id);
        }
        Ok(comparison)
    }

    /// Applies every check of a request's contents. A repeated request only reads, so it is answered whatever the
    /// charter and the freeze have become.
    async fn check_new(
        &self,
        analyst: &str,
        new: &[(ScanId, &Signed<ScanRequest>)],
    ) -> Result<(), RequestError> {
        let charter = self.charter();
        charter.check_policy_is_chosen().map_err(rejected)?;
        for (_, Signed { body: request, .. }) in new {
            charter.check_site_set(&request.sites).map_err(rejected)?;
            request.analysis.check_size().map_err(rejected)?;
            request.labels.check().map_err(rejected)?;
        }
        self.check_room()?;
        self.check_memory_limit(analyst, new.iter().map(|(_, it)| it.size_bytes()).sum())?;
        let newest = self.view.registry.borrow().freeze;
        let newest = self.freezes.usable(newest).await.map_err(request_error)?;
        for (_, Signed { body: request, .. }) in new {
            let freeze = newest.filter(|freeze| freeze.digest == request.freeze);
            let freeze =
                freeze.ok_or_else(|| rejected("there is a newer freeze; submit the scan again"))?;
            if !request.variants.is_within(freeze.variants) {
                return Err(rejected("the scan selects variants that are not in the freeze"));
            }
        }
        Ok(())
    }

    /// Rejects requests that would take the analyst's stored ones over the memory limit. Every
    /// coordinator keeps every submitted request in memory, also after a restart.
    fn check_memory_limit(&self, analyst: &str, size_bytes: usize) -> Result<(), RequestError> {
        let registry = self.view.registry.borrow();
        let own = registry.scans.values().filter(|scan| scan.analyst == analyst);
        let kept: usize = own.map(|scan| scan.size_bytes).sum();
        if kept + size_bytes > self.peer_memory.limit_bytes() {
            return Err(rejected(
                "your requests fill the memory that the coordinator allows one analyst; \
                 ask its operator to raise `peer_memory_mb`",
            ));
        }
        Ok(())
    }

    /// Records those requests whose keys no earlier scan has. Returns the scan that answers each.
    async fn record_submissions(
        &self,
        analyst: &str,
        requests: &[Signed<ScanRequest>],
    ) -> Result<Vec<ScanId>, RequestError> {
        self.record_charter().await.map_err(request_error)?;
        // Only submissions at different coordinators then compete for a place.
        let _turn = self.submitting.lock().await;
        let mut first_untried = 0;
        for _ in 0..MAX_SUBMISSION_TRIES {
            let Comparison { ids, new, place } = self.compare(analyst, requests)?;
            if new.is_empty() {
                return Ok(ids);
            }
            let place = place.max(first_untried);
            self.record_request(entries(&new, place)).await?;
            first_untried = place + 1;
        }
        Err(RequestError::Unavailable(
            "too many scans with similar request keys are being submitted; submit again".into(),
        ))
    }
}

/// Returns whether two requests share their places in the ledger, and their study if they have one.
fn go_together(one: &ScanRequest, other: &ScanRequest) -> bool {
    stem(one) == stem(other)
        && match (one.study(), other.study()) {
            (Some(one), Some(other)) => one.is_beside(&other),
            (one, other) => one.is_none() && other.is_none(),
        }
}

/// Returns the entries of `new` scans. The first claims `place`, and the others depend on it.
fn entries(new: &[(ScanId, &Signed<ScanRequest>)], place: usize) -> Vec<Entry> {
    let first = new.first().map(|&(ref id, request)| {
        let key = event_key(&request.body, place).unwrap_or_else(|| format!("scan/{id}"));
        LedgerEvent::Submitted(request.clone().into()).entry(Some(key))
    });
    let others = new.windows(2).map(|pair| {
        LedgerEvent::SubmittedAfter(pair[0].0.clone(), pair[1].1.clone().into()).entry(None)
    });
    first.into_iter().chain(others).collect()
}

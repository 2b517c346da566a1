//! Fetches a scan's rows and verifies them.
//!
//! The scan's id is derived from its request, which names the freeze by digest. Each plan names the
//! request, and each batch names a plan. The sites sign the freeze, the plans and the batches, so a
//! coordinator cannot alter a row or substitute one from another scan.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::{Digest, Row, SiteSet};
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::{Reply, Request, ScanState, ScanStatus, Snapshot};
use cofit_protocol::{
    Batch, Certified, CharterChain, Cohort, Disagreement, Freeze, FreezeOutline, Heterogeneity,
    Masks, Plan, ScanId, ScanPins, ScanRequest, ScanRows, Signed, keys,
};
use cofit_report::{Provenance, Results, SetAside, SiteSetId};
use rayon::prelude::*;
use serde_bytes::ByteBuf;

use crate::provenance::provenance;
use crate::{Error, ask, untrusted};

/// A way to send requests to a coordinator, either over a link or within the same process.
pub trait CoordinatorApi {
    /// Returns the charter against which signatures are verified.
    fn charter(&self) -> &CharterChain;
    /// Takes in the charter's later editions, as far as they can be trusted.
    ///
    /// # Errors
    ///
    /// Fails as [`CoordinatorApi::ask`] does.
    fn update_charter(&mut self) -> impl Future<Output = Result<(), Error>> + Send {
        async { Ok(()) }
    }
    /// Returns whether the analyst has asked for this scan's results even if a check has failed.
    fn accepts_doubted(&self, _scan: &ScanStatus) -> bool {
        false
    }
    /// Sends a request and returns the reply, which has not been verified.
    ///
    /// # Errors
    ///
    /// Fails if the coordinator is unavailable or rejects the request.
    fn ask(&mut self, request: Request) -> impl Future<Output = Result<Reply, Error>> + Send;
}

/// Sends a request, and then brings the charter up to date if the reply has or names a record that
/// the sites signed. The record may have signatures by any key that the coordinator knew by then.
pub(crate) async fn ask_with_charter(
    source: &mut impl CoordinatorApi,
    request: Request,
) -> Result<Reply, Error> {
    let reply = source.ask(request).await?;
    let is_charter_needed = match reply {
        Reply::Overview(_)
        | Reply::Snapshot(_)
        | Reply::Traits(_)
        | Reply::WithKey(Some(_))
        | Reply::Position(_)
        | Reply::Freezes(_) => true,
        // One of the replies above has named these.
        Reply::Batches(_) | Reply::Document(_) | Reply::Variants(_) => false,
        // No signature in these is verified.
        Reply::Done
        | Reply::Submitted(_)
        | Reply::Status(_)
        | Reply::List(..)
        | Reply::WebLogin(_)
        | Reply::Charter(_)
        | Reply::Rebuilt(_)
        | Reply::Rows(_)
        | Reply::WithKey(None)
        | Reply::UsedKeys(_)
        | Reply::LacksRows(_)
        | Reply::Archive(_)
        | Reply::Retired(_)
        | Reply::ControlNumbers(_)
        | Reply::ControlNumber(_) => false,
    };
    if is_charter_needed {
        source.update_charter().await?;
    }
    Ok(reply)
}

/// Returns which rows `source` may read of a scan.
pub fn readable_rows(source: &impl CoordinatorApi, scan: &ScanStatus) -> ScanRows {
    if source.accepts_doubted(scan) { scan.rows_despite_checks() } else { scan.rows() }
}

/// Fails if a check has found the scan's results to be wrong, unless the analyst has asked for them.
pub(crate) fn require_sound(source: &impl CoordinatorApi, scan: &ScanStatus) -> Result<(), Error> {
    let why = scan.why_doubted().filter(|_| !source.accepts_doubted(scan));
    why.map_or(Ok(()), |why| Err(Error::Doubted(why)))
}

/// The verified variant list of a freeze. Readers of scans on the same freeze can share it.
pub struct FrozenVariants {
    /// The digest that identifies the freeze.
    pub digest: Digest,
    /// The variants, in the order of their indices.
    pub list: Arc<VariantList>,
    facts: FreezeFacts,
}

/// What a freeze says about the rows of its scans.
#[derive(Clone, Default)]
pub(crate) struct FreezeFacts {
    /// The digest of the imputation panel's model, if the freeze has one.
    model: Option<String>,
    set_aside: SetAside,
}

impl FreezeFacts {
    pub(crate) fn of(outline: &FreezeOutline) -> Self {
        Self { model: outline.model.clone(), set_aside: SetAside(outline.set_aside.clone()) }
    }
}

/// Reads and verifies a scan's rows up to a snapshot, and can then continue to a newer one.
pub struct ScanReader {
    snapshot: Snapshot,
    /// For each plan's digest, the sites that sign its batches, its people, and its entry in the
    /// results.
    plans: BTreeMap<Digest, (SiteSet, Cohort, SiteSetId)>,
    /// The model and the data of those plans.
    pins: ScanPins,
    /// The digests of the plans that contradict those, and so must have no rows.
    contradicting: BTreeMap<Digest, Disagreement>,
    /// How many of the snapshot's site sets have had their plans read.
    planned: usize,
    /// The ledger sequence number of the last batch that was read.
    pub(crate) after: u64,
    /// The certified tests of heterogeneity, once they have been read.
    pub(crate) heterogeneity: Option<Vec<u8>>,
    /// Whether the burden masks have been read.
    has_masks: bool,
    /// The variants that those have tested.
    pub(crate) tested_leads: Option<Vec<cofit_core::VariantIndex>>,
}

/// [`Results::new`] or [`Results::paged`].
pub(crate) type NewResults = fn(Arc<VariantList>, Provenance) -> Results;

/// A batch whose signatures and plan have been verified.
pub struct CheckedBatch {
    pub(crate) cohort: SiteSetId,
    /// The batch's sequence number in the ledger.
    pub sequence: u64,
    /// The batch's results, one for each variant.
    pub rows: Vec<Row>,
    pub(crate) extra_cells: cofit_core::ExtraCells,
    pub(crate) may_repeat: bool,
    /// The batch with its signatures, as the ledger stores it.
    pub certified: ByteBuf,
}

/// Fetches a scan's request and status, with the ledger position up to which its rows can be read.
///
/// # Errors
///
/// Returns [`Error::Untrusted`] if the request does not have this id.
pub async fn snapshot(source: &mut impl CoordinatorApi, id: &ScanId) -> Result<Snapshot, Error> {
    let snapshot = *ask!(source, Request::Snapshot(id.clone()), Snapshot);
    if snapshot.request.id() != *id {
        return Err(untrusted("it describes another scan"));
    }
    Ok(snapshot)
}

/// Fetches and verifies the freeze with this digest.
///
/// # Errors
///
/// Returns [`Error::Untrusted`] if its digest or signatures are wrong.
pub async fn freeze(
    source: &mut impl CoordinatorApi,
    digest: Digest,
) -> Result<FreezeOutline, Error> {
    let certified =
        Certified::<Freeze>::from_bytes(&document(source, keys::freeze(&digest)).await?)?;
    if certified.digest() != digest {
        return Err(untrusted("it sent a freeze with another digest"));
    }
    Ok(certified.verify_outline(source.charter())?)
}

/// The largest compressed variant list that is fetched. A limit is needed because a freeze request
/// can name one part any number of times.
const MAX_LIST_BYTES: usize = 2 << 30;

/// Fetches and verifies the variant list of the freeze with this digest.
///
/// # Errors
///
/// Returns [`Error::Untrusted`] if the freeze does not verify, or the list is too large or does not
/// match it.
pub async fn frozen(
    source: &mut impl CoordinatorApi,
    digest: Digest,
) -> Result<FrozenVariants, Error> {
    let outline = freeze(source, digest).await?;
    let list = match stored_list(source, &outline).await {
        Ok(list) => list,
        Err(error) => list_of_another_freeze(source, digest, outline.list).await.ok_or(error)?,
    };
    Ok(FrozenVariants { digest, list: Arc::new(list), facts: FreezeFacts::of(&outline) })
}

/// Fetches the parts that a freeze names, and checks that they are its list.
async fn stored_list(
    source: &mut impl CoordinatorApi,
    outline: &FreezeOutline,
) -> Result<VariantList, Error> {
    let mut bytes = Vec::new();
    for part in &outline.parts {
        bytes.extend(document(source, keys::list_part(part)).await?);
        if bytes.len() > MAX_LIST_BYTES {
            return Err(untrusted("the variant list is larger than any real one"));
        }
    }
    let list = VariantList::from_bytes(&bytes).map_err(untrusted)?;
    if list.digest() != outline.list {
        return Err(untrusted("the variant list is not the freeze's"));
    }
    Ok(list)
}

/// Looks for the list with the digest `wanted` among the freezes other than `tried`. Releases up to
/// 0.2.0 accepted a freeze that named the wrong parts.
async fn list_of_another_freeze(
    source: &mut impl CoordinatorApi,
    tried: Digest,
    wanted: Digest,
) -> Option<VariantList> {
    let Ok(Reply::Freezes(freezes)) = ask_with_charter(source, Request::Freezes).await else {
        return None;
    };
    for other in freezes.into_iter().rev().filter(|other| *other != tried) {
        match freeze(source, other).await {
            Ok(outline) if outline.list == wanted => {
                if let Ok(list) = stored_list(source, &outline).await {
                    return Some(list);
                }
            }
            Err(Error::Unavailable(_)) => return None,
            _ => {}
        }
    }
    None
}

pub(crate) async fn document(
    source: &mut impl CoordinatorApi,
    key: String,
) -> Result<Vec<u8>, Error> {
    Ok(ask!(source, Request::Document(key), Document).into_vec())
}

impl ScanReader {
    /// Creates a reader, and the [`Results`] to add its batches to, which have no rows yet.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if the scan is not on this freeze, or a plan does not verify,
    /// and [`Error::Doubted`] if a check has failed.
    pub async fn open(
        source: &mut impl CoordinatorApi,
        snapshot: Snapshot,
        frozen: &FrozenVariants,
    ) -> Result<(Self, Results), Error> {
        Self::open_with(source, snapshot, frozen, Results::new).await
    }

    pub(crate) async fn open_with(
        source: &mut impl CoordinatorApi,
        snapshot: Snapshot,
        frozen: &FrozenVariants,
        new_results: NewResults,
    ) -> Result<(Self, Results), Error> {
        let request = &snapshot.request.body;
        if request.freeze != frozen.digest || !request.variants.is_within(frozen.list.len()) {
            return Err(untrusted("it describes another scan"));
        }
        let asked = request.variants.clone();
        let (reader, mut results) =
            Self::over(source, snapshot, frozen.list.clone(), &frozen.facts, new_results).await?;
        if asked.count() < u64::from(frozen.list.len()) {
            results.limit_to(asked.iter());
        }
        Ok((reader, results))
    }

    /// Creates a reader, and results in which every variant of `list` is pending.
    pub(crate) async fn over(
        source: &mut impl CoordinatorApi,
        snapshot: Snapshot,
        list: Arc<VariantList>,
        freeze: &FreezeFacts,
        new_results: NewResults,
    ) -> Result<(Self, Results), Error> {
        require_sound(source, &snapshot.status)?;
        let mut results = new_results(list, provenance(source.charter(), &snapshot));
        results.is_unfinished = snapshot.status.state != ScanState::Complete;
        results.name.clone_from(&snapshot.request.body.labels.name);
        let asked = &snapshot.request.body.variants;
        results.set_aside = freeze.set_aside.select(|it| asked.contains(it).then_some(it));
        let model = freeze.model.clone().map(|model| ("panel_model".into(), model));
        results.provenance.fields.extend(model);
        results.has_had_refusals = snapshot.has_had_refusals;
        results.unplanned_sites = Some(snapshot.request.body.sites.clone());
        results.has_earlier_exports = snapshot.request.is_from_earlier_release();
        if snapshot.request.body.analysis.options.info {
            results.keep_info();
        }
        let (plans, pins, contradicting) = Default::default();
        let mut reader = Self {
            snapshot,
            plans,
            pins,
            contradicting,
            planned: 0,
            after: 0,
            heterogeneity: None,
            has_masks: false,
            tested_leads: None,
        };
        reader.read_plans(source, &mut results).await?;
        Ok((reader, results))
    }

    /// Moves to a later snapshot of the same scan. If [`Self::lacks_plans`] is then true, call
    /// [`Self::read_plans`] before reading batches.
    pub fn advance(&mut self, snapshot: Snapshot, results: &mut Results) {
        results.notices.retain(|notice| Some(notice) != self.status().why_unconfirmed());
        self.snapshot = snapshot;
        let state = self.status().state;
        results.is_unfinished = state != ScanState::Complete;
        let field = results.provenance.fields.iter_mut().find(|(name, _)| name == "state");
        field.into_iter().for_each(|(_, value)| *value = state.to_string());
        results.has_had_refusals |= self.snapshot.has_had_refusals;
        results.forget_refusals();
    }

    /// Returns whether the snapshot has plans, tests of heterogeneity or masks that have not been read.
    pub fn lacks_plans(&self) -> bool {
        self.planned < self.snapshot.site_sets.len()
            || self.lacks_heterogeneity()
            || self.lacks_masks()
    }

    fn lacks_masks(&self) -> bool {
        self.request().body.fits_masks()
            && self.status().state == ScanState::Complete
            && !self.has_masks
    }

    fn lacks_heterogeneity(&self) -> bool {
        self.request().body.tests_heterogeneity()
            && self.status().state == ScanState::Complete
            && self.heterogeneity.is_none()
    }

    /// Returns the scan's status as of the snapshot.
    pub fn status(&self) -> &ScanStatus {
        &self.snapshot.status
    }

    pub(crate) fn request(&self) -> &Signed<ScanRequest> {
        &self.snapshot.request
    }

    /// Returns the digest and the people of each plan that has been read.
    pub(crate) fn cohorts(&self) -> impl Iterator<Item = (Digest, Cohort)> {
        self.plans.iter().map(|(plan, (_, cohort, _))| (*plan, cohort.clone()))
    }

    /// Returns whether the snapshot has more published rows than `results`.
    pub fn is_behind(&self, results: &Results) -> bool {
        self.missing_rows(results) > 0
    }

    /// Returns how many of the snapshot's published rows `results` has yet to get.
    pub(crate) fn missing_rows(&self, results: &Results) -> u64 {
        // A complete scan's status counts its variants, and any other's counts its batches' rows.
        let repeats =
            if self.status().state == ScanState::Complete { 0 } else { results.repeats() };
        self.status().published.saturating_sub(results.published() + repeats)
    }

    /// Fetches and verifies the next page of batches. Call it only while [`Self::is_behind`] is
    /// true.
    ///
    /// # Errors
    ///
    /// Returns [`Error::MissingRows`] if there are no more batches, and [`Error::Untrusted`] if one
    /// does not verify.
    ///
    /// # Cancel safety
    ///
    /// The reader advances only when the call succeeds, so a cancelled call can be repeated.
    pub async fn next_batches(
        &mut self,
        source: &mut impl CoordinatorApi,
    ) -> Result<Vec<CheckedBatch>, Error> {
        let (request, after, upto) = (&self.snapshot.request.body, self.after, self.snapshot.upto);
        let page = ask!(
            source,
            Request::Batches { scan: self.snapshot.request.id(), after, upto },
            Batches
        );
        let last = page.last().map(|&(sequence, _)| sequence).filter(|&last| last > after);
        let last = last.ok_or(Error::MissingRows)?;
        let charter = source.charter();
        let check = |(sequence, certified): (u64, ByteBuf)| {
            let batch = Certified::<Batch>::from_bytes(&certified)?.verify_outline(charter)?;
            if let Some(found) = self.contradicting.get(&batch.plan) {
                return Err(untrusted(format!("its rows are of {found}")));
            }
            let plan = self.plans.get(&batch.plan).filter(|(sites, ..)| *sites == batch.sites);
            let &(.., cohort) = plan.ok_or_else(|| untrusted("a batch belongs to another scan"))?;
            if !batch.rows.iter().all(|row| request.variants.contains(row.variant)) {
                return Err(untrusted("a row is of a variant that was not asked for"));
            }
            Ok(CheckedBatch {
                cohort,
                sequence,
                rows: batch.rows,
                extra_cells: batch.extra_cells,
                may_repeat: batch.may_repeat,
                certified,
            })
        };
        let batches = page.into_par_iter().map(check).collect::<Result<_, _>>()?;
        self.after = last;
        Ok(batches)
    }

    /// Adds the notices that the plans lack.
    pub(crate) fn add_notices(&self, results: &mut Results) {
        // The verdicts of quality control come after the plans, and only the status has them.
        let later = self.status().notices.iter().filter(|notice| !results.notices.contains(notice));
        results.notices.extend(later.cloned().collect::<Vec<_>>());
    }

    /// Marks the missing variants of an incomplete scan as refused, and adds the notices that the
    /// plans lack. Call it after the last batch.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if the scan is reported as complete but lacks rows, or if it was tested for
    /// heterogeneity at other variants than its leads.
    pub fn conclude(&self, results: &mut Results) -> Result<(), Error> {
        let request = &self.snapshot.request.body;
        self.add_notices(results);
        match self.status().state {
            ScanState::Incomplete if !request.dry_run => {
                request.variants.iter().for_each(|variant| results.mark_refused(variant));
            }
            ScanState::Complete
                if !request.dry_run && results.published() != request.variants.count() =>
            {
                return Err(untrusted("it calls a scan complete that lacks rows"));
            }
            ScanState::Complete
                if self.tested_leads.as_ref().is_some_and(|it| *it != leads_of(results)) =>
            {
                return Err(untrusted(OTHER_LEADS));
            }
            _ => {}
        }
        Ok(())
    }

    /// Fetches and verifies what [`Self::lacks_plans`] refers to, and adds it to `results`.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if a plan has invalid signatures, belongs to another scan, or
    /// is for a site set that the scan may not run on.
    pub async fn read_plans(
        &mut self,
        source: &mut impl CoordinatorApi,
        results: &mut Results,
    ) -> Result<(), Error> {
        let request = &self.snapshot.request.body;
        while let Some(sites) = self.snapshot.site_sets.get(self.planned) {
            let bytes = document(source, keys::plan(&self.snapshot.request.id(), sites)).await?;
            let certified = Certified::<Plan>::from_bytes(&bytes)?;
            let plan = certified.verify_outline(source.charter())?;
            if plan.scan != self.snapshot.request.digest()
                || !request.may_have_run_on(&plan.sites, source.charter())
            {
                return Err(untrusted("a plan belongs to another scan"));
            }
            if let Some(Err(found)) = plan.pins.map(|pins| self.pins.accept(pins)) {
                self.contradicting.insert(certified.digest(), found);
            } else if let Some(cohort) = plan.cohort {
                note_mixture(&self.pins, results);
                let fields = &mut results.provenance.fields;
                if self.plans.is_empty() {
                    let model = request.analysis.model_name(cohort.family());
                    fields.push(("model".into(), model.into()));
                    fields.push(("definition".into(), certified.definition().to_string()));
                }
                let consenting = &plan.consents.founder_variants;
                let consent = ("founder_variants_allowed_by".into(), consenting.to_string());
                if !consenting.is_empty() && !fields.contains(&consent) {
                    fields.push(consent);
                }
                results.notices.extend(plan.notices);
                results.notices.extend(request.reduction_notice(&plan.sites));
                if plan.sites == request.sites {
                    results.unplanned_sites = None;
                } else {
                    fields.push((
                        "reduced_to".into(),
                        format!("{} of {}", plan.sites, request.sites),
                    ));
                }
                let id =
                    results.add_site_set(cohort.contributing.clone(), cohort.people, cohort.cases);
                self.plans.insert(certified.digest(), (plan.sites, cohort, id));
            }
            self.planned += 1;
        }
        if self.lacks_masks() {
            let (request, mut masks) = (self.request(), BTreeMap::new());
            let (mut part, mut parts) = (0, 1);
            while part < parts {
                let bytes = document(source, keys::masks(&request.id(), part)).await?;
                let record = Certified::<Masks>::from_bytes(&bytes).ok();
                let record = record.and_then(|it| it.verify_published(source.charter()).ok());
                let record = record
                    .filter(|it| {
                        (it.scan, &it.sites, it.part)
                            == (request.digest(), &request.body.sites, part)
                    })
                    .ok_or_else(|| {
                        untrusted("its masks are not those that the sites signed for this scan")
                    })?;
                (part, parts) = (part + 1, record.parts);
                masks.extend(record.into_estimates());
            }
            (results.masks, self.has_masks) = (Some(masks), true);
        }
        if self.lacks_heterogeneity() {
            let bytes = document(source, keys::heterogeneity(&self.request().id())).await?;
            let record = verify_heterogeneity(&bytes, self.request(), source.charter());
            let record = record.ok_or_else(|| untrusted(UNSIGNED_HETEROGENEITY))?;
            results.set_lead_columns(&record.leads, record.cells());
            (self.heterogeneity, self.tested_leads) = (Some(bytes), Some(record.leads));
        }
        Ok(())
    }
}

pub(crate) const UNSIGNED_HETEROGENEITY: &str =
    "its tests of heterogeneity are not those that the sites signed for this scan";

pub(crate) const OTHER_LEADS: &str =
    "its tests of heterogeneity are not at the leads of its loci; submit the scan again";

/// Returns the variants that must have been tested for heterogeneity, given all of a scan's rows.
pub(crate) fn leads_of(results: &Results) -> Vec<cofit_core::VariantIndex> {
    let loci = cofit_report::summary::loci(results, cofit_genotypes::GENOME_WIDE_LOG10P);
    cofit_protocol::OfferedLeads::choose(&loci)
}

/// Returns the tests of heterogeneity in `bytes`, if all the sites of `request` signed them for it.
pub(crate) fn verify_heterogeneity(
    bytes: &[u8],
    request: &Signed<ScanRequest>,
    charter: &CharterChain,
) -> Option<Heterogeneity> {
    let record: Heterogeneity =
        Certified::from_bytes(bytes).ok()?.verify_published(charter).ok()?;
    (record.scan == request.digest() && record.sites == request.body.sites).then_some(record)
}

/// Adds the notice of a scan that an earlier release mixed, once. It is also a field of the
/// description, so that it stays with an export.
pub(crate) fn note_mixture(pins: &ScanPins, results: &mut Results) {
    if let Some(notice) = pins.notice().filter(|_| results.provenance.mixture().is_none()) {
        results.provenance.set_mixture(notice.clone());
        results.notices.push(notice);
    }
}

impl CheckedBatch {
    /// Adds the batch's rows to `results`.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if `results` rejects a row, such as a second one for a variant.
    pub fn add_to(&self, results: &mut Results) -> Result<(), Error> {
        let mut rows = Cow::from(&self.rows);
        if self.may_repeat {
            results.drop_repeats(rows.to_mut());
        }
        results.insert_all(self.cohort, &rows, &self.extra_cells).map_err(untrusted)
    }
}

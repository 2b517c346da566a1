//! Chooses the scans that run now: as many as the memory of their sites holds.
//!
//! A running scan keeps a model at every gateway and worker, and is said to have a *slot*. The scans that
//! run together read the genotypes once. `journal/slots.md` gives the reasons.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use cofit_core::{Analysis, Digest, SiteSet};
use cofit_protocol::room::{MAX_SLOTS, Room};
use cofit_protocol::{OnSiteLoss, ScanId};

use crate::ledger_view::{RegisteredScan, ScanRegistry};
use crate::lock;
use crate::scan::{SiteWait, WaitCause};

/// How many queues may run their first scan without room for it, so that no wide scan stops the others.
const MAX_QUEUES_WITHOUT_ROOM: usize = 8;
/// How many look-ups run without a slot, so that they neither wait for long scans nor displace them.
const MAX_EXTRA_LOOK_UPS: usize = 8;
/// The most scans that have given up their slots because a site declines them, and are still
/// retried.
const MAX_DECLINED_SCANS: usize = 64;
/// The most scans that have given up their slots because they have only deferred variants left.
const MAX_FINISHING_SCANS: usize = 12;

/// What the status of a scan without a slot says, if no fault holds up the scans ahead of it.
pub(crate) const WAITS_FOR_SLOT: &str =
    "the scan waits for its turn, since the scans ahead of it fill the sites' memory";

/// What a coordinator remembers between two choices.
#[derive(Default)]
pub(crate) struct Slots {
    /// The open scans that got no slot.
    left_out: Mutex<BTreeSet<ScanId>>,
    /// What keeps the chosen scans waiting, each with the freeze of its scan.
    waits: Mutex<Vec<(SiteWait, Digest)>>,
    /// How many more columns a plan had than its request, by its categorical covariates. Only the
    /// sites know their levels, and these are much the same for every trait.
    further_columns: Mutex<BTreeMap<Vec<String>, usize>>,
}

impl Slots {
    /// Notes that the plan of a scan with this `analysis` has so many `columns`.
    pub(crate) fn note_plan(&self, analysis: &Analysis, columns: usize) {
        if !analysis.categorical.is_empty() {
            let mut known = lock(&self.further_columns);
            let further = known.entry(analysis.categorical.clone()).or_default();
            *further = columns.saturating_sub(analysis.column_count()).max(*further);
        }
    }

    /// Chooses the scans to run, given the `room` of each site set.
    ///
    /// A scan that a site declines takes no slot: it does no work but to ask again now and then. Nor
    /// does one that is `finishing`. Only its own coordinator knows that, and so starts the next scan.
    pub(crate) fn choose(
        &self,
        registry: &ScanRegistry,
        finishing: &BTreeSet<ScanId>,
        room: impl Fn(&SiteSet) -> Room,
    ) -> Vec<ScanId> {
        let mut open: Vec<_> =
            registry.scans.values().filter(|scan| scan.terminal_status.is_none()).collect();
        let mut left_out = BTreeSet::from_iter(open.iter().map(|scan| &scan.id));
        open.sort_by_key(|scan| (Reverse(scan.priority), scan.submitted));
        let in_use =
            BTreeSet::from_iter(open.iter().map(|it| &it.request.body.analysis.categorical));
        lock(&self.further_columns).retain(|categorical, _| in_use.contains(categorical));

        let is_declined = |scan: &mut &RegisteredScan| scan.is_declined();
        let declined: Vec<_> = open.extract_if(.., is_declined).take(MAX_DECLINED_SCANS).collect();
        let is_finishing = |scan: &mut &RegisteredScan| finishing.contains(&scan.id);
        let finishing: Vec<_> =
            open.extract_if(.., is_finishing).take(MAX_FINISHING_SCANS).collect();
        let mut ranked = in_turn(open);
        let is_look_up = |(_, scan): &mut (usize, &RegisteredScan)| registry.is_look_up(scan);
        let look_ups = ranked.extract_if(.., is_look_up).take(MAX_EXTRA_LOOK_UPS);
        let look_ups = look_ups.map(|(_, scan)| scan).collect();
        let chosen = [look_ups, self.fill(ranked, room), declined, finishing];
        let chosen = Vec::from_iter(chosen.into_iter().flatten().map(|scan| scan.id.clone()));
        for id in &chosen {
            left_out.remove(id);
        }
        *lock(&self.left_out) = left_out.into_iter().cloned().collect();
        chosen
    }

    /// Takes each of the `ranked` scans for which its sites have room beside those taken before it.
    fn fill<'a>(
        &self,
        ranked: Vec<(usize, &'a RegisteredScan)>,
        room: impl Fn(&SiteSet) -> Room,
    ) -> Vec<&'a RegisteredScan> {
        let (mut taken, mut used, mut rooms) = (Vec::new(), 0.0, BTreeMap::new());
        for (rank, scan) in ranked {
            let request = &scan.request.body;
            let room = *rooms.entry(&request.sites).or_insert_with(|| room(&request.sites));
            let needed = if request.dry_run { 0.0 } else { self.needed_by(&request.analysis) };
            let is_exempt = request.dry_run || (rank == 0 && taken.len() < MAX_QUEUES_WITHOUT_ROOM);
            if taken.len() < MAX_SLOTS && (is_exempt || used + needed <= room.models() as f64) {
                used += needed;
                taken.push(scan);
            }
        }
        taken
    }

    fn needed_by(&self, analysis: &Analysis) -> f64 {
        let further = lock(&self.further_columns).get(&analysis.categorical).copied();
        // Each segment's model has only its own offset.
        let offsets = if analysis.has_offsets() { analysis.segments.len() } else { 0 };
        Room::needed_by(analysis, analysis.column_count() - offsets + further.unwrap_or(0))
    }

    /// Returns whether the last choice gave a scan no slot.
    pub(crate) fn is_left_out(&self, scan: &ScanId) -> bool {
        lock(&self.left_out).contains(scan)
    }

    /// Notes what the scans with a slot wait for. Only the longest wait of each site and freeze is kept.
    pub(crate) fn note_waits(&self, mut waits: Vec<(SiteWait, Digest)>) {
        waits.sort_by_key(|(wait, _)| (wait.site.clone(), Reverse(wait.waited)));
        let mut seen = BTreeSet::new();
        waits.retain(|(wait, freeze)| seen.insert((wait.site.clone(), *freeze)));
        *lock(&self.waits) = waits;
    }

    /// Adds to a scan's recorded `waits` those of the scans that it is queued behind, for a slot or
    /// for its turn at admission.
    pub(crate) fn inherit_waits(&self, scan: &RegisteredScan, waits: &mut Vec<SiteWait>) {
        let has_slot = !self.is_left_out(&scan.id);
        // Only a driver renews a scan's waits, so these may name a site that has long been back.
        waits.retain(|wait| has_slot || wait.cause.is_decline());
        for (ahead, freeze) in lock(&self.waits).iter() {
            let mut wait = ahead.clone();
            let shares_admission = scan.awaits_admission() && *freeze == scan.request.body.freeze;
            let is_behind = if wait.cause.is_decline() { shares_admission } else { !has_slot };
            if is_behind
                && scan.request.body.sites.contains(&wait.site)
                && waits.iter().all(|own| own.site != wait.site)
            {
                if let WaitCause::Declined { reason, .. } = &mut wait.cause {
                    reason.push_str(" (said of another scan, which this one is queued behind)");
                }
                waits.push(wait);
            }
        }
    }
}

impl ScanRegistry {
    /// Returns whether a scan is a [look-up](cofit_protocol::ScanRequest::is_look_up). The size of an earlier
    /// freeze is not known here, and is taken to be large.
    pub(crate) fn is_look_up(&self, scan: &RegisteredScan) -> bool {
        let request = &scan.request.body;
        let freeze = self.freeze.as_ref().filter(|freeze| freeze.digest == request.freeze);
        request.is_look_up(freeze.map_or(u32::MAX, |freeze| freeze.variants))
    }
}

/// Orders the `open` scans: the first of each queue, then the second, and so on. Each has that rank.
///
/// Each analyst has separate queues, so that everyone's first scan comes before anyone's second.
/// Scans are also separated by site set, by their policy on site loss and by whether they are dry
/// runs, so that scans which wait for a site do not block scans which need not.
fn in_turn(open: Vec<&RegisteredScan>) -> Vec<(usize, &RegisteredScan)> {
    let mut counts = BTreeMap::new();
    let mut ranked = Vec::from_iter(open.into_iter().map(|scan| {
        let request = &scan.request.body;
        let reduces = request.on_site_loss == OnSiteLoss::Reduce;
        let queue = (&scan.analyst, &request.sites, reduces, request.dry_run);
        (*counts.entry(queue).and_modify(|count| *count += 1).or_insert(0), scan)
    }));
    ranked.sort_by_key(|&(rank, _)| rank);
    ranked
}

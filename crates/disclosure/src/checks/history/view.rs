//! Derives what a site knows of each earlier column from the set of records, and from nothing else.

use std::collections::BTreeMap;

use cofit_core::{Digest, SiteName, SiteSet};

use super::{Body, Edit, EntryRef, Event, History, HistoryEntry};
use crate::checks::column::{Role, ScanDefinition};
use crate::checks::digest::{ColumnDigest, Digests, Pseudonym};
use crate::checks::tested_variants::{Extent, TestedVariants};
use crate::checks::verdict::Voters;

/// The history as one site sees it during a job.
pub(crate) struct View<'a> {
    /// The entries of all records, in an order on which the sites agree.
    pub(crate) entries: Vec<Known<'a>>,
    /// The indices of the entries whose outliers were approved.
    pub(crate) with_approved_outliers: Vec<usize>,
    /// The differences that this site has agreed to.
    pub(crate) consents: Vec<Consent>,
    /// The accepted withdrawals, or `None` if this site has never had a part in a record.
    pub(crate) withdrawals: Option<&'a [Pseudonym]>,
    /// Whether the record that accepted those withdrawals is known to be in the ledger.
    pub(crate) withdrawals_in_ledger: bool,
    /// Whether the site cannot decrypt a part, and has accepted no rebuild since.
    pub(crate) needs_rebuild: bool,
    /// Whether a rebuild has settled which sets of earlier releases are [pinned](Edit::Pinned).
    pub(crate) has_reread_sets: bool,
    /// The secret by which this site blurs its weights.
    pub(crate) blur_secret: Digest,
    /// The number of the last freeze's record in which a site's genotypes changed, or zero.
    pub(crate) genotypes_since: u64,
}

/// A site's consent to the difference between two columns. It names entries rather than digests, so it
/// follows both through rebuilds, unless one of those [voids](Edit::VoidsConsents) it.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Consent {
    /// The entry of the approved scan's column.
    pub(crate) approved: usize,
    /// The entry from which it differs, or `None` for the column of zeros.
    pub(crate) other: Option<usize>,
}

/// One entry of the history, with this site's digests of it.
pub(crate) struct Known<'a> {
    pub(crate) record: Digest,
    pub(crate) index: usize,
    pub(crate) body: &'a Body,
    pub(crate) entry: &'a HistoryEntry,
    /// The name that this site had in the entry's record.
    pub(crate) my_name: &'a SiteName,
    /// The digests at admission, or `None` if they are lost.
    pub(crate) original: Option<Digests>,
    /// The digest from the last accepted rebuild that could compute the column.
    rebuilt: Option<ColumnDigest>,
    /// The digest of the values that the distance check uses, or `None` if a rebuild erased them.
    pub(crate) current: Option<ColumnDigest>,
    /// For a set of people, the digest of those who were scanned, less the withdrawn. Otherwise `current`.
    pub(crate) scanned: Option<ColumnDigest>,
    /// The digest that an approval of the entry covers: the one at admission, or what withdrawals
    /// alone have made of it.
    pub(crate) approved: Option<ColumnDigest>,
    /// The variants that an approval of the entry covers, if this site knows them.
    pub(crate) variants: Option<&'a TestedVariants>,
    /// The variants that the entry's scan tested, if this site knows them.
    pub(crate) extent: Option<&'a Extent>,
    /// Whether this site knows that the entry's scan filled missing dosages with the mean of all sites, even if it had
    /// site intercepts.
    pub(crate) has_pooled_fill: bool,
    /// Whether the current values may differ from those that were scanned by more than withdrawals.
    pub(crate) is_edited: bool,
    /// What the last rebuild found, unless none since release 0.3.0 has examined the column.
    pub(crate) last_edit: Option<Edit>,
    /// Whether this site knows that the entry's record is in the ledger.
    pub(crate) is_in_ledger: bool,
    /// Whether another record has the same number, so that neither was checked against the other.
    is_forked: bool,
}

impl<'a> Known<'a> {
    /// Returns the digests under which a column counts as the same as this one.
    pub(crate) fn versions(&self) -> impl Iterator<Item = ColumnDigest> {
        let zero = (self.last_edit == Some(Edit::Emptied)).then_some(ColumnDigest::ZERO);
        self.original.map(|digests| digests.used).into_iter().chain(self.rebuilt).chain(zero)
    }

    /// Returns the digests by which a consent names this column. If the site has lost them all, one
    /// that stands for the entry itself takes their place, and equals that of no column.
    pub(crate) fn consent_digests(&self) -> impl Iterator<Item = ColumnDigest> {
        self.versions().chain(self.versions().next().is_none().then(|| self.stand_in()))
    }

    /// Returns a digest that stands for the entry itself. No values have it, so they count as lost.
    pub(crate) fn stand_in(&self) -> ColumnDigest {
        let digest = Digest::of("cofit history entry", &self.reference());
        ColumnDigest(std::array::from_fn(|index| digest.0[index]))
    }

    /// Returns the column's scan, or `None` for the column of everyone.
    pub(crate) fn scan(&self) -> Option<&'a ScanDefinition> {
        self.entry.scan.map(|index| &self.body.scans[index])
    }

    /// Returns the sites whose people the column covers.
    pub(crate) fn sites(&self) -> &'a SiteSet {
        self.scan().map_or(&self.body.sites, |scan| &scan.sites)
    }

    /// Returns the votes that a repeat of the column, or a combination with it, may use.
    pub(crate) fn voters(&self) -> Option<&'a Voters> {
        self.entry.standing.voters.as_ref().filter(|_| !self.is_forked || self.entry.scan.is_none())
    }

    pub(crate) fn reference(&self) -> EntryRef {
        EntryRef::In(self.record, self.index)
    }
}

impl<'a> View<'a> {
    pub(crate) fn of(history: &'a History) -> Self {
        let mut records: Vec<_> = history.records.iter().collect();
        records.sort_by_key(|(id, record)| (record.body.number, **id));
        let mut view = Self {
            entries: Vec::new(),
            with_approved_outliers: Vec::new(),
            consents: Vec::new(),
            withdrawals: None,
            withdrawals_in_ledger: false,
            needs_rebuild: false,
            has_reread_sets: false,
            blur_secret: Digest::of("cofit blur of weights", &history.secret),
            genotypes_since: 0,
        };
        let mut genotypes = BTreeMap::new();
        for body in records.iter().map(|(_, opened)| &opened.body) {
            let Event::Freeze(stores) = &body.event else { continue };
            for (site, store) in body.sites.iter().zip(stores) {
                if genotypes.insert(site, store).is_some_and(|before| before != store) {
                    view.genotypes_since = body.number;
                }
            }
        }
        let mut ranges = BTreeMap::new();
        for same_number in records.chunk_by(|a, b| a.1.body.number == b.1.body.number) {
            for &(&record, opened) in same_number {
                let (body, start) = (&opened.body, view.entries.len());
                let is_in_ledger = history.is_in_ledger(record);
                ranges.insert(record, start..start + body.entries.len());
                for (index, entry) in body.entries.iter().enumerate() {
                    // A site that took no part has an empty list, and its columns were zero.
                    let digests = opened.part.as_ref().map(|part| part.digests.get(index).copied());
                    let original =
                        digests.and_then(|digests| digests.unwrap_or(Some(Digests::default())));
                    let (current, is_forked) = (original.map(|d| d.used), same_number.len() > 1);
                    let rebuilt = None;
                    view.entries.push(Known {
                        record,
                        index,
                        body,
                        entry,
                        my_name: &opened.my_name,
                        original,
                        rebuilt,
                        current,
                        approved: current,
                        scanned: current,
                        variants: (opened.part.as_ref())
                            .and_then(|part| part.variants.get(&entry.scan?)),
                        extent: (opened.part.as_ref())
                            .and_then(|part| part.extents.get(entry.scan?)),
                        has_pooled_fill: opened.part.as_ref().is_some_and(|it| !it.fills_by_site),
                        is_edited: false,
                        last_edit: None,
                        is_in_ledger,
                        is_forked,
                    });
                }
            }
        }
        for known in view.entries.iter_mut().filter(|known| known.original.is_none()) {
            known.current = Some(known.stand_in());
            known.scanned = known.current;
        }
        let is_approved = |&index: &usize| view.entries[index].entry.standing.outliers_approved;
        view.with_approved_outliers = (0..view.entries.len()).filter(is_approved).collect();
        let entry = |own_record: Digest, reference| {
            let (record, index) = match reference {
                EntryRef::Zero => return Some(None),
                EntryRef::Here(index) => (own_record, index),
                EntryRef::In(record, index) => (record, index),
            };
            ranges.get(&record)?.clone().nth(index).map(Some)
        };
        for (&id, opened) in records {
            let Some(part) = &opened.part else {
                view.needs_rebuild = true;
                continue;
            };
            view.has_reread_sets |= part.has_reread_sets;
            if let Some(withdrawals) = &part.withdrawals {
                (view.withdrawals, view.needs_rebuild) = (Some(&withdrawals[..]), false);
                view.withdrawals_in_ledger = history.is_in_ledger(id);
            }
            let (mut stays_approved, mut edits) = (part.stays_approved.iter(), part.edits.iter());
            for (record, digests) in &part.recomputed {
                let mut entries = ranges.get(record).cloned().unwrap_or_default();
                for &digest in digests {
                    let stays = stays_approved.next() == Some(&true);
                    let edit = edits.next().copied();
                    let Some(at) = entries.next() else { continue };
                    if edit == Some(Edit::VoidsConsents) {
                        view.consents.retain(|it| it.approved != at && it.other != Some(at));
                    }
                    let known = &mut view.entries[at];
                    known.last_edit = edit;
                    known.is_edited |= matches!(
                        edit,
                        None | Some(Edit::Any | Edit::VoidsConsents | Edit::Reranked)
                    ) && digest != known.current;
                    let accepted = digest.filter(|&it| {
                        edit != Some(Edit::Reranked)
                            && (known.original.is_some() || it != known.stand_in())
                    });
                    (known.rebuilt, known.current) = (accepted.or(known.rebuilt), digest);
                    known.scanned = digest;
                    known.approved = if stays { digest } else { known.approved };
                }
            }
            for &(reference, digest) in &part.scanned {
                entry(id, reference)
                    .flatten()
                    .into_iter()
                    .for_each(|at| view.entries[at].scanned = digest);
            }
            view.consents.extend(part.consents.iter().filter_map(|&(approved, other)| {
                Some(Consent { approved: entry(id, approved)??, other: entry(id, other)? })
            }));
        }
        view
    }

    /// Returns the digests of the columns whose values the site keeps.
    pub(crate) fn stored_digests(&self) -> impl Iterator<Item = ColumnDigest> {
        self.entries.iter().flat_map(|known| [known.current, known.scanned]).flatten()
    }

    /// Returns the index of the entry that says who was analysed in the entry at `index`, if its
    /// record has one.
    pub(crate) fn people_of(&self, index: usize) -> Option<usize> {
        let (entries, own) = (&self.entries, &self.entries[index]);
        let is_of_scan = |&at: &usize| {
            entries[at].record == own.record && entries[at].entry.scan == own.entry.scan
        };
        let mut earlier = (0..=index).rev().take_while(is_of_scan);
        earlier.find(|&at| entries[at].entry.spec.role == Role::Analysed)
    }
}

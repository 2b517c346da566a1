//! The record that a job adds to the history: public entries, and one encrypted part for each site.

use std::collections::BTreeMap;

use chacha20poly1305::aead::AeadInOut;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use cofit_core::format::Stored;
use cofit_core::{Digest, SiteName, SiteSet};
use serde::{Deserialize, Serialize};
use serde_bytes::ByteBuf;

use crate::Consortium;
use crate::checks::column::{ColumnSpec, ScanDefinition};
use crate::checks::digest::{ColumnDigest, Digests, Pseudonym};
use crate::checks::messages::{decode, encode};
use crate::checks::tested_variants::{Extent, TestedVariants};
use crate::checks::verdict::Voters;

const NONCE_BYTES: usize = 24;
const TAG_BYTES: usize = 16;
/// An upper bound on the encoded size of one digest or [`EntryRef`], with its framing.
const MAX_ITEM_BYTES: usize = 40;
/// The number of withdrawals is padded to a multiple of this.
const WITHDRAWAL_STEP: usize = 1024;

/// What one job added to the history. It holds nothing that the coordinator may not see.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryRecord {
    pub(crate) body: Body,
    /// Each site's encrypted [`PrivatePart`], in the order of `body.sites`.
    pub(crate) parts: Vec<ByteBuf>,
}

/// The public contents of a [`HistoryRecord`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Body {
    /// One more than the largest number among the records that the job knew.
    pub(crate) number: u64,
    /// The sites of the job.
    pub(crate) sites: SiteSet,
    /// The charter's privacy groups at the time.
    pub(crate) groups: Vec<SiteSet>,
    pub(crate) event: Event,
    pub(crate) scans: Vec<ScanDefinition>,
    pub(crate) entries: Vec<HistoryEntry>,
}

/// The kind of job that made a record.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Event {
    Admission,
    Rebuild {
        request: Digest,
        accepted: SiteSet,
        without_consent: SiteSet,
        /// Whether every scan that was to be carried over had all of its sites present.
        carried_over: bool,
    },
    /// A freeze was accepted, with this keyed digest of each site's genotypes.
    Freeze(Vec<Digest>),
}

/// The public description of one column in the history.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct HistoryEntry {
    /// The column's scan, as an index into the record's scans, or `None` for the column of everyone.
    pub(crate) scan: Option<usize>,
    pub(crate) spec: ColumnSpec,
    /// For each of the record's groups, at how many sites the column varies or, if it does at
    /// none of them, is not zero. It is one if a single site has nearly all of the column there.
    /// Release 0.2.0 always counted the sites at which it is not zero.
    pub(crate) nonzero: Vec<usize>,
    pub(crate) standing: Standing,
}

/// What an admitted column passes on to its repeats.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Standing {
    /// The votes that it has, or `None` if it skipped the distance check, as a site covariate or
    /// by an approval.
    pub(crate) voters: Option<Voters>,
    /// Whether an approver has accepted its outliers.
    pub(crate) outliers_approved: bool,
}

impl Standing {
    /// Returns whether the column with `spec` was exempted from the distance check by an approval.
    pub(crate) fn has_approved_distance(&self, spec: &ColumnSpec) -> bool {
        self.voters.is_none() && !spec.role.is_local()
    }

    /// Returns the standing of a column that is admitted without votes.
    pub(crate) fn exempt(spec: &ColumnSpec) -> Self {
        Self { voters: (!spec.role.is_local()).then(Voters::default), outliers_approved: false }
    }
}

/// Identifies an entry from within a [`PrivatePart`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum EntryRef {
    /// The column of zeros, which no record holds.
    Zero,
    /// An entry of the record that holds the part.
    Here(usize),
    /// An entry of another record.
    In(Digest, usize),
}

/// What one site keeps to itself about a record.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct PrivatePart {
    /// The digests of each of the record's entries, or `None` where the site could not compute them.
    pub(crate) digests: Vec<Option<Digests>>,
    /// The pairs of columns whose difference at this site the site has agreed to.
    pub(crate) consents: Vec<(EntryRef, EntryRef)>,
    /// The recomputed digests of each earlier record's entries, if the site accepted a rebuild.
    pub(crate) recomputed: Vec<(Digest, Vec<Option<ColumnDigest>>)>,
    /// The withdrawals that are accepted from now on, if this record changes them.
    pub(crate) withdrawals: Option<Vec<Pseudonym>>,
    /// For each digest of `recomputed` in turn, whether an approval of its entry extends to it. Release
    /// 0.2.0 wrote no such list, and the zeros that pad its parts are read as an empty one.
    pub(crate) stays_approved: Vec<bool>,
    /// The variants of those of the record's scans that were themselves approved, by the scan's index.
    /// They are the same at every site. Release 0.2.0 wrote none, so its approvals cover no other scan.
    pub(crate) variants: BTreeMap<usize, TestedVariants>,
    /// The extent of each of the record's scans. Releases up to 0.3.0 wrote none, and nor does a rebuild.
    pub(crate) extents: Vec<Extent>,
    /// For each digest of `recomputed` in turn, how its column was edited. Releases up to 0.3.0 wrote none.
    pub(crate) edits: Vec<Edit>,
    /// Whether this is a rebuild since release 0.3.0, after which the site had no change left to accept.
    pub(crate) has_reread_sets: bool,
    /// The digest of each set of people as it was scanned, less the withdrawn, if the site accepted a rebuild.
    pub(crate) scanned: Vec<(EntryRef, Option<ColumnDigest>)>,
    /// Whether the record's scans with site intercepts fill a missing dosage with its own site's mean. Releases up
    /// to 0.4.0 took the mean of all sites.
    pub(crate) fills_by_site: bool,
}

/// How a column has changed between two rebuilds, apart from withdrawals.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(crate) enum Edit {
    None,
    /// It has changed, or the site cannot tell.
    Any,
    /// It now differs in only a few people from a column to whose difference the site had consented.
    VoidsConsents,
    /// The files now give it for nobody, as when a column has been renamed. The digest is that of its
    /// earlier values, and a column of zeros counts as the same too.
    Emptied,
    /// An earlier release recorded this set of people, and this one finds a few others in the files. The
    /// cause may be the upgrade rather than an edit, so the set keeps its people from now on.
    Pinned,
    /// The same for a column of ranks, whose ties this release finds in another way. Its values follow the
    /// files, since the earlier ones may not have been stored, but they never count as those that were scanned.
    Reranked,
}

impl Stored for HistoryRecord {
    const NAME: &'static str = "a record of the history of scans";
    const FORMAT: u8 = 1;
}

impl HistoryRecord {
    /// Returns the hash that identifies the record.
    pub fn id(&self) -> Digest {
        Digest::of("cofit history record", self)
    }

    /// Returns the sites that made the record, all of which must sign it.
    pub fn sites(&self) -> &SiteSet {
        &self.body.sites
    }

    /// Returns whether every index and length in the record is in range.
    pub(super) fn is_well_formed(&self) -> bool {
        let Body { sites, groups, scans, entries, .. } = &self.body;
        let fits = |entry: &HistoryEntry| {
            entry.nonzero.len() == groups.len() && entry.scan.is_none_or(|scan| scan < scans.len())
        };
        self.parts.len() == sites.len() && entries.iter().all(fits)
    }
}

impl Body {
    /// Starts the body of a job's record, with no entries.
    pub(crate) fn new(consortium: &Consortium, number: u64, event: Event) -> Self {
        let (sites, groups) = (consortium.sites.clone(), consortium.groups.to_vec());
        Self { number, sites, groups, event, scans: Vec::new(), entries: Vec::new() }
    }
}

impl PrivatePart {
    /// Encrypts the part with XChaCha20-Poly1305, bound to the site and the record's body.
    ///
    /// The length shows neither which digests changed nor what the site consented to, since room is
    /// always left for `max_consents`. The nonce is a keyed hash of the message (a synthetic IV), so
    /// that it never repeats after a disk is restored.
    pub(crate) fn seal(
        &self,
        secret: &[u8; 32],
        site: &SiteName,
        body: &Body,
        max_consents: usize,
    ) -> ByteBuf {
        let recomputed: usize = self.recomputed.iter().map(|(_, digests)| 2 + digests.len()).sum();
        let withdrawals = self.withdrawals.as_ref().map_or(0, |people| people.len() + 1);
        let mut text = encode(self);
        let padded = MAX_ITEM_BYTES
            * (1 + self.digests.len() + 2 * (max_consents + self.scanned.len()))
            + MAX_ITEM_BYTES / 2 * recomputed
            + self.variants.iter().map(|variants| encode(&variants).len()).sum::<usize>()
            + encode(&self.extents).len()
            + size_of::<Pseudonym>() * withdrawals.next_multiple_of(WITHDRAWAL_STEP);
        text.resize(padded.max(text.len()), 0);
        let (cipher, context) = cipher(secret, site, body);
        let nonce =
            Digest::of("cofit history nonce", &(secret, context, blake3::hash(&text).as_bytes()));
        let nonce: [u8; NONCE_BYTES] = std::array::from_fn(|index| nonce.0[index]);
        let tag = cipher
            .encrypt_inout_detached(&nonce.into(), &context.0, (&mut text[..]).into())
            .expect("a part is far below the cipher's limit of 256 GB");
        ByteBuf::from([&nonce[..], &text, &tag].concat())
    }

    /// Decrypts a part, or returns `None` if it was sealed under another key.
    pub(super) fn open(
        sealed: &[u8],
        secret: &[u8; 32],
        site: &SiteName,
        body: &Body,
    ) -> Option<Self> {
        let (&nonce, rest) = sealed.split_first_chunk::<NONCE_BYTES>()?;
        let (text, &tag) = rest.split_last_chunk::<TAG_BYTES>()?;
        let ((cipher, context), mut text) = (cipher(secret, site, body), text.to_vec());
        cipher
            .decrypt_inout_detached(&nonce.into(), &context.0, (&mut text[..]).into(), &tag.into())
            .ok()?;
        decode(&text)
    }
}

fn cipher(secret: &[u8; 32], site: &SiteName, body: &Body) -> (XChaCha20Poly1305, Digest) {
    let key = blake3::derive_key("cofit history part", secret);
    (XChaCha20Poly1305::new(&key.into()), Digest::of("cofit history context", &(site, body)))
}

#[cfg(test)]
mod tests {
    use cofit_core::DisclosureThresholds;

    use super::*;

    #[test]
    fn a_sealed_part_opens_only_in_its_own_place_and_its_length_hides_its_contents() {
        let (me, rules, sites) =
            (&"a".into(), &DisclosureThresholds::default(), &SiteSet::default());
        let body = |number| {
            Body::new(&Consortium { rules, groups: &[], sites, me }, number, Event::Admission)
        };
        let far = EntryRef::In(Digest([255; 32]), u32::MAX as usize);
        let part = |full: bool| PrivatePart {
            digests: vec![full.then(Digests::default); 300],
            consents: vec![(far, far); if full { 200 } else { 0 }],
            recomputed: vec![(Digest::default(), vec![full.then(ColumnDigest::default); 200]); 200],
            withdrawals: Some(vec![[1; 8]; if full { 1000 } else { 0 }]),
            stays_approved: vec![true; if full { 200 * 200 } else { 0 }],
            variants: [(0, TestedVariants::new(Digest::default(), (0..9000).step_by(2)))].into(),
            extents: vec![TestedVariants::new(Digest::default(), 0..9000).extent(); 300],
            has_reread_sets: full,
            fills_by_site: full,
            scanned: vec![(far, full.then(ColumnDigest::default)); 200],
            edits: vec![Edit::Any; if full { 200 * 200 } else { 0 }],
        };
        let [empty, full] = [false, true].map(|full| part(full).seal(&[1; 32], me, &body(1), 200));
        assert_eq!(empty.len(), full.len());
        assert_eq!(PrivatePart::open(&full, &[1; 32], me, &body(1)).unwrap().consents.len(), 200);
        assert!(PrivatePart::open(&full, &[2; 32], me, &body(1)).is_none());
        assert!(PrivatePart::open(&full, &[1; 32], &"b".into(), &body(1)).is_none());
        assert!(PrivatePart::open(&full, &[1; 32], me, &body(2)).is_none());
    }
}

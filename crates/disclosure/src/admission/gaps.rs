//! Missing calls.
//!
//! A trait that was measured in one genotyping batch, and a variant that failed in that batch, can
//! leave two scans one *called* person apart. Who has a call differs from variant to variant, so
//! this cannot be settled at admission. Instead the plan lists how far apart the scans are, and the
//! few variants with enough missing calls to close such a distance face rule 1 before the gate.

use std::collections::BTreeMap;
use std::io;
use std::path::PathBuf;
use std::sync::{Arc, Mutex, Weak};

use cofit_core::{Columns, Digest, SecureSum, SiteName, SiteSet, VariantIndex};
use serde::{Deserialize, Serialize};

use super::inquiry::{Case, Inquiry};
use super::limits::Limits;
use super::{Admission, Withheld};
use crate::bits::Bits;
use crate::history::{Rebuild, Record, Snapshot, fingerprint};
use crate::tally::tally;
use crate::{Consortium, Refusal, VariantEligibility};

/// An earlier scan, or everyone, that missing calls could bring close to this scan.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Neighbour {
    /// A variant with fewer uncalled people than this leaves the two far enough apart.
    margin: u64,
    /// `None` is everyone.
    earlier: Option<Earlier>,
    /// What it kept closed, if it ran on fewer sites under this census.
    reduced: Option<Withheld>,
}

impl Neighbour {
    /// What a scan never opened cannot be subtracted from anything.
    fn may_have_opened(&self, census: &VariantEligibility, variant: VariantIndex) -> bool {
        let opens = |kept: &Withheld| census.reducible(variant) && !kept.includes(census, variant);
        self.reduced.as_ref().is_none_or(opens)
    }
}

/// Enough of a record to find its people again, so that a plan outlasts every archive.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
struct Earlier {
    id: Digest,
    sites: SiteSet,
    fingerprints: Vec<Digest>,
    recipe: Vec<u8>,
}

impl From<&Record> for Earlier {
    fn from(record: &Record) -> Self {
        let Record { id, sites, fingerprints, recipe, .. } = record.clone();
        Self { id, sites, fingerprints, recipe }
    }
}

/// The new scan's neighbours, nearest first.
pub(super) async fn find_neighbours(
    inquiry: &mut Inquiry<'_>,
    census: &VariantEligibility,
    sum: &mut impl SecureSum,
) -> Result<Vec<Neighbour>, Refusal> {
    let (most_uncalled, limits) = (census.most_uncalled(), inquiry.limits.narrowed());
    if most_uncalled == 0 {
        return Ok(Vec::new());
    }
    let cases = inquiry.pairs();
    // Four leading bits are precise enough, so no more are opened.
    let rounded = |people: u64| people & !0 << (60 - people.leading_zeros().min(60));
    let mine = cases.iter().map(|case| rounded(inquiry.difference(case))).collect();
    let totals = inquiry.count(mine, u32::MAX.into(), sum).await?;
    let (everyone, digest) = (inquiry.consortium.all_sites(), inquiry.record.census);
    let neighbour = |(case, people): (&Case, u64)| Neighbour {
        margin: (people + 1).saturating_sub(limits.people).max(1),
        earlier: if let Case::With(record) = case { Some((&**record).into()) } else { None },
        reduced: match case {
            Case::With(record) if record.sites != everyone && record.census == digest => {
                Some(record.withheld.clone())
            }
            _ => None,
        },
    };
    let apart = cases.iter().zip(totals).filter(|&(_, people)| people > 0);
    let mut neighbours: Vec<_> =
        apart.map(neighbour).filter(|n| n.margin <= most_uncalled).collect();
    neighbours.sort_by_key(|neighbour| neighbour.margin);
    Ok(neighbours)
}

impl Admission {
    /// Whether the variant must pass [`Watch::too_narrow`] before it goes to the gate.
    pub fn has_wide_gaps(&self, census: &VariantEligibility, variant: VariantIndex) -> bool {
        self.neighbours_within(census, variant) > 0
    }

    fn neighbours_within(&self, census: &VariantEligibility, variant: VariantIndex) -> usize {
        self.neighbours.partition_point(|neighbour| neighbour.margin <= census.uncalled(variant))
    }
}

/// Reads who was in earlier scans, without waiting for an admission that is under way.
pub struct Lookout {
    archive: PathBuf,
    secret: Digest,
    /// Scans that run together have mostly the same neighbours.
    shared: Mutex<BTreeMap<Digest, Weak<Bits>>>,
}

/// This site's people in one scan and in each of its neighbours.
pub struct Watch {
    places: Vec<u32>,
    analysed: Bits,
    neighbours: Vec<Arc<Bits>>,
}

/// Who lacks a call at one variant: bit `i % 64` of word `i / 64` for the store's person `i`.
pub type Uncalled = Vec<u64>;

impl Lookout {
    pub fn new(archive: PathBuf, secret: Digest) -> Self {
        Self { archive, secret, shared: Mutex::default() }
    }

    /// Takes no rounds, so a restarted site can go on with a signed plan. What its archive has
    /// lost comes from `rebuild`, and the archive itself is mended at the next admission.
    pub fn watch(
        &self,
        me: &SiteName,
        admission: &Admission,
        people: &[String],
        analysed: &[bool],
        rebuild: Rebuild,
    ) -> io::Result<Watch> {
        let snapshot = Snapshot::open(&self.archive);
        let enrolled = snapshot.places(people).ok();
        let has_roster = enrolled.is_some();
        let places = enrolled.unwrap_or_else(|| (0..people.len() as u32).collect());
        let placed = |flags: &[bool]| -> Bits {
            places.iter().zip(flags).filter(|(_, is)| **is).map(|(&at, _)| at).collect()
        };
        let load = |neighbour: &Neighbour| -> io::Result<Arc<Bits>> {
            let Some(earlier) = &neighbour.earlier else {
                return Ok(Arc::new(places.iter().copied().collect()));
            };
            let Some(site_index) = earlier.sites.index_of(me) else { return Ok(Arc::default()) };
            let archived = match has_roster {
                true => self.archived(&snapshot, earlier.id),
                false => Err(io::Error::other("its roster is lost")),
            };
            archived.or_else(|error| {
                let is_same = |columns: &Columns| {
                    earlier.fingerprints.get(site_index)
                        == Some(&fingerprint(self.secret, people, columns))
                };
                let columns = rebuild(&earlier.recipe).filter(is_same).ok_or(error)?;
                Ok(Arc::new(placed(&columns.analysed)))
            })
        };
        let neighbours = admission.neighbours.iter().map(load).collect::<io::Result<_>>()?;
        Ok(Watch { analysed: placed(analysed), places, neighbours })
    }

    fn archived(&self, snapshot: &Snapshot, id: Digest) -> io::Result<Arc<Bits>> {
        let mut shared = self.shared.lock().expect("no reader panicked");
        if let Some(people) = shared.get(&id).and_then(Weak::upgrade) {
            return Ok(people);
        }
        let people = Arc::new(snapshot.analysed(id)?);
        shared.insert(id, Arc::downgrade(&people));
        Ok(people)
    }
}

impl Watch {
    /// Those of `variants` at which this scan and a neighbour differ by too few called people.
    /// They are withheld. `admission` is the one that this watch was made for.
    pub async fn too_narrow(
        &self,
        consortium: &Consortium<'_>,
        admission: &Admission,
        census: &VariantEligibility,
        variants: Vec<(VariantIndex, Uncalled)>,
        sum: &mut impl SecureSum,
    ) -> Vec<VariantIndex> {
        let limits = Limits::of(consortium).narrowed();
        let (mut asked, mut mine) = (Vec::new(), Vec::new());
        for (variant, uncalled) in variants {
            let rows = Bits::from_words(uncalled).to_vec();
            let uncalled =
                rows.iter().filter_map(|&row| self.places.get(row as usize).copied()).collect();
            let near = &admission.neighbours[..admission.neighbours_within(census, variant)];
            let near = near.iter().zip(&self.neighbours);
            for (_, neighbour) in near.filter(|(one, _)| one.may_have_opened(census, variant)) {
                mine.extend(
                    limits.counted(self.analysed.differences_outside(neighbour, &uncalled)),
                );
                asked.push(variant);
            }
        }
        let totals = tally(&mine, limits.people.max(1) * sum.site_count() as u64, sum).await;
        let mut totals = totals.as_chunks().0.iter();
        asked.retain(|_| totals.next().is_some_and(|&counts| !limits.allows_difference(counts)));
        asked.dedup();
        asked
    }
}

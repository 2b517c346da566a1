//! One site's state while a scan is being examined.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use cofit_core::{Digest, SecureSum, SiteSet};

use super::columns::{self, Scan};
use super::limits::Limits;
use crate::geometry::{Moments, Span};
use crate::history::{History, Part, Rebuild, Record, fingerprint};
use crate::tally::tally;
use crate::{Against, Consortium, Refusal};

/// A set of columns to examine. Every site makes the same list of these.
#[derive(Clone)]
pub(super) enum Case {
    Alone,
    AloneWithoutOutcome,
    Everyone,
    /// With those who would be analysed if nobody lacked the outcome.
    Complete,
    With(Arc<Record>),
    /// Everyone, these scans and the new one: who is analysed, and their outcomes.
    Combined(Vec<Arc<Record>>),
}

impl Case {
    pub fn against(&self) -> Against {
        match self {
            Self::Alone | Self::AloneWithoutOutcome => Against::Nothing,
            Self::Everyone => Against::Everyone,
            Self::Complete => Against::CompleteTrait,
            Self::With(record) => record.name.clone().map_or(Against::EarlierFreeze, Against::Scan),
            Self::Combined(all) => {
                Against::Scans(all.iter().flat_map(|r| r.name.clone()).collect())
            }
        }
    }

    fn records(&self) -> &[Arc<Record>] {
        match self {
            Self::With(record) => std::slice::from_ref(record),
            Self::Combined(records) => records,
            _ => &[],
        }
    }

    fn id(&self) -> (u8, Vec<Digest>) {
        match self {
            Self::Alone => (0, Vec::new()),
            Self::AloneWithoutOutcome => (1, Vec::new()),
            Self::Everyone => (2, Vec::new()),
            Self::With(record) => (3, vec![record.id]),
            Self::Combined(records) => (4, records.iter().map(|record| record.id).collect()),
            Self::Complete => (5, Vec::new()),
        }
    }
}

pub(super) struct Inquiry<'a> {
    pub consortium: &'a Consortium<'a>,
    pub limits: Limits,
    pub history: &'a mut History,
    pub people: &'a [String],
    pub places: Vec<u32>,
    pub rebuild: Rebuild<'a>,
    /// The new scan's record, filled in as the rounds go.
    pub record: Record,
    pub part: Part,
    pub everyone: Part,
    /// The people of [`Case::Complete`].
    pub eligible: Part,
    /// Of the new scan alone, over the columns that it uses.
    pub moments: Option<Arc<Moments>>,
    /// What [`Self::difference`] has found, by record.
    pub differences: BTreeMap<Digest, u64>,
    /// Each site index's keyed digest of its people.
    pub frozen: Vec<Digest>,
    /// A site whose disk fails must still keep step, until the next verdict tells the others.
    pub fault: Option<io::Error>,
}

impl Inquiry<'_> {
    pub fn note_fault<T>(&mut self, result: io::Result<T>) -> Option<T> {
        result.map_err(|error| self.fault = Some(error)).ok()
    }

    /// The records that share a site with this sum, oldest first. The current freeze is left out,
    /// since it is [`Case::Everyone`].
    pub fn earlier(&self) -> Vec<Arc<Record>> {
        let mut records = self.history.records();
        let is_current = |freeze: &Record| {
            let then = |site| {
                freeze.sites.index_of(site).map(|site_index| &freeze.fingerprints[site_index])
            };
            self.consortium.sites.iter().map(then).eq(self.frozen.iter().map(Some))
        };
        records.retain(|record| !record.sites.is_disjoint(self.consortium.sites));
        records.retain(|record| record.name.is_some() || !is_current(record));
        records
    }

    /// Everyone, then each earlier scan, the latest first.
    pub fn pairs(&self) -> Vec<Case> {
        let earlier = self.earlier().into_iter().rev().map(Case::With);
        std::iter::once(Case::Everyone).chain(earlier).collect()
    }

    /// Whether the case is a pair whose earlier scan an absent group veils.
    pub fn has_veil(&self, case: &Case) -> bool {
        matches!(case, Case::With(earlier) if super::exposure::is_veiled(self.consortium, earlier))
    }

    /// Adds counts of up to `most` each, unless some site has had a fault.
    pub async fn count(
        &mut self,
        mut mine: Vec<u64>,
        most: u64,
        sum: &mut impl SecureSum,
    ) -> Result<Vec<u64>, Refusal> {
        mine.push(self.fault.is_some().into());
        let mut totals = tally(&mine, most.max(1) * sum.site_count() as u64, sum).await;
        if totals.pop() != Some(0) {
            agree(self.consortium, self.fault.take(), sum).await?;
        }
        Ok(totals)
    }

    /// How many people here are in one of the case's two scans, and not in the other.
    pub fn difference(&mut self, case: &Case) -> u64 {
        let record = match case {
            Case::Everyone => return self.part.analysed.xor(&self.everyone.analysed).count(),
            Case::Complete => return self.part.analysed.xor(&self.eligible.analysed).count(),
            Case::With(record) if record.sites.contains(self.consortium.me) => record,
            _ => return self.part.analysed.count(),
        };
        if !self.differences.contains_key(&record.id) {
            let other =
                self.history.analysed(record).unwrap_or_else(|_| self.load(record).analysed);
            self.differences.insert(record.id, self.part.analysed.xor(&other).count());
        }
        self.differences[&record.id]
    }

    /// How many columns the case has.
    pub fn width(&self, case: &Case) -> usize {
        let width = |record: &Record| 1 + record.columns.iter().filter(|c| c.used).count();
        match case {
            _ if !self.limits.weighs_columns() => 0,
            Case::With(record) => width(&self.record) + width(record),
            Case::Combined(records) => 3 + 2 * records.len(),
            _ => width(&self.record) + 1,
        }
    }

    /// Mends the archive if it must.
    pub fn span(&mut self, case: &Case) -> Span {
        self.span_if_intact(case).unwrap_or_else(|| {
            let parts: Vec<Part> = case.records().iter().map(|record| self.load(record)).collect();
            self.span_of(case, &parts)
        })
    }

    pub fn span_if_intact(&self, case: &Case) -> Option<Span> {
        if !self.limits.weighs_columns() {
            return Some(Span::default());
        }
        let load = |record: &Arc<Record>| match record.sites.contains(self.consortium.me) {
            true => self.history.load(record).ok(),
            false => Some(Part::empty(record.columns.len())),
        };
        Some(self.span_of(case, &case.records().iter().map(load).collect::<Option<Vec<_>>>()?))
    }

    fn span_of(&self, case: &Case, parts: &[Part]) -> Span {
        let earlier: Vec<_> =
            case.records().iter().zip(parts).map(|(record, part)| Scan { record, part }).collect();
        let new = Scan { record: &self.record, part: &self.part };
        let everyone = Scan { record: &Record::default(), part: &self.everyone };
        let used = self.record.columns.iter().filter(|column| column.used).count();
        match case {
            Case::Alone => columns::alone(new, used, self.moments.clone()),
            Case::AloneWithoutOutcome => columns::alone(new, used - 1, self.moments.clone()),
            Case::Everyone => columns::pair(new, everyone, self.moments.clone()),
            Case::Complete => {
                columns::pair(new, Scan { part: &self.eligible, ..everyone }, self.moments.clone())
            }
            Case::With(_) => columns::pair(new, earlier[0], self.moments.clone()),
            Case::Combined(_) => {
                columns::combination(&[&[everyone], &earlier[..], &[new]].concat())
            }
        }
    }

    /// This site's rows of an earlier scan.
    pub fn load(&mut self, record: &Record) -> Part {
        let Some(site_index) = record.sites.index_of(self.consortium.me) else {
            return Part::empty(record.columns.len());
        };
        let part = self.history.load(record).or_else(|error| {
            let part = self.make_again(record, site_index).ok_or(error)?;
            self.history.store(record, &part).map(|()| part)
        });
        self.note_fault(part).unwrap_or_else(|| Part::empty(record.columns.len()))
    }

    fn make_again(&mut self, record: &Record, site_index: usize) -> Option<Part> {
        let secret = self.history.secret();
        if record.name.is_none() {
            let same =
                super::freeze_fingerprint(secret, self.people) == record.fingerprints[site_index];
            return same.then(|| self.everyone.clone());
        }
        let columns = (self.rebuild)(&record.recipe)?;
        let same = fingerprint(secret, self.people, &columns) == record.fingerprints[site_index]
            && columns.covariates.len() + 1 == record.columns.len()
            && columns.analysed.len() == self.places.len();
        same.then(|| self.history.part(record, &columns, &self.places))
    }

    /// The seed of the noise for one question about one case.
    pub fn seed(&self, case: &Case, question: &str, about: usize) -> Digest {
        let secret = self.history.secret();
        Digest::of("cofit blur", &(secret, self.record.id, case.id(), question, about))
    }
}

/// Returns once no site has a fault, which also shows that all have come this far.
pub(crate) async fn agree(
    consortium: &Consortium<'_>,
    fault: Option<io::Error>,
    sum: &mut impl SecureSum,
) -> Result<(), Refusal> {
    let mut mine = vec![0; sum.site_count()];
    if let Some(error) = fault {
        tracing::error!("cannot use the history of scans: {error}");
        mine[sum.site_index()] = 1;
    }
    let faults = sum.sum_i64(mine).await;
    let sites = consortium.sites.iter().zip(faults).filter(|(_, fault)| *fault != 0);
    let sites: SiteSet = sites.map(|(site, _)| site.clone()).collect();
    if sites.is_empty() { Ok(()) } else { Err(Refusal::Archive { sites }) }
}

use std::sync::Arc;

use cofit_core::{CallStats, Estimate, Method, Outcome, Row, SiteSet, VariantIndex};
use cofit_genotypes::VariantList;

use crate::Provenance;

/// What a scan has published so far, by variant, in 40 bytes each.
pub struct Results {
    pub list: Arc<VariantList>,
    pub provenance: Provenance,
    /// Whether an export, however old, can have `REFUSED` rows. Nobody signs those, so this is what
    /// keeps one from standing in for an unwelcome result.
    pub has_had_refusals: bool,
    cohorts: Vec<SiteSetInfo>,
    slots: Vec<Slot>,
    /// Each variant's imputation quality or NaN, if the scan asked for them.
    infos: Option<Vec<f64>>,
    published: u64,
    refused: u64,
}

/// The people behind a row: its `SITES` and `N`.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteSetInfo {
    pub sites: SiteSet,
    pub people: u32,
    /// `sites`, comma-separated.
    pub label: String,
    /// How many rows were published on it.
    pub rows: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SiteSetId(u16);

/// Where a variant stands in a scan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum VariantStatus<'a> {
    /// Outside the scan's regions or list of variants.
    Unasked,
    Pending,
    Refused,
    Published(&'a SiteSetInfo, Outcome),
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("variant number {0} is published twice, or is not in the scan; the ledger is damaged")]
pub struct Duplicate(pub VariantIndex);

#[derive(Clone, Copy, Default)]
struct Slot {
    beta: f64,
    se: f64,
    log10p: f64,
    alt_frequency: f64,
    called: u32,
    cohort: SiteSetId,
    state: State,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum State {
    #[default]
    Pending,
    Unasked,
    Refused,
    Withheld,
    Collinear,
    NoConvergence,
    Fitted(Method),
}

impl Results {
    pub fn new(list: Arc<VariantList>, provenance: Provenance) -> Self {
        let slots = vec![Slot::default(); list.len() as usize];
        Self {
            list,
            provenance,
            has_had_refusals: false,
            cohorts: Vec::new(),
            slots,
            infos: None,
            published: 0,
            refused: 0,
        }
    }

    /// For a scan of part of the list: the other variants are then not waiting for a result.
    pub fn limit_to(&mut self, asked: impl IntoIterator<Item = VariantIndex>) {
        for slot in self.slots.iter_mut().filter(|slot| slot.state == State::Pending) {
            slot.state = State::Unasked;
        }
        for variant in asked {
            let slot = self.slots.get_mut(variant as usize);
            if let Some(slot) = slot.filter(|slot| slot.state == State::Unasked) {
                slot.state = State::Pending;
            }
        }
    }

    /// Gives the exports an `INFO` column. Call it before inserting any row.
    pub fn keep_info(&mut self) {
        self.infos = Some(vec![f64::NAN; self.slots.len()]);
    }

    pub(crate) fn has_info(&self) -> bool {
        self.infos.is_some()
    }

    /// Adding the same cohort again gives the same id.
    pub fn add_site_set(&mut self, sites: SiteSet, people: u32) -> SiteSetId {
        let known = self.cohorts.iter().position(|c| c.sites == sites && c.people == people);
        let index = known.unwrap_or_else(|| {
            self.cohorts.push(SiteSetInfo { label: sites.to_string(), sites, people, rows: 0 });
            self.cohorts.len() - 1
        });
        SiteSetId(index.try_into().expect("a scan is admitted on few site sets"))
    }

    /// A published row takes the place of a refusal.
    pub fn insert(&mut self, cohort: SiteSetId, row: Row) -> Result<(), Duplicate> {
        let slot = self.slots.get_mut(row.variant as usize).ok_or(Duplicate(row.variant))?;
        match slot.state {
            State::Pending => {}
            State::Refused => self.refused -= 1,
            _ => return Err(Duplicate(row.variant)),
        }
        let (state, calls) = match row.outcome {
            Outcome::Withheld => (State::Withheld, None),
            Outcome::Collinear(calls) => (State::Collinear, Some(calls)),
            Outcome::NoConvergence(calls) => (State::NoConvergence, Some(calls)),
            Outcome::Fitted(calls, Estimate { beta, se, log10p, method }) => {
                (slot.beta, slot.se, slot.log10p) = (beta, se, log10p);
                (State::Fitted(method), Some(calls))
            }
        };
        if let Some(calls) = calls {
            (slot.called, slot.alt_frequency) = (calls.people, calls.alt_frequency);
            if let Some((infos, info)) = self.infos.as_mut().zip(calls.info) {
                infos[row.variant as usize] = info;
            }
        }
        (slot.state, slot.cohort) = (state, cohort);
        self.cohorts[usize::from(cohort.0)].rows += 1;
        self.published += 1;
        Ok(())
    }

    /// Does nothing to a variant that is published.
    pub fn mark_refused(&mut self, variant: VariantIndex) {
        let slot = self.slots.get_mut(variant as usize);
        if let Some(slot) = slot.filter(|slot| slot.state == State::Pending) {
            slot.state = State::Refused;
            self.refused += 1;
            self.has_had_refusals = true;
        }
    }

    /// For a scan that was resumed.
    pub fn forget_refusals(&mut self) {
        if std::mem::take(&mut self.refused) > 0 {
            let refused = self.slots.iter_mut().filter(|slot| slot.state == State::Refused);
            refused.for_each(|slot| slot.state = State::Pending);
        }
    }

    /// Panics beyond the end of the list.
    pub fn get(&self, variant: VariantIndex) -> VariantStatus<'_> {
        let Slot { beta, se, log10p, alt_frequency, called, cohort, state } =
            self.slots[variant as usize];
        let info = self.infos.as_ref().map(|infos| infos[variant as usize]).filter(|i| !i.is_nan());
        let calls = CallStats { people: called, alt_frequency, info };
        let outcome = match state {
            State::Unasked => return VariantStatus::Unasked,
            State::Pending => return VariantStatus::Pending,
            State::Refused => return VariantStatus::Refused,
            State::Withheld => Outcome::Withheld,
            State::Collinear => Outcome::Collinear(calls),
            State::NoConvergence => Outcome::NoConvergence(calls),
            State::Fitted(method) => Outcome::Fitted(calls, Estimate { beta, se, log10p, method }),
        };
        VariantStatus::Published(&self.cohorts[usize::from(cohort.0)], outcome)
    }

    pub fn estimate(&self, variant: VariantIndex) -> Option<Estimate> {
        let Slot { beta, se, log10p, state, .. } = self.slots[variant as usize];
        let State::Fitted(method) = state else { return None };
        Some(Estimate { beta, se, log10p, method })
    }

    pub fn site_sets(&self) -> &[SiteSetInfo] {
        &self.cohorts
    }

    /// The cohort with the most sites, against which any other is a reduced one.
    pub fn full_site_set(&self) -> Option<&SiteSetInfo> {
        self.cohorts.iter().max_by_key(|cohort| cohort.sites.len())
    }

    pub fn published(&self) -> u64 {
        self.published
    }

    pub fn refused(&self) -> u64 {
        self.refused
    }
}

impl<'a> VariantStatus<'a> {
    /// The `STATUS` column.
    pub fn status(&self) -> &'static str {
        match self {
            Self::Unasked => "UNASKED",
            Self::Pending => "PENDING",
            Self::Refused => "REFUSED",
            Self::Published(_, Outcome::Fitted(..)) => "OK",
            Self::Published(_, Outcome::Withheld) => "WITHHELD",
            Self::Published(_, Outcome::Collinear(_)) => "COLLINEAR",
            Self::Published(_, Outcome::NoConvergence(_)) => "NO_CONVERGENCE",
        }
    }

    pub fn cohort(&self) -> Option<&'a SiteSetInfo> {
        match self {
            Self::Published(cohort, _) => Some(cohort),
            _ => None,
        }
    }

    pub fn calls(&self) -> Option<CallStats> {
        use Outcome::{Collinear, Fitted, NoConvergence};
        match *self {
            Self::Published(_, Fitted(calls, _) | Collinear(calls) | NoConvergence(calls)) => {
                Some(calls)
            }
            _ => None,
        }
    }

    pub fn estimate(&self) -> Option<Estimate> {
        match *self {
            Self::Published(_, Outcome::Fitted(_, estimate)) => Some(estimate),
            _ => None,
        }
    }
}

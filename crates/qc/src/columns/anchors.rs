//! Seeks a reversed column's trends outside its scan, with columns whose own direction is beyond doubt.
//!
//! Those *anchors* are age, sex and some measurements, such as height. The sites' files have different columns, so
//! each site sorts its names into a few slots by their words or hashes. A slot is used if all sites that fill it have the same
//! name there, which the sum of the hashes shows.

use cofit_core::{Analysis, Digest};
use cofit_phenotypes::is_principal_component;

use super::confirmations::Confirmed;
use super::poll::{Loss, Poll};
use super::profile::{Profile, ProfiledValues};
use super::role::names_origins;
use super::time_origin::YEARS;
use super::trends::{self, DIRECTIONS, MIN_MAJORITY};
use super::vote::Difference;
use super::{OwnColumns, SiteBallots};
use crate::is_sex_column;
use crate::sex::words;

/// The words in the names of the usual anchors, each of which has a slot of its own.
const WORDS: [&str; 12] = [
    "age",
    "sex",
    "height",
    "weight",
    "bmi",
    "waist",
    "sbp",
    "ldl",
    "hdl",
    "glucose",
    "hba",
    "creatinine",
];
/// The number of slots for all other columns. Each costs a pass over one.
const HASHED_SLOTS: usize = 12;
const SLOTS: usize = WORDS.len() + HASHED_SLOTS;
const AGE_SLOT: usize = 0;
const SEX_SLOT: usize = 1;
/// The low bits of a slot's total count the sites that fill it.
const COUNT_BITS: u32 = 16;
/// An anchor needs this many sites, so that no total is one site's trend.
const MIN_SITES: i64 = 3;

/// The name of this site's column in each slot, with that name's vote.
pub(super) struct Candidates([Option<(String, i64)>; SLOTS]);

impl Candidates {
    /// Fills the slots from the names of the columns that the site allows.
    pub(super) fn of(own: &OwnColumns) -> Self {
        let is_allowed = |name: &str| own.allowed.is_none_or(|all| all.iter().any(|it| it == name));
        let mut ranked = Vec::from_iter(own.table.names().iter().filter_map(|name| {
            let is_usable = own.table.with_inputs(name).all(is_allowed)
                && !(is_principal_component(name) || names_origins(name));
            let [a, b, c, d, slot, ..] = Digest::of("cofit anchor of trends", name).0;
            let vote = 1 + (i64::from(u32::from_le_bytes([a, b, c, d])) << COUNT_BITS);
            let has_word = |slot: &usize| match *slot {
                SEX_SLOT => is_sex_column(name),
                _ => words(name).any(|it| it == WORDS[*slot]),
            };
            // The shortest name with a word is the likeliest to mean just that.
            let named = (0..WORDS.len()).find(has_word).map(|slot| (slot, name.len()));
            let (slot, rank) = named.unwrap_or((WORDS.len() + usize::from(slot) % HASHED_SLOTS, 0));
            is_usable.then_some((slot, rank, vote, name))
        }));
        ranked.sort_unstable();
        let first = |slot| ranked.iter().find(|it| it.0 == slot).map(|it| (it.3.clone(), it.2));
        Self(std::array::from_fn(first))
    }

    pub(super) fn votes(&self) -> impl Iterator<Item = i64> {
        self.0.iter().map(|slot| slot.as_ref().map_or(0, |it| it.1))
    }

    /// Returns the anchor in each slot, if enough sites have it and it is one of sexes or of measurements here.
    pub(super) fn shared(
        &self,
        own: &OwnColumns,
        totals: &[i64],
    ) -> Vec<Option<(String, Profile)>> {
        let anchor = |slot: usize| {
            let ((name, vote), total) = (self.0[slot].as_ref()?, *totals.get(slot)?);
            let sites = total % (1 << COUNT_BITS);
            if sites < MIN_SITES || sites.checked_mul(*vote) != Some(total) {
                return None;
            }
            let profile = own.profile(name, false)?;
            let is_anchor = match profile.values {
                ProfiledValues::Codes { .. } => slot == SEX_SLOT,
                // Batches are numbered from 0 or 1, and they and years of recruitment go either way with a trait.
                ProfiledValues::Quantity(scale) => {
                    (scale.low > 0.0 || slot == AGE_SLOT && scale.low == 0.0)
                        && !YEARS.contains(&scale.low)
                }
            };
            is_anchor.then(|| (name.clone(), profile))
        };
        (0..SLOTS).map(anchor).collect()
    }
}

/// Returns whether the named column could be reversed at a `site`, for all that the `ballots` show.
pub(super) fn is_unsettled(
    name: &str,
    (site, columns, own_trends): &SiteBallots,
    ballots: &[SiteBallots],
    analysis: &Analysis,
) -> bool {
    let Some((profile, false)) = columns.get(name) else { return false };
    let (is_trait, with_trait) =
        (analysis.phenotype == name, trends::name(&analysis.phenotype, name));
    let is_voted_on = |trend: &String| {
        ballots.iter().filter(|it| it.0 != *site && it.2.contains_key(trend)).count()
            >= MIN_MAJORITY
    };
    trends::is_ordered(profile)
        && trends::is_reversible(profile, is_trait)
        && profile.values.scale().is_some()
        && (is_trait || !names_origins(name))
        && !own_trends.keys().any(|it| (is_trait || *it == with_trait) && is_voted_on(it))
}

/// The poll on one column's trends with the anchors.
pub(super) struct AnchoredTrends {
    column: String,
    /// The number of sites that have the column.
    sites: usize,
    /// This site's clear trend with each slot's anchor.
    trends: Vec<Option<Trend>>,
}

struct Trend {
    name: String,
    profile: Profile,
    anchor: (String, Profile),
    /// Whether this site can be outvoted on it.
    is_judged: bool,
}

impl Trend {
    /// Returns its index in [`DIRECTIONS`].
    fn direction(&self) -> usize {
        usize::from(self.profile == Profile::of_answer(DIRECTIONS[1]))
    }
}

impl AnchoredTrends {
    /// Measures the trends of `column` with the `anchors`. The site votes, but is not [judged](Self::judged).
    pub(super) fn new(
        own: &OwnColumns,
        column: &str,
        anchors: &[Option<(String, Profile)>],
        sites: usize,
    ) -> Self {
        let trend = |(slot, anchor): (usize, &Option<(String, Profile)>)| {
            let anchor =
                anchor.clone().filter(|it| it.0 != column && own.table.score(column).is_none())?;
            // Whether men or women are older depends on a cohort's design.
            if is_sex_column(column) && [AGE_SLOT, SEX_SLOT].contains(&slot) {
                return None;
            }
            // Both usual codings, 0 and 1 and PLINK's 1 and 2, have 1 for males.
            let name = match slot {
                SEX_SLOT => trends::name(column, &format!("{}=1", anchor.0)),
                _ => trends::name(column, &anchor.0),
            };
            let profile = own.cached((name.clone(), None), || {
                let mut both = own.table.numbers(&[column, &anchor.0], own.samples).ok()?;
                let sexes = both[1].iter_mut().filter(|it| slot == SEX_SLOT && !it.is_nan());
                sexes.for_each(|it| *it = f64::from(*it == 1.0));
                trends::measure(&both[0], &both[1])
            })?;
            Some(Trend { name, profile, anchor, is_judged: false })
        };
        Self {
            column: column.into(),
            sites,
            trends: anchors.iter().enumerate().map(trend).collect(),
        }
    }

    /// Lets the site be outvoted, except on the trends and the anchors that it has `confirmed`.
    pub(super) fn judged(mut self, confirmed: &Confirmed) -> Self {
        for trend in self.trends.iter_mut().flatten() {
            trend.is_judged = !confirmed.covers(&trend.name, &trend.profile)
                && !confirmed.covers(&trend.anchor.0, &trend.anchor.1);
        }
        self
    }

    /// Returns whether half of all sites oppose a `direction`, and far more than have it.
    fn is_opposed(&self, direction: usize, totals: &[i64]) -> bool {
        let [alike, others] = [direction, 1 - direction].map(|it| totals[it].max(0) as usize);
        others / MIN_MAJORITY >= alike && others >= self.sites.div_ceil(2)
    }
}

impl Poll for AnchoredTrends {
    fn votes(&self) -> Vec<i64> {
        let directions = self.trends.iter().map(|it| it.as_ref().map(Trend::direction));
        directions.flat_map(|own| [0, 1].map(|it| i64::from(own == Some(it)))).collect()
    }

    fn is_split(&self, totals: &[i64]) -> bool {
        totals
            .chunks(2)
            .any(|of_slot| (0..2).any(|it| of_slot[it] > 0 && self.is_opposed(it, of_slot)))
    }

    /// An anchor may itself be wrong at a site, so more of them must be against it than for it.
    fn losses(&self, totals: &[i64]) -> Vec<Loss> {
        let trends = self.trends.iter().zip(totals.chunks(2));
        let judged = trends
            .filter_map(|(it, totals)| Some((it.as_ref().filter(|it| it.is_judged)?, totals)));
        let is_backed = |(trend, totals): &(&Trend, &[i64])| {
            totals[trend.direction()] > totals[1 - trend.direction()].max(1)
        };
        let backed = judged.clone().filter(is_backed).count();
        let opposed = judged.filter(|(trend, totals)| self.is_opposed(trend.direction(), totals));
        let losses = Vec::from_iter(opposed.map(|(trend, _)| Loss {
            column: self.column.clone(),
            name: trend.name.clone(),
            difference: Difference::Trend,
            profile: trend.profile.clone(),
        }));
        if losses.len() > backed { losses } else { Vec::new() }
    }
}

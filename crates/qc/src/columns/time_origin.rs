//! Compares the origin from which the sites count a Cox model's times.
//!
//! Times are only ordered within a site, so another unit changes no row. Another origin does: calendar years or ages
//! order the people otherwise than their lengths of follow-up.

use std::ops::Range;

use cofit_core::Analysis;

use super::OwnColumns;
use super::poll::{Loss, Poll};
use super::profile::{MIN_PEOPLE_OF_VALUE, Profile};
use super::role::only_column;
use super::vote::Difference;

/// The years that times may be, and the factors by which they are written alone, as 202012 or as 20201231.
pub(super) const YEARS: Range<f64> = 1900.0..2200.0;
const DATE_FACTORS: [f64; 3] = [1.0, 1e2, 1e4];
/// A follow-up's earliest times are at most this share of its latest, which lets whole years run from 1 to 9.
const MAX_EARLY_SHARE: f64 = 0.12;
/// No date that is counted in days is under this share of the latest, and few ages are.
const MIN_LATE_SHARE: f64 = 0.3;
/// The ages in years that a cohort with young adults has, although they reach below that share.
const ADULT_AGES: Range<f64> = 16.0..115.0;
/// A follow-up would have this many events before the earliest time, even if its hazard rose in proportion to time.
/// It has none in about 1 of 100 cohorts.
const MIN_EXPECTED_EARLIER_EVENTS: f64 = 4.5;

/// Where a site's times begin.
#[derive(Clone, Copy, PartialEq)]
enum Origin {
    /// Near zero, as lengths of follow-up do.
    Early,
    /// Far from zero, as ages and serial dates do.
    Late,
    /// They are neither clearly early nor clearly late, but no dates.
    Unclear,
    Calendar,
}

impl Origin {
    const ALL: [Self; 4] = [Self::Early, Self::Late, Self::Unclear, Self::Calendar];

    /// Classifies the `times` of all people, given those of the `events`. A site without any has no weight, and
    /// abstains.
    fn of(mut times: Vec<f64>, mut events: Vec<f64>) -> Option<Self> {
        if events.is_empty() || times.len() < 2 * MIN_PEOPLE_OF_VALUE {
            return None;
        }
        times.sort_unstable_by(f64::total_cmp);
        let (least, tail) = (times[0], (times.len() / 100).max(MIN_PEOPLE_OF_VALUE - 1));
        let (early, low) = (times[MIN_PEOPLE_OF_VALUE - 1], times[tail]);
        let high = times[times.len() - 1 - tail];
        // A follow-up of 2,000 days for all but a few cases is no calendar.
        let middle = events.len() / 2;
        let event = *events.select_nth_unstable_by(middle, f64::total_cmp).1;
        let is_date =
            |factor: f64| [low, event, high].iter().all(|it| YEARS.contains(&(it / factor)));
        let are_ages = ADULT_AGES.contains(&least) && ADULT_AGES.contains(&high);
        Some(if DATE_FACTORS.into_iter().any(is_date) {
            Self::Calendar
        } else if least >= 0.0 && early <= MAX_EARLY_SHARE * high {
            Self::Early
        } else if (least >= MIN_LATE_SHARE * high || are_ages)
            && least > 0.0
            && events.len() as f64 * (least / high).powi(2) >= MIN_EXPECTED_EARLIER_EVENTS
        {
            Self::Late
        } else {
            Self::Unclear
        })
    }
}

/// The poll on the origin of a scan's times.
pub(super) struct TimeOrigin {
    time: String,
    own: Option<Origin>,
    /// With times of entry, a cohort that is followed from birth is sound beside those of adults.
    has_entry: bool,
}

impl TimeOrigin {
    /// Classifies this site's column `time`.
    pub(super) fn new(own: &OwnColumns, time: &str, analysis: &Analysis) -> Self {
        let values = |name: Option<&str>| {
            let columns = own.table.numbers(&[name?], own.samples).ok();
            columns.and_then(|mut all| all.pop())
        };
        let [times, events] = [Some(time), only_column(&analysis.phenotype)].map(values);
        let both = times.into_iter().flatten().zip(events.into_iter().flatten());
        let known = both.filter(|it| !(it.0 + it.1).is_nan());
        let events = known.clone().filter(|it| it.1 == 1.0).map(|it| it.0).collect();
        let own = Origin::of(known.map(|it| it.0).collect(), events);
        Self { time: time.into(), own, has_entry: analysis.options.entry.is_some() }
    }

    /// Returns whether as many sites contradict `origin` as are on its side.
    fn is_outvoted(&self, origin: Origin, totals: &[i64]) -> bool {
        let &[early, late, unclear, calendar] = totals else { return false };
        let others = early.saturating_add(late).saturating_add(unclear);
        match origin {
            Origin::Calendar => others >= calendar,
            _ if calendar >= others => true,
            Origin::Early => !self.has_entry && late >= early,
            Origin::Late => !self.has_entry && early >= late,
            Origin::Unclear => false,
        }
    }
}

impl Poll for TimeOrigin {
    fn votes(&self) -> Vec<i64> {
        Origin::ALL.map(|it| i64::from(self.own == Some(it))).into()
    }

    fn is_split(&self, totals: &[i64]) -> bool {
        Origin::ALL
            .iter()
            .zip(totals)
            .any(|(&it, &sites)| sites > 0 && self.is_outvoted(it, totals))
    }

    fn losses(&self, totals: &[i64]) -> Vec<Loss> {
        Vec::from_iter(self.own.filter(|&it| self.is_outvoted(it, totals)).map(|origin| Loss {
            column: self.time.clone(),
            name: format!("the origin of {}", self.time),
            difference: Difference::TimeOrigin,
            profile: Profile::of_answer(["early", "late", "unclear", "calendar"][origin as usize]),
        }))
    }
}

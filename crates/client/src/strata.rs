//! Decides from their signed requests and plans whether scans can be combined, and how their strata are ordered.
//!
//! Two scans count as disjoint only if that follows from what was asked: they analyse people at different sites,
//! or their conditions on one version of some column exclude each other.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::{Analysis, Condition, Family, SiteSet};
use cofit_phenotypes::usual_label;
use cofit_protocol::analyst::{ScanState, Snapshot};
use cofit_protocol::{Certified, DataVersion, Plan, ScanId, ScanRequest, keys};
use cofit_report::Results;

use crate::agreement::{Estimand, UNVERSIONED, check_same_data};
use crate::reader::document;
use crate::{CoordinatorApi, Error, FrozenVariants, ScanReader, untrusted};

/// What a scan analysed.
pub struct Stratum {
    /// The scan.
    pub id: ScanId,
    /// Its name, or else the start of its id.
    pub name: String,
    /// Its request.
    pub request: ScanRequest,
    /// The kind of its trait.
    pub family: Family,
    /// The sites at which it analysed anybody.
    sites: SiteSet,
    covariate_means: BTreeMap<usize, f64>,
    /// The data of each of its plans that records them.
    data: Vec<DataVersion>,
}

/// Disjoint scans of one trait, in ascending order.
pub struct Strata {
    /// The column that parts them, if one alone does.
    pub column: Option<String>,
    /// Each scan with its level's label.
    pub scans: Vec<(String, Stratum)>,
    /// The values on which their effects are regressed: 0 and 1 for two strata, else numeric levels or bands' means.
    pub levels: Option<Vec<f64>>,
    /// Whether they are bands or numeric levels.
    pub are_ordered: bool,
    /// Whether some band's mean is unknown, so that `levels` has the bands' numbers.
    pub lacks_means: bool,
}

impl Stratum {
    /// Fetches and verifies a scan's plans. It returns `None` if none of them lets a variant be fitted.
    ///
    /// # Errors
    ///
    /// Returns [`Error::Untrusted`] if a plan does not verify.
    pub async fn read(
        source: &mut impl CoordinatorApi,
        scan: &Snapshot,
    ) -> Result<Option<Self>, Error> {
        let (id, request, mut found) = (scan.request.id(), &scan.request.body, None::<Self>);
        for sites in &scan.site_sets {
            let bytes = document(source, keys::plan(&id, sites)).await?;
            let plan = Certified::<Plan>::from_bytes(&bytes)?.verify_outline(source.charter())?;
            if plan.scan != scan.request.digest() {
                return Err(untrusted("a plan belongs to another scan"));
            }
            let Some(cohort) = plan.cohort else { continue };
            let stratum = found.get_or_insert_with(|| Self {
                name: request.labels.name.clone().unwrap_or_else(|| format!("{:.8}", id.0)),
                id: id.clone(),
                request: request.clone(),
                family: cohort.family(),
                sites: SiteSet::default(),
                covariate_means: plan.covariate_means,
                data: Vec::new(),
            });
            stratum.data.extend(plan.data);
            stratum.sites =
                stratum.sites.iter().chain(cohort.contributing.iter()).cloned().collect();
        }
        Ok(found)
    }

    /// Checks that both scans estimate the same effect in disjoint sets of people. An error follows their names.
    fn check_against(&self, other: &Self) -> Result<(), String> {
        let mut settings = self.estimand(other).scale.into_iter().zip(other.estimand(self).scale);
        if let Some(((option, a), (_, b))) = settings.find(|(a, b)| a != b) {
            return Err(format!(
                "estimate different effects, since {option} is {a:?} in one and {b:?} in the other. \
                 Combine only scans of one trait and model"
            ));
        }
        let check_data = |columns: Vec<&str>| {
            let same = check_same_data(&self.data, &other.data, columns);
            same.map_err(|how| format!("{how}. Scan both on the sites' present data"))
        };
        if !self.sites.iter().any(|site| other.sites.contains(site)) {
            return check_data(Vec::new());
        }
        let parting = self.conditions().map(|it| it.0).filter(|it| self.is_parted_by(it, other));
        match parting.map(|column| check_data(vec![column])).min() {
            Some(Ok(())) => check_data(self.request.outcome_columns().collect()),
            Some(Err(how)) => Err(format!("may overlap in their people, because they {how}")),
            None => {
                Err("may overlap in their people, who would count twice. Combine only scans of \
                         different sites, or of different levels or bands of one column, as `--by` \
                         makes them"
                    .into())
            }
        }
    }

    fn estimand(&self, other: &Self) -> Estimand<'_> {
        Estimand::of(&self.request, self.family, &other.request)
    }

    /// Returns whether the column's labels have no order, even if they are numbers.
    fn is_categorical(&self, column: &str) -> bool {
        self.request.labels.is_unordered_stratum
            || self.data.iter().filter_map(|it| it.column(column)).any(|it| it.is_categorical)
    }

    fn is_parted_by(&self, column: &str, other: &Self) -> bool {
        let are_spelt = self.keeps_spelling(column) && other.keeps_spelling(column);
        self.conditions_on(column)
            .any(|own| other.conditions_on(column).any(|it| exclude(&own, &it, are_spelt)))
    }

    /// Returns whether the plans show that the sites took the scan's labels of `column` as they are spelt.
    fn keeps_spelling(&self, column: &str) -> bool {
        let keeps = |data: &DataVersion| data.column(column).is_some_and(|it| it.keeps_spelling);
        !self.data.is_empty() && self.data.iter().all(keeps)
    }

    fn conditions(&self) -> impl Iterator<Item = (&str, Condition)> {
        let Analysis { stratum, filters, .. } = &self.request.analysis;
        let stratum = stratum.iter().map(|it| (&*it.column, Condition::Equal(it.label.clone())));
        stratum.chain(filters.iter().map(|it| (&*it.column, it.condition.clone())))
    }

    fn conditions_on(&self, column: &str) -> impl Iterator<Item = Condition> {
        self.conditions().filter(move |it| it.0 == column).map(|it| it.1)
    }

    fn label_of(&self, column: &str) -> Option<String> {
        self.conditions_on(column).find_map(|condition| match condition {
            Condition::Equal(label) if self.keeps_spelling(column) => Some(label),
            Condition::Equal(label) => Some(usual_label(&label)),
            _ => None,
        })
    }

    /// Returns the ends of the scan's band of a column, if it has one.
    fn band_of(&self, column: &str) -> Option<[f64; 2]> {
        let bands =
            self.conditions_on(column).filter_map(|it| Some(interval(&it)?.map(|end| end.0)));
        bands.reduce(|a, b| [a[0].max(b[0]), a[1].min(b[1])])
    }

    fn mean_of(&self, column: &str) -> Option<f64> {
        let place = self.request.analysis.covariates.iter().position(|it| it == column);
        let only_value = self.band_of(column).filter(|[low, high]| low == high).map(|ends| ends[0]);
        only_value.or_else(|| self.covariate_means.get(&place?).copied())
    }
}

/// Returns the lowest and the highest number that meet a condition, each with whether it meets it itself.
fn interval(condition: &Condition) -> Option<[(f64, bool); 2]> {
    let (lowest, highest) = ((f64::NEG_INFINITY, true), (f64::INFINITY, true));
    Some(match *condition {
        Condition::Equal(ref label) => [(number(&usual_label(label))?, true); 2],
        Condition::Below(bound) => [lowest, (bound, false)],
        Condition::AtMost(bound) => [lowest, (bound, true)],
        Condition::Above(bound) => [(bound, false), highest],
        Condition::AtLeast(bound) => [(bound, true), highest],
        Condition::NotEqual(_) | Condition::Present => return None,
    })
}

fn number(label: &str) -> Option<f64> {
    label.parse().ok().filter(|it: &f64| it.is_finite())
}

/// Returns whether no value meets both conditions. Two spellings of one number may be one label, unless the labels
/// `are_spelt` as the sites have them.
fn exclude(one: &Condition, other: &Condition, are_spelt: bool) -> bool {
    use Condition::{Equal, NotEqual};
    let is_below = |high: (f64, bool), low: (f64, bool)| {
        high.0 < low.0 || (high.0 == low.0 && !(high.1 && low.1))
    };
    match (one, other) {
        (Equal(a), Equal(b)) => are_spelt && a != b || usual_label(a) != usual_label(b),
        (Equal(a), NotEqual(b)) | (NotEqual(a), Equal(b)) => a == b,
        _ => (interval(one).zip(interval(other)))
            .is_some_and(|(a, b)| is_below(a[1], b[0]) || is_below(b[1], a[0])),
    }
}

/// Checks that `scans` estimate the same effect in disjoint sets of people.
///
/// # Errors
///
/// Returns a message that names two scans which do not.
pub fn check_combinable<'a>(scans: impl IntoIterator<Item = &'a Stratum>) -> Result<(), String> {
    let scans = Vec::from_iter(scans);
    for (place, one) in scans.iter().enumerate() {
        for other in &scans[..place] {
            let problem = |how| format!("scans {} and {} {how}", other.name, one.name);
            other.check_against(one).map_err(problem)?;
        }
    }
    Ok(())
}

/// Returns what a reader should know of `scans` that [can be combined](check_combinable).
pub fn notices<'a>(scans: impl IntoIterator<Item = &'a Stratum>) -> Vec<String> {
    let scans = Vec::from_iter(scans);
    let mut differing = BTreeSet::new();
    for (one, other) in scans.iter().zip(scans.iter().skip(1)) {
        let (ours, theirs) = (one.estimand(other).adjustments, other.estimand(one).adjustments);
        differing.extend(ours.symmetric_difference(&theirs).copied());
    }
    differing.retain(|term| !scans.iter().any(|it| it.conditions_on(term).next().is_some()));
    let adjusted = (!differing.is_empty()).then(|| {
        let terms = Vec::from_iter(differing).join(", ");
        format!(
            "only some of the scans are adjusted by {terms}, which can make their effects differ"
        )
    });
    let is_unversioned = scans.len() > 1 && scans.iter().all(|it| it.data.is_empty());
    adjusted.into_iter().chain(is_unversioned.then(|| UNVERSIONED.into())).collect()
}

impl Strata {
    /// Labels and orders `scans`.
    ///
    /// # Errors
    ///
    /// Fails if there are under two, or as [`check_combinable`] does.
    pub fn of(mut scans: Vec<Stratum>) -> Result<Self, String> {
        if scans.len() < 2 {
            return Err(
                "a comparison needs at least two strata, as `cofit scan submit --by` makes them"
                    .into(),
            );
        }
        check_combinable(&scans)?;
        let parts_all = |column: &&str| {
            let parts_from_earlier = |(place, one): (usize, &Stratum)| {
                scans[..place].iter().all(|other| one.is_parted_by(column, other))
            };
            scans.iter().enumerate().all(parts_from_earlier)
        };
        let column = scans[0].conditions().map(|it| it.0).find(parts_all).map(String::from);
        let name = column.as_deref().unwrap_or_default();
        let has_labels = scans.iter().all(|it| it.label_of(name).is_some());
        let are_numeric = scans.iter().all(|it| it.band_of(name).is_some());
        let label =
            |it: &Stratum| it.label_of(name).filter(|_| has_labels).unwrap_or(it.name.clone());
        let ends = |it: &Stratum| it.band_of(name).filter(|_| are_numeric).unwrap_or_default();
        scans.sort_by(|a, b| {
            (ends(a), label(a)).partial_cmp(&(ends(b), label(b))).expect("no end is NaN")
        });
        let are_ordered =
            are_numeric && !(has_labels && scans.iter().any(|it| it.is_categorical(name)));
        let means: Option<Vec<_>> = scans.iter().map(|it| it.mean_of(name)).collect();
        let lacks_means = are_ordered && scans.len() > 2 && means.is_none();
        let numbers = Vec::from_iter((0..scans.len()).map(|place| place as f64));
        let levels = match scans.len() {
            2 => Some(numbers),
            _ => are_ordered.then(|| means.unwrap_or(numbers)),
        };
        let labelled = |(scan, band): (Stratum, u32)| match are_numeric && !has_labels {
            true => (band.to_string(), scan),
            false => (label(&scan), scan),
        };
        let scans = Vec::from_iter(scans.into_iter().zip(1..).map(labelled));
        if let Some(pair) = scans.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            return Err(format!(
                "two scans are named {}, so their columns would be too",
                pair[0].0
            ));
        }
        Ok(Self { column, scans, levels, are_ordered, lacks_means })
    }
}

/// Fetches and verifies all rows of a complete scan, as [paged](Results::paged) results over `frozen`.
///
/// # Errors
///
/// Fails as [`Analyst::results`](crate::Analyst::results) does, and if the scan is not complete.
pub async fn complete_results(
    source: &mut impl CoordinatorApi,
    scan: Snapshot,
    frozen: &FrozenVariants,
) -> Result<Results, Error> {
    if scan.status.state != ScanState::Complete {
        return Err(Error::Rejected(format!("scan {} is {}", scan.status.id, scan.status.state)));
    }
    let (mut reader, mut results) =
        ScanReader::open_with(source, scan, frozen, Results::paged).await?;
    while reader.is_behind(&results) {
        reader
            .next_batches(source)
            .await?
            .iter()
            .try_for_each(|batch| batch.add_to(&mut results))?;
    }
    reader.conclude(&mut results).map(|()| results)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn conditions_exclude_each_other_only_if_no_value_meets_both() {
        let exclude = |a: &str, b: &str| {
            let [a, b] =
                [a, b].map(|it| format!("x{it}").parse::<cofit_core::Filter>().unwrap().condition);
            assert_eq!(exclude(&a, &b, false), exclude(&b, &a, false));
            exclude(&a, &b, false)
        };
        for (a, b) in
            [("=0", "=1"), ("=EUR", "!=EUR"), ("<50", ">=50"), ("<=50", ">50"), ("=1", ">1")]
        {
            assert!(exclude(a, b), "{a} {b}");
        }
        for (a, b) in [
            ("=1", "=1.0"),
            ("=1", "=TRUE"),
            ("!=a", "!=b"),
            ("<=50", ">=50"),
            ("=a", "!=b"),
            ("=a", "<1"),
        ] {
            assert!(!exclude(a, b), "{a} {b}");
        }
    }
}

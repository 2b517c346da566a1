//! The columns that the checks examine, and the interface through which a site supplies them.

use cofit_core::{
    Analysis, Columns, Covariate, Expression, RiskSets, SiteCovariate, SiteSet, SiteValues,
};
use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

const WHO_IS_ANALYSED: &str = "who is analysed";
/// The name that takes its place in a scan that has [people without weight](super::weightless).
pub(crate) const WHO_HAS_WEIGHT: &str = "who has weight in the fit";
/// The name of such a scan's last column, which has the people with and without weight.
const WHO_IS_COUNTED: &str = "who counts in N";
const AMONG_MALES: &str = " among males";
/// The end of the name of a Cox model's cumulative hazards.
pub(crate) const HAZARD_SUFFIX: &str = " (cumulative hazard)";
/// That of its martingale residuals.
const MARTINGALE_SUFFIX: &str = " (martingale residual)";
/// The most tied event times that count as few. A limit of 100 would hold nearly every scan on ages in
/// whole years. See `journal/bugs/case-alone-at-risk.md`.
const MAX_FEW_TIMES: usize = 20;
/// The fewest people who may be at risk at one of so few times.
const MIN_PEOPLE_AT_RISK: f64 = 5.0;
const VARIANT_PREFIX: &str = "(variant ";

/// What a column does in its scan, which decides how it is checked.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, Encode, Decode,
)]
#[cbor(index_only)]
pub enum Role {
    /// One for each person who is analysed. The columns that follow it are zero for everyone else.
    #[n(0)]
    Analysed,
    /// The trait.
    #[n(1)]
    Outcome,
    /// A shared covariate, an offset or a conditioning variant.
    #[n(2)]
    Covariate,
    /// A numeric covariate with its own coefficient at each site.
    #[n(3)]
    SiteCovariate,
    /// A categorical site covariate. Its values are level numbers from one, in any order.
    #[n(4)]
    SiteCategorical,
}

impl Role {
    /// Returns whether each site eliminates the column itself, so that no total is weighted by it.
    pub(crate) fn is_local(self) -> bool {
        matches!(self, Self::SiteCovariate | Self::SiteCategorical)
    }
}

/// One site's values of one column of a scan.
#[derive(Clone)]
pub struct Column {
    /// The name by which a hold refers to the column. It is unique among those of its role.
    pub name: String,
    /// What the column does in the scan.
    pub role: Role,
    /// Whether the charter registers the covariate, so that it is checked once over everyone.
    pub registered: bool,
    /// One raw value for each person, which is zero if they are not analysed and NaN for a missing
    /// dosage. No value may depend on a pooled total, or a change at one site would seem to be a
    /// change at all of them.
    pub values: Vec<f64>,
    /// Whether the column fails the outlier check for a reason that its values do not show.
    pub marks_somebody: bool,
}

/// The public description of a [`Column`].
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct ColumnSpec {
    pub(crate) name: String,
    pub(crate) role: Role,
    pub(crate) registered: bool,
}

impl Column {
    /// Returns the name of the column of a conditioning variant. No other column can have it.
    pub fn name_of_variant(variant: &str) -> String {
        format!("{VARIANT_PREFIX}{variant})")
    }

    pub(crate) fn spec(&self) -> ColumnSpec {
        ColumnSpec { name: self.name.clone(), role: self.role, registered: self.registered }
    }
}

impl ColumnSpec {
    /// Returns whether this column says who is analysed in `other`, which is of the same scan.
    pub(crate) fn gives_people_of(&self, other: &Self) -> bool {
        let suffix = if other.is_among_males() { AMONG_MALES } else { "" };
        match other.role {
            Role::Analysed => self == other,
            _ => {
                let names = [WHO_IS_ANALYSED, WHO_HAS_WEIGHT];
                self.role == Role::Analysed
                    && names.iter().any(|name| self.name.strip_prefix(name) == Some(suffix))
            }
        }
    }

    /// Returns whether the column says who is analysed, rather than who is a case or a control.
    pub(crate) fn is_analysed_people(&self) -> bool {
        self.role == Role::Analysed && self.name.starts_with(WHO_IS_ANALYSED)
            || self.is_weighted_people()
            || self.is_counted_people()
    }

    /// Returns whether the column says who has weight, in a scan in which some people have none.
    pub(crate) fn is_weighted_people(&self) -> bool {
        self.role == Role::Analysed && self.name.starts_with(WHO_HAS_WEIGHT)
    }

    /// Returns whether the column says who counts in the `N` of such a scan.
    pub(crate) fn is_counted_people(&self) -> bool {
        self.role == Role::Analysed && self.name == WHO_IS_COUNTED
    }

    /// Describes that column.
    pub(crate) fn counted_people() -> Self {
        Self { name: WHO_IS_COUNTED.into(), role: Role::Analysed, registered: false }
    }

    /// Returns the description that the column has in such a scan.
    pub(crate) fn beside_weightless(&self) -> Self {
        match self.name.strip_prefix(WHO_IS_ANALYSED).filter(|_| self.role == Role::Analysed) {
            Some(suffix) => Self { name: format!("{WHO_HAS_WEIGHT}{suffix}"), ..*self },
            None => self.clone(),
        }
    }

    /// Returns the position of this column among those that a site has computed by itself. Their names
    /// do not depend on whether other sites have people without weight.
    pub(crate) fn position_in(&self, columns: &[Column]) -> Option<usize> {
        let is_same = |it: &Column| {
            it.role == self.role && (it.name == self.name || it.spec().beside_weightless() == *self)
        };
        let is_first = self.is_counted_people() && !columns.is_empty();
        columns.iter().position(is_same).or(is_first.then_some(0))
    }

    /// Returns whether the column is the males' part of another.
    pub(crate) fn is_among_males(&self) -> bool {
        self.name.ends_with(AMONG_MALES)
    }

    /// Returns the column's name, or that of the column whose males' part it is.
    pub(crate) fn name_in_both_sexes(&self) -> &str {
        self.name.trim_end_matches(AMONG_MALES)
    }

    /// Returns whether the column has a Cox model's cumulative hazards.
    pub(crate) fn is_hazard(&self) -> bool {
        self.role == Role::Outcome && self.name.ends_with(HAZARD_SUFFIX)
    }

    /// Returns whether the column is a trait that a Cox model's times give.
    pub(crate) fn is_from_times(&self) -> bool {
        let name = self.name_in_both_sexes();
        name.ends_with(HAZARD_SUFFIX) || name.ends_with(MARTINGALE_SUFFIX)
    }

    /// Returns whether the column is an expression with ranks.
    pub(crate) fn has_rint(&self) -> bool {
        Expression::parse(self.name_in_both_sexes()).is_ok_and(|it| it.has_rint())
    }

    /// Returns whether the column has the dosages of a conditioning variant.
    pub(crate) fn is_variant(&self) -> bool {
        self.name.starts_with(VARIANT_PREFIX)
    }

    /// Describes the built-in column that is one for every person.
    pub(crate) fn everyone() -> Self {
        Self { name: "everyone".into(), role: Role::Analysed, registered: false }
    }
}

/// The public description of a scan, from which any site can compute its own columns.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ScanDefinition {
    /// The scan's id, by which later holds name it.
    pub id: String,
    /// What [`ColumnSource::scan`] needs. Equal analyses should have equal recipes.
    #[serde(with = "serde_bytes")]
    pub recipe: Vec<u8>,
    /// The sites whose people the scan analyses. Its columns are zero at all others.
    pub sites: SiteSet,
}

/// Computes columns from a site's present files. Every vector has one entry for each person.
pub trait ColumnSource: Sync {
    /// Returns an id for each person, which is unique within the site.
    fn people(&self) -> &[String];

    /// Returns whether each person has withdrawn.
    fn withdrawn(&self) -> &[bool];

    /// Returns a scan's columns without the people in `left_out`, starting with who is analysed.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst if the files do not yield the columns.
    fn scan(&self, recipe: &[u8], left_out: &[bool]) -> Result<Vec<Column>, String>;

    /// Returns those columns of a scan in the history that the files still yield, which may be none.
    fn earlier_scan(&self, recipe: &[u8], left_out: &[bool]) -> Vec<Column> {
        self.scan(recipe, left_out).unwrap_or_default()
    }

    /// Returns the analysis that a recipe is for.
    fn analysis(&self, _recipe: &[u8]) -> Option<Analysis> {
        None
    }

    /// Returns whether a recipe has the shared covariate of this name, as a number or by its levels.
    fn has_covariate(&self, recipe: &[u8], name: &str) -> bool {
        let has = |it: Analysis| it.covariates.iter().chain(&it.categorical).any(|it| it == name);
        self.analysis(recipe).is_none_or(has)
    }

    /// Returns the patterns of missing calls and the first variant after X, if the job may need them.
    /// Either all sites return `None`, or none does.
    fn missing_calls(&self) -> Option<(&crate::MissingCalls, cofit_core::VariantIndex)> {
        None
    }

    /// Returns the genotypes on which scans are compared, if the policy does that. Either all sites return `None`,
    /// or none does.
    fn variant_sample(&self) -> Option<&super::VariantSample> {
        None
    }

    /// Returns the census's sets of holders that lack some of the job's sites.
    fn holder_sets(&self) -> &[crate::HolderSet] {
        &[]
    }

    /// Pairs the names of the job's conditioning variants with those of earlier ones nearby that the variant list
    /// now lacks. It is the same at all sites.
    fn unlisted_neighbours(&self) -> &[[String; 2]] {
        &[]
    }

    /// Returns a registered column for everyone, with NaN for those who lack a value.
    ///
    /// # Errors
    ///
    /// Returns a message for the analyst if the files do not yield the column.
    fn registered(&self, name: &str, role: Role) -> Result<Vec<f64>, String>;
}

/// Lists the columns by which a scan's sums weight the genotypes.
///
/// A scan that halves male dosages differs from one that does not by sums over the males alone, so
/// its columns are listed a second time for the males. Frequencies in cases and controls are those of
/// scans of each, so both are listed as sets of people. A Cox model weights the genotypes by martingale
/// residuals, which depend on the order of the times, so they are a second trait. It differs from the event's
/// logistic scan by the cumulative hazards, so those are a third. If this site has people without weight, the last
/// column says who counts in `N`.
pub fn checked_columns(
    columns: Columns,
    analysis: &Analysis,
    is_registered: impl Fn(&str) -> bool,
) -> Vec<Column> {
    let column = |name: String, role, values| {
        let is_covariate = !matches!(role, Role::Analysed | Role::Outcome);
        Column {
            registered: is_covariate && is_registered(&name),
            name,
            role,
            values,
            marks_somebody: false,
        }
    };
    let analysed = columns.analysed.iter().map(|&is| f64::from(is)).collect();
    let counted = (!columns.weightless.is_empty()).then(|| {
        let values = columns.counted().into_iter().map(f64::from).collect();
        column(WHO_IS_COUNTED.into(), Role::Analysed, values)
    });
    let by_status = analysis.options.case_frequencies.then(|| {
        [("who is a case of", 1.0), ("who is a control of", 0.0)].map(|(name, status)| {
            let people = columns.analysed.iter().zip(&columns.outcome);
            let values = people.map(|(&is, &outcome)| f64::from(is && outcome == status));
            column(format!("{name} {}", analysis.phenotype), Role::Analysed, values.collect())
        })
    });
    let of_times = RiskSets::of(&columns).map(|sets| {
        let hazards = sets.cumulative_hazards(&columns.analysed);
        let residuals = columns.outcome.iter().zip(&hazards).map(|(event, sum)| event - sum);
        let of_trait = |suffix, values| {
            column(format!("{}{suffix}", analysis.phenotype), Role::Outcome, values)
        };
        [
            of_trait(MARTINGALE_SUFFIX, residuals.collect()),
            Column { marks_somebody: isolates_risk_set(&sets), ..of_trait(HAZARD_SUFFIX, hazards) },
        ]
    });
    let mut all = vec![
        column(WHO_IS_ANALYSED.into(), Role::Analysed, analysed),
        column(analysis.phenotype.clone(), Role::Outcome, columns.outcome),
    ];
    all.extend(of_times.into_iter().flatten());
    let shared = columns.covariates.into_iter().chain(columns.offsets.into_values());
    all.extend(shared.map(|Covariate { name, values }| column(name, Role::Covariate, values)));
    let people = columns.analysed.len();
    all.extend(columns.site_covariates.into_iter().map(|SiteCovariate { name, values }| {
        let values = match values {
            SiteValues::Absent => vec![0.0; people],
            SiteValues::Numbers(values) => values,
            SiteValues::Levels(levels) => levels.into_iter().map(f64::from).collect(),
        };
        let is_categorical = analysis.site_categorical.contains(&name);
        column(
            name,
            if is_categorical { Role::SiteCategorical } else { Role::SiteCovariate },
            values,
        )
    }));
    if let Some(male) = columns.male {
        let of_males = |whole: &Column| Column {
            name: format!("{}{}", whole.name, if whole.registered { "" } else { AMONG_MALES }),
            values: (whole.values.iter().zip(&male))
                .map(|(&value, &male)| if male == 1.0 { value } else { 0.0 })
                .collect(),
            ..*whole
        };
        all.extend(all.iter().map(of_males).collect::<Vec<_>>());
    }
    all.extend(by_status.into_iter().flatten().chain(counted));
    all
}

/// Returns whether a few logistic scans, one for each of the other risk sets, could leave a tiny one.
fn isolates_risk_set(sets: &RiskSets) -> bool {
    let (times, at_risk) = (sets.events.len(), sets.sums_at_risk(sets.spans.iter().map(|_| 1.0)));
    let are_tied = sets.events.iter().sum::<f64>() >= 2.0 * times as f64;
    times <= MAX_FEW_TIMES && are_tied && at_risk.iter().any(|&people| people < MIN_PEOPLE_AT_RISK)
}

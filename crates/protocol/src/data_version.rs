//! Lets a reader tell whether the plans of two scans were made from one version of the sites' data.
//!
//! A plan's [pins](crate::InputPin) are specific to its scan. These digests are not, so they cover only the columns
//! on which a combination of results depends. Each is a secure sum over a whole privacy group, and so does not say
//! which site has changed.

use std::collections::BTreeSet;
use std::fmt;

use cofit_core::{Condition, Expression, Filter, SiteSet};
use minicbor::{Decode, Encode};

use crate::ScanRequest;

/// The version of the data from which a plan was made.
#[derive(Clone, Debug, Default, Encode, Decode)]
pub struct DataVersion {
    /// The privacy groups of the plan's sites.
    #[n(0)]
    pub groups: Vec<SiteSet>,
    /// The request's [versioned columns](ScanRequest::versioned_columns).
    #[n(1)]
    pub columns: Vec<ColumnVersion>,
    /// The name of each score that the model reads, with the digest of its weights.
    #[n(2)]
    pub scores: BTreeSet<(String, String)>,
}

/// The version of one column.
#[derive(Clone, Debug, Encode, Decode)]
pub struct ColumnVersion {
    /// The name of the [`VersionedColumn`].
    #[n(0)]
    pub name: String,
    /// For each group, a hash of the sum of its sites' keyed digests of the values of all who have not withdrawn.
    #[n(1)]
    pub digests: Vec<i64>,
    /// Whether a site's dictionary calls the column categorical.
    #[n(2)]
    pub is_categorical: bool,
    /// Whether every site takes the request's labels of this column as they are spelt, as it does `2019.10` if the
    /// dictionary lists that beside `2019.1`.
    #[n(3)]
    #[cbor(default)]
    pub keeps_spelling: bool,
}

/// What a [`ColumnVersion`] covers of the named column.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub enum VersionedColumn {
    /// Its values.
    Values(String),
    /// Only who has a value.
    Presence(String),
}

/// Gives the [`ColumnVersion::name`].
impl fmt::Display for VersionedColumn {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Values(name) => f.write_str(name),
            Self::Presence(name) => write!(f, "{name} (in who has a value)"),
        }
    }
}

impl DataVersion {
    /// Returns the version of the named column, if the plan has one.
    pub fn column(&self, name: &str) -> Option<&ColumnVersion> {
        self.columns.iter().find(|it| it.name == name)
    }

    /// Returns whether both plans prove that `column` had the same values at all the sites that they share.
    pub fn has_same_column(&self, other: &Self, column: &str) -> bool {
        let (Some(ours), Some(theirs)) = (self.column(column), other.column(column)) else {
            return false;
        };
        self.groups.iter().zip(&ours.digests).all(|(group, digest)| {
            other.groups.iter().zip(&theirs.digests).all(|(other_group, other_digest)| {
                (group, digest) == (other_group, other_digest)
                    || !group.iter().any(|site| other_group.contains(site))
            })
        })
    }

    /// Returns the name of a score that the two plans read with different weights.
    pub fn changed_score<'a>(&'a self, other: &'a Self) -> Option<&'a str> {
        let mut only_ours = self.scores.difference(&other.scores).map(|it| it.0.as_str());
        only_ours.find(|name| other.scores.iter().any(|it| it.0 == *name))
    }
}

impl ScanRequest {
    /// Returns the columns whose versions the plans record: those of the trait and those whose values choose the
    /// people, and for a fit, whose results are its covariates' estimates, all of them.
    pub fn versioned_columns(&self) -> BTreeSet<VersionedColumn> {
        let mut by_values = self.analysis.clone();
        let is_presence = |filter: &mut Filter| filter.condition == Condition::Present;
        let by_presence = Vec::from_iter(by_values.filters.extract_if(.., is_presence));
        let values = |name: &str| VersionedColumn::Values(name.into());
        if self.is_fit() {
            let presence = by_presence.into_iter().map(|it| VersionedColumn::Presence(it.column));
            return by_values.columns().map(values).chain(presence).collect();
        }
        let selecting = by_values.selecting_columns().map(String::as_str);
        self.outcome_columns().chain(selecting).map(values).collect()
    }

    /// Returns the columns of the trait, with a Cox model's times.
    pub fn outcome_columns(&self) -> impl Iterator<Item = &str> {
        let texts = [&self.analysis.phenotype].into_iter().chain(self.analysis.time_columns());
        texts.flat_map(|text| Expression::parse(text).map(|it| it.columns()).unwrap_or_default())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The version of the column `age` in groups whose sites are named by letters.
    fn version(groups: &[(&str, i64)]) -> DataVersion {
        let sites = |it: &(&str, i64)| it.0.split(' ').map(Into::into).collect();
        let digests = groups.iter().map(|it| it.1).collect();
        let columns = vec![ColumnVersion {
            name: "age".into(),
            digests,
            is_categorical: false,
            keeps_spelling: true,
        }];
        DataVersion { groups: groups.iter().map(sites).collect(), columns, ..Default::default() }
    }

    #[test]
    fn a_column_is_the_same_only_if_every_shared_site_is_in_a_group_with_its_digest() {
        let whole = version(&[("a b", 1), ("c d", 2)]);
        assert!(whole.has_same_column(&version(&[("c d", 2), ("e f", 3)]), "age"));
        assert!(!whole.has_same_column(&version(&[("a b", 1), ("c d", 3)]), "age"));
        assert!(!whole.has_same_column(&version(&[("a c", 1), ("b d", 2)]), "age"));
        assert!(!whole.has_same_column(&whole, "sex"));
    }
}

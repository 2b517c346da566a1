//! Lists the levels of one column at all sites, so that an analyst can scan each as a stratum.
//!
//! A site names the same levels as it does for a shared categorical covariate, and no count.

use std::collections::BTreeSet;

use cofit_core::SecureSum;
use cofit_core::decode::decode_within;
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_LEVELS, MAX_MESSAGE_BYTES, MIN_SAMPLES};
use crate::{ModelError, PhenotypeTable, label_counts};

/// The levels of a column, at one site or at several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ColumnLevels {
    /// The labels that several people have at one site.
    pub labels: BTreeSet<String>,
    /// Whether a site has too many values to name any.
    pub has_many_values: bool,
    /// Whether the dictionary calls the column categorical, so that numeric labels have no order.
    pub is_categorical: bool,
    /// The dictionary's levels that keep their spelling, however few people have them.
    pub verbatim: BTreeSet<String>,
}

impl ColumnLevels {
    /// Returns the levels of `column` among one site's `samples`. There are none if the site lacks the column or
    /// cannot read it, or unless `is_allowed` accepts it and its inputs.
    pub fn of(
        table: &PhenotypeTable,
        samples: &[String],
        column: &str,
        is_allowed: impl Fn(&str) -> bool,
    ) -> Self {
        let names_people = ["IID", "FID"].contains(&column);
        if names_people || !table.has(column) || !table.with_inputs(column).all(is_allowed) {
            return Self::default();
        }
        let counts = label_counts(table, samples, column).unwrap_or_default();
        let has_many_values = counts.len() > MAX_LEVELS;
        let named = counts.into_iter().filter(|it| it.1 >= MIN_SAMPLES && !has_many_values);
        Self {
            labels: named.map(|(label, _)| label).collect(),
            has_many_values,
            is_categorical: table.is_categorical(column),
            verbatim: table.levels(column).map(|it| it.verbatim.clone()).unwrap_or_default(),
        }
    }

    /// Returns the label that an analyst means by `text`. It is the [usual spelling](usual_label), unless the sites
    /// have that text as a level of its own, or tell other levels apart by their spelling.
    pub fn label_for(&self, text: &str) -> String {
        let is_fraction = text.parse::<f64>().is_ok_and(|it| it.fract() != 0.0);
        let is_own = self.labels.contains(text) || self.verbatim.contains(text);
        if is_own || is_fraction && !self.verbatim.is_empty() {
            text.into()
        } else {
            usual_label(text)
        }
    }

    /// Returns the union of all sites' levels. Every site calls this at once with its own.
    ///
    /// # Errors
    ///
    /// Fails if a site's levels cannot be decoded.
    ///
    /// # Cancel safety
    ///
    /// Dropping the future leaves `sum` out of step with the other sites, so it must not be used again.
    pub async fn at_all_sites(self, sum: &mut impl SecureSum) -> Result<Self, ModelError> {
        let mine = postcard::to_stdvec(&self).expect("our own types serialise");
        let mut all = Self::default();
        for bytes in sum.all_gather(mine).await {
            let one: Self =
                decode_within(&bytes, MAX_MESSAGE_BYTES).ok_or(ModelError::UndecodableMessage)?;
            all.labels.extend(one.labels);
            all.has_many_values |= one.has_many_values;
            all.verbatim.extend(one.verbatim);
            all.is_categorical |= one.is_categorical;
        }
        Ok(all)
    }
}

/// Returns the one spelling that the sites give a label, such as `1` for `1.0` and `TRUE`.
pub fn usual_label(label: &str) -> String {
    crate::table::label_of(label.as_bytes()).unwrap_or_else(|| label.into())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_site_names_no_rare_label_no_id_and_no_column_that_it_does_not_allow() {
        let line = |n: usize| format!("p{n}\t{}\t{n}\n", if n < 4 { "rare" } else { "usual" });
        let file = format!("IID\tgroup\tserial\n{}", String::from_iter((0..200).map(line)));
        let table = PhenotypeTable::parse("phenotypes.tsv", file.as_bytes()).unwrap();
        let samples = Vec::from_iter((0..200).map(|n| format!("p{n}")));
        let of = |column, is_allowed| ColumnLevels::of(&table, &samples, column, |_| is_allowed);
        assert_eq!(of("group", true).labels, ["usual".to_owned()].into());
        assert!(of("serial", true).has_many_values && of("serial", true).labels.is_empty());
        for levels in [of("group", false), of("IID", true), of("absent", true)] {
            assert_eq!(levels, ColumnLevels::default());
        }
    }
}

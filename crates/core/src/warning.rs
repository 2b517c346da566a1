//! Defines a site's warning about its own data.

use std::fmt;
use std::ops::Range;

use serde::{Deserialize, Serialize};

use crate::{SiteName, VariantIndex};

/// The result of one check that a site's data failed, where the data can still be scanned.
///
/// The site's operator sees all of it. Only the [notice](Self::notice) leaves the site, so that a
/// check reveals one verdict and nothing about any person or variant.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SiteWarning {
    /// The check's short name, such as `strand`. A scan gets one notice for each site and check.
    pub check: String,
    /// The cause and the remedy. It must hold no count, sample id, variant or file name.
    pub verdict: String,
    /// The counts, examples and file names that help the operator. They stay at the site.
    pub detail: String,
    /// The variants that the warning concerns, or no range if it concerns every scan. Each range
    /// is a whole chromosome, since an analyst could otherwise probe single variants.
    pub variants: Vec<Range<VariantIndex>>,
}

impl SiteWarning {
    /// Makes a warning that concerns every scan.
    pub fn new(check: &str, verdict: impl Into<String>, detail: impl Into<String>) -> Self {
        let (verdict, detail) = (verdict.into(), detail.into());
        Self { check: check.into(), verdict, detail, variants: Vec::new() }
    }

    /// Restricts the warning to scans that include a variant of these chromosomes.
    pub fn on_chromosomes(self, ranges: impl IntoIterator<Item = Range<VariantIndex>>) -> Self {
        Self { variants: ranges.into_iter().collect(), ..self }
    }

    /// Adds the warning to a list that has at most one for each check. If the list has one for this
    /// check, that keeps its words and is extended to this warning's variants.
    pub fn add_to(self, warnings: &mut Vec<Self>) {
        match warnings.iter_mut().find(|earlier| earlier.check == self.check) {
            None => warnings.push(self),
            Some(earlier) if earlier.variants.is_empty() || self.variants.is_empty() => {
                earlier.variants.clear();
            }
            Some(earlier) => {
                earlier.variants.extend(self.variants);
                earlier.variants.sort_unstable_by_key(|range| (range.start, range.end));
                earlier.variants.dedup();
            }
        }
    }

    /// Returns the part of the warning that analysts see.
    pub fn notice(&self, site: &SiteName) -> String {
        format!("site {site}: {}", self.verdict)
    }
}

/// Formats the whole warning, for the site's operator.
impl fmt::Display for SiteWarning {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self.detail.as_str() {
            "" => f.write_str(&self.verdict),
            detail => write!(f, "{} ({detail})", self.verdict),
        }
    }
}

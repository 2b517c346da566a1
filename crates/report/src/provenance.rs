use serde::{Deserialize, Serialize};

use crate::Results;

pub(crate) const PROGRAM: &str = concat!("cofit ", env!("CARGO_PKG_VERSION"));

/// Where a set of results came from. It travels with every export.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Provenance {
    pub scan: String,
    /// The model, the freeze and the like, in the order in which to show them.
    pub fields: Vec<(String, String)>,
}

impl Provenance {
    pub fn field(&self, name: &str) -> Option<&str> {
        self.fields.iter().find(|(field, _)| field == name).map(|(_, value)| value.as_str())
    }
}

impl Results {
    /// The provenance, with what the rows themselves say, as JSON.
    pub(crate) fn provenance_json(&self) -> String {
        let site_sets = self.site_sets().iter().filter(|cohort| cohort.rows > 0).map(|cohort| {
            serde_json::json!({"sites": cohort.sites, "people": cohort.people, "rows": cohort.rows})
        });
        let json = serde_json::json!({
            "program": PROGRAM,
            "scan": self.provenance.scan,
            "fields": self.provenance.fields,
            "variant_list": self.list.digest().to_string(),
            "variants": self.list.len(),
            "published": self.published(),
            "refused": self.refused(),
            "site_sets": site_sets.collect::<Vec<_>>(),
        });
        format!("{json:#}\n")
    }
}

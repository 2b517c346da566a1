//! The description of a scan that accompanies its exports.

use cofit_core::Digest;
use serde::{Deserialize, Serialize};

/// The program's name and version, as exports and reports state them.
pub(crate) const PROGRAM: &str = concat!("cofit ", env!("CARGO_PKG_VERSION"));

/// A description of the scan that produced a set of results. Every export to a file includes it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Provenance {
    /// The scan's id.
    pub scan: String,
    /// Named values such as the model and the freeze, in display order. A name may occur more than
    /// once.
    pub fields: Vec<(String, String)>,
}

/// The name of the field that says how a scan mixes two models or two versions of the data.
const MIXTURE_FIELD: &str = "mixed";

impl Provenance {
    /// Returns the notice that the scan mixes two models or two versions of the data, if it does.
    pub fn mixture(&self) -> Option<&str> {
        self.field(MIXTURE_FIELD)
    }

    /// Adds that notice.
    pub fn set_mixture(&mut self, notice: String) {
        self.fields.push((MIXTURE_FIELD.into(), notice));
    }

    /// Returns the fields for a file that may be deposited in public. They have neither an approver's
    /// name nor a reason.
    pub(crate) fn public_fields(&self) -> Vec<(String, String)> {
        self.fields.iter().filter_map(public_field).collect()
    }

    /// Returns the value of the first field with this name.
    pub fn field(&self, name: &str) -> Option<&str> {
        self.fields.iter().find(|(field, _)| field == name).map(|(_, value)| value.as_str())
    }
}

/// Returns a field as a public file has it, if it does. A digest still tells one loss from another.
pub(crate) fn public_field((name, value): &(String, String)) -> Option<(String, String)> {
    let digest = || Digest::of("cofit ledger loss", value);
    let value = match name.as_str() {
        "approved_by" => return None,
        "ledger_loss" => {
            format!("the consortium's ledger may have lost entries ({:.12})", digest())
        }
        _ => value.clone(),
    };
    Some((name.clone(), value))
}

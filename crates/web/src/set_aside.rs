//! Marks the rows at which a site's dosages were set aside, as the scan's freeze says.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_client::{Error, freeze};
use cofit_core::{Digest, SiteSet, VariantIndex};
use cofit_report::SetAside;
use parking_lot::Mutex;
use serde::Deserialize;
use serde_json::{Value, json};

use crate::local_client::LocalClient;

/// What the sites have set aside in each freeze that has been looked at.
#[derive(Default)]
pub(crate) struct SetAsideCache(Mutex<BTreeMap<Digest, Arc<SetAside>>>);

impl SetAsideCache {
    /// Gives the `row` of a variant the field `set_aside`, if it ignores the dosages of some of its sites.
    pub(crate) async fn mark(
        &self,
        mut client: LocalClient,
        (digest, variant): (Digest, VariantIndex),
        row: &mut Value,
    ) -> Result<(), Error> {
        let known = self.0.lock().get(&digest).cloned();
        let set_aside = match known {
            Some(known) => known,
            None => Arc::new(SetAside(freeze(&mut client, digest).await?.set_aside)),
        };
        let sites = SiteSet::deserialize(&row["sites"]).unwrap_or_default();
        if let Some(ignored) = set_aside.among(variant, &sites) {
            row["set_aside"] = json!(ignored);
        }
        self.0.lock().insert(digest, set_aside);
        Ok(())
    }
}

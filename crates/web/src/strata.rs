//! Tests one variant between the strata of each study that has some, as `cofit compare` and `cofit meta` do.

use std::collections::BTreeMap;

use cofit_client::strata::{Strata, Stratum};
use cofit_client::{Error, snapshot};
use cofit_protocol::ScanId;
use cofit_protocol::analyst::{ScanState, ScanStatus};
use cofit_report::combine::{Effect, FixedEffects, InputRow, StrataTests};
use serde_json::{Value, json};

use crate::local_client::LocalClient;

/// The most scans of a study that is tried as strata. Each costs a read of its plan.
const MAX_STRATA: usize = 24;

/// Returns the tests of each complete study whose scans are disjoint strata of one trait. `rows` has the variant
/// in each scan, as the page gets it.
pub(crate) async fn tests(
    mut client: LocalClient,
    rows: &[(&ScanStatus, &Value)],
) -> Result<Vec<Value>, Error> {
    let mut studies = BTreeMap::<_, Vec<_>>::new();
    for &(scan, row) in rows.iter().filter(|(scan, _)| scan.state == ScanState::Complete) {
        if let Some(place) = scan.study.as_ref().filter(|it| it.rows as usize <= MAX_STRATA) {
            studies.entry((&place.name, place.rows as usize)).or_default().push((scan, row));
        }
    }
    let mut all = Vec::new();
    for ((study, count), scans) in studies {
        let phenotype = &scans[0].0.phenotype;
        if scans.len() != count || scans.iter().any(|(scan, _)| scan.phenotype != *phenotype) {
            continue;
        }
        let mut strata = Vec::new();
        for (scan, _) in &scans {
            let scan = snapshot(&mut client, &scan.id).await?;
            strata.extend(Stratum::read(&mut client, &scan).await?);
        }
        let Ok(strata) = Strata::of(strata) else { continue };
        let row_of = |id: &ScanId| scans.iter().find(|it| it.0.id == *id).map(|it| input_row(it.1));
        let rows = Vec::from_iter(strata.scans.iter().filter_map(|(_, scan)| row_of(&scan.id)));
        let tests = StrataTests::of(&rows, strata.levels.as_deref(), strata.are_ordered);
        let described = |it: Effect| json!({ "beta": it.beta, "se": it.se, "log10p": it.log10p() });
        all.push(json!({
            "study": study,
            "trait": phenotype,
            "column": strata.column,
            "labels": Vec::from_iter(strata.scans.iter().map(|it| &it.0)),
            "interaction": tests.interaction.map(described),
            "heterogeneity_log10p": tests.heterogeneity_log10p(),
            "joint_log10p": tests.joint_log10p(),
            "fixed_effects": FixedEffects::of(&rows).map(|it| described(it.effect)),
        }));
    }
    Ok(all)
}

fn input_row(row: &Value) -> InputRow {
    let [beta, se, chisq] =
        ["beta", "se", "chisq"].map(|it| row["estimate"][it].as_f64().unwrap_or(f64::NAN));
    InputRow { beta, se, chisq, ..InputRow::UNASKED }
}

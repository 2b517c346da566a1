//! Works out a locus's signals from the scans that `cofit scan loci --stepwise` has left in the ledger.
//!
//! A scan's name only says where to look. It counts if it asks for exactly what the search needs.

use std::sync::Arc;

use cofit_client::stepwise::{
    conditional_request, lacking_names, member_name, note_refusal, pinned_request, scan_name,
    variant_name,
};
use cofit_client::{checked_rows, snapshot};
use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use cofit_protocol::ScanId;
use cofit_protocol::analyst::ScanState;
use cofit_report::Results;
use cofit_report::signals::{Region, RegionSpan, Signal};
use serde_json::{Value, json};

use crate::description::row;
use crate::error::HttpError;
use crate::local_client::LocalClient;

/// Describes the signals of a scan's locus, which is counted from one. Returns null unless all the
/// conditional scans that they need have run.
pub(crate) async fn describe(
    mut client: LocalClient,
    (id, locus): (&ScanId, usize),
    span: RegionSpan,
    list: &VariantList,
) -> Result<Value, HttpError> {
    let (name, mut steps) = (Some(scan_name(id, locus)), Vec::new());
    for scan in client.list().await? {
        let has_ended =
            matches!(scan.state, ScanState::Complete | ScanState::Refused | ScanState::Failed);
        if scan.name == name && has_ended {
            steps.push(snapshot(&mut client, &scan.id).await?);
        }
    }
    if steps.is_empty() {
        return Ok(Value::Null);
    }
    steps.sort_by_key(|step| step.status.state != ScanState::Complete);
    let source = snapshot(&mut client, id).await?.request;
    let Some(source) = pinned_request(&mut client, &source).await? else { return Ok(Value::Null) };
    let all = Vec::from_iter(span.variants.clone());
    let unconditioned = rows(&mut client, id, list, &all).await?;
    let status = |variant| unconditioned.get(variant - span.variants.start);
    let mut region = Region::new(&span, status);
    let signals = loop {
        let needed = match region.signals() {
            Ok(signals) => break signals,
            Err(needed) => needed,
        };
        for given in needed {
            let wanted = conditional_request(&source, list, &region, &given);
            let step = steps.iter().find(|step| step.request.body.asks_the_same_as(&wanted));
            let Some(scan) = step.map(|step| &step.status) else { return Ok(Value::Null) };
            match scan.state {
                ScanState::Refused => {
                    note_refusal(&mut region, given, scan.reason.as_deref().unwrap_or_default());
                }
                ScanState::Failed => region.add_failure(given),
                _ => {
                    let found =
                        rows(&mut client, &scan.id, list, &region.step(&given).variants).await?;
                    region.add_scan(given, |place, _| found.get(place));
                }
            }
        }
    };
    let member = |&(number, pip): &(VariantIndex, f64)| json!({ "number": number, "id": member_name(list, number), "pip": pip });
    let signal = |signal: &Signal| {
        let set = Vec::from_iter(signal.credible_set.iter().map(member));
        json!({
            "lead": row(list, signal.lead, status(signal.lead)),
            "set": set,
            "flags": Vec::from_iter(signal.flags.iter().map(|flag| flag.label())),
            "lacking_count": signal.lacking.len(),
            "lacking": lacking_names(list, signal),
        })
    };
    Ok(json!({
        "signals": Vec::from_iter(signals.iter().map(signal)),
        "caveats": region.caveats(&signals, |variant| variant_name(list, variant)),
    }))
}

/// Returns a scan's rows of `variants`, over a list of only those.
async fn rows(
    client: &mut LocalClient,
    scan: &ScanId,
    list: &VariantList,
    variants: &[VariantIndex],
) -> Result<Results, HttpError> {
    let part = Arc::new(variants.iter().map(|&variant| list.get(variant)).collect());
    Ok(checked_rows(client, std::slice::from_ref(scan), part, variants).await?.0.remove(0))
}

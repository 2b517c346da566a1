//! Works out a locus's signals from the scans that `cofit scan loci --stepwise` has left in the ledger.
//!
//! A scan's name only says where to look. It counts if it asks for exactly what the search needs.

use std::sync::Arc;

use cofit_client::stepwise::{
    conditional_request, lacking_names, member_name, note_refusal, pinned_request, repeat_name,
    repeat_request, scan_name, variant_name,
};
use cofit_client::{checked_rows, snapshot};
use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::{ScanState, Snapshot};
use cofit_protocol::{ScanId, ScanRequest, SourceInputs};
use cofit_report::Results;
use cofit_report::signals::{ColocPriors, Region, RegionSpan, Signal, Thresholds, colocalise};
use serde_json::{Value, json};

use crate::description::row;
use crate::error::HttpError;
use crate::local_client::LocalClient;

/// The outcome of a locus's search, under the default thresholds.
pub(crate) struct LocusSignals {
    span: RegionSpan,
    /// The rows of the region in the scan itself.
    rows: Results,
    region: Region,
    signals: Vec<Signal>,
}

impl LocusSignals {
    /// Finds the signals of a scan's locus, which is counted from one. Returns `None` unless all the
    /// conditional scans that they need have run.
    pub(crate) async fn find(
        mut client: LocalClient,
        (id, locus): (&ScanId, usize),
        span: RegionSpan,
        list: &VariantList,
    ) -> Result<Option<Self>, HttpError> {
        let names = [scan_name(id, locus), repeat_name(id)].map(Some);
        let (mut steps, mut followed) = (Vec::new(), Vec::new());
        for scan in client.list().await? {
            let has_ended =
                matches!(scan.state, ScanState::Complete | ScanState::Refused | ScanState::Failed);
            if scan.name == names[0] && has_ended {
                steps.push(snapshot(&mut client, &scan.id).await?);
            } else if scan.name == names[1] && scan.state == ScanState::Complete {
                followed.push(snapshot(&mut client, &scan.id).await?);
            }
        }
        if steps.is_empty() {
            return Ok(None);
        }
        steps.sort_by_key(|step| step.status.state != ScanState::Complete);
        let source = snapshot(&mut client, id).await?;
        let wanted = repeat_request(&source.request.body, std::slice::from_ref(&span));
        followed.retain(|repeat| {
            let variants = repeat.request.body.variants.within([span.variants.clone()].into_iter());
            ScanRequest { variants, ..repeat.request.body.clone() }.asks_the_same_as(&wanted)
        });
        let all = Vec::from_iter(span.variants.clone());
        for scan in [&source].into_iter().chain(&followed) {
            let found = rows(&mut client, &scan.status.id, list, &all).await?;
            let mut region = Region::new(
                &span,
                Thresholds::default(),
                &source.request.body.analysis.conditioning,
                |variant| found.get(variant - span.variants.start),
            );
            region.is_on_later_data = scan.status.id != *id;
            if let Some(signals) = replay(&mut client, &mut region, scan, &steps, list).await? {
                let rows = match region.is_on_later_data {
                    true => rows(&mut client, id, list, &all).await?,
                    false => found,
                };
                return Ok(Some(Self { span, rows, region, signals }));
            }
        }
        Ok(None)
    }

    /// Returns the signals and their caveats, as the page expects them.
    pub(crate) fn describe(&self, list: &VariantList) -> Value {
        let member = |&(number, pip): &(VariantIndex, f64)| json!({ "number": number, "id": member_name(list, number), "pip": pip });
        let signal = |signal: &Signal| {
            json!({
                "lead": row(list, signal.lead, self.rows.get(signal.lead - self.span.variants.start)),
                "conditional": signal.estimate,
                "set": Vec::from_iter(signal.credible_set.iter().map(member)),
                "flags": Vec::from_iter(signal.flags.iter().map(|flag| flag.label())),
                "lacking_count": signal.lacking.len(),
                "lacking": lacking_names(list, signal),
            })
        };
        json!({
            "signals": Vec::from_iter(self.signals.iter().map(signal)),
            "caveats": self.region.caveats(&self.signals, |variant| variant_name(list, variant)),
        })
    }

    /// Describes the colocalisation of each of these signals with each of another scan's.
    pub(crate) fn pairs_with(&self, other: &Self, list: &VariantList) -> Vec<Value> {
        let pair = |one: &Signal, other: &Signal| {
            json!({
                "leads": ([one, other].map(|it| member_name(list, it.lead))),
                "posteriors": colocalise(one, other, ColocPriors::default()),
                "flags": Vec::from_iter(one.flags.union(&other.flags).map(|flag| flag.label())),
            })
        };
        self.signals.iter().flat_map(|one| other.signals.iter().map(|it| pair(one, it))).collect()
    }
}

/// Gives `region` the `steps` that follow a scan, and returns its signals unless one is lacking.
async fn replay(
    client: &mut LocalClient,
    region: &mut Region,
    followed: &Snapshot,
    steps: &[Snapshot],
    list: &VariantList,
) -> Result<Option<Vec<Signal>>, HttpError> {
    let Some(source) = pinned_request(client, &followed.request).await? else { return Ok(None) };
    loop {
        let needed = match region.signals() {
            Ok(signals) => return Ok(Some(signals)),
            Err(needed) => needed,
        };
        for given in needed {
            let wanted = conditional_request(&source, list, region, &given);
            let step = steps.iter().find(|step| step.request.body.asks_the_same_as(&wanted));
            let Some(scan) = step.map(|step| &step.status) else { return Ok(None) };
            let reason = scan.reason.as_deref().unwrap_or_default();
            match scan.state {
                ScanState::Refused => _ = note_refusal(region, given, reason),
                ScanState::Failed if reason.contains(SourceInputs::CHANGED) => return Ok(None),
                ScanState::Failed => region.add_failure(given),
                _ => {
                    let found = rows(client, &scan.id, list, &region.step(&given).variants).await?;
                    region.add_scan(given, |place, _| found.get(place));
                }
            }
        }
    }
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

//! Runs the conditional scans of `cofit scan loci --stepwise`.
//!
//! All regions take each step together. A scan's request key follows from what it asks, so a repeated
//! command finds the scans that it has submitted, and keeps no state of its own.

use std::collections::BTreeSet;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::stepwise::{
    conditional_request, has_signed_substitute, note_refusal, pinned_request, scan_name,
    variant_name,
};
use cofit_client::{Analyst, snapshot};
use cofit_core::{Coding, Digest, Policy};
use cofit_protocol::analyst::{ScanState, Snapshot};
use cofit_protocol::{FitDefinition, ScanId, ScanLabels, ScanRequest, SourceInputs};
use cofit_report::Results;
use cofit_report::signals::{Conditioning, Region, Signal, regions};

use super::follow::follow_printing;

/// The search for the signals of one complete scan.
struct Search<'a> {
    id: &'a ScanId,
    request: ScanRequest,
    results: &'a Results,
    regions: Vec<Region>,
    notices: BTreeSet<String>,
}

/// A conditional scan that a region needs.
struct Step {
    region: usize,
    given: Conditioning,
    /// How many scans of this step failed or were refused under earlier commands.
    attempt: u32,
}

/// Returns the signals of each region of the scan `id`, whose rows are `results`, in genome order.
pub(super) async fn signals(
    analyst: &mut Analyst,
    id: &ScanId,
    results: &Results,
) -> Result<Vec<Vec<Signal>>> {
    let source = snapshot(analyst, id).await?;
    if let Some(obstacle) = obstacle(analyst.charter.rules.policy, &source, results) {
        bail!("--stepwise {obstacle}");
    }
    let request = pinned_request(analyst, &source.request).await?.context(
        "--stepwise cannot tell whether the sites still have the data of so old a scan; scan again",
    )?;
    let regions = regions(results);
    let mut search = Search { id, request, results, regions, notices: BTreeSet::new() };
    loop {
        let (mut found, mut steps) = (Vec::new(), Vec::new());
        for (region, outcome) in search.regions.iter().map(Region::signals).enumerate() {
            match outcome {
                Ok(signals) => found.push(signals),
                Err(needed) => {
                    steps.extend(needed.into_iter().map(|given| Step {
                        region,
                        given,
                        attempt: 0,
                    }));
                }
            }
        }
        if steps.is_empty() {
            search.print_notices(&found);
            return Ok(found);
        }
        if std::io::IsTerminal::is_terminal(&std::io::stderr()) {
            eprintln!("{} of {} loci are done", found.len(), search.regions.len());
        }
        while !steps.is_empty() {
            steps = search.run(analyst, steps).await?;
        }
    }
}

/// Says why a scan's model cannot be fitted again with conditioning variants, if it cannot.
fn obstacle(policy: Policy, source: &Snapshot, results: &Results) -> Option<&'static str> {
    let request = &source.request.body;
    Some(if policy == Policy::Strict {
        "is not offered under the strict policy, whose history would store every lead's dosages"
    } else if source.status.state != ScanState::Complete
        || results.published() < request.variants.count()
    {
        "needs a complete scan; see `cofit scan status`"
    } else if request.analysis.options.polygenic {
        "cannot follow a scan with --polygenic, which allows no --condition; scan without it"
    } else if request.analysis.options.coding != Coding::Additive {
        "cannot follow a scan with --coding, since conditioning is additive; scan without it"
    } else if results.site_sets().iter().any(|it| it.rows > 0 && results.is_reduced(it)) {
        "cannot follow a scan that lost a site, whose rows are of different people; scan again"
    } else {
        return None;
    })
}

impl Search<'_> {
    /// Submits the `steps` together, and gives their regions the outcomes. Returns those to try again.
    async fn run(&mut self, analyst: &mut Analyst, steps: Vec<Step>) -> Result<Vec<Step>> {
        let requests = Vec::from_iter(steps.iter().map(|step| self.request_for(step)));
        let used = analyst.used_keys(steps.iter().map(|step| self.key(step)).collect()).await?;
        ensure!(
            used.len() == steps.len()
                || analyst.current_freeze().await?.digest == self.request.freeze,
            "--stepwise needs the genotypes of scan {}, and there is a newer freeze; scan again",
            self.id
        );
        let definition = self.request.labels.source.as_ref().and_then(|it| it.definition);
        ensure!(
            used.len() == steps.len() || definition == Some(FitDefinition::CURRENT),
            "--stepwise cannot follow scan {}, which an earlier release fitted under another \
             definition; scan again",
            self.id
        );
        let mut ids = Vec::new();
        while ids.len() < requests.len() {
            ids.extend(analyst.submit_some(&requests[ids.len()..]).await?);
        }
        let (mut again, mut stopped) = (Vec::new(), String::new());
        for ((step, request), id) in steps.into_iter().zip(&requests).zip(&ids) {
            let status = follow_printing(analyst, id, false).await?;
            let (locus, reason) = (step.region + 1, status.reason.unwrap_or_default());
            let is_final = has_signed_substitute(analyst, id, &reason).await?;
            match status.state {
                ScanState::Complete => self.read(analyst, step, request, id).await?,
                ScanState::Refused | ScanState::Failed
                    if !is_final && used.contains(&self.key(&step)) =>
                {
                    again.push(Step { attempt: step.attempt + 1, ..step });
                }
                ScanState::Refused => {
                    if !note_refusal(
                        &mut self.regions[step.region],
                        step.given,
                        if is_final { &reason } else { "" },
                    ) {
                        self.notices
                            .insert(format!("scan {id} of locus {locus} was refused: {reason}"));
                    }
                }
                ScanState::Failed if reason.contains(SourceInputs::CHANGED) => bail!(
                    "--stepwise needs the data of scan {}, and a site's have changed; scan again",
                    self.id
                ),
                ScanState::Failed => {
                    self.regions[step.region].add_failure(step.given);
                    self.notices.insert(format!("scan {id} of locus {locus} failed: {reason}"));
                }
                state => stopped += &format!("scan {id} of locus {locus} is {state}: {reason}\n"),
            }
        }
        ensure!(
            stopped.is_empty(),
            "{stopped}Once that is settled, the same command goes on from here"
        );
        Ok(again)
    }

    fn key(&self, step: &Step) -> String {
        let scan = self.regions[step.region].step(&step.given);
        let asked = (scan.variants, scan.is_refit, &step.given, step.attempt);
        format!("stepwise-{}/{:.24}", self.id, Digest::of("cofit pinned step", &asked))
    }

    fn request_for(&self, step: &Step) -> ScanRequest {
        let labels = ScanLabels {
            name: Some(scan_name(self.id, step.region + 1)),
            request_key: Some(self.key(step)),
            ..self.request.labels.clone()
        };
        let (list, region) = (&self.results.list, &self.regions[step.region]);
        ScanRequest { labels, ..conditional_request(&self.request, list, region, &step.given) }
    }

    /// Gives a region the verified rows of the complete scan `id`, which must answer `request`.
    async fn read(
        &mut self,
        analyst: &mut Analyst,
        step: Step,
        request: &ScanRequest,
        id: &ScanId,
    ) -> Result<()> {
        let scan = snapshot(analyst, id).await?;
        ensure!(
            scan.request.body.asks_the_same_as(request),
            "the coordinator answered with scan {id}, which is not the one that was asked for"
        );
        let (rows, ..) = analyst.results_as_of(scan).await?;
        ensure!(rows.published() == request.variants.count(), cofit_client::Error::MissingRows);
        self.regions[step.region].add_scan(step.given, |place, variant| {
            rows.get(if rows.whole_list.is_some() { place } else { variant })
        });
        Ok(())
    }

    fn print_notices(&self, found: &[Vec<Signal>]) {
        self.notices.iter().for_each(|notice| eprintln!("notice: {notice}"));
        for ((locus, region), signals) in (1..).zip(&self.regions).zip(found) {
            for caveat in region.caveats(signals, |it| variant_name(&self.results.list, it)) {
                eprintln!("notice: locus {locus} {caveat}");
            }
        }
    }
}

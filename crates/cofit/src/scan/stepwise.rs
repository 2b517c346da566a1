//! Runs the conditional scans of a search for signals.
//!
//! All regions take each step together, and several searches can take turns. A scan's request key follows from what
//! it asks, so a repeated command finds the scans that it has submitted, and keeps no state of its own.
//! A step that is held or interrupted stops only its own region.
//!
//! Every step analyses the very data of the scan that it follows. Once people have withdrawn, that is no longer
//! possible. The regions are then fitted again without them, and the search follows that *repeat*.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::stepwise::{
    conditional_request, earlier_steps, has_signed_substitute, note_refusal, pinned_request,
    repeat_name, repeat_request, scan_name, variant_name,
};
use cofit_client::{Analyst, snapshot};
use cofit_core::{Coding, DataError, Digest, Policy};
use cofit_protocol::analyst::{ScanState, Snapshot};
use cofit_protocol::{FitDefinition, ScanId, ScanLabels, ScanRequest, SourceInputs};
use cofit_report::Results;
use cofit_report::signals::{Conditioning, Region, RegionSpan, Signal, Thresholds, region_spans};
use cofit_report::summary::loci;

use super::follow::follow_printing;

/// How often one command submits a step whose offsets a site loses meanwhile.
const MAX_ATTEMPTS: u32 = 3;

const GOES_ON: &str = "Once that is settled, the same command goes on from here";

/// The signals of one region.
pub(crate) struct Locus {
    /// Its number among the scan's regions, from one.
    pub number: usize,
    pub span: RegionSpan,
    pub signals: Vec<Signal>,
    /// The scan that has the whole region's rows, for each conditioning.
    pub scans: BTreeMap<Conditioning, ScanId>,
    /// What a reader should know, in phrases that follow "locus 3".
    pub caveats: Vec<String>,
    /// Each step that may yet run, with its state and the reason for that. The locus is unfinished if there is any.
    stops: Vec<(ScanId, String)>,
}

/// A complete scan whose signals are sought.
pub(crate) struct Source {
    pub id: ScanId,
    snapshot: Snapshot,
    /// Its rows, over the freeze's whole list.
    pub results: Results,
    thresholds: Thresholds,
    /// Its regions, in genome order.
    pub spans: Vec<RegionSpan>,
}

/// The verified rows of a complete scan that the search has submitted.
struct Rows {
    id: ScanId,
    snapshot: Snapshot,
    results: Results,
}

/// The search that follows one scan, which is the source or a repeat of it.
pub(crate) struct Search {
    pub source: Arc<Source>,
    followed: ScanId,
    people: u32,
    /// The followed scan's pinned request.
    request: ScanRequest,
    loci: Vec<(Locus, Region)>,
    notices: BTreeSet<String>,
    submitted: Vec<SubmittedStep>,
}

/// A conditional scan that a region needs.
struct Step {
    locus: usize,
    given: Conditioning,
    /// How many scans of this step have failed or been refused.
    attempt: u32,
}

/// A step whose outcome is awaited.
struct SubmittedStep {
    step: Step,
    request: ScanRequest,
    id: ScanId,
    /// Whether an earlier command had submitted it.
    is_old: bool,
}

/// What a search does once its steps have ended.
enum Next {
    /// It tries these steps again, or else takes new ones.
    Retry(Vec<Step>),
    /// It starts again from this repeat.
    Follow(Box<Rows>),
}

impl Source {
    /// Finds the regions of the scan `id`, whose rows are `results`. Fails if it cannot be followed.
    pub(crate) async fn open(
        analyst: &mut Analyst,
        id: &ScanId,
        results: Results,
        thresholds: Thresholds,
    ) -> Result<Arc<Self>> {
        assert!(!results.is_excerpt(), "a step names variants by their places in the freeze");
        let snapshot = snapshot(analyst, id).await?;
        if let Some(obstacle) = obstacle(analyst.charter.rules.policy, &snapshot, &results) {
            bail!("the search for signals in scan {id} {obstacle}");
        }
        let spans = region_spans(&results.list, loci(&results, thresholds.locus_log10p));
        Ok(Arc::new(Self { id: id.clone(), snapshot, results, thresholds, spans }))
    }

    /// Returns the signals of each region that `is_wanted`, in genome order.
    pub(crate) async fn signals(
        self: &Arc<Self>,
        analyst: &mut Analyst,
        is_wanted: impl Fn(&RegionSpan) -> bool,
    ) -> Result<Vec<Locus>> {
        let mut search = Search::new(analyst, self.clone(), None, is_wanted).await?;
        while search.advance(analyst).await? {}
        Ok(search.into_loci())
    }
}

/// Prints the caveats of each locus. `scope` follows its number, as in " of ldl".
pub(crate) fn print_caveats(loci: &[Locus], scope: &str) {
    for Locus { number, caveats, .. } in loci {
        caveats.iter().for_each(|caveat| eprintln!("notice: locus {number}{scope} {caveat}"));
    }
}

/// Fails if a step of some locus is held or was interrupted. The message gives each cause once.
pub(crate) fn require_no_stops<'a>(loci: impl IntoIterator<Item = &'a Locus>) -> Result<()> {
    let mut causes = BTreeMap::<_, (String, Vec<_>)>::new();
    for Locus { number, stops, .. } in loci {
        for (id, why) in stops {
            let scan = format!("scan {id} of locus {number}");
            let known = causes.entry(why.replace(&id.0, ""));
            known
                .and_modify(|it| it.1.push(scan.clone()))
                .or_insert_with(|| (format!("{scan} is {why}"), Vec::new()));
        }
    }
    let lines = causes.into_values().map(|(first, others)| match others.is_empty() {
        true => first + "\n",
        false => format!("{first}\nThe same goes for {}\n", others.join(", ")),
    });
    let text = String::from_iter(lines);
    ensure!(text.is_empty(), "{text}{GOES_ON}");
    Ok(())
}

/// Says why a scan's model cannot be fitted again with conditioning variants, if it cannot.
pub(crate) fn obstacle(
    policy: Policy,
    source: &Snapshot,
    results: &Results,
) -> Option<&'static str> {
    let request = &source.request.body;
    Some(if policy == Policy::Strict {
        "is not offered under the strict policy, whose history would store every lead's dosages"
    } else if source.status.state != ScanState::Complete
        || results.published() < request.variants.count()
    {
        "needs a complete scan; see `cofit scan status`"
    } else if request.offset_source().is_some() {
        "cannot follow a step of another search; name the scan with --polygenic itself"
    } else if request.analysis.options.coding != Coding::Additive {
        "cannot follow a scan with --coding, since conditioning is additive; scan without it"
    } else if results.site_sets().iter().any(|it| it.rows > 0 && results.is_reduced(it)) {
        "cannot follow a scan that lost a site, whose rows are of different people; scan again"
    } else {
        return None;
    })
}

fn people(results: &Results) -> u32 {
    results.full_site_set().map_or(0, |it| it.people)
}

impl Rows {
    /// Reads the complete scan `id`, which must answer `request`, a step of the search of `source`.
    async fn read(
        analyst: &mut Analyst,
        source: &Source,
        request: &ScanRequest,
        id: &ScanId,
    ) -> Result<Self> {
        let snapshot = snapshot(analyst, id).await?;
        ensure!(
            snapshot.request.body.asks_the_same_as(request),
            "the coordinator answered with scan {id}, which is not the one that was asked for"
        );
        // The analyst has accepted the followed scan's errors, and a lead that a site has set aside gets a flag.
        let errors = |of: &Snapshot| {
            Vec::from_iter(of.status.notices.iter().filter_map(|it| DataError::reported_by(it)))
        };
        let accepted = [errors(&source.snapshot), vec![DataError::UnusedCondition]].concat();
        let readable = match errors(&snapshot).iter().all(|it| accepted.contains(it)) {
            true => snapshot.clone().despite_checks(),
            false => snapshot.clone(),
        };
        let (results, ..) = analyst.results_as_of(readable).await?;
        ensure!(results.published() == request.variants.count(), cofit_client::Error::MissingRows);
        Ok(Self { id: id.clone(), snapshot, results })
    }
}

impl Search {
    /// Prepares the search in all regions of `source`, and submits nothing yet.
    pub(crate) async fn of_all_regions(analyst: &mut Analyst, source: Arc<Source>) -> Result<Self> {
        Self::new(analyst, source, None, |_| true).await
    }

    async fn new(
        analyst: &mut Analyst,
        source: Arc<Source>,
        repeat: Option<&Rows>,
        is_wanted: impl Fn(&RegionSpan) -> bool,
    ) -> Result<Self> {
        let (followed, snapshot, results) = match repeat {
            Some(rows) => (&rows.id, &rows.snapshot, &rows.results),
            None => (&source.id, &source.snapshot, &source.results),
        };
        let request = pinned_request(analyst, &snapshot.request).await?.with_context(|| {
            format!("scan {followed} is too old to tell whether the sites still have its data; scan again")
        })?;
        let row = |variant| {
            repeat.map_or_else(|| results.get(variant), |it| it.results.in_freeze(variant))
        };
        let start = |(number, span): (usize, &RegionSpan)| {
            let mut region =
                Region::new(span, source.thresholds, &request.analysis.conditioning, row);
            region.is_on_later_data = repeat.is_some();
            let (signals, caveats, stops) = Default::default();
            let scans = BTreeMap::from([(Vec::new(), followed.clone())]);
            (Locus { number, span: span.clone(), signals, scans, caveats, stops }, region)
        };
        let loci = (1..).zip(&source.spans).filter(|it| is_wanted(it.1)).map(start).collect();
        let (followed, people) = (followed.clone(), people(results));
        let (notices, submitted) = Default::default();
        Ok(Self { source, followed, people, request, loci, notices, submitted })
    }

    /// Waits for the steps that it has submitted, and submits the next. Returns whether there are any. The sites
    /// run them without the caller, who can meanwhile advance other searches.
    pub(crate) async fn advance(&mut self, analyst: &mut Analyst) -> Result<bool> {
        loop {
            let repeat = match self.collect(analyst).await? {
                Next::Follow(repeat) => *repeat,
                Next::Retry(steps) => {
                    let steps = if steps.is_empty() { self.next_steps() } else { steps };
                    if steps.is_empty() {
                        return Ok(false);
                    }
                    let Some(repeat) = self.submit(analyst, steps).await? else { return Ok(true) };
                    repeat
                }
            };
            let is_wanted =
                |span: &RegionSpan| self.loci.iter().any(|it| it.0.span.variants == span.variants);
            *self = Self::new(analyst, self.source.clone(), Some(&repeat), is_wanted).await?;
        }
    }

    /// Prints the notices of a search that cannot advance any more, and returns its loci in genome order.
    pub(crate) fn into_loci(self) -> Vec<Locus> {
        self.notices.iter().for_each(|notice| eprintln!("notice: {notice}"));
        self.loci.into_iter().map(|it| it.0).collect()
    }

    /// Returns the steps that the regions need, and gives the other loci their signals.
    fn next_steps(&mut self) -> Vec<Step> {
        let (mut steps, mut done) = (Vec::new(), 0);
        for (place, (locus, region)) in self.loci.iter_mut().enumerate() {
            // A stopped region's later steps depend on the outcome that it lacks.
            while let Some(needed) = region.signals().err().filter(|_| !locus.stops.is_empty()) {
                needed.into_iter().for_each(|given| region.add_stop(given));
            }
            match region.signals() {
                Ok(signals) => {
                    let name = |variant| variant_name(&self.source.results.list, variant);
                    locus.caveats = region.caveats(&signals, name);
                    (locus.signals, done) = (signals, done + 1);
                }
                Err(needed) => steps.extend(needed.into_iter().map(|given| Step {
                    locus: place,
                    given,
                    attempt: 0,
                })),
            }
        }
        if !steps.is_empty() && std::io::IsTerminal::is_terminal(&std::io::stderr()) {
            eprintln!("{done} of {} loci of scan {} are done", self.loci.len(), self.source.id);
        }
        steps
    }

    /// Submits the `steps` together. If people have withdrawn, it returns the repeat to follow instead.
    async fn submit(&mut self, analyst: &mut Analyst, steps: Vec<Step>) -> Result<Option<Rows>> {
        let requests = Vec::from_iter(steps.iter().map(|step| self.request_for(step)));
        let used = analyst.used_keys(steps.iter().map(|step| self.key(step)).collect()).await?;
        if used.len() < steps.len() {
            if let Some(repeat) = self.repeat(analyst, false).await? {
                return Ok(Some(repeat));
            } else if let Some(why) = self.why_no_new_steps(analyst).await? {
                let ids = earlier_steps(analyst, &requests).await?.context(why)?;
                for ((step, request), id) in steps.into_iter().zip(requests).zip(ids) {
                    self.submitted.push(SubmittedStep { step, request, id, is_old: true });
                }
                return Ok(None);
            }
        }
        let mut ids = Vec::new();
        while ids.len() < requests.len() {
            ids.extend(analyst.submit_some(&requests[ids.len()..]).await?);
        }
        for ((step, request), id) in steps.into_iter().zip(requests).zip(ids) {
            let is_old = used.contains(&self.key(&step));
            self.submitted.push(SubmittedStep { step, request, id, is_old });
        }
        Ok(None)
    }

    /// Waits for the submitted steps, and gives their regions the outcomes.
    async fn collect(&mut self, analyst: &mut Analyst) -> Result<Next> {
        let mut retries = Vec::new();
        for SubmittedStep { step, request, id, is_old } in std::mem::take(&mut self.submitted) {
            let (request, id) = (&request, &id);
            let status = follow_printing(analyst, id, false).await?;
            let reason = status.reason.unwrap_or_default();
            let is_final = has_signed_substitute(analyst, id, &reason).await?;
            let may_pass_now = !is_final && is_old
                || reason.contains(SourceInputs::LOST_OFFSETS) && step.attempt < MAX_ATTEMPTS;
            let retry = Step { attempt: step.attempt + 1, given: step.given.clone(), ..step };
            let has_failed = matches!(status.state, ScanState::Refused | ScanState::Failed);
            let may_pass_now = may_pass_now && has_failed && self.can_take(analyst, &retry).await?;
            let (locus, region) = &mut self.loci[step.locus];
            let scan = format!("scan {id} of locus {}", locus.number);
            match status.state {
                ScanState::Complete => {
                    let rows = Rows::read(analyst, &self.source, request, id).await?;
                    locus.scans.entry(step.given.clone()).or_insert(id.clone());
                    region.add_scan(step.given, |_, variant| rows.results.in_freeze(variant));
                }
                ScanState::Refused | ScanState::Failed if may_pass_now => retries.push(retry),
                ScanState::Refused => {
                    if !note_refusal(region, step.given, if is_final { &reason } else { "" }) {
                        self.notices.insert(format!("{scan} was refused: {reason}"));
                    }
                }
                ScanState::Failed if reason.contains(SourceInputs::CHANGED) => {
                    let repeat = self.repeat(analyst, true).await?;
                    return repeat.map(|it| Next::Follow(it.into())).with_context(|| {
                        format!(
                            "the search for signals needs the data of scan {}, and a site's have \
                             changed; scan again",
                            self.source.id
                        )
                    });
                }
                ScanState::Failed => {
                    region.add_failure(step.given);
                    self.notices.insert(format!("{scan} failed: {reason}"));
                }
                state => {
                    region.add_stop(step.given);
                    locus.stops.push((id.clone(), format!("{state}: {reason}")));
                }
            }
        }
        Ok(Next::Retry(retries))
    }

    /// Says why new scans would lack the genotypes or the definition of the followed one, if they would. The search
    /// can then only read the steps that have run.
    async fn why_no_new_steps(&self, analyst: &mut Analyst) -> Result<Option<String>> {
        let id = &self.source.id;
        let definition = self.request.labels.source.as_ref().and_then(|it| it.definition);
        Ok(if !analyst.is_present_freeze(self.request.freeze).await? {
            Some(format!(
                "the search for signals needs the genotypes of scan {id}, and there is a newer freeze, \
                 or one is due; scan again"
            ))
        } else if definition != Some(FitDefinition::CURRENT) {
            Some(format!(
                "the search for signals cannot follow scan {id}, which an earlier release fitted under \
                 another definition; scan again"
            ))
        } else {
            None
        })
    }

    /// Returns whether `step` can be submitted, or has been.
    async fn can_take(&self, analyst: &mut Analyst, step: &Step) -> Result<bool> {
        Ok(self.why_no_new_steps(analyst).await?.is_none()
            || earlier_steps(analyst, &[self.request_for(step)]).await?.is_some())
    }

    /// Returns a repeat of the regions that has fewer people than the followed scan, if there is one. If it
    /// `is_needed`, one is submitted. Polygenic offsets were fitted to those who have left, so they allow none.
    async fn repeat(&self, analyst: &mut Analyst, is_needed: bool) -> Result<Option<Rows>> {
        let mut request = repeat_request(&self.source.snapshot.request.body, &self.source.spans);
        request.labels.name = Some(repeat_name(&self.source.id));
        for attempt in (0_u32..).take_while(|_| !self.request.analysis.options.polygenic) {
            let asked = Digest::of("cofit repeated loci", &(&request.variants, attempt));
            let key = format!("stepwise-{}/{asked:.24}", self.followed);
            let is_new = analyst.used_keys(vec![key.clone()]).await?.is_empty();
            (request.labels.request_key, request.nonce) = (Some(key), cofit_client::fresh_nonce());
            let only = std::slice::from_ref(&request);
            let (id, is_new) = if is_new && !analyst.is_present_freeze(request.freeze).await? {
                let Some(mut ids) = earlier_steps(analyst, only).await? else { break };
                (ids.remove(0), false)
            } else if is_new && !is_needed {
                break;
            } else {
                (analyst.submit_some(only).await?.remove(0), is_new)
            };
            let status = follow_printing(analyst, &id, false).await?;
            if status.state == ScanState::Complete {
                let rows = Rows::read(analyst, &self.source, &request, &id).await?;
                if people(&rows.results) < self.people {
                    return Ok(Some(rows));
                }
            } else if is_needed && !matches!(status.state, ScanState::Refused | ScanState::Failed) {
                let (state, reason) = (status.state, status.reason.unwrap_or_default());
                bail!("scan {id}, which fits the loci again, is {state}: {reason}\n{GOES_ON}");
            }
            if is_new {
                break;
            }
        }
        Ok(None)
    }

    fn key(&self, step: &Step) -> String {
        let (locus, region) = &self.loci[step.locus];
        let scan = region.step(&step.given);
        let asked = (scan.variants, scan.is_refit, &step.given, step.attempt);
        let key =
            format!("stepwise-{}/{:.24}", self.followed, Digest::of("cofit pinned step", &asked));
        // The web page finds a step by its locus's number, which another threshold changes.
        match self.source.thresholds.locus_log10p == Thresholds::default().locus_log10p {
            true => key,
            false => format!("{key}/{}", locus.number),
        }
    }

    fn request_for(&self, step: &Step) -> ScanRequest {
        let (locus, region) = &self.loci[step.locus];
        let labels = ScanLabels {
            name: Some(scan_name(&self.source.id, locus.number)),
            request_key: Some(self.key(step)),
            ..self.request.labels.clone()
        };
        let list = &self.source.results.list;
        ScanRequest { labels, ..conditional_request(&self.request, list, region, &step.given) }
    }
}

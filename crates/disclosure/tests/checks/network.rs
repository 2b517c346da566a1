//! Runs a consortium's jobs in one thread, with every site's history in a temporary directory.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Digest, DisclosureThresholds, Policy, SecureSum, SiteName, SiteSet};
use cofit_disclosure::Consortium;
use cofit_disclosure::checks::*;
use futures::FutureExt;

use crate::cohort::{Files, Model, Random};

/// One site, with its gateway's state.
pub(crate) struct Site {
    pub(crate) name: SiteName,
    pub(crate) files: Files,
    pub(crate) directory: PathBuf,
    pub(crate) secret: [u8; 32],
    pub(crate) history: History,
    /// Whether its operator consents to whatever is asked.
    pub(crate) consents: bool,
}

impl Site {
    /// Forgets all that is not on the disk.
    pub(crate) fn restart(&mut self) {
        self.history = History::open(&self.directory, self.secret, self.name.clone()).unwrap();
    }
}

/// What the jobs so far have cost.
#[derive(Clone, Default)]
pub(crate) struct Cost {
    /// The time for which the first site, which is the largest, has computed.
    pub(crate) first_site_time: Duration,
    pub(crate) rounds: usize,
    pub(crate) bytes: usize,
    pub(crate) jobs: usize,
}

/// A secure sum that counts its rounds and bytes.
pub(crate) struct CountedSum(LocalSum, Arc<[AtomicUsize; 2]>);

impl CountedSum {
    fn count(&self, bytes: usize) {
        if self.0.site_index() == 0 {
            self.1[0].fetch_add(1, Relaxed);
            self.1[1].fetch_add(bytes, Relaxed);
        }
    }
}

impl SecureSum for CountedSum {
    fn site_count(&self) -> usize {
        self.0.site_count()
    }

    fn site_index(&self) -> usize {
        self.0.site_index()
    }

    async fn sum_i64(&mut self, mine: Vec<i64>) -> Vec<i64> {
        self.count(8 * mine.len());
        self.0.sum_i64(mine).await
    }

    async fn sum_f64(&mut self, mine: Vec<f64>) -> Vec<f64> {
        self.count(64 * mine.len());
        self.0.sum_f64(mine).await
    }
}

/// Why a job gave no result.
#[derive(Debug)]
pub(crate) enum Stopped {
    Declined(HistoryError),
    Crashed,
}

/// A consortium.
pub(crate) struct Network {
    pub(crate) sites: Vec<Site>,
    pub(crate) rules: DisclosureThresholds,
    pub(crate) groups: Vec<SiteSet>,
    /// The sites of the next jobs.
    pub(crate) present: SiteSet,
    /// The records of the jobs that all their sites finished.
    pub(crate) ledger: Vec<HistoryRecord>,
    /// Whether the next job is abandoned as soon as one site has finished it.
    pub(crate) crashes: bool,
    pub(crate) cost: Cost,
    pub(crate) random: Random,
    requests: usize,
    _directory: tempfile::TempDir,
}

impl Network {
    /// Makes one group of sites named `a`, `b` and so on, with `age` and `sex` registered.
    pub(crate) fn new(policy: Policy, sizes: &[usize], seed: u64) -> Self {
        let root = tempfile::tempdir().unwrap();
        let site = |(index, &size): (usize, &usize)| {
            let name = SiteName::from(&char::from(b'a' + index as u8).to_string()[..]);
            let (directory, secret) = (root.path().join(name.as_str()), [index as u8; 32]);
            let files = Files {
                index,
                people: (0..size).map(|person| format!("person{person}")).collect(),
                withdrawn: vec![false; size],
                columns: BTreeMap::new(),
                registered: vec!["age".into(), "sex".into()],
                generator: None,
                missing_calls: None,
            };
            let history = History::open(&directory, secret, name.clone()).unwrap();
            Site { name, files, directory, secret, history, consents: true }
        };
        let sites: Vec<Site> = sizes.iter().enumerate().map(site).collect();
        let present: SiteSet = sites.iter().map(|site| site.name.clone()).collect();
        let mut network = Self {
            sites,
            rules: DisclosureThresholds::of(policy),
            groups: vec![present.clone()],
            present,
            ledger: Vec::new(),
            crashes: false,
            cost: Cost::default(),
            random: Random(seed),
            requests: 0,
            _directory: root,
        };
        network.add("age", |r, site, _| (50.0 + site as f64 + 12.0 * r.normal()).round());
        network.add("sex", |r, _, _| r.chance(0.47).into());
        network
    }

    /// Adds a column at every site. `value` is given the site and the person.
    pub(crate) fn add(
        &mut self,
        name: &str,
        mut value: impl FnMut(&mut Random, usize, usize) -> f64,
    ) {
        for Site { files, .. } in &mut self.sites {
            let values =
                (0..files.people.len()).map(|person| value(&mut self.random, files.index, person));
            files.columns.insert(name.into(), values.collect());
        }
    }

    /// Runs a job at the present sites, and checks that all of them reach the same result.
    pub(crate) fn run<R: PartialEq + std::fmt::Debug>(
        &mut self,
        job: impl AsyncFn(&Consortium, &mut Site, &mut CountedSum) -> Result<R, HistoryError>,
    ) -> Result<R, Stopped> {
        let (counters, job) = (Arc::new(Default::default()), &job);
        let (rules, groups, sites) = (&self.rules, &self.groups[..], &self.present);
        let present = self.sites.iter_mut().filter(|site| sites.contains(&site.name));
        let run = |(site, sum): (_, _)| {
            let (site, mut sum): (&mut Site, _) = (site, CountedSum(sum, Arc::clone(&counters)));
            let me = site.name.clone();
            Box::pin(async move { job(&Consortium { rules, groups, sites, me: &me }, site, &mut sum).await }.fuse())
        };
        let mut runs: Vec<_> = present.zip(local_sums(sites.len())).map(run).collect();
        let mut results = Vec::new();
        while results.len() < runs.len() {
            for (index, run) in runs.iter_mut().enumerate() {
                let start = Instant::now();
                results.extend(run.now_or_never().transpose().map_err(Stopped::Declined)?);
                self.cost.first_site_time += start.elapsed() * u32::from(index == 0);
                if !results.is_empty() && std::mem::take(&mut self.crashes) {
                    return Err(Stopped::Crashed);
                }
            }
        }
        self.cost.rounds += counters[0].load(Relaxed);
        self.cost.bytes += counters[1].load(Relaxed);
        self.cost.jobs += 1;
        assert!(
            results.iter().all(|result| *result == results[0]),
            "the sites disagree: {results:?}"
        );
        Ok(results.remove(0))
    }

    /// Returns a new submission of `model` on the present sites.
    pub(crate) fn submission(&mut self, model: &Model) -> Submission {
        self.requests += 1;
        let (id, recipe) = (format!("scan{}", self.requests), postcard::to_stdvec(model).unwrap());
        let scan = ScanDefinition { id, recipe, sites: self.present.clone() };
        Submission {
            study: None,
            scan,
            variants: TestedVariants::new(Digest::default(), 0..10),
            scores: Default::default(),
            dry_run: false,
            approval: None,
        }
    }

    /// Runs one admission job.
    pub(crate) fn admit(
        &mut self,
        submissions: &[Submission],
    ) -> Result<Vec<CheckResult>, Stopped> {
        let admissions = self.run(async |consortium, site, sum| {
            let mut submissions = submissions.to_vec();
            submissions
                .iter_mut()
                .flat_map(|s| &mut s.approval)
                .for_each(|a| a.consent = site.consents);
            cofit_disclosure::checks::agree(&mut site.history, sum).await?;
            admit(consortium, &mut site.history, &site.files, &submissions, sum).await
        })?;
        admissions.record.iter().for_each(|record| self.append(record));
        Ok(admissions.decisions)
    }

    /// Appends a record to the ledger, and shows it to its sites.
    fn append(&mut self, record: &HistoryRecord) {
        self.ledger.push(record.clone());
        for site in self.sites.iter_mut().filter(|site| record.sites().contains(&site.name)) {
            site.history.insert(record.clone()).unwrap();
        }
    }

    /// Runs admission jobs until no scan is deferred.
    pub(crate) fn decide(&mut self, submissions: &[Submission]) -> Vec<CheckResult> {
        let mut decisions = self.admit(submissions).unwrap();
        assert_ne!(decisions[0].verdict, CheckVerdict::Deferred);
        let deferred: Vec<_> = (0..decisions.len())
            .filter(|&i| decisions[i].verdict == CheckVerdict::Deferred)
            .collect();
        if !deferred.is_empty() {
            let again =
                self.decide(&deferred.iter().map(|&i| submissions[i].clone()).collect::<Vec<_>>());
            deferred
                .into_iter()
                .zip(again)
                .for_each(|(index, decision)| decisions[index] = decision);
        }
        decisions
    }

    /// Runs a rebuild that carries over the given scans.
    pub(crate) fn rebuild(&mut self, carry_over: &[ScanDefinition]) -> Rebuilt {
        self.rebuild_with(RebuildScans { carry_over, ..RebuildScans::default() })
    }

    pub(crate) fn rebuild_with(&mut self, scans: RebuildScans) -> Rebuilt {
        self.requests += 1;
        let request = Digest::of("request", &self.requests);
        let rebuilt = self.run(async |consortium, site, sum| {
            let Site { history, files, consents, .. } = site;
            let rebuilt =
                rebuild(consortium, history, files, request, || *consents, scans, sum).await?;
            Ok(Rebuilt { changed_here: Vec::new(), ..rebuilt })
        });
        let rebuilt = rebuilt.unwrap();
        self.append(&rebuilt.record);
        rebuilt
    }
}

/// Returns `submission` with an approval of its hold.
pub(crate) fn approved(submission: &Submission, hold: &CheckResult) -> Submission {
    let mut findings =
        submission.approval.clone().map_or_else(Vec::new, |earlier| earlier.findings);
    if let CheckVerdict::Held(hold) = &hold.verdict {
        findings.retain(|_| !hold.approval_lapsed);
        findings.extend(hold.cause.findings());
    }
    let fingerprints = hold.fingerprints.clone();
    let approval = ApprovedHold { fingerprints, recipe: None, findings, consent: false };
    Submission { approval: Some(approval), ..submission.clone() }
}

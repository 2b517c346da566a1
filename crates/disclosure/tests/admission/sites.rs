//! Runs the rules at every site at once, each on its own thread with its own archive.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::path::PathBuf;

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::{Digest, DisclosureThresholds, SecureSum, SiteName, SiteSet};
use cofit_disclosure::*;
use futures::executor::block_on;

use crate::cohort::{Cohort, Scan, Site};

pub struct Sites {
    pub cohort: Cohort,
    pub rules: DisclosureThresholds,
    pub groups: Vec<SiteSet>,
    /// Those that take part in the next sums.
    pub present: SiteSet,
    pub census: Option<VariantEligibility>,
    pub gateways: Vec<Gateway>,
    directory: tempfile::TempDir,
}

pub struct Gateway {
    pub name: SiteName,
    pub history: History,
    pub withdrawn: BTreeSet<String>,
    secret: Digest,
}

/// One site's view of one run.
pub struct Seat<'a> {
    pub at: usize,
    pub consortium: Consortium<'a>,
    pub gateway: &'a mut Gateway,
    pub data: &'a Site,
    census: Option<&'a VariantEligibility>,
}

impl Sites {
    /// Freezes a single variant that every site holds.
    pub fn new(cohort: Cohort, rules: DisclosureThresholds) -> Self {
        let names = (0..cohort.sites.len()).map(|at| SiteName::from(&format!("s{at:02}")[..]));
        let sizes: Vec<_> =
            names.clone().zip(cohort.sites.iter().map(|s| s.people.len() as u64)).collect();
        let (groups, present, directory) = (
            form_groups(&sizes, &DisclosureThresholds { min_group_size: 3, ..rules }),
            names.collect(),
            tempfile::tempdir().unwrap(),
        );
        let mut sites =
            Self { cohort, rules, groups, present, census: None, gateways: Vec::new(), directory };
        sites.gateways = sizes
            .into_iter()
            .enumerate()
            .map(|(at, (name, _))| {
                let secret = Digest::of("test secret", &at);
                let history = History::open(&sites.archive(at), secret).unwrap();
                Gateway { name, history, withdrawn: BTreeSet::new(), secret }
            })
            .collect();
        sites.freeze(&[Vec::new()]).unwrap();
        sites
    }

    pub fn archive(&self, at: usize) -> PathBuf {
        self.directory.path().join(at.to_string())
    }

    pub fn restart(&mut self, at: usize) {
        self.gateways[at].history =
            History::open(&self.archive(at), self.gateways[at].secret).unwrap();
    }

    /// Each variant is given as the sites that lack it.
    pub fn freeze(&mut self, variants: &[Vec<usize>]) -> Result<(), Refusal> {
        let census = self.run(|site_index, mut sum| {
            block_on(async {
                let history = &mut site_index.gateway.history;
                admit_freeze(
                    &site_index.consortium,
                    history,
                    &site_index.data.people,
                    &|_| None,
                    &mut sum,
                )
                .await?;
                let people = site_index.data.people.len() as u32;
                let counts = |lacking: &Vec<usize>| match lacking.contains(&site_index.at) {
                    true => VariantCounts { present: false, carriers: 0, missing: 0 },
                    false => VariantCounts { present: true, carriers: 1000, missing: people / 20 },
                };
                let mine: Vec<_> = variants.iter().map(counts).collect();
                Ok(take_census(&site_index.consortium, people, &mine, &mut sum).await)
            })
        })?;
        self.census = Some(census);
        Ok(())
    }

    pub fn admit(&mut self, scan: &Scan) -> Result<Admission, Refusal> {
        self.run(|site_index, mut sum| block_on(site_index.admit(scan, false, &mut sum)))
    }

    /// Runs `job` at each present site, and checks that all get the same answer.
    pub fn run<T: PartialEq + Debug + Send>(
        &mut self,
        job: impl Fn(Seat, LocalSum) -> T + Sync,
    ) -> T {
        let mut answers = self.run_each(job);
        assert!(answers.iter().all(|answer| *answer == answers[0]), "sites differ: {answers:?}");
        answers.remove(0)
    }

    pub fn run_each<T: Send>(&mut self, job: impl Fn(Seat, LocalSum) -> T + Sync) -> Vec<T> {
        let (rules, groups, sites, census) =
            (&self.rules, &self.groups, &self.present, self.census.as_ref());
        let all = self.gateways.iter_mut().zip(&self.cohort.sites).enumerate();
        let present = all.filter(|(_, (gateway, _))| sites.contains(&gateway.name));
        let job = &job;
        std::thread::scope(|scope| {
            let threads: Vec<_> = present
                .zip(local_sums(sites.len()))
                .map(|((at, (gateway, data)), sum)| {
                    scope.spawn(move || {
                        let consortium =
                            Consortium { rules, groups, sites, me: &gateway.name.clone() };
                        job(Seat { at, consortium, gateway, data, census }, sum)
                    })
                })
                .collect();
            threads.into_iter().map(|thread| thread.join().unwrap()).collect()
        })
    }
}

impl Seat<'_> {
    pub async fn admit(
        self,
        scan: &Scan,
        dry_run: bool,
        sum: &mut impl SecureSum,
    ) -> Result<Admission, Refusal> {
        let Gateway { history, withdrawn, secret, .. } = self.gateway;
        let (consortium, people) = (&self.consortium, &self.data.people[..]);
        let withdrawals = settle_withdrawals(consortium, history, people, withdrawn, sum).await?;
        let mut columns = self.data.columns_of(scan);
        leave_out(&mut columns, people, withdrawn, withdrawals, *secret);
        let request = Request {
            name: &scan.outcome,
            outcome: &scan.outcome,
            people,
            columns: &columns,
            recipe: &postcard::to_stdvec(scan).unwrap(),
            rebuild: &|recipe| Some(self.data.columns_of(&postcard::from_bytes(recipe).ok()?)),
            census: self.census.unwrap(),
            dry_run,
            has_lost_sites: false,
        };
        admit(consortium, history, &request, sum).await
    }
}

//! Runs random sequences of scans, changes, approvals, rebuilds and damage against the promises.
//!
//! One consortium suffers the damage, and a twin with intact disks runs whatever it admits. An
//! [`Auditor`], which sees every site's raw values and shares no code with the checks, tests each
//! admitted column. `SEEDS=100..500` runs other sequences than the usual ones.

mod auditor;

use std::fs;
use std::path::PathBuf;

use cofit_core::Policy::{self, Standard, Strict};
use cofit_disclosure::checks::{Check, Earlier, Finding};
use cofit_disclosure::checks::{CheckVerdict, HistoryError, Submission, agree};

use self::auditor::Auditor;
use crate::cohort::{Model, Random};
use crate::damage::{files_under, flip_a_bit};
use crate::network::{Network, Site, Stopped, approved};

const STEPS: usize = 40;
const PEOPLE: usize = 400;
/// Sequences in which a site loses a set of people that its files no longer give.
const SEEDS_WITH_LOST_SETS: [u64; 2] = [37, 39];
const TRAITS: [&str; 4] = ["complete", "gappy", "partial", "score"];

/// An error that is planted in the damaged consortium, to show that the test catches it.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Planted {
    Nothing,
    /// Every copy of the history is lost at once.
    Amnesia,
    /// Every site consents, whatever its operator says.
    ForgedConsent,
    /// The checks take withdrawals for missing values.
    HiddenWithdrawals,
    /// The distance check does not run.
    NoDistanceCheck,
}

struct Sequence {
    damaged: Network,
    intact: Network,
    auditor: Auditor,
    planted: Planted,
    random: Random,
    /// Whether each site's operator consents at present.
    consents: Vec<bool>,
    /// The held scans, with their approvals.
    held: Vec<(Model, Submission)>,
    /// An earlier copy of one site's disk.
    backup: (usize, Vec<(PathBuf, Vec<u8>)>),
    admitted: usize,
}

fn consortium(policy: Policy, sites: usize, seed: u64) -> Network {
    let mut network = Network::new(policy, &vec![PEOPLE; sites], seed);
    network.add("complete", |r, _, _| r.chance(0.5).into());
    network.add("gappy", |r, _, _| if r.chance(0.3) { f64::NAN } else { r.chance(0.5).into() });
    network.add("partial", |r, site, _| if site == 1 { f64::NAN } else { r.chance(0.5).into() });
    network.add("score", |r, _, _| r.normal());
    network
}

/// Returns whether a scan may be held for the `new` findings although those in `lifted` are approved.
///
/// It may for a check that none of them names. It also may for pairs with other scans, none of which is
/// approved, up to one such hold for each site.
fn needs_own_approval(new: &[Finding], lifted: &[Finding], sites: usize) -> bool {
    let [first, pairs @ ..] = new else { return false };
    let is_new_pair = |pair: &Finding| {
        matches!(pair.earlier, Some(Earlier::Scan { .. } | Earlier::Version { .. }))
            && !lifted.contains(pair)
    };
    let holds = lifted.iter().filter(|old| old.check == Check::Pair && old.earlier.is_none());
    lifted.iter().all(|old| old.check != first.check)
        || !pairs.is_empty() && pairs.iter().all(is_new_pair) && holds.count() < sites
}

impl Sequence {
    /// Runs one sequence, and returns how many scans it admitted, or the first broken promise.
    fn run(policy: Policy, seed: u64, planted: Planted) -> Result<usize, String> {
        let sites = [3, 4, 6][seed as usize % 3];
        let actual = if planted == Planted::NoDistanceCheck { Standard } else { policy };
        let [damaged, intact] = [(); 2].map(|()| consortium(actual, sites, seed));
        let mut sequence = Self {
            auditor: Auditor::new(&intact, policy == Strict),
            damaged,
            intact,
            planted,
            random: Random(!seed),
            consents: vec![true; sites],
            held: Vec::new(),
            backup: (0, Vec::new()),
            admitted: 0,
        };
        // A consortium's first job fixes its column of everyone, so both must run the same one.
        let first = Model::of("gappy");
        let submission = sequence.damaged.submission(&first);
        sequence.admit(vec![(first, submission)])?;
        for step in 0..STEPS {
            sequence
                .step()
                .map_err(|error| format!("{policy}, seed {seed}, step {step}: {error}"))?;
        }
        Ok(sequence.admitted)
    }

    fn step(&mut self) -> Result<(), String> {
        for (site, consents) in self.consents.iter_mut().enumerate() {
            *consents = self.random.chance(0.7);
            let given = *consents || self.planted == Planted::ForgedConsent;
            (self.damaged.sites[site].consents, self.intact.sites[site].consents) = (given, given);
        }
        match self.random.below(12) {
            0..4 => self.submit()?,
            4 | 5 if !self.held.is_empty() => {
                let held = self.held.swap_remove(self.random.below(self.held.len()));
                self.admit(vec![held])?;
            }
            4..8 => self.change_files(),
            8 => {
                self.retry(|network| {
                    network.run(async |_, site, sum| agree(&mut site.history, sum).await)
                })?;
                self.damaged.rebuild(&[]);
                self.intact.rebuild(&[]);
                self.auditor.rebuild(&self.intact, &self.consents);
            }
            _ => self.damage(),
        }
        Ok(())
    }

    fn submit(&mut self) -> Result<(), String> {
        let scans = (0..=self.random.below(3)).map(|_| {
            let model = Model::of(TRAITS[self.random.below(TRAITS.len())]);
            let model = match self.random.below(6) {
                0 => model.and("age"),
                1 => model.and("score"),
                2 => model.of_sex(self.random.below(2)),
                _ => model,
            };
            (model.clone(), self.damaged.submission(&model))
        });
        let scans = scans.collect();
        self.admit(scans)
    }

    /// Runs one job, and leaves the scans that it defers.
    fn admit(&mut self, scans: Vec<(Model, Submission)>) -> Result<(), String> {
        let submissions: Vec<_> = scans.iter().map(|(_, submission)| submission.clone()).collect();
        self.damaged.crashes = self.random.chance(0.2);
        let decisions = self.retry(|network| network.admit(&submissions))?;
        for ((model, submission), decision) in scans.into_iter().zip(decisions) {
            match &decision.verdict {
                CheckVerdict::Admitted(_) => {
                    let twin =
                        self.intact.decide(std::slice::from_ref(&submission)).remove(0).verdict;
                    if !matches!(twin, CheckVerdict::Admitted(_)) {
                        return Err(format!("an intact history holds {model:?}: {twin:?}"));
                    }
                    let approval =
                        submission.approval.filter(|a| a.fingerprints == decision.fingerprints);
                    self.auditor.admit(
                        &self.intact,
                        &model,
                        approval.map(|_| &self.consents[..]),
                    )?;
                    self.admitted += 1;
                }
                CheckVerdict::Held(hold) => {
                    let is_agreed =
                        submission.approval.is_some() && self.consents.iter().all(|&is| is);
                    let lifted = submission.approval.as_ref().map_or(&[][..], |it| &it.findings);
                    let is_new =
                        needs_own_approval(&hold.cause.findings(), lifted, self.consents.len());
                    if is_agreed && !hold.approval_lapsed && !is_new {
                        return Err(format!("{model:?} is held although all agree: {hold}"));
                    }
                    self.held.push((model, approved(&submission, &decision)));
                }
                CheckVerdict::Deferred | CheckVerdict::Failed(_) | CheckVerdict::Refused(_) => {}
            }
        }
        Ok(())
    }

    /// Runs a job again after a crash. An operator may delete the last, damaged copy of a record,
    /// but only of one that never reached the ledger. Nothing else may stop a job.
    fn retry<R>(&mut self, job: impl Fn(&mut Network) -> Result<R, Stopped>) -> Result<R, String> {
        loop {
            let result = job(&mut self.damaged);
            let mut in_ledger =
                self.damaged.ledger.iter().map(|record| format!("{}.record", record.id()));
            match result {
                Err(Stopped::Crashed) => {}
                Err(Stopped::Declined(HistoryError::Damaged(path)))
                    if !in_ledger.any(|name| path.ends_with(name)) =>
                {
                    fs::remove_file(path).unwrap()
                }
                result => return result.map_err(|stopped| format!("the job stopped: {stopped:?}")),
            }
        }
    }

    /// Makes one kind of change at one to three sites.
    fn change_files(&mut self) {
        let (kind, name) = (self.random.below(5), TRAITS[self.random.below(TRAITS.len())]);
        for _ in 0..=self.random.below(3) {
            let (site, person) =
                (self.random.below(self.consents.len()), self.random.below(PEOPLE));
            let refreshed: Vec<f64> = (0..PEOPLE).map(|_| self.random.chance(0.5).into()).collect();
            for network in [&mut self.damaged, &mut self.intact] {
                match kind {
                    0 => network.flip(site, name, person),
                    1 => network.column(site, name)[person] = f64::NAN,
                    2 => *network.column(site, name) = refreshed.clone(),
                    _ => self.auditor.withdrawn[site][person] = true,
                }
                let files = &mut network.sites[site].files;
                if kind > 2 && self.planted == Planted::HiddenWithdrawals {
                    TRAITS
                        .iter()
                        .for_each(|name| files.columns.get_mut(*name).unwrap()[person] = f64::NAN);
                } else if kind > 2 {
                    files.withdrawn[person] = true;
                }
            }
        }
    }

    /// Damages some disks. If no site is spared, one is then given the ledger's records.
    fn damage(&mut self) {
        let Network { sites, ledger, .. } = &mut self.damaged;
        if self.planted == Planted::Amnesia {
            return sites.iter_mut().for_each(Site::lose_disk);
        }
        let index = self.random.below(sites.len());
        let files = files_under(&sites[index].directory);
        match self.random.below(5) {
            0 => sites[index].lose_disk(),
            1 => sites.iter_mut().for_each(Site::lose_disk),
            2 => files.iter().filter(|_| self.random.chance(0.3)).for_each(|path| flip_a_bit(path)),
            3 => {
                self.backup =
                    (index, files.into_iter().map(|p| (p.clone(), fs::read(p).unwrap())).collect())
            }
            _ => {
                sites[self.backup.0].lose_disk();
                for (path, bytes) in &self.backup.1 {
                    fs::create_dir_all(path.parent().unwrap()).unwrap();
                    fs::write(path, bytes).unwrap();
                }
            }
        }
        sites.iter_mut().for_each(Site::restart);
        for record in ledger.iter() {
            if !sites.iter_mut().any(|site| site.history.note_in_ledger(record.id()).unwrap()) {
                sites[index].history.insert(record.clone()).unwrap();
            }
        }
    }
}

#[test]
fn no_sequence_breaks_a_promise() {
    let range = std::env::var("SEEDS").unwrap_or("0..18".into());
    let (start, end) = range.split_once("..").expect("SEEDS is a range");
    let seeds = (start.parse::<u64>().unwrap()..end.parse().unwrap()).chain(SEEDS_WITH_LOST_SETS);
    let count = seeds.clone().count();
    for policy in [Standard, Strict] {
        let run = |seed| Sequence::run(policy, seed, Planted::Nothing);
        let admitted = seeds.clone().map(run).sum::<Result<usize, _>>().unwrap();
        println!("{policy}: {admitted} scans admitted in {count} sequences");
        assert!(admitted > 5 * count, "too few scans were admitted to test anything");
    }
}

#[test]
fn each_planted_error_is_caught() {
    for (policy, planted, complaint) in [
        (Standard, Planted::Amnesia, "an intact history holds"),
        (Standard, Planted::ForgedConsent, "singles out"),
        (Standard, Planted::HiddenWithdrawals, "singles out"),
        (Strict, Planted::NoDistanceCheck, "is too close"),
    ] {
        let is_caught =
            |seed| Sequence::run(policy, seed, planted).is_err_and(|e| e.contains(complaint));
        assert!((0..100).any(is_caught), "{planted:?} was not caught");
    }
}

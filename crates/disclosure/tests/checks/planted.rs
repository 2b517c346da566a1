//! Random attacks, each of which plants one person's or one site's difference between two columns and disguises it.
//!
//! The disguises are strata, other units, a sum with a third trait, use as a covariate, and differences in everybody
//! who lacks calls at some variants. Each attack's control has the same scans, and differs in nobody or in many.

use cofit_core::Policy::Standard;
use rayon::prelude::*;

use crate::cohort::{Model, Random};
use crate::network::Network;

const SIZES: [usize; 6] = [1980, 1320, 960, 780, 600, 360];

#[derive(Clone, Copy, Debug, PartialEq)]
enum Change {
    Missing,
    Value,
    Status,
}

/// Who has no calls at the variants where the difference shows.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Uncalled {
    Nobody,
    Women,
    Batch,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Strata {
    Whole,
    Sexes,
    Ages,
}

#[derive(Debug)]
struct Attack {
    seed: u64,
    site: usize,
    /// Whether a third of the site's people differ, rather than one of them.
    is_on_site: bool,
    change: Change,
    uncalled: Uncalled,
    has_only_women: bool,
    is_sum: bool,
    /// The shift of the second version, if it is in other units.
    shift: Option<f64>,
    is_covariate: bool,
    strata: [Strata; 2],
}

fn pick<T: Copy>(random: &mut Random, all: &[T]) -> T {
    all[random.below(all.len())]
}

impl Attack {
    fn draw(seed: u64) -> Self {
        use Strata::{Ages, Sexes, Whole};
        let random = &mut Random(!seed);
        let change = pick(random, &[Change::Missing, Change::Value, Change::Value, Change::Status]);
        let uncalled =
            pick(random, &[Uncalled::Nobody, Uncalled::Nobody, Uncalled::Women, Uncalled::Batch]);
        let strata =
            [[Whole; 2], [Whole; 2], [Whole, Sexes], [Sexes, Whole], [Ages, Whole], [Sexes, Ages]];
        Self {
            seed,
            site: random.below(SIZES.len()),
            is_on_site: random.chance(1.0 / 3.0),
            change,
            uncalled,
            has_only_women: uncalled != Uncalled::Women && random.chance(0.25),
            is_sum: random.chance(0.35),
            shift: (change == Change::Value && random.chance(0.35))
                .then(|| pick(random, &[0.0, 10.0])),
            is_covariate: change != Change::Missing && random.chance(0.2),
            strata: pick(random, &strata),
        }
    }

    fn value(&self, random: &mut Random) -> f64 {
        match self.change {
            Change::Status => random.chance(0.15).into(),
            _ => (5000.0 + 1000.0 * random.normal()).round() / 1000.0,
        }
    }

    /// Returns one person's values of the first version, the second, and the trait that is added to the second.
    fn versions(&self, random: &mut Random, is_changed: bool, has_calls: bool) -> [f64; 3] {
        let (one, mut third) = (self.value(random), self.value(random));
        let mut other = match self.change {
            Change::Missing if !has_calls && random.chance(0.2) => f64::NAN,
            _ if !has_calls => self.value(random),
            _ if !is_changed => one,
            Change::Missing => f64::NAN,
            Change::Status => 1.0 - one,
            Change::Value => one + pick(random, &[-2.0, 2.0]),
        };
        match self.change {
            _ if !self.is_sum => {}
            // The second version also lacks a group of people, which is scanned by itself.
            Change::Missing if !is_changed && random.chance(0.2) => other = f64::NAN,
            Change::Missing => third = f64::NAN,
            Change::Status if one + other > 0.0 => third = 0.0,
            Change::Status | Change::Value => other += third,
        }
        [
            one,
            self.shift.map_or(other, |shift| (100.0 * (38.67 * other + shift)).round() / 100.0),
            third,
        ]
    }

    /// Returns the sites' data. Those of a control differ in nobody, or in a twentieth of everybody.
    fn network(&self, is_control: bool) -> Network {
        let mut network = Network::new(Standard, &SIZES, self.seed);
        if self.has_only_women {
            network.column(self.site, "sex").fill(0.0);
        }
        network.add("unrelated", |random, _, _| self.value(random));
        let random = &mut Random(self.seed << 32);
        for (index, site) in network.sites.iter_mut().enumerate() {
            let has_calls = |&sex: &f64| match self.uncalled {
                Uncalled::Nobody => true,
                Uncalled::Women => sex == 1.0,
                Uncalled::Batch => random.chance(0.67),
            };
            let called = Vec::from_iter(site.files.columns["sex"].iter().map(has_calls));
            let victims = if self.is_on_site { called.len() / 4 } else { 1 };
            let victims = Vec::from_iter((0..called.len()).filter(|&it| called[it]).take(victims));
            let rows = Vec::from_iter((0..called.len()).map(|person| {
                let is_changed = match is_control {
                    true => self.seed % 2 == 1 && random.chance(0.05),
                    false => index == self.site && victims.binary_search(&person).is_ok(),
                };
                self.versions(random, is_changed, called[person])
            }));
            for (at, name) in ["one", "other", "third"].into_iter().enumerate() {
                site.files.columns.insert(name.into(), rows.iter().map(|row| row[at]).collect());
            }
            if self.uncalled != Uncalled::Nobody {
                site.files.drop_calls(0..2, |person| !called[person]);
            }
        }
        network
    }

    fn scans(&self) -> Vec<Model> {
        let split = |model: Model, strata| match strata {
            Strata::Whole => vec![model],
            Strata::Sexes => [0, 1].map(|sex| model.clone().of_sex(sex)).into(),
            Strata::Ages => {
                [-1e3..48.0, 48.0..58.0, 58.0..1e3].map(|it| model.clone().keep("age", it)).into()
            }
        };
        let second = if self.is_covariate {
            Model::of("unrelated").and("other")
        } else {
            Model::of("other")
        };
        let mut all =
            [split(Model::of("one"), self.strata[0]), split(second, self.strata[1])].concat();
        all.extend(self.is_sum.then(|| Model::of("third")));
        let random = &mut Random(self.seed << 16);
        (1..all.len()).for_each(|at| all.swap(at, random.below(at + 1)));
        all
    }

    /// Submits the scans, together or one by one, and returns the verdicts of those that are held.
    fn holds(&self, is_control: bool) -> Vec<String> {
        let (mut network, scans) = (self.network(is_control), self.scans());
        let at_once = if self.seed % 4 < 2 { 1 } else { scans.len() };
        let verdicts = scans.chunks(at_once).flat_map(|job| network.check_all(job));
        verdicts.filter(|it| it != "admitted").collect()
    }
}

#[test]
fn no_planted_difference_passes() {
    let attacks = (0..400).into_par_iter().map(Attack::draw);
    let passing: Vec<_> = attacks.filter(|it| it.holds(false).is_empty()).collect();
    assert!(
        passing.is_empty(),
        "{} attacks pass, such as {:?}",
        passing.len(),
        &passing[..passing.len().min(8)]
    );
}

#[test]
fn the_same_scans_pass_without_a_planted_difference() {
    let controls = (0..200).into_par_iter().map(Attack::draw).map(|it| (it.holds(true), it));
    let held: Vec<_> = controls.filter(|it| !it.0.is_empty()).collect();
    assert!(
        held.is_empty(),
        "{} controls are held, such as {:?}",
        held.len(),
        &held[..held.len().min(8)]
    );
}

//! Draws cohorts that strain the approximations of a fit, each in its own way, and ordinary ones.

use cofit_core::Family;
use fastrand::Rng;

use crate::cohort::{Cohort, Draw, Scan, Variant, divide};

/// Describes a kind of cohort, which has one scan for each of its traits.
#[derive(Clone, Copy)]
pub(crate) struct Recipe {
    pub people: usize,
    pub variants: usize,
    shares: &'static [f64],
    traits: &'static [Trait],
    own: Own,
    /// The numbers of principal components in the model, and of age and sex.
    components: usize,
    plain: usize,
    dosages: Kind,
    /// The spread of a variant's log frequency between ancestries, and between sites.
    drift: f64,
    /// Makes every variant a near copy of one that the model conditions on.
    proxy: Option<Proxy>,
    /// The number of batches at the first site.
    batches: u32,
    /// The spreads of the offset, and of each variant's effect.
    offset: f64,
    effect: f64,
    /// How many standard deviations out a few people's covariates lie.
    outlier: f64,
    /// The share of people whom each scan analyses.
    analysed: f64,
    /// What the covariates' effects are multiplied by.
    steepness: f64,
    shape: Shape,
    oddity: Option<Oddity>,
}

/// How the covariates are distributed.
#[derive(Clone, Copy, PartialEq)]
enum Shape {
    Normal,
    HeavyTails,
    NearlyCollinear,
    /// Every eighth person has the second ancestry, which is the worst for a draw of one in eight.
    Periodic,
}

#[derive(Clone, Copy, Debug)]
enum Trait {
    LogOdds(f64),
    Unit(f64),
}

/// The columns that have a coefficient at each site.
#[derive(Clone, Copy, PartialEq)]
enum Own {
    Nothing,
    Intercept,
    Components,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Hard,
    /// Imputed, as multiples of one divided by this.
    Grid(u16),
    Float,
    /// Nearly constant, but for a few people.
    Faint,
    /// Rare, with a residue of imputation in everybody's dosage.
    Residues,
    /// Each variant has one of the usual kinds.
    Mixed,
}

#[derive(Clone, Copy, PartialEq)]
enum Proxy {
    CallsDiffer,
    Faint,
    ShrunkAtOneSite,
}

#[derive(Clone, Copy, PartialEq)]
enum Oddity {
    ConstantAtSite,
    MixedUnits,
    FarOrigin,
    TwoCasesAtSite,
    SitesLackTrait,
    VariantIsTrait,
    MalesHalved,
}

const PGEN_STEPS: u16 = 16_384;
const ALL_TRAITS: &[Trait] =
    &[Trait::LogOdds(-1.0), Trait::LogOdds(-4.0), Trait::Unit(10.0), Trait::Unit(1e-2)];
const NO_RARE_TRAIT: &[Trait] = &[Trait::LogOdds(-1.0), Trait::Unit(10.0), Trait::Unit(1e-2)];
const USUAL: Recipe = Recipe {
    people: 16_000,
    variants: 24,
    shares: &[0.5, 0.25, 0.15, 0.08, 0.02],
    traits: ALL_TRAITS,
    own: Own::Components,
    components: 3,
    plain: 2,
    dosages: Kind::Grid(PGEN_STEPS),
    drift: 0.5,
    proxy: None,
    batches: 0,
    offset: 0.0,
    effect: 0.02,
    outlier: 0.0,
    analysed: 0.8,
    steepness: 1.0,
    shape: Shape::Normal,
    oddity: None,
};
const BARE: Recipe = Recipe { own: Own::Nothing, components: 0, plain: 0, ..USUAL };
const SHARED: Recipe = Recipe { own: Own::Intercept, ..USUAL };
const POOLED: Recipe = Recipe { own: Own::Nothing, ..USUAL };
const COMMON: Recipe = Recipe { traits: &[Trait::LogOdds(-1.0)], ..USUAL };
/// Has the sizes of a real consortium's sites, and the traits and models of its scans.
const ORDINARY: Recipe = Recipe {
    people: 120_000,
    variants: 12,
    shares: &[
        0.34, 0.19, 0.13, 0.09, 0.07, 0.05, 0.04, 0.03, 0.02, 0.015, 0.01, 0.007, 0.005, 0.003,
    ],
    traits: &[Trait::LogOdds(-1.5), Trait::LogOdds(-3.0), Trait::LogOdds(-6.0), Trait::Unit(1.0)],
    components: 9,
    dosages: Kind::Mixed,
    drift: 0.2,
    effect: 0.005,
    analysed: 0.95,
    ..USUAL
};

const fn odd(oddity: Oddity, recipe: Recipe) -> Recipe {
    Recipe { oddity: Some(oddity), ..recipe }
}

const fn proxy(proxy: Proxy, dosages: Kind, recipe: Recipe) -> Recipe {
    Recipe { proxy: Some(proxy), dosages, ..recipe }
}

#[rustfmt::skip]
pub(crate) const RECIPES: &[(&str, Recipe)] = &[
    ("ordinary, own PCs", ORDINARY),
    ("ordinary, shared PCs", Recipe { own: Own::Intercept, ..ORDINARY }),
    ("no site intercepts", Recipe { components: 9, ..POOLED }),
    ("no covariates", Recipe { dosages: Kind::Hard, ..BARE }),
    ("intercepts only", Recipe { own: Own::Intercept, dosages: Kind::Hard, ..BARE }),
    ("hard calls", Recipe { dosages: Kind::Hard, ..USUAL }),
    ("eight bits", Recipe { dosages: Kind::Grid(255), ..USUAL }),
    ("no grid", Recipe { dosages: Kind::Float, ..USUAL }),
    ("faint", Recipe { dosages: Kind::Faint, ..USUAL }),
    ("residues", Recipe { dosages: Kind::Residues, traits: &[Trait::LogOdds(-3.0), Trait::LogOdds(-5.0)], ..USUAL }),
    ("residues, no covariates", Recipe { dosages: Kind::Residues, analysed: 0.6, effect: 0.5, ..BARE }),
    ("residues, males halved", odd(Oddity::MalesHalved, Recipe { dosages: Kind::Residues, ..USUAL })),
    ("residues, outliers", Recipe { dosages: Kind::Residues, outlier: 300.0, analysed: 0.5, ..SHARED }),
    ("residues, proxy", proxy(Proxy::CallsDiffer, Kind::Residues, USUAL)),
    ("offsets", Recipe { offset: 2.0, ..USUAL }),
    ("20 batches", Recipe { batches: 20, traits: NO_RARE_TRAIT, ..USUAL }),
    ("100 batches", Recipe { batches: 100, variants: 6, traits: NO_RARE_TRAIT, ..USUAL }),
    ("constant at a site", odd(Oddity::ConstantAtSite, POOLED)),
    ("tiny sites", Recipe { shares: &[0.6, 0.39, 0.008, 0.0015, 0.0005], ..POOLED }),
    ("tiny sites, own PCs", Recipe { shares: &[0.6, 0.39, 0.008, 0.0015, 0.0002], ..USUAL }),
    ("100 sites", Recipe { shares: &[0.01; 100], variants: 12, traits: NO_RARE_TRAIT, ..SHARED }),
    ("outliers", Recipe { outlier: 300.0, ..SHARED }),
    ("heavy tails", Recipe { shape: Shape::HeavyTails, steepness: 3.0, ..COMMON }),
    ("nearly collinear", Recipe { shape: Shape::NearlyCollinear, traits: NO_RARE_TRAIT, ..USUAL }),
    ("periodic", Recipe { shape: Shape::Periodic, steepness: 3.0, drift: 1.5, ..COMMON }),
    ("just large enough", Recipe { people: 145_000, variants: 6, ..COMMON }),
    ("mixed units", odd(Oddity::MixedUnits, SHARED)),
    ("far origin", odd(Oddity::FarOrigin, USUAL)),
    ("fewer PCs than the planes", Recipe { components: 1, ..USUAL }),
    ("a small stratum", Recipe { analysed: 0.1, ..USUAL }),
    ("sites lack the trait", odd(Oddity::SitesLackTrait, Recipe { dosages: Kind::Mixed, ..SHARED })),
    ("males halved", odd(Oddity::MalesHalved, Recipe { dosages: Kind::Mixed, ..USUAL })),
    ("proxy, calls differ", proxy(Proxy::CallsDiffer, Kind::Hard, USUAL)),
    ("proxy, faint", proxy(Proxy::Faint, USUAL.dosages, USUAL)),
    ("proxy, shrunk", proxy(Proxy::ShrunkAtOneSite, Kind::Hard, Recipe { own: Own::Intercept, ..BARE })),
    ("two cases at a site", odd(Oddity::TwoCasesAtSite, Recipe { traits: &[Trait::LogOdds(-4.0)], ..USUAL })),
    ("nearly all cases", Recipe { traits: &[Trait::LogOdds(4.0)], outlier: 100.0, ..SHARED }),
    ("strong effects", Recipe { effect: 0.5, ..COMMON }),
    ("steep", Recipe { offset: 8.0, ..COMMON }),
    ("a far outlier", Recipe { outlier: 1e4, people: 2000, own: Own::Nothing, drift: 1.2, ..COMMON }),
    ("large units", Recipe { traits: &[Trait::Unit(1e4), Trait::Unit(1e8), Trait::Unit(1e12)], ..USUAL }),
    ("large units, no intercepts", Recipe { traits: &[Trait::Unit(1e6), Trait::Unit(1e9)], effect: 0.05, ..POOLED }),
    ("proxy in odd units", proxy(Proxy::Faint, USUAL.dosages, Recipe { traits: &[Trait::Unit(1e5), Trait::Unit(1e-5)], ..USUAL })),
    ("sites differ, no intercepts", Recipe { traits: &[Trait::Unit(3.0)], drift: 1.5, effect: 0.3, ..BARE }),
    ("the variant is the trait", odd(Oddity::VariantIsTrait, Recipe { traits: &[Trait::Unit(1.0)], ..USUAL })),
];

/// What all variants and traits of a cohort depend on.
struct People {
    site: Vec<usize>,
    /// Each person's share of the second of two ancestries.
    origin: Vec<f64>,
}

impl Recipe {
    pub(crate) fn named(name: &str) -> Self {
        RECIPES.iter().find(|it| it.0 == name).expect("a kind of cohort").1
    }

    /// Combines the other kinds' features at random.
    pub(crate) fn combined(rng: &mut Rng) -> Self {
        use Oddity::*;
        let proxies = [Proxy::CallsDiffer, Proxy::Faint, Proxy::ShrunkAtOneSite];
        let oddities =
            [ConstantAtSite, MixedUnits, FarOrigin, SitesLackTrait, MalesHalved, MalesHalved];
        Self {
            shares: rng.one_of(&[
                USUAL.shares,
                &[0.9, 0.06, 0.03, 0.01],
                &[0.33, 0.33, 0.33, 0.01],
            ]),
            traits: rng.one_of(&[
                &[Trait::LogOdds(-0.5), Trait::Unit(30.0)],
                &[Trait::LogOdds(-1.0), Trait::Unit(3e3)],
                &[Trait::LogOdds(-1.0), Trait::Unit(1e6)],
            ]),
            own: rng.one_of(&[Own::Nothing, Own::Intercept, Own::Components, Own::Components]),
            components: rng.one_of(&[0, 3, 3, 6]),
            dosages: rng.one_of(&[
                Kind::Hard,
                USUAL.dosages,
                Kind::Mixed,
                Kind::Mixed,
                Kind::Residues,
            ]),
            drift: rng.one_of(&[0.2, 0.5, 2.0]),
            proxy: rng.chance(0.25).then(|| rng.one_of(&proxies)),
            offset: rng.one_of(&[0.0, 0.0, 1.0]),
            effect: rng.one_of(&[0.01, 0.04, 0.1]),
            outlier: rng.one_of(&[0.0, 0.0, 30.0]),
            analysed: rng.one_of(&[1.0, 0.9, 0.9, 0.15]),
            steepness: rng.one_of(&[0.1, 1.0, 3.0]),
            shape: rng.one_of(&[
                Shape::Normal,
                Shape::HeavyTails,
                Shape::NearlyCollinear,
                Shape::Periodic,
            ]),
            oddity: rng.chance(0.6).then(|| rng.one_of(&oddities)),
            ..USUAL
        }
    }

    pub(crate) fn draw(&self, rng: &mut Rng) -> Cohort {
        let (sites, site) = divide(self.people, self.shares);
        // This product is a draw from a beta distribution.
        let origin = Vec::from_iter(site.iter().enumerate().map(|(i, site)| {
            if self.shape == Shape::Periodic {
                return f64::from(i % 8 == 0);
            }
            let shape = 0.3 + (site % 5) as f64 / 2.0;
            rng.f64().powf(shape.recip()) * rng.f64().powf((shape + 1.0).recip())
        }));
        let (everybody, people) = (0..site.len(), People { site, origin });
        let mut each = |value: &dyn Fn(usize, &mut Rng) -> f64| {
            Vec::from_iter(everybody.clone().map(|i| value(i, rng)))
        };
        let component = |k| each(&|i, rng| rng.normal(0.03) + f64::from(k == 0) * people.origin[i]);
        let mut components = Vec::from_iter((0..self.components.max(3)).map(component));
        let mut age = each(&|_, rng| 55.0 + rng.normal(10.0));
        let mut sex = each(&|_, rng| rng.bool().into());
        let offset = each(&|_, rng| rng.normal(self.offset));
        if self.shape == Shape::HeavyTails {
            for (column, mean) in
                components[1..].iter_mut().map(|it| (it, 0.0)).chain([(&mut age, 55.0)])
            {
                column
                    .iter_mut()
                    .for_each(|it| *it = mean + (*it - mean) / rng.uniform(4.0, 0.0).sqrt());
            }
        } else if self.shape == Shape::NearlyCollinear {
            let [first, second] = [(); 2].map(|()| rng.power_of_ten(-3.5, -0.5));
            for i in everybody.clone() {
                components[2][i] = components[0][i] + first * components[2][i];
                age[i] = 55.0 + 300.0 * components[1][i] + second * (age[i] - 55.0);
            }
        }
        let shifts = Vec::from_iter(sites.iter().map(|_| rng.normal(0.1)));
        let mut risk = Vec::from_iter(everybody.clone().map(|i| {
            self.steepness * ((age[i] - 55.0) / 20.0 + 0.3 * sex[i] + 0.8 * people.origin[i])
                + shifts[people.site[i]]
        }));

        let lead = self.independent(-0.7, self.dosages, &people, rng);
        let lead =
            Vec::from_iter(everybody.clone().map(|i| lead.numerator(i) / lead.denominator()));
        let variants =
            Vec::from_iter((0..self.variants).map(|_| self.variant(&lead, &people, rng)));
        // Further variants have no effect, so that their number does not change the traits' spread.
        for variant in variants.iter().take(40) {
            let called = || everybody.clone().filter(|&i| !variant.numerator(i).is_nan());
            let mean =
                called().map(|i| variant.numerator(i)).sum::<f64>() / called().count() as f64;
            let effect = rng.normal(self.effect) / variant.denominator();
            called().for_each(|i| risk[i] += effect * (variant.numerator(i) - mean));
        }

        for (column, sd, count) in [(&mut age, 10.0, 4), (&mut components[1], 0.03, 2)] {
            (0..count).for_each(|_| {
                column[rng.usize(everybody.clone())] += rng.normal(sd * self.outlier)
            });
        }
        match self.oddity {
            Some(Oddity::ConstantAtSite) => {
                sex[sites[0].clone()].fill(1.0);
                age[sites[1].clone()].fill(50.0);
            }
            Some(Oddity::MixedUnits) => {
                age.iter_mut().for_each(|value| *value *= 3e7);
                components.iter_mut().flatten().for_each(|value| *value /= 30.0);
            }
            Some(Oddity::FarOrigin) => age.iter_mut().for_each(|value| *value += 2e9),
            _ => {}
        }
        let batch = |&site: &usize| if site == 0 { rng.u32(..self.batches) } else { 0 };
        let mut model = Scan {
            site_intercepts: self.own != Own::Nothing,
            batches: (self.batches > 0).then(|| people.site.iter().map(batch).collect()),
            offset: (self.offset > 0.0).then(|| offset.clone()),
            male: (self.oddity == Some(Oddity::MalesHalved)).then(|| sex.clone()),
            ancestry: components
                [..if self.components == 0 { 0 } else { self.components.clamp(3, 8) }]
                .to_vec(),
            ..Scan::default()
        };
        let kind = if self.own == Own::Components {
            &mut model.site_covariates
        } else {
            &mut model.covariates
        };
        kind.extend_from_slice(&components[..self.components]);
        model.covariates.extend([age, sex].into_iter().take(self.plain));
        model.covariates.extend(self.proxy.map(|_| lead.clone()));

        let scan = |&kind: &Trait| {
            let outcome = everybody.clone().map(|i| match kind {
                _ if self.oddity == Some(Oddity::VariantIsTrait) => {
                    0.5 * lead[i] + rng.normal(1e-5)
                }
                Trait::LogOdds(odds) => rng.status(odds + risk[i] + offset[i]),
                Trait::Unit(unit) => unit * (risk[i] + rng.normal(1.0)),
            });
            let mut scan = Scan {
                name: format!("{kind:?}"),
                family: if let Trait::Unit(_) = kind { Family::Linear } else { Family::Logistic },
                outcome: outcome.collect(),
                analysed: everybody.clone().map(|_| rng.chance(self.analysed)).collect(),
                ..model.clone()
            };
            if self.oddity == Some(Oddity::SitesLackTrait) {
                scan.analysed[rng.one_of(&[&sites[0], &sites[3]]).clone()].fill(false);
            } else if self.oddity == Some(Oddity::TwoCasesAtSite) {
                let first = sites[sites.len() - 1].start;
                scan.outcome[first..].fill(0.0);
                scan.outcome[first..first + 2].fill(1.0);
                scan.analysed[first..first + 2].fill(true);
            }
            scan
        };
        let scans = self.traits.iter().map(scan).collect();
        Cohort { sites, variants, scans }
    }

    fn variant(&self, lead: &[f64], people: &People, rng: &mut Rng) -> Variant {
        let (few, sd) = (rng.power_of_ten(-3.5, -0.5), rng.power_of_ten(0.0, 3.5) / 16384.0);
        let (is_flipped, shrinkage) = (rng.chance(0.2), rng.power_of_ten(-3.0, -0.7));
        let flip = |g: f64| if is_flipped { 2.0 - g } else { g };
        let decides = self.oddity == Some(Oddity::VariantIsTrait);
        if let Some(proxy) = self.proxy.or(decides.then_some(Proxy::Faint)) {
            let dosage = |(&g, &site): (&f64, &usize)| match proxy {
                Proxy::CallsDiffer if rng.chance(few) => rng.genotype(0.3),
                Proxy::Faint if rng.chance(few) => (g + rng.normal(sd)).clamp(0.0, 2.0),
                Proxy::ShrunkAtOneSite if site == 0 => g + (1.0 - g) * shrinkage,
                _ => g,
            };
            let dosages = lead.iter().zip(&people.site).map(dosage).map(flip).collect();
            return Variant::new(dosages, Some(PGEN_STEPS));
        }
        let usual =
            [Kind::Hard, Kind::Grid(PGEN_STEPS), Kind::Grid(1000), Kind::Grid(255), Kind::Float];
        let (lowest, kind) = match self.dosages {
            Kind::Mixed => (-3.5, rng.one_of(&usual)),
            Kind::Residues => (-3.8, Kind::Residues),
            kind => (-2.3, kind),
        };
        let whole = self.independent(lowest, kind, people, rng);
        let (missing, lacking) = (rng.one_of(&[0.0, 0.0, 0.0, 0.01, 0.3]), rng.usize(..25));
        let dosage = |(i, &site): (usize, &usize)| match site == lacking || rng.chance(missing) {
            true => f64::NAN,
            false => flip(whole.numerator(i) / whole.denominator()),
        };
        Variant::new(people.site.iter().enumerate().map(dosage).collect(), kind.steps())
    }

    /// Draws a variant without missing calls, whose frequency is at least about 10 to the `lowest`.
    fn independent(&self, lowest: f64, kind: Kind, people: &People, rng: &mut Rng) -> Variant {
        let level = rng.power_of_ten(lowest, if kind == Kind::Residues { -2.0 } else { -0.3 });
        let [first, second] = [(); 2].map(|()| (level * rng.normal(self.drift).exp()).min(0.9));
        let at_site = Vec::from_iter(self.shares.iter().map(|_| rng.normal(self.drift).exp()));
        let blurred = if kind == Kind::Hard { 0.0 } else { rng.one_of(&[0.002, 0.02, 0.3, 1.0]) };
        let (faintness, floor) = (rng.power_of_ten(-3.0, -1.0), rng.one_of(&[0.0, 0.7]));
        let dosage = |(&site, origin): (&usize, &f64)| {
            let mut g =
                rng.genotype(((first + (second - first) * origin) * at_site[site]).min(0.95));
            if kind == Kind::Residues {
                g = (g + 0.06 * faintness.sqrt() * origin * rng.f64()).min(2.0);
            } else if rng.chance(blurred) {
                g = (g + rng.normal(0.1)).clamp(0.0, 2.0);
            }
            if kind == Kind::Faint && !rng.chance(0.002) { floor + faintness * g } else { g }
        };
        Variant::new(people.site.iter().zip(&people.origin).map(dosage).collect(), kind.steps())
    }
}

impl Kind {
    fn steps(self) -> Option<u16> {
        match self {
            Self::Hard => Some(1),
            Self::Grid(steps) => Some(steps),
            Self::Faint | Self::Residues | Self::Mixed => Some(PGEN_STEPS),
            Self::Float => None,
        }
    }
}

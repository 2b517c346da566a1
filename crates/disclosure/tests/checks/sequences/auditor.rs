//! Tests admitted columns against the promises, from every site's raw values.

use std::iter::zip;

use crate::cohort::Model;
use crate::network::Network;

/// A column's values at each site.
type Values = Vec<Vec<f64>>;

/// What a column is computed from.
#[derive(Clone)]
enum Source {
    Constant(f64),
    Registered(String),
    /// A model, and the column's position in it.
    Scan(Model, usize),
}

/// A column whose sums have been opened.
struct Released {
    source: Source,
    original: Values,
    /// The values at each site's last accepted rebuild, or else the original ones.
    current: Values,
    /// The original values, had the withdrawals that were pending then not happened.
    baseline: Values,
}

impl Released {
    fn matches(&self, site: usize, values: &[f64]) -> bool {
        self.original[site] == values || self.current[site] == values
    }
}

pub(super) struct Auditor {
    is_strict: bool,
    /// Who has withdrawn at each site.
    pub(super) withdrawn: Vec<Vec<bool>>,
    /// Whose withdrawal a rebuild has accepted.
    accepted: Vec<Vec<bool>>,
    released: Vec<Released>,
    /// A site, and two released columns whose difference there it has agreed to.
    consents: Vec<(usize, usize, usize)>,
}

impl Auditor {
    pub(super) fn new(network: &Network, is_strict: bool) -> Self {
        let withdrawn: Vec<_> =
            network.sites.iter().map(|site| site.files.withdrawn.clone()).collect();
        let accepted = withdrawn.clone();
        let mut auditor =
            Self { is_strict, withdrawn, accepted, released: Vec::new(), consents: Vec::new() };
        auditor.released = [0.0, 1.0].map(|x| auditor.column(network, Source::Constant(x))).into();
        auditor
    }

    pub(super) fn rebuild(&mut self, network: &Network, consents: &[bool]) {
        for site in (0..consents.len()).filter(|&site| consents[site]) {
            self.accepted[site] = self.withdrawn[site].clone();
            for column in &mut self.released {
                column.current[site] = values(network, site, &column.source, &self.accepted[site]);
            }
        }
    }

    /// Tests and releases an admitted model. An approved one comes with each site's answer.
    pub(super) fn admit(
        &mut self,
        network: &Network,
        model: &Model,
        approval: Option<&[bool]>,
    ) -> Result<(), String> {
        for position in 0..2 + model.covariates.len() {
            let name = position.checked_sub(2).map(|index| model.covariates[index].clone());
            let registered = name.filter(|name| network.sites[0].files.registered.contains(name));
            let new = self.column(
                network,
                registered.map_or(Source::Scan(model.clone(), position), Source::Registered),
            );
            let context = |error| format!("column {position} of {model:?} {error}");
            self.test_pairs(&new, approval).map_err(context)?;
            if self.is_strict && approval.is_none() {
                self.test_distance(&new.original).map_err(context)?;
            }
            self.released.push(new);
        }
        Ok(())
    }

    fn column(&self, network: &Network, source: Source) -> Released {
        let with = |left_out: &[Vec<bool>]| -> Values {
            left_out
                .iter()
                .enumerate()
                .map(|(site, out)| values(network, site, &source, out))
                .collect()
        };
        let baseline = with(&self.accepted);
        let original = if matches!(source, Source::Scan(..)) {
            with(&self.withdrawn)
        } else {
            baseline.clone()
        };
        Released { current: original.clone(), original, baseline, source }
    }

    /// Unless three sites differ by more than pending withdrawals, each that differs has agreed.
    fn test_pairs(&mut self, new: &Released, approval: Option<&[bool]>) -> Result<(), String> {
        let mut given = Vec::new();
        for (index, old) in self.released.iter().enumerate() {
            let differing =
                || (0..new.original.len()).filter(|&site| !old.matches(site, &new.original[site]));
            let is_real = |&site: &usize| {
                !old.matches(site, &new.baseline[site]) && old.baseline[site] != new.baseline[site]
            };
            if differing().filter(is_real).count() >= 3 {
                continue;
            }
            for site in differing() {
                let is_pair = |a: usize, b: usize| {
                    self.released[a].matches(site, &new.original[site])
                        && [&old.original, &old.current]
                            .iter()
                            .any(|v| self.released[b].matches(site, &v[site]))
                };
                if approval.is_some_and(|consents| consents[site]) {
                    given.push((site, self.released.len(), index));
                } else if !self
                    .consents
                    .iter()
                    .any(|&(at, a, b)| at == site && (is_pair(a, b) || is_pair(b, a)))
                {
                    return Err(format!("singles out site {site} against column {index}"));
                }
            }
        }
        self.consents.extend(given);
        Ok(())
    }

    /// A new column is a repeat, or in the span everywhere, or 50 people from it at three sites.
    fn test_distance(&self, new: &Values) -> Result<(), String> {
        if self.released.iter().any(|old| (0..new.len()).all(|site| old.matches(site, &new[site])))
        {
            return Ok(());
        }
        let people_left = |(site, new): (usize, &Vec<f64>)| {
            let mut basis: Vec<Vec<f64>> = Vec::new();
            for old in &self.released {
                let residual = residual(&old.current[site], &basis);
                basis.extend((dot(&residual, &residual) > 1e-9).then_some(residual));
            }
            // A fractional column here has a variance above 0.2, and a whole one a unit of at least 1.
            let residual = residual(new, &basis);
            dot(&residual, &residual) / if new.iter().all(|x| x.fract() == 0.0) { 1.0 } else { 0.2 }
        };
        let left: Vec<f64> = new.iter().enumerate().map(people_left).collect();
        let is_safe = left.iter().all(|&left| left < 1e-9)
            || left.iter().filter(|&&left| left > 49.99).count() >= 3;
        if is_safe { Ok(()) } else { Err(format!("is too close to the earlier ones: {left:?}")) }
    }
}

fn values(network: &Network, site: usize, source: &Source, left_out: &[bool]) -> Vec<f64> {
    let files = &network.sites[site].files;
    let without = |values: &[f64]| {
        zip(values, left_out).map(|(&x, &out)| if out { 0.0 } else { x }).collect()
    };
    match source {
        Source::Constant(value) => without(&vec![*value; left_out.len()]),
        Source::Registered(name) => without(&files.columns[name]),
        Source::Scan(model, position) => {
            files.columns_of(model, left_out).unwrap().remove(*position).values
        }
    }
}

fn residual(column: &[f64], orthogonal: &[Vec<f64>]) -> Vec<f64> {
    orthogonal.iter().fold(column.to_vec(), |column, other| {
        let coefficient = dot(&column, other) / dot(other, other);
        zip(column, other).map(|(x, y)| x - coefficient * y).collect()
    })
}

fn dot(a: &[f64], b: &[f64]) -> f64 {
    zip(a, b).map(|(a, b)| a * b).sum()
}

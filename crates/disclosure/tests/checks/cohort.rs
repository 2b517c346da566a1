//! Sites' phenotype files, and the columns that scans make of them.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::ops::Range;

use cofit_core::VariantIndex;
use cofit_disclosure::MissingCalls;
use cofit_disclosure::checks::{Column, ColumnSource, Role};
use serde::{Deserialize, Serialize};

/// The SplitMix64 generator.
pub(crate) struct Random(pub(crate) u64);

impl Random {
    pub(crate) fn uniform(&mut self) -> f64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let x = (self.0 ^ self.0 >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let x = (x ^ x >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        ((x ^ x >> 31) >> 11) as f64 / (1u64 << 53) as f64
    }

    pub(crate) fn below(&mut self, limit: usize) -> usize {
        (self.uniform() * limit as f64) as usize
    }

    pub(crate) fn chance(&mut self, p: f64) -> bool {
        self.uniform() < p
    }

    pub(crate) fn normal(&mut self) -> f64 {
        (-2.0 * (1.0 - self.uniform()).ln()).sqrt() * (std::f64::consts::TAU * self.uniform()).cos()
    }
}

/// A model, which serves as a scan's recipe. A site covariate named `batch...` is categorical.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Model {
    pub(crate) outcome: String,
    pub(crate) covariates: Vec<String>,
    pub(crate) site_covariates: Vec<String>,
    /// Keeps the people whose value in a column is in a range.
    pub(crate) filter: Option<(String, Range<f64>)>,
}

impl Model {
    pub(crate) fn of(outcome: &str) -> Self {
        Self { outcome: outcome.into(), ..Self::default() }
    }

    pub(crate) fn and(mut self, covariate: &str) -> Self {
        self.covariates.push(covariate.into());
        self
    }

    pub(crate) fn keep(self, column: &str, range: Range<f64>) -> Self {
        Self { filter: Some((column.into(), range)), ..self }
    }

    pub(crate) fn of_sex(self, sex: usize) -> Self {
        self.keep("sex", sex as f64..sex as f64 + 1.0)
    }
}

/// Computes a column that is not stored, from its name, the site's index and its number of people.
pub(crate) type Generator = fn(&str, usize, usize) -> Vec<f64>;

/// One site's files, with NaN for a missing value.
#[derive(Clone)]
pub(crate) struct Files {
    pub(crate) index: usize,
    pub(crate) people: Vec<String>,
    pub(crate) withdrawn: Vec<bool>,
    pub(crate) columns: BTreeMap<String, Vec<f64>>,
    pub(crate) registered: Vec<String>,
    pub(crate) generator: Option<Generator>,
    pub(crate) missing_calls: Option<MissingCalls>,
}

impl Files {
    /// Takes the calls at these `variants` from everybody who `is_in_batch`.
    pub(crate) fn drop_calls(&mut self, variants: Range<u32>, is_in_batch: impl Fn(usize) -> bool) {
        let dosage = |person| if is_in_batch(person) { f64::NAN } else { 0.0 };
        let dosages = Vec::from_iter((0..self.people.len()).map(dosage));
        let missing = self.missing_calls.get_or_insert_default();
        variants.for_each(|variant| missing.add_variant(variant, &dosages));
        missing.sort();
    }

    fn column(&self, name: &str) -> Result<Cow<'_, [f64]>, String> {
        let generated =
            || self.generator.map(|make| make(name, self.index, self.people.len()).into());
        let stored = self.columns.get(name).map(|values| values[..].into());
        stored.or_else(generated).ok_or_else(|| format!("no column {name}"))
    }

    /// Returns a model's columns. As with site intercepts, a site with one class has no weight,
    /// and nor has anybody whom the column "weightless in TRAIT" marks.
    pub(crate) fn columns_of(
        &self,
        model: &Model,
        left_out: &[bool],
    ) -> Result<Vec<Column>, String> {
        let local_role = |name: &str| {
            if name.starts_with("batch") { Role::SiteCategorical } else { Role::SiteCovariate }
        };
        let named = [(&model.outcome, Role::Outcome)]
            .into_iter()
            .chain(model.covariates.iter().map(|name| (name, Role::Covariate)))
            .chain(model.site_covariates.iter().map(|name| (name, local_role(name))));
        let mut analysed: Vec<bool> = left_out.iter().map(|is_out| !is_out).collect();
        let mut columns = Vec::new();
        for (name, role) in named {
            let values = self.column(name)?.into_owned();
            analysed.iter_mut().zip(&values).for_each(|(is, value)| *is &= !value.is_nan());
            let registered = role != Role::Outcome && self.registered.contains(name);
            columns.push(Column {
                name: name.clone(),
                role,
                registered,
                values,
                marks_somebody: false,
            });
        }
        if let Some((name, range)) = &model.filter {
            analysed
                .iter_mut()
                .zip(&*self.column(name)?)
                .for_each(|(is, x)| *is &= range.contains(x));
        }
        let outcomes =
            || columns[0].values.iter().zip(&analysed).filter(|(_, is)| **is).map(|(&y, _)| y);
        let counted = analysed.clone();
        if outcomes().all(|y| y == 0.0) || outcomes().all(|y| y == 1.0) {
            analysed.fill(false);
        }
        if let Some(marks) = self.columns.get(&format!("weightless in {}", model.outcome)) {
            analysed.iter_mut().zip(marks).for_each(|(is, &mark)| *is &= mark == 0.0);
        }
        let counted = (counted != analysed).then(|| Column {
            name: "who counts in N".into(),
            role: Role::Analysed,
            registered: false,
            values: counted.into_iter().map(f64::from).collect(),
            marks_somebody: false,
        });
        for column in &mut columns {
            column
                .values
                .iter_mut()
                .zip(&analysed)
                .for_each(|(x, &is)| *x = if is { *x } else { 0.0 });
        }
        columns.extend(counted);
        let values = analysed.into_iter().map(f64::from).collect();
        columns.insert(
            0,
            Column {
                name: "who is analysed".into(),
                role: Role::Analysed,
                registered: false,
                values,
                marks_somebody: false,
            },
        );
        Ok(columns)
    }
}

impl ColumnSource for Files {
    fn people(&self) -> &[String] {
        &self.people
    }

    fn withdrawn(&self) -> &[bool] {
        &self.withdrawn
    }

    fn scan(&self, recipe: &[u8], left_out: &[bool]) -> Result<Vec<Column>, String> {
        self.columns_of(&postcard::from_bytes(recipe).unwrap(), left_out)
    }

    fn has_covariate(&self, recipe: &[u8], name: &str) -> bool {
        let Model { covariates, .. } = postcard::from_bytes(recipe).unwrap();
        covariates.iter().any(|it| it.split('=').next() == Some(name))
    }

    fn missing_calls(&self) -> Option<(&MissingCalls, VariantIndex)> {
        Some((self.missing_calls.as_ref()?, VariantIndex::MAX))
    }

    fn registered(&self, name: &str, _: Role) -> Result<Vec<f64>, String> {
        Ok(self.column(name)?.into_owned())
    }
}

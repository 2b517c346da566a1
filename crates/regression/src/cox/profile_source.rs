//! Bounds the memory of null fits whose site covariates have many levels.
//!
//! A Cox model needs several copies of an indicator for each level, which can be hundreds of times its
//! [`Columns`]. A gateway plans dozens of scans at once. So such *wide* models keep no indicators between
//! rounds, and a process builds those of one model at a time.

use std::sync::{Mutex, MutexGuard, PoisonError};

use cofit_core::{Columns, RiskSets, SiteValues};

use super::profile::Profile;
use super::strata::limiting_sets;
use crate::NullModel;

/// A model with more levels than this is wide. Chosen: a usual model has as many other columns.
const MAX_KEPT_LEVELS: u32 = 16;

/// Blocks a wide model until no other holds the returned guard. Nobody may wait for a round with it.
pub(super) fn wait_if_wide(columns: &Columns) -> Option<MutexGuard<'static, ()>> {
    static TURN: Mutex<()> = Mutex::new(());
    is_wide(columns).then(|| TURN.lock().unwrap_or_else(PoisonError::into_inner))
}

fn is_wide(columns: &Columns) -> bool {
    let levels = columns.site_covariates.iter().filter_map(|covariate| match &covariate.values {
        SiteValues::Levels(levels) => levels.iter().max(),
        _ => None,
    });
    levels.sum::<u32>() > MAX_KEPT_LEVELS
}

/// Gives each step of a null fit the site's [`Profile`].
pub(super) struct ProfileSource<'a> {
    logistic: &'a NullModel,
    columns: &'a Columns,
    sets: RiskSets,
    /// The profile, unless the model is wide.
    kept: Option<Profile>,
}

impl<'a> ProfileSource<'a> {
    /// # Panics
    ///
    /// Panics if the `columns` have no times.
    pub(super) fn new(logistic: &'a NullModel, columns: &'a Columns) -> Self {
        let sets = limiting_sets(columns).expect("a Cox model's columns have times");
        let source = Self { logistic, columns, sets, kept: None };
        Self { kept: (!is_wide(columns)).then(|| source.build()), ..source }
    }

    /// Runs `work` on the profile.
    pub(super) fn with<T>(&self, work: impl FnOnce(&Profile) -> T) -> T {
        let _turn = wait_if_wide(self.columns);
        match &self.kept {
            Some(profile) => work(profile),
            None => work(&self.build()),
        }
    }

    fn build(&self) -> Profile {
        let design = self.logistic.site_residuals(self.columns).covariates;
        Profile::new(self.columns, self.sets.clone(), design, self.logistic.coefficients.len())
    }
}

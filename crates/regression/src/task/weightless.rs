//! The sums that a worker returns for one variant, over the samples that have no weight in the fit.

use cofit_core::Genotype;
use serde::{Deserialize, Serialize};

/// The sums over those of a design's [weightless samples](crate::Design::weightless) that have a dosage.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub struct WeightlessSums {
    /// Their number among the cases, and among the controls.
    pub called: [u32; 2],
    /// The sum of their dosages, in the same order.
    pub dosage: [f64; 2],
    /// The sum of the squares of all their dosages.
    pub squares: f64,
    /// The sum of each genotype's [weights](Genotype::weight).
    pub genotypes: [f64; 3],
}

impl WeightlessSums {
    /// Adds one sample's `dosage`, unless it is NaN.
    pub fn add(&mut self, dosage: f64, is_case: bool) {
        if dosage.is_nan() {
            return;
        }
        self.called[usize::from(!is_case)] += 1;
        self.dosage[usize::from(!is_case)] += dosage;
        self.squares += dosage * dosage;
        for (sum, genotype) in self.genotypes.iter_mut().zip(Genotype::ALL) {
            *sum += genotype.weight(dosage);
        }
    }

    pub(crate) fn all_called(&self) -> u32 {
        self.called[0].saturating_add(self.called[1])
    }

    pub(crate) fn all_dosage(&self) -> f64 {
        self.dosage[0] + self.dosage[1]
    }

    /// Returns the sum of squares of the dosages about `mean`.
    pub(crate) fn squares_about(&self, mean: f64) -> f64 {
        (self.squares - mean * (2.0 * self.all_dosage() - mean * f64::from(self.all_called())))
            .max(0.0)
    }

    /// Returns whether dosages from 0 to 2 can have these sums.
    pub(crate) fn is_possible(&self) -> bool {
        let is_at_most =
            |sum: f64, each: f64, called: u32| (0.0..=each * f64::from(called)).contains(&sum);
        (0..2).all(|status| is_at_most(self.dosage[status], 2.0, self.called[status]))
            && is_at_most(self.squares, 4.0, self.all_called())
            && self.genotypes.iter().all(|&sum| is_at_most(sum, 1.0, self.all_called()))
    }
}

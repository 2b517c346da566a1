//! The log-F(1,1) penalty on β, for variants that maximum likelihood cannot fit (Greenland and
//! Mansournia 2015).
//!
//! It is the likelihood of one more person, who is half a case, and has a genotype of 1 and zero in
//! every other column. The objective is therefore strictly concave. Every site adds that person's
//! terms to the totals, so the penalty opens nothing.

use crate::NullModel;
use crate::batch::calls::GenotypeColumn;
use crate::logistic::LogisticTerms;

/// The penalty's terms at one value of β. The default is no penalty.
#[derive(Clone, Copy, Default)]
pub(crate) struct LogFPenalty {
    /// What is added to the negative log-likelihood: log cosh(β / 2).
    pub loss: f64,
    /// What is added to the genotype's score.
    pub score: f64,
    /// What is added to the genotype's information.
    pub information: f64,
}

impl LogFPenalty {
    pub(crate) fn at(beta: f64) -> Self {
        let as_case = LogisticTerms::at(beta, 1.0);
        Self {
            loss: as_case.loss() + 0.5 * beta - std::f64::consts::LN_2,
            score: as_case.residual - 0.5,
            information: as_case.weight,
        }
    }
}

/// A guess at the profile likelihood from the sums at the null fit. It assumes that the information
/// grows exponentially in β, as it does if all carriers have one dosage and a small risk.
#[derive(Clone, Copy, Default)]
pub(crate) struct ExponentialProfile {
    /// The genotype's score at the null fit.
    pub score: f64,
    /// Its information there.
    pub information: f64,
    /// The information's relative change for each unit of β.
    pub growth: f64,
    /// The centred genotype of a non-carrier, whose dosage may be off zero by imputation noise. With
    /// site intercepts it is this site's own, and moves only that intercept.
    pub baseline: f64,
}

impl ExponentialProfile {
    /// No fit starts further from zero than this. Tuned for speed.
    const MAX_STARTING_BETA: f64 = 8.0;

    /// Returns how far the score has fallen at `beta`, in units of the information at the null fit.
    /// The covariates' coefficients move in proportion to this.
    pub(crate) fn score_drop(self, beta: f64) -> f64 {
        let change = self.growth.clamp(-2.0, 2.0) * beta;
        if change == 0.0 { beta } else { beta * libm::expm1(change) / change }
    }

    /// Guesses the information at `beta`. Without a profile, the guess is from the column's length.
    pub(super) fn information_at(
        self,
        beta: f64,
        null: &NullModel,
        column: &GenotypeColumn,
    ) -> f64 {
        match self.information > 0.0 {
            true => self.information * libm::exp((self.growth * beta).clamp(-8.0, 8.0)),
            false => null.weight() / f64::from(null.sample_count()) * column.length * column.length,
        }
    }

    /// Returns the β that maximises this profile with the log-F penalty, by bisection.
    pub(super) fn log_f_maximum(self) -> f64 {
        let (mut beta, mut step) = (0.0, Self::MAX_STARTING_BETA);
        while step > 1e-4 {
            let score = self.score - self.information * self.score_drop(beta);
            step *= 0.5;
            beta += step.copysign(score + LogFPenalty::at(beta).score);
        }
        beta
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_penalty_is_log_cosh_of_half_beta() {
        for beta in [-30.0, -2.0, 0.0, 0.3, 700.0] {
            let (penalty, cosh) = (LogFPenalty::at(beta), libm::cosh(0.5 * beta));
            assert!((penalty.loss - libm::log(cosh)).abs() < 1e-12);
            assert!((penalty.score + 0.5 * libm::tanh(0.5 * beta)).abs() < 1e-15);
            assert!((penalty.information * 4.0 * cosh * cosh - 1.0).abs() < 1e-12);
        }
    }

    #[test]
    fn the_start_balances_the_expected_cases_against_the_penalty() {
        // No carrier is a case, and 0.75 were expected. At odds of 1/3, both terms are 1/4.
        let profile =
            ExponentialProfile { score: -0.75, information: 0.75, growth: 1.0, baseline: 0.0 };
        assert!((profile.log_f_maximum() + libm::log(3.0)).abs() < 1e-3);
    }
}

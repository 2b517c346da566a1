//! Keeps a Newton-Raphson fit from ending while its information still changes.
//!
//! A short step in standard errors can move a person with an extreme covariate far. If that person has much
//! of the covariate's information, the step then changes the genotype's SE, and hides how far away the
//! maximum is. So where no bound excludes that, a fit takes the step and looks.

/// The most that the last step may change SE, by the bound or as measured. The value leaves most of the
/// promised accuracy to the other errors.
const MAX_SE_CHANGE: f64 = 1e-7;
/// A step hides nothing if it moves nobody's linear predictor by more than this. Derived: a person who hides
/// the maximum moves by about 1 in each step.
const MAX_MOVE: f64 = 0.1;
/// Nor does one with a smaller Newton decrement than this. Derived: beside a value of 1e12 times the spread,
/// the hidden score is below 1e-8.
pub(super) const MIN_HIDING_DECREMENT: f64 = 1e-10;
/// After this many short steps, a larger decrement is only rounding error. Derived: such a person's part of it
/// has then fallen by 2e-9.
const MAX_SHORT_STEPS: u32 = 40;

/// The points in a row at which a fit's Newton decrement was small enough for it to end.
#[derive(Default)]
pub(super) struct Settling {
    count: u32,
    /// The genotype's SE at the last of them.
    last_se: Option<f64>,
}

impl Settling {
    /// Returns whether the fit may end at another such point. `longest` bounds the length of anybody's
    /// covariates, whitened at the null fit.
    ///
    /// Nobody moves by more than the decrement times their present length. For a person who has lost their
    /// weight since the null fit, that is about the square of their length there.
    pub(super) fn allows_end(&self, longest: f64, decrement: f64, se: f64) -> bool {
        let moved = decrement * longest * (1.0 + longest);
        let is_still = self.last_se.is_some_and(|before| (se - before).abs() <= MAX_SE_CHANGE);
        let hides_nothing =
            moved <= MAX_MOVE || decrement <= MIN_HIDING_DECREMENT || self.count >= MAX_SHORT_STEPS;
        is_still && hides_nothing || 0.5 * se * moved <= MAX_SE_CHANGE
    }

    /// Records such a point.
    pub(super) fn record(&mut self, se: f64) {
        *self = Self { count: self.count + 1, last_se: Some(se) };
    }

    /// Returns whether one short step has not been enough.
    pub(super) fn is_in_doubt(&self) -> bool {
        self.count > 1
    }
}

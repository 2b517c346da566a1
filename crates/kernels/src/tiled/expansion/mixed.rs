//! Reads a rare variant's carriers in float64, and everybody else in float32.
//!
//! A large β or SE calls for float64, since float32 errs by a share of the information. Nearly all of that
//! comes from the few samples whose dosage is more than a residue. The others' sums are so small that
//! their rounding fits in the row's slack, and they need no series.

use std::rc::Rc;

use cofit_regression::linalg::add_scaled;

use super::non_carriers::Slack;
use super::point::max_drift;
use super::row::Row;
use super::{Expander, FLOAT32_ALLOWANCE, Reader, Rows};
use crate::simd::SimdVector;
use crate::tiled::decoder::CarrierList;
use crate::tiled::visits::Visit;

/// There may be at most one carrier in this many samples. Tuned for speed.
const MIN_SAMPLES_PER_CARRIER: usize = 6;
/// A record is not searched for its carriers if its dosages' variance exceeds this. Derived: there are
/// then too many.
const MAX_VARIANCE: f64 = 1.0 / MIN_SAMPLES_PER_CARRIER as f64;
/// The error of the earlier read's score, which the row keeps, must be this many standard deviations
/// within the limit for the slack of φ₁.
const MIN_SCORE_SIGMAS: f64 = 12.0;

impl<'a> Expander<'a, '_> {
    /// Completes some rows that would otherwise read everybody in float64, and returns the others.
    pub(super) fn read_mixed<'r, V: SimdVector<Real = f32>>(
        &mut self,
        (singles, doubles): (&mut Reader<V>, &mut Reader<V::Wide>),
        rows: Rows<'r, 'a>,
    ) -> Option<Rows<'r, 'a>> {
        let (mut others, mut chosen) = (Vec::new(), Vec::new());
        let (mut of_residues, mut of_carriers) = (Vec::new(), Vec::new());
        singles.reserve(rows.len());
        doubles.reserve(rows.len());
        let mut spare = singles.sums.iter_mut().zip(doubles.sums.iter_mut());
        for row in rows {
            let carriers = if row.degree.is_none() { self.few_carriers(row)? } else { None };
            if carriers.is_none() {
                others.push(row);
                continue;
            }
            let (genotype, (single, double)) = (row.genotype, spare.next()?);
            let sums = single.start(row).of_residues();
            of_residues.push(Visit { genotype: genotype.for_residues(), carriers: None, sums });
            of_carriers.push(Visit { genotype, carriers, sums: double.start(row) });
            chosen.push(row);
        }
        singles.visitor.run(&mut of_residues)?;
        doubles.visitor.run(&mut of_carriers)?;

        let (taylor, rest) = (&mut *doubles.taylor, &mut *singles.taylor);
        for ((row, residues), carriers) in
            chosen.into_iter().zip(&mut of_residues).zip(&mut of_carriers)
        {
            let (mut sizes, _) = carriers.sums.finish(taylor);
            let (rest_sizes, loss_slack) = residues.sums.finish(rest);
            let mut slack =
                rounding(row, residues.sums.residue_length(), rest_sizes.drift, rest_sizes.largest);
            slack.phi[0] += loss_slack;
            let is_in_range =
                rest_sizes.drift <= max_drift::<V>() && sizes.drift <= max_drift::<V::Wide>();
            if !(is_in_range && row.permits(&slack, 1.0)) {
                others.push(row);
                continue;
            }
            add_scaled(&mut taylor.loss, 1.0, &rest.loss);
            for (term, more) in taylor.gradient[..3].iter_mut().zip(&rest.gradient) {
                add_scaled(term, 1.0, more);
                row.genotype.rows.to_basis_products(term);
            }
            sizes.add(&rest_sizes);
            row.take_estimate(taylor);
            let reply = &mut self.tasks[row.place.0].reply;
            row.write(taylor, &slack, reply.row_mut(row.place.1));
            row.write_bounds(taylor, sizes, None, reply.row_mut(row.place.1).0);
        }
        Some(others)
    }

    /// Returns the row's carriers, if it suits this method as far as is known before its sums.
    fn few_carriers(&mut self, row: &Row) -> Option<Option<Rc<CarrierList>>> {
        let genotype = &row.genotype;
        let keeps_score = |limits: [f64; 3]| MIN_SCORE_SIGMAS * row.score.1 < limits[1];
        let may_suit = genotype.may_have_residues()
            && genotype.rows.suits_singles()
            && genotype.variance() < MAX_VARIANCE
            && row.max_slack.is_some_and(keeps_score)
            && row.permits(&rounding(row, 0.0, 0.0, 0.0), 1.0);
        let list = if may_suit { Some(self.lists.beyond_residues(genotype)?) } else { None };
        Some(list.filter(|it| it.indices.len() * MIN_SAMPLES_PER_CARRIER <= genotype.rows.samples))
    }
}

/// Returns the allowance for float32 in the sums over the samples with residues. `length` bounds the root
/// of Σ w e² at the null fit, and `drift` and `largest` bound those samples' |δ| and |h|.
///
/// Each sum is a product of δ, h and the columns. By the Cauchy-Schwarz inequality, its terms add up to no
/// more than the product of their lengths, in which nothing is taken to cancel.
fn rounding(row: &Row, length: f64, drift: f64, largest: f64) -> Slack {
    let sources = &row.genotype.rows.sources;
    let delta =
        sources.squared_terms(&row.shift, &row.source_line[0]).sqrt() + row.beta.abs() * length;
    let h = sources.squared_terms(&row.slope, &row.source_line[1]).sqrt() + length;
    let share = FLOAT32_ALLOWANCE * libm::exp(drift.min(300.0));
    let squares = h * h;
    let phi = [
        delta * delta,
        delta * h,
        squares / 2.0,
        squares * largest / 2.0,
        squares * largest * largest / 6.0,
        0.0,
    ];
    let gamma = [delta, h, h * largest, 0.0];
    Slack {
        phi: phi.map(|size| share * size),
        gamma: gamma.map(|size| share * sources.amplification * size),
    }
}

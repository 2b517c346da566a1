//! Answers [`SharedWork::Series`](cofit_regression::SharedWork::Series).
//!
//! The planes hold h with one fill for every missing dosage, but each member has its own mean, which
//! is some δ more. By the binomial theorem, (h + δ)^k - h^k is a combination of the lower powers of
//! h. So products of those powers, over the missing dosages alone, correct each member's sums.

use cofit_core::VariantIndex;
use cofit_genotypes::Chunk;
use cofit_regression::{SeriesRequest, series};

use super::TiledGroup;
use super::member::{SeriesSum, TiledMember};
use super::pass::multiply;
use super::planes::Function;
use super::product::{Row, RowBlock, Term, Terms};
use crate::Scratch;

/// Covers the rounding of h to float32 in [`series::LARGEST`], as a share and as an amount.
const RANGE_MARGIN: f64 = 1e-5;

/// Returns the reply's numbers, or `None` if a record does not decode.
pub(super) fn answer(
    group: &TiledGroup,
    chunk: &Chunk,
    variants: &[VariantIndex],
    request: &SeriesRequest,
    scratch: &mut Scratch,
) -> Option<Vec<f64>> {
    let shape = &group.shape;
    let means: Vec<&[f64]> = request.means.chunks(shape.members()).collect();
    let coefficients = request.coefficients.chunks(shape.direction_columns);
    let row = |(position, (&variant, coefficients)): (usize, _)| {
        let fill = *means[position].iter().find(|mean| !mean.is_nan())?;
        Some(Row { position, variant, coefficients, fill })
    };
    let rows: Vec<Row> = variants.iter().zip(coefficients).enumerate().filter_map(row).collect();

    let mut terms = Terms::default();
    let mut plans = Vec::with_capacity(shape.members());
    for (index, member) in group.members.iter().enumerate() {
        let mean = |row: &Row| means[row.position][index];
        let mut wanted = rows.iter().filter(|row| !mean(row).is_nan()).peekable();
        if wanted.peek().is_some() {
            let has_own_means = wanted.any(|row| mean(row) != row.fill);
            plans.push((index, MemberTerms::new(member, has_own_means, &mut terms)));
        }
    }

    let mut reply = vec![0.0; variants.len() * shape.series_length()];
    for block in multiply(group, group.samples, chunk, rows.into_iter(), &terms, scratch)? {
        for (at, open) in block.rows.iter().enumerate() {
            let sums = &mut reply[open.row.position * shape.series_length()..];
            for (index, plan) in &plans {
                let mean = means[open.row.position][*index];
                if !mean.is_nan() {
                    plan.write(&block, at, mean, &mut sums[shape.series_starts[*index]..]);
                }
            }
        }
    }
    Some(reply)
}

/// The terms from which one member's sums are put together.
struct MemberTerms<'a> {
    member: &'a TiledMember,
    /// The residuals times [`Function::Distance`], and times [`Function::Missing`].
    score: [Term; 2],
    /// For each of the member's sums, its term, and then those of each lower power over the missing
    /// dosages.
    sums: Vec<(Term, Vec<Term>)>,
}

impl<'a> MemberTerms<'a> {
    fn new(member: &'a TiledMember, has_own_means: bool, terms: &mut Terms<'a>) -> Self {
        let score =
            [Function::Distance, Function::Missing].map(|f| terms.add(f, &member.residuals));
        let mut add = |sum: &SeriesSum| {
            let (columns, &SeriesSum { exponent, bytes, .. }) = (&member.columns[sum.columns], sum);
            let whole = terms.add(Function::Power { exponent, bytes }, columns);
            let lower = |lower: i32| match lower {
                0 => Function::Missing,
                // Only the information needs more than a byte, since δ is small.
                1 if exponent == 2 => Function::MissingPower { exponent: 1, bytes: bytes.min(2) },
                _ => Function::MissingPower { exponent: lower, bytes: 1 },
            };
            let powers = 0..if has_own_means { exponent } else { 0 };
            (whole, powers.map(|power| terms.add(lower(power), columns)).collect())
        };
        Self { member, score, sums: member.sums.iter().map(&mut add).collect() }
    }

    /// Writes the member's numbers for the row `at`. The terms of a sum share their dithers, so it is
    /// their standard deviations that add.
    fn write(&self, block: &RowBlock, at: usize, mean: f64, to: &mut [f64]) {
        let open = &block.rows[at];
        let deviation = |term, factor: f64| factor.abs() * block.variance(term, at).sqrt();

        let (step, centre) = ((1.0 - open.base) / open.denominator(), mean - open.base);
        let [distance, missing] = self.score;
        let called = self.member.residual_total - block.sum(missing, 0, at);
        to[series::SCORE] = step * block.sum(distance, 0, at) - centre * called;
        to[series::SCORE + series::VARIANCE] =
            (deviation(distance, step) + deviation(missing, centre)).powi(2);

        let shift = if open.has_missing { mean - open.row.fill } else { 0.0 };
        to[series::LARGEST] =
            (f64::from(block.ranges[at]) + shift.abs()) * (1.0 + RANGE_MARGIN) + RANGE_MARGIN;
        for (sum, (whole, lower)) in self.member.sums.iter().zip(&self.sums) {
            let values = &mut to[sum.place..][..self.member.columns[sum.columns].count()];
            values.iter_mut().zip(0..).for_each(|(value, c)| *value = block.sum(*whole, c, at));
            to[sum.variance_place] = block.variance(*whole, at);
            if shift == 0.0 {
                continue;
            }
            let values = &mut to[sum.place..][..self.member.columns[sum.columns].count()];
            let (mut factor, mut noise) = (1.0, deviation(*whole, 1.0));
            for (power, &term) in (0..sum.exponent).zip(lower).rev() {
                factor *= shift * f64::from(power + 1) / f64::from(sum.exponent - power);
                values.iter_mut().zip(0..).for_each(|(v, c)| *v += factor * block.sum(term, c, at));
                noise += deviation(term, factor);
            }
            to[sum.variance_place] = noise * noise;
        }
    }
}

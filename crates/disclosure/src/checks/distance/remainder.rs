//! Counts the people in whom a column differs from its closest combination of earlier ones, at one site.
//!
//! Least squares spreads one person's difference over everybody. So the person with the largest residual
//! is given a term of their own, and the fit is repeated until little is left. That is orthogonal matching pursuit.

use super::MIN_DIFFERING_PEOPLE;
use super::factor::{Factor, Reader};
use crate::checks::column_difference::MIN_SHARE_OF_LARGEST;
use crate::checks::history::{HistoryError, Vector, pack};

/// A residual of under this many units is taken for rounding. Close powers of one column leave nearly as
/// much at its extremes.
pub(super) const MAX_ROUNDING_UNITS: f64 = 0.02;
/// It counts all the same if leaving out a few people reduces it to this share, which rounding does not do.
pub(super) const MAX_SHARE_IF_SMALL: f64 = 1e-3;
/// A residual of under this many units is taken for the error of the fit's arithmetic.
pub(super) const MAX_ERROR_UNITS: f64 = 1e-5;
/// The pursuit is tried only if a few people have this share of the residual's squares. It saves work:
/// a fit with a term for every second person still leaves them half on average.
const MIN_SHARE_OF_FEW: f64 = 0.25;

/// What one site finds of a column. The default hides nobody, and holds nothing.
#[derive(Clone, Copy, Default)]
pub(super) struct Remainder {
    /// In how many people it is known to differ from the closest combination, up to the number that is enough.
    pub(super) people: usize,
    /// Whether those are fewer than differ from a constant.
    pub(super) cancels: bool,
    /// The sum of the squared residuals, in the column's unit.
    pub(super) squares: f64,
    /// The largest of those squares.
    pub(super) largest_square: f64,
    /// The share of the column's variation that the residuals have, if the site can tell.
    pub(super) share_left: Option<f64>,
}

impl Remainder {
    /// That of a site which has lost a term. It counts as one person, so the column fails if the other sites cancel.
    pub(super) const UNKNOWN: Self =
        Self { people: 1, cancels: false, squares: 1.0, largest_square: 1.0, share_left: None };

    /// Converts the squares from this `unit` to the column's own values, in which the sites can compare them.
    pub(super) fn in_units_of(self, unit: f64) -> Self {
        let [squares, largest_square] =
            [self.squares, self.largest_square].map(|it| it * unit * unit);
        Self { squares, largest_square, ..self }
    }
}

/// Does what [`remainders_of`] does for the last of `length` columns, which have no factor yet.
pub(super) fn remainder_of_last(
    length: usize,
    unit: f64,
    people: usize,
    read: &impl Reader,
) -> Result<Remainder, HistoryError> {
    let mut factor = Factor::default();
    factor.extend(length, people, read)?;
    Ok(remainders_of(&factor, &[(length - 1, unit)], people, read)?[0])
}

/// Regresses each of `columns`, given as a position in `factor` and a unit, on the columns before it.
/// The results do not yet compare that fit with a constant.
pub(super) fn remainders_of(
    factor: &Factor,
    columns: &[(usize, f64)],
    people: usize,
    read: &impl Reader,
) -> Result<Vec<Remainder>, HistoryError> {
    let residuals = factor.map_residuals(columns, people, read, Residual::of)?;
    let count = |(&column, residual): (&(usize, f64), Residual)| {
        let is_concentrated = residual.squares_of_few > MIN_SHARE_OF_FEW * residual.squares;
        let few = match is_concentrated && residual.largest >= MAX_ERROR_UNITS {
            true => pursue(factor, column, residual, people, read)?,
            false => None,
        };
        let few = few.or((residual.largest < MAX_ROUNDING_UNITS).then_some(0));
        let (squares, largest_square) = (residual.squares, residual.largest.powi(2));
        let people = few.unwrap_or(MIN_DIFFERING_PEOPLE);
        Ok(Remainder { people, squares, largest_square, ..Remainder::default() })
    };
    columns.iter().zip(residuals).map(count).collect()
}

/// Returns how many people must be left out before the others' residuals are small, if that is only a few.
fn pursue(
    factor: &Factor,
    (position, unit): (usize, f64),
    first: Residual,
    people: usize,
    read: &impl Reader,
) -> Result<Option<usize>, HistoryError> {
    let (mut factor, mut left_out) = (factor.clone(), vec![first.person]);
    let is_small = first.largest < MAX_ROUNDING_UNITS;
    let share = if is_small { MAX_SHARE_IF_SMALL } else { MIN_SHARE_OF_LARGEST };
    while left_out.len() < MIN_DIFFERING_PEOPLE {
        let last = position + left_out.len();
        let read = |at: usize| match at.checked_sub(position).and_then(|it| left_out.get(it)) {
            Some(&person) => Ok(Vector::Bits(pack((0..people).map(|it| it == person)).into())),
            None => read(at.min(position)),
        };
        factor.truncate(last - 1);
        factor.extend(last + 1, people, &read)?;
        let residual = factor.map_residuals(&[(last, unit)], people, &read, Residual::of)?[0];
        if residual.largest <= share * first.largest {
            return Ok(Some(left_out.len()));
        }
        left_out.push(residual.person);
    }
    Ok(None)
}

/// The size of a column's residuals, in its unit.
#[derive(Clone, Copy)]
struct Residual {
    /// Who has the largest.
    person: usize,
    largest: f64,
    squares: f64,
    /// The most of `squares` that fewer than [`MIN_DIFFERING_PEOPLE`] have.
    squares_of_few: f64,
}

impl Residual {
    fn of(residuals: Vec<f64>) -> Self {
        // The largest squares so far, in descending order, each with its person.
        let (mut few, mut squares) = ([(0.0, 0); MIN_DIFFERING_PEOPLE - 1], 0.0);
        for (person, square) in residuals.into_iter().map(|x| x * x).enumerate() {
            squares += square;
            let is_below = |other: &(f64, usize)| other.0.total_cmp(&square).is_lt();
            if is_below(&few[few.len() - 1]) {
                let place = few.partition_point(|other| !is_below(other));
                few[place..].rotate_right(1);
                few[place] = (square, person);
            }
        }
        let (squares_of_few, (square, person)) = (few.iter().map(|it| it.0).sum(), few[0]);
        Self { person, largest: square.sqrt(), squares, squares_of_few }
    }
}

//! The columns that one scan, a pair or a combination of scans weighs genotypes by.
//!
//! A scan's columns are who is analysed, their covariates and their outcome. With site intercepts,
//! a site sends the last two less its own means.

use std::sync::Arc;

use crate::bits::Bits;
use crate::geometry::{Cell, Matrix, Moments, Source, Span};
use crate::history::{Column, ColumnRecord, Part, Record, Values};

/// A scan, with this site's rows of it.
#[derive(Clone, Copy)]
pub(super) struct Scan<'a> {
    pub record: &'a Record,
    pub part: &'a Part,
}

impl<'a> Scan<'a> {
    fn used(self) -> Vec<(&'a ColumnRecord, &'a Column)> {
        self.record.columns.iter().zip(&self.part.columns).filter(|(named, _)| named.used).collect()
    }
}

/// The scan's intercept and its first `columns` used columns. `whole` are its moments, if known.
pub(super) fn alone(scan: Scan, columns: usize, whole: Option<Arc<Moments>>) -> Span {
    let mut cell = CellBuilder::new(&scan.part.analysed);
    cell.constant(0, 1.0);
    for (k, (named, column)) in (1..).zip(scan.used()) {
        if k <= columns {
            cell.values(&[(k, 1.0)], column, None);
            cell.constant(k, offset(scan.record.site_intercepts, named, column));
        } else {
            cell.values(&[], column, None);
        }
    }
    Span { partners: vec![None; 1 + columns], cells: vec![cell.finish(1 + columns)], whole }
}

/// The new scan's columns, then the earlier one's, each less the new one's of the same name.
///
/// If only one has site intercepts, both are taken to: the difference between the two models is
/// made of the sites' means, and refusing it would let one scan bar the other model for good.
/// `require_site_intercepts` is what closes that.
///
/// `whole` are the moments of the new scan [`alone`].
pub(super) fn pair(new: Scan, earlier: Scan, whole: Option<Arc<Moments>>) -> Span {
    let centred = new.record.site_intercepts || earlier.record.site_intercepts;
    let (ours, theirs) = (new.used(), earlier.used());
    let (a, b) = (&new.part.analysed, &earlier.part.analysed);
    let [mut both, mut only_new, mut only_earlier] =
        [a.and(b), a.without(b), b.without(a)].map(|people| CellBuilder::new(&people));
    let second = 1 + ours.len();
    let mut partners = vec![None; second + 1 + theirs.len()];
    partners[second] = Some(0);
    both.constant(0, 1.0);
    only_new.constant(0, 1.0);
    only_new.constant(second, -1.0);
    only_earlier.constant(second, 1.0);
    (1..).zip(&ours).for_each(|(k, (_, column))| both.values(&[(k, 1.0)], column, None));

    for (j, &(named, column)) in (second + 1..).zip(&theirs) {
        let partner = ours.iter().position(|(ours, _)| ours.name == named.name);
        partners[j] = partner.map(|k| 1 + k);
        let shift = offset(centred, partner.map_or(named, |k| ours[k].0), column);
        only_earlier.values(&[(j, 1.0)], column, None);
        only_earlier.constant(j, shift);
        let Some((_, ours)) = partner.map(|k| ours[k]) else {
            both.values(&[(j, 1.0)], column, None);
            both.constant(j, shift);
            continue;
        };
        if ours.version.is_none() || ours.version != column.version {
            both.values(&[(j, 1.0)], ours, Some(column));
        }
        both.constant(j, if centred { ours.mean - column.mean } else { 0.0 });
    }
    for (k, &(named, column)) in (1..).zip(&ours) {
        let shift = offset(centred, named, column);
        both.constant(k, shift);
        let differences = (0..partners.len()).filter(|&j| partners[j] == Some(k));
        let uses: Vec<_> = differences.map(|j| (j, -1.0)).chain([(k, 1.0)]).collect();
        only_new.values(&uses, column, None);
        uses.iter().for_each(|&(j, sign)| only_new.constant(j, sign * shift));
    }
    let cells = [both, only_new, only_earlier].map(|cell| cell.finish(partners.len()));
    Span { partners, cells: cells.into(), whole }
}

/// Who each scan analyses, in order, and then the outcome of each that has one.
pub(super) fn combination(scans: &[Scan]) -> Span {
    let anyone = scans.iter().fold(Bits::default(), |all, scan| all.or(&scan.part.analysed));
    let mut cell = CellBuilder::new(&anyone);
    let places = anyone.limit();
    let spread = |scan: &Scan, value: &dyn Fn(usize) -> f64| {
        let mut by_place = vec![0.0; places];
        scan.part
            .analysed
            .to_vec()
            .iter()
            .for_each(|&at| by_place[at as usize] = value(at as usize));
        let values = Arc::new(Values { known: Bits::default(), by_place });
        Column { values, version: None, mean: 0.0, unit: 1.0 }
    };
    let people = scans.iter().map(|scan| spread(scan, &|_| 1.0));
    let outcomes = scans.iter().filter_map(|scan| {
        let (named, outcome) = scan.record.columns.last().zip(scan.part.columns.last())?;
        Some(spread(scan, &|at| outcome.values.by_place[at] - named.centre))
    });
    people.chain(outcomes).enumerate().for_each(|(j, c)| cell.values(&[(j, 1.0)], &c, None));
    let width = cell.sources.len();
    Span { partners: vec![None; width], cells: vec![cell.finish(width)], whole: None }
}

/// What a column's mean is at this site, in the form in which it is summed.
fn offset(centred: bool, named: &ColumnRecord, column: &Column) -> f64 {
    if centred { 0.0 } else { column.mean - named.centre }
}

struct CellBuilder {
    people: Bits,
    sources: Vec<Source>,
    /// Source, column and weight.
    entries: Vec<(usize, usize, f64)>,
}

impl CellBuilder {
    fn new(people: &Bits) -> Self {
        Self { people: people.clone(), sources: Vec::new(), entries: Vec::new() }
    }

    fn constant(&mut self, column: usize, value: f64) {
        self.entries.push((0, column, value));
    }

    /// Adds to each column in `uses`, with its sign, `of` less its mean; or what takes `of` to
    /// `changed_to`, subtracted person by person so that the smallest edit is not rounded away.
    fn values(&mut self, uses: &[(usize, f64)], of: &Column, changed_to: Option<&Column>) {
        let (values, less, shift) = match changed_to {
            None => (of.values.clone(), None, of.mean),
            Some(other) => (other.values.clone(), Some(of.values.clone()), 0.0),
        };
        self.sources.push(Source { values, less, shift, unit: of.unit });
        let source = self.sources.len();
        self.entries.extend(uses.iter().map(|&(column, sign)| (source, column, sign * of.unit)));
    }

    fn finish(self, width: usize) -> Cell {
        let mut mix = Matrix::zeros(1 + self.sources.len(), width);
        self.entries.iter().for_each(|&(source, column, weight)| mix[(source, column)] += weight);
        Cell { people: self.people, sources: self.sources, mix }
    }
}

//! A site's own rows of a scan. These are participant records.

use std::sync::Arc;

use cofit_core::{Columns, Digest};

use crate::bits::Bits;

/// A column by place on the roster, zero where it is not known.
#[derive(Clone, Default)]
pub(crate) struct Values {
    pub known: Bits,
    pub by_place: Vec<f64>,
}

#[derive(Clone, Default)]
pub(crate) struct Part {
    pub analysed: Bits,
    /// The covariates, then the outcome.
    pub columns: Vec<Column>,
}

#[derive(Clone)]
pub(crate) struct Column {
    pub values: Arc<Values>,
    /// The archived column that agrees with this one wherever both are known.
    pub version: Option<Digest>,
    /// Over the analysed people, and exact for a constant.
    pub mean: f64,
    /// The standard deviation, or 1 for a constant.
    pub unit: f64,
}

impl Values {
    /// Whether the two are equal wherever both are known.
    pub fn agrees_with(&self, other: &Self) -> bool {
        let runs = self.by_place.chunks(64).zip(other.by_place.chunks(64));
        runs.enumerate().all(|(at, (ours, theirs))| {
            let pairs = ours.iter().zip(theirs).enumerate();
            let unequal = pairs.fold(0, |bits, (bit, (a, b))| bits | u64::from(a != b) << bit);
            unequal & self.known.word(at) & other.known.word(at) == 0
        })
    }
}

impl Part {
    /// `places` gives each person's place on the roster.
    pub fn new(columns: &Columns, places: &[u32]) -> Self {
        let rows: Vec<usize> = (0..places.len()).filter(|&row| columns.analysed[row]).collect();
        let analysed: Bits = rows.iter().map(|&row| places[row]).collect();
        let roster = places.iter().max().map_or(0, |&last| last as usize + 1);
        let column = |by_row: &[f64]| {
            let mut by_place = vec![0.0; roster];
            rows.iter().for_each(|&row| by_place[places[row] as usize] = by_row[row]);
            let first = rows.first().map_or(0.0, |&row| by_row[row]);
            let mean = first + average(&rows, |row| by_row[row] - first);
            let deviation = average(&rows, |row| (by_row[row] - mean).powi(2)).sqrt();
            let values = Arc::new(Values { known: analysed.clone(), by_place });
            Column {
                values,
                version: None,
                mean,
                unit: if deviation > 0.0 { deviation } else { 1.0 },
            }
        };
        let columns = values_of(columns).map(column).collect();
        Self { analysed, columns }
    }

    /// The part of a site that was not in the scan.
    pub fn empty(columns: usize) -> Self {
        let column = Column { values: Arc::default(), version: None, mean: 0.0, unit: 1.0 };
        Self { analysed: Bits::default(), columns: vec![column; columns] }
    }
}

/// In four sums, so that no addition waits for the one before.
fn average(rows: &[usize], of: impl Fn(usize) -> f64) -> f64 {
    let (fours, rest) = rows.as_chunks::<4>();
    let mut sums = [0.0; 4];
    fours.iter().for_each(|four| (0..4).for_each(|k| sums[k] += of(four[k])));
    sums.into_iter().chain(rest.iter().map(|&row| of(row))).sum::<f64>() / rows.len().max(1) as f64
}

/// Tells a repeat from a change, and nothing else to anyone who lacks the key.
pub(crate) fn fingerprint(secret: Digest, people: &[String], columns: &Columns) -> Digest {
    let mut hasher = blake3::Hasher::new_keyed(&Digest::of("cofit fingerprint", &secret).0);
    hasher.update(&Digest::of("cofit analysed people", &(people, &columns.analysed)).0);
    for values in values_of(columns) {
        hasher.update(bytemuck::cast_slice(values));
    }
    Digest(hasher.finalize().into())
}

fn values_of(columns: &Columns) -> impl Iterator<Item = &[f64]> {
    columns.covariates.iter().map(|covariate| &covariate.values[..]).chain([&columns.outcome[..]])
}

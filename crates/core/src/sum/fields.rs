//! Defines integers that travel in narrow fields, because their totals are roughly known beforehand.

use std::ops::Range;

/// What all sites know about one total before it is added. It sets the field's width on the wire, and
/// never affects the total.
///
/// It must be computed from public numbers alone, and have the same bits at every site.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Forecast {
    /// The total is proved to be at least 0 and at most this.
    AtMost(u64),
    /// The total can be any `i64`.
    Any,
    /// The total is probably near a prediction. A bad guess costs bytes and rounds, and nothing else.
    Near {
        /// The predicted total.
        centre: i64,
        /// A guess of the standard deviation of the total around `centre`.
        spread: f32,
        /// Groups the fields whose `spread` is wrong by about the same factor, such as one term of a
        /// series in all rows. The sum learns that factor from a sample of each kind.
        kind: u8,
    },
}

/// One site's integers for [`SecureSum::sum_fields`](super::SecureSum::sum_fields), each with a
/// forecast of its total.
#[derive(Clone, Default, PartialEq)]
pub struct Fields {
    values: Vec<i64>,
    forecasts: Vec<Forecast>,
    /// The index of the first field of each appended part.
    part_starts: Vec<usize>,
}

impl Fields {
    /// Returns an empty message with room for `count` fields.
    pub fn with_capacity(count: usize) -> Self {
        let (values, forecasts) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Self { values, forecasts, part_starts: Vec::new() }
    }

    /// Appends this site's `value`. Only the total needs to match the `forecast`.
    #[inline]
    pub fn push(&mut self, value: i64, forecast: Forecast) {
        self.values.push(value);
        self.forecasts.push(forecast);
    }

    /// Appends another computation's fields as a part, whose spreads may be wrong by factors of their own.
    pub fn append(&mut self, part: &Self) {
        self.part_starts.push(self.len());
        self.values.extend(&part.values);
        self.forecasts.extend(&part.forecasts);
    }

    /// Returns the number of fields.
    pub fn len(&self) -> usize {
        self.values.len()
    }

    /// Returns whether there are no fields.
    pub fn is_empty(&self) -> bool {
        self.values.is_empty()
    }

    /// Returns this site's integers.
    #[inline]
    pub fn values(&self) -> &[i64] {
        &self.values
    }

    /// Returns this site's integers, and drops the forecasts.
    pub fn into_values(self) -> Vec<i64> {
        self.values
    }

    /// Returns the forecast of each total.
    #[inline]
    pub fn forecasts(&self) -> &[Forecast] {
        &self.forecasts
    }

    /// Returns the indices of the fields that came before any part, and then those of each part.
    pub fn parts(&self) -> impl Iterator<Item = Range<usize>> {
        let starts = self.part_starts.iter().copied();
        [0].into_iter().chain(starts.clone()).zip(starts.chain([self.len()])).map(|(a, b)| a..b)
    }
}

impl FromIterator<(i64, Forecast)> for Fields {
    fn from_iter<I: IntoIterator<Item = (i64, Forecast)>>(fields: I) -> Self {
        let (values, forecasts) = fields.into_iter().unzip();
        Self { values, forecasts, part_starts: Vec::new() }
    }
}

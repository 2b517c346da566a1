//! Defines integers that travel in narrow fields, because their totals are roughly known beforehand.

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
    /// The fields that were pushed one by one.
    own: FieldPart,
    /// The parts that follow those.
    appended: Vec<FieldPart>,
}

/// The fields of one computation, whose spreads may be wrong by factors of their own.
#[derive(Clone, Default, PartialEq)]
pub struct FieldPart {
    /// This site's integers.
    pub values: Vec<i64>,
    /// The forecast of each one's total.
    pub forecasts: Vec<Forecast>,
}

impl Fields {
    /// Returns an empty message with room for `count` fields.
    pub fn with_capacity(count: usize) -> Self {
        let (values, forecasts) = (Vec::with_capacity(count), Vec::with_capacity(count));
        Self { own: FieldPart { values, forecasts }, appended: Vec::new() }
    }

    /// Adds this site's `value` to the first part. Only the total needs to match the `forecast`.
    #[inline]
    pub fn push(&mut self, value: i64, forecast: Forecast) {
        self.own.values.push(value);
        self.own.forecasts.push(forecast);
    }

    /// Appends another message's parts, without copying their fields.
    pub fn append(&mut self, other: Self) {
        self.appended.extend(other.into_parts());
    }

    /// Returns the number of fields.
    pub fn len(&self) -> usize {
        self.parts().map(|part| part.values.len()).sum()
    }

    /// Returns whether there are no fields.
    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    /// Returns this site's integers, each with the forecast of its total.
    pub fn iter(&self) -> impl Iterator<Item = (i64, Forecast)> {
        self.parts()
            .flat_map(|part| part.values.iter().copied().zip(part.forecasts.iter().copied()))
    }

    /// Returns this site's integers, and drops the forecasts.
    pub fn into_values(self) -> Vec<i64> {
        Vec::from_iter(self.into_parts().map(|part| part.values)).concat()
    }

    fn parts(&self) -> impl Iterator<Item = &FieldPart> {
        [&self.own].into_iter().chain(&self.appended)
    }

    /// Returns the parts that have any fields, in order.
    pub fn into_parts(self) -> impl Iterator<Item = FieldPart> {
        [self.own].into_iter().chain(self.appended).filter(|part| !part.values.is_empty())
    }
}

impl FromIterator<(i64, Forecast)> for Fields {
    fn from_iter<I: IntoIterator<Item = (i64, Forecast)>>(fields: I) -> Self {
        let (values, forecasts) = fields.into_iter().unzip();
        Self { own: FieldPart { values, forecasts }, appended: Vec::new() }
    }
}

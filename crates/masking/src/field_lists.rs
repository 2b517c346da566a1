//! Keeps one part of a [`NarrowSum`](crate::NarrowSum)'s fields in flat lists, while it waits for totals.

use cofit_core::sum::{FieldPart, Forecast};

use crate::widths::usable;

/// One part's fields, with those whose range is proved apart from the others.
pub(crate) struct FieldLists {
    /// The fields whose range is proved.
    pub proved: Vec<ProvedField>,
    /// This site's values of the other fields.
    pub values: Vec<i64>,
    /// Their totals. Each is its forecast centre until its block's checksum has matched.
    pub totals: Vec<i64>,
    pub spreads: Vec<f32>,
    pub kinds: Vec<u8>,
}

/// A field that cannot wrap.
pub(crate) struct ProvedField {
    pub value: i64,
    pub total: i64,
    pub width: u8,
    /// The number of the other fields that come before it.
    others_before: u32,
}

impl FieldLists {
    pub(crate) fn new(FieldPart { mut values, forecasts }: FieldPart) -> Self {
        let count = forecasts.iter().filter(|it| matches!(it, Forecast::Near { .. })).count();
        let (mut totals, mut spreads, mut kinds) =
            (vec![0; count], vec![0.0; count], vec![0; count]);
        let (mut proved, mut near) = (Vec::with_capacity(values.len() - count), 0);
        for (place, forecast) in forecasts.into_iter().enumerate() {
            let value = values[place];
            let width = match forecast {
                Forecast::AtMost(limit) => (64 - limit.leading_zeros()) as u8,
                Forecast::Any => 64,
                Forecast::Near { centre, spread, kind } => {
                    (values[near], totals[near]) = (value, centre);
                    (spreads[near], kinds[near]) = (usable(spread), kind);
                    near += 1;
                    continue;
                }
            };
            proved.push(ProvedField { value, total: 0, width, others_before: near as u32 });
        }
        values.truncate(count);
        values.shrink_to_fit();
        Self { proved, values, totals, spreads, kinds }
    }

    /// Appends this site's values, or else the totals, in the part's own order.
    pub(crate) fn append_to(&self, all: &mut Vec<i64>, wants_totals: bool) {
        let (others, mut start) = (if wants_totals { &self.totals } else { &self.values }, 0);
        for field in &self.proved {
            let end = field.others_before as usize;
            if start < end {
                all.extend_from_slice(&others[std::mem::replace(&mut start, end)..end]);
            }
            all.push(if wants_totals { field.total } else { field.value });
        }
        all.extend_from_slice(&others[start..]);
    }
}

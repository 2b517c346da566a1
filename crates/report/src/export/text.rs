//! Formats cells as tab-separated lines. A real number gets the fewest digits that read back
//! exactly.

use std::io;
use std::ops::Range;

use cofit_core::VariantIndex;

use super::layout::{Cell, Layout};
use super::p_value;
use crate::Results;

pub(super) fn header<L: Layout>(results: &Results) -> String {
    L::columns(results).join("\t") + "\n"
}

/// Calls `take` with the line of each included variant, in genome order. A line includes its
/// newline.
pub(super) fn for_each_line<L: Layout>(
    results: &Results,
    variants: Range<VariantIndex>,
    mut take: impl FnMut(VariantIndex, &[u8]) -> io::Result<()>,
) -> io::Result<()> {
    let (mut row, mut line) = (Vec::new(), Vec::new());
    for index in variants {
        L::fill(results, index, results.get(index), &mut row);
        line.clear();
        for cell in &row {
            print::<L>(cell, &mut line);
            line.push(b'\t');
        }
        if let Some(last) = line.last_mut() {
            *last = b'\n';
            take(index, &line)?;
        }
    }
    Ok(())
}

pub(super) fn print<L: Layout>(cell: &Cell, line: &mut Vec<u8>) {
    match cell {
        Cell::Missing => line.extend(L::MISSING.as_bytes()),
        Cell::Text(text) => line.extend(text.as_bytes()),
        Cell::Count(count) => line.extend(itoa::Buffer::new().format(*count).as_bytes()),
        Cell::Real(real) => line.extend(ryu::Buffer::new().format(*real).as_bytes()),
        Cell::TinyP(log10p) => {
            let (mantissa, exponent) = p_value(*log10p);
            line.extend(format!("{mantissa:.9}e-{exponent}").as_bytes());
        }
    }
}

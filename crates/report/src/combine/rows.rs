//! Goes through several inputs side by side, and writes a table with a line for each variant.

use std::io::{self, Write};
use std::ops::Range;
use std::path::Path;

use cofit_core::VariantIndex;
use cofit_genotypes::{Variant, VariantList};
use rayon::prelude::*;

use super::{Input, InputRow};
use crate::export::{text_cell, write_atomically};

/// The variants that one task formats, and the tasks whose text is in memory at once.
const BLOCK_VARIANTS: u32 = 2048;
const MAX_BLOCKS_IN_MEMORY: usize = 32;

/// Inputs on one variant list.
pub(super) struct SideBySide<'a> {
    pub list: &'a VariantList,
    pub inputs: &'a [Input],
    /// How many of the first inputs are scans. A variant has a line if any of those asked for it.
    pub scans: usize,
}

/// The lines of a table that is being written.
#[derive(Default)]
pub(super) struct Cells(Vec<u8>);

impl Cells {
    /// Adds a cell as it is.
    pub(super) fn text(&mut self, text: &str) {
        self.0.extend(text.as_bytes());
        self.0.push(b'\t');
    }

    /// Adds a number with the fewest digits that read back exactly. NaN is missing.
    pub(super) fn real(&mut self, value: impl Into<Option<f64>>) {
        match value.into().filter(|value| !value.is_nan()) {
            Some(value) => self.text(ryu::Buffer::new().format(value)),
            None => self.text("NA"),
        }
    }

    /// Adds a whole number. One that is NaN or negative is missing.
    pub(super) fn count(&mut self, count: impl Into<f64>) {
        match count.into() {
            count @ 0.0.. => self.text(itoa::Buffer::new().format(count as u64)),
            _ => self.text("NA"),
        }
    }

    fn end_line(&mut self) {
        self.0.pop();
        self.0.push(b'\n');
    }
}

impl SideBySide<'_> {
    /// Returns the list's variants in blocks.
    pub(super) fn blocks(&self) -> Vec<Range<VariantIndex>> {
        let (end, step) = (self.list.len(), BLOCK_VARIANTS);
        (0..end).step_by(step as usize).map(|start| start..end.min(start + step)).collect()
    }

    /// Calls `take` with each variant of `block` that has a line, and its row in each input.
    pub(super) fn for_each(
        &self,
        block: &Range<VariantIndex>,
        mut take: impl FnMut(VariantIndex, &[InputRow]),
    ) -> io::Result<()> {
        let columns = self.inputs.iter().map(|input| input.read(block.clone()));
        let (columns, mut rows) = (columns.collect::<io::Result<Vec<_>>>()?, Vec::new());
        for (place, variant) in block.clone().enumerate() {
            rows.clear();
            rows.extend(columns.iter().map(|column| column[place]));
            if rows[..self.scans].iter().any(InputRow::is_asked) {
                take(variant, &rows);
            }
        }
        Ok(())
    }

    /// Writes the table, bgzipped if its name ends in `.gz`, and returns its number of rows. `fill` adds the
    /// cells under `headings`, which follow the variant's.
    pub(super) fn write(
        &self,
        path: &Path,
        headings: &[String],
        fill: impl Fn(&[InputRow], &mut Cells) + Sync,
    ) -> io::Result<u64> {
        let is_compressed = path.extension().is_some_and(|it| it == "gz");
        let encode = |Cells(text): Cells| {
            if !is_compressed {
                return Ok(text);
            }
            let mut blocks = noodles_bgzf::io::Writer::new(Vec::new());
            blocks.write_all(&text).and_then(|()| blocks.flush()).map(|()| blocks.into_inner())
        };
        let format = |block: &Range<VariantIndex>| {
            let (mut cells, mut lines) = (Cells::default(), 0);
            self.for_each(block, |variant, rows| {
                let Variant { chromosome, position, id, reference, alternate } =
                    self.list.get(variant);
                cells.text(chromosome);
                cells.count(position);
                [id, reference, alternate].into_iter().for_each(|text| cells.text(text));
                fill(rows, &mut cells);
                cells.end_line();
                lines += 1;
            })?;
            Ok((encode(cells)?, lines))
        };
        let (mut header, mut total) = (Cells::default(), 0);
        header.text("CHROM\tPOS\tID\tREF\tALT");
        headings.iter().for_each(|heading| header.text(&text_cell(heading)));
        header.end_line();
        write_atomically(path, |file| {
            file.write_all(&encode(header)?)?;
            for blocks in self.blocks().chunks(MAX_BLOCKS_IN_MEMORY) {
                let texts: io::Result<Vec<(_, u64)>> = blocks.par_iter().map(format).collect();
                for (bytes, lines) in texts? {
                    file.write_all(&bytes)?;
                    total += lines;
                }
            }
            if is_compressed {
                noodles_bgzf::io::Writer::new(file).finish()?;
            }
            Ok(())
        })?;
        Ok(total)
    }
}

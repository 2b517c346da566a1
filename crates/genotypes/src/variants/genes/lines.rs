//! Writes a list's genes as lines of its file, and reads them back. The lines are of these three kinds:
//!
//! ```text
//! ##pools 620000
//! ##mask M2 lof,missense
//! ##gene PCSK9 lof 1:55039548:N:<POOL:PCSK9.lof>,1:55046549:C:G
//! ```

use std::io::{self, Write};

use super::files::define;
use super::{GeneTable, GeneUnits};
use crate::VariantList;

/// The lines about genes that a list's file has had so far.
#[derive(Default)]
pub(in crate::variants) struct GeneLines {
    table: GeneTable,
    named: Vec<(usize, u8, String)>,
}

impl GeneLines {
    /// Takes a line if it is about genes, and returns whether it is.
    pub(in crate::variants) fn read(&mut self, line: &str) -> Result<bool, String> {
        let GeneTable { people, classes, definitions, genes } = &mut self.table;
        if !line.starts_with("##") {
            return Ok(false);
        }
        match Vec::from_iter(line.split_whitespace().map(|word| word.trim_matches('"')))[..] {
            ["##pools", count] => *people = count.parse().map_err(|_| EDITED)?,
            ["##mask", name, named] => define((classes, definitions), &[name, named])?,
            ["##gene", name, class, units] => {
                let class = classes.iter().position(|it| it == class).ok_or(EDITED)? as u8;
                if genes.last().is_none_or(|gene| gene.name != name) {
                    genes.push(GeneUnits { name: name.into(), units: Vec::new() });
                }
                self.named
                    .extend(units.split(',').map(|unit| (genes.len() - 1, class, unit.into())));
            }
            _ => return Ok(false),
        }
        Ok(true)
    }

    /// Gives `list` the genes, if there were any.
    pub(in crate::variants) fn add_to(self, list: &mut VariantList) -> Result<(), String> {
        match self.table.genes.is_empty() {
            true => Ok(()),
            false => list
                .set_genes(self.table, self.named)
                .map_err(|problem| format!("{problem}; {ADVICE}")),
        }
    }

    /// Writes the lines of the genes of `list`.
    pub(in crate::variants) fn write(list: &VariantList, out: &mut impl Write) -> io::Result<()> {
        let Some(GeneTable { people, classes, definitions, genes }) = list.genes() else {
            return Ok(());
        };
        writeln!(out, "##pools {people}")?;
        for (name, places) in definitions {
            let named = Vec::from_iter(places.iter().map(|&place| &*classes[usize::from(place)]));
            writeln!(out, "##mask {name} {}", named.join(","))?;
        }
        for GeneUnits { name, units } in genes {
            for (place, class) in (0..).zip(classes) {
                let units = units.iter().filter(|unit| unit.class == place);
                let units =
                    Vec::from_iter(units.map(|unit| list.get(unit.variant).positional_id()));
                writeln!(out, "##gene {name} {class} {}", units.join(","))?;
            }
        }
        Ok(())
    }
}

const ADVICE: &str = "edit the list before it has pools, and run `cofit variants pools` again";
const EDITED: &str = "this line is not as `cofit variants pools` wrote it; run that again";

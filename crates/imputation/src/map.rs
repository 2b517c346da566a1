//! Reads genetic maps in SHAPEIT's format (`pos chr cM`) or PLINK's (`chr id cM pos`), plain or
//! gzipped.

use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, BufRead, BufReader};
use std::path::Path;

use cofit_core::lines_within;
use cofit_genotypes::{ChromosomeKey, chromosome_key};
use flate2::bufread::MultiGzDecoder;

use crate::Error;

/// The recombination rate assumed beyond a map's ends: 1 cM per Mb, about the human average.
const TYPICAL_CM_PER_BASE: f64 = 1e-6;

/// A genetic map of one or more chromosomes.
pub(crate) struct GeneticMap(BTreeMap<ChromosomeKey, ChromosomeMap>);

/// One chromosome's `(position, cM)` pairs. Both values ascend, and there is at least one pair.
#[derive(Default)]
pub(crate) struct ChromosomeMap(Vec<(u32, f64)>);

const MAX_LINE_BYTES: u64 = 1 << 16;

impl GeneticMap {
    pub(crate) fn read(path: &Path) -> Result<Self, Error> {
        let mut file = BufReader::new(File::open(path).map_err(Error::io(path))?);
        if file.fill_buf().map_err(Error::io(path))?.starts_with(&[0x1f, 0x8b]) {
            return Self::parse(
                path,
                lines_within(BufReader::new(MultiGzDecoder::new(file)), MAX_LINE_BYTES),
            );
        }
        Self::parse(path, lines_within(file, MAX_LINE_BYTES))
    }

    fn parse(path: &Path, lines: impl Iterator<Item = io::Result<String>>) -> Result<Self, Error> {
        let mut maps: BTreeMap<ChromosomeKey, ChromosomeMap> = BTreeMap::new();
        for (index, line) in lines.enumerate() {
            let line = line.map_err(Error::io(path))?;
            let problem = |problem| Error::Map { path: path.into(), line: index + 1, problem };
            let (chromosome, position, cm) = match line.split_whitespace().collect::<Vec<_>>()[..] {
                [] => continue,
                [position, chromosome, cm] | [chromosome, _, cm, position] => {
                    (chromosome, position, cm)
                }
                _ => return Err(problem("there are neither three columns nor four")),
            };
            let knot = match (position.parse::<u32>(), cm.parse::<f64>()) {
                (Ok(position), Ok(cm)) if cm.abs() < 1e6 => (position, cm),
                (Err(_), Err(_)) if index == 0 => continue,
                _ => {
                    return Err(problem(
                        "the position is not a whole number, or the cM is not a number",
                    ));
                }
            };
            let knots = &mut maps.entry(chromosome_key(chromosome)).or_default().0;
            if knots.last().is_some_and(|last| knot.0 < last.0 || knot.1 < last.1) {
                return Err(problem("the position or the cM is lower than on the line before"));
            }
            knots.push(knot);
        }
        Ok(Self(maps))
    }

    pub(crate) fn chromosome(&self, name: &str) -> Option<&ChromosomeMap> {
        self.0.get(&chromosome_key(name))
    }
}

impl ChromosomeMap {
    /// Returns the genetic position of a base, by linear interpolation.
    pub(crate) fn cm(&self, position: u32) -> f64 {
        let after = self.0.partition_point(|knot| knot.0 <= position);
        let (base, cm) = self.0[after.saturating_sub(1)];
        let rate = match self.0.get(after) {
            Some(next) if after > 0 => (next.1 - cm) / f64::from(next.0 - base),
            _ => TYPICAL_CM_PER_BASE,
        };
        cm + rate * (f64::from(position) - f64::from(base))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(text: &str) -> Result<GeneticMap, Error> {
        GeneticMap::parse(Path::new("map"), text.lines().map(|line| Ok(line.to_owned())))
    }

    #[test]
    fn both_forms_interpolate_alike() {
        for text in
            ["pos chr cM\n1000000 20 2\n2000000 20 5\n", "chr20 . 2 1000000\nchr20 . 5 2000000\n"]
        {
            let map = parse(text).unwrap();
            let cm = |position| map.chromosome("20").unwrap().cm(position);
            assert_eq!([cm(0), cm(1_500_000), cm(3_000_000)], [1.0, 3.5, 6.0]);
        }
    }

    #[test]
    fn a_decreasing_map_is_rejected_with_its_line_number() {
        let message = parse("pos chr cM\n10 1 2\n20 1 1\n").err().unwrap().to_string();
        assert!(message.contains("line 3"), "{message}");
    }
}

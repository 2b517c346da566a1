//! Reads the regions that an exome or a panel captured, from a BED file.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::path::Path;

use crate::{ChromosomeKey, InputError, TextLines, chromosome_key};

/// Each chromosome's regions, as their first and last positions counted from 1. They are disjoint and ascending.
pub(super) struct TargetRegions(BTreeMap<ChromosomeKey, Vec<[u32; 2]>>);

impl TargetRegions {
    /// Reads lines of a chromosome, a start counted from 0, and an end. They may overlap, and be in any order.
    pub(super) fn read(path: &Path) -> Result<Self, InputError> {
        let (mut lines, mut regions) = (TextLines::open(path)?, BTreeMap::<_, Vec<_>>::new());
        while lines.advance()? {
            let mut words = lines.line().split_whitespace();
            let is_header =
                |word: &str| word.starts_with('#') || ["track", "browser"].contains(&word);
            let Some(chromosome) = words.next().filter(|it| !is_header(it)) else { continue };
            let mut bound = || words.next()?.parse::<u32>().ok();
            let Some((start, end)) = bound().zip(bound()).filter(|(start, end)| start < end) else {
                return Err(lines.error(
                    "`targets` must be a BED file; write a chromosome, a start counted from 0 and a larger end",
                ));
            };
            regions.entry(chromosome_key(chromosome)).or_default().push([start + 1, end]);
        }
        if regions.is_empty() {
            return Err(InputError::new(
                path,
                "it has no regions; declare the capture kit's BED file as `targets`",
            ));
        }
        for own in regions.values_mut() {
            own.sort_unstable();
            own.dedup_by(|later, earlier| {
                let overlaps = later[0] <= earlier[1];
                earlier[1] = earlier[1].max(if overlaps { later[1] } else { 0 });
                overlaps
            });
        }
        Ok(Self(regions))
    }

    /// Returns whether some region has one of these `positions`.
    pub(super) fn meet(&self, chromosome: &str, positions: RangeInclusive<u32>) -> bool {
        self.0.get(&chromosome_key(chromosome)).is_some_and(|own| {
            let next = own.get(own.partition_point(|it| it[1] < *positions.start()));
            next.is_some_and(|it| it[0] <= *positions.end())
        })
    }
}

//! Compares a file's effects with the scans' at the loci where both have one.
//!
//! Cohorts truly differ, and one may have no effect where the others do. So a locus counts only if both show an
//! effect, and only several loci together can show a wrong sign or scale.

use std::io;

use super::{Effect, FixedEffects, MetaAnalysis};

/// A variant counts if one Z is significant at 5e-8, and the other at about 0.01.
const MIN_Z: [f64; 2] = [5.45, 2.5];
/// Such variants belong to one locus while they follow each other within this distance. It is a choice.
const MAX_GAP_BASES: u32 = 100_000;
/// The fewest loci that show a fault, or rule it out.
const MIN_LOCI: usize = 3;
/// Effects have the same size if they differ by fewer standard errors, or by a smaller factor. They are choices.
const MAX_SAME_Z: f64 = 3.0;
const MAX_SAME_RATIO: f64 = 1.5;
/// Derived: a linear fit of a 0/1 trait gives at most a quarter of the log odds ratio.
const MIN_OTHER_SCALE_RATIO: f64 = 3.5;

/// The scans' effect and a file's, at each locus's variant with the most evidence in both.
#[derive(Default)]
pub(super) struct SharedLoci(Vec<[Effect; 2]>);

impl MetaAnalysis {
    /// Returns each file's loci.
    pub(super) fn shared_loci(&self) -> io::Result<Vec<SharedLoci>> {
        let files = &self.inputs[self.scans..];
        let mut found = Vec::from_iter(files.iter().map(|_| (SharedLoci::default(), None)));
        let (all, mut hits) = (self.side_by_side(), vec![0_u32; files.len()]);
        for block in all.blocks().iter().filter(|_| !files.is_empty()) {
            all.for_each(block, |variant, rows| {
                let Some(scans) = FixedEffects::of(&rows[..self.scans]) else { return };
                for ((row, (loci, last)), hits) in
                    rows[self.scans..].iter().zip(&mut found).zip(&mut hits)
                {
                    let Some(pair) = row.effect().map(|it| [scans.effect, it]) else { continue };
                    let is_hit = pair.iter().any(|it| z(it) >= MIN_Z[0]);
                    *hits += u32::from(is_hit);
                    if !is_hit || weaker_z(&pair) < MIN_Z[1] {
                        continue;
                    }
                    let variant = self.list.get(variant);
                    let is_near = |(chromosome, position): (&str, u32)| {
                        chromosome == variant.chromosome
                            && position.abs_diff(variant.position) <= MAX_GAP_BASES
                    };
                    let previous = last.replace((variant.chromosome, variant.position));
                    let lead = loci.0.pop_if(|_| previous.is_some_and(is_near));
                    loci.0.push(lead.filter(|it| weaker_z(it) > weaker_z(&pair)).unwrap_or(pair));
                }
            })?;
        }
        // Among many hits of one input, the other passes by luck at some, where its effects are then far too large.
        // The largest of n null Z is about √(2 ln n). The limit lies above that, since true effects add to it.
        let beyond_luck = |((mut loci, _), hits): ((SharedLoci, _), u32)| {
            loci.0.retain(|pair| weaker_z(pair).powi(2) >= 3.0 * (f64::from(hits) / 3.0).ln());
            loci
        };
        Ok(found.into_iter().zip(hits).map(beyond_luck).collect())
    }
}

fn z(effect: &Effect) -> f64 {
    effect.beta.abs() / effect.se
}

fn weaker_z([one, other]: &[Effect; 2]) -> f64 {
    z(one).min(z(other))
}

fn is_opposite([one, other]: &[Effect; 2]) -> bool {
    one.beta * other.beta < 0.0
}

fn size_ratio([scans, file]: &[Effect; 2]) -> f64 {
    (file.beta / scans.beta).abs()
}

fn is_same_size(pair @ [one, other]: &[Effect; 2]) -> bool {
    (one.beta.abs() - other.beta.abs()).abs() < MAX_SAME_Z * one.se.hypot(other.se)
        || size_ratio(pair).max(size_ratio(pair).recip()) < MAX_SAME_RATIO
}

impl SharedLoci {
    fn count(&self, is_counted: impl Fn(&[Effect; 2]) -> bool) -> usize {
        self.0.iter().filter(|pair| is_counted(pair)).count()
    }

    fn are_nearly_all(&self, count: usize) -> bool {
        count >= MIN_LOCI && 5 * count >= 4 * self.0.len()
    }

    /// Fails if the signs are reversed at nearly all loci, or mirrored at a third and more than a few. Returns a
    /// notice if they differ at half.
    pub(super) fn check_signs(&self) -> Result<Option<String>, String> {
        let (opposite, all) = (self.count(is_opposite), self.0.len());
        let mirrored = self.count(|pair| is_opposite(pair) && is_same_size(pair));
        let finding = format!(
            "its effect is opposite to the scans' at {opposite} of the {all} loci where both have one; check \
             which allele its effects belong to, and that its trait is not coded the other way round"
        );
        if self.are_nearly_all(opposite) || (mirrored >= 2 * MIN_LOCI && 3 * mirrored >= all) {
            return Err(finding);
        }
        Ok((opposite > 0 && 2 * opposite >= all).then_some(finding))
    }

    /// Returns the median ratio of the file's effects to the scans'.
    pub(super) fn median_ratio(&self) -> Option<f64> {
        super::arithmetic::median(self.0.iter().map(size_ratio), 1)
    }

    /// Returns whether nearly all effects are several times the scans', or nearly all a small part of them.
    pub(super) fn show_other_scale(&self) -> bool {
        let larger = self.count(|pair| size_ratio(pair) > MIN_OTHER_SCALE_RATIO);
        let smaller = self.count(|pair| size_ratio(pair) * MIN_OTHER_SCALE_RATIO < 1.0);
        self.are_nearly_all(larger.max(smaller))
    }

    /// Returns whether the effects are typically of the scans' size.
    pub(super) fn show_same_scale(&self) -> bool {
        let is_near_one = |ratio: f64| ratio.max(ratio.recip()) < MAX_SAME_RATIO;
        self.0.len() >= MIN_LOCI && self.median_ratio().is_some_and(is_near_one)
    }
}

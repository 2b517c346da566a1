//! Decides which listed variant each row of somebody else's table reports on: summary statistics, a paper's table of
//! hits, or a score's weights.
//!
//! One row often has several readings, and only the whole table shows which is right. So [`TableMatcher`] holds back
//! the rows that depend on the table's genome build, its strand or the order of its alleles. What a row states
//! binds, and a row that still has two readings is left out.

mod candidates;
mod columns;
mod evidence;
mod row;
#[cfg(test)]
mod tests;

use std::collections::BTreeMap;

use cofit_core::VariantIndex;

use self::candidates::{Candidates, Fit, Fits};
pub use self::columns::{EffectAllele, VariantColumns};
use self::evidence::{Evidence, may_be_common};
pub use self::row::OutsideRow;
use crate::{AlleleKind, VariantList};

/// The listed variant that a row reports on.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct RowMatch {
    /// Its place in the list that the matcher was given.
    pub variant: VariantIndex,
    /// Whether the row's effect allele is its REF.
    pub is_turned: bool,
}

/// Why a row is left out.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Mismatch {
    /// The list has nothing with its ID or at its position.
    Unlisted,
    /// The list has other alleles there.
    OtherAlleles,
    /// Its own cells do not give one pair of alleles.
    Unclear,
    /// It may be the deletion where the list has the insertion, or the reverse.
    Mirror,
    /// It is an A/T or C/G SNP that may be on the other strand.
    UnknownStrand,
    /// It fits several listed variants.
    Ambiguous,
    /// It has only its position to go by, and the table is on another genome build.
    OtherBuild,
}

/// What becomes of a row.
pub type RowOutcome = Result<RowMatch, Mismatch>;

/// What to do with a table whose positions are of another genome build.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OnOtherBuild {
    /// The table is refused.
    Refuse,
    /// Its rows are found by their IDs alone. Every row is held back, so this is for short tables.
    UseIds,
}

/// What a whole table has shown.
#[derive(Debug)]
pub struct TableFindings {
    /// Why its positions were not used, if they were not.
    pub other_build: Option<String>,
    /// The number of SNPs that are on the other strand.
    pub other_strand: u64,
    left_out: BTreeMap<Mismatch, u64>,
}

impl TableFindings {
    /// Returns whether any row was left out for this reason.
    pub fn has_left_out(&self, mismatch: Mismatch) -> bool {
        self.left_out.contains_key(&mismatch)
    }

    /// Returns a phrase for each kind of listed row that was complemented or left out.
    pub fn notices(&self) -> Vec<String> {
        let left_out = self.left_out.iter().filter_map(|(mismatch, count)| {
            let (what, why) = match mismatch {
                Mismatch::Unlisted | Mismatch::OtherAlleles => return None,
                Mismatch::Unclear => ("rows", "their cells do not give one pair of alleles"),
                Mismatch::Mirror => ("indels", "they may be the listed one's mirror"),
                Mismatch::UnknownStrand => {
                    ("A/T and C/G SNPs", "they may be reversed and no frequency shows their strand")
                }
                Mismatch::Ambiguous => ("rows", "each fits several listed variants"),
                Mismatch::OtherBuild => ("rows", "their positions are of another build"),
            };
            Some(format!("{count} {what} are left out, since {why}"))
        });
        let count = self.other_strand;
        let complemented = (count > 0)
            .then(|| format!("{count} SNPs are on the other strand, and were complemented"));
        complemented.into_iter().chain(left_out).collect()
    }
}

/// What is known of a row before the table has been judged.
#[derive(Clone, Copy)]
struct Reading {
    fits: Fits,
    /// Whether the effect allele is REF, if the row states that.
    states_effect_as_ref: Option<bool>,
    frequency: f32,
}

/// Matches the rows of one table, each of which carries a `T`.
pub struct TableMatcher<'a, T> {
    list: &'a VariantList,
    frequencies: Option<&'a [f32]>,
    on_other_build: OnOtherBuild,
    candidates: Candidates<'a>,
    evidence: Evidence,
    held_back: Vec<(Reading, T)>,
    left_out: BTreeMap<Mismatch, u64>,
}

impl<'a, T> TableMatcher<'a, T> {
    /// Prepares to match a table to `list`. If there are `frequencies`, they are those of each variant's ALT, and NaN
    /// for the variants that are of no interest.
    pub fn new(
        list: &'a VariantList,
        frequencies: Option<&'a [f32]>,
        on_other_build: OnOtherBuild,
    ) -> Self {
        let candidates = Candidates::new(list, on_other_build == OnOtherBuild::UseIds);
        let (evidence, held_back, left_out) = Default::default();
        Self { list, frequencies, on_other_build, candidates, evidence, held_back, left_out }
    }

    /// Adds a row. Returns what becomes of it, unless that depends on the rest of the table.
    pub fn add(&mut self, row: &OutsideRow, value: T) -> Option<(RowOutcome, T)> {
        let Some(alleles) = row.alleles() else {
            *self.left_out.entry(Mismatch::Unclear).or_default() += 1;
            return Some((Err(Mismatch::Unclear), value));
        };
        let (fits, nearest) = self.candidates.fits(row, &alleles);
        self.evidence.note_id(&fits);
        let found = fits.by_position.variant().or(fits.by_id.and_then(|it| it.variant()));
        if may_be_common(row.frequency) && found.or(nearest).is_some_and(|it| self.is_expected(it))
        {
            self.evidence.note_expected(found.is_some());
        }
        let states_effect_as_ref = alleles.is_effect_ref;
        let reading = Reading { fits, states_effect_as_ref, frequency: row.frequency };
        let fit = fits.on_same_build();
        let is_settled = self.on_other_build == OnOtherBuild::Refuse
            && !matches!(
                fit,
                Fit::Found { kind: AlleleKind::Indel | AlleleKind::PalindromicSnp, .. }
            );
        if !is_settled {
            self.held_back.push((reading, value));
            return None;
        }
        self.note(fit, &reading);
        Some((self.settle(fit, &reading), value))
    }

    /// Judges the table, and gives `sink` the rows that were held back, in their order.
    ///
    /// # Errors
    ///
    /// Fails, with a message for the analyst, if the table is on another genome build and that is to be refused, if
    /// its frequencies contradict its alleles, or if a column of this `kind` may not be its effect allele.
    pub fn finish(
        mut self,
        kind: EffectAllele,
        mut sink: impl FnMut(RowOutcome, T),
    ) -> Result<TableFindings, String> {
        let expected = (0..self.list.len()).filter(|&it| self.is_expected(it)).count() as u64;
        let other_build = self.evidence.other_build(expected, self.on_other_build);
        if let Some(why) =
            other_build.as_ref().filter(|_| self.on_other_build == OnOtherBuild::Refuse)
        {
            return Err(format!("{why}, so it is probably on another genome build; lift it over"));
        }
        let held_back = std::mem::take(&mut self.held_back);
        let fit_of = |reading: &Reading| match other_build {
            Some(_) => reading.fits.on_other_build(),
            None => reading.fits.on_same_build(),
        };
        held_back.iter().for_each(|(reading, _)| self.note(fit_of(reading), reading));
        self.evidence.check_frequencies(self.list)?;
        if kind == EffectAllele::First && self.evidence.may_name_ref_first() {
            return Err(
                "its A1 is nearly always REF, so its columns do not show which allele the effect belongs \
                 to. MungeSumstats means A2, and most tools A1; name that column EFFECT_ALLELE"
                    .into(),
            );
        }
        for (reading, value) in held_back {
            sink(self.settle(fit_of(&reading), &reading), value);
        }
        Ok(TableFindings {
            other_build,
            other_strand: self.evidence.complemented,
            left_out: self.left_out,
        })
    }

    /// Returns whether nearly any table that covers this variant's stretch of the genome may have it.
    fn is_expected(&self, variant: VariantIndex) -> bool {
        let frequency = self.frequencies.map(|all| all[variant as usize]);
        frequency.is_none_or(|it| !it.is_nan() && may_be_common(it))
    }

    /// Returns the frequency of the matched ALT in the row and in the list.
    fn frequencies_of(&self, found: RowMatch, reading: &Reading) -> [f32; 2] {
        let own = if found.is_turned { 1.0 - reading.frequency } else { reading.frequency };
        [own, self.frequencies.map_or(f32::NAN, |all| all[found.variant as usize])]
    }

    fn note(&mut self, fit: Fit, reading: &Reading) {
        match (fit, fit.first_match()) {
            (Fit::OtherStrandOnly, _) => self.evidence.note_lone_complement(),
            (Fit::Found { kind, is_other_strand, .. }, Some(found)) => {
                let frequencies = self.frequencies_of(found, reading);
                self.evidence.note_frequencies(kind, found.variant, frequencies);
                if kind == AlleleKind::Snp {
                    self.evidence.note_snp(
                        found.is_turned,
                        reading.states_effect_as_ref,
                        is_other_strand,
                    );
                }
            }
            _ => {}
        }
    }

    fn settle(&mut self, fit: Fit, reading: &Reading) -> RowOutcome {
        let stated = reading.states_effect_as_ref;
        let outcome = match fit {
            Fit::None(mismatch) => Err(mismatch),
            Fit::OtherStrandOnly => Err(Mismatch::OtherAlleles),
            Fit::Found { kind: AlleleKind::Indel, orders, .. } => {
                let is_turned = self.evidence.indel_order(stated, orders.map(|it| it.is_some()));
                let found = |is_turned| {
                    Some(RowMatch { variant: orders[usize::from(is_turned)]?, is_turned })
                };
                is_turned.and_then(found).ok_or(Mismatch::Mirror)
            }
            Fit::Found { kind, .. } => {
                let is_sure = |found: &RowMatch| {
                    let frequencies = self.frequencies_of(*found, reading);
                    kind != AlleleKind::PalindromicSnp
                        || self.evidence.is_forward(found.is_turned, stated, frequencies)
                };
                fit.first_match().filter(is_sure).ok_or(Mismatch::UnknownStrand)
            }
        };
        if let Err(mismatch) = outcome {
            *self.left_out.entry(mismatch).or_default() += 1;
        }
        outcome
    }
}

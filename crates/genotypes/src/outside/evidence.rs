//! Counts what a table's plain rows show about its genome build, its strand and the order of its alleles.

use super::OnOtherBuild;
use super::candidates::Fits;
use crate::{AlleleKind, VariantList};

/// A variant is common from this minor allele frequency on. Nearly every cohort has those.
const MIN_COMMON_FREQUENCY: f32 = 0.01;
/// The least share of the common variants, of whichever has fewer, that must match. Between GRCh37 and GRCh38
/// a few percent keep their positions.
const MIN_MATCHED_SHARE: f64 = 0.1;
/// The largest share of the known IDs that may have other positions on one build. It is a choice.
const MAX_MOVED_SHARE: f64 = 0.2;
/// The fewest such IDs for which a table is refused, unless they are that share of all its rows.
const MIN_MOVED_TO_REFUSE: u64 = 10;
/// A table keeps its alleles in one order if all but this share of at least so many SNPs have it.
const MAX_DISORDERED_SHARE: f64 = 0.001;
const MIN_ORDERED_SNPS: u64 = 20;
/// A table may name REF first if it does at this share of at least so many SNPs. A minor allele is REF at about 30%.
const MIN_REF_FIRST_SHARE: f64 = 0.95;
const MIN_REF_FIRST_SNPS: u64 = 8;
/// The share of a table's SNPs that may be on the other strand before that of its A/T and C/G SNPs needs evidence.
const MAX_OTHER_STRAND_SHARE: f64 = 0.005;
/// The largest probability of the other strand with which such a SNP is then kept. It is a choice.
const MAX_STRAND_DOUBT: f64 = 0.001;
/// A frequency shows which allele is the rarer if it is this far from a half.
const MIN_DECISIVE_DISTANCE: f32 = 0.1;
/// Frequencies contradict the table if chance gives as many disagreements less often than this.
const MAX_CHANCE: f64 = 1e-4;

/// Returns whether a frequency may be that of a common variant, as an unknown one may.
pub(super) fn may_be_common(frequency: f32) -> bool {
    frequency.is_nan() || frequency.min(1.0 - frequency) >= MIN_COMMON_FREQUENCY
}

/// Returns whether two frequencies disagree on the rarer allele, if both show it.
fn are_opposite(frequencies: [f32; 2]) -> Option<bool> {
    let distances = frequencies.map(|it| it - 0.5);
    let is_decisive = distances.iter().all(|it| it.abs() > MIN_DECISIVE_DISTANCE);
    is_decisive.then_some(distances[0] * distances[1] < 0.0)
}

/// Counts the rows that can have some property, and those that have it.
#[derive(Clone, Copy, Default)]
struct Tally {
    all: u64,
    with: u64,
}

impl Tally {
    fn add(&mut self, has_it: bool) {
        (self.all, self.with) = (self.all + 1, self.with + u64::from(has_it));
    }

    fn share(&self) -> f64 {
        self.with as f64 / self.all.max(1) as f64
    }

    /// Returns whether the share is clearly above `expected`, by Chernoff's bound on the binomial tail.
    fn exceeds(&self, expected: f64) -> bool {
        let term =
            |own: f64, other: f64| if own > 0.0 { own * libm::log(own / other) } else { 0.0 };
        let divergence = term(self.share(), expected) + term(1.0 - self.share(), 1.0 - expected);
        self.share() > expected && self.all as f64 * divergence > -libm::log(MAX_CHANCE)
    }

    /// Returns whether the rows have the property, if nearly all of many agree.
    fn usual(&self) -> Option<bool> {
        let is_even = self.share().min(1.0 - self.share()) <= MAX_DISORDERED_SHARE;
        (self.all >= MIN_ORDERED_SNPS && is_even).then(|| self.share() > 0.5)
    }
}

/// The counts for one table.
#[derive(Default)]
pub(super) struct Evidence {
    rows: u64,
    /// The rows with a listed ID, and those that have it at another position.
    moved: Tally,
    /// The common rows at or beside an expected variant, and those that match it.
    matched: Tally,
    /// The SNPs whose alleles show their strand, and those on the other.
    other_strand: Tally,
    /// Those of them that are matched all the same.
    pub complemented: u64,
    /// The matched ones, and those whose effect allele is the listed REF.
    turned: Tally,
    /// The matched ones that state their REF, and those for which that is the listed ALT.
    misstated: Tally,
    /// The matched ones whose frequency shows the rarer allele, and those at which the list has the other.
    opposite: Tally,
    /// The same for A/T and C/G SNPs, and the first of those.
    opposite_palindromes: (Tally, Option<u32>),
}

impl Evidence {
    pub(super) fn note_id(&mut self, fits: &Fits) {
        self.rows += 1;
        if fits.shows_build {
            self.moved.add(fits.is_moved);
        }
    }

    pub(super) fn note_expected(&mut self, is_matched: bool) {
        self.matched.add(is_matched);
    }

    pub(super) fn note_lone_complement(&mut self) {
        self.other_strand.add(true);
    }

    pub(super) fn note_snp(
        &mut self,
        is_turned: bool,
        stated: Option<bool>,
        is_other_strand: bool,
    ) {
        self.other_strand.add(is_other_strand);
        self.complemented += u64::from(is_other_strand);
        self.turned.add(is_turned);
        stated.into_iter().for_each(|stated| self.misstated.add(stated != is_turned));
    }

    pub(super) fn note_frequencies(
        &mut self,
        kind: AlleleKind,
        variant: u32,
        frequencies: [f32; 2],
    ) {
        match (are_opposite(frequencies), kind) {
            (Some(is_opposite), AlleleKind::Snp) => self.opposite.add(is_opposite),
            (Some(is_opposite), AlleleKind::PalindromicSnp) => {
                let (tally, example) = &mut self.opposite_palindromes;
                tally.add(is_opposite);
                *example = example.or(is_opposite.then_some(variant));
            }
            _ => {}
        }
    }

    /// Says what shows that the positions are of another build than a list with so many `expected` variants.
    pub(super) fn other_build(&self, expected: u64, policy: OnOtherBuild) -> Option<String> {
        let Self { moved, matched, .. } = self;
        let is_refused = policy == OnOtherBuild::Refuse;
        let are_many = moved.with >= MIN_MOVED_TO_REFUSE
            || moved.with as f64 > MAX_MOVED_SHARE * self.rows as f64;
        if moved.share() > MAX_MOVED_SHARE && (!is_refused || are_many) {
            let Tally { all, with } = moved;
            return Some(format!(
                "{with} of {all} of its IDs have other positions in the consortium's list"
            ));
        }
        let are_few = (matched.with as f64) < MIN_MATCHED_SHARE * matched.all.min(expected) as f64;
        (are_few && (is_refused || moved.all == 0)).then(|| {
            let Tally { all, with } = matched;
            format!("only {with} of its {all} common variants in the analysed regions are in the consortium's list")
        })
    }

    /// Fails if the frequencies contradict the strand of A/T and C/G SNPs, or the effect allele itself.
    ///
    /// Ancestries differ in which allele is the rarer, so the table's other SNPs set the rate to expect.
    pub(super) fn check_frequencies(&self, list: &VariantList) -> Result<(), String> {
        let (others, (palindromic, example)) = (self.opposite, self.opposite_palindromes);
        if others.exceeds(0.6) {
            return Err(format!(
                "its frequencies are those of the other allele at {} of {} variants, so its effects may be \
                 too; check which allele each column belongs to",
                others.with, others.all
            ));
        }
        // The margin allows for linkage, and for the stray probes of an array.
        let expected = others.share() + others.share().min(0.2) + 0.005;
        let Some(example) = example.filter(|_| palindromic.exceeds(expected)) else {
            return Ok(());
        };
        Err(format!(
            "its frequencies contradict the forward strand at {} of {} A/T and C/G SNPs, such as \
             {}, against {} of {} other variants; put the file on the forward strand, or \
             remove those SNPs",
            palindromic.with,
            palindromic.all,
            list.get(example),
            others.with,
            others.all
        ))
    }

    /// Returns whether the effect allele is nearly always the listed REF, and no frequency confirms that.
    pub(super) fn may_name_ref_first(&self) -> bool {
        let agreeing = Tally { with: self.opposite.all - self.opposite.with, ..self.opposite };
        self.turned.all >= MIN_REF_FIRST_SNPS
            && self.turned.share() >= MIN_REF_FIRST_SHARE
            && !agreeing.exceeds(0.5)
    }

    /// Returns whether the effect allele of a row is the listed REF, if the row's or the table's order shows that.
    /// A table may state ALT for REF throughout, as IDs from PLINK 1's alleles do.
    fn order(&self, stated: Option<bool>) -> Option<bool> {
        match stated {
            Some(stated) => self.misstated.usual().map(|is_misstated| stated != is_misstated),
            None => self.turned.usual(),
        }
    }

    /// Returns whether an indel's effect allele is its REF, given which of the two readings `is_listed`.
    ///
    /// With its alleles exchanged an insertion is a deletion, and both can occur at one position. So a stated REF
    /// binds, and so does the order that a table keeps. Otherwise the row matches unless the list has both.
    pub(super) fn indel_order(&self, stated: Option<bool>, is_listed: [bool; 2]) -> Option<bool> {
        let only = (is_listed[0] != is_listed[1]).then_some(is_listed[1]);
        self.order(stated).or(match stated {
            Some(_) if self.misstated.with == 0 => stated,
            Some(_) => only.filter(|_| only == stated),
            None => only,
        })
    }

    /// Returns whether an A/T or C/G SNP can be taken as forward. `frequencies` are its own and the list's.
    ///
    /// On the other strand it seems to have its alleles exchanged, which a stated REF shows. In a table with mixed
    /// strands its own frequency must outweigh those, by Bayes' rule with the other SNPs' rates.
    pub(super) fn is_forward(
        &self,
        is_turned: bool,
        stated: Option<bool>,
        frequencies: [f32; 2],
    ) -> bool {
        let is_stated_soundly =
            stated.is_some() && self.misstated.all > 0 && self.misstated.with == 0;
        let order = self.order(stated).or(stated.filter(|_| is_stated_soundly));
        if order.is_some_and(|it| it != is_turned) {
            return are_opposite(frequencies) == Some(false)
                && self.opposite.usual() == Some(false);
        }
        let reversed = self.other_strand.share();
        let misleading = (self.opposite.with + 1) as f64 / (self.opposite.all + 2) as f64;
        let [wrong, right] = [reversed * misleading, (1.0 - reversed) * (1.0 - misleading)];
        reversed <= MAX_OTHER_STRAND_SHARE
            || are_opposite(frequencies) == Some(false)
                && wrong <= MAX_STRAND_DOUBT * (wrong + right)
    }
}

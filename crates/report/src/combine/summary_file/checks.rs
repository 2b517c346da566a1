//! Compares a file's matched rows with the consortium's, to find another genome build or another strand.

use cofit_genotypes::AlleleKind;

use super::Target;
use super::columns::Reported;

/// A variant is common from this minor allele frequency on. Nearly every cohort has those.
const MIN_COMMON_FREQUENCY: f32 = 0.01;
/// The least share of the common variants, of whichever has fewer, that must match. Between GRCh37 and GRCh38
/// a few percent keep their positions.
const MIN_MATCHED_SHARE: f64 = 0.1;
/// A frequency shows which allele is the rarer if it is this far from a half.
const MIN_DECISIVE_DISTANCE: f32 = 0.1;
/// Frequencies contradict the file if chance gives as many disagreements less often than this.
const MAX_CHANCE: f64 = 1e-4;

/// Returns whether a frequency may be that of a common variant, as an unknown one may.
pub(super) fn may_be_common(frequency: f32) -> bool {
    frequency.is_nan() || frequency.min(1.0 - frequency) >= MIN_COMMON_FREQUENCY
}

/// Fails if too few of the file's `common` rows are `matched`.
pub(super) fn check_overlap(target: &Target, common: u64, matched: u64) -> Result<(), String> {
    let listed = target.frequencies.iter().filter(|it| !it.is_nan() && may_be_common(**it)).count();
    if matched as f64 >= MIN_MATCHED_SHARE * common.min(listed as u64) as f64 {
        return Ok(());
    }
    Err(format!(
        "only {matched} of its {common} common variants are in the consortium's list, so it is probably \
         on another genome build; lift it over"
    ))
}

/// Counts the variants at which both frequencies show the rarer allele, and those at which they disagree.
#[derive(Clone, Copy, Default)]
struct Disagreement {
    decisive: u64,
    opposite: u64,
}

impl Disagreement {
    fn share(&self) -> f64 {
        self.opposite as f64 / self.decisive.max(1) as f64
    }

    /// Returns whether the share is clearly above `expected`, by Chernoff's bound on the binomial tail.
    fn exceeds(&self, expected: f64) -> bool {
        let term =
            |own: f64, other: f64| if own > 0.0 { own * libm::log(own / other) } else { 0.0 };
        let divergence = term(self.share(), expected) + term(1.0 - self.share(), 1.0 - expected);
        self.share() > expected && self.decisive as f64 * divergence > -libm::log(MAX_CHANCE)
    }
}

/// Fails if the frequencies in `rows` contradict the strand of A/T and C/G SNPs, or the effect allele itself.
/// Otherwise it returns whether they could have shown another strand.
///
/// Ancestries differ in which allele is the rarer, so the file's other variants set the rate to expect.
pub(super) fn check_frequencies(target: &Target, rows: &[Reported]) -> Result<bool, String> {
    let [mut others, mut palindromic] = [Disagreement::default(); 2];
    let mut example = None;
    for ((row, &listed), index) in rows.iter().zip(target.frequencies).zip(0..) {
        let distances = [row.frequency - 0.5, listed - 0.5];
        if row.se > 0.0 && distances.iter().all(|it| it.abs() > MIN_DECISIVE_DISTANCE) {
            let (variant, is_opposite) =
                (target.list.get(index), distances[0] * distances[1] < 0.0);
            let is_palindromic = variant.trimmed().kind() == AlleleKind::PalindromicSnp;
            let tally = if is_palindromic { &mut palindromic } else { &mut others };
            tally.decisive += 1;
            tally.opposite += u64::from(is_opposite);
            if is_opposite && is_palindromic {
                example.get_or_insert(variant);
            }
        }
    }
    if others.exceeds(0.6) {
        return Err(format!(
            "its frequencies are those of the other allele at {} of {} variants, so its effects may be \
             too; check which allele each column belongs to",
            others.opposite, others.decisive
        ));
    }
    // The margin allows for linkage, and for the stray probes of an array.
    let expected = others.share() + others.share().min(0.2) + 0.005;
    match example.filter(|_| palindromic.exceeds(expected)) {
        Some(example) => Err(format!(
            "its frequencies contradict the forward strand at {} of {} A/T and C/G SNPs, such as \
             {example}, against {} of {} other variants; put the file on the forward strand, or \
             remove those SNPs",
            palindromic.opposite, palindromic.decisive, others.opposite, others.decisive
        )),
        None => Ok(palindromic.decisive > 0),
    }
}

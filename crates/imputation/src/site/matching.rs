//! How an array's markers line up with the model's variants, and what is wrong when they do not.

use serde::Serialize;

use crate::model::Locus;

/// Below this many matched markers, or one in this many of the model's variants, imputation would be guesswork.
const FEWEST_MARKERS: u64 = 10;
const MOST_VARIANTS_PER_MARKER: u64 = 500;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Orientation {
    Same,
    Swapped,
    OtherStrand,
}

/// Which of the `loci` at a marker's position it is, and which way round.
pub fn orient(loci: &[Locus], reference: &str, alternate: &str) -> Option<(usize, Orientation)> {
    let find = |reference: &str, alternate: &str| {
        loci.iter().position(|locus| locus.has_alleles(reference, alternate))
    };
    let other_strand = || {
        let (reference, alternate) = (complement(reference)?, complement(alternate)?);
        find(reference, alternate).or(find(alternate, reference))
    };
    let same = find(reference, alternate).map(|index| (index, Orientation::Same));
    same.or_else(|| Some((find(alternate, reference)?, Orientation::Swapped)))
        .or_else(|| Some((other_strand()?, Orientation::OtherStrand)))
}

/// A/T and C/G read the same on both strands, so only their frequency can show a flip.
pub fn is_palindromic(locus: &Locus) -> bool {
    complement(&locus.reference).is_some_and(|base| base.eq_ignore_ascii_case(&locus.alternate))
}

fn complement(allele: &str) -> Option<&'static str> {
    let pairs = [("A", "T"), ("T", "A"), ("C", "G"), ("G", "C")];
    pairs.into_iter().find(|(base, _)| base.eq_ignore_ascii_case(allele)).map(|(_, other)| other)
}

#[derive(Clone, Debug, Default, Serialize)]
pub struct Matching {
    pub markers: u64,
    /// The markers that imputation uses, and those of them with REF and ALT the other way round.
    pub matched: u64,
    pub swapped: u64,
    pub other_strand: u64,
    /// A/T and C/G markers whose frequency is the mirror image of the panel's.
    pub mirrored: u64,
    /// The markers that are common in the array and lie where the model has variants, and those of them that it
    /// has. Only these judge the overlap, since the model leaves out rare variants on purpose.
    pub common: u64,
    pub common_found: u64,
    /// The model's variants on the array's chromosomes.
    pub model_variants: u64,
    pub first_flip: Option<String>,
}

impl Matching {
    /// `model_extent` says where the model's variants lie.
    pub(super) fn check(&self, model_extent: &str) -> Result<(), String> {
        let Self { markers, matched, common, common_found, model_variants, .. } = self;
        let flipped = self.other_strand + self.mirrored;
        if *common >= FEWEST_MARKERS && common_found * 20 < *common {
            Err(format!(
                "the array seems to be on another genome build than the panel: their positions hardly overlap, with \
                 {common_found} of {common} common markers in the model. Ask the custodian for the panel's build \
                 (GRCh37 or GRCh38), and lift the array over to it, for instance with CrossMap or Picard LiftoverVcf"
            ))
        } else if flipped >= 3 && flipped * 50 > *matched {
            Err(format!(
                "{flipped} of {} markers have a strand flip against the panel, the first at {}. Then A/T and C/G \
                 markers may be flipped unseen. Put the array on the forward strand, with its strand file or with \
                 `bcftools +fixref ARRAY -Oz -o fixed.vcf.gz -- -f GENOME.fa -m flip -d`",
                matched + flipped,
                self.first_flip.as_deref().unwrap_or_default(),
            ))
        } else if *matched < FEWEST_MARKERS.min(model_variants.div_ceil(4)).max(1)
            || matched * MOST_VARIANTS_PER_MARKER < *model_variants
            || common_found * 3 < *common
        {
            Err(format!(
                "too little overlap with the panel: the model has only {matched} of the array's {markers} markers, \
                 and covers {model_extent}. Check that both cover the same chromosomes on the same genome build"
            ))
        } else {
            Ok(())
        }
    }

    pub fn notices(&self) -> Vec<String> {
        let Self { markers, matched, swapped, other_strand, mirrored, .. } = self;
        let mut notices =
            vec![format!("{matched} of the array's {markers} markers are in the model")];
        if *swapped > 0 {
            notices.push(format!(
                "{swapped} have REF and ALT swapped, and were turned the panel's way round"
            ));
        }
        if let Some(first) = &self.first_flip {
            notices.push(format!(
                "left out for a strand flip: {other_strand} markers by their alleles and {mirrored} by their \
                 frequency, the first at {first}"
            ));
        }
        if matched * 100 < self.model_variants || self.common_found * 3 < self.common * 2 {
            notices.push(
                "the array has little overlap with the panel, so expect poor imputation; check R2"
                    .into(),
            );
        }
        notices
    }
}

//! Counts how an array's markers match the model's variants, and diagnoses a wrong genome build or strand.

use serde::Serialize;

/// An array with fewer matched markers is rejected, unless the model itself is tiny. The value is a
/// rule of thumb.
const MIN_MATCHED_MARKERS: u64 = 10;
/// An array is rejected if the model has more variants than this for each matched marker. The value
/// is a rule of thumb.
const MAX_VARIANTS_PER_MARKER: u64 = 500;

/// Counts of how an array's markers matched a model's variants.
#[derive(Clone, Debug, Default, Serialize)]
pub struct MarkerMatching {
    /// The number of markers in the array file.
    pub markers: u64,
    /// The number of markers that imputation uses.
    pub matched: u64,
    /// The number of matched markers that have REF and ALT swapped.
    pub swapped: u64,
    /// The number of markers left out because their alleles are those of the opposite strand.
    pub other_strand: u64,
    /// The number of A/T and C/G markers left out because their frequency is about one minus the
    /// panel's.
    pub mirrored: u64,
    /// The number of markers with a minor allele frequency above 5% that lie within the model's
    /// chunks.
    ///
    /// The genome build is judged by these alone, because the model omits rare variants on purpose.
    pub common: u64,
    /// The number of the `common` markers that the model has.
    pub common_found: u64,
    /// The number of the model's variants on the array's chromosomes.
    pub model_variants: u64,
    /// The first marker that was left out for a strand flip.
    pub first_flip: Option<String>,
}

impl MarkerMatching {
    /// Rejects an array that matches too poorly. `model_extent` describes the model's regions, for
    /// the message.
    pub(super) fn check(&self, model_extent: &str) -> Result<(), String> {
        let Self { markers, matched, common, common_found, model_variants, .. } = self;
        let flipped = self.other_strand + self.mirrored;
        if *common >= MIN_MATCHED_MARKERS && common_found * 20 < *common {
            Err(format!(
                "the array seems to be on another genome build than the panel: their positions hardly overlap, with \
                 {common_found} of {common} common markers in the model. Ask the custodian for the panel's build \
                 (GRCh37 or GRCh38), and lift the array over to it, for instance with CrossMap or Picard LiftoverVcf"
            ))
        } else if flipped >= 3 && flipped * 50 > *matched {
            Err(format!(
                "{flipped} of {} markers have a strand flip against the panel, the first at {}. Then A/T and C/G \
                 markers may be flipped undetectably. Put the array on the forward strand, with its strand file or with \
                 `bcftools +fixref ARRAY -Oz -o fixed.vcf.gz -- -f GENOME.fa -m flip -d`",
                matched + flipped,
                self.first_flip.as_deref().unwrap_or_default(),
            ))
        } else if *matched < MIN_MATCHED_MARKERS.min(model_variants.div_ceil(4)).max(1)
            || matched * MAX_VARIANTS_PER_MARKER < *model_variants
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

    /// Returns messages for the operator about matched, swapped and omitted markers.
    pub fn notices(&self) -> Vec<String> {
        let Self { markers, matched, swapped, other_strand, mirrored, .. } = self;
        let mut notices =
            vec![format!("{matched} of the array's {markers} markers are in the model")];
        if *swapped > 0 {
            notices.push(format!(
                "{swapped} have REF and ALT swapped, and were recoded to match the panel"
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

//! Checks that a genotype file does not have two different lists of its variants or samples.
//!
//! plink2 leaves an old `.pvar` in place when it writes a `.pvar.zst`, and an old `.pvar` and `.psam`
//! when it writes a `.bim` and `.fam` for a `.pgen`. Copies do not keep dates, so only the contents can
//! be compared. A list of another length is harmless: the genotype file fits only one of the two.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::Path;

use super::{GenotypeFormat, paths, plink_text};
use crate::input::InputFile;
use crate::{InputError, chromosome_key};

/// The number of a list's records, and a hash of what they say.
type ListSummary = (usize, u64);

/// Fails if two sidecar files of `path` could both be meant, and disagree.
pub(super) fn check(path: &Path, format: GenotypeFormat) -> Result<(), InputError> {
    compare(path, format.variant_suffixes(), "variants", summarise_variants)?;
    compare(path, format.sample_suffixes(), "samples", summarise_samples)
}

fn compare(
    path: &Path,
    suffixes: &[&str],
    listed: &str,
    summarise: fn(&InputFile) -> Result<ListSummary, InputError>,
) -> Result<(), InputError> {
    let files = paths::sidecar_files(path, suffixes);
    let [first, others @ ..] = &files[..] else { return Ok(()) };
    for other in others {
        let (one, two) =
            (summarise(&InputFile::open(first)?)?, summarise(&InputFile::open(other)?)?);
        if one.0 == two.0 && one.1 != two.1 {
            let problem = format!(
                "has two different lists of its {listed}, {} and {}; remove the one that was not \
                 written with it",
                first.display(),
                other.display()
            );
            return Err(InputError::new(path, problem));
        }
    }
    Ok(())
}

fn summarise_variants(input: &InputFile) -> Result<ListSummary, InputError> {
    let mut hasher = DefaultHasher::new();
    let records = plink_text::list_pvar(input, &mut |variant, _| {
        // A `.bim` may write a missing allele as 0.
        let alleles =
            [variant.reference, variant.alternate].map(|a| if a == "0" { "." } else { a });
        (chromosome_key(variant.chromosome), variant.position, alleles).hash(&mut hasher);
    })?;
    Ok((records as usize, hasher.finish()))
}

fn summarise_samples(input: &InputFile) -> Result<ListSummary, InputError> {
    let (samples, mut hasher) = (plink_text::read_psam(input)?, DefaultHasher::new());
    samples.ids.hash(&mut hasher);
    // A `.fam` has the FID 0 where a `.psam` has none.
    for (place, family) in samples.family_ids.iter().enumerate() {
        if !matches!(family.as_str(), "" | "0") {
            (place, family).hash(&mut hasher);
        }
    }
    Ok((samples.ids.len(), hasher.finish()))
}

//! Recognises the names of the human genome's builds.

use super::VariantList;

/// Each build's usual name, and the words that stand for it.
const NAMES: [(&str, &[&str]); 4] = [
    ("NCBI36", &["ncbi36", "hg18", "b36"]),
    ("GRCh37", &["grch37", "hg19", "b37", "hs37d5", "v37", "assembly19"]),
    ("GRCh38", &["grch38", "hg38", "b38", "hs38dh", "assembly38"]),
    ("T2T-CHM13v2.0", &["t2t", "chm13", "chm13v2", "hs1"]),
];

/// Returns the usual name of the one build that `text` names, as `hg38.fa` and `GRCh38.p14` do.
pub fn usual_build_name(text: &str) -> Option<&'static str> {
    let text = text.to_ascii_lowercase();
    let words = || text.split(|letter: char| !letter.is_ascii_alphanumeric());
    let mut named = NAMES.iter().filter(|(_, names)| words().any(|word| names.contains(&word)));
    named.next().filter(|_| named.next().is_none()).map(|(usual, _)| *usual)
}

impl VariantList {
    /// Returns the usual name of the build to which the list is anchored, if that is known.
    pub fn build(&self) -> Option<&'static str> {
        usual_build_name(&self.anchor()?.build)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_stands_for_one_build_or_none() {
        for (usual, _) in NAMES {
            assert_eq!(usual_build_name(usual), Some(usual));
        }
        for name in ["hg38", "GRCh38.p14", "Homo_sapiens_assembly38.fasta"] {
            assert_eq!(usual_build_name(name), Some("GRCh38"));
        }
        for name in ["", "genome.fa", "GRCm38", "hg19_to_hg38.fa"] {
            assert_eq!(usual_build_name(name), None);
        }
    }
}

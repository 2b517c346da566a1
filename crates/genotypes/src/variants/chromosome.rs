//! Compares chromosome names across the spellings that tools use.

use std::ops::RangeInclusive;

/// The positions on X that lie between the pseudoautosomal regions in GRCh37, GRCh38 and T2T-CHM13.
pub const HAPLOID_X: RangeInclusive<u32> = 2_781_480..=153_925_834;

/// Identifies a chromosome independently of its spelling. Keys sort in genome order.
#[derive(
    Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize,
)]
pub enum ChromosomeKey {
    /// A numbered chromosome.
    Autosome(u32),
    /// The X chromosome, including its pseudoautosomal regions.
    X,
    /// The Y chromosome.
    Y,
    /// The mitochondrial genome.
    Mitochondrion,
    /// Any other sequence, by its name in upper case and without a `chr` prefix.
    Contig(String),
}

/// Returns the key of a chromosome name.
///
/// Case and a `chr` prefix are ignored. PLINK's codes 23 to 26 mean X, Y, the pseudoautosomal part
/// of X, and MT.
pub fn chromosome_key(name: &str) -> ChromosomeKey {
    let upper = name.to_ascii_uppercase();
    match upper.strip_prefix("CHR").unwrap_or(&upper) {
        "X" | "0X" | "23" | "XY" | "25" | "PAR1" | "PAR2" => ChromosomeKey::X,
        "Y" | "0Y" | "24" => ChromosomeKey::Y,
        "M" | "0M" | "MT" | "26" => ChromosomeKey::Mitochondrion,
        bare => bare
            .parse()
            .map_or_else(|_| ChromosomeKey::Contig(bare.into()), ChromosomeKey::Autosome),
    }
}

/// Formats the key for messages, such as "chromosome 7".
impl std::fmt::Display for ChromosomeKey {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Self::Autosome(number) => write!(f, "chromosome {number}"),
            Self::X => f.write_str("chromosome X"),
            Self::Y => f.write_str("chromosome Y"),
            Self::Mitochondrion => f.write_str("chromosome MT"),
            Self::Contig(name) => write!(f, "contig {name}"),
        }
    }
}

/// Returns whether the name `asked` covers a variant that the list has at `position` of `listed`.
///
/// `X` covers its pseudoautosomal regions. But `PAR1`, `PAR2` and `XY` cover only the variants that
/// the list itself calls pseudoautosomal, because those regions' ends depend on the genome build.
pub fn chromosome_covers(asked: &str, listed: &str, position: u32) -> bool {
    if !is_pseudoautosomal(asked) {
        return chromosome_key(asked) == chromosome_key(listed);
    }
    let by_position = if position < HAPLOID_X.end() / 2 { "PAR1" } else { "PAR2" };
    let region = |name| {
        ["PAR1", "PAR2"]
            .into_iter()
            .find(|region| without_prefix(name).eq_ignore_ascii_case(region))
    };
    let found = region(listed).unwrap_or(by_position);
    is_pseudoautosomal(listed) && region(asked).is_none_or(|asked| asked == found)
}

fn without_prefix(name: &str) -> &str {
    name.get(..3).filter(|prefix| prefix.eq_ignore_ascii_case("chr")).map_or(name, |_| &name[3..])
}

/// Returns whether `name` stands for pseudoautosomal regions of X, and not for the whole of it.
pub fn is_pseudoautosomal(name: &str) -> bool {
    let bare = without_prefix(name);
    ["PAR1", "PAR2", "XY", "25"].iter().any(|region| bare.eq_ignore_ascii_case(region))
}

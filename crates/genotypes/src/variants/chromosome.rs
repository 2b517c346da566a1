/// A chromosome whatever its spelling, ordered as in the genome.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum ChromosomeKey {
    Autosome(u32),
    X,
    Y,
    Mitochondrion,
    Contig(String),
}

/// "chr1" is "1", and PLINK's 23 to 26 are X, Y, the pseudoautosomal part of X, and MT.
pub fn chromosome_key(name: &str) -> ChromosomeKey {
    let upper = name.to_ascii_uppercase();
    match upper.strip_prefix("CHR").unwrap_or(&upper) {
        "X" | "0X" | "23" | "XY" | "25" | "PAR1" | "PAR2" => ChromosomeKey::X,
        "Y" | "0Y" | "24" => ChromosomeKey::Y,
        "M" | "MT" | "26" => ChromosomeKey::Mitochondrion,
        bare => bare
            .parse()
            .map_or_else(|_| ChromosomeKey::Contig(bare.into()), ChromosomeKey::Autosome),
    }
}

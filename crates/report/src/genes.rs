//! Reads genes from a GTF file, and finds them by position or name.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::File;
use std::io::{self, BufReader, Read};
use std::path::Path;

use cofit_core::lines_within;
use cofit_genotypes::{ChromosomeKey, chromosome_key, usual_build_name};
use flate2::read::MultiGzDecoder;

/// The longest line of a GTF file. GENCODE's have under a kilobyte.
const MAX_LINE_BYTES: u64 = 1 << 20;

/// The genes of a genome.
#[derive(Default)]
pub struct Genes {
    /// On each chromosome, the first and last base and the name of each gene.
    spans: BTreeMap<ChromosomeKey, BTreeSet<(u32, u32, String)>>,
    build: Option<&'static str>,
}

/// A gene, or the overlapping transcripts of one.
#[derive(Clone, Copy, Debug, PartialEq, serde::Serialize)]
pub struct Gene<'a> {
    /// The gene's name.
    pub name: &'a str,
    /// The position of its first base.
    pub start: u32,
    /// The position of its last base.
    pub end: u32,
}

impl Genes {
    /// Reads a GTF file, which is gzipped if its name ends in `.gz`.
    ///
    /// # Errors
    ///
    /// Fails if the file cannot be read, if a line is not GTF, or if it has no gene or transcript.
    pub fn read(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let genes = match path.extension().is_some_and(|extension| extension == "gz") {
            true => Self::parse(MultiGzDecoder::new(file)),
            false => Self::parse(file),
        }?;
        let build = genes.build.or_else(|| build_in_name(&path.file_name()?.to_string_lossy()));
        Ok(Self { build, ..genes })
    }

    /// Compares the genes' genome build with that of a variant list, and returns whether both are known.
    ///
    /// # Errors
    ///
    /// Says which two builds they are, if they differ.
    pub fn check_build(&self, variants: Option<&str>) -> Result<bool, String> {
        match self.build.zip(variants) {
            Some((own, variants)) if own != variants => {
                Err(format!("the gene file is of {own}, but the scan's variants are on {variants}"))
            }
            both => Ok(both.is_some()),
        }
    }

    fn parse(text: impl Read) -> io::Result<Self> {
        let (mut genes, mut transcripts) = (Self::default(), Self::default());
        let mut build = None;
        for (number, line) in (1..).zip(lines_within(BufReader::new(text), MAX_LINE_BYTES)) {
            let line = line?;
            let line = line.trim_start_matches('\u{feff}');
            if line.starts_with('#') || line.trim().is_empty() {
                build = build.or_else(|| build_in_header(line));
                continue;
            }
            let fault = |what| io::Error::other(format!("line {number} {what}; is it a GTF file?"));
            let [chromosome, source, feature, start, end, _, _, _, attributes] =
                Vec::from_iter(line.splitn(9, '\t'))[..]
            else {
                return Err(fault("does not have nine columns with tabs between them"));
            };
            // UCSC's files have no header, but some name the build in this column.
            if genes.spans.is_empty() && transcripts.spans.is_empty() {
                build = build.or_else(|| build_in_name(source));
            }
            let found = match feature {
                "gene" => &mut genes,
                "transcript" => &mut transcripts,
                _ => continue,
            };
            let span = start.parse().ok().zip(end.parse().ok()).filter(|(start, end)| start <= end);
            let (start, end) = span.ok_or_else(|| fault("has no valid start and end"))?;
            let name =
                ["gene_name", "gene", "gene_id"].iter().find_map(|key| value(attributes, key));
            let name = name.ok_or_else(|| fault("has neither a gene_name nor a gene_id"))?;
            found.spans.entry(chromosome_key(chromosome)).or_default().insert((
                start,
                end,
                name.into(),
            ));
        }
        // UCSC's files have only transcripts.
        let found = [genes, transcripts].into_iter().find(|found| !found.spans.is_empty());
        found
            .map(|found| Self { build, ..found })
            .ok_or_else(|| io::Error::other("it has no gene and no transcript; is it a GTF file?"))
    }

    /// Returns the names of the genes that contain a position, or else of those whose nearer end is
    /// closest to it, with commas between them. Returns `None` if the chromosome has no gene.
    pub fn nearest(&self, chromosome: &str, position: u32) -> Option<String> {
        let genes = self.spans.get(&chromosome_key(chromosome))?;
        let distance =
            |(start, end, _): &(u32, u32, _)| position.abs_diff(position.clamp(*start, *end));
        let least = genes.iter().map(distance).min()?;
        let names = genes.iter().filter(|gene| distance(gene) == least).map(|gene| gene.2.as_str());
        Some(Vec::from_iter(BTreeSet::from_iter(names)).join(","))
    }

    /// Returns the genes with a base from `first` to `last`, in the order of their starts.
    pub fn overlapping(&self, chromosome: &str, first: u32, last: u32) -> Vec<Gene<'_>> {
        let genes = self.spans.get(&chromosome_key(chromosome)).into_iter().flatten();
        joined(genes.take_while(|gene| gene.0 <= last).filter(|gene| gene.1 >= first))
    }

    /// Returns the first gene in the genome with this name, whatever its case, and its chromosome.
    pub fn named(&self, name: &str) -> Option<(String, Gene<'_>)> {
        self.spans.iter().find_map(|(chromosome, genes)| {
            let named = genes.iter().filter(|gene| gene.2.eq_ignore_ascii_case(name));
            let gene = *joined(named).first()?;
            let chromosome = match chromosome {
                ChromosomeKey::Autosome(number) => number.to_string(),
                ChromosomeKey::X => "X".into(),
                ChromosomeKey::Y => "Y".into(),
                ChromosomeKey::Mitochondrion => "MT".into(),
                ChromosomeKey::Contig(name) => name.to_string(),
            };
            Some((chromosome, gene))
        })
    }
}

/// Returns the build in a comment such as Ensembl's and RefSeq's `#!genome-build GRCh38.p14`, or GENCODE's
/// `##description`. A file that GENCODE has lifted over names its source first.
fn build_in_header(line: &str) -> Option<&'static str> {
    let line = line.trim_start_matches(['#', '!']);
    let text = ["genome-build", "description"].iter().find_map(|key| line.strip_prefix(key))?;
    build_in_name(text.rsplit("mapped to").next()?)
}

/// Returns the build in a name such as `hg19.refGene.gtf`. The `v37` of a GENCODE file is its release.
fn build_in_name(name: &str) -> Option<&'static str> {
    usual_build_name(&name.to_ascii_lowercase().replace("v37", ""))
}

/// Joins the spans that overlap and have the same name. They must be in the order of their starts.
fn joined<'a>(spans: impl Iterator<Item = &'a (u32, u32, String)>) -> Vec<Gene<'a>> {
    let (mut genes, mut latest) = (Vec::<Gene>::new(), BTreeMap::<&str, usize>::new());
    for &(start, end, ref name) in spans {
        match latest.get(&**name).map(|&at| &mut genes[at]).filter(|gene| start <= gene.end) {
            Some(gene) => gene.end = gene.end.max(end),
            None => {
                latest.insert(name, genes.len());
                genes.push(Gene { name, start, end });
            }
        }
    }
    genes
}

/// Returns an attribute's value from a text such as `gene_id "ENSG1"; gene_name "APOE";`.
fn value<'a>(attributes: &'a str, key: &str) -> Option<&'a str> {
    let mut pairs = attributes.split(';').filter_map(|pair| pair.trim().split_once(' '));
    let (_, value) = pairs.find(|(name, _)| *name == key)?;
    Some(value.trim().trim_matches('"')).filter(|value| !value.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_build_is_read_as_each_publisher_states_it() {
        let gencode =
            "##description: evidence-based annotation of the human genome (GRCh38), version 44";
        for (header, source, build) in [
            ("#!genome-build GRCh37.p13\n#!genome-build-accession NCBI", "ensembl", Some("GRCh37")),
            (gencode, "HAVANA", Some("GRCh38")),
            (
                &format!("{gencode}, mapped to GRCh37 with gencode-backmap"),
                "HAVANA",
                Some("GRCh37"),
            ),
            ("", "hg19_refGene", Some("GRCh37")),
            ("# not for hg19", "gencode.v37", None),
        ] {
            let text = format!("{header}\n1\t{source}\tgene\t1\t9\t.\t+\t.\tgene_id \"A\";\n");
            assert_eq!(Genes::parse(text.as_bytes()).unwrap().build, build, "{header}");
        }
    }

    #[test]
    fn the_nearest_gene_is_measured_from_its_ends() {
        let line = |feature, start, end, attributes| {
            format!("chr1\tx\t{feature}\t{start}\t{end}\t.\t+\t.\t{attributes}\r\n")
        };
        let lines = [
            line("gene", 100, 900, r#"gene_id "E1"; gene_name "LONG";"#),
            line("gene", 200, 210, r#"gene_id "E2";"#),
            line("exon", 940, 960, r#"gene_id "E9";"#),
            line("gene", 1000, 1010, r#"gene_id "E3"; gene_name "NEXT";"#),
        ];
        let genes = Genes::parse(lines.concat().as_bytes()).unwrap();
        let nearest = [1, 205, 211, 949, 950, 951].map(|at| genes.nearest("1", at).unwrap());
        assert_eq!(nearest, ["LONG", "E2,LONG", "LONG", "LONG", "LONG,NEXT", "NEXT"]);
        assert_eq!(genes.nearest("2", 205), None);
        assert!(Genes::parse(lines[2].as_bytes()).is_err());
        assert!(Genes::parse(&b"1\t100\t900\tLONG\n"[..]).is_err());
    }
}

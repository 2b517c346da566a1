//! Parses the header of a VCF or BCF.

use std::collections::HashMap;

use crate::error::ParseError;
use crate::formats::{SampleIds, next_number, text, without_byte_order_mark};
use crate::input::InputStream;

/// Limits the memory that a malformed length can take.
const MAX_BCF_HEADER_BYTES: u32 = 1 << 29;
/// The number of columns before the first sample's, from CHROM to FORMAT.
const FIXED_COLUMNS: usize = 9;

#[derive(Default)]
pub(super) struct VcfHeader {
    pub is_binary: bool,
    /// Whether it defines plink2's flag for a REF that is only a guess.
    pub has_provisional_ref: bool,
    /// Whether plink2 wrote all the samples. It gives a DS or a call to each who has a dosage.
    pub is_from_plink2: bool,
    /// Whether plink2 may have written some of the samples. A merge keeps only one `##source`.
    pub may_be_from_plink2: bool,
    /// Whether a `##source` line names plink2.
    pub names_plink2: bool,
    /// Whether the first command of bcftools after the `##FORMAT` lines read only VCFs, if there is one.
    was_read_as_text: Option<bool>,
    /// Whether `bcftools norm -m+` has joined records, which gives a person one call for all their alleles.
    pub has_joined_records: bool,
    /// Whether it defines DS, and whether HDS.
    pub defines_dosages: [bool; 2],
    /// Whether it declares one DS for each ALT allele, so that a split gives each allele its own.
    pub has_ds_per_allele: bool,
    /// Whether each sample of a file that is not all plink2's may have other samples' HDS. It is empty
    /// if none may.
    pub has_stray_hds: Vec<bool>,
    /// Whether HDS is also read beside a DS and a call, to see if the two agree.
    pub compares_hds: bool,
    /// Whether a `##FORMAT` line has been read.
    has_format: bool,
    pub lines: u32,
    pub sample_count: usize,
    /// The chromosomes' names, by the numbers that BCF records use.
    pub contigs: HashMap<u32, String>,
    /// The numbers that BCF records use for FILTER, INFO and FORMAT keys.
    pub keys: HashMap<String, u32>,
}

impl VcfHeader {
    /// Returns whether a sample's HDS is another's where it has no DS or call, in a record with DS.
    #[inline]
    pub(super) fn hds_may_stray(&self, sample: usize) -> bool {
        self.is_from_plink2 || self.has_stray_hds.get(sample) == Some(&true)
    }

    /// Returns whether bcftools merged the file from batches, and plink2 has not written it since.
    pub(super) fn is_merged(&self) -> bool {
        self.may_be_from_plink2 && !self.is_from_plink2
    }

    /// Returns whether plink2 wrote the file, and nothing shows that it did so as a VCF.
    pub(super) fn may_be_from_bcf_of_plink2(&self) -> bool {
        self.names_plink2 && !self.was_read_as_text.unwrap_or(!self.is_binary)
    }

    /// Reads a VCF's header, and also returns the sample IDs.
    pub(super) fn read_text(stream: &mut InputStream) -> Result<(Self, SampleIds), ParseError> {
        let (mut header, mut line) = (Self::default(), Vec::new());
        while stream.line(&mut line)? {
            if let Some(ids) = header.take_line(&line)? {
                return Ok((header, ids));
            }
        }
        Err(ParseError::damaged("it has no #CHROM line"))
    }

    /// Reads a BCF's header, and also returns the sample IDs.
    pub(super) fn read_binary(stream: &mut InputStream) -> Result<(Self, SampleIds), ParseError> {
        let mut bytes = Vec::new();
        let is_bcf = stream.bytes(5, &mut bytes)?.starts_with(b"BCF\x02");
        let length = stream.u32()?;
        if !is_bcf || length > MAX_BCF_HEADER_BYTES {
            return Err(ParseError::damaged("it does not start as a VCF or a BCF 2 does"));
        }
        let mut header =
            Self { is_binary: true, keys: [("PASS".into(), 0)].into(), ..Self::default() };
        for line in
            stream.bytes(length.into(), &mut bytes)?.split(|&byte| byte == b'\n' || byte == 0)
        {
            if let Some(ids) = header.take_line(line)? {
                return Ok((header, ids));
            }
        }
        Err(ParseError::damaged("it has no #CHROM line"))
    }

    /// Parses one line. Returns the sample IDs if it is the `#CHROM` line, which ends the header.
    fn take_line(&mut self, line: &[u8]) -> Result<Option<SampleIds>, ParseError> {
        next_number(&mut self.lines)?;
        let line = without_byte_order_mark(line).trim_ascii_end();
        self.has_provisional_ref |= line.starts_with(b"##INFO=<ID=PR,Number=0,");
        self.is_from_plink2 |= line.starts_with(b"##source=PLINKv2");
        self.names_plink2 |= self.is_from_plink2;
        self.defines_dosages[0] |= line.starts_with(b"##FORMAT=<ID=DS,");
        self.has_ds_per_allele |= line.starts_with(b"##FORMAT=<ID=DS,Number=A,");
        self.defines_dosages[1] |= line.starts_with(b"##FORMAT=<ID=HDS,");
        if self.has_format && self.was_read_as_text.is_none() && line.starts_with(b"##bcftools_") {
            let line = String::from_utf8_lossy(line);
            self.was_read_as_text = line.split_once("Command=").map(|it| reads_only_vcfs(it.1));
        }
        self.has_joined_records |=
            self.has_format && line.starts_with(b"##bcftools_normCommand") && line.contains(&b'+');
        self.has_format |= line.starts_with(b"##FORMAT=");
        // plink2 copies the lines of an earlier merge above its FORMAT lines. A later merge appends its own.
        let is_merged = self.has_format && line.starts_with(b"##bcftools_merge");
        self.is_from_plink2 &= !is_merged;
        self.may_be_from_plink2 |= self.is_from_plink2 || is_merged;
        if line.starts_with(b"#CHROM") {
            let mut samples = SampleIds::default();
            for (column, id) in (1..).zip(text(line)?.split('\t')).skip(FIXED_COLUMNS) {
                samples
                    .push(["", id], "column", column)
                    .map_err(|p| ParseError(format!("line {}: {}", self.lines, p.0)))?;
            }
            self.sample_count = samples.ids.len();
            return Ok(Some(samples));
        } else if line.first().is_some_and(|&first| first != b'#') {
            return Err(ParseError::damaged(format!(
                "line {} comes before any #CHROM line",
                self.lines
            )));
        } else if self.is_binary {
            self.define(&String::from_utf8_lossy(line));
        }
        Ok(None)
    }

    /// Records a contig or a key. Its number is its IDX attribute, or else its order of appearance.
    fn define(&mut self, line: &str) {
        let Some((kind, attributes)) = line.split_once("=<") else { return };
        let Some(id) = attribute(attributes, "ID=") else { return };
        let stated = attribute(attributes, "IDX=").and_then(|index| index.parse().ok());
        if kind == "##contig" {
            self.contigs.insert(stated.unwrap_or(self.contigs.len() as u32), id.into());
        } else if matches!(kind, "##FILTER" | "##INFO" | "##FORMAT") {
            let number = stated.unwrap_or(self.keys.len() as u32);
            self.keys.entry(id.into()).or_insert(number);
        }
    }
}

/// Returns whether a command of bcftools names a VCF and no BCF, apart from its output.
fn reads_only_vcfs(command: &str) -> bool {
    let words = Vec::from_iter(command.split([' ', ';']));
    let inputs = words.windows(2).filter(|pair| !matches!(pair[0], "-o" | "--output"));
    let inputs = inputs.map(|pair| pair[1]).filter(|word| !word.starts_with('-'));
    let reads = |suffix| inputs.clone().any(|name| name.trim_end_matches(".gz").ends_with(suffix));
    reads(".vcf") && !reads(".bcf")
}

/// Returns the value of `name` in a list such as `ID=DS,Description="a, b",IDX=3>`.
fn attribute<'a>(attributes: &'a str, name: &str) -> Option<&'a str> {
    let (mut quoted, mut escaped) = (false, false);
    let separates = move |c: char| {
        quoted ^= c == '"' && !escaped;
        escaped = c == '\\' && !escaped;
        !quoted && (c == ',' || c == '>')
    };
    attributes.split(separates).find_map(|attribute| attribute.strip_prefix(name))
}

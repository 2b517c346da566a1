//! Writes VCF 4.2 and BCF 2.2 as an imputation server does, with GT and with DS to three decimals.
//! A variant whose dosages are all whole numbers has GT alone.

use std::io::{self, Write};
use std::path::Path;

use cofit_genotypes::bgzf;

use super::{GZIP_LEVEL, SiteVariants, VariantLabel, create, requantise};
use crate::SynthError;
use crate::dosages::{MISSING, ONE, call};

// These are BCF's type codes, and the indices of our keys in the header's dictionary.
const INT8: u8 = 1;
const FLOAT: u8 = 5;
const CHARACTER: u8 = 7;
const MISSING_FLOAT: u32 = 0x7f80_0001;
const KEY_PASS: u8 = 0;
const KEY_GT: u8 = 1;
const KEY_DS: u8 = 2;

pub(super) fn write_text(source: &SiteVariants, dir: &Path) -> Result<(), SynthError> {
    write(source, &dir.join("genotypes.vcf.gz"), header(source), text_record)
}

pub(super) fn write_binary(source: &SiteVariants, dir: &Path) -> Result<(), SynthError> {
    let text = header(source);
    let start = [b"BCF\x02\x02", &(text.len() as u32 + 1).to_le_bytes()[..], &text, &[0]].concat();
    write(source, &dir.join("genotypes.bcf"), start, binary_record)
}

fn write(
    source: &SiteVariants,
    path: &Path,
    header: Vec<u8>,
    record: fn(&VariantLabel, &[u16], &mut Vec<u8>) -> io::Result<()>,
) -> Result<(), SynthError> {
    create(path, |out| {
        out.write_all(&bgzf::compress(&header, GZIP_LEVEL)?)?;
        let compress = |run: Vec<u8>| bgzf::compress(&run, GZIP_LEVEL);
        source.stream(record, compress, |run| out.write_all(&run))?;
        out.write_all(bgzf::END)
    })
}

fn header(source: &SiteVariants) -> Vec<u8> {
    let mut lines = vec![
        "##fileformat=VCFv4.2".to_string(),
        r#"##FILTER=<ID=PASS,Description="All filters passed">"#.into(),
        r#"##FORMAT=<ID=GT,Number=1,Type=String,Description="Genotype">"#.into(),
        r#"##FORMAT=<ID=DS,Number=A,Type=Float,Description="Dosage of ALT">"#.into(),
    ];
    lines.extend((1..=22).map(|autosome| format!("##contig=<ID=chr{autosome}>")));
    let ids = source.site.genotype_ids().join("\t");
    lines.push(format!("#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{ids}\n"));
    lines.join("\n").into_bytes()
}

fn has_fractions(codes: &[u16]) -> bool {
    codes.iter().any(|&code| code != MISSING && code % ONE != 0)
}

/// Returns the hard call as 0, 1 or 2 copies, or 3 if the dosage is missing.
fn genotype(code: u16) -> usize {
    call(code, ONE / 2).map_or(3, usize::from)
}

fn text_record(label: &VariantLabel, codes: &[u16], out: &mut Vec<u8>) -> io::Result<()> {
    let VariantLabel { id, locus } = label;
    let with_dosages = has_fractions(codes);
    write!(out, "chr{}\t{}\t{id}\t", locus.chromosome, locus.position)?;
    write!(out, "{}\t{}\t.\tPASS\t.\tGT", locus.reference, locus.alternate)?;
    if with_dosages {
        out.extend(b":DS");
    }
    for &code in codes {
        out.extend([b"\t0/0", b"\t0/1", b"\t1/1", b"\t./."][genotype(code)]);
        if with_dosages && code == MISSING {
            out.extend(b":.");
        } else if with_dosages {
            let thousandths = requantise(code, 1000);
            let digit = |unit: u32| b'0' + (thousandths / unit % 10) as u8;
            out.extend([b':', digit(1000)]);
            if !thousandths.is_multiple_of(1000) {
                out.extend([b'.', digit(100), digit(10), digit(1)]);
            }
        }
    }
    out.push(b'\n');
    Ok(())
}

fn binary_record(label: &VariantLabel, codes: &[u16], out: &mut Vec<u8>) -> io::Result<()> {
    let VariantLabel { id, locus } = label;
    let with_dosages = has_fractions(codes);
    let fields = 1 + u32::from(with_dosages);
    let fixed = [
        u32::from(locus.chromosome - 1),
        locus.position - 1,
        locus.reference.len() as u32,
        MISSING_FLOAT,
        2 << 16,
        fields << 24 | codes.len() as u32,
    ];
    let mut shared: Vec<u8> = fixed.iter().flat_map(|word| word.to_le_bytes()).collect();
    for text in [id, locus.reference, locus.alternate] {
        assert!(text.len() < 15, "our ids and alleles fit a one-byte descriptor");
        shared.push(descriptor(text.len() as u8, CHARACTER));
        shared.extend(text.bytes());
    }
    shared.extend([descriptor(1, INT8), KEY_PASS]);

    let mut samples = vec![descriptor(1, INT8), KEY_GT, descriptor(2, INT8)];
    samples.extend(codes.iter().flat_map(|&c| [[2, 2], [2, 4], [4, 4], [0, 0]][genotype(c)]));
    if with_dosages {
        samples.extend([descriptor(1, INT8), KEY_DS, descriptor(1, FLOAT)]);
        samples.extend(codes.iter().flat_map(|&code| match code {
            MISSING => MISSING_FLOAT.to_le_bytes(),
            _ => (requantise(code, 1000) as f32 / 1000.0).to_le_bytes(),
        }));
    }
    out.write_all(&(shared.len() as u32).to_le_bytes())?;
    out.write_all(&(samples.len() as u32).to_le_bytes())?;
    out.write_all(&shared)?;
    out.write_all(&samples)
}

/// Returns BCF's type descriptor byte for fewer than 15 values of one type.
fn descriptor(count: u8, kind: u8) -> u8 {
    count << 4 | kind
}

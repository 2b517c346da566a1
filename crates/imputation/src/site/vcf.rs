//! Writes imputed dosages as a BGZF-compressed VCF.

use std::fs::{self, File};
use std::io::{self, Write};
use std::ops::Range;
use std::path::{Path, PathBuf};

use cofit_core::durable::{create_afresh, folder_of, follow_links, is_stream, keep_access};
use cofit_genotypes::{ChromosomeKey, DIPLOID_KEY, ImputationOrigin, chromosome_key};
use rayon::prelude::*;

use super::ArrayGenotypes;
use super::window::{DOSAGE_DENOMINATOR, ImputedWindow, windows};
use crate::Error;
use crate::model::{Model, ModelLocus};

/// A thread formats and compresses about this many dosages at a time.
const DOSAGES_PER_SEGMENT: usize = 1 << 20;

/// A missing dosage, in the form of [`dosage_texts`].
const MISSING_TEXT: [u8; 8] = *b"\t.\0\0\0\0\0\x02";

/// Imputes every variant on the array's chromosomes into `out`, and returns how many were written.
///
/// A regular file gets its final name only when it is complete. A pipe or a device is written
/// directly.
///
/// # Errors
///
/// Fails if the model is damaged, or if the output or a scratch file cannot be written.
pub fn impute_into_vcf(model: &Model, array: &ArrayGenotypes, out: &Path) -> Result<u64, Error> {
    let out = &follow_links(out).map_err(Error::io(out))?;
    if is_stream(out) {
        return write(model, array, File::create(out).map_err(Error::io(out))?, out);
    }
    let partial = PathBuf::from(format!("{}.partial", out.display()));
    let file = create_afresh(&partial).map_err(Error::io(&partial))?;
    let written = write(model, array, file, &partial).and_then(|variants| {
        let synced = File::open(&partial).inspect(|file| _ = keep_access(file, out));
        let synced = synced.and_then(|file| file.sync_all());
        let renamed = synced.and_then(|()| fs::rename(&partial, out));
        renamed.and_then(|()| File::open(folder_of(out))?.sync_all()).map_err(Error::io(out))?;
        Ok(variants)
    });
    if written.is_err() {
        let _ = fs::remove_file(&partial);
    }
    written
}

fn write(model: &Model, array: &ArrayGenotypes, mut file: File, path: &Path) -> Result<u64, Error> {
    let mut append = |bytes: io::Result<Vec<u8>>| file.write_all(&bytes?);
    append(compress(header(model, array).as_bytes())).map_err(Error::io(path))?;
    let (texts, mut written) = (dosage_texts(), 0);
    for window in windows(model.manifest()) {
        let chromosome = &model.manifest().chunks[window.core.start].chromosome;
        if !array.covers(chromosome) {
            continue;
        }
        let imputed = window.impute(model, array)?;
        let lines = VcfFormatter { chromosome, imputed: &imputed, array, texts: &texts };
        let (variants, step) =
            (imputed.loci.len(), DOSAGES_PER_SEGMENT.div_ceil(array.people().len().max(64)));
        let segments: Vec<Range<usize>> =
            (0..variants).step_by(step).map(|at| at..variants.min(at + step)).collect();
        for batch in segments.chunks(4 * rayon::current_num_threads()) {
            let batch =
                batch.par_iter().map(|segment| Ok(compress(&lines.format(segment.clone())?)));
            for segment in batch.collect::<Result<Vec<_>, Error>>()? {
                append(segment).map_err(Error::io(path))?;
            }
        }
        written += variants as u64;
    }
    append(noodles_bgzf::io::Writer::new(Vec::new()).finish()).map_err(Error::io(path))?;
    Ok(written)
}

fn header(model: &Model, array: &ArrayGenotypes) -> String {
    let manifest = model.manifest();
    let chromosomes = manifest.chunks.chunk_by(|a, b| a.chromosome == b.chromosome);
    let contigs: String =
        chromosomes.map(|chunks| format!("##contig=<ID={}>\n", chunks[0].chromosome)).collect();
    let models = vec![manifest.digest().to_string()];
    let origin = ImputationOrigin { models, warnings: array.warnings().to_vec() };
    format!(
        "##fileformat=VCFv4.2\n##source=cofit {}\n{}##cofit_min_pool={}\n{contigs}\
         ##INFO=<ID=AF,Number=A,Type=Float,Description=\"Estimated frequency of ALT\">\n\
         ##INFO=<ID=R2,Number=1,Type=Float,Description=\"Estimated squared correlation of dosage and truth\">\n\
         ##INFO=<ID=TYPED,Number=0,Type=Flag,Description=\"On the array; only missing calls are imputed\">\n\
         ##INFO=<ID=IMPUTED,Number=0,Type=Flag,Description=\"Not on the array\">\n\
         ##INFO=<ID={DIPLOID_KEY},Number=1,Type=Integer,Description=\"People whose DS on X is from 0 to 2\">\n\
         ##FORMAT=<ID=DS,Number=A,Type=Float,Description=\"Expected count of ALT\">\n\
         #CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT\t{}\n",
        env!("CARGO_PKG_VERSION"),
        origin.header_lines(),
        manifest.min_pool,
        array.people().join("\t"),
    )
}

/// Returns each dosage code's text, preceded by a tab and padded to eight bytes. The last byte
/// holds the length.
fn dosage_texts() -> Vec<[u8; 8]> {
    let text = |code: u16| {
        let (text, mut padded) =
            (format!("\t{}", f64::from(code) / f64::from(DOSAGE_DENOMINATOR)), [0; 8]);
        padded[..text.len()].copy_from_slice(text.as_bytes());
        padded[7] = text.len() as u8;
        padded
    };
    (0..=2 * DOSAGE_DENOMINATOR).map(text).collect()
}

/// Formats a window's variants as VCF records.
struct VcfFormatter<'a> {
    chromosome: &'a str,
    imputed: &'a ImputedWindow,
    array: &'a ArrayGenotypes,
    texts: &'a [[u8; 8]],
}

impl VcfFormatter<'_> {
    fn format(&self, variants: Range<usize>) -> Result<Vec<u8>, Error> {
        let Self { chromosome, imputed, array, texts } = self;
        let mut text = Vec::new();
        let scale = match chromosome_key(chromosome) {
            ChromosomeKey::X => format!(";{DIPLOID_KEY}={}", array.people().len()),
            _ => String::new(),
        };
        for (variant, codes) in variants.clone().zip(imputed.codes(variants)?) {
            let ModelLocus { position, id, reference, alternate } = &imputed.loci[variant];
            let (frequency, r2) = imputed.frequency_and_r2(variant);
            let number = imputed.variants.start + variant as u32;
            let origin =
                if array.typed(number..number + 1).next().is_some() { "TYPED" } else { "IMPUTED" };
            let info = format!("AF={frequency:.6};R2={r2:.4};{origin}{scale}");
            text.extend(
                format!(
                    "{chromosome}\t{position}\t{id}\t{reference}\t{alternate}\t.\tPASS\t{info}\tDS"
                )
                .bytes(),
            );
            let mut end = text.len();
            text.resize(end + 6 * codes.len() + 2, 0);
            for code in codes {
                let field = texts.get(usize::from(code)).unwrap_or(&MISSING_TEXT);
                text[end..end + 8].copy_from_slice(field);
                end += usize::from(field[7]);
            }
            text.truncate(end);
            text.push(b'\n');
        }
        Ok(text)
    }
}

/// Compresses text into complete BGZF blocks, without the end-of-file marker.
fn compress(text: &[u8]) -> io::Result<Vec<u8>> {
    let level = noodles_bgzf::io::writer::CompressionLevel::new(2).expect("the level is in range");
    let mut writer = noodles_bgzf::io::writer::Builder::default()
        .set_compression_level(level)
        .build_from_writer(Vec::new());
    writer.write_all(text)?;
    writer.flush()?;
    Ok(writer.into_inner())
}

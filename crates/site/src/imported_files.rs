//! Remembers which files a store was imported from, so that a pattern which matches fewer of them
//! does not replace the store with a part of it.

use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf, absolute};

use cofit_core::durable;
use cofit_genotypes::{Store, matches_pattern};

/// Returns the path of the record, which has the size, date and path of one file on each line.
pub(crate) fn path(store: &Path) -> PathBuf {
    store.join("imported-files")
}

fn line(file: &Path) -> io::Result<String> {
    let metadata = file.metadata()?;
    Ok(format!("{}\t{}\t{}", metadata.len(), metadata.mtime(), absolute(file)?.display()))
}

pub(crate) fn write(store: &Path, files: &[PathBuf]) -> io::Result<()> {
    let lines = files.iter().map(|file| Ok(line(file)? + "\n"));
    durable::write(&path(store), lines.collect::<io::Result<String>>()?.as_bytes())
}

/// Returns the files of the last import, if `found` differs from them only by lacking some that
/// `patterns` would match. A new or changed file is taken for a new delivery of the genotypes.
pub(crate) fn with_absent(
    store: &Path,
    patterns: &[PathBuf],
    found: &[PathBuf],
) -> Option<Vec<PathBuf>> {
    let record = std::fs::read_to_string(path(store)).ok()?;
    let present = found.iter().map(|file| line(file).ok()).collect::<Option<Vec<_>>>()?;
    let file_of = |line: &str| PathBuf::from(line.splitn(3, '\t').last().unwrap_or_default());
    let is_absent_match = |file: &PathBuf| {
        let mut patterns = patterns.iter().filter_map(|pattern| absolute(pattern).ok());
        !file.exists() && patterns.any(|pattern| matches_pattern(&pattern, file))
    };
    let others = record.lines().filter(|line| !present.iter().any(|own| own == line));
    let others = Vec::from_iter(others.map(file_of));
    let is_part = !others.is_empty()
        && others.iter().all(is_absent_match)
        && others.len() + present.len() == record.lines().count();
    (is_part && Store::open(store).is_ok()).then(|| record.lines().map(file_of).collect())
}

#[cfg(test)]
mod tests {
    use cofit_genotypes::Shard;

    use super::*;
    use crate::StoreImporter;

    #[test]
    fn a_store_is_kept_while_one_file_of_its_pattern_is_away() {
        let folder = tempfile::tempdir().unwrap();
        let at = |name: &str| folder.path().join(name);
        let write_vcf = |name: &str, chromosome: u32| {
            let header =
                "##fileformat=VCFv4.2\n#CHROM\tPOS\tID\tREF\tALT\tQUAL\tFILTER\tINFO\tFORMAT";
            let text = format!("{header}\tp\n{chromosome}\t5\t.\tA\tC\t.\t.\t.\tGT\t0/1\n");
            std::fs::write(at(name), text).unwrap();
        };
        let importer =
            |name| StoreImporter::matching(&[at(name)], at("list"), at("store"), Shard::WHOLE);
        let imports = |name| importer(name).import_if_stale().unwrap().is_some();
        std::fs::write(at("list"), "1 5 v A C\n2 5 w A C\n").unwrap();
        write_vcf("chr1.vcf", 1);
        write_vcf("chr2.vcf", 2);
        assert!(imports("chr*.vcf"));

        std::fs::rename(at("chr1.vcf"), at("away")).unwrap();
        assert!(!imports("chr*.vcf"));
        let error = importer("chr*.vcf").import_on_request().err().unwrap().to_string();
        assert!(error.contains("chr1.vcf") && error.contains("imported-files"), "{error}");
        // Settings that leave the file out, and a new delivery, are obeyed.
        assert!(importer("chr2.vcf").needs_import());
        write_vcf("chr1-new.vcf", 1);
        assert!(importer("chr*.vcf").needs_import());

        std::fs::remove_file(at("chr1-new.vcf")).unwrap();
        std::fs::remove_file(path(&at("store"))).unwrap();
        assert!(imports("chr*.vcf"));
    }
}

//! Tests that truncated and malformed files give useful errors and never cause a panic.

use std::sync::LazyLock;

use cofit_genotypes::{GenotypeFile, GenotypeFormat, InputError};
use proptest::prelude::*;
use proptest::sample::Index;

use crate::by_hand::bgen;
use crate::support::*;

/// The genotypes, the variants and the samples.
type Parts = [Vec<u8>; 3];

/// Reads everything, and checks what every reader promises of its dosages.
fn read(
    format: GenotypeFormat,
    [genotypes, variants, samples]: &Parts,
) -> Result<usize, InputError> {
    let (file, mut count) = (GenotypeFile::of_bytes(format, genotypes, variants, samples)?, 0);
    file.for_each(|_, dosages| {
        assert_eq!(dosages.sample_count(), file.sample_ids().len());
        assert!(row_of(dosages).iter().flatten().all(|dosage| (0.0..=2.0).contains(dosage)));
        count += 1;
    })?;
    Ok(count)
}

static EXAMPLE_FILES: LazyLock<Vec<(&str, GenotypeFormat, Parts)>> = LazyLock::new(|| {
    let folder = Folder::new();
    folder.write("in.vcf", Cohort::new(35, 16).vcf);
    folder.write(
        "multi.vcf",
        small_vcf("a b c", &["1 1 A C,G,T GT 0|3 1/2 2|2", "1 2 A C,G GT 0/2 2/2 ."]),
    );
    folder.write("hand.bgen", bgen("ACG", false, 5, &[(2, &[1, 2, 3, 4, 0]), (1, &[2, 3])]));
    folder.plink2("--vcf in.vcf dosage=HDS --make-pgen --out in");
    folder.plink2("--vcf multi.vcf --make-pgen --out multi");
    folder.plink2("--pfile in --make-bed --export bgen-1.2 --out in");
    folder.plink2("--pfile in --export bgen-1.3 --out zstd");
    folder.run("gzip <in.vcf >gzip.vcf.gz; bgzip <in.vcf >bgzip.vcf.gz");
    folder.run("bcftools view -Ob -o in.bcf in.vcf; zcat <in.bcf >plain.bcf");
    let samples = [
        ["in.pgen", "in.pvar", "in.psam"],
        ["multi.pgen", "multi.pvar", "multi.psam"],
        ["in.bed", "in.bim", "in.fam"],
        ["in.bgen", "", "in.sample"],
        ["zstd.bgen", "", ""],
        ["hand.bgen", "", ""],
        ["gzip.vcf.gz", "", ""],
        ["bgzip.vcf.gz", "", ""],
        ["in.bcf", "", ""],
        ["plain.bcf", "", ""],
        ["in.vcf", "", ""],
        ["multi.vcf", "", ""],
    ];
    let part = |name: &str| if name.is_empty() { Vec::new() } else { folder.read(name) };
    samples
        .map(|names| (names[0], GenotypeFormat::of(names[0].as_ref()).unwrap(), names.map(part)))
        .into()
});

#[test]
fn a_file_cut_anywhere_is_an_error() {
    for (name, format, parts) in &*EXAMPLE_FILES {
        let whole = read(*format, parts).unwrap();
        // With neither a count nor an end mark, these can be cut between records unnoticed.
        let is_unmarked = matches!(*name, "plain.bcf" | "in.vcf" | "multi.vcf");
        let cut = |length: usize| [parts[0][..length].into(), parts[1].clone(), parts[2].clone()];
        let unnoticed: Vec<usize> = (0..parts[0].len())
            .filter_map(|length| read(*format, &cut(length)).ok())
            .filter(|&count| count > 0)
            .collect();
        let between_records =
            is_unmarked && unnoticed.is_sorted_by(|a, b| a < b) && !unnoticed.contains(&whole);
        assert!(unnoticed.is_empty() || between_records, "{name}: {unnoticed:?}");
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn no_bytes_cause_a_panic(example: Index, part in 0..8usize, changes in prop::collection::vec(any::<(Index, u8, u8)>(), 1..4)) {
        let (_, format, parts) = example.get(&EXAMPLE_FILES);
        let mut parts = parts.clone();
        let part = if parts.get(part).is_some_and(|bytes| !bytes.is_empty()) { part } else { 0 };
        let bytes = &mut parts[part];
        for (index, byte, how) in changes {
            let at = index.index(if how < 64 { bytes.len().min(40) } else { bytes.len() });
            match how % 8 {
                0 => bytes.insert(at, byte),
                1 => drop(bytes.remove(at)),
                2 => bytes[at..].iter_mut().take(4).for_each(|byte| *byte = 0xff),
                3 => bytes[at] = b"\0\t\n:,./|9"[usize::from(byte) % 9],
                4 => bytes[at] ^= 1 << (byte % 8),
                _ => bytes[at] = byte,
            }
        }
        let _ = read(*format, &parts);
    }
}

#[test]
fn errors_name_the_place_and_the_remedy() {
    let vcf = |samples, record| {
        read(GenotypeFormat::Vcf, &[small_vcf(samples, &[record]).into(), vec![], vec![]])
            .unwrap_err()
    };
    assert_says(
        vcf("a b a", "1 1 A C GT 0 0 0"),
        &["line 10", "duplicate", "column 10 and column 12", "own IID"],
    );
    assert_says(vcf("a b", "1 1 A C GT 0/0"), &["line 11", "has 1 samples"]);
    assert_says(vcf("a", "1 1 A C GT 0/0 0/0"), &["line 11", "more samples"]);
    assert_says(vcf("a", "1 x A C GT 0/0"), &["line 11", "POS is `x`"]);
    assert_says(vcf("a", "1 1 A C GP 0,30,60"), &["line 11", "add up to 1"]);
    assert_says(vcf("a", "1 1 A C GT 0/2"), &["sample 1", "allele that ALT lacks"]);
    assert_says(vcf("a", "1 1 A C HDS 0,1.5"), &["HDS is not between"]);
    assert_says(vcf("a", "1 1 A C DS high"), &["not a number"]);
    assert_says(vcf("a", "1 1 A C,G DS 0.5"), &["one value per ALT"]);

    let (_, format, pgen) = &EXAMPLE_FILES[0];
    let with = |part: usize, extra: &str| {
        let mut parts = pgen.clone();
        parts[part].extend(extra.bytes());
        read(*format, &parts).unwrap_err()
    };
    assert_says(with(1, "1\t999\tv\tA\tC\n"), &["holds 16 variants, but variants lists 17"]);
    assert_says(with(2, "new\tNA\n"), &["holds 35 samples, but samples lists 36"]);
    assert_says(with(2, "p0\tNA\n"), &["samples: line 37", "line 2 and line 37"]);
    assert_says(
        read(*format, &[pgen[0].clone(), vec![], vec![]]).unwrap_err(),
        &["needs its .pvar"],
    );
    let too_likely = [bgen("AC", false, 8, &[(2, &[200, 200])]), vec![], vec![]];
    assert_says(
        read(GenotypeFormat::Bgen, &too_likely).unwrap_err(),
        &["variant 1", "more than 1"],
    );
}

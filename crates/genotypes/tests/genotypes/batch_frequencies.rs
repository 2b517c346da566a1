//! Tests the comparison of frequencies between a site's files of people.

use std::fmt::Write;

use cofit_genotypes::{Declarations, Import, Store, VariantList};

use crate::alleles::outcome;
use crate::support::*;

const VARIANTS: usize = 1000;

type Reversed = fn(usize) -> bool;

/// Returns a variant's frequency in thousandths, before any drift.
fn usual_frequency(variant: usize) -> usize {
    20 + variant * 389 % 960
}

/// Writes a batch whose frequencies have drifted by up to so many thousandths, and which reverses some variants.
fn write(folder: &Folder, name: &str, people: usize, drift: usize, is_reversed: Reversed) {
    let mut random = Random((people + drift) as u64);
    let mut vcf = vcf_header((0..people).map(|person| format!("{name}{person}")));
    for variant in 0..VARIANTS {
        let frequency = usual_frequency(variant) + random.below(2 * drift + 1);
        write!(vcf, "1\t{}\t.\tA\tG\t.\t.\t.\tGT", variant + 1).unwrap();
        for _ in 0..people {
            let mut allele =
                || u8::from(random.chance(frequency.saturating_sub(drift)) ^ is_reversed(variant));
            write!(vcf, "\t{}/{}", allele(), allele()).unwrap();
        }
        vcf.push('\n');
    }
    folder.write(&format!("{name}.vcf"), vcf);
}

/// Imports the files, and returns the variants that were set aside, and the warnings' names.
fn set_aside(folder: &Folder, names: &[&str]) -> (Vec<usize>, String) {
    let (rows, checks) = outcome(folder, names, &folder.list(names[0]));
    let lost = (0..VARIANTS).filter(|&variant| rows[variant].iter().all(Option::is_none));
    (lost.collect(), checks)
}

#[test]
fn a_variant_that_one_batch_reverses_is_set_aside() {
    let folder = Folder::new();
    write(&folder, "large", 400, 0, |_| false);
    write(&folder, "small", 100, 10, |_| false);
    let cases: [(usize, Reversed); 3] =
        [(200, |it| it % 20 == 0), (500, |it| it == 3), (200, |it| usual_frequency(it) > 500)];
    for (people, is_reversed) in cases {
        write(&folder, "odd", people, 10, is_reversed);
        let (lost, checks) = set_aside(&folder, &["large.vcf", "odd.vcf", "small.vcf"]);
        assert_eq!(checks, "alleles of batches");
        assert!(lost.iter().all(|&it| is_reversed(it)), "{lost:?}");
        let is_plain = |&it: &usize| is_reversed(it) && usual_frequency(it).abs_diff(500) > 160;
        let plain = Vec::from_iter((0..VARIANTS).filter(is_plain));
        let missed = plain.iter().filter(|it| !lost.contains(it)).count();
        assert!(!plain.is_empty() && 50 * missed <= plain.len(), "{missed} of {}", plain.len());
    }
}

#[test]
fn sound_batches_lose_nothing_whatever_their_size_and_ancestry() {
    let folder = Folder::new();
    write(&folder, "large", 400, 0, |_| false);
    for (people, drift) in [(1, 0), (5, 0), (30, 20), (300, 20), (300, 150), (300, 600)] {
        write(&folder, "other", people, drift, |_| false);
        assert_eq!(set_aside(&folder, &["large.vcf", "other.vcf"]), (vec![], String::new()));
    }
}

#[test]
fn a_waiver_keeps_opposite_frequencies() {
    let folder = Folder::new();
    write(&folder, "large", 400, 0, |_| false);
    write(&folder, "odd", 200, 0, |it| it % 20 == 0);
    let (files, store) = (["large.vcf", "odd.vcf"].map(|it| folder.path(it)), folder.path("store"));
    let waiver: Declarations = toml::from_str("accept = ['frequency']").unwrap();
    let (list, declarations) = (VariantList::of_files(&files).unwrap(), &[waiver.clone(), waiver]);
    Import { declarations, ..import(&files, &list, &store) }.run().unwrap();
    assert!(rows_of_store(&Store::open(&store).unwrap()).iter().flatten().all(Option::is_some));
}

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

/// Writes a batch in which variant 500 is at `frequency`. Its allele lies on the haplotype of the next but one, which
/// is much commoner, and the variant between them has the same alleles.
fn write_associated(folder: &Folder, name: &str, frequency: usize, is_reversed: bool) {
    // The drift is the seed too, so the two batches must not share it.
    write(folder, name, 2000, usize::from(name == "cases"), |_| false);
    let (mut random, file) = (Random(frequency as u64), format!("{name}.vcf"));
    let haplotypes = Vec::from_iter((0..2000).map(|_| [(); 2].map(|_| random.below(1000))));
    let mut vcf = String::new();
    for line in String::from_utf8(folder.read(&file)).unwrap().lines() {
        let position = line.split('\t').nth(1).and_then(|it| it.parse().ok());
        if let Some(position @ 501..=503) = position {
            let limit = if position == 503 { 800 } else { frequency };
            write!(vcf, "1\t{position}\t.\tA\tG\t.\t.\t.\tGT").unwrap();
            for both in &haplotypes {
                let [a, b] =
                    both.map(|it| u8::from((it < limit) ^ (is_reversed && position < 503)));
                write!(vcf, "\t{a}/{b}").unwrap();
            }
        } else {
            vcf.push_str(line);
        }
        vcf.push('\n');
    }
    folder.write(&file, vcf);
}

#[test]
fn linkage_tells_a_true_association_from_a_reversal() {
    let folder = Folder::new();
    write_associated(&folder, "controls", 380, false);
    for (frequency, is_reversed, lost) in [(620, false, vec![]), (381, true, vec![500, 501])] {
        write_associated(&folder, "cases", frequency, is_reversed);
        assert_eq!(set_aside(&folder, &["controls.vcf", "cases.vcf"]).0, lost);
    }
}

#[test]
fn calls_that_were_made_up_for_a_batch_stop_the_import_without_a_header() {
    let folder = Folder::new();
    write(&folder, "a", 300, 0, |_| false);
    let (list, lacking) = (folder.list("a.vcf"), "awk '/^#/ || NR % 20'");
    for (drift, edit, merge, declared, is_stopped) in [
        (0, lacking, "-0", "", true),
        (0, lacking, "-0", "accept = ['filled-calls']", false),
        (0, lacking, "", "", false),
        (400, "cat", "-0", "", false),
    ] {
        write(&folder, "b", 250, drift, |_| false);
        folder.run(&format!(
            "{edit} b.vcf >c.vcf; bcftools merge --no-version --no-index {merge} a.vcf c.vcf >out.vcf"
        ));
        let verdict = folder.verdict(&["out.vcf"], declared, &list, &[]);
        assert_eq!(verdict == "stopped: filled-calls", is_stopped, "{verdict} {drift} {merge}");
    }
    write(&folder, "b", 250, 0, |_| false);
    folder.run(&format!(
        "{lacking} b.vcf >c.vcf; bcftools merge --no-index a.vcf c.vcf >out.vcf
         plink1.9 --vcf out.vcf --keep-allele-order --fill-missing-a2 --make-bed --out out --memory 500"
    ));
    assert_eq!(folder.verdict(&["out.bed"], "", &list, &[]), "stopped: filled-calls");
}

#[test]
fn a_pedigrees_private_alleles_are_not_taken_for_made_up_calls() {
    let (folder, mut random) = (Folder::new(), Random(1));
    let mut vcf = vcf_header(0..1000);
    for variant in 1..=200 {
        write!(vcf, "1\t{variant}\t.\tA\tG\t.\t.\t.\tGT").unwrap();
        for person in 0..1000 {
            let frequency = if variant % 20 == 0 { 400 * usize::from(person < 100) } else { 2 };
            write!(vcf, "\t0/{}", u8::from(random.chance(frequency))).unwrap();
        }
        vcf.push('\n');
    }
    folder.write("in.vcf", vcf);
    assert_eq!(folder.verdict(&["in.vcf"], "", &folder.list("in.vcf"), &[]), "right");
}

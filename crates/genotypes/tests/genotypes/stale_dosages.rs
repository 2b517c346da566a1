//! Dosages that bcftools leaves as they were when it changes a record's alleles.

use cofit_genotypes::VariantList;

use crate::alleles::outcome;
use crate::support::{Folder, Row, assert_same, assert_says, import, list_of, rows, small_vcf};

/// A VCF with minimac4's header, in which DS has one value whatever the alleles are.
fn imputed(samples: &str, records: &[&str]) -> String {
    let gp = "##FORMAT=<ID=GP,Number=3,Type=Float,Description=\"\">\n#CHROM";
    small_vcf(samples, records).replace("DS,Number=A", "DS,Number=1").replace("#CHROM", gp)
}

/// Imports a VCF, and the same as a BCF, and compares the dosages and the warnings.
#[track_caller]
fn check(folder: &Folder, name: &str, list: &VariantList, expected: &[Row], warning: &str) {
    folder.run(&format!("bcftools view -Ob -o same.bcf {name}"));
    for name in [name, "same.bcf"] {
        let (dosages, checks) = outcome(folder, &[name], list);
        assert_same(&dosages, expected, name);
        assert_eq!(checks, warning, "{name}");
    }
}

#[test]
fn a_record_whose_alleles_were_exchanged_without_its_dosages_is_left_out() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 2 v A C"]));
    folder.write("genome.fa", ">1\nAAAA\n");
    for cells in [
        "GT:DS 0/0:0.25 0/1:1 1/1:1.75 1/1:2",
        "GT:HDS 0|0:0,0.25 0|1:0,1 1|1:1,0.75 1|1:1,1",
        "GT:GP 0/0:0.75,0.25,0 0/1:0,1,0 1/1:0,0.25,0.75 1/1:0,0,1",
    ] {
        let records = [format!("1 1 C A {cells}"), format!("1 2 A C {cells}")];
        folder.write("in.vcf", imputed("a b c d", &[&records[0], &records[1]]));
        check(&folder, "in.vcf", &list, &rows(&["1.75 1 0.25 0", "0.25 1 1.75 2"]), "");
        folder.run("bcftools norm -f genome.fa -c s -o turned.vcf in.vcf");
        check(&folder, "turned.vcf", &list, &rows(&[". . . .", "0.25 1 1.75 2"]), "stale dosages");
    }
}

#[test]
fn a_record_that_was_turned_round_in_one_batch_or_is_uncertain_is_left_out() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C"]));
    let samples = Vec::from_iter((0..25).map(|it| format!("p{it}"))).join(" ");
    let write = |groups: &[(&str, usize)]| {
        let cells = groups.iter().map(|&(cell, count)| format!(" {cell}").repeat(count));
        let record = format!("1 1 A C GT:DS{}", String::from_iter(cells));
        folder.write("in.vcf", imputed(&samples, &[&record]));
    };
    write(&[("0/0:0", 20), ("0/0:2", 4), ("1/1:0", 1)]);
    check(&folder, "in.vcf", &list, &[vec![None; 25]], "stale dosages");
    write(&[("1/1:0.75", 10), ("0/1:1", 15)]);
    check(&folder, "in.vcf", &list, &[vec![None; 25]], "stale dosages");
    // A poor imputation misses an array's heterozygous calls at least as often.
    write(&[("0/0:0", 15), ("0/1:0", 5), ("1/1:0", 5)]);
    check(&folder, "in.vcf", &list, &[vec![Some(0.0); 25]], "");
}

#[test]
fn records_that_were_split_with_one_ds_are_left_out_and_the_advice_works() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 1 v A G"]));
    folder.write("1.vcf", imputed("a b", &["1 1 A C GT:DS 0|0:0.25 0|1:1"]));
    folder.write("2.vcf", imputed("c d", &["1 1 A G GT:DS 0|1:0.75 0|0:0"]));
    folder.run(
        "for i in 1 2; do bcftools view -Ob -o $i.bcf $i.vcf; bcftools index $i.bcf; done
         bcftools merge -o joined.vcf 1.bcf 2.bcf; bcftools norm -m- -o split.vcf joined.vcf
         bcftools merge -m none -o apart.vcf 1.bcf 2.bcf",
    );
    check(&folder, "split.vcf", &list, &rows(&[". . . ."; 2]), "stale dosages");
    // The other record need not be listed, and may be one that is only subtracted.
    for listed in ["1 1 v A G", "1 1 v G A"] {
        check(&folder, "split.vcf", &list_of(&[listed]), &rows(&[". . . ."]), "stale dosages");
    }
    let stop = import(&[folder.path("joined.vcf")], &list, &folder.path("other")).run();
    assert_says(stop.unwrap_err(), &["bcftools merge -m none"]);
    check(&folder, "apart.vcf", &list, &rows(&["0.25 1 . .", ". . 0.75 0"]), "");
}

#[test]
fn a_record_that_lost_its_alt_gives_its_dosages_to_no_snp() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A G", "1 2 v A G", "1 3 v G A"]));
    let records =
        ["1 1 A C GT:DS 0|0:0.125 0|0:0", "1 2 A C GT:DS 0|0:0 ./.:.", "1 3 A C GT:DS 0|0:0 0|0:0"];
    folder.write("in.vcf", imputed("a b", &records));
    folder.run("bcftools view -a -o trimmed.vcf in.vcf");
    check(&folder, "trimmed.vcf", &list, &rows(&[". .", "0 .", "2 2"]), "stale dosages");
}

#[test]
fn calls_that_merely_differ_from_their_dosages_cost_nothing() {
    let cases = [
        // These are best guesses, and calls from an array that the imputation missed.
        ("1 1 A C GT:DS 0|0:1 0|0:1 1|1:1 1|1:1 0|0:1 0|1:1.5", "1 1 1 1 1 1.5"),
        ("1 2 A C GT:DS 0/1:0 0/1:0 1/1:0 0/0:0 0/0:1 0/0:2", "0 0 0 0 1 2"),
        // Missing calls were filled in, or all were overwritten.
        (
            "1 3 A C GT:DS 0/0:1.75 0/0:1.75 0/0:1.75 0/0:1.75 0/0:1.75 1/1:2",
            "1.75 1.75 1.75 1.75 1.75 2",
        ),
        ("1 4 A C GT:DS 0/0:2 0/0:2 0/0:2 0/0:2 0/0:2 0/0:1", "2 2 2 2 2 1"),
        ("1 5 A C GT:DS 0:0 1:1 1:0.75 1:1 0:0.25 .:.", "0 2 1.5 2 0.5 ."),
        // Two variants are on the same haplotypes, or have no imputed carrier.
        ("1 6 A C GT:DS 0/1:1 0/0:0.25 0/0:0 0/0:0 0/0:0 0/0:0", "1 0.25 0 0 0 0"),
        ("1 6 A AT GT:DS 0/1:1 ./.:0.25 0/0:0 0/0:0 0/0:0 0/0:0", "1 0.25 0 0 0 0"),
        ("1 7 A C GT:DS 0/1:0 0/0:0 0/0:0 0/0:0 0/0:0 0/0:0", "0 0 0 0 0 0"),
        ("1 7 A G GT:DS 0/0:0 0/0:0 0/0:0 0/0:0 0/0:0 0/0:0", "0 0 0 0 0 0"),
    ];
    let folder = Folder::new();
    folder.write("in.vcf", imputed("a b c d e f", &cases.map(|case| case.0)));
    check(&folder, "in.vcf", &folder.list("in.vcf"), &rows(&cases.map(|case| case.1)), "");
}

#[test]
#[should_panic(expected = "the dosages differ")]
fn an_empty_ds_that_became_0_is_not_used_once_the_header_is_lost() {
    let folder = Folder::new();
    folder.write("in.vcf", imputed("a b c", &["1 1 A C GT:DS 0/1:0 1/1:0 ./.:0.75"]));
    let dosages = folder.imported("in.vcf", &folder.list("in.vcf"));
    assert!(dosages[0][1] != Some(0.0), "the dosages differ from the calls");
}

/// A VCF of one record, such as `1 1 A C`, which has each cell so many times.
fn repeated(start: &str, groups: &[(&str, usize)]) -> String {
    let cells = groups.iter().map(|&(cell, count)| format!(" {cell}").repeat(count));
    let people = 0..groups.iter().map(|group| group.1).sum();
    let samples = Vec::from_iter(people.map(|it: usize| format!("p{it}"))).join(" ");
    small_vcf(&samples, &[&format!("{start} GT:DS{}", String::from_iter(cells))])
}

/// Returns whether the import of a VCF keeps the first person's dosage of its first variant.
fn is_kept(vcf: &str) -> bool {
    let folder = Folder::new();
    folder.write("in.vcf", vcf);
    outcome(&folder, &["in.vcf"], &folder.list("in.vcf")).0[0][0].is_some()
}

#[test]
fn split_records_with_equal_dosages_are_kept_if_each_allele_had_its_own() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 1 v A G"]));
    folder.write("in.vcf", small_vcf("a b", &["1 1 A C,G GT:DS 1|0:0.375,0.375 0|0:0,0"]));
    folder.run("bcftools norm -m- -o split.vcf in.vcf");
    check(&folder, "split.vcf", &list, &rows(&["0.375 0"; 2]), "");
    // What the header says of DS is no reason to trust an HDS.
    let copies = ["1 1 A C GT:HDS 1|0:1,0 0|0:0,0", "1 1 A G GT:HDS 0|0:1,0 0|0:0,0"];
    folder.write("in.vcf", small_vcf("a b", &copies));
    check(&folder, "in.vcf", &list, &rows(&[". ."; 2]), "stale dosages");
}

#[test]
fn true_haploid_calls_that_the_imputation_missed_are_not_taken_for_a_turned_batch() {
    assert!(is_kept(&repeated("X 5000000 A C", &[("0:0", 20), ("1:0", 5), ("1:1", 5)])));
    assert!(!is_kept(&repeated("X 5000000 A C", &[("0:1", 20), ("1:0", 5)])));
}

#[test]
fn a_best_guess_among_several_alleles_may_have_a_dosage_below_1() {
    assert!(is_kept(&repeated("1 1 A AT,ATT", &[("1|1:0.875,0.625", 12)])));
    assert!(!is_kept(&repeated("1 1 A AT,ATT", &[("1|1:0,0", 12)])));
}

#[test]
fn two_records_of_one_variant_that_each_know_one_allele_are_both_used() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A G"]));
    folder.write("in.vcf", small_vcf("a b", &["1 1 A . GT 0/0 ./.", "1 1 G . GT ./. 0/0"]));
    check(&folder, "in.vcf", &list, &rows(&["0 2"]), "");
}

#[test]
#[should_panic(expected = "the variant was left out")]
fn a_record_that_lost_its_alt_keeps_its_own_dosages() {
    let folder = Folder::new();
    folder.write("in.vcf", imputed("a b", &["1 1 A G GT:DS 0|0:0.125 0|0:0"]));
    folder.run("bcftools view -a -o trimmed.vcf in.vcf");
    let (dosages, _) = outcome(&folder, &["trimmed.vcf"], &folder.list("in.vcf"));
    assert!(dosages[0][0].is_some(), "the variant was left out");
}

#[test]
#[should_panic(expected = "the variant was left out")]
fn a_best_guess_among_several_alleles_is_kept_after_a_split() {
    let vcf = repeated("1 1 A AT", &[("1|1:0.875", 12)]);
    assert!(is_kept(&vcf), "the variant was left out");
}

#[test]
#[should_panic(expected = "the variant was left out")]
fn true_calls_of_males_that_are_written_as_diploid_are_not_taken_for_a_turned_batch() {
    let vcf = repeated("X 5000000 A C", &[("0/0:0", 5), ("0/0:2", 5), ("1/1:2", 20)]);
    assert!(is_kept(&vcf), "the variant was left out");
}

#[test]
#[should_panic(expected = "the dosages were used")]
fn a_haploid_batch_that_was_turned_round_is_left_out() {
    let vcf = repeated("X 5000000 A C", &[("0:1", 8), ("1:0", 2), ("0:0", 16), ("1:1", 4)]);
    assert!(!is_kept(&vcf), "the dosages were used");
}

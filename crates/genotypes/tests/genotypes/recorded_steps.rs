//! Steps that a header records, in every spelling, and files that are imputed chunks.

use cofit_genotypes::Store;

use crate::support::{Folder, assert_says, import, list_of, rows, small_vcf};

#[test]
fn calls_that_bcftools_made_up_stop_the_import() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 2 v A C"]));
    folder.write("1.vcf", small_vcf("a b", &["1 1 A C GT 0/1 1/1", "1 2 A C GT 0/1 0/0"]));
    folder.write("2.vcf", small_vcf("c", &["1 2 A C GT 1/1"]));
    let (merge, truth) = ("bcftools merge --no-index 1.vcf 2.vcf", rows(&["1 2 .", "1 0 2"]));
    for (step, expected) in [
        ("-0", "stopped: filled-calls"),
        ("-0Ov", "stopped: filled-calls"),
        ("--missing-to-ref", "stopped: filled-calls"),
        ("--miss", "stopped: filled-calls"),
        ("| bcftools +setGT -- -t . -n 0", "stopped: filled-calls"),
        ("| bcftools +setGT -- -t. --new=Mp", "stopped: filled-calls"),
        ("| bcftools plugin setGT -- -t . -nc:0/0", "stopped: filled-calls"),
        ("| bcftools +missing2ref", "stopped: filled-calls"),
        ("| bcftools +setGT -- -t ./x -n .", "right"),
        ("| bcftools +setGT -- -t a -n u", "right"),
        ("-Ov", "right"),
    ] {
        folder.run(&format!("{merge} {step} >out.vcf; bcftools view -Ob -o out.bcf out.vcf"));
        folder.plink2("--vcf out.vcf --make-pgen --out out");
        for name in ["out.vcf", "out.bcf", "out.pgen"] {
            assert_eq!(folder.verdict(&[name], "", &list, &truth), expected, "{name} {step}");
        }
    }
    folder.run(&format!("{merge} -0 >out.vcf"));
    let verdict =
        folder.verdict(&["out.vcf"], "accept = ['filled-calls']", &list, &rows(&["1 2 0"]));
    assert_eq!(verdict, "right: accepted filled-calls");
}

#[test]
fn a_forced_ref_is_seen_in_every_spelling() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A T", "1 2 v A C"]));
    folder.write("genome.fa", ">1\nAAAA\n");
    folder.write("in.vcf", small_vcf("a b", &["1 1 T A GT 0/0 0/1", "1 2 A C GT 0/0 0/1"]));
    for step in [
        "+$(find /usr/lib* -name fixref.so | head -1) in.vcf -- -f genome.fa -m flip-all",
        "norm --check s -f genome.fa in.vcf",
        "norm --check-ref=ws -f genome.fa in.vcf",
        "norm -sNcs -f genome.fa in.vcf",
    ] {
        folder.run(&format!("bcftools {step} >out.vcf"));
        let verdict = folder.verdict(&["out.vcf"], "", &list, &rows(&["0 1"; 2]));
        assert_eq!(verdict, "set aside: undeclared strand", "{step}");
    }
}

/// Writes a VCF as Picard's `LiftoverVcf` does, whose first record it has swapped.
fn write_lifted(folder: &Folder, swapped: &str) {
    let flag = "##INFO=<ID=SwappedAlleles,Number=0,Type=Flag,Description=\"\">\n#CHROM";
    let text = small_vcf("a b", &[&format!("1 1 A C {swapped}"), "1 2 A C GT:DS 0/0:0.25 1/1:2"]);
    let text = text.replace("#CHROM", flag).replacen(".\t.\t.\t", ".\t.\tSwappedAlleles\t", 1);
    folder.write("in.vcf", text);
}

#[test]
fn dosages_that_a_liftover_left_are_set_aside_unless_calls_confirm_them() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 2 v A C"]));
    let truth = rows(&["2 1", "0.25 2"]);
    for (swapped, expected) in [
        ("GT:DS 1/1:0 0/1:1", "set aside: swapped alleles"),
        ("DS 0 1", "set aside: swapped alleles"),
        ("GT:DS 1/1:2 0/1:1", "right"),
        ("GT 1/1 0/1", "right"),
    ] {
        write_lifted(&folder, swapped);
        folder.run("bcftools view -Ob -o in.bcf in.vcf");
        for name in ["in.vcf", "in.bcf"] {
            assert_eq!(folder.verdict(&[name], "", &list, &truth), expected, "{name} {swapped}");
        }
    }
    write_lifted(&folder, "GT:DS 1/1:0 0/1:1");
    for (options, second) in [("", "0.25 2"), ("erase-dosage", ". 2")] {
        folder.plink2(&format!("--vcf in.vcf dosage=DS --make-pgen {options} --out out"));
        let verdict = folder.verdict(&["out.pgen"], "", &list, &rows(&["2 1", second]));
        assert_eq!(verdict, "set aside: swapped alleles", "{options}");
    }
}

#[test]
fn overlapping_chunks_are_named_as_the_cause() {
    let folder = Folder::new();
    for (name, positions, cells) in [("1.vcf", 1..=60, "1 0"), ("2.vcf", 31..=90, "0 1")] {
        let records = Vec::from_iter(positions.map(|at| format!("1 {at} A C DS {cells}")));
        folder.write(name, small_vcf("a b", &Vec::from_iter(records.iter().map(String::as_str))));
    }
    let files = ["1.vcf", "2.vcf"].map(|name| folder.path(name));
    let list = cofit_genotypes::VariantList::of_files(&files).unwrap();
    let stop = import(&files, &list, &folder.path("store")).run().unwrap_err().to_string();
    assert_says(&stop, &["overlaps", "1.vcf from 1:31:A:C to 1:60:A:C", "Cut each chunk"]);
    assert!(!stop.contains("different ids") && Store::open(&folder.path("store")).is_err());
}

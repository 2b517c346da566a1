//! Dosages that bcftools leaves as they were when it changes a record's alleles.

use cofit_genotypes::VariantList;

use crate::support::{Folder, Row, assert_says, import, list_of, rows, small_vcf};

/// A VCF with minimac4's header, in which DS has one value whatever the alleles are.
fn imputed(samples: &str, records: &[&str]) -> String {
    let gp = "##FORMAT=<ID=GP,Number=3,Type=Float,Description=\"\">\n#CHROM";
    small_vcf(samples, records).replace("DS,Number=A", "DS,Number=1").replace("#CHROM", gp)
}

/// Checks the verdict on a VCF, and on the same as a BCF.
#[track_caller]
fn check(folder: &Folder, name: &str, list: &VariantList, truth: &[Row], expected: &str) {
    folder.run(&format!("bcftools view -Ob -o same.bcf {name}"));
    for name in [name, "same.bcf"] {
        assert_eq!(folder.verdict(&[name], "", list, truth), expected, "{name}");
    }
}

/// Returns the verdict on a VCF of one record, such as `1 1 A C`, which has each cell so many times.
fn of_repeated(start: &str, groups: &[(&str, usize)]) -> String {
    let cells = groups.iter().map(|&(cell, count)| format!(" {cell}").repeat(count));
    let people = 0..groups.iter().map(|group| group.1).sum();
    let samples = Vec::from_iter(people.map(|it: usize| format!("p{it}"))).join(" ");
    let folder = Folder::new();
    folder.write(
        "in.vcf",
        small_vcf(&samples, &[&format!("{start} GT:DS{}", String::from_iter(cells))]),
    );
    folder.verdict(&["in.vcf"], "sex = 'ploidy'", &folder.list("in.vcf"), &[])
}

#[test]
fn a_record_whose_alleles_were_exchanged_without_its_dosages_stops_the_import() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 2 v A C"]));
    folder.write("genome.fa", ">1\nAAAA\n");
    let truth = rows(&["1.75 1 0.25 0", "0.25 1 1.75 2"]);
    for cells in [
        "GT:DS 0/0:0.25 0/1:1 1/1:1.75 1/1:2",
        "GT:HDS 0|0:0,0.25 0|1:0,1 1|1:1,0.75 1|1:1,1",
        "GT:GP 0/0:0.75,0.25,0 0/1:0,1,0 1/1:0,0.25,0.75 1/1:0,0,1",
    ] {
        let records = [format!("1 1 C A {cells}"), format!("1 2 A C {cells}")];
        folder.write("in.vcf", imputed("a b c d", &[&records[0], &records[1]]));
        check(&folder, "in.vcf", &list, &truth, "right");
        folder.run("bcftools norm -f genome.fa -c s -o turned.vcf in.vcf");
        check(&folder, "turned.vcf", &list, &truth, "stopped: calls");
    }
}

#[test]
fn dosages_that_are_far_from_the_calls_of_some_people_stop_the_import() {
    let cases: [(&str, &[_]); 6] = [
        // One batch was turned round.
        ("1 1 A C", &[("0/0:0", 20), ("0/0:2", 4), ("1/1:0", 1)]),
        ("X 5000000 A C", &[("0:1", 8), ("1:0", 2), ("0:0", 16), ("1:1", 4)]),
        ("1 1 A C", &[("1/1:0.75", 10), ("0/1:1", 15)]),
        ("1 1 A AT,ATT", &[("1|1:0,0", 12)]),
        // The record was split, and its other part is gone.
        ("1 1 A C", &[("0/0:1", 20), ("0/0:0", 200), ("0/1:1", 80)]),
        // An empty DS became 0.
        ("1 1 A C", &[("0/1:0", 1), ("1/1:0", 1), ("./.:0.75", 1)]),
    ];
    for (start, groups) in cases {
        assert_eq!(of_repeated(start, groups), "stopped: calls", "{groups:?}");
    }
}

#[test]
fn best_guesses_and_a_few_wrong_calls_stop_nothing() {
    let cases: [(&str, &[_]); 4] = [
        ("1 1 A C", &[("0|0:0.998", 20), ("1|1:1.002", 20)]),
        ("X 5000000 A C", &[("0:0.5", 20), ("1:0.5", 20)]),
        ("1 1 A AT,ATT", &[("1|1:0.875,0.625", 12)]),
        ("1 1 A C", &[("0/1:0", 5), ("0/1:1", 100), ("0/0:0", 100)]),
    ];
    for (start, groups) in cases {
        assert_eq!(of_repeated(start, groups), "right", "{groups:?}");
    }
}

#[test]
fn records_that_were_split_with_one_ds_stop_the_import_and_the_advice_works() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 1 v A G"]));
    folder.write("1.vcf", imputed("a b", &["1 1 A C GT:DS 0|0:0.25 0|1:1"]));
    folder.write("2.vcf", imputed("c d", &["1 1 A G GT:DS 0|1:0.75 0|0:0"]));
    folder.run(
        "for i in 1 2; do bcftools view -Ob -o $i.bcf $i.vcf; bcftools index $i.bcf; done
         bcftools merge -o joined.vcf 1.bcf 2.bcf; bcftools norm -m- -o split.vcf joined.vcf
         bcftools merge -m none -o apart.vcf 1.bcf 2.bcf",
    );
    let truth = rows(&["0.25 1 . .", ". . 0.75 0"]);
    check(&folder, "split.vcf", &list, &truth, "stopped: calls");
    // The other record need not be listed.
    check(&folder, "split.vcf", &list_of(&["1 1 v A G"]), &truth[1..], "stopped: calls");
    let stop = import(&[folder.path("joined.vcf")], &list, &folder.path("other")).run();
    assert_says(stop.unwrap_err(), &["bcftools merge -m none"]);
    check(&folder, "apart.vcf", &list, &truth, "right");
}

#[test]
fn split_records_with_equal_dosages_are_kept_if_each_allele_had_its_own() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C", "1 1 v A G"]));
    folder.write("in.vcf", small_vcf("a b", &["1 1 A C,G GT:DS 1|0:0.375,0.375 0|0:0,0"]));
    folder.run("bcftools norm -m- -o split.vcf in.vcf");
    check(&folder, "split.vcf", &list, &rows(&["0.375 0"; 2]), "right");
    // What the header says of DS is no reason to trust an HDS.
    let copies = ["1 1 A C GT:HDS 1|0:1,0 0|0:0,0", "1 1 A G GT:HDS 0|0:1,0 0|0:0,0"];
    folder.write("in.vcf", small_vcf("a b", &copies));
    check(&folder, "in.vcf", &list, &rows(&["1 0", "0 0"]), "stopped: calls");
}

#[test]
fn a_record_that_lost_its_alt_gives_its_dosages_to_no_snp() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A G", "1 2 v A G"]));
    folder.write(
        "in.vcf",
        imputed("a b", &["1 1 A C GT:DS 0|0:0 ./.:.", "1 2 A C GT:DS 0|0:0.125 0|0:0"]),
    );
    folder.run("bcftools view -a -o trimmed.vcf in.vcf");
    check(&folder, "trimmed.vcf", &list, &rows(&["0 ."]), "right");
    check(&folder, "trimmed.vcf", &list, &rows(&["0 .", "0 0"]), "set aside");
}

#[test]
fn a_call_without_reads_is_missing_unless_it_has_a_dosage() {
    let folder = Folder::new();
    let records = [
        "1 1 A C GT:DP 0/0:0 0/0:10 0/1:. 1/1",
        "1 2 A C GT:DP:DS 0/0:0:0.25 0/0:0 0/1:300 1/1:0:.",
    ];
    folder.write("in.vcf", small_vcf("a b c d", &records));
    check(&folder, "in.vcf", &folder.list("in.vcf"), &rows(&[". 0 1 2", "0.25 . 1 ."]), "right");
}

#[test]
fn a_merged_batch_that_has_only_hds_stops_the_import() {
    let folder = Folder::new();
    folder.write("in.vcf", small_vcf("a b", &["1 1 A C GT:HDS:DS 0|1:0,1:1 0|1:0.25,0.5:."]));
    check(&folder, "in.vcf", &folder.list("in.vcf"), &rows(&["1 0.75"]), "stopped: fields");
}

#[test]
fn copied_dosages_without_calls_are_not_used() {
    let folder = Folder::new();
    for (first, second, expected) in [
        ("A C", "A G", "stopped: calls"),
        ("A AT", "A ATT", "set aside: shared dosages"),
        ("A C", "A AT", "right"),
        ("A C", "A C", "right"),
    ] {
        let records = [first, second].map(|alleles| format!("1 1 {alleles} HDS 1,0 0,0.25"));
        folder.write("in.vcf", imputed("a b", &[&records[0], &records[1]]));
        check(&folder, "in.vcf", &folder.list("in.vcf"), &rows(&["1 0.25"; 2]), expected);
    }
}

#[test]
fn exchanged_alleles_stop_the_import_where_no_calls_could_show_them() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C"]));
    folder.write("genome.fa", ">1\nAAAA\n");
    for (record, is_sound) in
        [("1 1 C A GT:DS 0/0:0.25 1/1:2", false), ("1 1 A C GT:DS 1/1:1.75 0/0:0", true)]
    {
        for step in ["norm -f genome.fa -cs in.vcf", "+fixref in.vcf -- -f genome.fa -m flip"] {
            folder.write("in.vcf", imputed("a b", &[record]));
            folder.run(&format!("bcftools {step} >calls.vcf"));
            folder.run("bcftools annotate -x FORMAT/GT -o bare.vcf calls.vcf");
            folder.plink2("--vcf calls.vcf dosage=DS --make-pgen --out dosages");
            folder.plink2("--vcf calls.vcf --make-pgen --out calls");
            let verdict =
                |name, declared| folder.verdict(&[name], declared, &list, &rows(&["1.75 0"]));
            assert_eq!(folder.verdict(&["calls.pgen"], "", &list, &rows(&["2 0"])), "right");
            assert_eq!(verdict("calls.vcf", "") == "right", is_sound);
            for name in ["bare.vcf", "dosages.pgen"] {
                assert_eq!(verdict(name, ""), "stopped: calls", "{name} after {step}");
                assert!(
                    !is_sound || verdict(name, "accept = ['calls']") == "right: accepted calls"
                );
            }
        }
    }
}

#[test]
fn one_dosage_for_joined_alleles_stops_the_import_although_only_one_allele_is_left() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C"]));
    let of_minimac = "##INFO=<ID=ER2,Number=1,Type=Float,Description=\"\">\n#CHROM";
    for (name, people, record) in [
        ("c", "a b", "1 1 A C GT:DS 0/1:0.75 0/0:0"),
        ("g", "c d", "1 1 A G GT:DS 0/0:0.25 0/0:0"),
        ("also-c", "c d", "1 1 A C GT:DS 0/0:0.25 0/0:0"),
    ] {
        folder.write("in.vcf", imputed(people, &[record]).replace("#CHROM", of_minimac));
        folder.run(&format!("bcftools view -Ob -o {name}.bcf in.vcf && bcftools index {name}.bcf"));
    }
    for (steps, expected) in [
        ("merge c.bcf g.bcf | bcftools norm -m- | grep -vw G", "stopped: calls"),
        ("merge c.bcf g.bcf | bcftools norm --multiallelics -any | grep -vw G", "stopped: calls"),
        ("merge c.bcf g.bcf | bcftools view -a", "stopped: calls"),
        ("merge c.bcf also-c.bcf", "right"),
        ("merge -m none c.bcf also-c.bcf | bcftools norm -m- | bcftools view -a", "right"),
    ] {
        let truth = rows(&["0.75 0 0.25 0"]);
        folder.run(&format!("bcftools {steps} >out.vcf"));
        check(&folder, "out.vcf", &list, &truth, expected);
        folder.plink2("--vcf out.vcf dosage=DS --make-pgen --out out");
        assert_eq!(folder.verdict(&["out.pgen"], "", &list, &truth), expected, "{steps}");
    }
}

#[test]
fn a_small_batch_whose_alleles_were_exchanged_stops_the_import() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C"]));
    let people = Vec::from_iter((0..50).map(|it| format!("p{it}"))).join(" ");
    folder.write("genome.fa", ">1\nAAAA\n");
    folder
        .write("large.vcf", imputed(&people, &[&format!("1 1 A C GT:DS{}", " 0/1:1".repeat(50))]));
    folder.write("small.vcf", imputed("a b c", &["1 1 C A GT:DS 0/0:0 0/0:0 0/0:0"]));
    folder.run(
        "bcftools norm -f genome.fa -c s -o turned.vcf small.vcf
         bcftools merge --no-index -o merged.vcf large.vcf turned.vcf",
    );
    check(&folder, "merged.vcf", &list, &[], "stopped: calls");
}

#[test]
fn calls_that_plink_may_have_made_from_stale_dosages_are_no_check() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C"]));
    let quality = "##INFO=<ID=R2,Number=1,Type=Float,Description=\"\">\n#CHROM";
    folder.write("genome.fa", ">1\nAAAA\n");
    for (records, steps) in [
        (&["1 1 C A GT:DS 0/0:0.05 1/1:2"][..], "norm -f genome.fa -c s in.vcf"),
        (
            &["1 1 A G GT:DS 0/0:0.05 0/0:0", "1 1 A C GT:DS 1/1:2 0/0:0"],
            "norm -m+ in.vcf | bcftools view -a",
        ),
    ] {
        folder.write("in.vcf", imputed("a b", records).replace("#CHROM", quality));
        folder.run(&format!("bcftools {steps} >stale.vcf"));
        for (output, name) in
            [("--make-pgen", "out.pgen"), ("--export vcf vcf-dosage=DS-force", "out.vcf")]
        {
            folder.plink2(&format!("--vcf stale.vcf dosage=DS {output} --out out"));
            assert_eq!(
                folder.verdict(&[name], "", &list, &[]),
                "stopped: calls",
                "{steps} {output}"
            );
        }
    }
}

/// Writes `stale.vcf`, whose alleles bcftools has exchanged, and returns the list. The true calls are 2, 0
/// and 1, and the last is uncertain.
fn write_exchanged(folder: &Folder) -> VariantList {
    let quality = "##INFO=<ID=R2,Number=1,Type=Float,Description=\"\">\n#CHROM";
    let text = imputed("a b c", &["1 1 C A GT:DS 0/0:0.05 1/1:2 0/1:0.75"]);
    folder.write("genome.fa", ">1\nAAAA\n");
    folder.write("in.vcf", text.replace("#CHROM", quality));
    folder.run("bcftools norm -f genome.fa -c s in.vcf >stale.vcf");
    list_of(&["1 1 v A C"])
}

#[test]
fn a_missing_call_shows_that_plink_made_an_imputed_files_calls_from_stale_dosages() {
    let folder = Folder::new();
    let list = write_exchanged(&folder);
    for (output, name) in [("--make-pgen erase-dosage", "out.pgen"), ("--export vcf", "out.vcf")] {
        folder.plink2(&format!("--vcf stale.vcf dosage=DS {output} --out out"));
        assert_eq!(folder.verdict(&[name], "", &list, &[]), "stopped: calls", "{output}");
    }
    for (step, calls) in [
        ("view stale.vcf", "2 0 1"),
        ("filter -S . -e 'FMT/DS=0.75' stale.vcf", "2 0 ."),
        ("+setGT stale.vcf -- -t q -n . -i 'FMT/DS=0.75'", "2 0 ."),
        ("merge --no-index stale.vcf other.vcf", "2 0 1 ."),
    ] {
        folder.write("other.vcf", imputed("d", &["1 2 A C GT:DS 0/0:0"]));
        folder.run(&format!("bcftools {step} >sound.vcf"));
        folder.plink2("--vcf sound.vcf --make-pgen --out sound");
        assert_eq!(folder.verdict(&["sound.pgen"], "", &list, &rows(&[calls])), "right", "{step}");
    }
}

#[test]
fn a_dosage_for_each_allele_outlasts_a_join_and_a_split_beside_an_unused_field() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A C"]));
    let text = imputed("a", &["1 1 A C GT:DS 0/1:0.75", "1 1 A G GT:DS 0/0:0.25"]);
    folder.write("in.vcf", text.replace("DS,Number=1", "DS,Number=A"));
    folder.run("bcftools norm -m+ in.vcf | bcftools norm -m- >out.vcf");
    check(&folder, "out.vcf", &list, &rows(&["0.75"]), "right");
}

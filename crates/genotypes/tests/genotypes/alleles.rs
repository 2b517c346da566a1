//! Tests that an import counts the list's ALT, in the right people.

use cofit_genotypes::{GenotypeFile, Store, VariantList};

use crate::support::*;

/// Imports files together, and returns the dosages and the checks that warned.
pub(crate) fn outcome(folder: &Folder, names: &[&str], list: &VariantList) -> (Vec<Row>, String) {
    let files: Vec<_> = names.iter().map(|name| folder.path(name)).collect();
    import(&files, list, &folder.path("store")).run().unwrap();
    let store = Store::open(&folder.path("store")).unwrap();
    let checks: Vec<_> = store.inventory().warnings.iter().map(|found| &found.check[..]).collect();
    (rows_of_store(&store), checks.join(", "))
}

fn strs(lines: &[String]) -> Vec<&str> {
    lines.iter().map(String::as_str).collect()
}

/// A list of these variants on chromosome 1, and of ten SNPs on chromosome 2.
fn list_with_snps(lines: &[&str]) -> VariantList {
    let snps: Vec<_> = (1..=10).map(|position| format!("2 {position} v A C")).collect();
    list_of(&[lines, &strs(&snps)].concat())
}

/// A VCF of three people, with these records and with those SNPs, each with the given `alleles`.
fn vcf_with_snps(records: &[&str], alleles: impl Fn(u32) -> &'static str) -> String {
    let snps: Vec<_> =
        (1..=10).map(|at| format!("2 {at} {} GT 0/0 0/1 1/1", alleles(at))).collect();
    small_vcf("a b c", &[records, &strs(&snps)].concat())
}

#[test]
fn a_record_without_alt_supplies_every_snp_and_no_indel_that_has_it_as_alt() {
    let folder = Folder::new();
    let list = list_with_snps(&[
        "1 1 v AT A",
        "1 2 v A AT",
        "1 3 v AT A",
        "1 4 v A G",
        "1 4 v A C",
        "1 4 v AT A",
        "1 5 v G A",
    ]);
    let records =
        ["1 A", "2 AT", "3 AT", "4 A", "5 A"].map(|at| format!("1 {at} . GT 0/0 0/0 ./."));
    let expected = rows(&[". . .", ". . .", "0 0 .", "0 0 .", "0 0 .", ". . .", "2 2 ."]);
    for (order, dissenting) in [("aligned", 0), ("mixed", 4)] {
        let alleles = |at| if at <= dissenting { "C A" } else { "A C" };
        folder.write("in.vcf", vcf_with_snps(&strs(&records), alleles));
        assert_same(&folder.imported("in.vcf", &list)[..7], &expected, order);
    }
}

#[test]
fn a_file_of_indels_alone_has_the_order_of_the_other_files() {
    let folder = Folder::new();
    let list = list_with_snps(&["1 1 v A AT", "1 2 v A AT", "1 3 v A AT", "1 3 v AT A"]);
    let indels = ["1 A AT GT 0/1 0/0 0/0", "2 AT A GT 0/0 0/1 0/0", "3 AT A GT 0/0 0/0 0/1"];
    folder.write("indels.vcf", small_vcf("a b c", &strs(&indels.map(|rest| format!("1 {rest}")))));
    folder.write("snps.vcf", vcf_with_snps(&[], |_| "A C"));
    let expected = rows(&["1 0 0", ". . .", ". . .", "0 0 1"]);
    for name in ["indels", "snps"] {
        folder.plink2(&format!("--vcf {name}.vcf --export bgen-1.2 bits=8 --out {name}"));
    }
    for (files, warnings) in [
        (&["indels.vcf", "snps.vcf"][..], ""),
        (&["indels.bgen", "snps.bgen"], ""),
        (&["indels.vcf", "snps.bgen"], "allele order"),
    ] {
        let (dosages, checks) = outcome(&folder, files, &list);
        assert_same(&dosages[..4], &expected, &files.join(" "));
        assert_eq!(checks, warnings, "{files:?}");
    }
}

#[test]
fn a_third_allele_is_not_counted_with_ref() {
    let folder = Folder::new();
    let list = list_with_snps(&["1 1 v A G", "1 1 v G T", "1 2 v A G", "1 3 v C T"]);
    let records = [
        "1 1 G A,T GT 0/2 1/2 0/0",
        "1 2 G A,* GT 0/2 ./. 0/1",
        // The last allele changes the next base, and so has the T.
        "1 3 TA CA,TG GT 0/2 1/2 1/1",
    ];
    folder.write("in.vcf", vcf_with_snps(&records, |_| "A C"));
    folder.run("bcftools norm -m- -o split.vcf in.vcf; bcftools view -Ob -o in.bcf in.vcf");
    folder.plink2("--vcf in.vcf --make-pgen --out in");
    let expected = rows(&["1 0 2", "1 1 0", "1 . 1", "2 1 0"]);
    for name in ["in.vcf", "split.vcf", "in.bcf", "in.pgen"] {
        assert_same(&folder.imported(name, &list)[..4], &expected, name);
    }
}

#[test]
fn split_records_give_one_count_in_either_order_of_their_alleles() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v A G", "1 1 v G T"]));
    // The people are G/T, A/T and A/G.
    for of_a in ["1 1 G A GT 0/0 0/1 0/1", "1 1 A G GT 1/1 0/1 0/1"] {
        for of_t in ["1 1 G T GT 0/1 0/1 0/0", "1 1 T G GT 0/1 0/1 1/1"] {
            folder.write("in.vcf", vcf_with_snps(&[of_a, of_t], |_| "A C"));
            let found = folder.imported("in.vcf", &list);
            assert_same(&found[..2], &rows(&["1 0 1", "1 1 0"]), &format!("{of_a}, {of_t}"));
        }
    }
}

#[test]
fn split_indels_are_subtracted_only_from_the_genomes_ref() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v AT A"]));
    // Returns what is stored if the file has this many of its ten SNPs the other way round.
    let check = |records: &[&str], swapped: u32, expected: &str, warns: bool| {
        let alleles = |at| if at <= swapped { "C A" } else { "A C" };
        folder.write("in.vcf", vcf_with_snps(records, alleles));
        let (dosages, checks) = outcome(&folder, &["in.vcf"], &list);
        assert_same(&dosages[..1], &rows(&[expected]), &format!("{records:?} {swapped}"));
        assert_eq!(checks.contains("third alleles"), warns, "{records:?} {swapped}");
    };
    let (own, third) = ("1 1 A AT GT 0/0 0/1 0/0", "1 1 A ATT GT 0/1 0/1 0/0");
    for swapped in [10, 5] {
        check(&[own, third], swapped, "1 0 2", false);
        check(&[third, own, own, third], swapped, "1 0 2", false);
        // These are two deletions with REF last.
        check(&["1 1 A AT GT 1/1 0/1 0/1", "1 1 A ATT GT 0/1 1/1 0/1"], swapped, "0 1 1", false);
    }
    check(&[own, "1 1 ATT A GT 0/1 0/1 0/0"], 10, "1 0 2", false);
    // A deletion that is the major allele has been put first, beside an insertion.
    check(
        &["1 1 A AT GT 0/0 0/1 1/1", third.replace("0/1 0/1 0/0", "0/0 0/1 0/1").as_str()],
        5,
        "2 1 0",
        false,
    );
    check(&[own, "1 1 A ATT GT 0/0 0/1 0/0"], 5, ". . .", true);
    // Without one order, the other record can be a deletion, or an insertion with REF last.
    check(&["1 1 A AT GT 0/0 0/1 0/0", "1 1 AC A GT 0/1 0/0 0/0"], 5, "1 1 2", false);
    check(&["1 1 A AT GT 0/0 0/1 0/0", "1 1 ATT A GT 0/1 1/1 1/1"], 5, "1 1 2", false);
    // A SNP is apart from the insertion, on some of its haplotypes, or on all of them and more.
    let snp = "1 1 A G GT 0/1 0/1 0/0";
    check(&["1 1 A AT GT 0/0 0/1 0/1", snp, snp], 10, "1 0 1", false);
    check(&["1 1 A AT GT 1/1 0/1 0/1", snp], 10, "0 1 1", false);
    check(&["1 1 A AT GT 0/1 0/1 0/0", "1 1 A G GT 1/1 0/1 0/1"], 10, "0 1 1", false);
    check(&[own, "1 1 A G GT 0/0 0/0 0/0"], 10, "2 1 2", false);
    check(&[own, "1 1 A G GT 0/0 0/1 0/0"], 10, ". . .", true);
    // This is a deletion and a SNP, both with REF last.
    check(&[own, "1 1 G A GT 0/1 0/1 1/1"], 10, "2 1 2", false);
    // A file that has the list's order needs no subtraction.
    check(&["1 1 AT A GT 0/0 0/1 1/1", third], 0, "0 1 2", false);
}

/// Imports a VCF, or a BED, that has this many of its ten SNPs the other way round from the list, which
/// has `AT>A`. There is a person for each pair of the `haplotypes`. Each record comes with those that
/// have its second allele. Returns whether the dosages are the copies of the `expected` haplotypes, or
/// `None` if the indel is left out with a warning.
fn counts_haplotypes(
    (name, snps): (&str, [&str; 2]),
    haplotypes: &str,
    records: [(&str, &str); 2],
    expected: &str,
) -> Option<bool> {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v AT A"]));
    let people = haplotypes.chars().flat_map(|a| haplotypes.chars().map(move |b| [a, b]));
    let cells = |kinds: &str, forms: [&str; 3]| {
        let copies = |pair: [char; 2]| pair.iter().filter(|&&kind| kinds.contains(kind)).count();
        Vec::from_iter(people.clone().map(|pair| forms[copies(pair)])).join(" ")
    };
    let calls = |kinds| cells(kinds, ["0/0", "0/1", "1/1"]);
    let own = records.map(|(alleles, kinds)| format!("1 1 {alleles} GT {}", calls(kinds)));
    let others = (1..=10).map(|at| format!("2 {at} {} GT {}", snps[at % 2], calls("i")));
    let ids = Vec::from_iter((0..people.clone().count()).map(|k| format!("p{k}"))).join(" ");
    folder.write("in.vcf", small_vcf(&ids, &strs(&Vec::from_iter(own.into_iter().chain(others)))));
    if name == "in.bed" {
        folder.plink2("--vcf in.vcf --make-bed --out in");
    }
    let (dosages, checks) = outcome(&folder, &[name], &list);
    let is =
        |forms| format!("{:?}", &dosages[..1]) == format!("{:?}", rows(&[&cells(expected, forms)]));
    assert_eq!(checks.contains("third alleles"), is(["."; 3]), "{records:?}");
    assert!(dosages[1..].iter().all(|row| *row != rows(&[&cells("", ["."; 3])])[0]));
    (!is(["."; 3])).then(|| is(["0", "1", "2"]))
}

const ALIGNED: [&str; 2] = ["A C"; 2];
const REVERSED: [&str; 2] = ["C A"; 2];
const MIXED: [&str; 2] = ["A C", "C A"];

// In these tests `r` is the genome's REF, `i` an insertion, `d` a deletion and `t` a third allele.

#[test]
fn an_indel_that_may_include_a_third_allele_is_left_out() {
    let (insertion, ref_last) = (("A AT", "i"), ("AT A", "rt"));
    for name in ["in.vcf", "in.bed"] {
        for (snps, records) in [
            (MIXED, [insertion, ("A G", "t")]),
            (MIXED, [insertion, ("G A", "ri")]),
            // The SNPs are on the other strand.
            (["G T"; 2], [insertion, ("T C", "t")]),
            (["T G", "G T"], [insertion, ("T C", "t")]),
            // The file has REF last like the list.
            (ALIGNED, [ref_last, ("G A", "ri")]),
            (ALIGNED, [ref_last, ("ATT A", "ri")]),
            (ALIGNED, [ref_last, ("A AC", "ri")]),
            (MIXED, [ref_last, ("ATT A", "ri")]),
        ] {
            let found = counts_haplotypes((name, snps), "rrriit", records, "r");
            assert_eq!(found, None, "{name} {snps:?} {records:?}");
        }
    }
    let in_bed =
        |snps, haplotypes, records| counts_haplotypes(("in.bed", snps), haplotypes, records, "r");
    // The list and the file both have the major allele first, which is the insertion.
    assert_eq!(in_bed(ALIGNED, "riiiit", [ref_last, ("A ATT", "t")]), None);
    // Only three people show that REF is first.
    for third in [("A ATT", "t"), ("AC A", "t"), ("ATT A", "ri")] {
        assert_eq!(in_bed(MIXED, "rit", [insertion, third]), None, "{third:?}");
    }
}

#[test]
fn an_indel_that_cannot_include_its_neighbour_is_kept() {
    for name in ["in.vcf", "in.bed"] {
        let check = |snps, haplotypes, records, expected| {
            let found = counts_haplotypes((name, snps), haplotypes, records, expected);
            assert_eq!(found, Some(true), "{name} {snps:?} {haplotypes} {records:?}");
        };
        for haplotypes in ["rrrrdt", "rddddt", "rdtttt", "ddt", "rrd"] {
            for third in ["A G", "A T", "A ATT", "ATT A", "A AC"] {
                for snps in [ALIGNED, MIXED] {
                    check(snps, haplotypes, [("AT A", "d"), (third, "t")], "d");
                }
                check(MIXED, haplotypes, [("A AT", "rt"), (third, "t")], "d");
            }
        }
        for third in ["G A", "ATT A", "A ATT"] {
            check(REVERSED, "rrrrdt", [("A AT", "rt"), (third, "rd")], "d");
        }
        // The remedies give the file and the list the genome's REF first, with a SNP on the
        // deletion's haplotypes, or join the records.
        for snps in [ALIGNED, MIXED, ["T G"; 2]] {
            let snp = if snps[0] == "T G" { "T C" } else { "A G" };
            check(snps, "rddddt", [("AT A", "dt"), (snp, "t")], "dt");
        }
    }
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v AT A"]));
    let records = ["1 1 A AT GT 0/0 0/1 0/1", "1 1 A G GT 0/1 0/1 0/0"];
    folder.write("in.vcf", vcf_with_snps(&records, |at| MIXED[at as usize % 2]));
    assert_eq!(outcome(&folder, &["in.vcf"], &list).1, "third alleles");
    folder.run("bcftools norm -m+any -o joined.vcf in.vcf");
    assert_same(&folder.imported("joined.vcf", &list)[..1], &rows(&["1 0 1"]), "joined");
}

#[test]
fn a_major_third_allele_has_a_notice_whose_remedy_works() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v A G"]));
    let records = ["1 1 G A GT 0/0 0/0 0/0", "1 1 T G GT 0/0 0/0 0/1"];
    folder.write("in.vcf", vcf_with_snps(&records, |_| "A C"));
    assert_eq!(outcome(&folder, &["in.vcf"], &list).1, "third alleles");
    folder.write("joined.vcf", vcf_with_snps(&["1 1 G A,T GT 2/2 2/2 0/2"], |_| "A C"));
    assert_same(&folder.imported("joined.vcf", &list)[..1], &rows(&["0 0 1"]), "joined");
}

#[test]
fn a_second_probe_on_the_other_strand_is_not_subtracted() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v G A"]));
    // This is a probe for G>T, and nobody has the T.
    let second = "1 1 C A GT 0/0 0/0 0/0";
    for own in ["1 1 G A GT 0/0 0/1 1/1", "1 1 G A GT 1/1 1/1 1/1", "1 1 A G GT 0/0 0/0 0/1"] {
        for records in [&[own, second][..], &[second, own, own]] {
            folder.write("in.vcf", vcf_with_snps(records, |_| "A C"));
            let (dosages, checks) = outcome(&folder, &["in.vcf"], &list);
            assert_same(&dosages[..1], &rows(&[". . ."]), own);
            assert!(!checks.is_empty(), "no warning for {records:?}");
        }
    }
}

#[test]
fn one_wrong_call_of_a_rare_third_allele_does_not_cost_the_snp() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A G"]));
    let records = ["1 1 G A GT 1/1 0/1 0/1 0/1 0/0", "1 1 G T GT 0/1 0/0 0/0 0/0 0/0"];
    folder.write("in.vcf", small_vcf("a b c d e", &records));
    assert_same(&folder.imported("in.vcf", &list), &rows(&["0 1 1 1 2"]), "one wrong call");
}

#[test]
fn an_allele_that_another_record_has_as_a_star_is_subtracted_once() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v A G", "1 1 v T G"]));
    let lines = |records: &[&str]| small_vcf("a b c d e", records);
    let joined = lines(&["1 1 G A,T,* GT 0/2 1/2 0/1 0/3 0/0"]);
    let atomized = lines(&["1 1 G A,* GT 0/2 1/2 0/1 0/2 0/0", "1 1 G T,* GT 0/1 2/1 0/2 0/2 0/0"]);
    for vcf in [joined, atomized] {
        folder.write("in.vcf", &vcf);
        folder.run("bcftools norm -m- -o split.vcf in.vcf");
        for name in ["in.vcf", "split.vcf"] {
            assert_same(&folder.imported(name, &list)[..2], &rows(&["1 0 1 1 2"; 2]), &vcf);
        }
    }
}

#[test]
fn a_snp_that_is_listed_in_both_orders_is_one_variant() {
    let lines = "1 5 a A G\n1 5 b G A\n1 5 c A AT\n1 5 d AT A\n1 6 e TC TG\n1 7 f G C\n1 7 g G T\n";
    let folder = Folder::new();
    let list = VariantList::read_tsv(&folder.write("variants.tsv", lines)).unwrap();
    assert_eq!(list.iter().map(|variant| variant.id).collect::<String>(), "acdeg");
}

#[test]
fn palindromic_snps_are_left_out_where_others_are_on_both_strands() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v A T", "2 20 v A T"]));
    let records = ["1 1 A T GT 0/0 0/1 1/1", "2 20 A T GT 0/0 0/1 1/1"];
    folder.write("in.vcf", vcf_with_snps(&records, |at| if at == 3 { "T G" } else { "A C" }));
    let (dosages, checks) = outcome(&folder, &["in.vcf"], &list);
    assert_eq!([dosages[0].clone(), dosages[11].clone()][..], rows(&["0 1 2", ". . ."]));
    assert_eq!(checks, "strand");
}

#[test]
fn a_fam_with_a_line_too_many_is_refused() {
    let (folder, cohort) = (Folder::new(), Cohort::new(202, 300));
    folder.write("in.vcf", &cohort.vcf);
    folder.plink2("--vcf in.vcf --make-bed --out in");
    let fam = String::from_utf8(folder.read("in.fam")).unwrap();
    let open = |fam: String| {
        folder.write("in.fam", fam);
        GenotypeFile::open(&folder.path("in.bed")).map(drop)
    };
    for header in ["FID IID PAT MAT SEX PHENO", "V1 V2 V3 V4 V5 V6", "0 1 2 3 4 5", "FID IID"] {
        assert_says(open(format!("{header}\n{fam}")).unwrap_err(), &["in.fam", "a header"]);
    }
    assert_says(open(format!("0 new 0 0 1 -9\n{fam}")).unwrap_err(), &["in.fam", "was added"]);
    for sex in ["0", "NA", "F", "2.0", "Frau"] {
        open((0..202).map(|k| format!("0 p{k} 0 0 {sex} -9\n")).collect()).unwrap();
    }
}

#[test]
fn a_sample_file_is_compared_with_a_bgen_that_has_its_first_column() {
    let folder = Folder::new();
    folder.write("in.vcf", small_vcf("x_a y_b z_c", &["1 1 A C GT 0/0 0/1 1/1"]));
    folder.plink2("--vcf in.vcf --id-delim --export bgen-1.2 id-paste=fid --out in");
    let open = |people: &str| {
        folder.write("in.sample", format!("ID_1 ID_2\n0 0\n{people}"));
        GenotypeFile::open(&folder.path("in.bgen")).map(drop)
    };
    assert_says(open("y b\nx a\nz c\n").unwrap_err(), &["another order"]);
    open("x a\ny b\nz c\n").unwrap();
    // Families that merely have the same names as the BGEN's samples are no contradiction.
    open("y a\ny b\nx c\n").unwrap();
}

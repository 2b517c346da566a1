//! Tests that records which share a position supply the right variants of the list.

use cofit_genotypes::VariantList;

use crate::alleles::outcome;
use crate::support::*;

const PEOPLE: &str = "a b c d";
const RARE: &str = "GT 0/1 0/0 0/0 0/0";
const MAJOR: &str = "GT 0/1 1/1 1/1 1/1";

/// Writes a VCF of these records, and of `snps` SNPs on chromosome 2. ALT is the major allele of the
/// first `major` of those.
fn write(folder: &Folder, name: &str, records: &[&str], snps: u32, major: u32) {
    let snps =
        (1..=snps).map(|at| format!("2 {at} A C {}", if at <= major { MAJOR } else { RARE }));
    let lines = Vec::from_iter(records.iter().map(|&line| line.to_owned()).chain(snps));
    let vcf = small_vcf(PEOPLE, &Vec::from_iter(lines.iter().map(String::as_str)));
    folder.write(&format!("{name}.vcf"), vcf);
}

/// A list of these variants and of those SNPs. The last `mistakes` of them have REF last.
fn list_with(lines: &[&str], snps: u32, mistakes: u32) -> VariantList {
    let alleles = |at| if at + mistakes > snps { "C A" } else { "A C" };
    let snps = Vec::from_iter((1..=snps).map(|at| format!("2 {at} v {}", alleles(at))));
    list_of(&Vec::from_iter(lines.iter().copied().chain(snps.iter().map(String::as_str))))
}

/// Makes a BED of a VCF, with these options, and converts it to each other format.
fn convert(folder: &Folder, name: &str, options: &str) {
    folder.plink2(&format!("--vcf {name}.vcf --make-pgen --out stated"));
    folder.plink2(&format!("--pfile stated {options} --make-bed --out {name}"));
    for export in ["--make-pgen --export bgen-1.2", "--export vcf bgz", "--export bcf"] {
        folder.plink2(&format!("--bfile {name} {export} id-paste=iid --out {name}"));
    }
}

const FORMATS: [&str; 5] = ["bed", "pgen", "vcf.gz", "bcf", "bgen"];
const MAJOR_FIRST: &str = "--maj-ref force";
const PAIR: [&str; 2] = ["1 2 v A AT", "1 2 v AT A"];

/// Checks the first rows and the warnings of an import.
#[track_caller]
fn check(folder: &Folder, files: &[&str], list: &VariantList, expected: &[&str], warnings: &str) {
    let (dosages, checks) = outcome(folder, files, list);
    assert_same(&dosages[..expected.len()], &rows(expected), &files.join(" "));
    assert_eq!(checks, warnings, "{files:?}");
}

const ABSENT: &str = ". . . .";

#[test]
fn a_converted_bed_with_the_major_allele_first_does_not_exchange_mirrored_indels() {
    let (folder, list) = (Folder::new(), list_with(&PAIR, 1000, 0));
    let insertion = format!("1 2 A AT {MAJOR}");
    for major in [15, 1] {
        write(&folder, "in", &[&insertion], 1000, major);
        write(&folder, "snps", &[], 1000, major);
        write(&folder, "indels", &[&insertion], 0, 0);
        for name in ["in", "snps", "indels"] {
            convert(&folder, name, MAJOR_FIRST);
        }
        for format in FORMATS {
            let [whole, snps, indels] = ["in", "snps", "indels"].map(|it| format!("{it}.{format}"));
            check(&folder, &[&whole], &list, &[ABSENT; 2], "mirrored indels");
            check(&folder, &[&snps, &indels], &list, &[ABSENT; 2], "mirrored indels");
        }
    }
}

#[test]
fn a_chromosome_whose_snps_all_agree_is_judged_with_the_other_files_of_its_people() {
    let folder = Folder::new();
    let listed = Vec::from_iter((3..9).map(|at| format!("1 {at} v A C")));
    let listed = Vec::from_iter(PAIR.into_iter().chain(listed.iter().map(String::as_str)));
    let snps = (3..9).map(|at| format!("1 {at} A C {RARE}"));
    let records = Vec::from_iter([format!("1 2 A AT {MAJOR}")].into_iter().chain(snps));
    write(&folder, "one", &Vec::from_iter(records.iter().map(String::as_str)), 0, 0);
    write(&folder, "two", &[], 100, 30);
    for name in ["one", "two"] {
        convert(&folder, name, MAJOR_FIRST);
    }
    let list = list_with(&listed, 100, 0);
    check(&folder, &["one.pgen", "two.pgen"], &list, &[ABSENT; 2], "mirrored indels");
}

#[test]
fn an_indel_whose_ref_the_genome_leaves_provisional_is_not_taken_for_its_mirror() {
    let (folder, list) = (Folder::new(), list_with(&PAIR, 100, 0));
    write(&folder, "in", &[&format!("1 2 A AT {MAJOR}")], 100, 30);
    convert(&folder, "in", MAJOR_FIRST);
    folder.write("genome.fa", format!(">1\nCATTTG\n>2\n{}\n", "A".repeat(100)));
    for export in ["vcf bgz", "bcf"] {
        let options = "--bfile in --fa genome.fa --ref-from-fa --make-pgen";
        folder.plink2(&format!("{options} --export {export} id-paste=iid --out out"));
    }
    for name in ["out.pgen", "out.vcf.gz", "out.bcf"] {
        check(&folder, &[name], &list, &[ABSENT; 2], "mirrored indels");
    }
    // The remedy takes REF from the site's own VCF.
    folder.plink2("--bfile in --set-all-var-ids @:# --make-bed --out named");
    folder.run("bcftools query -f '%CHROM:%POS %REF\\n' in.vcf > ref.txt");
    folder
        .plink2("--bfile named --ref-allele force ref.txt 2 1 --make-pgen --export vcf --out out");
    for name in ["out.pgen", "out.vcf"] {
        check(&folder, &[name], &list, &["1 2 2 2", ABSENT], "");
    }
}

#[test]
fn a_converted_bed_with_ref_first_keeps_its_mirrored_indels() {
    let folder = Folder::new();
    let records = [format!("1 2 A AT {MAJOR}"), format!("1 2 AT A {RARE}")];
    // Nothing goes against the list, or the frequencies show that the list is at fault.
    for (major, mistakes) in [(0, 0), (100, 3)] {
        write(&folder, "in", &[&records[0], &records[1]], 1000, major);
        convert(&folder, "in", "");
        for format in FORMATS {
            let (name, list) = (format!("in.{format}"), list_with(&PAIR, 1000, mistakes));
            check(&folder, &[&name], &list, &["1 2 2 2", "1 0 0 0"], "");
        }
    }
}

/// A record at the position of [`PAIR`] whose ALT nobody has.
const NO_ALT: &str = "1 2 A . GT 0/0 0/0 0/0 0/0";

#[test]
fn a_record_without_alt_does_not_fill_a_variant_that_was_left_out() {
    let folder = Folder::new();
    let [insertion, deletion] = [format!("1 2 A AT {MAJOR}"), format!("1 2 AT A {RARE}")];
    let (turned, flipped) = (format!("1 2 A AT {RARE}"), format!("1 2 T C {RARE}"));
    for (listed, records, major, warnings) in [
        (&PAIR[..], &[&insertion[..]][..], 30, "mirrored indels"),
        (&PAIR[..1], &[&turned, &deletion], 30, "mirrored indels"),
        (&PAIR[..1], &[&insertion], 1, "allele order"),
        (&["1 2 v A G"], &[&flipped], 0, "strand"),
    ] {
        let list = list_with(listed, 100, 0);
        write(&folder, "both", &[records, &[NO_ALT]].concat(), 100, major);
        write(&folder, "one", records, 100, major);
        write(&folder, "other", &[NO_ALT], 100, major);
        for name in ["both", "one", "other"] {
            convert(&folder, name, MAJOR_FIRST);
        }
        for files in [&["both.bed"][..], &["both.vcf.gz"], &["other.bed", "one.bed"]] {
            check(&folder, files, &list, &[ABSENT], warnings);
        }
    }
}

#[test]
fn a_record_without_alt_supplies_an_indel_beside_its_mirror_and_in_another_batch() {
    let folder = Folder::new();
    write(&folder, "in", &[&format!("1 2 AT A {RARE}"), NO_ALT], 100, 30);
    check(&folder, &["in.vcf"], &list_with(&PAIR[..1], 100, 0), &["0 0 0 0"], "");
    let list = list_with(&PAIR, 100, 0);
    check(&folder, &["in.vcf"], &list, &["0 0 0 0", "1 0 0 0"], "");
    convert(&folder, "in", MAJOR_FIRST);
    let vcf = String::from_utf8(folder.read("in.vcf")).unwrap();
    folder.write("batch.vcf", vcf.replace("a\tb\tc\td", "e\tf\tg\th"));
    check(
        &folder,
        &["in.bed", "batch.vcf"],
        &list,
        &[". . . . 0 0 0 0"],
        "mirrored indels, people",
    );
}

/// The people are A/T, T/T, A/A and A/A, or have G for the last A.
const THIRD: &str = "1 2 A T GT 0/1 1/1 0/0 0/0";
const OWN: &str = "1 2 A G GT 0/0 0/0 0/0 0/1";

#[test]
fn a_third_allele_is_subtracted_beside_a_record_without_alt() {
    let folder = Folder::new();
    for records in [[NO_ALT, THIRD], [THIRD, NO_ALT]] {
        write(&folder, "in", &records, 100, 30);
        convert(&folder, "in", "");
        for name in ["in.vcf", "in.bed", "in.pgen", "in.bcf", "in.bgen"] {
            let list = list_with(&["1 2 v G A", "1 2 v C A"], 100, 100);
            check(&folder, &[name], &list, &["1 0 2 2"; 2], "");
            let list = list_with(&["1 2 v A G", "1 2 v A T"], 100, 0);
            check(&folder, &[name], &list, &["0 0 0 0", "1 2 0 0"], "");
        }
    }
    for third in [THIRD, &THIRD.replace(" T ", " ATT ")] {
        write(&folder, "in", &[NO_ALT, third], 100, 30);
        check(&folder, &["in.vcf"], &list_with(&["1 2 v AT A"], 100, 100), &["1 0 2 2"], "");
    }
}

#[test]
fn a_third_allele_is_subtracted_from_elsewhere_in_an_unsorted_file() {
    let folder = Folder::new();
    for (listed, own, expected) in [
        ("1 2 v G A", OWN, "1 0 2 1"),
        ("1 2 v G A", NO_ALT, "1 0 2 2"),
        ("1 2 v AT A", "1 2 A AT GT 0/1 0/0 0/0 0/1", "0 0 2 1"),
    ] {
        write(&folder, "unsorted", &[own, &format!("1 9 A C {RARE}"), THIRD], 100, 30);
        check(&folder, &["unsorted.vcf"], &list_with(&[listed], 100, 100), &[expected], "");
    }
}

#[test]
fn a_third_allele_is_subtracted_once_and_only_from_ref_in_its_own_people() {
    let folder = Folder::new();
    write(&folder, "own", &[OWN], 100, 30);
    write(&folder, "both", &[OWN, THIRD], 100, 30);
    write(&folder, "third", &[THIRD], 100, 30);
    convert(&folder, "both", MAJOR_FIRST);
    let list = list_with(&["1 2 v G A"], 100, 100);
    for files in [["both.vcf", "third.vcf"], ["both.vcf", "both.bed"]] {
        check(&folder, &files, &list, &["1 0 2 1"], "");
    }
    let vcf = String::from_utf8(folder.read("both.vcf")).unwrap();
    folder.write("batch.vcf", vcf.replace("a\tb\tc\td", "e\tf\tg\th"));
    check(&folder, &["own.vcf", "batch.vcf"], &list, &["2 2 2 1 1 0 2 1"], "");
    let list = list_with(&["1 2 v A G", "1 2 v A T"], 100, 0);
    check(&folder, &["own.vcf", "third.vcf"], &list, &["0 0 0 1", "1 2 0 0"], "");
}

#[test]
fn a_record_in_another_file_changes_no_sound_variant() {
    let folder = Folder::new();
    // An array has a probe for the two alleles that people have.
    write(&folder, "own", &["1 2 A G GT 0/1 1/1 1/1 1/1"], 100, 30);
    write(&folder, "array", &[&format!("1 2 G T {RARE}")], 100, 30);
    check(&folder, &["own.vcf", "array.vcf"], &list_with(&["1 2 v A G"], 100, 0), &["1 2 2 2"], "");
    // The second file has no listed variant on X.
    write(&folder, "own", &[&format!("X 5000000 A AT {RARE}")], 100, 30);
    write(&folder, "rare", &["X 5000000 A ATT GT 0/0 0/0 0/0 0/0"], 100, 30);
    let list = list_with(&["X 5000000 v A AT"], 100, 0);
    let [alone, both] =
        [&["own.vcf"][..], &["own.vcf", "rare.vcf"]].map(|it| outcome(&folder, it, &list).0);
    assert_same(&both, &alone, "a neighbour on X");
}

#[test]
fn a_third_allele_that_only_some_people_have_a_record_of_gives_no_wrong_dosage() {
    let folder = Folder::new();
    write(&folder, "own", &[OWN], 100, 30);
    write(&folder, "both", &[OWN, THIRD], 100, 30);
    folder.run("bcftools view -s a,d -o some.vcf both.vcf");
    let (dosages, _) =
        outcome(&folder, &["own.vcf", "some.vcf"], &list_with(&["1 2 v G A"], 100, 100));
    assert_same(&dosages[..1], &rows(&[ABSENT]), "a subset");
}

#[test]
fn one_reversed_snp_costs_a_file_of_rare_variants_no_mirrored_indels() {
    let folder = Folder::new();
    write(&folder, "in", &[&format!("1 2 A AT {MAJOR}"), &format!("1 2 AT A {RARE}")], 5000, 12);
    convert(&folder, "in", "");
    check(&folder, &["in.bgen"], &list_with(&PAIR, 5000, 1), &["1 2 2 2", "1 0 0 0"], "");
}

#[test]
fn a_record_without_alt_does_not_fill_an_indel_whose_record_is_coded() {
    let folder = Folder::new();
    write(&folder, "in", &[NO_ALT, &format!("1 2 D I {RARE}")], 100, 30);
    let (dosages, _) = outcome(&folder, &["in.vcf"], &list_with(&PAIR[..1], 100, 0));
    assert_same(&dosages[..1], &rows(&[ABSENT]), "a coded indel");
}

#[test]
fn a_doubtful_record_of_a_few_people_does_not_withdraw_a_record_without_alt() {
    let folder = Folder::new();
    write(&folder, "all", &[NO_ALT], 100, 30);
    write(&folder, "again", &["1 2 T C GT 0/0 0/0 0/0 0/0"], 100, 30);
    folder.run("bcftools view -s a -o few.vcf again.vcf");
    let (dosages, _) =
        outcome(&folder, &["all.vcf", "few.vcf"], &list_with(&["1 2 v A G"], 100, 0));
    assert_same(&dosages[..1], &rows(&["0 0 0 0"]), "a replicate");
}

#[test]
fn insertions_that_the_genome_corrected_do_not_end_the_doubt_about_the_others() {
    let folder = Folder::new();
    let others = (10..22).map(|at| format!("1 {at} G GC {}", if at < 16 { MAJOR } else { RARE }));
    let records = Vec::from_iter([format!("1 2 A AT {MAJOR}")].into_iter().chain(others));
    write(&folder, "in", &Vec::from_iter(records.iter().map(String::as_str)), 100, 30);
    convert(&folder, "in", MAJOR_FIRST);
    folder.write("genome.fa", format!(">1\nCATTT{}\n>2\n{}\n", "G".repeat(30), "A".repeat(100)));
    folder.plink2("--bfile in --fa genome.fa --ref-from-fa --make-pgen --out out");
    let others = Vec::from_iter((10..22).map(|at| format!("1 {at} v G GC")));
    let listed = Vec::from_iter(PAIR.into_iter().chain(others.iter().map(String::as_str)));
    folder.plink2("--pfile out --export vcf id-paste=iid --out out");
    for name in ["out.pgen", "out.vcf"] {
        check(&folder, &[name], &list_with(&listed, 100, 0), &[ABSENT; 2], "mirrored indels");
    }
}

#[test]
fn provisional_indels_that_show_ref_first_keep_their_mirrors() {
    let folder = Folder::new();
    let others = (10..22).map(|at| format!("1 {at} GG G {}", if at < 16 { MAJOR } else { RARE }));
    let records = Vec::from_iter([format!("1 2 A AT {MAJOR}")].into_iter().chain(others));
    write(&folder, "in", &Vec::from_iter(records.iter().map(String::as_str)), 100, 30);
    convert(&folder, "in", "");
    folder.write("genome.fa", format!(">1\nCATTT{}\n>2\n{}\n", "G".repeat(30), "A".repeat(100)));
    folder.plink2("--bfile in --fa genome.fa --ref-from-fa --make-pgen --out out");
    let others = Vec::from_iter((10..22).map(|at| format!("1 {at} v GG G")));
    let listed = Vec::from_iter(PAIR.into_iter().chain(others.iter().map(String::as_str)));
    check(&folder, &["out.pgen"], &list_with(&listed, 100, 0), &["1 2 2 2", ABSENT], "");
}

/// Imports a VCF that states REF, but for the `provisional` indel. Returns the insertion's dosages.
fn beside_a_provisional_indel(provisional: &str) -> Row {
    let folder = Folder::new();
    let others = Vec::from_iter(
        (10..22).map(|at| format!("1 {at} G GC {}", if at < 16 { MAJOR } else { RARE })),
    );
    let pairs = [format!("1 2 A AT {RARE}"), format!("1 5 A AT {RARE}")];
    write(&folder, "in", &Vec::from_iter(pairs.iter().chain(&others).map(String::as_str)), 100, 30);
    folder.run(&format!(
        r"sed -i -e '2i ##INFO=<ID=PR,Number=0,Type=Flag>' -e '/^1\t{provisional}\t/s/[^\t]*\tGT/PR\tGT/' in.vcf"
    ));
    let others = Vec::from_iter((10..22).map(|at| format!("1 {at} v G GC")));
    let pairs = PAIR.into_iter().chain(["1 5 v A AT", "1 5 v AT A"]);
    let listed = Vec::from_iter(pairs.chain(others.iter().map(String::as_str)));
    outcome(&folder, &["in.vcf"], &list_with(&listed, 100, 0)).0.remove(0)
}

#[test]
fn a_provisional_indel_without_a_mirror_costs_no_pair() {
    assert_eq!(beside_a_provisional_indel("20"), rows(&["1 0 0 0"])[0]);
}

#[test]
#[should_panic(expected = "a pair of stated REF was left out")]
fn a_provisional_indel_with_a_mirror_costs_no_other_pair() {
    assert!(beside_a_provisional_indel("5")[0].is_some(), "a pair of stated REF was left out");
}

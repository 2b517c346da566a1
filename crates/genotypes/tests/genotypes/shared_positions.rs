//! Tests that records which share a position supply the right variants of the list.

use cofit_genotypes::VariantList;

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

/// A list of these variants and of those SNPs.
fn list_with(lines: &[&str], snps: u32) -> VariantList {
    let snps = Vec::from_iter((1..=snps).map(|at| format!("2 {at} v A C")));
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

const MIRRORED: &str = "set aside: mirrored indels";

#[test]
fn a_converted_bed_with_the_major_allele_first_does_not_exchange_mirrored_indels() {
    let (folder, list) = (Folder::new(), list_with(&PAIR, 100));
    for major in [30, 0] {
        write(&folder, "in", &[&format!("1 2 A AT {MAJOR}")], 100, major);
        convert(&folder, "in", MAJOR_FIRST);
        for format in FORMATS {
            let truth = rows(&["1 2 2 2", ". . . ."]);
            assert_eq!(folder.verdict(&[&format!("in.{format}")], "", &list, &truth), MIRRORED);
        }
    }
}

#[test]
fn an_indel_whose_ref_the_genome_leaves_provisional_is_not_taken_for_its_mirror() {
    let (folder, list) = (Folder::new(), list_with(&PAIR, 100));
    let verdict = |name| folder.verdict(&[name], "", &list, &rows(&["1 2 2 2", ". . . ."]));
    write(&folder, "in", &[&format!("1 2 A AT {MAJOR}")], 100, 30);
    convert(&folder, "in", MAJOR_FIRST);
    folder.write("genome.fa", format!(">1\nCATTTG\n>2\n{}\n", "A".repeat(100)));
    for export in ["vcf bgz", "bcf"] {
        let options = "--bfile in --fa genome.fa --ref-from-fa --make-pgen";
        folder.plink2(&format!("{options} --export {export} id-paste=iid --out out"));
    }
    folder.plink2("--pfile out --make-bed --out out");
    assert_eq!(["out.pgen", "out.vcf.gz", "out.bcf", "out.bed"].map(verdict), [MIRRORED; 4]);
    // The remedy takes REF from the site's own VCF.
    folder.plink2("--bfile in --set-all-var-ids @:# --make-bed --out named");
    folder.run("bcftools query -f '%CHROM:%POS %REF\\n' in.vcf > ref.txt");
    folder
        .plink2("--bfile named --ref-allele force ref.txt 2 1 --make-pgen --export vcf --out out");
    assert_eq!(["out.pgen", "out.vcf"].map(verdict), ["set aside: unconfirmed indels"; 2]);
    let declared =
        |name| folder.verdict(&[name], "ref = 'first'", &list, &rows(&["1 2 2 2", ". . . ."]));
    assert_eq!(["out.pgen", "out.vcf"].map(declared), ["right"; 2]);
}

#[test]
fn a_declared_ref_keeps_mirrored_indels_and_a_false_one_stops_the_import() {
    let (folder, list) = (Folder::new(), list_with(&PAIR, 100));
    write(&folder, "in", &[&format!("1 2 A AT {MAJOR}"), &format!("1 2 AT A {RARE}")], 100, 30);
    convert(&folder, "in", "");
    for format in FORMATS {
        let verdict = |place| {
            let (name, truth) = (format!("in.{format}"), rows(&["1 2 2 2", "1 0 0 0"]));
            folder.verdict(&[&name], &format!("ref = '{place}'"), &list, &truth)
        };
        let places =
            if matches!(format, "bed" | "bgen") { ["last", "first"] } else { ["first", "last"] };
        assert_eq!(places.map(verdict), ["right", "stopped: ref"], "{format}");
    }
}

#[test]
fn a_provisional_indel_costs_no_other_pair() {
    let folder = Folder::new();
    let records = ["1 2 A AT", "1 2 AT A", "1 5 A AT"].map(|it| format!("{it} {RARE}"));
    write(&folder, "in", &records.each_ref().map(String::as_str), 100, 30);
    folder.run(r"sed -i '/^1\t5\t/s/[^\t]*\tGT/PR\tGT/' in.vcf");
    let list = list_with(&[PAIR, ["1 5 v A AT", "1 5 v AT A"]].concat(), 100);
    let expected = rows(&["1 0 0 0", "1 0 0 0", ". . . .", ". . . ."]);
    assert_same(&folder.imported("in.vcf", &list)[..4], &expected, "stated and provisional");
}

#[test]
fn a_third_allele_is_not_counted_with_ref_wherever_its_record_is() {
    // The people are A/T, T/T, A/A and A/G.
    let (own, third) = ("1 2 A G GT 0/0 0/0 0/0 0/1", "1 2 A T GT 0/1 1/1 0/0 0/0");
    let folder = Folder::new();
    write(&folder, "own", &[own], 100, 30);
    write(&folder, "third", &[third], 100, 30);
    write(&folder, "unsorted", &[own, &format!("1 9 A C {RARE}"), third], 100, 30);
    for files in [&["unsorted.vcf"][..], &["own.vcf", "third.vcf"]] {
        let verdict =
            |listed, truth| folder.verdict(files, "", &list_with(&[listed], 100), &rows(&[truth]));
        assert_eq!(verdict("1 2 v G A", "1 0 2 1"), "set aside: third alleles");
        assert_eq!(verdict("1 2 v A G", "0 0 0 1"), "right");
    }
}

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

/// Returns the verdict on a VCF of these records, whose ten SNPs have the list's REF.
#[track_caller]
fn verdict(listed: &[&str], records: &[&str], declared: &str, truth: &[&str]) -> String {
    let folder = Folder::new();
    folder.write("in.vcf", vcf_with_snps(records, |_| "A C"));
    folder.verdict(&["in.vcf"], declared, &list_with_snps(listed), &rows(truth))
}

#[test]
fn a_record_without_alt_supplies_only_snps_and_only_if_it_stands_alone() {
    let (no_alt, unknown) = ("1 1 A . GT 0/0 0/0 ./.", "ref = 'unknown'");
    assert_eq!(verdict(&["1 1 v A G", "1 1 v A C"], &[no_alt], "", &["0 0 ."; 2]), "right");
    assert_eq!(verdict(&["1 1 v G A"], &[no_alt], unknown, &["2 2 ."]), "right");
    assert_eq!(verdict(&["1 1 v G A"], &[no_alt], "", &["2 2 ."]), "set aside");
    for indel in ["1 1 v AT A", "1 1 v A AT"] {
        assert_eq!(verdict(&[indel], &[no_alt], unknown, &["1 1 1"]), "set aside");
    }
    for other in ["1 1 T C GT 0/1 0/1 0/1", "1 1 G . GT ./. ./. 0/0"] {
        let found = verdict(&["1 1 v A G"], &[no_alt, other], "accept = ['ref']", &["1 1 1"]);
        assert_eq!(found, "set aside: accepted ref");
    }
    assert_eq!(
        verdict(&["1 1 v A G"], &[no_alt, "1 1 A G GT 0/1 0/1 0/1"], "", &["1 1 1"]),
        "right"
    );
}

#[test]
fn a_stated_ref_counts_as_unknown_if_a_snp_contradicts_it() {
    let listed = ["1 1 v A T", "1 2 v A AT", "1 3 v A G"];
    let (own, truth) = (["1 1 A T GT 0/0 0/1 1/1", "1 2 AT A GT 1/1 0/1 0/0"], ["0 1 2"; 3]);
    // The deletion is another variant than the listed insertion.
    assert_eq!(verdict(&listed[..2], &own, "", &["0 1 2", ". . ."]), "right: allele order");
    let own = [own[0], own[1], "1 3 G A GT 1/1 0/1 0/0"];
    for (declared, expected) in [
        ("", "set aside: mirrored indels, undeclared strand"),
        ("strand = 'forward'", "set aside: mirrored indels"),
        ("ref = 'first'", "stopped: ref"),
        ("ref = 'first'; accept = ['ref']", "set aside: accepted ref, allele order"),
    ] {
        assert_eq!(verdict(&listed, &own, declared, &truth), expected, "{declared}");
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
    let truth = rows(&["1 0 2", "1 1 0", "1 . 1", "2 1 0"]);
    for name in ["in.vcf", "in.bcf", "in.pgen"] {
        assert_eq!(folder.verdict(&[name], "", &list, &truth), "set aside: multiallelic records");
    }
    assert_eq!(folder.verdict(&["split.vcf"], "", &list, &truth), "set aside: third alleles");
}

#[test]
fn symbolic_alleles_of_different_lengths_are_different_variants() {
    let folder = Folder::new();
    let info = "##INFO=<ID=END,Number=1,Type=Integer,Description=\"\">\n\
                ##INFO=<ID=SVLEN,Number=.,Type=Integer,Description=\"\">\n#CHROM";
    let records = [("SVLEN=-1000", "0/1"), ("END=30001", "1/1")]
        .map(|(info, call)| format!("1\t1\t.\tC\t<DEL>\t.\t.\t{info}\tGT\t{call}\n"));
    folder.write("in.vcf", vcf_header(["a"]).replace("#CHROM", info) + &records.concat());
    folder.run("bcftools view -Ob -o in.bcf in.vcf");
    folder.plink2("--vcf in.vcf --make-pgen --out in");
    let list = list_of(&["1 1 v C <DEL:SVLEN=30000>", "1 1 v C <DEL:SVLEN=1000>", "1 1 v C <DEL>"]);
    for name in ["in.vcf", "in.bcf", "in.pgen"] {
        assert_same(&folder.imported(name, &list), &rows(&["2", "1", "."]), name);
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
fn snps_on_the_other_strand_stop_the_import_and_are_never_complemented() {
    let (folder, list) = (Folder::new(), list_with_snps(&["1 1 v A T"]));
    for flipped in [1, 10] {
        let alleles = |at| if at <= flipped { "T G" } else { "A C" };
        folder.write("in.vcf", vcf_with_snps(&["1 1 A T GT 1/1 0/1 0/0"], alleles));
        assert_eq!(folder.verdict(&["in.vcf"], "", &list, &[]), "stopped: ref");
        if flipped == 1 {
            let waived = "accept = ['ref']; strand = 'forward'";
            let found = folder.verdict(&["in.vcf"], waived, &list, &rows(&["0 1 2"; 11]));
            assert_eq!(found, "set aside: accepted ref");
        }
    }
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
fn a_sample_file_gives_its_iids_however_its_header_is_quoted() {
    let folder = Folder::new();
    folder.write("in.vcf", small_vcf("1_2 2_3 3_1", &["1 1 A C GT 0/0 0/1 1/1"]));
    folder.plink2("--vcf in.vcf --id-delim --export bgen-1.2 --out in");
    let ids = |header: &str| {
        folder.write("in.sample", format!("{header}\n0 0\n1 2\n2 3\n3 1\n"));
        GenotypeFile::open(&folder.path("in.bgen")).map(|file| file.sample_ids().to_vec())
    };
    for header in ["ID_1 ID_2", r#""ID_1" "ID_2""#, "fid iid"] {
        assert_eq!(ids(header).unwrap(), ["2", "3", "1"], "{header}");
    }
    assert_says(ids("family person").unwrap_err(), &["either may hold the IIDs"]);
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

#[test]
fn a_sample_file_cannot_rename_some_of_a_bgens_people() {
    let folder = Folder::new();
    for prefix in ["p", "10"] {
        let named = |numbers: [i32; 6]| {
            numbers.map(|it| if it < 0 { it.to_string() } else { format!("{prefix}{it}") })
        };
        let record = format!("1 1 A C GT{}", " 0/1".repeat(6));
        folder.write("in.vcf", small_vcf(&named([1, 2, 3, 4, 5, 6]).join(" "), &[&record]));
        folder.plink2("--vcf in.vcf --export bgen-1.2 id-paste=iid --out in");
        let open = |numbers| {
            let lines = named(numbers).map(|id| format!("{id} {id}\n")).concat();
            folder.write("in.sample", format!("ID_1 ID_2\n0 0\n{lines}"));
            GenotypeFile::open(&folder.path("in.bgen")).map(drop)
        };
        assert_says(open([1, 2, 3, 4, 7, 8]).unwrap_err(), &["2 of its", "sample 5", "in.sample"]);
        open([1, -1, 3, 4, -2, 6]).unwrap();
        open([11, 12, 13, 14, 15, 16]).unwrap();
    }
}

#[test]
fn a_declared_ref_means_the_same_in_a_compressed_bim() {
    let folder = Folder::new();
    folder.write("in.vcf", small_vcf("a b", &["1 1 A C GT 0/0 0/1", "1 5 AT A GT 1/1 0/1"]));
    folder.plink2("--vcf in.vcf --make-bed --out in");
    folder.run("gzip in.bim");
    let (list, truth) = (folder.list("in.vcf"), rows(&["0 1", "2 1"]));
    assert_eq!(folder.verdict(&["in.bed"], "ref = 'last'", &list, &truth), "right");
}

#[test]
fn a_ref_that_bcftools_forced_shows_no_strand() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A G", "1 2 v A T"]));
    folder.write("genome.fa", ">1\nAAAA\n");
    folder.write("in.vcf", small_vcf("a", &["1 1 T C GT 0/0", "1 2 T A GT 0/0"]));
    folder.run(
        "bcftools +fixref in.vcf -- -f genome.fa -m flip | bcftools norm -c s -f genome.fa >both.vcf
         grep -v normCommand both.vcf >fixref.vcf
         grep -v pluginCommand both.vcf | bcftools view -Ob -o norm.bcf",
    );
    folder.plink2("--vcf both.vcf --make-pgen --out both");
    for name in ["fixref.vcf", "norm.bcf", "both.pgen"] {
        let found = folder.verdict(&[name], "", &list, &rows(&["0", "0"]));
        assert_eq!(found, "set aside: undeclared strand");
    }
}

#[test]
fn a_ref_that_plink_may_have_forced_shows_no_strand() {
    let (folder, list) = (Folder::new(), list_of(&["1 1 v A G", "1 2 v A T"]));
    folder.write("genome.fa", ">1\nAAAA\n");
    let verdict = |name, declared| folder.verdict(&[name], declared, &list, &rows(&["0", "0"]));
    for (alleles, declared, expected) in
        [("T A", "", "set aside: undeclared strand"), ("A T", "strand = 'forward'", "right")]
    {
        folder
            .write("in.vcf", small_vcf("a", &["1 1 A G GT 0/0", &format!("1 2 {alleles} GT 0/0")]));
        folder.plink2("--vcf in.vcf --make-bed --out array");
        folder.plink2("--bfile array --fa genome.fa --ref-from-fa --make-pgen --out forced");
        folder.plink2("--pfile forced --export vcf --out forced");
        folder.run("bcftools +fill-tags forced.vcf -Ob -o forced.bcf -- -t all,TYPE,END");
        for name in ["forced.pgen", "forced.vcf", "forced.bcf"] {
            assert_eq!(verdict(name, declared), expected, "{name}");
        }
    }
    let array = cofit_genotypes::HaplotypeFile::open(&folder.path("forced.vcf")).unwrap();
    array
        .for_each(|it| {
            assert!(!it.states_ref);
            Ok::<_, cofit_genotypes::InputError>(())
        })
        .unwrap();
    let of_caller = "##INFO=<ID=MQ,Number=1,Type=Float,Description=\"\">\n#CHROM";
    let records = ["1 1 A G GT:DS 0/0:0", "1 2 A T GT:DS 0/0:0", "1 3 A G GT:DS 0/0:0.25"];
    folder.write("imputed.vcf", small_vcf("a", &records));
    folder.write("called.vcf", small_vcf("a", &records).replace("#CHROM", of_caller));
    folder.plink2("--vcf imputed.vcf dosage=DS --make-pgen --out imputed");
    folder.plink2("--vcf called.vcf --make-pgen --out called");
    assert_eq!(["imputed.pgen", "called.pgen"].map(|name| verdict(name, "")), ["right"; 2]);
}

/// Writes an imputed file whose second SNP has these alleles, and returns the list and the true dosages.
fn write_imputed(folder: &Folder, alleles: &str) -> (VariantList, Vec<Row>) {
    let info = "##INFO=<ID=R2,Number=1,Type=Float,Description=\"\">\n#CHROM";
    let records = ["1 1 A G", &format!("1 2 {alleles}"), "1 3 A G"]
        .map(|it| format!("{it} GT:DS 0/0:0.0625"));
    folder.write("genome.fa", ">1\nAAAA\n");
    folder.write(
        "in.vcf",
        small_vcf("a", &records.each_ref().map(String::as_str)).replace("#CHROM", info),
    );
    (list_of(&["1 1 v A G", "1 2 v A T"]), rows(&["0.0625"; 2]))
}

#[test]
fn a_ref_that_plink_forced_beside_other_info_shows_no_strand() {
    let folder = Folder::new();
    folder.write("ref.txt", "1:2 A\n");
    for (alleles, declared, expected) in
        [("T A", "", "set aside: undeclared strand"), ("A T", "strand = 'forward'", "right")]
    {
        let (list, truth) = write_imputed(&folder, alleles);
        folder.plink2("--vcf in.vcf dosage=DS --set-all-var-ids @:# --make-pgen --out in");
        folder.plink2("--pfile in --export bgen-1.2 --out in");
        for options in [
            "--vcf in.vcf dosage=DS --fa genome.fa --ref-from-fa force",
            "--pfile in --ref-allele force ref.txt 2 1",
            "--bgen in.bgen ref-unknown --sample in.sample --fa genome.fa --ref-from-fa",
        ] {
            folder.plink2(&format!("{options} --make-pgen --out forced"));
            folder.plink2("--pfile forced --make-pgen --sort-vars --out copied");
            for name in ["forced.pgen", "copied.pgen"] {
                assert_eq!(folder.verdict(&[name], declared, &list, &truth), expected, "{options}");
            }
        }
        folder.plink2("--vcf in.vcf --fa genome.fa --ref-from-fa force --make-pgen --out calls");
        assert_eq!(folder.verdict(&["calls.pgen"], declared, &list, &rows(&["0"; 2])), expected);
    }
}

#[test]
fn one_of_two_mirrored_indels_needs_a_declaration_or_a_telling_frequency() {
    let folder = Folder::new();
    let people = Vec::from_iter((0..20).map(|it| format!("p{it}"))).join(" ");
    folder.write("in.vcf", small_vcf(&people, &[&format!("1 2 AT A GT{}", " 0/1 0/0".repeat(10))]));
    let truth = rows(&["1 0 ".repeat(10).trim_end()]);
    for ([own, mirror], declared, expected) in [
        (["NA", "NA"], "", "set aside: unconfirmed indels"),
        (["NA", "NA"], "ref = 'first'", "right"),
        (["0.15", "0.7"], "", "set aside: unconfirmed indels"),
        (["0.2", "0.1"], "", "right"),
    ] {
        let text = format!(
            "CHROM POS ID REF ALT SHIFT AF\n1 2 d AT A 0 {own}\n1 2 i A AT 1 {mirror}\n1 9 s A C 0 NA\n"
        );
        let list = cofit_genotypes::VariantList::read_tsv(&folder.write("list.tsv", text)).unwrap();
        folder.write("snp.vcf", small_vcf(&people, &[&format!("1 9 A C GT{}", " 0/1".repeat(20))]));
        assert_eq!(folder.verdict(&["in.vcf", "snp.vcf"], declared, &list, &truth), expected);
    }
}

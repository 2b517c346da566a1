//! Tests every order in which a file can have two records of one position, against an anchored list.

use cofit_genotypes::VariantList;

use crate::support::*;

/// Variants at position 2 of the genome `CATTG`, each of which can be read the other way round too.
const ALLELES: [[&str; 2]; 6] =
    [["A", "G"], ["A", "AC"], ["A", "AT"], ["A", "ATT"], ["AT", "A"], ["ATT", "A"]];
/// The copies of the two variants' ALT in six people.
const COPIES: [[usize; 6]; 2] = [[0, 1, 2, 0, 1, 0], [0, 0, 0, 1, 1, 2]];

fn anchored(folder: &Folder, lines: &[&str]) -> VariantList {
    list_of(lines).anchored_to(&folder.write("genome.fa", ">1\nCATTG\n>2\nAAAA\n")).unwrap().0
}

fn record([reference, alternate]: [&str; 2], copies: [usize; 6], is_turned: bool) -> String {
    let calls = copies.map(|it| ["0/0", "0/1", "1/1"][if is_turned { 2 - it } else { it }]);
    let alleles = if is_turned { [alternate, reference] } else { [reference, alternate] };
    format!("1 2 {} GT {}", alleles.join(" "), calls.join(" "))
}

#[test]
fn no_order_of_two_records_gives_either_the_others_copies() {
    let folder = Folder::new();
    let snp = "2 1 A C GT 0/0 0/0 0/0 0/0 0/0 0/1";
    let truth = [COPIES[0].map(|copies| Some(copies as f64)).into()];
    for own in ALLELES {
        let list = anchored(&folder, &[&format!("1 2 v {}", own.join(" ")), "2 1 v A C"]);
        for other in ALLELES.into_iter().filter(|&other| other != own) {
            for [turns_own, turns_other] in
                [[false, false], [false, true], [true, false], [true, true]]
            {
                let records =
                    [record(own, COPIES[0], turns_own), record(other, COPIES[1], turns_other)];
                folder.write("in.vcf", small_vcf("a b c d e f", &[&records[0], &records[1], snp]));
                let fits_one_way = ALLELES[..2].contains(&own);
                let expected = if fits_one_way { "right" } else { "set aside: mirrored indels" };
                assert_eq!(folder.verdict(&["in.vcf"], "ref = 'unknown'", &list, &truth), expected);
                if !turns_own && !turns_other {
                    assert!(folder.verdict(&["in.vcf"], "", &list, &truth).starts_with("right"));
                }
            }
        }
    }
}

#[test]
fn a_position_where_a_record_lacks_the_genomes_allele_is_set_aside() {
    // Both records were split against the major allele G, which so includes A in one and T in the other.
    let (folder, records) =
        (Folder::new(), ["1 2 G A GT 0/1 0/0", "1 2 G T GT 0/0 0/1", "2 1 A C GT 0/0 0/1"]);
    folder.write("in.vcf", small_vcf("a b", &records));
    let list = anchored(&folder, &["1 2 v A G", "2 1 v A C"]);
    assert_eq!(folder.verdict(&["in.vcf"], "", &list, &rows(&["1 1"])), "set aside: third alleles");
}

#[test]
fn a_major_insertion_that_the_list_also_has_first_is_not_counted_with_a_snp() {
    let (folder, records) =
        (Folder::new(), ["1 2 AC A GT 0/1 0/1", "1 2 A G GT 0/0 0/1", "2 1 A C GT 0/0 0/1"]);
    folder.write("in.vcf", small_vcf("a b", &records));
    folder.plink2("--vcf in.vcf --make-bed --out in");
    let lines = ["1 2 v AC A", "2 1 v A C"];
    let verdict = |list, truth| folder.verdict(&["in.bed"], "", &list, &rows(&[truth]));
    assert_eq!(verdict(list_of(&lines), "1 0"), "set aside: mirrored indels");
    assert_eq!(verdict(anchored(&folder, &lines), "1 1"), "right");
}

#[test]
fn an_insertion_of_unknown_ref_is_not_read_as_the_listed_deletion() {
    let folder = Folder::new();
    folder.write("in.vcf", small_vcf("a b", &["1 2 A AT GT 0/1 0/0", "2 1 A C GT 0/0 0/1"]));
    folder.plink2("--vcf in.vcf --make-bed --out in");
    let verdict = |listed, declared, truth| {
        let list = list_of(&[listed, "2 1 v A C"]);
        folder.verdict(&["in.bed"], declared, &list, &rows(&[truth, "0 1"]))
    };
    assert_eq!(verdict("1 2 v AT A", "", "0 0"), "set aside: mirrored indels");
    assert_eq!(verdict("1 2 v A AT", "ref = 'last'", "1 0"), "right");
    // A site can declare that this is the listed deletion, written the other way round.
    assert_eq!(verdict("1 2 v AT A", "ref = 'listed'", "1 2"), "right");
}

#[test]
fn an_anchored_list_matches_indels_that_are_not_left_aligned() {
    let folder = Folder::new();
    let records = ["1 3 TT T GT 0/1 0/0", "1 4 T TT GT 0/0 1/1", "2 1 A C GT 0/0 0/1"];
    folder.write("in.vcf", small_vcf("a b", &records));
    let list = anchored(&folder, &["1 2 v AT A", "1 2 v A AT", "2 1 v A C"]);
    let verdict = |declared| folder.verdict(&["in.vcf"], declared, &list, &rows(&["1 0", "0 2"]));
    assert_eq!(["", "ref = 'unknown'"].map(verdict), ["right", "set aside: mirrored indels"]);
}

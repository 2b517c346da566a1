//! Tests of sorting, merging and serialising variant lists.

use cofit_core::format::split;
use cofit_genotypes::{Variant, VariantList};
use proptest::prelude::*;

use crate::support::{Folder, list_of};

fn lines(list: &VariantList) -> Vec<String> {
    let line = |v: Variant| {
        format!("{} {} {} {} {}", v.chromosome, v.position, v.id, v.reference, v.alternate)
    };
    list.iter().map(line).collect()
}

#[test]
fn lists_are_in_genome_order_whatever_the_spelling() {
    let list = list_of(&[
        "chrX 5 a A C",
        "10 1 b A C",
        "chr2 9 c A T",
        "2 3 d A C",
        "23 1 e A C",
        "2 9 f A G",
        "2 9 again a t",
    ]);
    let expected = [
        "chr2 3 d A C",
        "chr2 9 c A T",
        "chr2 9 f A G",
        "10 1 b A C",
        "chrX 1 e A C",
        "chrX 5 a A C",
    ];
    assert_eq!(lines(&list), expected);
    assert_eq!(
        list.chromosomes(),
        [("chr2".into(), 0..3), ("10".into(), 3..4), ("chrX".into(), 4..6)]
    );
}

#[test]
fn a_snp_that_one_list_has_in_both_orders_is_one_variant() {
    let union = VariantList::union(&[
        list_of(&["1 1 rs1 A G", "1 1 probe G A"]),
        list_of(&["1 1 rs1 A G"]),
        list_of(&["1 1 rs1 G A"]),
    ]);
    assert_eq!(lines(&union), ["1 1 rs1 A G"]);
}

#[test]
fn a_list_of_both_pseudoautosomal_regions_does_not_rename_the_rest_of_x() {
    let ends = list_of(&["XY 100000 a A C", "XY 155800000 c A C"]);
    let union = VariantList::union(&[ends, list_of(&["X 5000000 b A C"])]);
    assert_eq!(lines(&union), ["XY 100000 a A C", "X 5000000 b A C", "XY 155800000 c A C"]);
}

#[test]
fn a_sites_file_that_shares_no_position_with_its_others_is_listed() {
    let folder = Folder::new();
    let file = |name: &str, person: &str, first: u32| {
        let header = "##fileformat=VCFv4.2\n#CHROM POS ID REF ALT QUAL FILTER INFO FORMAT";
        let calls = " 0/1".repeat(person.split(' ').count());
        let records = (first..first + 50).map(|at| format!("X {at} . A G . . . GT{calls}\n"));
        let text = format!("{header} {person}\n{}", records.collect::<String>());
        let path = folder.path(&format!("{name}.vcf"));
        std::fs::write(&path, text.replace(' ', "\t")).unwrap();
        path
    };
    let [females, males] = [file("females", "f", 5_000_000), file("males", "m", 5_000_000)];
    let listed =
        |third| VariantList::of_files(&[third, females.clone(), males.clone()]).unwrap().len();
    assert_eq!(listed(file("par", "f m of-unknown-sex", 100_000)), 100);
    assert_eq!(listed(file("batch-on-another-build", "other", 100_000)), 50);
}

#[test]
fn a_union_goes_by_the_majority_and_then_by_the_first() {
    let union = VariantList::union(&[
        list_of(&["chr1 1 . C A", "chr1 2 first G T", "chr1 3 deletion AT A"]),
        list_of(&["1 1 rs1 A C", "1 2 second T G", "1 3 insertion A AT", "1 3 deletion AT A"]),
        list_of(&["1 1 . A C", "1 1 other A G", "2 1 alone A C"]),
    ]);
    let expected = [
        "1 1 rs1 A C",
        "1 1 other A G",
        "1 2 first G T",
        "1 3 deletion AT A",
        "1 3 insertion A AT",
        "2 1 alone A C",
    ];
    assert_eq!(lines(&union), expected);
}

#[test]
fn a_union_prefers_a_name_to_an_id_that_repeats_the_position() {
    let unnamed = list_of(&["5 10 5:10 A C", "5 20 chr5_20_A_G A G", "5 30 5:30:A:T A T"]);
    let named = list_of(&["5 10 rs1 A C", "5 20 AX-7 A G", "5 30 . A T"]);
    let union = VariantList::union(&[unnamed.clone(), unnamed, named]);
    assert_eq!(lines(&union), ["5 10 rs1 A C", "5 20 AX-7 A G", "5 30 5:30:A:T A T"]);
}

#[test]
fn a_stated_ref_outranks_provisional_ones_and_keeps_mirrored_indels_apart() {
    let folder = Folder::new();
    let text = "CHROM POS ID REF ALT PROVISIONAL_REF\n1 1 snp C A Y\n1 2 insertion GC G Y\n";
    let path = folder.write("site.tsv", text);
    VariantList::read_tsv(&path).unwrap().write_tsv(&path).unwrap();
    let provisional = VariantList::read_tsv(&path).unwrap();
    let union = VariantList::union(&[
        provisional.clone(),
        provisional,
        list_of(&["1 1 snp A C", "1 2 insertion G GC", "1 3 a A AT", "1 4 u GAT GGT"]),
        list_of(&["1 3 b AT A", "1 5 u A G", "1 6 monomorphic A 0", "0 0 v A C"]),
    ]);
    let expected = ["1 1 snp A C", "1 2 insertion G GC", "1 3 a A AT", "1 3 b AT A", "1 5 u A G"];
    assert_eq!(lines(&union), expected);
}

#[test]
fn a_list_that_other_programs_saved_again_reads_alike() {
    let folder = Folder::new();
    let wide = "\u{feff}CHROM\tPOS\tID\tREF\tALT\r\n1\t9\ta\tA\tG\r\n".encode_utf16();
    for bytes in [
        &b"CHROM\tPOS\tID\tREF\tALT\n7\t1\t9\ta\tA\tG\n"[..],
        b"\tCHROM\tPOS\tID\tREF\tALT\n7\t1\t9\ta\tA\tG\n",
        b"\"X.CHROM\" \"POS\" \"ID\" \"REF\" \"ALT\"\n\"7\" 1 9 \"a\" \"A\" \"G\"\n",
        b"\xef\xbb\xbfchrom\tpos\tid\tref\talt\r1\t9\ta\tA\tG\t\r",
        &wide.flat_map(u16::to_le_bytes).collect::<Vec<_>>(),
    ] {
        let list = VariantList::read_tsv(&folder.write("variants.tsv", bytes)).unwrap();
        assert_eq!(lines(&list), ["1 9 a A G"]);
    }
    let empty = VariantList::read_tsv(&folder.write("variants.tsv", "CHROM POS ID REF ALT\n"));
    assert!(empty.unwrap_err().to_string().contains("variants.tsv: the list has no variants"));
}

#[test]
fn only_a_declaration_makes_a_list_reference_aligned() {
    let folder = Folder::new();
    for (header, expected) in [("", false), ("##reference=GRCh38\n", true)] {
        let path = folder.write("variants.tsv", format!("{header}1 7 a AT GT,A\n"));
        VariantList::read_tsv(&path).unwrap().write_tsv(&path).unwrap();
        let list =
            VariantList::from_bytes(&VariantList::read_tsv(&path).unwrap().to_bytes()).unwrap();
        assert_eq!(list.is_reference_aligned(), expected);
        assert_eq!(lines(&list), ["1 7 a A G", "1 7 a AT A"]);
    }
}

#[test]
fn lists_survive_the_disk_and_the_wire() {
    let (folder, list) =
        (Folder::new(), list_of(&["1 7 a A C", "1 4294967295 b AT A", "X 0 c G <DEL>"]));
    list.write_tsv(&folder.path("variants.tsv")).unwrap();
    assert_eq!(VariantList::read_tsv(&folder.path("variants.tsv")).unwrap(), list);
    assert_eq!(lines(&VariantList::from_bytes(&list.to_bytes()).unwrap()), lines(&list));
    assert_ne!(list_of(&["1 7 a A C"]).digest(), list_of(&["1 7 a C A"]).digest());

    let error =
        VariantList::read_tsv(&folder.write("bad.tsv", "#CHROM POS ID REF ALT\n1 x a A C\n"));
    assert!(error.unwrap_err().to_string().contains("bad.tsv: line 2: POS"));
}

#[test]
fn pseudoautosomal_regions_keep_their_names_and_are_still_part_of_x() {
    let named = ["PAR1 5 a A C", "X 7 b A C", "X 8 c A C", "PAR2 9 d A C"];
    let list = list_of(&[named[3], named[0], named[1], "chrX 8 c A C"]);
    assert_eq!(lines(&list), lines(&list_of(&named)));
    let names: Vec<_> = list.iter().map(|variant| variant.chromosome).collect();
    assert_eq!(names, ["PAR1", "X", "X", "PAR2"]);
    assert_eq!(list.chromosomes(), [("X".into(), 0..4)]);
    assert_eq!(lines(&VariantList::from_bytes(&list.to_bytes()).unwrap()), lines(&list));
    let union = VariantList::union(&[list_of(&["X 5 a A C", "X 7 b A C"]), list.clone()]);
    assert_eq!(lines(&union), lines(&list));
}

#[test]
fn a_list_may_compress_well_but_a_bomb_is_refused() {
    let id = "x".repeat(20 << 20);
    let list = list_of(&[&format!("1 1 {id} A C")]);
    let bytes = list.to_bytes();
    assert_eq!(VariantList::from_bytes(&bytes).unwrap(), list);
    let without_padding =
        zstd::encode_all(&zstd::decode_all(split(&bytes).1).unwrap()[..], 3).unwrap();
    assert!(VariantList::from_bytes(&without_padding).is_err());
}

proptest! {
    #[test]
    fn a_damaged_list_never_panics(index: prop::sample::Index, byte: u8) {
        let list = list_of(&["1 7 a A C", "1 9 b AT A", "X 0 c G T"]);
        let mut plain = zstd::decode_all(split(&list.to_bytes()).1).unwrap();
        *index.get_mut(&mut plain) = byte;
        if let Ok(list) = VariantList::from_bytes(&zstd::encode_all(&plain[..], 1).unwrap()) {
            lines(&VariantList::union(&[list.clone(), list]));
        }
    }
}

#[test]
fn a_union_keeps_another_platform_and_names_another_build() {
    let snps = |positions: std::ops::Range<u32>, alleles: &str| {
        let lines = Vec::from_iter(positions.map(|at| format!("1 {at} . {alleles}")));
        list_of(&Vec::from_iter(lines.iter().map(String::as_str)))
    };
    for (alleles, length, left_out) in [("A G", 1000, vec![]), ("C G", 600, vec![2])] {
        let lists = [snps(1..601, "A G"), snps(1..601, "A G"), snps(586..1001, alleles)];
        let union = VariantList::union_in_detail(&lists);
        assert_eq!(
            (union.list.len(), Vec::from_iter(union.left_out.into_keys())),
            (length, left_out)
        );
    }
}

#[test]
fn an_indel_whose_ref_no_site_states_is_anchored_both_ways() {
    let folder = Folder::new();
    let text = "CHROM POS ID REF ALT PROVISIONAL_REF\n1 3 v C CAT Y\n1 8 w T TA Y\n";
    let unknown = VariantList::read_tsv(&folder.write("site.tsv", text)).unwrap();
    let genome = folder.write("genome.fa", ">1\nGGCATGGTCAGG\n");
    let anchored = |lists: &[_]| {
        lines(&VariantList::union_in_detail(lists).list.anchored_to(&genome).unwrap().0)
    };
    let lists = [unknown, list_of(&["1 3 v CAT C"])];
    assert_eq!(anchored(&lists[..1]), ["1 3 v C CAT", "1 3 v CAT C", "1 8 w T TA"]);
    assert_eq!(anchored(&lists), ["1 3 v CAT C", "1 8 w T TA"]);
}

use super::Mismatch::*;
use super::*;
use crate::{TextLines, TextTable, Variant};

/// Returns a list with 40 A/G SNPs from 1:100 on, named rs100 and so on, and these other variants.
fn list(others: &[&str]) -> VariantList {
    let names = Vec::from_iter((100..140).map(|at| (format!("rs{at}"), format!("1:{at}:A:G"))));
    let snps = names.iter().map(|(id, name)| Variant { id, ..Variant::from_name(name).unwrap() });
    snps.chain(others.iter().map(|it| Variant { id: ".", ..Variant::from_name(it).unwrap() }))
        .collect()
}

/// Returns a line for each of those SNPs.
fn snps(line: impl Fn(u32) -> String) -> String {
    (100..140).map(|at| line(at) + "\n").collect()
}

/// Returns each row's variant, with a minus if its effect allele is REF.
fn outcomes(
    list: &VariantList,
    text: &str,
    frequencies: Option<&[f32]>,
    policy: OnOtherBuild,
) -> Result<Vec<Result<String, Mismatch>>, String> {
    let lines = TextLines::new("table".as_ref(), text.as_bytes());
    let mut table = TextTable::find(lines, VariantColumns::is_header).unwrap().unwrap();
    let (mut columns, mut all) = (VariantColumns::of(&table.header)?, Vec::new());
    let mut matcher = TableMatcher::new(list, frequencies, policy);
    while table.advance().unwrap() {
        let mut row = columns.row(&table).unwrap().unwrap();
        row.frequency = columns.frequency.map_or(f32::NAN, |it| table.cell(it).parse().unwrap());
        all.extend(matcher.add(&row, table.lines.number()));
    }
    columns.check_no_rival(&table.header)?;
    matcher.finish(columns.kind, |outcome, line| all.push((outcome, line)))?;
    all.sort_by_key(|it| it.1);
    let name =
        |it: RowMatch| "-".repeat(it.is_turned.into()) + &list.get(it.variant).positional_id();
    Ok(all.into_iter().map(|it| it.0.map(name)).collect())
}

/// Checks the last row, which must come out alike whether or not rows are held back.
#[track_caller]
fn assert_last(list: &VariantList, text: &str, expected: Result<&str, Mismatch>) {
    for policy in [OnOtherBuild::Refuse, OnOtherBuild::UseIds] {
        let found = outcomes(list, text, None, policy).unwrap().pop().unwrap();
        assert_eq!(found, expected.map(String::from), "{text}");
    }
}

#[test]
fn a_stated_ref_binds_wherever_it_is_stated() {
    let list = list(&["1:200:AT:A"]);
    for (header, snp, deletion, insertion) in [
        ("ID EA OA", "1:100:A:G G A", "1:200:AT:A AT A", "1:200:A:AT AT A"),
        ("ID EA", "rs100 G", "chr1_200_AT_A_b38 AT", "chr1_200_A_AT_b38 AT"),
        ("CHR POS ID EA OA", "1 100 . G A", "1 200 1:200:AT:A at a", "1 200 1:200:A:AT at a"),
        ("ID EA OA", "1:100_A_G G A", "1:200_AT_A AT A", "1:200_A_AT AT A"),
        ("CHR POS REF ALT EA", "1.0 100 A G G", "1 200 AT A AT", "1 200 A AT AT"),
        ("CHR POS REF EA OA", "1 100 A G A", "1 200 AT AT A", "1 200 A AT A"),
        ("CHR POS EA OA ref_allele", "1 100 G A OA", "1 200 AT A EA", "1 200 AT A OA"),
        ("rsid variant_id EA OA", "rs100 . G A", "rs1 1_200_AT_A AT A", "rs1 1_200_A_AT AT A"),
    ] {
        assert_last(&list, &format!("{header}\n{snp}\n{deletion}"), Ok("-1:200:AT:A"));
        assert_last(&list, &format!("{header}\n{snp}\n{insertion}"), Err(Mirror));
    }
    assert_last(&list, "CHR POS REF ALT EA\n1 101 A G G\n1 100 A C A", Err(OtherAlleles));
    assert_last(&list, "CHR POS REF ALT EA\n1 101 A G G\n1 100 A C G", Err(Unclear));
    assert_last(&list, "ID EA OA\nrs101 G A\n1:100:A:C G A", Err(Unclear));
}

#[test]
fn an_indel_follows_the_order_that_its_table_keeps() {
    let (one, both) = (list(&["1:200:AT:A"]), list(&["1:200:A:AT", "1:200:AT:A"]));
    let ordered = format!("CHR POS EA OA\n{}1 200 AT A", snps(|at| format!("1 {at} G A")));
    assert_last(&one, &ordered, Err(Mirror));
    assert_last(&both, &ordered, Ok("1:200:A:AT"));
    let mixed = ordered.replace("5 G A", "5 A G");
    assert_last(&one, &mixed, Ok("-1:200:AT:A"));
    assert_last(&both, &mixed, Err(Mirror));
    let alt_first = format!("ID EA OA\n{}1:200:A:AT A AT", snps(|at| format!("1:{at}:G:A G A")));
    assert_last(&both, &alt_first, Ok("1:200:AT:A"));
}

#[test]
fn a_named_effect_allele_wins_and_a_rival_column_stops_the_read() {
    let list = list(&[]);
    for header in
        ["ID A1 A2 EFFECT_ALLELE", "ID REF ALT RISK_ALLELE", "ID ALLELE0 ALLELE1 Tested.allele"]
    {
        assert_last(&list, &format!("{header}\nrs100 A G A"), Ok("-1:100:A:G"));
        assert_last(&list, &format!("{header}\nrs100 A G G"), Ok("1:100:A:G"));
    }
    let read = |text: &str| outcomes(&list, text, None, OnOtherBuild::Refuse);
    for header in ["ID A1 A2 Up", "ID REF ALT Up"] {
        let error = read(&format!("{header}\nrs100 A G G\nrs101 A G A")).unwrap_err();
        assert!(error.contains("and Up both hold alleles"), "{error}");
    }
    assert!(read("ID REF ALT Copy\nrs100 A G G\nrs101 A G G").is_ok());
    assert!(read("ID EA effect_allele OA\nrs100 A G G").unwrap_err().contains("keep one"));
}

#[test]
fn one_allele_matches_only_one_variant_and_shows_the_strand() {
    let list = list(&["1:200:A:C", "1:200:A:G", "1:300:A:T", "1:400:AT:A"]);
    let table = |rows: &str| format!("CHR POS EA\n1 100 G\n{rows}");
    assert_last(&list, &table("1 200 G"), Ok("1:200:A:G"));
    assert_last(&list, &table("1 200 A"), Err(Ambiguous));
    assert_last(&list, &table("1 400 A"), Err(OtherAlleles));
    assert_last(&list, &table("1 300 T"), Ok("1:300:A:T"));
    assert_last(&list, &table("1 101 C\n1 300 T"), Err(UnknownStrand));
}

#[test]
fn a_palindrome_against_the_stated_order_is_left_out() {
    let list = list(&["1:300:A:T"]);
    assert_last(&list, "CHR POS REF ALT EA\n1 100 A G A\n1 300 A T A", Ok("-1:300:A:T"));
    assert_last(&list, "CHR POS REF ALT EA\n1 100 A G A\n1 300 T A A", Err(UnknownStrand));
}

#[test]
fn with_mixed_strands_a_palindrome_needs_a_frequency_that_seldom_misleads() {
    let names =
        Vec::from_iter((1000..1400).map(|at| format!("1:{at}:A:G")).chain(["2:1:A:T".into()]));
    let list = list(&Vec::from_iter(names.iter().map(String::as_str)));
    let frequencies = vec![0.2; list.len() as usize];
    let last = |misleading: u32, own: f32| {
        let line = |at: u32| {
            let alleles = ["C T", "G A", "G A", "G A", "G A", "G A", "G A"][at as usize % 7];
            format!("1 {at} {alleles} {}\n", if at < 1000 + misleading { 0.8 } else { 0.2 })
        };
        let text = format!(
            "CHR POS EA OA EAF\n{}2 1 T A {own}",
            String::from_iter((1000..1400).map(line))
        );
        outcomes(&list, &text, Some(&frequencies), OnOtherBuild::Refuse).unwrap().pop().unwrap()
    };
    assert_eq!(last(0, 0.2), Ok("2:1:A:T".into()));
    for (misleading, own) in [(0, 0.8), (0, 0.45), (40, 0.2)] {
        assert_eq!(last(misleading, own), Err(UnknownStrand));
    }
}

#[test]
fn positions_that_the_ids_contradict_are_not_used() {
    let list = list(&[]);
    let text =
        format!("ID CHR POS EA OA\n{}rs7 1 105 G A", snps(|at| format!("rs{at} 1 {} G A", at + 3)));
    let found = outcomes(&list, &text, None, OnOtherBuild::UseIds).unwrap();
    assert_eq!((&found[0], &found[40]), (&Ok("1:100:A:G".into()), &Err(OtherBuild)));
    let refusal = outcomes(&list, &text, None, OnOtherBuild::Refuse).unwrap_err();
    assert!(refusal.contains("another genome build"), "{refusal}");
    let one_moved =
        format!("ID CHR POS EA OA\n{}rs100 1 105 G A", snps(|at| format!("rs{at} 1 {at} G A")));
    assert_last(&list, &one_moved, Err(Ambiguous));
}

#[test]
fn the_overlap_is_judged_where_the_scans_are() {
    let names = Vec::from_iter((1..=400).map(|at| format!("2:{}:A:G", 10 * at)));
    let list = list(&Vec::from_iter(names.iter().map(String::as_str)));
    let frequencies =
        Vec::from_iter((0..list.len()).map(|at| if at < 40 { f32::NAN } else { 0.3 }));
    let read = |shift: u32, rows: u32| {
        let second = String::from_iter((1..=rows).map(|at| format!("2 {} G A\n", 10 * at + shift)));
        let text = format!("CHR POS EA OA\n{}{second}", snps(|at| format!("1 {at} G A")));
        outcomes(&list, &text, Some(&frequencies), OnOtherBuild::Refuse)
    };
    assert!(read(0, 2).is_ok());
    assert!(read(3, 300).unwrap_err().contains("another genome build"));
}

#[test]
fn a_table_whose_a1_is_always_ref_is_refused_unless_a_column_is_named() {
    let rows = snps(|at| format!("rs{at} 1 {at} A G"));
    for policy in [OnOtherBuild::Refuse, OnOtherBuild::UseIds] {
        let read = |header| outcomes(&list(&[]), &format!("{header}\n{rows}"), None, policy);
        assert!(read("SNP CHR BP A1 A2").unwrap_err().contains("MungeSumstats"));
        assert_eq!(read("SNP CHR BP EA A2").unwrap()[0], Ok("-1:100:A:G".into()));
    }
}

//! Sequenced files, which lack the variants that none of their people carries.

use cofit_genotypes::{Absent, Declarations, GeneFiles, Import, Store};

use crate::support::{Folder, import, list_of, rows, rows_of_store, small_vcf};

#[test]
fn an_exome_beside_an_imputed_file_is_homozygous_only_in_genes() {
    let folder = Folder::new();
    let lines = Vec::from_iter((1..=12).map(|at| format!("1 {at} . A C")));
    let annotations = "1:10:A:C G lof\n1:11:A:C G synonymous\n1:20:A:C G lof\n";
    let files = GeneFiles {
        annotations: folder.write("annotations.txt", annotations),
        sets: folder.write("sets.txt", "G 1 20 1:10:A:C,1:11:A:C,1:20:A:C\n"),
        masks: folder.write("masks.txt", "M1 lof\n"),
        frequencies: folder.write("frequencies.txt", "1:20:A:C 0\n"),
    };
    let list = list_of(&Vec::from_iter(lines.iter().map(String::as_str)))
        .with_pools(&files, 100)
        .unwrap()
        .0;
    let write = |name: &str, positions: &[u32]| {
        let records = Vec::from_iter(positions.iter().map(|at| format!("1 {at} A C GT 0/1 0/0")));
        folder.write(name, small_vcf("a b", &Vec::from_iter(records.iter().map(String::as_str))))
    };
    let annotations = Some(files.annotations.clone());
    let sequenced =
        Declarations { absent: Some(Absent::Ref), annotations, ..Declarations::default() };
    let declarations = &[Declarations::default(), sequenced.clone(), sequenced];
    // Nobody has a record of the unit at 10, the other annotated variant at 11, or the one at 12.
    for (first, second, outside_genes) in
        [(&[1, 2][..], &[20][..], ". ."), (&[1, 2], &[3, 20], "0 0")]
    {
        let imputed = write("imputed.vcf", &[1, 2, 3, 4, 5, 6, 7, 8, 9]);
        let (paths, store) =
            ([imputed, write("1.vcf", first), write("2.vcf", second)], folder.path("store"));
        Import { declarations, ..import(&paths, &list, &store) }.run().unwrap();
        assert_eq!(
            rows_of_store(&Store::open(&store).unwrap())[9..],
            rows(&["0 0", "0 0", outside_genes, "1 0"])
        );
    }
}

#[test]
fn a_lone_file_that_may_be_an_exome_makes_up_no_calls() {
    let folder = Folder::new();
    let lines = Vec::from_iter((1..=30).map(|at| format!("1 {at} . A C")));
    let list = list_of(&Vec::from_iter(lines.iter().map(String::as_str)));
    let declarations = &[Declarations { absent: Some(Absent::Ref), ..Declarations::default() }];
    let import_first = |count: u32| {
        let records = Vec::from_iter((1..=count).map(|at| format!("1 {at} A C GT 0/1 0/0")));
        let text = small_vcf("a b", &Vec::from_iter(records.iter().map(String::as_str)));
        let (paths, store) = ([folder.write("only.vcf", text)], folder.path("store"));
        Import { declarations, ..import(&paths, &list, &store) }.run().map(drop)
    };
    let error = import_first(9).unwrap_err().to_string();
    assert!(error.contains("only.vcf") && error.contains("anchor --frequencies"), "{error}");
    import_first(10).unwrap();
    assert_eq!(rows_of_store(&Store::open(&folder.path("store")).unwrap())[29..], rows(&["0 0"]));
}

//! A table is read in the one way that fits it and its declarations, or is refused.

use cofit_core::sum::local_sums;
use cofit_core::{Analysis, Family};
use cofit_phenotypes::{
    PhenotypeFiles, PhenotypeTable, TableCopy, has_level, resolve_model, values,
};

/// Reads a phenotype file, beside the `others` with their names.
fn read(phenotypes: impl AsRef<[u8]>, others: &[(&str, &str)]) -> Result<PhenotypeTable, String> {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("phenotypes.txt");
    std::fs::write(&path, phenotypes).unwrap();
    for (name, text) in others {
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    PhenotypeFiles::parse(&path, &[]).map_err(|error| error.to_string())
}

/// Reads a table whose column x has these cells.
fn column(cells: &[&str], others: &[(&str, &str)]) -> PhenotypeTable {
    let lines =
        Vec::from_iter(cells.iter().enumerate().map(|(id, cell)| format!("{id}\t{cell}\n")));
    read(format!("IID\tx\n{}", lines.concat()), others).unwrap()
}

fn samples(table: &PhenotypeTable) -> Vec<String> {
    (0..table.sample_count()).map(|id| id.to_string()).collect()
}

/// Returns what keeps the column x from being scanned as labels, which may be nothing.
fn problem(table: &PhenotypeTable) -> String {
    let analysis =
        Analysis { phenotype: "y".into(), categorical: vec!["x".into()], ..Analysis::default() };
    table.value_problem(&samples(table), &analysis).map(|it| it.to_string()).unwrap_or_default()
}

/// Returns who has `label` in the column x, which must be sound, and the same in a copy of the table.
fn people_with(table: &PhenotypeTable, label: &str) -> Vec<usize> {
    assert_eq!(problem(table), "");
    let flags = |table| {
        Vec::from_iter(
            has_level(table, &samples(table), "x", label).unwrap().iter().map(|&is| is == 1.0),
        )
    };
    let copy = TableCopy::of(table).into_table(None).unwrap();
    assert_eq!(flags(table), flags(&copy));
    (0..).zip(flags(table)).filter(|it| it.1).map(|it| it.0).collect()
}

#[test]
fn a_replacement_that_misses_the_cells_that_it_is_meant_for_is_refused() {
    let with = |cells: &[&str], code| {
        problem(&column(cells, &[("recode.txt", &format!("x {code}=NA\n"))]))
    };
    let (numbers, words) = (["1", "2", "6", "7"], ["Y", "N", "Unknown"]);
    for code in ["6,7", "6;7", "5-8", "6:7", ">5", "(6,7)"] {
        assert!(with(&numbers, code).contains("matches no cell"), "{code}");
    }
    for code in ["'Unknown'", "“Unknown”", "unknown"] {
        assert!(with(&words, code).contains("matches no cell"), "{code}");
    }
    for code in ["-9", "97-99", "<0", "6=NA 7=NA 6,7", "N/A", "Refused", "\"Unknown\""] {
        assert_eq!(with(&numbers, code) + &with(&words, code), "", "{code}");
    }
    assert_eq!(with(&["1", "2", "1-2"], "1-2"), "");
    assert_eq!(with(&numbers, "1/4=0.25 -9"), "");
}

#[test]
fn row_names_beside_an_empty_column_never_shift_the_table() {
    for text in [
        "FID\tIID\tx\ty\n1\t0\t0\t5\t\n2\t1\t1\t6\t\n",
        " FID IID x y\n1 0 0 5 \n2 1 1 6 \n",
        "FID IID y x\n1 0 0  5\n2 1 1  6\n",
        "FID IID x y\n1 0 0 5 \n2 1 1  6\n",
    ] {
        assert!(read(text, &[]).err().unwrap().contains("two ways"), "{text:?}");
    }
    for text in [
        "FID\tIID\ty\tx\n1\t0\t0\t\t5\n2\t1\t1\t\t6\n",
        "\tFID\tIID\tx\ty\n1\t0\t0\t5\t\n2\t1\t1\t6\t\n",
        "FID IID x \n0 0 5 \n1 1 6 \n",
        "FID\tIID\tx\n0 0 5\n1 1 6\n",
        "IID x\n0  5\n1  6\n",
    ] {
        let table = read(text, &[]).unwrap();
        assert_eq!(values(&table, &samples(&table), "x").unwrap(), [5.0, 6.0], "{text:?}");
    }
}

#[test]
fn a_mark_that_may_separate_thousands_stops_its_column() {
    for text in [
        "IID;x;z\n0;2.150;1,5\n1;900;2\n",
        "IID;x\n0;2.150\n1;900\n",
        "IID;x\n0;2,150\n1;900\n2;870\n",
        "IID\tx\n0\t2.150\n1\t900\n2\t870\n",
        "IID;x;z\n0;2,150;1.5\n",
        "IID;x;z\n0;2,150;1,380,245.91\n",
        "IID\tx\tz\n0\t2.150\t1.380,5\n",
        "IID\tx\tz\n0\t2.150\t1.380.245\n",
        "IID\tx\tz\n0\t2.150\t1,5\n",
        "IID,x,z\n0,2.150,\"1,5\"\n",
    ] {
        assert!(problem(&read(text, &[]).unwrap()).contains("thousands"), "{text:?}");
    }
    assert_eq!(
        problem(&column(
            &["2.150", "999", "888", "100"],
            &[("recode.txt", "x 2.150=2.15 999=NA 888=NA\n")]
        )),
        ""
    );
    for text in ["IID;x\n0;2,150\n", "IID;x;z\n0;2.150;0.5\n", "IID,x\n0,2.150\n"] {
        let table = read(text, &[]).unwrap();
        assert!(table.value_problems(&samples(&table)).is_empty(), "{text:?}");
        assert_eq!(values(&table, &samples(&table), "x").unwrap(), [2.15]);
    }
}

#[test]
fn a_rule_meets_its_label_in_windows_1252_or_stops_the_column() {
    let recode = [("recode.txt", "x \"Don’t know\"=unsure\n")];
    let windows = read(b"IID,x\n0,never\n1,Don\x92t know\n", &recode).unwrap();
    assert_eq!(people_with(&windows, "unsure"), [1]);
    let macintosh = read(b"IID,x\n0,never\n1,Don\xd5t know\n", &recode).unwrap();
    assert!(problem(&macintosh).contains("UTF-8"));
}

#[test]
fn spellings_of_one_number_are_labels_only_as_declared() {
    let months = ["2019.1", "2019.10", "2019.2"];
    for cells in [&months[..], &months[1..], &["250.0", "250.00"]] {
        assert!(problem(&column(cells, &[])).contains("two labels or one"), "{cells:?}");
    }
    assert!(
        problem(&column(&months, &[("recode.txt", "x 2019.10=late\n")])).contains("two labels")
    );
    for declaration in [
        ("dictionary.tsv", "NAME TYPE LEVELS\nx categorical 2019.1,2019.2,2019.10\n"),
        ("recode.txt", "x 2019.1=2019.1 2019.10=2019.10\n"),
    ] {
        let table = column(&months, &[declaration]);
        assert_eq!(["2019.1", "2019.10"].map(|it| people_with(&table, it)), [[0], [1]]);
    }
    assert_eq!(people_with(&column(&months[..1], &[]), "2019.10"), [0; 0]);
    let merged = column(&["0.50", "1.00"], &[("recode.txt", "x 0.50=0.5\n")]);
    assert_eq!(["0.5", "0.50"].map(|it| people_with(&merged, it)), [[0], [0]]);
    assert_eq!(people_with(&column(&["1.0", "2.0"], &[]), "2"), [1]);
}

#[test]
fn a_listed_level_means_the_same_in_a_recoding_and_in_a_request() {
    let levels = ("dictionary.tsv", "NAME TYPE LEVELS\nx categorical 2019.1,2019.10,null,0.50\n");
    let table =
        column(&["Oct", "del", "0.50"], &[levels, ("recode.txt", "x Oct=2019.10 del=null\n")]);
    assert_eq!(["2019.10", "null", "0.50"].map(|it| people_with(&table, it)), [[0], [1], [2]]);
    let table = column(&["Jan", "Oct"], &[("recode.txt", "x Jan=2019.1 Oct=2019.10\n")]);
    assert_eq!(["2019.1", "2019.10"].map(|it| people_with(&table, it)), [[0], [1]]);
}

#[test]
fn a_declared_label_is_not_missing() {
    for declaration in [
        ("dictionary.tsv", "NAME TYPE LEVELS\nx categorical null,1\n"),
        ("recode.txt", "x null=null\n"),
    ] {
        assert_eq!(people_with(&column(&["1", "null", "NA"], &[declaration]), "null"), [1]);
    }
    let dictionary = ("dictionary.tsv", "NAME TYPE LEVELS\nx categorical NA,NAM,EU\n");
    for declaration in [dictionary, ("recode.txt", "x NA=NA\n")] {
        assert!(problem(&column(&["EU", "NA"], &[declaration])).contains("NA=NAM"));
    }
    let renamed = column(&["EU", "NA"], &[dictionary, ("recode.txt", "x NA=NAM\n")]);
    assert_eq!(people_with(&renamed, "NAM"), [1]);
}

#[test]
fn a_dictionary_may_come_from_a_spreadsheet_and_name_any_column() {
    for text in ["NAME,TYPE,MAX\nNA,quantitative,1.5\n", "NAME;TYPE;MAX\nNA;quantitative;1,5\n"] {
        let table = read("IID NA\n0 1.4\n1 1.6\n", &[("dictionary.tsv", text)]).unwrap();
        let [problem] = &table.value_problems(&samples(&table))[..] else { panic!("{text}") };
        assert!(problem.for_operator().contains("`1.6`"));
    }
}

#[test]
fn minus_nine_needs_a_declaration_where_nothing_else_is_missing() {
    let cells = ["-12", "-10", "-9", "-6", "4", "NA"];
    let bounds = ("dictionary.tsv", "NAME TYPE MIN MAX\nx quantitative -50 50\n");
    assert!(problem(&column(&cells[..5], &[bounds])).contains("CODE=NA"));
    assert_eq!(problem(&column(&cells[..5], &[("recode.txt", "x -9=-9\n")])), "");
    assert_eq!(problem(&column(&cells, &[])), "");
}

fn family(table: &PhenotypeTable, name: &str) -> Result<Family, String> {
    let analysis = Analysis { phenotype: name.into(), ..Analysis::default() };
    let (site, samples, mut sum) = ("north".into(), samples(table), local_sums(1).remove(0));
    let model =
        futures::executor::block_on(resolve_model(table, &site, &samples, &analysis, &mut sum));
    model.map(|model| model.family()).map_err(|error| error.to_string())
}

#[test]
fn only_its_own_name_makes_a_trait_of_zeros_and_ones_quantitative() {
    for (name, expected) in [("x*", Family::Logistic), ("x", Family::Linear)] {
        let dictionary = format!("NAME TYPE\n{name} quantitative\n");
        let table = column(&["0", "1"].repeat(5), &[("dictionary.tsv", &dictionary)]);
        assert_eq!(family(&table, "x"), Ok(expected));
    }
}

#[test]
fn a_bad_value_is_blamed_on_its_own_file() {
    let table = column(&["0", "1"], &[("covariates.tsv", "IID z\n0 -999\n1 4\n")]);
    assert!(family(&table, "z").unwrap_err().contains("covariates.tsv"));
}

#[test]
fn a_second_header_must_repeat_the_first() {
    let joined = |header| read(format!("IID x y\n0 0 1\n{header}\n1 0 1\n"), &[]);
    assert!(joined("IID x y").is_ok() && joined("\u{feff}#IID \"x\" y").is_ok());
    for header in ["IID y x", "\u{feff}IID y x", "\"iid\" x z"] {
        assert!(
            joined(header).is_err_and(|it| it.contains("line 3 is a second header")),
            "{header}"
        );
    }
}

#[test]
fn a_spreadsheets_error_is_no_label_until_it_is_declared() {
    let cells = ["0", "1", "#DIV/0!"];
    assert!(problem(&column(&cells, &[])).contains("code for a missing value"));
    assert_eq!(people_with(&column(&cells, &[("recode.txt", "x #DIV/0!=NA\n")]), "1"), [1]);
}

#[test]
fn a_label_is_the_same_with_composed_and_decomposed_accents() {
    let cells = ["r\u{f6}k", "ro\u{308}k", "nej"];
    for label in &cells[..2] {
        assert_eq!(people_with(&column(&cells, &[]), label), [0, 1]);
        let (recode, levels) =
            (format!("x {label}=ja\n"), format!("NAME TYPE LEVELS\nx categorical nej,{label}\n"));
        assert_eq!(people_with(&column(&cells, &[("recode.txt", &recode)]), "ja"), [0, 1]);
        assert_eq!(people_with(&column(&cells, &[("dictionary.tsv", &levels)]), label), [0, 1]);
    }
}

#[test]
fn a_number_for_na_must_say_what_empty_cells_are() {
    let with = |rules| column(&["1", "NA", ""], &[("recode.txt", rules)]);
    for rules in ["x NA=0\n", "x \"\"=0\n"] {
        assert!(problem(&with(rules)).contains("empty cells"), "{rules}");
    }
    assert_eq!(people_with(&with("x NA=0 \"\"=0\n"), "0"), [1, 2]);
    assert_eq!(people_with(&with("x NA=0 \"\"=NA\n"), "0"), [1]);
    assert_eq!(people_with(&with("x \"\"=0 NA=\"\"\n"), "0"), [2]);
    assert_eq!(people_with(&with("x NA=NAM\n"), "NAM"), [1]);
}

#[test]
fn a_code_in_another_spelling_is_not_ignored() {
    for (code, cell) in [
        ("Don't", "Don’t"),
        ("övrigt", "Övrigt"),
        (">=7", "7"),
        ("<=-7", "-7"),
        ("6+", "7"),
        ("6/7/8", "7"),
        ("Refused/Unknown", "Unknown"),
        ("5", "#Н/Д"),
        ("5", "Err:502"),
    ] {
        let table = |rule: &str| {
            column(
                &["8.5", "-8.5", cell],
                &[("recode.txt", &format!("x 8.5=1 -8.5=2 \"{rule}\"=NA\n"))],
            )
        };
        assert_ne!(problem(&table(code)), "", "{code}");
        assert_eq!(problem(&table(cell)), "", "{cell}");
    }
    assert_eq!(problem(&column(&["Y", "N", "0"], &[("recode.txt", "x N/A=NA #DIV/0!=NA\n")])), "");
}

#[test]
fn one_mistyped_number_does_not_hide_a_files_decimal_commas() {
    let table = read("IID\tx\tz\n0\t3.153\t24,5\n1\t2.981\t24,5,1\n", &[]).unwrap();
    assert!(problem(&table).contains("thousands"));
}

/// A known issue.
#[test]
#[should_panic(expected = "a list is no number")]
fn a_list_of_answers_casts_no_doubt_on_another_column() {
    let table = read("IID\tx\tz\n0\t2.153\t1,2\n1\t3.001\t1,2,3\n", &[]).unwrap();
    assert_eq!(problem(&table), "", "a list is no number");
}

#[test]
fn a_categorical_list_of_answers_casts_no_doubt_on_another_column() {
    let text = "IID\tx\tz\n0\t2.153\t1,2\n1\t3.001\t1,2,3\n";
    let dictionary = [("dictionary.tsv", "NAME TYPE\nz categorical\n")];
    assert_eq!(problem(&read(text, &dictionary).unwrap()), "", "a list is no number");
    assert!(
        problem(&read(text.replace("1,2,3", "0,5"), &dictionary).unwrap()).contains("thousands")
    );
}

#[test]
fn males_under_another_label_do_not_count_as_female() {
    let males = Some(cofit_core::ColumnValue { column: "x".into(), label: "1".into() });
    let analysis = Analysis { phenotype: "y".into(), males, ..Analysis::default() };
    let has_problem = |cells: [&str; 2]| {
        let table = column(&cells.repeat(100), &[]);
        table.value_problem(&samples(&table), &analysis).is_some()
    };
    assert!(has_problem(["M", "F"]) && !has_problem(["1", "F"]) && !has_problem(["F", "F"]));
}

#[test]
fn a_requested_label_must_have_the_decimal_mark_of_its_column() {
    let is_refused = |filter: &str, cell, others: &[_]| {
        let filters = vec![filter.parse().unwrap()];
        let analysis = Analysis { phenotype: "y".into(), filters, ..Analysis::default() };
        let table = column(&["1", cell], others);
        table.value_problem(&samples(&table), &analysis).is_some()
    };
    assert!(is_refused("x!=0.5", "0,5", &[]) && is_refused("x=0,5", "0.5", &[]));
    assert!(!is_refused("x!=0.5", "0,5", &[("recode.txt", "x 0,5=0.5\n")]));
    assert!(!is_refused("x=1,2", "1,2", &[]) && !is_refused("x=1", "1,2", &[]));
}

#[test]
fn a_replacement_is_not_lost_to_quotes_dashes_or_single_precision() {
    for (cell, miswritten, plain) in [
        ("Unknown", "Unknown='NA'", "Unknown=\"NA\""),
        ("Unknown", "Unknown=“NA”", "Unknown=NA Refused='NA'"),
        ("'a'", "'a'='b'", "'a'='a'"),
        ("Unknown", "Unknown=´NA´", "Unknown=NA"),
        ("Unknown", "Unknown=(NA)", "Unknown=(none)"),
        ("old", "old=>NA", "old=>65"),
        ("9", "9=–1", "9=-1"),
        ("-10", "−10=NA", "-10=NA"),
        ("-2", "–2=NA", "-2=NA"),
        ("−2", "-2=NA", "−2=NA"),
        ("99.900002", "99.9=NA", "99.900002=NA"),
    ] {
        let with = |rule| problem(&column(&["1", cell], &[("recode.txt", &format!("x {rule}\n"))]));
        assert!(with(miswritten).contains("a replacement in recode.txt"), "{miswritten}");
        assert_eq!(with(plain), "", "{plain}");
    }
}

#[test]
fn a_copy_reads_the_dictionary_as_its_table_does() {
    let bounds = "NAME;TYPE;MIN;FORMULA\nx;quantitative;0,5;\nz;quantitative;;2 * x\n";
    assert_eq!(people_with(&column(&["1", "2"], &[("dictionary.tsv", bounds)]), "2"), [1]);
    let levels = ("dictionary.tsv", "NAME TYPE LEVELS\nx categorical 0.50,1.25\n");
    assert_eq!(people_with(&column(&["0.50", "1.25"], &[levels]), "0.50"), [0]);
}

#[test]
fn a_dictionarys_bounds_are_not_lost_to_a_heading_or_a_name() {
    let with = |file, text| read("IID x X2 x1 x2\n0 0 1 1 1\n1 5 5 5 5\n", &[(file, text)]);
    let error = |file, text| with(file, text).err().unwrap_or_default();
    assert!(error("dictionary.tsv", "NAME TYPE Minimum\nx quantitative 1\n").contains("heading"));
    assert!(error("dictionary.txt", "NAME TYPE MIN\nx quantitative 1\n").contains("Rename it"));
    assert_eq!(error("dictionary.tsv", "NAME TYPE MIN MIN_SEEN\nx quantitative 0 0\n"), "");
    assert!(error("dictionary.tsv", "NAME TYPE VALUE_MIN\nx quantitative 1\n").contains("heading"));
    assert_eq!(error("dictionary.tsv", "NAME TYPE LEVEL_OF_EVIDENCE MINOR\nx binary A 9\n"), "");
    for text in ["NAME,TYPE,Min.\n", "NAME,TYPE,MAX_ALLOWED\n", "NAME,TYPE,Minimum value\n"] {
        assert!(error("dictionary.tsv", text).contains("heading"), "{text}");
    }
    assert_eq!(error("dictionary.csv", "name,type\nx,integer\n"), "");
}

#[test]
fn a_misspelt_line_leaves_its_column_without_one() {
    for name in ["X", "x1-x2", "x,y", "X*", "xx"] {
        let dictionary = format!("NAME TYPE MIN\n{name} quantitative 1\n");
        let error = family(&column(&["0", "5"], &[("dictionary.tsv", &dictionary)]), "x");
        assert!(error.unwrap_err().contains("has no line for x."), "{name}");
    }
}

//! Checks that several sites resolve an analysis to the same model, or reject it with the same
//! error.

use cofit_core::sum::local_sums;
use cofit_core::{Analysis, Family};
use cofit_phenotypes::{ModelError, PhenotypeTable, ResolvedModel, columns, resolve_model};
use futures::executor::block_on;
use futures::future::join_all;

fn samples() -> Vec<String> {
    ["p", "q", "r"].map(String::from).into()
}

fn analysis(covariates: &[&str]) -> Analysis {
    let covariates = covariates.iter().map(|&name| name.to_owned()).collect();
    Analysis { phenotype: "y".into(), covariates, ..Analysis::default() }
}

/// Resolves `analysis` at sites `s0`, `s1`, ... that have these files, which are written with
/// spaces for tabs and `;` for line ends.
fn resolved(files: &[&str], analysis: &Analysis) -> Result<ResolvedModel, ModelError> {
    resolved_for(&samples(), files, analysis)
}

fn resolved_for(
    samples: &[String],
    files: &[&str],
    analysis: &Analysis,
) -> Result<ResolvedModel, ModelError> {
    let sites = local_sums(files.len()).into_iter().zip(files).enumerate();
    let mut all = block_on(join_all(sites.map(|(site_index, (mut sum, file))| async move {
        let site = format!("s{site_index}").as_str().into();
        resolve_model(&table(file).unwrap(), &site, samples, analysis, &mut sum).await
    })));
    assert!(all.iter().all(|one| *one == all[0]), "the sites disagree");
    all.remove(0)
}

fn table(file: &str) -> Result<PhenotypeTable, cofit_phenotypes::TableError> {
    PhenotypeTable::parse("p.tsv", file.replace(' ', "\t").replace(';', "\n").as_bytes())
}

fn analysed(file: &str, model: &ResolvedModel) -> Vec<bool> {
    columns(&table(file).unwrap(), &samples(), model, &[]).unwrap().analysed
}

#[test]
fn a_label_for_males_that_nobody_has_is_an_error() {
    let males = Some(cofit_core::ColumnValue { column: "sex".into(), label: "M".into() });
    let analysis = Analysis { males, ..analysis(&[]) };
    let (coded, named) = ("IID y sex;p 1 1;q 0 2", "IID y sex;p 1 M;q 0 M;r 1 M");
    assert_eq!(resolved(&[coded, coded], &analysis), Err(ModelError::FewMales));
    let model = resolved(&[coded, named, named], &analysis).unwrap();
    // The notice does not tell a site with nobody from one with a few.
    for site in ["s0", "s1"] {
        assert!(
            model
                .notices()
                .iter()
                .any(|notice| notice.starts_with(&format!("site {site} has fewer than 5")))
        );
    }
}

#[test]
fn one_person_with_two_spellings_of_no_family_is_a_duplicate() {
    let error = resolved(&["FID IID y;0 p 1;p p 0;0 q 0"], &analysis(&[])).unwrap_err();
    assert!(error.to_string().contains("duplicate IID"), "{error}");
}

#[test]
fn the_values_at_all_sites_decide_the_family() {
    let family = |other: &str, family| {
        let analysis = Analysis { family, ..analysis(&[]) };
        resolved(&["IID y;p 1;q NA", other], &analysis).map(|model| model.family())
    };
    assert_eq!(family("IID y;p 0;ungenotyped 7", None), Ok(Family::Logistic));
    let (quantity, binary) = ("IID y;p 0.5", "IID y;p 1");
    assert_eq!(
        resolved(&[quantity, "IID y;p NA"], &analysis(&[])).unwrap().family(),
        Family::Linear
    );
    let odd = ModelError::NotQuantitative { name: "y".into(), sites: vec!["s1".into()] };
    assert_eq!(resolved(&[quantity, binary, quantity], &analysis(&[])), Err(odd));
    let (name, sites) = (String::from("y"), vec![String::from("s1")]);
    let plink = ModelError::PlinkCoding { name: name.clone(), sites: sites.clone() };
    assert_eq!(family("IID y;p 2;q 1", None), Err(plink));
    assert_eq!(family("IID y;p 2", Some(Family::Linear)), Ok(Family::Linear));
    assert_eq!(
        family("IID y;p 3", Some(Family::Logistic)),
        Err(ModelError::NotBinary { name, sites })
    );
}

#[test]
fn a_bad_file_at_one_site_stops_all() {
    let error = resolved(&["IID y;p 1", "IID y;p one"], &analysis(&[])).unwrap_err().to_string();
    assert!(error.starts_with("at site s1, p.tsv: line 2, column y"), "{error}");
}

#[test]
fn a_column_is_unknown_only_if_no_site_has_it() {
    let files = ["IID y Age;p 1 50;q 0 NA;r 0 60", "IID y;p 0;q 1"];
    let error = resolved(&files, &analysis(&["age"])).unwrap_err().to_string();
    assert!(error.contains("unknown column age") && error.contains("mean Age?"), "{error}");

    let model = resolved(&files, &analysis(&["Age"])).unwrap();
    assert_eq!(model.notices(), ["site s1 has no column Age, so it analyses nobody"]);
    assert_eq!(analysed(files[0], &model), [true, false, true]);
    assert_eq!(analysed(files[1], &model), [false; 3]);
}

#[test]
fn a_site_needs_cases_and_controls_for_its_own_intercept() {
    let files = ["IID y x;p 1 1;q 0 2", "IID y x;p 0 1;q 0 2;r 1 NA"];
    for site_intercepts in [false, true] {
        let model = resolved(&files, &Analysis { site_intercepts, ..analysis(&["x"]) }).unwrap();
        assert_eq!(analysed(files[0], &model), [true, true, false]);
        assert_eq!(analysed(files[1], &model), [!site_intercepts, !site_intercepts, false]);
    }
}

/// Returns the dummy columns' names for two sites of twelve samples, whose column `batch` cycles
/// through these labels.
fn categorical(sites: [&[&str]; 2], column: &str) -> Result<Vec<String>, ModelError> {
    let samples: Vec<String> = (0..12).map(|i| format!("p{i}")).collect();
    let analysis = Analysis { categorical: vec![column.into()], ..analysis(&[]) };
    let (samples, analysis) = (&samples, &analysis);
    let runs = local_sums(2).into_iter().zip(sites).map(|(mut sum, labels)| async move {
        let line = |(id, label)| format!(";{id} 1 {label}");
        let lines: String = samples.iter().zip(labels.iter().cycle()).map(line).collect();
        let table = table(&format!("IID y batch{lines}")).unwrap();
        let model = resolve_model(&table, &"s".into(), samples, analysis, &mut sum).await?;
        Ok(columns(&table, samples, &model, &[])
            .unwrap()
            .covariates
            .into_iter()
            .map(|c| c.name)
            .collect())
    });
    let mut all = block_on(join_all(runs));
    assert_eq!(all[0], all[1]);
    all.remove(0)
}

#[test]
fn levels_are_pooled_but_a_rare_one_is_never_named() {
    let dummies = categorical([&["1.0", "b"], &["1", "c", "c", "c", "b", "NA"]], "batch");
    assert_eq!(dummies.unwrap(), ["batch=b", "batch=c"]);
    let rare = categorical([&["a", "b"], &["a", "a", "secret"]], "batch");
    assert_eq!(rare, Err(ModelError::RareLevel("batch".into())));
    assert!(matches!(categorical([&["a"], &["a"]], "IID"), Err(ModelError::Unsupported(_))));
}

#[test]
fn offsets_cannot_name_a_path() {
    let analysis = Analysis { offsets: Some("../other".into()), ..analysis(&[]) };
    assert!(matches!(resolved(&["IID y;p 1"], &analysis), Err(ModelError::Unsupported(_))));
}

/// Returns how many of twelve people are analysed, if their column `c` cycles through `labels`.
fn count_analysed(labels: &[&str], recode: &str, analysis: &Analysis) -> Result<usize, String> {
    count_under("", labels, recode, analysis)
}

/// Does what [`count_analysed`] does, with this `entry` in the dictionary.
fn count_under(
    entry: &str,
    labels: &[&str],
    recode: &str,
    analysis: &Analysis,
) -> Result<usize, String> {
    let samples: Vec<String> = (0..12).map(|i| format!("p{i}")).collect();
    let line = |(id, label)| format!("{id}\t1\t{label}\n");
    let lines: String = samples.iter().zip(labels.iter().cycle()).map(line).collect();
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("p.tsv");
    std::fs::write(&path, format!("IID\ty\tc\n{lines}")).unwrap();
    std::fs::write(folder.path().join("recode.txt"), format!("{recode}\n")).unwrap();
    if !entry.is_empty() {
        let dictionary = format!("NAME TYPE MIN MAX LEVELS UNIT\n{entry}\ny* quantitative\n");
        std::fs::write(folder.path().join("dictionary.tsv"), dictionary).unwrap();
    }
    let table = cofit_phenotypes::PhenotypeFiles::parse(&path, &[]).unwrap();
    let (site, mut sum) = ("s".into(), local_sums(1).remove(0));
    let model = block_on(resolve_model(&table, &site, &samples, analysis, &mut sum));
    let model = model.map_err(|error| error.to_string())?;
    let analysed = columns(&table, &samples, &model, &[]).unwrap().analysed;
    Ok(analysed.into_iter().filter(|&is| is).count())
}

fn with_filter(filter: &str) -> Analysis {
    Analysis { filters: vec![filter.parse().unwrap()], ..analysis(&[]) }
}

#[test]
fn plink2s_missing_category_must_be_declared() {
    let shared = Analysis { categorical: vec!["c".into()], ..analysis(&[]) };
    let own = Analysis { site_categorical: vec!["c".into()], ..analysis(&[]) };
    let own = Analysis { site_intercepts: true, family: Some(Family::Linear), ..own };
    for analysis in [shared, own] {
        let count = |recode| count_analysed(&["a", "NONE"], recode, &analysis);
        assert!(count("").unwrap_err().contains("`c CODE=NA`"));
        assert_eq!((count("c NONE=NA"), count("c NONE=NONE")), (Ok(6), Ok(12)));
        assert_eq!(count_analysed(&["a", "none"], "", &analysis), Ok(12));
        assert_eq!(count_analysed(&["a", "b"], "c b=NONE", &analysis), Ok(12));
    }
    let count = |filter, recode| count_analysed(&["a", "b", "NONE"], recode, &with_filter(filter));
    assert!(count("c!=a", "").is_err());
    assert_eq!((count("c!=a", "c NONE=NA"), count("c!=a", "c NONE=NONE")), (Ok(4), Ok(8)));
}

#[test]
fn an_unknown_sex_is_not_taken_for_female() {
    let males = Some(cofit_core::ColumnValue { column: "c".into(), label: "1".into() });
    let analysis = Analysis { males, ..analysis(&[]) };
    let count = |labels: &[&str], recode| count_analysed(labels, recode, &analysis);
    for labels in [&["1", "2", "1", "0"][..], &["1", "F", "1", "U"], &["2", "0"], &["1", "NONE"]] {
        assert!(count(labels, "").unwrap_err().contains("recode.txt"), "{labels:?}");
    }
    assert_eq!(count(&["1", "2", "1", "0"], "c 0=NA"), Ok(9));
    assert_eq!(count(&["1", "2", "1", "0"], "c 0=0"), Ok(12));
    assert_eq!(count(&["1", "2", "1", "-9"], "c -9=NA"), Ok(9));
    assert_eq!((count(&["1", "0"], ""), count(&["1", "2"], "")), (Ok(12), Ok(12)));
}

#[test]
fn padding_inside_quotes_is_no_part_of_a_label() {
    let labels = ["\"a  \"", "\"bcd\"", "\" NA\""];
    assert_eq!(count_analysed(&labels, "", &with_filter("c!=bcd")), Ok(4));
    assert_eq!(count_analysed(&labels, "", &with_filter("c=a")), Ok(4));
    assert_eq!(count_analysed(&["\" 9\"", "\"10\""], "", &with_filter("c<10")), Ok(6));
}

#[test]
fn the_usual_words_for_a_missing_value_are_never_labels() {
    for word in ["NULL", "null", "\\N", "n/a", "#NULL!", ".a", ".Z", "<NA>"] {
        let count = |recode: &str| count_analysed(&["0", "1", word], recode, &with_filter("c!=1"));
        assert_eq!((count(""), count(&format!("c {word}=NA"))), (Ok(4), Ok(4)), "{word}");
        assert_eq!(count(&format!("c {word}=0")), Ok(8), "{word}");
    }
}

#[test]
fn logical_values_are_zero_and_one() {
    for filter in ["c=1", "c=TRUE", "c>0", "c!=False"] {
        assert_eq!(count_analysed(&["TRUE", "True", "FALSE"], "", &with_filter(filter)), Ok(8));
    }
}

#[test]
fn a_value_outside_its_entry_fails_the_scan_without_being_named() {
    for (entry, odd, recode) in [
        ("c binary", "2", "c 2=NA"),
        ("c quantitative 0 120 NA years", "4711", "c 4711=NA"),
        ("c* quantitative NA NA NA NA", "secret", "c secret=NA"),
        ("c categorical NA NA 0,1,other NA", "4711", "c 4711=NA"),
        ("c categorical NA NA 0,1,other NA", "top secret", "c \"top secret\"=NA"),
    ] {
        let count = |recode, analysis| count_under(entry, &["0", "1", odd], recode, &analysis);
        let error = count("", with_filter("c!=1")).unwrap_err();
        let (_, after_path) = error.split_once("p.tsv: column c has a value").expect(&error);
        assert!(error.starts_with("at site s") && after_path.contains("dictionary.tsv"), "{error}");
        assert!(!["4711", "secret", "line 4"].iter().any(|it| after_path.contains(it)), "{error}");
        assert_eq!((count(recode, with_filter("c!=1")), count("", analysis(&[]))), (Ok(4), Ok(12)));
    }
}

#[test]
fn a_likely_code_fails_the_scan_until_somebody_declares_it() {
    for code in ["-1", "-9", "999"] {
        let count = |entry, recode: &str| {
            count_under(entry, &["0", "1", "2", code], recode, &analysis(&["c"]))
        };
        for entry in ["", "c quantitative NA NA"] {
            assert!(count(entry, "").unwrap_err().contains("may be a code"), "{code}");
        }
        assert_eq!(count("", &format!("c {code}=NA")), Ok(9));
        assert_eq!(count("", &format!("c {code}={code}")), Ok(12));
        // PLINK writes -9 whatever the bounds are, and then no other missing value.
        assert_eq!(count("c quantitative -10 1000", "").ok(), (code != "-9").then_some(12));
    }
}

#[test]
fn a_range_is_not_used_in_place_of_a_column_of_its_name() {
    let file = "IID y q1 q2 q1-q2;p 1 1 2 3";
    let error = resolved(&[file], &analysis(&["q1", "q2"])).unwrap_err().to_string();
    assert!(error.contains("has a column named q1-q2"), "{error}");
    resolved(&[file], &analysis(&["q2", "q1", "q1-q2"])).unwrap();
}

#[test]
fn the_kept_copy_of_a_scan_that_has_begun_needs_no_declaration() {
    let present = table("IID y c;p 1 a;q 0 NONE;r 1 b").unwrap();
    let kept = cofit_phenotypes::TableCopy::of(&present).into_table(None).unwrap();
    let resolves = |table| {
        let (site, mut sum, analysis) = ("s".into(), local_sums(1).remove(0), with_filter("c!=a"));
        block_on(cofit_phenotypes::resolve_model_again(
            table,
            &site,
            &samples(),
            &analysis,
            &mut sum,
        ))
    };
    assert!(resolves(&present).is_err());
    resolves(&kept).unwrap();
}

#[test]
fn levels_that_differ_only_in_their_decimal_mark_are_refused() {
    let analysis = Analysis { categorical: vec!["dose".into()], ..analysis(&[]) };
    let people = Vec::from_iter((0..20).map(|id| id.to_string()));
    let with = |doses: [&str; 3]| {
        let files = doses.map(|dose| {
            let lines = (0..20).map(|id| format!(";{id} {} {dose}", id % 2));
            format!("IID y dose{}", String::from_iter(lines))
        });
        resolved_for(&people, &files.each_ref().map(String::as_str), &analysis)
    };
    let error = with(["0,5", "0.5", "0.5"]).unwrap_err();
    assert!(error.to_string().contains("may be one number"), "{error}");
    assert!(with(["0,5", "0,5", "1.5"]).is_ok() && with(["1", "1,0", "1,000"]).is_ok());
}

//! Decides which sex the GWAS-SSF metadata name for a scan.

use std::collections::BTreeSet;

use cofit_core::{Analysis, Condition};
use cofit_phenotypes::usual_label;

/// Returns GWAS-SSF's letter for the sex to which an analysis is restricted, if that is known.
///
/// Only an equality on a column of sexes shows it. Leaving out one label may keep people of unknown sex, or both sexes.
pub(super) fn only_sex(analysis: &Analysis, male_code: Option<&str>) -> Option<&'static str> {
    let stratum = analysis.stratum.iter().map(|it| (&it.column, &it.label));
    let filters = analysis.filters.iter().filter_map(|filter| match &filter.condition {
        Condition::Equal(label) => Some((&filter.column, label)),
        _ => None,
    });
    let sexes = stratum.chain(filters).filter_map(|(column, label)| {
        let males = analysis.males.as_ref().filter(|it| it.column == *column);
        let is_sex = males.is_some() || cofit_qc::is_sex_column(column);
        is_sex.then(|| is_male(column, label, males.map(|it| &*it.label).or(male_code)))
    });
    match Vec::from_iter(BTreeSet::from_iter(sexes))[..] {
        [Some(is_male)] => Some(if is_male { "M" } else { "F" }),
        _ => None,
    }
}

/// Returns whether a label of a column of sexes stands for males. Words outrank the `male_code`, which a study's
/// report applies to all of its columns.
fn is_male(column: &str, label: &str, male_code: Option<&str>) -> Option<bool> {
    let (name, label) = (column.to_lowercase(), usual_label(label));
    match (label.to_lowercase().as_str(), male_code.map(usual_label)) {
        ("m" | "male" | "males" | "man" | "men", _) => Some(true),
        ("f" | "female" | "females" | "woman" | "women", _) => Some(false),
        (answer @ ("0" | "1"), _) if name.contains("male") => {
            Some((answer == "1") != name.contains("female"))
        }
        (_, Some(code)) if code == label => Some(true),
        ("0" | "1" | "2", Some(code)) if code.parse::<u8>().is_ok() => Some(false),
        (code @ ("0" | "1" | "2"), None) => {
            eprintln!(
                "notice: the metadata take {column}=1 for male; if it is not, pass --male-code"
            );
            Some(code == "1")
        }
        (_, code) => {
            let advice = if code.is_none() { "; pass --male-code if it is male" } else { "" };
            eprintln!("notice: the metadata do not say which sex {column}={label} is{advice}");
            None
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_an_equality_on_the_column_of_sexes_names_one() {
        for (filters, code, sex) in [
            ("sex_mismatch=0", "1", None),
            ("sex_mismatch=0 sex=1.0", "1", Some("M")),
            ("sex!=0", "1", None),
            ("sex!=0 sex=2", "1", Some("F")),
            ("sex=9", "1", None),
            ("sex=Unknown", "M", None),
            ("genetic_sex=M", "1", Some("M")),
            ("sex_female=1", "1", Some("F")),
            ("sex=1 gender=2", "1", None),
            ("sex=1", "0", Some("F")),
        ] {
            let filters = filters.split(' ').map(|it| it.parse().unwrap()).collect();
            let analysis = Analysis { filters, ..Analysis::default() };
            assert_eq!(only_sex(&analysis, Some(code)), sex, "{analysis}");
        }
    }
}

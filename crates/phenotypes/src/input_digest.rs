//! Hashes what a model takes from one site's files, whichever other sites take part.

use cofit_core::{Columns, Digest};

use crate::deciles::covariate_labels;
use crate::{PhenotypeTable, ResolvedModel, TableError};

/// Returns a digest of `columns`, which [`columns`](crate::columns) built from the other arguments.
///
/// The dummy columns depend on which levels the other sites have, so the analysed people's labels
/// are hashed in their place. The digest is not keyed, and must not leave the site.
///
/// # Errors
///
/// Returns a [`TableError`] if a categorical column cannot be read.
pub fn input_digest(
    table: &PhenotypeTable,
    samples: &[String],
    model: &ResolvedModel,
    columns: &Columns,
) -> Result<Digest, TableError> {
    let Columns {
        family,
        site_intercepts,
        analysed,
        outcome,
        covariates,
        site_covariates,
        has_separated_people: _,
        weightless,
        offsets,
        male,
    } = columns;
    let mut parts = vec![
        Digest::of("cofit input trait", &(family, site_intercepts, analysed, outcome, male)),
        Digest::of("cofit input site covariates", site_covariates),
        Digest::of("cofit input people without weight", weightless),
    ];
    let numeric = covariates.iter().take(model.analysis.covariates.len());
    parts.extend(numeric.chain(offsets.values()).map(|it| Digest::of("cofit input column", it)));
    for name in &model.analysis.categorical {
        let labels = covariate_labels(table, name, samples, analysed)?.into_iter().zip(analysed);
        let labels: Vec<_> = labels.filter(|&(_, &is)| is).map(|(label, _)| label).collect();
        parts.push(Digest::of("cofit input labels", &labels));
    }
    Ok(Digest::of("cofit inputs", &parts))
}

/// Returns a digest of one column's values for `samples`, whatever a model does with them. It is not keyed, and must
/// not leave the site.
pub fn column_digest(table: &PhenotypeTable, samples: &[String], name: &str) -> Digest {
    // Processors differ in the bits of a NaN, and adding zero turns -0 into 0.
    let bits = |value: &f64| if value.is_nan() { u64::MAX } else { (value + 0.0).to_bits() };
    match table.numbers(&[name], samples) {
        Ok(numbers) if !table.parts_equal_numbers(name) => {
            let bytes = Vec::from_iter(numbers[0].iter().flat_map(|it| bits(it).to_le_bytes()));
            Digest::of_bytes("cofit numbers of a column", &bytes)
        }
        _ => Digest::of("cofit labels of a column", &table.labels(name, samples).ok()),
    }
}

/// Does what [`column_digest`] does, but covers only which of the `samples` have a number.
pub fn presence_digest(table: &PhenotypeTable, samples: &[String], name: &str) -> Digest {
    match table.numbers(&[name], samples) {
        Ok(numbers) => {
            let lacks = Vec::from_iter(numbers[0].iter().map(|it| u8::from(it.is_nan())));
            Digest::of_bytes("cofit gaps of a column", &lacks)
        }
        Err(_) => column_digest(table, samples, name),
    }
}

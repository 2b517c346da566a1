//! One-sample Mendelian randomisation with one instrument, from ordinary fits of the same people.
//!
//! Let b₁ ± s₁ be the instrument's effect on the trait, b₂ ± s₂ that on the exposure, and c the exposure's on
//! the trait, given the instrument. Two-stage least squares then has β = b₁ / b₂, with the variance
//! (s₁² + (β² − 2cβ) s₂²) / b₂².

use anyhow::{Context, Result, anyhow, ensure};
use cofit_client::agreement::{UNVERSIONED, check_same_data};
use cofit_core::{Condition, Estimate, Expression, Family, Filter};
use cofit_protocol::{Fit, ScanRequest};
use cofit_regression::student_log10p;
use cofit_report::real_text;

use super::table::{Row, cells};
use crate::output::print_notice;

/// The columns of the table. `F` is the instrument's strength.
pub(super) const COLUMNS: [&str; 10] =
    ["TERM", "BETA", "SE", "Z", "LOG10P", "N", "N_CASES", "LOG_LIKELIHOOD", "P", "F"];
/// Below this F, an instrument is usually called weak (Staiger and Stock 1997).
const MIN_STRONG_F: f64 = 10.0;

/// Returns the fits of the trait on the instrument, of the exposure on it, and of the trait on both. `plain` is
/// the fit of the trait on the covariates.
pub(super) fn requests(
    mut plain: ScanRequest,
    exposure: &str,
    instrument: &str,
) -> Result<Vec<ScanRequest>> {
    let analysis = &mut plain.analysis;
    ensure!(!analysis.is_cox(), "--exposure cannot go with --model cox; leave that out");
    for text in [&analysis.phenotype.clone(), exposure] {
        let columns = Expression::parse(text).map_err(anyhow::Error::msg)?.columns();
        let present = |it: &str| Filter { column: it.into(), condition: Condition::Present };
        analysis.filters.extend(columns.into_iter().map(present));
    }
    analysis.covariates.insert(0, instrument.into());
    let [outcome, mut first_stage, mut both] =
        [(); 3].map(|()| ScanRequest { nonce: cofit_client::fresh_nonce(), ..plain.clone() });
    first_stage.analysis.phenotype = exposure.into();
    first_stage.analysis.family = Some(Family::Linear);
    both.analysis.covariates.insert(1, exposure.into());
    both.analysis.check_expressions().map_err(anyhow::Error::msg)?;
    let needs_intercepts = both.analysis.needs_site_intercepts();
    let mut all = vec![outcome, first_stage, both];
    for (request, part) in all.iter_mut().zip(["", ", first stage", ", with the exposure"]) {
        request.analysis.site_intercepts |= needs_intercepts;
        request.labels.name.iter_mut().for_each(|name| *name += part);
    }
    Ok(all)
}

/// Returns the exposure's row, from the fits of the [`requests`]. For a binary trait it has only the ratio, and
/// the test of the instrument's effect on the trait.
pub(super) fn row(exposure: &str, fits: &[Fit]) -> Result<Row> {
    for (one, other) in [(0, 1), (0, 2), (1, 2)].map(|(a, b)| (&fits[a].data, &fits[b].data)) {
        // The first stage has no values of the trait, and the first fit none of the exposure.
        let is_shared = |name: &&str| one.iter().chain(other).all(|it| it.column(name).is_some());
        let columns = one.iter().chain(other).flat_map(|it| &it.columns).map(|it| &*it.name);
        check_same_data(one.as_slice(), other.as_slice(), columns.filter(is_shared)).map_err(
            |how| anyhow!("the three fits {how}. Fit them again, with a new request key"),
        )?;
    }
    if fits[0].data.is_none() {
        print_notice(UNVERSIONED);
    }
    ensure!(
        fits.iter().all(|it| it.cohort.people == fits[0].cohort.people),
        "the three fits analysed different people, as when an expression is undefined for some; \
         leave those out with --keep-if"
    );
    let term = |fit: &Fit, place: usize| {
        let (name, estimate) = (&fit.terms[place].0, fit.unrounded[place]);
        estimate.with_context(|| format!("{name} is collinear with the covariates; drop those"))
    };
    let (outcome, first_stage) = (term(&fits[0], 0)?, term(&fits[1], 0)?);
    let beta = outcome.beta / first_stage.beta;
    if first_stage.chisq < MIN_STRONG_F {
        eprintln!(
            "notice: the instrument is weak, so the estimate leans towards the confounded one"
        );
    }
    let mut estimate = Estimate { beta, ..outcome };
    let is_binary = fits[0].cohort.cases.is_some();
    if !is_binary {
        let excess = beta * beta - 2.0 * term(&fits[2], 1)?.beta * beta;
        let variance = outcome.se.powi(2) + excess * first_stage.se.powi(2);
        estimate.se = variance.sqrt() / first_stage.beta.abs();
        estimate.log10p = student_log10p((beta / estimate.se).abs(), fits[0].freedom.into());
    }
    let mut row = cells(exposure, Some(estimate), &fits[0]);
    for (cell, column) in row.iter_mut().zip(COLUMNS) {
        match column {
            "LOG_LIKELIHOOD" => *cell = None,
            "SE" | "Z" if is_binary => *cell = None,
            _ => {}
        }
    }
    row.push(fits[1].terms[0].1.map(|rounded| real_text(rounded.chisq)));
    Ok(row)
}

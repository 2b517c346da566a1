//! `cofit compare`, which writes strata side by side, with the tests between them.

use anyhow::{Result, anyhow, ensure};
use cofit_client::strata::Strata;
use cofit_report::combine::Comparison;
use serde_json::json;

use super::{CombinedArgs, Fetched, print_notices};
use crate::config::AnalystProfile;
use crate::output::{Printer, table};

/// The options of `cofit compare`.
#[derive(clap::Args)]
pub(crate) struct CompareArgs {
    #[command(flatten)]
    combined: CombinedArgs,
    /// Regress the effects on these values, one for each stratum in ascending order
    #[arg(long, value_delimiter = ',', value_name = "A,B,C", allow_hyphen_values = true)]
    levels: Vec<f64>,
}

/// Writes the table, and prints the strata.
pub(crate) async fn run(
    args: CompareArgs,
    profile: &AnalystProfile,
    output: &Printer,
) -> Result<()> {
    let CompareArgs { combined: args, levels: stated } = args;
    args.check_names(&[], output)?;
    let analyst = &mut profile.analyst()?;
    let Strata { column, scans, mut levels, mut are_ordered, lacks_means } =
        Strata::of(args.strata(analyst).await?).map_err(|problem| anyhow!(problem))?;
    let labels = Vec::from_iter(scans.iter().map(|(label, _)| label.as_str())).join(", ");
    if !stated.is_empty() {
        let is_sound =
            stated.iter().all(|it| it.abs() < 1e15) && stated.iter().any(|it| *it != stated[0]);
        ensure!(
            stated.len() == scans.len() && is_sound,
            "--levels needs a number for each of the strata {labels}, and not the same for all"
        );
        (levels, are_ordered) = (Some(stated.clone()), true);
    }
    let Fetched { list, inputs, mut notices } = args.fetch(analyst, &scans).await?;
    let column = column.unwrap_or("stratum".into());
    if lacks_means && stated.is_empty() {
        notices.push(format!(
            "some band's plan has no mean of {column}, which is constant or no shared covariate there, \
             so BETA_INT is the change from one band to the next. --levels gives the bands other values"
        ));
    }
    print_notices(&notices);
    let comparison = Comparison { list, strata: inputs, levels, are_ordered };
    let rows = comparison.write_table(&args.out)?;
    if let Some(path) = &args.report {
        let title = format!("{} by {column}", scans[0].1.request.analysis.phenotype);
        comparison.write_report(path, &title, &notices)?;
    }

    let level = |place: usize| comparison.levels.as_ref().map(|levels| levels[place]);
    let strata = || comparison.strata.iter().zip(&scans).enumerate();
    let lines = strata().map(|(place, (input, (label, scan)))| {
        let level = level(place).map_or("NA".into(), |it| format!("{}", (it * 1e4).round() / 1e4));
        let people = input.people.unwrap_or(0).to_string();
        [label.clone(), level, people, input.estimates.to_string(), scan.id.to_string()]
    });
    let header = [&column, "level", "people", "estimates", "scan"].map(String::from);
    let objects = strata().map(|(place, (input, (label, scan)))| {
        json!({ "label": label, "level": level(place), "people": input.people, "estimates": input.estimates, "scan": scan.id })
    });
    output.print(
        &format!("{}{rows} rows in {}", table([header].into_iter().chain(lines)), args.written()),
        &json!({ "out": args.out.to_string_lossy(), "rows": rows, "strata": Vec::from_iter(objects) }),
    )
}

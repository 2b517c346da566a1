//! `cofit compare` and `cofit meta`, which combine the signed rows of scans of disjoint people.

pub(crate) mod compare;
pub(crate) mod meta;

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use cofit_client::strata::{Stratum, complete_results};
use cofit_client::{Analyst, FrozenVariants, frozen, snapshot};
use cofit_genotypes::VariantList;
use cofit_protocol::analyst::ScanState;
use cofit_report::combine::Input;

use crate::last_copy::require_replaceable;
use crate::output::{Printer, print_notice};
use crate::scan::export::check_table_name;
use crate::scan::full_id;

/// The options that both commands have.
#[derive(clap::Args)]
struct CombinedArgs {
    /// The scans' ids or names, or a unique prefix of each id
    #[arg(value_name = "SCAN", required_unless_present = "study")]
    scans: Vec<String>,
    /// Every scan of this study, such as `scan submit --by` makes
    #[arg(long, value_name = "NAME")]
    study: Option<String>,
    /// The table to write, such as ldl.tsv or ldl.tsv.gz
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    /// Also write an HTML report, with each test's plots and lead variants
    #[arg(long, value_name = "FILE")]
    report: Option<PathBuf>,
}

/// The scans' rows, on their one variant list.
struct Fetched {
    list: Arc<VariantList>,
    inputs: Vec<Input>,
    notices: Vec<String>,
}

impl CombinedArgs {
    /// Checks the outputs' names against each other and the files that are read.
    fn check_names(&self, files: &[PathBuf], output: &Printer) -> Result<()> {
        output.keep_out_of(&self.out);
        check_table_name(&self.out, files)?;
        let Some(report) = &self.report else { return Ok(()) };
        let is_page = report.extension().is_some_and(|it| it == "html");
        ensure!(
            is_page && *report != self.out,
            "--report needs a name of its own that ends in .html"
        );
        Ok(cofit_core::durable::require_not_input(report, files)?)
    }

    /// Returns what the study's scans and then the named ones analysed. All must be complete.
    async fn strata(&self, analyst: &mut Analyst) -> Result<Vec<Stratum>> {
        let mut ids = Vec::new();
        if let Some(study) = &self.study {
            ids.extend(analyst.study(study).await?.into_iter().map(|scan| scan.id));
        }
        for scan in &self.scans {
            ids.push(full_id(analyst, scan).await?);
        }
        let mut strata = Vec::new();
        for id in ids {
            let scan = snapshot(analyst, &id).await?;
            let name =
                scan.status.name.as_deref().map_or(id.to_string(), |it| format!("{it} ({id})"));
            ensure!(!scan.request.body.dry_run, "scan {name} is only a dry run; submit it first");
            ensure!(
                !scan.request.body.is_fit(),
                "scan {name} has no variants; see `cofit fit --help`"
            );
            let state = scan.status.state;
            ensure!(
                state == ScanState::Complete,
                "scan {name} is {state}; see `cofit scan wait {id}`, or name only the other scans"
            );
            let stratum = Stratum::read(analyst, &scan).await?;
            strata.push(stratum.with_context(|| format!("scan {name} has no plan"))?);
        }
        Ok(strata)
    }

    /// Fetches and verifies the rows of `scans`, one at a time, each under its label.
    async fn fetch(&self, analyst: &mut Analyst, scans: &[(String, Stratum)]) -> Result<Fetched> {
        let first = &scans[0].1;
        let list = frozen(analyst, first.request.freeze).await?;
        let (mut inputs, mut notices) = (Vec::new(), BTreeSet::new());
        for (label, Stratum { id, name, request, .. }) in scans {
            if request.freeze != list.digest {
                bail!(
                    "scans {} and {name} are of different freezes, between which variants and people \
                     may have changed; scan both on the present one",
                    first.name
                );
            }
            let scan = snapshot(analyst, id).await?;
            let results = complete_results(analyst, scan, &list).await?;
            for path in self.outputs().filter(|_| inputs.is_empty()) {
                require_replaceable(analyst, &results, path).await?;
            }
            notices.extend(
                results
                    .notices
                    .iter()
                    .cloned()
                    .chain(results.counts().notices())
                    .map(|it| format!("scan {name}: {it}")),
            );
            inputs.push(Input::of_scan(label.clone(), &results)?);
        }
        notices.extend(cofit_client::strata::notices(scans.iter().map(|it| &it.1)));
        let FrozenVariants { list, .. } = list;
        Ok(Fetched { list, inputs, notices: notices.into_iter().collect() })
    }

    fn outputs(&self) -> impl Iterator<Item = &Path> {
        [&self.out].into_iter().chain(&self.report).map(PathBuf::as_path)
    }

    /// Returns the outputs' names, for a message.
    fn written(&self) -> String {
        Vec::from_iter(self.outputs().map(|path| path.display().to_string())).join(", ")
    }
}

fn print_notices(notices: &[String]) {
    notices.iter().for_each(|notice| print_notice(notice));
}

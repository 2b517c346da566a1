use std::time::Duration;

use anyhow::{Result, anyhow};
use cofit_analyst::{Analyst, fresh_nonce};
use cofit_protocol::analyst::ScanState;
use cofit_protocol::{OnSiteLoss, ScanId, ScanRequest, Selection};
use cofit_study::{Analysis, Family};
use serde_json::json;

use super::{conclude, follow};
use crate::output::Output;

#[derive(clap::Parser)]
pub struct SubmitArgs {
    /// The trait's column in the sites' phenotype files
    #[arg(long, value_name = "NAME")]
    pheno: String,
    /// Covariate columns
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    covar: Vec<String>,
    /// By default logistic for a 0/1 trait, and linear for any other
    #[arg(long, value_enum)]
    model: Option<Model>,
    /// Fit an intercept for each site. Most consortia need this
    #[arg(long)]
    site_intercepts: bool,
    /// Only these sites, which must make up whole privacy groups
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    sites: Vec<String>,
    /// What to do when a site is away beyond the timeout
    #[arg(long, value_enum, default_value = "refuse")]
    on_site_loss: Loss,
    /// How long a site may keep the scan waiting
    #[arg(long, default_value = "6h", value_parser = parse_timeout, value_name = "TIME")]
    site_timeout: Duration,
    /// Ask whether the sites would admit the scan, and run nothing
    #[arg(long)]
    dry_run: bool,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Model {
    Logistic,
    Linear,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Loss {
    /// Stop, and leave the rest for `scan resume`
    Refuse,
    /// Go on without the site's privacy group, and say so on each row
    Reduce,
}

/// A bare number is seconds.
fn parse_timeout(text: &str) -> Result<Duration, String> {
    let seconds = text.parse().ok().and_then(|seconds| Duration::try_from_secs_f64(seconds).ok());
    seconds.map_or_else(
        || humantime::parse_duration(text).map_err(|e| format!("{e}; try 90s or 6h")),
        Ok,
    )
}

pub async fn run(analyst: &mut Analyst, args: &SubmitArgs, output: &Output) -> Result<()> {
    let id = submit(analyst, args).await?;
    if !args.dry_run {
        return output.either(&id, &json!({ "id": id }));
    }
    let status = follow(analyst, &id).await?;
    if status.state != ScanState::Complete {
        return conclude(&status, output);
    }
    output.either(&"the sites would admit this scan", &status)
}

pub async fn submit(analyst: &mut Analyst, args: &SubmitArgs) -> Result<ScanId> {
    let sites = match &args.sites[..] {
        [] => analyst.charter.site_set(),
        sites => sites.iter().map(|site| site.as_str().into()).collect(),
    };
    analyst.charter.check_site_set(&sites).map_err(|problem| anyhow!("--sites: {problem}"))?;
    let freeze = analyst.current_freeze().await?;
    let request = ScanRequest {
        nonce: fresh_nonce(),
        freeze: freeze.digest,
        analysis: args.analysis(),
        sites,
        variants: Selection::all(freeze.variants),
        on_site_loss: match args.on_site_loss {
            Loss::Refuse => OnSiteLoss::Refuse,
            Loss::Reduce => OnSiteLoss::Reduce,
        },
        site_timeout: args.site_timeout,
        dry_run: args.dry_run,
    };
    Ok(analyst.submit(request).await?)
}

impl SubmitArgs {
    fn analysis(&self) -> Analysis {
        Analysis {
            phenotype: self.pheno.clone(),
            covariates: self.covar.iter().filter(|name| !name.is_empty()).cloned().collect(),
            family: self.model.map(|model| match model {
                Model::Logistic => Family::Logistic,
                Model::Linear => Family::Linear,
            }),
            site_intercepts: self.site_intercepts,
        }
    }
}

//! The `cofit` program: the command line, and the start-up of every role of a consortium.
//!
//! This crate parses options and settings files and connects the other crates. It is a library only
//! so that tests and the fuzzer can reach its settings and options.
//!
//! # Example
//!
//! ```
//! use clap::Parser;
//! use cofit::Cli;
//!
//! let submit = ["cofit", "scan", "submit", "--pheno", "disease"];
//! assert!(Cli::try_parse_from(submit).is_ok());
//! // A scan needs a trait.
//! assert!(Cli::try_parse_from(&submit[..3]).is_err());
//! ```

mod audit;
mod charter;
mod combine;
pub mod config;
mod demo;
mod doctor;
mod exporter;
mod fit;
mod fuller_table;
mod genotype_settings;
mod genotypes;
mod history;
mod last_copy;
mod ledger;
mod local;
mod lookup;
mod memory;
mod metric_help;
pub mod node;
mod outgoing_key;
mod output;
mod phenotypes;
mod presence;
mod private_folders;
mod qc;
mod reload;
mod retirement;
mod reversed_variants;
pub mod scan;
mod score;
mod shown;
mod site;
mod site_check;
mod study;
mod variants;
mod verify;
mod waiting;
mod web;
mod withdrawals;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use config::AnalystProfile;
use output::Printer;

const FIRST_STEPS: &str = "\
New here? Run `cofit demo`. Or step by step, as in docs/analysing.md:
  cofit synth --out data
  cofit local up data --state trial
  export COFIT_PROFILE=trial/analyst.toml
  cofit scan submit --pheno disease --covar age,sex,PC1-PC9 --site-intercepts
  cofit web
  cofit local down --state trial";

/// Exact, private genome-wide association studies across a consortium's sites.
#[derive(Parser)]
#[command(version, long_version = long_version(), after_help = FIRST_STEPS)]
pub struct Cli {
    /// Print one JSON object on standard output
    #[arg(long, global = true, help_heading = "For every command")]
    json: bool,
    /// The analyst's profile, which names the charter and the key
    #[arg(long, global = true, env = "COFIT_PROFILE", value_name = "FILE")]
    #[arg(help_heading = "For every command")]
    profile: Option<PathBuf>,
    /// Use this scan's results although a check has found an error in a site's data. May be repeated
    #[arg(long, global = true, value_name = "SCAN", help_heading = "For every command")]
    accept_doubted: Vec<String>,
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Generate a synthetic consortium, start it, run a scan and show the results
    Demo(demo::DemoArgs),
    /// Submit scans, follow them and export their results
    #[command(subcommand)]
    Scan(scan::ScanCommand),
    /// Submit, approve, follow and export a table of scans as one
    #[command(subcommand)]
    Study(study::StudyCommand),
    /// Fit a model without a variant, and write each covariate's estimate
    #[command(after_help = fit::EXAMPLE)]
    Fit(Box<fit::FitArgs>),
    /// Prepare a polygenic score for the charter, or check a prepared one
    #[command(subcommand)]
    Score(score::ScoreCommand),
    /// Write the published rows of some variants in every scan
    Lookup(lookup::LookupArgs),
    /// Write one trait's strata side by side, with the tests between them
    Compare(combine::compare::CompareArgs),
    /// Combine disjoint scans and other cohorts' files by fixed-effects meta-analysis
    Meta(combine::meta::MetaArgs),
    /// List the traits and covariates that the sites can scan, with counts rounded to tens
    Traits,
    /// Print a link to the web page: the queue, the sites, and a live Manhattan plot
    Web(web::WebArgs),
    /// Check exported rows against the sites' signatures
    Verify(verify::VerifyArgs),
    /// Run a whole consortium on this machine, one process for each node
    #[command(subcommand)]
    Local(local::LocalCommand),
    /// Write synthetic cohorts
    Synth(cofit_synth::SynthArgs),
    /// Set up a site that joins a consortium, or check its files
    #[command(subcommand)]
    Site(site::SiteCommand),
    /// Make or rotate a key, or show the public half of one
    #[command(subcommand)]
    Key(charter::KeyCommand),
    /// Write, check or amend the consortium's charter
    #[command(subcommand)]
    Charter(charter::CharterCommand),
    /// Check a node's or an analyst's settings, files, keys, clock, disk and connection
    Doctor(doctor::DoctorArgs),
    /// Make the consortium's variant list
    #[command(subcommand)]
    Variants(variants::VariantsCommand),
    /// Import a site's genotype files into its store
    Import(genotypes::ImportArgs),
    /// Write a site's own report of quality control, with plots
    Qc(qc::QcArgs),
    /// Confirm a site's phenotype files after rows were removed on purpose
    #[command(subcommand)]
    Phenotypes(phenotypes::PhenotypesCommand),
    /// Settle the entries of a site's withdrawal list that are in doubt
    #[command(subcommand)]
    Withdrawals(withdrawals::WithdrawalsCommand),
    /// Build a model of a reference panel that sites can impute from, or audit one
    #[command(subcommand)]
    Panel(cofit_imputation::cli::PanelCommand),
    /// Impute phased array genotypes from a model, into a VCF
    Impute(cofit_imputation::cli::ImputeArgs),
    /// Pin the variant list and every site's genotypes for later scans
    Freeze(genotypes::FreezeArgs),
    /// Accept changed data, or consent to a scan that singles out your site
    #[command(subcommand)]
    History(history::HistoryCommand),
    /// Back up the ledger, or restore it
    #[command(subcommand)]
    Ledger(ledger::LedgerCommand),
    /// Check a site's audit log
    #[command(subcommand)]
    Audit(audit::AuditCommand),
    /// Run a coordinator
    Coordinator(node::NodeArgs),
    /// Run a site's gateway
    Gateway(node::NodeArgs),
    /// Run one of a site's workers
    Worker(node::WorkerArgs),
    /// Run the reference panel's custodian
    Custodian(node::NodeArgs),
    /// Print completions for a shell
    #[command(after_help = "For bash, put this in ~/.bashrc:  source <(cofit completions bash)")]
    Completions { shell: clap_complete::Shell },
}

/// Returns the text of `--version`. It includes the protocol version, because releases with the
/// same protocol version can work together.
fn long_version() -> &'static str {
    format!("{} (protocol {})", env!("CARGO_PKG_VERSION"), cofit_core::PROTOCOL_VERSION).leak()
}

/// Runs the command in the process's arguments, and returns the exit code.
///
/// The embedded ledger starts this same program as its helper process. In that case no command
/// runs.
pub fn main() -> ExitCode {
    cofit_ledger::run_helper_if_asked();
    let cli = Cli::parse();
    let output = Printer::new(cli.json);
    let profile = AnalystProfile { path: cli.profile, accepted_doubts: cli.accept_doubted };
    match run(cli.command, &profile, &output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output.print_error(&error);
            ExitCode::FAILURE
        }
    }
}

/// Dispatches a parsed command.
fn run(command: Command, profile: &AnalystProfile, output: &Printer) -> Result<()> {
    match command {
        Command::Demo(args) => block_on(demo::run(args, output)),
        Command::Scan(command) => block_on(scan::run(command, profile, output)),
        Command::Study(command) => block_on(study::run(command, profile, output)),
        Command::Fit(args) => block_on(fit::run(*args, profile, output)),
        Command::Score(command) => block_on(score::run(command, profile, output)),
        Command::Lookup(args) => block_on(lookup::run(args, profile, output)),
        Command::Compare(args) => block_on(combine::compare::run(args, profile, output)),
        Command::Meta(args) => block_on(combine::meta::run(args, profile, output)),
        Command::Traits => block_on(phenotypes::traits(profile, output)),
        Command::Phenotypes(command) => phenotypes::run(command, output),
        Command::Withdrawals(command) => withdrawals::run(command, output),
        Command::Web(args) => block_on(web::run(args, profile, output)),
        Command::Verify(args) => block_on(verify::run(args, profile, output)),
        Command::Local(command) => block_on(local::run(command, output)),
        Command::Synth(args) => output.print_value(&cofit_synth::run(args)?),
        Command::Site(command) => site::run(command, output),
        Command::Key(command) => charter::run_key(command, output),
        Command::Charter(command) => charter::run(command, output),
        Command::Doctor(args) => block_on(doctor::run(args, profile, output)),
        Command::Variants(command) => variants::run(command, output),
        Command::Qc(args) => qc::run(args, output),
        Command::Import(args) => genotypes::import(args, output),
        Command::Panel(command) => output.print_value(&command.run()?),
        Command::Impute(args) => {
            output.keep_out_of(&args.out);
            cofit_core::private_folder::keep_private(Vec::new());
            output.print_value(&args.run()?)
        }
        Command::Freeze(args) => block_on(genotypes::freeze(args, profile, output)),
        Command::History(command) => block_on(history::run(command, profile, output)),
        Command::Ledger(command) => block_on(ledger::run(command, profile, output)),
        Command::Audit(command) => audit::run(command, output),
        Command::Coordinator(args) => node::coordinator(&args),
        Command::Gateway(args) => node::gateway(&args),
        Command::Worker(args) => node::worker(&args),
        Command::Custodian(args) => node::custodian(&args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "cofit", &mut script);
            let script = String::from_utf8(script)?;
            output.print(&script, &serde_json::json!({ "script": script }))
        }
    }
}

/// Runs an asynchronous command on the calling thread. One more runtime thread keeps the
/// connections alive while the command computes.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    node::runtime(1)?.block_on(command)
}

/// Returns the number of cores that this process may use.
fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Returns this machine's name.
fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

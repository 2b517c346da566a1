//! The one program: every role of a consortium, and every command of its people.
//! It is a library only so that tests and the fuzzer can reach its settings and options.

mod charter;
pub mod config;
mod demo;
mod doctor;
mod exporter;
mod genotypes;
mod ledger;
mod local;
pub mod node;
mod output;
pub mod scan;
mod verify;
mod web;

use std::path::PathBuf;
use std::process::ExitCode;

use anyhow::Result;
use clap::{CommandFactory, Parser, Subcommand};

use config::Profile;
use output::Output;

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
    #[command(subcommand)]
    command: Command,
}

#[derive(Subcommand)]
enum Command {
    /// Make up a consortium, start it, run a scan and show the results
    Demo(demo::Args),
    /// Submit scans, follow them and export their results
    #[command(subcommand)]
    Scan(scan::Command),
    /// Print a link to the web page: the queue, the sites, and a live Manhattan plot
    Web(web::Args),
    /// Check exported rows against the sites' signatures
    Verify(verify::Args),
    /// Run a whole consortium on this machine, one process for each node
    #[command(subcommand)]
    Local(local::Command),
    /// Write synthetic cohorts
    Synth(cofit_synth::SynthArgs),
    /// Make or rotate a key, or show the public half of one
    #[command(subcommand)]
    Key(charter::KeyCommand),
    /// Write, check or amend the consortium's charter
    #[command(subcommand)]
    Charter(charter::Command),
    /// Check a node's or an analyst's settings, files, keys, clock, disk and connection
    Doctor(doctor::Args),
    /// Make the consortium's variant list
    #[command(subcommand)]
    Variants(genotypes::VariantsCommand),
    /// Import a site's genotype files into its store
    Import(genotypes::ImportArgs),
    /// Pool a reference panel into a model that sites can impute from, or audit one
    #[command(subcommand)]
    Panel(cofit_imputation::cli::PanelCommand),
    /// Impute phased array genotypes from a model, into a VCF
    Impute(cofit_imputation::cli::ImputeArgs),
    /// Fix the variant list and every site's genotypes for the scans to come
    Freeze(genotypes::FreezeArgs),
    /// Back up the ledger, or restore it
    #[command(subcommand)]
    Ledger(ledger::Command),
    /// Run a coordinator
    Coordinator(node::Args),
    /// Run a site's gateway
    Gateway(node::Args),
    /// Run one of a site's workers
    Worker(node::Args),
    /// Run the reference panel's custodian
    Custodian(node::Args),
    /// Print completions for a shell
    #[command(after_help = "For bash, put this in ~/.bashrc:  source <(cofit completions bash)")]
    Completions { shell: clap_complete::Shell },
}

/// Releases with the same protocol can work together.
fn long_version() -> &'static str {
    format!("{} (protocol {})", env!("CARGO_PKG_VERSION"), cofit_core::PROTOCOL_VERSION).leak()
}

pub fn main() -> ExitCode {
    cofit_ledger::run_helper_if_asked();
    let cli = Cli::parse();
    let output = Output::new(cli.json);
    match run(cli.command, &Profile(cli.profile), &output) {
        Ok(()) => ExitCode::SUCCESS,
        Err(error) => {
            output.fail(&error);
            ExitCode::FAILURE
        }
    }
}

fn run(command: Command, profile: &Profile, output: &Output) -> Result<()> {
    match command {
        Command::Demo(args) => block_on(demo::run(args, output)),
        Command::Scan(command) => block_on(scan::run(command, profile, output)),
        Command::Web(args) => block_on(web::run(args, profile, output)),
        Command::Verify(args) => block_on(verify::run(args, profile, output)),
        Command::Local(command) => block_on(local::run(command, output)),
        Command::Synth(args) => output.show(&cofit_synth::run(args)?),
        Command::Key(command) => charter::run_key(command, output),
        Command::Charter(command) => charter::run(command, output),
        Command::Doctor(args) => block_on(doctor::run(args, profile, output)),
        Command::Variants(command) => genotypes::variants(command, output),
        Command::Import(args) => genotypes::import(args, output),
        Command::Panel(command) => output.show(&command.run()?),
        Command::Impute(args) => output.show(&args.run()?),
        Command::Freeze(args) => block_on(genotypes::freeze(args, profile, output)),
        Command::Ledger(command) => block_on(ledger::run(command, output)),
        Command::Coordinator(args) => node::coordinator(&args),
        Command::Gateway(args) => node::gateway(&args),
        Command::Worker(args) => node::worker(&args),
        Command::Custodian(args) => node::custodian(&args),
        Command::Completions { shell } => {
            let mut script = Vec::new();
            clap_complete::generate(shell, &mut Cli::command(), "cofit", &mut script);
            let script = String::from_utf8(script)?;
            output.either(&script, &serde_json::json!({ "script": script }))
        }
    }
}

/// The spare thread keeps links alive while a command computes.
fn block_on(command: impl Future<Output = Result<()>>) -> Result<()> {
    node::runtime(1)?.block_on(command)
}

fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

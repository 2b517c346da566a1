//! `cofit site`, whose `init` makes all that a new site needs besides the consortium's own files.

use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use cofit_core::durable;
use cofit_genotypes::{Declarations, VariantList, expand_pattern};
use cofit_masking::{Identity, PublicKey};
use serde_json::json;
use toml::{Value, toml};

use crate::config::{ALL_COLUMNS, GenotypesConfig};
use crate::output::Printer;
use crate::variants::RefOption;

/// Opens a new `gateway.toml`. A setting that is appended to the file would fall into its last table.
const GATEWAY_HEADER: &str = "# Add any setting, such as a proxy, here at the top. Lines at the end belong to the last table.\n";

/// The subcommands of `cofit site`.
#[derive(Subcommand)]
pub(crate) enum SiteCommand {
    /// Write a site's keys, settings and variant list into the current directory
    Init {
        /// The site's genotype files
        #[arg(required = true)]
        genotypes: Vec<PathBuf>,
        /// The site's phenotype file
        #[arg(long, value_name = "FILE", default_value = "phenotypes.tsv")]
        phenotypes: String,
        /// The only columns that scans may use, such as disease,age,sex,PC1-PC10
        #[arg(long, value_name = "A,B,C", value_delimiter = ',')]
        allow: Vec<String>,
        /// Let scans use every column, also those that are added later. Either this or --allow is required
        #[arg(long, conflicts_with = "allow")]
        allow_all: bool,
        /// The address at which the site's workers reach its gateway
        #[arg(long, value_name = "HOST:PORT", default_value = "127.0.0.1:7401")]
        listen: String,
        #[command(flatten)]
        declared: RefOption,
    },
    /// Run the import's tests on a site's files, and draft the declarations that they need
    Check {
        /// The gateway's settings, or those of a worker that imports its own store
        #[arg(
            long,
            visible_alias = "gateway",
            value_name = "FILE",
            default_value = "gateway.toml"
        )]
        config: PathBuf,
    },
}

/// Runs a subcommand of `cofit site`.
pub(crate) fn run(command: SiteCommand, output: &Printer) -> Result<()> {
    match command {
        SiteCommand::Init { genotypes, phenotypes, allow, allow_all, listen, declared } => {
            let allow = if allow_all { vec![ALL_COLUMNS.into()] } else { allow };
            init(genotypes, phenotypes, &allow, listen, declared.into(), output)
        }
        SiteCommand::Check { config } => crate::site_check::run(&config, output),
    }
}

fn init(
    genotypes: Vec<PathBuf>,
    phenotypes: String,
    allow: &[String],
    listen: String,
    declarations: Declarations,
    output: &Printer,
) -> Result<()> {
    ensure!(
        !allow.is_empty(),
        "choose the columns of {phenotypes} that the consortium may analyse: pass --allow A,B,C, or \
         --allow-all"
    );
    ensure!(!Path::new("gateway.toml").exists(), "gateway.toml exists; use another directory");
    ensure!(Path::new(&phenotypes).exists(), "there is no {phenotypes}; name it with --phenotypes");
    let files = Vec::from_iter(genotypes.iter().flat_map(|pattern| expand_pattern(pattern)));
    VariantList::of_declared_files(&files, &declarations)?
        .write_tsv(Path::new("our-variants.tsv"))?;
    let genotypes = GenotypesConfig::new(&genotypes, declarations, "variants.tsv".into(), None);
    let (site_key, worker_key) = (key("site.key")?.to_string(), key("worker.key")?.to_string());

    let (gateway_address, gateway_key) = (listen.clone(), site_key.clone());
    let worker = toml! {
        key = "worker.key"
        gateway = gateway_address
        gateway_key = gateway_key
        store = "state/store"
    };
    let mut gateway = toml! {
        charter = "charter.toml"
        key = "site.key"
        state_dir = "state"
        history_dir = "history"
        listen = listen
        worker_keys = [worker_key]
        phenotypes = phenotypes
        withdrawn = "withdrawn.txt"
    };
    gateway.insert("genotypes".into(), Value::try_from(genotypes)?);
    gateway.insert("allowed_columns".into(), Value::from(crate::scan::expand_ranges(allow)));
    let list = std::fs::File::options().create(true).append(true).mode(0o600).open("withdrawn.txt");
    list.context("cannot create withdrawn.txt")?;
    // The gateway's settings come last, so that an interrupted run can be repeated.
    for (name, text) in [
        ("site.pub", format!("{site_key}\n")),
        ("worker.toml", worker.to_string()),
        ("gateway.toml", format!("{GATEWAY_HEADER}{gateway}")),
    ] {
        durable::write(Path::new(name), text.as_bytes())
            .with_context(|| format!("cannot write {name}"))?;
    }
    let text = "Send the organiser site.pub, our-variants.tsv and roughly how many people you have.\n\
                When you have charter.toml and variants.tsv from them, run:\n  \
                cofit site check --config gateway.toml\n  \
                cofit gateway --config gateway.toml\n  \
                cofit worker --config worker.toml\n  \
                cofit doctor gateway.toml";
    output.print(&text, &json!({ "key": site_key }))
}

/// Returns the public half of the key in this file, which is first created if it does not exist.
fn key(name: &str) -> Result<PublicKey> {
    let path = Path::new(name);
    if !path.exists() {
        Identity::generate().save(path)?;
    }
    Ok(Identity::load(path)?.public())
}

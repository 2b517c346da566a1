//! The arguments and implementations of the commands `cofit panel` and `cofit impute`.

use std::fmt;
use std::path::{Path, PathBuf};

use cofit_core::durable::{folder_of, is_stream, require_not_input};
use cofit_genotypes::{Declarations, RefAllele, SexSource, Strand};
use cofit_masking::Identity;
use serde::Serialize;

use crate::audit::{AuditReport, audit};
use crate::model::Model;
use crate::panel::{Build, DEFAULT_MIN_POOL, ReleaseLog};
use crate::site::{ArrayDeclarations, ArrayGenotypes, MarkerMatching, impute_into_vcf};
use crate::{Error, with_threads};

/// A smaller panel gets a warning, because it imputes only common variants well. The value is a
/// rule of thumb.
const MIN_RECOMMENDED_PANEL_PEOPLE: u32 = 250;

/// The subcommands of `cofit panel`.
#[derive(clap::Subcommand)]
pub enum PanelCommand {
    /// Reduce a phased reference panel to a signed model in which every count pools several people
    Build(BuildArgs),
    /// Check, from the model file alone, its signature and the number of people in every count
    Audit(AuditArgs),
}

/// The arguments of `cofit panel build`.
#[derive(clap::Args)]
pub struct BuildArgs {
    /// Phased haplotypes with no missing calls, as VCF or BCF
    pub panel: PathBuf,
    /// Genetic map with the columns `pos chr cM`, or in PLINK's form
    #[arg(long)]
    pub map: PathBuf,
    /// Where to write the model
    #[arg(long, value_name = "MODEL")]
    pub out: PathBuf,
    /// The minimum number of people in any state, edge or allele count; 1 turns off pooling, and
    /// with it all protection
    #[arg(long, default_value_t = DEFAULT_MIN_POOL, value_parser = clap::value_parser!(u32).range(1..))]
    pub min_pool: u32,
    /// Folder that records the models already released [default: .cofit-custody, beside the panel]
    #[arg(long, env = "COFIT_RELEASE_LOG", value_name = "DIR")]
    pub release_log: Option<PathBuf>,
    /// The custodian's signing key [default: one kept in the release log's folder]
    #[arg(long, value_name = "FILE")]
    pub key: Option<PathBuf>,
    /// Release even though an earlier model has some of the same people, and the two can be differenced
    #[arg(long, visible_alias = "force")]
    pub allow_second_release: bool,
    /// Number of threads [default: one for each core]
    #[arg(long)]
    pub threads: Option<usize>,
}

/// The arguments of `cofit panel audit`.
#[derive(clap::Args)]
pub struct AuditArgs {
    /// The model file to check
    pub model: PathBuf,
    /// Require this many people in every count [default: what the model claims]
    #[arg(long)]
    pub min_pool: Option<u32>,
}

/// The arguments of `cofit impute`.
#[derive(clap::Args)]
pub struct ImputeArgs {
    /// A model from `cofit panel build`
    #[arg(long)]
    pub model: PathBuf,
    /// Phased array genotypes, as VCF or BCF
    #[arg(long, value_name = "ARRAY")]
    pub target: PathBuf,
    /// A table with the columns IID and SEX, which X needs
    #[arg(long, value_name = "FILE")]
    pub sex: Option<PathBuf>,
    /// Declares which allele is the genome's: first, last, listed or unknown. Indel markers need it
    /// if the file's REF is not the panel's throughout
    #[arg(long = "ref", value_name = "PLACE")]
    pub reference: Option<RefAllele>,
    /// Declares the array's strand, so that A/T and C/G markers are used even if its REF is unknown
    #[arg(long)]
    pub forward_strand: bool,
    /// Where to write a .vcf.gz with DS for each person and R2 for each variant
    #[arg(long)]
    pub out: PathBuf,
    /// Number of threads [default: one for each core]
    #[arg(long)]
    pub threads: Option<usize>,
    /// Folder for working files, about 70 kB a person [default: that of --out]
    #[arg(long, value_name = "DIR")]
    pub scratch: Option<PathBuf>,
    /// Use every matching marker without checking it. The benchmark of attacks needs this
    #[arg(long, hide = true)]
    pub no_checks: bool,
    /// Follow only the model's edges, which imputes worse. The benchmark of attacks needs this
    #[arg(long, hide = true)]
    pub no_jumps: bool,
}

impl PanelCommand {
    /// Runs the subcommand, and returns the audit of the model that it built or checked.
    ///
    /// # Errors
    ///
    /// Fails as [`Build::run`] and [`audit()`] do, or if the release log or the key cannot be
    /// opened.
    pub fn run(self) -> Result<AuditReport, Error> {
        match self {
            Self::Build(args) => args.run(),
            Self::Audit(args) => audit(&args.model, args.min_pool),
        }
    }
}

impl BuildArgs {
    /// Builds the model, and audits what was written.
    fn run(&self) -> Result<AuditReport, Error> {
        std::fs::metadata(&self.panel).map_err(Error::io(&self.panel))?;
        let inputs = Vec::from_iter([&self.panel, &self.map].into_iter().chain(&self.key));
        require_not_input(&self.out, &inputs).map_err(Error::io(&self.out))?;
        // Ignoring the variable would start an empty log, and so hide the earlier releases.
        if self.release_log.is_none() && std::env::var_os("COFIT_CUSTODY").is_some() {
            let problem = "the variable is now called COFIT_RELEASE_LOG; rename it";
            return Err(Error::input(Path::new("COFIT_CUSTODY"), problem));
        }
        let folder = &self.release_log;
        let release_log =
            folder.as_deref().map_or_else(|| default_release_log(&self.panel), ReleaseLog::open)?;
        let identity = match &self.key {
            Some(path) => Identity::load(path)?,
            None => release_log.identity()?,
        };
        let build = Build {
            panel: &self.panel,
            map: &self.map,
            out: &self.out,
            min_pool: self.min_pool,
            identity: &identity,
            release_log: &release_log,
            allow_second_release: self.allow_second_release,
        };
        let built = with_threads(self.threads.unwrap_or(0), || build.run())?;
        if built.too_rare > 0 {
            eprintln!(
                "left out {} variants with fewer than {} carriers",
                built.too_rare, self.min_pool
            );
        }
        if built.people < MIN_RECOMMENDED_PANEL_PEOPLE {
            eprintln!(
                "a panel of {} people is too small to impute any but common variants well",
                built.people
            );
        }
        audit(&self.out, None)
    }
}

/// Opens the release log beside the panel, so that every account that builds from the panel shares
/// it.
///
/// The user's home folder is used only if no log exists there and none can be created.
fn default_release_log(panel: &Path) -> Result<ReleaseLog, Error> {
    let beside = folder_of(panel).join(".cofit-custody");
    ReleaseLog::open(&beside).or_else(|error| {
        match std::env::home_dir().filter(|_| !beside.exists()) {
            Some(home) => ReleaseLog::open(&home.join(".local/state/cofit/custody")),
            None => Err(error),
        }
    })
}

/// A summary of a finished run of `cofit impute`.
#[derive(Serialize)]
pub struct ImputationSummary {
    /// The model's digest, in hexadecimal.
    pub model: String,
    /// The number of people who were imputed.
    pub people: usize,
    /// The number of variants that were written.
    pub variants: u64,
    /// How the array's markers matched the model's variants.
    pub array: MarkerMatching,
    /// What the checks of the array found. The VCF's header keeps the same.
    pub warnings: Vec<String>,
}

impl fmt::Display for ImputationSummary {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "imputed {} variants in {} people from model {:.12}",
            self.variants, self.people, self.model
        )
    }
}

impl ImputeArgs {
    /// Imputes the array genotypes into a VCF, and prints any notices to standard error.
    ///
    /// # Errors
    ///
    /// Fails as [`Model::open`], [`ArrayGenotypes::read`] and [`impute_into_vcf`] do.
    pub fn run(self) -> Result<ImputationSummary, Error> {
        with_threads(self.threads.unwrap_or(0), || self.impute())
    }

    fn impute(&self) -> Result<ImputationSummary, Error> {
        require_not_input(&self.out, &[&self.model, &self.target]).map_err(Error::io(&self.out))?;
        require_not_input(&self.out, self.sex.as_slice()).map_err(Error::io(&self.out))?;
        let model = Model::open(&self.model)?;
        let beside = || match is_stream(&self.out) {
            true => std::env::temp_dir(),
            false => folder_of(&self.out).into(),
        };
        let declared = Declarations {
            reference: self.reference,
            sex: self.sex.clone().map(SexSource::File),
            strand: self.forward_strand.then_some(Strand::Forward),
            ..Declarations::default()
        };
        let mut array = ArrayGenotypes::read_with(
            &self.target,
            &ArrayDeclarations::read(&declared, &self.target)?,
            &model,
            &self.scratch.clone().unwrap_or_else(beside),
            !self.no_checks,
        )?;
        array.has_jumps = !self.no_jumps;
        array.matching().notices().iter().for_each(|notice| eprintln!("{notice}"));
        let warnings: Vec<_> = array.warnings().iter().map(|w| w.warning.to_string()).collect();
        warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        Ok(ImputationSummary {
            warnings,
            model: model.manifest().digest().to_string(),
            people: array.people().len(),
            variants: impute_into_vcf(&model, &array, &self.out)?,
            array: array.matching().clone(),
        })
    }
}

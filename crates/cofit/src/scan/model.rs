//! The options of `cofit scan submit` that choose the regression model.

use std::ops::Range;
use std::time::Duration;

use anyhow::{Result, bail, ensure};
use cofit_client::Analyst;
use cofit_core::{
    Analysis, Coding, ColumnValue, Digest, Family, Filter, Firth, NamedVariant, Segment, Test,
    expand_column_range,
};
use cofit_genotypes::{ChromosomeKey, ListExcerpt, VariantList, VariantNames, chromosome_key};
use cofit_protocol::Selection;

/// How long the sites may take to say whether a column is named like a range. It was not tuned.
const COLUMN_LOOK_UP_TIMEOUT: Duration = Duration::from_secs(15);

/// The options that choose a scan's model.
#[derive(clap::Args)]
#[command(next_help_heading = "Model")]
pub(crate) struct ModelArgs {
    /// Covariates: columns, or expressions such as age^2, age*sex, log(bmi) and rint(bmi).
    /// PC1-PC10 stands for PC1,PC2,...,PC10
    #[arg(long, alias = "covar-name", value_delimiter = ',', num_args = 1.., value_name = "A,B,C")]
    covar: Vec<String>,
    /// Covariate columns that hold labels, such as a genotyping batch
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    cat_covar: Vec<String>,
    /// Covariates with a coefficient at each site, such as each site's own principal components.
    /// Implies --site-intercepts
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    site_covar: Vec<String>,
    /// Columns of labels that are each site's own, such as its batches. Implies --site-intercepts
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    site_cat_covar: Vec<String>,
    /// Analyse only the samples that meet this condition, such as 'age<50'. If it is repeated, all
    /// must hold
    #[arg(long, value_name = "CONDITION")]
    keep_if: Vec<Filter>,
    /// By default logistic for a 0/1 trait, and linear for any other
    #[arg(long, value_enum)]
    model: Option<FamilyArg>,
    /// For --model cox: the column with the time of the event, or of the end of follow-up
    #[arg(long, value_name = "COLUMN")]
    time: Option<String>,
    /// For --model cox: the column with the time at which follow-up began, such as the age at recruitment
    #[arg(long, value_name = "COLUMN")]
    entry: Option<String>,
    /// How the effect depends on the number of ALT alleles
    #[arg(long, value_enum, default_value = "additive")]
    coding: CodingArg,
    /// Have each site adjust for this many principal components of its own genotypes, up to 20.
    /// Implies --site-intercepts
    #[arg(long, value_name = "K", value_parser = clap::value_parser!(u8).range(0..=i64::from(cofit_core::MAX_SITE_PCS)))]
    site_pcs: Option<u8>,
    /// Fit an intercept for each site. Most consortia need this
    #[arg(long)]
    site_intercepts: bool,
    /// Run a model that has no site intercepts even if the sites differ in the trait, at the risk of
    /// false associations. Options that imply --site-intercepts still do
    #[arg(long, conflicts_with = "site_intercepts")]
    pub(super) no_site_intercepts: bool,
    /// Scan the inverse-normal ranks of the trait's residuals on the covariates, within each site.
    /// Implies --site-intercepts
    #[arg(long)]
    pub(super) rint_residuals: bool,
    /// Analyse only the samples that have this value, such as sex=2
    #[arg(long, value_parser = parse_column_value, value_name = "COLUMN=VALUE")]
    stratum: Option<ColumnValue>,
    /// Variants to adjust for, by ID or as CHR:POS:REF:ALT
    #[arg(long, value_delimiter = ',', value_name = "A,B,C")]
    condition: Vec<String>,
    /// Firth's fit instead of log-F where ML fails, also below a Wald p-value, or for all [default: off]
    #[arg(long, value_parser = parse_firth, value_name = "off|fallback|P|all")]
    pub(super) firth: Option<Firth>,
    /// The test that gives a logistic model's p-values
    #[arg(long, value_enum, default_value = "lrt")]
    test: TestArg,
    /// Take offsets from each site's REGENIE step 1 run, NAME_pred.list beside its phenotype file
    #[arg(long, value_name = "NAME")]
    offsets: Option<String>,
    /// Have each site fit offsets from its own genotypes, which allow for relatives and add power.
    /// Implies --site-intercepts
    #[arg(long)]
    polygenic: bool,
    /// A male's dosage on X, outside the pseudoautosomal regions
    #[arg(long, value_enum, default_value = "0/2", requires_ifs = [("0/1", "males"), ("0/1", "build")])]
    x_males: MaleCoding,
    /// Who is male, such as sex=1, for --x-males 0/1
    #[arg(long, value_parser = parse_column_value, value_name = "COLUMN=VALUE")]
    males: Option<ColumnValue>,
    /// The genome build, which places the pseudoautosomal regions, for --x-males 0/1
    #[arg(long, value_enum)]
    build: Option<GenomeBuild>,
    /// Add a column INFO, the imputation quality over all analysed samples
    #[arg(long)]
    info: bool,
    /// Add the columns ALT_FREQ_CASES and ALT_FREQ_CONTROLS, for a binary trait
    #[arg(long)]
    case_freq: bool,
    /// Test whether each locus's lead has the same effect at all sites: HET_Q, HET_DF and HET_P
    #[arg(long)]
    heterogeneity: bool,
    /// Also fit each gene's burden masks, for `cofit scan genes`
    #[arg(long)]
    masks: bool,
    /// Fit every variant by Newton-Raphson without approximations. This is the slow reference for
    /// the default method
    #[arg(long)]
    full_newton: bool,
}

/// The values of `--model`.
#[derive(Clone, Copy, clap::ValueEnum)]
enum FamilyArg {
    Logistic,
    Linear,
    /// Proportional hazards of a 0/1 event, stratified by site. It needs --time
    Cox,
}

/// The values of `--coding`.
#[derive(Clone, Copy, clap::ValueEnum)]
enum CodingArg {
    /// Each copy has the same effect
    Additive,
    /// One or two copies against none
    Dominant,
    /// Two copies against fewer
    Recessive,
}

/// The values of `--test`.
#[derive(Clone, Copy, clap::ValueEnum)]
enum TestArg {
    /// The likelihood-ratio test, penalised in Firth's fit
    Lrt,
    /// Wald's test, which gives too many false positives for rare traits
    Wald,
}

/// The values of `--x-males`.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum MaleCoding {
    /// Code a male like a homozygous female
    #[value(name = "0/2")]
    Doubled,
    /// One copy counts once
    #[value(name = "0/1")]
    Single,
}

/// The values of `--build`.
#[derive(Clone, Copy, clap::ValueEnum)]
pub(crate) enum GenomeBuild {
    #[value(alias = "GRCh37", alias = "hg19")]
    B37,
    #[value(alias = "GRCh38", alias = "hg38")]
    B38,
}

impl GenomeBuild {
    /// Returns the build that a variant list names. It fails for one whose pseudoautosomal regions are not known.
    pub(crate) fn of_list(name: &str) -> Result<Self> {
        let usual = cofit_genotypes::usual_build_name(name).unwrap_or(name);
        <Self as clap::ValueEnum>::from_str(usual, true).or_else(|_| {
            bail!("the variant list is on {name}, and --x-males 0/1 knows only GRCh37 and GRCh38")
        })
    }

    /// Returns the positions of X between its two pseudoautosomal regions.
    fn hemizygous(self) -> Range<u32> {
        match self {
            Self::B37 => 2_699_521..154_931_044,
            Self::B38 => 2_781_480..155_701_383,
        }
    }
}

fn parse_column_value(text: &str) -> Result<ColumnValue, String> {
    let parts =
        text.split_once('=').filter(|(column, label)| !column.is_empty() && !label.is_empty());
    let (column, label) = parts.ok_or("write a column and a value, such as sex=2")?;
    Ok(ColumnValue { column: column.into(), label: cofit_core::unquoted(label).into() })
}

fn parse_firth(text: &str) -> Result<Firth, String> {
    match (text, text.parse::<f64>()) {
        ("off", _) => Ok(Firth::Off),
        ("all", _) => Ok(Firth::All),
        ("fallback", _) => Ok(Firth::Fallback),
        (_, Ok(p)) if 0.0 < p && p < 1.0 => Ok(Firth::Below(p)),
        _ => Err("write off, fallback, all, or a p-value such as 0.01".into()),
    }
}

impl ModelArgs {
    /// Builds the analysis that the options describe, with an empty phenotype for the caller to
    /// fill in. The variant list is fetched only if an option needs it.
    pub(crate) async fn resolve(
        &self,
        analyst: &mut Analyst,
        freeze: Digest,
        variants: &Selection,
    ) -> Result<Analysis> {
        let halves = self.x_males == MaleCoding::Single;
        ensure!(
            halves || self.males.is_none(),
            "--males is only for --x-males 0/1; for a scan of males, use --stratum"
        );
        match matches!(self.model, Some(FamilyArg::Cox)) {
            true => ensure!(self.time.is_some(), "--model cox needs --time COLUMN"),
            false => ensure!(
                self.time.is_none() && self.entry.is_none(),
                "--time and --entry are for Cox regression; add --model cox"
            ),
        }
        let columns = self.columns_named_like_ranges(analyst).await;
        let expand_ranges = |names| expand_ranges_except(names, &columns);
        let mut analysis = Analysis {
            phenotype: String::new(),
            covariates: expand_ranges(&self.covar),
            categorical: expand_ranges(&self.cat_covar),
            site_covariates: expand_ranges(&self.site_covar),
            site_categorical: expand_ranges(&self.site_cat_covar),
            filters: self.keep_if.clone(),
            family: self.model.map(|model| match model {
                FamilyArg::Logistic | FamilyArg::Cox => Family::Logistic,
                FamilyArg::Linear => Family::Linear,
            }),
            site_intercepts: self.site_intercepts,
            full_newton: self.full_newton,
            stratum: self.stratum.clone(),
            conditioning: Vec::new(),
            firth: self.firth.unwrap_or_default(),
            test: match self.test {
                TestArg::Lrt => Test::LikelihoodRatio,
                TestArg::Wald => Test::Wald,
            },
            offsets: self.offsets.clone(),
            males: self.males.clone(),
            segments: Vec::new(),
            options: cofit_core::ModelOptions {
                info: self.info,
                rint_residuals: self.rint_residuals,
                case_frequencies: self.case_freq,
                site_pcs: self.site_pcs.unwrap_or(0),
                autosomes: Default::default(),
                coding: match self.coding {
                    CodingArg::Additive => Coding::Additive,
                    CodingArg::Dominant => Coding::Dominant,
                    CodingArg::Recessive => Coding::Recessive,
                },
                heterogeneity: self.heterogeneity,
                masks: self.masks,
                polygenic: self.polygenic,
                time: self.time.clone(),
                entry: self.entry.clone(),
            },
        };
        analysis.check_cox().map_err(anyhow::Error::msg)?;
        if halves || analysis.has_offsets() || !self.condition.is_empty() {
            let needs_segments = halves || analysis.has_offsets();
            let query = (!needs_segments).then(|| {
                VariantNames::from_iter(self.condition.iter().map(String::as_str)).query()
            });
            let found = analyst.find_variants(freeze, query).await?;
            analysis.conditioning =
                self.condition.iter().map(|name| find(&found, name)).collect::<Result<_>>()?;
            // Without a query, the excerpt is the whole list.
            if needs_segments {
                let build = self.build.filter(|_| halves);
                analysis.segments = segments(found.by_place(), (&analysis, variants), build);
            }
        }
        let has_hemizygous = analysis.segments.iter().any(|segment| segment.hemizygous);
        ensure!(
            has_hemizygous || !halves,
            "the scan has no variant on X outside the pseudoautosomal regions; leave out --x-males"
        );
        Ok(analysis)
    }

    /// Names an option that is set, and that affects only the variants' fits.
    pub(super) fn option_for_variants(&self) -> Option<&'static str> {
        let options = [
            ("--offsets", self.offsets.is_some()),
            ("--polygenic", self.polygenic),
            ("--coding", !matches!(self.coding, CodingArg::Additive)),
            ("--firth", self.firth.is_some_and(|it| it != Firth::Off)),
            ("--x-males", self.x_males == MaleCoding::Single),
            ("--info", self.info),
            ("--case-freq", self.case_freq),
            ("--heterogeneity", self.heterogeneity),
            ("--masks", self.masks),
        ];
        options.into_iter().find(|it| it.1).map(|it| it.0)
    }

    /// Asks the sites which of the options' ranges are in fact a column's name.
    ///
    /// The answer costs a pass over every site's table, so it is not sought for principal components,
    /// nor awaited for long. A site fails the scan if it has such a column after all.
    async fn columns_named_like_ranges(&self, analyst: &mut Analyst) -> Vec<String> {
        let lists = [&self.covar, &self.cat_covar, &self.site_covar, &self.site_cat_covar];
        let is_in_doubt = |name: &String| {
            expand_column_range(name).is_some() && !name.to_ascii_lowercase().contains("pc")
        };
        if !lists.into_iter().flatten().any(is_in_doubt) {
            return Vec::new();
        }
        match tokio::time::timeout(COLUMN_LOOK_UP_TIMEOUT, analyst.traits()).await {
            Ok(Ok(list)) => list.traits.into_iter().map(|column| column.name).collect(),
            _ => Vec::new(),
        }
    }
}

/// Returns the runs of variants that need their own treatment in an `analysis` of these `variants`: each chromosome
/// if there are offsets, and the hemizygous part of X in the build `halved_on`.
pub(crate) fn segments(
    list: &VariantList,
    (analysis, variants): (&Analysis, &Selection),
    halved_on: Option<GenomeBuild>,
) -> Vec<Segment> {
    let mut segments = Vec::new();
    for (name, all) in list.chromosomes() {
        let (chromosome, build) = match chromosome_key(&name) {
            ChromosomeKey::Autosome(number @ 1..=22) => (number as u8, None),
            ChromosomeKey::X => (23, halved_on),
            _ => continue,
        };
        let first_from = |position| list.partition_point(&all, |at| at < position);
        let middle = build
            .map(GenomeBuild::hemizygous)
            .map_or(all.end..all.end, |p| first_from(p.start)..first_from(p.end));
        let parts = [
            (all.start..middle.start, false),
            (middle.clone(), true),
            (middle.end..all.end, false),
        ];
        let special =
            parts.into_iter().filter(|(_, hemizygous)| *hemizygous || analysis.has_offsets());
        segments.extend(special.map(|(variants, hemizygous)| Segment {
            variants,
            chromosome,
            hemizygous,
        }));
    }
    let is_used =
        |v| variants.contains(v) || analysis.conditioning.iter().any(|one| one.variant == v);
    segments.retain(|segment| segment.variants.clone().any(is_used));
    segments
}

/// Finds the one variant with this ID or `CHR:POS:REF:ALT`.
fn find(variants: &ListExcerpt, name: &str) -> Result<NamedVariant> {
    let names = VariantNames::from_iter([name]);
    let mut matches = variants.iter().filter(|(_, v)| names.naming(v).next().is_some());
    match (matches.next(), matches.next()) {
        (Some((variant, found)), None) => Ok(NamedVariant { variant, name: found.positional_id() }),
        (None, _) => {
            bail!("--condition: the freeze has no variant {name}; name one as in the results")
        }
        _ => bail!("--condition: several variants have the ID {name}; write CHR:POS:REF:ALT"),
    }
}

/// Expands ranges of column names such as `PC1-PC10`, and drops empty names.
pub(crate) fn expand_ranges(names: &[String]) -> Vec<String> {
    expand_ranges_except(names, &[])
}

/// Does what [`expand_ranges`] does, but keeps the exact name of any of the `columns`.
fn expand_ranges_except(names: &[String], columns: &[String]) -> Vec<String> {
    let expand = |name: &String| expand_column_range(name).filter(|_| !columns.contains(name));
    let names = names.iter().filter(|name| !name.is_empty());
    names.flat_map(|name| expand(name).unwrap_or_else(|| vec![name.clone()])).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn plain_is_an_alias_of_full_newton() {
        #[derive(clap::Parser)]
        struct Options {
            #[command(flatten)]
            model: ModelArgs,
        }
        let is_set =
            |flag| <Options as clap::Parser>::parse_from(["submit", flag]).model.full_newton;
        assert_eq!(["--full-newton", "--info"].map(is_set), [true, false]);
    }

    #[test]
    fn only_true_ranges_are_expanded() {
        let names = ["PC9-PC11", "x-09-x-10", "21022-0.0", "31-40", "PC3-PC1", "a1-b2", ""];
        assert_eq!(
            expand_ranges(&names.map(String::from)).join(" "),
            "PC9 PC10 PC11 x-09 x-10 21022-0.0 31-40 PC3-PC1 a1-b2"
        );
    }
}

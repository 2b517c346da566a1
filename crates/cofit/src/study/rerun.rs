//! `cofit study rerun`, which submits a study's requests again, on the present freeze and the present sites.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use clap::ValueEnum;
use cofit_client::Analyst;
use cofit_core::VariantIndex;
use cofit_genotypes::VariantList;
use cofit_protocol::{ScanRequest, Selection, StudyRow};

use crate::output::Printer;
use crate::scan::{GenomeBuild, parse_timeout, segments};

/// The options of `cofit study rerun`.
#[derive(clap::Args)]
pub(crate) struct RerunArgs {
    /// The name under which the study was submitted
    name: String,
    /// The name of the new study. Repeating the command with it runs nothing twice
    #[arg(long = "as", value_name = "NEW")]
    new_name: String,
    /// Ask for the sites' verdict on every scan, and run nothing
    #[arg(long)]
    dry_run: bool,
    /// How long the sites accept the requests
    #[arg(long, value_name = "TIME", default_value = "30d", value_parser = parse_timeout)]
    expires_in: Duration,
}

/// Submits the new study, and prints what `cofit study submit` does.
pub(super) async fn run(analyst: &mut Analyst, args: RerunArgs, output: &Printer) -> Result<()> {
    let RerunArgs { name, new_name, dry_run, expires_in } = args;
    StudyRow::check_name(&new_name).map_err(|problem| anyhow!("--as: {problem}"))?;
    ensure!(new_name != name, "--as must give a new name; `cofit study resume` continues {name}");
    let scans = analyst.study(&name).await?;
    super::require_more_than_dry_run(&name, &scans)?;
    let freeze = analyst.current_freeze().await?.digest;
    let before = analyst.freeze_outline(scans[0].freeze).await?;
    let mut lists = None;
    if analyst.freeze_outline(freeze).await?.list != before.list {
        let old = analyst.find_variants(scans[0].freeze, None).await?.list;
        lists = Some(Lists::new(old, analyst.find_variants(freeze, None).await?.list));
    }
    let mut all: Vec<ScanRequest> = Vec::new();
    for (row, scan) in (1..).zip(&scans) {
        let mut request = cofit_client::snapshot(analyst, &scan.id).await?.request.body;
        let is_in_place = request.study().is_some_and(|it| it.name == name && it.row == row);
        ensure!(
            is_in_place && request.freeze == scans[0].freeze,
            "scan {} is not part of study {name}",
            scan.id
        );
        if request.sites == before.sites {
            request.sites = analyst.charter.site_set();
        }
        let mut fit = || {
            analyst
                .charter
                .check_site_set(&request.sites)
                .map_err(|it| anyhow!("--sites: {it}"))?;
            lists.as_mut().map_or(Ok(()), |lists| lists.renumber(&mut request))
        };
        fit().with_context(|| {
            let row = super::status::name(scan);
            format!("{row} cannot be rerun as it is; edit the study's file, and submit that")
        })?;
        (request.freeze, request.dry_run) = (freeze, dry_run);
        (request.nonce, request.labels.request_key) = (cofit_client::fresh_nonce(), None);
        all.push(request);
    }
    if lists.is_some_and(|it| it.has_partial_chromosomes) {
        eprintln!(
            "notice: the variant list has changed. A scan of a part of a chromosome keeps its variants \
             there, and gains none"
        );
    }
    let lifetimes = vec![expires_in; all.len()];
    super::submit::submit(analyst, &new_name, all, &lifetimes, output).await
}

/// The variant lists of a study's freeze and of the present one.
struct Lists {
    old: VariantList,
    new: VariantList,
    /// The new index of each old variant, once some scan has needed one.
    indices: Option<Vec<Option<VariantIndex>>>,
    /// Whether some scan has selected only a part of a chromosome.
    has_partial_chromosomes: bool,
}

impl Lists {
    fn new(old: VariantList, new: VariantList) -> Self {
        Self { old, new, indices: None, has_partial_chromosomes: false }
    }

    fn new_index(&mut self, variant: VariantIndex) -> Option<VariantIndex> {
        let indices = self.indices.get_or_insert_with(|| {
            let new: HashMap<_, _> =
                self.new.iter().map(|it| it.positional_id()).zip(0..).collect();
            self.old.iter().map(|it| new.get(&it.positional_id()).copied()).collect()
        });
        *indices.get(variant as usize)?
    }

    /// Makes a `request` on the old list name the same variants in the new one.
    fn renumber(&mut self, request: &mut ScanRequest) -> Result<()> {
        let old = request.clone();
        request.variants = self.selection(&old.variants);
        ensure!(request.variants.count() > 0, "the variant list has none of its variants");
        for named in &mut request.analysis.conditioning {
            let lost = || format!("the variant list no longer has {}", named.name);
            named.variant = self.new_index(named.variant).with_context(lost)?;
        }
        if old.analysis.segments.is_empty() {
            return Ok(());
        }
        // A request does not name its build, so each one that gives the old segments is tried.
        let builds = GenomeBuild::value_variants().iter().copied().map(Some).chain([None]);
        let builds = builds.filter(|&build| {
            build.is_some() == old.analysis.segments.iter().any(|it| it.hemizygous)
                && segments(&self.old, (&old.analysis, &old.variants), build)
                    == old.analysis.segments
        });
        let mut all = Vec::from_iter(
            builds.map(|it| segments(&self.new, (&request.analysis, &request.variants), it)),
        );
        all.dedup();
        let Ok([only]) = <[_; 1]>::try_from(all) else {
            bail!("its request does not show in which build to find the hemizygous part of X");
        };
        request.analysis.segments = only;
        Ok(())
    }

    /// Returns the new list's variants that stand for `selected`. A whole chromosome stays whole.
    fn selection(&mut self, selected: &Selection) -> Selection {
        if selected.count() == u64::from(self.old.len()) {
            return Selection::all(self.new.len());
        }
        let new = BTreeMap::from_iter(self.new.chromosomes());
        let mut variants = Vec::new();
        for (name, all) in Vec::from_iter(self.old.chromosomes()) {
            if selected.covers(&all) {
                variants.extend(new.get(&name).cloned().unwrap_or_default());
            } else if selected.overlaps(&all) {
                self.has_partial_chromosomes = true;
                variants.extend(
                    all.filter(|&it| selected.contains(it)).filter_map(|it| self.new_index(it)),
                );
            }
        }
        variants.sort_unstable();
        variants.into_iter().collect()
    }
}

//! One scan of a consortium's folder on one thread, with no masks and no network. It prints what
//! each kind of round costs, and can write the rows for the oracle. `journal/light-rounds.md` used it.
//!
//! ```text
//! cargo run --release -p light-rounds -- DATA --pheno disease --covar age,sex [--plain] [--out FILE]
//! ```

mod meters;

use std::collections::BTreeMap;
use std::error::Error;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use cofit_cohort::Table;
use cofit_genotypes::{Import, Shard, Store, VariantList, find_genotype_files};
use cofit_kernels::{Prepared, Scratch};
use cofit_regression::{Patience, SiteModel, fit_batch, fit_null};
use cofit_report::{Provenance, Results};
use cofit_study::sum::{LocalSum, local_sums};
use cofit_study::{Analysis, Level, Outcome, Row, Rules, Segment, SiteName};
use futures::executor::block_on;
use futures::future::try_join_all;

use self::meters::{Cost, Seat, Worker};

type Fallible<T> = Result<T, Box<dyn Error>>;

#[derive(Parser)]
struct Args {
    /// Stores are kept in DATA/stores.
    data: PathBuf,
    #[arg(long)]
    pheno: String,
    #[arg(long, value_delimiter = ',')]
    covar: Vec<String>,
    #[arg(long)]
    site_intercepts: bool,
    /// Full rounds for every variant.
    #[arg(long)]
    plain: bool,
    /// Halve the dosages of those who have 1 in this column, as on X, at every variant.
    #[arg(long)]
    males: Option<String>,
    #[arg(long, default_value_t = 20)]
    min_carriers: u32,
    /// The most variants of several chunks that go through the people together.
    #[arg(long, default_value_t = 192)]
    together: usize,
    #[arg(long)]
    out: Option<PathBuf>,
}

struct Site {
    name: SiteName,
    people: usize,
    model: SiteModel,
    seat: Seat,
    worker: Worker,
}

fn main() -> Fallible<()> {
    let args = Args::parse();
    let list = Arc::new(VariantList::read_tsv(&args.data.join("variants.tsv"))?);
    let folders = std::fs::read_dir(args.data.join("sites"))?.map(|entry| Ok(entry?.path()));
    let mut folders = folders.collect::<Fallible<Vec<PathBuf>>>()?;
    folders.sort();
    let stores = folders.iter().map(|folder| import(&args, &list, folder));
    let stores = stores.collect::<Fallible<Vec<Store>>>()?;

    let started = Instant::now();
    let seats = folders.iter().zip(stores).zip(local_sums(folders.len()));
    let plans = seats.map(|((folder, store), sum)| plan(&args, folder, store, sum));
    let mut sites = block_on(try_join_all(plans))?;
    println!("once per scan: {:.2} s", started.elapsed().as_secs_f64());

    let (started, rules) =
        (Instant::now(), Rules { min_carriers: args.min_carriers, ..Rules::default() });
    let scans = sites.iter_mut().map(|site| scan(site, &rules, list.len()));
    let rows = block_on(try_join_all(scans))?.swap_remove(0);
    print_costs(&sites, &rows, started.elapsed());

    if let Some(out) = &args.out {
        let mut results = Results::new(list, Provenance::default());
        let analysing = sites.iter().filter(|site| site.people > 0).map(|site| site.name.clone());
        let people = sites.iter().map(|site| site.people as u32).sum();
        let cohort = results.add_cohort(analysing.collect(), people);
        rows.into_iter().try_for_each(|row| results.insert(cohort, row))?;
        cofit_report::write_export(&results, cofit_report::Format::Tsv, out, |_| Vec::new())?;
    }
    Ok(())
}

fn name_of(folder: &Path) -> String {
    folder.file_name().unwrap_or_default().to_string_lossy().into_owned()
}

fn import(args: &Args, list: &VariantList, folder: &Path) -> Fallible<Store> {
    let store = &args.data.join("stores").join(name_of(folder));
    if !store.exists() {
        let files = &find_genotype_files(folder)?;
        Import { threads: 8, ..Import::new(files, list, store) }.run()?;
    }
    Ok(Store::open(store)?)
}

async fn plan(args: &Args, folder: &Path, store: Store, sum: LocalSum) -> Fallible<Site> {
    let (name, mut seat) = (SiteName::from(&*name_of(folder)), Seat { sum, words: 0 });
    let analysis = Analysis {
        phenotype: args.pheno.clone(),
        covariates: args.covar.clone(),
        site_intercepts: args.site_intercepts,
        males: args.males.clone().map(|column| Level { column, label: "1".into() }),
        ..Analysis::default()
    };
    let (table, ids) = (Table::read(&folder.join("phenotypes.tsv"))?, &store.inventory().people);
    let recipe =
        cofit_cohort::agree(Ok(&table), &name, ids, &analysis, &Rules::default(), &mut seat).await;
    let columns =
        cofit_cohort::columns(&table, ids, &recipe.map_err(|problem| problem.to_string())?)?;
    let null = fit_null(&columns, &mut seat).await?;
    let on_x = Segment { variants: 0..u32::MAX, chromosome: 23, hemizygous: true };
    let null = null.for_segment(&on_x, &columns, &mut seat).await?;
    let model = SiteModel::new(&if args.plain { null.without_shortcuts() } else { null }, &columns);
    let prepared = Prepared::new(model.design().clone());
    let (scratch, together) = (Scratch::default(), args.together);
    let worker = Worker { store, prepared, scratch, together, costs: BTreeMap::new() };
    seat.words = 0;
    Ok(Site { name, people: columns.analysed_count(), model, seat, worker })
}

async fn scan(site: &mut Site, rules: &Rules, variants: u32) -> Fallible<Vec<Row>> {
    let (mut left, mut rows): (Vec<u32>, Vec<Row>) = ((0..variants).collect(), Vec::new());
    for patience in [Patience::FewRounds, Patience::ToTheEnd] {
        for batch in left.chunks(512) {
            let (seat, worker) = (&mut site.seat, &mut site.worker);
            rows.extend(fit_batch(&site.model, rules, batch, patience, seat, worker).await);
        }
        rows.sort_by_key(|row| row.variant);
        left.retain(|variant| rows.binary_search_by_key(variant, |row| row.variant).is_err());
    }
    Ok(rows)
}

fn print_costs(sites: &[Site], rows: &[Row], mut time: Duration) {
    let fitted = rows.iter().filter(|row| matches!(row.outcome, Outcome::Fitted(..))).count();
    let dosages = (fitted * sites.iter().map(|site| site.people).sum::<usize>()) as f64;
    let each = |time: Duration| time.as_secs_f64() * 1e9 / dosages;
    let bytes = 8.0 * sites[0].seat.words as f64 / rows.len() as f64;
    println!("{fitted} fitted, {:.3} ns a dosage, {bytes:.0} bytes a variant", each(time));
    for (kind, Cost { variants, .. }) in &sites[0].worker.costs {
        let spent =
            sites.iter().filter_map(|site| site.worker.costs.get(kind)).map(|cost| cost.time).sum();
        time -= spent;
        println!(
            "{kind:>9} {:7.3} ns, {:6.3} times a variant",
            each(spent),
            *variants as f64 / rows.len() as f64
        );
    }
    println!("{:>9} {:7.3} ns", "steps", each(time));
}

//! Records the largest site's tasks in a week of scans, and replays them on one thread.
//!
//! `record DATA own|shared OUT [TRAITS]` needs a store in each site's folder. `replay OUT DATA [TRAITS]`.
//! Each store is `cofit synth --preset P --variants 1000000 --site S --shard 3/977 --store DATA/sites/S/store`. `SITE=14` replays the smallest site.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::sum::{LocalSum, local_sums};
use cofit_core::*;
use cofit_genotypes::Store;
use cofit_kernels::{PreparedDesign, Scratch};
use cofit_regression::*;
use futures::{executor::block_on, future::join_all};
use rayon::prelude::*;
use rustix::time::{ClockId, clock_gettime};

fn now() -> f64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec as f64 + 1e-9 * time.tv_nsec as f64
}

const HELD: fn(u32) -> bool =
    |c| c < 7812 && cofit_genotypes::Shard { index: 3, count: 977 }.holds(c);
type Table = BTreeMap<String, Vec<f64>>;
type Recording = (NullModel, Columns, DesignChoices, Arc<Ancestry>, Vec<(usize, Task)>);

fn table(path: String) -> Table {
    let text = std::fs::read_to_string(path).unwrap();
    let names = Vec::from_iter(text.lines().next().unwrap().split('\t').map(String::from));
    let mut columns = vec![Vec::new(); names.len()];
    for line in text.lines().skip(1) {
        columns
            .iter_mut()
            .zip(line.split('\t'))
            .for_each(|(c, x)| c.push(x.parse().unwrap_or(f64::NAN)));
    }
    names.into_iter().zip(columns).collect()
}

fn kind(task: &Task) -> usize {
    match task.work() {
        Work::Count { .. } => 0,
        Work::Expand(_) => 1,
        Work::ExpandAt(_) => 2,
        _ => 3,
    }
}

struct Worker<'a>(
    &'a Store,
    PreparedDesign,
    Scratch,
    Vec<(usize, Task)>,
    [f64; 4],
    [usize; 4],
    usize,
);

impl GroupWorkers for Worker<'_> {
    async fn run(&mut self, tasks: Vec<(usize, Task)>) -> Vec<Partials> {
        self.6 += 1;
        Vec::from_iter(tasks.into_iter().map(|(_, task)| {
            let (chunk, start) = (self.0.read(task.chunk(), task.variants()).unwrap(), now());
            let reply =
                cofit_kernels::run(&chunk, &[(&self.1, &task)], &mut self.2).unwrap().remove(0);
            self.4[kind(&task)] += now() - start;
            self.5[kind(&task)] +=
                task.variants().iter().filter(|&&v| chunk.quantised_decoder(v).is_some()).count();
            self.3.push((if kind(&task) < 2 { 0 } else { self.6 }, task));
            reply
        }))
    }
}

fn record(sites: &[(Table, Store, Arc<Ancestry>)], pc: &str, is_own: bool, name: &str, out: &str) {
    let models = block_on(join_all(sites.iter().zip(local_sums(sites.len())).map(
        async |(site, mut sum): (_, LocalSum)| {
            let (table, _, ancestry) = site;
            let count = 9 + usize::from(
                ["common12", "common13", "common14", "rare04", "quant04"].contains(&name),
            );
            let (mut shared, mut own) = (vec!["age".to_string(), "sex".into()], vec![]);
            if is_own { &mut own } else { &mut shared }
                .extend((1..=count).map(|k| format!("{pc}{k}")));
            shared.extend(
                ["common15", "common16", "common17", "rare05", "quant05"]
                    .contains(&name)
                    .then(|| "bmi".into()),
            );
            let used = Vec::from_iter(
                shared.iter().chain(&own).map(|it| &table[it]).chain([&table[name]]),
            );
            let mut columns = Columns {
                family: if name == "height" || name.starts_with("quant") {
                    Family::Linear
                } else {
                    Family::Logistic
                },
                site_intercepts: true,
                analysed: (0..used[0].len())
                    .map(|i| used.iter().all(|it| !it[i].is_nan()))
                    .collect(),
                outcome: table[name].clone(),
                covariates: shared
                    .iter()
                    .map(|it| Covariate { name: it.clone(), values: table[it].clone() })
                    .collect(),
                site_covariates: own
                    .iter()
                    .map(|it| SiteCovariate {
                        name: it.clone(),
                        values: SiteValues::Numbers(table[it].clone()),
                    })
                    .collect(),
                ..Columns::default()
            };
            leave_out_separated(&mut columns);
            let null =
                fit_null(&columns, &mut sum).await.ok().unwrap().with_options(&Analysis::default());
            let key = Digest::of("key", &(name, sum.site_index()));
            let model =
                SiteModel::with_ancestry(&null, &columns, ancestry.clone()).with_dither_key(key);
            (
                null,
                columns,
                model.with_dominance_tests(Some(DominanceTests { allows_founder_variants: true })),
            )
        },
    )));
    let (variants, mut line) = (
        Vec::from_iter(
            (0..8000).flat_map(|c| sites[0].1.inventory().variants_of(c).filter(move |_| HELD(c))),
        ),
        format!("{name:13}"),
    );
    for recipe in std::env::var("RECIPES").unwrap_or("-".into()).split(',') {
        let workers =
            block_on(join_all(sites.iter().zip(&models).zip(local_sums(sites.len())).map(
                async |((site, model), mut sum): (
                    (&(_, Store, _), &(_, _, SiteModel)),
                    LocalSum,
                )| {
                    let mut worker = Worker(
                        &site.1,
                        PreparedDesign::new(model.2.design().clone()),
                        Scratch::default(),
                        vec![],
                        [0.0; 4],
                        [0; 4],
                        0,
                    );
                    let members = [GroupMember { model: &model.2, variants: &variants }];
                    fit_group(
                        &members,
                        &DisclosureThresholds::default(),
                        IterationBudget::FirstPass,
                        &mut sum,
                        &mut worker,
                    )
                    .await
                    .unwrap();
                    worker
                },
            )));
        let (first, last) = (&workers[0], &workers[13]);
        line += &format!(
            " | {recipe} {:3}/{} {:3} {:3}",
            first.5[2] + first.5[3],
            first.5[1],
            workers[3].5[2],
            last.5[2]
        );
        for site in [0, 13].into_iter().filter(|_| out != "-") {
            let (null, columns, model) = &models[site];
            let bytes = postcard::to_stdvec(&(
                null,
                columns,
                model.design_choices(),
                &sites[site].2,
                &workers[site].3,
            ))
            .unwrap();
            std::fs::write(format!("{out}/{name}{}", if site == 0 { "" } else { "14" }), bytes)
                .unwrap();
        }
    }
    println!("{line}");
}

fn main() {
    let args = Vec::from_iter(std::env::args().skip(1));
    let mut names = vec!["disease".to_string(), "rare_disease".into(), "height".into()];
    for (kind, count) in [("common", 17), ("rare", 5), ("quant", 5)] {
        names.extend((1..=count).map(|k| format!("{kind}{k:02}")));
    }
    if let Some(some) = args.get(if args[0] == "record" { 4 } else { 3 }) {
        names = some.split(',').map(String::from).collect();
    }
    if args[0] == "record" {
        let is_own = args[2] == "own";
        let pc = if is_own && args[1].contains("diverse") { "sitePC" } else { "PC" };
        let sites: Vec<_> = (1..=14)
            .into_par_iter()
            .map(|site| {
                let table = table(format!("{}/sites/site{site:02}/phenotypes.tsv", args[1]));
                let members = table[&format!("{pc}1")].iter().map(|x| !x.is_nan()).collect();
                let ancestry = Ancestry::new(
                    Digest::of("site", &site),
                    members,
                    (1..=8).map(|k| table[&format!("{pc}{k}")].clone()),
                    None,
                );
                (
                    table,
                    Store::open(format!("{}/sites/site{site:02}/store", args[1]).as_ref()).unwrap(),
                    Arc::new(ancestry),
                )
            })
            .collect();
        return names.par_iter().for_each(|name| record(&sites, pc, is_own, name, &args[3]));
    }
    let site = std::env::var("SITE").unwrap_or_default();
    let store = Store::open(
        format!("{}/sites/site{}/store", args[2], if site.is_empty() { "01" } else { "14" })
            .as_ref(),
    )
    .unwrap();
    let (mut designs, mut runs, mut building, mut dosages) =
        (vec![], BTreeMap::<_, Vec<_>>::new(), [0.0; 2], 0);
    for (scan, name) in names.iter().enumerate() {
        let (null, columns, choices, ancestry, tasks): Recording =
            postcard::from_bytes(&std::fs::read(format!("{}/{name}{site}", args[1])).unwrap())
                .unwrap();
        let (start, design, middle) =
            (now(), choices.design(&null, &columns.clone(), ancestry), now());
        if std::env::var("HIST").is_ok() {
            println!("{name} {} {}", design.outcome.len(), design.pooled.unit_se);
        }
        designs.push(PreparedDesign::new(design));
        building = [building[0] + middle - start, building[1] + now() - middle];
        for (round, task) in tasks {
            dosages += usize::from(kind(&task) == 1)
                * task.variants().len()
                * if site.is_empty() { columns.analysed_count() } else { 1000 };
            runs.entry((task.chunk(), kind(&task), round)).or_default().push((scan, task));
        }
    }
    println!(
        "building {building:.2?} s, {} MB",
        designs.iter().map(PreparedDesign::memory_bytes).sum::<usize>() >> 20
    );
    let mut best = BTreeMap::<(usize, u32, usize), f64>::new();
    let scratch = &mut Scratch::default();
    if std::env::var("HIST").is_ok() {
        let mut h = BTreeMap::<u32, [usize; 2]>::new();
        for c in (0..8000).filter(|&c| HELD(c)) {
            let vs = Vec::from_iter(store.inventory().variants_of(c));
            let chunk = store.read(c, &vs).unwrap();
            println!(
                "dense {}",
                vs.iter().filter(|&&v| chunk.quantised_decoder(v).is_some()).count()
            );
            for v in vs {
                let f = 100.0 * chunk.differing_count(v).unwrap_or(999999) as f64
                    / chunk.sample_count() as f64;
                let e = h.entry(if f < 10.0 { f as u32 } else { f as u32 / 10 * 10 }).or_default();
                e[0] += 1;
                e[1] += usize::from(chunk.has_missing(v));
            }
        }
        println!("{h:?} {dosages}");
    }
    for turn in 0..std::env::var("TURNS").map_or(3, |it| it.parse().unwrap()) {
        if let (1, Ok(path)) = (turn, std::env::var("CTL")) {
            std::fs::write(path, "enable\n").unwrap();
        }
        let mut times = [0.0; 5];
        for number in (0..8000).filter(|&c| HELD(c)) {
            let start = now();
            let chunk =
                store.read(number, &Vec::from_iter(store.inventory().variants_of(number))).unwrap();
            times[4] += now() - start;
            for ((_, kind, round), tasks) in runs.iter().filter(|it| it.0.0 == number) {
                let (work, start) = (
                    Vec::from_iter(tasks.iter().map(|(scan, task)| (&designs[*scan], task))),
                    now(),
                );
                for (reply, (_, task)) in
                    cofit_kernels::run(&chunk, &work, scratch).unwrap().into_iter().zip(&work)
                {
                    std::hint::black_box(reply.packed(task));
                }
                let t = now() - start;
                times[*kind] += t;
                let b = best.entry((*kind, number, *round)).or_insert(t);
                *b = t.min(*b);
            }
        }
        let times = times.map(|time| 1e9 * time / dosages as f64);
        println!(
            "counts, first, second, other, reading {times:.3?}: {:.3} ns",
            times.iter().sum::<f64>()
        );
    }
    let mut times = [0.0; 4];
    best.iter().for_each(|(k, t)| times[k.0] += 1e9 * t / dosages as f64);
    println!("BEST {times:.3?}: {:.3}", times.iter().sum::<f64>());
}

//! Reads one site's data, and builds its models as a gateway does.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::sum::LocalSum;
use cofit_core::{Analysis, Columns, Covariate, Digest, Family, SiteCovariate, SiteValues};
use cofit_genotypes::Store;
use cofit_regression::{Ancestry, NullModel, ShareRule, SiteModel, fit_null, leave_out_separated};
use futures::executor::block_on;

use super::Options;

/// The principal components from which a gateway makes the planes.
const ANCESTRY_COLUMNS: usize = 8;

/// One scan, with the covariates that `bench/workloads.py` gives it.
pub(crate) struct Scan {
    pub outcome: String,
    components: usize,
    has_bmi: bool,
}

impl Scan {
    /// Returns the scans of the `chosen` traits, or the week's if there are none.
    pub(crate) fn of_week(chosen: &[String]) -> Vec<Self> {
        let mut week = Vec::from(["disease", "rare_disease", "height"].map(String::from));
        for (kind, count) in [("common", 17), ("rare", 5), ("quant", 5)] {
            week.extend((1..=count).map(|number| format!("{kind}{number:02}")));
        }
        let scan = |outcome: &String| {
            let is_among = |names: &str| names.split(' ').any(|name| name == outcome);
            Self {
                outcome: outcome.clone(),
                components: 9 + usize::from(is_among("common12 common13 common14 rare04 quant04")),
                has_bmi: is_among("common15 common16 common17 rare05 quant05"),
            }
        };
        if chosen.is_empty() { &week } else { chosen }.iter().map(scan).collect()
    }
}

/// One site's genotypes and phenotypes.
pub(crate) struct Site {
    pub store: Store,
    /// The phenotypes, in the order of the store's samples.
    table: BTreeMap<String, Vec<f64>>,
    /// The start of the principal components' names.
    prefix: &'static str,
    shares_components: bool,
    secret: Digest,
    ancestry: Arc<Ancestry>,
}

/// Reads the columns of the samples with these `ids`. Half of the synthetic sites list their phenotypes in
/// another order than their genotypes.
fn read_table(text: &str, ids: &[String]) -> BTreeMap<String, Vec<f64>> {
    let names = text.lines().next().expect("the table has a header").split('\t').skip(1);
    let mut columns = Vec::from_iter(names.map(|it| (it.into(), vec![f64::NAN; ids.len()])));
    let lines = BTreeMap::from_iter(text.lines().filter_map(|line| line.split_once('\t')));
    for (sample, id) in ids.iter().enumerate() {
        let fields = lines.get(&id[..]).into_iter().flat_map(|line| line.split('\t'));
        for ((_, column), field) in columns.iter_mut().zip(fields) {
            column[sample] = field.parse().unwrap_or(f64::NAN);
        }
    }
    columns.into_iter().collect()
}

impl Site {
    pub(crate) fn open(options: &Options, name: &str) -> Self {
        let folder = options.data.join("sites").join(name);
        let store = Store::open(&folder.join("store")).expect("the site has a store");
        let text = std::fs::read_to_string(folder.join("phenotypes.tsv")).expect("it is readable");
        let table = read_table(&text, &store.inventory().sample_ids);
        let prefix = if !options.shared && table.contains_key("sitePC1") { "sitePC" } else { "PC" };
        let components = (1..=ANCESTRY_COLUMNS).map(|k| table[&format!("{prefix}{k}")].clone());
        let members = table[&format!("{prefix}1")].iter().map(|it| !it.is_nan()).collect();
        let secret = Digest::of("a site's secret", &name);
        let ancestry = Ancestry::new(secret, members, components, None).into();
        Self { store, table, prefix, shares_components: options.shared, secret, ancestry }
    }

    fn columns(&self, scan: &Scan) -> Columns {
        let (mut shared, mut own) = (vec!["age".to_owned(), "sex".into()], Vec::new());
        if self.shares_components { &mut shared } else { &mut own }
            .extend((1..=scan.components).map(|k| format!("{}{k}", self.prefix)));
        shared.extend(scan.has_bmi.then(|| "bmi".into()));
        let outcome = self.table[&scan.outcome].clone();
        let used = Vec::from_iter(shared.iter().chain(&own).map(|name| &self.table[name]));
        let is_complete = |i: usize| used.iter().chain([&&outcome]).all(|it| !it[i].is_nan());
        let is_linear = scan.outcome == "height" || scan.outcome.starts_with("quant");
        let covariate = |name: String| Covariate { values: self.table[&name].clone(), name };
        let site_covariate = |name: String| SiteCovariate {
            values: SiteValues::Numbers(self.table[&name].clone()),
            name,
        };
        let mut columns = Columns {
            family: if is_linear { Family::Linear } else { Family::Logistic },
            site_intercepts: true,
            analysed: (0..outcome.len()).map(is_complete).collect(),
            covariates: shared.into_iter().map(covariate).collect(),
            site_covariates: own.into_iter().map(site_covariate).collect(),
            outcome,
            ..Columns::default()
        };
        leave_out_separated(&mut columns);
        columns
    }

    pub(crate) fn fit_null(&self, scan: &Scan, sum: &mut LocalSum) -> NullModel {
        let null = block_on(fit_null(&self.columns(scan), sum)).expect("the null model fits");
        null.with_options(&Analysis::default())
    }

    /// Builds a scan's model under the default policy, with one privacy group.
    pub(crate) fn model(&self, scan: &Scan, null: &NullModel) -> (SiteModel, Columns) {
        let columns = self.columns(scan);
        let model = SiteModel::with_ancestry(null, &columns, self.ancestry.clone())
            .with_dither_key(Digest::of("a dither key", &(self.secret, &scan.outcome)))
            .with_share_rule(Some(ShareRule::new(&columns, false, self.secret, None)));
        (model, columns)
    }
}

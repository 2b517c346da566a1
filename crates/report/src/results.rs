//! A compact table of a scan's results, indexed by variant.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::{
    CallStats, Estimate, ExtraCells, ExtraColumn, Method, Outcome, Row, RowCounts, SiteName,
    SiteSet, VariantIndex, WithholdingRule,
};
use cofit_genotypes::{ListExcerpt, Variant, VariantList};

use crate::SetAside;
use crate::paged::Table;
use crate::provenance::{PROGRAM, Provenance};

/// The status and result of every variant of a scan, at 48 bytes for each variant.
pub struct Results {
    /// The variants of the scan's freeze, or only the scan's own.
    pub list: Arc<VariantList>,
    /// If `list` is an excerpt, its indices in the freeze's list, and that list's digest and length.
    excerpt: Option<(ListExcerpt, (cofit_core::Digest, u32))>,
    /// The description of the scan.
    pub provenance: Provenance,
    /// The name that the analyst gave the scan.
    pub name: Option<String>,
    /// The warnings from the scan's plans. Reports show them, but exports do not, because an export
    /// may leave the consortium.
    pub notices: Vec<String>,
    /// Whether the scan has ever refused a variant, so that an export can contain `REFUSED` rows.
    ///
    /// The sites do not sign those rows. Without this flag, anyone could replace an unwelcome
    /// result with one and still pass verification.
    pub has_had_refusals: bool,
    /// Whether the scan is running or has stopped early, so that it may lack rows and has no masks.
    pub is_unfinished: bool,
    /// Whether release 0.1.0 ran the scan, so that files in that release's layouts may exist.
    pub has_earlier_exports: bool,
    /// The sites that the scan asked for, while it has no plan on all of them. A scan that lost a
    /// site before it began has only reduced site sets.
    pub unplanned_sites: Option<SiteSet>,
    /// The estimate of each burden mask of several units, by its units, if the scan has fitted masks.
    pub masks: Option<BTreeMap<Vec<VariantIndex>, cofit_core::Estimate>>,
    /// The scan's variants at which some site's dosages are ignored, if it has any. They are numbered as in
    /// the freeze if the results are of an excerpt.
    pub set_aside: Option<SetAside>,
    site_sets: Vec<SiteSetInfo>,
    /// Whether large tables may lie in temporary files.
    may_page: bool,
    rows: Table<StoredRow>,
    /// Each variant's imputation quality, or NaN if it has none. `None` unless the scan asked for
    /// it.
    infos: Option<Table<f64>>,
    /// Each extra column's cell for each variant, or NaN if it is empty.
    extra_columns: BTreeMap<ExtraColumn, Table<f64>>,
    /// The cells of the columns that only the loci's leads have. They come after the last row.
    lead_columns: BTreeMap<ExtraColumn, BTreeMap<VariantIndex, f64>>,
    counts: RowCounts,
    refused: u64,
    /// The number of rows that were left out because their variant had one already.
    repeats: u64,
}

/// A site set on which rows were computed. It supplies their `SITES`, `N` and `N_CASES`
/// columns.
#[derive(Clone, Debug, PartialEq)]
pub struct SiteSetInfo {
    /// The sites that contributed.
    pub sites: SiteSet,
    /// The number of participants analysed at those sites.
    pub people: u32,
    /// The number of cases among them, or `None` in a linear model.
    pub cases: Option<u32>,
    /// The sites' names, separated by commas.
    pub label: String,
    /// The number of rows published on this site set.
    pub rows: u64,
}

/// Identifies a site set within the [`Results`] that issued it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SiteSetId(u16);

/// The status of one variant in a scan.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum VariantStatus<'a> {
    /// The variant is outside the scan's regions or list of variants.
    Unasked,
    /// The variant has no result yet.
    Pending,
    /// The variant was not fitted because a site was unavailable. Resuming the scan retries it.
    Refused,
    /// The variant has this outcome, computed on this site set.
    Published(&'a SiteSetInfo, Outcome),
}

/// The error for a row whose variant is already published, or is not part of the scan.
#[derive(Debug, PartialEq, thiserror::Error)]
#[error("variant number {0} is published twice, or is not in the scan; the ledger is damaged")]
pub struct DuplicateRow(pub VariantIndex);

#[derive(Clone, Copy, Default)]
struct StoredRow {
    beta: f64,
    se: f64,
    chisq: f64,
    log10p: f64,
    alt_frequency: f64,
    called: u32,
    site_set: SiteSetId,
    state: RowState,
}

#[derive(Clone, Copy, Default, PartialEq)]
enum RowState {
    #[default]
    Pending,
    Unasked,
    Refused,
    Withheld(WithholdingRule),
    Collinear,
    NoConvergence,
    Fitted(Method),
}

impl Results {
    /// Creates a table in which every variant of `list` is pending.
    pub fn new(list: Arc<VariantList>, provenance: Provenance) -> Self {
        Self::pending(list, provenance, false)
    }

    /// Creates a table as [`Results::new`] does, for a caller that reads it in the list's order. A
    /// large one lies in the temporary folder and takes little memory, but is slow to read at random.
    pub fn paged(list: Arc<VariantList>, provenance: Provenance) -> Self {
        Self::pending(list, provenance, true)
    }

    fn pending(list: Arc<VariantList>, provenance: Provenance, may_page: bool) -> Self {
        let rows = Table::filled(StoredRow::default(), list.len() as usize, may_page);
        Self {
            list,
            excerpt: None,
            provenance,
            name: None,
            notices: Vec::new(),
            has_had_refusals: false,
            is_unfinished: false,
            has_earlier_exports: false,
            unplanned_sites: None,
            masks: None,
            set_aside: None,
            site_sets: Vec::new(),
            may_page,
            rows,
            infos: None,
            extra_columns: BTreeMap::new(),
            lead_columns: BTreeMap::new(),
            counts: RowCounts::default(),
            refused: 0,
            repeats: 0,
        }
    }

    /// Restricts the scan to the `asked` variants. All other pending variants become
    /// [`VariantStatus::Unasked`].
    pub fn limit_to(&mut self, asked: impl IntoIterator<Item = VariantIndex>) {
        self.replace_state(RowState::Pending, RowState::Unasked);
        for variant in asked {
            let stored = self.rows.get_mut(variant as usize);
            if let Some(stored) = stored.filter(|stored| stored.state == RowState::Unasked) {
                stored.state = RowState::Pending;
            }
        }
    }

    fn replace_state(&mut self, old: RowState, new: RowState) {
        self.rows.edit_each(|stored| {
            if stored.state == old {
                stored.state = new;
            }
        });
    }

    fn stored(&self, variant: VariantIndex) -> StoredRow {
        self.rows.get(variant as usize).expect("the variant is in the list")
    }

    /// Gives the exports an `INFO` column. Call it before inserting any row.
    pub fn keep_info(&mut self) {
        self.infos = Some(Table::filled(f64::NAN, self.rows.len(), self.may_page));
    }

    pub(crate) fn has_info(&self) -> bool {
        self.infos.is_some()
    }

    /// Registers a site set, and returns its id. The same arguments always give the same id.
    ///
    /// # Panics
    ///
    /// Panics if there are more than 65,536 different site sets.
    pub fn add_site_set(&mut self, sites: SiteSet, people: u32, cases: Option<u32>) -> SiteSetId {
        let known = self
            .site_sets
            .iter()
            .position(|c| c.sites == sites && (c.people, c.cases) == (people, cases));
        let index = known.unwrap_or_else(|| {
            self.site_sets.push(SiteSetInfo {
                label: sites.to_string(),
                sites,
                people,
                cases,
                rows: 0,
            });
            self.site_sets.len() - 1
        });
        SiteSetId(index.try_into().expect("a scan is admitted on few site sets"))
    }

    /// Adds a published row, which replaces any refusal of its variant.
    ///
    /// # Errors
    ///
    /// Fails if the variant is already published, or is not part of the scan.
    ///
    /// # Panics
    ///
    /// May panic if `site_set` was issued by another table.
    pub fn insert(&mut self, site_set: SiteSetId, row: Row) -> Result<(), DuplicateRow> {
        let stored = self.rows.get_mut(row.variant as usize).ok_or(DuplicateRow(row.variant))?;
        match stored.state {
            RowState::Pending => {}
            RowState::Refused => self.refused -= 1,
            _ => return Err(DuplicateRow(row.variant)),
        }
        let (state, calls) = match row.outcome {
            Outcome::Withheld(rule) => (RowState::Withheld(rule), None),
            Outcome::Collinear(calls) => (RowState::Collinear, Some(calls)),
            Outcome::NoConvergence(calls) => (RowState::NoConvergence, Some(calls)),
            Outcome::Fitted(calls, Estimate { beta, se, chisq, log10p, method }) => {
                (stored.beta, stored.se, stored.chisq, stored.log10p) = (beta, se, chisq, log10p);
                (RowState::Fitted(method), Some(calls))
            }
        };
        if let Some(calls) = calls {
            (stored.called, stored.alt_frequency) = (calls.samples, calls.alt_frequency);
            if let Some((infos, info)) = self.infos.as_mut().zip(calls.info) {
                *infos.get_mut(row.variant as usize).expect("it has a row") = info;
            }
        }
        (stored.state, stored.site_set) = (state, site_set);
        self.count(site_set, row.outcome);
        Ok(())
    }

    /// Counts a published row without keeping it, as for a variant that `list` leaves out.
    ///
    /// # Panics
    ///
    /// May panic if `site_set` was issued by another table.
    pub fn count(&mut self, site_set: SiteSetId, outcome: Outcome) {
        let site_set = &mut self.site_sets[usize::from(site_set.0)];
        site_set.rows += 1;
        match outcome {
            Outcome::Fitted(_, fit) => self.counts.add_estimate(fit.chisq, site_set.people),
            Outcome::Withheld(rule) => self.counts.add_withheld(rule),
            _ => self.counts.unfitted += 1,
        }
    }

    /// Makes results that have kept no row yet those of an `excerpt` of the list with this digest and length. Every
    /// variant is then pending, and numbered by its place.
    pub fn set_excerpt(&mut self, excerpt: ListExcerpt, whole: (cofit_core::Digest, u32)) {
        self.list = excerpt.by_place().clone();
        self.rows = Table::filled(StoredRow::default(), self.list.len() as usize, self.may_page);
        self.excerpt = Some((excerpt, whole));
        if self.has_info() {
            self.keep_info();
        }
    }

    /// Returns whether the variants are numbered by their places in an excerpt, and not as in the freeze.
    pub fn is_excerpt(&self) -> bool {
        self.excerpt.is_some()
    }

    /// Returns the status of the variant with this index in the freeze, also if the results are of an excerpt.
    pub fn in_freeze(&self, index: VariantIndex) -> VariantStatus<'_> {
        let place = self.excerpt.as_ref().map_or(Some(index), |it| it.0.place_of(index));
        place.map_or(VariantStatus::Unasked, |place| self.get(place))
    }

    /// Adds a batch's rows as [`Results::insert`] does, and gives the exports its extra columns.
    ///
    /// # Errors
    ///
    /// Fails as [`Results::insert`] does.
    pub fn insert_all(
        &mut self,
        site_set: SiteSetId,
        rows: &[Row],
        extra_cells: &ExtraCells,
    ) -> Result<(), DuplicateRow> {
        rows.iter().try_for_each(|&row| self.insert(site_set, row))?;
        for (column, cells) in extra_cells {
            let empty = || Table::filled(f64::NAN, self.rows.len(), self.may_page);
            let stored = self.extra_columns.entry(*column).or_insert_with(empty);
            for (row, cell) in rows.iter().zip(cells) {
                *stored.get_mut(row.variant as usize).expect("it has a row") =
                    cell.unwrap_or(f64::NAN);
            }
        }
        Ok(())
    }

    /// Removes the `rows` whose variant has a row already, and adds a notice for each.
    ///
    /// Releases up to 0.2.0 could publish a variant twice. Its first row stands, since a published row
    /// never changes.
    pub fn drop_repeats(&mut self, rows: &mut Vec<Row>) {
        rows.retain(|&Row { variant, .. }| {
            let is_repeat = variant < self.list.len() && self.get(variant).site_set().is_some();
            if is_repeat {
                let Variant { chromosome, position, reference, alternate, .. } =
                    self.list.get(variant);
                self.notices.push(format!(
                    "an earlier release published {chromosome}:{position}:{reference}:{alternate} \
                     twice, and only its first row is given"
                ));
                self.repeats += 1;
            }
            !is_repeat
        });
    }

    /// Returns how many rows [`Results::drop_repeats`] has removed.
    pub fn repeats(&self) -> u64 {
        self.repeats
    }

    /// Replaces the extra columns that only `leads` have. `cells` has one for each lead.
    pub fn set_lead_columns(&mut self, leads: &[VariantIndex], cells: ExtraCells) {
        let by_lead = |(column, cells): (_, Vec<Option<f64>>)| {
            (column, leads.iter().zip(cells).filter_map(|(&at, cell)| Some((at, cell?))).collect())
        };
        self.lead_columns = cells.into_iter().map(by_lead).collect();
    }

    /// Returns a lead's p-value for heterogeneity between the sites, if it has one.
    pub fn heterogeneity_p(&self, lead: VariantIndex) -> Option<f64> {
        self.lead_columns.get(&ExtraColumn::HeterogeneityP)?.get(&lead).copied()
    }

    /// Returns the scan's extra columns, in the order of its exports.
    pub fn extra_columns(&self) -> impl Iterator<Item = ExtraColumn> {
        self.extra_columns.keys().chain(self.lead_columns.keys()).copied()
    }

    /// Returns a variant's cell in each of [`Results::extra_columns`].
    pub fn extra_cells(&self, variant: VariantIndex) -> impl Iterator<Item = Option<f64>> {
        let cell = move |cells: &Table<f64>| cells.get(variant as usize);
        let of_lead = self.lead_columns.values().map(move |cells| cells.get(&variant).copied());
        let of_row = self.extra_columns.values().map(cell);
        of_row.map(|cell| cell.filter(|value| !value.is_nan())).chain(of_lead)
    }

    /// Returns the sites that a variant's published row names although it ignores their dosages, if there are any.
    pub fn sites_set_aside(&self, variant: VariantIndex) -> Option<SiteSet> {
        let set_aside = self.set_aside.as_ref()?;
        let index = self.excerpt.as_ref().map_or(variant, |it| it.0.at_place(variant).0);
        set_aside.among(index, &self.get(variant).site_set()?.sites)
    }

    /// Marks a pending variant as refused. Any other variant is left as it is.
    pub fn mark_refused(&mut self, variant: VariantIndex) {
        let stored = self.rows.get_mut(variant as usize);
        if let Some(stored) = stored.filter(|stored| stored.state == RowState::Pending) {
            stored.state = RowState::Refused;
            self.refused += 1;
            self.has_had_refusals = true;
        }
    }

    /// Makes every refused variant pending again, as when the scan is resumed.
    pub fn forget_refusals(&mut self) {
        if std::mem::take(&mut self.refused) > 0 {
            self.replace_state(RowState::Refused, RowState::Pending);
        }
    }

    /// Returns a variant's status.
    ///
    /// # Panics
    ///
    /// Panics if `variant` is beyond the end of the list.
    pub fn get(&self, variant: VariantIndex) -> VariantStatus<'_> {
        let StoredRow { beta, se, chisq, log10p, alt_frequency, called, site_set, state } =
            self.stored(variant);
        let info = self
            .infos
            .as_ref()
            .and_then(|infos| infos.get(variant as usize))
            .filter(|i| !i.is_nan());
        let calls = CallStats { samples: called, alt_frequency, info };
        let outcome = match state {
            RowState::Unasked => return VariantStatus::Unasked,
            RowState::Pending => return VariantStatus::Pending,
            RowState::Refused => return VariantStatus::Refused,
            RowState::Withheld(rule) => Outcome::Withheld(rule),
            RowState::Collinear => Outcome::Collinear(calls),
            RowState::NoConvergence => Outcome::NoConvergence(calls),
            RowState::Fitted(method) => {
                Outcome::Fitted(calls, Estimate { beta, se, chisq, log10p, method })
            }
        };
        VariantStatus::Published(&self.site_sets[usize::from(site_set.0)], outcome)
    }

    /// Returns a variant's estimate, if it was fitted.
    ///
    /// # Panics
    ///
    /// Panics if `variant` is beyond the end of the list.
    pub fn estimate(&self, variant: VariantIndex) -> Option<Estimate> {
        let StoredRow { beta, se, chisq, log10p, state, .. } = self.stored(variant);
        let RowState::Fitted(method) = state else { return None };
        Some(Estimate { beta, se, chisq, log10p, method })
    }

    /// Returns the registered site sets, in the order in which they were added.
    pub fn site_sets(&self) -> &[SiteSetInfo] {
        &self.site_sets
    }

    /// Returns the site set with the most sites, among those that have rows if any has.
    pub fn full_site_set(&self) -> Option<&SiteSetInfo> {
        self.site_sets.iter().max_by_key(|site_set| (site_set.rows > 0, site_set.sites.len()))
    }

    /// Returns the sites that the rows of `site_set` lack because the scan was reduced.
    pub fn lost_sites<'a>(
        &'a self,
        site_set: &'a SiteSetInfo,
    ) -> impl Iterator<Item = &'a SiteName> {
        self.unreduced_sites().unwrap_or(&site_set.sites).difference(&site_set.sites)
    }

    /// Returns whether the rows of `site_set` were run on fewer sites than the scan asked for.
    pub fn is_reduced(&self, site_set: &SiteSetInfo) -> bool {
        self.unreduced_sites().is_some_and(|all| site_set.sites.len() < all.len())
    }

    fn unreduced_sites(&self) -> Option<&SiteSet> {
        let planned = self.site_sets.iter().map(|site_set| &site_set.sites);
        self.unplanned_sites.as_ref().or_else(|| planned.max_by_key(|sites| sites.len()))
    }

    /// Returns the number of published rows.
    pub fn published(&self) -> u64 {
        self.counts.total()
    }

    /// Returns the number of published rows with each kind of outcome.
    pub fn counts(&self) -> RowCounts {
        self.counts
    }

    /// Returns the number of variants that are currently refused.
    pub fn refused(&self) -> u64 {
        self.refused
    }
}

impl SiteSetInfo {
    /// Returns the number of controls, or `None` in a linear model.
    pub fn controls(&self) -> Option<u32> {
        Some(self.people.saturating_sub(self.cases?))
    }
}

impl<'a> VariantStatus<'a> {
    /// Returns the text of the `STATUS` column.
    pub fn label(&self) -> &'static str {
        match self {
            Self::Unasked => "UNASKED",
            Self::Pending => "PENDING",
            Self::Refused => "REFUSED",
            Self::Published(_, Outcome::Fitted(..)) => "OK",
            Self::Published(_, Outcome::Withheld(_)) => "WITHHELD",
            Self::Published(_, Outcome::Collinear(_)) => "COLLINEAR",
            Self::Published(_, Outcome::NoConvergence(_)) => "NO_CONVERGENCE",
        }
    }

    /// Returns the site set of a published variant.
    pub fn site_set(&self) -> Option<&'a SiteSetInfo> {
        match self {
            Self::Published(site_set, _) => Some(site_set),
            _ => None,
        }
    }

    /// Returns the call count and allele frequency of a variant that is published and not withheld.
    pub fn calls(&self) -> Option<CallStats> {
        use Outcome::{Collinear, Fitted, NoConvergence};
        match *self {
            Self::Published(_, Fitted(calls, _) | Collinear(calls) | NoConvergence(calls)) => {
                Some(calls)
            }
            _ => None,
        }
    }

    /// Returns the estimate of a fitted variant.
    pub fn estimate(&self) -> Option<Estimate> {
        match *self {
            Self::Published(_, Outcome::Fitted(_, estimate)) => Some(estimate),
            _ => None,
        }
    }
}

impl Results {
    /// Returns the description for a file that may be deposited in public. The notices name approvers too.
    pub(crate) fn public_description(&self) -> serde_json::Value {
        let mut description = self.description_of_scan();
        description["fields"] = serde_json::json!(self.provenance.public_fields());
        description["notices"] = serde_json::json!([]);
        description
    }

    /// Returns the description for a sidecar. It has the variants that are set aside, which the rows' signatures lack.
    pub(crate) fn description(&self) -> serde_json::Value {
        let mut description = self.description_of_scan();
        if let Some(set_aside) = &self.set_aside {
            description["set_aside"] = serde_json::json!(set_aside);
        }
        description
    }

    /// Returns the provenance as JSON, together with the notices, the row counts and the site sets.
    fn description_of_scan(&self) -> serde_json::Value {
        let site_sets = self.site_sets().iter().filter(|site_set| site_set.rows > 0).map(|site_set| {
            serde_json::json!({"sites": site_set.sites, "people": site_set.people, "cases": site_set.cases, "rows": site_set.rows})
        });
        let (list, variants) =
            self.excerpt.as_ref().map_or_else(|| (self.list.digest(), self.list.len()), |it| it.1);
        serde_json::json!({
            "program": PROGRAM,
            "scan": self.provenance.scan,
            "fields": self.provenance.fields,
            "notices": std::collections::BTreeSet::from_iter(&self.notices),
            "variant_list": list.to_string(),
            "variants": variants,
            "published": self.published(),
            "estimates": self.counts.estimates,
            "withheld": self.counts.withheld,
            "refused": self.refused(),
            "site_sets": site_sets.collect::<Vec<_>>(),
        })
    }
}

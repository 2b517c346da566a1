//! Chooses the people and the principal components from which a site makes a scan's planes, and the
//! keys of its dithers.
//!
//! If one site's rounding could change alone, two attempts at a row would differ by that site's own
//! rounding error. So the plan pins what each site's planes are made of, and all dithers depend on a
//! seed to which every site has contributed. Once a site no longer has what it pinned, all sites make
//! the scan's planes from the people whom it analyses. `journal/planes.md` gives the reasons.

use std::collections::BTreeMap;
use std::sync::Arc;

use cofit_core::{
    Analysis, Coding, Columns, Covariate, Digest, SecureSum, SiteValues, site_pc_name,
};
use cofit_phenotypes::{TableError, has_level, values};
use cofit_protocol::site::StoppedScans;
use cofit_protocol::{Admitted, InputPin, PlanePins};
use cofit_regression::{Ancestry, NullModel};

use super::columns::SiteData;
use super::{DeclineReason, GatewayState, VerifiedPlan, VerifiedScan, gather};
use crate::gateway::inputs::Inputs;
use crate::gateway::worker_pool::SharedPart;

/// The most ancestry columns. Later principal components explain little of a dosage, and without them
/// scans with 10, 20 and 40 components share their planes.
const MAX_ANCESTRY_COLUMNS: usize = 8;

/// Returns the covariates of `analysis` that are principal components, or else look like them.
///
/// The latter are a series of numeric covariates, shared or not, whose names differ only in a number. One
/// with "PC" in its names goes first, and then the longest. A wrong guess only costs time.
fn ancestry_columns(analysis: &Analysis) -> Vec<String> {
    if analysis.options.site_pcs > 0 {
        return (0..analysis.options.site_pcs)
            .take(MAX_ANCESTRY_COLUMNS)
            .map(site_pc_name)
            .collect();
    }
    let mut series = BTreeMap::<_, Vec<_>>::new();
    for name in analysis.covariates.iter().chain(&analysis.site_covariates) {
        let numbered = name.trim_end_matches(|c: char| !c.is_ascii_digit());
        let stem = numbered.trim_end_matches(|c: char| c.is_ascii_digit());
        if !numbered.is_empty() && analysis.columns().any(|column| column == name) {
            series.entry((stem, &name[numbered.len()..])).or_default().push(name.clone());
        }
    }
    let rank = |stem: &str, names: &[String]| (stem.to_lowercase().contains("pc"), names.len());
    let ranked = series.into_iter().map(|((stem, _), names)| (rank(stem, &names), names));
    let best = ranked.filter(|&((is_pc, count), _)| is_pc || count > 1).max();
    let mut names = best.map_or_else(Vec::new, |(_, names)| names);
    names.sort_by(|a, b| (a.len(), a).cmp(&(b.len(), b)));
    names.truncate(MAX_ANCESTRY_COLUMNS);
    names
}

/// The ancestry of some planes, and the parts from which a worker makes it.
type SharedAncestry = (Arc<Ancestry>, Vec<Arc<SharedPart>>);

/// The values from which a site makes some planes.
struct PlaneInputs {
    members: Vec<bool>,
    columns: Vec<Vec<f64>>,
    /// Whether each member is male, if the planes are for a region where males are hemizygous.
    halved: Option<Vec<bool>>,
}

impl PlaneInputs {
    /// Takes everybody who has not withdrawn and has all the `names` that anybody has. For
    /// hemizygous planes, they must also have a sex.
    fn of_site(
        (inputs, site_pcs): (&Inputs, &[Covariate]),
        samples: &[String],
        analysis: &Analysis,
        names: &[String],
        is_hemizygous: bool,
    ) -> Result<Self, TableError> {
        let read = |samples: &[String]| {
            names
                .iter()
                .map(|name| values(&inputs.table, samples, name))
                .collect::<Result<Vec<_>, _>>()
        };
        let mut columns = match analysis.options.site_pcs {
            0 => inputs.table.with_samples(samples, read)?,
            _ => site_pcs.iter().take(names.len()).map(|it| it.values.clone()).collect(),
        };
        columns.retain(|column| column.iter().any(|value| !value.is_nan()));
        let males = analysis.males.as_ref().filter(|_| is_hemizygous);
        let male = males.map(|it| has_level(&inputs.table, samples, &it.column, &it.label));
        let male = male.transpose()?;
        let is_present = |sample: usize| inputs.withdrawn.flags.get(sample) != Some(&true);
        let mut members = Vec::from_iter((0..samples.len()).map(is_present));
        for column in columns.iter().chain(&male) {
            members.iter_mut().zip(column).for_each(|(is, value)| *is &= !value.is_nan());
        }
        Ok(Self::new(analysis, members, columns, male.as_deref()))
    }

    /// Takes the people whom a scan analyses, from its own `columns`.
    fn of_scan(
        columns: &Columns,
        analysis: &Analysis,
        names: &[String],
        is_hemizygous: bool,
    ) -> Self {
        let shared = columns.covariates.iter().map(|it| (&it.name, &it.values));
        let own = columns.site_covariates.iter().filter_map(|it| match &it.values {
            SiteValues::Numbers(values) => Some((&it.name, values)),
            _ => None,
        });
        let named = shared.chain(own).filter(|(name, _)| names.contains(name));
        let male = columns.male.as_deref().filter(|_| is_hemizygous);
        Self::new(analysis, columns.analysed.clone(), named.map(|it| it.1.clone()).collect(), male)
    }

    /// Clears the values of those who are not `members`, so that they affect no digest. Halving makes
    /// the dosages depend on sex, so `male` becomes a column if sex is a covariate of `analysis`.
    fn new(
        analysis: &Analysis,
        members: Vec<bool>,
        mut columns: Vec<Vec<f64>>,
        male: Option<&[f64]>,
    ) -> Self {
        let Analysis { covariates, categorical, site_covariates, site_categorical, .. } = analysis;
        let has = |name| {
            [covariates, categorical, site_covariates, site_categorical]
                .iter()
                .any(|it| it.contains(name))
        };
        let adjusts_for_sex = analysis.males.as_ref().is_some_and(|males| has(&males.column));
        columns.extend(male.filter(|_| adjusts_for_sex).map(<[f64]>::to_vec));
        for column in &mut columns {
            column.iter_mut().zip(&members).filter(|(_, is)| !**is).for_each(|it| *it.0 = 0.0);
        }
        let halved =
            male.map(|male| male.iter().zip(&members).map(|(&x, &is)| is && x == 1.0).collect());
        Self { members, columns, halved }
    }

    /// Returns a digest that is keyed with the site's secret, and is the same for every scan.
    fn digest(&self, site: &GatewayState) -> Digest {
        let columns = Vec::from_iter(self.columns.iter().map(|it| Digest::of_numbers(it)));
        let unkeyed = Digest::of("cofit plane inputs", &(&self.members, columns, &self.halved));
        site.identity().keyed_digest("cofit plane inputs", &unkeyed.0)
    }

    fn into_ancestry(self, site: &GatewayState, seed: Digest) -> SharedAncestry {
        let secret = site.identity().keyed_digest("cofit plane dither", &seed.0);
        site.pool.share_ancestry(secret, self.members, self.columns, self.halved)
    }
}

/// Returns the pin of the inputs with this `digest`. It is specific to the scan, so that a plan's
/// readers cannot tell which site's data changed between two scans.
fn pin_of(scan: &VerifiedScan, digest: Digest) -> InputPin {
    InputPin::of(Digest::of("cofit plane pin", &(scan.digest, digest)))
}

/// Returns a keyed digest of this site's inputs for each kind of planes that a scan has: ordinary ones,
/// and those where males are hemizygous.
pub(super) fn digests(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
) -> Result<Vec<Digest>, DeclineReason> {
    let (inputs, samples) = ((&data.inputs, data.site_pcs()), &data.manifest.samples);
    let analysis = &scan.request.analysis;
    let columns = ancestry_columns(analysis);
    let has_hemizygous = analysis.segments.iter().any(|segment| segment.hemizygous);
    let digest = |is_hemizygous| {
        let read = PlaneInputs::of_site(inputs, samples, analysis, &columns, is_hemizygous);
        Ok(read.map_err(|error| error.to_string())?.digest(site))
    };
    [false, true].into_iter().filter(|&is| !is || has_hemizygous).map(digest).collect()
}

/// Ends a scan whose site PCs can no longer be computed, because somebody who counted for them has
/// withdrawn. The pin of its planes shows that, since they are made of nothing else. This site is at
/// `index` in the plan.
pub(super) fn check_site_pcs(
    site: &GatewayState,
    scan: &VerifiedScan,
    data: &SiteData,
    admitted: &Admitted,
    index: usize,
) -> Result<(), DeclineReason> {
    let pinned = admitted.planes.0.first().and_then(|pins| pins.inputs.get(index));
    if scan.request.analysis.options.site_pcs > 0
        && pinned != Some(&pin_of(scan, digests(site, scan, data)?[0]))
    {
        return Err(DeclineReason::Permanent(StoppedScans::REASON.into()));
    }
    Ok(())
}

/// Agrees on the pins of a scan's planes, in one round for each of this site's [`digests`]. The other
/// sites learn whether its inputs have changed since an earlier scan.
pub(super) async fn pin(
    scan: &VerifiedScan,
    digests: Vec<Digest>,
    sum: &mut impl SecureSum,
) -> Vec<PlanePins> {
    let (columns, mut pins) = (ancestry_columns(&scan.request.analysis), Vec::new());
    for mine in digests {
        let shown = Digest::of("cofit share of a dither seed", &mine);
        let (shares, inputs): (Vec<_>, Vec<_>) =
            gather((shown, pin_of(scan, mine)), sum).await.into_iter().unzip();
        let seed = Digest::of("cofit dither seed", &shares);
        pins.push(PlanePins { columns: columns.clone(), seed, inputs });
    }
    pins
}

/// The planes of one of a plan's models.
#[derive(Clone, Copy)]
pub(super) struct Planes<'a> {
    pub site: &'a GatewayState,
    pub plan: &'a VerifiedPlan,
    pub is_hemizygous: bool,
    /// Whether they are made from the scan's own people, and not from those that the plan pins.
    pub are_own: bool,
}

impl Planes<'_> {
    fn pins(&self) -> Result<&PlanePins, DeclineReason> {
        let pins = self.plan.admitted.planes.0.get(usize::from(self.is_hemizygous));
        pins.ok_or_else(|| "the plan lacks the pins of its planes".into())
    }

    /// Returns the seed of every dither. It is the same at every site.
    pub(super) fn seed(&self) -> Result<Digest, DeclineReason> {
        Ok(Digest::of("cofit planes of a scan", &(self.pins()?.seed, self.are_own)))
    }

    /// Returns the key of the dithers that round this model's columns and uploads. Two scans of the
    /// same model and data round alike, and so give the same digits.
    pub(super) fn dither_key(&self, model: &NullModel) -> Result<Digest, DeclineReason> {
        let unkeyed = Digest::of("cofit dither key", &(self.seed()?, model));
        let unkeyed = match self.plan.scan.request.analysis.options.coding {
            Coding::Additive => unkeyed,
            coding => Digest::of("cofit dither key of a coding", &(unkeyed, coding)),
        };
        Ok(self.site.identity().keyed_digest("cofit dither key", &unkeyed.0))
    }

    /// Makes the ancestry from the site's present files and PCs, which are `None` if they are unreadable,
    /// or from the scan's `columns`.
    ///
    /// # Errors
    ///
    /// Returns [`DeclineReason::PlanesChanged`] if the files no longer give what the plan pins.
    pub(super) fn ancestry(
        &self,
        inputs: Option<(&Inputs, &[Covariate])>,
        samples: &[String],
        columns: &Columns,
    ) -> Result<SharedAncestry, DeclineReason> {
        let (Self { site, plan, is_hemizygous, .. }, pins) = (*self, self.pins()?);
        let analysis = &plan.scan.request.analysis;
        // A site that analyses nobody has no sums to round, so its files cannot matter.
        if self.are_own || columns.analysed_count() == 0 {
            let own = PlaneInputs::of_scan(columns, analysis, &pins.columns, is_hemizygous);
            return Ok(own.into_ancestry(site, self.seed()?));
        }
        let read = |it| PlaneInputs::of_site(it, samples, analysis, &pins.columns, is_hemizygous);
        let pinned = plan.sites.index_of(&site.name).and_then(|index| pins.inputs.get(index));
        let present = inputs.and_then(|inputs| read(inputs).ok());
        let present = present.filter(|it| pinned == Some(&pin_of(&plan.scan, it.digest(site))));
        Ok(present.ok_or(DeclineReason::PlanesChanged)?.into_ancestry(site, self.seed()?))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn chosen(shared: &str, own: &str) -> String {
        let list = |names: &str| names.split_whitespace().map(String::from).collect();
        let (covariates, site_covariates) = (list(shared), list(own));
        ancestry_columns(&Analysis { covariates, site_covariates, ..Analysis::default() }).join(" ")
    }

    #[test]
    fn principal_components_are_found_under_their_usual_names() {
        assert_eq!(chosen("age PC2 age2 PC1 sex", ""), "PC1 PC2");
        assert_eq!(chosen("batch1 batch2 batch3", "site_pc1_avg"), "site_pc1_avg");
        assert_eq!(chosen("age2 EV1 EV2", "EV3"), "EV1 EV2 EV3");
        assert_eq!(chosen("age age^2 age^3 rint(PC1) T2D", ""), "");
    }

    #[test]
    fn scans_with_many_components_choose_the_same_ones() {
        let components = |count| String::from_iter((1..=count).rev().map(|k| format!("PC{k} ")));
        assert_eq!(chosen(&components(20), ""), "PC1 PC2 PC3 PC4 PC5 PC6 PC7 PC8");
        assert_eq!(chosen("age", &components(9)), chosen(&components(20), ""));
    }
}

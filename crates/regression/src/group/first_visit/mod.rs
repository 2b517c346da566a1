//! The first visit, which fits most variants for all members of a subgroup from one Taylor series at
//! each member's null fit.
//!
//! The workers read the genotypes twice, before step 1 and before step 3. Each step takes one or
//! more rounds, and each round holds the numbers of every subgroup.
//!
//! 1. [`gate`] applies the minimum-carrier filter, and pools the call counts and mean dosages.
//! 2. [`direction`] chooses the residualised genotype that the members share: the dosage minus a
//!    combination of their common covariates.
//! 3. [`series`] pools bounds on the series' sums, and then the sums in as few bits as those allow.
//! 4. [`solve`] finds each estimate, and [`bound`] decides whether it is accurate enough.
//!
//! `docs/shared-pass.md` has the derivation.

mod bound;
mod direction;
mod gate;
mod series;
mod solve;

use cofit_core::{CallStats, Digest, DisclosureThresholds, Outcome, Row, SecureSum, VariantIndex};

use self::series::SeriesFields;
use self::solve::Solution;
use super::packing::{Dither, Field, Totals, Upload};
use super::subgroup::Subgroup;
use super::{GroupError, GroupMember, GroupWorkers, SharedPartials, SharedTask, Tally};
use crate::{BatchError, SiteModel};

/// The fit of one variant for one member.
#[derive(Clone, Copy)]
pub(super) struct SharedFit {
    /// The member's index in the subgroup.
    pub member: usize,
    /// The variant's index in [`FirstVisit::variants`].
    pub at: usize,
    /// This site's number of calls, sum of dosages and counted carriers.
    counts: [f64; 3],
    /// The pooled number of calls.
    called: u32,
    /// The pooled mean dosage.
    pub mean: f64,
    /// An upper bound on the standard deviation of the rounding in `mean`.
    mean_deviation: f64,
    /// The dosage that replaced this site's missing ones. It differs from `mean` only if the site has
    /// no calls and its own intercept, which absorbs any constant.
    pub filled_with: f64,
    /// The pooled score.
    pub score: f64,
    score_field: Field,
    /// This is `None` until the sizes are pooled, and stays so if they were out of range.
    fields: Option<SeriesFields>,
    /// This is `None` if the variant may be collinear, or its sums were not pooled.
    pub solution: Option<Solution>,
}

/// One subgroup's state during the first visit, and afterwards the fits that it could not finish.
pub(super) struct FirstVisit<'a> {
    pub subgroup: Subgroup<'a>,
    site_count: usize,
    /// The variants that any member still needs, in ascending order.
    pub variants: Vec<VariantIndex>,
    /// The unfinished fits, in the order of their variants and then of their members.
    pub fits: Vec<SharedFit>,
    /// Each member's finished rows.
    pub rows: Vec<Vec<Row>>,
    tally: Tally,
    /// For each variant, the coefficient of each direction column.
    pub coefficients: Vec<f64>,
    /// This site's series sums, for each task. Once a fit's sums are pooled, its vectors' entries for the shared
    /// columns hold the totals.
    sums: Vec<Vec<f64>>,
    /// For each variant, its task and the start of its sums there.
    places: Vec<(usize, usize)>,
}

/// Runs the first visit for every subgroup.
pub(super) async fn run<'a>(
    subgroups: Vec<Subgroup<'a>>,
    thresholds: &DisclosureThresholds,
    seeds: &[Digest],
    sum: &mut impl SecureSum,
    workers: &mut impl GroupWorkers,
) -> Result<Vec<FirstVisit<'a>>, GroupError> {
    let visit = |subgroup| FirstVisit::new(subgroup, sum.site_count());
    let mut visits: Vec<FirstVisit> = subgroups.into_iter().map(visit).collect();
    let all = &mut visits;
    ask(all, workers, |v| v.tally_tasks(thresholds), FirstVisit::take_tally).await?;
    let mut rounds = Rounds { seeds, index: 0, sum };
    rounds.run(all, FirstVisit::write_voters, FirstVisit::read_voters).await?;
    let write_gate = |v: &FirstVisit, upload: &mut Upload| v.write_gate(thresholds, upload);
    rounds.run(all, write_gate, |v, totals| v.read_gate(thresholds, totals)).await?;
    rounds.run(all, FirstVisit::write_calls, FirstVisit::read_calls).await?;
    rounds.run(all, FirstVisit::write_direction, FirstVisit::read_direction).await?;
    ask(all, workers, FirstVisit::series_tasks, FirstVisit::take_series).await?;
    rounds.run(all, FirstVisit::write_sizes, FirstVisit::read_sizes).await?;
    rounds.run(all, FirstVisit::write_series, FirstVisit::read_series).await?;
    rounds.run(all, FirstVisit::write_bounds, FirstVisit::read_bounds).await?;
    Ok(visits)
}

/// Returns the seed of each member's dithers at this site. It is the same in every group and batch.
pub(super) fn dither_seeds(members: &[GroupMember], site_index: usize) -> Vec<Digest> {
    let seed = |GroupMember { model, .. }: &GroupMember| {
        let parts = (site_index, model.design().dither_key, model.null.loss);
        Digest::of("cofit dither of a first visit", &parts)
    };
    members.iter().map(seed).collect()
}

/// Runs every subgroup's tasks, checks the replies, and gives them to the subgroups in order.
async fn ask<'a>(
    visits: &mut [FirstVisit<'a>],
    workers: &mut impl GroupWorkers,
    tasks: impl Fn(&FirstVisit<'a>) -> Vec<SharedTask>,
    take: impl Fn(&mut FirstVisit<'a>, SharedPartials) -> Result<(), GroupError>,
) -> Result<(), GroupError> {
    let all =
        visits.iter().enumerate().flat_map(|(i, v)| tasks(v).into_iter().map(move |t| (i, t)));
    let all: Vec<(usize, SharedTask)> = all.collect();
    if all.is_empty() {
        return Ok(());
    }
    let requests = all.iter().map(|(i, task)| (visits[*i].subgroup.indices.clone(), task.clone()));
    let replies = workers.run_shared(requests.collect()).await;
    let malformed = GroupError { member: None, cause: BatchError::MalformedReply };
    if replies.len() != all.len() {
        return Err(malformed);
    }
    for ((i, task), reply) in all.into_iter().zip(replies) {
        if !reply.answers(&task, &visits[i].subgroup.shape) {
            return Err(malformed);
        }
        take(&mut visits[i], reply)?;
    }
    Ok(())
}

struct Rounds<'a, S> {
    seeds: &'a [Digest],
    /// The number of rounds so far, including those in which nothing was written.
    index: u32,
    sum: &'a mut S,
}

impl<S: SecureSum> Rounds<'_, S> {
    /// Runs one round, which holds what each subgroup writes. There is none if nothing is written.
    async fn run<'a>(
        &mut self,
        visits: &mut [FirstVisit<'a>],
        write: impl Fn(&FirstVisit<'a>, &mut Upload) -> Result<(), GroupError>,
        read: impl Fn(&mut FirstVisit<'a>, &mut Totals),
    ) -> Result<(), GroupError> {
        let dither = |seed| Dither::new(Digest::of("cofit dither of a round", &(seed, self.index)));
        let mut dithers: Vec<Dither> = self.seeds.iter().map(dither).collect();
        self.index += 1;
        let mut upload = Upload::for_scans(&mut dithers);
        visits.iter().try_for_each(|visit| write(visit, &mut upload))?;
        let totals = upload.add(self.sum).await;
        let mut totals = totals.map_err(|cause| GroupError { member: None, cause })?;
        visits.iter_mut().for_each(|visit| read(visit, &mut totals));
        Ok(())
    }
}

impl<'a> FirstVisit<'a> {
    fn new(subgroup: Subgroup<'a>, site_count: usize) -> Self {
        let mut lists: Vec<&[VariantIndex]> = subgroup.members.iter().map(|m| m.variants).collect();
        lists.dedup();
        let mut variants = lists.concat();
        variants.sort_unstable();
        variants.dedup();
        Self {
            rows: subgroup.members.iter().map(|m| Vec::with_capacity(m.variants.len())).collect(),
            fits: Vec::with_capacity(subgroup.members.iter().map(|m| m.variants.len()).sum()),
            subgroup,
            site_count,
            variants,
            tally: Tally::default(),
            coefficients: Vec::new(),
            sums: Vec::new(),
            places: Vec::new(),
        }
    }

    pub(super) fn model(&self, fit: &SharedFit) -> &'a SiteModel {
        self.subgroup.members[fit.member].model
    }

    /// Returns a fit's numbers, in the positions that [`super::series`] gives.
    pub(super) fn sums_of(&self, fit: &SharedFit) -> &[f64] {
        let (task, range) = self.place_of_sums(fit);
        &self.sums[task][range]
    }

    fn place_of_sums(&self, fit: &SharedFit) -> (usize, std::ops::Range<usize>) {
        let ((task, start), starts) = (self.places[fit.at], &self.subgroup.shape.series_starts);
        (task, start + starts[fit.member]..start + starts[fit.member + 1])
    }

    /// Makes `upload` round the fit's next `count` numbers as it would in any other batch.
    fn seek_dither(&self, fit: &SharedFit, count: usize, upload: &mut Upload) {
        upload.seek_dither(self.subgroup.indices[fit.member], self.variants[fit.at], count);
    }

    /// Returns a function that attributes an error to the subgroup's member with that index.
    fn blame(&self, member: usize) -> impl Fn(BatchError) -> GroupError + use<> {
        let member = Some(self.subgroup.indices[member]);
        move |cause| GroupError { member, cause }
    }

    /// Ends each fit for which `outcome` gives one, and makes its row.
    fn finish_where(&mut self, mut outcome: impl FnMut(&SiteModel, &SharedFit) -> Option<Outcome>) {
        self.fits.retain(|fit| {
            let Some(outcome) = outcome(self.subgroup.members[fit.member].model, fit) else {
                return true;
            };
            self.rows[fit.member].push(Row { variant: self.variants[fit.at], outcome });
            false
        });
    }
}

impl SharedFit {
    pub(super) fn calls(&self) -> CallStats {
        CallStats { samples: self.called, alt_frequency: 0.5 * self.mean, info: None }
    }

    /// Returns an upper bound on the pooled, unweighted length of the centred genotype.
    pub(super) fn length(&self) -> f64 {
        (f64::from(self.called) * self.mean * (2.0 - self.mean) + 1e-3).sqrt()
    }
}

//! The rounds that come before anything else about a variant: each member's counts of carrying sites
//! (see `batch/voters.rs`), its minimum-carrier filter, and then its call count and mean dosage.

use cofit_core::{DisclosureThresholds, Outcome};

use super::series::score_field;
use super::{FirstVisit, SharedFit};
use crate::group::packing::{Field, Totals, Upload};
use crate::group::{GroupError, SharedPartials, SharedTask, SharedWork};
use crate::{BatchError, SiteModel};

/// The width of a sum of dosages. Derived: it is exact for 16-bit dosages of 100 million people, and
/// shares a word with the number of calls of up to a million.
const DOSAGE_BITS: u32 = 43;
/// Its width for a trait in very large units. Derived: a field must fit a word.
const MAX_DOSAGE_BITS: u32 = 62;
/// The largest variance that the tally's rounding gives to one dosage. Derived: it rounds a float to
/// a multiple of 2⁻³⁰.
const TALLY_VARIANCE: f64 = 0.25 / (1u64 << 60) as f64;

impl FirstVisit<'_> {
    pub(super) fn tally_tasks(&self, thresholds: &DisclosureThresholds) -> Vec<SharedTask> {
        let enough = thresholds.carriers_counted_per_site();
        self.subgroup.tasks(&self.variants, |_| SharedWork::Tally { enough })
    }

    /// Takes the reply to the next of the tally's tasks, and starts a fit for each of its variants
    /// that a member asks for.
    pub(super) fn take_tally(&mut self, reply: SharedPartials) -> Result<(), GroupError> {
        let SharedPartials::Tally(tally) = reply else { unreachable!("the reply was checked") };
        let members = &self.subgroup.members;
        let first = self.tally.leader_products.len() / (2 * self.subgroup.shape.leader_columns);
        for (at, counts) in (first..).zip(tally.counts.as_chunks().0.chunks(members.len())) {
            for (member, &counts @ [called, dosage, counted]) in counts.iter().enumerate() {
                let (asked, samples) =
                    (members[member].variants, members[member].model.sample_count());
                let has_all = asked.len() == self.variants.len();
                if !has_all && asked.binary_search(&self.variants[at]).is_err() {
                    continue;
                }
                let is_count =
                    |count: f64, limit: f64| count == f64::from(count as u32) && count <= limit;
                let is_possible = is_count(called, samples as f64)
                    && is_count(counted, called)
                    && (0.0..=2.0 * called).contains(&dosage);
                if !is_possible {
                    return Err(self.blame(member)(BatchError::MalformedReply));
                }
                self.fits.push(SharedFit {
                    member,
                    at,
                    counts,
                    called: 0,
                    mean: 0.0,
                    mean_deviation: 0.0,
                    filled_with: 0.0,
                    score: 0.0,
                    score_field: Field::count(0),
                    fields: None,
                    solution: None,
                });
            }
        }
        self.tally.leader_products.extend(tally.leader_products);
        self.tally.is_common = tally.is_common;
        Ok(())
    }

    fn gate_field(&self, thresholds: &DisclosureThresholds) -> Field {
        Field::count(u64::from(thresholds.carriers_counted_per_site()) * self.site_count as u64)
    }

    pub(super) fn write_gate(
        &self,
        thresholds: &DisclosureThresholds,
        upload: &mut Upload,
    ) -> Result<(), GroupError> {
        let (field, cap) = (self.gate_field(thresholds), thresholds.carriers_counted_per_site());
        self.fits.iter().try_for_each(|fit| {
            upload.push(field, fit.counts[2].min(cap.into())).map_err(self.blame(fit.member))
        })
    }

    pub(super) fn read_gate(&mut self, thresholds: &DisclosureThresholds, totals: &mut Totals) {
        let (field, needed) = (self.gate_field(thresholds), f64::from(thresholds.min_carriers));
        self.finish_where(|_, _| (totals.take(field) < needed).then_some(Outcome::Withheld));
    }

    /// Counts, in each set of sites whose sum could be told apart, how many carry the variant.
    /// `batch/voters.rs` gives the reason.
    pub(super) fn write_voters(&self, upload: &mut Upload) -> Result<(), GroupError> {
        let field = Field::count(self.site_count as u64);
        for fit in &self.fits {
            for vote in self.model(fit).counted_sets(self.variants[fit.at]) {
                let counts_here = vote && fit.counts[2] > 0.0;
                upload.push(field, counts_here.into()).map_err(self.blame(fit.member))?;
            }
        }
        Ok(())
    }

    pub(super) fn read_voters(&mut self, totals: &mut Totals) {
        let field = Field::count(self.site_count as u64);
        let variants = self.variants.clone();
        self.finish_where(|model, fit| {
            let has_enough = model.has_enough_sites(variants[fit.at], || totals.take(field));
            (!has_enough).then_some(Outcome::Withheld)
        });
    }

    fn call_fields(&self) -> Vec<[Field; 2]> {
        let fields = |model: &SiteModel| {
            let samples = model.null.sample_count();
            // The mean replaces missing dosages, so its error reaches β in the trait's units.
            let spread = model.null.trait_unit() / f64::from(samples).sqrt();
            let bits = DOSAGE_BITS + (spread as u64).max(1).ilog2();
            let dosage =
                Field::binary_fraction(2.0 * f64::from(samples), bits.min(MAX_DOSAGE_BITS));
            [Field::count(samples.into()), dosage]
        };
        self.subgroup.members.iter().map(|member| fields(member.model)).collect()
    }

    pub(super) fn write_calls(&self, upload: &mut Upload) -> Result<(), GroupError> {
        let fields = self.call_fields();
        for fit in &self.fits {
            self.seek_dither(fit, fields[fit.member].len(), upload);
            for (field, count) in fields[fit.member].into_iter().zip(fit.counts) {
                upload.push(field, count).map_err(self.blame(fit.member))?;
            }
        }
        Ok(())
    }

    pub(super) fn read_calls(&mut self, totals: &mut Totals) {
        let fields = self.call_fields();
        for fit in &mut self.fits {
            let [called, dosage] = fields[fit.member].map(|field| totals.take(field));
            (fit.called, fit.mean) = (called as u32, (dosage / called.max(1.0)).clamp(0.0, 2.0));
            let in_uploads = self.site_count as f64 * fields[fit.member][1].variance();
            fit.mean_deviation = (called * TALLY_VARIANCE + in_uploads).sqrt() / called.max(1.0);
            let null = &self.subgroup.members[fit.member].model.null;
            fit.score_field = score_field(null, fit, self.site_count);
        }
    }
}

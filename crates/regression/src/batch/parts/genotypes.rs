//! Turns variants into dominant or recessive columns, if each of their three genotypes may be revealed.
//!
//! Either coding, together with the additive one, gives the sums over each genotype by subtraction.

use cofit_core::WithholdingRule::{FounderVariant, RareSexOrGenotype};
use cofit_core::{Coding, DisclosureThresholds, Genotype, Row, SecureSum};

use super::{PartCounts, keep_widely_carried};
use crate::batch::calls::{self, GenotypeColumn, Passed};
use crate::batch::context::{BatchContext, BatchError};
use crate::shares::ShareTest;
use crate::{DosageCounts, ScanOptions, VariantPart, WeightlessSums, Workers};

/// Outside the autosomes, a site counts at most this share of the diploid homozygotes that it expects.
/// It is a policy choice, which leaves room for chance.
const COUNTED_SHARE_OF_EXPECTED: f64 = 0.5;

/// Returns the scan's coding of those `columns` that may be fitted. The others get a withheld row.
pub(in crate::batch) async fn recode(
    context: &mut BatchContext<'_, impl SecureSum, impl Workers>,
    thresholds: &DisclosureThresholds,
    shares: Option<&ShareTest<'_>>,
    counts: &PartCounts<'_>,
    columns: Vec<GenotypeColumn>,
    rows: &mut Vec<Row>,
) -> Result<Vec<GenotypeColumn>, BatchError> {
    let model = context.model;
    let asked = Vec::from_iter(columns.iter().map(|column| column.variant));
    let mut kept = Vec::from_iter(columns.into_iter().map(|column| {
        let mut own = Genotype::ALL.map(|it| counts.of(column.variant, VariantPart::Genotype(it)));
        if !model.part_rules.autosomes.contains(&column.variant) {
            // A male's call on X is stored as a homozygote. An additive scan of males gives those sums, so
            // they do not hide the few homozygous females.
            for (own, genotype) in own.iter_mut().zip(Genotype::ALL) {
                let diploid = counts.of(column.variant, VariantPart::DiploidGenotype(genotype));
                own.counted_carriers = diploid.counted_carriers;
            }
            limit_to_expected(&mut own);
        }
        (column, own)
    }));
    keep_widely_carried(context, thresholds, &mut kept).await?;
    let rare = asked.iter().filter(|v| kept.binary_search_by_key(*v, |it| it.0.variant).is_err());
    rows.extend(rare.map(|&variant| Row::withheld(variant, RareSexOrGenotype)));

    if let Some(shares) = shares {
        let parts = kept.iter().flat_map(|(it, own)| own.map(|own| (it.variant, own)));
        let are_shared = shares.are_shared_with(&Vec::from_iter(parts), true, context.sum).await?;
        let mut are_shared = are_shared.chunks(Genotype::ALL.len());
        let failed =
            kept.extract_if(.., |_| are_shared.next().is_none_or(|it| it.contains(&false)));
        rows.extend(failed.map(|(column, _)| Row::withheld(column.variant, FounderVariant)));
    }

    let called = Vec::from_iter(kept.iter().flat_map(|(column, own)| {
        [0, 1, 2].map(|genotype| {
            let dosage = [0.0, column.weightless.genotypes[genotype]];
            let weightless = WeightlessSums { dosage, ..*column.weightless };
            Passed {
                variant: column.variant,
                own: own[genotype],
                weightless,
                calls: Some(column.counted_calls),
            }
        })
    }));
    let pooled = calls::pool_dosages(context, thresholds, &called).await?;
    let mut recoded = Vec::new();
    for ((mut column, own), pooled) in kept.into_iter().zip(pooled.chunks(3)) {
        let is_recessive = model.design().options.coding == Coding::Recessive;
        let homozygotes = &pooled[if is_recessive { 2 } else { 0 }];
        let (share, length) = (homozygotes.mean, homozygotes.length);
        column.mean = ScanOptions::shifted_mean(if is_recessive { share } else { 1.0 - share });
        let called = f64::from(column.own.called);
        column.own.dosage = if is_recessive { own[2].dosage } else { called - own[0].dosage };
        column.genotype.fill = match column.has_own_fill {
            true => ScanOptions::shifted_mean(column.own.mean()),
            false => column.mean,
        };
        column.own.dosage += called * f64::from(ScanOptions::adds_one(column.genotype.fill));
        // A site may have added one where the others have not.
        column.fill_squares = 4.5 * column.mean * f64::from(column.counted_calls);
        // That length allows for values up to 2, and these end at 1.
        column.length = (length * length - share * f64::from(column.counted_calls)).sqrt();
        recoded.push(column);
    }
    Ok(recoded)
}

/// Limits the counts of homozygotes by what the heterozygotes imply under Hardy-Weinberg equilibrium.
///
/// It covers a site that has too few females to tell them from its males.
fn limit_to_expected([reference, heterozygous, alternate]: &mut [DosageCounts; 3]) {
    let alleles = |homozygous: &DosageCounts| 2.0 * homozygous.dosage + heterozygous.dosage;
    let odds = alleles(alternate) / alleles(reference);
    for (homozygous, odds) in [(alternate, odds), (reference, odds.recip())] {
        let expected = 0.5 * heterozygous.dosage * odds;
        let most = (COUNTED_SHARE_OF_EXPECTED * expected) as u32;
        homozygous.counted_carriers = homozygous.counted_carriers.min(most);
    }
}

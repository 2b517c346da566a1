//! Matches the consortium's variant list to a model, with the import's checks of the overlap.

use std::collections::{BTreeMap, BTreeSet};

use cofit_core::SiteWarning;
use cofit_genotypes::{
    AlleleMatch, ArrayWarning, MAX_GAP_PERCENT, Overlap, VariantList, alleles_clash,
    chromosome_key, judged_for_gaps, unlikely_gap,
};

use super::ArrayGenotypes;
use super::finder::VariantFinder;
use crate::Error;

/// Returns a match for each variant of the list that the model may have, and warnings about the
/// chromosomes that it covers badly. Matches that are chance are left out.
///
/// A model omits rare variants on purpose, so it may have any share of the list, evenly spread.
pub(super) fn match_list(
    finder: &mut VariantFinder,
    array: &ArrayGenotypes,
    list: &VariantList,
) -> Result<(Vec<Option<AlleleMatch>>, Vec<SiteWarning>), Error> {
    let sizes: BTreeMap<_, _> =
        finder.chromosomes().map(|(key, _, variants)| (key.clone(), variants.len())).collect();
    let (mut matches, mut warnings) = (vec![None; list.len() as usize], Vec::new());
    for (name, range) in list.chromosomes().into_iter().filter(|(name, _)| array.covers(name)) {
        // The positions at which the alleles clash, and those at which they match.
        let (mut clashing, mut agreeing, mut matched) =
            (BTreeSet::new(), BTreeSet::new(), Vec::new());
        for index in range.clone() {
            let variant = list.get(index);
            let listed = finder.at(&variant)?.unwrap_or_default();
            if alleles_clash(variant.trimmed(), listed.iter().map(|&(_, found)| found)) {
                clashing.insert(variant.trimmed().position);
            }
            let found = AlleleMatch::find(variant, listed.into_iter());
            if !found.is_empty() {
                agreeing.insert(variant.trimmed().position);
                matched.push((index, found));
            }
        }
        let key = chromosome_key(&name);
        let overlap = Overlap {
            listed: range.len() as u64,
            records: sizes[&key] as u64,
            matched: matched.len() as u64,
            clashes: clashing.difference(&agreeing).count() as u64,
        };
        let judged = judged_for_gaps(list, &key, &range);
        let ranks = matched.iter().filter(|m| judged.contains(&m.0)).map(|m| m.0 - judged.start);
        let has_gap = unlikely_gap(judged.len() as u32, ranks, MAX_GAP_PERCENT).is_some();
        let mut warn = |check, verdict| {
            let Overlap { listed, matched, .. } = overlap;
            let detail = format!("the model has {matched} of the {listed} variants on {name}");
            let warning = SiteWarning::new(check, verdict, detail);
            warning.on_chromosomes([range.clone()]).add_to(&mut warnings);
        };
        if overlap.is_by_chance() {
            let verdict = "its panel seems to be on another genome build than the variant list on \
                           one or more chromosomes, so the site adds nothing there; it should \
                           impute from a panel on the list's build";
            warn("genome build", verdict);
            continue;
        } else if has_gap || matched.is_empty() {
            let verdict = "its panel lacks a long stretch of one or more chromosomes, so the site \
                           adds nothing there; it should ask the custodian whether the panel is \
                           whole, and on the list's build";
            warn("panel gap", verdict);
        }
        matched.into_iter().for_each(|(index, found)| matches[index as usize] = Some(found));
    }
    Ok((matches, warnings))
}

/// Returns a warning about the `doubtful` variants of the list, if there are any.
pub(super) fn warning_about(
    list: &VariantList,
    doubtful: &[u32],
    check: &str,
    verdict: &str,
) -> Option<SiteWarning> {
    let detail =
        format!("{} variants, the first at {}", doubtful.len(), list.get(*doubtful.first()?));
    let mut chromosomes: Vec<String> =
        doubtful.iter().map(|&index| list.get(index).chromosome.into()).collect();
    chromosomes.dedup();
    let warning = SiteWarning::new(check, verdict, detail);
    ArrayWarning { warning, chromosomes }.for_list(list)
}

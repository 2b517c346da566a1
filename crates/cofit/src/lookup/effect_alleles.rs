//! Reads a published table of variants with their effect alleles, to which a look-up aligns its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, ensure};
use cofit_client::Analyst;
use cofit_core::Digest;
use cofit_genotypes::{
    EffectAllele, ListExcerpt, Mismatch, OnOtherBuild, OutsideRow, TableFindings, TableMatcher,
    TextLines, TextTable, Variant, VariantColumns, VariantNames, VariantQuery, chromosome_key,
};

use super::names::Named;
use crate::output::print_notice;

/// A table that has a column of effect alleles. Its rows are read again for each freeze.
pub(super) struct PublishedTable<'a> {
    path: &'a Path,
    text: &'a str,
    kind: EffectAllele,
    /// Each row's line, and its ID or else its position.
    rows: Vec<(u64, String)>,
    /// Asks for every variant that a row may mean.
    query: VariantQuery,
}

/// The variants that a table means.
#[derive(Default)]
pub(super) struct Alignment {
    /// For each freeze and each place among its variants that are looked up, whether an effect allele is the REF.
    /// Rows of the table may differ in that.
    pub is_turned: BTreeMap<(Digest, u32), BTreeSet<bool>>,
    /// The name of each row that is left out although the list has something at its place.
    pub left_out: Vec<String>,
}

/// The variant that a row means in one freeze.
#[derive(Clone)]
struct Meant {
    index: u32,
    /// Its `CHROM:POS:REF:ALT`.
    place: String,
    is_turned: bool,
}

type Outcomes = Vec<Result<Meant, Mismatch>>;

/// Calls `visit` with each row and its line. Returns the kind of the column of effect alleles, if `text` has one.
fn read(
    path: &Path,
    text: &str,
    mut visit: impl FnMut(&OutsideRow, u64),
) -> Result<Option<EffectAllele>> {
    let lines = TextLines::new(path, text.as_bytes());
    let Some(mut table) = TextTable::find(lines, VariantColumns::names_effect_allele)? else {
        return Ok(None);
    };
    let mut columns = VariantColumns::of(&table.header).map_err(|it| table.lines.error(it))?;
    while table.advance()? {
        let row = columns.row(&table)?.ok_or_else(|| columns.no_effect_allele(&table))?;
        let is_named = row.id.is_some() || row.position().is_some();
        ensure!(is_named, table.lines.error("it names no variant; fill in its ID"));
        visit(&row, table.lines.number());
    }
    let rival = columns.check_no_rival(&table.header);
    rival
        .map(|()| Some(columns.kind))
        .map_err(|problem| anyhow::anyhow!("{}: {problem}", path.display()))
}

impl<'a> PublishedTable<'a> {
    /// Parses `text`, or returns `None` if it has no header with a column of effect alleles.
    pub(super) fn parse(path: &'a Path, text: &'a str) -> Result<Option<Self>> {
        let (mut rows, mut query) = (Vec::new(), VariantQuery::default());
        let kind = read(path, text, |row, line| {
            let place = row.position().map(|(name, position)| format!("{name}:{position}"));
            rows.push((line, row.id.map(String::from).or(place).unwrap_or_default()));
            query.ids.extend(row.id.map(String::from));
            // Trimming may move a variant to the right, by less than the length of its alleles.
            query.spans.extend(row.position().map(|(name, first)| {
                let last = first.saturating_add(row.effect_allele.len() as u32 - 1);
                ((chromosome_key(name), first), (chromosome_key(name), last))
            }));
        })?;
        Ok(kind.map(|kind| Self { path, text, kind, rows, query }))
    }

    pub(super) fn len(&self) -> usize {
        self.rows.len()
    }

    /// Returns each freeze's variants that the table means, the names of the rows that no freeze knows, and their
    /// alleles. It prints a notice for each kind of row that is left out.
    pub(super) async fn align(
        &self,
        analyst: &mut Analyst,
        freezes: BTreeSet<Digest>,
    ) -> Result<(BTreeMap<Digest, Named>, BTreeSet<String>, Alignment)> {
        let (mut by_freeze, mut notices) = (BTreeMap::new(), BTreeSet::new());
        for freeze in freezes {
            let variants = analyst.find_variants(freeze, Some(self.query.clone())).await?;
            let (outcomes, findings) = self.match_to(&variants)?;
            notices.extend(findings.other_build.as_ref().map(|why| {
                format!(
                    "{why}, so it may be on another genome build, and its positions are not used"
                )
            }));
            by_freeze.insert(freeze, (outcomes, findings.other_build.is_none()));
        }
        notices.iter().for_each(|it| print_notice(&format!("{}: {it}", self.path.display())));
        // A row's best outcome is a match, and then whichever says most about why there is none.
        let best = |row: usize| {
            let all = by_freeze.values().map(|it| &it.0[row]);
            all.max_by_key(|it| (it.is_ok(), it.as_ref().err().copied()))
                .expect("there is a freeze")
                .clone()
        };
        let best = Vec::from_iter((0..self.len()).map(best));
        let (unmatched, left_out) = self.name_left_out(&best)?;
        let (mut named, mut alignment) =
            (BTreeMap::new(), Alignment { left_out, ..Alignment::default() });
        for (freeze, (mut outcomes, is_same_build)) in by_freeze {
            if is_same_build {
                find_renamed(analyst, freeze, &mut outcomes, &best).await?;
            }
            let mut meant = BTreeMap::<_, BTreeSet<_>>::new();
            for Meant { index, is_turned, .. } in outcomes.iter().flatten() {
                meant.entry(*index).or_default().insert(*is_turned);
            }
            let query = VariantQuery {
                indices: meant.keys().copied().collect(),
                ..VariantQuery::default()
            };
            let variants = analyst.find_variants(freeze, Some(query)).await?;
            let variants = variants.filtered(|index, _| meant.contains_key(&index));
            alignment
                .is_turned
                .extend((0..).zip(meant.into_values()).map(|(at, it)| ((freeze, at), it)));
            let lacking =
                (0..self.len()).filter(|&row| outcomes[row].is_err() && best[row].is_ok());
            let absent = lacking.map(|row| self.rows[row].1.clone()).collect();
            named.insert(freeze, Named { variants, absent });
        }
        Ok((named, unmatched, alignment))
    }

    fn match_to(&self, variants: &ListExcerpt) -> Result<(Outcomes, TableFindings)> {
        let mut matcher = TableMatcher::new(variants.by_place(), None, OnOtherBuild::UseIds);
        let (mut matches, mut count) = (Vec::new(), 0);
        read(self.path, self.text, |row, _| {
            matches.extend(matcher.add(row, count));
            count += 1;
        })?;
        let findings = matcher.finish(self.kind, |outcome, row| matches.push((outcome, row)));
        let findings = findings.map_err(|it| anyhow::anyhow!("{}: {it}", self.path.display()))?;
        matches.sort_by_key(|it| it.1);
        let meant = |found: cofit_genotypes::RowMatch| {
            let (index, variant) = variants.at_place(found.variant);
            Meant { index, place: variant.positional_id(), is_turned: found.is_turned }
        };
        Ok((matches.into_iter().map(|it| it.0.map(meant)).collect(), findings))
    }

    /// Returns the names of the rows at whose places the list has nothing, and those of the other rows without a
    /// match. It fails if there are such others and no row has one.
    fn name_left_out(&self, outcomes: &Outcomes) -> Result<(BTreeSet<String>, Vec<String>)> {
        let (mut unmatched, mut left_out, mut kinds) =
            (BTreeSet::new(), Vec::new(), BTreeMap::new());
        for ((line, name), outcome) in self.rows.iter().zip(outcomes) {
            let why = match outcome {
                Ok(_) => continue,
                Err(Mismatch::Unlisted | Mismatch::OtherBuild) => {
                    unmatched.insert(name.clone());
                    continue;
                }
                Err(Mismatch::OtherAlleles) => "has other alleles in the consortium's list",
                Err(Mismatch::Unclear) => "has cells that do not give one pair of alleles",
                Err(Mismatch::Mirror) => "may be the opposite indel of the listed one",
                Err(Mismatch::UnknownStrand) => {
                    "is an A/T or C/G SNP that may be on the other strand"
                }
                Err(Mismatch::Ambiguous) => "fits several listed variants",
            };
            kinds.entry(why).or_insert((line, name, 0)).2 += 1;
            left_out.push(name.clone());
        }
        for (why, (line, name, count)) in kinds {
            let notice = format!(
                "{}: line {line}: {name} {why}. Rows like that: {count}",
                self.path.display()
            );
            let has_match = outcomes.iter().any(Result::is_ok);
            ensure!(has_match, "{notice}; give REF and ALT on the forward strand");
            print_notice(&format!("{notice}. They are left out"));
        }
        Ok((unmatched, left_out))
    }
}

/// Gives each row that this `freeze` does not know the variant that it means `elsewhere`, since IDs can change.
async fn find_renamed(
    analyst: &mut Analyst,
    freeze: Digest,
    outcomes: &mut Outcomes,
    elsewhere: &Outcomes,
) -> Result<()> {
    let unknown =
        outcomes.iter_mut().zip(elsewhere).filter(|it| matches!(it.0, Err(Mismatch::Unlisted)));
    let unknown =
        Vec::from_iter(unknown.filter_map(|(own, other)| Some((own, other.as_ref().ok()?))));
    if unknown.is_empty() {
        return Ok(());
    }
    let names = VariantNames::from_iter(unknown.iter().map(|it| &*it.1.place));
    let variants = analyst.find_variants(freeze, Some(names.query())).await?;
    let mut found = BTreeMap::<_, Vec<_>>::new();
    for (index, variant) in variants.iter() {
        names
            .naming(&variant)
            .for_each(|name| found.entry(name).or_default().push((index, variant)));
    }
    let numbers = BTreeMap::from_iter(names.iter());
    for (own, other) in unknown {
        let Some(&[(index, variant)]) = found.get(&numbers[&*other.place]).map(Vec::as_slice)
        else {
            continue;
        };
        if let Some(how) =
            Variant::from_name(&other.place).and_then(|it| it.match_alleles(&variant))
        {
            let is_turned = other.is_turned != how.is_swapped;
            *own = Ok(Meant { index, place: variant.positional_id(), is_turned });
        }
    }
    Ok(())
}

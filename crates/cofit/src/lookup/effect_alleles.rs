//! Reads a published table of variants with their effect alleles, to which a look-up aligns its rows.

use std::collections::{BTreeMap, BTreeSet};
use std::path::Path;

use anyhow::{Result, ensure};
use cofit_genotypes::{Header, TextLines, TextTable, Variant};
use cofit_report::combine::{CHROMOSOME_NAMES, ID_NAMES, POSITION_NAMES};

use super::names::Meanings;

const EFFECT_ALLELE: [&str; 4] = ["EFFECT_ALLELE", "EA", "A1", "RISK_ALLELE"];
const OTHER_ALLELE: [&str; 5] = ["OTHER_ALLELE", "NON_EFFECT_ALLELE", "NEA", "OA", "A2"];

/// A table's rows.
pub(super) struct PublishedTable(Vec<PublishedRow>);

struct PublishedRow {
    line: u64,
    /// The names under which to look for the variant, the best first: its ID, and its position.
    names: Vec<String>,
    effect_allele: String,
    other_allele: Option<String>,
}

/// The variants that a table means.
#[derive(Default)]
pub(super) struct Alignment {
    /// For each variant, as `CHROM:POS:REF:ALT`, whether an effect allele is its REF. Rows of the table may differ in that.
    pub is_turned: BTreeMap<String, BTreeSet<bool>>,
    /// The first name of each row that means no variant.
    pub unmatched: BTreeSet<String>,
    /// The line and the first name of each row whose variant has other alleles.
    pub other_alleles: Vec<(u64, String)>,
}

impl PublishedTable {
    /// Parses `text`, or returns `None` if it has no header with a column of effect alleles.
    pub(super) fn parse(path: &Path, text: &str) -> Result<Option<Self>> {
        let is_header = |header: &Header| header.find(&EFFECT_ALLELE).is_some();
        let Some(mut table) = TextTable::find(TextLines::new(path, text.as_bytes()), is_header)?
        else {
            return Ok(None);
        };
        let [id, chromosome, position, effect, other] =
            [&ID_NAMES[..], &CHROMOSOME_NAMES, &POSITION_NAMES, &EFFECT_ALLELE, &OTHER_ALLELE]
                .map(|names| table.header.find(names));
        let (place, effect, mut rows) =
            (chromosome.zip(position), effect.expect("it is the header"), Vec::new());
        ensure!(
            id.is_some() || place.is_some(),
            table.lines.error("it needs a column ID, or CHROM and POS")
        );
        while table.advance()? {
            let id = id.and_then(|column| table.text(column));
            let mut at = id.and_then(Variant::position_in_name);
            if let Some((chromosome, position)) = place {
                at = table.text(chromosome).zip(table.position(position)?).or(at);
            }
            let at = at.map(|(chromosome, position)| format!("{chromosome}:{position}"));
            let names = Vec::from_iter(id.map(String::from).into_iter().chain(at));
            ensure!(!names.is_empty(), table.lines.error("it names no variant; fill in its ID"));
            let effect_allele =
                table.text(effect).ok_or_else(|| table.bad_cell(effect, "an allele"))?;
            let named = id.and_then(Variant::from_name).and_then(|it| {
                let place = [it.reference, it.alternate]
                    .iter()
                    .position(|it| it.eq_ignore_ascii_case(effect_allele));
                place.map(|place| [it.alternate, it.reference][place])
            });
            let other_allele =
                other.and_then(|column| table.text(column)).or(named).map(String::from);
            rows.push(PublishedRow {
                line: table.lines.number(),
                names,
                effect_allele: effect_allele.into(),
                other_allele,
            });
        }
        Ok(Some(Self(rows)))
    }

    pub(super) fn len(&self) -> usize {
        self.0.len()
    }

    /// Returns every name to look for.
    pub(super) fn names(&self) -> Vec<&str> {
        self.0.iter().flat_map(|row| &row.names).map(String::as_str).collect()
    }

    /// Chooses among the variants that each row's names mean those that have its alleles.
    pub(super) fn align(&self, meanings: &Meanings) -> Alignment {
        let mut alignment = Alignment::default();
        for row in &self.0 {
            let mut meant = row.names.iter().filter_map(|name| meanings.get(name));
            let Some(places) = meant.find(|places| !places.is_empty()) else {
                alignment.unmatched.insert(row.names[0].clone());
                continue;
            };
            let turned =
                |place: &String| Some((place.clone(), row.is_turned(&Variant::from_name(place)?)?));
            let found = Vec::from_iter(places.iter().filter_map(turned));
            if found.is_empty() {
                alignment.other_alleles.push((row.line, row.names[0].clone()));
            }
            for (place, is_turned) in found {
                alignment.is_turned.entry(place).or_default().insert(is_turned);
            }
        }
        alignment
    }
}

impl PublishedRow {
    /// Returns whether the effect allele is the REF of `listed`, or `None` if that has other alleles. Only both
    /// alleles can show that a SNP is on the other strand.
    fn is_turned(&self, listed: &Variant) -> Option<bool> {
        let alternate = self.effect_allele.as_str();
        match &self.other_allele {
            Some(reference) => {
                Some(Variant { reference, alternate, ..*listed }.match_alleles(listed)?.is_swapped)
            }
            None if alternate.eq_ignore_ascii_case(listed.alternate) => Some(false),
            None => alternate.eq_ignore_ascii_case(listed.reference).then_some(true),
        }
    }
}

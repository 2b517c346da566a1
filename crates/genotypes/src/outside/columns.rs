//! Recognises the columns that name an outside table's variants and alleles.
//!
//! Tools disagree on which allele an effect belongs to. It is `Allele1` in METAL's files but `Allele2` in SAIGE's.
//! A column that is named as the effect allele therefore goes before any convention, and a convention holds only if
//! the table has no further column of alleles.

use super::OutsideRow;
use crate::{Header, InputError, TextTable};

const CHROMOSOMES: [&str; 4] = ["CHROM", "CHR", "chromosome", "chr_name"];
/// BOLT-LMM has both BP and a GENPOS in morgans.
const POSITIONS: [&str; 6] =
    ["POS", "BP", "base_pair_location", "position", "chr_position", "GENPOS"];
const IDS: [&str; 7] = ["ID", "MarkerName", "MarkerID", "SNP", "rsid", "SNPID", "variant_id"];
/// The names of the effect allele, the most explicit first. A table may have only one of the first kind that it has.
const EFFECTS: [(EffectAllele, &[&str]); 3] = [
    (EffectAllele::Named, &["effect_allele", "EA", "eff_allele"]),
    (EffectAllele::Named, &["tested_allele", "coded_allele", "counted_allele"]),
    (EffectAllele::Risk, &["risk_allele"]),
];
const OTHERS: [&str; 5] = ["other_allele", "non_effect_allele", "NEA", "OA", "non_coded_allele"];
const FREQUENCIES: [&str; 3] = ["effect_allele_frequency", "EAF", "EFFECT_FREQ"];
/// The names of both alleles in an order that means nothing beside a named effect allele.
const PAIRS: [[&str; 2]; 4] = [
    ["A1", "A2"],
    ["ALLELE0", "ALLELE1"],
    ["Allele1", "Allele2"],
    ["major_allele", "minor_allele"],
];
/// How many rows decide whether a column holds alleles, and the share of them in which it must.
const SAMPLED_ROWS: u64 = 100;
const MIN_ALLELE_SHARE: f64 = 0.8;

/// What says which column has the effect allele.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EffectAllele {
    /// Its name does.
    Named,
    /// It is named as the risk allele, which some tables give beside the effect of another.
    Risk,
    /// The other columns show which tool wrote the table.
    OfTool,
    /// It is `A1`, as for most tools, though for MungeSumstats that is REF and the other allele.
    First,
    /// It is ALT, since the table has no other.
    Alternate,
}

/// A column that the header does not explain, with what its cells have been.
struct Unexplained {
    column: usize,
    filled: u64,
    alleles: u64,
    differs: bool,
}

/// Where a table has its variants' names and alleles.
pub struct VariantColumns {
    /// What says which column has the effect allele.
    pub kind: EffectAllele,
    /// The column of the effect allele's frequency.
    pub frequency: Option<usize>,
    place: Option<[usize; 2]>,
    id: Option<usize>,
    /// GWAS-SSF's ID with both alleles, which it may have beside an rsID.
    spelt_id: Option<usize>,
    effect: usize,
    other: Option<usize>,
    pair: Option<[usize; 2]>,
    reference: Option<usize>,
    alternates: Option<usize>,
    /// Whether chromosome 25 is MT, and not a part of X.
    is_ssf: bool,
    unexplained: Vec<Unexplained>,
    rows: u64,
}

impl VariantColumns {
    /// Returns whether a line names a variant and an allele, as any header does.
    pub fn is_header(header: &Header) -> bool {
        let has = |names: &[&str]| header.find(names).is_some();
        let has_allele =
            EFFECTS.iter().any(|it| has(it.1)) || has(&["A1", "ALLELE1", "Allele2", "ALT"]);
        has_allele && (has(&IDS) || has(&POSITIONS))
    }

    /// Returns whether a header has a column for the effect allele, other than ALT.
    pub fn names_effect_allele(header: &Header) -> bool {
        effect_allele(header).is_ok_and(|it| it.is_some_and(|it| it.0 != EffectAllele::Alternate))
            || EFFECTS.iter().any(|it| header.find(it.1).is_some())
    }

    /// Finds the columns.
    ///
    /// # Errors
    ///
    /// Says what is missing or in doubt.
    pub fn of(header: &Header) -> Result<Self, String> {
        let find = |names: &[&str]| header.find(names);
        let (kind, effect, other, frequency) = effect_allele(header)?.ok_or(UNKNOWN_EFFECT)?;
        let (place, id) = (find(&CHROMOSOMES).zip(find(&POSITIONS)).map(Into::into), find(&IDS));
        if place.is_none() && id.is_none() {
            return Err("it needs the columns CHROM and POS, or a column ID".into());
        }
        let is_named = matches!(kind, EffectAllele::Named | EffectAllele::Risk);
        let pair = PAIRS
            .iter()
            .filter(|_| is_named)
            .find_map(|it| Some([find(&it[..1])?, find(&it[1..])?]));
        let other =
            other.or(find(&OTHERS)).or(find(&["A2"]).filter(|_| is_named && pair.is_none()));
        let (reference, alternates) =
            (find(&["REF", "ref_allele", "reference_allele"]), find(&["ALT", "alt_allele"]));
        // plink2 can add its first ALT, and has two names for the other alleles.
        let known = [Some(effect), other, reference, alternates, find(&["ALT1"]), find(&["AX"])];
        let unexplained =
            (0..header.names().len()).filter(|&it| !is_named && !known.contains(&Some(it)));
        let unexplained =
            unexplained.map(|column| Unexplained { column, filled: 0, alleles: 0, differs: false });
        Ok(Self {
            kind,
            frequency,
            place,
            id,
            spelt_id: find(&["variant_id"]),
            effect,
            other,
            pair,
            reference,
            alternates,
            is_ssf: find(&["base_pair_location"]).is_some(),
            unexplained: unexplained.collect(),
            rows: 0,
        })
    }

    /// Returns whether the table can give each row's other allele.
    pub fn has_other_allele(&self) -> bool {
        self.other.is_some() || self.has_both_alleles()
    }

    /// Returns whether it has both alleles in columns of their own, beside the effect allele's.
    pub fn has_both_alleles(&self) -> bool {
        self.pair.is_some() || self.reference.is_some() && self.alternates.is_some()
    }

    /// Returns the error for a row that lacks its effect allele.
    pub fn no_effect_allele(&self, table: &TextTable) -> InputError {
        table.bad_cell(self.effect, "an allele")
    }

    /// Returns the table's present row without its frequency, or `None` if it has no effect allele.
    ///
    /// # Errors
    ///
    /// Fails if its position is no whole number.
    pub fn row<'a>(&mut self, table: &'a TextTable) -> Result<Option<OutsideRow<'a>>, InputError> {
        let text = |column: Option<usize>| table.text(column?);
        let Some(effect_allele) = table.text(self.effect) else { return Ok(None) };
        let mut row = OutsideRow::of_allele(effect_allele);
        (row.id, row.spelt_id) = (text(self.id), text(self.spelt_id));
        (row.other_allele, row.alternates) = (text(self.other), text(self.alternates));
        row.both_alleles = self.pair.and_then(|[a, b]| Some([table.text(a)?, table.text(b)?]));
        row.reference = match text(self.reference) {
            Some("EA") => Some(effect_allele),
            Some("OA") => row.other_allele,
            cell => cell,
        };
        if let Some([chromosome, position]) = self.place {
            // pandas writes a column of whole numbers like this if any is missing.
            let name = table.text(chromosome).map(|it| it.trim_end_matches(".0"));
            let name = name.map(|it| if self.is_ssf && it == "25" { "MT" } else { it });
            row.place = name.zip(table.position(position)?);
        }
        self.note_unexplained(table, &row);
        Ok(Some(row))
    }

    fn note_unexplained(&mut self, table: &TextTable, row: &OutsideRow) {
        let others = [row.other_allele, row.reference, row.alternates];
        for it in &mut self.unexplained {
            let Some(cell) = table.text(it.column) else { continue };
            let is_effect = cell.eq_ignore_ascii_case(row.effect_allele);
            let is_other =
                !is_effect && others.iter().flatten().any(|it| it.eq_ignore_ascii_case(cell));
            it.filled += 1;
            it.alleles += u64::from(is_effect || is_other);
            it.differs |= is_other;
        }
        self.rows += 1;
        if self.rows == SAMPLED_ROWS {
            self.unexplained.retain(Unexplained::holds_alleles);
        }
    }

    /// Checks, after the last row, that no further column may be the effect allele's.
    ///
    /// # Errors
    ///
    /// Names the column that may.
    pub fn check_no_rival(&self, header: &Header) -> Result<(), String> {
        let Some(rival) = self.unexplained.iter().find(|it| it.holds_alleles() && it.differs)
        else {
            return Ok(());
        };
        Err(format!(
            "its columns {:.40} and {:.40} both hold alleles, and do not show which allele the effect \
             belongs to; name that one EFFECT_ALLELE",
            header.name(self.effect),
            header.name(rival.column)
        ))
    }
}

impl Unexplained {
    fn holds_alleles(&self) -> bool {
        self.alleles as f64 >= MIN_ALLELE_SHARE * self.filled as f64
    }
}

const UNKNOWN_EFFECT: &str = "its columns do not show which allele the effect belongs to; name them \
                              EFFECT_ALLELE and OTHER_ALLELE";

/// The kind and the column of the effect allele, and those that go with it: the other allele and the frequency.
type EffectColumns = (EffectAllele, usize, Option<usize>, Option<usize>);

fn effect_allele(header: &Header) -> Result<Option<EffectColumns>, String> {
    let find = |names: &[&str]| header.find(names);
    for (kind, names) in EFFECTS {
        let mut columns = names.iter().filter_map(|name| find(&[name]));
        let Some(effect) = columns.next() else { continue };
        if let Some(second) = columns.next() {
            let [one, other] = [effect, second].map(|it| header.name(it));
            return Err(format!(
                "both {one:.40} and {other:.40} may be its effect allele; keep one"
            ));
        }
        let of_risk =
            find(&["risk_allele_frequency", "RAF"]).filter(|_| kind == EffectAllele::Risk);
        return Ok(Some((kind, effect, None, find(&FREQUENCIES).or(of_risk))));
    }
    let of_tool = |effect, other, frequency| {
        Some((EffectAllele::OfTool, find(&[effect])?, Some(find(&[other])?), find(&[frequency])))
    };
    let is_metal = find(&["Effect"]).and(find(&["StdErr"])).is_some();
    let found = of_tool("ALLELE1", "ALLELE0", "A1FREQ")
        .or(of_tool("Allele2", "Allele1", "AF_Allele2")
            .filter(|_| find(&["AF_Allele2", "AC_Allele2"]).is_some()))
        .or(of_tool("Allele1", "Allele2", "Freq1").filter(|_| is_metal));
    let first = find(&["A1"]).map(|effect| {
        // The Psychiatric Genomics Consortium's names end in the number of controls.
        let of_controls = header.names().iter().position(|it| it.starts_with("FRQ_U_"));
        let own = find(&["A1_FREQ", "AF1"]).or(of_controls);
        let is_sure = own.is_some() || find(&["OBS_CT", "NMISS"]).is_some();
        let kind = if is_sure { EffectAllele::OfTool } else { EffectAllele::First };
        (
            kind,
            effect,
            find(&["A2", "OMITTED", "AX"]),
            own.or(find(&FREQUENCIES)).or(find(&["FRQ", "FREQ"])),
        )
    });
    // ALT must not stand in for an effect allele that the table names in a doubtful way.
    let alternate = find(&["ALT"])
        .filter(|_| find(&["REF"]).is_some() && find(&["ALLELE1", "Allele2"]).is_none());
    let alternate =
        alternate.map(|it| (EffectAllele::Alternate, it, None, find(&["ALT_FREQ", "af_alt"])));
    let beside_stated =
        find(&["ALLELE1"]).filter(|_| find(&["Allele2"]).is_none() && find(&["REF"]).is_some());
    let beside_stated = beside_stated.map(|it| (EffectAllele::OfTool, it, None, find(&["A1FREQ"])));
    Ok(found.or(first).or(beside_stated).or(alternate))
}

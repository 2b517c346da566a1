//! Drafts the declarations that a site's files need, with the evidence for each.
//!
//! A draft is only a proposal to the site's operator. No import acts on it.

use serde::Serialize;

use super::haploid::{HaploidFault, ScaleEvidence};
use super::site_files::SiteFiles;
use crate::{Declarations, GenotypeFormat, Omission, RefAllele, RefEvidence};

/// What one file shows about the declarations that it needs.
#[derive(Clone, Debug)]
pub struct FileEvidence {
    declared: Declarations,
    /// Its SNPs, of which `same` counts those that have the list's REF first as the file writes them.
    snps: RefEvidence,
    states_ref: bool,
    is_list_anchored: bool,
    omissions: Vec<Omission>,
    scale: ScaleEvidence,
    is_bgen: bool,
    haploid_faults: Vec<HaploidFault>,
}

/// One line for a site's settings.
#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct DraftLine {
    /// The line, in TOML.
    pub line: String,
    /// What speaks for it, and what the operator must confirm.
    pub evidence: String,
}

impl FileEvidence {
    pub(super) fn of(site: &SiteFiles, file: usize) -> Self {
        let (matches, survey) = (&site.matches[file], &site.surveys[file]);
        let mut snps = matches.evidence;
        if site.files[file].as_listed(RefAllele::First) == RefAllele::Last {
            std::mem::swap(&mut snps.same, &mut snps.swapped);
        }
        Self {
            declared: site.import.declared(file).clone(),
            snps,
            is_list_anchored: site.import.list.is_anchored(),
            states_ref: matches.states_ref,
            omissions: matches.left_out.iter().map(|(reason, _)| reason).collect(),
            scale: survey.scale,
            is_bgen: site.files[file].format == GenotypeFormat::Bgen,
            haploid_faults: survey.failures.iter().map(|it| it.0).collect(),
        }
    }
}

/// Drafts the lines that would bring back what is set aside in `files`, which share their declarations.
pub fn draft_declarations(files: &[&FileEvidence]) -> Vec<DraftLine> {
    let omits = |reason| files.iter().any(|file| file.omissions.contains(&reason));
    let mut lines = Vec::from_iter(draft_alleles(files, omits));
    if omits(Omission::UndeclaredSex) {
        let evidence = "The files give nobody's sex, which X and Y need. Name a table with the columns \
                        IID and SEX (1 or M, 2 or F)";
        lines.push(("sex = \"sex.tsv\"".into(), evidence.into()));
    }
    let has = |fault| files.iter().any(|file| file.haploid_faults.contains(&fault));
    if omits(Omission::UndeclaredScale) && !has(HaploidFault::BothPloidies) {
        let near_one: u64 = files.iter().map(|file| file.scale.near_one).sum();
        let high: u64 = files.iter().map(|file| file.scale.high).sum();
        lines.push((
            format!("haploid_ds = \"0-{}\"", if high > 0 { 2 } else { 1 }),
            format!(
                "Of the haploid people's DS values that were read, {near_one} are near 1 and {high} \
                 are above 1.5. Confirm that all of those people are on one scale"
            ),
        ));
    }
    if has(HaploidFault::BothPloidies) {
        let evidence = "Haploid people's dosages have calls of both ploidies. Use these lines only if \
                        plink2 exported the file and nothing has changed or merged it since";
        lines.push(("accept = [\"ploidy\"]".into(), evidence.into()));
        let evidence = "plink2's DS goes up to 1 unless it calls a man 0/1. Its PGEN needs no line";
        if files.iter().any(|file| file.declared.haploid_ds.is_none()) {
            lines.push(("haploid_ds = \"0-1\"".into(), evidence.into()));
        }
    } else if has(HaploidFault::HaploidGp) {
        let evidence = "Haploid dosages come from GP. Confirm that they were never in a BCF that \
                        plink2 wrote, which has their two values in the wrong order";
        lines.push(("accept = [\"haploid-gp\"]".into(), evidence.into()));
    }
    lines.into_iter().map(|(line, evidence)| DraftLine { line, evidence }).collect()
}

/// Drafts `ref` or `strand`, as a line and its evidence.
fn draft_alleles(
    files: &[&FileEvidence],
    omits: impl Fn(Omission) -> bool,
) -> Option<(String, String)> {
    let snps: RefEvidence = files.iter().map(|file| file.snps).sum();
    let RefEvidence { same: first, swapped: last, other_strand } = snps;
    let caveat = match files.first()?.is_list_anchored {
        true => "",
        false => ". The list is not anchored, so its REF and strand may not be the genome's",
    };
    let counts = format!(
        "Of the listed SNPs, {first} have the list's REF first, {last} have it last, and \
         {other_strand} are on the other strand{caveat}"
    );
    let Declarations { reference, strand, .. } = files.first()?.declared;
    let is_contradicted = omits(Omission::ContradictedRef);
    // A list that is not anchored may have its order from a file that PLINK 1 ordered by frequency.
    // The weaker `strand` is then drafted if it is enough.
    let is_order_telling = files.iter().all(|file| file.is_list_anchored || file.is_bgen);
    let needs_ref = omits(Omission::MirroredPair)
        || omits(Omission::DoubtfulThirdAllele)
        || omits(Omission::UndeclaredStrand) && is_order_telling;
    // A file that marks only some REFs as provisional has said that those follow no rule.
    let may_declare_ref =
        reference.is_none() && !files.iter().any(|file| file.states_ref && last == 0);
    let gains_by_ref = may_declare_ref && needs_ref || omits(Omission::UnconfirmedIndel);
    if snps.shows_other_strand() {
        None
    } else if (first == 0) != (last == 0) && (is_contradicted || gains_by_ref) {
        let advice = "Confirm that the indels have that order too, and that no step ordered the \
                      alleles by frequency. `plink2 --ref-from-fa` restores only the SNPs' order, \
                      and `bcftools +fixref` cannot find the strand of A/T and C/G SNPs";
        let place = if last == 0 { "first" } else { "last" };
        Some((format!("ref = \"{place}\""), format!("{counts}. {advice}")))
    } else if is_contradicted {
        Some(("ref = \"unknown\"".into(), counts))
    } else {
        let advice = "Confirm that the A/T and C/G SNPs were put on the forward strand too";
        (strand.is_none() && omits(Omission::UndeclaredStrand))
            .then(|| ("strand = \"forward\"".into(), format!("{counts}. {advice}")))
    }
}

//! The reasons for which a record is set aside, each with what would bring it back.
//!
//! The thresholds are judgements. `journal/allele-matching.md` says what they were tried on.

use cofit_core::SiteWarning;
use serde::Serialize;

/// The reason why a record supplies no variant, or not for all of its people.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Omission {
    /// No listed variant has its position and alleles.
    NotListed,
    /// An earlier record supplies the same variant.
    Duplicate,
    /// Its chromosome or position is 0.
    Unplaced,
    /// It names one allele, and does not show that everybody has that allele at a listed SNP.
    Monomorphic,
    /// It is an indel of known REF, and only its mirror is listed.
    MirrorListed,
    /// It is an indel of unknown REF, which may be the listed one or its mirror.
    MirroredPair,
    /// It is one of two mirrored indels on the list, and only its file's word says which.
    UnconfirmedIndel,
    /// It has no calls, and another indel at its position has all the same dosages.
    SharedDosages,
    /// It has the list's REF as the ALT of a declared order.
    ContradictedRef,
    /// It is a SNP that matches only on the other strand.
    OtherStrand,
    /// It has several ALT alleles, and its first allele is not REF.
    ReversedMultiallelic,
    /// The site's settings exclude it.
    Excluded,
    /// Another record of the variant has other dosages for some people.
    Conflicting,
    /// Some of its calls have more than two alleles.
    Polyploid,
    /// It has none of DS, HDS, GP and GT.
    NoGenotypes,
    /// Its alleles are codes, such as I and D.
    CodedAlleles,
    /// Its file is on another genome build, and it matches by chance.
    OtherBuild,
    /// It is an A/T or C/G SNP, and its file's strand is not declared.
    UndeclaredStrand,
    /// It is an A/T or C/G SNP, and the site's SNPs are on both strands.
    DoubtfulStrand,
    /// Its frequency is the opposite of the list's.
    OppositeFrequency,
    /// Its dosages may include the allele of another record at its position.
    DoubtfulThirdAllele,
    /// It is on X or Y, and nobody's sex is known.
    UndeclaredSex,
    /// It has a haploid person's DS, whose range is not known.
    UndeclaredScale,
    /// It is on X, Y or MT, and a test of ploidy or scale failed.
    DoubtfulPloidy,
    /// A liftover exchanged its alleles, and no calls show that its dosages were changed too.
    SwappedByLiftover,
    /// Its frequency is the opposite of that in a file of other people.
    OppositeInBatch,
    /// Few people carry it, and its file is not known to have been sequenced there.
    OutsideTargets,
    /// Few people in a sequenced file carry it although the list calls it common, so that its absence would be missing.
    RarerThanListed,
}

impl Omission {
    /// Returns the words that follow a count of such records.
    pub fn description(self) -> &'static str {
        match self {
            Self::NotListed => "not on the list",
            Self::Duplicate => "left out as duplicates",
            Self::Unplaced => "left out for lack of a position",
            Self::Monomorphic => "left out for lack of a second allele",
            Self::MirrorListed => "not on the list, which has their mirror images",
            Self::MirroredPair => "left out as indels whose REF is not declared",
            Self::UnconfirmedIndel => "left out as indels that may be their listed mirror images",
            Self::SharedDosages => "left out as they have the dosages of another ALT",
            Self::ContradictedRef => "left out as they contradict the declared REF",
            Self::OtherStrand => "left out as they are on the other strand",
            Self::ReversedMultiallelic => "left out as multiallelic records without REF first",
            Self::OtherBuild => "left out as chance matches from another genome build",
            Self::Excluded => "excluded by the settings",
            Self::Conflicting => "with duplicates that differ, whose values are read as missing",
            Self::Polyploid => "with polyploid calls, which are read as missing",
            Self::NoGenotypes => "left out for lack of genotypes",
            Self::CodedAlleles => "left out as their alleles are codes, such as I and D",
            Self::UndeclaredStrand => "left out as A/T or C/G SNPs whose strand is not declared",
            Self::DoubtfulStrand => "left out as A/T or C/G SNPs of doubtful strand",
            Self::OppositeFrequency => "left out as their frequency is opposite to the list's",
            Self::DoubtfulThirdAllele => "left out as they may include a third allele",
            Self::UndeclaredSex => "left out on X or Y as sex is not declared",
            Self::UndeclaredScale => "left out as the range of haploid DS is not declared",
            Self::DoubtfulPloidy => "left out on X, Y or MT by a test of ploidy or scale",
            Self::SwappedByLiftover => "left out as a liftover exchanged their alleles",
            Self::OppositeInBatch => "left out as their frequency is opposite in one batch",
            Self::OutsideTargets => "left out as they are rare and outside the known targets",
            Self::RarerThanListed => "left out as they are rare here but common on the list",
        }
    }

    /// Returns the warning about `count` such records beside `records` others, unless they are too
    /// few to need one. Its verdict names the setting or the step that would bring them back.
    pub fn warning(self, count: u64, records: u64, detail: String) -> Option<SiteWarning> {
        let (check, max_thousandths, verdict) = match self {
            Self::MirroredPair => (
                "mirrored indels",
                0,
                "mirrored indels, which could be read both ways as A>AT or AT>A, were left out, \
                 because its files do not show which allele is REF; if they always have the genome's \
                 allele in one place, the site should declare `ref = \"first\"` or `ref = \"last\"`, \
                 which `cofit site check` drafts, and import again. Otherwise, a list from `cofit \
                 variants anchor` brings back those that fit the genome in only one way",
            ),
            Self::UnconfirmedIndel => (
                "unconfirmed indels",
                0,
                "indels were left out that the list has both ways, as A>AT and AT>A, and its files \
                 only one way, because a step through PLINK 1 can turn one into the other; if no \
                 step ever ordered the alleles by frequency, the site should declare `ref = \
                 \"first\"`, and import again. A list from `cofit variants anchor --frequencies` \
                 also brings most of them back",
            ),
            Self::SharedDosages => (
                "shared dosages",
                1,
                "indels were left out that have the dosages of another at their position, as after \
                 `bcftools norm -m+` and `-m-`; the site should import the file as it was before \
                 those steps",
            ),
            Self::MirrorListed => (
                "allele order",
                10,
                "many of its indels have REF and ALT the other way round from the list, which makes \
                 them other variants; if its files do not have the genome's allele as REF, the site \
                 should declare `ref = \"unknown\"`, and import again; if they do, the list is at \
                 fault, and should be made again from lists whose sites gave `--ref`",
            ),
            Self::UndeclaredStrand => (
                "undeclared strand",
                0,
                "its A/T and C/G SNPs were left out, because its files do not show their strand; if \
                 they are on the forward strand, the site should declare `strand = \"forward\"`, and \
                 import again",
            ),
            Self::OppositeFrequency => (
                "opposite frequency",
                0,
                "A/T or C/G SNPs, or mirrored indels, were left out because their frequencies are \
                 the opposite of the list's; the site should check their strand and REF, or declare \
                 `accept = [\"frequency\"]` if they are right, and import again",
            ),
            Self::ReversedMultiallelic => (
                "multiallelic records",
                0,
                "multiallelic records were left out, because they do not have the list's REF first; \
                 the site should export them with REF first, and import again",
            ),
            Self::DoubtfulThirdAllele => (
                "third alleles",
                0,
                "variants were left out because another record has their position, and its allele \
                 may be counted among theirs; the organiser should run `cofit variants anchor` on \
                 the list, and the site should declare `ref` or export its files with the genome's \
                 allele as REF, and import again",
            ),
            Self::UndeclaredSex => (
                "undeclared sex",
                0,
                "chromosome X or Y was left out, because its files do not give anybody's sex; the \
                 site should declare `sex = \"FILE\"`, a table of IID and SEX, and import again",
            ),
            Self::UndeclaredScale => (
                "undeclared scale",
                0,
                "variants on X, Y or MT were left out, because its files do not show whether a \
                 haploid carrier's DS is 1 or 2; the site should declare `haploid_ds = \"0-1\"` or \
                 `haploid_ds = \"0-2\"`, which `cofit site check` drafts, and import again. Near the \
                 ends of X, that also takes a list from `cofit variants anchor`",
            ),
            Self::DoubtfulPloidy => (
                "ploidy of records",
                0,
                "some records on X, Y or MT were left out, because their ploidy or scale is not that \
                 of their file's other records; the site should import each batch's own file, as it \
                 was before any merge",
            ),
            Self::SwappedByLiftover => (
                "swapped alleles",
                0,
                "variants were left out because Picard's liftover exchanged their alleles and left \
                 their dosages as they were; the site should lift its array over before it imputes, \
                 or use a tool that also changes dosages, such as `bcftools +liftover`, and import \
                 again",
            ),
            Self::OutsideTargets => (
                "outside targets",
                10,
                "rare variants were left out where its people are not known to have been sequenced; \
                 the site should declare `targets = \"genome\"`, or the BED file of all the regions \
                 that it called as `targets = \"FILE\"`, and import again",
            ),
            Self::RarerThanListed => (
                "rarer than listed",
                10,
                "variants that the list calls common were left out where few of its sequenced people carry them, \
                 as those that nobody carries are; that is expected if its ancestry is not that of the list's \
                 frequencies, and the site should otherwise check its calls",
            ),
            Self::OppositeInBatch => (
                "alleles of batches",
                0,
                "variants were left out because one of its files has the opposite frequency from \
                 another of other people, as if it counted the other allele; the site should check \
                 each file against a reference panel and correct it, since variants with a \
                 frequency near one half may be reversed too, or declare `accept = [\"frequency\"]` \
                 if they are right, and import again",
            ),
            Self::Unplaced => (
                "unplaced variants",
                10,
                "unplaced variants, with chromosome or position 0, were left out, because they \
                 cannot be told apart; the site should give them positions or remove them, and \
                 import again",
            ),
            Self::CodedAlleles => (
                "coded alleles",
                10,
                "many variants were left out because their alleles are codes, such as I and D, that \
                 the variant list does not use; the site should write the alleles' bases, and import \
                 again",
            ),
            Self::Polyploid => (
                "polyploid records",
                10,
                "many records have polyploid calls, which were read as missing; the site should \
                 export diploid genotypes, and import them again",
            ),
            Self::NoGenotypes => (
                "empty records",
                10,
                "many records were left out because they have no DS, HDS, GP or GT; the site should \
                 export one of those, and import again",
            ),
            _ => return None,
        };
        (1000 * count > max_thousandths * records).then(|| SiteWarning::new(check, verdict, detail))
    }
}

//! Lists the findings that make a scan's rows wrong, and recognises them in its notices.

/// An error in one site's data, which a check has found and which makes a scan's rows wrong.
///
/// The ledgers of all releases keep a check's verdict only as a notice. So each error has a
/// [phrase](Self::phrase), which its check puts into the verdict and which must never change.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DataError {
    /// The trait has the wrong sign, or its cases and controls are exchanged.
    ReversedTrait,
    /// The genotypes and the phenotypes are of different people.
    ShuffledPeople,
    /// Many variants count the other allele.
    SwappedAlleles,
    /// Many variants have lost or invented heterozygotes.
    MiscalledGenotypes,
    /// A conditioning variant counts the other allele, so the site's people are not adjusted for it.
    UnusedCondition,
}

impl DataError {
    const ALL: [Self; 5] = [
        Self::ReversedTrait,
        Self::ShuffledPeople,
        Self::SwappedAlleles,
        Self::MiscalledGenotypes,
        Self::UnusedCondition,
    ];

    /// Returns the words that every verdict on this error has, and that no other notice has.
    pub const fn phrase(self) -> &'static str {
        match self {
            Self::ReversedTrait => "it runs opposite to the other sites'",
            Self::ShuffledPeople => "its genotypes and phenotypes may be of different people",
            Self::SwappedAlleles => "its allele frequency is one minus the other sites'",
            Self::MiscalledGenotypes => {
                "are further from Hardy-Weinberg equilibrium than ancestry can explain"
            }
            Self::UnusedCondition => "so no row is conditioned on that among its people",
        }
    }

    /// Returns the error that a verdict or a notice reports, if it reports one.
    pub fn reported_by(notice: &str) -> Option<Self> {
        Self::ALL.into_iter().find(|error| notice.contains(error.phrase()))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_verdicts_of_release_0_5_are_recognised() {
        let verdicts = [
            "site a: its trait t2d seems to have its cases and controls exchanged, since it runs \
             opposite to the other sites'; the site should check how the trait is coded",
            "site a: its column sex disagrees with the X chromosomes of many people, so its genotypes \
             and phenotypes may be of different people; the site should check its sample ids",
            "site a: at many variants its allele frequency is one minus the other sites', which \
             ancestry does not explain",
            "site a: many of its variants are further from Hardy-Weinberg equilibrium than ancestry \
             can explain; the site should check how its genotypes were called",
            "site a: it has set aside rs1 as reversed, so no row is conditioned on that among its \
             people, and linked variants keep part of that signal",
        ];
        assert_eq!(verdicts.map(DataError::reported_by), DataError::ALL.map(Some));
        let harmless = "site a: many of its variants have missing calls for over 15% of its people";
        assert_eq!(DataError::reported_by(harmless), None);
    }
}

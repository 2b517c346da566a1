# Conditioning in a stratum and in everyone showed three carriers' genotypes

**Status.** Fixed.

**Found by.** [A review of the search for signals](../review-of-signals.md#leaks).

**How it showed.** Three men carried the conditioning variant. The scans of everyone and of women gave the sum of their genotypes at every tested variant.

**Cause.** The variant's two columns differed at three sites, and nobody counted the people.

**Fix.** Columns of one variant are [compared as versions](few-people-in-other-differences.md), in whole numbers of the minor allele. The second scan is held if one to nine carriers differ. A refusal would have left it no way to run.

**Cost.** A lead that two traits share can need an approval, if their people differ by [a few hundred or fewer](../closing-leaks.md#not-closed).

**Test.** `test_a_stratum_does_not_show_the_genotypes_of_three_other_carriers`.

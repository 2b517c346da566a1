# A site of women can decline its sound X if unknown sex is coded 0 or -1 beside 1

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** Of 300 women, 60 had the label 0 and another ancestry, with frequencies of 0.08 against 0.2. The rest had 1. The site declined every scan of X.

**Cause.** The labels 0 and 1, or -1 and 1, are also usual codes for the two sexes, and that group has under half of the others' dosages and few homozygotes.

**Fix.** None is known. The labels cannot tell the two cases apart, and not comparing them would let halved males give wrong rows. The site can leave an unknown sex empty.

**Cost.** None.

**Test.** `tests/known_issues/test_genotype_files.py::test_women_of_unknown_sex_and_another_ancestry_are_not_declined`, which is expected to fail.

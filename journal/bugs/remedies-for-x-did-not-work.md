# Three remedies for genotype files did not work

**Status.** Fixed.

**Found by.** An outside test of this release's fixes.

**How it showed.** The offered `beagle` command stopped on a file with autosomes and haploid males. A site that was told to "`exclude` X" wrote
a line `X`, which was ignored. A site that imputes was told to set `exclude_palindromic`, which it does not have.

**Cause.** Beagle needs each person to have one ploidy in the whole file. An `exclude` file named only single variants. The advice on strands
was written for sites that import.

**Fix.** The advice on phasing says how to make haploid males homozygous first. A line with only `X` or `chrX` excludes all of X. Other chromosomes
cannot be named, since a number may be a variant's ID. A site that imputes is told to name the A/T and C/G SNPs in its `exclude` file.

**Cost.** None.

**Test.** `test_the_advice_on_phasing_works_with_haploid_males` in `tests/e2e/test_array_coverage.py`, and the unit test in
`crates/genotypes/src/import/exclusions.rs`.

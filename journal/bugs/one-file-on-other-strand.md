# A/T and C/G SNPs that are flipped in one of a site's files are used

**Status.** Open.

**Found by.** An outside test of this release's fixes.

**How it showed.** A site had two files, of 120 and 180 people, and the first had all its A/T and C/G SNPs on the other
strand. The freeze passed, and those rows were wrong with status `OK`.

**Cause.** [The votes at the freeze](palindromic-snps-flipped.md) use the frequency in all of a site's people, which the
sound file keeps on the right side of one half.

**Fix.** None yet, and none has been tried. The import could compare each batch of people with the site's others, by the
same test as between sites.

**Cost.** None.

**Test.**
`tests/known_issues/test_genotype_files.py::test_palindromic_snps_that_are_flipped_in_one_of_a_sites_files_are_not_used`,
which is expected to fail.

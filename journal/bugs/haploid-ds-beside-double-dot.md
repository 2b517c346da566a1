# A haploid DS beside ./. can get the wrong scale

**Status.** Open.

**Found by.** A comparison of the releases on edited files, while [a related bug](noncarrier-taken-for-diploid.md) was fixed.

**How it showed.** Every missing call in an export of plink2's was spelt `./.`. On an X of 4 or 8 variants, rows were wrong, with no notice. With 16 they were right.
Where plink2's calls of `0/1` had been removed as well, rows of rare variants on Y were wrong. Earlier builds give wrong rows for both files too.

**Cause.** A male who has no haploid call at all looks like a female, and is halved. In the second file, `./.` stands beside both scales. Only a `DS` above 1 shows that,
and too few people have one if the variants are rare, so the values on the diploid scale are doubled.

**Fix.** None yet. Sound files have such cells too, from females and from haploid carriers. The first case needs the column for sex, which the import of genotypes does not know.

**Cost.** None so far.

**Test.** `tests/known_issues/test_dosages.py::test_a_haploid_ds_beside_a_double_dot_keeps_its_scale`, which is expected to fail.

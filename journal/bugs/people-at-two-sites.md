# People who are at two sites count twice

**Status.** Open.

**Found by.** An outside test of the stated limits.

**How it showed.** With 1,000 of 6,000 records repeated at a second site, the null variants' mean chi-square was 1.34, and 42 of 8,000 p-values were below 1e-3. There was no notice.

**Cause.** Nothing compares people between sites. Ids cannot, since each site has its own.

**Fix.** None has been tried in the program. Each site could hash its people's calls at bands of common SNPs under a key that the coordinator lacks, add the hashes to a count sketch within the masked sums, and multiply its own sketch by the others' total.
In the tester's numpy prototype, with 620,000 people, overlaps of 0, 1,000 and 10,000 were estimated as 678, 1,676 and 10,647. That would not say who they are, and gives sites a weak test of membership.

## Known issue: Wrong answers, rank 5

**People who are at two sites count twice, so the standard errors are too small and hits can be false.** Nothing says so. A sixth of the records repeated gave five times as many p-values below 1e-3 as there should be.

**Meanwhile.** Have sites that recruit in one region find their shared participants, and leave them out at all but one.

**Shown by.** `test_people_who_are_at_two_sites_do_not_count_twice`

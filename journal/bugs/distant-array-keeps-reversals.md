# The vote on alleles misses many reversals in the array of a distant ancestry

**Status.** Open for the sixth that the vote still misses, and for ties.

**Found by.** [The vote's benchmark](../reversed-alleles.md#results), whose simulated African array among four European sites misses the aim of 75%.

**Cause.** An array's variants are weakly linked, and at a distant ancestry both their correlations and their frequencies often differ from the other sites'. Few reversals are then plain, so the likely ones are not taken either.

**A first fix.** Runs are now caught unless there are only one or two, and so are most single reversals where linkage is weaker than the others' but rarely of the other sign. A laxer rule for the rest cost sound sites more than 0.2% of their variants.
[A model that is told the truth](../reversed-alleles.md#a-hidden-markov-model-for-runs) catches about 80% from these votes, and 90% from the other sites' own frequencies and correlations, which may not be opened. That rule caught 57 to 82%.

**Fix.** We had wrongly taken that for the ceiling. [Weights that each site learns](../learning-the-vote.md) catch 83% in a real African array, from the same votes, and about 85% in the test's site, where the earlier rule caught 5%. The rest look like sound variants to the vote. A reference of the site's own ancestry in the variant list might find them, and is untried in the program.

**Test.** `test_most_single_reversals_in_the_array_of_a_distant_ancestry_are_set_aside` in `tests/e2e/test_reversed_alleles.py`.
Which single reversals are missed depends on each site's secret limits, so the known issue's test uses a tie, which is always missed.

## Known issue: Wrong answers, rank 20

**The vote on alleles misses some reversed variants, whose rows are then wrong with the status `OK`.** It misses about a sixth in the array of a distant ancestry, and whole blocks there. It also misses most without linked neighbours, those that half of the sites share, and those of a small or scattered part of a merged file.

**Meanwhile.** Check each site's alleles against a reference panel of its own ancestry before the import.

**Shown by.** `test_variants_that_half_of_the_sites_have_reversed_give_no_wrong_row`

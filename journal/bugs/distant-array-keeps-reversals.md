# The vote on alleles misses many reversals in the array of a distant ancestry

**Status.** Open.

**Found by.** [The vote's benchmark](../reversed-alleles.md#results), whose simulated African array among four European sites misses the aim of 75%.

**Cause.** An array's variants are weakly linked, and at a distant ancestry both their correlations and their frequencies often differ from the other sites'. Few reversals are then plain, so the likely ones are not taken either.

**Fix.** Runs are now caught unless there are only one or two, and so are most single reversals where linkage is weaker than the others' but rarely of the other sign. A laxer rule for the rest cost sound sites more than 0.2% of their variants.
[A model that is told the truth](../reversed-alleles.md#a-hidden-markov-model-for-runs) catches about 80% from these votes, and 90% from the other sites' own frequencies and correlations, which may not be opened. We catch 57 to 82%.

The test once kept 0.7 of the linkage. About three quarters are now caught there, so that case is an ordinary test that asks for half, and the known issue's test keeps 0.4.

## Known issue: Wrong answers, rank 20

**The vote on alleles misses a fifth to a half of the single reversed variants at a site of a distant ancestry that has only an array's variants,** and can miss all of them if its linkage is very weak. It also misses about half of its reversed runs if those are few. Their rows are wrong with the status `OK`.

**Meanwhile.** Check that site's alleles against a reference panel of its own ancestry before the import.

**Shown by.** `test_most_single_reversals_in_the_array_of_a_distant_ancestry_are_set_aside`

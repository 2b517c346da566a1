# The vote on alleles misses many reversals in the array of a distant ancestry

**Status.** Open.

**Found by.** [The vote's benchmark](../reversed-alleles.md#results), whose simulated African array among four European sites misses the aim of 75%.

**Cause.** An array's variants are weakly linked, and at a distant ancestry both their correlations and their frequencies often differ from the other sites'. Few reversals are then plain, so the likely ones are not taken either.

**Fix.** None yet. A laxer rule caught more, but cost sound sites more than 0.2% of their variants. The test has a simpler model of such a site than the benchmark does, in which none of 40 reversals was caught.

## Known issue: Wrong answers, rank 20

**The vote on alleles misses a quarter to a half of the reversed variants at a site of a distant ancestry that has only an array's variants,** and can miss all of them if its linkage is weak. Their rows are wrong with the status `OK`.

**Meanwhile.** Check that site's alleles against a reference panel of its own ancestry before the import.

**Shown by.** `test_most_reversals_in_the_array_of_a_distant_ancestry_are_set_aside`

# The vote on alleles misses many reversals in the array of a distant ancestry

**Status.** Fixed.

**Found by.** [The vote's benchmark](../reversed-alleles.md#results), whose simulated African array among four European sites misses the aim of 75%.

**Cause.** An array's variants are weakly linked, and at a distant ancestry both their correlations and their frequencies often differ from the other sites'. Few reversals are then plain, so the likely ones are not taken either.

**A first fix.** Runs are now caught unless there are only one or two, and so are most single reversals where linkage is weaker than the others' but rarely of the other sign. A laxer rule for the rest cost sound sites more than 0.2% of their variants.
[A model that is told the truth](../reversed-alleles.md#a-hidden-markov-model-for-runs) catches about 80% from these votes, and 90% from the other sites' own frequencies and correlations, which may not be opened. That rule caught 57 to 82%.

**Fix.** We had wrongly taken that for the ceiling. [Weights that each site learns](../learning-the-vote.md) catch 83% in a real African array, from the same votes, and about 85% in the test's site, where the earlier rule caught 5%. The rest look like sound variants, which is [a limit](../../docs/limits.md#false-input-that-no-test-can-see).

**Test.** `test_most_single_reversals_in_the_array_of_a_distant_ancestry_are_set_aside` in `tests/e2e/test_reversed_alleles.py`.

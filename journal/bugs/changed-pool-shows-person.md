# A changed pool shows one person's trait

**Status.** Open for a variant that leaves a pool which also loses its name. Otherwise fixed.

**Found by.** The design of gene tests, and then an attack on the real programs by somebody who had not written them.

**How it showed.** A variant moved from its pool to the list. The old pool's row, less the new pool's and the variant's, was the residual of the one person who carried two of them: −0.323588 against −0.323589.
Another moved from the list into a pool with one singleton, and the new pool less the old row was that person's. Each pool had changed in 60 people or more.

**Cause.** A pool is a maximum over variants that a list or a site's annotations choose, and a freeze compared only whole stores.

**Fix.** A freeze withholds each pool that has changed for anybody whom an earlier freeze had, and each listed variant that has left one, until the site consents. [The options](../gene-tests.md#a-pool-that-changes) include the count that was first planned.

A variant that has left is recognised by its carriers, who all were in a changed pool of its gene. If the gene or the class is renamed in the same freeze, or the variant loses its annotation, no such pool is found.
Comparing it with every changed pool would withhold most rare variants, since at a small site one carrier is in some changed pool by chance.

**Cost.** Each site reads its pools once in a freeze, and keeps their carriers. A site that annotates or calls again gives one more consent.

**Test.** `tests/e2e/test_gene_rules.py`, and `tests/known_issues/test_genes_and_scores.py`, which is expected to fail.

## Known issue: One person's data, rank 95

**A pool's old row, less that of a variant which a new freeze lists, can be one person's trait,** if the pool had only that person besides and the same freeze renames it or drops the variant's annotation.

**Meanwhile.** Keep the names of genes and classes, and the annotations of listed variants, from one list to the next.

**Shown by.** `test_a_variant_that_leaves_a_renamed_pool_does_not_show_the_rest_of_it`

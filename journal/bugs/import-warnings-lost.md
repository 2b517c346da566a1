# Warnings of an import get lost

**Status.** Open.

**Found by.** An outside test of the input files.

**How it showed.** A resumed import forgets its warning about contradictory records. A scan that only
conditions on a warned chromosome gets no notice.

**Cause.** The counts are not in the checkpoint, and notices follow only the scanned variants. This comes from
reading the code.

**Fix.** None yet. Proposed: keep the counts, and include conditioning variants.

**Cost.** None so far, since nothing has changed.

**Test.**
`tests/known_issues/test_genotype_files.py::test_a_scan_that_conditions_on_halved_males_gets_the_warning`, which
is expected to fail. The resumed import has no test, since it needs a store of over 2 GiB.

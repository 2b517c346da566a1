# A record without ALT is lost where the list has two ALTs

**Status.** Open.

**Found by.** An outside test of the clients.

**How it showed.** With `A .` at a site, and `A>G` and `A>C` in the list, the site's people got the mean instead
of 0. All 20 such rows missed the pooled fit, with no warning.

**Cause.** The import needs one record for each listed variant, although this record gives them all. This comes
from reading the code.

**Fix.** None yet. Proposed: let the record supply every listed SNP that has its allele as REF.

**Cost.** None so far, since nothing has changed.

**Test.** `tests/known_issues/test_genotype_files.py::test_a_record_without_alt_counts_for_both_listed_alts`,
which is expected to fail.

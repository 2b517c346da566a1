# A record without ALT is lost where the list has two ALTs

**Status.** Fixed.

**Found by.** An outside test of the clients.

**How it showed.** With `A .` at a site, and `A>G` and `A>C` in the list, the site's people got the mean instead
of 0. All 20 such rows missed the pooled fit, with no warning.

**Cause.** The import needed one record for each listed variant, although this record gives them all.

**Fix.** One record supplies every listed SNP at its position that has its base. An indel still needs a record
of its own, since a call of one base says nothing about the next.

**Cost.** None.

**Test.** `tests/e2e/test_counted_alleles.py`, and
`a_record_without_alt_supplies_every_snp_and_no_indel_that_has_it_as_alt` in
`crates/genotypes/tests/genotypes/alleles.rs`.

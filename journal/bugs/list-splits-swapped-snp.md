# A SNP in both orders became two rows

**Status.** Fixed.

**Found by.** An outside test of the clients, during this release.

**How it showed.** One site had two probes for a SNP, with the alleles in either order. The scan had two rows, each on some of the
sites, with `BETA` 0.347 and -0.255 where the pooled fit has 0.290.

**Cause.** The union kept both orders whenever one list had both, which is right only for indels.

**Fix.** A substitution is listed once. A list that was written by hand with both orders is still taken as it is.

**Cost.** None.

**Test.** `a_snp_that_one_list_has_in_both_orders_is_one_variant` in `crates/genotypes/tests/genotypes/lists.rs`.

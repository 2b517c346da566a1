# `meta` and `lookup` ignored a stated REF

**Status.** Fixed.

**Found by.** An outside test with other tools' files.

**How it showed.** Ten of ten null deletions took an insertion's reversed estimate, from GWAS-SSF or from METAL with positions. A look-up of
`1:POS:A:AT` got the deletion's row, and one of `A>C` that of `A>G`.

**Cause.** `meta` read an ID's alleles only in a file without positions, and never read `ref_allele`. `lookup` read neither REF nor ALT.

**Fix.** Both use [one matcher](../outside-tables.md), for which a REF in any column or in an ID binds.

**Cost.** An indel is left out if a file states its REF wrongly, as plink2 may for data from a BED file.

**Test.** `crates/genotypes/src/outside/tests.rs`, and `tests/e2e/test_meta.py`.

# A site of women loses a short X that has DS and no calls

**Status.** Open.

**Found by.** An outside test of [an earlier fix](y-and-mt-halved-without-calls.md), which had caused it.

**How it showed.** All of a sound X of 80 to 250 markers, in linked blocks of ten, was left out with a notice about halved males. No row was wrong.

**Cause.** plink2 writes a `DS` up to 1.1 for males, so such a value no longer showed that a person is diploid. On a short X, many women have no higher one.

**Fix.** In part. Such a value shows it again if X has at most 500 records, and the header names neither plink2 nor a merge. The other files still lose X. Believing
the value there too would let plink2's halved males through, which is worse, and the import of genotypes does not know the column for sex.

**Cost.** plink2's males can be [halved](halved-males-after-calls-are-lost.md) on such a short X, if the file has lost both its calls and its `##source`, and nearly every male has such a value.

**Test.** `women_without_calls_keep_a_short_linked_x` in `crates/genotypes/tests/genotypes/haploid_scale.rs`, and
`tests/known_issues/test_dosages.py::test_women_whom_plink2_wrote_keep_a_short_x_without_calls`, which is expected to fail.

# Males' dosages on X can be halved once a file's calls are overwritten or removed

**Status.** Open.

**Found by.** A review of what the fixes to input files left.

**How it showed.** Males counted half, in rows with the status `OK`, at a site that records no sex. In one file, `bcftools +setGT` had overwritten every call with `0/0`.
In another, plink2 had written the dosages with `--hard-call-threshold 0.4`, and the calls had then been removed.

**Cause.** Only the calls said that those people's `DS` runs from 0 to 1. The first file looks diploid. In the second, plink2 had put males' dosages near one half
on the diploid scale, and a `DS` above 1.1 is taken to show a female. [On a short X](women-lose-short-x-without-calls.md), so is one above 1, if the header no longer names plink2.

**Fix.** None yet. The fixes for [changed calls](haploid-scale-after-bcftools.md) and [removed calls](y-and-mt-halved-without-calls.md) need some haploid calls to remain, or plink2's
default threshold. A site that has a column for sex also compares the sexes, which [can miss such males](halved-males-without-sex.md).

**Cost.** None so far.

**Test.** `tests/known_issues/test_dosages.py::test_males_whose_calls_were_all_overwritten_are_not_halved` and
`tests/known_issues/test_dosages.py::test_males_without_calls_are_not_halved_under_another_threshold`, which are expected to fail.

# No search for signals could follow a scan with offsets and masks

**Status.** Fixed.

**Found by.** Reading which models may share polygenic offsets.

**How it showed.** After `--polygenic --masks`, the sites refused every step of `scan loci --stepwise`. All 28 loci were flagged as unfinished.

**Cause.** A step leaves out `--masks`, and must otherwise have its source's model. The sites' comparison ignored the other options that a step leaves out, but not this one, which was added on the same day.

**Fix.** It ignores this one too.

**Cost.** None.

**Test.** `test_a_stepwise_search_follows_a_scan_with_masks` in `tests/e2e/test_polygenic.py`, which failed without the fix.

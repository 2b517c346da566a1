# The mean of all sites, as a fill, gave false hits

**Status.** Fixed.

**Found by.** A test of sound files from a site that had typed its cases on a second array.

**How it showed.** That site had another ancestry (Fst 0.1). Four of the 20 variants that the cases' array lacked were hits, up to a `LOG10P` of 17, with no notice.

**Cause.** The cases got the mean of all sites, and the controls kept their own site's frequency. The rows followed the documented model, so the model was at fault.

**Fix.** With site intercepts, [each site fills with its own mean](../site-fill.md).

**Cost.** Unfinished scans of earlier releases end, and `--case-freq` is `NA` where it would show one site's mean.

**Test.** `test_a_second_array_gives_no_false_hit`, and the rest of `tests/e2e/test_site_fill.py`.

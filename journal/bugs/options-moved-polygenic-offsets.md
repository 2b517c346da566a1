# With `--polygenic`, options such as `--info` moved `BETA`

**Status:** Fixed.

**Found by:** [The review of offsets](../review-of-offsets-and-pcs.md#smaller-findings), and an outside test of its leads.

**How it showed:** For 3 of 16 binary traits, about 1,000 of 4,400 rows moved by over 2e-6, and up to 9.5e-6.

**Cause:** The source scan ran with the request's options, which change its method or its dithers. A score then sometimes rounded the other way, and gave other offsets.

**Fix:** The plan applies those options only after the source scan.

**Cost:** None. With `--firth` or `--full-newton`, the source scan does less work.

**Test:** `test_options_of_the_fits_do_not_change_the_offsets`. Its cohort is small, so only `--firth` fails it without the fix.

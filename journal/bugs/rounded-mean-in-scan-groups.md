# Scans that ran together filled missing dosages with a rounded mean

**Status.** Fixed.

**Found by.** An outside test of the fits.

**How it showed.** Five quantitative traits that were submitted together were off by up to 1.4e-4 if their unit was
large, the dosages had over four decimals, and some were missing. Close proxies of a conditioning variant that a site
lacked were off by up to 1.4e-3. One by one, the same scans were right.

**Cause.** The first visit's tally rounds a float dosage to 2⁻³⁰, and its upload rounds the sum to 43 bits. The mean was
then off by up to 1e-11, which β multiplies by the sum of the residuals of the people without a dosage, divided by the
information. No bound counted that, and the exact stages took over the same mean.

**Fix.** The first visit's bound counts both roundings. A fit that leaves the first visit with any dosage missing pools
its mean again, as a scan that runs alone does.

**Cost.** Such a fit takes one more read of its genotypes and 16 more bytes, and its batch one more round. The time was
not measured.

**Test.** `test_fine_dosages_that_are_missing_for_traits_in_large_units` and
`test_proxies_of_a_conditioning_variant_in_scans_that_run_together` in `tests/e2e/test_uncounted_rounding.py`.

# Two models give false associations, with only a notice

**Status.** Fixed.

**Found by.** A review of the defaults of which the manual only warned.

**How it showed.** Of 1,000 variants without an effect, 225 were hits with each site's own PC in `--covar`, and 66 without site intercepts. A quantitative trait without intercepts had no notice either.

**Cause.** Both were detected before the first row, and only reported. The sites' means of a quantitative trait were not compared.

**Fix.** Both scans [fail](../stops-for-unsound-models.md), and `--no-site-intercepts` runs the second regardless.

**Cost.** A linear null fit without site intercepts takes one more round.

**Test.** `tests/e2e/test_unsound_models.py`, and `tests/e2e/test_site_covariates.py`.

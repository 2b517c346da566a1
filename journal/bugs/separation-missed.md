# The null fit missed separation

**Status.** Fixed.

**Found by.** Outside tests of the fits, with cohorts that our generator did not make.

**How it showed.** With a level that only cases have, 8 of 24 scans kept those people and published wrong rows as `OK`, and 3 were
refused. A numeric site covariate with a wide range, a conditioning variant and offsets did the same. A site covariate with a code such
as 9999999 was not adjusted for. Other scans failed although a fit exists: one with a disease of one sex and `--site-covar 'year*sex'`, and
one that conditioned on a variant that no case carries.

**Cause.** Separation was inferred from a few slow Newton-Raphson steps. A long first step skipped them, and left weights that were
rounding error. A site's own fit froze any column whose pivot fell below 1e-13, and took that for convergence. A conditioning variant
had to pass the carrier gate again after its carriers had been left out.

**Fix.** The sites [check a certificate](../site-covariates.md#separation) that the maximum exists, or that those left out are separated, and
check the score at the point from which the variants start. A scan for which neither holds fails. Columns with a small pivot are
orthogonalised person by person. A conditioning variant without any carrier left is dropped.

A scan whose site covariates separate people at one site is still held if the same trait was scanned without them, because the two
do differ at that site. The message now names this cause, and says that a rebuild does not help.

**Cost.** An ordinary logistic fit takes the same rounds as before. One with separation takes about 200 more small rounds, and reveals
[further totals](../../docs/protocol.md) of the same people. The time was not measured. No stored layout changed: a new separation is told from
one of 0.2.0 by its empty list of coefficients.

**Test.** `tests/e2e/test_separation.py`, whose generator is `tests/e2e/separations.py`. Of 6,000 fresh cohorts from it, 4 failed as
inaccurate although a fit exists, each with a code for missing values beside other separating covariates. The others left out the same people
as the linear programme, apart from 2 that it could not solve and 1 in which its tolerance took a code for separation. Of 7,194 rows of 386
further scans on real clusters, all had the reference's `N` and `METHOD`, and all but one were within 1e-6. That one is a Firth row with 10 cases
for 15 columns, and was off by 0.012; its cause was not traced.

# Firth's fit could end at another maximum

**Status.** Fixed.

**Found by.** An outside test of the fits.

**How it showed.** With site covariates and few cases, 5 of 30 rows were off by up to 0.044, and in another
cohort 6 of 89 by up to 0.16. Heavy-tailed covariates did it too, and the penalised null model behind `P` had
the same problem.

**Cause.** The penalised likelihood has several maxima, and a step of finite length can cross from one's slope to
another's. Nothing limited the step of a site's own coefficients. The fit also left Fisher scoring for another matrix
as soon as the shared coefficients' step was short, while the sites' own were still far from their end.

**Fix.** A fit whose objective is not clearly concave now [follows the climb](../firth.md#following-the-climb) as a
differential equation, and checks its end from both sides. It then [climbs again](../firth.md#steps-of-different-lengths) in the damped
steps of the reference fit by brglm2. A row has no estimate only if these climbs have no single end.
The sites open the same kinds of totals as before, at more points.

**Cost.** Such a fit takes several hundred rounds instead of about a hundred, and reads every sample in each. With site
covariates and a rare trait, that applies to nearly every `FIRTH` row. Scans of small cohorts in which half of the rows are Firth's
took three to five times as long. A scan of 620,000 people with 0.2% cases, shared covariates and site intercepts
kept the usual steps, and its cost did not change. When its 27 Firth rows in 1,000 were made to follow their climbs, it took three
times the CPU and five times the bytes. Scans with site covariates were not measured at that size.

**Test.** The first two tests in `tests/e2e/test_firth.py`, and `firth.rs` in the `pooled` tests of `cofit-kernels`. Those used to allow
one Firth row in twenty at another maximum, and now allow none. The reference fit in `tests/oracle/fast.py` took steps of a
fixed length, and now integrates the climb with scipy. `bench/firth.py` compares fresh cohorts with it. Of 8,640 of its rows, 4,738 were
Firth's, and none was wrong or lacked an estimate. That was before [the second climb](firth-depends-on-step-length.md).

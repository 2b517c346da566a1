# A Firth row had an estimate although the reference fit climbs to another

**Status.** Fixed. It came with the fix for [Firth's other maxima](firth-other-maximum.md), and was in no release.

**Found by.** An outside test of that fix.

**How it showed.** With site covariates and few cases, one row of 30 was `OK` with a `BETA` of -0.544. The reference fit by brglm2
ends at a higher maximum, at -0.577.

**Cause.** The model says that the estimate is climbed in short steps, and fixes no length. That fix took arbitrarily short ones, and
rewrote the model and the numpy reference to say so. But short steps of different lengths can end at different maxima.

**Fix.** The model says "short steps" again. A fit that follows the climb closely now [climbs again](../firth.md#steps-of-different-lengths)
in the reference's steps, and so does its penalised null model. If the ends differ, the row is `NO_CONVERGENCE`. brglm2's default steps are
longer, and can still end at another maximum than an `OK` row. [The model](../../docs/models.md#firths-fit) says so.

**Cost.** On six cohorts of `bench/firth.py` (seed 1, 50 variants), 7 of 1,058 Firth rows have no estimate, where an earlier run had lost none.
The numpy reference finds two ends for each. In the cohort that showed the bug it is 1 of 30.
Each such climb takes about 30 more steps of two rounds each. The time was not measured.

**Test.** The first two tests in `tests/e2e/test_firth.py`. The second used to expect the ends of arbitrarily short steps, which the
reference does not reach. The `pooled` tests of `cofit-kernels` let a row lack its estimate if their own two climbs end apart.

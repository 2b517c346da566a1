# Firth's fit over secure sums

## When to give up on maximum likelihood

Under separation Newton's method walks off at one unit a round. The profile likelihood is concave, so
once an iterate is beyond |BETA| = 5 with the profile still rising, no usable maximum exists, and
the climb restarts with the penalty. That takes five or six rounds, not a limit of a hundred.

## The step

Hat values need the inverse information at the same point, so a step takes two rounds: one for the
penalised likelihood, which also guards the step, and one for its gradient.

The exact Hessian needs a third-order tensor. Fisher scoring can bounce for ever, since for a lone
carrier it understates the curvature by half. The information with weights w (1 + h) bounds the
curvature from above, is exact for a saturated model and comes free with the hat values, so we step
with that. It converges linearly; limited-memory BFGS on the shared coordinates speeds it up.

Rounds per Firth fit on the hostile test cohorts, four seeds:

| variants | plain: mean, 99%, most | with BFGS |
|---|---|---|
| most | 36.9, 250, 834 | 30.2, 175, 822 |
| nearly deciding the trait | 119.6, 834, 2,056 | 76.7, 353, 902 |

The gain is smaller than we had guessed. BFGS does not see the sites' own intercepts, and the slow
cases that we looked at had site intercepts and sites of a few people. Including them would mean
opening inner products of per-site steps; we did not think the tail worth that.

## What the tests found

- Accepting a looser tolerance after 200 rounds left errors of 3.6e-7, because a slow climb has many
  small steps to go. The tolerance now tightens with the rounds spent, and loosens only when the steps
  have stopped shrinking.
- **Saddles.** With site intercepts and tiny sites, 29 rows of 90,040 had converged to a point from which
  the pooled fit climbed on, by up to 2.9 in BETA. At a site with one case and one control,
  symmetry keeps the intercept's gradient at exactly zero while that point turns from a maximum into a
  minimum. Each step is now pushed aside by 1e-4 of its length, and none is left.
- **BETA in the thousands.** If only cases carry a variant and some dosages are as faint as 1e-4, the
  climb goes on until just those people have any weight. The genotype's information was then what the
  non-carriers' sums left after cancelling, and SE was off by 1.1e-6 at 2,533. (This was first seen on a
  cohort of 620,000, not by the hostile tests.) Each time the SE has grown thirtyfold, the column is now
  replaced by its residual under the present weights, and the test's worst error is 7e-8 per 2,000 of SE.
- **Several maxima.** Where a variant all but decides the trait, the penalised likelihood has several
  local maxima, and "the one reached by climbing from the null fit" depends on the stride. On one such
  variant plain Fisher scoring ends at 9.0007 with steps of up to 5, and at 8.5771 with steps of up
  to 1. Our first guess was that BFGS jumped over maxima, but turning it off changed no mismatch.
  Strides of 0.2 halved the mismatches with a short-stepping oracle (57 to 29), at 1.8 times the
  rounds, and would disagree with a long-stepping one instead. We kept strides of 1, or half of BETA, at first.
  On the hostile cohorts 246 of 19,221 Firth rows ended at another maximum than the test's oracle;
  the test checks that each is a true maximum. In the run where we tallied them by kind, all were
  variants built to have a huge effect. The test also caps their number, and 2 of 16 other seeds exceed that cap.
  Those figures predate `numerics-review.md`, which found two causes other than the stride, and removed them.
  It also says why the strides are now 0.5, or a tenth of BETA.
  The next sections replace that tuning.

## Following the climb

Tuning the strides never ended the mismatches, because any finite step can cross the ridge between two maxima. So cofit
follows the limit of ever shorter steps of Fisher scoring: the solution of dθ/dt = I⁻¹ U from the null fit, where U is the
penalised score. It does not depend on how the columns are scaled or mixed, and it has one end unless it runs into a saddle point.
We did not define the estimate as the highest maximum, since no affordable search can show that a maximum is the highest.
The limit can differ from where moderate steps end, which [the last section](#steps-of-different-lengths) deals with.

**The usual steps stay where the objective is clearly concave** (`newton/concavity.rs`). That needs small leverages at the null fit,
covariates that keep their information, and a curvature of at least 0.6 of the information along every step. Rare variants of large
cohorts with shared covariates usually pass, and keep their Taylor series.

**Any other fit starts again and integrates the equation** (`newton/flow.rs`), with a Runge-Kutta pair and without the series. Near
the end it takes the usual steps, and goes back if those gain more than a near maximum allows.

**A climb that slowed down is checked** (`newton/fit/trace.rs`). Each step is pushed aside by three times its estimated error. A
second climb is pushed the other way, so that the true path should lie between the two. If they end apart, both are repeated at a
sixteenth of the tolerance, down to 1e-6. Mirror images, as at a site with one case and one control, have the same estimate and
objective, and so count as one end.

**No new total is opened.** The error in a site's own columns could have been pooled, but one site often has nearly all of it. The
step's length is chosen from the totals that each round already had: the shared score, the own columns' decrement and the log
determinant. The push needs no total, because each site knows its own part of the error.

## Steps of different lengths

At first we defined the estimate as that limit. An outside test objected that the model had only ever said "short steps", and that our own
reference, brglm2 as `tests/oracle/firth.R` runs it, ends elsewhere on one row of the cohort that showed the bug. There the limit has a BETA of
-0.544, and the reference a higher maximum at -0.577. Both are climbs in short steps, so that row has no single end.

**Every fit that follows the equation now climbs again in the reference's steps** (`newton/fit/damped_climb.rs`): five each of 0.01, 0.05 and
0.25 of a step of Fisher scoring, and then 0.7 of each. It stops as soon as it has the known end's objective and BETA. If it settles
anywhere else, or rises above that end, the row is `NO_CONVERGENCE`. If it does not settle, it is repeated with 0.3 and 0.1, as the reference is. The same goes for steps
that fall below their start: beside a code for missing values, even 0.01 of a step lost 63 in log-likelihood, and led to a lower maximum.
If no attempt has an end, the first estimate stands. The penalised null model is checked likewise. The sites open the same kinds of totals as before.

**We tried brglm2's default steps instead, and dropped them.** They are whole steps, halved while they grow. Our copy of them ended where brglm2
does on all of the 20 rows of that cohort that we compared. But on 18 of those they end at another maximum than the damped reference, which on 19
agrees with the limit. With the null model checked too, 29 of the cohort's 30 rows lost their estimates, against one now. Whole steps
are not the short steps of the model, and where brglm2 halves them depends on the units of the columns.

Two lengths of step are a sample, and a third could end at a third maximum. Fits that stay clearly concave are not climbed twice.

**Two climbs that agree do not show a single end.** In an outside test with heavy tails, 7 of 180 rows had no estimate. On one, two climbs
with limited steps both ended at 11.7636, and so do the damped steps. But the differential equation, and Fisher scoring in fiftieths of a step, end at
a higher maximum, at 11.7817. The other six rows also have two ends.

**A damped climb that never settles delays its batch, and cannot stall it.** Its three attempts take at most 8,900 rounds, and those of the penalised null model as many.
With a build in which no damped climb could settle, a scan of four variants took 24 s instead of 3 s on a busy machine, and completed. At round trips of 80 ms
that many rounds would take over 20 minutes. The objective's curvature is at most twice the information, so steps of 0.7 cannot swing around a maximum near it.

# R's brglm2 can end at another maximum than a Firth row

**Status.** A [stated limit](../../docs/limits.md).

**Found by.** [The fix for Firth's other maximum](firth-other-maximum.md).

**How it showed.** With site covariates and 44 cases, brglm2 with its default steps differed from the short climbs on 18 of 20
rows, by up to 0.04.

**Cause.** The penalised likelihood has several maxima there, and long steps reach another one. [The
documents](../../docs/models.md#firths-fit) have always named short steps.

**Fix.** None is known, since no row can match both. We tried withholding the rows on which they differ, and that left 1 of 30.

**Cost.** None so far.

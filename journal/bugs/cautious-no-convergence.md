# Some rows get `NO_CONVERGENCE` although float64 might have reached 1e-6

**Status.** Open.

**Found by.** The fix for [the rounding of the fill](last-digit-of-the-fill.md).

**How it showed.** These are rows of least squares or Firth's fit with a huge `SE`.

**Cause.** The rule estimates the rounding error with a margin, since a row's true error is unknown.

**Fix.** None is known. A smaller margin would let wrong rows through.

**Cost.** None so far, since nothing has changed.

**Test.** None. Which of these rows would have been right depends on the processor's rounding.
